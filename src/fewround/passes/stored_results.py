"""Passes that keep a result for each block, and read only the blocks that have none."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, Generic, Protocol, TypeVar, cast

from fewround.protocol.aggregate import Aggregate, Label, Result
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.datasets import RowRange
from fewround.protocol.exchange import Request
from fewround.protocol.rows import RowSource
from fewround.storage.block_results import BlockResults

Entry = TypeVar("Entry")

# A block with more rows has several entries, which cores and holders compute in parallel.
ENTRY_ROW_COUNT = 2**22
# An entry that exceeds both limits would cost about as much to load as its rows.
_MAXIMUM_SMALL_ENTRY_BYTES = 2**18
_MAXIMUM_ENTRY_BYTES_PER_ROW = 4


class BlockSource(RowSource, Protocol):
    """Rows that belong to blocks, with the store of their results."""

    @property
    def ranges(self) -> Sequence[RowRange]: ...

    def select_range(self, row_range: RowRange, next_range: RowRange | None) -> RowSource:
        """`next_range` will be read afterwards, so it is worth prefetching."""

    def start_read(self) -> None:
        """Like `check_interrupt`, and start the timeout of a read from the store."""

    def open_results(self, key: bytes) -> BlockResults: ...


@dataclass(slots=True)
class ReadRows:
    """The rows that had no usable entry."""

    block_ids: set[Label] = field(default_factory=set)
    row_count: int = 0


class BlockRequest(Request[Result], Generic[Result, Entry], frozen=True):
    """A pass that computes an entry for each row range, and combines the entries."""

    @property
    def is_stored(self) -> bool:
        return True

    def get_entry_type(self) -> type[Entry]:
        raise NotImplementedError

    def get_key(self) -> Any:
        """Return all that an entry depends on, apart from the rows and the code."""
        raise NotImplementedError

    def get_purpose(self) -> Any:
        """Of a job's requests with the same purpose, only the last has entries worth keeping."""
        return self.get_key()

    def compute_entry(self, source: RowSource) -> tuple[Entry, bool]:
        """Return the entry of `source`, and whether it may be stored."""
        raise NotImplementedError

    def combine_entries(self, entries: Iterable[tuple[str, Entry]], read: ReadRows) -> Aggregate:
        """`entries` come with their block ids. `read` is complete once they are exhausted."""
        raise NotImplementedError


def split_ranges(ranges: Iterable[RowRange]) -> Iterator[RowRange]:
    """Yield the range of each entry."""
    for block_id, start, stop in ranges:
        while start < stop:
            end = min(start - start % ENTRY_ROW_COUNT + ENTRY_ROW_COUNT, stop)
            yield block_id, start, end
            start = end


def run_block_request(request: BlockRequest[Any, Any], all_rows: RowSource) -> Aggregate:
    source, read = cast(BlockSource, all_rows), ReadRows()
    results = source.open_results(encode_value(request.get_key()))
    decode_entry = create_decoder(request.get_entry_type()).decode
    ranges = list(split_ranges(source.ranges))

    def iterate_entries() -> Iterator[tuple[str, Any]]:
        source.start_read()
        next_ranges = dict(pairwise(results.prefetch_entries(ranges)))
        for row_range in ranges:
            source.start_read()
            block_id, start, stop = row_range
            if (content := results.load_entry(row_range)) is not None:
                yield block_id, decode_entry(content)
                continue
            read.block_ids.add(block_id)
            read.row_count += stop - start
            rows = source.select_range(row_range, next_ranges.get(row_range))
            yield block_id, _create_entry(request, rows, results, row_range)

    return request.combine_entries(iterate_entries(), read)


def _create_entry(
    request: BlockRequest[Any, Any], rows: RowSource, results: BlockResults, row_range: RowRange
) -> Any:
    entry, is_storable = request.compute_entry(rows)
    limit = max(_MAXIMUM_SMALL_ENTRY_BYTES, _MAXIMUM_ENTRY_BYTES_PER_ROW * rows.row_count)
    if is_storable and len(content := encode_value(entry)) <= limit:
        results.save_entry(row_range, content)
    return entry
