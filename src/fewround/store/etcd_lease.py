"""Renewal of the leader's lease, in a thread of its own.

A large commit or result can occupy the event loop for longer than the lease lasts. A failover
would not help, because the next leader has the same work to do. While one call holds the
interpreter lock, this thread cannot run either, and `etcd_lease_guard` renews the lease.
"""

import asyncio
import os
import threading
import time
from contextlib import suppress

import structlog

from fewround.children.supervisor import spawn_child
from fewround.store.etcd_gateway import EtcdGateway
from fewround.store.interface import StoreError

_RENEWAL_INTERVAL_SECONDS = 0.2
_RENEWAL_TIMEOUT_SECONDS = 8  # etcd extends all leases when its members elect a leader
MAXIMUM_LOOP_STALL_SECONDS = 60
_GUARD_MODULE = "fewround.store.etcd_lease_guard"

_logger = structlog.get_logger()


async def keep_lease(gateway: EtcdGateway, lease: int) -> None:
    """Renew `lease` until cancelled. Return when it has expired or cannot be renewed.

    The thread takes over `gateway`, which must be unused.
    """
    renewal = _Renewal(gateway, lease)
    thread = threading.Thread(target=lambda: asyncio.run(renewal.run()), daemon=True)
    thread.start()
    guard_id, heartbeats = spawn_child(_GUARD_MODULE, gateway.endpoints, gateway.tls_files, lease)
    threading.Thread(target=os.waitpid, args=(guard_id, 0), daemon=True).start()
    heartbeats.setblocking(False)
    try:
        while thread.is_alive():
            with suppress(OSError):  # without the guard, only this thread renews the lease
                heartbeats.send(b".")
            renewal.deadline = time.monotonic() + MAXIMUM_LOOP_STALL_SECONDS
            await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS / 2)
    finally:
        renewal.deadline = 0
        heartbeats.close()


class _Renewal:
    def __init__(self, gateway: EtcdGateway, lease: int) -> None:
        self.deadline = time.monotonic() + MAXIMUM_LOOP_STALL_SECONDS
        self._gateway = gateway
        self._request = {"ID": lease}

    async def run(self) -> None:
        try:
            while time.monotonic() < self.deadline:
                response = await self._gateway.call_method(
                    "lease/keepalive", self._request, _RENEWAL_TIMEOUT_SECONDS
                )
                if int(response["result"].get("TTL", 0)) <= 0:
                    return self._report_loss("the lease has expired")
                await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
        except StoreError as error:
            self._report_loss(str(error))
        finally:
            await self._gateway.close()

    def _report_loss(self, cause: str) -> None:
        if self.deadline:  # otherwise the leader has resigned
            _logger.warning("store_lease_lost", cause=cause)
