"""etcd's quota: admission of writes, compaction and defragmentation.

At its quota etcd rejects leases and transactions, even those that only delete, so no coordinator
could lead or free space. Ordinary writes therefore stop at a share of the quota.
"""

import asyncio
import re
import sys
from contextlib import suppress

import structlog

from fewround.store.etcd_gateway import EtcdGateway, EtcdRejectionError
from fewround.store.interface import StoreError, StoreFullError, StoreUnavailableError

_SCRATCH_KEY = b"fewround/scratch"
_USABLE_SHARE = 0.85
_DEFRAGMENTATION_SHARE = 0.92  # the quota applies to the file, whose free pages etcd reuses
_MAINTENANCE_INTERVAL_SECONDS = 300  # also the least time for which a backup's revision stays
_BACKUP_BYTES_PER_SECOND = 4 * 2**20  # the interval also lets so slow a backup finish
_DEFRAGMENTATION_TIMEOUT_SECONDS = 300
_STATUS_TIMEOUT_SECONDS = 2

_logger = structlog.get_logger()


class EtcdSpace:
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._allowance = 0  # bytes that can be written before the next measurement
        self._released_revision = 0  # the last that `_release_deleted_space` has compacted

    def reset_allowance(self) -> None:
        self._allowance = 0

    async def admit_write(self, byte_count: int) -> None:
        """Raise `StoreFullError` if `byte_count` more bytes exceed the usable share."""
        if byte_count > self._allowance:
            quota, free_bytes = await self._measure_space()
            if byte_count > free_bytes:
                await self._release_deleted_space()
                quota, free_bytes = await self._measure_space()
            if byte_count > free_bytes:
                raise create_full_error(f"{_USABLE_SHARE:.0%} of its quota of {quota:,} bytes")
            self._allowance = free_bytes // 4  # pages and keys add to the size of the values
        self._allowance -= byte_count

    async def check_capacity(self, byte_count: int) -> None:
        """Raise `StoreFullError` if `byte_count` bytes exceed the usable share of an empty etcd."""
        if byte_count > _USABLE_SHARE * (quota := await self._read_quota()):
            raise StoreFullError(
                f"{byte_count:,} bytes exceed {_USABLE_SHARE:.0%} of etcd's quota of {quota:,} "
                "bytes. Nothing was written. Raise quota-backend-bytes on every etcd member."
            )

    async def clear_alarm(self) -> None:
        """Return all unused space, then clear the NOSPACE alarm. A full etcd raises it again."""
        await self._compact_history(await self._read_revision())
        await self._defragment_members(minimum_free_share=0)
        alarms = await self._gateway.call_method("maintenance/alarm", {"action": "GET"})
        for alarm in alarms.get("alarms", []):
            if alarm.get("alarm") == "NOSPACE":
                await self._gateway.call_method(
                    "maintenance/alarm", alarm | {"action": "DEACTIVATE"}
                )
        self.reset_allowance()

    async def run_maintenance(self) -> None:
        """Discard old revisions at an interval, until cancelled."""
        while True:
            try:
                revision = await self._read_revision()
                status = await self._gateway.call_method("maintenance/status")
                backup_seconds = int(status["dbSizeInUse"]) // _BACKUP_BYTES_PER_SECOND
                await asyncio.sleep(max(_MAINTENANCE_INTERVAL_SECONDS, backup_seconds))
                await self._compact_history(revision)
                await self._defragment_members(minimum_free_share=0.05)
            except StoreError as error:
                _logger.warning("store_maintenance_failed", error=str(error))

    async def _release_deleted_space(self) -> None:
        """etcd counts the pages that a compaction frees only after a later write to its file."""
        # A compaction ends every read of an earlier revision, such as that of a backup.
        if (revision := await self._read_revision()) == self._released_revision:
            return
        await self._compact_history(revision)
        try:
            response = await self._gateway.call_method("kv/put", {"key": _SCRATCH_KEY})
            await self._compact_history(revision := int(response["header"]["revision"]))
            self._released_revision = revision
        except StoreFullError:
            await self.clear_alarm()

    async def _read_revision(self) -> int:
        response = await self._gateway.call_method("kv/range", {"key": b"\0", "count_only": True})
        return int(response["header"]["revision"])

    async def _read_quota(self) -> int:
        metrics = await self._gateway.read_metrics()
        match = re.search(r"^etcd_server_quota_backend_bytes (\S+)$", metrics, re.MULTILINE)
        if match is None:
            raise StoreUnavailableError("etcd reports no quota. Version 3.4 or later is required.")
        quota = int(float(match[1]))
        return quota if quota > 0 else sys.maxsize  # a negative value disables the quota

    async def _measure_space(self) -> tuple[int, int]:
        quota, status = await asyncio.gather(
            self._read_quota(), self._gateway.call_method("maintenance/status")
        )
        return quota, int(_USABLE_SHARE * quota) - int(status["dbSizeInUse"])

    async def _compact_history(self, revision: int) -> None:
        with suppress(EtcdRejectionError):  # already compacted
            await self._gateway.call_method(
                "kv/compaction", {"revision": revision, "physical": True}
            )

    async def _defragment_members(self, minimum_free_share: float) -> None:
        """Shrink each file that is near the quota. A member serves nothing in the meantime."""
        quota = await self._read_quota()
        call_member = self._gateway.call_member
        for endpoint in self._gateway.endpoints:
            try:
                status = await call_member(endpoint, "maintenance/status", _STATUS_TIMEOUT_SECONDS)
                size = int(status["dbSize"])
                free_share = 1 - int(status["dbSizeInUse"]) / size
                if size > _DEFRAGMENTATION_SHARE * quota and free_share >= minimum_free_share:
                    await call_member(
                        endpoint, "maintenance/defragment", _DEFRAGMENTATION_TIMEOUT_SECONDS
                    )
            except StoreUnavailableError as error:
                _logger.warning("store_defragmentation_failed", error=str(error))


def create_full_error(limit: str) -> StoreFullError:
    return StoreFullError(
        f"The etcd store has reached {limit}. Nothing was written. Remove old jobs with "
        "`fewround delete JOB`, or raise quota-backend-bytes on every etcd member."
    )
