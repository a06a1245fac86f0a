"""The sums of one run of a fused kernel over a part, at one estimate."""

from collections.abc import Callable
from typing import Any

import numpy as np

from fewround.kernels.fused.chunks import iterate_chunks
from fewround.kernels.fused.compiler import EXPECTED_SHAPES, get_kernel
from fewround.kernels.fused.computed import ComputedColumn
from fewround.kernels.fused.domains import Domain
from fewround.kernels.fused.driver import add_slices, freeze_array
from fewround.kernels.fused.function import count_tile_floats
from fewround.kernels.fused.plan import UnsupportedModelError
from fewround.kernels.fused.runs import FusedRun, can_separate_predictor
from fewround.kernels.fused.shape import DEVIANCE, EXPECTED, NULL_TERMS, NULL_WEIGHT, PEARSON, Shape
from fewround.kernels.fused.tables import RunTables
from fewround.kernels.sums import NullSums, Sums, SumsOptions
from fewround.kernels.tile import allocate_aligned
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import LANE_COUNT, Part

_FIRST_ROUND_OPTIONS = SumsOptions(with_expected=True, null_intercept=0.0)


class Execution:
    def __init__(self, run: FusedRun, estimate: FloatArray, options: SumsOptions) -> None:
        self._run, self._plan, self._estimate, self._options = run, run.plan, estimate, options
        self._family = run.plan.model.family
        self._shape = self._select_shape(options)
        self._tables = RunTables(run.plan, self._shape, run.class_terms)

    def _select_shape(self, options: SumsOptions) -> Shape:
        shape = self._plan.shape
        # A null model that costs one addition is always summed, which saves a compilation.
        is_free = shape.has_null_weight and not shape.offset
        return shape._replace(
            information_terms=shape.information_terms[: options.count_copies(self._family)],
            has_null_model=options.with_hessian and (is_free or options.null_intercept is not None),
        )

    def compute_sums(self, part: Part, check_interrupt: Callable[[], None]) -> Sums:
        """Return sums without a row count. They are not finite if a row has an unknown label.

        An `UnsupportedModelError` applies only to this estimate and these options.
        """
        self._add_part(part, check_interrupt)
        if not self._options.with_hessian:
            EXPECTED_SHAPES.append(self._select_shape(_FIRST_ROUND_OPTIONS))
        self._tables.collect_totals()
        return self._expand_sums()

    def _list_buffers(self, part: Part) -> list[Any]:
        """Return the arrays that `function.py` numbers."""
        plan, shape, estimate, arrays = self._plan, self._shape, self._estimate, self._tables.arrays
        slopes = plan.outer_terms.compute_effects(estimate, np.arange(len(shape.variables) + 2))
        slopes[-1] = self._options.null_intercept or 0.0
        class_terms = self._run.class_terms
        effects = class_terms.compute_effects(estimate, [0])[0] if class_terms else np.zeros(1)
        if shape.is_proportional and not can_separate_predictor([*effects, slopes[-1, 0]]):
            raise UnsupportedModelError
        groups = zip(plan.group_terms, shape.groups, strict=True)
        return [
            part.heights,
            part.lane_codes,
            plan.node_weights,
            self._family.evaluate_rows(0.0, effects)[2] if shape.is_proportional else effects,
            np.ascontiguousarray(slopes.T),
            arrays.lane_sums,
            allocate_aligned(count_tile_floats(shape)),
            *(terms.compute_effects(estimate, group.variables) for terms, group in groups),
            *(arrays.partials[start:] for start in self._tables.starts[:-1]),
        ]

    def _add_part(self, part: Part, check_interrupt: Callable[[], None]) -> None:
        plan, kernel, buffers = self._plan, get_kernel(self._shape), self._list_buffers(part)
        operands = np.array(list(map(_encode_operand, plan.operands)), np.int64)
        addresses = np.array([array.ctypes.data for array in buffers], np.int64)
        slices = freeze_array(part.slice_starts), freeze_array(part.heights)
        arguments = kernel.address, operands, addresses, self._tables.arrays, *slices
        computed = {
            i: item for i, item in enumerate(plan.operands) if isinstance(item, ComputedColumn)
        }
        if not computed:
            check_interrupt()
            add_slices(*arguments, 0, len(part.heights), 0)
            return
        names = {name for item in computed.values() for name in item.names} - plan.constants.keys()
        for chunk in iterate_chunks(part, names):
            check_interrupt()
            domain = Domain(plan.model.design, chunk.slot_count, chunk.columns, plan.constants)
            arrays: dict[int, Any] = {
                i: c.load_chunk(part, chunk.first_slot, domain) for i, c in computed.items()
            }
            for index, array in arrays.items():
                operands[index] = array.ctypes.data - chunk.first_slot * array.itemsize
            add_slices(
                *arguments, chunk.first_slice, chunk.stop_slice, chunk.first_slot // LANE_COUNT
            )

    def _expand_sums(self) -> Sums:
        shape, tables, size = self._shape, self._tables, len(self._estimate)
        gradient = tables.compute_gradient(size)
        hessians = [tables.compute_hessian(size, term) for term in shape.information_terms]
        if shape.is_proportional:
            score, observed, _, *factors = self._family.evaluate_rows(0.0, 0.0)
            gradient, hessians = score * gradient, [observed * item for item in hessians] + hessians
            deviance, pearson = (factor * tables.get_total(EXPECTED) for factor in factors)
        elif hessians:
            deviance, pearson = tables.get_total(DEVIANCE), tables.get_total(PEARSON)
        if not hessians:
            return Sums(0, gradient, np.zeros((0, 0)), None, 0.0, 0.0, None)
        expected = hessians[-1] if self._options.with_expected else None
        return Sums(0, gradient, hessians[0], expected, deviance, pearson, self._expand_null_sums())

    def _expand_null_sums(self) -> NullSums | None:
        if (intercept := self._options.null_intercept) is None:
            return None
        if not self._shape.has_null_weight:
            return NullSums(*map(self._tables.get_total, NULL_TERMS))
        score, observed, _, deviance, _ = self._family.evaluate_rows(0.0, intercept)
        weight = self._tables.get_total(NULL_WEIGHT)
        return NullSums(weight * score, weight * observed, weight * deviance)


def _encode_operand(content: Any) -> int:
    if isinstance(content, np.ndarray):
        assert content.flags.c_contiguous
        return int(content.ctypes.data)
    if isinstance(content, float):
        return int(np.float64(content).view(np.int64))
    return content if isinstance(content, int) else 0
