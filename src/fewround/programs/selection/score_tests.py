"""Score tests of terms that a fit lacks, from rounds of the model with many of them at zero."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design
from fewround.model.design.predictor_bounds import IndexArray
from fewround.model.matrices import Decomposition, compute_column_norms
from fewround.passes.newton.sums import Query
from fewround.programs.inference.active_constraints import find_face, index_terms
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.newton.rounding import bound_relative_error
from fewround.programs.selection.candidates import Candidate, extend_design
from fewround.programs.selection.submodels import run_queries
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

# A pass costs about the square of its terms, so it adds at least these and about as many as the
# model has.
_PASS_TERM_COUNT = 20
_PASS_PARAMETER_COUNT = 300
# A combination of a candidate's columns is aliased if the model leaves of its square no more than
# the bound on its rounding error, and is tested from this multiple of that bound on.
_SIGNIFICANT_ERROR_RATIO = 50.0


@dataclass(slots=True)
class Scores:
    # Each candidate's name, the decrease of the deviance that it predicts, and its rank.
    tests: list[tuple[str, float, int]] = field(default_factory=list)
    own_decrease: float = 0.0  # that of the model's own terms, which is zero at its estimate
    dispersion: float = 1.0
    unresolved_names: list[str] = field(default_factory=list)  # neither aliased nor measurable


@dataclass(frozen=True, slots=True)
class _Directions:
    """Combinations of the columns `indices` that are independent, each with unit information."""

    indices: IndexArray
    root: FloatArray  # a row for each of `indices`
    scores: FloatArray  # along each combination


def compute_scores(
    objective: Objective,
    estimate: FloatArray,
    coefficients: FloatArray,
    candidates: Sequence[Candidate],
) -> Steps[Scores]:
    """Return Rao's statistics at unit dispersion, with the expected information, as R's `add1`.

    `coefficients` are those of `estimate`, and meet the active constraints exactly.
    """
    scores, design = Scores(), objective.design
    for group in _group_candidates(design, candidates):
        extended = extend_design(design, group)
        point = np.pad(estimate, (0, len(extended.parameter_names) - len(estimate)))
        for is_precise in (False, True):  # only precise sums can show that a column is aliased
            query = Query(point, is_precise=is_precise)
            (sums,) = (yield from run_queries("scores", extended, [query])).list_sums()
            if sums is None:
                message = "The sums of an added term overflow. Cap its columns with clip()."
                raise RefusalError("invalid_value", message, [item.name for item in group])
            part = _test_candidates(objective, coefficients, sums, group)
            column_count = np.count_nonzero(sums.expected_hessian.diagonal()[len(estimate) :])
            if sum(rank for *_, rank in part.tests) == column_count:
                break
        if names := part.unresolved_names:
            message = (
                f"The model nearly spans a column of {abbreviate_names(names)}, so rounding would"
                " decide its test. Use poly() for powers, or centre numbers, as in I(year - 2020)."
            )
            raise RefusalError("ill_conditioned", message, names)
        scores = Scores(scores.tests + part.tests, part.own_decrease, part.dispersion)
    return scores


def _test_candidates(
    objective: Objective, coefficients: FloatArray, sums: RoundSums, group: Sequence[Candidate]
) -> Scores:
    model, scores = _decompose_model(objective, coefficients, sums)
    error, start = bound_relative_error(objective, sums), len(coefficients)
    term_indices, penalty = index_terms(objective.design), objective.penalty
    for candidate in group:
        indices, known = np.arange(start, start := start + candidate.parameter_count), model
        effects = np.array([i for x in candidate.main_effects for i in term_indices[x]], np.intp)
        if penalty is not None and len(effects := effects[penalty.is_restricted[effects]]):
            known = _add_columns(model, effects, sums, error)[0]
        extended, is_resolved = _add_columns(known, indices, sums, error)
        added = extended.scores[len(known.scores) :]
        scores.tests.append((candidate.name, float(added @ added), len(added)))
        if not (is_resolved or candidate.main_effects):  # a screen tests the other directions
            scores.unresolved_names.append(candidate.name)
    return scores


def _decompose_model(
    objective: Objective, coefficients: FloatArray, sums: RoundSums
) -> tuple[_Directions, Scores]:
    """Return the free directions of the model, with the information and score of any penalty."""
    size, penalty = len(coefficients), objective.penalty
    information, gradient = sums.expected_hessian[:size, :size], sums.gradient[:size]
    if penalty is None:
        root, parameter_count = Decomposition(information).inverse_root, float(size)
    else:
        scale = objective.estimate_dispersion(sums.pearson, 0)
        face, to_coordinates = (
            find_face(penalty, coefficients, information, scale),
            penalty.to_coordinates,
        )
        gradient = (
            gradient - penalty.matrix @ (to_coordinates @ sums.estimate[:size]) @ to_coordinates
        )
        root, coordinate_root = face.compute_root(), face.coordinate_root
        parameter_count = root.shape[1] - float(
            np.vdot(coordinate_root, penalty.matrix @ coordinate_root)
        )
    scores = gradient @ root
    dispersion = objective.estimate_dispersion(sums.pearson, parameter_count)
    return _Directions(np.arange(size), root, scores), Scores(
        [], float(scores @ scores), dispersion
    )


def _add_columns(
    known: _Directions, indices: IndexArray, sums: RoundSums, error: float
) -> tuple[_Directions, bool]:
    """Return `known` with the directions that the unpenalized columns `indices` add.

    The flag is False if the relative `error` of `sums` leaves it open whether one is aliased.
    """
    information = sums.expected_hessian
    norms = compute_column_norms(information)
    overlap = information[np.ix_(indices, known.indices)] @ known.root
    remainder = information[np.ix_(indices, indices)] - overlap @ overlap.T
    scales = np.where(norms[indices] > 0, norms[indices], 1.0)
    values, vectors = np.linalg.eigh(remainder / np.outer(scales, scales))
    directions = vectors / scales[:, None]
    projections = known.root @ (overlap.T @ directions)
    # Each value is the square of a difference of columns, and these are the norms that cancel.
    sizes = np.abs(vectors).sum(axis=0) + norms[known.indices] @ np.abs(projections)
    ratios = values / (error * sizes**2)
    is_kept = ratios >= _SIGNIFICANT_ERROR_RATIO
    added = np.vstack([-projections, directions])[:, is_kept] / np.sqrt(values[is_kept])
    scores = (sums.gradient[indices] - overlap @ known.scores) @ added[len(projections) :]
    root = np.hstack([np.pad(known.root, ((0, len(indices)), (0, 0))), added])
    extended = _Directions(np.append(known.indices, indices), root, np.append(known.scores, scores))
    return extended, not (ratios[~is_kept] > 1).any()


def _group_candidates(design: Design, candidates: Sequence[Candidate]) -> Iterator[list[Candidate]]:
    term_limit = max(len(design.terms), _PASS_TERM_COUNT)
    parameter_limit = max(len(design.parameter_names), _PASS_PARAMETER_COUNT)
    group: list[Candidate] = []
    for candidate in candidates:
        group.append(candidate)
        is_full = sum(len(item.columns) for item in group) > term_limit
        if len(group) > 1 and (is_full or sum(x.parameter_count for x in group) > parameter_limit):
            yield group[:-1]
            group = [candidate]
    yield group
