"""aioice as a TURN client without ICE."""

import asyncio
from urllib.parse import urlsplit

import aioice.turn


class Receiver(asyncio.DatagramProtocol):
    def __init__(self):
        self.datagrams = set()

    def datagram_received(self, data, addr):
        self.datagrams.add((data, addr))


async def allocate(server, url, tls_context):
    address = urlsplit(url.replace(":", "://", 1))
    return await aioice.turn.create_turn_endpoint(
        Receiver, (address.hostname, address.port), server["username"], server["credential"],
        ssl=tls_context if address.scheme == "turns" else False, transport=address.query.removeprefix("transport="))


async def exchange_datagrams(servers, urls, tls_context):
    """Returns once each side has the other's datagrams of every length modulo 4, since streams pad them."""
    endpoints = [await allocate(server, url, tls_context) for server, url in zip(servers, urls)]
    addresses = [transport.get_extra_info("sockname") for transport, _ in endpoints]
    payloads = [b"\x80\x6f" + bytes(size) for size in range(20, 24)]
    while any(endpoints[index][1].datagrams != {(payload, addresses[1 - index]) for payload in payloads}
              for index in range(2)):
        for index, (transport, _) in enumerate(endpoints):
            for payload in payloads:
                transport.sendto(payload, addresses[1 - index])
        await asyncio.sleep(0.1)
