"""Backups: ZIP files with one member for each entry. Either store can restore them.

Only the records are held in memory, since the results of some years take gigabytes.
"""

import asyncio
import weakref
import zipfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from msgspec import Struct
from msgspec.structs import replace

from fewround.files import stream_atomically
from fewround.store.entries import (
    decode_head,
    decode_records,
    encode_head,
    encode_record,
    is_overflow_key,
    split_blobs,
)
from fewround.store.etcd_gateway import EtcdRejectionError
from fewround.store.fenced_store import (
    BLOB_PAGE_SIZE,
    create_head,
    get_revision,
    group_entries,
    is_ancestor,
    list_keys,
    read_head,
    read_or_create_head,
)
from fewround.store.interface import (
    MAXIMUM_WRITE_BYTES,
    ConflictError,
    LeadershipLostError,
    Store,
    StoreCorruptionError,
    StoreError,
    StoreFormatError,
    get_prefix_stop,
)
from fewround.store.records import (
    ALL_PREFIXES,
    DATASET_PREFIX,
    EXCHANGE_LOG_PREFIX,
    HEAD_KEY,
    JOB_PREFIX,
    LEADERSHIP_PREFIX,
    RESULT_PREFIX,
    STORE_FORMAT_VERSION,
    Head,
)
from fewround.store.verification import (
    BlobErrors,
    scan_entries,
    select_entries,
    verify_entries,
    verify_references,
)

_LOCAL_HEADER_BYTES = 30  # of a ZIP member, without its name
_ENTRY_OVERHEAD_BYTES = 256  # its key, and the database's own fields
_PAGE_BYTES = 4096
_LEASE_RETRY_SECONDS = 60
_ETCD_WRITE_BYTES = 2**18  # a member's memory is twice the size of its last 6,000 writes
_MEMBER_SUFFIX = ".entry"  # a ZIP member whose name ends with a slash is a directory


class StoreContent(Struct, frozen=True):
    dataset_count: int
    job_count: int


class Archive(Mapping[str, bytes]):
    """The entries of a backup, each read when it is used. Any damage raises `BadZipFile`."""

    def __init__(self, path: Path) -> None:
        file = path.open("rb")
        weakref.finalize(self, file.close)
        with _convert_archive_errors():
            self._archive = zipfile.ZipFile(file)
        members = self._archive.infolist()
        sizes = (_LOCAL_HEADER_BYTES + len(x.filename) + x.compress_size for x in members)
        self.is_directory_intact = sum(sizes) == self._archive.start_dir
        self._members = {x.filename.removesuffix(_MEMBER_SUFFIX): x for x in members}

    def __getitem__(self, key: str) -> bytes:
        member = self._members[key]
        with _convert_archive_errors():
            return self._archive.read(member)

    def __iter__(self) -> Iterator[str]:
        return iter(self._members)

    def __len__(self) -> int:
        return len(self._members)


async def write_backup(store: Store, path: Path, attempt_count: int = 10) -> StoreContent:
    """Copy one verified point in the store's history to `path`. Coordinators can keep running."""
    loop, caller, records = asyncio.get_running_loop(), asyncio.current_task(), dict[str, bytes]()
    pages = store.iterate_range("", get_prefix_stop(""), BLOB_PAGE_SIZE)

    async def read_page() -> list[tuple[str, bytes]]:
        page: list[tuple[str, bytes]] = await anext(pages, [])
        if caller and caller.cancelling():  # the thread outlives it, and `pages` may end early
            raise asyncio.CancelledError
        return page

    def copy_entries(archive: zipfile.ZipFile) -> Iterator[tuple[str, bytes]]:
        future = asyncio.run_coroutine_threadsafe(read_page(), loop)
        while page := future.result():
            future = asyncio.run_coroutine_threadsafe(read_page(), loop)
            for key, value in page:
                if not key.startswith(EXCHANGE_LOG_PREFIX):
                    archive.writestr(key + _MEMBER_SUFFIX, value)
                    yield key, value

    def write_archive(file: BinaryIO) -> None:
        with zipfile.ZipFile(file, "w") as archive:
            others, blob_errors = scan_entries(copy_entries(archive))
        records.update(others)
        _verify_store(records, blob_errors)
        _check_replacement(path, decode_head(records[HEAD_KEY]), records)

    try:
        await asyncio.to_thread(stream_atomically, path, write_archive, 0o600)
    except EtcdRejectionError:  # the leader of a full store has compacted the revision
        if attempt_count == 1:
            raise
        return await write_backup(store, path, attempt_count - 1)
    if newer_node := decode_head(records[HEAD_KEY]).newer_node:
        raise ConflictError(
            f"{path} is written, but it may lack jobs and commits: the store is older than the "
            f"state that {newer_node} has seen. Keep the earlier backups."
        )
    return _count_content(records)


def read_backup(path: Path) -> Archive:
    """Return the entries of a backup, after verifying it as a whole."""
    try:
        entries = Archive(path)
        if not entries.is_directory_intact:
            raise zipfile.BadZipFile("its directory does not match its entries")
        # Before format 4, a backup copied damaged results too. Each fails only its own reads.
        is_unverified = HEAD_KEY in entries and decode_head(entries[HEAD_KEY]).format_version < 4
        verify_entries(entries, allow_damaged_results=is_unverified)
    except (zipfile.BadZipFile, StoreCorruptionError) as error:
        cause = error.description if isinstance(error, StoreCorruptionError) else error
        raise StoreFormatError(
            f"{path} is not an intact file from `fewround store backup`: {cause}."
        ) from error
    return entries


async def restore_backup(
    store: Store, entries: Mapping[str, bytes], overwrite: bool
) -> StoreContent:
    """Replace the content of `store`, which this process leads, with that of `read_backup`.

    No coordinator opens the store between the first write and the last.
    """
    try:
        current = await read_head(store)
    except StoreCorruptionError:
        current = None
    keys = await list_keys(store)
    existing = _count_content(keys)
    if not (overwrite or (current and current.is_restoring) or existing == StoreContent(0, 0)):
        raise ConflictError(
            f"A restore would delete the store's datasets ({existing.dataset_count}) and jobs "
            f"({existing.job_count}). Back it up, then repeat the restore with --overwrite."
        )
    head = _create_restored_head(decode_head(entries[HEAD_KEY]), current)
    sizes = [len(value) for key, value in entries.items() if key != HEAD_KEY]
    values: Iterable[tuple[str, bytes]] = (x for x in entries.items() if x[0] != HEAD_KEY)
    if store.has_write_limit and max(sizes, default=0) > MAXIMUM_WRITE_BYTES:
        # Otherwise the format stays, so that the release that wrote the backup can lead again.
        head = replace(head, format_version=STORE_FORMAT_VERSION)
        values = list(_split_large_records(values))
        sizes = [len(value) for _, value in values]
    await store.check_capacity(sum(map(_bound_stored_bytes, sizes)))
    damaged_keys = [x for x in keys if not (HEAD_KEY.startswith(x) or x.startswith(ALL_PREFIXES))]
    restoring_head = replace(head, is_restoring=True)
    await _write_head(store, restoring_head, (*ALL_PREFIXES, *damaged_keys))
    try:
        unused_bytes = MAXIMUM_WRITE_BYTES - _ETCD_WRITE_BYTES if store.has_write_limit else 0
        for group in filter(None, group_entries(values, unused_bytes)):
            await _write_group(store, group, restoring_head)
        await _write_head(store, head)
    except (StoreError, zipfile.BadZipFile) as error:
        raise StoreFormatError(
            "The store is partly restored: its former content is deleted, and no coordinator "
            f"serves it until the restore is repeated. The last write failed: {error}"
        ) from error
    return _count_content(entries)


async def accept_current_content(store: Store) -> StoreContent:
    """Declare the content of `store`, even if it is old or empty, to be the current state."""
    current = await read_or_create_head(store)
    if current.is_restoring:
        raise StoreFormatError("A restore of this store was interrupted. Repeat it with the file.")
    await _write_head(store, _create_restored_head(current, current))
    return _count_content(
        await list_keys(store, DATASET_PREFIX) + await list_keys(store, JOB_PREFIX)
    )


async def _write_group(store: Store, group: Mapping[str, bytes], head: Head) -> None:
    """Regain a lost lease, since a restore of gigabytes is likely to meet a stall of etcd."""
    try:
        await store.write(store.leadership_number, group)
    except LeadershipLostError as error:
        try:
            await asyncio.wait_for(store.acquire_leadership("restore"), _LEASE_RETRY_SECONDS)
        except TimeoutError:
            raise error from None
        if await read_head(store) != head:  # another restore has begun
            raise
        await store.write(store.leadership_number, group)


def _verify_store(records: Mapping[str, bytes], blob_errors: BlobErrors) -> None:
    if HEAD_KEY not in records or decode_head(records[HEAD_KEY]).is_restoring:
        raise StoreFormatError("The store is empty or partly restored. No backup was written.")
    try:
        verify_references(records, blob_errors)
    except StoreCorruptionError as error:
        remedy = ", or delete that job" if error.key.startswith(RESULT_PREFIX) else ""
        raise StoreFormatError(
            f"The store's {error.description}. No backup was written. Restore a backup{remedy}."
        ) from error


def _check_replacement(path: Path, head: Head, entries: Mapping[str, bytes]) -> None:
    """Raise `ConflictError` if `path` is a backup with writes that the store of `head` lacks."""
    try:
        previous = decode_head(Archive(path)[HEAD_KEY])
    except (FileNotFoundError, KeyError, zipfile.BadZipFile, StoreCorruptionError):
        return  # no restore could use it
    terms = decode_records(select_entries(entries, LEADERSHIP_PREFIX), int)
    last_revisions = {key.removeprefix(LEADERSHIP_PREFIX): terms[key] for key in terms}
    if not is_ancestor(get_revision(previous), head, last_revisions):
        raise ConflictError(
            f"{path} is a backup of a later state or of another store, so it may have jobs and "
            "commits that this store lacks. It is unchanged. Restore it, move it away, or "
            "choose another file."
        )


@contextmanager
def _convert_archive_errors() -> Iterator[None]:
    try:
        yield
    except MemoryError:
        raise
    except Exception as error:  # a damaged field selects any decompressor, with its own errors
        raise zipfile.BadZipFile(str(error)) from error


def _split_large_records(entries: Iterable[tuple[str, bytes]]) -> Iterator[tuple[str, bytes]]:
    """Replace the records of formats 1 to 3 that exceed one write."""
    for key, value in entries:
        is_large = len(value) > MAXIMUM_WRITE_BYTES
        record, blobs = encode_record(key, value) if is_large else (value, {})
        yield key, record
        yield from split_blobs(blobs)


def _bound_stored_bytes(value_bytes: int) -> int:
    """Return the most that an entry takes. A page is half full, and a leaf has two entries."""
    byte_count = value_bytes + _ENTRY_OVERHEAD_BYTES
    return byte_count + min(byte_count, _PAGE_BYTES // 2)


def _create_restored_head(source: Head, current: Head | None) -> Head:
    """Return `source` with a new store id, later than both heads whatever the clock says."""
    fresh, heads = create_head(), [source, current or source]
    written_at = max(max(head.created_at, head.written_at) for head in heads)
    return replace(
        source,
        store_id=fresh.store_id,
        created_at=max(fresh.created_at, written_at + 0.001),
        is_restored=True,
        epoch=max(head.epoch for head in heads),
        newer_node="",
    )


async def _write_head(store: Store, head: Head, deleted_prefixes: tuple[str, ...] = ()) -> None:
    values = {HEAD_KEY: encode_head(head)}
    await store.write(store.leadership_number, values, deleted_prefixes, use_reserve=True)


def _count_content(keys: Iterable[str]) -> StoreContent:
    keys = [key for key in keys if not is_overflow_key(key)]
    return StoreContent(
        *(sum(key.startswith(prefix) for key in keys) for prefix in (DATASET_PREFIX, JOB_PREFIX))
    )
