"""Which row ranges form a segment, and which core packs it."""

from bisect import bisect_left
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import groupby, pairwise
from math import ceil

from fewround.blocks.records import BlockFile
from fewround.protocol.file_series import compute_series_key, count_months, group_series
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.schema import decode_schema
from fewround.worker.segments.records import Ranges, SegmentRecord

FileFinder = Callable[[str], Sequence[BlockFile]]  # returns the copies of a block

# Of a segment, so that it is one part. A longer series is not cut, since its rows merge.
TARGET_ROW_COUNT = 26_000_000
_MERGING_RATIO = 6  # so many rows of a series count as one toward that target
_REPLICA_RATIO = 0.6  # likewise, for the rows of a replica
# A replica's build of a few series, such as a night's, gives each of this size its own segment.
MINIMUM_SEPARATE_ROW_COUNT, MAXIMUM_SEPARATE_COUNT = 500_000, 32
_MAXIMUM_SOURCE_COUNT = 2**12
_MINIMUM_CORE_ROW_COUNT = 250_000
MAXIMUM_IMBALANCE = 1.25  # a core's rows, divided by an equal share
_MAXIMUM_MONTH_GAP = 3  # between successive periods, so that most policies have no renewal
_CUT_TOLERANCE = 1 / 10  # of a core's share, by which a cut moves to the end of a series


def list_series(ranges: Sequence[RowRange], find_files: FileFinder) -> list[tuple[Ranges, bool]]:
    """Return the ranges of each series in the order of time, and whether it has periods."""
    return [item for part in _divide_by_columns(ranges, find_files) for item in _list_series(part)]


def find_successive_periods(ranges: Sequence[RowRange], find_files: FileFinder) -> Ranges:
    """Return two files' ranges of one series whose periods are close, or none."""
    for series, has_periods in list_series(ranges, find_files):
        heads = [next(items) for _, items in groupby(series, lambda rows: rows[0]) if has_periods]
        files = [(rows, items[0]) for rows in heads if (items := find_files(rows[0]))]
        for (earlier, earlier_file), (later, later_file) in pairwise(files):
            gap = count_months(later_file.path) - count_months(earlier_file.path)
            if abs(gap) <= _MAXIMUM_MONTH_GAP:
                return earlier, later
    return ()


def _divide_by_columns(
    ranges: Sequence[RowRange], find_files: FileFinder
) -> list[list[tuple[RowRange, str]]]:
    """Return the ranges and paths of each set of files with equal columns, as in one segment."""
    parts: dict[Hashable, list[tuple[RowRange, str]]] = {}
    for rows in sorted(ranges, key=lambda rows: rows[1]):
        file = next(iter(find_files(rows[0])), None)
        key = file and (file.column_names, _list_types(file.schema))
        parts.setdefault(key, []).append((rows, file.path if file else ""))
    return sorted(parts.values(), key=lambda part: min(path for _, path in part))


@lru_cache(1024)
def _list_types(schema: bytes) -> Hashable:
    return tuple(
        (name, item.type.kind, item.stored_type) for name, item in decode_schema(schema).items()
    )


def _list_series(files: Sequence[tuple[RowRange, str]]) -> Iterator[tuple[Ranges, bool]]:
    for indices in group_series([path for _, path in files]):
        has_periods = bool(compute_series_key(files[indices[0]][1]))
        yield tuple(files[index][0] for index in indices), has_periods


def group_ranges(
    ranges: Sequence[RowRange], find_files: FileFinder, is_replica: bool = False
) -> list[Ranges]:
    """Return the sources of each segment.

    A pass is faster over larger segments. Those of a replica are smaller, since its series have
    different owners, and a takeover needs only one owner's.
    """
    parts = _divide_by_columns(ranges, find_files)
    return [group for part in parts for group in _join_series(_list_series(part), is_replica)]


def group_restated_ranges(
    ranges: Ranges, records: Sequence[SegmentRecord], find_files: FileFinder, includes_held: bool
) -> list[tuple[int, Ranges]]:
    """Return the core of each segment, with the new ranges that may restate its sources.

    Such a range is in one of its series, and has the size of a source whose file is gone, or with
    `includes_held` of any source.
    """
    packed = {rows for record in records for rows in record.sources}
    new, groups = [rows for rows in ranges if rows not in packed], []

    def get_series_key(rows: RowRange) -> str:
        return compute_series_key(files[0].path) if (files := find_files(rows[0])) else ""

    for record in sorted(records, key=lambda record: record.id, reverse=True) if new else ():
        sizes = {
            stop - start
            for (block_id, start, stop), digest in zip(record.sources, record.digests, strict=True)
            if digest and (includes_held or not find_files(block_id))
        }
        if sizes:
            keys = set(map(get_series_key, record.sources)) - {""}
            group = [x for x in new if x[2] - x[1] in sizes and get_series_key(x) in keys]
            if members := set(group):
                groups.append((record.core_index or 0, tuple(group)))
                new = [rows for rows in new if rows not in members]
    return groups


def _join_series(all_series: Iterable[tuple[Ranges, bool]], is_replica: bool) -> list[Ranges]:
    units: list[tuple[Ranges, float]] = []  # with their sizes
    for series, has_periods in all_series:
        step = _MAXIMUM_SOURCE_COUNT if has_periods else 1
        ratio = _REPLICA_RATIO if is_replica else _MERGING_RATIO if has_periods else 1
        for start in range(0, len(series), step):
            units.append((unit := series[start : start + step], count_rows(unit) / ratio))
    separate: list[Ranges] = []
    if is_replica and len(units) <= MAXIMUM_SEPARATE_COUNT:
        separate = [unit for unit, _ in units if count_rows(unit) >= MINIMUM_SEPARATE_ROW_COUNT]
        units = [item for item in units if count_rows(item[0]) < MINIMUM_SEPARATE_ROW_COUNT]
    total = sum(size for _, size in units)
    target_size = total / max(ceil(total / TARGET_ROW_COUNT), 1)
    groups: list[list[RowRange]] = []
    position = stop = 0.0
    for unit, size in units:
        if position + size / 2 > stop or len(groups[-1]) + len(unit) > _MAXIMUM_SOURCE_COUNT:
            groups.append([])
            stop = (round(position / target_size) + 1) * target_size
        groups[-1] += unit
        position += size
    return [*separate, *map(tuple, groups)]


def divide_among_cores(
    ranges: Sequence[RowRange], find_files: FileFinder, core_count: int
) -> list[Ranges]:
    """Return about equal parts, which cut few series and no row group."""
    total = count_rows(ranges)
    share = total / max(min(core_count, total // _MINIMUM_CORE_ROW_COUNT), 1)
    parts: list[list[RowRange]] = [[] for _ in range(core_count)]
    position = 0

    def find_core(middle: float) -> int:
        return min(int(middle / share), core_count - 1)

    for series, has_periods in list_series(ranges, find_files):
        for stripe in _cut_stripes(series, find_files, share) if has_periods else [series]:
            row_count = count_rows(stripe)
            core = find_core(position + row_count / 2)
            overlap = max(core * share - position, position + row_count - (core + 1) * share)
            is_whole = overlap <= _CUT_TOLERANCE * share
            for rows in stripe:
                is_large = not is_whole and rows[2] - rows[1] > _CUT_TOLERANCE * share
                for block_id, start, stop in (
                    _cut_row_groups(rows, find_files) if is_large else [rows]
                ):
                    part = parts[core if is_whole else find_core(position + (stop - start) / 2)]
                    position += stop - start
                    if part and part[-1][::2] == (block_id, start) and start > rows[1]:
                        start = part.pop()[1]
                    part.append((block_id, start, stop))
    return list(map(tuple, parts))


def _cut_stripes(series: Ranges, find_files: FileFinder, share: float) -> list[Ranges]:
    """Give each core the same fraction of each large file, since policies keep their order."""
    if count_rows(series) <= MAXIMUM_IMBALANCE * share:
        return [series]
    pieces = [list(_cut_row_groups(rows, find_files)) for rows in series]
    count = min(ceil(count_rows(series) / share), sum(map(len, pieces)) // len(series))
    stripes: list[list[RowRange]] = [[] for _ in range(count)]
    for (block_id, start, stop), groups in zip(series, pieces, strict=True):
        starts = [*(rows[1] for rows in groups), stop]
        targets = (start + (stop - start) * index / count for index in range(count + 1))
        cuts = (_find_nearest(starts, target) for target in targets)
        for stripe, (low, high) in zip(stripes, pairwise(cuts), strict=True):
            if low < high:
                stripe.append((block_id, low, high))
    return [tuple(stripe) for stripe in stripes if stripe]


def _find_nearest(values: Sequence[int], target: float) -> int:
    index = bisect_left(values, target)
    return min(values[max(index - 1, 0) : index + 1], key=lambda value: abs(value - target))


def _cut_row_groups(rows: RowRange, find_files: FileFinder) -> Iterator[RowRange]:
    block_id, start, stop = rows
    boundaries = files[0].segment_boundaries if (files := find_files(block_id)) else ()
    for low, high in pairwise((start, *(row for row in boundaries if start < row < stop), stop)):
        yield block_id, low, high
