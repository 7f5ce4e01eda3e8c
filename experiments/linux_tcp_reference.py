"""Measures Linux's CUBIC through a TUN device with 25 ms of delay each way, for journal/callers-tcp-in-the-lab.md.

Usage: unshare -n python3 linux_tcp_reference.py audio|bulk LOSS_PERCENT
"""
import fcntl, os, queue, random, socket, statistics, struct, subprocess, sys, threading, time

DURATION_S = 60
is_audio, loss_fraction = sys.argv[1] == "audio", float(sys.argv[2]) / 100
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"tun0", 0x1001))  # TUNSETIFF, IFF_TUN | IFF_NO_PI
subprocess.run("ip address add 192.0.2.1/24 dev tun0 && ip link set tun0 mtu 1272 up", shell=True, check=True)
packets = queue.Queue()


def read_packets():
    while packet := os.read(device, 2000):
        if random.random() >= loss_fraction:  # Swapping the addresses keeps the checksums.
            packets.put((time.monotonic() + 0.025, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))


def write_packets():
    for due_time, packet in iter(packets.get, None):
        time.sleep(max(due_time - time.monotonic(), 0))
        os.write(device, packet)


def send_records():
    client = socket.socket()
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.connect(("192.0.2.2", 5000))
    while True:
        client.sendall(struct.pack("d", time.monotonic()).ljust(record_size))
        time.sleep(0.02 if is_audio else 0)


record_size = 200 if is_audio else 12200
listener = socket.create_server(("192.0.2.1", 5000))
for target in (read_packets, write_packets, send_records):
    threading.Thread(target=target, daemon=True).start()
server, latencies_ms, end_time = listener.accept()[0], [], time.monotonic() + DURATION_S
while time.monotonic() < end_time:
    (send_time,) = struct.unpack_from("d", server.recv(record_size, socket.MSG_WAITALL))
    latencies_ms.append(1000 * (time.monotonic() - send_time))
percentiles = statistics.quantiles(latencies_ms, n=100)
print(*sys.argv[1:], f"{8e-3 * len(latencies_ms) * record_size / DURATION_S:.0f} kbit/s",
      *(f"p{rank} {percentiles[rank - 1]:.0f} ms" for rank in (50, 90, 99) if is_audio))
