"""What an evaluation of a pure premium compared, and whether it was checked for leaks."""

from fewround.protocol.results import EvaluationResult

_LEAK_CHECKS = {
    "verified": "Leak check: verified. Neither model was fitted to any of these rows.",
    "in_sample": (
        "Leak check: in sample. A model was fitted to some or all of these rows, so this is no"
        " holdout test."
    ),
    "other_data": (
        "Leak check: other data. The models' conditions do not exclude these rows, so each one that"
        " is also in their data is in sample."
    ),
    "unverified": (
        "Leak check: unverified. The models were fitted to different data, so the severity model"
        " may have seen these claims."
    ),
}


def describe_pure_premium(evaluation: EvaluationResult) -> list[str]:
    """Return its sentences, or none for a single model or a result before release 0.6.0."""
    if evaluation.leak_check is None:
        return []
    roles = f"Amount: {evaluation.amount}. Claim count: {evaluation.claim_count}."
    return [roles, _LEAK_CHECKS[evaluation.leak_check]]
