"""The pass for the gradient of log|H + S| in the parameters, which the Laplace approximation needs.

It is Σ w' (x'C x) x over the rows x, for the inverse C of H + S and the derivative w' of a row's
information in its predictor.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import get_float_values, get_values
from fewround.kernels.level_sums import Levels
from fewround.kernels.lowering import BatchLowerer, Lowering
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.variances import add_variance_products
from fewround.model.design.design import Design, EncodedBatch, Term, find_parameter_indices
from fewround.passes.contract import DesignRequest
from fewround.passes.inference.dense_derivatives import evaluate_rows
from fewround.protocol.aggregate import FloatArray

_CHUNK_ROW_COUNT = 1000  # not a power of 2, whose columns would share the cache's sets
_DIFFERENCE_STEP = 1e-4  # of the predictor


@dataclass(slots=True)
class DeterminantGradient:
    gradient: FloatArray
    overflow_count: int = 0  # if it is positive, `gradient` is incomplete

    def add_sum(self, gradient: FloatArray) -> None:
        if np.isfinite(gradient).all():
            self.gradient += gradient
        else:
            self.overflow_count += 1


class DeterminantGradientRequest(DesignRequest[DeterminantGradient], frozen=True):
    estimate: FloatArray
    inverse: FloatArray  # C

    @property
    def is_divisible(self) -> bool:
        return True

    def create_result(self) -> DeterminantGradient:
        return DeterminantGradient(np.zeros(len(self.estimate)))

    @contextmanager
    def accumulate(
        self, result: DeterminantGradient, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        lowerer = BatchLowerer(self.design)
        forms: dict[Lowering | None, tuple[VarianceWeighting, FloatArray]] = {
            None: (VarianceWeighting(self.design, self.inverse), self.estimate)
        }

        def add_batch(batch: EncodedBatch) -> None:
            for lowering, part in lowerer.iterate_parts(batch):
                if lowering and lowering not in forms:
                    transform = lowering.transform
                    inverse = transform @ self.inverse @ transform.T
                    design = lowering.convert_design(self.design)
                    forms[lowering] = VarianceWeighting(design, inverse), transform @ self.estimate
                weighting, estimate = forms[lowering]
                with np.errstate(all="ignore"):
                    predictors = compute_predictor(weighting.design, estimate, part)
                    gradient = weighting.sum_rows(part, predictors)
                    result.add_sum(gradient @ lowering.transform if lowering else gradient)

        yield add_batch


class VarianceWeighting:
    """Sums rows, each times the derivative of its information and the variance of its predictor."""

    def __init__(self, design: Design, inverse: FloatArray) -> None:
        """`inverse` has a column for each parameter, and may have further rows for wide levels."""
        self.design = design
        self._dense_terms = [term for term in design.terms if not term.factor_indices]
        self._dense_indices = [term.parameter_indices[0] for term in self._dense_terms]
        # The cells without a parameter have a row and a column of zeros, after the parameters.
        self._size = size = inverse.shape[1]
        self._inverse = np.insert(np.pad(inverse, ((0, 0), (0, 1))), size, 0.0, axis=0)
        self._border = 2 * self._inverse.take(self._dense_indices, axis=1)
        self._block = inverse[np.ix_(self._dense_indices, self._dense_indices)]

    def sum_rows(
        self,
        batch: EncodedBatch,
        predictors: FloatArray,
        wide_levels: Sequence[Levels] = (),
        variances: FloatArray | None = None,
    ) -> FloatArray:
        """Return a sum for each row of `inverse`. `wide_levels` index its further rows.

        `variances` has the part of each row's variance that is not in `inverse`.
        """
        design, size = self.design, self._size
        slopes = _differentiate_information(design, predictors, batch)
        levels = [get_values(column).astype(np.intp) for column in batch.factors]
        columns = [_compute_values(design, term, batch) for term in self._dense_terms]
        terms = [term for term in design.terms if term.factor_indices]
        shape = len(terms) + len(wide_levels), batch.row_count
        indices, values = np.empty(shape, np.uint32), np.ones(shape)
        for position, term in enumerate(terms):
            found = find_parameter_indices(design, term, [levels[i] for i in term.factor_indices])
            indices[position] = np.where(found < 0, size, found)
            values[position] = _compute_values(design, term, batch)
        for position, found_levels in enumerate(wide_levels, len(terms)):
            indices[position] = size + 1 + found_levels
        variances = np.zeros(batch.row_count) if variances is None else variances
        sums = np.zeros(len(self._inverse) + len(columns))
        tables = indices, values, self._inverse, self._border, slopes, variances
        for start in range(0, batch.row_count, _CHUNK_ROW_COUNT):
            stop = min(start + _CHUNK_ROW_COUNT, batch.row_count)
            matrix = np.array([column[start:stop] for column in columns]).reshape(-1, stop - start)
            add_variance_products(matrix, matrix.T @ self._block, *tables, start, len(terms), sums)
        sums[self._dense_indices] += sums[len(self._inverse) :]
        return np.delete(sums[: len(self._inverse)], size)


def _differentiate_information(
    design: Design, predictors: FloatArray, batch: EncodedBatch
) -> FloatArray:
    response = get_float_values(batch.response)
    lower, upper = (
        evaluate_rows(design.specification, response, predictors + shift)[1]
        for shift in (-_DIFFERENCE_STEP, _DIFFERENCE_STEP)
    )
    weights = 1.0 if batch.weights is None else get_float_values(batch.weights)
    return np.asarray(weights * (upper - lower) / (2 * _DIFFERENCE_STEP))


def _compute_values(design: Design, term: Term, batch: EncodedBatch) -> FloatArray:
    if term.variable_index is None:
        return np.ones(batch.row_count)
    variable = design.variables[term.variable_index]
    values = get_float_values(batch.variables[term.variable_index])
    is_plain = (variable.center, variable.scale) == (0, 1)  # as the columns of splines are
    return values if is_plain else (values - variable.center) / variable.scale
