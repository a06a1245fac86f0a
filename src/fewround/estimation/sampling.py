"""The weighted sample of a worker's rows that the summary and the local fits read.

The sample only selects the starting point of the rounds, so it never affects the certified answer.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.estimation.geometry import IndexArray
from fewround.kernels.columns import decode_column
from fewround.kernels.selection import concatenate_batches, find_nonzero_rows, select_rows
from fewround.model.design import Design, EncodedBatch
from fewround.model.families import get_family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column, RowSource

MAXIMUM_SAMPLE_BYTES = 160 * 2**20
# Rows with a claim are all kept while there are at most this many per sampled row without one.
_CLAIM_QUOTA = 2
_MEMO_KEY = "estimation.sample"


class Sampling(Struct, frozen=True, kw_only=True):
    interval: int  # one in this many rows is kept, and its weight is multiplied by as much
    minimum_row_count: int
    leaf_count: int  # rows are assigned at random to this many sub-blocks


@dataclass(frozen=True, slots=True)
class Leaf:
    """The sampled rows of the smallest sub-block."""

    batch: EncodedBatch  # its weights are already multiplied by `intervals`
    intervals: FloatArray  # the number of rows that each sampled row stands for


@dataclass(frozen=True, slots=True)
class Sample:
    sampling: Sampling
    leaves: list[Leaf | None]  # None for a leaf without rows


def get_stored_sample(source: RowSource, sampling: Sampling) -> Sample | None:
    sample: Sample | None = source.memo.get(_MEMO_KEY)
    return sample if sample is not None and sample.sampling == sampling else None


def discard_sample(source: RowSource) -> None:
    source.memo.pop(_MEMO_KEY, None)


def compute_minimum_interval(design: Design, row_count: int) -> int:
    """Return the smallest interval at which a sample of `row_count` rows fits in memory."""
    row_bytes = 2 * len(design.factors) + 8 * (len(design.variables) + 4)
    return max(math.ceil(row_count * row_bytes / MAXIMUM_SAMPLE_BYTES), 1)


def draw_sample(
    design: Design, sampling: Sampling, source: RowSource, batches: Iterable[EncodedBatch]
) -> Sample:
    """Sample `batches`, which are the rows of `source`, and store the result in its memo."""
    discard_sample(source)
    interval = min(sampling.interval, source.row_count // sampling.minimum_row_count)
    interval = max(interval, compute_minimum_interval(design, source.row_count))
    is_stratified = interval > 1 and get_family(design.specification).lower_boundary is not None
    claim_allowance = _CLAIM_QUOTA * source.row_count // interval
    generator = np.random.default_rng(source.row_count)
    parts, claim_intervals = [], []
    for batch in batches:
        indices, claim_interval = _draw_indices(batch.row_count, interval, generator), interval
        if is_stratified:
            claims, claim_interval = _draw_claims(batch, interval, claim_allowance, generator)
            claim_allowance -= len(claims)
            responses = decode_column(
                replace(batch.response, values=batch.response.values[indices])
            )
            indices = np.sort(np.concatenate([indices[responses == 0], claims]), kind="stable")
        parts.append(select_rows(batch, indices))
        claim_intervals.append(float(claim_interval))
    leaves: list[Leaf | None] = [None] * sampling.leaf_count
    if parts:
        intervals = np.repeat(claim_intervals, [part.row_count for part in parts])
        rows = concatenate_batches(parts)
        parts.clear()
        intervals[rows.response.values == 0] = interval
        labels = generator.integers(sampling.leaf_count, size=rows.row_count, dtype=np.uint8)
        leaves = [_create_leaf(rows, intervals, labels == leaf) for leaf in range(len(leaves))]
    source.memo[_MEMO_KEY] = sample = Sample(sampling, leaves)
    return sample


def _create_leaf(
    rows: EncodedBatch, intervals: FloatArray, is_member: NDArray[np.bool_]
) -> Leaf | None:
    indices = np.flatnonzero(is_member)
    if not len(indices):
        return None
    batch, intervals = select_rows(rows, indices), intervals[indices]
    weights = intervals if batch.weights is None else intervals * decode_column(batch.weights)
    return Leaf(replace(batch, weights=Column("float", weights)), intervals)


def _draw_indices(count: int, interval: int, generator: np.random.Generator) -> IndexArray:
    """Draw one index from each run of `interval`; a fixed stride could follow a period."""
    indices = np.arange(0, count, interval)
    indices += generator.integers(interval, size=len(indices), dtype=np.uint32)
    return indices if indices[-1] < count else indices[:-1]


def _draw_claims(
    batch: EncodedBatch, interval: int, allowance: int, generator: np.random.Generator
) -> tuple[IndexArray, int]:
    """Return the rows with a claim and their interval, which is 1 within `allowance`."""
    claims = find_nonzero_rows(batch.response)
    if len(claims) <= max(allowance, 0):
        return claims, 1
    claim_interval = math.ceil(len(claims) * interval / batch.row_count)
    return claims[_draw_indices(len(claims), claim_interval, generator)], claim_interval
