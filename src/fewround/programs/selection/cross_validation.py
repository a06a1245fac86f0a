"""Cross-validation: the fit without each fold, and its deviance in that fold.

The first pass sums each fold separately at a common estimate, which gives every training set a
round at the cost of one. Only a fit that is not yet certified gets rounds of its own: one of
scores if its step is short and it has no penalty, and then full ones.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial, reduce

import numpy as np

from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.passes.newton.shape import ShapeRequest
from fewround.passes.newton.sums import Query, QueryResult
from fewround.programs.newton.accuracy import Solution, get_deviance_tolerance
from fewround.programs.newton.driver import Iteration, State, SumsSource, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums, Score, add_sums, convert_sums
from fewround.programs.newton.shape import (
    ALTERNATION_LIMIT,
    create_parameter_refusal,
    maximize_shape_likelihood,
)
from fewround.programs.selection.fold_levels import Substitution, find_substitutions
from fewround.programs.selection.folds import add_fold_factor
from fewround.programs.selection.submodels import (
    ROUND_LIMIT,
    run_queries,
    share_estimates,
    split_submodels,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import CrossValidation, FoldFigures

# No coefficient of a fold's fit is reported, so its drift may be this multiple of the tolerance.
DRIFT_FACTOR = 10.0
# After a step that changes no row's log information by more, a round of scores usually suffices.
_SHORT_CHANGE = 0.6


@dataclass(frozen=True, slots=True)
class Setting:
    """One penalty to validate, and an estimate near its fit to all rows."""

    objective: Objective
    estimate: FloatArray
    dispersion: float


@dataclass(slots=True, eq=False, kw_only=True)
class FoldFit(Iteration):
    fold: int | None  # the held-out one; None fits all rows
    row_count: int  # held out
    dispersion: float
    first_sums: RoundSums | None
    scored: RoundSums | None  # the latest sums of the held-out rows or, without any, of all rows
    substitution: Substitution | None  # for the held-out rows
    # These are set by each certified step.
    deviance: float = 0.0  # of the rows of `scored`
    deviance_error_bound: float = 0.0
    drift_bound: float = 0.0

    def create_held_out_query(self, point: FloatArray, fold: int) -> Query:
        return Query(self.substitution.map_estimate(point) if self.substitution else point, (fold,))

    def set_scored_sums(self, point: FloatArray, query: Query, result: QueryResult) -> None:
        sums = convert_sums(query, result)
        self.scored = self.substitution.restore_sums(sums, point) if self.substitution else sums


@dataclass(frozen=True, slots=True)
class FoldResult:
    """What remains of a `FoldFit`. It has no matrix."""

    figures: FoldFigures
    estimate: FloatArray
    coefficients: FloatArray


def cross_validate(
    objective: Objective, solution: Solution, tolerance: float, estimates_shape: bool
) -> Steps[CrossValidation]:
    """Return the cross-validation of a fit. An estimated credibility stays fixed."""
    design = yield from add_fold_factor(objective.design)
    setting = Setting(objective, solution.estimate, solution.dispersion)
    folds = range(design.specification.folds or 0)
    if not estimates_shape:
        (results,) = yield from fit_folds(design, [setting], tolerance, folds)
        return describe_folds(design, results, objective.totals.saturated_log_likelihood)
    results, saturated_total = [], 0.0
    for fold in folds:
        result, saturated = yield from _fit_fold_with_shape(design, setting, tolerance, fold)
        results.append(result)
        saturated_total += saturated
    return describe_folds(design, results, saturated_total)


def _fit_fold_with_shape(
    design: Design, setting: Setting, tolerance: float, fold: int
) -> Steps[tuple[FoldResult, float]]:
    """Return the fit without `fold` at its own shape, and that fold's saturated log-likelihood."""
    objective, estimate, result = replace(setting.objective, design=design), setting.estimate, None
    for _ in range(ALTERNATION_LIMIT):
        shape = objective.family.parameter
        objective, _ = yield from maximize_shape_likelihood(
            objective, estimate, tolerance, is_first=False, folds=_list_training_folds(design, fold)
        )
        if result is not None and objective.family.parameter == shape:
            request = ShapeRequest(objective.design, estimate, False, (fold,))
            return result, (yield from run_exchange("shape", request)).saturated_log_likelihood
        setting = replace(setting, objective=objective, estimate=estimate)
        ((result,),) = yield from fit_folds(objective.design, [setting], tolerance, [fold])
        estimate = result.estimate
    raise create_parameter_refusal(objective.family)


def describe_folds(
    design: Design, results: Sequence[FoldResult], saturated_log_likelihood: float
) -> CrossValidation:
    folds = [result.figures for result in results]
    deviance, log_likelihood = sum(fold.deviance for fold in folds), None
    if design.specification.shape is not None:
        log_likelihood = saturated_log_likelihood - deviance / 2
    return CrossValidation(deviance=deviance, log_likelihood=log_likelihood, folds=folds)


def fit_folds(
    design: Design, settings: Sequence[Setting], tolerance: float, folds: Sequence[int | None]
) -> Steps[list[list[FoldResult]]]:
    """Return, for each setting, the certified fit without each of `folds`. None omits no row.

    `design` is from `add_fold_factor`. Settings whose estimate is one object share its sums.
    """
    results: list[FoldResult] = []
    substitutions = yield from find_substitutions(design, folds)
    for setting_batch in split_submodels(design, settings, len(folds)):
        for fold_batch in split_submodels(design, folds):  # several only for a single setting
            results += yield from _fit_batch(
                design, setting_batch, tolerance, fold_batch, substitutions
            )
    return [results[start : start + len(folds)] for start in range(0, len(results), len(folds))]


def _fit_batch(
    design: Design,
    settings: Sequence[Setting],
    tolerance: float,
    folds: Sequence[int | None],
    substitutions: Mapping[int | None, Substitution],
) -> Steps[list[FoldResult]]:
    fold_count = design.specification.folds or 0
    others = tuple(fold for fold in range(fold_count) if fold not in folds)
    parts = list(filter(None, [*((fold,) for fold in folds if fold is not None), others]))
    queries = [Query(setting.estimate, part) for setting in settings for part in parts]
    shared = yield from run_queries("folds", design, queries, fold_count)
    _check_fold_sizes(shared.weight_totals)
    fits, all_sums = [], iter(shared.list_sums())
    for setting in settings:
        sums = {part: next(all_sums) for part in parts}
        for fold in folds:
            training = list(_list_training_folds(design, fold))
            total = reduce(add_sums, (sums[part] for part in parts if fold not in part))
            if penalty := setting.objective.penalty:
                weight_total = float(shared.weight_totals[training].sum())
                penalty = replace(penalty.fix_strengths(), weight_total=weight_total)
            fit = FoldFit(
                replace(setting.objective, penalty=penalty),
                setting.estimate,
                fold=fold,
                row_count=0 if fold is None else round(shared.row_counts[fold]),
                dispersion=max(setting.dispersion, 1e-300),
                first_sums=total,
                scored=total if fold is None else sums[fold,],
                substitution=substitutions.get(fold),
            )
            fits.append(fit)
    by_fold = sorted(fits, key=lambda fit: folds.index(fit.fold))
    stop_rule = partial(_assess_step, tolerance)
    yield from run_newton(_FoldSource(design), by_fold, stop_rule, ROUND_LIMIT)
    if failed := [fit for fit in by_fold if fit.state is State.FAILED]:
        raise _explain_failure(design, failed[0])
    return list(map(_summarize_fit, fits))


def _summarize_fit(fit: FoldFit) -> FoldResult:
    assert fit.step is not None
    figures = FoldFigures(
        row_count=fit.row_count,
        deviance=fit.deviance,
        deviance_error_bound=fit.deviance_error_bound,
        drift_bound=fit.drift_bound,
        round_count=len(fit.rounds),
    )
    return FoldResult(figures, fit.estimate, fit.step.compute_coefficients())


class _FoldSource(SumsSource[FoldFit]):
    def __init__(self, design: Design) -> None:
        self._design = design

    def compute_sums(self, iterations: Sequence[FoldFit]) -> Steps[list[RoundSums | Score | None]]:
        """Return the sums of each fit's training rows, and set its `scored`."""
        if not iterations[0].rounds:
            yield from self._score_substituted_levels(iterations)
            return [fit.first_sums for fit in iterations]
        queries, groups = [], itertools.groupby(iterations, lambda fit: fit.fold)
        points = [point for _, fits in groups for point in share_estimates(list(fits))]
        for fit, point in zip(iterations, points, strict=True):
            needs_hessian = not _has_short_first_step(fit)
            point = point if needs_hessian or fit.step is None else fit.step.estimate
            rows = _list_training_folds(self._design, fit.fold)
            training = Query(point, rows, needs_hessian, is_precise=fit.needs_precision)
            held_out = training if fit.fold is None else fit.create_held_out_query(point, fit.fold)
            queries += [training, held_out]
        fold_count = self._design.specification.folds or 0
        results = (yield from run_queries("folds", self._design, queries, fold_count)).results
        all_sums: list[RoundSums | Score | None] = []
        for fit, query, training_result, scored in zip(
            iterations, queries[::2], results[::2], results[1::2], strict=True
        ):
            fit.set_scored_sums(query.estimate, query, scored)
            if query.has_hessian or training_result.overflow_count:
                all_sums.append(convert_sums(query, training_result))
            else:
                all_sums.append(Score(training_result.gradient))
        return all_sums

    def _score_substituted_levels(self, iterations: Sequence[FoldFit]) -> Steps[None]:
        """Replace the `scored` of the first pass, in which each level had its own coefficients."""
        pairs = [
            (fit, fit.create_held_out_query(fit.estimate, fit.fold))
            for fit in iterations
            if fit.substitution and fit.fold is not None
        ]
        queries, fold_count = [query for _, query in pairs], self._design.specification.folds or 0
        if queries:
            shared = yield from run_queries("folds", self._design, queries, fold_count)
            for (fit, query), result in zip(pairs, shared.results, strict=True):
                fit.set_scored_sums(fit.estimate, query, result)


def _has_short_first_step(fit: FoldFit) -> bool:
    """Return whether `correct_step` is valid and likely to finish `fit`."""
    certificate = fit.step.certificate if fit.step and len(fit.rounds) == 1 else None
    is_plain = fit.objective.penalty is None and fit.objective.family.rate_function is None
    return is_plain and certificate is not None and certificate.log_weight_change < _SHORT_CHANGE


def _list_training_folds(design: Design, held_out: int | None) -> tuple[int, ...]:
    return tuple(fold for fold in range(design.specification.folds or 0) if fold != held_out)


def _check_fold_sizes(weight_totals: FloatArray) -> None:
    if not weight_totals.all():
        message = (
            f"Fold {weight_totals.argmin()} of {len(weight_totals)} has no row with positive"
            " exposure and weight. Lower `folds`, or name a `fold_by` column with more values."
        )
        raise RefusalError("invalid_model", message, ["folds"])


def _assess_step(tolerance: float, fit: FoldFit, step: NewtonStep) -> Verdict:
    if step.certificate is None or fit.scored is None:
        return Verdict(False)
    fit.deviance, fit.deviance_error_bound = step.predict_deviance(
        fit.scored, bool(fit.substitution)
    )
    fit.drift_bound = step.certificate.distance / math.sqrt(fit.dispersion)
    is_accurate = fit.deviance_error_bound <= get_deviance_tolerance(fit.deviance, fit.dispersion)
    return Verdict(is_accurate and fit.drift_bound <= DRIFT_FACTOR * tolerance)


def _explain_failure(design: Design, fit: FoldFit) -> RefusalError:
    penalty, step = fit.objective.penalty, fit.step
    rows = "all rows" if fit.fold is None else f"the rows outside fold {fit.fold}"
    subject = f"The fit to {rows}"
    subject += f" at alpha {penalty.alpha:g}" if penalty and penalty.alpha else ""
    if step is None or fit.scored is None:
        message = f"{subject} overflows on outlying rows. Cap numeric columns with clip()."
        return RefusalError("not_converged", message, ["folds"])
    errors = np.linalg.norm(step.decomposition.inverse_root, axis=1)
    name = design.parameter_names[int(errors.argmax())]
    message = (
        f"{subject} has no certified estimate. They say least about {name}; typically, all rows or"
        " all claims of a level are in one fold. Group rare levels, give them credibility, or"
        " change `fold_by`."
    )
    return RefusalError("not_converged", message, [name])
