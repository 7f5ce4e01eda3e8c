"""A call between two instances of examples/softphone, through one relay in each region."""

import json
import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from testbed import REGIONS, VIDEO_KBIT_S, WARMUP_S, Figures, Trial, start_process

ADMIT_CALL = Path(__file__).resolve().parents[2] / "examples/python/admit_call.py"
# With the softphone's header, this gives Opus the 32 kbit/s that Chromium uses.
AUDIO_KBIT_S = 39


def measure_softphone_call(trial: Trial) -> list[Figures]:
    """Returns the figures of both receivers."""
    program = trial.build_directory / "wovenline"
    scenario = trial.write_scenario()
    cluster_file = trial.directory / "cluster.json"
    with ExitStack() as stack:
        log = stack.enter_context(open(trial.directory / "processes.log", "w"))
        cluster = stack.enter_context(start_process(program, "up", scenario, "--state-dir", trial.directory,
                                                    "--emulator-workers", 1, stdout=log, stderr=log))
        while not cluster_file.exists():
            if cluster.poll() is not None:
                raise RuntimeError(f"`wovenline up` exited with status {cluster.returncode}; see {log.name}")
            time.sleep(0.1)
        regions = json.loads(cluster_file.read_text())["regions"]
        rates = ["--audio-kbit-s", str(AUDIO_KBIT_S), "--video-kbit-s", str(VIDEO_KBIT_S)]
        subprocess.run([ADMIT_CALL, cluster_file, "call", *REGIONS, *rates], cwd=trial.directory, check=True,
                       env=dict(os.environ, no_proxy="*"))
        event_file = trial.directory / "events.toml"
        event_file.write_text(trial.format_events())
        injection = stack.enter_context(start_process(program, "inject", "--state-dir", trial.directory, event_file))
        phones = [stack.enter_context(start_process(
            trial.build_directory / "softphone/softphone", "--ticket-file", f"p{index + 1}.ticket", *rates,
            "--bind", regions[region]["caller_ip"], "--audio-input", trial.media_directory / "speech.wav",
            "--video-input", trial.media_directory / "video.yuv", "--packet-log", f"packets-{region}.csv",
            "--warmup-s", WARMUP_S, "--duration-s", trial.duration_s,
            cwd=trial.directory, stdout=subprocess.PIPE, stderr=log)) for index, region in enumerate(REGIONS)]
        outputs = [phone.communicate()[0] for phone in phones]
        if any(process.wait() != 0 for process in [injection, *phones]):
            raise RuntimeError(f"`wovenline inject` or a softphone failed; see {log.name}")
    return [{name: float(value) for name, value in (field.split("=") for field in output.split())}
            for output in outputs]
