"""One run of a job's program on the cluster, from the inventory scan to its manifest."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence, Set
from contextlib import contextmanager

import structlog
import xxhash
from msgspec import DecodeError, Raw
from msgspec.structs import replace

from fewround.coordinator import metrics
from fewround.coordinator.core.events import (
    ExchangeRequested,
    JobOpened,
    JobPaused,
    PriorityRaised,
    ResumeProgram,
)
from fewround.coordinator.core.job import JobRun
from fewround.coordinator.driver import Driver
from fewround.coordinator.foreground import run_in_foreground
from fewround.coordinator.jobs.job_memory import (
    JobMemory,
    estimate_label_bytes,
    estimate_request_bytes,
)
from fewround.coordinator.jobs.levels_cache import LevelsCache, get_cached_request
from fewround.coordinator.jobs.replaced_blocks import (
    ReplacedBlocks,
    describe_replaced_blocks,
    has_replaced_blocks,
)
from fewround.coordinator.jobs.resumption.exchange_log import ExchangeLog
from fewround.coordinator.manifests.documents import ExchangeRecord
from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.passes.refit.stored_round import StoredRoundRequest
from fewround.passes.registry import AnyRequest
from fewround.passes.scoring.scores import Publication, PublicationRequest
from fewround.programs.execution import complete_result, resume_program
from fewround.programs.refit.preparation import list_next_requests
from fewround.protocol.aggregate import (
    NO_SUMS,
    Aggregate,
    DataError,
    compact_aggregate,
    list_label_limits,
    merge_aggregates,
    pack_result,
)
from fewround.protocol.api import JobStatus, Progress
from fewround.protocol.attachments import Attachment, find_attachment, list_digests
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.exchange import ROUND_NAME, Exchange, Program
from fewround.protocol.messages import PreparationRequest
from fewround.protocol.results import ExchangeEntry, FitResult, Result
from fewround.protocol.tokens import compute_estimate_digest

_MAXIMUM_TASK_REQUEST_BYTES = MAXIMUM_MESSAGE_BYTES * 7 // 8  # the rest is for row ranges
_FOLLOWING_POLL_SECONDS = 0.1
_ADMITTED_AGE = 1.0  # a job that was admitted before precedes new ones; see `JobOpened.age`

WaitForTurn = Callable[[], Awaitable[None]]  # it precedes each step of the program

logger = structlog.get_logger()

_decode_request = create_decoder(AnyRequest).decode


class Execution:
    def __init__(
        self,
        driver: Driver,
        job: JobOpened,
        program: Program,
        reload_program: Callable[[], Awaitable[Program]],
        members: Set[str],
        levels: LevelsCache,
        log: ExchangeLog,
        is_committed: asyncio.Event | None = None,
        publish_files: Callable[[PublicationRequest], Awaitable[Publication]] | None = None,
        initial_bytes: int = 0,
    ) -> None:
        """Until `is_committed` is set, the job runs its exchanges, but does not end.

        `reload_program` returns a new `program`, from the store. `initial_bytes` is the memory of
        its first step.
        """
        self._initial_bytes = initial_bytes
        self._memory = JobMemory(driver, job.job_id, job.priority)
        self._is_committed = is_committed
        self._publish_files = publish_files
        self._driver = driver
        self._job = job
        self._program: Program | None = program
        self._reload_program = reload_program
        self.keeps_queued_program = True  # otherwise it is discarded until the job's admission
        self._attachments: list[Attachment | None] = []  # of the request of a discarded program
        self.replaced_blocks: ReplacedBlocks | None = None  # of a run after several deliveries
        self._members = members
        self._levels = levels
        self._log = log
        self.equal_executions: Sequence[Execution] = ()  # see `EqualJobs`
        self.followed_execution: Execution | None = None  # the one of those that it waits for
        self.snapshot = job.snapshot
        self.records: list[ExchangeRecord] = []
        self.fit: FitResult | None = None  # as the program has returned it
        self._phase = "holders"
        self._reply_shape, self._label_limits = (0, 0), dict[str, int]()  # of the present exchange
        self._round_count = self._replayed_bytes = 0
        self._is_open = self._is_computing = False
        self._is_optional = False  # the present exchange

    def get_core_job(self) -> JobRun | None:
        """Return the core's job that has the present exchange."""
        other_id = self.replaced_blocks and self.replaced_blocks.job_id
        return self._driver.core.jobs.get(other_id or self._job.job_id)

    def describe_progress(self, status: JobStatus) -> JobStatus:
        """Return `status` with the job's present state, progress and reason of delay."""
        if self.followed_execution:
            return self.followed_execution.describe_progress(status)
        if (run := self.get_core_job()) is None:
            return status
        covered = run.exchange.covered_row_count if run.exchange else 0
        is_queued = run.waits_for_memory or not (run.is_started or run.scan.pending)
        if (reason := run.delay_reason) and run.job.job_id != self._job.job_id:
            reason = describe_replaced_blocks(reason)
        return replace(
            status,
            status="delayed" if reason else "queued" if is_queued else "running",
            reason=reason,
            progress=Progress(
                self._phase, self._round_count, covered, self._job.snapshot.row_count
            ),
        )

    async def run_job(self, wait_for_turn: WaitForTurn) -> Result:
        """Return the result without its `records`, or raise `RefusalError` or `JobFailedError`.

        With a result, the job counts as running until `close_job`, which bounds unsaved results.
        """
        try:
            await wait_for_turn()
            await self._log.load_exchanges()
            self._open_job(self._job)
            return await self._run_program(wait_for_turn)
        except BaseException:
            self.close_job()
            raise
        finally:
            self._log.close()

    def adopt_result(self, source: "Execution", result: Result) -> Result:
        """Return the `result` of the equal job `source` as this job's, and take its `records`."""
        self.close_job()
        self.records, self.followed_execution = source.records, None
        metrics.SHARED_JOBS.inc()
        manifest = replace(
            result.manifest,
            submitted_at=self._job.submitted_at,
            started_at=self._log.started_at,
            finished_at=time.time(),
            computed_by=result.job_id,
        )
        return replace(result, job_id=self._job.job_id, manifest=manifest)

    async def save_progress(self) -> None:
        await self._log.save_exchanges()

    def raise_priority(self, priority: int) -> None:
        if priority > self._job.priority:
            self._job = replace(self._job, priority=priority)
            self._memory.reservation.priority = priority
            self._driver.handle_event(PriorityRaised(self._job.job_id, priority))

    @contextmanager
    def release_slot(self) -> Iterator[None]:
        """Let other jobs run while this one waits for something other than an exchange."""
        self._driver.handle_event(JobPaused(self._job.job_id, is_paused=True))
        try:
            with self._memory.allow_idling():
                yield
        finally:
            self._driver.handle_event(JobPaused(self._job.job_id, is_paused=False))

    def close_job(self) -> None:
        self._memory.release_bytes()
        if self._is_open:
            self._is_open = False
            metrics.WORKER_BYTES.inc(self._driver.byte_counts[self._job.job_id])
            self._driver.close_job(self._job.job_id)

    async def _run_program(self, wait_for_turn: WaitForTurn) -> Result:
        job, snapshot = self._job, self._job.snapshot
        start_time = time.perf_counter()
        await self._wait_for_start()
        scan_entry = ExchangeEntry(
            name="holders",
            seconds=time.perf_counter() - start_time,
            bytes=self._driver.byte_counts[job.job_id],
        )
        if not snapshot.row_count:
            message = f"Snapshot {snapshot.id} has no rows. Deliver the data and commit it."
            raise RefusalError("invalid_value", message, [snapshot.dataset])

        records = self.records
        self._memory.reservation.raise_priority = self.raise_priority
        step = await self._resume_program(None, wait_for_turn)
        while isinstance(step, Exchange):
            reply = await self._collect_reply(step)
            step = await self._resume_program(reply, wait_for_turn)
            del reply
        await self._wait_for_commit()

        if self._log.replayed_count:
            await asyncio.to_thread(self._log.restore_rows, records)
        self.fit = step if isinstance(step, FitResult) else None
        network_bytes = self._driver.byte_counts[job.job_id] + self._replayed_bytes
        return complete_result(
            step,
            job.job_id,
            snapshot,
            submitted_at=job.submitted_at,
            started_at=self._log.started_at,
            epoch=self._driver.core.epoch,
            silent_workers=sorted(self._members - set(records[-1].result.scanned_workers)),
            exchanges=[scan_entry],
            diagnostics=replace(step.manifest.diagnostics, network_bytes=network_bytes),
        )

    def create_preparation(self, model: str | None) -> PreparationRequest:
        """Return the stored passes of the next refit of `fit`, and of a registered `model`."""
        assert self.fit
        requests = (record.exchange.request for record in self.records if model)
        requests = (
            replace(x, delivery=None) if isinstance(x, StoredRoundRequest) else x for x in requests
        )
        return PreparationRequest(
            self._job.job_id,
            self.snapshot.dataset,
            tuple(Raw(encode_value(request)) for request in list_next_requests(self.fit)),
            model,
            tuple(Raw(encode_value(request)) for request in requests if request.is_stored),
        )

    async def _wait_for_start(self) -> None:
        """Wait for the admission, and then for as long as an equal job computes the result."""
        await self._driver.wait_for_start(self._job.job_id)
        while not self._log.has_replayable_exchanges and self._find_equal_execution():
            self.close_job()  # so that it takes no slot of a running job
            while other := self._find_equal_execution():
                self.followed_execution = other
                await asyncio.sleep(_FOLLOWING_POLL_SECONDS)
            self.followed_execution = None
            self._open_job(replace(self._job, age=max(self._job.age, _ADMITTED_AGE)))
            await self._driver.wait_for_start(self._job.job_id)
        self._is_computing = True

    async def _wait_for_commit(self) -> None:
        if self._is_committed and not self._is_committed.is_set():
            with self.release_slot():
                await self._is_committed.wait()

    def _find_equal_execution(self) -> "Execution | None":
        """A delayed one is ignored, since each job has its own `delay_timeout`."""
        for other in self.equal_executions:
            if other._is_computing and other._job.priority >= self._job.priority:
                run = self._driver.core.jobs.get(other._job.job_id)
                if run and not run.delay_reason:
                    return other
        return None

    def _open_job(self, job: JobOpened) -> None:
        first_index = self._log.count_replayable_records()
        self._driver.open_job(replace(job, first_exchange_index=first_index))
        self._is_open = True
        run = self._driver.core.jobs.get(job.job_id)
        if not self.keeps_queued_program and run and not run.is_admitted:
            self._program = None

    def _discard_program(self) -> None:
        """The job starts again once its present exchange has ended."""
        request = self._driver.core.jobs[self._job.job_id].request
        digests = list_digests(request.request) if request else ()
        self._attachments = list(map(find_attachment, digests))  # workers may yet download them
        self._program, self._round_count, self._is_optional = None, 0, False
        self.records.clear()
        self._log.abandon_exchanges()
        logger.info("program_discarded", job_id=self._job.job_id)

    async def _resume_program(
        self, reply: Aggregate | None, wait_for_turn: WaitForTurn
    ) -> Exchange | Result:
        """Return the next step for which neither an earlier leader nor job has left a reply.

        Without `reply`, the program starts.
        """

        async def reserve_bytes(byte_count: int) -> None:
            if await self._memory.reserve_bytes(byte_count):
                await wait_for_turn()

        if self._program is None:  # the store has the submission of an early job only then
            await self._wait_for_commit()
        await wait_for_turn()
        await reserve_bytes(self._initial_bytes)
        if self._program is None:
            self._program, self._attachments = await self._reload_program(), []
        while True:
            if reply is not None:
                await reserve_bytes(estimate_label_bytes(reply, self._label_limits))
            replies = None if reply is None else [reply]  # the program gets a copy
            step = await self._memory.run_step(
                resume_program, self._program, replies, self.snapshot, self._is_optional
            )
            if not isinstance(step, Exchange):
                return step
            template, self._is_optional = step.request.create_result(), step.is_optional
            self._reply_shape = pack_result(template).shape
            self._label_limits = list_label_limits(template)
            del template, replies, reply
            sum_count = self._reply_shape[0]
            await reserve_bytes(estimate_request_bytes(step.request, sum_count))
            if (reply := self._find_reply(step)) is None:
                return step

    def _find_reply(self, exchange: Exchange) -> Aggregate | None:
        levels = get_cached_request(exchange)
        if self._log.has_replayable_exchanges:
            digest = self._compute_digest(exchange, encode_value(exchange.request))
            if replayed := self._log.replay_exchange(exchange, digest):
                reply, record = replayed
                if record:
                    self.records.append(record)
                    self._round_count += exchange.name == ROUND_NAME
                    self._replayed_bytes += record.byte_count
                    metrics.REPLAYED_EXCHANGES.inc()
                if levels:
                    self._levels.add_reply(self.snapshot, levels, reply)
                return reply
        if not (levels and (cached := self._levels.find_reply(self.snapshot, levels))):
            return None
        # The next leader has no such cache, and its workers would round their sums otherwise.
        digest = self._compute_digest(exchange, encode_value(levels))
        self._log.add_exchange(exchange, digest, cached, None)
        return cached

    async def _collect_reply(self, exchange: Exchange) -> Aggregate | None:
        """Return None if the program was discarded meanwhile."""
        if self._publish_files and isinstance(exchange.request, PublicationRequest):
            self._phase = exchange.name
            with self.release_slot():
                return pack_result(await self._publish_files(exchange.request))
        with self._memory.hold_replies(self._reply_shape[0], len(self._members)):
            if self.replaced_blocks and await has_replaced_blocks(exchange, self.snapshot):
                return await self._read_replaced_blocks(exchange, self.replaced_blocks)
            running = self._run_exchange(exchange)
            record = await self._memory.wait_for_exchange(running, self._discard_program)
            if self._program is None:
                return None
            self.records.append(record)
            reply, compact = await run_in_foreground(
                _merge_replies, record.result, priority=self._job.priority
            )
        if not reply.errors:
            self._log.add_exchange(exchange, record.result.token.digest, compact, record)
        if levels := get_cached_request(exchange):
            self._levels.add_reply(self.snapshot, levels, reply)
        return reply

    async def _read_replaced_blocks(self, exchange: Exchange, blocks: ReplacedBlocks) -> Aggregate:
        self._phase, request = exchange.name, self._create_request(exchange)
        with self.release_slot():
            if (result := await blocks.run_exchange(self._job, request)) is None:
                return Aggregate(errors=[DataError("unreadable_block", "", "A file is gone.")])
        reply, compact = await run_in_foreground(
            _merge_replies, result, priority=self._job.priority
        )
        if not reply.errors:
            self._log.add_exchange(exchange, request.digest, compact, None)
        return reply

    def _compute_digest(self, exchange: Exchange, request: bytes) -> str:
        """Return the `Token.digest` of `exchange`, whose encoded request is `request`."""
        snapshot, estimate = self.snapshot, exchange.details.estimate or ()
        estimate_digest = compute_estimate_digest(snapshot.dataset, snapshot.id, estimate)
        return f"{xxhash.xxh3_64_hexdigest(request)}/{estimate_digest}"

    def _create_request(self, exchange: Exchange) -> ExchangeRequested:
        request = encode_value(exchange.request)
        if len(request) > _MAXIMUM_TASK_REQUEST_BYTES:
            message = (
                f"The request of the exchange {exchange.name!r} has {len(request):,} bytes, and "
                f"the limit is {_MAXIMUM_TASK_REQUEST_BYTES:,}. Use fewer levels or shorter labels."
            )
            raise RefusalError("limit_exceeded", message)
        try:
            _decode_request(request)
        except (DecodeError, ValueError) as error:
            message = (
                f"No worker could read the request of the exchange {exchange.name!r}: {error}. "
                "Check the model and any saved fit for extreme or edited values."
            )
            raise RefusalError("invalid_model", message) from None
        return ExchangeRequested(
            job_id=self._job.job_id,
            request=request,
            digest=self._compute_digest(exchange, request),
            reply_shape=self._reply_shape,
            label_limits=self._label_limits,
            holds_replies=self._memory.holds_replies,
            accepts_quorum=exchange.accepts_quorum,
            quorum_share=exchange.quorum_share,
            block_ids=exchange.block_ids,
            new_block_ids=exchange.new_block_ids,
            measures_speed=not exchange.request.is_stored,
            allows_subtotals=True,
        )

    async def _run_exchange(self, exchange: Exchange) -> ExchangeRecord:
        job_id = self._job.job_id
        self._phase = exchange.name
        self._round_count += exchange.name == ROUND_NAME
        start_time, start_bytes = time.perf_counter(), self._driver.byte_counts[job_id]
        result = await self._driver.run_exchange(self._create_request(exchange))
        seconds = time.perf_counter() - start_time
        metrics.EXCHANGE_SECONDS.labels(exchange.name).observe(seconds)
        for cause, count in result.discarded.items():
            metrics.DISCARDED_CONTRIBUTIONS.labels(cause).inc(count)
        byte_count = self._driver.byte_counts[job_id] - start_bytes
        return ExchangeRecord(exchange, result, seconds, byte_count)


def _merge_replies(result: ResumeProgram) -> tuple[Aggregate, Aggregate]:
    """Return their sum, and the same without its blocks of zeros, for the log."""
    reply = merge_aggregates([entry.aggregate for entry in result.contributions])
    for entry in result.contributions:
        entry.aggregate.sums, entry.aggregate.pattern = NO_SUMS, None  # the records outlive them
        entry.aggregate.labels = {}
    return reply, compact_aggregate(reply)
