"""Unmodified TURN clients on real relays. None of them sends to any address but a relay's."""

import asyncio
import json
import os
import re
import signal
import ssl
import sys
import time
import unittest

from installed_mesh import CONTROLS, RELAYS, InstalledMeshTestCase
from process_test_case import SOURCE_DIRECTORY, TIMEOUT_S, send_request, wait_until
from turn_client import allocate, exchange_datagrams

sys.path.append(str(SOURCE_DIRECTORY / "bench/turn"))
import browser_call  # noqa: E402


async def measure_highest_age_s(servers, urls, ingress):
    """Sends the time over TCP before, during and after a pause of ingress."""
    (sender, _), (other, receiver) = [await allocate(server, url, None) for server, url in zip(servers, urls)]
    other.sendto(b"permit", sender.get_extra_info("sockname"))
    ages_s = []
    receiver.datagram_received = lambda data, _: ages_s.append(time.monotonic() - float(data[2:]))

    async def send_until(condition):
        while not condition():
            sender.sendto(b"\x80\x6f" + str(time.monotonic()).encode(), other.get_extra_info("sockname"))
            await asyncio.sleep(0.02)

    await send_until(lambda: ages_s)
    ingress.send_signal(signal.SIGSTOP)
    end_time = time.monotonic() + 2
    await send_until(lambda: time.monotonic() > end_time)
    ingress.send_signal(signal.SIGCONT)
    await send_until(lambda: len(ages_s) > 50)
    return max(ages_s)


class TurnClientsTest(InstalledMeshTestCase):
    def enable_tls_and_ipv6(self):
        """The relays share ::1, at different ports."""
        names = ",".join(f"IP:{self.ips[name]}" for name in RELAYS)
        self.run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=turn", "-addext",
                         f"subjectAltName={names}", "-keyout", "turn.key", "-out", "turn.pem")
        for index, name in enumerate(RELAYS):
            config_file = self.directory / f"mesh/nodes/{name}/relay.toml"
            ipv6_address = f"[::1]:{22000 + os.getpid() % 2000 * 4 + index}"
            config_file.write_text(
                re.sub(r"(?m)^((listen|advertise) = .*:7000.)", rf'\1, "{ipv6_address}"', config_file.read_text()) +
                f'[turn_tls]\nlisten = ["{self.ips[name]}:5349"]\n'
                'certificate_file = "../../../turn.pem"\nkey_file = "../../../turn.key"\n')
        for name in CONTROLS:
            config_file = self.directory / f"mesh/nodes/{name}/control.toml"
            config_file.write_text('turn_tls_address = "{ip}:5349"\n' + config_file.read_text())

    def test_aioice_uses_every_url_while_all_control_nodes_are_down(self):
        self.install_with_cmake()
        self.initialize_mesh()
        self.enable_tls_and_ipv6()
        self.start_nodes()
        self.wait_for_healthy_mesh()
        call = self.admit_call(f"https://{self.ips['control-1']}:7401",
                               (self.directory / "mesh/api.token").read_text().strip(), "turn",
                               ssl.create_default_context(cafile=self.directory / "mesh/ca.pem"), transport="turn")
        for name in CONTROLS:
            self.nodes[name].kill()
        servers = [participant["ice_servers"][0] for participant in call["participants"]]
        tls_context = ssl.create_default_context(cafile=self.directory / "turn.pem")
        self.assertEqual(len(servers[0]["urls"]), 6)
        # The last is TLS on ::1, where no relay listens.
        for urls in zip(*(server["urls"][:-1] for server in servers)):
            with self.subTest(urls=urls):
                asyncio.run(asyncio.wait_for(exchange_datagrams(servers, urls, tls_context), TIMEOUT_S / 3))
        ingress = next(self.nodes[name] for name in RELAYS if f":{self.ips[name]}:" in servers[0]["urls"][0])
        measurement = measure_highest_age_s(servers, [server["urls"][2] for server in servers], ingress)
        # The deadline, and a stall of this process.
        self.assertLess(asyncio.run(asyncio.wait_for(measurement, TIMEOUT_S)), 1.4)

    def test_chromium_tabs_of_the_example_move_to_the_standby(self):
        example = browser_call.example
        cluster = self.enterContext(
            example.start_mesh(self.program, SOURCE_DIRECTORY / "examples/lossy_mesh.toml", self.directory / "mesh"))
        backend = example.Backend(0, cluster)
        # Without an ICE restart, only the standby can end the outage.
        record = self.enterContext(browser_call.serve_pages(backend, "stall_timeout_ms=Infinity"))
        self.enterContext(browser_call.start_process(*browser_call.make_browser_command(
            "chromium", self.directory / "profile", f"http://127.0.0.1:{backend.server_port}/tabs")))
        record.wait_for_samples(0)

        def find_primary_relay():
            for node in (cluster["nodes"][name] for name in ["a-0", "a-1"]):
                if json.loads(send_request(node["metrics_url"].replace("/metrics", "/status")))["primary_callers"]:
                    return node

        os.kill(wait_until(find_primary_relay, "a primary relay")["pid"], signal.SIGKILL)
        record.wait_for_samples(time.time() + 1)
        for side in record.samples:
            before = side[-1]
            wait_until(lambda: side[-1]["frames"] > before["frames"] + 40
                       and side[-1]["audio_packets"] > before["audio_packets"] + 100, "media through the standby")


if __name__ == "__main__":
    unittest.main()
