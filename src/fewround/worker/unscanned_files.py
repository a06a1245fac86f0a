"""What a worker's data directory has that no inventory shows, for drains and erasures."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from fewround.blocks.checksums import FileChangedError
from fewround.blocks.path_encoding import decode_path
from fewround.blocks.records import inspect_file
from fewround.blocks.scanning.scanner import Scanner
from fewround.protocol.datasets import FileEntry
from fewround.protocol.history import VACUUM_DIRECTORY
from fewround.protocol.messages import DirectoryReply, DirectoryRequest

_STAGING_GLOB = "_deliveries/*/*/staging"  # of `DeliveryWriter`
_CHANGE_DATA_GLOB = "_change_data"


def describe_data_directory(scanner: Scanner, request: DirectoryRequest) -> DirectoryReply:
    root, names = scanner.data_directory, scanner.list_datasets()
    ignored = {*names, "lost+found"}
    others = (x for x in root.glob("[!.]*/") if x.name not in ignored)
    staging = {x: _select_filled(root / x, (root / x).glob(_STAGING_GLOB)) for x in names}
    reply = DirectoryReply(request.request_id, tuple(names), _select_filled(root, others), staging)
    if request.dataset is None:
        return reply
    directory = root / request.dataset
    return replace(
        reply,
        vacuumed_files=_inspect_vacuumed_files(directory),
        change_data_paths=_select_filled(directory, directory.glob(_CHANGE_DATA_GLOB)),
        linked_ids=scanner.find_linked_ids(request.dataset),
    )


def _select_filled(root: Path, directories: Iterable[Path]) -> tuple[str, ...]:
    """Return those of `directories` that have a file at any depth, relative to `root`."""
    paths = []
    with suppress(OSError):  # the scan reports an unreadable `root`
        for directory in directories:
            if any(names for _, _, names in os.walk(directory)):
                paths.append(os.fsencode(directory.relative_to(root)))
    return tuple(path.decode(errors="backslashreplace") for path in sorted(paths))


def _inspect_vacuumed_files(directory: Path) -> tuple[FileEntry, ...]:
    entries = []
    with suppress(OSError):  # a running vacuum removes the directories
        for path in (directory / VACUUM_DIRECTORY).rglob("*"):
            with suppress(OSError, ValueError, FileChangedError):
                file = inspect_file(directory, decode_path(path.relative_to(directory)))
                file.path.encode()  # a message can only hold UTF-8
                row_count = file.stop - file.start
                entries.append(FileEntry(file.path, file.block_id, row_count, file.piece, 0, False))
    return tuple(entries)
