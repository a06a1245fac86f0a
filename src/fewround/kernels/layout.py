"""The plan of a pass: which terms share a code, and where their sums accumulate.

A *group* merges terms that have the same variable, or none. A row is in one *cell* of each group:
a combination of levels of the group's factors. The predictor is then one look-up per group, and
the Hessian one addition per pair of groups, however many terms they have.

The kernels work on *features*: first the *lanes* (the constant 1, each variable, the score, then
padding to whole vectors), then the cells of each group. A feature stands for the sum of some
columns of the design matrix. Each group has a table with a row per cell and a column per earlier
feature; `expansion` turns the tables into the Hessian.
"""

import functools
import math
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.errors import RefusalError
from fewround.kernels.tile import FIRST_VARIABLE
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.kernels.vectors import BLOCK_SIZE, LEADING_LIMIT
from fewround.model.design import Design, Term

MAXIMUM_FEATURE_COUNT = 2**16  # a cell's code is its feature index, as a uint16

GROUP = np.dtype(
    [
        ("first_feature", np.intp),
        ("cell_count", np.intp),
        ("lane", np.intp),  # of the group's variable; 0, the constant, if it has none
        ("table_start", np.intp),
        ("table_stride", np.intp),
        ("input_stop", np.intp),  # its factors end here in `Plan.inputs`
    ]
)
INPUT = np.dtype(
    [
        ("center", np.float64),
        ("multiplier", np.float64),  # 1 / scale, or the stride of a factor within its group
    ]
)


class Plan(NamedTuple):
    """The part of a layout that compiled code reads."""

    inputs: NDArray[Any]  # the factors of each group, then the variables
    groups: NDArray[Any]  # those without a variable come first
    # Feature i stands for `parameters[parameter_starts[i] : parameter_starts[i + 1]]`.
    parameter_starts: NDArray[np.intp]
    parameters: NDArray[np.intp]
    # The inverse: a parameter is in `features[feature_starts[i] : feature_starts[i + 1]]`.
    feature_starts: NDArray[np.intp]
    features: NDArray[np.intp]
    score_lane: int  # the number of variables plus 1
    lane_count: int
    lane_stride: int  # of the table of lanes by lanes
    first_lane_column: int  # in the tile
    first_code_column: int
    leading_count: int  # the first groups, which have no variable and share an unrolled loop


@dataclass(frozen=True, slots=True)
class Layout:
    plan: Plan
    factor_indices: tuple[int, ...]  # in the order of `plan.inputs`
    variable_indices: tuple[int, ...]
    owners: NDArray[np.intp]  # the feature of each entry of `plan.parameters`
    column_count: int  # of the tile
    table_size: int  # the table of lanes by lanes comes first


@dataclass(slots=True)
class _Group:
    lane: int
    level_counts: dict[int, int] = field(default_factory=dict)  # by factor index
    terms: list[Term] = field(default_factory=list)

    def count_cells(self, added: dict[int, int] | None = None) -> int:
        return math.prod((self.level_counts | (added or {})).values())


def choose_cell_limit(row_count: int | None) -> int:
    """Return the largest size of a merged group. Large tables repay their cost on many rows.

    Beyond 128 cells the tables of pairs outgrow the second-level cache (journal/kernel.md).
    """
    if row_count is None or row_count >= 10_000:
        return 128
    return 48 if row_count >= 1_000 else 24


def get_layout(design: Design, row_count: int | None) -> Layout:
    """Plan the passes over a design. Only the factors and variables of its terms are read."""
    return _create_layout(
        design.terms,
        tuple([len(factor.levels) for factor in design.factors]),
        tuple([(variable.center, variable.scale) for variable in design.variables]),
        len(design.parameter_names),
        choose_cell_limit(row_count),
    )


@functools.lru_cache(maxsize=32)
def _create_layout(
    terms: tuple[Term, ...],
    level_counts: tuple[int, ...],
    scalings: tuple[tuple[float, float], ...],
    parameter_count: int,
    cell_limit: int,
) -> Layout:
    variable_indices = sorted({t.variable_index for t in terms if t.variable_index is not None})
    lanes = {index: lane for lane, index in enumerate([None, *variable_indices])}
    lane_count = _round_to_vectors(len(lanes) + 1)
    features: list[list[int]] = [[] for _ in range(lane_count)]
    singles: dict[int, list[_Group]] = {lane: [] for lane in lanes.values()}
    for term in terms:
        lane = lanes[term.variable_index]
        if term.factor_indices:
            counts = {index: level_counts[index] for index in term.factor_indices}
            singles[lane].append(_Group(lane, counts, [term]))
        else:
            features[lane] += term.parameter_indices
    groups = [group for lane in singles for group in _merge_groups(singles[lane], cell_limit)]
    lane_stride = _round_to_vectors(len(lanes) + BLOCK_SIZE)  # the last block may overhang
    records, table_size = _allocate_tables(groups, lane_count, lane_stride**2)
    features += [cell for group in groups for cell in _list_cell_parameters(group)]
    inputs = [
        (0.0, float(math.prod(shape[position + 1 :])))
        for shape in (list(group.level_counts.values()) for group in groups)
        for position in range(len(shape))
    ]
    inputs += [(scalings[i][0], 1.0 / scalings[i][1]) for i in variable_indices]
    first_code_column = FIRST_VARIABLE + lane_count + lane_stride
    owners, indices = _index_features(features, parameter_count)
    plan = Plan(
        np.array(inputs, INPUT),
        records,
        *indices,
        len(lanes),
        lane_count,
        lane_stride,
        FIRST_VARIABLE + lane_count,
        first_code_column,
        min(sum(group.lane == 0 for group in groups), LEADING_LIMIT),
    )
    factor_indices = tuple(index for group in groups for index in group.level_counts)
    column_count = first_code_column + 2 * len(groups)  # the codes, then their rows' addresses
    return Layout(plan, factor_indices, tuple(variable_indices), owners, column_count, table_size)


def _allocate_tables(
    groups: list[_Group], feature_count: int, table_size: int
) -> tuple[NDArray[Any], int]:
    """Return the `GROUP` records and the total size of the tables."""
    records = []
    input_count = 0
    for group in groups:
        cell_count = group.count_cells()
        # An odd number of cache lines per row spreads the rows over all cache sets.
        stride = _round_to_vectors(feature_count) | LANE_COUNT
        input_count += len(group.level_counts)
        records.append((feature_count, cell_count, group.lane, table_size, stride, input_count))
        feature_count += cell_count
        table_size += cell_count * stride
        if feature_count > MAXIMUM_FEATURE_COUNT:
            message = "The interactions have too many cells. Group levels, or remove a term."
            raise RefusalError("limit_exceeded", message, [term.name for term in group.terms])
    return np.array(records, GROUP), table_size


def _round_to_vectors(count: int) -> int:
    return -(-count // LANE_COUNT) * LANE_COUNT


def _index_features(
    features: list[list[int]], parameter_count: int
) -> tuple[Any, tuple[Any, Any, Any, Any]]:
    """Return `Layout.owners`, and the arrays of `Plan` that relate features and parameters."""
    parameters = np.array([index for feature in features for index in feature], np.intp)
    owners = np.repeat(np.arange(len(features)), [len(feature) for feature in features])
    owners, parameters = owners[parameters >= 0], parameters[parameters >= 0]
    order = np.argsort(parameters, kind="stable")
    parameter_starts = np.searchsorted(owners, np.arange(len(features) + 1))
    feature_starts = np.searchsorted(parameters[order], np.arange(parameter_count + 1))
    return owners, (parameter_starts, parameters, feature_starts, owners[order])


def _merge_groups(singles: list[_Group], cell_limit: int) -> list[_Group]:
    """Pack groups of one term each, with the same lane, into few groups of similar size."""
    singles.sort(key=_Group.count_cells, reverse=True)
    groups = _pack_groups(singles, [], cell_limit)
    balanced = _pack_groups(singles, [_Group(group.lane) for group in groups], cell_limit)
    best = min(balanced, groups, key=lambda packed: sum(bool(group.terms) for group in packed))
    return sorted((group for group in best if group.terms), key=_Group.count_cells)


def _pack_groups(singles: list[_Group], groups: list[_Group], cell_limit: int) -> list[_Group]:
    """Add each term to a group that has its factors, else to the smallest result that fits."""
    for single in singles:
        added = single.level_counts
        group = next((g for g in groups if added.keys() <= g.level_counts.keys()), None)
        if group is None:
            fitting = [g for g in groups if not g.terms or g.count_cells(added) <= cell_limit]
            group = min(fitting, key=lambda g: g.count_cells(added), default=None)
        if group is None:
            group = _Group(single.lane)
            groups.append(group)
        group.level_counts |= added
        group.terms += single.terms
    return groups


def _list_cell_parameters(group: _Group) -> list[list[int]]:
    """Return, for each cell of the group, the parameter index of each term."""
    shape = tuple(group.level_counts.values())
    levels = dict(zip(group.level_counts, np.indices(shape).reshape(len(shape), -1), strict=True))
    columns = []
    for term in group.terms:
        term_shape = [group.level_counts[index] for index in term.factor_indices]
        table = np.reshape(term.parameter_indices, term_shape)
        columns.append(table[tuple(levels[index] for index in term.factor_indices)])
    cells: list[list[int]] = np.transpose(columns).tolist()
    return cells
