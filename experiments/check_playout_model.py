"""Applies the lab's playout model to the packet times of bench/call_quality, beside what the real receivers measured.

Usage: check_playout_model.py BUILD_DIRECTORY. The two functions repeat src/lab/checker/playout_model.cc.
"""
import csv
import json
import statistics
import sys
from pathlib import Path

WARMUP_MS = 15_000


def model_audio(packets):
    """packets holds (send time, latency or None) in ms. Returns the concealed percentage and each packet's delay."""
    delay = statistics.median(latency for _, latency in packets if latency) + 40
    peaks, delays = [], []
    for start in range(0, len(packets), 25):
        latencies = [latency for _, latency in packets[start:start + 25]]
        delays += [delay] * len(latencies)
        if any(latencies):
            peaks = peaks[-59:] + [max(filter(None, latencies))]
            delay = (sorted(peaks)[len(peaks) * 95 // 100] // 20 + 1) * 20
    concealed_count = delay = 0
    for index, (send_time, latency) in enumerate(packets):
        delay = max(delay - 5, delays[index])
        if latency is None or any(other is not None and time + max(other, delay) < send_time + latency
                                  for time, other in packets[index + 1:index + 21]):
            concealed_count += 1
        elif latency > delay:
            concealed_count += (latency - delay) / 20
            delay = latency
    return 100 * concealed_count / len(packets), delays


def model_frozen_ms(render_times):
    intervals, frozen_ms = [], 0
    for earlier, later in zip(render_times, render_times[1:]):
        mean = statistics.fmean(intervals[-30:] or [33.3])
        frozen_ms += later - earlier if later - earlier >= max(3 * mean, mean + 150) else 0
        intervals.append(later - earlier)
    return frozen_ms


def model_softphone(path, duration_ms):
    rows = [list(map(int, row)) for row in list(csv.reader(path.open()))[1:]]
    start_ms = next(row[1] / 1000 - 20 * row[3] for row in rows if row[0] == 0)
    latencies = {row[3]: (row[2] - row[1]) / 1000 for row in rows if row[0] == 0}
    audio = [(20 * number, latencies.get(number)) for number in range(WARMUP_MS // 20, max(latencies))]
    concealed_percent, delays = model_audio(audio)
    frames = {}
    for row in rows:
        if row[0] == 1:
            frames.setdefault(row[3], {})[row[4]] = row
    render_times, next_number = [start_ms + WARMUP_MS], None
    for number, packets in sorted(frames.items()):
        if 0 in packets and len(packets) == packets[0][5] and (number == next_number or packets[0][6] % 2 == 0):
            next_number = number + 1
            send_ms = packets[0][1] / 1000
            due_ms = send_ms + delays[min(max(int((send_ms - render_times[0]) // 20), 0), len(delays) - 1)]
            if (time_ms := max(due_ms, *(row[2] / 1000 for row in packets.values()))) > render_times[0]:
                render_times.append(max(time_ms, render_times[-1]))
    frozen_ms = model_frozen_ms(render_times + [render_times[0] + duration_ms])
    return concealed_percent, statistics.fmean(delays), 100 * frozen_ms / duration_ms


def model_browser(send_times, arrival_times, duration_ms):
    packets = [(1000 * time, 1000 * (arrival_times[key] - time) if key in arrival_times else None)
               for key, time in send_times.items()]
    concealed_percent, delays = model_audio(packets[-duration_ms // 20:-25])
    return concealed_percent, statistics.fmean(delays)


def format_means(*pairs):
    return " | ".join(f"{statistics.fmean(first):.{digits}f}, {statistics.fmean(second):.{digits}f}"
                      for first, second, digits in pairs)


directory = Path(sys.argv[1], "bench/call_quality")
results = json.loads(directory.with_suffix(".json").read_text())
measured_ms = 1000 * results["duration_s"]
for name, network in results["networks"].items():
    ours, theirs = [], []
    for call in network["calls"]["wovenline"]:
        prefix = f"{name}-{call['seed']}"
        ours += [model_softphone(path, measured_ms) for path in (directory / f"{prefix}-wovenline").glob("*.csv")]
        details = json.loads((directory / f"{prefix}-webrtc/details.json").read_text())
        theirs += [model_browser(*times, measured_ms) for times in zip(details["send_times"], details["arrival_times"])]
    ours, theirs, real = list(zip(*ours)), list(zip(*theirs)), network["contenders"]
    print("|", name, "|", format_means(
        (ours[0], [real["wovenline"]["concealed_percent"]], 2), (ours[1], [real["wovenline"]["playout_delay_ms"]], 0),
        (ours[2], [real["wovenline"]["frozen_percent"]], 1), (theirs[0], [real["webrtc"]["concealed_percent"]], 2),
        (theirs[1], [real["webrtc"]["playout_delay_ms"]], 0)), "|")
