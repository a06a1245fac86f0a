"""Keeps the attachments of a job out of its requests, and puts them into its result."""

from collections.abc import Callable, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.model.attachments import resolve_attachments, select_attachments
from fewround.protocol.api import AnySubmission, RecomputationSubmission
from fewround.protocol.attachments import Attachment
from fewround.protocol.exchange import Program
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import ModelSpecification


def run_with_attachments(
    submission: AnySubmission,
    fits: Mapping[str, SavedFit],
    create_program: Callable[[AnySubmission, Mapping[str, SavedFit]], Program],
) -> Program:
    """Run a program on models without `attachments`, which stay in this process until it ends."""
    attachments: list[Attachment] = []

    def detach_model(model: ModelSpecification) -> ModelSpecification:
        model = resolve_attachments(model)
        attachments.extend(model.attachments or ())
        return model.remove_attachments()

    if model := getattr(submission, "model", None):
        submission = replace(submission, model=detach_model(model))
    if isinstance(submission, RecomputationSubmission):
        attachments += _read_attachments(submission.fit)
    fits = {name: replace(fit, model=detach_model(fit.model)) for name, fit in fits.items()}
    result = yield from create_program(submission, fits)
    if isinstance(result, FitResult):  # the first model's descriptions take precedence
        result.model = select_attachments(result.model, reversed(attachments))
    return result


def _read_attachments(document: dict[str, Any]) -> tuple[Attachment, ...]:
    try:
        model = msgspec.convert(document.get("model"), ModelSpecification | None)
    except msgspec.ValidationError as error:
        raise RefusalError("invalid_model", f"The saved fit is damaged: {error}.") from None
    return (model and model.attachments) or ()
