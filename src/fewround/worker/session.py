"""A worker's side of one connection to a coordinator."""

import asyncio
import time
from collections.abc import Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import structlog
from msgspec.structs import astuple, replace

from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.passes.registry import inspect_request
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.aggregate import Aggregate, DataError, compact_aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileProblem, Inventory, StoreRevision
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.messages import (
    IDLE_HEARTBEAT_SECONDS,
    AttachmentChunk,
    Cancellation,
    Contribution,
    CoordinatorMessage,
    DirectoryRequest,
    Heartbeat,
    HeartbeatRequest,
    LeaderState,
    LeaderStateRequest,
    ListingReply,
    ListingRequest,
    OutputRequest,
    OwnRanges,
    PlannedRows,
    PreparationRequest,
    Registration,
    RegistrationRequest,
    RevisionReply,
    RevisionRequest,
    RowRange,
    Scan,
    ScanReply,
    ShareUpdate,
    SummableContribution,
    Task,
    TaskFailure,
    TaskRequest,
    UploadGrant,
    WorkerMessage,
    decode_coordinator_message,
    decode_worker_message,
)
from fewround.protocol.packing import PackedRanges, RangeUnpacker
from fewround.protocol.request_deltas import RequestDeltas
from fewround.protocol.shares import Failure
from fewround.store.revision_file import RevisionFile
from fewround.worker.attachments import (
    AttachmentCache,
    AttachmentDownloader,
    create_attachment_cache,
)
from fewround.worker.attempts import TaskAttempts
from fewround.worker.engine import Engine, describe_error
from fewround.worker.hash_samples import HashSampleService
from fewround.worker.inventories import InventoryService
from fewround.worker.outputs import OutputService
from fewround.worker.preparation import Preparation
from fewround.worker.retained_tasks import RetainedTasks
from fewround.worker.shares import ShareService
from fewround.worker.tasks import TaskService
from fewround.worker.uploads import Uploader

_THREADED_REPLY_BYTES = 2**22  # encoding more would delay the reply to a probe, and cause hedges

logger = structlog.get_logger()


@dataclass(slots=True)
class Worker:
    """The state that outlives connections."""

    inventories: InventoryService
    engine: Engine
    revision_file: RevisionFile
    samples: HashSampleService
    tasks: TaskService
    preparation: Preparation
    attempts: TaskAttempts
    shares: ShareService
    outputs: OutputService
    zone: str | None = None
    leader_session: "Session | None" = None
    retained_tasks: RetainedTasks = field(default_factory=RetainedTasks)
    attachments: AttachmentCache = field(default_factory=create_attachment_cache)


class Session:
    def __init__(self, worker: Worker, socket: aiohttp.ClientWebSocketResponse[Any]) -> None:
        self._worker = worker
        self._socket = socket
        self._group = asyncio.TaskGroup()
        self._requests: dict[object, asyncio.Task[None]] = {}  # the scans and tasks in progress
        self._sent_at = 0.0
        self._leader_replied = asyncio.Event()  # cleared while a `LeaderStateRequest` is unanswered
        self._deltas = InventoryDeltas()
        self._request_deltas = RequestDeltas()
        self._uploader = Uploader(self._send_frame)
        self._downloader = AttachmentDownloader(worker.attachments, self._send_message)
        self._unpacker = RangeUnpacker(Inventory())
        self._reported_ranges: Mapping[str, list[RowRange]] = {}  # by dataset

    async def run(self) -> None:
        """Serve until the connection fails, which raises an `ExceptionGroup`."""
        async with self._group:
            await self._report_own_ranges()
            self._group.create_task(self._follow_own_ranges())
            async for frame in self._socket:
                if frame.type is not aiohttp.WSMsgType.BINARY:
                    break
                self._leader_replied.set()
                await self._handle_message(decode_coordinator_message(frame.data))
            raise ConnectionError(self._socket.exception() or "closed by the coordinator")

    async def probe_leader(self) -> None:
        """Return after the coordinator's next message. Concurrent calls share one request."""
        if self._leader_replied.is_set():
            self._leader_replied.clear()
            await self._send_message(LeaderStateRequest())
        await self._leader_replied.wait()

    def cancel_requests(self) -> None:
        """End the scans, and leave the tasks to the next leader."""
        for request in self._requests.values():
            request.cancel()

    async def _handle_message(self, message: CoordinatorMessage) -> None:
        worker = self._worker
        match message:
            case Task():
                await self._start_task(self._request_deltas.unpack_task(message))
            case UploadGrant():
                await self._uploader.record_grant(message)
            case AttachmentChunk():
                self._downloader.record_chunk(message)
            case Scan():
                if message.leader_state:
                    self._record_leader_state(message.leader_state)
                self._start_request(message.scan_id, self._run_scan(message))
            case Cancellation(token, index) if (token, index) in self._requests:
                worker.retained_tasks.cancel_task(token, index)
                self._requests[token, index].cancel()
            case LeaderState():
                self._record_leader_state(message)
            case RevisionRequest(store_revision):
                self._record_revision(store_revision)
                self._group.create_task(self._acknowledge_revision(store_revision.revision))
            case PreparationRequest():
                worker.preparation.record_request(message)
                requests = *message.requests, *message.used_requests
                self._group.create_task(self._downloader.load_attachments(*requests))
            case PlannedRows(dataset, packed):
                if unpacked := self._unpack_ranges(dataset, packed):
                    worker.preparation.record_plan(dataset, *unpacked)
            case ListingRequest():
                self._start_request(("listing", message.request_id), self._run_listing(message))
            case OutputRequest():
                self._record_revision(message.store_revision)
                self._start_request(("output", message.request_id), self._run_output_step(message))
            case DirectoryRequest(request_id):
                self._start_request(("directories", request_id), self._list_directories(message))
            case ShareUpdate():
                worker.shares.apply_update(message, self._send_message)
            case HeartbeatRequest(sent_at):
                await self._send_heartbeat(sent_at)
            case RegistrationRequest():
                block_ids = await worker.engine.list_cached_blocks()
                block_ids |= worker.tasks.segments.list_committed_blocks()
                reported = (rows[0] for x in self._reported_ranges.values() for rows in x)
                await self._send_message(
                    Registration(
                        worker.revision_file.latest,
                        tuple(block_ids.difference(reported)),
                        worker.tasks.segments.cache_row_count,
                        worker.zone,
                        worker.shares.core_count,
                        worker.shares.scanner.storage.allowed_locations,
                        worker.shares.scanner.list_shared_datasets(),
                    )
                )
                await self._send_heartbeat()
                self._group.create_task(self._send_heartbeats())

    def _record_revision(self, store_revision: StoreRevision) -> None:
        if not self._worker.revision_file.record_revision(store_revision):
            raise ConnectionError("a later leader has replaced this coordinator")

    async def _acknowledge_revision(self, revision: int) -> None:
        if await self._worker.revision_file.wait_for_save():
            await self._send_message(RevisionReply(revision))

    def _record_leader_state(self, leader_state: LeaderState) -> None:
        worker = self._worker
        self._record_revision(leader_state.store_revision)
        if worker.leader_session and worker.leader_session is not self:
            worker.leader_session.cancel_requests()
        worker.leader_session = self
        worker.retained_tasks.retain_jobs(leader_state.active_job_ids)
        worker.engine.retain_jobs(leader_state.active_job_ids)
        worker.tasks.segments.retain_jobs(leader_state.active_job_ids)
        worker.preparation.retain_jobs(leader_state.active_job_ids)
        worker.outputs.retain_jobs(leader_state.active_job_ids)

    async def _start_task(self, task: Task) -> None:
        if packed := task.packed_ranges:
            if (unpacked := self._unpack_ranges(task.dataset, packed)) is None:
                await self._send_message(TaskRequest(task.token, task.index))
                return
            task = replace(task, ranges=unpacked[0], borrowed_block_ids=unpacked[1])
        self._start_request((task.token, task.index), self._run_task(task))

    def _unpack_ranges(
        self, dataset: str, packed: PackedRanges
    ) -> tuple[tuple[RowRange, ...], tuple[str, ...]] | None:
        """Return the ranges and the borrowed ids, or None without the inventory of `packed`."""
        inventory = self._worker.inventories.get_inventory(dataset, packed.version)
        if inventory is None:
            return None
        if self._unpacker.inventory is not inventory:
            self._unpacker = RangeUnpacker(inventory)
        return self._unpacker.unpack_ranges(packed), self._unpacker.unpack_borrowed_ids(packed)

    def _start_request(self, key: object, coroutine: Coroutine[Any, Any, None]) -> None:
        if key in self._requests:  # a retransmission
            coroutine.close()
            return
        self._requests[key] = self._group.create_task(coroutine)
        self._requests[key].add_done_callback(lambda _: self._requests.pop(key))

    async def _run_task(self, task: Task) -> None:
        attachments = await self._downloader.load_attachments(task.request)
        reply = await self._worker.retained_tasks.run_task(task, self, self._attempt_task)
        del attachments
        if task.is_summable and isinstance(reply, Contribution):
            reply = SummableContribution(*astuple(reply))
        if isinstance(reply, Contribution) and reply.aggregate.sums.nbytes > _THREADED_REPLY_BYTES:
            content = await asyncio.to_thread(encode_message, reply)
        else:
            content = encode_message(reply)
        if isinstance(reply, Contribution):
            await self._uploader.send_reply(reply, len(content), lambda: content)
        else:
            await self._send_frame(content)

    async def _attempt_task(self, task: Task) -> Contribution | TaskFailure:
        try:
            return await self._worker.attempts.run_job_task(task, self._compute_reply)
        except Exception as error:
            logger.exception("task_failed", job_id=task.token.job_id)
            return TaskFailure(task.token, task.index, None, describe_error(error))

    async def _compute_reply(self, task: Task) -> Contribution | TaskFailure:
        worker = self._worker
        if isinstance(inspect_request(task.request), HashRequest):
            return await worker.samples.run_task(task, not worker.attempts.has_ended(task))
        worker.preparation.record_task(task)
        worker.outputs.record_task(task)
        return await worker.tasks.run_task(task)

    async def _run_scan(self, scan: Scan) -> None:
        reply = await self._worker.inventories.answer_scan(scan)
        await self._send_message(self._deltas.pack_reply(reply, scan.known_groups))
        if scan.is_commit:
            self._worker.samples.start_early_task(scan.dataset)

    async def _run_output_step(self, request: OutputRequest) -> None:
        await self._send_message(reply := await self._worker.outputs.submit_request(request))
        logger.info("output_step", job_id=request.job_id, step=request.step, outcome=reply.outcome)

    async def _list_directories(self, request: DirectoryRequest) -> None:
        reply = await self._worker.inventories.list_directories(request)
        await self._send_message(await self._worker.outputs.add_outputs(reply))

    async def _run_listing(self, request: ListingRequest) -> None:
        await self._send_message(await self._worker.shares.answer_listing(request))

    async def _follow_own_ranges(self) -> None:
        preparation = self._worker.preparation
        while self._worker.leader_session is not self:
            if preparation.own_ranges is self._reported_ranges:
                await preparation.own_ranges_replaced.wait()
            else:
                await self._report_own_ranges()

    async def _report_own_ranges(self) -> None:
        reported, self._reported_ranges = self._reported_ranges, self._worker.preparation.own_ranges
        for dataset, ranges in self._reported_ranges.items():
            if ranges is not (known := reported.get(dataset, [])):
                await self._send_message(OwnRanges.from_ranges(dataset, set(ranges), set(known)))

    async def _send_heartbeats(self) -> None:
        while True:
            await asyncio.sleep(self._sent_at + IDLE_HEARTBEAT_SECONDS - time.monotonic())
            if time.monotonic() - self._sent_at > IDLE_HEARTBEAT_SECONDS / 2:
                await self._send_heartbeat()

    async def _send_heartbeat(self, probed_at: float | None = None) -> None:
        tasks = self._worker.tasks
        progress = tasks.describe_progress() if self._requests else ()
        progress = self._worker.retained_tasks.translate_progress(progress)
        progress += tuple(self._uploader.waiting_tasks)
        await self._send_message(Heartbeat(progress, tasks.segments.is_resuming, probed_at))

    async def _send_message(self, message: WorkerMessage) -> None:
        await self._send_frame(encode_message(message))

    async def _send_frame(self, content: bytes) -> None:
        self._sent_at = time.monotonic()
        await self._socket.send_bytes(content)


def encode_message(message: WorkerMessage) -> bytes:
    """Encode `message`, or the reason why not if the coordinator would reject it on every try."""
    try:
        if isinstance(message, Contribution):
            message = replace(message, aggregate=compact_aggregate(message.aggregate))
        content = encode_value(message)
        if len(content) < MAXIMUM_MESSAGE_BYTES:
            if isinstance(message, Contribution | ScanReply):
                decode_worker_message(content)
            return content
    except Exception as error:
        logger.exception("reply_not_encoded")
        problem = f"Its reply is not valid: {describe_error(error)}."
        if isinstance(message, Contribution | TaskFailure):
            return encode_value(TaskFailure(message.token, message.index, None, problem))
        if isinstance(message, ScanReply):
            return encode_value(_replace_inventory(message, problem))
        raise
    problem = f"A worker's reply exceeds the limit of {MAXIMUM_MESSAGE_BYTES:,} bytes."
    match message:
        case Contribution():
            excess = DataError("limit_exceeded", "", f"{problem} Use fewer terms or levels.")
            message = replace(message, aggregate=Aggregate(errors=[excess]))
        case ScanReply():
            message = _replace_inventory(
                message, f"{problem} Compact the dataset into fewer files."
            )
        case ListingReply():
            failure = Failure("unsupported", f"{problem} Compact the table into fewer files.")
            message = replace(message, listing=None, failure=failure)
        case Registration():
            message = replace(message, cached_block_ids=())
    return encode_value(message)


def _replace_inventory(reply: ScanReply, problem: str) -> ScanReply:
    return replace(
        reply,
        version="",  # a version must name the same files on both ends
        inventory=Inventory(problems=(FileProblem(".", problem),)),
        delta=None,
        stated_version=None,
    )
