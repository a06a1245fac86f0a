"""The weighted sample of a worker's rows that the summary and the local fits read.

The sample only selects the starting point of the rounds, so it never affects the certified answer.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import ClassVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.columns.operations import RowIndices, get_values, mark_other_rows
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.kernels.selection import concatenate_batches, select_rows
from fewround.model.design import Design, EncodedBatch
from fewround.model.families import Family, get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.rare_levels import RareRowFinder
from fewround.protocol.aggregate import FloatArray, Result
from fewround.protocol.rows import Column

MAXIMUM_SAMPLE_BYTES = 160 * 2**20
# Claims are all kept up to this pooled count and share, because a rare level has few of them.
_POOLED_CLAIM_COUNT = 2_000_000
_CLAIM_SHARE = 0.1
# A task also keeps this many claims per sampled row, for files in which the claims are adjacent.
_CLAIM_QUOTA = 2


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
    leaves: list[Subsample | None]  # None for a leaf without rows


class SampleRequest(DesignRequest[Result], frozen=True):
    """A pass with a final step on a sample of its rows, which is drawn once for a job."""

    sampling: Sampling
    # False skips `accumulate`, so that no row is read if the sample is cached.
    reads_all_rows: ClassVar[bool] = True

    def add_sample(
        self, result: Result, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        """`check_interrupt` is to be called between steps that take as long as a batch."""
        raise NotImplementedError


def compute_minimum_interval(design: Design, sampling: Sampling, row_count: int) -> int:
    """Return the smallest interval at which a sample of `row_count` rows fits in memory."""
    row_bytes = 2 * len(design.factors) + 8 * (len(design.variables) + 4)
    row_count = min(row_count, sampling.pooled_row_count)
    return max(math.ceil(row_count * row_bytes / MAXIMUM_SAMPLE_BYTES), 1)


class Sampler:
    """Draws the sample of a task that has `row_count` rows before `where` selects any."""

    def __init__(self, design: Design, sampling: Sampling, row_count: int) -> None:
        minimum_interval = compute_minimum_interval(design, sampling, row_count)
        interval = min(sampling.interval, row_count // sampling.minimum_row_count)
        self.interval = max(interval, minimum_interval)
        # The share of a batch, and the count in the task, up to which all claims are kept.
        self.claim_share = min(
            _POOLED_CLAIM_COUNT / sampling.pooled_row_count, _CLAIM_SHARE, 1 / minimum_interval
        )
        self.claim_allowance = _CLAIM_QUOTA * row_count // self.interval
        self._family = get_family(design.specification)
        self._parts: list[list[Subsample]] = [[] for _ in range(sampling.leaf_count)]
        self._finder = RareRowFinder(design, self.interval)

    def add_batch(self, batch: EncodedBatch, seed: int) -> None:
        """`seed` must differ between batches, or periodic rows would all be sampled alike."""
        generator, interval = np.random.default_rng(seed), self.interval
        allowance = max(self.claim_allowance, int(self.claim_share * batch.row_count))
        is_claim = (
            np.zeros(batch.row_count, bool) if interval == 1 else _mark_claims(self._family, batch)
        )
        rare_rows = self._finder.find_rows(batch)
        strata = _draw_strata(is_claim, rare_rows, interval, allowance, generator)
        self.claim_allowance -= len(strata[-1].indices)
        _divide_strata(batch, strata, self._parts, generator)

    def create_sample(self) -> Sample:
        return Sample(list(map(_join_parts, self._parts)))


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
