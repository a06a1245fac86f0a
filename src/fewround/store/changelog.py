"""A dataset's block lists as a log of differences with occasional checkpoints. No I/O."""

from collections.abc import Iterable, Mapping, Set

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from fewround.protocol.block_table import OrderedBlocks, PackedBlocks, get_identity
from fewround.protocol.commit import SnapshotSummary
from fewround.protocol.datasets import Snapshot
from fewround.protocol.schema import Schema
from fewround.store.records import (
    BlockChanges,
    DatasetRecord,
    HeldBlock,
    SnapshotRecord,
)

BlockTable = Mapping[str, HeldBlock]  # by identity

_ENTRY_COST = 20  # reading one more log entry takes as long as replaying this many blocks
_decode_changes = msgspec.msgpack.Decoder(BlockChanges).decode


class LogEntry(Struct, frozen=True):
    """What a commit writes."""

    dataset: DatasetRecord
    changes: BlockChanges
    new_identities: set[str]
    snapshot: SnapshotRecord | None  # None if only holders or members have changed


def create_entry(
    dataset: DatasetRecord,
    previous: BlockTable,
    blocks: BlockTable,
    committed_ids: Set[str],
    committed_at: float,
    idempotency_key: str | None = None,
    request_digest: str = "",
    schema: Schema | None = None,
) -> LogEntry:
    """Return the entry that turns `previous` into `blocks`. `schema` is given if it changes."""
    removed = sorted(key for key in previous if key not in blocks)
    updated = {
        key: block
        for key, block in blocks.items()
        if (known := previous.get(key)) is not block and known != block
    }
    added = sorted(
        (key, block.path)
        for key, block in updated.items()
        if key not in previous or previous[key].path != block.path
    )
    candidates = {identity for key, _ in added for identity in (key, blocks[key].id)}
    new_identities = {identity for identity in candidates if identity not in committed_ids}

    sequence = dataset.sequence + 1
    replay_cost = dataset.replay_cost + len(removed) + len(updated) + _ENTRY_COST
    if replay_cost > 2 * len(blocks) or dataset.sequence == 0:
        changes = BlockChanges([], list(blocks.values()))
        dataset = replace(dataset, sequence=sequence, checkpoint_sequence=sequence, replay_cost=0)
    else:
        changes = BlockChanges(removed, list(updated.values()))
        dataset = replace(dataset, sequence=sequence, replay_cost=replay_cost)
    if not (added or removed or schema or dataset.latest_snapshot is None):
        return LogEntry(dataset, changes, new_identities, None)

    # The id depends on the whole history, so a restored store cannot reuse it for other blocks.
    history = (dataset.name, dataset.latest_snapshot, removed, added, schema)
    snapshot_id = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(history, order="deterministic"))
    summary = SnapshotSummary(snapshot_id, committed_at, len(blocks), count_rows(blocks))
    snapshot = SnapshotRecord(
        summary, dataset.checkpoint_sequence, sequence, idempotency_key, request_digest, schema
    )
    snapshots = dataset.snapshots | {snapshot_id: snapshot}
    dataset = replace(dataset, latest_snapshot=snapshot_id, snapshots=snapshots)
    return LogEntry(dataset, changes, new_identities, snapshot)


def replay_entries(entries: Iterable[bytes]) -> BlockTable:
    """Return the blocks after encoded `BlockChanges`, the first of which is a checkpoint."""
    blocks: dict[str, HeldBlock] = {}
    for changes in map(_decode_changes, entries):
        for identity in changes.removed:
            del blocks[identity]
        for block in changes.updated:
            blocks[get_identity(block.id, block.path, block.row_count)] = block
    return blocks


def create_snapshot(name: str, snapshot_id: str, blocks: BlockTable) -> Snapshot:
    """Return `blocks` in the order of path and id, which results refer to by index."""
    table = PackedBlocks(HeldBlock).apply_changes(blocks.items())
    return Snapshot(name, snapshot_id, OrderedBlocks(table))


def count_rows(blocks: BlockTable) -> int:
    return sum(block.row_count for block in blocks.values())
