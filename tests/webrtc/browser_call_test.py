"""Two unmodified Chromium processes call each other through two gateways and a lossy mesh."""

import json
import os
import signal
import subprocess
import time
import unittest
import urllib.error
from contextlib import suppress

from process_test_case import SOURCE_DIRECTORY, ProcessTestCase, send_request, wait_until

EXAMPLES = SOURCE_DIRECTORY / "examples"
ROLES = ["offer", "answer"]
MEASURED_SECONDS = 8


class BrowserCallTest(ProcessTestCase):
    def start_browser(self, role, url):
        browser = self.start_process(
            "chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
            "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
            f"--user-data-dir={self.directory / role}", *(["--no-sandbox"] if os.geteuid() == 0 else []),
            "--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream",
            "--allow-loopback-in-peer-connection", url, stderr=subprocess.DEVNULL, start_new_session=True)
        self.addCleanup(os.killpg, browser.pid, signal.SIGKILL)

    def test_audio_and_video_survive_loss_and_a_relay_crash(self):
        lab = self.start_process(self.program, "up", EXAMPLES / "lossy_mesh.toml", "--state-dir", "mesh")
        self.addCleanup(lab.wait)
        self.addCleanup(lab.terminate)
        cluster_file = self.directory / "mesh/cluster.json"
        wait_until(cluster_file.exists, "the cluster")
        cluster = json.loads(cluster_file.read_text())
        self.run_command(EXAMPLES / "python/admit_call.py", cluster_file, "browsers", "a", "b", "--audio-kbit-s", "128",
                         "--video-kbit-s", "2500", env=dict(os.environ, no_proxy="*"))
        server = self.start_process(EXAMPLES / "webrtc/signalling_server.py", "0", stdout=subprocess.PIPE)
        server_url = server.stdout.readline().strip()
        for index, (role, region) in enumerate(zip(ROLES, "ab")):
            gateway_ip = self.get_private_ip(index)
            self.start_process(self.program, "gateway", "--ticket-file", f"p{index + 1}.ticket",
                               "--bind", cluster["regions"][region]["caller_ip"],
                               "--webrtc", f"{gateway_ip}:5004", "--audio-payload-types", "111,63")
            self.start_browser(role, f"{server_url}/?role={role}&ip={gateway_ip}&port=5004")

        def read_statistics():
            """Returns None until both browsers decode video."""
            with suppress(urllib.error.HTTPError, KeyError):
                sides = [json.loads(send_request(f"{server_url}/{role}-statistics")) for role in ROLES]
                return sides if all(side["video"]["framesDecoded"] > 20 for side in sides) else None

        def find_primary_relay():
            for node in (cluster["nodes"][name] for name in ["a-0", "a-1"]):
                if json.loads(send_request(node["metrics_url"].replace("/metrics", "/status")))["primary_callers"]:
                    return node

        wait_until(read_statistics, "video in both browsers")
        relay = wait_until(find_primary_relay, "a primary relay")
        statistics_before = read_statistics()
        os.kill(relay["pid"], signal.SIGKILL)
        time.sleep(MEASURED_SECONDS)
        for before, after in zip(statistics_before, read_statistics()):
            def get_rate(kind, field):
                elapsed_ms = after[kind]["timestamp"] - before[kind]["timestamp"]
                return 1000 * (after[kind][field] - before[kind][field]) / elapsed_ms

            print(f"audio: {get_rate('audio', 'packetsReceived'):.1f} packets/s, {after['audio']['packetsLost']} lost; "
                  f"video: {get_rate('video', 'framesDecoded'):.1f} frames/s")
            self.assertEqual(after["state"], "connected")
            # The fake devices produce 50 packets and 20 frames a second.
            self.assertGreater(get_rate("audio", "packetsReceived"), 45)
            self.assertLessEqual(get_rate("audio", "packetsLost"), 1)
            self.assertGreater(get_rate("video", "framesDecoded"), 10)


if __name__ == "__main__":
    unittest.main()
