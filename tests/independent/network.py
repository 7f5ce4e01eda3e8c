"""A network of namespaces, with the kernel's queues (tbf, pfifo) and packet filter (nftables).

    callers --- access router === region's router === other regions' routers
                                     |       |
                                   nodes   backend

Each node has a namespace. The links drawn as === can have conditions; delay_line supplies their delay.
"""
import contextlib
import ctypes
import dataclasses
import fcntl
import ipaddress
import itertools
import json
import os
import pathlib
import socket
import struct
import subprocess
import threading

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
BACKEND_IP = "10.200.0.1"
LIBC = ctypes.CDLL(None, use_errno=True)
unique_numbers = itertools.count(1)


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}{arguments}: {os.strerror(ctypes.get_errno())}")


def open_current_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def switch_namespace(function_name, *arguments):
    """Calls setns or unshare for this thread, and returns to the previous namespace afterwards."""
    previous_fd = open_current_namespace()
    call_libc(function_name, *arguments, CLONE_NEWNET)
    try:
        yield
    finally:
        call_libc("setns", previous_fd, CLONE_NEWNET)
        os.close(previous_fd)


class Namespace:
    def __init__(self, local_prefix=None):
        with switch_namespace("unshare"):
            self.fd = open_current_namespace()
            for name, value in {"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"}.items():
                pathlib.Path("/proc/sys/net/ipv4", name).write_text(value)
        self.configure_ip("link set lo up", *([f"address add {local_prefix} dev lo"] if local_prefix else []))

    def enter_namespace(self):
        return switch_namespace("setns", self.fd)

    def run_command(self, command, input_text=""):
        with self.enter_namespace():
            return subprocess.check_output(command.split(), input=input_text, text=True)

    def configure_ip(self, *commands):
        self.run_command("ip -batch -", "\n".join(commands) + "\n")

    def set_drop_rules(self, table, matches):
        self.set_rules(table, [f"{match} drop" for match in matches])

    def set_rules(self, table, rules):
        """Replaces the nftables rules of table, which apply to arriving packets."""
        chain = "\n".join(["chain arrivals {", "type filter hook prerouting priority 0", *rules, "}"])
        self.run_command("nft -f -", f"table ip {table}\ndelete table ip {table}\ntable ip {table} {{\n{chain}\n}}\n")


def connect_namespaces(host, router, host_prefix, router_prefix="default", source_ip=None):
    """Adds a veth pair. It segments GSO messages, so that queues and filters see single datagrams."""
    number = next(unique_numbers)
    device = f"veth{number}"
    host_ip, router_ip = (ipaddress.ip_address("172.16.0.0") + 2 * number + offset for offset in (0, 1))
    host.configure_ip(f"link add {device} type veth peer name {device} netns /proc/{os.getpid()}/fd/{router.fd}")
    host_route = f"{router_prefix} via {router_ip}" + (f" src {source_ip}" if source_ip else "")
    for namespace, ip, route in (host, host_ip, host_route), (router, router_ip, f"{host_prefix} via {host_ip}"):
        namespace.configure_ip(f"address add {ip}/31 dev {device}", f"link set {device} gso_max_segs 1 up",
                               f"route add {route}")


@dataclasses.dataclass(frozen=True)
class Conditions:
    delay_ms: float
    jitter_ms: float = 0
    damage_percent: float = 0
    loss_percent: int = 0
    kbit_s: int = 0  # 0 is no cap.
    queue_ms: int = 50
    queue_packets: int = 0  # Replaces queue_ms.


class DirectedLink:
    """One direction of a link: a queue, then a delay, then random loss."""

    def __init__(self, source, destination, device, tun_fds, delay_ms, program):
        self.source, self.destination, self.device = source, destination, device
        self.conditions = self.base_conditions = Conditions(delay_ms)
        self.process = subprocess.Popen([program, *map(str, tun_fds)], stdin=subprocess.PIPE, pass_fds=tun_fds,
                                        text=True)
        self.set_conditions()

    def set_conditions(self, **changes):
        """Conditions that changes does not name return to their base values."""
        previous, current = self.conditions, dataclasses.replace(self.base_conditions, **changes)
        self.conditions = current
        print(current.delay_ms, current.jitter_ms, current.damage_percent, file=self.process.stdin, flush=True)
        if current.loss_percent != previous.loss_percent:
            match = f"iifname {self.device} numgen random mod 100 < {current.loss_percent}"
            self.destination.set_drop_rules(self.device, [match] if current.loss_percent else [])
        if current.kbit_s or previous.kbit_s:
            # Deleting the qdisc would drop its packets, so a cap ends by becoming 10 Gbit/s.
            kbit_s = current.kbit_s or 10_000_000
            bytes_per_ms = kbit_s // 8
            prefix = f"tc qdisc replace dev {self.device}"
            self.source.run_command(f"{prefix} root handle 1: tbf rate {kbit_s}kbit burst {max(1600, 2 * bytes_per_ms)}"
                                    f" limit {max(1600, current.queue_ms * bytes_per_ms)}")
            if current.queue_packets:
                self.source.run_command(f"{prefix} parent 1:1 handle 2: pfifo limit {current.queue_packets}")

    def read_queue_counters(self):
        """Returns the counts of sent and of dropped packets."""
        qdisc = json.loads(self.source.run_command(f"tc -s -j qdisc show dev {self.device} root"))[0]
        return qdisc["packets"], qdisc["drops"]


def create_link(first, second, delay_ms, program):
    """Returns the DirectedLink from the namespace first to second, and its reverse."""
    device = f"tun{next(unique_numbers)}"
    tun_fds = []
    for namespace in first, second:
        with namespace.enter_namespace():
            tun_fds.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(tun_fds[-1], TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN_WITHOUT_PACKET_INFO))
        namespace.configure_ip(f"link set {device} txqueuelen 20000 up")
    return (DirectedLink(first, second, device, tun_fds, delay_ms, program),
            DirectedLink(second, first, device, tun_fds[::-1], delay_ms, program))


class Region:
    def __init__(self, number, backend):
        self.ip_prefix = f"10.{number}"
        self.subnet, caller_subnet = f"{self.ip_prefix}.0.0/16", f"{self.ip_prefix}.128.0/17"
        self.router, self.access_router, self.callers = Namespace(), Namespace(), Namespace(caller_subnet)
        self.router.configure_ip("route add blackhole default")
        self.host_numbers = itertools.count(1)
        connect_namespaces(self.callers, self.access_router, caller_subnet)
        connect_namespaces(self.access_router, self.router, caller_subnet)
        connect_namespaces(backend, self.router, BACKEND_IP, self.subnet, BACKEND_IP)

    def add_host(self):
        """Returns the namespace and the address of a new host."""
        ip = f"{self.ip_prefix}.0.{next(self.host_numbers)}"
        namespace = Namespace(ip)
        connect_namespaces(namespace, self.router, ip, source_ip=ip)
        return namespace, ip

    def get_caller_ip(self, caller_id):
        return f"{self.ip_prefix}.{128 + caller_id // 200}.{1 + caller_id % 200}"


class Network:
    def __init__(self, link_delays_ms, delay_program):
        self.delay_program = delay_program
        self.backend = Namespace(BACKEND_IP)
        names = sorted({name for pair in link_delays_ms for name in pair})
        self.regions = {name: Region(number, self.backend) for number, name in enumerate(names, 1)}
        self.links = {}
        for pair, delay_ms in link_delays_ms.items():
            first, second = (self.regions[name] for name in pair)
            self.links[pair] = create_link(first.router, second.router, delay_ms, delay_program)
            for source, destination in (first, second), (second, first):
                source.router.configure_ip(f"route add {destination.subnet} dev {self.links[pair][0].device}")

    def add_access_link(self, region, caller_ip, delay_ms):
        """Gives one caller a link of its own, and returns its uplink and downlink."""
        uplink, downlink = create_link(region.access_router, region.router, delay_ms, self.delay_program)
        table = 1000 + next(unique_numbers)
        region.access_router.configure_ip(f"rule add from {caller_ip} table {table}",
                                          f"route add default dev {uplink.device} table {table}")
        region.router.configure_ip(f"route add {caller_ip} dev {downlink.device}")
        return uplink, downlink

    def set_drop_rules(self, table, matches):
        for region in self.regions.values():
            region.router.set_drop_rules(table, matches)


class TcpTransfer:
    """A bulk transfer by the kernel's CUBIC. sender and receiver are pairs of a namespace and an address."""

    def __init__(self, sender, receiver):
        with receiver[0].enter_namespace():
            listener = socket.create_server((receiver[1], 0))
        with listener, sender[0].enter_namespace():
            self.sender = socket.create_connection(listener.getsockname(), source_address=(sender[1], 0))
            self.receiver = listener.accept()[0]
        self.sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        self.sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 16384)
        self.received_size = 0
        self.is_active = True
        for function in self.send_bytes, self.receive_bytes:
            threading.Thread(target=function, daemon=True).start()

    def send_bytes(self):
        with self.sender:
            while self.is_active:
                self.sender.sendall(bytes(16384))

    def receive_bytes(self):
        with self.receiver:
            while chunk := self.receiver.recv(16384, socket.MSG_WAITALL):
                self.received_size += len(chunk)
