"""Backups: ZIP files with one member for each entry. Either store can restore them."""

import io
import zipfile
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from fewround.files import write_atomically
from fewround.store.fenced_store import (
    BLOB_PAGE_SIZE,
    create_head,
    decode_head,
    group_entries,
    read_head,
)
from fewround.store.interface import ConflictError, Store, StoreFormatError, get_prefix_stop
from fewround.store.records import ALL_PREFIXES, DATASET_PREFIX, HEAD_KEY, JOB_PREFIX, Head

_MEMBER_SUFFIX = ".entry"  # a ZIP member whose name ends with a slash is a directory


class StoreContent(Struct, frozen=True):
    dataset_count: int
    job_count: int


async def write_backup(store: Store, path: Path) -> StoreContent:
    """Copy one point in the store's history to `path`. Coordinators can keep running."""
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        async for page in store.iterate_range("", get_prefix_stop(""), BLOB_PAGE_SIZE):
            for key, value in page:
                archive.writestr(key + _MEMBER_SUFFIX, value)
    with zipfile.ZipFile(buffer) as archive:
        if not archive.namelist() or _read_archived_head(archive).is_restoring:
            raise StoreFormatError("The store is empty or partly restored. No backup was written.")
        content = _count_archived_content(archive)
    write_atomically(path, buffer.getvalue(), 0o600)
    return content


def open_backup(path: Path) -> zipfile.ZipFile:
    """Open a backup, after checking its format version and every checksum."""
    try:
        archive = zipfile.ZipFile(path)
        if corrupt_name := archive.testzip():
            raise zipfile.BadZipFile(f"wrong checksum of {corrupt_name}")
        _read_archived_head(archive)
    except (zipfile.BadZipFile, KeyError, ValueError, NotImplementedError, EOFError) as error:
        raise StoreFormatError(
            f"{path} is not an intact file from `fewround store backup`: {error}."
        ) from error
    return archive


async def restore_backup(store: Store, archive: zipfile.ZipFile, overwrite: bool) -> StoreContent:
    """Replace the content of `store`, which this process leads.

    No coordinator opens the store between the first write and the last.
    """
    current = await read_head(store)
    existing = await _count_content(store)
    if current and not (overwrite or current.is_restoring or existing == StoreContent(0, 0)):
        raise ConflictError(
            f"A restore would delete the store's datasets ({existing.dataset_count}) and jobs "
            f"({existing.job_count}). Back it up, then repeat the restore with --overwrite."
        )
    head = _create_restored_head(_read_archived_head(archive), current)
    await _write_head(store, replace(head, is_restoring=True), ALL_PREFIXES)
    entries = (
        (name.removesuffix(_MEMBER_SUFFIX), archive.read(name))
        for name in archive.namelist()
        if name != HEAD_KEY + _MEMBER_SUFFIX
    )
    for values in group_entries(entries):
        await store.write(store.leadership_number, values)
    await _write_head(store, head)
    return _count_archived_content(archive)


async def accept_current_content(store: Store) -> StoreContent:
    """Declare the content of `store`, even if it is old or empty, to be the current state."""
    current = await read_head(store) or create_head()
    if current.is_restoring:
        raise StoreFormatError("A restore of this store was interrupted. Repeat it with the file.")
    await _write_head(store, _create_restored_head(current, current))
    return await _count_content(store)


def _create_restored_head(source: Head, current: Head | None) -> Head:
    """Return `source` with a new store id, later than both heads whatever the clock says."""
    fresh, heads = create_head(), [source, current or source]
    return replace(
        source,
        store_id=fresh.store_id,
        created_at=max(fresh.created_at, *(head.created_at + 0.001 for head in heads)),
        is_restored=True,
        epoch=max(head.epoch for head in heads),
    )


async def _write_head(store: Store, head: Head, deleted_prefixes: tuple[str, ...] = ()) -> None:
    values = {HEAD_KEY: msgspec.msgpack.encode(head)}
    await store.write(store.leadership_number, values, deleted_prefixes, use_reserve=True)


def _read_archived_head(archive: zipfile.ZipFile) -> Head:
    return decode_head(archive.read(HEAD_KEY + _MEMBER_SUFFIX))


def _count_archived_content(archive: zipfile.ZipFile) -> StoreContent:
    names = archive.namelist()
    return StoreContent(
        *(sum(name.startswith(prefix) for name in names) for prefix in (DATASET_PREFIX, JOB_PREFIX))
    )


async def _count_content(store: Store) -> StoreContent:
    counts = []
    for prefix in (DATASET_PREFIX, JOB_PREFIX):
        pages = store.iterate_range(prefix, get_prefix_stop(prefix), BLOB_PAGE_SIZE)
        counts.append(sum([len(page) async for page in pages]))
    return StoreContent(*counts)
