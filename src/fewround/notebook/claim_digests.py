"""Digests that show whether two frames have the same claims. See `results.shared_claims`."""

import heapq
from collections.abc import Iterable, Iterator

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.columns.operations import get_values
from fewround.expressions.nodes import list_columns
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.notebook.frame_rows import Frame, FramePart
from fewround.programs.review.row_queries import create_call
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch

_MAXIMUM_SUBSET_COUNT = 8  # each adds a digest of every column to the result


def compute_claim_digests(
    roles: Roles, frame: Frame, parts: Iterable[FramePart]
) -> dict[str, tuple[str, ...]]:
    """Return `Manifest.claim_digests`. They depend neither on `roles.where` nor on row order.

    A frame with claim-free rows omits its constant columns, which identify no row.
    """
    plan = ColumnPlan(copy_column_types(Roles(response=roles.response), roles), ())
    batches = (batch for part in parts for batch in part.iterate_batches(plan.names, False))
    claim_indices = np.flatnonzero(np.concatenate([_mark_claims(x, plan) for x in batches]))
    digests: dict[str, tuple[str, ...]] = {}
    claim_columns: dict[str, FloatArray] = {}
    for name, values in frame.iterate_numeric_columns():
        digest = _hash_positive_values(values)
        if len(claim_indices) == frame.row_count:
            digests[name] = digest, digest
        elif values.min() != values.max():
            claim_columns[name] = values[claim_indices]
            digests[name] = digest, _hash_positive_values(claim_columns[name])
    outcomes = {name: x for name, x in claim_columns.items() if len(set(digests[name])) == 1}
    for repetitions in _iterate_selections(roles, outcomes):
        for name, values in claim_columns.items():
            digests[name] += (_hash_positive_values(values, repetitions),)
    return digests


def _iterate_selections(
    roles: Roles, outcomes: dict[str, FloatArray]
) -> Iterator[NDArray[np.uint64]]:
    """Yield how often each claim row occurs in a frame of paid claims, and of one row per claim.

    `outcomes` has the claim rows of each column that is positive in no other row.
    """
    masks = (values > 0 for values in outcomes.values())
    subsets = {mask.tobytes(): mask for mask in masks if mask.any() and not mask.all()}
    for mask in heapq.nlargest(_MAXIMUM_SUBSET_COUNT, subsets.values(), lambda x: int(x.sum())):
        yield mask.astype(np.uint64)
    assert roles.response is not None
    for name in sorted(outcomes.keys() & set(list_columns(roles.response.expression))):
        if ((counts := outcomes[name]) == counts.clip(0, 2**32).round()).all():
            yield counts.astype(np.uint64)


def _hash_positive_values(values: FloatArray, repetitions: NDArray[np.uint64] | None = None) -> str:
    counts = values > 0 if repetitions is None else (values > 0) * repetitions
    total = (values.view(np.uint64) * counts).sum()
    return xxhash.xxh3_64_hexdigest(total.tobytes(), int(counts.sum()))


def _mark_claims(batch: Batch, plan: ColumnPlan) -> NDArray[np.bool_]:
    """Mark every row if the response cannot be evaluated without the model's `where`."""
    assert plan.roles.response is not None
    is_positive = create_call("greater", plan.roles.response.expression, 0)
    condition = Input("", create_call("fillna", is_positive, False))
    is_claim = np.ones(batch.row_count, bool)
    if column := Selection(batch, plan).evaluate_input(condition):
        is_claim[:] = get_values(column) != 0
    return is_claim
