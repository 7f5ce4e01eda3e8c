"""Plays a scenario on `wovenline up` and records what callers and HTTP clients send and get back."""
import http.client
import itertools
import json
import random
import signal
import struct
import subprocess
import threading
import time
import urllib.parse
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

# The layout of Record in recording_caller.c.
RECORD_FORMAT = struct.Struct("<qQQiHHI12s")
Record = namedtuple("Record", "time_s packet_id payload_hash value kind layer size route")
SENT, RECEIVED, STATUS, WAKE_UP = 1, 2, 3, 4
WARMUP_S = 5
HISTORY_CLIENT_COUNT = 4
DECIDED_STATUSES = (200, 201, 204, 400, 404, 409, 429)


def format_toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, (list, tuple)):
        separator = ",\n  " if value and isinstance(value[0], dict) else ", "
        return "[" + separator.join(map(format_toml, value)) + "]"
    return json.dumps(value)


def write_toml(path, document):
    path.write_text("".join(f"{key} = {format_toml(value)}\n" for key, value in document.items() if value))


def write_scenario_files(scenario, directory):
    """Also writes simulate.toml, which approximates the run for `wovenline simulate`."""
    document = {"duration_s": scenario.duration_s, "mesh": scenario.mesh, "tuning": scenario.tuning,
                "regions": [{"name": name, "relays": count} for name, count in scenario.regions.items()],
                "links": scenario.links, "calls": scenario.background}
    write_toml(directory / "up.toml", document)
    write_toml(directory / "events.toml", {"events": scenario.events})
    calls = [{"name": group.name, "count": group.count, "from": group.regions[0], "to": group.regions[1],
              "video_kbit_s": group.video_kbit_s, "start_s": max(group.start_s, 0), "ramp_s": group.ramp_s}
             for group in scenario.groups]
    write_toml(directory / "simulate.toml",
               {**document, "calls": scenario.background + calls, "events": scenario.events})


def read_records(path, origin_s):
    records = []
    with open(path, "rb") as file:
        while chunk := file.read(RECORD_FORMAT.size * 4096):
            batch = [Record(fields[0] / 1e6 - origin_s, *fields[1:])
                     for fields in RECORD_FORMAT.iter_unpack(chunk) if fields[4]]
            if not batch:
                break
            records += batch
    return records


def read_cpu_ticks():
    """Returns the machine's stolen, idle and total ticks."""
    with open("/proc/stat") as file:
        ticks = [int(text) for text in file.readline().split()[1:9]]
    return ticks[7], ticks[3], sum(ticks)


class Recorder:
    def __init__(self, scenario, directory, caller_program, cluster):
        self.scenario, self.directory, self.caller_program, self.cluster = scenario, directory, caller_program, cluster
        self.origin_s = time.monotonic() + WARMUP_S
        self.instance_ids = itertools.count(1)
        self.history, self.calls, self.processes = [], [], []

    def get_time_s(self):
        return time.monotonic() - self.origin_s

    def sleep_until(self, time_s):
        time.sleep(max(0, time_s - self.get_time_s()))

    def send_request(self, method, call_id, body=None):
        """Sends one request to a random control node. Status 0 means no reply."""
        url = urllib.parse.urlparse(random.choice(self.cluster["control_urls"]))
        operation = {"method": method, "call_id": call_id, "node": url.netloc, "start_s": self.get_time_s(),
                     "status": 0, "tickets": None}
        connection = http.client.HTTPConnection(url.hostname, url.port, timeout=1.5)
        try:
            connection.request(method, f"/v1/calls/{call_id}", body and json.dumps(body),
                               {"Authorization": f"Bearer {self.cluster['api_token']}"})
            response = connection.getresponse()
            reply = json.loads(response.read() or "{}")
            operation.update(status=response.status, error=reply.get("error", {}).get("code"))
            if response.status in (200, 201):
                operation["tickets"] = [participant["ticket"] for participant in reply["participants"]]
                operation["participant_ids"] = [participant["id"] for participant in reply["participants"]]
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        operation["end_s"] = self.get_time_s()
        self.history.append(operation)
        return operation

    def request_decision(self, method, call_id, body=None, grace_s=0):
        """Retries until a node decides, or until grace_s after the scenario's end."""
        while True:
            operation = self.send_request(method, call_id, body)
            if operation["status"] in DECIDED_STATUSES or self.get_time_s() > self.scenario.duration_s + grace_s:
                return operation
            time.sleep(0.05)

    def admit_call(self, call_id, regions, video_kbit_s=()):
        participants = [{"id": f"{call_id}.{side}", "region": region, "video_kbit_s": video_kbit_s}
                        for side, region in enumerate(regions)]
        return self.request_decision("PUT", call_id, {"participants": participants})

    def start_caller(self, call, group, side, end_s):
        instance_id = next(self.instance_ids)
        start_s = self.get_time_s()
        times_us = [int((self.origin_s + time_s) * 1e6) for time_s in (start_s, end_s, end_s + 1.5)]
        arguments = [self.directory / f"{instance_id}.records", call["tickets"][side],
                     self.cluster["regions"][group.regions[side]]["caller_ip"], instance_id, *times_us,
                     *group.video_kbit_s]
        # The caller dies with the thread that starts it, so that thread must wait for it.
        process = subprocess.Popen([self.caller_program, *map(str, arguments)])
        self.processes.append(process)
        caller = {"instance_id": instance_id, "side": side, "start_s": start_s, "end_s": end_s, "pauses": []}
        call["callers"].append(caller)
        return caller, process

    def add_call(self, name, group, tickets, **fields):
        call = {"name": name, "group": group.name, "tickets": tickets, "callers": [], **fields}
        self.calls.append(call)
        return call

    def play_call(self, group, index):
        self.sleep_until(group.start_s + group.ramp_s * index / group.count)
        call_id, end_s = f"{group.name}-{index}", self.scenario.duration_s
        admission = self.admit_call(call_id, group.regions, group.video_kbit_s)
        if not admission["tickets"] or self.get_time_s() > end_s - 3:
            return
        call = self.add_call(call_id, group, admission["tickets"])
        started = [self.start_caller(call, group, 0, end_s)]
        self.sleep_until(group.join_s or -WARMUP_S)
        started.append(self.start_caller(call, group, 1, end_s))
        for kill_s, restart_s in group.restarts:
            self.sleep_until(kill_s)
            caller, process = started.pop()
            caller["end_s"] = caller["killed_s"] = self.get_time_s()
            process.kill()
            process.wait()
            self.sleep_until(restart_s)
            started.append(self.start_caller(call, group, 1, end_s))
        for stop_s, resume_s in group.pauses:
            caller, process = started[1]
            self.sleep_until(stop_s)
            process.send_signal(signal.SIGSTOP)
            self.sleep_until(resume_s)
            process.send_signal(signal.SIGCONT)
            caller["pauses"].append((stop_s, self.get_time_s()))
        if group.delete_s is not None:
            started += self.delete_and_reuse_call(call, group)
        for caller, process in started:
            caller["exit_status"] = process.wait()

    def delete_and_reuse_call(self, call, group):
        self.sleep_until(group.delete_s)
        call["delete_start_s"] = self.get_time_s()
        deletion = self.request_decision("DELETE", call["name"])
        call["delete_end_s"] = deletion["end_s"]
        end_s, started = self.scenario.duration_s, []
        # An undecided DELETE may take effect late, so the ID is reused only if there was none.
        if all(operation["status"] == 204 for operation in list(self.history)
               if operation["call_id"] == call["name"] and operation["method"] == "DELETE"):
            tickets = self.admit_call(call["name"], group.regions, group.video_kbit_s)["tickets"]
            if tickets:
                new_call = self.add_call(call["name"] + "/reused", group, tickets)
                started += [self.start_caller(new_call, group, side, end_s) for side in (0, 1)]
        self.sleep_until(deletion["end_s"] + self.scenario.deletion_limit_s + 2)
        return started + [self.start_caller(call, group, side, end_s) for side in (0, 1)]

    def play_history_client(self, client_index, call_ids):
        """Creates calls with unique IDs, deletes some of its own, and reads every client's recent and old ones."""
        region, live_ids = next(iter(self.scenario.regions)), []
        for index in itertools.count():
            if self.get_time_s() > self.scenario.duration_s:
                return
            call_id = f"history-{client_index}-{index}"
            call_ids.append(call_id)
            if self.admit_call(call_id, (region, region))["tickets"]:
                live_ids.append(call_id)
            for read_id in (call_id, random.choice(call_ids[-8:]), random.choice(call_ids)):
                self.send_request("GET", read_id)
            if index % 2 and live_ids:
                deleted_id = live_ids.pop(random.randrange(len(live_ids)))
                self.request_decision("DELETE", deleted_id)
                self.send_request("GET", deleted_id)
            time.sleep(0.1)

    def play_scenario(self, program):
        start_ticks, call_ids = read_cpu_ticks(), []
        with ThreadPoolExecutor(128) as executor:
            futures = [executor.submit(self.play_call, group, index)
                       for group in self.scenario.groups for index in range(group.count)]
            futures += [executor.submit(self.play_history_client, index, call_ids)
                        for index in range(HISTORY_CLIENT_COUNT)]
            self.sleep_until(0)
            subprocess.run([program, "inject", "--state-dir", self.directory / "state", self.directory / "events.toml"],
                           check=True, capture_output=True)
            for future in futures:
                future.result()
        stolen, idle, total = (end - start for start, end in zip(start_ticks, read_cpu_ticks()))
        is_control_down = any(event.get("target", "").startswith("control") and "until_s" not in event
                              for event in self.scenario.events)
        if not is_control_down:
            with ThreadPoolExecutor(16) as executor:
                list(executor.map(lambda call_id: self.request_decision("GET", call_id, grace_s=40),
                                  {operation["call_id"] for operation in self.history}))
        nodes = json.loads((self.directory / "state/cluster.json").read_text())["nodes"]
        return {"origin_s": self.origin_s, "calls": self.calls, "history": self.history,
                "has_final_reads": not is_control_down, "stolen_percent": 100 * stolen / total,
                "idle_percent": 100 * idle / total,
                "stopped_nodes": [name for name, node in nodes.items() if node["pid"] is None]}


def record_scenario(scenario, directory, program, caller_program):
    """Writes directory/recording.json and one record file per caller."""
    directory.mkdir(parents=True)
    write_scenario_files(scenario, directory)
    cluster_path, recorder = directory / "state/cluster.json", None
    with open(directory / "up.log", "w") as log:
        cluster_process = subprocess.Popen([program, "up", directory / "up.toml", "--state-dir", cluster_path.parent],
                                           stdout=log, stderr=log)
    timer = threading.Timer(scenario.duration_s + 150, cluster_process.terminate)
    timer.start()
    try:
        while not cluster_path.exists():
            if cluster_process.poll() is not None:
                raise RuntimeError(f"wovenline up exited with {cluster_process.returncode}; see {log.name}")
            time.sleep(0.1)
        recorder = Recorder(scenario, directory, caller_program, json.loads(cluster_path.read_text()))
        (directory / "recording.json").write_text(json.dumps(recorder.play_scenario(program)))
    finally:
        timer.cancel()
        for process in recorder.processes if recorder else ():
            process.kill()
        cluster_process.terminate()
        cluster_process.wait()


def load_recording(directory):
    recording = json.loads((directory / "recording.json").read_text())
    for call in recording["calls"]:
        for caller in call["callers"]:
            caller["records"] = read_records(directory / f"{caller['instance_id']}.records", recording["origin_s"])
    return recording
