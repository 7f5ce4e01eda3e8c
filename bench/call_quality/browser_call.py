"""A direct call between two unmodified Chromium processes, with their own NACK, FEC and rate control."""

import json
import os
import statistics
import subprocess
import threading
import time
from contextlib import ExitStack
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from direct_path import open_direct_path
from testbed import VIDEO_KBIT_S, WARMUP_S, Figures, Trial, post_json, start_process

ROLES = ["offer", "answer"]
SETUP_TIMEOUT_S = 60
CHROMIUM_OPTIONS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync", "--no-proxy-server",
    "--disable-background-networking", "--disable-component-update", "--disable-background-timer-throttling",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--allow-loopback-in-peer-connection",
    "--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream", "--disable-features=AudioServiceSandbox",
    *(["--no-sandbox"] if os.geteuid() == 0 else [])]


class DocumentServer(ThreadingHTTPServer):
    """Serves call.html, and the documents that the browsers and this script exchange. A GET waits for its PUT."""

    def __init__(self, timeout_s: float) -> None:
        super().__init__(("127.0.0.1", 0), DocumentHandler)
        self.documents = {"/": Path(__file__).with_name("call.html").read_bytes(), "/favicon.ico": b""}
        self.condition = threading.Condition()
        self.document_timeout_s = timeout_s

    def put_document(self, path: str, body: bytes) -> None:
        with self.condition:
            self.documents[path] = body
            self.condition.notify_all()

    def wait_for_document(self, path: str) -> bytes:
        with self.condition:
            if not self.condition.wait_for(lambda: path in self.documents, self.document_timeout_s):
                raise TimeoutError(f"no browser has published {path} in {self.document_timeout_s} s")
            return self.documents[path]


class DocumentHandler(BaseHTTPRequestHandler):
    server: DocumentServer

    def do_GET(self) -> None:
        self.send_body(self.server.wait_for_document(urlsplit(self.path).path))

    def do_PUT(self) -> None:
        self.server.put_document(self.path, self.rfile.read(int(self.headers["Content-Length"])))
        self.send_body(b"")

    def send_body(self, body: bytes) -> None:
        self.send_response_only(HTTPStatus.OK)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(body)


def compute_figures(result: dict[str, Any], audio_send_times: dict[int, float]) -> Figures:
    def get_increase(kind: str, name: str) -> float:
        return float(result["after"][kind][name] - result["before"][kind][name])

    duration_s = get_increase("video", "timestamp") / 1000
    decoded_count = get_increase("video", "framesDecoded")
    mean_frame_size = get_increase("video", "assembledVideoBytes") / max(get_increase("video", "framesReceived"), 1)
    # The statistics call a freeze of over 5 s a pause.
    frozen_s = get_increase("video", "totalFreezesDuration") + get_increase("video", "totalPausesDuration")
    first_playout_times_ms = dict(reversed(result["playoutTimes"]))
    return {
        "concealed_percent":
            100 * get_increase("audio", "concealedSamples") / get_increase("audio", "totalSamplesReceived"),
        "playout_delay_ms": statistics.fmean(time_ms - 1000 * audio_send_times[timestamp]
                                             for timestamp, time_ms in first_playout_times_ms.items()
                                             if timestamp in audio_send_times),
        "frozen_percent": 100 * frozen_s / duration_s if decoded_count > 0 else 100,
        "video_kbit_s": 8e-3 * mean_frame_size * decoded_count / duration_s,
        "frames_per_second": decoded_count / duration_s,
    }


def measure_browser_call(trial: Trial, audio_codec: str) -> list[Figures]:
    """Returns the figures of both receivers."""
    scenario = trial.write_scenario()
    with ExitStack() as stack:
        log = stack.enter_context(open(trial.directory / "processes.log", "w"))
        process = stack.enter_context(start_process(trial.build_directory / "wovenline", "emulate", scenario,
                                                    stdout=subprocess.PIPE, stderr=log))
        assert process.stdout is not None
        emulator = json.loads(process.stdout.readline())
        path = stack.enter_context(open_direct_path(emulator))
        server = stack.enter_context(DocumentServer(SETUP_TIMEOUT_S + WARMUP_S + trial.duration_s))
        threading.Thread(target=server.serve_forever).start()
        stack.callback(server.shutdown)
        for role, browser_socket in zip(ROLES, path.browser_sockets):
            query = urlencode({"role": role, "port": browser_socket.getsockname()[1], "audio_codec": audio_codec,
                               "video_kbit_s": VIDEO_KBIT_S, "warmup_s": WARMUP_S, "duration_s": trial.duration_s})
            stack.enter_context(start_process(
                "chromium", *CHROMIUM_OPTIONS, f"--user-data-dir={trial.media_directory / trial.directory.name / role}",
                f"--use-file-for-fake-audio-capture={trial.media_directory / 'speech.wav'}",
                f"--use-file-for-fake-video-capture={trial.media_directory / 'video.y4m'}",
                f"http://127.0.0.1:{server.server_port}/?{query}", stderr=log))
        for role in ROLES:
            server.wait_for_document(f"/{role}-connected")
        post_json(f"{emulator['url']}/events", {"text": trial.format_events(), "time_offset_us": 0})
        post_json(f"{emulator['url']}/clock", {"start_time_us": time.monotonic_ns() // 1000})
        server.put_document("/start", b"")
        results = [json.loads(server.wait_for_document(f"/{role}-result")) for role in ROLES]
    (trial.directory / "details.json").write_text(json.dumps(
        {"results": results, "send_times": path.audio_send_times, "arrival_times": path.audio_arrival_times}))
    return [compute_figures(result, send_times) for result, send_times in zip(results, path.audio_send_times)]
