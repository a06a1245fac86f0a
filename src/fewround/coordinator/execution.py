"""One run of a job's program on the cluster, from the inventory scan to its manifest."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Set

import xxhash
from msgspec import DecodeError, Raw
from msgspec.structs import replace

from fewround.coordinator import metrics
from fewround.coordinator.core.events import ExchangeRequested, JobOpened
from fewround.coordinator.documents import ExchangeRecord
from fewround.coordinator.driver import Driver
from fewround.coordinator.levels_cache import LevelsCache
from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.passes.binding.levels import LevelsRequest
from fewround.passes.registry import AnyRequest
from fewround.programs.execution import complete_result, resume_program
from fewround.programs.refit.preparation import list_next_requests
from fewround.protocol.aggregate import NO_SUMS, Aggregate, merge_aggregates, pack_result
from fewround.protocol.api import JobStatus, Progress
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.exchange import ROUND_NAME, Exchange, Program
from fewround.protocol.messages import PreparationRequest
from fewround.protocol.results import ExchangeEntry, FitResult, Result
from fewround.protocol.tokens import compute_estimate_digest

_MAXIMUM_TASK_REQUEST_BYTES = MAXIMUM_MESSAGE_BYTES * 7 // 8  # the rest is for row ranges

WaitForTurn = Callable[[], Awaitable[None]]  # it precedes each step of the program

_decode_request = create_decoder(AnyRequest).decode


class Execution:
    def __init__(
        self,
        driver: Driver,
        job: JobOpened,
        program: Program,
        members: Set[str],
        levels: LevelsCache,
        is_committed: asyncio.Event | None = None,
    ) -> None:
        """Until `is_committed` is set, the job runs only its first exchange."""
        self._is_committed = is_committed
        self._driver = driver
        self._job = job
        self._program = program
        self._members = members
        self._levels = levels
        self.snapshot = job.snapshot
        self.records: list[ExchangeRecord] = []
        self.fit: FitResult | None = None  # as the program has returned it
        self._phase = "holders"
        self._round_count = 0
        self._is_open = False

    def describe_progress(self, status: JobStatus) -> JobStatus:
        """Return `status` with the job's present state, progress and reason of delay."""
        run = self._driver.core.jobs.get(self._job.job_id)
        if run is None:
            return status
        covered = run.exchange.covered_row_count if run.exchange else 0
        is_queued = not run.is_started and not run.scan.pending
        return replace(
            status,
            status="delayed" if run.delay_reason else "queued" if is_queued else "running",
            reason=run.delay_reason,
            progress=Progress(
                self._phase, self._round_count, covered, self._job.snapshot.row_count
            ),
        )

    async def run_job(self, wait_for_turn: WaitForTurn) -> Result:
        """Return the result without its `records`, or raise `RefusalError` or `JobFailedError`.

        With a result, the job counts as running until `close_job`, which bounds unsaved results.
        """
        await wait_for_turn()
        started_at = time.time()
        # The first tasks then follow the scan's requests at once, and not behind its replies.
        step = await self._resume_program(None)
        self._driver.open_job(self._job)
        self._is_open = True
        try:
            return await self._run_program(step, started_at, wait_for_turn)
        except BaseException:
            self.close_job()
            raise

    def close_job(self) -> None:
        if self._is_open:
            self._is_open = False
            metrics.WORKER_BYTES.inc(self._driver.byte_counts[self._job.job_id])
            self._driver.close_job(self._job.job_id)

    async def _run_program(
        self, step: Exchange | Result, started_at: float, wait_for_turn: WaitForTurn
    ) -> Result:
        job, snapshot = self._job, self._job.snapshot
        start_time = time.perf_counter()
        await self._driver.wait_for_start(job.job_id)
        scan_entry = ExchangeEntry(
            name="holders",
            seconds=time.perf_counter() - start_time,
            bytes=self._driver.byte_counts[job.job_id],
        )
        if not snapshot.row_count:
            message = f"Snapshot {snapshot.id} has no rows. Deliver the data and commit it."
            raise RefusalError("invalid_value", message, [snapshot.dataset])

        records = self.records
        while isinstance(step, Exchange):
            replies = await self._collect_replies(step)
            await wait_for_turn()
            step = await self._resume_program(replies)
            del replies
            if self._is_committed:
                await self._is_committed.wait()
            for entry in records[-1].result.contributions:
                entry.aggregate.sums = NO_SUMS  # the records outlive the arrays, which can be large

        self.fit = step if isinstance(step, FitResult) else None
        network_bytes = self._driver.byte_counts[job.job_id]
        return complete_result(
            step,
            job.job_id,
            snapshot,
            submitted_at=job.submitted_at,
            started_at=started_at,
            epoch=self._driver.core.epoch,
            silent_workers=sorted(self._members - set(records[-1].result.scanned_workers)),
            exchanges=[scan_entry],
            diagnostics=replace(step.manifest.diagnostics, network_bytes=network_bytes),
        )

    def create_preparation(self, model: str | None) -> PreparationRequest:
        """Return the stored passes of the next refit of `fit`, and of a registered `model`."""
        assert self.fit
        requests = (record.exchange.request for record in self.records if model)
        return PreparationRequest(
            self._job.job_id,
            self.snapshot.dataset,
            tuple(Raw(encode_value(request)) for request in list_next_requests(self.fit)),
            model,
            tuple(Raw(encode_value(request)) for request in requests if request.is_stored),
        )

    async def _resume_program(self, aggregates: list[Aggregate] | None) -> Exchange | Result:
        """Return the next step that earlier jobs have left no reply for."""
        while True:
            step = await asyncio.to_thread(resume_program, self._program, aggregates, self.snapshot)
            levels = _get_levels_request(step)
            if levels is None or not (reply := self._levels.find_reply(self.snapshot, levels)):
                return step
            aggregates = [reply]

    async def _collect_replies(self, exchange: Exchange) -> list[Aggregate]:
        self.records.append(await self._run_exchange(exchange))
        aggregates = [entry.aggregate for entry in self.records[-1].result.contributions]
        if levels := _get_levels_request(exchange):
            aggregates = [await asyncio.to_thread(merge_aggregates, aggregates)]
            self._levels.add_reply(self.snapshot, levels, aggregates[0])
        return aggregates

    async def _run_exchange(self, exchange: Exchange) -> ExchangeRecord:
        job_id, snapshot = self._job.job_id, self._job.snapshot
        self._phase = exchange.name
        self._round_count += exchange.name == ROUND_NAME
        start_time, start_bytes = time.perf_counter(), self._driver.byte_counts[job_id]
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
        estimate = exchange.details.estimate or ()
        estimate_digest = compute_estimate_digest(snapshot.dataset, snapshot.id, estimate)
        result = await self._driver.run_exchange(
            ExchangeRequested(
                job_id=job_id,
                request=request,
                digest=f"{xxhash.xxh3_64_hexdigest(request)}/{estimate_digest}",
                reply_shape=pack_result(exchange.request.create_result()).shape,
                accepts_quorum=exchange.accepts_quorum,
                quorum_share=exchange.quorum_share,
                block_ids=exchange.block_ids,
                new_block_ids=exchange.new_block_ids,
                measures_speed=not exchange.request.is_stored,
            )
        )
        seconds = time.perf_counter() - start_time
        metrics.EXCHANGE_SECONDS.labels(exchange.name).observe(seconds)
        for cause, count in result.discarded.items():
            metrics.DISCARDED_CONTRIBUTIONS.labels(cause).inc(count)
        byte_count = self._driver.byte_counts[job_id] - start_bytes
        return ExchangeRecord(exchange, result, seconds, byte_count)


def _get_levels_request(step: Exchange | Result) -> LevelsRequest | None:
    """Without a specification, an unreported error in one input may affect other summaries."""
    request = step.request if isinstance(step, Exchange) and step.block_ids is None else None
    return request if isinstance(request, LevelsRequest) and request.specification else None
