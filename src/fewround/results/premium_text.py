"""What an evaluation of a pure premium compared, and whether it was checked for leaks."""

from fewround.protocol.results import EvaluationResult

_LEAK_CHECKS = {
    "verified": "Leak check: verified, since both models were fitted to the same data.",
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
