#!/usr/bin/env python3
"""Simulates generated scenarios in which audio alone nears or exceeds a link, and prints the bad windows by kind.

Each scenario has a group of old calls whose audio fits the link throughout, and a group of younger calls.
"""
import argparse
import collections
import concurrent.futures
import json
import os
import pathlib
import random
import statistics
import subprocess
from typing import Any

Table = dict[str, Any]

# The IP bytes of one flow's audio and reports in full datagrams.
AUDIO_MBIT_S_PER_CALL = 0.075
CONTROL_MBIT_S = 0.1
CONTROL_MBIT_S_PER_RELAY = 0.04
# The old calls are then in an older tier of ranks than the young ones.
EVENT_START_S = 7
STEADY_START_S = 12
EVENT_END_S = 18
PACKETS_PER_CALL_S = 100
KINDS = ['fall', 'fall', 'fall_loss', 'fall_kill', 'burst', 'burst', 'churn', 'near', 'random']


class ScenarioGenerator:
    """All calls are between regions a and b. The order of the draws defines each seed's scenario."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.random = random.Random(seed)
        self.kind = KINDS[seed % len(KINDS)]
        self.relay_counts = {name: self.random.choice([1, 2, 2, 3, 5]) for name in 'ab'}
        if self.kind == 'fall_kill':
            self.relay_counts['a'] = max(self.relay_counts['a'], 2)
        self.old_count = self.random.choice([5, 12, 25, 40])
        self.young_count = round(self.old_count * self.random.uniform(*((2, 6) if self.kind == 'burst' else (1, 2))))
        # The number of calls that the link holds.
        self.fitting_count = self.old_count * self.random.uniform(1.5, 1.9)
        if self.kind in ('near', 'random'):
            self.fitting_count = (self.old_count + self.young_count) * self.random.uniform(1.1, 1.35)
        self.link: Table = {'between': ['a', 'b'], 'delay_ms': self.random.randint(10, 70),
                            'jitter_ms': self.random.choice([0, 0, 3, 10, 30])}
        self.events = self.draw_events()
        self.calls = self.draw_calls()

    def draw_events(self) -> list[Table]:
        control_mbit_s = CONTROL_MBIT_S + CONTROL_MBIT_S_PER_RELAY * sum(self.relay_counts.values())
        capacity_mbit_s = self.fitting_count * AUDIO_MBIT_S_PER_CALL + control_mbit_s
        conditions: Table = {'queue_ms': self.random.choice([0, 0, 20, 50, 50, 100, 250])}
        if self.kind == 'fall_loss':
            conditions['loss_percent'] = self.random.choice([3, 8, 15])
            capacity_mbit_s /= 1 - conditions['loss_percent'] / 100
        conditions['capacity_mbit_s'] = round(capacity_mbit_s, 2)
        if self.kind == 'random':
            conditions = {'loss_percent': self.random.choice([15, 25, 35, 45]),
                          'jitter_ms': self.random.choice([0, 10, 40]), 'burst_ms': self.random.choice([0, 0, 20]),
                          'delay_ms': self.link['delay_ms'] + self.random.choice([0, 0, 30])}
        if self.kind in ('burst', 'churn'):
            self.link |= conditions
            return []
        events = [{'at_s': EVENT_START_S, 'until_s': EVENT_END_S, 'action': 'set_link', 'between': ['a', 'b'],
                   **{key: value for key, value in conditions.items() if key != 'burst_ms' or value > 0}}]
        if self.kind == 'fall_kill':
            events.append({'at_s': 12, 'until_s': 15, 'action': 'kill', 'target': 'a-0'})
        return events

    def draw_calls(self) -> list[Table]:
        common: Table = {'from': 'a', 'to': 'b', 'video_kbit_s': self.random.choice([[], [], [200]])}
        young: Table = {'name': 'young', 'count': self.young_count, **common, 'start_s': 1, 'ramp_s': 1}
        if self.kind == 'burst':
            young |= {'start_s': EVENT_START_S, 'ramp_s': self.random.choice([0.1, 0.5, 3])}
        if self.kind == 'churn':
            young |= {'start_s': 2, 'ramp_s': 8, 'mean_duration_s': 10}
        return [{'name': 'old', 'count': self.old_count, **common}, young]

    def format_scenario(self) -> str:
        regions: list[Table] = [{'name': name, 'relays': count} for name, count in self.relay_counts.items()]
        windows: list[Table] = [{'name': 'steady', 'from_s': STEADY_START_S, 'until_s': EVENT_END_S},
                                {'name': 'after', 'from_s': EVENT_END_S + 1, 'until_s': EVENT_END_S + 3}]
        lines = ['duration_s = 22.5', f'seed = {self.seed}']
        sections = {'regions': regions, 'links': [self.link], 'calls': self.calls, 'events': self.events,
                    'windows': windows}
        for name, tables in sections.items():
            for table in tables:
                lines += ['', f'[[{name}]]', *(f'{key} = {json.dumps(value)}' for key, value in table.items())]
        return '\n'.join(lines) + '\n'


def simulate_seed(program: pathlib.Path, output_directory: pathlib.Path, seed: int) -> tuple[str, list[float]]:
    """Returns the kind of scenario and its row of the table."""
    generator = ScenarioGenerator(seed)
    scenario_path = output_directory / f'{seed}_{generator.kind}.toml'
    scenario_path.write_text(generator.format_scenario())
    report_directory = scenario_path.with_suffix('')
    subprocess.run([program, 'simulate', scenario_path, '--out', report_directory, '--threads', '1'],
                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=False)
    report = json.loads((report_directory / 'report.json').read_text())
    old_audio = report['groups']['old']['audio']
    steady_audio = report['windows']['steady']['audio']
    steady_duration_s = EVENT_END_S - STEADY_START_S
    fitting_packet_count = min(steady_audio['offered'],
                               generator.fitting_count * PACKETS_PER_CALL_S * steady_duration_s)
    utilization_percent = 100 * steady_audio['delivered'] / fitting_packet_count
    return generator.kind, [old_audio['bad_window_percent'], 100 - old_audio['on_time_percent'],
                            report['audio']['bad_window_percent'], utilization_percent,
                            report['windows']['after']['audio']['on_time_percent']]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument('program', type=pathlib.Path)
    parser.add_argument('--out', type=pathlib.Path, default=pathlib.Path('build/bench/audio_overload'))
    parser.add_argument('--first-seed', type=int, default=1)
    parser.add_argument('--seeds', type=int, default=90)
    parser.add_argument('--jobs', type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    rows: dict[str, list[list[float]]] = collections.defaultdict(list)
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        for kind, row in executor.map(lambda seed: simulate_seed(arguments.program, arguments.out, seed), seeds):
            rows[kind].append(row)
            rows['all'].append(row)
    print("| Kind | Scenarios | Old calls' bad windows, % | Their missed audio, % | All bad windows, % "
          '| Delivered of what fits, % | On time 1 to 3 s after the event, % |')
    print('|---|---|---|---|---|---|---|')
    for kind, kind_rows in sorted(rows.items()):
        means = ' | '.join(f'{statistics.fmean(column):.2f}' for column in zip(*kind_rows))
        print(f'| {kind} | {len(kind_rows)} | {means} |')


if __name__ == '__main__':
    main()
