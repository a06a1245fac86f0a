"""The program of each submission type of `JOB_KINDS`, on a cluster or on a frame."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import assert_never

from fewround.model.design.saved import upgrade_result
from fewround.passes.zone_rules import require_equal_zone_rules
from fewround.programs.attachments import run_with_attachments
from fewround.programs.fit import fit_model
from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.delivery_groups import DeliveryGroup
from fewround.programs.refit.refit import compare_fit, refit_model
from fewround.programs.review.description import describe_dataset
from fewround.programs.review.impact import ImpactOptions, analyze_impact
from fewround.programs.review.metrics import evaluate_fit
from fewround.programs.review.pure_premium import PremiumOptions
from fewround.programs.scoring import score_snapshot
from fewround.programs.selection.term_tests import compute_term_changes
from fewround.programs.wide.recomputation import recompute_any_fit
from fewround.protocol.api import (
    AnySubmission,
    DescriptionSubmission,
    EvaluationSubmission,
    FitSubmission,
    LimitedSubmission,
    RecomputationSubmission,
    RefitSubmission,
    ScoringSubmission,
    TermsSubmission,
)
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Program
from fewround.protocol.saved_fits import DataIdentity, SavedFit

_DENSE_PASS_SHARE = 16.0  # of a fit's work


def create_program(
    submission: AnySubmission,
    fits: Mapping[str, SavedFit],
    new_blocks: Sequence[Block] | None,
    deliveries: Mapping[str, DeliveryGroup] = {},
    data: DataIdentity | None = None,
) -> Program:
    """Return the job's program. `fits` has each fit of `list_fit_references`.

    `new_blocks` refer to the previous fit, and `deliveries` groups their ids as in `Bounds`. A pure
    premium needs the `data` that the job reads.
    """
    # It is selected at its first step, so that a damaged fit refuses the job.
    select = partial(_select_program, new_blocks=new_blocks, deliveries=deliveries, data=data)
    return require_equal_zone_rules(run_with_attachments(submission, fits, select))


def _select_program(
    submission: AnySubmission,
    saved_fits: Mapping[str, SavedFit],
    new_blocks: Sequence[Block] | None,
    deliveries: Mapping[str, DeliveryGroup],
    data: DataIdentity | None,
) -> Program:
    fits = {name: upgrade_result(fit) for name, fit in saved_fits.items()}
    match submission:
        case FitSubmission():
            start, design_from = fits.get("start"), fits.get("design_from")
            program = fit_model(submission.model, submission.options, start, design_from)
            if "previous" not in fits:
                return program
            return compare_fit(
                program, fits["previous"], new_blocks, _get_bounds(submission, deliveries)
            )
        case RefitSubmission():
            return refit_model(fits["fit"], new_blocks, _get_bounds(submission, deliveries))
        case EvaluationSubmission(where=where, by=by, holdout=holdout):
            if where == saved_fits["fit"].model.fitted_condition:  # as a report requests
                where = fits["fit"].model.fitted_condition
            declared = submission.amount, submission.claim_count, submission.allow_different_data
            severity = fits.get("severity")
            options = PremiumOptions(severity, *declared, data) if severity else None
            if submission.baseline is None:
                return evaluate_fit(fits["fit"], where, by, holdout, options)
            impact = ImpactOptions(
                fits.get("baseline") or str(submission.baseline),
                fits.get("baseline_severity"),
                submission.baseline_unit,
                submission.rebase,
                submission.cap,
            )
            return analyze_impact(fits["fit"], where, by, holdout, options, impact)
        case RecomputationSubmission():
            return recompute_any_fit(submission.fit)
        case DescriptionSubmission():
            return describe_dataset(submission)
        case TermsSubmission():
            return compute_term_changes(fits["fit"], submission.add, submission.interactions)
        case ScoringSubmission():
            return score_snapshot(fits["fit"], submission)
        case _:
            assert_never(submission)


def estimate_work_share(
    submission: AnySubmission,
    fits: Mapping[str, SavedFit],
    new_blocks: Sequence[Block] | None,
    row_count: int,
) -> float:
    """Return the job's expected work, relative to a fit of the snapshot's `row_count` rows."""
    if isinstance(submission, RecomputationSubmission):
        return _DENSE_PASS_SHARE
    if isinstance(submission, RefitSubmission) and fits["fit"].basis and new_blocks is not None:
        return sum(block.row_count for block in new_blocks) / max(row_count, 1)
    return 1.0


def _get_bounds(submission: LimitedSubmission, deliveries: Mapping[str, DeliveryGroup]) -> Bounds:
    return Bounds(submission.max_rate_change, submission.max_delivery_ratio, deliveries)
