"""The compact form of a result, which is also the form that the store keeps."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from fewround.coordinator.core.parts import Part
from fewround.coordinator.errors import JobFailedError
from fewround.coordinator.manifests.assignments import (
    LogHead,
    append_checkpoint,
    append_difference,
)
from fewround.coordinator.manifests.documents import (
    ExchangeRecord,
    describe_exchanges,
    list_covering_records,
)
from fewround.protocol.block_table import hash_row_prefix, sort_blocks
from fewround.protocol.datasets import Snapshot
from fewround.protocol.manifest_parts import Slot, assign_slots
from fewround.protocol.results import Coverage, ManifestBlock, Result, encode_json
from fewround.results.checksums import add_checksum, encode_result


@dataclass(frozen=True, slots=True)
class SavedResult:
    content: bytes
    head: LogHead
    entries: dict[int, bytes]  # to append to the assignment log; a new log begins at index 0
    indices: tuple[int, ...]  # in the log, for each exchange that lists contributions


def create_saved_result(
    result: Result, records: Sequence[ExchangeRecord], snapshot: Snapshot, head: LogHead
) -> SavedResult:
    """Add the exchanges of `records` to `result`. Only a checkpoint visits all blocks."""
    entries: dict[int, bytes] = {}
    indices: list[int] = []
    for record in list_covering_records(records):
        parts = _collect_parts(record, snapshot)
        if step := append_difference(head, parts, snapshot):
            entries |= {0: head.unsaved_checkpoint} if head.unsaved_checkpoint else {}
            head, entry = step
        else:  # a new log lets the earlier one be deleted with its jobs
            head, entry = append_checkpoint(head if indices else LogHead(), parts, snapshot)
        if entry:
            entries[head.index] = msgspec.msgpack.encode(entry)
        indices.append(head.index)
    blocks = _list_read_blocks(records, snapshot, head)
    exchanges, rounds = describe_exchanges(records, blocks, snapshot.row_count)
    manifest = replace(
        result.manifest,
        exchanges=result.manifest.exchanges + exchanges,
        rounds=rounds,
        snapshot_digest=f"{snapshot.table.row_digest:016x}",
        snapshot_block_count=snapshot.block_count,
        blocks=blocks,
    )
    content = encode_result(add_checksum(replace(result, manifest=manifest)))
    return SavedResult(content, head, entries, tuple(indices))


def convert_to_compact(content: bytes) -> bytes:
    """Return the compact form of a full document, for a job that an earlier release ran."""
    document: dict[str, Any] = msgspec.json.decode(content, type=dict[str, Raw])
    manifest = msgspec.json.decode(document["manifest"])
    blocks = msgspec.convert(manifest["blocks"], list[ManifestBlock])
    entries = manifest["exchanges"] + manifest["rounds"]
    for entry in entries:
        if entry.get("read_row_count") == manifest["snapshot_row_count"]:
            del entry["read_blocks"]
        if "contributions" in entry:
            contributions = msgspec.convert(entry["contributions"], list[Coverage])
            entry["contributions"] = [_summarize_coverage(item, blocks) for item in contributions]
    read = sorted({index for entry in entries for index in entry.get("read_blocks", ())})
    new_indices = {index: new_index for new_index, index in enumerate(read)}
    for entry in entries:
        if "read_blocks" in entry:
            entry["read_blocks"] = [new_indices[index] for index in entry["read_blocks"]]
    digest = sum(hash_row_prefix(block.id, block.row_count) for block in blocks) % 2**64
    del manifest["blocks"]
    manifest |= {"snapshot_digest": f"{digest:016x}", "snapshot_block_count": len(blocks)}
    document["manifest"] = manifest | ({"blocks": [blocks[x] for x in read]} if read else {})
    return encode_json(document)


def _summarize_coverage(coverage: Coverage, blocks: Sequence[ManifestBlock]) -> Coverage:
    ranges = [(index, 0, blocks[index].row_count) for index in coverage.blocks] + coverage.ranges
    digest = sum(
        hash_row_prefix(blocks[index].id, stop) - hash_row_prefix(blocks[index].id, start)
        for index, start, stop in ranges
    )
    row_count = sum(stop - start for _, start, stop in ranges)
    return replace(
        coverage, blocks=[], ranges=[], row_count=row_count, digest=f"{digest % 2**64:016x}"
    )


def _collect_parts(record: ExchangeRecord, snapshot: Snapshot) -> dict[Slot, Part]:
    """The log relies on each exchange covering its snapshot exactly once."""
    contributions = record.result.contributions
    if sum(item.ranges.digest for item in contributions) % 2**64 != snapshot.table.row_digest:
        raise JobFailedError(
            f"Internal error: the exchange {record.name!r} did not cover snapshot {snapshot.id}."
        )
    slots = assign_slots([(item.worker, item.ranges.row_count) for item in contributions])
    return {slot: item.ranges for slot, item in zip(slots, contributions, strict=True)}


def _list_read_blocks(
    records: Sequence[ExchangeRecord], snapshot: Snapshot, head: LogHead
) -> list[ManifestBlock]:
    block_ids = {
        str(key)
        for record in records
        if record.exchange.details.read_row_count != snapshot.row_count
        for key in record.exchange.details.read_blocks or ()
    }
    blocks = list(sort_blocks(filter(None, snapshot.table.entries.list_blocks(list(block_ids)))))
    workers: dict[str, tuple[str, ...]] = {
        key: (slot[0],) for key, slot in head.find_owners(blocks).items()
    }
    for (key, _, _), (worker, _) in sorted(head.tails.items()):
        if worker not in (known := workers.get(key, ())):
            workers[key] = *known, worker
    return [ManifestBlock(x.id, x.path, x.row_count, workers.get(x.id, ())) for x in blocks]
