#!/usr/bin/env python3
"""Starts a mesh with 15% loss, and serves a page on which each two browser tabs have a video call through it."""

import argparse
import json
import queue
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from operator import itemgetter
from pathlib import Path
from typing import Any

from control_api import send_api_request

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
LONG_POLL_TIMEOUT_S = 20
MAX_BODY_SIZE = 1 << 20
MAX_QUEUED_SIGNAL_COUNT = 256


class Backend(ThreadingHTTPServer):
    """Admits calls, and passes descriptions and candidates between their participants. It has no accounts, so it
    listens on loopback only."""

    def __init__(self, port: int, cluster: Any) -> None:
        super().__init__(("127.0.0.1", port), RequestHandler)
        self.cluster = cluster
        self.pages = {"/": (EXAMPLE_DIRECTORY / "call.html").read_text()}
        self.mailboxes: dict[tuple[str, int], queue.Queue[Any]] = {}
        self.ringing_call_id: str | None = None
        self.join_lock = threading.Lock()
        self.events_path = "/v1/events"
        self.statuses: dict[tuple[str, str], Any] = {}
        self.event_lock = threading.Lock()

    def call_control_api(self, path: str, body: Any = None) -> Any:
        return send_api_request(self.cluster["control_urls"][0], self.cluster["api_token"], "PUT" if body else "GET",
                                path, body, timeout_s=10)

    def fetch_ice_servers(self, call_id: str, index: int) -> Any:
        """The second PUT returns the same call."""
        participants = [{"id": f"p{number}", "region": region, "transport": "turn", "audio_kbit_s": 128,
                         "video_kbit_s": [2500]} for number, region in enumerate("ab", start=1)]
        call = self.call_control_api(f"/v1/calls/{call_id}", {"participants": participants})
        return call["participants"][index]["ice_servers"]

    def list_degradation_reasons(self, call_id: str) -> list[str]:
        with self.event_lock:
            page = self.call_control_api(self.events_path)
            self.events_path = "/v1/events?cursor=" + urllib.parse.quote(page["next_cursor"])
            for event in page["events"]:
                if event["type"] == "status":
                    key = event["call_id"], event["participant"]
                    self.statuses[key] = max(event, self.statuses.get(key, event), key=itemgetter("time"))
            return [f"{status['participant']} has {status['reason']}" for status in self.statuses.values()
                    if status["call_id"] == call_id and status["degraded"]]

    def join_call(self) -> Any:
        with self.join_lock:
            call_id, index = (self.ringing_call_id, 1) if self.ringing_call_id else (uuid.uuid4().hex, 0)
            ice_servers = self.fetch_ice_servers(call_id, index)
            self.ringing_call_id = None if index else call_id
            for mailbox_index in range(2):
                self.mailboxes.setdefault((call_id, mailbox_index), queue.Queue(MAX_QUEUED_SIGNAL_COUNT))
        return {"path": f"/calls/{call_id}/{index}", "is_offerer": index == 0, "ice_servers": ice_servers}

    def answer_request(self, method: str, path: str, body: bytes) -> Any:
        """Raises KeyError for an unknown path."""
        if (method, path) == ("POST", "/join"):
            return self.join_call()
        match = re.fullmatch(r"/calls/(\w+)/([01])/(signals|status)", path)
        if match is None:
            raise KeyError(path)
        call_id, index = match[1], int(match[2])
        if match[3] == "status":
            return self.list_degradation_reasons(call_id)
        if method == "POST":
            return self.mailboxes[call_id, 1 - index].put_nowait(json.loads(body))
        with suppress(queue.Empty):
            return self.mailboxes[call_id, index].get(timeout=LONG_POLL_TIMEOUT_S)
        return {}


class RequestHandler(BaseHTTPRequestHandler):
    server: Backend

    def do_GET(self) -> None:
        path = self.path.partition("?")[0]
        page = self.server.pages.get(path)
        with suppress(ConnectionError):
            try:
                body = self.rfile.read(min(abs(int(self.headers.get("Content-Length", 0))), MAX_BODY_SIZE))
                text = page or json.dumps(self.server.answer_request(self.command, path, body))
            except KeyError:
                return self.send_error(HTTPStatus.NOT_FOUND)
            except (ValueError, queue.Full):
                return self.send_error(HTTPStatus.BAD_REQUEST, "the body is not JSON, or the peer reads no signals")
            except OSError as error:
                return self.send_error(HTTPStatus.BAD_GATEWAY, f"the control API failed: {error}")
            self.send_response(HTTPStatus.OK)
            self.send_header("Content-Type", "text/html" if page else "application/json")
            self.end_headers()
            self.wfile.write(text.encode())

    do_POST = do_GET

    def log_message(self, *arguments: object) -> None:
        """The pages poll, so requests are not logged."""


@contextmanager
def start_mesh(program: Path, scenario_file: Path, state_directory: Path) -> Iterator[Any]:
    """Yields the content of cluster.json."""
    with subprocess.Popen(["setpriv", "--pdeathsig", "TERM", program, "up", scenario_file, "--state-dir",
                           state_directory], stdout=sys.stderr) as mesh:
        try:
            while not (state_directory / "cluster.json").exists():
                if mesh.poll() is not None:
                    raise SystemExit(f"`wovenline up` ended with status {mesh.returncode}")
                time.sleep(0.1)
            yield json.loads((state_directory / "cluster.json").read_text())
        finally:
            mesh.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=8000, help="0 takes a free one")
    parser.add_argument("--program", type=Path, default=EXAMPLE_DIRECTORY.parents[1] / "build/wovenline")
    arguments = parser.parse_args()
    if not arguments.program.exists():
        parser.error(f"{arguments.program} does not exist; run `make build`")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (suppress(KeyboardInterrupt), tempfile.TemporaryDirectory() as state_directory,
          start_mesh(arguments.program, EXAMPLE_DIRECTORY.parent / "lossy_mesh.toml", Path(state_directory)) as cluster,
          Backend(arguments.port, cluster) as backend):
        print(f"Open http://localhost:{backend.server_port} in two tabs. The mesh's --state-dir is {state_directory}",
              flush=True)
        backend.serve_forever()


if __name__ == "__main__":
    main()
