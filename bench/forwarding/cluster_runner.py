"""Plays a scenario on real processes, and measures each relay while all calls send."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from process_usage import RelayProcess, RelaySample, find_relays, read_cpu_seconds
from scenario_text import LAYERS, WARMUP_S

# Senders stop 1.5 s before the end of a run, and the start of the warm-up is known to about 0.3 s.
START_MARGIN_S = 0.5
END_MARGIN_S = 2
MIN_SECONDS = 4
# Each layer must deliver this share of its packets on time, so that shedding cannot pass for efficiency.
MIN_DELIVERED_FRACTION = 0.995
POLL_INTERVAL_S = 0.05


class LabError(Exception):
    pass


@dataclass
class RelayMeasurement:
    # Before the first call, and at both ends of the steady interval.
    idle: RelaySample
    first: RelaySample
    last: RelaySample

    def get_cores(self) -> float:
        return (self.last.cpu_seconds - self.first.cpu_seconds) / (self.last.time_s - self.first.time_s)

    def get_rate(self, counter_name: str) -> float:
        count = self.last.get_count(counter_name) - self.first.get_count(counter_name)
        return count / (self.last.time_s - self.first.time_s)

    def get_caller_count(self) -> int:
        return int(self.last.status["primary_callers"])


@dataclass
class RunMeasurement:
    report: Any
    # Without the relays that an event has stopped.
    relays: dict[str, RelayMeasurement]
    load_generator_cores: float
    softirq_cores: float

    def keeps_quality(self) -> bool:
        """A cost per call is meaningful only if this holds."""
        return all(self.report[layer]["on_time_percent"] >= 100 * MIN_DELIVERED_FRACTION
                   for layer in LAYERS if self.report[layer]["offered"])

    def get_calls_per_core(self) -> float:
        """Assumes that all calls last the whole run."""
        return int(self.report["calls"]["admitted"]) / sum(relay.get_cores() for relay in self.relays.values())


def sample_running_relays(relays: list[RelayProcess]) -> dict[str, RelaySample]:
    samples = {}
    for relay in relays:
        with suppress(OSError):
            samples[relay.name] = relay.take_sample()
    return samples


@dataclass
class ClusterRunner:
    program: Path
    output_directory: Path
    seconds: int
    seed: int
    # The thread that runs the relays' receive softirq; None on loopback.
    softirq_pid: int | None = None

    def read_softirq_seconds(self) -> float:
        return read_cpu_seconds(self.softirq_pid) if self.softirq_pid else 0

    def write_scenario(self, name: str, scenario: str) -> Path:
        """Returns the run's directory, which then holds scenario.toml and no earlier result."""
        directory = self.output_directory / name
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "scenario.toml").write_text(
            f"duration_s = {self.seconds}\nwarmup_s = {WARMUP_S}\nseed = {self.seed}\n{scenario}")
        for result_name in ["report.json", "cluster.json"]:
            (directory / result_name).unlink(missing_ok=True)
        return directory

    @contextmanager
    def start_lab(self, name: str, scenario: str, command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
        """Runs `wovenline COMMAND... DIRECTORY SCENARIO_FILE` with its output in DIRECTORY/lab.log."""
        directory = self.write_scenario(name, scenario)
        with (directory / "lab.log").open("wb") as log, subprocess.Popen(
                [self.program, *command, directory, directory / "scenario.toml"], stdout=log, stderr=log) as process:
            try:
                yield process
            finally:
                process.terminate()

    def wait_for_text(self, process: subprocess.Popen[bytes], file: Path, text: str) -> None:
        while not (file.exists() and text in file.read_text()):
            if process.poll() is not None:
                raise LabError(f"the lab ended with status {process.returncode}; see {file.parent / 'lab.log'}")
            time.sleep(POLL_INTERVAL_S)

    @contextmanager
    def start_cluster(self, name: str, scenario: str) -> Iterator[tuple[Any, list[RelayProcess]]]:
        """Keeps the scenario up, and yields its cluster.json and its relays."""
        with self.start_lab(name, scenario, ["up", "--state-dir"]) as process:
            cluster_file = self.output_directory / name / "cluster.json"
            self.wait_for_text(process, cluster_file, "control_urls")
            yield json.loads(cluster_file.read_text()), find_relays(process.pid)

    def measure_run(self, name: str, scenario: str, bypasses_emulator: bool = False) -> RunMeasurement:
        directory = self.output_directory / name
        command = ["run", *(["--bypass-emulator"] if bypasses_emulator else []), "--out"]
        with self.start_lab(name, scenario, command) as process:
            self.wait_for_text(process, directory / "lab.log", "warm-up")
            start_time = time.monotonic() + WARMUP_S + START_MARGIN_S
            interval_s = self.seconds - START_MARGIN_S - END_MARGIN_S
            relays = find_relays(process.pid)
            idle_samples = sample_running_relays(relays)
            time.sleep(max(start_time - time.monotonic(), 0))
            start_cpu_seconds = read_cpu_seconds(process.pid)
            start_softirq_seconds = self.read_softirq_seconds()
            first_samples = sample_running_relays(relays)
            time.sleep(max(start_time + interval_s - time.monotonic(), 0))
            load_generator_cores = (read_cpu_seconds(process.pid) - start_cpu_seconds) / interval_s
            softirq_cores = (self.read_softirq_seconds() - start_softirq_seconds) / interval_s
            last_samples = sample_running_relays(relays)
            process.wait()
            self.wait_for_text(process, directory / "report.json", "valid")
        return RunMeasurement(
            json.loads((directory / "report.json").read_text()),
            {name: RelayMeasurement(idle_samples[name], first_samples[name], last_samples[name])
             for name in sorted(idle_samples.keys() & first_samples.keys() & last_samples.keys())},
            load_generator_cores, softirq_cores)
