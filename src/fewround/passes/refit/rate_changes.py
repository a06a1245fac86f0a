"""Rows under an earlier fit: how their rates have changed, and their totals in each block."""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct

from fewround.columns.operations import get_float_values
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder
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

    def compute_means(self, rows: EncodedBatch) -> tuple[FloatArray, FloatArray]:
        """Return the means and their finite logarithms, or with the identity link, the means."""
        family = get_family(self.design.specification)
        predictors = compute_predictor(self.design, self.estimate, rows)
        if family.link == "identity":
            return predictors, predictors
        means = family.compute_mean(np.minimum(predictors, _MAXIMUM_PREDICTOR, out=predictors))
        logarithms = predictors if family.link == "log" else np.log(means)
        return means, np.maximum(logarithms, -_MAXIMUM_PREDICTOR, out=logarithms)

    def iterate_effects(self, rows: EncodedBatch) -> Iterator[FloatArray]:
        rows = replace(rows, exposure=None, offset=None)
        return (compute_predictor(self.design, part, rows) for part in self.term_estimates)


@dataclass(slots=True)
class ChangeSums:
    """A row's change is the logarithm of its new mean over its earlier one, and has the weight of
    the new mean. With the identity link it is their difference, and has the row's own weight.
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

    def create_result(self) -> ChangeSums:
        count = len(self.current.term_estimates)
        return ChangeSums(np.zeros(count), np.zeros(count))

    def list_columns(self) -> Sequence[str]:
        encoders = Encoder(self.current.design), Encoder(self.earlier.design)
        return list(dict.fromkeys(name for item in encoders for name in item.column_names))

    @contextmanager
    def accumulate(self, result: ChangeSums, row_count: int) -> Iterator[Callable[[Batch], None]]:
        encoders = Encoder(self.earlier.design), Encoder(self.current.design, checks_values=False)

        def add_batch(batch: Batch) -> None:
            earlier_rows, rows = (encoder.encode_batch(batch)[0] for encoder in encoders)
            if earlier_rows.row_count != rows.row_count:
                result.unscored_count += 1
            elif rows.row_count:
                self._add_rows(result, earlier_rows, rows)

        yield add_batch

    def _add_rows(self, result: ChangeSums, earlier_rows: EncodedBatch, rows: EncodedBatch) -> None:
        before, origins = self.earlier.compute_means(earlier_rows)
        after, targets = self.current.compute_means(rows)
        result.actual += _sum_rows(rows, get_float_values(rows.response))
        result.expected += _sum_rows(rows, before)
        changes = targets - origins
        weights = (
            np.ones(len(after)) if self.current.design.specification.link == "identity" else after
        )
        if rows.weights is not None:
            weights = weights * get_float_values(rows.weights)
        result.weight += float(weights.sum())
        result.squares += float(weights @ np.square(changes, out=changes))
        effects = self.earlier.iterate_effects(earlier_rows), self.current.iterate_effects(rows)
        for index, (old, new) in enumerate(zip(*effects, strict=True)):
            result.term_sums[index] += weights @ (new - old)
            result.term_squares[index] += weights @ (new - old) ** 2


@dataclass(slots=True)
class BlockTotals:
    actual: FloatArray
    expected: FloatArray
    variance: FloatArray  # of `actual`, for a dispersion of 1


class DeliveryRequest(ColumnRequest[BlockTotals], frozen=True):
    """The totals under `model`, whose design must have a level for every label of the rows."""

    model: FittedModel
    block_ids: tuple[str, ...] = ()  # a total for each; empty gives one total of all rows

    @property
    def merges_blocks(self) -> bool:
        return not self.block_ids

    def create_result(self) -> BlockTotals:
        return BlockTotals(*np.zeros((3, len(self.block_ids) or 1)))

    def list_columns(self) -> Sequence[str]:
        return Encoder(self.model.design).column_names

    @contextmanager
    def accumulate(self, result: BlockTotals, row_count: int) -> Iterator[Callable[[Batch], None]]:
        encoder = Encoder(self.model.design, checks_values=False)
        indices = {block_id: index for index, block_id in enumerate(self.block_ids)}
        family = get_family(self.model.design.specification)

        def add_batch(batch: Batch) -> None:
            if not (rows := encoder.encode_batch(batch)[0]).row_count:
                return
            means = self.model.compute_means(rows)[0]
            residuals = 1 + np.abs(means)  # arbitrary: variance = residual² / Pearson term
            pearson = family.evaluate_rows(means + residuals, family.apply_link(means))[-1]
            variances = np.nan_to_num(residuals**2 / pearson, posinf=MAXIMUM_MEAN)
            index = indices.get(batch.block_id, 0)
            result.actual[index] += _sum_rows(rows, get_float_values(rows.response))
            result.expected[index] += _sum_rows(rows, means)
            result.variance[index] += _sum_rows(rows, variances)

        yield add_batch


def _sum_rows(rows: EncodedBatch, values: FloatArray) -> float:
    return float(values.sum() if rows.weights is None else get_float_values(rows.weights) @ values)
