"""Errors of the client, other than the refusal of a job."""

from __future__ import annotations

from fewround import TYPE_CHECKING

if TYPE_CHECKING:
    from typing import Any


class ClientError(Exception):
    """A request failed. `code` is an error code of the HTTP API or of the client."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code
        self.message = message

    def __reduce__(self) -> tuple[Any, ...]:
        """A process pool returns an exception by pickling it."""
        return type(self), (self.code, self.message), self.__dict__


class CommitRefusedError(ClientError):
    """A commit changed nothing. `outcome` names the paths or workers at fault."""

    def __init__(self, outcome: dict[str, Any]) -> None:
        messages = [obstacle["message"] for obstacle in outcome["obstacles"]]
        super().__init__("commit_refused", " ".join(messages))
        self.outcome = outcome

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.outcome,), self.__dict__
