"""The tables that the kernel of a run fills, and their conversion to sums in parameters."""

import itertools
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from fewround.kernels.fused.domains import Terms
from fewround.kernels.fused.driver import Tables
from fewround.kernels.fused.expansion import add_group_products, add_pair_products, add_scores
from fewround.kernels.fused.plan import Plan, list_table_shapes
from fewround.kernels.fused.shape import (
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
        self._layouts, self._outer_moments = list_tables(shape), list_outer_moments(shape)
        self._shapes = list_table_shapes(shape, plan.group_terms)
        self.starts = [0, *itertools.accumulate(_align(math.prod(item)) for item in self._shapes)]
        terms = plan.outer_terms.select_terms(slice(plan.global_term_count, None))
        self._outer_parameters = np.flatnonzero(np.bincount(terms.parameters.ravel()))
        self._crossings = list(self._iterate_crossings(sorted(set(terms.variables.tolist()))))
        width = _align(self._crossings[-1].codes.stop) if self._crossings else 0
        self.arrays = Tables(
            allocate_aligned(self.starts[-1]),
            allocate_aligned(self.starts[-1]),
            self.starts[len(shape.groups)],
            _allocate_matrix(len(self._outer_moments), REGISTER_WIDTH),
            np.zeros((len(terms.values), len(self._outer_moments))),
            np.array(list(map(self._describe_crossing, self._crossings)), np.intp).reshape(-1, 5),
            _allocate_matrix(len(self._outer_parameters), width),
            terms._replace(parameters=self._outer_parameters.searchsorted(terms.parameters)),
            allocate_aligned(width),
            any(group.varies_in_cell for group in shape.groups),
            np.zeros(1, np.int64),
        )

    def _iterate_crossings(self, outer_variables: list[int]) -> Iterator[_Crossing]:
        start, terms = 0, self._shape.information_terms
        for index, group in enumerate(self._shape.groups):
            for term, variable, outer in itertools.product(terms, group.variables, outer_variables):
                stop = start + self._shapes[index][0]
                yield _Crossing(term, index, variable, outer, slice(start, stop))
                start = _align(stop)

    def _describe_crossing(self, item: _Crossing) -> tuple[int, ...]:
        moment, index = (
            create_moment(item.term, item.variable, item.outer_variable),
            item.group_index,
        )
        (code_count, width), column = (
            self._shapes[index],
            self._layouts[index].moments.index(moment),
        )
        return self.starts[index] + column, width, code_count, item.outer_variable, item.codes.start

    def collect_totals(self) -> None:
        self.arrays.totals[:] += self.arrays.partials

    def get_total(self, term: str) -> float:
        return float(self.arrays.outer_sums[:, self._outer_moments.index((term, 0, 0))].sum())

    def _get_table(self, index: int) -> FloatArray:
        shape, start = self._shapes[index], self.starts[index]
        return self.arrays.totals[start : start + math.prod(shape)].reshape(shape)

    def _list_groups(self, term: str) -> list[tuple[Terms, FloatArray, tuple[Moment, ...]]]:
        """Return the terms, table and moments of the outer group, the others and the classes."""
        groups = [(self._plan.outer_terms, self.arrays.outer_sums, self._outer_moments)]
        for index, terms in enumerate(self._plan.group_terms):
            groups.append((terms, self._get_table(index), self._layouts[index].moments))
        if self._class_terms:
            totals = [[self.get_total(name)] for name in self._shape.list_class_terms(term)]
            groups.append((self._class_terms, np.array(totals), (create_moment(term),)))
        return groups

    def _index_moments(self, moments: tuple[Moment, ...], term: str) -> Any:
        """Return the position of each product of `term` and two variables, or 0 if it has none."""
        positions = np.zeros((len(self._shape.variables) + 1,) * 2, np.intp)
        for position, (name, first, second) in enumerate(moments):
            if name == term:
                positions[first, second] = positions[second, first] = position
        return positions

    def compute_gradient(self, parameter_count: int) -> FloatArray:
        gradient, term = np.zeros(parameter_count), self._shape.score_term
        for terms, table, moments in self._list_groups(term):
            add_scores(gradient, terms, table, self._index_moments(moments, term)[0])
        return gradient

    def compute_hessian(self, parameter_count: int, term: str) -> FloatArray:
        half = np.zeros((parameter_count, parameter_count))
        for terms, table, moments in self._list_groups(term):
            add_group_products(half, terms, table, self._index_moments(moments, term))
        for item in itertools.chain(self._iterate_margins(term), self._iterate_pairs(term)):
            add_pair_products(half, *item._replace(table=np.ascontiguousarray(item.table)))
        return np.asarray(half + half.T)

    def _iterate_margins(self, term: str) -> Iterator[_Product]:
        """Yield the products of each group with the global terms and with the classes."""
        plan, class_names = self._plan, self._shape.list_class_terms(term)
        first = plan.outer_terms.select_terms(slice(plan.global_term_count), slice(1))
        global_terms = _create_code_terms(first.parameters, first.values)
        groups = self._list_groups(term)[: 1 + len(plan.group_terms)]
        for index, (terms, table, moments) in enumerate(groups):
            for variable in set(terms.variables.tolist()):
                if index:  # the outer group has the global terms itself
                    columns = self._index_moments(moments, term)[variable, first.variables]
                    yield _Product(terms, variable, global_terms, 0, table[:, columns])
                if self._class_terms:
                    columns = [moments.index((name, variable, 0)) for name in class_names]
                    yield _Product(terms, variable, self._class_terms, 0, table[:, columns])

    def _iterate_pairs(self, term: str) -> Iterator[_Product]:
        groups, terms = self._shape.groups, self._plan.group_terms
        for index in range(len(groups), len(self._layouts)):
            (left, right), moments = self._layouts[index]
            for first, second in itertools.product(groups[left].variables, groups[right].variables):
                table = self._get_table(index)[
                    :, :, moments.index(create_moment(term, first, second))
                ]
                yield _Product(terms[left], first, terms[right], second, table)
        outer = _create_code_terms(self._outer_parameters, np.ones(len(self._outer_parameters)))
        for item in self._crossings:
            if item.term == term:
                table = self.arrays.cross_sums[:, item.codes]
                yield _Product(outer, 0, terms[item.group_index], item.variable, table)


def _align(count: int) -> int:
    return count + -count % LANE_COUNT


def _allocate_matrix(row_count: int, column_count: int) -> FloatArray:
    return allocate_aligned(row_count * column_count).reshape(row_count, column_count)


def _create_code_terms(parameters: Any, values: FloatArray) -> Terms:
    """Return one term without a variable, which has a code for each of `parameters`."""
    is_invalid = np.zeros(parameters.size, np.bool_)
    return Terms(parameters.reshape(-1, 1), values.reshape(-1, 1), np.zeros(1, np.intp), is_invalid)
