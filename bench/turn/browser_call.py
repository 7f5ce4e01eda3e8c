"""A call between two tabs of an unmodified browser, on the page of examples/turn, with samples of its statistics."""

import importlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

BENCH_DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(BENCH_DIRECTORY.parents[1] / "examples/turn"))
example = importlib.import_module("backend")

TIMEOUT_S = 90
NAMESPACE_VARIABLE = "WOVENLINE_HAS_PRIVATE_NETWORK"
CHROMIUM_OPTIONS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                    "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
                    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--disable-dev-shm-usage",
                    "--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream",
                    "--allow-loopback-in-peer-connection", *(["--no-sandbox"] if os.geteuid() == 0 else [])]
FIREFOX_PREFERENCES = {"media.navigator.streams.fake": True, "media.navigator.permission.disabled": True,
                       "media.peerconnection.ice.loopback": True, "media.autoplay.default": 0,
                       "media.gmp-manager.updateEnabled": False, "network.dns.disabled": True,
                       "network.captive-portal-service.enabled": False, "network.connectivity-service.enabled": False,
                       "network.proxy.type": 0, "datareporting.policy.dataSubmissionEnabled": False}


def enter_private_network() -> None:
    """Restarts this script in a network namespace, which the ICE checks of host candidates cannot leave. Its veth pair
    exists because most ICE agents ignore loopback."""
    if NAMESPACE_VARIABLE in os.environ:
        return
    script = ("ip link set lo up && ip link add v0 type veth peer name v1 && ip address add 10.99.0.1/24 dev v0 && "
              'ip link set v1 addrgenmode none up && ip link set v0 addrgenmode none up && '
              'ip route add default dev v0 && exec "$@"')
    os.execvpe("unshare", ["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh", sys.executable, "-B",
                           *sys.argv], os.environ | {NAMESPACE_VARIABLE: "1"})


@contextmanager
def start_process(*arguments: str | Path, **options: Any) -> Iterator[subprocess.Popen[str]]:
    """Ends the process and its children on exit."""
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL} | options
    with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *arguments], start_new_session=True, text=True,
                          **options) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


class CallRecord:
    """Times are those of time.time(). Index 0 is the offerer."""

    def __init__(self) -> None:
        self.samples: list[list[Any]] = [[], []]

    def wait_for_samples(self, end_time: float) -> None:
        deadline = max(end_time, time.time()) + TIMEOUT_S
        while not all(side and side[-1]["time_s"] >= end_time for side in self.samples):
            if time.time() > deadline:
                raise TimeoutError(f"the browsers reported no audio and video for {TIMEOUT_S} s")
            time.sleep(0.1)

    def list_samples(self, index: int, start_time: float, end_time: float) -> list[Any]:
        self.wait_for_samples(end_time)
        return [sample for sample in self.samples[index] if start_time <= sample["time_s"] <= end_time]

    def get_rate(self, field: str, start_time: float, end_time: float) -> float:
        """Per second, as the mean of both directions."""
        sides = [self.list_samples(index, start_time, end_time) for index in range(2)]
        return float(sum((side[-1][field] - side[0][field]) / (side[-1]["time_s"] - side[0]["time_s"])
                         for side in sides) / 2)

    def get_longest_gap_ms(self, field: str, start_time: float, end_time: float) -> float:
        """The longest time in either direction in which field did not change. Sampling adds up to about 75 ms."""
        longest_gap_s = 0.0
        for index in range(2):
            samples = self.list_samples(index, start_time, end_time)
            last_change = samples[0]
            for sample in samples:
                longest_gap_s = max(longest_gap_s, sample["time_s"] - last_change["time_s"])
                if sample[field] != last_change[field]:
                    last_change = sample
        return 1000 * longest_gap_s


@contextmanager
def serve_pages(backend: Any, query: str = "") -> Iterator[CallRecord]:
    """Runs the example's backend with a further page, /tabs, that holds both participants."""
    record = CallRecord()
    answer_example_request = backend.answer_request

    def answer_request(method: str, path: str, body: bytes) -> Any:
        if path != "/samples":
            return answer_example_request(method, path, body)
        for sample in json.loads(body):
            record.samples[sample["index"]].append(sample)

    backend.answer_request = answer_request
    backend.pages["/"] += f"<script>{(BENCH_DIRECTORY / 'record_statistics.js').read_text()}</script>"
    backend.pages["/tabs"] = 2 * f'<iframe src="/?{query}"></iframe>'
    with backend:
        threading.Thread(target=backend.serve_forever, daemon=True).start()
        try:
            yield record
        finally:
            backend.shutdown()


def make_browser_command(browser: str, profile_directory: Path, url: str, *chromium_options: str) -> list[str]:
    if browser == "chromium":
        return ["chromium", *CHROMIUM_OPTIONS, *chromium_options, f"--user-data-dir={profile_directory}", url]
    profile_directory.mkdir()
    (profile_directory / "user.js").write_text(
        "".join(f'user_pref("{name}", {json.dumps(value)});\n' for name, value in FIREFOX_PREFERENCES.items()))
    return ["firefox-esr", "--headless", "--no-remote", "--profile", str(profile_directory), url]
