"""Rows under an earlier fit: how their rates have changed."""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct

from fewround.columns.operations import get_float_values, get_values
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder, limit_batch_rows
from fewround.model.design.selection import (
    ColumnPlan,
    Selection,
    create_selection_roles,
    restrict_column_types,
)
from fewround.model.families.families import get_family
from fewround.passes.contract import ColumnRequest
from fewround.passes.inference.likelihood import MAXIMUM_MEAN
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch

_MAXIMUM_PREDICTOR = math.log(MAXIMUM_MEAN)


class FittedModel(Struct, frozen=True):
    design: Design
    estimate: FloatArray  # working parameters
    term_estimates: tuple[FloatArray, ...] = ()  # each has the coefficients of one term
    multiplier_index: int | None = None  # of a variable that converts the means to another unit
    sparse_periods: tuple[tuple[int, int, float], ...] = ()  # factor index, level index, variance

    def compute_means(self, rows: EncodedBatch) -> tuple[FloatArray, FloatArray]:
        """Return the means and their logarithms, which only the identity link can make NaN."""
        family = get_family(self.design.specification)
        predictors = compute_predictor(self.design, self.estimate, rows)
        if family.link != "identity":
            np.minimum(predictors, _MAXIMUM_PREDICTOR, out=predictors)
        means = family.compute_mean(predictors)
        if self.multiplier_index is not None:
            means = means * get_float_values(rows.variables[self.multiplier_index])
        is_predictor = family.link == "log" and self.multiplier_index is None
        logarithms = predictors if is_predictor else np.log(means)
        return means, np.maximum(logarithms, -_MAXIMUM_PREDICTOR, out=logarithms)

    def compute_plain_means(self, rows: EncodedBatch) -> FloatArray:
        """Return the first value of `compute_means`. The log link then needs no logarithm."""
        is_simple = get_family(self.design.specification).link == "log" and rows.exposure
        if not is_simple or self.multiplier_index is not None:
            return self.compute_means(rows)[0]
        assert rows.exposure is not None
        means = compute_predictor(self.design, self.estimate, replace(rows, exposure=None))
        np.exp(np.minimum(means, 2 * _MAXIMUM_PREDICTOR, out=means), out=means)
        means *= get_values(rows.exposure)
        return np.minimum(means, MAXIMUM_MEAN, out=means)

    def compute_error_variance(self, period_expected: FloatArray) -> FloatArray:
        """Return the variance of each expected total that the errors of sparse periods cause."""
        variances = np.array([variance for _, _, variance in self.sparse_periods])
        return np.asarray(np.square(period_expected) @ variances)

    def iterate_effects(self, rows: EncodedBatch) -> Iterator[FloatArray]:
        rows = replace(rows, exposure=None, offset=None)
        return (compute_predictor(self.design, part, rows) for part in self.term_estimates)


@dataclass(slots=True)
class ChangeSums:
    """A row's change is the logarithm of its new mean over its earlier one, and has the weight of
    the new mean. If the new link is the identity, it is their difference, with the row's weight.
    """

    term_sums: FloatArray  # Σ weight * the change of each term's effect
    term_squares: FloatArray
    squares: float = 0.0  # Σ weight * change²
    weight: float = 0.0
    actual: float = 0.0
    expected: float = 0.0  # under the earlier fit
    unscored_count: int = 0  # the batches that the earlier fit cannot score


class RateChangeRequest(ColumnRequest[ChangeSums], frozen=True):
    """`earlier` and `current` must select the same rows and have parallel `term_estimates`."""

    earlier: FittedModel
    current: FittedModel

    def get_selecting_design(self) -> Design:
        return self.current.design

    def create_result(self) -> ChangeSums:
        count = len(self.current.term_estimates)
        return ChangeSums(np.zeros(count), np.zeros(count))

    def list_columns(self) -> Sequence[str]:
        encoders = Encoder(self.current.design), Encoder(self.earlier.design)
        return list(dict.fromkeys(name for item in encoders for name in item.column_names))

    @contextmanager
    def accumulate(self, result: ChangeSums, row_count: int) -> Iterator[Callable[[Batch], None]]:
        encoders = Encoder(self.earlier.design), Encoder(self.current.design, checks_values=False)

        roles = (
            restrict_column_types(create_selection_roles(x.design.roles))
            for x in (self.earlier, self.current)
        )
        plans = [ColumnPlan(item, ()) for item in set(roles)]

        def selects_equal_rows(batch: Batch) -> bool:
            """A column of `where` may have another time zone or order in the earlier fit."""
            if len(plans) == 1:
                return True
            first, second = (Selection(batch, plan, False).row_indices for plan in plans)
            return first is second or np.array_equal(np.asarray(first), np.asarray(second))

        def add_batch(batch: Batch) -> None:
            earlier_rows = encoders[0].encode_batch(batch)[0]
            rows = encoders[1].encode_valid_batch(batch)
            if earlier_rows.row_count != rows.row_count or not selects_equal_rows(batch):
                result.unscored_count += 1
            elif rows.row_count:
                self._add_rows(result, earlier_rows, rows)

        yield limit_batch_rows(add_batch, *encoders)

    def _add_rows(self, result: ChangeSums, earlier_rows: EncodedBatch, rows: EncodedBatch) -> None:
        before, origins = self.earlier.compute_means(earlier_rows)
        after, targets = self.current.compute_means(rows)
        result.actual += _sum_rows(rows, get_float_values(rows.response))
        result.expected += _sum_rows(rows, before)
        changes, weights = targets - origins, after
        if self.current.design.specification.link == "identity":
            changes, weights = after - before, np.ones(len(after))
        elif np.isnan(changes).any():  # an earlier mean is negative
            result.unscored_count += 1
            return
        if rows.weights is not None:
            weights = weights * get_float_values(rows.weights)
        result.weight += float(weights.sum())
        result.squares += float(weights @ np.square(changes, out=changes))
        effects = self.earlier.iterate_effects(earlier_rows), self.current.iterate_effects(rows)
        for index, (old, new) in enumerate(zip(*effects, strict=True)):
            result.term_sums[index] += weights @ (new - old)
            result.term_squares[index] += weights @ (new - old) ** 2


def _sum_rows(rows: EncodedBatch, values: FloatArray) -> float:
    return float(values.sum() if rows.weights is None else get_float_values(rows.weights) @ values)
