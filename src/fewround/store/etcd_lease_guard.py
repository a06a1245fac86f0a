"""A leader's child process, which renews its lease while it computes and sends no heartbeats.

A leader that is paused or blocked is not runnable, so this process lets its lease expire.
"""

import asyncio
import math
import os
import select
import socket
import time
from collections.abc import Sequence
from contextlib import suppress

import psutil

from fewround.children.supervisor import run_spawned_child
from fewround.store.etcd_gateway import EtcdGateway, TlsFiles
from fewround.store.etcd_lease import MAXIMUM_LOOP_STALL_SECONDS
from fewround.store.interface import StoreError

_POLL_SECONDS = 0.25
_MINIMUM_CPU_SECONDS = 0.2 * _POLL_SECONDS  # threads that only wait for the lock use less
_RENEWAL_TIMEOUT_SECONDS = 1


def guard_lease(
    heartbeats: socket.socket, endpoints: Sequence[str], tls_files: TlsFiles | None, lease: int
) -> None:
    """Return when the leader closes `heartbeats`."""
    leader, gateway = psutil.Process(os.getppid()), EtcdGateway(endpoints, tls_files)
    heartbeat_time, cpu_seconds = time.monotonic(), math.inf
    with asyncio.Runner() as runner:
        while True:
            if select.select([heartbeats], [], [], _POLL_SECONDS)[0]:
                if not heartbeats.recv(4096):
                    return
                heartbeat_time, cpu_seconds = time.monotonic(), math.inf
                continue
            previous_seconds, cpu_seconds = cpu_seconds, sum(leader.cpu_times()[:2])
            is_computing = cpu_seconds - previous_seconds > _MINIMUM_CPU_SECONDS
            is_computing |= leader.status() == psutil.STATUS_RUNNING  # it waits for a core
            if is_computing and time.monotonic() < heartbeat_time + MAXIMUM_LOOP_STALL_SECONDS:
                with suppress(StoreError):
                    request = {"ID": lease}
                    runner.run(
                        gateway.call_method("lease/keepalive", request, _RENEWAL_TIMEOUT_SECONDS)
                    )


if __name__ == "__main__":
    run_spawned_child(guard_lease)
