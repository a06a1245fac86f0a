"""The inputs of a design as the arrays of a sample, under keys that other designs share."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.columns.operations import RowIndices, get_values, select_rows
from fewround.expressions.nodes import ONE, Expression
from fewround.model.design.column_types import list_column_types
from fewround.model.design.deferred_columns import DeferredColumns
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.selection import create_selection_roles, restrict_column_types
from fewround.passes.shared_cache import compute_key
from fewround.protocol.rows import Column

ROLE_NAMES = ("response", "exposure", "offset", "weights")

Gather = Callable[[EncodedBatch, RowIndices], NDArray[Any]]


class SampledInputs:
    """The keys do not depend on the names, the order or the reference levels of terms."""

    def __init__(self, design: Design) -> None:
        roles = design.roles
        self.selection_key = compute_key(restrict_column_types(create_selection_roles(roles)))

        def compute_input_key(value: Any, expression: Expression) -> bytes:
            return compute_key(self.selection_key, value, list_column_types(roles, expression))

        self.factor_keys = [
            compute_input_key(replace(factor, name="", reference_index=0), factor.expression)
            for factor in design.factors
        ]
        self._role_names = ["response", *(x for x in ROLE_NAMES[1:] if getattr(roles, x))]
        items = [*design.variables, *(getattr(roles, name) for name in self._role_names)]
        keys = [
            compute_input_key(x, x) for x in (item.expression if item else ONE for item in items)
        ]
        self.variable_keys = keys[: len(design.variables)]
        self.response_key = keys[len(design.variables)]
        gathers: list[Gather] = [
            partial(_gather_levels, index, np.min_scalar_type(len(factor.levels)))
            for index, factor in enumerate(design.factors)
        ]
        gathers += [partial(_gather_variable, index) for index in range(len(design.variables))]
        gathers += [partial(_gather_role, name) for name in self._role_names]
        self.gathers = list(zip(self.factor_keys + keys, gathers, strict=True))

    def create_batch(self, arrays: Sequence[NDArray[Any]]) -> EncodedBatch:
        """`arrays` has the values of each of `gathers`."""
        factor_count, role_start = len(self.factor_keys), len(arrays) - len(self._role_names)
        roles = dict(zip(self._role_names, arrays[role_start:], strict=True))
        return EncodedBatch(
            len(arrays[0]),
            tuple(Column("integer", values) for values in arrays[:factor_count]),
            tuple(Column("float", values) for values in arrays[factor_count:role_start]),
            Column("float", roles["response"]),
            *(Column("float", roles[name]) if name in roles else None for name in ROLE_NAMES[1:]),
        )


def _gather_levels(
    index: int, dtype: np.dtype[Any], batch: EncodedBatch, indices: RowIndices
) -> NDArray[Any]:
    return get_values(select_rows(batch.factors[index], indices)).astype(dtype, copy=False)


def _gather_variable(index: int, batch: EncodedBatch, indices: RowIndices) -> NDArray[Any]:
    variables = batch.variables
    if isinstance(variables, DeferredColumns):
        select = partial(select_rows, row_indices=indices)
        return get_values(variables.compute_column(index, select))
    return get_values(select_rows(variables[index], indices))


def _gather_role(name: str, batch: EncodedBatch, indices: RowIndices) -> NDArray[Any]:
    return get_values(select_rows(getattr(batch, name), indices))
