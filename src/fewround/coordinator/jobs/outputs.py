"""The leader's side of the commit of a scoring job's files. See journal/scoring-in-place.md."""

import asyncio
from collections import defaultdict
from collections.abc import Coroutine, Iterable, Mapping, Set
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
import structlog
import xxhash
from msgspec.structs import replace

from fewround.coordinator.core.worker_registry import Liveness
from fewround.coordinator.driver import Driver
from fewround.coordinator.jobs.active_job import ActiveJob
from fewround.coordinator.jobs.output_calls import OutputCalls
from fewround.errors import RefusalError, abbreviate_names, create_reason
from fewround.passes.scoring.scores import Publication, PublicationRequest
from fewround.protocol.api import FINAL_STATES, ScoringSubmission
from fewround.protocol.messages import OutputReply, OutputRequest
from fewround.store.interface import ConflictError, StoreFullError
from fewround.store.record_repository import serialize_write
from fewround.store.records import OUTPUT_PREFIX, OutputRecord
from fewround.store.repository import Repository

_DELAY_SECONDS = 2.0  # after it, a job that waits for a worker shows as delayed
_RESTART_SECONDS = 2.0  # the wait for a disconnected worker whose rows replicas could score
_PREPARATION_SECONDS = 120.0  # the same for a connected one, whose disk may hang
_REMOVAL_SECONDS = 1.0

logger = structlog.get_logger()

_Replies = Mapping[str, OutputReply]


class Outputs:
    def __init__(self, repository: Repository, driver: Driver) -> None:
        self._repository, self._registry = repository, driver.core.registry
        self._calls = OutputCalls(driver)
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by name
        self._removed_names: set[str] = set()  # those for which `_remove_output` runs
        self.record_reply = self._calls.record_reply

    def check_name(self, job_id: str, submission: ScoringSubmission) -> None:
        """Refuse a name that another job has, unless `submission` overwrites it."""
        record = self._get_record(submission.output_dataset)
        is_taken = record and record.job_id != job_id and not self._is_abandoned(record)
        if record and is_taken and not submission.overwrite:
            problem = f"Job {record.job_id} has written the output {record.name!r}."
            raise _refuse_name(record.name, problem, True)

    async def publish_files(
        self, job_id: str, job: ActiveJob, submission: ScoringSubmission, files: PublicationRequest
    ) -> Publication:
        """Return the directory of each worker, or none if the rows must be scored again."""
        name, holders = submission.output_dataset, files.files.keys()
        async with self._locks[name]:
            self.check_name(job_id, submission)
            earlier = self._get_record(name) or OutputRecord(name, job_id, (), ())
            if earlier.job_id != job_id:
                earlier = self._omit_retired_workers(earlier)
            job_ids = tuple(dict.fromkeys([*earlier.job_ids, job_id]))
            attempt_id = xxhash.xxh3_128_hexdigest(msgspec.json.encode(files))
            template = self._create_request(name, job_id, job_ids)
            template = replace(template, attempt_id=attempt_id, workers=list(holders))
            requests = {
                worker: replace(
                    template,
                    files=files.files.get(worker, []),
                    overwrite=submission.overwrite,
                    is_required=worker in earlier.workers,
                )
                for worker in {*holders, *earlier.workers, *self._registry.list_workers(*Liveness)}
            }
            wait = partial(self._run_step, job, submission)
            replies = await wait(requests, set(earlier.workers))
            if not _are_done(replies, [*holders, *earlier.workers], job_id):
                return Publication()
            workers = {*holders, *earlier.workers, *(x for x in replies if replies[x].has_output)}
            record = OutputRecord(
                name, job_id, job_ids, tuple(sorted(workers)), False, submission.dataset
            )
            await job.retry_while_full(partial(_save_job_record, self._repository, record))
            requests = {x: replace(requests[x], step="publish", is_required=True) for x in workers}
            if not _are_done(replies := await wait(requests, workers), workers, job_id):
                return Publication()
            record = replace(record, job_ids=(job_id,), workers=tuple(holders), is_published=True)
            await job.retry_while_full(partial(_save_job_record, self._repository, record))
            return Publication({worker: {replies[worker].message} for worker in holders})

    def create_removals(self) -> list[Coroutine[Any, Any, None]]:
        """Return a call for each output whose job has ended without a result, unless it has one."""
        records = self._repository.get_records(OUTPUT_PREFIX).values()
        names = {
            record.name for record in records if self._is_abandoned(record)
        } - self._removed_names
        self._removed_names |= names
        return list(map(self._remove_output, names))

    async def _remove_output(self, name: str) -> None:
        """Another job may take the name between two tries, and may be abandoned in turn."""
        while True:
            async with self._locks[name]:
                if not ((record := self._get_record(name)) and self._is_abandoned(record)):
                    self._removed_names.remove(name)
                    return
                with suppress(StoreFullError):
                    await self._remove_directories(record)
            await asyncio.sleep(_REMOVAL_SECONDS)

    async def _remove_directories(self, record: OutputRecord) -> None:
        if record.is_published:  # the deletion of its job would otherwise end the removal
            await _save_record(self._repository, record := replace(record, is_published=False))
        request = self._create_request(record.name, record.job_id, record.job_ids)
        replies = await self._calls.call_workers(
            dict.fromkeys(record.workers, replace(request, step="remove", is_required=True)),
            lambda replies, seconds: (
                len(replies) < len(record.workers) and seconds < _REMOVAL_SECONDS
            ),
        )
        if done := {worker for worker, reply in replies.items() if reply.outcome == "done"}:
            workers = tuple(worker for worker in record.workers if worker not in done)
            await _save_record(self._repository, replace(record, workers=workers))

    async def _run_step(
        self,
        job: ActiveJob,
        submission: ScoringSubmission,
        requests: Mapping[str, OutputRequest],
        required: Set[str],
    ) -> _Replies:
        """The `required` workers may have a published directory, so no other can replace them."""

        def is_awaited(worker: str, seconds: float) -> bool:
            liveness = self._registry.get_liveness(worker)
            if not requests[worker].files:  # it only deletes lost attempts, and checks the name
                return liveness is Liveness.READY and seconds < _RESTART_SECONDS
            is_connected = liveness in (Liveness.READY, Liveness.LATE)
            return seconds < (_PREPARATION_SECONDS if is_connected else _RESTART_SECONDS)

        def is_waiting(replies: _Replies, seconds: float) -> bool:
            _check_conflicts(submission.output_dataset, replies)
            pending = sorted(
                x for x in required if x not in replies or replies[x].outcome == "failed"
            )
            if pending and seconds > _DELAY_SECONDS:
                message = _describe_delay(submission.output_dataset, pending, replies)
                job.commit_delay = create_reason("unreachable_blocks", message, pending)
                if seconds > _DELAY_SECONDS + submission.delay_timeout:
                    raise RefusalError("unreachable_blocks", message, pending)
            return bool(pending) or any(
                is_awaited(x, seconds) for x in requests if x not in replies
            )

        try:
            return await self._calls.call_workers(requests, is_waiting)
        finally:
            job.commit_delay = None

    def _omit_retired_workers(self, record: OutputRecord) -> OutputRecord:
        """The members of a dataset in shared storage change without a user's statement."""
        dataset = self._repository.datasets.get(record.dataset)
        if dataset is None or dataset.shared:
            return record
        return replace(record, workers=tuple(x for x in record.workers if x in dataset.members))

    def _create_request(self, name: str, job_id: str, job_ids: tuple[str, ...]) -> OutputRequest:
        return OutputRequest(0, self._repository.store_revision, "prepare", name, job_id, job_ids)

    def _get_record(self, name: str) -> OutputRecord | None:
        return self._repository.get_records(OUTPUT_PREFIX).get(f"{name}/")

    def _is_abandoned(self, record: OutputRecord) -> bool:
        if job := self._repository.jobs.get(record.job_id):
            return job.status in FINAL_STATES - {"complete"}
        return not record.is_published


@serialize_write
async def _save_job_record(repository: Repository, record: OutputRecord) -> None:
    """A write that followed the job's cancellation would never be removed."""
    job = repository.jobs.get(record.job_id)
    if job is None or job.status in FINAL_STATES:
        raise ConflictError(f"Job {record.job_id} has been cancelled.")
    await repository.write_records({f"{OUTPUT_PREFIX}{record.name}/": record})


@serialize_write
async def _save_record(repository: Repository, record: OutputRecord) -> None:
    """A record without workers is deleted."""
    key = f"{OUTPUT_PREFIX}{record.name}/"
    await repository.write_records(*(({key: record}, []) if record.workers else ({}, [key])))


def _are_done(replies: _Replies, workers: Iterable[str], job_id: str) -> bool:
    for worker in workers:
        if worker not in replies or replies[worker].outcome != "done":
            cause = replies[worker].message if worker in replies else "it does not answer"
            logger.warning("output_attempt_lost", job_id=job_id, worker=worker, cause=cause)
            return False
    return True


def _check_conflicts(name: str, replies: _Replies) -> None:
    for reply in replies.values():
        if reply.outcome == "exists":
            raise _refuse_name(name, reply.message, reply.has_output)


def _refuse_name(name: str, problem: str, is_replaceable: bool) -> RefusalError:
    remedy = "pass --overwrite" if is_replaceable else "move it"
    return RefusalError("output_exists", f"{problem} Choose another name, or {remedy}.", [name])


def _describe_delay(name: str, workers: list[str], replies: _Replies) -> str:
    causes = (f"{x} ({replies[x].message if x in replies else 'no answer'})" for x in workers)
    return (
        f"These workers may have files of the output {name!r}, so no replica can replace them:"
        f" {abbreviate_names(causes)}. Start, repair or retire them, or score into another name."
    )
