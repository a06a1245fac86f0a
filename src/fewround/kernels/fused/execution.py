"""The sums of one run over a part, at one estimate."""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from fewround.columns.construction import slice_column
from fewround.kernels.fused.compiler import get_kernel
from fewround.kernels.fused.domains import Domain, Terms
from fewround.kernels.fused.driver import Tables, add_slices, freeze_array
from fewround.kernels.fused.expansion import add_group_products, add_pair_products, add_scores
from fewround.kernels.fused.function import count_tile_floats
from fewround.kernels.fused.inputs import ComputedColumn
from fewround.kernels.fused.plan import UnsupportedModelError
from fewround.kernels.fused.runs import Run
from fewround.kernels.fused.shape import (
    DEVIANCE,
    EXPECTED,
    NULL_TERMS,
    NULL_WEIGHT,
    OBSERVED,
    PEARSON,
    Moment,
    create_moment,
    list_outer_moments,
    list_tables,
)
from fewround.kernels.sums import NullSums, Sums, SumsOptions
from fewround.kernels.tile import allocate_aligned
from fewround.kernels.vector_ir import REGISTER_WIDTH
from fewround.model.design.design import Design
from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column
from fewround.segments.format import LANE_COUNT, Part
from fewround.segments.reader import SliceRange

_CHUNK_STEP_COUNT = 2**14  # of a computed column
_MAXIMUM_MOMENT_COUNT = 128  # in the tables of the groups and the pairs
_MAXIMUM_TABLE_SIZE = 2**21  # in floats, of all those tables


def compute_run_sums(
    design: Design,
    family: Family,
    estimate: FloatArray,
    part: Part,
    run: Run,
    options: SumsOptions,
    check_interrupt: Callable[[], None],
) -> Sums:
    """Return sums without a row count. They are not finite if a row has an unknown label."""
    execution = _Execution(family, estimate, run, options)
    execution.add_part(design, part, check_interrupt)
    return execution.expand_sums()


class _Execution:
    def __init__(
        self, family: Family, estimate: FloatArray, run: Run, options: SumsOptions
    ) -> None:
        self._family, self._estimate, self._run, self._options = family, estimate, run, options
        plan, shape = run.plan, run.plan.shape
        informations = [EXPECTED] if shape.is_proportional else [OBSERVED, EXPECTED]
        self._shape = shape = shape._replace(
            information_terms=tuple(informations[: options.count_copies(family)]),
            # A null model that costs one addition is always summed, which saves a compilation.
            has_null_model=options.with_hessian
            and (
                options.null_intercept is not None or (shape.has_null_weight and not shape.offset)
            ),
        )
        self._plan, self._layouts = plan, list_tables(shape)
        self._outer_moments = list_outer_moments(shape)
        self._table_shapes = [
            (*(len(plan.group_terms[index].values) for index in item.group_indices), item.width)
            for item in self._layouts
        ]
        sizes = [int(np.prod(item)) for item in self._table_shapes]
        self._starts = [0, *itertools.accumulate(size + -size % LANE_COUNT for size in sizes)]
        moment_count = sum(len(item.moments) for item in self._layouts)
        if self._starts[-1] > _MAXIMUM_TABLE_SIZE or moment_count > _MAXIMUM_MOMENT_COUNT:
            raise UnsupportedModelError
        self._allocate_tables()

    def _allocate_tables(self) -> None:
        plan, shape = self._plan, self._shape
        terms = plan.outer_terms.select_terms(slice(plan.global_term_count, None))
        self._outer_parameters = np.flatnonzero(np.bincount(terms.parameters.ravel()))
        terms = terms._replace(parameters=self._outer_parameters.searchsorted(terms.parameters))
        self._crossings, rows, width = [], [], 0
        for index, group in enumerate(shape.groups):
            layout, code_count = self._layouts[index], self._table_shapes[index][0]
            for term, outer_variable, variable in itertools.product(
                shape.information_terms, sorted(set(terms.variables.tolist())), group.variables
            ):
                column = layout.moments.index(create_moment(term, outer_variable, variable))
                source = self._starts[index] + column
                rows.append((source, layout.width, code_count, outer_variable, width))
                self._crossings.append((term, index, variable, slice(width, width + code_count)))
                width += code_count + -code_count % LANE_COUNT
        moment_count = len(self._outer_moments)
        self._tables = Tables(
            allocate_aligned(self._starts[-1]),
            allocate_aligned(self._starts[-1]),
            self._starts[len(shape.groups)],
            allocate_aligned(moment_count * REGISTER_WIDTH).reshape(moment_count, -1),
            np.zeros((len(terms.values), moment_count)),
            np.array(rows, np.intp).reshape(-1, 5),
            allocate_aligned(len(self._outer_parameters) * width).reshape(
                len(self._outer_parameters), width
            ),
            terms,
            allocate_aligned(width),
            any(group.varies_in_cell for group in shape.groups),
            np.zeros(1, np.int64),
        )

    def _list_buffers(self, part: Part) -> list[Any]:
        """Return the arrays that `function.py` numbers."""
        plan, shape, estimate, run = self._plan, self._shape, self._estimate, self._run
        slopes = plan.outer_terms.compute_effects(estimate, np.arange(len(shape.variables) + 2))
        slopes[-1] = self._options.null_intercept or 0.0
        effects = (
            run.class_terms.compute_effects(estimate, [0])[0] if run.class_terms else np.zeros(1)
        )
        groups = zip(plan.group_terms, shape.groups, strict=True)
        return [
            part.heights,
            part.lane_codes,
            plan.node_weights,
            self._family.evaluate_rows(0.0, effects)[2] if shape.is_proportional else effects,
            np.ascontiguousarray(slopes.T),
            self._tables.lane_sums,
            allocate_aligned(count_tile_floats(shape)),
            *(terms.compute_effects(estimate, group.variables) for terms, group in groups),
            *(self._tables.partials[start:] for start in self._starts[:-1]),
        ]

    def add_part(self, design: Design, part: Part, check_interrupt: Callable[[], None]) -> None:
        kernel, buffers, contents = (
            get_kernel(self._shape),
            self._list_buffers(part),
            self._plan.operands,
        )
        addresses = np.array([array.ctypes.data for array in buffers], np.int64)
        computed = {i: item for i, item in enumerate(contents) if isinstance(item, ComputedColumn)}
        operands = np.array(list(map(_encode_operand, contents)), np.int64)
        names = sorted({name for item in computed.values() for name in item.names})
        names = [name for name in names if name not in self._plan.constants]
        slices = freeze_array(part.slice_starts), freeze_array(part.heights)
        for first_slice, stop_slice, first_step, stop_step in _divide_slices(part, bool(computed)):
            check_interrupt()
            start, stop = first_step * LANE_COUNT, stop_step * LANE_COUNT
            arrays: dict[int, Any] = {}
            slices_range = SliceRange(part, first_slice, stop_slice, start, stop)
            columns = {name: _read_column(part, slices_range, name) for name in names}
            for index, item in computed.items():
                values = item.compute(Domain(design, stop - start, columns, self._plan.constants))
                arrays[index] = np.ascontiguousarray(values, item.dtype)
                operands[index] = arrays[index].ctypes.data - start * arrays[index].itemsize
            arguments = kernel.address, operands, addresses, self._tables
            add_slices(*arguments, *slices, first_slice, stop_slice, first_step)

    def _get_table(self, index: int) -> FloatArray:
        shape, start = self._table_shapes[index], self._starts[index]
        return self._tables.totals[start : start + int(np.prod(shape))].reshape(shape)

    def _list_groups(self) -> list[tuple[Terms, FloatArray, tuple[Moment, ...]]]:
        """Return the terms, the table and its moments for the outer group, then for the others."""
        groups = [(self._plan.outer_terms, self._tables.outer_sums, self._outer_moments)]
        return groups + [
            (terms, self._get_table(index), self._layouts[index].moments)
            for index, terms in enumerate(self._plan.group_terms)
        ]

    def _get_total(self, term: str) -> float:
        return float(self._tables.outer_sums[:, self._outer_moments.index((term, 0, 0))].sum())

    def _index_moments(self, moments: tuple[Moment, ...], term: str) -> Any:
        """Return the position of each product of `term` and two variables, or 0 if it has none."""
        positions = np.zeros((len(self._shape.variables) + 1,) * 2, np.intp)
        for position, (name, first, second) in enumerate(moments):
            if name == term:
                positions[first, second] = positions[second, first] = position
        return positions

    def expand_sums(self) -> Sums:
        shape, family, options = self._shape, self._family, self._options
        self._tables.totals[:] += self._tables.partials
        gradient = np.zeros(len(self._estimate))
        for terms, table, moments in self._list_groups():
            add_scores(gradient, terms, table, self._index_moments(moments, shape.score_term)[0])
        if class_terms := self._run.class_terms:
            add_scores(
                gradient, class_terms, self._sum_classes(shape.score_term), np.zeros(1, np.intp)
            )
        hessians = list(map(self._expand_hessian, shape.information_terms))
        deviance = pearson = 0.0
        if shape.is_proportional:
            score, observed, _, *others = family.evaluate_rows(0.0, 0.0)
            deviance, pearson = (item * self._get_total(EXPECTED) for item in others)
            gradient, hessians = score * gradient, [observed * item for item in hessians] + hessians
        elif hessians:
            deviance, pearson = self._get_total(DEVIANCE), self._get_total(PEARSON)
        null = None
        if hessians and options.null_intercept is not None:
            if shape.has_null_weight:
                score, observed, _, null_deviance, _ = family.evaluate_rows(
                    0.0, options.null_intercept
                )
                weight = self._get_total(NULL_WEIGHT)
                null = NullSums(weight * score, weight * observed, weight * null_deviance)
            else:
                null = NullSums(*map(self._get_total, NULL_TERMS))
        hessian = hessians[0] if hessians else np.zeros((0, 0))
        expected = hessians[-1] if hessians and options.with_expected else None
        return Sums(0, gradient, hessian, expected, deviance, pearson, null)

    def _sum_classes(self, term: str) -> FloatArray:
        return np.array([[self._get_total(name)] for name in self._shape.list_class_terms(term)])

    def _expand_hessian(self, term: str) -> FloatArray:
        plan, shape = self._plan, self._shape
        half = np.zeros((len(self._estimate),) * 2)

        def add_pair(left: Terms, variable: int, right: Terms, other: int, table: Any) -> None:
            add_pair_products(half, left, variable, right, other, np.ascontiguousarray(table))

        global_terms = plan.outer_terms.select_terms(slice(plan.global_term_count), slice(1))
        for index, (terms, table, moments) in enumerate(self._list_groups()):
            positions = self._index_moments(moments, term)
            add_group_products(half, terms, table, positions)
            for variable in set(terms.variables.tolist()):
                if index:
                    # Each global term is one code of a group without variables.
                    columns = table[:, positions[variable, global_terms.variables]]
                    add_pair(terms, variable, _transpose_terms(global_terms), 0, columns)
                if class_terms := self._run.class_terms:
                    indices = [
                        moments.index((name, variable, 0)) for name in shape.list_class_terms(term)
                    ]
                    add_pair(terms, variable, class_terms, 0, table[:, indices])
        if class_terms := self._run.class_terms:
            add_group_products(
                half, class_terms, self._sum_classes(term), np.zeros((1, 1), np.intp)
            )
        for index, layout in list(enumerate(self._layouts))[len(shape.groups) :]:
            (left, right), table = layout.group_indices, self._get_table(index)
            for first, second in itertools.product(
                *(shape.groups[i].variables for i in (left, right))
            ):
                column = table[:, :, layout.moments.index(create_moment(term, first, second))]
                add_pair(plan.group_terms[left], first, plan.group_terms[right], second, column)
        parameters = self._outer_parameters[None]
        outer_terms = _transpose_terms(
            global_terms._replace(parameters=parameters, values=np.ones(parameters.shape))
        )
        for name, index, variable, codes in self._crossings:
            if name == term:
                table = self._tables.cross_sums[:, codes]
                add_pair(outer_terms, 0, plan.group_terms[index], variable, table)
        return np.asarray(half + half.T)


def _transpose_terms(terms: Terms) -> Terms:
    """Return one term without a variable, with a code for each of `terms`, which have one code."""
    parameters, values = terms.parameters.reshape(-1, 1), terms.values.reshape(-1, 1)
    return Terms(parameters, values, np.zeros(1, np.intp), terms.is_invalid)


def _read_column(part: Part, slices: SliceRange, name: str) -> Column:
    if column := part.columns.get(name):
        return slice_column(column, slices.first_slot, slices.stop_slot)
    return slices.read_column(
        name, np.arange(slices.stop_slot - slices.first_slot, dtype=np.uint32)
    )


def _encode_operand(content: Any) -> int:
    if isinstance(content, np.ndarray):
        assert content.flags.c_contiguous
        return int(content.ctypes.data)
    if isinstance(content, float):
        return int(np.float64(content).view(np.int64))
    return content if isinstance(content, int) else 0


def _divide_slices(part: Part, has_chunks: bool) -> Iterator[tuple[int, int, int, int]]:
    """Yield the first and the stop slice of each chunk, and likewise its steps."""
    if not has_chunks:
        yield 0, len(part.heights), 0, int(part.step_starts[-1])
        return
    first_slice = first_step = 0
    while first_slice < len(part.heights):
        stops = part.heights[first_slice : first_slice + _CHUNK_STEP_COUNT].cumsum(dtype=np.int32)
        count = int(stops.searchsorted(_CHUNK_STEP_COUNT, "right"))
        bounds = first_slice + count, first_step + int(stops[count - 1])
        yield first_slice, bounds[0], first_step, bounds[1]
        first_slice, first_step = bounds
