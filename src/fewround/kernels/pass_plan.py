"""The plan of a pass: which terms share a code, and where their sums accumulate.

A row is in one *cell* of each group (see `grouping`), and so in one cell of each table. For each
row, a pass adds a vector of *lanes* (the score, the constant 1, each variable, then padding) to
every table of lanes, and one weight to every table of pairs. The predictor is one look-up per
table of lanes.

The lanes, then the cells of each group, are the *features*. A feature stands for the sum of some
columns of the design matrix. After a pass, `expansion` sums the tables to *margins*, with a row per
feature and a column per earlier feature, and turns those into the Hessian.
"""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.errors import RefusalError
from fewround.kernels.grouping import (
    Group,
    Table,
    choose_lane_tables,
    choose_pair_tables,
    merge_groups,
)
from fewround.kernels.products import BLOCK_SIZE
from fewround.kernels.runs import OFFSET_LIMIT, RUN_LIMIT
from fewround.kernels.tile import CONSTANT_LANE, SCORE, TILE_ROW_COUNT
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.model.design.design import Design, Term

MAXIMUM_FEATURE_COUNT = 2**16  # a cell's code is a uint16

# The fields of `KernelPlan.groups`. The group's factors end at `INPUT_STOP` in `KernelPlan.inputs`.
FIRST_FEATURE, CELL_COUNT, GROUP_LANE, MARGIN_START, INPUT_STOP = range(5)
# The fields of `KernelPlan.inputs`. A variable has its center and 1 / scale. A factor's multiplier
# is its level count, or 0 if it is the first of its group.
CENTER, MULTIPLIER = range(2)
# The fields of `KernelPlan.runs`. A run is some consecutive tables with the same `lanes`.
FIRST_TABLE, TABLE_COUNT, FIRST_LANE, SECOND_LANE = range(4)


class KernelPlan(NamedTuple):
    """The part of a pass plan that a pass reads."""

    inputs: NDArray[np.float64]  # the factors of each group, then the variables
    groups: NDArray[np.intp]
    table_starts: NDArray[np.intp]  # those of lanes, then those of pairs
    # Table i has `members[member_starts[i] : member_starts[i + 1]]`.
    member_starts: NDArray[np.intp]
    members: NDArray[np.intp]  # a group's index, and the stride of its cells in the table
    runs: NDArray[np.intp]
    lane_run_count: int
    lane_stop: int  # the number of variables plus 2
    lane_count: int  # also the row stride of the products of lanes, which precede the tables
    plane_size: int  # the distance between a cell's consecutive vectors of lanes
    tile_row_count: int
    first_code_column: int  # in the tile
    first_offset_column: int
    first_scratch_column: int  # of `BLOCK_SIZE` or `RUN_LIMIT` columns


class Expansion(NamedTuple):
    """The part of a pass plan that relates its tables to the parameters."""

    # Each row sums a table of shape (a, m, b, n, c) to an m x n block of the margins. Its fields
    # are the table's start and element stride, the shape, and the block's start and row stride.
    reductions: NDArray[np.intp]
    # Feature i stands for `parameters[parameter_starts[i] : parameter_starts[i + 1]]`.
    parameter_starts: NDArray[np.intp]
    parameters: NDArray[np.intp]
    # The inverse: a parameter is in `features[feature_starts[i] : feature_starts[i + 1]]`.
    feature_starts: NDArray[np.intp]
    features: NDArray[np.intp]


@dataclass(frozen=True, slots=True)
class PassPlan:
    kernel: KernelPlan
    expansion: Expansion
    factor_indices: tuple[int, ...]  # in the order of `kernel.inputs`
    variable_indices: tuple[int, ...]
    # An *effect* is the coefficient of a lane, or of a cell in a table of lanes. The effect
    # `effect_indices[i]` has the term `effect_parameters[i]`.
    effect_indices: NDArray[np.intp]
    effect_parameters: NDArray[np.intp]
    effect_count: int
    parameter_count: int
    column_count: int  # of the tile
    table_size: int
    margin_size: int


def choose_cell_limit(row_count: int | None) -> int:
    """Return the largest size of a merged group. Large tables repay their cost on many rows.

    A table of pairs has up to the cube of this size, and must stay in the second-level cache.
    """
    return 28 if row_count is None or row_count >= 6_000 else 8


def get_pass_plan(design: Design, row_count: int | None) -> PassPlan:
    """Lay out the passes over a design. Only the factors and variables of its terms are read."""
    return _create_pass_plan(
        design.terms,
        tuple([len(factor.levels) for factor in design.factors]),
        tuple([(variable.center, variable.scale) for variable in design.variables]),
        len(design.parameter_names),
        choose_cell_limit(row_count),
    )


@functools.lru_cache(maxsize=32)
def _create_pass_plan(
    terms: tuple[Term, ...],
    level_counts: tuple[int, ...],
    scalings: tuple[tuple[float, float], ...],
    parameter_count: int,
    cell_limit: int,
) -> PassPlan:
    variable_indices = sorted({t.variable_index for t in terms if t.variable_index is not None})
    lanes = {index: lane for lane, index in enumerate([None, *variable_indices], CONSTANT_LANE)}
    lane_count = _round_to_vectors(len(lanes) + 1)
    groups = _group_terms(terms, level_counts, lanes, cell_limit)
    records, margin_size = _allocate_margins(groups, lane_count)
    lane_tables = list(choose_lane_tables(groups, cell_limit**2))
    pair_tables = choose_pair_tables(groups, lane_tables, cell_limit**3)
    storage = _Storage(records, lane_tables, pair_tables, lane_count)
    inputs = [
        (0.0, count if position else 0.0)
        for group in groups
        for position, count in enumerate(group.level_counts.values())
    ]
    inputs += [(scalings[i][0], 1.0 / scalings[i][1]) for i in variable_indices]
    first_code_column = SCORE + lane_count
    plan = KernelPlan(
        np.array(inputs, np.float64).reshape(-1, 2),
        _create_records(records, 5),
        np.array(storage.starts, np.intp),
        np.array(storage.member_starts, np.intp),
        _create_records(storage.members, 2),
        _create_records(storage.runs, 4),
        storage.lane_run_count,
        len(lanes) + 1,
        lane_count,
        storage.plane_size,
        TILE_ROW_COUNT if lane_count <= 16 else TILE_ROW_COUNT // 4,  # to fit the L1 cache
        first_code_column,
        first_code_column + len(groups),
        first_code_column + len(groups) + len(lane_tables),
    )
    lane_parameters = np.full((lane_count, len(terms)), -1)
    for index, term in enumerate(terms):
        if not term.factor_indices:
            lane_parameters[lanes[term.variable_index], index] = term.parameter_indices[0]
    cells = [_list_cell_parameters(group) for group in groups]
    effects = [lane_parameters, *(_join_cells([cells[i] for i in t.members]) for t in lane_tables)]
    return PassPlan(
        plan,
        _create_expansion(storage.reductions, [lane_parameters, *cells], parameter_count),
        tuple(index for group in groups for index in group.level_counts),
        tuple(variable_indices),
        *_list_entries(effects),
        sum(map(len, effects)),
        parameter_count,
        plan.first_scratch_column + max(BLOCK_SIZE, RUN_LIMIT),
        _round_to_vectors(storage.size),
        margin_size,
    )


def _group_terms(
    terms: tuple[Term, ...],
    level_counts: tuple[int, ...],
    lanes: dict[int | None, int],
    cell_limit: int,
) -> list[Group]:
    """Return the groups of the terms that have factors, sorted by lane and then by size."""
    singles: dict[int, list[Group]] = {lane: [] for lane in lanes.values()}
    for term in terms:
        if term.factor_indices:
            lane = lanes[term.variable_index]
            counts = {index: level_counts[index] for index in term.factor_indices}
            singles[lane].append(Group(lane, counts, [term]))
    return [group for lane in singles for group in merge_groups(singles[lane], cell_limit)]


def _allocate_margins(groups: list[Group], lane_count: int) -> tuple[list[tuple[int, ...]], int]:
    """Return the rows of `KernelPlan.groups` and the total size of the margins."""
    records: list[tuple[int, ...]] = []
    input_count, feature_count, size = 0, lane_count, lane_count**2
    for group in groups:
        cell_count = group.count_cells()
        input_count += len(group.level_counts)
        records.append((feature_count, cell_count, group.lane, size, input_count))
        size += cell_count * feature_count
        feature_count += cell_count
        if feature_count > MAXIMUM_FEATURE_COUNT:
            message = "The interactions have too many cells. Group levels, or remove a term."
            raise RefusalError("limit_exceeded", message, [term.name for term in group.terms])
    return records, size


class _Storage:
    """The positions of the tables in one array, and the reductions that read them.

    The start of a table of pairs is an index in that array. The start of a table of lanes is the
    index of its first effect, and of its first vector in a plane.
    """

    def __init__(
        self,
        groups: list[tuple[int, ...]],
        lane_tables: list[Table],
        pair_tables: list[Table],
        lane_count: int,
    ) -> None:
        self.groups = groups
        self.starts: list[int] = []
        self.runs: list[list[int]] = []
        self.member_starts = [0]
        self.members: list[tuple[int, ...]] = []
        self.reductions: list[tuple[int, ...]] = []
        self.size = lane_count  # counts effects until the tables of lanes are complete
        indices = self._add_tables(lane_tables, 8)
        self.lane_run_count = len(self.runs)
        self.plane_size = self.size * LANE_COUNT
        self.size = lane_count**2 + lane_count * self.size
        for table, index in zip(lane_tables, indices, strict=True):
            planes = range(lane_count**2 + index * LANE_COUNT, self.size, self.plane_size)
            self._add_lane_reductions(table, planes)
            plane, lane = divmod(table.lanes[0], LANE_COUNT)
            self._add_pair_reductions(table, planes[plane] + lane, LANE_COUNT)
        for table, start in zip(pair_tables, self._add_tables(pair_tables, 1), strict=True):
            self._add_pair_reductions(table, start, 1)

    def _get_shape(self, table: Table) -> list[int]:
        return [self.groups[index][CELL_COUNT] for index in table.members]

    def _add_tables(self, tables: list[Table], cell_offset: int) -> list[int]:
        """Allocate tables whose offsets grow by `cell_offset` per cell. Return their starts."""
        first_index = len(self.starts)
        open_lanes = None  # of the last run, if it accepts another table
        for table in tables:
            shape = self._get_shape(table)
            is_small = cell_offset * math.prod(shape) < OFFSET_LIMIT
            if not is_small or table.lanes != open_lanes:
                self.runs.append([len(self.starts), 0, *table.lanes])
            self.runs[-1][TABLE_COUNT] += 1
            open_lanes = (
                table.lanes if is_small and self.runs[-1][TABLE_COUNT] < RUN_LIMIT else None
            )
            for axis, index in enumerate(table.members):
                self.members.append((index, cell_offset * math.prod(shape[axis + 1 :])))
            self.member_starts.append(len(self.members))
            self.starts.append(self.size)
            self.size += math.prod(shape)
        return self.starts[first_index:]

    def _add_lane_reductions(self, table: Table, planes: range) -> None:
        shape = [*self._get_shape(table), LANE_COUNT]
        for plane, start in enumerate(planes):
            for axis, index in enumerate(table.members):
                view = _collapse_shape(shape, axis, len(shape) - 1)
                self.reductions.append(
                    (start, 1, *view, *self._locate_margins(index, plane * LANE_COUNT))
                )

    def _add_pair_reductions(self, table: Table, start: int, stride: int) -> None:
        shape = self._get_shape(table)
        for later, earlier in table.pairs:
            view = _collapse_shape(shape, table.members.index(later), table.members.index(earlier))
            block = self._locate_margins(later, self.groups[earlier][FIRST_FEATURE])
            self.reductions.append((start, stride, *view, *block))

    def _locate_margins(self, group_index: int, feature: int) -> tuple[int, int]:
        """Return the start and row stride of a group's margins, from the column `feature` on."""
        group = self.groups[group_index]
        return group[MARGIN_START] + feature, group[FIRST_FEATURE]


def _collapse_shape(shape: list[int], first: int, second: int) -> tuple[int, ...]:
    """Merge the axes before, between and after the axes `first` and `second`."""
    before, between, after = shape[:first], shape[first + 1 : second], shape[second + 1 :]
    return math.prod(before), shape[first], math.prod(between), shape[second], math.prod(after)


def _create_records(rows: Sequence[Sequence[int]], field_count: int) -> NDArray[np.intp]:
    return np.array(rows, np.intp).reshape(-1, field_count)


def _round_to_vectors(count: int) -> int:
    return -(-count // LANE_COUNT) * LANE_COUNT


def _list_cell_parameters(group: Group) -> NDArray[Any]:
    """Return the parameter index, or -1, for each cell (row) and term (column) of the group."""
    shape = tuple(group.level_counts.values())
    levels = dict(zip(group.level_counts, np.indices(shape).reshape(len(shape), -1), strict=True))
    columns = []
    for term in group.terms:
        term_shape = [group.level_counts[index] for index in term.factor_indices]
        table = np.reshape(term.parameter_indices, term_shape)
        columns.append(table[tuple(levels[index] for index in term.factor_indices)])
    return np.transpose(columns)


def _join_cells(parts: list[NDArray[Any]]) -> NDArray[Any]:
    """Return the parameter indices for each combination of one row of every part."""
    rows = np.indices([len(part) for part in parts]).reshape(len(parts), -1)
    return np.hstack([part[indices] for part, indices in zip(parts, rows, strict=True)])


def _list_entries(parts: list[NDArray[Any]]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the row index and the value of each parameter index in the stacked `parts`."""
    widths = np.repeat([part.shape[1] for part in parts], [len(part) for part in parts])
    rows = np.repeat(np.arange(len(widths)), widths)
    parameters = np.concatenate([part.ravel() for part in parts])
    return rows[parameters >= 0], parameters[parameters >= 0]


def _create_expansion(
    reductions: list[tuple[int, ...]], parts: list[NDArray[Any]], parameter_count: int
) -> Expansion:
    features, parameters = _list_entries(parts)
    order = np.argsort(parameters, kind="stable")
    return Expansion(
        _create_records(reductions, 9),
        np.searchsorted(features, np.arange(sum(map(len, parts)) + 1)),
        parameters,
        np.searchsorted(parameters[order], np.arange(parameter_count + 1)),
        features[order],
    )
