"""Delays and drops the IP packets of workers' connections, for kernels without netem.

It needs root, and a network namespace of its own (`unshare --net`), in which it routes all TCP
packets through a TUN device. So the kernel's own congestion control and retransmission apply.
"""

import contextlib
import fcntl
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import time
from collections import deque
from pathlib import Path

from fewround.protocol.messages import CONNECT_PATH

TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1001  # IFF_TUN | IFF_NO_PI
SETUP_COMMANDS = (
    "link set lo up",
    "link set long0 up mtu {mtu} txqueuelen 10000",
    "route add default dev long0 table 100 src 127.0.0.1",
    "rule add pref 20 lookup local",
    "rule del pref 0",
    "rule add pref 10 iif lo ipproto tcp lookup 100",
)


def forward_packets(device, is_long, round_trip_seconds, loss_share):
    generator, worker_ports, delayed = random.Random(0), set(), deque()
    while True:
        timeout = max(delayed[0][0] - time.monotonic(), 0) if delayed else None
        if select.select([device], [], [], timeout)[0]:
            packet = os.read(device, 2**16)
            ports = struct.unpack_from("!HH", packet, 20)
            if CONNECT_PATH.encode() in packet[:128]:
                worker_ports.add(ports[0])
            if not is_long.value or worker_ports.isdisjoint(ports):
                os.write(device, packet)
            elif generator.random() >= loss_share:
                delayed.append((time.monotonic() + round_trip_seconds / 2, packet))
        while delayed and delayed[0][0] <= time.monotonic():
            os.write(device, delayed.popleft()[1])


@contextlib.contextmanager
def emulate_link(round_trip_seconds, loss_share, mtu):
    """Yield a flag whose `value` turns the delay and the loss on."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("expected a new network namespace: run this under `unshare --net`")
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"long0", TUN_FLAGS))
    for name in ("route_localnet", "accept_local"):
        Path("/proc/sys/net/ipv4/conf/long0", name).write_text("1")
    for command in SETUP_COMMANDS:
        subprocess.run(["ip", *command.format(mtu=mtu).split()], check=True)
    context = multiprocessing.get_context("fork")
    is_long = context.RawValue("b", False)
    arguments = device, is_long, round_trip_seconds, loss_share
    (process := context.Process(target=forward_packets, args=arguments)).start()
    try:
        yield is_long
    finally:
        process.kill()
