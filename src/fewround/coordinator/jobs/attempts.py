"""Refuses a job that ends every leader, and none of the jobs beside it.

A job is a *suspect* once two leaders' processes have ended while it was unfinished. Suspects run
one at a time, and the store names that one. Only it is charged if the process ends again.
A job's counts return to zero whenever the store has more of its exchanges than ever before,
or a worker has computed a suspect's task for longer than at the last such reset.

A successor cannot tell a crash from a pause or a partition. A former leader's process therefore
counts as ended only until it leads again, and so at most once.
"""

import asyncio
import os
import secrets
from collections.abc import Callable, Collection, Coroutine, Mapping
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from fewround.coordinator.core.job import JobRun
from fewround.errors import RefusalError
from fewround.protocol.api import FINAL_STATES, JobStatus
from fewround.store.interface import StoreError, StoreFullError
from fewround.store.records import AttemptRecord
from fewround.store.repository import Repository

_SUSPECT_END_COUNT = 2
_MAXIMUM_ISOLATED_END_COUNT = 3
_MAXIMUM_END_COUNT = _SUSPECT_END_COUNT + _MAXIMUM_ISOLATED_END_COUNT
_POLL_SECONDS = 0.02
_PROGRESS_SECONDS = 1.0  # so that a task that always starts again makes no progress
_SHUTDOWN_TIMEOUT_SECONDS = 1.0
_IMPORT_KEY = secrets.token_hex(8)  # forked coordinators share it, but not their process ids


class JobAttempts:
    def __init__(
        self, repository: Repository, active_ids: Collection[str], is_waiting: Callable[[str], bool]
    ) -> None:
        """`active_ids` is a view. A job for which `is_waiting` is True lets another job run."""
        self._repository = repository
        self._active_ids = active_ids
        self._is_waiting = is_waiting
        self._record = AttemptRecord()
        self._saved_record = repository.attempts
        self._is_gated = False
        self._has_jobs = False
        self._waiters: dict[str, tuple[JobStatus, asyncio.Event]] = {}  # by job id
        self._has_new_waiter = asyncio.Event()

    def resume_jobs(self, job_ids: Collection[str]) -> Coroutine[Any, Any, None]:
        """Count the previous leader's end. Return the scheduler, which ends with the suspects."""
        previous, process_key = self._repository.attempts, f"{_IMPORT_KEY}/{os.getpid()}"

        def update_keys(keys: tuple[str, ...], is_charged: bool = True) -> tuple[str, ...]:
            if is_charged and not previous.has_ended_cleanly:
                keys += (previous.process_key,)
            return tuple(x for x in dict.fromkeys(keys) if x != process_key)[-_MAXIMUM_END_COUNT:]

        isolated_keys = {
            x: update_keys(previous.isolated_keys.get(x, ()), x == previous.isolated_job_id)
            for x in job_ids
        }
        counts = previous.exchange_counts
        self._record = AttemptRecord(
            ended_keys={x: update_keys(previous.ended_keys.get(x, ())) for x in job_ids},
            isolated_keys={x: keys for x, keys in isolated_keys.items() if keys},
            exchange_counts={key: count for key, count in counts.items() if key in job_ids},
            task_progress={key: x for key, x in previous.task_progress.items() if key in job_ids},
            process_key=process_key if job_ids else "",
        )
        self._is_gated = bool(job_ids)
        return self._schedule_jobs()

    def is_resumed(self, job_id: str) -> bool:
        return job_id in self._record.ended_keys

    def has_seen_crash(self, job_id: str) -> bool:
        return bool(self._record.ended_keys.get(job_id))

    def record_inherited_log(self, job_id: str, exchange_count: int) -> None:
        """Earlier leaders have saved these exchanges, so repeating them is no progress."""
        counts = self._record.exchange_counts
        if exchange_count > counts.get(job_id, 0):
            self._record = replace(self._record, exchange_counts=counts | {job_id: exchange_count})

    async def record_progress(self, job_id: str, exchange_count: int) -> None:
        """Reset the job's counts if its log has never had `exchange_count` exchanges."""
        record = self._record
        if self.has_seen_crash(job_id) and exchange_count > record.exchange_counts.get(job_id, 0):
            counts = record.exchange_counts | {job_id: exchange_count}
            self._reset_counts(job_id, exchange_counts=counts)
            if not self._is_gated:  # otherwise the scheduler saves it
                await self._save_record()

    def record_task_progress(self, runs: Mapping[str, JobRun]) -> None:
        """A worker continues its task while the leaders change. The scheduler saves any reset."""
        for job_id in runs.keys() & self._record.ended_keys.keys() if self._is_gated else ():
            index, seconds = self._record.task_progress.get(job_id, (0, 0.0))
            progress, minimum = runs[job_id].task_progress, (index, seconds + _PROGRESS_SECONDS)
            if progress >= minimum and self._is_suspect(job_id):
                task_progress = self._record.task_progress | {job_id: progress}
                self._reset_counts(job_id, task_progress=task_progress)

    async def wait_for_turn(self, job: JobStatus) -> None:
        """Return when `job` may take its next step, or raise `RefusalError`."""
        self._has_jobs = True
        if (
            len(self._record.isolated_keys.get(job.job_id, ())) >= _MAXIMUM_ISOLATED_END_COUNT
            and len(self._record.ended_keys[job.job_id]) >= _MAXIMUM_END_COUNT
        ):
            raise RefusalError(
                "invalid_configuration",
                f"The leader's process ended {_MAXIMUM_ISOLATED_END_COUNT} times while only this "
                "job ran, and it made no progress. Check the coordinators' memory and logs. If the "
                "job was the cause, use a smaller model, and otherwise repeat it.",
            )
        if self._is_gated:
            self._has_new_waiter.set()
            await self._waiters.setdefault(job.job_id, (job, asyncio.Event()))[1].wait()

    async def record_clean_end(self) -> None:
        jobs = self._repository.jobs.values()
        if self._has_jobs and any(job.status not in FINAL_STATES for job in jobs):
            with suppress(StoreError, TimeoutError):
                async with asyncio.timeout(_SHUTDOWN_TIMEOUT_SECONDS):
                    await self._save_record(has_ended_cleanly=True)

    async def _schedule_jobs(self) -> None:
        isolated_id, suspect_ids = "", set(self._record.ended_keys)
        while True:
            self._has_new_waiter.clear()
            suspect_ids = set(filter(self._is_suspect, suspect_ids))
            isolated_id = self._choose_job(isolated_id, suspect_ids)
            await self._save_record(isolated_job_id=isolated_id)
            for job_id in list(self._waiters):
                if job_id == isolated_id or not (isolated_id or job_id in suspect_ids):
                    self._waiters.pop(job_id)[1].set()
            if not suspect_ids:
                self._is_gated = False
                return await self._save_record()  # any progress during the last write
            with suppress(TimeoutError):
                async with asyncio.timeout(_POLL_SECONDS):
                    await self._has_new_waiter.wait()

    def _reset_counts(self, job_id: str, **changes: Any) -> None:
        self._record = replace(
            self._record,
            ended_keys=self._record.ended_keys | {job_id: ()},
            isolated_keys=self._record.isolated_keys | {job_id: ()},
            **changes,
        )

    def _is_suspect(self, job_id: str) -> bool:
        end_count = len(self._record.ended_keys[job_id])
        return job_id in self._active_ids and end_count >= _SUSPECT_END_COUNT

    def _choose_job(self, isolated_id: str, suspect_ids: set[str]) -> str:
        """Return the job that runs alone next, or "" if no suspect can run."""
        self._waiters = {x: item for x, item in self._waiters.items() if x in self._active_ids}
        is_in_step = isolated_id in self._active_ids and isolated_id not in self._waiters
        if suspect_ids and is_in_step and not self._is_waiting(isolated_id):
            return isolated_id
        if suspect_ids.isdisjoint(self._waiters):
            return ""
        return min(
            (job for job, _ in self._waiters.values()),
            key=lambda x: (-x.priority, x.kind != "refit", x.job_id != isolated_id, x.submitted_at),
        ).job_id

    async def _save_record(self, **changes: Any) -> None:
        if (record := replace(self._record, **changes)) != self._saved_record:
            self._saved_record = record
            with suppress(StoreFullError):  # jobs then run without a count
                await self._repository.save_attempts(record)
