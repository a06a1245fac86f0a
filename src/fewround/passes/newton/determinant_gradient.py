"""The pass for the gradient of log|H + S| in the parameters, which the Laplace approximation needs.

It is Σ w' (x'C x) x over the rows x, for the inverse C of H + S and the derivative w' of a row's
information in its predictor.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import get_float_values, get_values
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
        forms: dict[Lowering | None, tuple[Design, FloatArray, FloatArray]] = {
            None: (self.design, self.estimate, np.pad(self.inverse, (0, 1)))
        }

        def add_batch(batch: EncodedBatch) -> None:
            for lowering, part in lowerer.iterate_parts(batch):
                if lowering and lowering not in forms:
                    transform = lowering.transform
                    inverse = np.pad(transform @ self.inverse @ transform.T, (0, 1))
                    design = lowering.convert_design(self.design)
                    forms[lowering] = design, transform @ self.estimate, inverse
                with np.errstate(all="ignore"):
                    gradient = _sum_rows(*forms[lowering], part)
                if np.isfinite(gradient).all():
                    result.gradient += gradient @ lowering.transform if lowering else gradient
                else:
                    result.overflow_count += 1

        yield add_batch


def _sum_rows(
    design: Design, estimate: FloatArray, inverse: FloatArray, batch: EncodedBatch
) -> FloatArray:
    """`inverse` has a last row and column of zeros, for the cells without a parameter."""
    size, slopes = len(inverse), _differentiate_information(design, estimate, batch)
    levels = [get_values(column).astype(np.intp) for column in batch.factors]
    dense_terms = [term for term in design.terms if not term.factor_indices]
    dense_indices = [term.parameter_indices[0] for term in dense_terms]
    columns = [_compute_values(design, term, batch) for term in dense_terms]
    terms = [term for term in design.terms if term.factor_indices]
    shape = len(terms), batch.row_count
    indices, values = np.empty(shape, np.uint32), np.empty(shape)
    for position, term in enumerate(terms):
        found = find_parameter_indices(design, term, [levels[i] for i in term.factor_indices])
        indices[position] = np.where(found < 0, size - 1, found)
        values[position] = _compute_values(design, term, batch)
    border, sums = 2 * inverse.take(dense_indices, axis=1), np.zeros(size + len(columns))
    block = inverse[np.ix_(dense_indices, dense_indices)]
    for start in range(0, batch.row_count, _CHUNK_ROW_COUNT):
        stop = min(start + _CHUNK_ROW_COUNT, batch.row_count)
        matrix = np.array([column[start:stop] for column in columns]).reshape(-1, stop - start)
        add_variance_products(
            matrix, matrix.T @ block, indices, values, inverse, border, slopes, start, sums
        )
    sums[dense_indices] += sums[size:]
    return sums[: size - 1]


def _differentiate_information(
    design: Design, estimate: FloatArray, batch: EncodedBatch
) -> FloatArray:
    predictor, response = (
        compute_predictor(design, estimate, batch),
        get_float_values(batch.response),
    )
    lower, upper = (
        evaluate_rows(design.specification, response, predictor + shift)[1]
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
