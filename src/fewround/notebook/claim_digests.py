"""Digests that show whether two frames have the same claims. See `results.shared_claims`."""

from collections.abc import Iterable

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.columns.operations import get_values
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.notebook.frame_rows import Frame, FramePart
from fewround.programs.review.row_queries import create_call
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch


def compute_claim_digests(
    roles: Roles, frame: Frame, parts: Iterable[FramePart]
) -> dict[str, tuple[str, str]]:
    """Return `Manifest.claim_digests`. They depend neither on `roles.where` nor on row order."""
    plan = ColumnPlan(copy_column_types(Roles(response=roles.response), roles), ())
    batches = (batch for part in parts for batch in part.iterate_batches(plan.names, False))
    claim_indices = np.flatnonzero(np.concatenate([_mark_claims(x, plan) for x in batches]))
    return {
        name: (_hash_positive_values(values), _hash_positive_values(values[claim_indices]))
        for name, values in frame.iterate_numeric_columns()
    }


def _hash_positive_values(values: FloatArray) -> str:
    is_positive = values > 0
    total = (values.view(np.uint64) * is_positive).sum()
    return xxhash.xxh3_64_hexdigest(total.tobytes(), int(np.count_nonzero(is_positive)))


def _mark_claims(batch: Batch, plan: ColumnPlan) -> NDArray[np.bool_]:
    """Mark every row if the response cannot be evaluated without the model's `where`."""
    assert plan.roles.response is not None
    is_positive = create_call("greater", plan.roles.response.expression, 0)
    condition = Input("", create_call("fillna", is_positive, False))
    is_claim = np.ones(batch.row_count, bool)
    if column := Selection(batch, plan).evaluate_input(condition):
        is_claim[:] = get_values(column) != 0
    return is_claim
