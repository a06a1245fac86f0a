"""The means of columns in each block, for a model's `mean_bounds`."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import get_float_values
from fewround.expressions.nodes import Expression, create_column, create_constant
from fewround.model.design.design import Design, Input, create_unscaled_variable
from fewround.model.design.encoding import Encoder, limit_batch_rows
from fewround.model.design.selection import MAXIMUM_MAGNITUDE
from fewround.passes.contract import ColumnRequest
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Batch


@dataclass(slots=True)
class ColumnSums:
    """The arrays have a row for each of `block_ids`, and a column for each of `mean_bounds`."""

    totals: FloatArray
    counts: FloatArray  # of the values that are not null
    # Each has a batch whose mean is beyond a bound. No other block's mean can be.
    candidate_ids: set[Label] = field(default_factory=set)


class ColumnMeansRequest(ColumnRequest[ColumnSums], frozen=True, dict=True):
    """Without `block_ids` it returns only `candidate_ids`, whose size suits any block count."""

    design: Design
    block_ids: tuple[str, ...] = ()

    @property
    def merges_blocks(self) -> bool:
        return False

    @cached_property
    def _bounds(self) -> dict[str, tuple[float, float]]:
        return self.design.specification.mean_bounds or {}

    def create_result(self) -> ColumnSums:
        totals, counts = np.zeros((2, len(self.block_ids), len(self._bounds)))
        return ColumnSums(totals, counts)

    def list_columns(self) -> Sequence[str]:
        return self._create_encoder().column_names

    @contextmanager
    def accumulate(self, result: ColumnSums, row_count: int) -> Iterator[Callable[[Batch], None]]:
        encoder = self._create_encoder()
        indices = {block_id: index for index, block_id in enumerate(self.block_ids)}
        lower, upper = np.transpose(list(self._bounds.values()))

        def add_batch(batch: Batch) -> None:
            if not (rows := encoder.encode_valid_batch(batch)).row_count:
                return
            sums = np.array([get_float_values(column).sum() for column in rows.variables])
            totals, counts = sums[::2], rows.row_count - sums[1::2]
            if self.block_ids:
                result.totals[indices[batch.block_id]] += totals
                result.counts[indices[batch.block_id]] += counts
            elif ((totals < lower * counts) | (totals > upper * counts)).any():
                result.candidate_ids.add(batch.block_id)

        yield limit_batch_rows(add_batch, encoder)

    def _create_encoder(self) -> Encoder:
        """Its variables are each column with zeros for nulls, and the indicator of those nulls."""
        variables = [
            create_unscaled_variable(Input(name, expression))
            for name in self._bounds
            for expression in (
                _limit_magnitude(Expression("fillna", (create_column(name), create_constant(0)))),
                Expression("isnull", (create_column(name),)),
            )
        ]
        return Encoder(replace(self.design, factors=(), variables=tuple(variables), terms=()))


def _limit_magnitude(value: Expression) -> Expression:
    """A model may read an infinite value through `cut` or `clip`. It must only break the bounds."""
    raised = Expression("maximum", (value, create_constant(-MAXIMUM_MAGNITUDE)))
    return Expression("minimum", (raised, create_constant(MAXIMUM_MAGNITUDE)))
