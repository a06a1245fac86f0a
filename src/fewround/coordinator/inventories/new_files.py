"""The workers' plain files that no commit has seen, found in time for the files that changed."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fewround.block_ids import NO_IDS
from fewround.datasets.copies import get_file_identity, is_active
from fewround.key_sets import KeySet
from fewround.protocol.datasets import FileEntry, Inventory, Snapshot
from fewround.protocol.file_table import FileTable, compare_files

_BATCH_SIZE = 2**19  # files whose ids are searched at once
_MAXIMUM_DECODED_COUNT = 256  # of a worker's changed files; with more, all its ids are searched


class _NewFiles(NamedTuple):
    all_files: Sequence[FileEntry]
    files: list[FileEntry]  # those of `all_files` that were active and not committed


class NewFileFinder:
    """For one dataset, whose committed ids only grow."""

    def __init__(self) -> None:
        self._known: dict[str, _NewFiles] = {}  # by worker

    async def list_new_files(
        self, inventories: Mapping[str, Inventory], committed_ids: KeySet, snapshot: Snapshot
    ) -> dict[str, list[FileEntry]]:
        """Return by worker the active files that are neither committed nor in `snapshot`."""
        files = {name: item.files for name, item in inventories.items() if not item.is_table}
        known = {name: self._known[name] for name in files.keys() & self._known.keys()}
        if len(known) < len(files) or any(
            item.files or item.all_files is not files[name] for name, item in known.items()
        ):
            known = await asyncio.to_thread(_update_files, files, known, committed_ids)
            self._known |= known
        new = {
            name: [file for file in item.files if not snapshot.has_block(file.block_id)]
            for name, item in known.items()
        }
        return {name: files for name, files in new.items() if files}


def _update_files(
    tables: Mapping[str, Sequence[FileEntry]], known: Mapping[str, _NewFiles], committed_ids: KeySet
) -> dict[str, _NewFiles]:
    candidates, searched, file_count = dict[str, list[FileEntry]](), dict[str, FileTable](), 0
    for name, files in tables.items():
        previous = known.get(name, _NewFiles((), []))
        if isinstance(files, FileTable) and (
            files.estimate_change_count(previous.all_files) > _MAXIMUM_DECODED_COUNT
        ):
            searched[name], candidates[name] = files.divide_files()
            if (file_count := file_count + len(files)) > _BATCH_SIZE:
                _add_unknown_files(candidates, searched, committed_ids)
                searched, file_count = {}, 0
        else:
            removed, added = compare_files(previous.all_files, files)
            candidates[name] = [*{*previous.files}.difference(removed), *added]
    _add_unknown_files(candidates, searched, committed_ids)
    return {
        name: _NewFiles(
            tables[name],
            [
                file
                for file in files
                if is_active(file) and get_file_identity(file) not in committed_ids
            ],
        )
        for name, files in candidates.items()
    }


def _add_unknown_files(
    candidates: dict[str, list[FileEntry]], tables: Mapping[str, FileTable], committed_ids: KeySet
) -> None:
    ids = np.concatenate([NO_IDS, *(table.pack_block_ids() for table in tables.values())])
    is_unknown, start = ~committed_ids.mark_members(ids), 0
    for name, table in tables.items():
        candidates[name] += table.select_files(is_unknown[start : start + len(table)])
        start += len(table)
