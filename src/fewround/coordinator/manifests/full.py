"""The full form of a result, which lists every block and each contribution's.

These functions visit all blocks, so they run in a thread. They work in batches, because one call
of a C function holds the interpreter lock throughout. The same input always gives the same bytes.
"""

import io
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
import zstandard
from msgspec import Raw, Struct
from numpy.typing import NDArray

from fewround.block_ids import get_first_halves, pack_ids
from fewround.coordinator.manifests.assignments import (
    Assignment,
    assign_slots,
)
from fewround.coordinator.manifests.block_lists import (
    CACHED_BLOCK_COUNT,
    BlockBatch,
    BlockLists,
    encode_workers,
)
from fewround.protocol.datasets import Snapshot
from fewround.protocol.results import Coverage, ManifestBlock, encode_json

_Fields = dict[str, Any]  # a JSON object whose values are `Raw`, or lists of encoded chunks


class _CompressedChunk(bytes):
    """A part of the list of blocks, which would otherwise be in memory twice."""


class _Entry(Struct):
    contributions: list[Coverage] = []


def expand_result(
    saved: bytes, snapshot: Snapshot, assignments: Sequence[Assignment], lists: BlockLists
) -> bytes:
    """`assignments` has one item for each exchange of `saved` that lists contributions."""
    document = _decode_fields(saved)
    manifest = _decode_fields(document["manifest"])
    listed = msgspec.json.decode(manifest.pop("blocks", b"[]"), type=list[ManifestBlock])
    del manifest["snapshot_digest"], manifest["snapshot_block_count"]
    named_ids = {block.id for block in listed}
    named_ids.update(rows[0] for assignment in assignments for _, rows in assignment.tails)
    blocks = _BlockList(snapshot, assignments[-1], named_ids, lists)
    remaining = iter(assignments)
    for key in ("exchanges", "rounds"):
        entries = msgspec.json.decode(manifest[key], type=list[dict[str, Raw]])
        for entry in entries:
            blocks.expand_reads(entry, listed)
            if "contributions" in entry:
                blocks.expand_contributions(entry, next(remaining))
        manifest[key] = _join_chunks([_encode_fields(entry) for entry in entries], b"[", b"]")
    document["manifest"] = _encode_fields(manifest | {"blocks": blocks.chunks})
    return _concatenate_chunks(_encode_fields(document))


def insert_blocks(saved: bytes, snapshot: Snapshot, lists: BlockLists) -> bytes:
    """Return a result of a release before 0.4.0, whose saved form lacks only `blocks`."""
    document = _decode_fields(saved)
    manifest = _decode_fields(document["manifest"])
    entries = msgspec.json.decode(manifest["rounds"], type=list[Raw]) or msgspec.json.decode(
        manifest["exchanges"], type=list[Raw]
    )
    workers: list[tuple[str, ...]] = [()] * snapshot.block_count
    for coverage in msgspec.json.decode(entries[-1], type=_Entry).contributions:
        worker = (coverage.worker,)
        for index in coverage.blocks:
            workers[index] = worker
        for index, _, _ in coverage.ranges:
            if coverage.worker not in workers[index]:
                workers[index] += worker
    chunks, start = [], 0
    for batch in lists.iterate_batches(snapshot):
        suffixes = map(encode_workers, workers[start : (start := start + len(batch.ids))])
        chunks.append([_encode_blocks(snapshot, batch, suffixes)])
    document["manifest"] = _encode_fields(manifest | {"blocks": _join_chunks(chunks, b"[", b"]")})
    return _concatenate_chunks(_encode_fields(document))


class _BlockList:
    """A snapshot's blocks in the order of a manifest, with their workers in `last`."""

    def __init__(
        self, snapshot: Snapshot, last: Assignment, named_ids: set[str], lists: BlockLists
    ) -> None:
        self._indices: dict[str, int] = {}  # of `named_ids`
        tail_workers = defaultdict(list)
        for number, rows in sorted(last.tails, key=lambda tail: tail[1]):
            tail_workers[rows[0]].append(last.slots[number][0])
        workers = [(worker,) for worker, _ in last.slots]
        slot_suffixes = np.array([*map(encode_workers, workers), encode_workers(())], object)
        named_halves = get_first_halves(pack_ids(named_ids))
        chunks, self._ids, all_numbers, has_rows, start = [], [], [], [], 0
        for batch in lists.iterate_batches(snapshot):
            numbers = last.find_slot_numbers(batch.ids)
            suffixes = slot_suffixes[np.where(batch.has_rows, numbers, len(workers))].tolist()
            is_named = batch.has_rows & np.isin(get_first_halves(batch.ids), named_halves)
            for index in np.flatnonzero(is_named).tolist():
                block_id = batch.ids[index : index + 1].tobytes().hex()
                self._indices[block_id] = start + index
                if others := tail_workers.get(block_id):
                    names = dict.fromkeys([*workers[numbers[index]], *others])
                    suffixes[index] = encode_workers([*names])
            chunks.append([_encode_blocks(snapshot, batch, suffixes)])
            self._ids.append(batch.ids)
            all_numbers.append(numbers)
            has_rows.append(batch.has_rows)
            start += len(suffixes)
        self.chunks = _join_chunks(chunks, b"[", b"]")
        self._last, self._last_numbers = last, all_numbers
        self._has_rows = np.concatenate(has_rows)

    def expand_reads(self, entry: _Fields, listed: Sequence[ManifestBlock]) -> None:
        if "read_blocks" in entry:
            read = msgspec.json.decode(entry["read_blocks"], type=list[int])
            entry["read_blocks"] = [encode_json([self._indices[listed[x].id] for x in read])]
        elif "read_row_count" in entry:
            entry["read_blocks"] = [encode_json(np.flatnonzero(self._has_rows))]

    def expand_contributions(self, entry: _Fields, assignment: Assignment) -> None:
        parts = map(assignment.find_slot_numbers, self._ids)
        numbers = np.concatenate(self._last_numbers if assignment is self._last else list(parts))
        is_whole = self._has_rows.copy()
        ranges: defaultdict[int, list[tuple[int, int, int]]] = defaultdict(list)  # by slot number
        for number, (key, start, stop) in sorted(assignment.tails, key=lambda tail: tail[1]):
            index = self._indices[key]
            if is_whole[index]:
                is_whole[index] = False
                ranges[int(numbers[index])].append((index, 0, start))
            ranges[number].append((index, start, stop))
        whole = _group_indices(np.flatnonzero(is_whole), numbers, len(assignment.slots))
        slot_numbers = {slot: number for number, slot in enumerate(assignment.slots)}
        contributions = msgspec.json.decode(entry["contributions"], type=list[Coverage])
        slots = assign_slots([(item.worker, item.row_count or 0) for item in contributions])
        chunks = []
        for item, slot in zip(contributions, slots, strict=True):
            number = slot_numbers.get(slot, len(assignment.slots))  # a new slot may have no rows
            indices = whole[number].tolist()
            coverage = Coverage(
                item.worker, item.token, indices, sorted(ranges[number]), item.seconds
            )
            chunks.append([encode_json(coverage)])
        entry["contributions"] = _join_chunks(chunks, b"[", b"]")


def _group_indices(
    indices: NDArray[np.intp], numbers: NDArray[np.uint32], slot_count: int
) -> list[NDArray[np.intp]]:
    """Return the ascending `indices` of each slot number, and then an empty array."""
    counts = np.bincount(numbers[indices], minlength=slot_count)
    return np.split(indices[np.argsort(numbers[indices], kind="stable")], np.cumsum(counts))


def _encode_blocks(snapshot: Snapshot, batch: BlockBatch, suffixes: Iterable[bytes]) -> bytes:
    content = batch.encode_blocks(suffixes)
    is_large = snapshot.block_count > CACHED_BLOCK_COUNT
    return _CompressedChunk(zstandard.compress(content, 1)) if is_large else content


def _concatenate_chunks(chunks: Sequence[bytes]) -> bytes:
    content = io.BytesIO()
    for chunk in chunks:
        content.write(zstandard.decompress(chunk) if isinstance(chunk, _CompressedChunk) else chunk)
    return content.getvalue()


def _decode_fields(content: bytes) -> _Fields:
    return msgspec.json.decode(content, type=dict[str, Raw])


def _encode_fields(fields: Mapping[str, Raw | list[bytes]]) -> list[bytes]:
    items = [
        [encode_json(key), b":", *(value if isinstance(value, list) else [bytes(value)])]
        for key, value in fields.items()
    ]
    return _join_chunks(items, b"{", b"}")


def _join_chunks(items: Sequence[list[bytes]], opening: bytes, closing: bytes) -> list[bytes]:
    chunks = [chunk for item in items for chunk in (b",", *item)]
    return [opening, *chunks[1:], closing]
