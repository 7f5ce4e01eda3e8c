"""A TURN client (RFC 8656) for IPv4 over UDP or TCP. It shares no code with the relay."""
import collections
import hashlib
import hmac
import os
import select
import socket
import struct
import time

MAGIC_COOKIE = 0x2112A442
CHANNEL_NUMBER = 0x4000
ALLOCATE, REFRESH, CHANNEL_BIND = 3, 4, 9
USERNAME, MESSAGE_INTEGRITY, ERROR_CODE, CHANNEL = 0x06, 0x08, 0x09, 0x0C
XOR_PEER_ADDRESS, REALM, NONCE, XOR_RELAYED_ADDRESS, REQUESTED_TRANSPORT = 0x12, 0x14, 0x15, 0x16, 0x19
UDP_TRANSPORT = {REQUESTED_TRANSPORT: bytes([17, 0, 0, 0])}
RETRANSMISSION_INTERVAL_S = 0.5
MAX_TRANSMISSION_COUNT = 10

# error is 0 for a success response. attributes has the values by type.
Response = collections.namedtuple("Response", "error attributes")


def encode_address(ip, port):
    return struct.pack("!xBHI", 1, port ^ MAGIC_COOKIE >> 16, int.from_bytes(socket.inet_aton(ip)) ^ MAGIC_COOKIE)


def encode_attribute(attribute_type, value):
    return struct.pack("!HH", attribute_type, len(value)) + value + bytes(-len(value) % 4)


def decode_response(message):
    attributes, offset = {}, 20
    while offset < len(message):
        attribute_type, size = struct.unpack_from("!HH", message, offset)
        attributes[attribute_type] = message[offset + 4:offset + 4 + size]
        offset += 4 + size + -size % 4
    code = attributes.get(ERROR_CODE, bytes(4))
    return Response(100 * code[2] + code[3], attributes)


def get_payload(message):
    """Returns None unless message is ChannelData."""
    return message[4:4 + int.from_bytes(message[2:4])] if message[0] >= 0x40 else None


class TurnClient:
    def __init__(self, ice_server, transport, bind_ip):
        """ice_server is an entry of the control API's ice_servers, and transport is "udp" or "tcp"."""
        url = next(url for url in ice_server["urls"] if url.startswith("turn:") and url.endswith(transport))
        _, ip, port = url.partition("?")[0].split(":")
        self.username, self.password = ice_server["username"].encode(), ice_server["credential"].encode()
        self.socket = socket.socket(type=socket.SOCK_STREAM if transport == "tcp" else socket.SOCK_DGRAM)
        if transport == "tcp":
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.bind((bind_ip, 0))
        self.socket.connect((ip, int(port)))
        self.challenge = {}
        self.input = b""

    def encode_request(self, method, attributes):
        if self.challenge:
            attributes = {**attributes, USERNAME: self.username, **self.challenge}
        body = b"".join(encode_attribute(*attribute) for attribute in attributes.items())
        size = len(body) + 24 * bool(self.challenge)
        message = struct.pack("!HHI", method, size, MAGIC_COOKIE) + os.urandom(12) + body
        if not self.challenge:
            return message
        key = hashlib.md5(b":".join([self.username, self.challenge[REALM], self.password])).digest()
        return message + encode_attribute(MESSAGE_INTEGRITY, hmac.digest(key, message, "sha1"))

    def read_messages(self):
        """Reads the socket once, and returns the messages that are complete."""
        if not (chunk := self.socket.recv(65536)):
            raise ConnectionResetError("the relay has closed the stream")
        if self.socket.type == socket.SOCK_DGRAM:
            return [chunk]
        self.input += chunk
        messages = []
        while len(self.input) >= 4:
            size = (4 if self.input[0] >= 0x40 else 20) + int.from_bytes(self.input[2:4])
            if len(self.input) < size + -size % 4:
                break
            messages.append(self.input[:size])
            self.input = self.input[size + -size % 4:]
        return messages

    def run_transaction(self, request):
        """Discards the payloads that precede the response."""
        for index in range(MAX_TRANSMISSION_COUNT):
            if index == 0 or self.socket.type == socket.SOCK_DGRAM:
                self.socket.sendall(request)
            deadline = time.monotonic() + RETRANSMISSION_INTERVAL_S
            while (timeout_s := deadline - time.monotonic()) > 0 and select.select([self.socket], [], [], timeout_s)[0]:
                for message in self.read_messages():
                    if message[8:20] == request[8:20]:
                        return decode_response(message)
        raise TimeoutError(f"{self.socket.getpeername()} did not answer a request of type {request[:2].hex()}")

    def send_request(self, method, attributes):
        """Answers one challenge."""
        response = self.run_transaction(self.encode_request(method, attributes))
        if NONCE not in response.attributes:
            return response
        self.challenge = {key: response.attributes[key] for key in (REALM, NONCE)}
        return self.run_transaction(self.encode_request(method, attributes))

    def require_success(self, method, attributes):
        response = self.send_request(method, attributes)
        if response.error:
            raise ConnectionRefusedError(f"{self.socket.getpeername()} answered method {method} with {response.error}")
        return response.attributes

    def allocate_address(self):
        """Returns the relayed address in the format of encode_address."""
        return self.require_success(ALLOCATE, UDP_TRANSPORT)[XOR_RELAYED_ADDRESS]

    def bind_channel(self, peer_address):
        channel = struct.pack("!H2x", CHANNEL_NUMBER)
        self.require_success(CHANNEL_BIND, {CHANNEL: channel, XOR_PEER_ADDRESS: peer_address})

    def send_payload(self, payload):
        # ChannelData has the layout of an attribute.
        self.socket.sendall(encode_attribute(CHANNEL_NUMBER, payload))
