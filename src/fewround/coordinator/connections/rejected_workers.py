"""The workers whose connections this coordinator rejects. They keep trying, so none is saved."""

import time

from fewround.coordinator.connections.worker_socket import Credentials
from fewround.coordinator.errors import ApiError
from fewround.node import redact_tokens
from fewround.protocol.api import RejectedWorker, RejectionCause

_EXPIRY_SECONDS = 30.0  # after the last attempt
# For each cause, so that requests without a token cannot displace the others.
_MAXIMUM_WORKER_COUNT = 1000
_MAXIMUM_TEXT_LENGTH = 255
_CAUSES: dict[str, RejectionCause] = {
    "unauthorized": "invalid_token",
    "incompatible_protocol": "incompatible_protocol",
    "invalid_request": "invalid_name",
    "conflict": "duplicate_name",
}


class RejectedWorkers:
    def __init__(self) -> None:
        # By cause, then by name and address, in the order of the last attempts.
        self._workers = {x: dict[tuple[str, str], RejectedWorker]() for x in _CAUSES.values()}

    def record_rejection(self, credentials: Credentials, error: ApiError) -> None:
        earlier, cause, now = self.remove_worker(credentials), _CAUSES[error.code], time.time()
        workers, (name, address) = self._workers[cause], _get_key(credentials)
        if len(workers) == _MAXIMUM_WORKER_COUNT:
            del workers[next(iter(workers))]
        is_repeated = earlier and now - earlier.last_rejected_at < _EXPIRY_SECONDS
        workers[name, address] = RejectedWorker(
            name=name,
            address=address,
            cause=cause,
            message=_clean_text(str(error)),
            first_rejected_at=earlier.first_rejected_at if earlier and is_repeated else now,
            last_rejected_at=now,
        )

    def remove_worker(self, credentials: Credentials) -> RejectedWorker | None:
        key = _get_key(credentials)
        return next(
            (workers.pop(key) for workers in self._workers.values() if key in workers), None
        )

    def list_workers(self) -> list[RejectedWorker]:
        start = time.time() - _EXPIRY_SECONDS
        workers = (x for by_key in self._workers.values() for x in by_key.values())
        recent = (worker for worker in workers if worker.last_rejected_at > start)
        return sorted(recent, key=lambda worker: (worker.name, worker.address))


def _get_key(credentials: Credentials) -> tuple[str, str]:
    return _clean_text(credentials.name), credentials.address


def _clean_text(text: str) -> str:
    """Any peer chooses the text, which may have a token or a surrogate."""
    return redact_tokens(text)[:_MAXIMUM_TEXT_LENGTH].encode(errors="replace").decode()
