"""The totals of a delivery's blocks under an earlier fit, from which its limits are checked."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values, get_values
from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.jit import define_allocating_kernel
from fewround.kernels.fused.runs import can_separate_predictor
from fewround.kernels.mean_totals import compute_mean_totals
from fewround.model.design.design import Design, EncodedBatch, Roles
from fewround.model.design.encoding import Encoder, check_data_errors, limit_batch_rows, slice_batch
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.design.wide_terms import has_wide_terms
from fewround.model.families.families import Family, get_family
from fewround.passes.contract import ColumnRequest, SegmentSelection
from fewround.passes.entry_conditions import create_entry_batch
from fewround.passes.inference.likelihood import MAXIMUM_MEAN
from fewround.passes.merged_rows import has_sparse_input
from fewround.passes.refit.entry_sums import compile_entry_sums, find_entry_classes, sum_by_entry
from fewround.passes.refit.file_scales import (
    FileScales,
    ScaleAccumulator,
    accumulate_scales,
    add_segment_scales,
)
from fewround.passes.refit.outlier_files import OutlierIds, add_outliers
from fewround.passes.refit.rate_changes import FittedModel
from fewround.passes.segment_hints import create_design_hints
from fewround.passes.sparse_rows import (
    clear_sparse_columns,
    has_columns,
    iterate_sparse_rows,
    list_role_names,
)
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.rows import Batch
from fewround.protocol.specification import ModelSpecification
from fewround.segments.format import SPARSE_ROLES, Segment, SegmentHints

OTHER_BLOCKS = ""  # as the first of `DeliveryRequest.block_ids`, it stands for all unlisted ones
# A small part, or a single file, differs more from the rest than a large one, as one branch does.
SMALL_PART_ALLOWANCE = 3.0
_OUTLIER_DEVIATION_COUNT = 3.5  # a divided file needs more than 5 only as a whole
_LANE_COUNT = 1024
_MAXIMUM_RESIDUAL = math.sqrt(MAXIMUM_MEAN)
# A segment is read if it has more selected rows than this for each merged row and class of entries.
_MINIMUM_MULTIPLICITY = 0.4
_FileTotals = defaultdict[str, FloatArray]  # `actual`, `expected` and `variance`, by block id


@dataclass(slots=True)
class BlockTotals:
    actual: FloatArray
    expected: FloatArray
    variance: FloatArray  # of `actual`, for a dispersion of 1
    residual_squares: FloatArray  # the same from the residuals, which one large claim dominates
    magnitudes: FloatArray  # Σ |value|, by total and by each of `DeliveryRequest.variable_indices`
    nonzero_counts: FloatArray
    period_expected: FloatArray  # by total and by each of `FittedModel.sparse_periods`
    row_count: int = 0
    ranges: tuple[Range, ...] = ()  # of each of `DeliveryRequest.variable_indices`
    single_claim_count: int = 0  # with `factor_index`, the rows whose weighted response is 1
    fractional_count: int = 0  # and those in which it is no integer
    scales: tuple[FileScales, ...] = ()  # of each of `DeliveryRequest.unit_scales`
    outlier_ids: OutlierIds = field(default_factory=dict)  # unlisted files with an unusual ratio


class DeliveryRequest(ColumnRequest[BlockTotals], frozen=True, dict=True):
    """The totals under `model`, whose design must have a level for every label of the rows."""

    model: FittedModel
    block_ids: tuple[str, ...] = ()  # of each total; empty gives one total
    factor_index: int | None = None  # gives a total for each of its levels instead
    variance_model: ModelSpecification | None = None  # replaces the variance function of `model`
    variable_indices: tuple[int, ...] = ()
    # The name and the fitted geometric mean of columns of `model`. They need `block_ids`.
    unit_scales: tuple[tuple[str, float], ...] = ()
    dispersion: float = 1.0  # for `BlockTotals.outlier_ids`

    @property
    def merges_blocks(self) -> bool:
        return not self.block_ids

    def get_selecting_design(self) -> Design:
        return self.model.design

    def create_result(self) -> BlockTotals:
        count = len(self.block_ids) or 1
        if self.factor_index is not None:
            count = len(self.model.design.factors[self.factor_index].levels)
        ranges = tuple(Range() for _ in self.variable_indices)
        actual, expected, variance, residual_squares = np.zeros((4, count))
        magnitudes, counts = np.zeros((2, count, len(ranges)))
        periods = np.zeros((count, len(self.model.sparse_periods)))
        arrays = actual, expected, variance, residual_squares, magnitudes, counts, periods
        scales = tuple(FileScales(*np.zeros((2, count))) for _ in self.unit_scales)
        return BlockTotals(*arrays, ranges=ranges, scales=scales)

    def list_columns(self) -> Sequence[str]:
        return Encoder(self.model.design).column_names

    @contextmanager
    def accumulate(self, result: BlockTotals, row_count: int) -> Iterator[Callable[[Batch], None]]:
        encoder, unlisted = Encoder(self.model.design), _create_file_totals()

        def add_batch(batch: Batch) -> None:
            if (rows := encoder.encode_valid_batch(batch)).row_count:
                self._add_rows(result, unlisted, rows, batch.block_id)

        with accumulate_scales(self._list_accumulators(result), self.model.design) as add_scales:
            add_slices = limit_batch_rows(add_batch, encoder)

            def add_all(batch: Batch) -> None:
                add_slices(batch)
                add_scales(batch)

            yield add_all
        self._add_outliers(result, unlisted)

    def get_segment_hints(self) -> SegmentHints | None:
        return create_design_hints(self.model.design)

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        """A night's new rows do not merge, and are in the column cache."""
        segment, design = selection.segment, self.model.design
        if self.factor_index is not None or not has_columns(segment, self.list_columns()):
            return False
        if has_sparse_input(segment, design) or selection.row_count < 2 * segment.merged_row_count:
            return False
        names = Encoder(self._split_exposure(segment)).column_names
        is_entry_selected = segment.select_entries(selection.is_selected)
        class_count = len(find_entry_classes(segment, is_entry_selected, names)[1])
        return selection.row_count > _MINIMUM_MULTIPLICITY * class_count * segment.merged_row_count

    def add_segments(
        self,
        result: BlockTotals,
        selections: Sequence[SegmentSelection],
        check_interrupt: Callable[[], None],
    ) -> None:
        encoder, unlisted = Encoder(self.model.design), _create_file_totals()
        accumulators = self._list_accumulators(result)
        for selection in selections:
            self._add_merged_rows(result, unlisted, selection, check_interrupt)
            add_segment_scales(accumulators, self.model.design, selection, check_interrupt)
            segment = selection.segment
            names = [name for name in encoder.column_names if name in segment.roles]
            sparse = list_role_names(segment, names, *SPARSE_ROLES), names, check_interrupt
            for batch in iterate_sparse_rows(selection, *sparse, self.merges_blocks):
                for sign, item in ((1, batch), (-1, clear_sparse_columns(segment, batch))):
                    for part in slice_batch(item, encoder.row_limit):
                        if (rows := encoder.encode_valid_batch(part)).row_count:
                            self._add_rows(result, unlisted, rows, batch.block_id, sign)
        self._add_outliers(result, unlisted)

    @cached_property
    def _indices(self) -> dict[str, int]:
        return {block_id: index for index, block_id in enumerate(self.block_ids)}

    @cached_property
    def _variance_family(self) -> Family:
        return get_family(self.variance_model or self.model.design.specification)

    @cached_property
    def _has_mean_kernel(self) -> bool:
        model = self.model
        return (
            get_family(model.design.specification).link == "log"
            and self._variance_family.name in ("poisson", "gamma")
            and model.multiplier_index is None
            and not (model.sparse_periods or has_wide_terms(model.design))
        )

    def _list_accumulators(self, result: BlockTotals) -> list[ScaleAccumulator]:
        pairs = zip(self.unit_scales, result.scales, strict=True)
        return [ScaleAccumulator(*scale, item, self._indices) for scale, item in pairs]

    def _add_outliers(self, result: BlockTotals, unlisted: _FileTotals) -> None:
        if not unlisted:
            return
        actual, expected, variance = np.transpose(list(unlisted.values()))
        deviations = np.sqrt(self.dispersion * abs(variance))
        is_outlier = (actual * SMALL_PART_ALLOWANCE < expected) | (
            actual > SMALL_PART_ALLOWANCE * expected
        )
        noise = _OUTLIER_DEVIATION_COUNT * deviations
        is_outlier &= noise < np.minimum(abs(actual - expected), expected)
        scores = np.log((np.maximum(actual, 0) + deviations) / (expected + deviations))
        add_outliers(result.outlier_ids, list(unlisted), scores, is_outlier)

    def _add_file_sums(
        self, result: BlockTotals, unlisted: _FileTotals, block_ids: Sequence[str], sums: FloatArray
    ) -> None:
        """`sums` has a row for each of `block_ids`."""
        _add_sums(result, [self._indices.get(block_id, 0) for block_id in block_ids], sums)
        if OTHER_BLOCKS in self._indices:
            for block_id, row in zip(block_ids, sums, strict=True):
                if block_id not in self._indices:
                    unlisted[block_id] += row[:3]

    def _add_rows(
        self,
        result: BlockTotals,
        unlisted: _FileTotals,
        rows: EncodedBatch,
        block_id: str,
        sign: int = 1,
    ) -> None:
        result.row_count += sign * rows.row_count
        if self.factor_index is None:
            sums = self._sum_claim_values(rows)
            for numbers in self._iterate_numbers(result, rows):
                sums += _sum_magnitudes(numbers)
            self._add_file_sums(result, unlisted, [block_id], sign * np.array([sums]))
            return
        values = self._list_row_values(result, rows)
        levels, count = get_values(rows.factors[self.factor_index]), len(result.actual)
        table = np.column_stack([np.bincount(levels, item, count) for item in values])
        _add_sums(result, range(count), table)
        result.single_claim_count += int(np.isclose(values[0], 1).sum())
        result.fractional_count += int((~np.isclose(values[0], np.rint(values[0]))).sum())

    def _list_row_values(self, result: BlockTotals, rows: EncodedBatch) -> list[NDArray[Any]]:
        """Return each row's addends in the order of `_add_sums`, and extend the ranges."""
        values = self._list_claim_values(rows)
        for numbers in self._iterate_numbers(result, rows):
            values += [np.abs(numbers), numbers != 0]
        return values

    def _iterate_numbers(self, result: BlockTotals, rows: EncodedBatch) -> Iterator[NDArray[Any]]:
        for extremes, index in zip(result.ranges, self.variable_indices, strict=True):
            numbers = get_values(column := rows.variables[index])
            extremes.extend(*(column.bounds or (numbers.min(), numbers.max())))
            yield numbers if numbers.dtype == np.float32 else numbers.astype(float, copy=False)

    def _sum_claim_values(self, rows: EncodedBatch) -> list[float]:
        """Return the sums of `_list_claim_values`, whose caps no mean of the kernel may reach."""
        if self._has_mean_kernel:
            totals = compute_mean_totals(self.model.design, self.model.estimate, rows)
            if totals.expected > 1 / _MAXIMUM_RESIDUAL and sum(totals) < _MAXIMUM_RESIDUAL:
                is_poisson = self._variance_family.name == "poisson"
                variance = totals.expected if is_poisson else totals.mean_squares
                return [totals.actual, totals.expected, variance, totals.residual_squares]
        return [item.sum(dtype=float) for item in self._list_claim_values(rows)]

    def _list_claim_values(self, rows: EncodedBatch) -> list[NDArray[Any]]:
        means, responses = self.model.compute_plain_means(rows), get_values(rows.response)
        errors = np.subtract(responses, means)
        np.square(np.clip(errors, -_MAXIMUM_RESIDUAL, _MAXIMUM_RESIDUAL, out=errors), out=errors)
        values = [responses, means, _compute_variances(self._variance_family, means), errors]
        for factor_index, level_index, _ in self.model.sparse_periods:
            values.append(means * (get_values(rows.factors[factor_index]) == level_index))
        if rows.weights is not None:
            weights = get_float_values(rows.weights)
            values = [weights * item for item in values]
            values[3] *= weights
        return values

    def _split_exposure(self, segment: Segment) -> Design:
        """Return the design without its exposure, if each addend is proportional to a power of it.

        The exposures of a policy's months then do not divide its merged row.
        """
        design = self.model.design
        roles, exposure = design.roles, design.roles.exposure
        if (
            exposure is None
            or roles.response is None
            or roles.response.expression.operator != "column"
        ):
            return design
        names = list_columns(exposure.expression)
        is_separable = (
            list_role_names(segment, names, "entry") == names
            and bool(list_role_names(segment, list_columns(roles.response.expression), "sparse"))
            and get_family(design.specification).link == "log"
            and self._variance_family.name in ("poisson", "tweedie")
        )
        multipliers = tuple(item for item in roles.multipliers if item != exposure)
        roles = structs.replace(roles, exposure=None, multipliers=multipliers)
        return structs.replace(design, roles=roles) if is_separable else design

    def _add_merged_rows(
        self,
        result: BlockTotals,
        unlisted: _FileTotals,
        selection: SegmentSelection,
        check_interrupt: Callable[[], None],
    ) -> None:
        segment, design = selection.segment, self._split_exposure(selection.segment)
        is_used, exposures = segment.select_entries(selection.is_selected), np.ones(1)
        if design is not self.model.design:
            exposures = _evaluate_exposures(segment, self.model.design.roles, is_used)
            is_used &= exposures > 0
            if not can_separate_predictor(np.log(exposures[is_used])):
                raise RefusalError("invalid_value", "The means without their exposure are capped.")
        request = structs.replace(self, model=structs.replace(self.model, design=design))
        table = sum_by_entry(
            segment, is_used, design, partial(request._list_row_values, result), check_interrupt
        )
        if table is None:
            return
        power = self._variance_family.parameter or 1.0
        exponents = [0, 1, power, 2, *[1] * len(self.model.sparse_periods)]
        table[:, : len(exponents)] *= exposures[:, np.newaxis] ** exponents
        sums = np.zeros((len(segment.sources), table.shape[1] - 1))
        np.add.at(sums, segment.entries.source_indices, table[:, :-1])
        self._add_file_sums(result, unlisted, [source[0] for source in segment.sources], sums)
        result.row_count += round(table[:, -1].sum())


def _create_file_totals() -> _FileTotals:
    return defaultdict(lambda: np.zeros(3))


def _add_sums(result: BlockTotals, indices: Any, sums: NDArray[Any]) -> None:
    """Add each row of `sums` to the totals with the same position in `indices`."""
    period_stop = 4 + result.period_expected.shape[1]
    targets = result.actual, result.expected, result.variance, result.residual_squares
    pairs = [
        *zip(targets, sums.T, strict=False),
        (result.period_expected, sums[:, 4:period_stop]),
        (result.magnitudes, sums[:, period_stop::2]),
        (result.nonzero_counts, sums[:, period_stop + 1 :: 2]),
    ]
    for totals, addends in pairs:
        np.add.at(totals, np.asarray(indices), addends)


def _sum_magnitudes(numbers: NDArray[Any]) -> list[float]:
    """Return the sum of the magnitudes of `numbers`, and the count of those that are not zero."""
    view = numbers.view()
    view.flags.writeable = False  # so that the loop is compiled once for each dtype
    return list(_sum_lanes(view))


@define_allocating_kernel
def _sum_lanes(numbers: NDArray[Any]) -> tuple[float, float]:
    """Separate partial sums let LLVM vectorize the loop."""
    sums, count = np.zeros(_LANE_COUNT), 0
    for start in range(0, len(numbers), _LANE_COUNT):
        tile = numbers[start : start + _LANE_COUNT]
        for lane in range(len(tile)):
            sums[lane] += abs(np.float64(tile[lane]))
            count += tile[lane] != 0
    return sums.sum(), float(count)


def compile_deliveries() -> None:
    compile_entry_sums()
    for dtype in (np.float32, np.float64):
        _sum_magnitudes(np.zeros(1, dtype))


def _compute_variances(family: Family, means: FloatArray) -> FloatArray:
    if family.name == "poisson" and means.min() >= 0:
        return means
    residuals = 1 + np.abs(means)  # arbitrary: variance = residual² / Pearson term
    pearson = family.evaluate_rows(means + residuals, family.apply_link(means))[-1]
    return np.asarray(np.minimum(np.nan_to_num(residuals**2 / pearson), MAXIMUM_MEAN))


def _evaluate_exposures(
    segment: Segment, roles: Roles, is_selected: NDArray[np.bool_]
) -> FloatArray:
    """Return each entry's, or 0 if it is not selected. An invalid one raises `RefusalError`."""
    assert roles.exposure is not None
    plan = ColumnPlan(Roles(exposure=roles.exposure, column_types=roles.column_types), ())
    selection = Selection(create_entry_batch(segment, is_selected, plan.names), plan)
    column = selection.evaluate_number(roles.exposure)
    check_data_errors(selection.errors)
    assert column is not None
    exposures = np.zeros(len(is_selected))
    exposures[is_selected] = get_values(column)
    return np.maximum(exposures, 0.0)  # only `where` can have made a negative one valid
