"""Puts a veth pair between the lab and the relays, so that the relays' receive softirq can be measured.

On loopback, a datagram's sender is charged for its delivery. Here each end of the pair has a NAPI thread, and the
one of the relays' end does the work that a network card's softirq would.
"""

import os
import socket
import subprocess
import sys
from pathlib import Path

NAMESPACE_VARIABLE = "WOVENLINE_BENCH_NAMESPACE"
# See lab/addressing/address_plan.h. Each routing rule costs CPU per datagram, so the lab is left only block 1.
RELAY_PREFIX = "127.1.16.0/20"
OTHER_BLOCK_ADDRESSES = [(f"127.{block}.0.1", 15707) for block in range(2, 64)]
INTERRUPT_MODERATION_NS = 500_000


def run_command(command: str, input_text: str | None = None) -> None:
    subprocess.run(command.split(), input=input_text, text=True, check=True, stdout=subprocess.DEVNULL)


def enter_veth_network() -> int:
    """Restarts this program in a network namespace of its own, which needs root, and sets the pair up there.

    Returns the process ID of the NAPI thread of the relays' end.
    """
    if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
        os.environ[NAMESPACE_VARIABLE] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
    lab_device, relay_device = f"l{os.getpid()}", f"r{os.getpid()}"
    run_command("mount -t sysfs sysfs /sys")
    # With one MAC address on both ends, no neighbour lookup is needed.
    run_command(f"ip link add {lab_device} address 02:00:00:00:00:01 type veth "
                f"peer name {relay_device} address 02:00:00:00:00:01")
    # The emulator binds its sockets to the device named "lo", if there is one, and they would bypass the pair.
    run_command("ip link set lo name loopback")
    commands = ["link set loopback up", "rule add priority 100 lookup local", "rule delete priority 0"]
    for table, (device, direction) in enumerate([(lab_device, "to"), (relay_device, "from")], start=10):
        run_command(f"ip link set {device} arp off up")
        run_command(f"ethtool -K {device} gro on tso off")
        for name in ["route_localnet", "accept_local"]:
            Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text("1")
        for name, value in [("gro_flush_timeout", INTERRUPT_MODERATION_NS), ("napi_defer_hard_irqs", 4),
                            ("threaded", 1)]:
            Path(f"/sys/class/net/{device}/{name}").write_text(str(value))
        commands.append(f"route add default dev {device} table {table}")
        commands.append(f"rule add priority {table} iif loopback ipproto udp {direction} {RELAY_PREFIX} table {table}")
    # A relay receives single frames, as from a wire.
    run_command(f"ethtool -K {lab_device} tx-udp-segmentation off")
    run_command("ip -batch -", "\n".join(commands) + "\n")
    for address in OTHER_BLOCK_ADDRESSES:
        reservation = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        reservation.bind(address)
        reservation.detach()
    return int(subprocess.check_output(["pgrep", f"^napi/{relay_device}-"]).split()[0])
