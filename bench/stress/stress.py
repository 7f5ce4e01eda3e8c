#!/usr/bin/env python3
"""Simulates generated scenarios in which a link narrows or fails, and prints the missed audio by kind of fault.

Every cap holds the audio of all calls, so no audio window needs to be bad. Seeds up to 1,000 have at most 30 calls, and
higher seeds up to 110.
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

LAST_THIN_SEED = 1000
AUDIO_MBIT_S_PER_CALL = 0.085
CONTROL_MBIT_S = 0.25
RELAY_ACTIONS = {'fall_kill': 'kill', 'fall_hole': 'black_hole', 'fall_pause': 'pause', 'fall_drain': 'drain'}
FALL_KINDS = ['fall', 'fall_kill', 'fall_kill', 'fall_loss', 'fall_hole', 'fall_pause', 'fall_drain']
# These need a third region.
DETOUR_KINDS = ['cut', 'cut', 'lossy', 'oneway']


class ScenarioGenerator:
    """All calls are between regions a and b. The order of the draws defines each seed's scenario."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.random = random.Random(seed)
        self.relay_counts = {name: self.random.randint(1, 3) for name in 'abcd'[:self.random.choice([2, 2, 3, 3, 4])]}
        for name in 'ab':
            self.relay_counts[name] = max(self.relay_counts[name], 2)
        self.video_count = self.random.randint(0, 10)
        self.voice_count = self.random.randint(0 if self.video_count > 2 else 4, 20)
        if seed > LAST_THIN_SEED:
            self.video_count = self.random.randint(15, 50)
            self.voice_count = self.random.randint(0, 60)
        self.links = self.draw_links()
        self.calls = self.draw_calls()
        self.kind = self.random.choice(FALL_KINDS + (DETOUR_KINDS if len(self.relay_counts) > 2 else []))
        self.events = self.draw_events()

    def draw_cap(self) -> Table:
        audio_mbit_s = (self.video_count + self.voice_count) * AUDIO_MBIT_S_PER_CALL + CONTROL_MBIT_S
        factor = self.random.choice([1.4, 1.7, 2, 3] if self.seed <= LAST_THIN_SEED else [1.5, 2, 3, 5])
        return {'capacity_mbit_s': round(audio_mbit_s * factor, 2),
                'queue_ms': self.random.choice([0, 20, 50, 50, 100, 200])}

    def draw_links(self) -> list[Table]:
        links = []
        for pair in ([first, second] for first in self.relay_counts for second in self.relay_counts if first < second):
            link: Table = {'between': pair, 'delay_ms': self.random.randint(15, 55)}
            if self.random.random() < 0.4:
                link['jitter_ms'] = self.random.randint(1, 4)
            if pair != ['a', 'b'] and self.random.random() < 0.5:
                link |= self.draw_cap()
            links.append(link)
        return links

    def draw_calls(self) -> list[Table]:
        calls: list[Table] = []
        if self.video_count > 0:
            rates = self.random.choice([[150, 250, 400], [300], [150, 350, 700]])
            calls.append({'name': 'video', 'count': self.video_count, 'from': 'a', 'to': 'b', 'video_kbit_s': rates})
        if self.voice_count > 0:
            calls.append({'name': 'voice', 'count': self.voice_count, 'from': 'b', 'to': 'a', 'video_kbit_s': []})
        return calls

    def draw_events(self) -> list[Table]:
        start_s = round(self.random.uniform(4, 6), 1)
        second_start_s = round(start_s + self.random.uniform(2, 6), 1)
        link_event: Table = {'at_s': start_s, 'action': 'cut_link' if self.kind == 'cut' else 'set_link',
                             'between': ['a', 'b']}
        if self.kind in FALL_KINDS:
            link_event |= self.draw_cap()
        if self.kind == 'fall_loss':
            link_event['loss_percent'] = self.random.choice([3, 8, 15])
        region = self.random.choice('ab')
        target = f'{region}-{self.random.randrange(self.relay_counts[region])}'
        if self.kind == 'lossy':
            link_event['loss_percent'] = self.random.choice([25, 45, 70])
        if self.kind == 'oneway':
            link_event |= {'one_way': True, 'loss_percent': self.random.choice([45, 100])}
        if self.kind not in RELAY_ACTIONS:
            return [link_event]
        return [link_event, {'at_s': second_start_s, 'until_s': round(second_start_s + 4, 1),
                             'action': RELAY_ACTIONS[self.kind], 'target': target}]

    def format_scenario(self) -> str:
        regions: list[Table] = [{'name': name, 'relays': count} for name, count in self.relay_counts.items()]
        lines = ['duration_s = 19', 'warmup_s = 3', f'seed = {self.seed}']
        sections = {'regions': regions, 'links': self.links, 'calls': self.calls, 'events': self.events}
        for name, tables in sections.items():
            for table in tables:
                lines += ['', f'[[{name}]]', *(f'{key} = {json.dumps(value)}' for key, value in table.items())]
        return '\n'.join(lines) + '\n'


def simulate_seed(program: pathlib.Path, output_directory: pathlib.Path, seed: int) -> tuple[str, Table]:
    """Returns the kind of fault and the report's audio section."""
    generator = ScenarioGenerator(seed)
    scenario_path = output_directory / f'{seed}_{generator.kind}.toml'
    scenario_path.write_text(generator.format_scenario())
    report_directory = scenario_path.with_suffix('')
    subprocess.run([program, 'simulate', scenario_path, '--out', report_directory, '--threads', '1'],
                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
    return generator.kind, json.loads((report_directory / 'report.json').read_text())['audio']


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument('build_directory', type=pathlib.Path)
    parser.add_argument('--first-seed', type=int, default=1)
    parser.add_argument('--seeds', type=int, default=300)
    arguments = parser.parse_args()
    output_directory = arguments.build_directory / 'bench' / 'stress'
    output_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    results: dict[str, list[Table]] = collections.defaultdict(list)
    with concurrent.futures.ThreadPoolExecutor(os.cpu_count()) as executor:
        program = arguments.build_directory / 'wovenline'
        for kind, audio in executor.map(lambda seed: simulate_seed(program, output_directory, seed), seeds):
            results[kind].append(audio)
            results['all'].append(audio)
    print('| Kind | Scenarios | Missed audio, % | Bad windows, % | Scenarios with a gap over 1 s |')
    print('|---|---|---|---|---|')
    for kind, sections in sorted(results.items()):
        missed_percent = 100 - statistics.fmean(audio['on_time_percent'] for audio in sections)
        bad_percent = statistics.fmean(audio['bad_window_percent'] for audio in sections)
        gap_count = sum(audio['max_gap_ms'] > 1000 for audio in sections)
        print(f'| {kind} | {len(sections)} | {missed_percent:.3f} | {bad_percent:.2f} | {gap_count} |')


if __name__ == '__main__':
    main()
