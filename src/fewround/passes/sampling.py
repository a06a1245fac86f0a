"""The weighted sample of a worker's rows that the summary and the local fits read.

The sample only selects the starting point of the rounds, so it never affects the certified answer.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.columns.operations import get_values
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.kernels.selection import RowIndices, concatenate_batches, mark_other_rows, select_rows
from fewround.model.design import Design, EncodedBatch
from fewround.model.families import Family, get_family
from fewround.passes.rare_levels import RareRowFinder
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
class _Stratum:
    indices: RowIndices  # of the sampled rows in their batch
    interval: int


@dataclass(frozen=True, slots=True)
class Subsample:
    """The sampled rows of the smallest sub-block."""

    batch: EncodedBatch  # in a `Sample`, its weights are already multiplied by `intervals`
    intervals: FloatArray  # the number of rows that each sampled row stands for


@dataclass(frozen=True, slots=True)
class Sample:
    sampling: Sampling
    leaves: list[Subsample | None]  # None for a leaf without rows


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
    parts: list[list[Subsample]] = [[] for _ in range(sampling.leaf_count)]
    finder = RareRowFinder(design, interval)
    for batch in batches:
        allowance = max(claim_allowance, int(claim_share * batch.row_count))
        is_claim = _mark_claims(family, batch) if interval > 1 else np.zeros(batch.row_count, bool)
        strata = _draw_strata(is_claim, finder.find_rows(batch), interval, allowance, generator)
        claim_allowance -= len(strata[-1].indices)
        _divide_strata(batch, strata, parts, generator)
    return store_sample(source, Sample(sampling, list(map(_join_parts, parts))))


def _draw_indices(count: int, interval: int, generator: np.random.Generator) -> RowIndices:
    """Draw one index from each run of `interval`; a fixed stride could follow a period."""
    indices = np.arange(0, count, interval, dtype=np.uint32)
    indices += generator.integers(interval, size=len(indices), dtype=np.uint32)
    return indices if indices[-1] < count else indices[:-1]


def _mark_claims(family: Family, batch: EncodedBatch) -> NDArray[np.bool_]:
    """Where most binomial responses are not 0, the rows below 1 take the role of the claims."""
    if family.lower_boundary is None:
        return np.zeros(batch.row_count, np.bool_)
    is_claim = mark_other_rows(batch.response, 0)
    if family.upper_boundary is not None and 2 * np.count_nonzero(is_claim) > batch.row_count:
        return mark_other_rows(batch.response, family.upper_boundary)
    return is_claim


def _draw_strata(
    is_claim: NDArray[np.bool_],
    rare_rows: RowIndices,
    interval: int,
    allowance: int,
    generator: np.random.Generator,
) -> list[_Stratum]:
    """Return a sample of the common rows, `rare_rows`, and the other claims.

    The claims are sampled too if there are more than `allowance`. `is_claim` is overwritten.
    """
    is_claim[rare_rows] = False
    claims, claim_interval = find_true_indices(is_claim), 1
    if len(claims) > allowance:
        claim_interval = math.ceil(len(claims) * interval / len(is_claim))
        claims = claims[_draw_indices(len(claims), claim_interval, generator)]
    is_claim[rare_rows] = True
    indices = _draw_indices(len(is_claim), interval, generator)
    indices = gather_entries(indices, find_true_indices(~gather_entries(is_claim, indices)))
    return [_Stratum(indices, interval), _Stratum(rare_rows, 1), _Stratum(claims, claim_interval)]


def _divide_strata(
    batch: EncodedBatch,
    strata: list[_Stratum],
    parts: list[list[Subsample]],
    generator: np.random.Generator,
) -> None:
    """Assign the sampled rows to leaves at random, and append them to each leaf's `parts`."""
    indices = np.concatenate([stratum.indices for stratum in strata])
    stops = np.cumsum([len(stratum.indices) for stratum in strata])
    labels = generator.integers(len(parts), size=len(indices), dtype=np.uint8)
    for label, leaf_parts in enumerate(parts):
        positions = find_true_indices(labels == label)
        if len(positions):
            counts = np.diff([0, *positions.searchsorted(stops.astype(np.uint32))])
            intervals = np.repeat([float(stratum.interval) for stratum in strata], counts)
            rows = select_rows(batch, gather_entries(indices, positions))
            leaf_parts.append(Subsample(rows, intervals))


def _join_parts(parts: list[Subsample]) -> Subsample | None:
    """Return the weighted rows of `parts`, which is emptied to free its memory."""
    if not parts:
        return None
    batch = concatenate_batches([part.batch for part in parts])
    intervals = np.concatenate([part.intervals for part in parts])
    parts.clear()
    weights = intervals * get_values(batch.weights) if batch.weights else intervals
    return Subsample(replace(batch, weights=Column("float", weights)), intervals)
