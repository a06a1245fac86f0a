"""Refusals: the stated reasons for which a job returns no answer."""

import unicodedata
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

ReasonCode = Literal[
    "separation",
    "aliasing",
    "ill_conditioned",
    "not_converged",
    "invalid_model",
    "null_value",
    "invalid_value",
    "unreadable_block",
    "unreachable_blocks",
    "uncommitted_changes",
    "expired_snapshot",
    "repeated_rows",
    "limit_exceeded",
    "commit_refused",
    "invalid_configuration",
    "output_exists",
]

RETRYABLE_CODES = frozenset(
    {
        "unreadable_block",
        "unreachable_blocks",
        "uncommitted_changes",
        "commit_refused",
        "invalid_configuration",
    }
)


class Reason(Struct, frozen=True):
    """Why a job is delayed or refused. `terms` has the coefficients, columns or paths at fault."""

    code: ReasonCode
    message: str
    retryable: bool
    terms: tuple[str, ...]


def create_reason(code: ReasonCode, message: str, terms: Iterable[str] = ()) -> Reason:
    return Reason(code, message, code in RETRYABLE_CODES, tuple(terms))


class RefusalError(Exception):
    """A request that has no valid answer. `message` says what to do next."""

    job_id: str | None = None  # set if a job on a cluster was refused

    def __init__(self, code: ReasonCode, message: str, terms: Iterable[str] = ()) -> None:
        super().__init__(message)
        self.reason = create_reason(code, message, terms)

    def __reduce__(self) -> tuple[object, ...]:
        """A user's process pool returns an exception by pickling it."""
        return type(self), (self.reason.code, self.reason.message), self.__dict__


def suggest_match(name: str, candidates: Iterable[str]) -> str:
    """Return " Did you mean 'x'?" for the candidate nearest to `name`, or an empty string."""
    import difflib

    by_lowercase = {candidate.lower(): candidate for candidate in candidates}
    matches = difflib.get_close_matches(name.lower(), by_lowercase, n=1)
    return f" Did you mean {by_lowercase[matches[0]]!r}?" if matches else ""


def describe_missing_column(name: str) -> str:
    return f"There is no column {name!r}."


def abbreviate_names(names: Iterable[str], limit: int = 10) -> str:
    """Join the first `limit` names for a message, and count the others."""
    listed = list(names)
    suffix = f" and {len(listed) - limit} more" if len(listed) > limit else ""
    return ", ".join(listed[:limit]) + suffix


def describe_lookalike(labels: Iterable[object], levels: Iterable[object]) -> str:
    """Return a sentence if one of the unknown `labels` prints like one of `levels`, or else ""."""
    by_appearance = {_fold_text(level): level for level in levels if isinstance(level, str)}
    for label in labels:
        if isinstance(label, str) and (level := by_appearance.get(_fold_text(label))) is not None:
            cause = "spaces or invisible characters, such as a no-break space"
            return f" The label {label!a} differs from the level {level!a} only in {cause}."
    return ""


def _fold_text(text: str) -> str:
    visible = "".join(x for x in text if unicodedata.category(x) != "Cf")
    return " ".join(unicodedata.normalize("NFC", visible).split())
