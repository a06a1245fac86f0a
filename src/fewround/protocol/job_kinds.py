"""The table of job kinds, which the command, the Python client, HTTP and data frames share.

Two higher layers complete it by type: `programs.jobs` creates the program of each submission type,
and `client.result_text` formats each result type.
"""

from collections.abc import Mapping
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from fewround.protocol.api import (
    AnySubmission,
    DescriptionSubmission,
    EvaluationSubmission,
    FitReference,
    FitSubmission,
    RecomputationSubmission,
    RefitSubmission,
    ScoringSubmission,
    TermsSubmission,
)
from fewround.protocol.outputs import ScoringResult
from fewround.protocol.results import EvaluationResult, FitResult, RecomputationResult, Result
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.selection_results import DescriptionResult, TermsResult


class JobKind(Struct, frozen=True):
    submission_type: type[AnySubmission]
    result_type: type[Result]
    fit_fields: tuple[str, ...] = ()  # the submission's fields that refer to an earlier fit
    fit_id_field: str | None = None  # a field that holds a job id instead of the field `fit`
    previous_field: str | None = None  # the one of `fit_fields` to which `changes` refers
    model_attribute: str | None = None  # the path of the model whose formula the status shows
    # Cached levels skip an exchange, so the job needs a later exchange that covers its rows.
    uses_cached_levels: bool = False

    @property
    def name(self) -> str:
        return str(self.submission_type.__struct_config__.tag)


JOB_KINDS = {
    kind.name: kind
    for kind in (
        JobKind(
            FitSubmission,
            FitResult,
            fit_fields=("start", "design_from", "previous"),
            previous_field="previous",
            model_attribute="model",
            uses_cached_levels=True,
        ),
        JobKind(
            RefitSubmission,
            FitResult,
            fit_fields=("fit",),
            previous_field="fit",
            model_attribute="fit.model",
        ),
        JobKind(
            EvaluationSubmission,
            EvaluationResult,
            fit_fields=("fit", "severity", "baseline", "baseline_severity"),
            fit_id_field="job_id",
        ),
        JobKind(RecomputationSubmission, RecomputationResult),
        JobKind(DescriptionSubmission, DescriptionResult),
        JobKind(TermsSubmission, TermsResult, fit_fields=("fit",)),
        JobKind(ScoringSubmission, ScoringResult, fit_fields=("fit",)),
    )
}


def get_job_kind(submission: AnySubmission) -> JobKind:
    return JOB_KINDS[str(submission.__struct_config__.tag)]


def list_fit_references(submission: AnySubmission) -> dict[str, FitReference]:
    """Return the earlier fits that the job reads, by their names in `fit_fields`."""
    kind = get_job_kind(submission)
    references = {name: getattr(submission, name) for name in kind.fit_fields}
    if kind.fit_id_field and references["fit"] is None:
        references["fit"] = getattr(submission, kind.fit_id_field)
    if isinstance(submission, EvaluationSubmission) and submission.has_baseline_column:
        del references["baseline"]
    return {name: reference for name, reference in references.items() if reference is not None}


def embed_fits(submission: AnySubmission, fits: Mapping[str, SavedFit]) -> AnySubmission:
    """Replace job ids by `fits`, so that those jobs may be deleted while this one runs."""
    id_field = get_job_kind(submission).fit_id_field
    return replace(submission, **fits, **({id_field: None} if id_field else {}))


def get_formula(submission: AnySubmission) -> str | None:
    """`submission` is a result of `embed_fits`."""
    path = get_job_kind(submission).model_attribute
    return str(attrgetter(path)(submission).formula) if path else None
