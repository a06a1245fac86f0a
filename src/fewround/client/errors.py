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


class RunError(ClientError):
    """A run has a result that is not published. `run` has the result of every model."""

    def __init__(self, run: dict[str, Any]) -> None:
        messages = [
            f"Model {result['model']!r} is {result['status']}. {result['message']}"
            for result in run["results"]
            if result["status"] != "published"
        ]
        super().__init__("not_published", "\n".join(messages))
        self.run = run

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.run,), self.__dict__


class LastCopiesError(ClientError):
    """A draining worker has the last copy of some blocks or outputs. `status` lists them."""

    def __init__(self, status: dict[str, Any]) -> None:
        names = ", ".join([*status["last_copies"], *status.get("outputs", ())])
        super().__init__(
            "last_copies",
            f"Worker {status['worker']!r} is draining, and may have last copies of {names}. "
            "Commit any new files, make the copies of `plan_repair`, score any outputs again, and "
            "drain it again.",
        )
        self.status = status

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.status,), self.__dict__
