"""The change of the previous fit's rates under one Newton step, from sums over some blocks."""

import math
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs
from scipy import sparse
from scipy.sparse.linalg import cg

from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.design.penalty import Penalty, create_penalty, match_strengths
from fewround.model.design.predictor_bounds import create_predictor_bounds
from fewround.model.design.saved import load_model
from fewround.model.design.strata import find_intercept
from fewround.model.design.wide_terms import has_wide_terms, split_design
from fewround.model.families.families import get_family
from fewround.model.matrices import unpack_triangle
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.refit.rate_changes import FittedModel, RateChangeRequest
from fewround.passes.wide.level_sums import Border, LevelSumsRequest
from fewround.programs.binding.binding import bind_design
from fewround.programs.binding.refit_levels import restore_levels
from fewround.programs.newton.penalized_step import solve_penalized_step
from fewround.programs.newton.quadratic_model import create_quadratic_model
from fewround.programs.wide.start import convert_any_start
from fewround.programs.wide.structure import Block, WideStructure, bind_structure
from fewround.protocol.aggregate import FloatArray, Result
from fewround.protocol.exchange import Request, Steps, run_exchange
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedFit

_EXCHANGE_NAME = "delivery_rates"
_SOLVER_TOLERANCE = 1e-6
_MAXIMUM_ITERATION_COUNT = 200


@dataclass(frozen=True, slots=True)
class Sums:
    """They add over disjoint rows. `information` starts with a row for each dense parameter."""

    gradient: FloatArray
    information: FloatArray

    def add(self, other: "Sums", factor: float = 1.0) -> "Sums":
        gradient = self.gradient + factor * other.gradient
        return Sums(gradient, self.information + factor * other.information)


@dataclass(frozen=True)
class DenseSteps:
    model: FittedModel  # the previous estimate, in a design with the levels of the present rows
    penalty: Penalty  # of the dense terms, for all present rows

    def sum_blocks(self, block_ids: Set[str] | None) -> Steps[Sums | None]:
        """Return None if a row overflows. `block_ids` is None for all blocks of the snapshot."""
        request = SumsRequest(self.model.design, None, (Query(self.model.estimate),))
        (sums,) = (yield from _run_request(request, block_ids)).queries
        information = unpack_triangle(sums.hessians[-1])
        return None if sums.overflow_count else Sums(sums.gradient, information)

    def measure_change(self, before: Sums | None, after: Sums, total: Sums) -> Steps[float]:
        """Return the root mean square change between the steps of `before` and `after`.

        Without `before`, it is the change from the estimate. `total` has all present rows.
        """
        change = np.zeros(len(after.gradient))
        for sign, sums in [(1, after), (-1, before)] if before else [(1, after)]:
            row_share = sums.information.trace() / total.information.trace()  # for `alpha`
            penalty = replace(self.penalty, weight_total=row_share * self.penalty.weight_total)
            estimate, information = self.model.estimate, after.information
            model = create_quadratic_model(penalty, estimate, sums.gradient, information)
            if (solution := solve_penalized_step(penalty, model)) is None:
                return math.inf
            change += sign * solution.step
        squares = float(change @ after.information @ change)
        return (yield from self._measure_step(change, squares, after))

    def _measure_step(self, step: FloatArray, squares: float, sums: Sums) -> Steps[float]:
        """`squares` is the norm of `step` in the information of `sums`."""
        model, link = self.model, get_family(self.model.design.specification).link
        if link == "log" and (intercept := find_intercept(model.design)):
            index = intercept.parameter_indices[0]
            weight = sums.information[index, index]
        else:
            moved = structs.replace(model, estimate=model.estimate + step)
            totals = yield from run_exchange(_EXCHANGE_NAME, RateChangeRequest(model, moved))
            squares, weight = totals.squares, 0.0 if totals.unscored_count else totals.weight
            if link == "identity" and weight:
                weight = totals.expected**2 / weight
        return math.sqrt(max(squares, 0.0) / weight) if weight > 0 else math.inf


@dataclass(frozen=True)
class WideSteps(DenseSteps):
    """The information has a column for each level too, and a last row with the levels' weights."""

    structure: WideStructure
    strengths: Mapping[str, Sequence[float]]

    def sum_blocks(self, block_ids: Set[str] | None) -> Steps[Sums | None]:
        structure, count = self.structure, self.structure.dense_count
        estimate = structure.convert_from_design(self.model.estimate)
        effects, border = structure.compute_effects(estimate), Border(is_expected=True)
        request = LevelSumsRequest(structure.row_design, estimate[:count], effects, border=border)
        sums = yield from _run_request(request, block_ids)
        scores = (block.mapping.T @ sums.scores[block.levels] for block in structure.blocks)
        information = np.block([[sums.hessian, sums.columns], [np.zeros(count), sums.weights]])
        gradient = np.concatenate([sums.gradient, *scores])
        return None if sums.overflow_count else Sums(gradient, information)

    def measure_change(self, before: Sums | None, after: Sums, total: Sums) -> Steps[float]:
        """No reply has the cross table of two wide factors, so each takes a step of its own.

        Both steps then have the change of the dense terms, which errs towards a hold.
        """
        structure, squares = self.structure, 0.0
        estimate = structure.convert_from_design(self.model.estimate)
        for block in structure.blocks:
            indices = np.r_[: structure.dense_count, block.parameters]
            information, penalty = self._create_matrices(block, after.information)
            origin = before.gradient[indices] if before else penalty @ estimate[indices]
            matrix, step = information + penalty, np.zeros(structure.size)
            step[indices] = change = cg(
                matrix,
                after.gradient[indices] - origin,
                M=sparse.diags_array(1 / np.where(matrix.diagonal() > 0, matrix.diagonal(), 1.0)),
                rtol=_SOLVER_TOLERANCE,
                maxiter=_MAXIMUM_ITERATION_COUNT,
            )[0]
            step, norm = structure.convert_to_design(step), change @ information @ change
            squares += (yield from self._measure_step(step, norm, after)) ** 2
        return math.sqrt(squares)

    def _create_matrices(self, block: Block, information: FloatArray) -> list[sparse.csr_array]:
        """Return the information and the penalty of the dense parameters and those of `block`."""
        count, coordinates = self.structure.dense_count, self.penalty.to_coordinates
        levels = information[:, count:][:, block.levels]
        border = sparse.csr_array(levels[:-1] @ block.mapping)
        weights = block.mapping.T @ (block.mapping * levels[-1, :, None])
        penalties = [coordinates.T @ self.penalty.matrix @ coordinates] + [
            self.strengths[item.term.name][0] * item.prior.matrix
            if item.prior
            else sparse.csr_array((len(item.design_indices),) * 2)
            for item in block.terms
        ]
        parts = [[sparse.csr_array(information[:-1, :count]), border], [border.T, weights]]
        return [sparse.block_array(parts, format="csr"), sparse.block_diag(penalties, "csr")]


def prepare_steps(previous: SavedFit, fit: FitResult) -> Steps[DenseSteps]:
    """Return the steps of the model of `previous`, in which each new period has a coefficient."""
    design, weight_total = load_model(fit)[0], fit.penalty.weight_total if fit.penalty else 1.0
    strengths = (fit.penalty.get_strengths() if fit.penalty else {}) | previous.strengths
    if set(fit.model.list_changed_options(previous.model)) - {"shape", "power"}:
        saved, strengths = load_model(previous)[0], previous.strengths
        frozen = restore_levels(saved, previous.approved_levels)
        bound = yield from bind_design(saved.specification, frozen, follows_data=True)
        design, weight_total = bound.design, bound.totals.weight_total
    model = FittedModel(design, convert_any_start(design, previous))
    if not has_wide_terms(design):
        return DenseSteps(model, _restore_penalty(design, weight_total, strengths))
    split = split_design(design)
    structure = yield from bind_structure(split, create_predictor_bounds(split.dense).constant)
    penalty = _restore_penalty(split.dense, weight_total, strengths)
    return WideSteps(model, penalty, structure, strengths)


def _restore_penalty(
    design: Design, weight_total: float, strengths: Mapping[str, Sequence[float]]
) -> Penalty:
    penalty = create_penalty(design, get_coefficient_transform(design), weight_total)
    saved = match_strengths([group.term for group in penalty.groups], strengths)
    return penalty.replace_strengths(
        [value or group.strength for value, group in zip(saved, penalty.groups, strict=True)]
    )


def _run_request(request: Request[Result], block_ids: Set[str] | None) -> Steps[Result]:
    if block_ids is None:
        return (yield from run_exchange(_EXCHANGE_NAME, request))
    if not block_ids:
        return request.create_result()
    return (yield from run_exchange(_EXCHANGE_NAME, request, block_ids=frozenset(block_ids)))
