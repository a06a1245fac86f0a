"""The tables that the kernel of a run fills, and their conversion to sums in parameters."""

import functools
import itertools
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.fused.domains import Terms
from fewround.kernels.fused.driver import CROSSING_COLUMNS, Tables
from fewround.kernels.fused.expansion import add_group_products, add_pair_products, add_scores
from fewround.kernels.fused.plan import Plan, list_table_shapes
from fewround.kernels.fused.shape import (
    Codes,
    Moment,
    Shape,
    create_moment,
    list_outer_moments,
    list_tables,
)
from fewround.kernels.tile import allocate_aligned
from fewround.kernels.vector_ir import REGISTER_WIDTH
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import LANE_COUNT

_BLOCK_PARTITION_COUNT = 2**14  # the most whose sums are added one after the other


class _Group(NamedTuple):
    terms: Terms
    table: FloatArray  # by code and moment
    moments: tuple[Moment, ...]


class _Crossing(NamedTuple):
    """See `Tables.crossings`."""

    term: str
    group_index: int
    variable: int  # of the group
    outer_variable: int
    codes: slice  # of a row of `Tables.cross_sums`


class _Product(NamedTuple):
    """The arguments of `add_pair_products`."""

    left: Terms
    left_variable: int
    right: Terms
    right_variable: int
    table: FloatArray


class RunTables:
    def __init__(self, plan: Plan, shape: Shape, class_terms: Terms | None) -> None:
        self._plan, self._shape, self._class_terms = plan, shape, class_terms
        self._pass_plans, self._outer_moments = list_tables(shape), list_outer_moments(shape)
        self._shapes = list_table_shapes(shape, plan.group_terms)
        self.starts = [0, *itertools.accumulate(_align(math.prod(item)) for item in self._shapes)]
        terms = plan.outer_terms.select_terms(slice(plan.global_term_count, None))
        self._outer_parameters = np.flatnonzero(np.bincount(terms.parameters.ravel()))
        self._crossings = list(self._iterate_crossings(sorted(set(terms.variables.tolist()))))
        width = _align(self._crossings[-1].codes.stop) if self._crossings else 0
        cross_shape = len(self._outer_parameters) + 1, width
        size = self.starts[-1] + math.prod(cross_shape)
        self.arrays = Tables(
            partials := allocate_aligned(size),
            allocate_aligned(size),
            allocate_aligned(len(self._outer_moments) * REGISTER_WIDTH).reshape(-1, REGISTER_WIDTH),
            np.zeros((len(terms.values), len(self._outer_moments))),
            self._describe_crossings(),
            partials[self.starts[-1] :].reshape(cross_shape),
            terms._replace(parameters=self._outer_parameters.searchsorted(terms.parameters)),
            allocate_aligned(width),
            any(group.varies_in_cell for group in shape.groups),
            self._locate_cell_table(),
            np.zeros(2, np.int64),
        )

    def _locate_cell_table(self) -> tuple[int, int]:
        """Return the range of the table that has a row for each cell of a partition."""
        cell_addends = {((Codes("inner", i), None),) for i in range(self._shape.inner_group_count)}
        for index, table in enumerate(self._pass_plans):
            if {self._shape.groups[i].addends for i in table.group_indices} == cell_addends:
                return self.starts[index], self.starts[index + 1]
        return 0, 0

    def _iterate_crossings(self, outer_variables: list[int]) -> Iterator[_Crossing]:
        start, terms = 0, self._shape.information_terms
        for index, group in enumerate(self._shape.groups):
            for term, variable, outer in itertools.product(terms, group.variables, outer_variables):
                stop = start + self._shapes[index][0]
                yield _Crossing(term, index, variable, outer, slice(start, stop))
                start = _align(stop)

    def _find_column(self, item: _Crossing) -> int:
        moment = create_moment(item.term, item.variable, item.outer_variable)
        return self._pass_plans[item.group_index].moments.index(moment)

    def _describe_crossings(self) -> NDArray[np.intp]:
        rows = np.zeros((len(self._crossings), len(CROSSING_COLUMNS)), np.intp)
        sources = [self.starts[c.group_index] + self._find_column(c) for c in self._crossings]
        for index, (item, source) in enumerate(zip(self._crossings, sources, strict=True)):
            (code_count, width), is_last = (
                self._shapes[item.group_index],
                source not in sources[index + 1 :],
            )
            rows[index] = source, width, code_count, item.outer_variable, item.codes.start, is_last
        return rows

    def collect_totals(self) -> None:
        """Move the whole sums to `partials`."""
        self.arrays.partials[:] += self.arrays.totals
        for item in self._crossings:
            table = self._get_table(item.group_index)
            table[:, self._find_column(item)] += self.arrays.cross_sums[-1, item.codes]

    def get_total(self, term: str) -> float:
        return float(self.arrays.outer_sums[:, self._outer_moments.index((term, 0, 0))].sum())

    def _get_table(self, index: int) -> FloatArray:
        shape, start = self._shapes[index], self.starts[index]
        return self.arrays.partials[start : start + math.prod(shape)].reshape(shape)

    def _list_groups(self) -> list[_Group]:
        return [
            _Group(terms, self._get_table(index), self._pass_plans[index].moments)
            for index, terms in enumerate(self._plan.group_terms)
        ]

    def _list_outer_blocks(self) -> list[_Group]:
        terms, table = self._plan.outer_terms, self.arrays.outer_sums
        blocks = (
            slice(i, i + _BLOCK_PARTITION_COUNT)
            for i in range(0, len(table), _BLOCK_PARTITION_COUNT)
        )
        return [
            _Group(terms.select_terms(slice(None), b), table[b], self._outer_moments)
            for b in blocks
        ]

    def _list_classes(self, term: str) -> list[_Group]:
        totals = np.array([[self.get_total(name)] for name in self._shape.list_class_terms(term)])
        return (
            [_Group(self._class_terms, totals, (create_moment(term),))] if self._class_terms else []
        )

    def _index_moments(self, moments: tuple[Moment, ...], term: str) -> Any:
        """Return the position of each product of `term` and two variables, or 0 if it has none."""
        positions = np.zeros((len(self._shape.variables) + 1,) * 2, np.intp)
        for position, (name, first, second) in enumerate(moments):
            if name == term:
                positions[first, second] = positions[second, first] = position
        return positions

    def compute_gradient(self, parameter_count: int) -> FloatArray:
        term = self._shape.score_term
        groups = [*self._list_outer_blocks(), *self._list_groups(), *self._list_classes(term)]
        gradients = np.zeros((len(groups), parameter_count))
        for gradient, (terms, table, moments) in zip(gradients, groups, strict=True):
            add_scores(gradient, terms, table, self._index_moments(moments, term)[0])
        return np.asarray(gradients.sum(axis=0))

    def compute_hessian(self, parameter_count: int, term: str) -> FloatArray:
        blocks, groups = self._list_outer_blocks(), self._list_groups()
        halves = np.zeros((len(blocks), parameter_count, parameter_count))
        for half, block in zip(halves, blocks, strict=True):
            self._add_group(half, block, term)
        half = functools.reduce(np.add, halves)
        for group in groups:
            self._add_group(half, group, term)
        for terms, table, _ in self._list_classes(term):
            add_group_products(half, terms, table, np.zeros((1, 1), np.intp))
        for product in (*self._iterate_margins(groups, term), *self._iterate_pairs(term)):
            _add_product(half, product)
        return np.asarray(half + half.T)

    def _add_group(self, half: FloatArray, group: _Group, term: str) -> None:
        """Add the products of its terms with each other, and with those of the classes."""
        (terms, table, moments), names = group, self._shape.list_class_terms(term)
        add_group_products(half, terms, table, self._index_moments(moments, term))
        if self._class_terms:
            for variable in set(terms.variables.tolist()):
                columns = [moments.index((name, variable, 0)) for name in names]
                _add_product(
                    half, _Product(terms, variable, self._class_terms, 0, table[:, columns])
                )

    def _iterate_margins(self, groups: list[_Group], term: str) -> Iterator[_Product]:
        """Yield the products of each group with the global terms."""
        first = self._plan.outer_terms.select_terms(slice(self._plan.global_term_count), slice(1))
        global_terms = _create_code_terms(first.parameters, first.values)
        for terms, table, moments in groups:
            for variable in set(terms.variables.tolist()):
                columns = self._index_moments(moments, term)[variable, first.variables]
                yield _Product(terms, variable, global_terms, 0, table[:, columns])

    def _iterate_pairs(self, term: str) -> Iterator[_Product]:
        groups, terms = self._shape.groups, self._plan.group_terms
        for index in range(len(groups), len(self._pass_plans)):
            (left, right), moments = self._pass_plans[index]
            for first, second in itertools.product(groups[left].variables, groups[right].variables):
                table = self._get_table(index)[
                    :, :, moments.index(create_moment(term, first, second))
                ]
                yield _Product(terms[left], first, terms[right], second, table)
        outer = _create_code_terms(self._outer_parameters, np.ones(len(self._outer_parameters)))
        for item in self._crossings:
            if item.term == term:
                table = self.arrays.cross_sums[:-1, item.codes]
                yield _Product(outer, 0, terms[item.group_index], item.variable, table)


def _add_product(half: FloatArray, product: _Product) -> None:
    add_pair_products(half, *product._replace(table=np.ascontiguousarray(product.table)))


def _align(count: int) -> int:
    return count + -count % LANE_COUNT


def _create_code_terms(parameters: Any, values: FloatArray) -> Terms:
    """Return one term without a variable, which has a code for each of `parameters`."""
    is_invalid = np.zeros(parameters.size, np.bool_)
    return Terms(parameters.reshape(-1, 1), values.reshape(-1, 1), np.zeros(1, np.intp), is_invalid)
