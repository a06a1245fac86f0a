"""One leadership's access to a store: revisions, and atomic writes of any size."""

import asyncio
import secrets
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Self, TypeVar

import msgspec
import zstandard
from msgspec.structs import replace

from fewround.protocol.datasets import StoreRevision
from fewround.store.audit_lines import PENDING_LINE, AuditLine, audit_logger, is_decision, log_line
from fewround.store.client_requests import get_pending_request, list_expired_receipts
from fewround.store.entries import (
    MAXIMUM_INLINE_BYTES,
    decode_head,
    decode_records,
    decompress_blobs,
    encode_head,
    encode_record,
    has_checksum,
    index_overflow_prefixes,
    split_blobs,
)
from fewround.store.interface import (
    MAXIMUM_WRITE_BYTES,
    MAXIMUM_WRITE_KEY_COUNT,
    ConflictError,
    LeadershipLostError,
    Store,
    StoreCorruptionError,
    StoreFormatError,
    StoreFullError,
    StoreUnavailableError,
    get_prefix_stop,
)
from fewround.store.records import (
    BLOB_PREFIXES,
    EXCHANGE_LOG_PREFIX,
    HEAD_KEY,
    JOB_PREFIX,
    LEADERSHIP_PREFIX,
    RECEIPT_PREFIX,
    STORE_FORMAT_VERSION,
    Head,
)

BLOB_PAGE_SIZE = 64
_RECORD_PAGE_SIZE = 4096
_MAXIMUM_OPERATION_COUNT = 120  # etcd allows 128 in a transaction, with the head and the fence
# It takes about 2 ms. In a busy leader, a thread would hold the lock on writes ten times as long.
_MAXIMUM_INLINE_COMPRESSION_BYTES = 2**19
_WINDOW_LOG = 27  # 128 MiB: a round's block lists match those of the round before

_Record = TypeVar("_Record")


class StagedBlob:
    """A blob whose first chunks are saved between other writes, before the one that uses it."""

    def __init__(self, prefix: str, blob: bytes) -> None:
        self.prefix, self.blob = prefix, blob
        self.groups = group_entries(split_blobs({prefix: blob}))  # the unsaved ones
        self.saved_keys: set[str] = set()
        self.is_abandoned = False  # the next write then deletes its chunks


class FencedStore:
    """Reads and writes that fail once the leadership under which they began has ended."""

    def __init__(self, store: Store, head: Head) -> None:
        self.head = head
        self._store = store
        self.log_eviction_count = 0  # how often a full store has deleted the exchange logs
        self.receipts: dict[str, float] = {}  # the time of each, by id, oldest first
        # Of the last write that `is_decision`. Any write of an earlier leader may have been one.
        self.decision_revision = head.revision
        self.job_revisions: dict[str, int] = {}  # of each job's last decision, until confirmed
        self._number = store.leadership_number
        self._last_revisions: dict[str, int] = {}
        self._overflow_prefixes: dict[str, str] = {}  # of the records read or written, by key
        self._staged_blobs: dict[str, StagedBlob] = {}  # by prefix; only writes change it
        self._unchecked_records: dict[str, bytes] = {}  # read in a format without checksums

    @classmethod
    async def begin(cls, store: Store) -> Self:
        """Record a new leadership, and delete the blobs of a write that a crash interrupted."""
        previous = await read_or_create_head(store)
        if previous.is_restoring:
            raise StoreFormatError(
                "A restore of this store was interrupted. Run `fewround store restore` again."
            )
        for line in filter(None, (previous.audit_line, *previous.further_audit_lines)):
            audit_logger.info(**line, is_replayed=True)
        head = replace(previous, term_id=secrets.token_hex(8), epoch=previous.epoch + 1)
        # From now on an earlier release refuses the store, whose new fields it would drop.
        fenced_store = cls(store, replace(head, format_version=STORE_FORMAT_VERSION))
        key = LEADERSHIP_PREFIX + previous.term_id
        ended, _ = encode_record(key, msgspec.msgpack.encode(previous.revision))
        await fenced_store._write_transaction(
            {key: ended} if previous.term_id else {},
            staged_prefixes=previous.staged_prefixes,
            use_reserve=True,
        )
        await fenced_store._delete_staged_blobs()
        receipts = await fenced_store.read_records(RECEIPT_PREFIX, float)
        fenced_store.receipts = dict(sorted(receipts.items(), key=lambda item: item[1]))
        fenced_store._last_revisions = await fenced_store.read_records(LEADERSHIP_PREFIX, int)
        return fenced_store

    @classmethod
    async def observe(cls, store: Store) -> Self:
        """Return the store's present position, for reads without a leadership."""
        if (head := await read_head(store)) is None or head.is_restoring:
            raise StoreUnavailableError("The store is empty, or is being restored.")
        fenced_store = cls(store, head)
        fenced_store._last_revisions = await fenced_store.read_records(LEADERSHIP_PREFIX, int)
        return fenced_store

    @property
    def store_revision(self) -> StoreRevision:
        return get_revision(self.head)

    def is_behind(self, store_revision: StoreRevision) -> bool:
        head = self.head
        if store_revision.store_id != head.store_id:
            written_at = max(store_revision.created_at, store_revision.written_at)
            return not (head.is_restored and head.created_at > written_at)
        return not is_ancestor(store_revision, head, self._last_revisions)

    def has_revision(self, store_revision: StoreRevision) -> bool:
        """Return whether this store has developed from that state, without a restore."""
        return store_revision.store_id == self.head.store_id and not self.is_behind(store_revision)

    async def confirm_leadership(self) -> None:
        await self._store.confirm_leadership()
        if self._store.leadership_number != self._number:
            raise LeadershipLostError(f"The leadership with epoch {self.head.epoch} has ended.")

    async def read_records(self, prefix: str, record_type: type[_Record]) -> dict[str, _Record]:
        """Return the records under `prefix`, in key order, by the rest of their keys."""
        pages = self._store.iterate_range(prefix, get_prefix_stop(prefix), _RECORD_PAGE_SIZE)
        entries = {key: value async for page in pages for key, value in page}
        records = decode_records(entries, record_type)
        self._overflow_prefixes |= index_overflow_prefixes(entries)
        self._unchecked_records |= {x: entries[x] for x in records if not has_checksum(entries[x])}
        return {key[len(prefix) :]: record for key, record in records.items()}

    async def add_checksums(self) -> None:
        """Rewrite the records that were read without a checksum. No write may precede this."""
        records, self._unchecked_records = self._unchecked_records, {}
        with suppress(StoreFullError):  # a later leadership continues
            for group in filter(None, group_entries(records.items())):
                await self.write({key: msgspec.Raw(value) for key, value in group.items()}, {})

    async def save_newer_node(self, node: str) -> None:
        """Set `Head.newer_node`, unless it is set. The call must not overlap with `write`."""
        if not self.head.newer_node:
            self.head = replace(self.head, newer_node=node)
            with suppress(StoreFullError):  # the next write saves it
                await self.write({}, {})

    async def read_blobs(self, first_prefix: str, last_prefix: str) -> list[bytes]:
        """Return the content of the blobs from `first_prefix` to `last_prefix`, inclusive."""
        pages = self._store.iterate_range(
            first_prefix, get_prefix_stop(last_prefix), BLOB_PAGE_SIZE
        )
        chunks = [entry async for page in pages for entry in page]
        return await asyncio.to_thread(lambda: [content for _, content in decompress_blobs(chunks)])

    async def write(
        self,
        records: Mapping[str, object],
        blobs: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
        *,
        use_reserve: bool = False,
        further_audit_lines: Iterable[AuditLine | None] = (),
        receipt_ids: Sequence[str] = (),
    ) -> None:
        """Write `records` and new `blobs` (compressed, by prefix). Calls must not overlap.

        Chunks that exceed one transaction are written first and listed in the head. The records
        that make them reachable are in the last transaction. Likewise, the head lists the unused
        blobs whose deletions exceed it, and the next write deletes them.

        Exchange logs never make a write fail: a full store deletes them all, and tries again.

        A client's request is checked again here, and its effect is saved with its receipt.
        """
        line, request = PENDING_LINE.get(), get_pending_request()
        if request:
            request.check_write(line)
            if line and request.receipt_id:
                self.check_unanswered(request.receipt_id)
                receipt_ids = *receipt_ids, request.receipt_id
        lines = list(filter(None, (line, *further_audit_lines)))
        has_decision, is_effect = any(map(is_decision, lines)), bool(lines)
        use_reserve = use_reserve or not (records or _has_exchange_log(blobs))
        expired_ids = list_expired_receipts(self.receipts)
        receipts = dict.fromkeys((x for x in receipt_ids if x not in self.receipts), time.time())
        records = {**records, **{RECEIPT_PREFIX + key: at for key, at in receipts.items()}}
        deleted_prefixes = *deleted_prefixes, *(RECEIPT_PREFIX + key for key in expired_ids)
        try:
            await self._write_entries(records, blobs, deleted_prefixes, use_reserve, lines)
        except StoreFullError:
            if _has_exchange_log(blobs) or not await self.has_entries(EXCHANGE_LOG_PREFIX):
                raise
            await self._write_transaction({}, [EXCHANGE_LOG_PREFIX], use_reserve=True)
            self.log_eviction_count += 1
            await self._write_entries(records, blobs, deleted_prefixes, use_reserve, lines)
        for key in expired_ids:
            del self.receipts[key]
        self.receipts |= receipts
        if has_decision:
            self.decision_revision = self.head.revision
            job_ids = (key.split("/")[1] for key in records if key.startswith(JOB_PREFIX))
            self.job_revisions |= dict.fromkeys(job_ids, self.decision_revision)
        if request and is_effect:
            request.is_pending = False

    async def stage_chunks(self, staged: StagedBlob) -> bool:
        """Write one transaction of `staged`, and return whether to go on. It counts as a `write`.

        A later `write` of that blob omits the saved chunks, unless they were deleted meanwhile.
        """
        if staged.is_abandoned or not (chunks := next(staged.groups, None)):
            return False
        await self._delete_unused_blobs({staged.prefix: staged.blob})
        if staged.is_abandoned:
            return False
        self._staged_blobs[staged.prefix] = staged
        try:
            await self._write_transaction(chunks)
        except StoreFullError:  # `write` makes room, or reports it
            return False
        staged.saved_keys.update(chunks)
        return True

    def check_unanswered(self, receipt_id: str) -> None:
        if receipt_id in self.receipts:
            raise ConflictError(
                "An earlier copy of this request was handled, and the state has changed since. "
                "To apply it to the present state, repeat the command."
            )

    async def has_entries(self, prefix: str) -> bool:
        async for _ in self._store.iterate_range(prefix, get_prefix_stop(prefix), 1):
            return True
        return False

    async def _write_entries(
        self,
        records: Mapping[str, object],
        blobs: Mapping[str, bytes],
        deleted_prefixes: Sequence[str],
        use_reserve: bool,
        audit_lines: Sequence[AuditLine],
    ) -> None:
        values, overflow = _encode_records(records)
        blobs = {**blobs, **overflow}
        replaced = {x: self._overflow_prefixes[x] for x in values if x in self._overflow_prefixes}
        await self._delete_unused_blobs(blobs)
        continued = [self._staged_blobs.pop(x) for x in blobs.keys() & self._staged_blobs.keys()]
        saved_keys = {key for item in continued for key in item.saved_keys}
        unsaved = (chunk for chunk in split_blobs(blobs) if chunk[0] not in saved_keys)
        *staged, last = group_entries(unsaved, sum(map(len, values.values())))
        if last and len(last) + len(values) > MAXIMUM_WRITE_KEY_COUNT:
            staged, last = [*staged, last], {}
        deletions = [key for key in deleted_prefixes if not key.startswith(BLOB_PREFIXES)]
        unused = [*(x for x in deleted_prefixes if x.startswith(BLOB_PREFIXES)), *replaced.values()]
        free_count = max(_MAXIMUM_OPERATION_COUNT - len(last) - len(values) - len(deletions), 0)
        try:
            for chunks in staged:
                await self._write_transaction(chunks, staged_prefixes=tuple(blobs))
            await self._write_transaction(
                last | values,
                [*deletions, *unused[:free_count]],
                staged_prefixes=tuple(unused[free_count:]),
                use_reserve=use_reserve,
                audit_lines=list(map(dict, audit_lines)),
            )
        except StoreFullError:
            await self._delete_staged_blobs()
            raise
        for line in audit_lines:  # before the next write replaces them in the head
            log_line(line)
        for key in replaced:
            del self._overflow_prefixes[key]
        self._overflow_prefixes |= index_overflow_prefixes(overflow)

    async def _delete_unused_blobs(self, new_blobs: Mapping[str, bytes]) -> None:
        """Also abandon each staged blob whose prefix has another content in `new_blobs`."""
        for prefix, staged in list(self._staged_blobs.items()):
            staged.is_abandoned |= new_blobs.get(prefix, staged.blob) is not staged.blob
            if staged.is_abandoned:
                del self._staged_blobs[prefix]
        await self._delete_staged_blobs()

    async def _delete_staged_blobs(self) -> None:
        while prefixes := tuple(
            x for x in self.head.staged_prefixes if x not in self._staged_blobs
        ):
            await self._write_transaction(
                {},
                prefixes[:MAXIMUM_WRITE_KEY_COUNT],
                staged_prefixes=prefixes[MAXIMUM_WRITE_KEY_COUNT:],
                use_reserve=True,
            )

    async def _write_transaction(
        self,
        values: dict[str, bytes],
        deleted_prefixes: Sequence[str] = (),
        *,
        staged_prefixes: tuple[str, ...] = (),
        use_reserve: bool = False,
        audit_lines: Sequence[AuditLine] = (),
    ) -> None:
        head = replace(
            self.head,
            revision=self.head.revision + 1,
            staged_prefixes=(*staged_prefixes, *self._staged_blobs),
            written_at=time.time(),
            audit_line=next(iter(audit_lines), None),
            further_audit_lines=tuple(audit_lines[1:]),
        )
        values = values | {HEAD_KEY: encode_head(head)}
        await self._store.write(self._number, values, deleted_prefixes, use_reserve=use_reserve)
        self.head = head


def _has_exchange_log(blob_prefixes: Iterable[str]) -> bool:
    return any(prefix.startswith(EXCHANGE_LOG_PREFIX) for prefix in blob_prefixes)


def _encode_records(records: Mapping[str, object]) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """Return the values of `records`, which together fit in one write, and their overflow blobs."""
    payloads = {key: msgspec.msgpack.encode(record) for key, record in records.items()}
    inline_bytes = MAXIMUM_INLINE_BYTES
    if sum(map(len, payloads.values())) > MAXIMUM_WRITE_BYTES:
        inline_bytes = min(inline_bytes, MAXIMUM_WRITE_BYTES // (2 * len(payloads)))
    values, overflow = dict[str, bytes](), dict[str, bytes]()
    for key, payload in payloads.items():
        values[key], blobs = encode_record(key, payload, inline_bytes)
        overflow |= blobs
    return values, overflow


def create_head() -> Head:
    return Head(store_id=secrets.token_hex(16), created_at=time.time())


async def read_head(store: Store) -> Head | None:
    """Return the head, or None if the store is empty."""
    pages = [page async for page in store.iterate_range(HEAD_KEY, get_prefix_stop(HEAD_KEY), 2)]
    return decode_head(pages[0][0][1]) if pages else None


async def read_or_create_head(store: Store) -> Head:
    """Return a new head only if `store`, which this process leads, has no entry at all."""
    if head := await read_head(store):
        return head
    if await list_keys(store):
        raise StoreCorruptionError(HEAD_KEY, "it is missing")
    return create_head()


async def list_keys(store: Store, prefix: str = "") -> list[str]:
    pages = store.iterate_range(prefix, get_prefix_stop(prefix), BLOB_PAGE_SIZE)
    return [key async for page in pages for key, _ in page]


def get_revision(head: Head) -> StoreRevision:
    return StoreRevision(
        head.store_id, head.created_at, head.term_id, head.revision, head.written_at
    )


def is_ancestor(revision: StoreRevision, head: Head, last_revisions: Mapping[str, int]) -> bool:
    """Return whether `head` has developed from `revision`, possibly through restores.

    `last_revisions` are those of the ended leaderships in the store of `head`, by term id.
    """
    if revision.term_id == head.term_id:
        return revision.revision <= head.revision
    return revision.revision <= last_revisions.get(revision.term_id, 0)


def group_entries(
    entries: Iterable[tuple[str, bytes]], extra_bytes: int = 0
) -> Iterator[dict[str, bytes]]:
    """Yield one or more groups, each of which fits in one write beside `extra_bytes`."""
    group: dict[str, bytes] = {}
    byte_count = extra_bytes
    for key, value in entries:
        size = len(key) + len(value)
        if byte_count + size > MAXIMUM_WRITE_BYTES or len(group) == MAXIMUM_WRITE_KEY_COUNT:
            yield group
            group, byte_count = {}, extra_bytes
        group[key] = value
        byte_count += size
    yield group


async def compress_blob(content: bytes | bytearray, level: int = 3) -> bytes:
    parameters = zstandard.ZstdCompressionParameters.from_level(
        level,
        source_size=len(content),
        window_log=_WINDOW_LOG,
        enable_ldm=True,
        write_checksum=True,
    )
    compressor = zstandard.ZstdCompressor(compression_params=parameters)
    if len(content) <= _MAXIMUM_INLINE_COMPRESSION_BYTES:
        return compressor.compress(content)
    return await asyncio.to_thread(compressor.compress, content)
