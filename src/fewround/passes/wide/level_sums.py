"""The sums of a round with wide factors: the score of each level, and optionally the border.

The *border* has, for each level, the sum of information times the dense columns. No reply has the
cross table of two wide factors, except for its heavy cells and the rows and columns of its hubs.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct, field, structs

from fewround.kernels.level_sums import (
    Levels,
    add_border,
    add_level_effects,
    add_level_sums,
    evaluate_loss,
    read_levels,
)
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import SumsAccumulator
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import FAMILIES_BY_NAME, get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import are_finite
from fewround.protocol.aggregate import NO_SUMS, FloatArray, Result
from fewround.protocol.rows import Column

FULL_MANTISSA_BITS = 52


class Border(Struct, frozen=True, kw_only=True):
    """Which information to sum. The arrays have integers."""

    is_expected: bool = False  # otherwise it is the observed information
    is_precise: bool = False  # True compensates each addition
    mantissa_bits: int = FULL_MANTISSA_BITS  # of `columns` and `crosses`; fewer compress better
    # Ascending keys of cells, as in `LevelCounts`, whose rows are summed apart from their levels'.
    cells: FloatArray = field(default_factory=lambda: NO_SUMS)
    hubs: tuple[FloatArray, ...] = ()  # levels of each factor; only their rows are summed


@dataclass(slots=True)
class LevelSums:
    """A *group* is a level of the first factor, one of any second factor, or a heavy cell."""

    gradient: FloatArray  # of the dense parameters
    scores: FloatArray  # of each level
    weights: FloatArray  # the information of each group
    hessian: FloatArray  # of the dense parameters
    columns: FloatArray  # the border: a row for each dense parameter, and a column for each group
    # Of each factor: a row for each hub of the other. The second omits the rows of the first.
    crosses: tuple[FloatArray, ...]
    deviance: float = 0.0
    pearson: float = 0.0
    score_magnitude: float = 0.0  # Σ |score| over the rows
    overflow_count: int = 0  # if it is positive, the other fields are incomplete


class EffectsRequest(DesignRequest[Result], frozen=True):
    """`design` has the dense terms. Its last factors are the wide ones, which have `effects`."""

    estimate: FloatArray
    effects: tuple[FloatArray, ...]

    def __post_init__(self) -> None:
        """The kernels do not check bounds."""
        factors = self.design.factors[len(self.design.factors) - len(self.effects) :]
        if [(len(item.levels),) for item in factors] != [item.shape for item in self.effects]:
            raise ValueError("`effects` does not have an entry for each level")

    def count_matrix_entries(self) -> int:
        """Return the size of the matrices that have an entry for each level."""
        raise NotImplementedError

    def get_dense_design(self) -> Design:
        return structs.replace(self.design, factors=self.design.factors[: -len(self.effects)])

    def compute_predictors(
        self, dense_design: Design, batch: EncodedBatch
    ) -> tuple[EncodedBatch, list[Levels], FloatArray]:
        """Return the rows of `dense_design`, their levels, and predictors without exposure."""
        count = len(dense_design.factors)
        levels = [read_levels(column) for column in batch.factors[count:]]
        rows = replace(batch, factors=batch.factors[:count], exposure=None)
        predictors = compute_predictor(dense_design, self.estimate, rows)
        for indices, effects in zip(levels, self.effects, strict=True):
            add_level_effects(predictors, indices, effects)
        return rows, levels, predictors


class LevelSumsRequest(EffectsRequest[LevelSums], frozen=True):
    has_scores: bool = True
    has_precise_gradient: bool = False  # as in `Query`; the levels' scores are always precise
    has_weights: bool = False  # a border always has them
    border: Border | None = None

    def count_matrix_entries(self) -> int:
        if self.border is None:
            return 0
        sizes = list(map(len, self.effects))
        pairs = zip(self.border.hubs[::-1], sizes, strict=False)
        cross_size = sum(len(hubs) * size for hubs, size in pairs)
        return len(self.estimate) * (sum(sizes) + len(self.border.cells)) + cross_size

    def create_result(self) -> LevelSums:
        size, sizes = len(self.estimate), list(map(len, self.effects))
        border, dense_count = self.border or Border(), size if self.border else 0
        group_count = sum(sizes) + len(border.cells) if self.border or self.has_weights else 0
        return LevelSums(
            np.zeros(size * self.has_scores),
            np.zeros(sum(sizes) * self.has_scores),
            np.zeros(group_count),
            np.zeros((dense_count, dense_count)),
            np.zeros((dense_count, group_count)),
            tuple(
                np.zeros((len(hubs), sizes[side])) for side, hubs in enumerate(border.hubs[::-1])
            ),
        )

    @contextmanager
    def accumulate(
        self, result: LevelSums, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        accumulator = _Accumulator(self, result, row_count)
        yield accumulator.add_batch
        accumulator.store_sums()


class _Accumulator:
    def __init__(self, request: LevelSumsRequest, result: LevelSums, row_count: int) -> None:
        self._request, self._result = request, result
        self._border = border = request.border or Border()
        self._family = get_family(request.design.specification)
        self._design = design = request.get_dense_design()
        self._sizes = list(map(len, request.effects))
        self._scores = [np.zeros((size * request.has_scores, 2)) for size in self._sizes]
        self._gradient = _create_accumulator(design, row_count, False, request.has_precise_gradient)
        self._hessian = _create_accumulator(design, row_count, True, border.is_precise)
        # The last group and the last row receive the addends that belong to no other.
        self._weights = np.zeros((len(result.weights) + 1, 2))
        self._columns = np.zeros(np.add(result.columns.shape, 1))
        self._errors = np.zeros(self._columns.shape) if border.is_precise else None
        self._cells = border.cells.astype(np.int64)
        self._has_cell = np.zeros(self._sizes[0], np.bool_)
        self._has_cell[self._cells // self._sizes[-1]] = True
        self._crosses = [np.zeros((item.size, 2)) for item in result.crosses]
        self._hub_indices = [np.full(size, -1, np.int32) for size in self._sizes]
        for indices, hubs in zip(self._hub_indices, border.hubs, strict=False):
            indices[hubs.astype(np.intp)] = np.arange(len(hubs))

    def add_batch(self, batch: EncodedBatch) -> None:
        request, result = self._request, self._result
        rows, levels, scores = request.compute_predictors(self._design, batch)
        information, deviance, pearson = evaluate_loss(
            self._family, batch, scores, self._border.is_expected
        )
        result.deviance += deviance
        result.pearson += pearson
        rows = replace(rows, response=Column("float", scores), offset=None, weights=None)
        if request.has_scores:
            self._gradient.add_batch(rows)
            for sums, indices in zip(self._scores, levels, strict=True):
                add_level_sums(sums, indices, scores)
            result.score_magnitude += float(np.abs(scores).sum())
        if self._crosses:
            self._add_hubs(levels, information)
        if request.border or request.has_weights:
            groups = self._find_groups(levels)
            for indices in groups:
                add_level_sums(self._weights, indices, information)
            if request.border:
                self._hessian.add_batch(replace(rows, weights=Column("float", information)))
                add_border(self._design, rows, information, groups, self._columns, self._errors)

    def _find_groups(self, levels: list[Levels]) -> list[Levels]:
        """Return each row's group in each factor. A heavy cell's rows are in one group only."""
        if len(levels) == 1:
            return levels
        first, second = levels[0].copy(), levels[1] + np.uint32(self._sizes[0])
        if len(self._cells):
            rows = np.flatnonzero(self._has_cell.take(first))
            keys = first[rows].astype(np.int64) * self._sizes[1] + levels[1][rows]
            indices = self._cells.searchsorted(keys)
            is_heavy = self._cells.take(indices, mode="clip") == keys
            first[rows[is_heavy]] = sum(self._sizes) + indices[is_heavy]
            second[rows[is_heavy]] = len(self._result.weights)
        return [first, second]

    def _add_hubs(self, levels: list[Levels], information: FloatArray) -> None:
        """Add to the crosses, and set the `information` of the rows without a hub to 0."""
        is_other = np.ones(len(information), np.bool_)
        for side, sums in enumerate(self._crosses):
            hubs = self._hub_indices[1 - side].take(levels[1 - side])
            rows = np.flatnonzero((hubs >= 0) & is_other)
            cells = (hubs[rows] * self._sizes[side] + levels[side][rows]).astype(np.uint32)
            add_level_sums(sums, cells, information[rows])
            is_other[rows] = False
        information[is_other] = 0.0

    def store_sums(self) -> None:
        request, result, bits = self._request, self._result, self._border.mantissa_bits
        if request.has_scores:
            result.gradient = self._gradient.compute_gradient()
            result.scores = np.concatenate(self._scores).sum(axis=1)
        result.weights = self._weights[:-1].sum(axis=1)
        if request.border:
            result.hessian = self._hessian.compute_sums().hessian
            if self._errors is not None:
                self._columns += self._errors
            result.columns = self._columns[:-1, :-1]
        for cross, sums in zip(result.crosses, self._crosses, strict=True):
            cross[:] = sums.sum(axis=1).reshape(cross.shape)
        arrays = [result.gradient, result.scores, result.weights, result.hessian, result.columns]
        scalars = np.array([result.deviance, result.pearson, result.score_magnitude])
        if are_finite(array for array in (*arrays, scalars) if array.size):
            if bits < FULL_MANTISSA_BITS:
                _round_border(self._columns, bits)
                for array in result.crosses:
                    round_mantissas(array, bits)
            return
        for array in (*arrays, *result.crosses):
            array[:] = 0.0
        result.deviance = result.pearson = result.score_magnitude = 0.0
        result.overflow_count = 1


def _create_accumulator(
    design: Design, row_count: int, with_hessian: bool, is_precise: bool
) -> SumsAccumulator:
    """At the estimate 0, the Gaussian sums are X'(response) and X' diag(weights) X."""
    family, estimate = FAMILIES_BY_NAME["gaussian"], np.zeros(len(design.parameter_names))
    return SumsAccumulator(
        design, family, estimate, row_count, with_hessian=with_hessian, is_precise=is_precise
    )


def _round_border(columns: FloatArray, bit_count: int) -> None:
    """Round in place. A sum then equals its group's weight, in the first row, only if it did.

    The mean of each column in a group is within 2 ** (1 - `bit_count`) of its mean magnitude.
    """
    differs = columns != columns[0]
    round_mantissas(columns, bit_count)
    differs &= columns == columns[0]
    columns.view(np.int64)[differs & (columns > 0)] -= 1 << (FULL_MANTISSA_BITS - bit_count)


def round_mantissas(array: FloatArray, bit_count: int) -> None:
    """Round in place, with a relative error of at most 2 ** -(`bit_count` + 1)."""
    shift, bits = FULL_MANTISSA_BITS - bit_count, array.view(np.int64)
    bits += 1 << (shift - 1)
    bits &= -1 << shift
