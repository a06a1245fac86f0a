"""Terms whose factors are constant over long runs of rows, so that they need no table.

Such a term only shifts the constant's coefficient in a run. Its products with every effect are
those of the constant, so they are collected from the tables after each run.
"""

from collections.abc import Sequence, Set
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_values, select_rows
from fewround.jit import define_inline
from fewround.kernels.intrinsics import advance_pointer, get_pointer
from fewround.kernels.layout import KernelPlan, Layout
from fewround.kernels.predictor import INVALID_LEVEL_MESSAGE
from fewround.kernels.tile import CONSTANT_LANE, SCORE_LANE
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.model.design.design import (
    Design,
    EncodedBatch,
    RowOrder,
    Term,
    find_parameter_indices,
)
from fewround.protocol.aggregate import FloatArray

_NO_SHIFT, _NO_INDICES = np.zeros(1), np.zeros((1, 0), np.intp)


class SortedRuns(NamedTuple):
    """The runs of one batch, and the sums of all batches."""

    starts: NDArray[np.intp]  # ends with the batch's row count
    shifts: FloatArray  # of each run's predictor
    indices: NDArray[np.intp]  # by run and term: an index in `SortedTerms`' parameters, or -1
    # By copy of the tables and parameter: its products with the effects, then with the parameters.
    products: FloatArray
    collected: FloatArray  # by copy: the constant's products in all runs, and in the last one


def is_sorted_term(term: Term, sorted_factors: Set[int]) -> bool:
    indices = set(term.factor_indices)
    return term.variable_index is None and bool(indices) and indices <= sorted_factors


class SortedTerms:
    """`layout` has the other terms."""

    def __init__(
        self,
        design: Design,
        terms: Sequence[Term],
        layout: Layout,
        estimate: FloatArray,
        copy_count: int,
    ) -> None:
        self._design, self._terms, self._layout = design, terms, layout
        parameters = sorted({index for term in terms for index in term.parameter_indices} - {-1})
        self._parameters, self._estimate = np.array(parameters, np.intp), estimate
        effect_count = layout.effect_count if terms else 0
        self._products = np.zeros((copy_count, len(parameters), effect_count + len(parameters)))
        self._collected = np.zeros((copy_count, 2, effect_count))

    def describe_runs(self, batch: EncodedBatch, order: RowOrder | None) -> SortedRuns:
        if order is None or not self._terms or not batch.row_count:
            starts = np.array([0, batch.row_count], np.intp)
            return SortedRuns(starts, _NO_SHIFT, _NO_INDICES, self._products, self._collected)
        columns = {i: batch.factors[i] for term in self._terms for i in term.factor_indices}
        starts = np.concatenate(([0], order.run_starts, [batch.row_count]), dtype=np.intp)
        rows = starts[:-1]
        levels = {i: get_values(select_rows(x, rows)).astype(np.intp) for i, x in columns.items()}
        parameters = np.empty((len(rows), len(self._terms)), np.intp)
        for position, term in enumerate(self._terms):
            cells = [levels[index] for index in term.factor_indices]
            try:
                parameters[:, position] = find_parameter_indices(self._design, term, cells)
            except IndexError:
                raise ValueError(INVALID_LEVEL_MESSAGE) from None
        indices = np.where(parameters < 0, -1, np.searchsorted(self._parameters, parameters))
        shifts = np.append(self._estimate, 0.0)[parameters].sum(axis=1)
        return SortedRuns(starts, shifts, indices, self._products, self._collected)

    def complete_sums(self, copy: int, gradient: FloatArray, hessian: FloatArray) -> None:
        """Add the entries of these terms to the sums of the other terms."""
        layout, parameters = self._layout, self._parameters
        if not len(parameters):
            return
        products = self._products[copy]
        rows, size = products[:, layout.effect_indices], layout.parameter_count
        mixed = np.transpose([np.bincount(layout.effect_parameters, row, size) for row in rows])
        gradient[parameters] += products[:, SCORE_LANE]
        hessian[:, parameters] += mixed
        hessian[parameters] += mixed.T
        hessian[np.ix_(parameters, parameters)] += products[:, layout.effect_count :]


@define_inline
def collect_run(plan: KernelPlan, tables: FloatArray, runs: SortedRuns, run: int) -> None:
    """Move the constant's products from `tables` to `runs`. Run -1 has the earlier batches."""
    effect_count, term_count = runs.collected.shape[2], runs.indices.shape[1]
    parameter_count, width = runs.products.shape[1], runs.products.shape[2]
    for copy in range(len(runs.collected) if term_count else 0):
        totals = advance_pointer(get_pointer(runs.collected), 2 * copy * effect_count)
        values = advance_pointer(totals, effect_count)
        source = advance_pointer(get_pointer(tables), copy * tables.shape[1])
        for effect in range(effect_count):
            index = _locate_product(plan, effect)
            values[effect], source[index] = source[index], 0.0
        for effect in range(effect_count):
            totals[effect] += values[effect]
        for term in range(term_count if run >= 0 else 0):
            if runs.indices[run, term] >= 0:
                row = copy * parameter_count + runs.indices[run, term]
                output = advance_pointer(get_pointer(runs.products), row * width)
                for effect in range(effect_count):
                    output[effect] += values[effect]
                for other in range(term_count):
                    if runs.indices[run, other] >= 0:
                        output[effect_count + runs.indices[run, other]] += values[CONSTANT_LANE]


@define_inline
def restore_tables(plan: KernelPlan, tables: FloatArray, runs: SortedRuns) -> None:
    """Return to `tables` all that `collect_run` has removed."""
    for copy in range(len(runs.collected)):
        for effect in range(runs.collected.shape[2]):
            tables[copy, _locate_product(plan, effect)] += runs.collected[copy, 0, effect]
            runs.collected[copy, 0, effect] = 0.0


@define_inline
def _locate_product(plan: KernelPlan, effect: int) -> int:
    """Return the index in the tables of the constant's product with a lane or with a cell."""
    lane_count = plan.lane_count
    row = effect * lane_count if effect < lane_count else lane_count**2 + effect * LANE_COUNT
    return row + CONSTANT_LANE
