"""Unfinished jobs with one request and one snapshot share a computation (journal/equal-jobs.md).

Each keeps its own position in the queue, timeout and cancellation. The first that has a result
gives it to all. A refusal or a failure is not shared, since it may have a passing cause.
"""

import asyncio
import hashlib
from dataclasses import dataclass, field
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.coordinator.jobs.execution import Execution, WaitForTurn
from fewround.coordinator.jobs.job_submissions import get_commit
from fewround.protocol.api import (
    AnySubmission,
    JobStatus,
    RecomputationSubmission,
    ScoringSubmission,
)
from fewround.protocol.results import Result


@dataclass(slots=True)
class _Group:
    executions: list[Execution] = field(default_factory=list)
    outcome: asyncio.Future[tuple[Execution, Result]] = field(default_factory=asyncio.Future)


class EqualJobs:
    def __init__(self) -> None:
        self._groups: dict[bytes, _Group] = {}  # by `compute_sharing_key`

    async def run_job(
        self, key: bytes | None, execution: Execution, wait_for_turn: WaitForTurn
    ) -> Result:
        """Return the result of `execution`, or that of an equal job if it has one first."""
        if key is None:
            return await execution.run_job(wait_for_turn)
        group = self._groups.setdefault(key, _Group())
        group.executions.append(execution)
        execution.equal_executions = group.executions

        async def compute_result() -> Result:
            result = await execution.run_job(wait_for_turn)
            if not group.outcome.done():
                del self._groups[key]
                group.outcome.set_result((execution, result))
            return result

        own = asyncio.create_task(compute_result())
        try:
            futures: list[asyncio.Future[Any]] = [own, group.outcome]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            if not group.outcome.done() or group.outcome.result()[0] is execution:
                return await own
        finally:
            group.executions.remove(execution)
            if not (group.executions or group.outcome.done()):
                del self._groups[key]
            own.cancel()
            await asyncio.gather(own, return_exceptions=True)
        return execution.adopt_result(*group.outcome.result())


def compute_sharing_key(status: JobStatus, submission: AnySubmission) -> bytes | None:
    """Return a key that equal jobs share, or None for a job that must read the rows itself.

    A recomputation is an independent check. A run's job and a refit that commits have workers
    store sums, and a scoring job files. The key covers the whole of each earlier fit, and no
    submitter can forge it.
    """
    is_separate = isinstance(submission, RecomputationSubmission | ScoringSubmission)
    if status.model or get_commit(submission) or is_separate:
        return None
    request = replace(
        submission,
        snapshot=status.snapshot,
        priority=0,
        client="",
        idempotency_key=None,
        request_id=None,
        delay_timeout=0.0,
    )
    return hashlib.sha256(msgspec.json.encode(request)).digest()
