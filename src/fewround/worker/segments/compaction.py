"""Which packed rows are worth packing again, so that a night's cost follows its change."""

from collections.abc import Hashable, Sequence, Set

import numpy as np

from fewround.protocol.messages import RowRange, count_rows
from fewround.worker.segments.groups import (
    MAXIMUM_IMBALANCE,
    MAXIMUM_SEPARATE_COUNT,
    MINIMUM_SEPARATE_ROW_COUNT,
    TARGET_ROW_COUNT,
    FileFinder,
    list_series,
)
from fewround.worker.segments.records import (
    MINIMUM_ROWS_PER_MERGED_ROW,
    Choice,
    Ranges,
    SegmentRecord,
)

_MAXIMUM_COST_RATIO = 1.5  # the merged rows that a pass visits, divided by those that it needs
_MAXIMUM_SMALL_COUNT = 8  # for each core, of the segments that are much smaller than the target
_SMALL_SHARE = 1 / 8
_JOIN_BYTES_PER_SLOT = 100  # of a builder's limit, so that its table holds all slots of a stage


def list_fragmented_ranges(
    choices: Sequence[Choice], find_files: FileFinder, core_count: int, is_replica: bool
) -> Ranges:
    """Return the selected sources of wasteful or small segments, and of scattered series."""
    selected = [choice.ranges for choice in choices]
    row_counts = list(map(count_rows, selected))
    indices = {rows: index for index, ranges in enumerate(selected) for rows in ranges}
    share = sum(row_counts) / core_count
    fragmented: set[RowRange] = set()
    small = [
        item for item in selected if count_rows(item) < _SMALL_SHARE * min(TARGET_ROW_COUNT, share)
    ]
    if is_replica and len(small) <= 2 * MAXIMUM_SEPARATE_COUNT:  # see `group_ranges`
        small = [item for item in small if count_rows(item) < MINIMUM_SEPARATE_ROW_COUNT]
    if len(small) > _MAXIMUM_SMALL_COUNT * core_count:
        fragmented.update(*small)
    for choice, ranges, row_count in zip(choices, selected, row_counts, strict=True):
        if count_rows(choice.record.sources) > _MAXIMUM_COST_RATIO * row_count:
            fragmented.update(ranges)
    for series, has_periods in list_series(list(indices), find_files):
        if not has_periods or count_rows(series) > MAXIMUM_IMBALANCE * share:
            continue
        by_index: dict[int, list[RowRange]] = {}
        for rows in series:
            by_index.setdefault(indices[rows], []).append(rows)
        # In one segment, the series would have about as many merged rows as its largest part.
        costs = [
            choices[index].record.merged_row_count * count_rows(ranges) / row_counts[index]
            for index, ranges in by_index.items()
        ]
        if sum(costs) > _MAXIMUM_COST_RATIO * max(costs) or not fragmented.isdisjoint(series):
            fragmented.update(series)
    return tuple(rows for rows in indices if rows in fragmented)


def divide_join(
    choices: Sequence[Choice], find_files: FileFinder, memory_bytes: int
) -> list[Choice]:
    """Return `choices` in stages of whole series, whose slots a builder can merge in its memory."""
    shares = {rows: item.record.merged_share for item in choices for rows in item.ranges}
    stages: list[set[RowRange]] = []
    free_count = 0.0
    for series, _ in list_series(list(shares), find_files):
        slot_count = sum(shares[rows] * (rows[2] - rows[1]) for rows in series)
        if slot_count > free_count:
            stages.append(set())
            free_count = memory_bytes / _JOIN_BYTES_PER_SLOT
        stages[-1].update(series)
        free_count -= slot_count
    return [
        Choice(record, is_in_stage)
        for stage in stages
        for record, is_selected in choices
        if (is_in_stage := is_selected & np.array([x in stage for x in record.sources])).any()
    ]


def list_superseded_ids(records: Sequence[SegmentRecord], find_files: FileFinder) -> list[str]:
    """Return the segments whose held rows are all in later ones with the same columns.

    A task might still prefer such a segment to its join, and would then read both.
    """
    later_ranges, segment_ids = dict[Hashable, set[RowRange]](), []
    for record in sorted(records, key=lambda record: record.id, reverse=True):
        later = later_ranges.setdefault(frozenset(record.roles.items()), set())
        is_covered = all(rows in later or not find_files(rows[0]) for rows in record.sources)
        if is_covered and not later.isdisjoint(record.sources):
            segment_ids.append(record.id)
        else:
            later.update(record.sources)
    return segment_ids


def list_serving_ids(records: Sequence[SegmentRecord], block_ids: Set[str]) -> set[str]:
    """Return the latest segments of each set of columns that are worth a pass for `block_ids`."""
    later_ranges, segment_ids = dict[Hashable, set[RowRange]](), set[str]()
    for record in sorted(records, key=lambda record: record.id, reverse=True):
        later = later_ranges.setdefault(frozenset(record.roles.items()), set())
        ranges = [rows for rows in record.sources if rows[0] in block_ids and rows not in later]
        if count_rows(ranges) >= MINIMUM_ROWS_PER_MERGED_ROW * record.merged_row_count:
            segment_ids.add(record.id)
            later.update(ranges)
    return segment_ids
