"""The parts of a layout, and their conversion to the batches that the kernels read."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.construction import count_column_bytes
from fewround.columns.operations import get_values
from fewround.expressions.nodes import list_columns
from fewround.kernels.cell_loops import MAXIMUM_VARIABLE_COUNT, SLICE_WIDTH
from fewround.kernels.cells import CellBatch, CellGroups, Slices, expand_codes
from fewround.lru import LruCache
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.deferred_columns import find_spline_products
from fewround.model.design.design import Design, EncodedBatch, Roles, Term, find_parameter_indices
from fewround.model.design.encoding import Encoder
from fewround.passes.shared_cache import compute_key
from fewround.protocol.rows import Batch, Column

Columns = Mapping[str | int, Column]  # by the name of a stored column, or by one of `ROLES`
# `SOURCE` has the index of each row's batch, if no rows were merged.
RESPONSE, EXPOSURE, OFFSET, WEIGHTS, SOURCE = ROLES = range(5)
NameSets = frozenset[frozenset[str]]  # of stored columns; each must be in one group

# Relative to a plain row: a row of a cell, and a cell's update for each inner group.
_ROW_COST, _CODE_COST = 0.3, 0.15
# Of thinning. Below it the exact score is faster; above it small partitions would add variance.
_MINIMUM_INTERVAL, _MAXIMUM_INTERVAL = 5, 16
_ENCODED_GROUPS = LruCache[tuple[int, bytes], CellGroups](64)  # by `groups_id` and design
# A small part without cells keeps its batch for the latest design, since fixed costs dominate it.
_MAXIMUM_RETAINED_ROW_COUNT = 2**16
_ENCODED_PARTS: "WeakKeyDictionary[LayoutPart, tuple[bytes, EncodedBatch]]" = WeakKeyDictionary()


@dataclass(frozen=True, slots=True)
class Group:
    code_count: int
    columns: dict[str, Column]  # with a value for each code


@dataclass(frozen=True, slots=True)
class Cells:
    """The stored columns that have one value for many rows. See `kernels.cells`."""

    groups: tuple[Group, ...]
    groups_id: int  # equal in the parts whose `groups` are
    slices: Slices

    def expand_column(self, name: str) -> Column:
        """Return its value for each row."""
        index = next(index for index, group in enumerate(self.groups) if name in group.columns)
        column, slices = self.groups[index].columns[name], self.slices
        first_code = sum(group.code_count for group in self.groups[:index])
        values, nulls = (
            None if array is None else expand_codes(array, slices, index, first_code)
            for array in (column.values, column.nulls)
        )
        assert values is not None
        return replace(column, values=values, nulls=nulls)


@dataclass(frozen=True, slots=True, eq=False, weakref_slot=True)
class LayoutPart:
    """Selected rows. `where` has been applied, and the roles have been evaluated."""

    row_count: int
    columns: dict[str, Column]
    roles: tuple[Column | None, ...]  # in the order of `ROLES`; a zero response is None
    cells: Cells | None = None

    def count_bytes(self) -> int:
        columns = [*self.columns.values(), *filter(None, self.roles)]
        arrays = self.cells.slices if self.cells else ()
        return sum(map(count_column_bytes, columns)) + sum(array.nbytes for array in arrays)

    def estimate_cost(self) -> float:
        """Return the number of plain rows over which a round takes as long."""
        if self.cells is None:
            return self.row_count
        return _ROW_COST * self.row_count + _CODE_COST * self.cells.slices.codes.size

    def select_sources(self, is_selected: NDArray[np.uint8]) -> "LayoutPart":
        """Return it with a zero weight in the rows of the other batches."""
        *roles, weights, sources = self.roles
        assert sources is not None
        mask = Column("integer", sources.values, is_selected)
        weights = Column("float", get_values(weights) * get_values(mask)) if weights else mask
        return replace(self, roles=(*roles, weights, sources))

    def thin_rows(self, share: float) -> "LayoutPart":
        """Return at least `share` of the rows, weighted so that they estimate the score of all.

        Only unmerged cells without a response are thinned. They have no event and no rare level.
        """
        interval = min(int(1 / share), _MAXIMUM_INTERVAL)
        response, exposure, offset, weights, sources = self.roles
        is_short = self.row_count < SLICE_WIDTH * interval
        if interval < _MINIMUM_INTERVAL or is_short or response or not (self.cells and sources):
            return self
        vectors = slice(interval // 2, None, interval)

        def copy_vectors(array: NDArray[Any]) -> NDArray[Any]:
            return array.view(f"V{SLICE_WIDTH * array.itemsize}")[vectors].copy().view(array.dtype)

        def select_rows(column: Column) -> Column:
            nulls = None if column.nulls is None else copy_vectors(column.nulls)
            return replace(column, values=copy_vectors(column.values), nulls=nulls)

        slices = self.cells.slices.select_vectors(vectors)
        row_count = SLICE_WIDTH * len(slices.heights)
        multipliers = np.full(row_count, interval, np.float64)
        if weights:
            multipliers *= get_values(select_rows(weights))
        exposure, offset = (column and select_rows(column) for column in (exposure, offset))
        return LayoutPart(
            row_count,
            {name: select_rows(column) for name, column in self.columns.items()},
            (None, exposure, offset, Column("float", multipliers), None),
            replace(self.cells, slices=slices),
        )


def create_part(row_count: int, columns: Columns, cells: Cells | None = None) -> LayoutPart:
    stored = {name: column for name, column in columns.items() if isinstance(name, str)}
    return LayoutPart(row_count, stored, tuple(map(columns.get, ROLES)), cells)


def list_cell_columns(design: Design) -> NameSets:
    """Return the columns of each term's factors, or none if the design cannot use cells."""
    terms = [term for term in design.terms if term.factor_indices]
    if (
        len(design.variables) > MAXIMUM_VARIABLE_COUNT
        or any(variable.expression.operator == "spline" for variable in design.variables)
        or find_spline_products(design.variables)
        or any(term.variable_index is not None for term in terms)
    ):
        return frozenset()
    return frozenset(_list_term_columns(design, term) for term in terms)


def covers_name_sets(name_sets: NameSets, others: NameSets) -> bool:
    """Return whether cells that were built for `name_sets` serve a design with `others`."""
    return bool(others) and all(any(map(names.issubset, name_sets)) for names in others)


def _list_term_columns(design: Design, term: Term) -> frozenset[str]:
    return frozenset(list_columns(*(design.factors[i].expression for i in term.factor_indices)))


class PartEncoder:
    def __init__(self, design: Design, uses_cells: bool = True) -> None:
        self._uses_cells = uses_cells
        self._design = structs.replace(design, roles=copy_column_types(Roles(), design.roles))
        self._key = compute_key(design)

    @cached_property
    def _encoder(self) -> Encoder:
        return self._create_encoder(range(len(self._design.factors)), True)

    @cached_property
    def _variable_encoder(self) -> Encoder:
        return self._create_encoder((), True)

    def encode_part(self, part: LayoutPart) -> EncodedBatch:
        if part.cells or part.row_count > _MAXIMUM_RETAINED_ROW_COUNT:
            return self._create_batch(part)
        if (item := _ENCODED_PARTS.get(part)) is None or item[0] != self._key:
            item = _ENCODED_PARTS[part] = self._key, self._create_batch(part)
        return item[1]

    def _create_batch(self, part: LayoutPart) -> EncodedBatch:
        """A design that cannot use the cells of `part` gets their values for each row."""
        cells, columns = part.cells, dict(part.columns)
        groups = self._get_groups(cells) if cells and self._uses_cells else None
        encoder = self._variable_encoder if groups else self._encoder
        if cells:
            columns |= {x: cells.expand_column(x) for x in encoder.column_names if x not in columns}
        rows = _encode_columns(encoder, part.row_count, columns)
        response, exposure, offset, weights, _ = part.roles
        fields = rows.factors, rows.variables, response or rows.response, exposure, offset, weights
        if cells and groups:
            return CellBatch(part.row_count, *fields, groups, cells.slices, response is not None)
        return EncodedBatch(part.row_count, *fields)

    def _get_groups(self, cells: Cells) -> CellGroups | None:
        groups = _ENCODED_GROUPS.get_value(key := (cells.groups_id, self._key))
        if groups is None and (groups := self._encode_groups(cells.groups)):
            _ENCODED_GROUPS.put_value(key, groups)
        return groups

    def _encode_groups(self, groups: Sequence[Group]) -> CellGroups | None:
        """Return None unless each term of factors has its columns in one group."""
        if not list_cell_columns(design := self._design):
            return None
        terms: list[list[Term]] = [[] for _ in groups]
        for term in (term for term in design.terms if term.factor_indices):
            names = _list_term_columns(design, term)
            indices = [index for index, x in enumerate(groups) if names <= x.columns.keys()]
            if not indices:
                return None
            terms[indices[0]].append(term)
        parameters = [
            np.empty((x.code_count, len(y)), np.intp) for x, y in zip(groups, terms, strict=True)
        ]
        for group, group_terms, output in zip(groups, terms, parameters, strict=True):
            indices = sorted({index for term in group_terms for index in term.factor_indices})
            rows = _encode_columns(self._create_encoder(indices, False), len(output), group.columns)
            levels = dict(zip(indices, map(get_values, rows.factors), strict=True))
            for position, term in enumerate(group_terms):
                term_levels = [levels[index] for index in term.factor_indices]
                output[:, position] = find_parameter_indices(design, term, term_levels)
        return CellGroups(parameters)

    def _create_encoder(self, factor_indices: Iterable[int], has_variables: bool) -> Encoder:
        factors = tuple(self._design.factors[index] for index in factor_indices)
        variables = self._design.variables if has_variables else ()
        design = structs.replace(self._design, factors=factors, variables=variables)
        return Encoder(design, checks_values=False)


def _encode_columns(encoder: Encoder, row_count: int, columns: dict[str, Column]) -> EncodedBatch:
    return encoder.encode_valid_batch(Batch("", 0, row_count, columns, tuple(columns)))
