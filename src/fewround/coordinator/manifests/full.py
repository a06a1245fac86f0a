"""The full form of a result, which lists every block and each contribution's.

These functions visit all blocks, so they run in a thread. They work in batches, because one call
of a C function holds the interpreter lock throughout. The same input always gives the same bytes.
"""

import io
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import islice
from typing import Any

import msgspec
import numpy as np
import zstandard
from msgspec import Raw, Struct
from numpy.typing import NDArray

from fewround.coordinator.manifests.assignments import Assignment, assign_slots, pack_ids
from fewround.protocol.block_table import Block
from fewround.protocol.datasets import Snapshot
from fewround.protocol.results import Coverage, ManifestBlock, encode_json

_BATCH_SIZE = 2**14
_Fields = dict[str, Any]  # a JSON object whose values are `Raw`, or lists of encoded chunks


class _CompressedChunk(bytes):
    """A part of the list of blocks, which would otherwise be in memory twice."""


class _Entry(Struct):
    contributions: list[Coverage] = []


def expand_result(stored: bytes, snapshot: Snapshot, assignments: Sequence[Assignment]) -> bytes:
    """`assignments` has one item for each exchange of `stored` that lists contributions."""
    document = _decode_fields(stored)
    manifest = _decode_fields(document["manifest"])
    listed = msgspec.json.decode(manifest.pop("blocks", b"[]"), type=list[ManifestBlock])
    del manifest["snapshot_digest"], manifest["snapshot_block_count"]
    named_ids = {block.id for block in listed}
    named_ids.update(rows[0] for assignment in assignments for _, rows in assignment.tails)
    blocks = _BlockList(snapshot, assignments[-1], named_ids)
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


def insert_blocks(stored: bytes, snapshot: Snapshot) -> bytes:
    """Return a result of a release before 0.4.0, whose stored form lacks only `blocks`."""
    document = _decode_fields(stored)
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
    chunks = [
        [_encode_blocks(batch, workers[start : start + len(batch)])]
        for start, batch in _iterate_batches(snapshot)
    ]
    document["manifest"] = _encode_fields(manifest | {"blocks": _join_chunks(chunks, b"[", b"]")})
    return _concatenate_chunks(_encode_fields(document))


class _BlockList:
    """A snapshot's blocks in the order of a manifest, with their workers in `last`."""

    def __init__(self, snapshot: Snapshot, last: Assignment, named_ids: set[str]) -> None:
        self._indices: dict[str, int] = {}  # of `named_ids`
        tail_workers = defaultdict(list)
        for number, rows in sorted(last.tails, key=lambda tail: tail[1]):
            tail_workers[rows[0]].append(last.slots[number][0])
        slot_workers = [(worker,) for worker, _ in last.slots]
        chunks, ids, row_counts = [], [], []
        for start, batch in _iterate_batches(snapshot):
            ids.append(pack_ids(block.id for block in batch))
            row_counts.append(np.array([block.row_count for block in batch]))
            workers: list[tuple[str, ...]] = [
                slot_workers[number] for number in last.find_slot_numbers(ids[-1]).tolist()
            ]
            for index, block in enumerate(batch):
                if not block.row_count:
                    workers[index] = ()
                elif block.id in named_ids:
                    self._indices[block.id] = start + index
                    workers[index] = (*dict.fromkeys([*workers[index], *tail_workers[block.id]]),)
            chunks.append([_encode_blocks(batch, workers)])
        self.chunks = _join_chunks(chunks, b"[", b"]")
        self._ids = ids
        self._has_rows = np.concatenate(row_counts) > 0

    def expand_reads(self, entry: _Fields, listed: Sequence[ManifestBlock]) -> None:
        if "read_blocks" in entry:
            read = msgspec.json.decode(entry["read_blocks"], type=list[int])
            entry["read_blocks"] = [encode_json([self._indices[listed[x].id] for x in read])]
        elif "read_row_count" in entry:
            entry["read_blocks"] = [encode_json(np.flatnonzero(self._has_rows))]

    def expand_contributions(self, entry: _Fields, assignment: Assignment) -> None:
        numbers = np.concatenate([assignment.find_slot_numbers(ids) for ids in self._ids])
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


def _iterate_batches(snapshot: Snapshot) -> Iterator[tuple[int, list[Block]]]:
    blocks = snapshot.iterate_blocks()
    for start in range(0, snapshot.block_count, _BATCH_SIZE):
        yield start, list(islice(blocks, _BATCH_SIZE))


def _encode_blocks(blocks: Sequence[Block], workers: Sequence[tuple[str, ...]]) -> bytes:
    """Return the items of a JSON array."""
    pairs = zip(blocks, workers, strict=True)
    content = encode_json([ManifestBlock(x.id, x.path, x.row_count, names) for x, names in pairs])
    return _CompressedChunk(zstandard.compress(content[1:-1], 1))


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
