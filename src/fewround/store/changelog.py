"""A dataset's block lists as a log of differences with occasional checkpoints. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Set
from itertools import chain

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from fewround.protocol.block_table import PackedBlocks, get_identity
from fewround.protocol.commit import SnapshotSummary
from fewround.protocol.schema import Schema
from fewround.store.records import BlockChanges, DatasetRecord, HeldBlock, SnapshotRecord

BlockTable = Mapping[str, HeldBlock]  # by identity

NO_BLOCKS = PackedBlocks(HeldBlock)

_ENTRY_COST = 20  # reading one more log entry takes as long as replaying this many blocks
_decode_changes = msgspec.msgpack.Decoder(BlockChanges).decode
_decode_block = msgspec.msgpack.Decoder(HeldBlock).decode
_encoder = msgspec.msgpack.Encoder()


class LogEntry(Struct, frozen=True):
    """What a commit writes."""

    dataset: DatasetRecord
    changes: bytearray  # encoded `BlockChanges`
    new_identities: bytearray  # as `pack_identities` returns them
    snapshot: SnapshotRecord | None  # None if only holders or members have changed


def pack_blocks(blocks: BlockTable) -> PackedBlocks[HeldBlock]:
    return blocks if isinstance(blocks, PackedBlocks) else NO_BLOCKS.apply_changes(blocks.items())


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
    previous, blocks = pack_blocks(previous), pack_blocks(blocks)
    removed, updated, updated_count = [], bytearray(), 0
    new_identities, empty_ids = bytearray(), set()
    is_first = not committed_ids
    for key, known, block in blocks.entries.compare_entries(previous.entries):
        if block is None:
            removed.append(key)
            continue
        _encoder.encode_into(block, updated, -1)
        updated_count += 1
        if known is None and (is_first or key not in committed_ids):
            new_identities += bytes.fromhex(key)
        if not block.row_count and block.id not in committed_ids:
            empty_ids.add(block.id)
    new_identities += bytes.fromhex("".join(sorted(empty_ids)))

    sequence = dataset.sequence + 1
    replay_cost = dataset.replay_cost + len(removed) + updated_count + _ENTRY_COST
    if replay_cost > 2 * len(blocks) or dataset.sequence == 0:
        if updated_count < len(blocks):
            updated.clear()
            for block in blocks.iterate_blocks():
                _encoder.encode_into(block, updated, -1)
        _add_header([], updated, len(blocks))
        dataset = replace(dataset, sequence=sequence, checkpoint_sequence=sequence, replay_cost=0)
    else:
        _add_header(removed, updated, updated_count)
        dataset = replace(dataset, sequence=sequence, replay_cost=replay_cost)
    if blocks.digest == previous.digest and dataset.latest_snapshot and not schema:
        return LogEntry(dataset, updated, new_identities, None)

    snapshot_id = compute_snapshot_id(dataset, blocks, schema)
    summary = SnapshotSummary(snapshot_id, committed_at, len(blocks), blocks.row_count)
    snapshot = SnapshotRecord(
        summary, dataset.checkpoint_sequence, sequence, idempotency_key, request_digest, schema
    )
    snapshots = dataset.snapshots | {snapshot_id: snapshot}
    dataset = replace(dataset, latest_snapshot=snapshot_id, snapshots=snapshots)
    return LogEntry(dataset, updated, new_identities, snapshot)


def compute_snapshot_id(
    dataset: DatasetRecord, blocks: PackedBlocks[HeldBlock], schema: Schema | None
) -> str:
    """The id depends on the whole history, so a restored store cannot reuse it for other blocks."""
    history = (dataset.name, dataset.latest_snapshot, str(blocks.digest), schema)
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(history, order="deterministic"))


def replay_entries(
    entries: Iterable[bytes], blocks: PackedBlocks[HeldBlock] = NO_BLOCKS
) -> PackedBlocks[HeldBlock]:
    """Return `blocks` after encoded `BlockChanges`. A checkpoint must be applied to no blocks."""
    changes = map(_iterate_changes, map(_decode_changes, entries))
    return blocks.apply_changes(chain.from_iterable(changes))


def _iterate_changes(changes: BlockChanges) -> Iterator[tuple[str, HeldBlock | None]]:
    yield from ((identity, None) for identity in changes.removed)
    for block in map(_decode_block, changes.updated):
        yield get_identity(block.id, block.path, block.row_count), block


def _add_header(removed: list[str], updated: bytearray, updated_count: int) -> None:
    """Turn the encoded blocks in `updated` into `BlockChanges`, without a copy of them."""
    array_header = msgspec.Raw(b"\xdd" + updated_count.to_bytes(4, "big"))  # MessagePack's array 32
    updated[:0] = _encoder.encode((removed, array_header))
