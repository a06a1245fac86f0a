"""What a restarted coordinator reads from its own disk, instead of from the store and the workers.

No checkpoint is trusted. A damaged file, or one of another release, is a cache miss. A snapshot's
table is used only if the store's history has the revision at which it was saved, and the store's
later log entries are applied to it. A worker's files are only the base of its next inventory, whose
digest they must yield.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from types import GenericAlias
from typing import TypeVar

import msgspec
import numpy as np
import structlog
from msgspec import Struct

from fewround import __version__
from fewround.block_ids import ID_TYPE
from fewround.cache_files import (
    PRIVATE_DIRECTORY_MODE,
    read_cache_file,
    remove_abandoned_files,
    write_cache_file,
)
from fewround.key_sets import KeySet
from fewround.protocol.block_columns import BlockColumns
from fewround.protocol.block_map import BlockMap
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.datasets import FileEntry, FileGroup, StoreRevision
from fewround.protocol.file_table import FileTable
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository
from fewround.store.snapshot_repository import LoadedTables

_FORMAT = (
    f"checkpoint 1, {__version__}, {HeldBlock.__struct_fields__}, {FileEntry.__struct_fields__}"
)
_BLOCKS_SUFFIX, _FILES_SUFFIX = ".blocks", ".files"
_MINIMUM_BLOCK_COUNT = 20_000  # a smaller dataset is loaded in 0.2 s without a checkpoint
_OUTDATED_SHARE = 1 / 16  # of the blocks or files; a restart applies up to this many changes
_ALIGNMENT = 8

_Header = TypeVar("_Header")

logger = structlog.get_logger()


class _BlocksHeader(Struct, frozen=True):
    store_revision: StoreRevision
    sequence: int
    replay_cost: int
    row_count: int
    digest: str  # MessagePack has no integer of 128 bits
    row_digest: int
    empty_ids: dict[str, int]
    table_block_count: int


class Checkpoints:
    def __init__(self, directory: Path) -> None:
        # By worker and dataset, the last files that any connection or checkpoint has had.
        self.files: defaultdict[str, dict[str, FileTable]] = defaultdict(dict)
        self._directory = directory
        self.tables: dict[str, LoadedTables] = {}  # by dataset, until a repository has them
        self._saved_blocks: dict[str, _BlocksHeader] = {}  # by dataset
        self._saved_files: dict[str, dict[str, Sequence[FileGroup]]] = {}  # by dataset and worker
        self._examined: dict[str, list[int]] = {}  # by dataset, the digests of the last comparison

    def load_checkpoints(self) -> None:
        """Read all intact files. No connection may have reported an inventory yet."""
        for path in self._directory.glob(f"*{_BLOCKS_SUFFIX}"):
            if loaded := _read_parts(path, _BlocksHeader):
                self._saved_blocks[path.stem], self.tables[path.stem] = (
                    loaded[0],
                    _decode_tables(*loaded),
                )
        for path in self._directory.glob(f"*{_FILES_SUFFIX}"):
            if contents := _read_parts(path, list[str]):
                tables = dict(
                    zip(contents[0], map(FileTable.decode_table, contents[1]), strict=True)
                )
                self._saved_files[path.stem] = _describe_groups(tables)
                for worker, table in tables.items():
                    self.files[worker][path.stem] = table

    async def save_checkpoints(self, repository: Repository) -> None:
        """Write each checkpoint that is missing or outdated."""
        for name in (
            self._saved_blocks.keys() | self._saved_files.keys()
        ) - repository.datasets.keys():
            self._saved_blocks.pop(name, None)
            self._saved_files.pop(name, None)
            self._examined.pop(name, None)
            for suffix in (_BLOCKS_SUFFIX, _FILES_SUFFIX):
                with suppress(OSError):
                    (self._directory / f"{name}{suffix}").unlink()
        for name in list(repository.datasets):
            tables, dataset = repository.get_loaded_tables(name), repository.datasets[name]
            if tables and len(tables.blocks) >= _MINIMUM_BLOCK_COUNT:
                if self._are_blocks_outdated(repository, dataset, tables):
                    await asyncio.to_thread(self._save_blocks, dataset, tables)
                await self._save_files(dataset)

    def _are_blocks_outdated(
        self, repository: Repository, dataset: DatasetRecord, tables: LoadedTables
    ) -> bool:
        saved = self._saved_blocks.get(dataset.name)
        return not (
            saved
            and repository.has_revision(saved.store_revision)
            and saved.sequence >= dataset.checkpoint_sequence
            and dataset.replay_cost - saved.replay_cost <= _OUTDATED_SHARE * len(tables.blocks)
        )

    def _save_blocks(self, dataset: DatasetRecord, tables: LoadedTables) -> None:
        blocks = tables.blocks
        # After a failed write too, so that a full disk is not tried again in every poll.
        header = self._saved_blocks[dataset.name] = _BlocksHeader(
            tables.store_revision,
            tables.sequence,
            dataset.replay_cost,
            blocks.row_count,
            str(blocks.digest),
            blocks.row_digest,
            dict(blocks.empty_ids),
            blocks.table_block_count,
        )
        committed_ids = tables.committed_ids.pack_keys().view(np.uint8).data
        parts = [committed_ids, *blocks.entries.columns.list_buffers()]
        _write_parts(self._directory / f"{dataset.name}{_BLOCKS_SUFFIX}", header, parts)

    async def _save_files(self, dataset: DatasetRecord) -> None:
        name, members = dataset.name, filter(self.files.__contains__, dataset.members)
        tables = {
            worker: self.files[worker][name] for worker in members if name in self.files[worker]
        }
        if (digests := [table.digest for table in tables.values()]) == self._examined.get(name):
            return
        self._examined[name], saved = digests, self._saved_files.get(name, {})

        def write_if_outdated() -> None:
            groups = _describe_groups(tables)
            counts = (len({*groups[worker]}.difference(saved.get(worker, ()))) for worker in groups)
            # Any delivery changes up to two groups of each worker.
            limit = _OUTDATED_SHARE * sum(map(len, groups.values())) + 2 * len(
                groups.keys() & saved
            )
            if sum(counts) > limit:
                self._saved_files[name] = groups
                parts = [table.encode_table() for table in tables.values()]
                _write_parts(self._directory / f"{name}{_FILES_SUFFIX}", list(tables), parts)

        await asyncio.to_thread(write_if_outdated)


def _describe_groups(tables: Mapping[str, FileTable]) -> dict[str, Sequence[FileGroup]]:
    return {worker: table.describe_groups() for worker, table in tables.items()}


def _decode_tables(header: _BlocksHeader, parts: Sequence[memoryview]) -> LoadedTables:
    blocks = PackedBlocks(HeldBlock)
    blocks.entries = BlockMap(HeldBlock, BlockColumns.from_buffers(parts[1:], HeldBlock))
    blocks.row_count, blocks.digest = header.row_count, int(header.digest)
    blocks.row_digest, blocks.empty_ids = header.row_digest, Counter(header.empty_ids)
    blocks.table_block_count = header.table_block_count
    # A copy, so that it does not keep the columns in memory once those are replaced.
    committed_ids = KeySet.from_sorted(np.frombuffer(parts[0], ID_TYPE).copy())
    return LoadedTables(header.store_revision, header.sequence, blocks, committed_ids)


def _write_parts(path: Path, header: object, parts: Sequence[bytes | memoryview]) -> None:
    """Write the size of an index, the index, and `parts`, each at an aligned offset."""
    index = msgspec.msgpack.encode((header, list(map(len, parts))))
    aligned: list[bytes | memoryview] = [len(index).to_bytes(_ALIGNMENT)]
    for part in (index, *parts):
        aligned += part, bytes(-len(part) % _ALIGNMENT)
    with suppress(OSError):
        path.parent.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        remove_abandoned_files(path.parent)
    is_written = write_cache_file(path, _FORMAT + path.name, aligned)
    logger.info(
        "local_checkpoint_written" if is_written else "local_checkpoint_failed", file=path.name
    )


def _read_parts(path: Path, header_type: type[_Header]) -> tuple[_Header, list[memoryview]] | None:
    payload = read_cache_file(path, _FORMAT + path.name, lambda size: np.empty(size, np.uint8).data)
    if payload is None:
        return None
    offset = _ALIGNMENT + int.from_bytes(payload[:_ALIGNMENT])
    index_type = GenericAlias(tuple, (header_type, list[int]))
    header, sizes = msgspec.msgpack.decode(payload[_ALIGNMENT:offset], type=index_type)
    parts = []
    for size in sizes:
        offset += -offset % _ALIGNMENT
        parts.append(payload[offset : (offset := offset + size)])
    return header, parts
