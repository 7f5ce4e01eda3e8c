"""One mesh with its callers and backend, on which a scenario plays faults and states expectations."""
import concurrent.futures
import dataclasses
import json
import math
import subprocess
import sys
import threading
import time

import checks
import turn_callers
from backend import Backend
from network import Network, TcpTransfer
from nodes import deploy_nodes
from record import SECOND_US, Caller, Record, read_time_us

WARMUP_S = 6
CALLERS_PER_PROCESS = 50
CHURN_THREAD_COUNT = 4
HEALTH_TIMEOUT_S = 40
MEMBERSHIP_TIMEOUT_S = 150
# The first participant of each call runs the first program, and the second the other.
CLIENT_PROGRAMS = "recording_client", "released_recording_client"


@dataclasses.dataclass
class Group:
    """Calls between two regions. Region names are single letters, so regions is a string such as "ab"."""
    name: str
    regions: str
    call_count: int
    video_kbit_s: tuple = ()
    access_delay_ms: int = 0  # If not 0, each call's first participant has a link of its own.
    starts_late: bool = False
    uses_current_header: bool = False  # For the second participant too.
    turn_transports: tuple = ()  # "udp" or "tcp" for each participant, which then uses TURN and not the SDK.


class Testbed:
    def __init__(self, build_directory, output_directory):
        self.program = build_directory / "wovenline"
        self.program_directory = build_directory / "tests" / "independent"
        self.output_directory = output_directory
        self.record = Record()
        self.expectations = [(check, ()) for check in checks.UNCONDITIONAL_CHECKS]
        self.executor = concurrent.futures.ThreadPoolExecutor(max_workers=48)
        self.background_tasks = []
        self.stop_event = threading.Event()
        self.restarted_caller_ids = set()
        self.groups, self.call_indices, self.access_links, self.clients = {}, {}, {}, {}

    def start_mesh(self, link_delays_ms, groups, relays_per_region=2, control_count=3, retained_share=0,
                   prepare_nodes=lambda: None):
        """Returns at time 0, after the warm-up. The calls fill the busiest region's capacity_callers.

        With a retained_share, the backend's churn accumulates calls without media, and the capacity allows for them.
        """
        self.network = Network(link_delays_ms, self.program_directory / "delay_line")
        caller_count = max(sum(group.call_count * group.regions.count(name) for group in groups)
                           for name in self.network.regions)
        churn_count = 10_000 if retained_share else CHURN_THREAD_COUNT
        self.capacity_callers = math.ceil((caller_count + churn_count) / relays_per_region)
        self.nodes = deploy_nodes(self.network, relays_per_region, control_count, self.capacity_callers, self.program,
                                  self.output_directory)
        self.controls = self.select_nodes("control-")
        self.backend = Backend(self.network.backend, [node.ip for node in self.controls],
                               self.output_directory / "mesh")
        for group in groups:
            self.add_group(group)
        prepare_nodes()
        for node in self.nodes.values():
            node.start_process()
        with self.controls[0].namespace.enter_namespace():
            subprocess.check_output([self.program, "control", "bootstrap", "--config", self.controls[0].config_file])
        if problems := self.wait_for_health():
            raise TimeoutError(f"the mesh has problems {HEALTH_TIMEOUT_S} s after its start: {problems}")
        time.sleep(2)
        for group in groups:
            if not group.starts_late:
                list(self.executor.map(lambda index: self.start_call(group, index), self.call_indices[group.name]))
        for _ in range(CHURN_THREAD_COUNT * (4 if retained_share else 1)):
            self.run_in_background(self.backend.churn_calls, groups[0].regions, retained_share, self.stop_event)
        self.run_warmup()

    def run_warmup(self):
        self.record.start_us = read_time_us() + WARMUP_S * SECOND_US
        cpu_seconds = {node: node.read_cpu_seconds() for node in self.nodes.values() if node.role == "relay"}
        self.wait_until(0)
        self.relay_loads = {node.name: round((node.read_cpu_seconds() - seconds) / WARMUP_S, 3)
                            for node, seconds in cpu_seconds.items()}

    def add_group(self, group):
        first_index = sum(map(len, self.call_indices.values()))
        self.groups[group.name] = group
        self.call_indices[group.name] = range(first_index, first_index + group.call_count)
        regions = [self.network.regions[name] for name in group.regions]
        if group.access_delay_ms:
            self.access_links[group.name] = [self.network.add_access_link(regions[0], ip, group.access_delay_ms)
                                             for ip in self.list_first_caller_ips(group.name)]
        if group.turn_transports:
            self.clients[group.name, 0] = [subprocess.Popen(
                [sys.executable, "-B", turn_callers.__file__, self.output_directory / group.name],
                stdin=subprocess.PIPE, bufsize=0, pass_fds=[region.callers.fd for region in regions])]
            return
        for side, region in enumerate(regions):
            program = CLIENT_PROGRAMS[0 if group.uses_current_header else side]
            prefixes = [self.output_directory / f"{group.name}-{side}-{index}"
                        for index in range(math.ceil(group.call_count / CALLERS_PER_PROCESS))]
            with region.callers.enter_namespace():
                self.clients[group.name, side] = [
                    subprocess.Popen([self.program_directory / program, prefix], stdin=subprocess.PIPE, bufsize=0)
                    for prefix in prefixes]

    def list_first_caller_ips(self, group_name):
        region = self.network.regions[self.groups[group_name].regions[0]]
        return [region.get_caller_ip(2 * index) for index in self.call_indices[group_name]]

    def start_turn_call(self, group, call_index):
        participants = []
        for side, servers in enumerate(self.backend.admit_call(f"media-{call_index}", group.regions, transport="turn")):
            caller_id, region = 2 * call_index + side, self.network.regions[group.regions[side]]
            self.record.callers[caller_id] = Caller(caller_id, group.name, uses_turn=True)
            participants.append([caller_id, region.callers.fd, region.get_caller_ip(caller_id),
                                 group.turn_transports[side], servers])
        if participants:
            self.send_command(group.name, 0, json.dumps(participants))

    def send_command(self, group_name, side, command):
        for client in self.clients[group_name, side]:
            client.stdin.write(f"{command}\n".encode())

    def start_call(self, group, call_index):
        if group.turn_transports:
            return self.start_turn_call(group, call_index)
        rates = " ".join(map(str, (*group.video_kbit_s, 0, 0, 0)[:3]))
        tickets = self.backend.admit_call(f"media-{call_index}", group.regions, group.video_kbit_s)
        for side, ticket in enumerate(tickets):
            caller_id = 2 * call_index + side
            self.record.callers[caller_id] = Caller(caller_id, group.name)
            ip = self.network.regions[group.regions[side]].get_caller_ip(caller_id)
            clients = self.clients[group.name, side]
            clients[call_index % len(clients)].stdin.write(f"open {caller_id} {ip} {rates} {ticket}\n".encode())

    def start_late_group(self, name):
        for index in self.call_indices[name]:
            self.run_in_background(self.start_call, self.groups[name], index)

    def run_in_background(self, function, *arguments):
        self.background_tasks.append(self.executor.submit(function, *arguments))

    def select_nodes(self, *prefixes):
        return [node for name, node in self.nodes.items() if name.startswith(prefixes)]

    def list_controls_leader_first(self):
        return sorted(self.controls, key=lambda node: not self.backend.fetch_status(node.ip).get("is_leader"))

    def get_time_s(self):
        return round((read_time_us() - self.record.start_us) / SECOND_US, 2)

    def wait_until(self, time_s):
        time.sleep(max(0, time_s - self.get_time_s()))

    def wait_for_health(self):
        """Returns the problems that remain after HEALTH_TIMEOUT_S, without the loss of links that are still lossy."""
        deadline = time.monotonic() + HEALTH_TIMEOUT_S
        while True:
            problems = checks.omit_permitted_link_problems(self.record, self.backend.fetch_problems())
            if not problems or time.monotonic() >= deadline:
                return problems
            time.sleep(0.2)

    def set_link(self, pair, **conditions):
        self.record.link_loss_percents[pair] = conditions.get("loss_percent", 0)
        for link in self.network.links[pair]:
            link.set_conditions(**conditions)

    def list_access_links(self, group_name):
        return [link for pair in self.access_links[group_name] for link in pair]

    def set_access(self, group_name, **conditions):
        for link in self.list_access_links(group_name):
            link.set_conditions(**conditions)

    def set_cuts(self, *pairs, one_way=False):
        """Replaces all cuts. Each pair has two names of regions or nodes."""
        addresses = {name: region.subnet for name, region in self.network.regions.items()}
        addresses.update((name, node.ip) for name, node in self.nodes.items())
        pairs += () if one_way else tuple(pair[::-1] for pair in pairs)
        self.network.set_drop_rules("cuts", [f"ip saddr {addresses[source]} ip daddr {addresses[destination]}"
                                             for source, destination in pairs])

    def set_udp_blocks(self, *group_names):
        """Blocks UDP for the first participants of exactly these groups."""
        self.network.set_drop_rules("udp_blocks", [
            f"ip protocol udp ip {field} {{ {', '.join(self.list_first_caller_ips(name))} }}"
            for name in group_names for field in ("saddr", "daddr")])

    def add_second_networks(self, group_name):
        """Gives each first participant a metered network."""
        region = self.network.regions[self.groups[group_name].regions[0]]
        for index in self.call_indices[group_name]:
            self.send_command(group_name, 0, f"network {2 * index} {region.get_caller_ip(2 * index + 20_000)}")

    def set_first_network_cuts(self, *group_names):
        """Cuts the first network of the first participants of exactly these groups."""
        self.network.set_drop_rules("network_cuts", [
            f"ip {field} {{ {', '.join(self.list_first_caller_ips(name))} }}"
            for name in group_names for field in ("saddr", "daddr")])

    def set_messages(self, is_enabled):
        """Applies to the groups with uses_current_header."""
        for name, side in self.clients:
            if self.groups[name].uses_current_header:
                self.send_command(name, side, f"messages {int(is_enabled)}")

    def wait_for_membership(self, relay_names, expects_member):
        deadline = time.monotonic() + MEMBERSHIP_TIMEOUT_S
        while time.monotonic() < deadline:
            status, reply = self.backend.send_request(self.controls[0].ip, "GET", "/v1/mesh")
            members = {relay["name"] for relay in reply["relays"]} if status == 200 else None
            if members and all((name in members) == expects_member for name in relay_names):
                return
            time.sleep(0.5)
        raise TimeoutError(f"{relay_names} did not {'return' if expects_member else 'expire'}; the mesh has {members}")

    def rebind_callers(self, group_name):
        """Gives the first participants new addresses, as a NAT does, and drops what is sent to the old ones."""
        region = self.network.regions[self.groups[group_name].regions[0]]
        rules = []
        for index in self.call_indices[group_name]:
            old_ip, new_ip = region.get_caller_ip(2 * index), region.get_caller_ip(2 * index + 10_000)
            rules += [f"ip daddr {old_ip} drop", f"ip saddr {old_ip} ip saddr set {new_ip}",
                      f"ip daddr {new_ip} ip daddr set {old_ip}"]
        region.access_router.set_rules(group_name, rules)

    def restart_callers(self, group_name, side):
        """As after a crash, nobody learns that the calls were closed: the callers are offline for 100 ms."""
        region = self.network.regions[self.groups[group_name].regions[side]]
        caller_ids = [2 * index + side for index in self.call_indices[group_name]]
        self.restarted_caller_ids.update(caller_ids)
        region.access_router.set_drop_rules("restart", [f"ip saddr {region.get_caller_ip(caller_id)}"
                                                        for caller_id in caller_ids])
        self.send_command(group_name, side, "restart")
        time.sleep(0.1)
        region.access_router.set_drop_rules("restart", [])

    def run_tcp_transfers(self, endpoint_pairs, until_s):
        start_s = self.get_time_s()
        transfers = list(self.executor.map(lambda pair: TcpTransfer(*pair), endpoint_pairs))
        self.wait_until(until_s)
        for transfer in transfers:
            transfer.is_active = False
        self.add_check(checks.check_tcp_progress,
                       [transfer.received_size / 125 / (until_s - start_s) for transfer in transfers])

    def measure_queue_drops(self, links, from_s, until_s):
        totals = []
        for time_s in from_s, until_s:
            self.wait_until(time_s)
            totals.append([sum(counts) for counts in zip(*(link.read_queue_counters() for link in links))])
        self.add_check(checks.check_queue_drops, *(after - before for before, after in zip(*totals)))

    def add_check(self, check, *arguments):
        self.expectations.append((check, arguments))

    def fetch_quality_record(self, call_index):
        # The first request to a node can fail on a connection that has been idle since the start.
        for control in self.controls * 2:
            status, reply = self.backend.send_request(control.ip, "GET", f"/v1/calls/media-{call_index}/quality")
            if status != checks.UNDECIDED:
                break
        for side, participant in enumerate(reply["participants"] if status == 200 else []):
            # A restarted caller reports only on the time since then.
            if (quality := participant["quality"]) and 2 * call_index + side not in self.restarted_caller_ids:
                self.record.reported_audio_counts[2 * call_index + side] = quality["layers"]["audio"]["on_time_packets"]

    def stop_clients(self):
        clients = [client for clients in self.clients.values() for client in clients]
        for client in clients:
            if client.poll() is None:
                client.stdin.write(b"stop\n")
        time.sleep(1.5)
        for client in clients:
            client.stdin.close()
        for client in clients:
            if client.wait(timeout=30) != 0:
                raise subprocess.CalledProcessError(client.returncode, client.args)

    def finish_run(self):
        """Ends the calls, reads every call once more, stops the nodes and completes the record."""
        self.stop_event.set()
        for task in self.background_tasks:
            task.result()
        self.stop_clients()
        time.sleep(1.5)
        self.record.final_problems = self.wait_for_health()
        if self.backend.request_decision("GET", "media-0")[0] != checks.UNDECIDED:
            list(self.executor.map(self.fetch_quality_record, {caller_id // 2 for caller_id in self.record.callers}))
            call_ids = {request.call_id for request in self.backend.requests}
            list(self.executor.map(lambda call_id: self.backend.request_decision("GET", call_id), call_ids))
        for node in self.nodes.values():
            node.kill_process()
            self.record.unexpected_exits += node.unexpected_exits
        self.record.requests = self.backend.requests
        groups = {caller.id: caller.group for caller in self.record.callers.values()}
        (self.output_directory / "backend.json").write_text(
            json.dumps({"start_us": self.record.start_us, "groups": groups, "requests": self.record.requests}))
        self.record.load_client_files(self.output_directory)
