"""The weighted sample of a worker's rows that the summary and the local fits read.

The sample only selects the starting point of the rounds, so it never affects the certified answer.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct

from fewround.estimation.geometry import IndexArray
from fewround.kernels.selection import concatenate_batches, find_nonzero_rows, select_rows
from fewround.model.columns import get_values
from fewround.model.design import Design, EncodedBatch
from fewround.model.families import Family, get_family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column, RowSource

MAXIMUM_SAMPLE_BYTES = 160 * 2**20
# Claims are all kept up to this pooled count and share, because a rare level has few of them.
_POOLED_CLAIM_COUNT = 2_000_000
_CLAIM_SHARE = 0.1
# A task also keeps this many claims per sampled row, for files in which the claims are adjacent.
_CLAIM_QUOTA = 2
_MEMO_KEY = "estimation.sample"


class Sampling(Struct, frozen=True, kw_only=True):
    interval: int  # one in this many rows is kept, and its weight is multiplied by as much
    pooled_row_count: int  # the selected rows of all workers
    minimum_row_count: int
    leaf_count: int  # rows are assigned at random to this many sub-blocks


@dataclass(frozen=True, slots=True)
class Leaf:
    """The sampled rows of the smallest sub-block."""

    batch: EncodedBatch  # in a `Sample`, its weights are already multiplied by `intervals`
    intervals: FloatArray  # the number of rows that each sampled row stands for


@dataclass(frozen=True, slots=True)
class Sample:
    sampling: Sampling
    leaves: list[Leaf | None]  # None for a leaf without rows


def get_stored_sample(source: RowSource, sampling: Sampling) -> Sample | None:
    sample: Sample | None = source.memo.get(_MEMO_KEY)
    return sample if sample is not None and sample.sampling == sampling else None


def store_sample(source: RowSource, sample: Sample) -> Sample:
    source.memo[_MEMO_KEY] = sample
    return sample


def discard_sample(source: RowSource) -> None:
    source.memo.pop(_MEMO_KEY, None)


def compute_minimum_interval(design: Design, sampling: Sampling, source: RowSource) -> int:
    """Return the smallest interval at which a sample of `source` fits in memory."""
    row_bytes = 2 * len(design.factors) + 8 * (len(design.variables) + 4)
    row_count = min(source.row_count, sampling.pooled_row_count)
    return max(math.ceil(row_count * row_bytes / MAXIMUM_SAMPLE_BYTES), 1)


def plan_task_sample(
    design: Design, sampling: Sampling, source: RowSource
) -> tuple[int, float, int]:
    """Return the interval for `source`, and the share and count of claims that it keeps whole."""
    minimum_interval = compute_minimum_interval(design, sampling, source)
    interval = min(sampling.interval, source.row_count // sampling.minimum_row_count)
    interval = max(interval, minimum_interval)
    claim_share = min(
        _POOLED_CLAIM_COUNT / sampling.pooled_row_count, _CLAIM_SHARE, 1 / minimum_interval
    )
    return interval, claim_share, _CLAIM_QUOTA * source.row_count // interval


def draw_sample(
    design: Design, sampling: Sampling, source: RowSource, batches: Iterable[EncodedBatch]
) -> Sample:
    """Sample `batches`, which are the rows of `source`, and store the result in its memo."""
    discard_sample(source)
    interval, claim_share, claim_allowance = plan_task_sample(design, sampling, source)
    family, generator = get_family(design.specification), np.random.default_rng(source.row_count)
    parts = []
    for batch in batches:
        if interval == 1 or family.lower_boundary is None:
            rows = select_rows(batch, _draw_indices(batch.row_count, interval, generator))
            parts.append(Leaf(rows, np.full(rows.row_count, float(interval))))
        else:
            allowance = max(claim_allowance, int(claim_share * batch.row_count))
            part, claim_count = _draw_strata(family, batch, interval, allowance, generator)
            parts.append(part)
            claim_allowance -= claim_count
    leaves = _divide_parts(parts, sampling.leaf_count, generator)
    return store_sample(source, Sample(sampling, leaves))


def _draw_indices(count: int, interval: int, generator: np.random.Generator) -> IndexArray:
    """Draw one index from each run of `interval`; a fixed stride could follow a period."""
    indices = np.arange(0, count, interval)
    indices += generator.integers(interval, size=len(indices), dtype=np.uint32)
    return indices if indices[-1] < count else indices[:-1]


def _draw_strata(
    family: Family,
    batch: EncodedBatch,
    interval: int,
    allowance: int,
    generator: np.random.Generator,
) -> tuple[Leaf, int]:
    """Sample the rows without a claim, and keep those with one if there are at most `allowance`.

    Where most binomial responses are not 0, the rows below 1 take the role of the claims. Return
    the rows in their order, in which memory is read fastest, and the number of claims among them.
    """
    claims, common_response, claim_interval = find_nonzero_rows(batch.response), 0.0, 1
    if family.upper_boundary is not None and 2 * len(claims) > batch.row_count:
        common_response = family.upper_boundary
        claims = np.flatnonzero(get_values(batch.response) != common_response)
    if len(claims) > allowance:
        claim_interval = math.ceil(len(claims) * interval / batch.row_count)
        claims = claims[_draw_indices(len(claims), claim_interval, generator)]
    indices = _draw_indices(batch.row_count, interval, generator)
    responses = get_values(replace(batch.response, values=batch.response.values[indices]))
    indices = np.concatenate([indices[responses == common_response], claims])
    rows = select_rows(batch, np.sort(indices, kind="stable"))
    is_common = get_values(rows.response) == common_response
    return Leaf(rows, np.where(is_common, float(interval), float(claim_interval))), len(claims)


def _divide_parts(
    parts: list[Leaf], leaf_count: int, generator: np.random.Generator
) -> list[Leaf | None]:
    """Assign the rows of `parts` to leaves at random. `parts` is emptied to free its memory."""
    leaves: list[Leaf | None] = [None] * leaf_count
    if not parts:
        return leaves
    rows = concatenate_batches([part.batch for part in parts])
    all_intervals = np.concatenate([part.intervals for part in parts])
    parts.clear()
    labels = generator.integers(leaf_count, size=rows.row_count, dtype=np.uint8)
    for label in range(leaf_count):
        indices = np.flatnonzero(labels == label)
        if len(indices):
            batch, intervals = select_rows(rows, indices), all_intervals[indices]
            weights = intervals * (get_values(batch.weights) if batch.weights else 1.0)
            leaves[label] = Leaf(replace(batch, weights=Column("float", weights)), intervals)
    return leaves
