"""Hashes of a sample of a frame's claims, which show whether a fit had another frame's rows."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from scipy.special import bdtrc, betaincinv

from fewround.columns.hashing import hash_rows
from fewround.columns.operations import get_values
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.notebook.frame_rows import FramePart
from fewround.programs.review.row_queries import create_call
from fewround.protocol.hash_samples import Hashes
from fewround.protocol.results import ClaimSample
from fewround.protocol.rows import Batch

_SAMPLE_SIZE = 512  # distinct hashes
_MAXIMUM_REPEAT_COUNT = 3  # of a hash in a sample
_CONFIDENCE = 0.99  # of the upper bound on a share
_SIGNIFICANCE = 1e-4


def sample_claims(design: Design, parts: Iterable[FramePart]) -> ClaimSample:
    hashes, counts = np.unique(_hash_claims([design], parts)[0], return_counts=True)
    repeats = np.minimum(counts[:_SAMPLE_SIZE], _MAXIMUM_REPEAT_COUNT)
    return ClaimSample(int(counts.sum()), np.repeat(hashes[:_SAMPLE_SIZE], repeats).tolist())


def has_leaked_claims(
    designs: Sequence[Design],
    samples: Sequence[ClaimSample],
    selection: Roles,
    parts: Iterable[FramePart],
    excluded_row_count: int,
) -> bool:
    """Return whether the second fit had significantly more of the selected claims than the first.

    `excluded_row_count` rows of the first fit's frame were not fitted, and may be claims too. If
    the first fit's matches may be due to chance, the second's surplus of claims counts against it.
    """
    roles = copy_column_types(replace(designs[0].roles, where=selection.where), selection)
    designs = [
        replace(designs[0], roles=roles),
        replace(designs[1], roles=replace(designs[1].roles, where=None)),
    ]
    (first, second), (first_hashes, second_hashes) = samples, _hash_claims(designs, parts)
    if first.row_count == second.row_count and _match_sample(second_hashes, second.hashes)[0].all():
        return False  # both had these claims; an edited column changes the first fit's hashes
    known, row_counts = _match_sample(first_hashes, first.hashes)
    share = 1.0
    if len(known):
        share = float(max(np.mean(known > 0), np.average(known > 0, weights=row_counts)))
        share = _bound_share(share * len(known), len(known))
    surplus = second.row_count - first.row_count - excluded_row_count
    if surplus > 0 and not _exceeds_share(first_hashes, first.hashes, 0.0):
        claim_count = len(second_hashes)
        shared_count = claim_count - surplus
        share = min(share, _bound_share(shared_count, claim_count)) if shared_count > 0 else 0.0
    return _exceeds_share(second_hashes, second.hashes, share)


def _exceeds_share(hashes: Hashes, sample: Sequence[int], share: float) -> bool:
    """Return whether the sampled fit had significantly more than `share` of the rows of `hashes`.

    Different claims can have equal values. So only hashes that `sample` has once count as matches,
    and Good and Turing's estimate gives the share of those that is due to chance.
    """
    _, single_count, pair_count, *_ = np.bincount(np.unique_counts(sample).counts, minlength=3)
    pair_share = _bound_share(pair_count, single_count + pair_count)
    probability = share + (1 - share) * 2 * pair_share / (1 + pair_share)
    miss_count, match_count, *_ = np.bincount(_match_sample(hashes, sample)[0], minlength=2)
    return bool(bdtrc(match_count - 1, match_count + miss_count, probability) < _SIGNIFICANCE)


def _match_sample(
    hashes: Hashes, sample: Sequence[int]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """For each distinct hash in the range of `sample`, return its counts there and in `hashes`."""
    if len(set(sample)) == _SAMPLE_SIZE:
        hashes = hashes[hashes <= sample[-1]]
    distinct, row_counts = np.unique(hashes, return_counts=True)
    known = np.array(sample, np.uint64)
    return known.searchsorted(distinct, "right") - known.searchsorted(distinct), row_counts


def _bound_share(count: float, total: int) -> float:
    """Return Clopper and Pearson's upper bound."""
    return float(betaincinv(count + 1, total - count, _CONFIDENCE)) if count < total else 1.0


def _hash_claims(designs: Sequence[Design], parts: Iterable[FramePart]) -> Hashes:
    """Return 32-bit hashes of each design's columns, in the rows that are claims of all designs."""
    plans = [
        ColumnPlan(x.roles, [y.expression for y in x.factors] + [y.expression for y in x.variables])
        for x in designs
    ]
    names, chunks = sorted({name for plan in plans for name in plan.names}), []
    for part in parts:
        for batch in part.iterate_batches(names, False):
            is_claim = np.all([_mark_claims(batch, plan) for plan in plans], axis=0)
            columns = (
                {k: v for k, v in batch.columns.items() if k in x.value_names} for x in plans
            )
            chunks.append([hash_rows(x, batch.row_count, 0)[is_claim] for x in columns])
    return np.hstack(chunks) & np.uint64(2**32 - 1)


def _mark_claims(batch: Batch, plan: ColumnPlan) -> NDArray[np.bool_]:
    assert plan.roles.response is not None
    selection = Selection(batch, ColumnPlan(plan.roles, ()))
    is_claim = np.zeros(batch.row_count, bool)
    is_positive = create_call("greater", plan.roles.response.expression, 0)
    condition = Input("", create_call("fillna", is_positive, False))
    if selection.row_count and (column := selection.evaluate_input(condition)):
        indices = slice(None) if selection.row_indices is None else selection.row_indices
        is_claim[indices] = get_values(column) != 0
    return is_claim
