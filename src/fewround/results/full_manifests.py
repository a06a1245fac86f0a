"""The full form of a result, which lists every block and each contribution's.

A client builds it, and so does the leader for other HTTP clients. The functions work in batches,
because one call of a C function holds the interpreter lock throughout. The same input always gives
the same bytes.
"""

import io
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, islice
from typing import Any

import msgspec
import zstandard
from msgspec import Raw, Struct

from fewround.protocol.manifest_parts import (
    BLOCK_END,
    BlockAssignment,
    BlockList,
    Expansion,
    Slot,
    assign_slots,
)
from fewround.protocol.results import Coverage, encode_json

_Fields = dict[str, Any]  # a JSON object whose values are `Raw`, or iterables of encoded chunks


class _Entry(Struct):
    contributions: list[Coverage] = []


def expand_result(compact: bytes, expansion: Expansion, blocks: BlockList) -> bytes:
    document = _decode_fields(compact)
    manifest = _decode_fields(document["manifest"])
    manifest.pop("blocks", None)
    del manifest["snapshot_digest"], manifest["snapshot_block_count"]
    assignments = list(map(_DecodedAssignment, expansion.assignments))
    remaining = map(assignments.__getitem__, expansion.assignment_indices)
    last = assignments[expansion.assignment_indices[-1]]
    for key in ("exchanges", "rounds"):
        entries: list[_Fields] = msgspec.json.decode(manifest[key], type=list[dict[str, Raw]])
        for entry in entries:
            if "read_blocks" in entry:
                read = msgspec.json.decode(entry["read_blocks"], type=list[int])
                entry["read_blocks"] = [encode_json([expansion.listed_indices[x] for x in read])]
            elif "read_row_count" in entry:
                entry["read_blocks"] = [encode_json(last.list_blocks_with_rows())]
            if "contributions" in entry:
                entry["contributions"] = next(remaining).expand_coverage(entry["contributions"])
        manifest[key] = _join_chunks(map(_encode_fields, entries), b"[", b"]")
    return _encode_document(document, manifest, blocks, last.list_block_ends())


def insert_blocks(saved: bytes, blocks: BlockList, block_count: int) -> bytes:
    """Return a result of a release before 0.4.0, whose saved form lacks only `blocks`."""
    document = _decode_fields(saved)
    manifest = _decode_fields(document["manifest"])
    entries = msgspec.json.decode(manifest["rounds"], type=list[Raw]) or msgspec.json.decode(
        manifest["exchanges"], type=list[Raw]
    )
    workers: list[tuple[str, ...]] = [()] * block_count
    for coverage in msgspec.json.decode(entries[-1], type=_Entry).contributions:
        worker = (coverage.worker,)
        for index in coverage.blocks:
            workers[index] = worker
        for index, _, _ in coverage.ranges:
            if coverage.worker not in workers[index]:
                workers[index] += worker
    return _encode_document(document, manifest, blocks, map(_encode_block_end, workers))


class _DecodedAssignment:
    def __init__(self, assignment: BlockAssignment) -> None:
        self._slots, self._tails = assignment.slots, assignment.tails
        self._numbers = array("I", zstandard.decompress(assignment.slot_numbers))
        self._whole = [array("I") for _ in range(len(self._slots) + 1)]  # by slot number
        appends, split = [x.append for x in self._whole], {tail[0] for tail in self._tails}
        for index, number in enumerate(self._numbers):
            if index not in split:
                appends[number](index)

    def list_blocks_with_rows(self) -> list[int]:
        slot_count = len(self._slots)
        return [index for index, number in enumerate(self._numbers) if number < slot_count]

    def list_block_ends(self) -> list[bytes]:
        """Return the end of each block's JSON object, which has its workers."""
        ends = [*(_encode_block_end([worker]) for worker, _ in self._slots), BLOCK_END]
        ends = list(map(ends.__getitem__, self._numbers))
        workers: dict[int, list[str]] = {}  # of the split blocks
        for index, _, _, number in self._tails:
            first = self._slots[self._numbers[index]][0]
            workers.setdefault(index, [first]).append(self._slots[number][0])
        for index, names in workers.items():
            ends[index] = _encode_block_end(list(dict.fromkeys(names)))
        return ends

    def expand_coverage(self, compact: Raw) -> Iterator[bytes]:
        """Return the chunks of the full form of an exchange's contributions."""
        ranges: defaultdict[int, list[tuple[int, int, int]]] = defaultdict(list)  # by slot number
        previous_index = None
        for index, start, stop, number in self._tails:
            if index != previous_index:
                ranges[self._numbers[index]].append((previous_index := index, 0, start))
            ranges[number].append((index, start, stop))
        numbers = {slot: number for number, slot in enumerate(self._slots)}
        contributions = msgspec.json.decode(compact, type=list[Coverage])
        slots = assign_slots([(item.worker, item.row_count or 0) for item in contributions])

        def encode_coverage(item: Coverage, slot: Slot) -> list[bytes]:
            number = numbers.get(slot, -1)  # a new slot may have no rows
            whole = self._whole[number].tolist() if number >= 0 else []
            coverage = Coverage(item.worker, item.token, whole, ranges[number], item.seconds)
            return [encode_json(coverage)]

        return _join_chunks(map(encode_coverage, contributions, slots), b"[", b"]")


def _encode_block_end(workers: Sequence[str]) -> bytes:
    return b',"workers":%b}' % encode_json(workers)


def _encode_document(
    document: _Fields, manifest: _Fields, blocks: BlockList, block_ends: Iterable[bytes]
) -> bytes:
    remaining = iter(block_ends)

    def encode_chunk(chunk: bytes) -> list[bytes]:
        prefixes = zstandard.decompress(chunk)[1:].split(BLOCK_END)[:-1]
        pairs = zip(prefixes, islice(remaining, len(prefixes)), strict=True)
        return [b"".join(chain.from_iterable(pairs))]

    manifest["blocks"] = _join_chunks(map(encode_chunk, blocks.chunks), b"[", b"]")
    document["manifest"] = _encode_fields(manifest)
    content = io.BytesIO()  # with a list of chunks, the document would be in memory twice
    content.writelines(_encode_fields(document))
    return content.getvalue()


def _decode_fields(content: bytes) -> _Fields:
    return msgspec.json.decode(content, type=dict[str, Raw])


def _encode_fields(fields: Mapping[str, Raw | Iterable[bytes]]) -> Iterator[bytes]:
    items = (
        chain([encode_json(key), b":"], [bytes(value)] if isinstance(value, Raw) else value)
        for key, value in fields.items()
    )
    return _join_chunks(items, b"{", b"}")


def _join_chunks(
    items: Iterable[Iterable[bytes]], opening: bytes, closing: bytes
) -> Iterator[bytes]:
    yield opening
    for index, item in enumerate(items):
        yield from chain([b","] if index else (), item)
    yield closing
