"""Relay and control processes, deployed as docs/deployment.md describes."""
import http.client
import os
import pathlib
import re
import shutil
import signal
import subprocess


class Node:
    def __init__(self, name, role, region, program, mesh_directory):
        self.name, self.role, self.program = name, role, program
        self.namespace, self.ip = region.add_host()
        self.directory = mesh_directory / "nodes" / name
        self.config_file = self.directory / f"{role}.toml"
        self.data_directory = self.directory / "data"
        self.process = None
        self.unexpected_exits = []

    def adapt_config(self):
        """Keeps the node's files in its directory."""
        text = re.sub(r"data_directory = .*\n", "", self.config_file.read_text())
        line = 'wall_clock_offset_file = "clock_offset"' if self.role == "relay" else 'data_directory = "data"'
        self.config_file.write_text(f"{line}\n{text}")

    def set_option(self, key, value):
        """A value of None removes the key."""
        text = re.sub(rf"(?m)^{key} = .*\n", "", self.config_file.read_text())
        self.config_file.write_text(text if value is None else f"{key} = {value}\n{text}")

    def start_process(self):
        with self.namespace.enter_namespace(), open(self.directory / "log", "a") as log:
            self.process = subprocess.Popen([self.program, self.role, "--config", self.config_file], stdout=log,
                                            stderr=log, process_group=0)

    def list_thread_directories(self):
        return list(pathlib.Path(f"/proc/{self.process.pid}/task").iterdir())

    def send_signal(self, number):
        """Signals the node and its etcd."""
        for stat_file in pathlib.Path("/proc").glob("[0-9]*/stat"):
            try:
                if int(stat_file.read_text().rpartition(")")[2].split()[1]) == self.process.pid:
                    os.kill(int(stat_file.parent.name), number)
            except (FileNotFoundError, ProcessLookupError):
                continue  # That process has exited.
        self.process.send_signal(number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit(-signal.SIGKILL)

    def drain_process(self):
        self.process.terminate()
        self.wait_for_exit(0)

    def wait_for_exit(self, expected_status):
        if (status := self.process.wait(timeout=12)) != expected_status:
            self.unexpected_exits.append(f"{self.name} exited with status {status}")

    def read_cpu_seconds(self):
        return sum(int((path / "schedstat").read_text().split()[0]) for path in self.list_thread_directories()) / 1e9

    def set_cores(self, cores):
        for path in self.list_thread_directories():
            os.sched_setaffinity(int(path.name), cores)

    def set_clock(self, offset_ms, error_bound=2):
        """error_bound is what the kernel reports: milliseconds, or "unsynchronized"."""
        temporary_file = self.directory / "clock_offset.new"
        temporary_file.write_text(f"{offset_ms} {error_bound}\n")
        temporary_file.replace(self.directory / "clock_offset")

    def set_black_hole(self, is_enabled):
        """The relay then acknowledges everything and forwards nothing."""
        with self.namespace.enter_namespace():
            connection = http.client.HTTPConnection("127.0.0.1", 7501, timeout=5)
            connection.request("POST", f"/black_hole?enabled={int(is_enabled)}")
        if (status := connection.getresponse().status) >= 300:
            raise RuntimeError(f"POST /black_hole on {self.name} gave status {status}")

    def save_disk(self):
        self.send_signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", "--sparse=always", self.data_directory, self.directory / "old_data"], check=True)
        self.send_signal(signal.SIGCONT)

    def erase_disk(self):
        if self.role == "relay":
            self.config_file.with_suffix(".clock").unlink(missing_ok=True)
        else:
            shutil.rmtree(self.data_directory)

    def restore_old_disk(self):
        self.erase_disk()
        (self.directory / "old_data").rename(self.data_directory)

    def damage_disk(self, pattern):
        """Overwrites 32 KiB near the start of each file that matches pattern."""
        paths = list(self.data_directory.rglob(pattern))
        if not paths:
            raise FileNotFoundError(f"no file in {self.data_directory} matches {pattern}")
        for path in paths:
            with open(path, "r+b") as file:
                file.seek(8192)
                file.write(os.urandom(32768))


def deploy_nodes(network, relays_per_region, control_count, capacity_callers, program, output_directory):
    """Writes the configuration with `wovenline init`, and returns the nodes by name. It starts none."""
    nodes, tables = {}, []

    def add_node(name, role, region, extra_keys=""):
        nodes[name] = Node(name, role, region, program, output_directory / "mesh")
        tables.append(f'[[{role}s]]\nname = "{name}"\nip = "{nodes[name].ip}"\n{extra_keys}')

    for name, region in network.regions.items():
        for index in range(relays_per_region):
            add_node(f"{name}-{index}", "relay", region, f'region = "{name}"\ncapacity_callers = {capacity_callers}\n')
    regions = list(network.regions.values())
    for index in range(control_count):
        add_node(f"control-{index}", "control", regions[index % len(regions)])
    hosts_file = output_directory / "hosts.toml"
    hosts_file.write_text("\n".join(tables))
    subprocess.check_output([program, "init", hosts_file, "--out", output_directory / "mesh"])
    for node in nodes.values():
        node.adapt_config()
    return nodes
