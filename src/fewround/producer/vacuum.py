"""The deletion of the retained files that only expired snapshots have."""

import os
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import Struct

from fewround.client.client import Client
from fewround.producer.journal import JOURNAL_DIRECTORY, acquire_lock
from fewround.producer.listing import inspect_files
from fewround.protocol.deliveries import RETAINED_DIRECTORY
from fewround.protocol.history import VACUUM_DIRECTORY

# It is on the file system of the retained files, and workers serve nothing below its last name.
_DELETION_DIRECTORY = f"{VACUUM_DIRECTORY}/{JOURNAL_DIRECTORY}"
_LOCK_NAME = ".vacuum"

ClassifyBlocks = Callable[[Iterable[str]], Mapping[str, str]]


class VacuumReport(Struct, frozen=True, kw_only=True):
    """Each path is relative to the dataset's directory."""

    deleted: list[str]
    byte_count: int  # of `deleted`
    needed_count: int  # of the files that a kept snapshot has
    unknown: list[str]  # kept, because no snapshot has had them or they cannot be read


def vacuum_directory(
    directory: str | os.PathLike[str],
    dataset: str,
    client: Client,
    *,
    dry_run: bool = False,
    may_start_processes: bool = False,
) -> VacuumReport:
    """Delete the files below `_retained/` that only expired snapshots of `dataset` have.

    It keeps the blocks of other datasets' unexpired snapshots, which may share the directory.

    A commit may reinstate such a block at any time. So its file is first hidden from workers, and
    is deleted only if the block is still expired after every commit that could have seen it.
    `may_start_processes` hashes many small files faster, but imports the main module again.
    """
    directory, classify_blocks = Path(directory), partial(client.classify_blocks, dataset)
    if not directory.is_dir():
        raise NotADirectoryError(f"{directory} is not a directory")
    hash_files = partial(_hash_retained_files, directory, may_start_processes)
    if dry_run or not (directory / RETAINED_DIRECTORY).is_dir():
        return _create_report(directory, hash_files(), classify_blocks)
    hidden_directory = directory / _DELETION_DIRECTORY
    if (lock := acquire_lock(directory / JOURNAL_DIRECTORY / _LOCK_NAME)) is None:
        raise BlockingIOError(f"Another `block vacuum` of {directory} is running.")
    with lock:
        _restore_files(hidden_directory, directory)  # those of an interrupted call
        block_ids = hash_files()
        report = _create_report(directory, block_ids, classify_blocks)
        try:
            for path in report.deleted:
                _move_file(directory / path, hidden_directory / path)
            states = classify_blocks(block_ids[path] for path in report.deleted)
            deleted = [path for path in report.deleted if states[block_ids[path]] == "expired"]
            byte_count = sum((hidden_directory / path).lstat().st_size for path in deleted)
            for path in deleted:
                (hidden_directory / path).unlink()
        finally:
            _restore_files(hidden_directory, directory)
        for path in deleted:
            _remove_empty_parents(directory / path, directory / RETAINED_DIRECTORY)
    needed_count = report.needed_count + len(report.deleted) - len(deleted)
    return VacuumReport(
        deleted=deleted, byte_count=byte_count, needed_count=needed_count, unknown=report.unknown
    )


def _hash_retained_files(directory: Path, may_start_processes: bool) -> dict[str, str]:
    """Return the block id of each retained file, which is empty if the file cannot be read."""
    paths = [f"{RETAINED_DIRECTORY}/{x}" for x in _list_files(directory / RETAINED_DIRECTORY)]
    results = inspect_files(directory, paths, may_start_processes)
    return {path: "" if isinstance(item, str) else item.block_id for path, item in results.items()}


def _create_report(
    directory: Path, block_ids: Mapping[str, str], classify_blocks: ClassifyBlocks
) -> VacuumReport:
    block_states = classify_blocks(filter(None, block_ids.values()))
    states = {path: block_states.get(key, "unknown") for path, key in block_ids.items()}
    expired = [path for path in states if states[path] == "expired"]
    return VacuumReport(
        deleted=expired,
        byte_count=sum((directory / path).lstat().st_size for path in expired),
        needed_count=list(states.values()).count("needed"),
        unknown=[path for path in states if states[path] == "unknown"],
    )


def _list_files(root: Path) -> list[str]:
    """Return the relative paths of the files below `root`, without following a directory's link."""

    def raise_error(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError):
            raise error

    walk = os.walk(root, onerror=raise_error)
    return sorted(
        Path(path, name).relative_to(root).as_posix() for path, _, names in walk for name in names
    )


def _restore_files(hidden_directory: Path, directory: Path) -> None:
    for path in _list_files(hidden_directory):
        if not os.path.lexists(directory / path):
            _move_file(hidden_directory / path, directory / path)
    for path, _, _ in os.walk(hidden_directory.parent, topdown=False):
        with suppress(OSError):  # it is not empty
            Path(path).rmdir()


def _move_file(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    source.rename(target)


def _remove_empty_parents(file: Path, root: Path) -> None:
    with suppress(OSError):  # the first that is not empty
        for parent in file.relative_to(root).parents[:-1]:
            (root / parent).rmdir()
