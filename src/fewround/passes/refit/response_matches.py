"""Counts the rows in which a ratio of two units turns an earlier response into the present one."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.expressions.nodes import Expression
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch

_ROUNDING = 0.005  # relative; a stored rate may have been rounded


@dataclass(slots=True)
class ResponseMatches:
    counts: FloatArray  # by the indices of the numerator and the divisor in `units`
    claim_row_count: int = 0


class ResponseMatchRequest(ColumnRequest[ResponseMatches], frozen=True):
    """An input that a batch cannot give matches none of its rows."""

    roles: Roles
    earlier_response: Input
    units: tuple[Expression, ...]

    def create_result(self) -> ResponseMatches:
        return ResponseMatches(np.zeros((len(self.units), len(self.units))))

    def list_columns(self) -> list[str]:
        return self._create_plan().names

    def _create_plan(self) -> ColumnPlan:
        return ColumnPlan(self.roles, [self.earlier_response.expression, *self.units])

    @contextmanager
    def accumulate(
        self, result: ResponseMatches, row_count: int
    ) -> Iterator[Callable[[Batch], None]]:
        assert self.roles.response
        plan = self._create_plan()
        inputs = [self.roles.response, self.earlier_response, *(Input("", x) for x in self.units)]

        def add_batch(batch: Batch) -> None:
            if not (selection := Selection(batch, plan)).row_count:
                return
            responses, *others = (
                get_float_values(column) if column else np.full(selection.row_count, np.nan)
                for column in map(selection.evaluate_number, inputs)
            )
            indices = np.flatnonzero(responses)
            earlier, *units = (values[indices] for values in others)
            result.claim_row_count += len(indices)
            totals = responses[indices] * np.array(units)
            for counts, numerator in zip(result.counts, units, strict=True):
                counts += (abs(earlier * numerator - totals) < _ROUNDING * abs(totals)).sum(axis=1)

        yield add_batch
