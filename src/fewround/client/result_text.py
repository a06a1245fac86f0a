"""The text form of each result type of `JOB_KINDS`."""

import json
from collections.abc import Callable
from typing import Any

from fewround.client.documents import decode_result
from fewround.client.review_text import format_evaluation
from fewround.client.scoring_text import format_scoring
from fewround.client.selection_text import format_description, format_terms
from fewround.client.summary import format_fit
from fewround.protocol.job_kinds import JOB_KINDS
from fewround.protocol.outputs import ScoringResult
from fewround.protocol.results import EvaluationResult, FitResult, Result
from fewround.protocol.selection_results import DescriptionResult, TermsResult

_FORMATTERS: dict[type[Result], Callable[[Any], str]] = {
    FitResult: format_fit,
    EvaluationResult: format_evaluation,
    DescriptionResult: format_description,
    TermsResult: format_terms,
    ScoringResult: format_scoring,
}


def format_result(kind: str, content: bytes) -> str:
    """Return a complete job's result as text, or as indented JSON if `kind` has no formatter."""
    result_type = JOB_KINDS[kind].result_type if kind in JOB_KINDS else None
    if result_type is None or result_type not in _FORMATTERS:
        return json.dumps(json.loads(content), indent=2)
    return _FORMATTERS[result_type](decode_result(content, result_type))
