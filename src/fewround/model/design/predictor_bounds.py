"""Bounds on the linear predictor of every row, from the design alone.

Each row is in exactly one cell of each term, and each variable is within its range, so the
extremes of x'd over all rows are within the sums of the extremes of the terms. B-splines are
not negative and add up to at most 1, so a row is a convex combination of their columns' cells:
those columns count as one term, and the bound does not grow with the number of knots.
"""

from dataclasses import dataclass
from itertools import chain

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.model.design.design import Design, Term
from fewround.protocol.aggregate import FloatArray

IndexArray = NDArray[np.intp]

SMALL_SPLINE_MAXIMUM = 0.01  # a smaller B-spline column has a tighter bound by itself


@dataclass(frozen=True, slots=True)
class PredictorBounds:
    """The cells of all terms. A term's cells without a parameter are merged into its remainder."""

    cell_parameters: IndexArray  # -1 for a remainder
    cell_terms: IndexArray
    term_starts: IndexArray
    # The range of a cell's working column over the rows of that cell.
    cell_minima: FloatArray
    cell_maxima: FloatArray
    is_indicator: NDArray[np.bool_]  # the cell's term has no variable
    # The parameters that add 1 to every predictor; zero if the model has no indicator term.
    constant: FloatArray

    @property
    def has_constant(self) -> bool:
        return bool(self.constant.any())

    def gather_cells(self, parameters: FloatArray) -> FloatArray:
        """Return each cell's parameter, which is zero for a remainder."""
        return np.append(parameters, 0.0)[self.cell_parameters]

    def sum_terms(self, cell_values: FloatArray) -> FloatArray:
        """Return, for each cell, the sum of `cell_values` over the cells of its term."""
        return np.add.reduceat(cell_values, self.term_starts)[self.cell_terms]

    def sum_cells(self, column_sums: FloatArray) -> FloatArray:
        """Return the sum of z over the rows of each indicator cell, given X'z."""
        sums = self.gather_cells(column_sums)
        remainders = column_sums @ self.constant - self.sum_terms(sums)
        return np.where(self.cell_parameters < 0, remainders, sums) * self.is_indicator

    def center_cells(self, cell_values: FloatArray, cell_weights: FloatArray) -> FloatArray:
        """Subtract from each cell's value the weighted mean over its term."""
        totals = self.sum_terms(cell_weights)
        means = self.sum_terms(cell_weights * cell_values) / np.where(totals > 0, totals, 1.0)
        return cell_values - means

    def combine_cells(self, cell_shifts: FloatArray) -> FloatArray:
        """Return the parameters that add `cell_shifts` to the predictor in indicator cells."""
        shifts = cell_shifts * self.is_indicator
        remainder_shifts = shifts * (self.cell_parameters < 0)
        parameters = np.zeros(len(self.constant) + 1)
        parameters[self.cell_parameters] = shifts - self.sum_terms(remainder_shifts)
        return np.asarray(parameters[:-1] + self.constant * remainder_shifts.sum())

    def compute_cell_maxima(self, parameters: FloatArray) -> FloatArray:
        """Return the most that each cell adds to x'`parameters`."""
        values = self.gather_cells(parameters)
        return np.maximum(values * self.cell_minima, values * self.cell_maxima)

    def bound_above(self, parameters: FloatArray) -> float:
        """Return an upper bound on x'`parameters` over all rows."""
        maxima = np.maximum.reduceat(self.compute_cell_maxima(parameters), self.term_starts)
        return float(maxima.sum())

    def bound_magnitude(self, parameters: FloatArray) -> float:
        """Return an upper bound on |x'`parameters`| over all rows."""
        return max(self.bound_above(parameters), self.bound_above(-parameters))

    def compute_cell_magnitudes(self, parameters: FloatArray) -> FloatArray:
        """Return the largest magnitude that each cell adds to x'`parameters`."""
        extents = np.maximum(-self.cell_minima, self.cell_maxima)
        return np.asarray(np.abs(self.gather_cells(parameters)) * extents)

    def bound_norm(self, column_norms: FloatArray) -> float:
        """Return an upper bound on the norm of any row, given the norm of each unit vector."""
        magnitudes = self.compute_cell_magnitudes(column_norms)
        return float(np.maximum.reduceat(magnitudes, self.term_starts).sum())


def create_predictor_bounds(design: Design) -> PredictorBounds:
    terms, ranges = zip(*_merge_b_splines(design), strict=True)
    cells = [sorted(set(term.parameter_indices)) for term in terms]
    sizes = [len(parameters) for parameters in cells]
    cell_terms = np.repeat(np.arange(len(cells)), sizes)
    minima, maxima = np.transpose(ranges)
    is_indicator = np.array([term.variable_index is None for term in terms])
    constant = np.zeros(len(design.parameter_names))
    for term, parameters in zip(terms, cells, strict=True):
        if term.variable_index is None and parameters[0] >= 0:
            constant[parameters] = 1.0
            break
    return PredictorBounds(
        cell_parameters=np.fromiter(chain.from_iterable(cells), np.intp),
        cell_terms=cell_terms,
        term_starts=np.cumsum([0, *sizes[:-1]]),
        cell_minima=minima[cell_terms],
        cell_maxima=maxima[cell_terms],
        is_indicator=is_indicator[cell_terms],
        constant=constant,
    )


def _merge_b_splines(design: Design) -> list[tuple[Term, tuple[float, float]]]:
    """Return each term with its working range. A merged term has the cells of all its columns."""
    bases = {
        column: name
        for name, spline in design.splines.items()
        if spline.options.function == "bs" and spline.options.extrapolation == "clip"
        for column in spline.columns
    }
    merged: dict[object, tuple[Term, tuple[float, float]]] = {}
    for index, term in enumerate(design.terms):
        variable = None if term.variable_index is None else design.variables[term.variable_index]
        is_basis = variable and variable.expression in bases and variable.center == 0
        if variable and is_basis and variable.maximum > SMALL_SPLINE_MAXIMUM:
            key = bases[variable.expression], term.factor_indices, variable.scale
            earlier = merged[key][0].parameter_indices if key in merged else ()
            term = replace(term, parameter_indices=earlier + term.parameter_indices)
            merged[key] = term, (0.0, 1.0 / variable.scale)
        else:
            merged[index] = term, _get_working_range(design, term)
    return list(merged.values())


def _get_working_range(design: Design, term: Term) -> tuple[float, float]:
    if term.variable_index is None:
        return 1.0, 1.0
    variable = design.variables[term.variable_index]
    return (
        (variable.minimum - variable.center) / variable.scale,
        (variable.maximum - variable.center) / variable.scale,
    )
