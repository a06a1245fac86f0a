"""The part of the repository that has jobs, their results and their assignment logs."""

import asyncio
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

from fewround.lru import LruCache
from fewround.protocol.api import FINAL_STATES, AnySubmission, JobStatus
from fewround.store.audit_lines import PENDING_LINE, AuditLine
from fewround.store.client_requests import (
    RECEIPT_SECONDS,
    ClientRequest,
    compute_receipt_id,
    get_pending_request,
)
from fewround.store.fenced_store import FencedStore, StagedBlob, compress_blob
from fewround.store.interface import (
    MAXIMUM_WRITE_BYTES,
    ConflictError,
    StoreFormatError,
    StoreFullError,
)
from fewround.store.record_repository import RecordRepository, serialize_write
from fewround.store.records import (
    ASSIGNMENT_PREFIX,
    ATTEMPT_PREFIX,
    EXCHANGE_LOG_PREFIX,
    JOB_PREFIX,
    REQUEST_PREFIX,
    RESULT_PREFIX,
    SUBMISSION_PREFIX,
    AttemptRecord,
    format_request_key,
    format_sequence_key,
)

_CACHED_ASSIGNMENT_BYTES = 2**20
_CACHED_RESULT_BYTES = 2**26
_CACHED_RESULT_SIZE_COUNT = 2**14
_MAXIMUM_MEASURED_RESULT_COUNT = 4  # at once
_MAXIMUM_SHARED_JOB_COUNT = 32  # in one write, which has two keys for each
_MAXIMUM_SHARED_BYTES = MAXIMUM_WRITE_BYTES * 3 // 4  # of their submissions
_MAXIMUM_RECEIPT_COUNT = 64  # of one deletion, which must fit into one transaction
_UNSAVED_REQUEST_ID = "*"  # stands for the ids that a full store could not save


@dataclass(eq=False, slots=True)
class _NewJob:
    status: JobStatus
    submission: AnySubmission
    audit_line: AuditLine | None
    request: ClientRequest | None
    blob: bytes = b""

    async def compress_submission(self) -> bytes:
        self.blob = self.blob or await compress_blob(msgspec.json.encode(self.submission))
        return self.blob

    def is_allowed(self) -> bool:
        """If not, the job's own write raises the error to its own client."""
        with suppress(Exception):
            if self.request:
                self.request.check_write(self.audit_line)
            return True
        return False


class JobRepository(RecordRepository):
    """An unknown job raises `KeyError`."""

    def __init__(self, store: FencedStore) -> None:
        super().__init__(store)
        self.attempts = AttemptRecord()
        self._jobs: dict[str, JobStatus] = {}
        self._new_jobs: list[_NewJob] = []  # those whose `save_job` waits for the lock
        self._request_ids: dict[str, set[str]] = {}  # by job id, besides that of its status
        self._marked_job_ids: set[str] = set()  # given `_UNSAVED_REQUEST_ID` in this leadership
        # By job id, the store's `log_eviction_count` when its log was last seen, and its length.
        self._log_states: dict[str, tuple[int, int]] = {}
        self._pending_chunks: dict[str, tuple[int, bytes]] = {}  # by job id, with their indices
        # Entries of assignment logs by key, so that a new job's full manifest needs no read.
        self._assignments = LruCache[str, bytes](_CACHED_ASSIGNMENT_BYTES, len)
        # By job id. A run verifies and exports each result, and the next run starts from it.
        self._results = LruCache[str, bytes](_CACHED_RESULT_BYTES, len)
        self._result_sizes = LruCache[str, int](_CACHED_RESULT_SIZE_COUNT)  # by job id
        self._measuring_slots = asyncio.Semaphore(_MAXIMUM_MEASURED_RESULT_COUNT)

    async def _read_jobs(self) -> None:
        jobs, attempts, request_ids = await asyncio.gather(
            self._store.read_records(JOB_PREFIX, JobStatus),
            self._store.read_records(ATTEMPT_PREFIX, AttemptRecord),
            self._store.read_records(REQUEST_PREFIX, str),
        )
        ordered = sorted(jobs.values(), key=lambda job: job.submitted_at)
        self._jobs = {job.job_id: job for job in ordered}
        self.attempts = attempts.get("jobs/", AttemptRecord())
        for key, request_id in request_ids.items():
            self._request_ids.setdefault(key.partition("/")[0], set()).add(request_id)

    @property
    def jobs(self) -> Mapping[str, JobStatus]:
        return self._jobs

    async def save_job(self, status: JobStatus, submission: AnySubmission) -> None:
        """Save an unfinished job. A job that has finished in the meantime stays as it is.

        New jobs that wait for the store together share a write, as do those of a run.
        """
        if status.request_id and status.job_id not in self._jobs:
            self._store.check_unanswered(compute_receipt_id(status.submitter, status.request_id))
        status = replace(status, progress=None)
        job = _NewJob(status, submission, PENDING_LINE.get(), get_pending_request())
        self._new_jobs.append(job)
        await self._write_new_jobs(job)

    @serialize_write
    async def _write_new_jobs(self, first: _NewJob) -> None:
        if first not in self._new_jobs:  # an earlier call has saved it
            return
        self._new_jobs.remove(first)
        if first.status.job_id in self._jobs:
            if not self._is_final(first.status.job_id):
                await self._save_status(first.status, {})
            return
        jobs, byte_count = {first.status.job_id: first}, len(await first.compress_submission())
        for job in self._new_jobs[: _MAXIMUM_SHARED_JOB_COUNT - 1]:
            job_id, byte_count = (
                job.status.job_id,
                byte_count + len(await job.compress_submission()),
            )
            if byte_count > _MAXIMUM_SHARED_BYTES or job_id in jobs or job_id in self._jobs:
                break
            if not job.is_allowed():
                break
            jobs[job.status.job_id] = job
        if others := list(jobs.values())[1:]:
            with suppress(StoreFullError):  # a smaller write may fit
                await self._write_submissions(first, others)
                del self._new_jobs[: len(others)]
                return
        await self._write_submissions(first, [])

    async def _write_submissions(self, first: _NewJob, others: list[_NewJob]) -> None:
        jobs = {job.status.job_id: job for job in (first, *others)}
        await self._store.write(
            {f"{JOB_PREFIX}{key}/": job.status for key, job in jobs.items()},
            {f"{SUBMISSION_PREFIX}{key}/": job.blob for key, job in jobs.items()},
            further_audit_lines=[job.audit_line for job in others],
        )
        self._jobs |= {key: job.status for key, job in jobs.items()}
        for request in filter(None, (job.request for job in others)):
            request.is_pending = False

    def has_request_id(self, job: JobStatus, request_id: str) -> bool:
        """Return whether a submission with `request_id` has returned `job`."""
        return request_id == job.request_id or request_id in self._request_ids.get(job.job_id, ())

    @serialize_write
    async def save_request_id(self, job_id: str, request_id: str) -> None:
        """It may use the reserve, so that a repeated key returns its job from a full store too."""
        if (job := self._jobs.get(job_id)) and not self.has_request_id(job, request_id):
            key = format_request_key(job_id, request_id)
            try:
                await self._save_request_record(key, request_id, request_id)
            except StoreFullError:
                if job.status in FINAL_STATES:  # only the number of unfinished jobs is bounded
                    raise
                if job_id not in self._marked_job_ids:
                    key = format_request_key(job_id, _UNSAVED_REQUEST_ID)
                    await self._store.write({key: _UNSAVED_REQUEST_ID}, {}, use_reserve=True)
                    self._marked_job_ids.add(job_id)
            self._request_ids.setdefault(job_id, set()).add(request_id)

    def has_lost_request_ids(self, job_id: str) -> bool:
        """Return whether an earlier leadership kept a `request_id` of the job only in memory."""
        return _UNSAVED_REQUEST_ID in self._request_ids.get(job_id, ())

    @serialize_write
    async def save_attempts(self, attempts: AttemptRecord) -> None:
        await self._store.write({f"{ATTEMPT_PREFIX}jobs/": attempts}, {})
        self.attempts = attempts

    async def load_exchange_log(self, job_id: str) -> list[bytes]:
        """Return the chunks of the job's log."""
        prefix = f"{EXCHANGE_LOG_PREFIX}{job_id}/"
        eviction_count = self._store.log_eviction_count
        chunks = await self._store.read_blobs(prefix, prefix)
        self._log_states[job_id] = eviction_count, len(chunks)
        return chunks

    async def extend_exchange_log(self, job_id: str, index: int, chunk: bytes) -> bool:
        """Write the next chunk. Return False if the job is final, or its log was evicted.

        Concurrent calls share a write, so that a leader with many jobs stops quickly.
        """
        self._pending_chunks[job_id] = index, await compress_blob(chunk, 1)
        await self._write_pending_chunks()
        return self._log_states.get(job_id) == (self._store.log_eviction_count, index + 1)

    @serialize_write
    async def _write_pending_chunks(self) -> None:
        pending, self._pending_chunks = self._pending_chunks, {}
        blobs, states, eviction_count = {}, {}, self._store.log_eviction_count
        for job_id, (index, blob) in pending.items():
            is_next = not index or self._log_states.get(job_id) == (eviction_count, index)
            self._log_states.pop(job_id, None)
            if is_next and job_id in self._jobs and not self._is_final(job_id):
                blobs[format_sequence_key(EXCHANGE_LOG_PREFIX, job_id, index)] = blob
                states[job_id] = eviction_count, index + 1
        if blobs:
            await self._store.write({}, blobs)
            self._log_states |= states

    @serialize_write
    async def delete_exchange_log(self, job_id: str) -> None:
        await self._store.write({}, {}, [f"{EXCHANGE_LOG_PREFIX}{job_id}/"])

    async def load_submission(self, job_id: str) -> AnySubmission:
        content = await self._read_job_blob(SUBMISSION_PREFIX, job_id)
        submission: AnySubmission = msgspec.json.decode(content, type=AnySubmission)
        return submission

    async def finish_job(
        self, status: JobStatus, result: bytes, assignments: Mapping[int, bytes] | None = None
    ) -> None:
        """Save a job's final status with its result, which can never be replaced.

        `assignments` are new entries of `status.assignment_log`, by index.
        """
        # A result this large is mostly covariance digits, for which level 1 is faster and smaller.
        level = 1 if len(result) > 2**21 else 3
        staged = StagedBlob(f"{RESULT_PREFIX}{status.job_id}/", await compress_blob(result, level))
        try:  # other writes pass between the transactions of a large result
            while len(staged.blob) > MAXIMUM_WRITE_BYTES and await self._stage_result(
                status, staged
            ):
                pass
            await self._write_result(status, result, staged.blob, assignments)
        finally:
            staged.is_abandoned = True

    @serialize_write
    async def _stage_result(self, status: JobStatus, staged: StagedBlob) -> bool:
        return not self._is_final(status.job_id) and await self._store.stage_chunks(staged)

    @serialize_write
    async def _write_result(
        self, status: JobStatus, result: bytes, blob: bytes, assignments: Mapping[int, bytes] | None
    ) -> None:
        job_id = status.job_id
        if self._is_final(job_id):
            raise ConflictError(f"Job {job_id} is already {self._jobs[job_id].status}.")
        if not status.snapshot and job_id in self._jobs:  # its commit may have just been saved
            status = replace(status, snapshot=self._jobs[job_id].snapshot)
        blobs = {f"{RESULT_PREFIX}{job_id}/": blob}
        format_key = partial(format_sequence_key, ASSIGNMENT_PREFIX, status.assignment_log)
        entries = {format_key(index): entry for index, entry in (assignments or {}).items()}
        blobs |= {key: await compress_blob(entry) for key, entry in entries.items()}
        unused = (f"{prefix}{job_id}/" for prefix in (SUBMISSION_PREFIX, EXCHANGE_LOG_PREFIX))
        await self._save_status(status, blobs, *unused)
        self._log_states.pop(job_id, None)
        self._results.put_value(job_id, result)
        self._result_sizes.put_value(job_id, len(result))
        for key, entry in entries.items():
            self._assignments.put_value(key, entry)

    async def load_result(self, job_id: str) -> bytes:
        return self._results.get_value(job_id) or await self._read_job_blob(RESULT_PREFIX, job_id)

    async def measure_result(self, job_id: str) -> int:
        """Return the bytes of the job's result, or 0. One of an earlier leader is read once."""
        if job_id not in self._result_sizes and self._is_final(job_id):
            async with self._measuring_slots:
                with suppress(KeyError):
                    if job_id not in self._result_sizes:
                        result = await self.load_result(job_id)
                        self._result_sizes.put_value(job_id, len(result))
                        if job_id in self._jobs:
                            self._results.put_value(job_id, result)
        return self._result_sizes.get_value(job_id) or 0

    async def load_assignments(self, job: JobStatus) -> list[bytes]:
        """Return the entries of the job's assignment log, up to the last that it uses."""
        last = max(job.assignment_indices)
        format_key = partial(format_sequence_key, ASSIGNMENT_PREFIX, job.assignment_log)
        cached = [x for i in range(last + 1) if (x := self._assignments.get_value(format_key(i)))]
        if len(cached) > last:
            return cached
        try:
            return await self._read_log(ASSIGNMENT_PREFIX, job.assignment_log, 0, last)
        except StoreFormatError:
            await self._read_job_blob(RESULT_PREFIX, job.job_id)  # raises if it was just deleted
            raise

    @serialize_write
    async def delete_job(self, job_id: str, check: Callable[[], None] = lambda: None) -> None:
        """Delete a job, and its assignment log unless another uses it, even in a full store.

        Its recent `request_id`, and those of up to 64 requests that joined it, leave receipts, so
        that a delayed submission starts no other job.
        An error of `check` prevents the deletion.
        """
        status = self._jobs[job_id]
        check()
        log_id, receipt_ids = status.assignment_log, []
        if status.request_id and status.submitted_at > time.time() - RECEIPT_SECONDS:
            receipt_ids.append(compute_receipt_id(status.submitter, status.request_id))
        joined_ids = sorted(self._request_ids.get(job_id, set()) - {_UNSAVED_REQUEST_ID})
        for request_id in joined_ids[:_MAXIMUM_RECEIPT_COUNT]:
            receipt_ids.append(compute_receipt_id(status.submitter, request_id))
        prefixes = [f"{key}{job_id}/" for key in (JOB_PREFIX, SUBMISSION_PREFIX, RESULT_PREFIX)]
        if log_id and sum(job.assignment_log == log_id for job in self._jobs.values()) == 1:
            prefixes.append(f"{ASSIGNMENT_PREFIX}{log_id}/")
        if job_id in self._request_ids:
            prefixes.append(f"{REQUEST_PREFIX}{job_id}/")
        await self._store.write({}, {}, prefixes, receipt_ids=receipt_ids)
        del self._jobs[job_id]
        self._results.pop_value(job_id)
        self._request_ids.pop(job_id, None)
        self._marked_job_ids.discard(job_id)

    def _is_final(self, job_id: str) -> bool:
        return job_id in self._jobs and self._jobs[job_id].status in FINAL_STATES

    async def _save_status(
        self, status: JobStatus, blobs: Mapping[str, bytes], *deleted_prefixes: str
    ) -> None:
        status = replace(status, progress=None)
        # Only a finished job can be deleted, so a full store must accept a cancellation.
        records, use_reserve = (
            {f"{JOB_PREFIX}{status.job_id}/": status},
            status.status == "cancelled",
        )
        await self._store.write(records, blobs, deleted_prefixes, use_reserve=use_reserve)
        self._jobs[status.job_id] = status

    async def _read_job_blob(self, prefix: str, job_id: str) -> bytes:
        if job_id in self._jobs:
            key = f"{prefix}{job_id}/"
            if blobs := await self._store.read_blobs(key, key):
                return blobs[0]
            await self.confirm_leadership()  # a later leader may have deleted it
        raise KeyError(job_id)
