"""Runs the core under asyncio: feeds it events and carries out its instructions."""

import asyncio
import secrets
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any, Protocol

import structlog
from msgspec.structs import replace

from fewround.coordinator import metrics
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
    Event,
    ExchangeRequested,
    FailJob,
    InventoriesRequested,
    JobClosed,
    JobOpened,
    MessageReceived,
    RefuseJob,
    ReportError,
    ReportInventories,
    ResumeProgram,
    Send,
    StartProgram,
    WorkerConnected,
)
from fewround.coordinator.core.machine import Core
from fewround.coordinator.core.reply_sums import ExpectedSubtotal
from fewround.coordinator.core.worker_registry import Liveness
from fewround.coordinator.errors import ApiError, JobFailedError
from fewround.datasets.table_copies import TableCopies
from fewround.errors import Reason, RefusalError
from fewround.protocol.api import CommitRequest
from fewround.protocol.attachments import Attachment, find_attachment, list_digests
from fewround.protocol.datasets import Inventory
from fewround.protocol.messages import (
    CoordinatorMessage,
    Heartbeat,
    HeartbeatRequest,
    PlannedRows,
    PreparationRequest,
    Scan,
    ScanReply,
)
from fewround.store.records import DatasetRecord

_MAXIMUM_VERSION_SCAN_COUNT = 3  # a table may pass the stated version between two scans

SendMessage = Callable[[str, CoordinatorMessage], int]

logger = structlog.get_logger()


class SharedStorage(Protocol):
    """See `coordinator.shared.service`."""

    def prepare_job(self, job: JobOpened) -> JobOpened: ...

    async def check_location(self, name: str, delay_timeout: float) -> Reason | None: ...


class Driver:
    """`send_message` sends a message to a worker and returns its size in bytes."""

    def __init__(
        self,
        epoch: int,
        send_message: SendMessage,
        locations: Mapping[str, BlockLocations] | None = None,
    ) -> None:
        self.core = Core(epoch, locations)
        self.byte_counts: Counter[str] = Counter()  # by open job
        self.shared: SharedStorage | None = None
        self.send_message = send_message
        self._is_aborted = False
        self._replies: dict[str, asyncio.Queue[Any]] = {}  # by job id
        self._scans: dict[str, asyncio.Future[dict[str, Inventory]]] = {}  # by request id
        # The latest, by dataset and registered model.
        self._preparations: dict[tuple[str, str | None], PreparationRequest] = {}
        # Of each dataset's latest, for workers that connect later. A model's record keeps its own.
        self._attachments: dict[str, list[Attachment | None]] = {}

    def handle_event(self, event: Event) -> None:
        for instruction in self.core.handle_event(event):
            if isinstance(instruction, Send):
                message = instruction.message
                if packed_ranges := instruction.packed_ranges:
                    message = replace(
                        message, ranges=(), borrowed_block_ids=(), packed_ranges=packed_ranges
                    )
                if byte_count := self.send_message(instruction.worker, message):
                    self._count_message(message, byte_count)
            elif isinstance(instruction, ReportInventories):
                self._scans.pop(instruction.request_id).set_result(instruction.inventories)
            elif isinstance(instruction, ReportError):
                logger.error("core_failed", job_id=instruction.job_id, exc_info=instruction.error)
            else:
                self._replies[instruction.job_id].put_nowait(instruction)
        if isinstance(event, WorkerConnected):
            for preparation in self._preparations.values():
                self.send_message(event.worker, preparation)

    def handle_message(self, event: MessageReceived, byte_count: int) -> None:
        self._count_message(event.message, byte_count)
        self.handle_event(event)

    def count_bytes(self, job_id: str | None, byte_count: int) -> None:
        if job_id in self._replies:
            self.byte_counts[job_id] += byte_count

    async def scan_dataset(
        self,
        dataset: str,
        awaited_workers: frozenset[str] = frozenset(),
        table_versions: Mapping[str, int] | None = None,
        waits_for_late_workers: bool = True,
        is_commit: bool = False,
    ) -> dict[str, Inventory]:
        """Return a fresh inventory of each worker that is not silent."""
        self._check_leadership()
        request_id = secrets.token_hex(8)
        self._scans[request_id] = asyncio.get_running_loop().create_future()
        scan = self._scans[request_id]
        self.handle_event(
            InventoriesRequested(
                request_id,
                dataset,
                awaited_workers,
                table_versions or {},
                waits_for_late_workers,
                is_commit,
            )
        )
        return await asyncio.shield(scan)

    async def scan_stated_versions(
        self, dataset: DatasetRecord, request: CommitRequest, inventories: dict[str, Inventory]
    ) -> dict[str, Inventory]:
        """Return `inventories`, or new ones that also have the stated version of each table."""
        queried: dict[str, int] = {}
        for _ in range(_MAXIMUM_VERSION_SCAN_COUNT) if request.table_versions else ():
            copies = await asyncio.to_thread(TableCopies, dataset.table_state, request, inventories)
            if (queries := copies.list_version_queries()).items() <= queried.items():
                break
            queried |= queries
            inventories = await self.scan_dataset(dataset.name, table_versions=queried)
        return inventories

    def abort_scans(self) -> None:
        """End the waits of HTTP requests, which the end of the leadership does not cancel."""
        self._is_aborted = True
        for replies in self._replies.values():
            replies.put_nowait(None)
        while self._scans:
            self._scans.popitem()[1].set_exception(
                ApiError("not_leader", "the leadership has ended")
            )

    def request_preparation(self, message: PreparationRequest) -> None:
        """Send `message` to every worker, also to one that is paused or that connects later."""
        self._preparations[message.dataset, message.model] = message
        if message.model is None:
            digests = {digest for request in message.requests for digest in list_digests(request)}
            self._attachments[message.dataset] = list(map(find_attachment, digests))
        if (names := message.model_names) is not None:
            self._preparations = {
                key: replace(other, model_names=names)
                for key, other in self._preparations.items()
                if other.model is None or other.model in names
            }
        for worker in () if self._is_aborted else self.core.registry.list_workers(*Liveness):
            self.send_message(worker, message)

    def open_job(self, job: JobOpened) -> None:
        self._replies[job.job_id] = asyncio.Queue()
        self.handle_event(self.shared.prepare_job(job) if self.shared else job)

    async def wait_for_start(self, job_id: str) -> StartProgram:
        instruction: StartProgram = await self._receive_instruction(job_id)
        return instruction

    async def run_exchange(self, request: ExchangeRequested) -> ResumeProgram:
        """Return the closed exchange with all its sums.

        If a relay has lost some, the exchange is repeated with a new token, and without subtotals.
        """
        self.handle_event(request)
        result: ResumeProgram = await self._receive_instruction(request.job_id)
        requests = (item.node.collect_subtotal(result.token) for item in result.subtotals)
        subtotals = await asyncio.gather(*requests)
        if all(map(ExpectedSubtotal.record_subtotal, result.subtotals, subtotals)):
            return result
        logger.warning("subtotal_lost", job_id=request.job_id)
        metrics.REPEATED_EXCHANGES.inc()
        del result, subtotals
        self._check_leadership()
        return await self.run_exchange(replace(request, allows_subtotals=False))

    def close_job(self, job_id: str) -> None:
        self.handle_event(JobClosed(job_id))
        del self._replies[job_id], self.byte_counts[job_id]

    async def _receive_instruction(self, job_id: str) -> Any:
        self._check_leadership()
        instruction = await self._replies[job_id].get()
        self._check_leadership()
        match instruction:
            case RefuseJob(reason=reason):
                raise RefusalError(reason.code, reason.message, reason.terms)
            case FailJob(error=error):
                raise JobFailedError(error)
        return instruction

    def _check_leadership(self) -> None:
        if self._is_aborted:
            raise ApiError("not_leader", "the leadership has ended")

    def _count_message(self, message: Any, byte_count: int) -> None:
        if isinstance(message, (Scan, ScanReply)):
            self.count_bytes(message.job_id, byte_count)
        elif not isinstance(message, (Heartbeat, HeartbeatRequest, PlannedRows)):
            self.count_bytes(message.token.job_id, byte_count)
