"""Cross-validation: the fit without each fold, and its deviance in that fold.

The first pass sums each fold separately at a common estimate, which gives every training set a
round at the cost of one. Only a fit that is not yet certified gets rounds of its own: one of
scores if its step is short and it has no penalty, and then full ones.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial, reduce

import numpy as np

from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.passes.newton.sums import Query
from fewround.programs.newton.accuracy import Solution, get_deviance_tolerance
from fewround.programs.newton.driver import Iteration, State, SumsSource, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums, Score, add_sums, convert_sums
from fewround.programs.selection.folds import add_fold_factor
from fewround.programs.selection.submodels import ROUND_LIMIT, run_queries, share_estimates
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps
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
    # These are set by each certified step.
    deviance: float = 0.0  # of the rows of `scored`
    deviance_error_bound: float = 0.0
    drift_bound: float = 0.0


def cross_validate(
    objective: Objective, solution: Solution, tolerance: float
) -> Steps[CrossValidation]:
    """Return the cross-validation of a fit. An estimated shape or credibility stays fixed."""
    design = yield from add_fold_factor(objective.design)
    setting = Setting(objective, solution.estimate, solution.dispersion)
    (fits,) = yield from fit_folds(design, [setting], tolerance)
    return describe_folds(fits)


def describe_folds(fits: Sequence[FoldFit]) -> CrossValidation:
    folds = [
        FoldFigures(
            row_count=fit.row_count,
            deviance=fit.deviance,
            deviance_error_bound=fit.deviance_error_bound,
            drift_bound=fit.drift_bound,
            round_count=len(fit.rounds),
        )
        for fit in fits
        if fit.fold is not None
    ]
    objective = fits[0].objective
    deviance, log_likelihood = sum(fold.deviance for fold in folds), None
    if objective.design.specification.shape is not None:
        log_likelihood = objective.totals.saturated_log_likelihood - deviance / 2
    return CrossValidation(deviance=deviance, log_likelihood=log_likelihood, folds=folds)


def fit_folds(
    design: Design, settings: Sequence[Setting], tolerance: float, fits_all_rows: bool = False
) -> Steps[list[list[FoldFit]]]:
    """Return, for each setting, the certified fit without each fold, and then any to all rows.

    `design` is from `add_fold_factor`. Settings whose estimate is one object share its sums.
    """
    folds = range(design.specification.folds or 0)
    queries = [Query(setting.estimate, (fold,)) for setting in settings for fold in folds]
    shared = yield from run_queries("folds", design, queries, len(folds))
    _check_fold_sizes(shared.weight_totals)
    results, all_sums = [], shared.list_sums()
    for index, setting in enumerate(settings):
        sums, fits = all_sums[index * len(folds) :][: len(folds)], []
        for fold in (*folds, None) if fits_all_rows else folds:
            training = list(_list_training_folds(design, fold))
            total = reduce(add_sums, (sums[member] for member in training))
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
                scored=total if fold is None else sums[fold],
            )
            fits.append(fit)
        results.append(fits)
    by_fold = [fit for fits in zip(*results, strict=True) for fit in fits]
    stop_rule = partial(_assess_step, tolerance)
    yield from run_newton(_FoldSource(design), by_fold, stop_rule, ROUND_LIMIT)
    if failed := [fit for fit in by_fold if fit.state is State.FAILED]:
        raise _explain_failure(design, failed[0])
    return results


class _FoldSource(SumsSource[FoldFit]):
    def __init__(self, design: Design) -> None:
        self._design = design

    def compute_sums(self, iterations: Sequence[FoldFit]) -> Steps[list[RoundSums | Score | None]]:
        """Return the sums of each fit's training rows, and set its `scored`."""
        if not iterations[0].rounds:
            return [fit.first_sums for fit in iterations]
        queries, groups = [], itertools.groupby(iterations, lambda fit: fit.fold)
        points = [point for _, fits in groups for point in share_estimates(list(fits))]
        for fit, point in zip(iterations, points, strict=True):
            needs_hessian = not _has_short_first_step(fit)
            point = point if needs_hessian or fit.step is None else fit.step.estimate
            training = Query(point, _list_training_folds(self._design, fit.fold), needs_hessian)
            queries += [training, training if fit.fold is None else Query(point, (fit.fold,))]
        fold_count = self._design.specification.folds or 0
        results = (yield from run_queries("folds", self._design, queries, fold_count)).results
        all_sums: list[RoundSums | Score | None] = []
        for fit, query, training_result, scored in zip(
            iterations, queries[::2], results[::2], results[1::2], strict=True
        ):
            fit.scored = convert_sums(query.estimate, scored)
            if query.has_hessian or training_result.overflow_count:
                all_sums.append(convert_sums(query.estimate, training_result))
            else:
                all_sums.append(Score(training_result.gradient))
        return all_sums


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
    fit.deviance, fit.deviance_error_bound = step.predict_deviance(fit.scored)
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
