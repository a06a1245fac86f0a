"""A dataset's block lists as a log of differences with occasional checkpoints. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Set
from functools import partial
from itertools import chain, islice

import msgspec
import xxhash
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from fewround.block_ids import pack_ids
from fewround.protocol.block_table import Block, PackedBlocks, get_identity
from fewround.protocol.commit import SnapshotSummary
from fewround.protocol.schema import Schema
from fewround.store.records import (
    BlockChanges,
    DatasetRecord,
    DeferredComparison,
    HeldBlock,
    SnapshotRecord,
)

BlockTable = Mapping[str, HeldBlock]  # by identity

NO_BLOCKS = PackedBlocks(HeldBlock)

_ENTRY_COST = 20  # reading one more log entry takes as long as replaying this many blocks
_BATCH_SIZE = 2**13
# The replay cost for each block at which idle time, or else a commit, writes a checkpoint.
_IDLE_REPLAY_RATIO, _MAXIMUM_REPLAY_RATIO = 1.5, 2
_MINIMUM_IDLE_BLOCK_COUNT = 20_000  # a smaller checkpoint does not delay a commit
_decode_changes = msgspec.msgpack.Decoder(BlockChanges).decode


class _LegacyBlock(Block, frozen=True, array_like=True, gc=False):
    """The leading fields of a `HeldBlock` before format 5."""

    holders: tuple[str, ...]
    locations: tuple[str, ...] = ()


_decode_blocks = msgspec.msgpack.Decoder(list[HeldBlock]).decode
_decode_legacy_blocks = msgspec.msgpack.Decoder(list[_LegacyBlock]).decode


class LogEntry(Struct, frozen=True):
    """What a commit writes."""

    dataset: DatasetRecord
    changes: bytes  # encoded `BlockChanges`
    new_identities: bytearray  # 16 bytes each
    snapshot: SnapshotRecord | None  # None if only holders or members have changed


def pack_blocks(blocks: BlockTable) -> PackedBlocks[HeldBlock]:
    return blocks if isinstance(blocks, PackedBlocks) else NO_BLOCKS.apply_changes(blocks.items())


def create_entry(
    dataset: DatasetRecord,
    previous: BlockTable,
    blocks: BlockTable,
    committed_ids: Set[str],
    committed_at: float,
    schema: Schema | None = None,
    submitter: str | None = None,
    request_id: str | None = None,
    deferred_comparison: DeferredComparison | None = None,
    allow_repeats: tuple[str, ...] = (),
) -> LogEntry:
    """Return the entry that turns `previous` into `blocks`. `schema` is given if it changes."""
    previous, blocks = pack_blocks(previous), pack_blocks(blocks)
    removed, updated_count, has_restored_blocks = list[str](), 0, False
    new_identities, empty_ids, is_first = bytearray(), set[str](), not committed_ids

    def iterate_updates() -> Iterator[HeldBlock]:
        nonlocal updated_count, has_restored_blocks
        for key, known, block in blocks.entries.compare_entries(previous.entries):
            if block is None:
                removed.append(key)
                continue
            updated_count += 1
            if known is None and (is_first or key not in committed_ids):
                new_identities.extend(bytes.fromhex(key))
            elif known is None:
                has_restored_blocks = True
            if not block.row_count and block.id not in committed_ids:
                empty_ids.add(block.id)
            yield block

    changes = _encode_changes(removed, iterate_updates())
    new_identities += pack_ids(sorted(empty_ids)).tobytes()

    sequence = dataset.sequence + 1
    replay_cost = dataset.replay_cost + len(removed) + updated_count + _ENTRY_COST
    if replay_cost > _MAXIMUM_REPLAY_RATIO * len(blocks) or dataset.sequence == 0:
        if removed or updated_count < len(blocks):
            changes = _encode_changes([], blocks.iterate_blocks())
        dataset = _start_log(dataset)
    else:
        dataset = replace(dataset, sequence=sequence, replay_cost=replay_cost)
    if blocks.digest == previous.digest and dataset.latest_snapshot and not schema:
        return LogEntry(dataset, changes, new_identities, None)

    snapshot_id = compute_snapshot_id(dataset, blocks, schema)
    summary = SnapshotSummary(snapshot_id, committed_at, len(blocks), blocks.row_count, submitter)
    snapshot = SnapshotRecord(
        summary,
        dataset.checkpoint_sequence,
        sequence,
        schema=schema,
        request_id=request_id,
        deferred_comparison=deferred_comparison,
        has_restored_blocks=has_restored_blocks,
        allow_repeats=allow_repeats,
    )
    snapshots = dataset.snapshots | {snapshot_id: snapshot}
    dataset = replace(dataset, latest_snapshot=snapshot_id, snapshots=snapshots)
    return LogEntry(dataset, changes, new_identities, snapshot)


def is_checkpoint_due(dataset: DatasetRecord) -> bool:
    """Return whether a commit would soon have to write a large checkpoint."""
    latest = dataset.snapshots.get(dataset.latest_snapshot or "")
    block_count = latest.summary.block_count if latest else 0
    return _MINIMUM_IDLE_BLOCK_COUNT <= block_count < dataset.replay_cost / _IDLE_REPLAY_RATIO


def create_checkpoint(dataset: DatasetRecord, blocks: PackedBlocks[HeldBlock]) -> LogEntry:
    """Return an entry that repeats the latest `blocks`."""
    changes = _encode_changes([], blocks.iterate_blocks())
    return LogEntry(_start_log(dataset), changes, bytearray(), None)


def compute_snapshot_id(
    dataset: DatasetRecord, blocks: PackedBlocks[HeldBlock], schema: Schema | None
) -> str:
    """The id depends on the whole history, so a restored store cannot reuse it for other blocks."""
    parent = dataset.latest_snapshot or dataset.deleted_sequence or None
    history = (dataset.name, parent, str(blocks.digest), schema)
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(history, order="deterministic"))


def replay_entries(
    dataset: DatasetRecord, entries: Iterable[bytes], blocks: PackedBlocks[HeldBlock] = NO_BLOCKS
) -> PackedBlocks[HeldBlock]:
    """Return `blocks` after encoded `BlockChanges`. A checkpoint must be applied to no blocks."""
    changes = map(partial(_iterate_changes, dataset), map(_decode_changes, entries))
    return blocks.apply_changes(chain.from_iterable(changes))


def _iterate_changes(
    dataset: DatasetRecord, changes: BlockChanges
) -> Iterator[tuple[str, HeldBlock | None]]:
    yield from ((identity, None) for identity in changes.removed)
    decode = _decode_blocks if changes.has_tables else partial(_migrate_blocks, dataset)
    for content in chain(map(zstandard.decompress, changes.batches), [bytes(changes.updated)]):
        for block in decode(content):
            yield get_identity(block.id, block.path, block.row_count), block


def _migrate_blocks(dataset: DatasetRecord, content: bytes) -> list[HeldBlock]:
    """Return the blocks of a list before format 5, each with the table of its first holder."""
    tables, has_locations = dataset.legacy_tables, dataset.worker_local_paths
    return [
        HeldBlock(
            block.id,
            block.path,
            block.row_count,
            block.holders,
            block.locations if has_locations else (),
            next(filter(None, map(tables.get, block.holders)), "") if tables else "",
        )
        for block in _decode_legacy_blocks(content)
    ]


def _encode_changes(removed: list[str], blocks: Iterator[HeldBlock]) -> bytes:
    """`removed` is read after `blocks`."""
    batches = []
    while len(updated := list(islice(blocks, _BATCH_SIZE))) == _BATCH_SIZE:
        # A copy, because the compressor leaves spare capacity in its result.
        batches.append(bytes(memoryview(zstandard.compress(msgspec.msgpack.encode(updated)))))
    content = msgspec.Raw(msgspec.msgpack.encode(updated))
    return msgspec.msgpack.encode(BlockChanges(removed, content, batches, has_tables=True))


def _start_log(dataset: DatasetRecord) -> DatasetRecord:
    sequence = dataset.sequence + 1
    return replace(dataset, sequence=sequence, checkpoint_sequence=sequence, replay_cost=0)
