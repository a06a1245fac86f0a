"""The estimates at which a wide fit requests its sums. They cannot affect its certificate."""

from collections.abc import Sequence

import numpy as np

from fewround.programs.newton.interfaces import Curvature
from fewround.programs.newton.steps import get_shift_model, solve_shift
from fewround.programs.wide.information import Information
from fewround.programs.wide.level_solver import LevelSolver
from fewround.programs.wide.objective import WideObjective
from fewround.protocol.aggregate import FloatArray

_PSEUDO_EVENT_COUNT = 0.5  # added to a level's actual and expected events in the first step
_SMALLEST_VARIANCE_SHARE = 0.05  # of a level's sampling variance, for an initial strength
_LEVEL_SHIFT_LIMIT = 5.0
_PLAIN_CHANGE = 0.1  # a step that changes no predictor by more is taken as it is
_LARGEST_CHANGE, _LIMIT_GROWTH = 40.0, 4.0
_SMALLEST_SECANT, _GAIN_GROWTH = 0.25, 1.3


def _compute_exact_shifts(objective: WideObjective, shifts: FloatArray) -> FloatArray:
    """Return the shift that fits each group of rows whose Newton step is that of `shifts`."""
    family = objective.dense.family
    if not family.curvature_rate:
        return shifts
    lower_share, limit = get_shift_model(family, objective.dense.totals.mean_response)
    modelled = np.clip(shifts, -limit, limit)
    exact = solve_shift(modelled, lower_share) + (shifts - modelled)
    return np.clip(exact, -_LEVEL_SHIFT_LIMIT, _LEVEL_SHIFT_LIMIT)


def _fit_levels(
    objective: WideObjective, scores: FloatArray, weights: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return each level's own shift, and its information halfway there."""
    dense = objective.dense
    if not dense.family.curvature_rate:
        return scores / np.where(weights > 0, weights, np.inf), weights
    padded = weights + _PSEUDO_EVENT_COUNT * dense.event_information
    shifts = _compute_exact_shifts(objective, scores / padded)
    lower_share = get_shift_model(dense.family, dense.totals.mean_response)[0]
    return shifts, padded * np.exp((0.5 - lower_share) * shifts) * (weights > 0)


def initialize_strengths(
    objective: WideObjective,
    estimate: FloatArray,
    scores: FloatArray,
    weights: FloatArray,
    pearson: float,
) -> WideObjective:
    """Return `objective` with moment estimates, from each level's `scores` and `weights`."""
    structure, strengths, dispersion = objective.structure, objective.strengths.copy(), 1.0
    shifts, fitted_weights = _fit_levels(objective, scores, weights)
    if objective.dense.has_estimated_dispersion:
        explained = max(
            float(scores[block.levels] @ shifts[block.levels]) for block in structure.blocks
        )
        dispersion = max(pearson - explained, 0.1 * pearson, 1e-290)
        dispersion /= objective.dense.totals.observation_count
    index = len(objective.dense_groups)
    for block, effects in zip(structure.blocks, structure.compute_effects(estimate), strict=True):
        own = fitted_weights[block.levels]
        noise = dispersion * np.count_nonzero(own)
        signal = max(
            own @ (effects + shifts[block.levels]) ** 2 - noise, _SMALLEST_VARIANCE_SHARE * noise
        )
        count = sum(item.prior is not None for item in block.terms)
        own_strengths = slice(index, index := index + count)
        is_estimated = objective.is_estimated[own_strengths]
        strengths[own_strengths][is_estimated] = count * dispersion * own.sum() / signal
    return objective.replace_strengths(strengths)


def compute_one_way_step(
    objective: WideObjective, scores: FloatArray, weights: FloatArray
) -> FloatArray:
    """Return each factor's shrunk fit to its levels' totals, from an estimate without effects."""
    shifts, weights = _fit_levels(objective, scores, weights)
    step = np.zeros(objective.structure.size)
    for block in objective.structure.blocks:
        mapping, own = block.mapping, weights[block.levels]
        matrix = mapping.T @ (mapping * own[:, None]) + objective.create_block_penalty(block)
        targets = np.column_stack([own, own * shifts[block.levels]])
        sums = mapping.T @ targets
        solved = LevelSolver(matrix.tocsr(), block.constraints).solve(sums)
        weight, total = targets.sum(axis=0) - sums[:, 0] @ solved
        intercept = total / weight if weight > 1e-12 * own.sum() else 0.0
        step[block.parameters] = solved[:, 1] - intercept * solved[:, 0]
        step[0] += intercept
    return step


def combine_history(
    objective: WideObjective, curvature: Curvature, history: Sequence[tuple[FloatArray, FloatArray]]
) -> tuple[FloatArray, FloatArray]:
    """Return the affine combination of (estimate, score) pairs with the least penalized score.

    This is Anderson's acceleration. The scores are unpenalized, so they serve any strengths.
    """
    *earlier, (estimate, score) = history
    if not earlier:
        return estimate, score
    moves = np.array([item - estimate for item, _ in earlier])
    changes = np.array([item - score for _, item in earlier])
    differences = changes - np.array([objective.multiply_penalty(move) for move in moves])
    solved = curvature.solve(differences.T)
    gram = differences @ solved
    scales = np.sqrt(np.where(gram.diagonal() > 0, gram.diagonal(), np.inf))
    targets = (objective.multiply_penalty(estimate) - score) @ solved / scales
    shares = np.linalg.lstsq(gram / scales / scales[:, None], targets, rcond=1e-12)[0] / scales
    return estimate + shares @ moves, score + shares @ changes


def adjust_step(
    objective: WideObjective, information: Information, residual: FloatArray, step: FloatArray
) -> FloatArray:
    """Return a Newton step corrected for the curvature in each level.

    The correction is dropped if the penalized score `residual` shows that it would ascend.
    """
    if objective.bound_change(step) <= _PLAIN_CHANGE:
        return step
    structure, adjusted = objective.structure, step.copy()
    products = residual - objective.multiply_penalty(step)  # of the information and the step
    for block, sums in zip(structure.blocks, information.blocks, strict=True):
        item, weights = block.terms[0], sums.gram.diagonal()
        own = slice(len(item.design_indices))
        if not (weights := weights[own]).any():
            continue
        shifts = products[item.parameters] / np.where(weights > 0, weights, np.inf)
        corrections = _compute_exact_shifts(objective, shifts) - shifts
        mean = weights @ corrections / weights.sum()
        penalties = objective.create_block_penalty(block).diagonal()[own]
        adjusted[item.parameters] += (corrections - mean) * weights / (weights + penalties)
        adjusted[0] += mean * (block is structure.blocks[0])
    adjusted = structure.center_graphs(adjusted)
    return adjusted if residual @ adjusted > 0 else step


class StepLimit:
    """Limits the bound on a step's change of any row. That bound may be loose, so it can grow."""

    def __init__(self) -> None:
        self._limit = _LARGEST_CHANGE
        self._shortened_end: FloatArray | None = None

    def shorten_step(
        self, objective: WideObjective, estimate: FloatArray, step: FloatArray
    ) -> FloatArray:
        """`estimate` is the end of the last step, unless that was an overshoot."""
        is_accepted = self._shortened_end is not None and (self._shortened_end == estimate).all()
        self._limit = _LIMIT_GROWTH * self._limit if is_accepted else _LARGEST_CHANGE
        self._shortened_end = None
        if (change := objective.bound_change(step)) > self._limit:
            step = step * (self._limit / change)
            self._shortened_end = estimate + step
        return step


class StrengthDamping:
    """Shortens the steps of each log strength that reverses, so that no cycle persists."""

    def __init__(self, tolerance: float) -> None:
        self._tolerance = tolerance
        self._gains, self._previous = np.ones(1), np.zeros(1)

    def damp_changes(self, changes: FloatArray) -> FloatArray:
        material = changes * (np.abs(changes) > self._tolerance)
        is_reversed, sizes = material * self._previous < 0, np.abs(self._previous)
        secants = sizes / np.where(is_reversed, sizes + np.abs(material), 1.0)
        factors = np.where(is_reversed, np.maximum(secants, _SMALLEST_SECANT), _GAIN_GROWTH)
        self._gains, self._previous = np.minimum(self._gains * factors, 1.0), material
        return np.asarray(self._gains * changes)
