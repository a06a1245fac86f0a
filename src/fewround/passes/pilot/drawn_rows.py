"""The random choice of a batch's sampled rows, which depends on no predictor."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.columns.operations import RowIndices, mark_other_rows
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import Family
from fewround.protocol.rows import Batch
from fewround.segments.sampling import draw_indices

SEGMENT_COUNT = 256  # equal parts of a batch, of which `thinning` forms its runs


class DrawnRows(NamedTuple):
    """Rows of one batch, ordered by their subsamples."""

    indices: RowIndices
    subsample_starts: tuple[int, ...]  # positions in `indices`, and then its length
    event_starts: tuple[int, ...]  # of each subsample's drawn events, which are its last rows
    intervals: NDArray[Any]  # each row's inverse sampling probability
    segments: NDArray[np.uint8]  # the one of `SEGMENT_COUNT` that has each row


class AddedRows(NamedTuple):
    """Rows that a sample must include with an interval of 1."""

    rows: DrawnRows  # those that are not yet in the sample
    positions: RowIndices  # in the sample, of the others; their `intervals` become 1


def compute_seed(batch: Batch) -> int:
    return xxhash.xxh3_128_intdigest(f"{batch.block_id} {batch.start} {batch.row_count}".encode())


def count_events(batch: EncodedBatch, family: Family) -> int:
    return int(np.count_nonzero(mark_events(family, batch)))


def draw_rows(
    batch: EncodedBatch,
    family: Family,
    interval: int,
    event_interval: int,
    subsample_count: int,
    seed: int,
) -> DrawnRows:
    """Draw one in `event_interval` events, and one in `interval` other rows."""
    generator = np.random.default_rng(seed)
    indices = draw_indices(batch.row_count, interval, generator)
    events = indices[:0]
    if interval > 1:
        is_event = mark_events(family, batch)
        indices = gather_entries(indices, find_true_indices(~gather_entries(is_event, indices)))
        events = find_true_indices(is_event)
    if event_interval > 1:
        events = events[draw_indices(len(events), event_interval, generator)]
    intervals = np.array([interval, event_interval], np.min_scalar_type(interval))
    intervals = intervals.repeat([len(indices), len(events)])
    indices = np.concatenate([indices, events])
    return assign_subsamples(
        indices, intervals, subsample_count, batch.row_count, seed, len(events)
    )


def add_whole_rows(
    batch: EncodedBatch, drawn: DrawnRows, row_sets: Sequence[RowIndices], seed: int
) -> AddedRows:
    is_whole = np.zeros(batch.row_count, np.bool_)
    for indices in row_sets:
        is_whole[indices] = True
    positions = find_true_indices(gather_entries(is_whole, drawn.indices))
    is_whole[drawn.indices[positions]] = False
    indices, subsample_count = find_true_indices(is_whole), len(drawn.subsample_starts) - 1
    intervals = np.ones(len(indices), np.uint8)
    return AddedRows(
        assign_subsamples(indices, intervals, subsample_count, batch.row_count, seed), positions
    )


def mark_events(family: Family, batch: EncodedBatch) -> NDArray[np.bool_]:
    """If most binomial responses are not 0, the events are the rows with a response below 1."""
    if family.lower_boundary is None:
        return np.zeros(batch.row_count, np.bool_)
    is_event = mark_other_rows(batch.response, 0)
    if family.upper_boundary is not None and 2 * np.count_nonzero(is_event) > batch.row_count:
        return mark_other_rows(batch.response, family.upper_boundary)
    return is_event


def assign_subsamples(
    indices: RowIndices,
    intervals: NDArray[Any],
    subsample_count: int,
    row_count: int,
    seed: int,
    event_count: int = 0,
) -> DrawnRows:
    """The last `event_count` of `indices` are events."""
    generator = np.random.default_rng(np.random.SeedSequence(seed, spawn_key=[len(indices)]))
    labels = generator.integers(subsample_count, size=len(indices), dtype=np.uint8)
    positions = [find_true_indices(labels == label) for label in range(subsample_count)]
    order = np.concatenate(positions)
    indices = gather_entries(indices, order)
    segments = (indices * np.uint64(SEGMENT_COUNT) // np.uint64(row_count)).astype(np.uint8)
    starts = np.cumsum([0, *map(len, positions)])
    other_counts = [x.searchsorted(np.uint32(len(indices) - event_count)) for x in positions]
    return DrawnRows(
        indices,
        tuple(starts.tolist()),
        tuple((starts[:-1] + other_counts).tolist()),
        gather_entries(intervals, order),
        segments,
    )
