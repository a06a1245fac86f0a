"""A task's sample of the rows that it has in segments. See journal/segment-pilot.md.

A segment's merged rows stand for all rows, as if none had a claim. So each sampled claim is added
twice: as it is, and without its claim at a negative weight. Their sum is an unbiased estimate.
"""

import math
from collections.abc import Callable, Sequence

from fewround.model.design.design import Design
from fewround.model.design.encoding import Encoder
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.contract import SegmentSelection
from fewround.passes.merged_rows import CountedBatch, has_sparse_input, iterate_encoded_rows
from fewround.passes.pilot.drawn_rows import compute_seed
from fewround.passes.pilot.sampling import (
    MINIMUM_SEGMENT_SHARE,
    Sample,
    Sampler,
    Sampling,
    compute_minimum_interval,
)
from fewround.passes.sparse_rows import (
    clear_sparse_columns,
    has_columns,
    list_role_names,
)
from fewround.protocol.aggregate import unpack_result
from fewround.segments.format import SPARSE_ROLES, Segment
from fewround.segments.sampling import (
    count_sparse_rows,
    round_interval,
    sample_rows,
    sample_sparse_rows,
)
from fewround.segments.statistics import Mask

_MAXIMUM_DRAWN_ROW_COUNT = 2**21  # before `where` selects any
_MINIMUM_SELECTED_ROW_COUNT = 2**11  # of those; the files give a sample of any `where`
# After an exact score, n drawn rows leave a variance of about 7 * parameters * events / n².
_CORRECTED_SAMPLE_FACTOR = 256


def can_sample_segment(design: Design, selection: SegmentSelection) -> bool:
    """A level of a sparse predictor might occur only in the copies without a claim."""
    segment = selection.segment
    return has_columns(segment, Encoder(design).column_names) and not has_sparse_input(
        segment, design
    )


def choose_segment_intervals(
    design: Design, sampling: Sampling, row_count: int, selected_count: int, event_count: float
) -> tuple[int, int]:
    """Return the sampling interval of all rows, and that of the events."""
    share = min(max(selected_count / sampling.segment_task_row_count, MINIMUM_SEGMENT_SHARE), 1.0)
    drawn_count = share * sampling.segment_row_count
    product = sampling.has_exact_score * len(design.parameter_names) * event_count
    interval = max(
        min(sampling.interval, row_count / sampling.minimum_row_count),
        selected_count / max(drawn_count, math.sqrt(_CORRECTED_SAMPLE_FACTOR * product)),
        row_count / _MAXIMUM_DRAWN_ROW_COUNT,
        compute_minimum_interval(design, sampling, row_count),
    )
    return round_interval(interval), round_interval(min(event_count / drawn_count, interval))


def draw_segment_sample(
    design: Design,
    sampling: Sampling,
    selections: Sequence[SegmentSelection],
    check_interrupt: Callable[[], None],
) -> Sample | None:
    """Return None if `where` selects too few rows. `can_sample_segment` must accept each one."""
    all_names = Encoder(design, checks_values=False).column_names
    names = [[x for x in all_names if x in item.segment.roles] for item in selections]
    row_count = sum(selection.row_count for selection in selections)
    request = SegmentLevelsRequest(design.specification, design.roles, ())  # usually cached
    totals = unpack_result(
        request.read_segments(selections, check_interrupt), request.create_result()
    )
    selected_count = totals.observation_count
    drawn_interval = row_count / _MAXIMUM_DRAWN_ROW_COUNT
    if drawn_interval > 1 and 0 < selected_count < _MINIMUM_SELECTED_ROW_COUNT * drawn_interval:
        return None
    sampler = Sampler(design, sampling, row_count)
    event_count: float = sum(map(count_sparse_rows, (item.segment for item in selections), names))
    event_count *= selected_count / sum(item.segment.row_count for item in selections)
    interval, event_interval = choose_segment_intervals(
        design, sampling, row_count, selected_count, event_count
    )

    def add_rows(rows: CountedBatch, are_events: bool = False) -> None:
        for batch, encoded, intervals in iterate_encoded_rows(design, [rows]):
            sampler.add_drawn_batch(encoded, compute_seed(batch), intervals, are_events)

    def add_separate_draws(segment: Segment, has_entry: Mask, names: Sequence[str]) -> None:
        """A draw is stratified, so the errors of its random halves would be opposite."""
        count = sampling.subsample_count
        for index in range(count):
            rows = sample_rows(segment, has_entry, count * interval, names, True, index)
            for _, encoded, intervals in iterate_encoded_rows(design, [rows] if rows else []):
                sampler.add_subsample_batch(encoded, intervals / count, index)

    for selection, column_names in zip(selections, names, strict=True):
        check_interrupt()
        segment, is_selected = selection.segment, selection.is_selected
        has_entry = segment.select_entries(is_selected)
        if sampling.has_exact_score:
            add_separate_draws(segment, has_entry, column_names)
        elif rows := sample_rows(segment, has_entry, interval, column_names):
            add_rows(rows)
        if list_role_names(segment, column_names, *SPARSE_ROLES) and (
            rows := sample_sparse_rows(segment, is_selected, event_interval, column_names)
        ):
            add_rows((clear_sparse_columns(segment, rows.batch), -rows.intervals))
            add_rows(rows, are_events=True)
    return Sample(sampler.create_sample().subsamples, selected_count, selected_count)
