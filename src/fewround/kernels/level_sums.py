"""Loops over the rows of a batch that read or add to an entry for each level of a wide factor."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values, get_values
from fewround.columns.row_loops import gather_entries
from fewround.jit import define_inline, define_kernel
from fewround.kernels.intrinsics import call_address, get_pointer
from fewround.kernels.losses import ALL_TERMS, TOTAL_COUNT, compile_loss
from fewround.kernels.tile import (
    EXPECTED,
    OBSERVED,
    ONES,
    SCORE,
    TILE_ROW_COUNT,
    WEIGHTS,
    create_tile,
    get_column,
    load_loss_inputs,
)
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import FAMILIES, Family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

Levels = NDArray[np.uint32]

# The summary of a level's frequent partners has every one with more than a fifth of its weight.
SLOT_COUNT = 4
PARTNER, WEIGHT, ROW_COUNT = range(3)  # the fields of a slot

_NO_FLOATS = np.zeros(0)


def read_levels(column: Column) -> Levels:
    """Return each row's level index, in a new array."""
    if column.dictionary is None:
        return column.values.astype(np.uint32)
    return np.asarray(gather_entries(column.dictionary.astype(np.uint32), column.values))


def evaluate_loss(
    family: Family, batch: EncodedBatch, predictors: FloatArray, is_expected: bool
) -> tuple[FloatArray, float, float]:
    """Replace `predictors` by weighted scores. Return the information, deviance and Pearson sum."""
    response, exposure, weights = map(_read_floats, (batch.response, batch.exposure, batch.weights))
    information, totals = np.empty(len(predictors)), np.zeros(TOTAL_COUNT)
    column = EXPECTED if is_expected and not family.is_canonical else OBSERVED
    address, tile = compile_loss(family.name, family.link).address, create_tile(ONES + 1)
    parameter = float(family.parameter)
    _evaluate_tiles(
        address,
        parameter,
        tile,
        response,
        exposure,
        weights,
        predictors,
        column,
        information,
        totals,
    )
    return information, float(totals[2]), float(totals[3])


def add_border(
    design: Design,
    batch: EncodedBatch,
    weights: FloatArray,
    groups: list[Levels],
    sums: FloatArray,
    errors: FloatArray | None,
) -> None:
    """Add each row's weight times its design row to its column of `sums` in each of `groups`.

    `sums` has a row for each parameter, and a last one for cells without a parameter. `errors`
    receives the rounding error of each addition.
    """
    flat_errors = _NO_FLOATS if errors is None else errors.reshape(-1)
    for term in design.terms:
        table = np.array(term.parameter_indices) % len(sums) * sums.shape[1]
        cells: Any = 0
        for position, index in enumerate(term.factor_indices):
            levels, size = get_values(batch.factors[index]), len(design.factors[index].levels)
            cells = (
                cells.astype(np.uint32) * size + levels.astype(np.uint32) if position else levels
            )
        starts = table.astype(np.uint32)
        starts = gather_entries(starts, _view_unsigned(cells)) if term.factor_indices else starts
        addends = weights
        if term.variable_index is not None:
            variable = design.variables[term.variable_index]
            addends = get_float_values(batch.variables[term.variable_index]) - variable.center
            addends *= weights
            addends /= variable.scale
        for indices in groups:
            _scatter_addends(addends, indices, starts, sums.reshape(-1), flat_errors)


def create_partner_slots(level_count: int) -> FloatArray:
    """Return the empty summaries of `count_partners`: by level, field and slot."""
    slots = np.zeros((level_count, 3, SLOT_COUNT))
    slots[:, PARTNER] = -1
    return slots


def compile_level_sums() -> None:
    levels, values = np.zeros(1, np.uint32), np.ones(1)
    batch = EncodedBatch(1, (), (), Column("float", values), None, None, None)
    evaluate_loss(FAMILIES[0], batch, np.zeros(1), False)
    add_level_effects(np.zeros(1), levels, values)
    add_level_sums(np.zeros((1, 2)), levels, values)
    add_cross_products(np.zeros((1, 1)), levels, np.ones((1, 1)), levels, values)
    _scatter_addends(values, levels, levels, np.zeros(1), _NO_FLOATS)
    count_partners(create_partner_slots(1), levels, levels, values)


def _view_unsigned(indices: NDArray[Any]) -> NDArray[Any]:
    return indices.view(f"u{indices.itemsize}") if indices.itemsize < 8 else indices.astype("u4")


def _read_floats(column: Column | None) -> FloatArray:
    """Return a read-only view, so that a kernel is compiled once. An absent column is empty."""
    values = (_NO_FLOATS if column is None else get_float_values(column)).view()
    values.flags.writeable = False
    return values


@define_kernel
def _evaluate_tiles(
    loss_address: int,
    parameter: float,
    tile_array: FloatArray,
    response: FloatArray,
    exposure: FloatArray,
    weights: FloatArray,
    predictors: FloatArray,
    information_column: int,
    information: FloatArray,
    totals: FloatArray,
) -> None:
    tile = get_pointer(tile_array)
    for start in range(0, len(predictors), TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, len(predictors) - start)
        load_loss_inputs(tile, start, count, predictors, response, exposure, weights)
        for row in range(count, TILE_ROW_COUNT):
            get_column(tile, WEIGHTS)[row] = 0.0
        call_address(loss_address, (ALL_TERMS, tile, count, parameter, get_pointer(totals)))
        for row in range(count):
            index = np.uint64(start + row)
            predictors[index] = get_column(tile, SCORE)[row]
            information[index] = get_column(tile, information_column)[row]


@define_kernel
def add_level_effects(predictors: FloatArray, levels: Levels, effects: FloatArray) -> None:
    for row in range(len(predictors)):
        predictors[row] += effects[levels[row]]


@define_inline
def _compute_rounding_error(first: float, second: float, total: float) -> float:
    """Return `first + second - total` exactly, where `total` is their rounded sum."""
    part = total - first
    return (first - (total - part)) + (second - part)


@define_kernel
def add_level_sums(sums: FloatArray, levels: Levels, addends: FloatArray) -> None:
    """Add each row to the first column of its level, and the rounding error to the second."""
    for row in range(len(addends)):
        level = levels[row]
        previous = sums[level, 0]
        total = previous + addends[row]
        sums[level, 0] = total
        sums[level, 1] += _compute_rounding_error(previous, addends[row], total)


@define_kernel
def add_cross_products(
    sums: FloatArray, targets: Levels, vectors: FloatArray, sources: Levels, weights: FloatArray
) -> None:
    """Add each row's weight times its row of `vectors` to its row of `sums`."""
    width = np.uint64(sums.shape[1])
    for row in range(len(weights)):
        target, source, weight = sums[targets[row]], vectors[sources[row]], weights[row]
        for column in range(width):
            target[column] += weight * source[column]


@define_kernel
def _scatter_addends(
    addends: FloatArray, groups: Levels, starts: Levels, sums: FloatArray, errors: FloatArray
) -> None:
    """`starts` has an entry for each row, or one for all."""
    stride = np.uint64(len(starts) > 1)
    if not len(errors):
        for row in range(len(addends)):
            sums[starts[np.uint64(row) * stride] + groups[row]] += addends[row]
        return
    for row in range(len(addends)):
        index = starts[np.uint64(row) * stride] + groups[row]
        previous = sums[index]
        total = previous + addends[row]
        sums[index] = total
        errors[index] += _compute_rounding_error(previous, addends[row], total)


@define_kernel
def count_partners(
    slots: FloatArray, levels: Levels, partners: Levels, weights: FloatArray
) -> None:
    """Update each level's Misra-Gries summary of its `partners`. A weight of 0 is a free slot."""
    for row in range(len(weights)):  # without branches, which would be mispredicted
        level, partner, weight = levels[row], float(partners[row]), weights[row]
        is_known, lightest = False, np.inf
        for slot in range(SLOT_COUNT):
            is_known |= slots[level, PARTNER, slot] == partner
            lightest = min(lightest, slots[level, WEIGHT, slot])
        removed = min(weight, lightest) * (not is_known)
        needs_slot = (not is_known) & (weight > lightest)
        for slot in range(SLOT_COUNT):
            own = slots[level, WEIGHT, slot]
            is_replaced = needs_slot & (own == lightest)
            needs_slot ^= is_replaced
            kept = slots[level, PARTNER, slot]
            is_counted = is_replaced | (kept == partner)
            slots[level, PARTNER, slot] = kept + (partner - kept) * is_replaced
            slots[level, WEIGHT, slot] = own - removed + (weight - removed) * is_counted
            count = slots[level, ROW_COUNT, slot] * (not is_replaced)
            slots[level, ROW_COUNT, slot] = count + is_counted
