"""One leadership's access to a store: revisions, and atomic writes of any size."""

import asyncio
import secrets
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby
from typing import Self, TypeVar

import msgspec
import zstandard
from msgspec.structs import replace

from fewround.protocol.datasets import StoreRevision
from fewround.store.interface import (
    MAXIMUM_WRITE_BYTES,
    MAXIMUM_WRITE_KEY_COUNT,
    LeadershipLostError,
    Store,
    StoreFormatError,
    StoreFullError,
    StoreUnavailableError,
    get_prefix_stop,
)
from fewround.store.records import HEAD_KEY, LEADERSHIP_PREFIX, STORE_FORMAT_VERSION, Head

BLOB_PAGE_SIZE = 64
_RECORD_PAGE_SIZE = 4096
_CHUNK_BYTES = 256 * 2**10
_WINDOW_LOG = 27  # 128 MiB: a round's block lists match those of the round before

_Record = TypeVar("_Record")


class FencedStore:
    """Reads and writes that fail once the leadership under which they began has ended."""

    def __init__(self, store: Store, head: Head) -> None:
        self.head = head
        self._store = store
        self._number = store.leadership_number
        self._last_revisions: dict[str, int] = {}

    @classmethod
    async def begin(cls, store: Store) -> Self:
        """Record a new leadership, and delete the blobs of a write that a crash interrupted."""
        previous = await read_head(store) or create_head()
        if previous.is_restoring:
            raise StoreFormatError(
                "A restore of this store was interrupted. Run `fewround store restore` again."
            )
        head = replace(previous, term_id=secrets.token_hex(8), epoch=previous.epoch + 1)
        # From now on an earlier release refuses the store, whose new fields it would drop.
        fenced_store = cls(store, replace(head, format_version=STORE_FORMAT_VERSION))
        ended = {LEADERSHIP_PREFIX + previous.term_id: msgspec.msgpack.encode(previous.revision)}
        await fenced_store._write_transaction(
            ended if previous.term_id else {}, previous.staged_prefixes, use_reserve=True
        )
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
        head = self.head
        return StoreRevision(head.store_id, head.created_at, head.term_id, head.revision)

    def is_behind(self, store_revision: StoreRevision) -> bool:
        head = self.head
        if store_revision.store_id != head.store_id:
            return not (head.is_restored and head.created_at > store_revision.created_at)
        if store_revision.term_id == head.term_id:
            return store_revision.revision > head.revision
        return store_revision.revision > self._last_revisions.get(store_revision.term_id, -1)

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
        return {
            key[len(prefix) :]: _decode_record(key, value, record_type)
            async for page in pages
            for key, value in page
        }

    async def read_blobs(self, first_prefix: str, last_prefix: str) -> list[bytes]:
        """Return the content of the blobs from `first_prefix` to `last_prefix`, inclusive."""
        pages = self._store.iterate_range(
            first_prefix, get_prefix_stop(last_prefix), BLOB_PAGE_SIZE
        )
        chunks = [entry async for page in pages for entry in page]
        try:
            return await asyncio.to_thread(_decompress_blobs, chunks)
        except zstandard.ZstdError as error:
            raise _create_corruption_error(first_prefix, error) from error

    async def write(
        self,
        records: Mapping[str, object],
        blobs: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
    ) -> None:
        """Write `records` and new `blobs` (compressed, by prefix). Calls must not overlap.

        Chunks that exceed one transaction are written first and listed in the head. The records
        that make them reachable are in the last transaction.
        """
        entries = [chunk for prefix, blob in blobs.items() for chunk in _split_blob(prefix, blob)]
        values = {key: msgspec.msgpack.encode(record) for key, record in records.items()}
        *staged, last = list(group_entries(entries, sum(map(len, values.values()))))
        await self._delete_staged_blobs()
        try:
            for chunks in staged:
                await self._write_transaction(chunks, staged_prefixes=tuple(blobs))
            await self._write_transaction(last | values, deleted_prefixes, use_reserve=not values)
        except StoreFullError:
            await self._delete_staged_blobs()
            raise

    async def _delete_staged_blobs(self) -> None:
        if self.head.staged_prefixes:
            await self._write_transaction({}, self.head.staged_prefixes, use_reserve=True)

    async def _write_transaction(
        self,
        values: dict[str, bytes],
        deleted_prefixes: Sequence[str] = (),
        *,
        staged_prefixes: tuple[str, ...] = (),
        use_reserve: bool = False,
    ) -> None:
        head = replace(self.head, revision=self.head.revision + 1, staged_prefixes=staged_prefixes)
        values = values | {HEAD_KEY: msgspec.msgpack.encode(head)}
        await self._store.write(self._number, values, deleted_prefixes, use_reserve=use_reserve)
        self.head = head


def create_head() -> Head:
    return Head(store_id=secrets.token_hex(16), created_at=time.time())


async def read_head(store: Store) -> Head | None:
    """Return the head, or None if the store is empty."""
    pages = [page async for page in store.iterate_range(HEAD_KEY, get_prefix_stop(HEAD_KEY), 2)]
    return decode_head(pages[0][0][1]) if pages else None


def decode_head(content: bytes) -> Head:
    version = _decode_record(HEAD_KEY, content, dict[str, object]).get("format_version")
    if version not in range(1, STORE_FORMAT_VERSION + 1):
        raise StoreFormatError(
            f"The store has format version {version}, and this release of fewround reads up to "
            f"version {STORE_FORMAT_VERSION}. Use the release that wrote it, or a later one."
        )
    return _decode_record(HEAD_KEY, content, Head)


def _decode_record(key: str, content: bytes, record_type: type[_Record]) -> _Record:
    try:
        return msgspec.msgpack.decode(content, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise _create_corruption_error(key, error) from error


def _create_corruption_error(key: str, cause: Exception) -> StoreFormatError:
    return StoreFormatError(f"The store's entry {key} is corrupt: {cause}. Restore a backup.")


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
    return await asyncio.to_thread(compressor.compress, content)


def _split_blob(prefix: str, blob: bytes) -> Iterator[tuple[str, bytes]]:
    for index, offset in enumerate(range(0, len(blob), _CHUNK_BYTES)):
        yield f"{prefix}{index:06d}", blob[offset : offset + _CHUNK_BYTES]


def _decompress_blobs(chunks: list[tuple[str, bytes]]) -> list[bytes]:
    decompress = zstandard.ZstdDecompressor().decompress
    blobs = groupby(chunks, key=lambda chunk: chunk[0].rpartition("/")[0])
    return [decompress(b"".join(value for _, value in blob)) for _, blob in blobs]
