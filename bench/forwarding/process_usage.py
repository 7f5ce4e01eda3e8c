"""Reads the CPU time, memory and counters of running processes from outside."""

import json
import time
import tomllib
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Admin ports are on loopback, so a proxy from the environment must not apply.
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
HTTP_TIMEOUT_S = 5


def read_cpu_seconds(pid: int) -> float:
    # The clock ID that clock_getcpuclockid returns on Linux.
    return time.clock_gettime(~pid << 3 | 2)


def read_resident_mib(pid: int) -> float:
    fields = Path(f"/proc/{pid}/status").read_text().split()
    return int(fields[fields.index("VmRSS:") + 1]) / 1024


@dataclass
class RelaySample:
    time_s: float
    cpu_seconds: float
    resident_mib: float
    # The relay's /status page.
    status: Any

    def get_count(self, name: str) -> int:
        """Returns a counter of the relay, or the sum of a counter of its workers."""
        counters = self.status["counters"]
        return int(counters[name] if name in counters else sum(worker[name] for worker in self.status["workers"]))


@dataclass
class RelayProcess:
    name: str
    pid: int
    status_url: str

    def take_sample(self) -> RelaySample:
        with HTTP_OPENER.open(self.status_url, timeout=HTTP_TIMEOUT_S) as response:
            status = json.load(response)
        return RelaySample(time.monotonic(), read_cpu_seconds(self.pid), read_resident_mib(self.pid), status)


def find_relays(parent_pid: int) -> list[RelayProcess]:
    """Returns the relays that a `wovenline run` or `wovenline up` has started."""
    relays = []
    for children_file in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        for pid in children_file.read_text().split():
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if arguments[1:3] == ["relay", "--config"]:
                config = tomllib.loads(Path(arguments[3]).read_text())
                relays.append(RelayProcess(config["name"], int(pid), f"http://{config['admin_listen']}/status"))
    return relays
