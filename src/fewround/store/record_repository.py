"""The base of the repository: one leadership's serialized writes, and the records of modules."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from fewround.node import shield_operation
from fewround.protocol.datasets import StoreRevision
from fewround.store.audit_lines import AuditLine
from fewround.store.fenced_store import FencedStore, compress_blob
from fewround.store.interface import (
    StoreFormatError,
    StoreFullError,
)
from fewround.store.records import (
    FAILURE_PREFIX,
    MODULE_RECORD_TYPES,
    RECEIPT_PREFIX,
    RECORD_TYPES,
    Failure,
    SavedFailure,
    format_sequence_key,
)

_MAXIMUM_RESERVE_WRITE_COUNT = 32  # for requests; deletions and elections need the remainder
_MAXIMUM_FAILURE_MESSAGE_LENGTH = 400

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Self = TypeVar("_Self", bound="RecordRepository")
_Method = Callable[Concatenate[_Self, _Parameters], Coroutine[Any, Any, _Result]]


def serialize_write(
    method: _Method[_Self, _Parameters, _Result],
) -> _Method[_Self, _Parameters, _Result]:
    """Run calls one at a time, in order, and to their end even if the caller is cancelled.

    It also decorates a function whose first parameter is the repository. The lock is not
    reentrant, so one decorated function must not call another.
    """

    @wraps(method)
    async def run_shielded(
        self: _Self, /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs
    ) -> _Result:
        async def run_locked() -> _Result:
            async with self._write_lock:
                return await method(self, *arguments, **keywords)

        return await shield_operation(run_locked())

    return run_shielded


class RecordRepository:
    """The state in memory changes only after the write is durable."""

    def __init__(self, store: FencedStore) -> None:
        self._store = store
        self._records: dict[str, dict[str, Any]] = {prefix: {} for prefix in MODULE_RECORD_TYPES}
        self._groups: dict[tuple[str, str], dict[str, Any]] = {}  # see `get_record_group`
        self._failure_times: dict[str, SavedFailure] = {}  # by dataset/cause
        self._reserve_write_count = 0  # consecutive ones of `_save_request_record`
        self._write_lock = asyncio.Lock()

    async def _read_module_records(self) -> None:
        self._failure_times, *records = await asyncio.gather(
            self._store.read_records(FAILURE_PREFIX, RECORD_TYPES[FAILURE_PREFIX]),
            *(self._store.read_records(*item) for item in MODULE_RECORD_TYPES.items()),
        )
        for prefix, loaded in zip(MODULE_RECORD_TYPES, records, strict=True):
            for key, record in loaded.items():
                self._cache_record(prefix, key, record)

    def _cache_record(self, prefix: str, key: str, record: object) -> None:
        self._records[prefix][key] = record
        self._groups.setdefault((prefix, key.partition("/")[0]), {})[key] = record

    def _uncache_records(self, prefix: str, key_prefix: str) -> None:
        name = key_prefix.partition("/")[0]
        for key in [
            key for key in self.get_record_group(prefix, name) if key.startswith(key_prefix)
        ]:
            del self._records[prefix][key], self._groups[prefix, name][key]

    def get_records(self, prefix: str) -> Mapping[str, Any]:
        """Return the records of a prefix in `MODULE_RECORD_TYPES`, by the rest of their keys."""
        return self._records[prefix]

    def get_record_group(self, prefix: str, name: str) -> Mapping[str, Any]:
        """Return those of `get_records` whose keys begin with "`name`/", without a search."""
        return self._groups.get((prefix, name), {})

    async def write_records(
        self,
        records: Mapping[str, object],
        deleted_prefixes: Sequence[str] = (),
        *,
        blobs: Mapping[str, bytes] = {},
        use_reserve: bool = False,
        audit_lines: Sequence[AuditLine] = (),
    ) -> None:
        """Write `records` and new `blobs`, by whole key, and delete `deleted_prefixes` atomically.

        The caller must be decorated with `serialize_write`. Each key is ASCII, has no "#" and ends
        with "/". No key of `records` may have one of the `deleted_prefixes`.
        """
        assert self._write_lock.locked()
        compressed = {key: await compress_blob(content) for key, content in blobs.items()}
        await self._store.write(
            records,
            compressed,
            deleted_prefixes,
            use_reserve=use_reserve,
            further_audit_lines=audit_lines,
        )
        for prefix in self._records:
            for key in deleted_prefixes:
                if key.startswith(prefix):
                    self._uncache_records(prefix, key.removeprefix(prefix))
        self._cache_records(records)

    def _cache_records(self, records: Mapping[str, object]) -> None:
        """Keep those of the written `records` that belong to a module."""
        for prefix in self._records:
            for key, record in records.items():
                if key.startswith(prefix):
                    self._cache_record(prefix, key.removeprefix(prefix), record)

    async def read_blob(self, key: str) -> bytes | None:
        """Return a blob of `write_records`, or None if there is none."""
        return next(iter(await self._store.read_blobs(key, key)), None)

    @property
    def epoch(self) -> int:
        return self._store.head.epoch

    @property
    def store_revision(self) -> StoreRevision:
        return self._store.store_revision

    def is_behind(self, store_revision: StoreRevision) -> bool:
        """Return whether `store_revision` is not in this store's history, e.g. a later leader's."""
        return self._store.is_behind(store_revision)

    def has_revision(self, store_revision: StoreRevision) -> bool:
        """Return whether this store has developed from that state, without a restore."""
        return self._store.has_revision(store_revision)

    def is_restored_since(self, unix_time: float) -> bool:
        return self._store.head.is_restored and self._store.head.created_at > unix_time

    async def confirm_leadership(self) -> None:
        """Return only if this object's state was current at some time during the call."""
        await self._store.confirm_leadership()

    @serialize_write
    async def save_newer_node(self, node: str) -> None:
        """Record that `node` has seen a later state. Only a restore clears that."""
        await self._store.save_newer_node(node)

    @property
    def newer_node(self) -> str:
        return self._store.head.newer_node

    @property
    def decision_revision(self) -> int:
        return self._store.decision_revision

    def get_job_revision(self, job_id: str) -> int | None:
        """Return the revision of this leadership's unconfirmed decision about the job, if any."""
        return self._store.job_revisions.get(job_id)

    def discard_job_revisions(self, confirmed_revision: int) -> None:
        revisions = self._store.job_revisions.items()
        self._store.job_revisions = {key: x for key, x in revisions if x > confirmed_revision}

    def has_receipt(self, receipt_id: str) -> bool:
        return receipt_id in self._store.receipts

    def check_unanswered(self, receipt_id: str) -> None:
        self._store.check_unanswered(receipt_id)

    @serialize_write
    async def save_receipt(self, receipt_id: str) -> None:
        """Record the answer of a request without an effect, so that no later copy has one."""
        if not self.has_receipt(receipt_id):
            key, now = RECEIPT_PREFIX + receipt_id, time.time()
            with suppress(StoreFullError):  # beyond the reserve, only this leader remembers it
                await self._save_request_record(key, now, now)
            self._store.receipts[receipt_id] = now

    def find_failure(self, name: str, cause: str) -> Failure | None:
        saved = self._failure_times.get(f"{name}/{cause}")
        return Failure(saved) if isinstance(saved, float) else saved

    def get_failure_time(self, name: str, cause: str) -> float | None:
        failure = self.find_failure(name, cause)
        return failure.failed_at if failure else None

    @serialize_write
    async def save_failure(self, name: str, cause: str, message: str) -> None:
        """Record the present time. Its record has a bounded size, so it may use the reserve."""
        if len(message) > _MAXIMUM_FAILURE_MESSAGE_LENGTH:
            message = f"{message[:_MAXIMUM_FAILURE_MESSAGE_LENGTH]}…"
        self._failure_times[key := f"{name}/{cause}"] = failure = Failure(time.time(), message)
        with suppress(StoreFullError):
            await self._store.write({FAILURE_PREFIX + key: failure}, {}, use_reserve=True)

    async def _save_request_record(self, key: str, record: object, short_record: object) -> bool:
        """Return False if the store is full, and `short_record` was saved in its reserve."""
        try:
            await self._store.write({key: record}, {})
        except StoreFullError:
            if self._reserve_write_count >= _MAXIMUM_RESERVE_WRITE_COUNT:
                raise
            self._reserve_write_count += 1
            await self._store.write({key: short_record}, {}, use_reserve=True)
            return False
        self._reserve_write_count = 0
        return True

    async def _read_log(self, prefix: str, name: str, first: int, last: int) -> list[bytes]:
        if last < first:
            return []
        entries = await self._store.read_blobs(
            format_sequence_key(prefix, name, first), format_sequence_key(prefix, name, last)
        )
        if len(entries) != last - first + 1:
            raise StoreFormatError(
                f"The store has {len(entries)} of the entries {first} to {last} of "
                f"{prefix}{name}. Restore a backup."
            )
        return entries
