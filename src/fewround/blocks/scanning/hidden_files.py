"""The Parquet files that a scan skips, which still serve the snapshots that have their blocks."""

import os
import re
import stat
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

from fewround.blocks.checksums import Signature, get_signature, open_regular_file
from fewround.blocks.path_encoding import decode_path, encode_path
from fewround.blocks.records import check_magic
from fewround.blocks.scanning.directories import Listing

# Logs, markers, checksums, the staged files of `DeliveryWriter`, and a file system's snapshots.
_IGNORED_NAME = re.compile(
    r"_delta_log|_change_data|_deliveries|_SUCCESS|_(started|committed)_\d+|.*\.crc"
    r"|\.(snapshots?|zfs)"
)


def add_hidden_files(
    root: Path,
    listing: Listing,
    on_progress: Callable[[], None],
    signatures: Mapping[str, Signature | None],
) -> None:
    """Add the whole Parquet files at and below `listing.skipped_paths`. None is a problem."""
    pending = [(path, frozenset[tuple[int, int]]()) for path in listing.skipped_paths]
    listed: set[str] | None = None  # a log or a partition column may have a skipped name
    while pending:
        path, ancestors = pending.pop()
        if _IGNORED_NAME.fullmatch(path.rpartition("/")[2]):
            continue
        on_progress()
        with suppress(OSError, ValueError):
            path.encode()
            full_path = f"{root}/{encode_path(path)}"
            status = os.stat(full_path)  # noqa: PTH116, pathlib is too slow for a rescan
            if stat.S_ISDIR(status.st_mode):
                inode = status.st_dev, status.st_ino
                if inode not in ancestors and not _is_parent_link(Path(full_path)):
                    names = map(decode_path, os.listdir(full_path))  # noqa: PTH208
                    pending += [(f"{path}/{name}", ancestors | {inode}) for name in names]
                continue
            listed = listed or {*listing.files, *listing.unchanged_paths}
            if path in listed or not stat.S_ISREG(status.st_mode):
                continue
            if signatures.get(path) == get_signature(status):
                listing.unchanged_paths.append(path)
            else:
                with open_regular_file(full_path) as descriptor:
                    check_magic(descriptor, status.st_size)
                listing.files[path] = status
            listing.hidden_paths.add(path)


def _is_parent_link(link: Path) -> bool:
    """Return whether `link` is a symbolic link to a directory that contains it."""
    return link.is_symlink() and link.parent.resolve().is_relative_to(link.resolve())
