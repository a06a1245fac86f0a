"""Answers requests for scans with versioned inventories."""

import asyncio
import itertools
import secrets
import time
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial

import structlog
from msgspec.structs import replace

from fewround.blocks.scanning.scanner import Scanner
from fewround.protocol.datasets import FileProblem, Inventory, TableFiles
from fewround.protocol.messages import DirectoryReply, DirectoryRequest, Scan, ScanReply
from fewround.worker.unscanned_files import describe_data_directory

# Checks are counted instead of seconds, so that a paused process does not report a stall.
PROGRESS_CHECK_SECONDS = 1.0
STALL_CHECK_COUNT = 30
_STALL_REASON = (
    f"The scan has made no progress for {STALL_CHECK_COUNT * PROGRESS_CHECK_SECONDS:g} "
    "seconds, so the worker's files are unknown. Check its volume for a hung mount."
)

logger = structlog.get_logger()


@dataclass(slots=True)
class _ScanState:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)  # keeps the order of the replies
    inventory: Inventory | None = None
    version: str = ""
    seconds: float = 0.0  # see `ScanReply`
    sequence: int = -1  # the value of `_sequence` when the scan of `inventory` began
    scan: asyncio.Task[None] | None = None  # shared by requests, so a stall blocks one thread
    step_count: int = 0  # `Scanner.get_step_count` at the last check
    idle_check_count: int = 0


class InventoryService:
    """One scan answers every request that arrived before it began, so no backlog builds up."""

    def __init__(self, scanner: Scanner) -> None:
        self._scanner = scanner
        self._states: defaultdict[str, _ScanState] = defaultdict(_ScanState)
        self._sequence = itertools.count()

    async def answer_scan(self, scan: Scan) -> ScanReply:
        request_sequence = next(self._sequence)
        state = self._states[scan.dataset]
        if scan.table_mappings:
            self._scanner.set_table_mappings(scan.dataset, scan.table_mappings)
        async with state.lock:
            while state.sequence < request_sequence:
                if state.scan is None or state.scan.done():
                    refresh = self._refresh_state(scan.dataset, state, next(self._sequence))
                    state.scan = asyncio.create_task(refresh)
                    state.idle_check_count = 0
                if state.idle_check_count >= STALL_CHECK_COUNT:
                    self._count_idle_checks(scan.dataset, state)
                if state.idle_check_count >= STALL_CHECK_COUNT:
                    self._report_stall(scan.dataset, state)
                    break
                await asyncio.wait([state.scan], timeout=PROGRESS_CHECK_SECONDS)
                self._count_idle_checks(scan.dataset, state)
        changed = None if state.version == scan.known_version else state.inventory
        fields = scan.scan_id, scan.dataset, scan.job_id, state.version, changed
        reply = ScanReply(*fields, seconds=state.seconds)
        if scan.table_version is None:
            return reply
        return replace(reply, stated_version=await self._list_version_files(scan, state))

    async def list_directories(self, request: DirectoryRequest) -> DirectoryReply:
        return await asyncio.to_thread(describe_data_directory, self._scanner, request)

    def get_inventory(self, dataset: str, version: str) -> Inventory | None:
        """Return None unless `version` is the latest."""
        state = self._states[dataset]
        return state.inventory if state.version == version else None

    async def _list_version_files(self, scan: Scan, state: _ScanState) -> TableFiles:
        assert scan.table_version is not None
        reason = state.inventory.stall_reason if state.inventory else ""
        if not reason:
            list_files = partial(self._scanner.list_version_files, scan.dataset, scan.table_version)
            files = asyncio.create_task(asyncio.to_thread(list_files))
            state.idle_check_count = 0
            while state.idle_check_count < STALL_CHECK_COUNT:
                if (await asyncio.wait([files], timeout=PROGRESS_CHECK_SECONDS))[0]:
                    return files.result()
                self._count_idle_checks(scan.dataset, state)
        return TableFiles(None, problems=(FileProblem(".", reason or _STALL_REASON),))

    def _count_idle_checks(self, dataset: str, state: _ScanState) -> None:
        step_count = self._scanner.get_step_count(dataset)
        state.idle_check_count = state.idle_check_count + 1 if step_count == state.step_count else 0
        state.step_count = step_count

    def _report_stall(self, dataset: str, state: _ScanState) -> None:
        if state.inventory and state.inventory.stall_reason:
            return
        logger.error("scan_stalled", dataset=dataset)
        state.inventory, state.version = Inventory(stall_reason=_STALL_REASON), secrets.token_hex(8)

    async def _refresh_state(self, dataset: str, state: _ScanState, sequence: int) -> None:
        start_time = time.monotonic()
        try:
            inventory = await asyncio.to_thread(self._scanner.scan_dataset, dataset)
        except Exception as error:  # without a reply, the worker would count as silent
            logger.exception("scan_failed", dataset=dataset)
            message = f"The scan failed with {type(error).__name__}; see the worker's log."
            inventory = Inventory(problems=(FileProblem(".", message),))
        state.sequence = sequence
        if inventory is not state.inventory:
            state.inventory, state.version = inventory, secrets.token_hex(8)
            state.seconds = time.monotonic() - start_time
