"""The leader's side of the commit of a scoring job's files. See journal/scoring-in-place.md."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping, Set
from contextlib import suppress
from functools import partial
from typing import Any, Literal

import msgspec
import structlog
import xxhash
from msgspec.structs import replace

from fewround.coordinator.connections.worker_settings import list_drained_workers
from fewround.coordinator.core.worker_registry import Liveness
from fewround.coordinator.driver import Driver
from fewround.coordinator.jobs.active_job import ActiveJob
from fewround.coordinator.jobs.output_calls import OutputCalls
from fewround.coordinator.jobs.output_records import (
    is_abandoned,
    is_complete,
    is_unfinished,
    omit_retired_workers,
    withdraw_output,
)
from fewround.errors import RefusalError, abbreviate_names, create_reason
from fewround.passes.scoring.scores import Publication, PublicationRequest
from fewround.protocol.api import FINAL_STATES, ScoringSubmission
from fewround.protocol.messages import DirectoryReply, DirectoryRequest, OutputReply, OutputRequest
from fewround.store.interface import ConflictError, StoreFullError
from fewround.store.record_repository import serialize_write
from fewround.store.records import OUTPUT_PREFIX, OutputRecord
from fewround.store.repository import Repository

_DELAY_SECONDS = 2.0  # after it, a job that waits for a worker shows as delayed
_RESTART_SECONDS = 2.0  # the wait for a disconnected worker whose rows replicas could score
_PREPARATION_SECONDS = 120.0  # the same for a connected one, whose disk may hang
_REMOVAL_SECONDS = 1.0
_LISTING_SECONDS = 10.0
_POLL_SECONDS = 0.05

logger = structlog.get_logger()

_Replies = Mapping[str, OutputReply]
_Call = Callable[[Mapping[str, OutputRequest], Set[str]], Awaitable[_Replies]]  # and the required


class Outputs:
    def __init__(self, repository: Repository, driver: Driver) -> None:
        self._repository, self._registry = repository, driver.core.registry
        self._calls = OutputCalls(driver)
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by name
        self._cleaned_names: set[str] = set()  # those for which `_clean_output` runs
        self.record_reply = self._calls.record_reply

    def check_name(self, job_id: str, submission: ScoringSubmission) -> None:
        """Refuse a name that another job has, unless `submission` overwrites it."""
        record = self._get_record(submission.output_dataset)
        if record and record.job_id != job_id and not submission.overwrite:
            owner = record.replaced if is_abandoned(self._repository, record) else record
            if owner:
                problem = f"Job {owner.job_id} has written the output {record.name!r}."
                raise _refuse_name(record.name, problem, True)

    def list_excluded_workers(self, dataset: str) -> Set[str]:
        """Return the workers that may be stopped without a further check, so get no scored rows."""
        retired = self._repository.datasets[dataset].retired_members
        return list_drained_workers(self._repository).union(retired)

    async def list_directories(
        self, dataset: str | None = None, worker: str | None = None
    ) -> dict[str, DirectoryReply]:
        """Return the reply of each worker that is not silent, or only that of `worker`."""
        responsive = self._registry.list_workers(Liveness.READY, Liveness.LATE)
        workers = [name for name in responsive if worker in (None, name)]

        def is_waiting(replies: Mapping[str, DirectoryReply], seconds: float) -> bool:
            awaited = self._registry.list_workers(Liveness.READY, Liveness.LATE)
            pending = set(workers).intersection(awaited).difference(replies)
            return bool(pending) and seconds < _LISTING_SECONDS

        requests = dict.fromkeys(workers, DirectoryRequest(0, dataset))
        return await self._calls.call_workers(requests, is_waiting)

    async def publish_files(
        self, job_id: str, job: ActiveJob, submission: ScoringSubmission, files: PublicationRequest
    ) -> Publication:
        """Return the directory of each worker, or none if the rows must be scored again."""
        name, deadline = submission.output_dataset, time.monotonic() + submission.delay_timeout
        message = f"Another job is still writing the output {name!r}."
        reason = create_reason("output_exists", message, [name])
        report_delay = partial(setattr, job, "commit_delay", reason)
        timer = asyncio.get_running_loop().call_later(_DELAY_SECONDS, report_delay)
        try:
            while True:
                async with self._locks[name]:
                    self.check_name(job_id, submission)
                    record = self._get_record(name)
                    if not (record and record.job_id != job_id and self._may_complete(record)):
                        timer.cancel()
                        job.commit_delay = None
                        return await self._publish_files(job_id, job, submission, files)
                if time.monotonic() > deadline + _DELAY_SECONDS:
                    raise RefusalError("output_exists", f"{message} Wait for it.", [name])
                await asyncio.sleep(_POLL_SECONDS)
        finally:
            timer.cancel()
            job.commit_delay = None

    def create_removals(self) -> list[Coroutine[Any, Any, None]]:
        """Return a call for each output with a directory to delete or restore and no call yet."""
        records = self._repository.get_records(OUTPUT_PREFIX).values()
        names = {x.name for x in records if self._needs_cleaning(x)} - self._cleaned_names
        self._cleaned_names |= names
        return list(map(self._clean_output, names))

    async def _publish_files(
        self, job_id: str, job: ActiveJob, submission: ScoringSubmission, files: PublicationRequest
    ) -> Publication:
        holders = files.files.keys()
        list_excluded = partial(self.list_excluded_workers, submission.dataset)
        if holders & list_excluded():
            return Publication()
        record = self._create_next_record(job_id, submission)
        status = self._repository.jobs.get(job_id)
        wait = partial(self._run_step, job, submission)
        # A restored store does not know the jobs that have written the output since its backup.
        if is_restored := self._is_restored(job_id):
            workers = await self._reconcile_attempts(record, wait) or set()
            record = replace(record, workers=tuple(sorted(workers.union(record.workers))))
        required = {*record.workers, *(record.replaced.workers if record.replaced else ())}
        template = replace(
            self._create_request(record, "prepare"),
            attempt_id=xxhash.xxh3_128_hexdigest(msgspec.json.encode(files)),
            workers=list(holders),
            overwrite=submission.overwrite and not is_restored,
            replaced_job_id=record.replaced.job_id if record.replaced else "",
            dataset=submission.dataset,
            snapshot=status.snapshot if status else "",
        )
        requests = {
            x: replace(template, files=files.files.get(x, []), is_required=x in required)
            for x in {*holders, *required, *self._registry.list_workers(*Liveness)}
        }
        if not _are_done(replies := await wait(requests, required), [*holders, *required], job_id):
            return Publication()
        owners = {worker for worker, reply in replies.items() if reply.has_output}
        workers = {*holders, *required, *owners}
        record = replace(
            record,
            workers=tuple(sorted(workers)),
            backup_workers=tuple(sorted(owners.union(record.backup_workers))),
        )
        await job.retry_while_full(partial(_save_job_record, self._repository, record))
        if holders & list_excluded():  # a later drain finds the record
            return Publication()
        requests = {x: replace(requests[x], step="publish", is_required=True) for x in workers}
        if not _are_done(replies := await wait(requests, workers), workers, job_id):
            return Publication()
        finishing = tuple(sorted({*record.backup_workers, *holders}))
        record = replace(record, workers=(*holders,), is_published=True, backup_workers=finishing)
        await job.retry_while_full(partial(_save_job_record, self._repository, record))
        if holders & list_excluded():  # a retirement was checked during the first record's write
            return Publication()
        return Publication({worker: {replies[worker].message} for worker in holders})

    def _is_restored(self, job_id: str) -> bool:
        """A deleted job may have preceded the restore."""
        status = self._repository.jobs.get(job_id)
        return self._repository.is_restored_since(status.submitted_at if status else 0.0)

    async def _reconcile_attempts(self, record: OutputRecord, call: _Call) -> set[str] | None:
        """If any worker knows that a restored job was complete, send `finish` to all others.

        They would undo that attempt otherwise. Return the workers that may have a directory, or
        None unless all have answered.
        """
        request = replace(self._create_request(record, "inspect"), is_required=True)
        optional = dict.fromkeys(
            self._registry.list_workers(*Liveness), replace(request, is_required=False)
        )
        listed = {*record.workers, *(record.replaced.workers if record.replaced else ())}
        while True:  # the manifests name the workers that the backup does not know
            known = omit_retired_workers(self._repository, replace(record, workers=(*listed,)))
            workers = set(known.workers)
            replies = await call(optional | dict.fromkeys(workers, request), workers)
            if not (others := {x for reply in replies.values() for x in reply.workers} - listed):
                break
            listed |= others
        if attempt_id := max((x.finished_attempt_id for x in replies.values()), default=""):
            request = replace(request, step="finish", attempt_id=attempt_id)
            replies = await call(dict.fromkeys(workers, request), workers)
        return None if _list_pending(replies, workers) else workers

    def _create_next_record(self, job_id: str, submission: ScoringSubmission) -> OutputRecord:
        """Return the job's record, whose `workers` are those of unfinished publications."""
        record = OutputRecord(
            submission.output_dataset, job_id, (job_id,), (), dataset=submission.dataset
        )
        if not (earlier := self._get_record(record.name)):
            return record
        if earlier.job_id != job_id:
            earlier = omit_retired_workers(self._repository, earlier)
        record = replace(record, backup_workers=earlier.backup_workers)
        if is_complete(self._repository, earlier):
            return replace(record, replaced=replace(earlier, replaced=None))
        return replace(
            record,
            job_ids=tuple(dict.fromkeys([*earlier.job_ids, job_id])),
            workers=earlier.workers,
            replaced=earlier.replaced and omit_retired_workers(self._repository, earlier.replaced),
        )

    async def _clean_output(self, name: str) -> None:
        """Another job may take the name between two tries, and may end in turn."""
        while True:
            async with self._locks[name]:
                if (record := self._get_record(name)) and self._needs_cleaning(record):
                    with suppress(StoreFullError):
                        await self._clean_directories(record)
                if not ((record := self._get_record(name)) and self._needs_cleaning(record)):
                    self._cleaned_names.remove(name)
                    return
            await asyncio.sleep(_REMOVAL_SECONDS)

    async def _clean_directories(self, saved: OutputRecord) -> None:
        """Delete the output that a complete job has replaced, or undo any other job's steps."""
        if is_complete(self._repository, saved):
            pending = await self._call_step(saved, "finish", saved.backup_workers)
            record = replace(saved, job_ids=(saved.job_id,), replaced=None, backup_workers=pending)
        else:
            await withdraw_output(self._repository, saved.job_id)
            saved = self._get_record(saved.name) or saved
            is_restored = self._is_restored(saved.job_id)
            if is_restored and await self._reconcile_attempts(saved, self._call_briefly) is None:
                return
            record = replace(saved, workers=await self._call_step(saved, "remove", saved.workers))
            if record.replaced and not record.workers:
                record = record.replaced
        if record != saved:
            await _save_record(self._repository, record)

    async def _call_step(
        self, record: OutputRecord, step: Literal["remove", "finish"], workers: tuple[str, ...]
    ) -> tuple[str, ...]:
        """Return those of `workers` that have not done `step`."""
        request = replace(self._create_request(record, step), is_required=True)
        replies = await self._call_briefly(dict.fromkeys(workers, request), set(workers))
        return _list_pending(replies, workers)

    async def _call_briefly(
        self, requests: Mapping[str, OutputRequest], required: Set[str]
    ) -> _Replies:
        def is_waiting(replies: _Replies, seconds: float) -> bool:
            return not required <= replies.keys() and seconds < _REMOVAL_SECONDS

        return await self._calls.call_workers(requests, is_waiting)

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

    def _create_request(
        self, record: OutputRecord, step: Literal["inspect", "prepare", "remove", "finish"]
    ) -> OutputRequest:
        revision = self._repository.store_revision
        return OutputRequest(0, revision, step, record.name, record.job_id, record.job_ids)

    def _get_record(self, name: str) -> OutputRecord | None:
        return self._repository.get_records(OUTPUT_PREFIX).get(f"{name}/")

    def _may_complete(self, record: OutputRecord) -> bool:
        """Return whether the job has published its files, and may still end in any state."""
        return record.is_published and is_unfinished(self._repository, record)

    def _needs_cleaning(self, record: OutputRecord) -> bool:
        has_backups = bool(record.replaced or record.backup_workers)
        return is_abandoned(self._repository, record) or (
            has_backups and is_complete(self._repository, record)
        )


@serialize_write
async def _save_job_record(repository: Repository, record: OutputRecord) -> None:
    """A write that followed the job's cancellation would never be removed."""
    job = repository.jobs.get(record.job_id)
    if job is None or job.status in FINAL_STATES:
        raise ConflictError(f"Job {record.job_id} has been cancelled.")
    await repository.write_records({f"{OUTPUT_PREFIX}{record.name}/": record})


@serialize_write
async def _save_record(repository: Repository, record: OutputRecord) -> None:
    """An unpublished record without workers is deleted."""
    key = f"{OUTPUT_PREFIX}{record.name}/"
    is_kept = record.workers or record.is_published
    await repository.write_records(*(({key: record}, []) if is_kept else ({}, [key])))


def _list_pending(replies: _Replies, workers: Iterable[str]) -> tuple[str, ...]:
    return tuple(x for x in workers if x not in replies or replies[x].outcome != "done")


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
