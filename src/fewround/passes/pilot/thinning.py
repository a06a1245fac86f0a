"""Thinned rows: a share of a batch whose weighted score is an unbiased estimate of the exact one.

Cached rows are thinned to runs of adjacent rows, because gathering single rows costs as much as
the exact score. See journal/one-decode.md.
"""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.kernels.selection import select_rows, slice_rows
from fewround.model.design.deferred_columns import DeferredColumns
from fewround.model.design.design import EncodedBatch
from fewround.passes.pilot.drawn_rows import SEGMENT_COUNT
from fewround.passes.pilot.sampling import Sample, WeightedBatch
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

_RUN_COUNT = 4  # each in its own part of a batch
_PART_SEGMENT_COUNT = SEGMENT_COUNT // _RUN_COUNT
_WINDOW_COUNT, _WINDOW_ROW_COUNT = 32, 128
# Of the variance of the windows' means over that of independent rows. Chance rarely exceeds it.
_VARIANCE_RATIO_LIMIT = 3.0
# For the response, whose events are whole, and for exposures, offsets and weights, which cause a
# small part of the variance of a row's score.
_ROLE_RATIO_LIMIT = 10.0


class Runs(NamedTuple):
    weight: float  # the inverse of their share of the batch
    has_segment: NDArray[np.bool_]  # for each of `SEGMENT_COUNT`
    ranges: list[list[int]]  # the start and stop row of each


def draw_runs(row_count: int, share: float, seed: int) -> Runs:
    length = math.ceil(share * _PART_SEGMENT_COUNT)
    starts = np.array([[seed >> 8 * run & 255] for run in range(_RUN_COUNT)])
    has_segment = ((np.arange(_PART_SEGMENT_COUNT) - starts) % _PART_SEGMENT_COUNT < length).ravel()
    edges = np.flatnonzero(np.diff(has_segment, prepend=False, append=False))
    ranges = (-(-edges * row_count // SEGMENT_COUNT)).reshape(-1, 2).tolist()
    return Runs(_PART_SEGMENT_COUNT / length, has_segment, ranges)


def iterate_runs(
    batches: Iterable[tuple[int, EncodedBatch]], sample: Sample, share: float
) -> Iterator[WeightedBatch]:
    """Yield `share` of each batch, or all of it if its adjacent rows are similar.

    The last parts come from `sample`, and give each row that it keeps whole a total weight of 1.
    """
    run_weight = 0.0
    segment_weights: list[FloatArray] = []
    for seed, batch in batches:
        if _has_similar_rows(batch):
            segment_weights.append(np.ones(SEGMENT_COUNT))
            yield batch, 1.0
            continue
        run_weight, has_segment, ranges = draw_runs(batch.row_count, share, seed)
        segment_weights.append(np.where(has_segment, run_weight, 0.0))
        for start, stop in ranges:
            yield slice_rows(batch, start, stop - start), run_weight
    for subsample in filter(None, sample.subsamples if run_weight else ()):
        weights = gather_entries(np.concatenate(segment_weights), subsample.segments)
        for weight in (0.0, run_weight):
            indices = find_true_indices((subsample.intervals == 1) & (weights == weight))
            if len(indices):
                yield select_rows(subsample.batch, indices), 1 - weight


def _has_similar_rows(batch: EncodedBatch) -> bool:
    variables = batch.variables
    materialized = variables.materialized if isinstance(variables, DeferredColumns) else variables
    roles = filter(None, (batch.response, batch.exposure, batch.offset, batch.weights))
    return any(has_similar_neighbors(x, False) for x in (*batch.factors, *materialized)) or any(
        has_similar_neighbors(column, True) for column in roles
    )


def has_similar_neighbors(column: Column, is_role: bool) -> bool:
    """Return whether a run would be worth far fewer rows, as in sorted files and policy-months."""
    stride = len(column.values) // _WINDOW_COUNT
    if stride < 2 * _WINDOW_ROW_COUNT:
        return True
    rows = column.values[: stride * _WINDOW_COUNT].reshape(-1, stride)[:, :_WINDOW_ROW_COUNT]
    windows = np.subtract(rows, rows[0, 0], dtype=np.float64)  # exactly zero for a constant column
    sums = windows.sum(axis=1)
    centering = sums.sum() ** 2 / windows.size
    between = (sums @ sums / _WINDOW_ROW_COUNT - centering) / _WINDOW_COUNT
    variance = (np.vdot(windows, windows) - centering) / windows.size
    return bool(between > (_ROLE_RATIO_LIMIT if is_role else _VARIANCE_RATIO_LIMIT) * variance)
