"""Cross-validation: the fit without each fold, and its deviance in that fold.

The first pass sums each fold separately at a common estimate, which gives every training set a
round at the cost of one. Only a fit that is not yet certified gets rounds of its own: one of
scores if it has no penalty, and then full ones.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.model.design.penalty import Penalty
from fewround.programs.newton.accuracy import Solution, get_deviance_tolerance
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.selection.folds import add_fold_factor
from fewround.programs.selection.submodels import (
    ROUND_LIMIT,
    Descent,
    SubmodelStep,
    correct_step,
    create_descent,
    run_shared_rounds,
    share_estimates,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps
from fewround.protocol.results import CrossValidation, FoldFigures

# No coefficient of a fold's fit is reported, so its drift may be this multiple of the tolerance.
DRIFT_FACTOR = 10.0
# In units of the dispersion: a step of a smaller squared length cannot gain a certificate.
_STATIONARY_DECREASE = 1e-10
# After a step that changes no row's log information by more, a round of scores usually suffices.
_SHORT_CHANGE = 0.6


@dataclass(frozen=True, slots=True)
class Setting:
    """One penalty to validate, and an estimate near its fit to all rows."""

    penalty: Penalty | None
    estimate: FloatArray
    dispersion: float


@dataclass(slots=True)
class FoldFit:
    setting: Setting
    fold: int | None  # the held-out one; None fits all rows
    row_count: int  # held out
    descent: Descent
    round_count: int = 0
    # These are set when the fit is certified.
    step: SubmodelStep | None = None
    deviance: float = 0.0  # of the held-out rows or, without any, of all rows
    deviance_error_bound: float = 0.0
    drift_bound: float = 0.0


def cross_validate(
    context: FitContext, solution: Solution, tolerance: float
) -> Steps[CrossValidation]:
    """Return the cross-validation of a fit. An estimated shape or credibility stays fixed."""
    design = yield from add_fold_factor(context.design)
    setting = Setting(context.penalty, solution.estimate, solution.dispersion)
    (fits,) = yield from fit_folds(context, design, [setting], tolerance)
    return describe_folds(context, fits)


def describe_folds(context: FitContext, fits: Sequence[FoldFit]) -> CrossValidation:
    folds = [
        FoldFigures(
            row_count=fit.row_count,
            deviance=fit.deviance,
            deviance_error_bound=fit.deviance_error_bound,
            drift_bound=fit.drift_bound,
            round_count=fit.round_count,
        )
        for fit in fits
        if fit.fold is not None
    ]
    deviance, log_likelihood = sum(fold.deviance for fold in folds), None
    if context.design.specification.shape is not None:
        log_likelihood = context.summary.saturated_log_likelihood - deviance / 2
    return CrossValidation(deviance=deviance, log_likelihood=log_likelihood, folds=folds)


def fit_folds(
    context: FitContext,
    design: Design,
    settings: Sequence[Setting],
    tolerance: float,
    fits_all_rows: bool = False,
) -> Steps[list[list[FoldFit]]]:
    """Return, for each setting, the certified fit without each fold, and then any to all rows.

    `design` is from `add_fold_factor`. Settings whose estimate is one object share its sums.
    """
    folds = range(design.specification.folds or 0)
    estimates = [setting.estimate for setting in settings for _ in folds]
    members = [(fold,) for _ in settings for fold in folds]
    shared = yield from run_shared_rounds("folds", design, estimates, members, len(folds))
    _check_fold_sizes(shared.weight_totals)
    results = []
    for index, setting in enumerate(settings):
        sums, fits = shared.rounds[index * len(folds) :][: len(folds)], []
        for fold in (*folds, None) if fits_all_rows else folds:
            training = list(_list_training_folds(folds, fold))
            weight_total = float(shared.weight_totals[training].sum())
            penalty = setting.penalty and replace(setting.penalty, weight_total=weight_total)
            descent = create_descent(context, penalty, setting.estimate)
            row_count = 0 if fold is None else round(shared.row_counts[fold])
            fits.append(FoldFit(setting, fold, row_count, descent))
            total = _add_sums([sums[member] for member in training])
            _update_fit(design, fits[-1], total, total if fold is None else sums[fold], tolerance)
        results.append(fits)
    if context.penalty is None and context.family.rate_function is None:
        yield from _run_score_round(context, design, results[0], tolerance)
    while pending := [x for fits in zip(*results, strict=True) for x in fits if x.step is None]:
        groups = itertools.groupby(pending, lambda fit: fit.fold)
        estimates = [x for _, fits in groups for x in share_estimates([y.descent for y in fits])]
        subsets = [_list_training_folds(folds, fit.fold) for fit in pending]
        for fit, estimate in zip(pending, estimates[:], strict=True):
            if fit.fold is not None:
                estimates.append(estimate)
                subsets.append((fit.fold,))
        shared = yield from run_shared_rounds("folds", design, estimates, subsets, len(folds))
        held_out_sums = iter(shared.rounds[len(pending) :])
        for fit, total in zip(pending, shared.rounds, strict=False):
            scored = total if fit.fold is None else next(held_out_sums)
            _update_fit(design, fit, total, scored, tolerance)
    return results


def _run_score_round(
    context: FitContext, design: Design, fits: Sequence[FoldFit], tolerance: float
) -> Steps[None]:
    """Finish the fits whose first step is short, without summing their Hessians again."""
    folds, short = range(len(fits)), []
    for fold, fit in enumerate(fits):
        step = fit.descent.step
        if fit.step is None and step and step.certificate:
            short += [(fold, step)] if step.certificate.log_weight_change < _SHORT_CHANGE else []
    if not short:
        return
    subsets = [_list_training_folds(folds, fold) for fold, _ in short]
    subsets += [(fold,) for fold, _ in short]
    estimates = [step.estimate for _, step in short * 2]
    shared = yield from run_shared_rounds(
        "folds", design, estimates, subsets, len(folds), len(short)
    )
    for (fold, step), training, scored in zip(
        short, shared.rounds, shared.rounds[len(short) :], strict=False
    ):
        fits[fold].round_count += 1
        if training and scored:
            _accept_step(
                fits[fold], correct_step(context, step, training.gradient), scored, tolerance
            )


def _list_training_folds(folds: range, held_out: int | None) -> tuple[int, ...]:
    return tuple(fold for fold in folds if fold != held_out)


def _check_fold_sizes(weight_totals: FloatArray) -> None:
    if not weight_totals.all():
        message = (
            f"Fold {weight_totals.argmin()} of {len(weight_totals)} has no row with positive"
            " exposure and weight. Lower `folds`, or name a `fold_by` column with more values."
        )
        raise RefusalError("invalid_model", message, ["folds"])


def _add_sums(parts: Sequence[RoundSums | None]) -> RoundSums | None:
    """Return the sums of disjoint rows at one estimate, or None if one part overflows."""
    finite = [part for part in parts if part]
    if len(finite) < len(parts):
        return None
    names = ("gradient", "hessian", "expected_hessian", "deviance", "pearson", "magnitude")
    totals: dict[str, Any] = {name: sum(getattr(part, name) for part in finite) for name in names}
    return replace(finite[0], **totals)


def _update_fit(
    design: Design,
    fit: FoldFit,
    training: RoundSums | None,
    scored: RoundSums | None,
    tolerance: float,
) -> None:
    """Take one round of `fit`. `scored` has the sums of the rows whose deviance it reports."""
    fit.round_count += 1
    step, dispersion = fit.descent.add_sums(training), max(fit.setting.dispersion, 1e-300)
    if step and scored and _accept_step(fit, step, scored, tolerance):
        return
    is_stalled = step and step.compute_squared_length() < _STATIONARY_DECREASE * dispersion
    if is_stalled or fit.round_count >= ROUND_LIMIT:
        raise _explain_failure(design, fit, scored is None)


def _accept_step(fit: FoldFit, step: SubmodelStep, scored: RoundSums, tolerance: float) -> bool:
    """Make `step` the result of `fit` if it is accurate enough, and return whether it is."""
    if step.certificate is None:
        return False
    deviance, error = step.predict_deviance(scored)
    dispersion = max(fit.setting.dispersion, 1e-300)
    drift = step.certificate.distance / math.sqrt(dispersion)
    if drift <= DRIFT_FACTOR * tolerance and error <= get_deviance_tolerance(deviance, dispersion):
        fit.step, fit.drift_bound = step, drift
        fit.deviance, fit.deviance_error_bound = deviance, error
    return fit.step is not None


def _explain_failure(design: Design, fit: FoldFit, is_overflow: bool) -> RefusalError:
    penalty, step = fit.setting.penalty, fit.descent.step
    rows = "all rows" if fit.fold is None else f"the rows outside fold {fit.fold}"
    subject = f"The fit to {rows}"
    subject += f" at alpha {penalty.alpha:g}" if penalty and penalty.alpha else ""
    if step is None or is_overflow:
        message = f"{subject} overflows on outlying rows. Cap numeric columns with clip()."
        return RefusalError("not_converged", message, ["folds"])
    name = design.parameter_names[int(np.linalg.norm(step.inverse_root, axis=1).argmax())]
    message = (
        f"{subject} has no certified estimate. They say least about {name}; typically, all rows or"
        " all claims of a level are in one fold. Group rare levels, give them credibility, or"
        " change `fold_by`."
    )
    return RefusalError("not_converged", message, [name])
