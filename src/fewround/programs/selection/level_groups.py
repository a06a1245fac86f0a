"""Chooses the groups of each `fused(..., groups=N)`, from a fit in which all levels are free.

Tying two neighbours sets their difference to zero. So N groups are the N - 1 differences that keep
the most of the quadratic model's log-likelihood, with every other coefficient fitted again.
"""

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.design import Design, Term
from fewround.model.design.fusion import index_fused_levels, needs_groups
from fewround.model.design.predictor_bounds import IndexArray
from fewround.passes.binding.levels import RowTotals
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.settings import Settings
from fewround.programs.inference.power import approximate_power
from fewround.programs.newton.driver import Iteration, State, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.shape import maximize_shape_likelihood
from fewround.programs.pilot.pilot import find_pilot
from fewround.programs.pilot.summary import bind_objective
from fewround.programs.selection.submodels import ROUND_LIMIT, SubmodelSource
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

_FINAL_CHANGE = 1e-3  # of any predictor, in the last step of the free fit
_SHAPE_TOLERANCE = 0.1  # in standard errors
_SWEEP_LIMIT = 50
# The exact search ends after so many entries of its matrices. A node also counts for its overhead.
_WORK_LIMIT, _NODE_WORK = 2**24, 1000
_TIE_SHARE = 1e-6  # a choice must lower the loss by more than rounding


def choose_groups(
    design: Design, totals: RowTotals, sampling: Sampling, settings: Settings
) -> Steps[Design]:
    """Return `design` with the groups of each term that `needs_groups`."""
    if not (names := [term.name for term in design.terms if needs_groups(term)]):
        return design
    objective, summary, _ = yield from bind_objective(design, totals, sampling)
    pilot = yield from find_pilot(objective, summary, settings)
    objective, estimate = pilot.objective, pilot.objective.project_estimate(pilot.estimate)
    if design.specification.shape == "auto":
        objective, _ = yield from maximize_shape_likelihood(
            objective, estimate, _SHAPE_TOLERANCE, is_first=True
        )
    elif design.specification.power == "auto":
        objective = yield from approximate_power(objective, estimate)
    iteration = Iteration(objective, estimate)
    yield from run_newton(SubmodelSource("groups"), [iteration], _assess_step, ROUND_LIMIT)
    if iteration.state is not State.CONVERGED or (step := iteration.step) is None:
        message = (
            f"The groups of {names[0]} come from a fit with free levels, which has no estimate."
            " Fit the model without fused() to see the cause."
        )
        raise RefusalError("not_converged", message, names)
    terms = (_group_levels(design, x, step) if needs_groups(x) else x for x in design.terms)
    return structs.replace(design, terms=tuple(terms))


def _assess_step(iteration: Iteration, step: NewtonStep) -> Verdict:
    return Verdict(step.bound_change() < _FINAL_CHANGE)


def _group_levels(design: Design, term: Term, step: NewtonStep) -> Term:
    assert term.fusion and term.fusion.group_count
    indices = index_fused_levels(design, term)
    transform = np.vstack([step.objective.transform, np.zeros(len(step.estimate))])  # for -1
    rows, labels = transform[list(indices.values())], list(indices)
    order = np.arange(len(labels))
    if term.fusion.is_unordered:
        order = np.argsort(rows @ step.estimate, kind="stable")
    differences = np.diff(rows[order], axis=0)
    root = differences @ step.decomposition.inverse_root
    boundaries = select_differences(differences @ step.estimate, root, term.fusion.group_count - 1)
    parts = np.split(order, np.array(boundaries, np.intp) + 1)
    groups = tuple(tuple(labels[index] for index in sorted(part)) for part in parts)
    return structs.replace(term, fusion=structs.replace(term.fusion, groups=groups))


def select_differences(estimates: FloatArray, root: FloatArray, count: int) -> list[int]:
    """Return `count` ascending indices: the best, or ones that no single exchange improves.

    `root` times its transpose is the covariance of `estimates`.
    """
    if count >= len(estimates):
        return list(range(len(estimates)))
    inverse_factor = np.linalg.inv(np.linalg.qr(root.T, mode="r"))
    information = inverse_factor @ inverse_factor.T
    score = information @ estimates

    def compute_gains(others: list[int]) -> FloatArray:
        """Return the decrease of the deviance from freeing each difference beside `others`."""
        slopes = np.linalg.solve(information[np.ix_(others, others)], information[others])
        variances = information.diagonal() - np.sum(slopes * information[others], axis=0)
        gains = np.square(score - score[others] @ slopes) / np.maximum(variances, 1e-300)
        gains[others] = -1.0
        return np.asarray(gains)

    selected: list[int] = []
    for _ in range(count):
        selected.append(int(compute_gains(selected).argmax()))
    for _ in range(_SWEEP_LIMIT):
        previous = list(selected)
        for position, index in enumerate(previous):
            gains = compute_gains(selected[:position] + selected[position + 1 :])
            if gains.max() > gains[index] * (1 + 1e-9):
                selected[position] = int(gains.argmax())
        if selected == previous:
            break
    return _search_subsets(estimates, root @ root.T, sorted(selected))


def _search_subsets(estimates: FloatArray, covariance: FloatArray, best: list[int]) -> list[int]:
    """Return `best` or a better choice of as many indices, by branch and bound.

    Setting a difference to zero never lowers the deviance, so a partial choice bounds its loss.
    """

    def compute_loss(values: FloatArray, matrix: FloatArray) -> float:
        return float(values @ np.linalg.solve(matrix, values))

    indices, work = np.arange(len(estimates)), 0
    tied = np.delete(indices, best)
    limit = compute_loss(estimates[tied], covariance[np.ix_(tied, tied)]) * (1 - _TIE_SHARE)
    # Each has the kept indices, the loss so far, and the undecided indices with their posterior.
    nodes: list[tuple[list[int], float, IndexArray, FloatArray, FloatArray]]
    nodes = [([], 0.0, indices, estimates, covariance)]
    while nodes and (work := work + _NODE_WORK + nodes[-1][-1].size) < _WORK_LIMIT:
        kept, loss, indices, values, matrix = nodes.pop()
        tied_count = len(kept) + len(indices) - len(best)
        if tied_count in (0, len(indices)):
            loss += compute_loss(values, matrix) if tied_count else 0.0
            if loss < limit:
                best, limit = sorted(kept if tied_count else kept + indices.tolist()), loss
            continue
        losses = values**2 / matrix.diagonal()
        if loss + np.partition(losses, tied_count - 1)[tied_count - 1] >= limit:
            continue
        position = int(losses.argmax())
        is_other = indices != indices[position]
        others, row = indices[is_other], matrix[position, is_other]
        block, slopes = matrix[is_other][:, is_other], row / matrix[position, position]
        if (tied_loss := loss + losses[position]) < limit:
            tied_values = values[is_other] - slopes * values[position]
            nodes.append((kept, tied_loss, others, tied_values, block - np.outer(slopes, row)))
        nodes.append(([*kept, int(indices[position])], loss, others, values[is_other], block))
    return best
