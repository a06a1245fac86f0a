"""The weighted sample of a worker's rows that the summary and the local fits read.

The sample only selects the starting point of the rounds, so it never affects the certified answer.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct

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
    parts: list[list[Leaf]] = [[] for _ in range(sampling.leaf_count)]
    for batch in batches:
        indices = _draw_indices(batch.row_count, interval, generator)
        intervals = np.full(len(indices), float(interval))
        if is_stratified:
            indices, intervals, claim_count = _add_claims(
                batch, indices, interval, claim_allowance, generator
            )
            claim_allowance -= claim_count
        leaves = generator.integers(sampling.leaf_count, size=len(indices), dtype=np.uint8)
        for leaf, leaf_parts in enumerate(parts):
            positions = np.flatnonzero(leaves == leaf)
            if len(positions):
                leaf_parts.append(
                    Leaf(select_rows(batch, indices[positions]), intervals[positions])
                )
    sample = Sample(sampling, [_join_parts(parts.pop()) for _ in range(sampling.leaf_count)])
    source.memo[_MEMO_KEY] = sample
    return sample


def _join_parts(parts: list[Leaf]) -> Leaf | None:
    if not parts:
        return None
    batch = concatenate_batches([part.batch for part in parts])
    intervals = np.concatenate([part.intervals for part in parts])
    weights = intervals if batch.weights is None else intervals * decode_column(batch.weights)
    return Leaf(replace(batch, weights=Column("float", weights)), intervals)


def _draw_indices(count: int, interval: int, generator: np.random.Generator) -> IndexArray:
    """Draw one index from each run of `interval`; a fixed stride could follow a period."""
    indices = np.arange(0, count, interval)
    indices += generator.integers(interval, size=len(indices), dtype=np.uint32)
    return indices if indices[-1] < count else indices[:-1]


def _add_claims(
    batch: EncodedBatch,
    indices: IndexArray,
    interval: int,
    claim_allowance: int,
    generator: np.random.Generator,
) -> tuple[IndexArray, FloatArray, int]:
    """Replace the rows with a claim among `indices` by all such rows, or by a denser sample.

    Return the indices, the interval of each, and how many of them have a claim.
    """
    claims = find_nonzero_rows(batch.response)
    responses = decode_column(replace(batch.response, values=batch.response.values[indices]))
    others = indices[responses == 0]
    claim_interval = 1
    if len(claims) > max(claim_allowance, 0):
        claim_interval = math.ceil(len(claims) * interval / batch.row_count)
        claims = claims[_draw_indices(len(claims), claim_interval, generator)]
    intervals = np.repeat([float(interval), float(claim_interval)], [len(others), len(claims)])
    return np.concatenate([others, claims]), intervals, len(claims)
