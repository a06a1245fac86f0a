"""Passes that keep results for segments of blocks, and read only the blocks that are in none.

See journal/segments.md.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from itertools import zip_longest
from typing import Any, Generic, Protocol, TypeVar, cast

from fewround.blocks.caches.block_results import BlockResults
from fewround.blocks.records import MINIMUM_SEGMENT_ROWS
from fewround.passes.contract import SegmentRequest, SegmentSelection, split_rows
from fewround.protocol.aggregate import Aggregate, Label, Result
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.datasets import RowRange
from fewround.protocol.messages import count_rows
from fewround.protocol.rows import RowSource

Entry = TypeVar("Entry")

# A block with more rows has several entries, which cores and holders compute in parallel.
ENTRY_ROW_COUNT = 2**22
# Smaller ranges are read together, and share an entry. If one leaves, the others are read again.
SMALL_ROW_COUNT = MINIMUM_SEGMENT_ROWS
_SHARED_ROW_COUNT = 2**16
_MEMBER_COUNT = 32  # the small ranges of an entry, and the entries of a subtotal
# An entry that exceeds both limits would cost about as much to load as its rows.
_MAXIMUM_ENTRY_BYTES_PER_RANGE = 2**18
_MAXIMUM_ENTRY_BYTES_PER_ROW = 4
MIXED = "mixed"  # the class of an entry with new blocks and others
_DECODING_COST = 8  # of a row, in merged rows of a pass
_MAXIMUM_MEMBER_BYTES = 2**21  # the members of a subtotal stay in memory until it is complete


_REUSED_RANGES = ContextVar[set[RowRange] | None]("_REUSED_RANGES", default=None)


def record_reused_ranges(ranges: Iterable[RowRange]) -> None:
    """State that the running `compute_entry` has cached sums for all of `ranges` but the claims."""
    if (reused := _REUSED_RANGES.get()) is not None:
        reused.update(ranges)


class BlockSource(RowSource, Protocol):
    """Rows that belong to blocks, with the store of their results."""

    @property
    def ranges(self) -> Sequence[RowRange]: ...

    @property
    def borrowed_block_ids(self) -> Sequence[str]: ...

    @property
    def new_block_ids(self) -> Sequence[str]:
        """They share no entry with other blocks, unless they share a packed segment."""

    def select_ranges(self, ranges: Sequence[RowRange], next_range: RowRange | None) -> RowSource:
        """`next_range` will be read afterwards, so it is worth prefetching."""

    def start_read(self) -> None:
        """Like `check_interrupt`, and start the timeout of a read from the store."""

    def open_results(self, purpose: bytes, key: bytes) -> BlockResults: ...


@dataclass(slots=True)
class ReadRows:
    """The rows without a usable entry, except for old ones of which only the claims were summed."""

    block_ids: set[Label] = field(default_factory=set)
    row_count: int = 0


class BlockRequest(SegmentRequest[Result], Generic[Result, Entry], frozen=True):
    """A pass that computes an entry for each segment of row ranges, and combines the entries."""

    @property
    def is_stored(self) -> bool:
        return True

    @property
    def shares_entries(self) -> bool:
        """Whether an entry may cover several ranges, which requires `merge_entries`."""
        return False

    def get_entry_type(self) -> type[Entry]:
        raise NotImplementedError

    def get_key(self) -> Any:
        """Return all that an entry depends on, apart from the rows and the code."""
        raise NotImplementedError

    def get_purpose(self) -> Any:
        """Of the requests with the same purpose, only the latest have entries worth keeping."""
        return self.get_key()

    def create_unprepared_reply(self) -> Aggregate | None:
        """Return the reply of a worker that has not prepared its entries, or None to read rows."""
        return None

    def complete_reply(self, reply: Aggregate, source: BlockSource) -> Aggregate:
        """Add to the `reply` of `combine_entries` what no entry stores."""
        return reply

    def compute_entry(self, source: RowSource) -> tuple[Entry, bool]:
        """Return the entry of `source`, and whether it may be stored."""
        raise NotImplementedError

    def merge_entries(self, entries: Sequence[Entry]) -> Entry | None:
        """Return the entry of the rows of storable `entries`, or None if it cannot be stored."""
        raise NotImplementedError

    def combine_entries(
        self, entries: Iterable[tuple[str, Hashable, Entry]], read: ReadRows
    ) -> Aggregate:
        """Each of `entries` follows its first block's id and its class, and is read-only.

        The class is whether the blocks are new, or `MIXED`.

        `read` is complete once they are exhausted.
        """
        raise NotImplementedError


def split_ranges(ranges: Iterable[RowRange]) -> Iterator[RowRange]:
    """Yield ranges that no entry divides."""
    for block_id, start, stop in ranges:
        while start < stop:
            end = min(start - start % ENTRY_ROW_COUNT + ENTRY_ROW_COUNT, stop)
            yield block_id, start, end
            start = end


def is_worth_a_pass(selection: SegmentSelection) -> bool:
    """Return whether a pass over the whole segment costs less than decoding the selected rows."""
    return _DECODING_COST * selection.row_count > selection.segment.merged_row_count


def run_block_request(request: BlockRequest[Any, Any], all_rows: RowSource) -> Aggregate:
    source = cast(BlockSource, all_rows)
    source.start_read()
    results = source.open_results(*map(encode_value, (request.get_purpose(), request.get_key())))
    if not results.is_prepared and (reply := request.create_unprepared_reply()):
        return reply
    run = _BlockRun(request, source, results)
    return request.complete_reply(request.combine_entries(run.iterate_entries(), run.read), source)


class _BlockRun:
    """Loads the stored segments within a task, computes the others, and saves subtotals."""

    def __init__(
        self, request: BlockRequest[Any, Any], source: BlockSource, results: BlockResults
    ) -> None:
        self.read = ReadRows()
        self._request, self._source, self._results = request, source, results
        # A borrowed block leaves again, and would invalidate a segment that it shared.
        self._borrowed_ids = set(source.borrowed_block_ids)
        self._members: defaultdict[Hashable, list[tuple[Sequence[RowRange], Any]]]
        self._members = defaultdict(list)  # of the next subtotal of each level and class

    def iterate_entries(self) -> Iterator[tuple[str, Hashable, Any]]:
        request, source = self._request, self._source
        decode_entry = create_decoder(request.get_entry_type()).decode
        ranges = list(split_ranges(source.ranges))
        new_ids = set(source.new_block_ids)
        classes: dict[RowRange, Hashable] = {rows: rows[0] in new_ids for rows in ranges}
        for segment, block_class in self._results.take_segments(classes):
            entry = decode_entry(segment.content)
            self._add_member(
                segment.level, block_class, segment.ranges, entry, len(segment.content)
            )
            yield segment.ranges[0][0], block_class, entry
            source.start_read()
        groups = self._group_ranges(classes)
        for group, next_group in zip_longest(groups, groups[1:]):
            source.start_read()
            rows = source.select_ranges(group, next_group[0] if next_group else None)
            token = _REUSED_RANGES.set(reused := set[RowRange]())
            try:
                entry, is_storable = request.compute_entry(rows)
            finally:
                _REUSED_RANGES.reset(token)
            new = {item for item in group if item[0] in new_ids}  # without one, any may be restated
            read = set(group) - (reused - new) if new else set(group)
            self.read.block_ids.update(item[0] for item in read)
            self.read.row_count += count_rows(read)
            limit = max(
                _MAXIMUM_ENTRY_BYTES_PER_RANGE * len(group),
                _MAXIMUM_ENTRY_BYTES_PER_ROW * rows.row_count,
            )
            block_class = classes[group[0]] if len({classes[x] for x in group}) == 1 else MIXED
            if is_storable and len(content := encode_value(entry)) <= limit:
                self._results.save_segment(0, group, content)
                if block_class is not MIXED:
                    self._add_member(0, block_class, group, entry, len(content))
            yield group[0][0], block_class, entry

    def _locate_blocks(self, ranges: list[RowRange]) -> dict[str, int]:
        """Return, by block id, the index of a packed segment that has rows of `ranges`."""
        if not ranges or self._request.get_segment_hints() is None:
            return {}
        rows = self._source.select_ranges(ranges, None)
        selections, _ = split_rows(rows, self._request.can_use_segment)
        return {rows[0]: index for index, item in enumerate(selections) for rows in item.ranges}

    def _group_ranges(self, classes: dict[RowRange, Hashable]) -> list[list[RowRange]]:
        """The rows of one packed segment share an entry, since a pass reads all of them.

        That includes new blocks, which a segment has together with others after late claims.
        """
        groups: list[list[RowRange]] = []
        open_groups: dict[Hashable, list[RowRange]] = {}
        segment_indices = self._locate_blocks(list(classes))
        for rows, block_class in classes.items():
            index = segment_indices.get(rows[0])
            is_large = index is None and rows[2] - rows[1] >= SMALL_ROW_COUNT
            if is_large or not self._request.shares_entries:
                groups.append([rows])
                continue
            key = index is None and block_class, rows[0] in self._borrowed_ids, index
            if not (group := open_groups.setdefault(key, [])):
                groups.append(group)
            group.append(rows)
            if index is not None:
                continue
            if len(group) == _MEMBER_COUNT or count_rows(group) >= _SHARED_ROW_COUNT:
                del open_groups[key]
        return groups

    def _add_member(
        self,
        level: int,
        block_class: Hashable,
        ranges: Sequence[RowRange],
        entry: Any,
        byte_count: int,
    ) -> None:
        is_excluded = byte_count > _MAXIMUM_MEMBER_BYTES or ranges[0][0] in self._borrowed_ids
        if is_excluded or not self._request.shares_entries:
            return
        members = self._members[level, block_class]
        members.append((ranges, entry))
        if len(members) == _MEMBER_COUNT:
            del self._members[level, block_class]
            if (subtotal := self._request.merge_entries([x for _, x in members])) is not None:
                ranges = [rows for member_ranges, _ in members for rows in member_ranges]
                self._results.save_segment(level + 1, ranges, content := encode_value(subtotal))
                self._add_member(level + 1, block_class, ranges, subtotal, len(content))
