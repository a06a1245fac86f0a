"""The exchanges of a wide fit's sums, and their results in the fit's parameters."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from fewround.passes.wide.cross_products import CrossProductsRequest
from fewround.passes.wide.level_sums import (
    FULL_MANTISSA_BITS,
    Border,
    LevelSums,
    LevelSumsRequest,
    round_mantissas,
)
from fewround.programs.wide.information import Information, convert_information
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.structure import WideStructure
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ROUND_NAME, ExchangeDetails, Steps, run_exchange


@dataclass(frozen=True)
class WideSums:
    """Pooled sums at `estimate`, at unit dispersion and without the penalty."""

    estimate: FloatArray
    gradient: FloatArray
    deviance: float
    pearson: float
    score_magnitude: float  # Σ |score| over the rows
    is_precise: bool  # see `Query`
    level_scores: FloatArray
    level_weights: FloatArray  # empty unless they or a border were requested
    information: Information | None


def run_round(
    objective: WideObjective,
    estimate: FloatArray,
    border: Border | None,
    has_weights: bool,
    is_precise: bool,
) -> Steps[WideSums | None]:
    """Return None if a sum overflows."""
    structure = objective.structure
    request = _create_request(
        structure, estimate, border=border, has_weights=has_weights, has_precise_gradient=is_precise
    )
    details = ExchangeDetails(objective.compute_coefficients(estimate).tolist())
    sums = yield from run_exchange(ROUND_NAME, request, details=details)
    if sums.overflow_count:
        return None
    scores = [block.mapping.T @ sums.scores[block.levels] for block in structure.blocks]
    return WideSums(
        estimate,
        np.concatenate([sums.gradient, *scores]),
        sums.deviance,
        sums.pearson,
        sums.score_magnitude,
        is_precise,
        sums.scores,
        _sum_level_weights(structure, border, sums),
        None if border is None else convert_information(structure, estimate, border, sums),
    )


def sum_information(
    structure: WideStructure, estimate: FloatArray, border: Border
) -> Steps[Information | None]:
    """Return the information alone, or None if a sum overflows."""
    request = _create_request(structure, estimate, border=border, has_scores=False)
    sums = yield from run_exchange("hubs" if border.hubs else "information", request)
    return None if sums.overflow_count else convert_information(structure, estimate, border, sums)


def multiply_cross_table(
    structure: WideStructure,
    information: Information,
    index: int,
    matrix: FloatArray,
    mantissa_bits: int,
) -> Steps[FloatArray]:
    """Return the cross block of `information` times `matrix`, whose rows are of block `index`."""
    vectors = np.ascontiguousarray(structure.blocks[index].mapping @ matrix)
    if mantissa_bits < FULL_MANTISSA_BITS:  # every worker receives them
        round_mantissas(vectors, mantissa_bits)
    request = CrossProductsRequest(
        structure.row_design,
        information.estimate[: structure.dense_count],
        structure.compute_effects(information.estimate),
        factor_index=index,
        vectors=vectors,
        is_expected=information.options.is_expected,
        mantissa_bits=mantissa_bits,
    )
    result = yield from run_exchange("cross_products", request)
    return np.asarray(structure.blocks[1 - index].mapping.T @ result.products)


def _create_request(
    structure: WideStructure, estimate: FloatArray, **options: Any
) -> LevelSumsRequest:
    dense, effects = estimate[: structure.dense_count], structure.compute_effects(estimate)
    return LevelSumsRequest(structure.row_design, dense, effects, **options)


def _sum_level_weights(
    structure: WideStructure, border: Border | None, sums: LevelSums
) -> FloatArray:
    """Return each level's weight, with that of its heavy cells."""
    weights, cell_weights = np.split(sums.weights.copy(), [len(sums.scores)])
    if border is not None and len(border.cells):
        rows, columns = np.divmod(
            border.cells.astype(np.int64), len(structure.blocks[1].row_counts)
        )
        np.add.at(weights, rows, cell_weights)
        np.add.at(weights, structure.blocks[1].levels.start + columns, cell_weights)
    return weights
