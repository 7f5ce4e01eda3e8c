"""What the calls of all contenders have in common: the links, the media and the timing."""

import json
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Figures = dict[str, float]

REGIONS = ["a", "b"]
VIDEO_KBIT_S = 1000
# WebRTC's rate control needs this long to reach VIDEO_KBIT_S.
WARMUP_S = 15
# The links are clean again for the end of the measured time, because Chromium counts a freeze only when it ends.
CLEAN_TAIL_S = 3
SPEECH = "The birch canoe slid on the smooth planks. Glue the sheet to the dark blue background."


@dataclass(frozen=True)
class Network:
    access_keys: str
    trunk_delay_ms: int = 30
    # Applies from a sixth of the measured time on.
    trunk_loss_percent: int = 0


NETWORKS = {
    "lte": Network('delay_ms = 25, trace_model = "lte"'),
    "lte_outages": Network('delay_ms = 25, trace_model = "lte", outages_per_minute = 1'),
    "umts": Network('delay_ms = 35, trace_model = "umts"'),
    "weak": Network('delay_ms = 25, trace_model = "weak"'),
    "lossy_trunk": Network('delay_ms = 25, trace_model = "lte"', trunk_loss_percent=15),
    "long_lossy_trunk": Network('delay_ms = 10, trace_model = "wifi"', trunk_delay_ms=90, trunk_loss_percent=15),
}


@dataclass(frozen=True)
class Trial:
    """One call. Each contender meets the same traces at the same times."""
    build_directory: Path
    media_directory: Path
    directory: Path
    network: Network
    seed: int
    duration_s: int

    def write_scenario(self) -> Path:
        self.directory.mkdir(parents=True)
        path = self.directory / "scenario.toml"
        path.write_text(f'duration_s = {WARMUP_S + self.duration_s}\nseed = {self.seed}\n'
                        'mesh = { control_nodes = 1 }\nregions = [{ name = "a" }, { name = "b" }]\n'
                        f'links = [{{ between = ["a", "b"], delay_ms = {self.network.trunk_delay_ms} }}]\n')
        return path

    def format_events(self) -> str:
        end = f"until_s = {WARMUP_S + self.duration_s - CLEAN_TAIL_S}"
        events = [f'at_s = 0, {end}, action = "set_access", region = "{region}", {self.network.access_keys}'
                  for region in REGIONS]
        events.append(f'at_s = {WARMUP_S + self.duration_s / 6}, {end}, action = "set_link", between = ["a", "b"], '
                      f'loss_percent = {self.network.trunk_loss_percent}')
        return "events = [" + ", ".join(f"{{ {event} }}" for event in events) + "]\n"


def write_media_files(directory: Path) -> None:
    """Writes speech, and a moving picture with enough noise to need all of VIDEO_KBIT_S."""
    ffmpeg = ["ffmpeg", "-nostdin", "-loglevel", "error"]
    for arguments in (
            ["-f", "lavfi", "-i", f"flite=voice=slt:text='{SPEECH}'", "-ar", "48000", "speech.wav"],
            ["-f", "lavfi", "-i", "testsrc2=size=640x360:rate=30:duration=5,noise=alls=4:allf=t", "video.y4m"],
            ["-i", "video.y4m", "video.yuv"]):
        subprocess.run(ffmpeg + arguments, cwd=directory, check=True)


@contextmanager
def start_process(*arguments: object, **options: Any) -> Iterator["subprocess.Popen[str]"]:
    """The process ends with the context, or when this thread is killed."""
    with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, arguments)], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def post_json(url: str, body: dict[str, Any]) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, json.dumps(body).encode(), timeout=30) as response:
        return json.load(response)
