"""The state of a pass of the plain kernel, and its steps that involve the loss."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline
from fewround.kernels.accumulation import count_steps
from fewround.kernels.columns import VALUES, compile_reader, get_descriptor
from fewround.kernels.compensation import CompensatedSums, allocate_sums
from fewround.kernels.intrinsics import Pointer, advance_pointer, call_address, get_pointer
from fewround.kernels.losses import (
    ALL_TERMS,
    CONSTANT_PREDICTOR,
    DIFFERENCE,
    SCORE_ONLY,
    TOTAL_COUNT,
    compile_loss,
)
from fewround.kernels.pass_plan import PassPlan
from fewround.kernels.predictor import compute_effects
from fewround.kernels.prefetching import allocate_queue
from fewround.kernels.tile import (
    OFFSET,
    ONES,
    PREDICTOR,
    RESPONSE,
    ROLE_COUNT,
    create_tile,
    get_column,
)
from fewround.kernels.vectors import combine_columns, fill_column
from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray


class PassState(NamedTuple):
    """The inputs and accumulators that the batches of a pass share."""

    reader_address: int
    loss_address: int
    family_parameter: float
    null_estimate: FloatArray  # empty unless the null model is requested
    effects: FloatArray
    tile: FloatArray
    step_count: int
    queue: NDArray[np.int64]
    copy_count: int  # 1 for the observed information, 2 with the expected, 0 for the gradient
    tables: FloatArray  # a row for each copy; without any, a row of the score of each effect
    totals: FloatArray  # a row of `TOTAL_COUNT` for the model, and one for the null model
    sums: CompensatedSums  # `tables` and `totals` are among its partial sums
    subtracts_zeros: bool


def start_pass(
    pass_plan: PassPlan,
    family: Family,
    estimate: FloatArray,
    copy_count: int,
    null_intercept: float | None,
    addend_limit: int,
    subtracts_zeros: bool,
) -> PassState:
    step_count = count_steps(pass_plan.kernel, copy_count)
    shape = (copy_count, pass_plan.table_size) if copy_count else (1, pass_plan.effect_count)
    sums, (tables, totals) = allocate_sums([shape, (2, TOTAL_COUNT)], addend_limit)
    return PassState(
        compile_reader().address,
        compile_loss(family.name, family.link).address,
        float(family.parameter),
        np.array([] if null_intercept is None else [null_intercept], np.float64),
        compute_effects(pass_plan, estimate),
        create_tile(pass_plan.column_count),
        step_count,
        allocate_queue(len(pass_plan.kernel.inputs) + ROLE_COUNT, step_count),
        copy_count,
        tables,
        totals,
        sums,
        subtracts_zeros,
    )


def expand_effects(pass_plan: PassPlan, sums: FloatArray) -> FloatArray:
    """Given a sum for each effect, return that of each parameter."""
    values = sums.take(pass_plan.effect_indices)
    return np.asarray(
        np.bincount(pass_plan.effect_parameters, values, pass_plan.parameter_count), float
    )


@define_inline
def fill_roles(tile: Pointer, count: int) -> None:
    """Write the values of the roles that a batch lacks."""
    for column in range(ROLE_COUNT):
        is_zero = column in (RESPONSE, OFFSET)
        fill_column(get_column(tile, column), count, 0.0 if is_zero else 1.0)


@define_inline
def load_roles(state: PassState, roles: Pointer, start: int, count: int, tile: Pointer) -> None:
    """`roles` has their descriptors."""
    for column in range(ROLE_COUNT):
        descriptor, output = get_descriptor(roles, column), get_column(tile, column)
        call_address(state.reader_address, (descriptor, start, count, output, 0.0, 1.0))


@define_inline
def evaluate_null_model(state: PassState, roles: Pointer, tile: Pointer, count: int) -> None:
    if not len(state.null_estimate):
        return
    output, intercept = get_column(tile, PREDICTOR), get_pointer(state.null_estimate)
    output[0], mode = intercept[0], CONSTANT_PREDICTOR
    if state.subtracts_zeros or get_descriptor(roles, OFFSET)[VALUES]:
        offsets, mode = get_column(tile, OFFSET), DIFFERENCE if state.subtracts_zeros else ALL_TERMS
        combine_columns(output, count, offsets, get_column(tile, ONES), intercept, 1)
    totals = advance_pointer(get_pointer(state.totals), TOTAL_COUNT)
    call_address(state.loss_address, (mode, tile, count, state.family_parameter, totals))


@define_inline
def evaluate_loss(state: PassState, tile: Pointer, count: int) -> None:
    """A total that grows by one term per tile, not per row, loses few digits on long passes."""
    mode = ALL_TERMS if state.copy_count else SCORE_ONLY
    mode, totals = DIFFERENCE if state.subtracts_zeros else mode, get_pointer(state.totals)
    call_address(state.loss_address, (mode, tile, count, state.family_parameter, totals))
