"""Runs the examples as a user would: outside the checkout, against the installed library and `wovenline up`."""

import http.server
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.request
import wave
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ["WOVENLINE_BUILD_DIRECTORY"]).resolve()
WOVENLINE = BUILD_DIRECTORY / "wovenline"
LAYERS = ["audio", "video0", "video1", "video2"]
# The examples use fixed ports, so each test process has a loopback address of its own.
TOOL_IP = f"127.0.{os.getpid() // 250 % 250 + 1}.{os.getpid() % 250 + 1}"
MEDIA_SECONDS = 8


def wait_until(condition, description):
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(description)
        time.sleep(0.05)


def is_udp_port_bound(port):
    address = "".join(f"{int(part):02X}" for part in reversed(TOOL_IP.split(".")))
    return f"{address}:{port:04X}" in Path("/proc/net/udp").read_text()


def read_figures(process):
    output, _ = process.communicate(timeout=60)
    return {name: float(value) for name, value in (field.split("=") for field in output.split())}


class ExamplesTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copytree(Path(__file__).parents[2] / "examples", self.directory, dirs_exist_ok=True)
        self.environment = dict(os.environ, no_proxy="*", GST_REGISTRY=str(self.directory / "gstreamer_registry"))

    def run_command(self, *arguments, **options):
        subprocess.run(arguments, cwd=self.directory, env=self.environment, check=True, timeout=120, **options)

    def start_process(self, *arguments, **options):
        # setpriv ends the process if this one is killed.
        process = self.enterContext(subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *arguments], text=True,
                                                     cwd=self.directory, env=self.environment, **options))
        self.addCleanup(process.terminate)
        return process

    def install_sdk(self):
        prefix = self.directory / "prefix"
        self.run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "sdk", "--prefix", prefix)
        library_directory = next(prefix.rglob("libwovenline.so")).parent
        self.environment.update(CMAKE_PREFIX_PATH=str(prefix), LD_LIBRARY_PATH=str(library_directory),
                                PKG_CONFIG_PATH=str(library_directory / "pkgconfig"))

    def start_cluster_and_admit_call(self):
        process = self.start_process(WOVENLINE, "up", "lossy_mesh.toml", "--state-dir", "state")
        cluster_file = self.directory / "state/cluster.json"
        wait_until(lambda: cluster_file.exists() or process.poll() is not None, "cluster.json")
        self.cluster = json.loads(cluster_file.read_text())
        self.caller_ips = [self.cluster["regions"][region]["caller_ip"] for region in "ab"]
        self.run_command("python/admit_call.py", cluster_file, "example", "a", "b")

    def find_primary_relay(self, region):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for name in [f"{region}-0", f"{region}-1"]:
            with opener.open(self.cluster["nodes"][name]["metrics_url"], timeout=10) as response:
                if 'wovenline_relay_callers{role="primary"} 1' in response.read().decode():
                    return name
        return None

    def start_gateways(self, layer_count):
        for participant, flag, first_port in [(0, "--send", 5004), (1, "--receive", 6004)]:
            arguments = ["--ticket-file", f"p{participant + 1}.ticket", "--bind", self.caller_ips[participant]]
            for index, layer in enumerate(LAYERS[:layer_count]):
                arguments += [flag, f"{layer}={TOOL_IP}:{first_port + 2 * index}"]
            with open(self.directory / f"gateway{participant}.log", "w") as log_file:
                self.start_process(WOVENLINE, "gateway", *arguments, stderr=log_file)
        for participant in range(2):
            log_path = self.directory / f"gateway{participant}.log"
            wait_until(lambda: 'status="connected"' in log_path.read_text(), "a connected gateway")

    def assert_decoded_media(self, frame_sizes):
        audio = (self.directory / "audio.raw").read_bytes()
        self.assertGreaterEqual(len(audio) / (2 * 48000), 0.97 * MEDIA_SECONDS)
        self.assertGreater(max(memoryview(audio).cast("h")), 2000, "the decoded audio is silent")
        for layer_index, (width, height) in enumerate(frame_sizes):
            frame_count = (self.directory / f"video{layer_index}.yuv").stat().st_size / (width * height * 1.5)
            # One lost packet costs the frames up to the next key frame, a second later.
            self.assertGreaterEqual(frame_count, 30 * (MEDIA_SECONDS - 2), f"video{layer_index}")

    def test_installed_cpp_app_survives_loss_and_a_relay_crash(self):
        self.install_sdk()
        self.run_command("cmake", "-S", "cpp", "-B", "build", "-G", "Ninja")
        self.run_command("cmake", "--build", "build")
        self.start_cluster_and_admit_call()
        callers = [self.start_process("build/caller", f"p{index + 1}.ticket", "12", ip, stdout=subprocess.PIPE)
                   for index, ip in enumerate(self.caller_ips)]
        wait_until(lambda: self.find_primary_relay("a"), "an attached caller")
        time.sleep(3)
        event = f'[[events]]\nat_s = 0\naction = "kill"\ntarget = "{self.find_primary_relay("a")}"\n'
        self.run_command(WOVENLINE, "inject", "--state-dir", "state", "-", input=event.encode())
        records = [read_figures(caller) for caller in callers]
        self.assertGreaterEqual(records[0]["failovers"], 1)
        for record in records:
            self.assertLess(record["longest_audio_gap_ms"], 1000, record)
            self.assertGreaterEqual(record["audio_packets"], 50 * 11, record)
            self.assertGreaterEqual(record["video_packets"], 50 * 9, record)

    def test_installed_softphone_follows_an_injected_trace(self):
        self.install_sdk()
        self.run_command("cmake", "-S", "softphone", "-B", "build", "-G", "Ninja")
        self.run_command("cmake", "--build", "build")
        self.run_command("ffmpeg", "-nostdin", "-loglevel", "error", "-f", "lavfi", "-i", "sine=r=48000:d=1", "in.wav",
                         "-f", "lavfi", "-i", "testsrc2=s=320x180:r=30:d=2,noise=alls=8:allf=t", "in.yuv")
        self.start_cluster_and_admit_call()
        # An uplink of 300 kbit/s, which is less than the admitted audio and video0.
        (self.directory / "uplink.trace").write_text("40\n")
        event = 'events = [{ at_s = 0, action = "set_access", region = "a", trace = "uplink.trace", ' \
                'reverse_trace = "downlink.trace" }]'
        (self.directory / "downlink.trace").write_text("1\n")
        self.run_command(WOVENLINE, "inject", "--state-dir", "state", "-", input=event.encode())
        phones = [self.start_process(
            "build/softphone", "--ticket-file", f"p{index + 1}.ticket", "--bind", ip, "--video-kbit-s", "300",
            "--audio-kbit-s", "64", "--audio-input", "in.wav", "--video-input", "in.yuv", "--width", "320",
            "--height", "180", "--audio-output", f"{index}.wav", "--video-output", f"{index}.y4m", "--warmup-s", "2",
            "--duration-s", str(MEDIA_SECONDS), stdout=subprocess.PIPE) for index, ip in enumerate(self.caller_ips)]
        wide, narrow = map(read_figures, phones)
        self.assertLess(max(wide["concealed_percent"], narrow["concealed_percent"]), 10, (wide, narrow))
        self.assertLess(narrow["video_kbit_s"], 220, narrow)
        self.assertGreater(wide["video_kbit_s"], narrow["video_kbit_s"], (wide, narrow))
        with wave.open(str(self.directory / "0.wav")) as audio:
            self.assertEqual(audio.getnframes(), 48000 * (2 + MEDIA_SECONDS))
            self.assertGreater(max(memoryview(audio.readframes(audio.getnframes())).cast("h")), 2000)
        self.assertTrue((self.directory / "0.y4m").read_bytes().startswith(b"YUV4MPEG2 W320 H180 "))

    def test_backend_sends_no_token_to_a_server_without_a_proof(self):
        authorizations = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                authorizations.append(self.headers["Authorization"])
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            do_PUT = do_GET

        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        (self.directory / "cluster.json").write_text(
            json.dumps({"control_urls": [f"http://127.0.0.1:{server.server_port}"], "api_token": "secret"}))
        with self.assertRaises(subprocess.CalledProcessError) as failure:
            self.run_command("python/admit_call.py", "cluster.json", "example", "a", "b", stderr=subprocess.PIPE)
        self.assertEqual(set(authorizations), {None})
        self.assertIn(b"is no control node", failure.exception.stderr)

    def test_python_caller_hears_a_static_c_echo(self):
        self.install_sdk()
        self.run_command("sh", "-c", "cc -std=c99 -Wall -Wextra -pedantic -Werror c/echo.c -o echo "
                         "$(pkg-config --static --cflags --libs wovenline | sed s/-lwovenline/-l:libwovenline.a/)")
        self.start_cluster_and_admit_call()
        self.start_process("./echo", "p2.ticket", "60", self.caller_ips[1])
        caller = self.start_process("python/caller.py", "p1.ticket", "5", self.caller_ips[0], stdout=subprocess.PIPE)
        self.assertGreaterEqual(read_figures(caller)["audio_packets"], 50 * 4)

    def test_gstreamer_decodes_three_layers_through_gateways(self):
        self.start_cluster_and_admit_call()
        self.start_gateways(layer_count=4)
        receiver = self.start_process("gstreamer/receive_simulcast.sh", TOOL_IP, ".")
        wait_until(lambda: all(is_udp_port_bound(port) for port in range(6004, 6012, 2)), "GStreamer's ports")
        self.run_command("gstreamer/send_simulcast.sh", TOOL_IP, str(MEDIA_SECONDS))
        time.sleep(1)
        receiver.send_signal(signal.SIGINT)
        receiver.wait(timeout=60)
        self.assert_decoded_media([(160, 90), (320, 180), (640, 360)])


if __name__ == "__main__":
    unittest.main()
