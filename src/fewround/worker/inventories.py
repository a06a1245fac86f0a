"""Answers requests for scans with versioned inventories."""

import asyncio
import itertools
import secrets
import time
from collections import defaultdict
from dataclasses import dataclass, field

import structlog

from fewround.blocks.inventory import Scanner
from fewround.blocks.reader import BlockReader
from fewround.protocol.datasets import FileProblem, Inventory
from fewround.protocol.messages import Scan, ScanReply

logger = structlog.get_logger()


@dataclass(slots=True)
class _DatasetState:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)  # keeps the order of the replies
    inventory: Inventory | None = None
    version: str = ""
    sequence: int = -1  # of the start of the scan that returned `inventory`


class InventoryService:
    """One scan answers every request that arrived before it began, so no backlog builds up."""

    def __init__(self, scanner: Scanner, reader: BlockReader) -> None:
        self._scanner = scanner
        self._reader = reader
        self._states: defaultdict[str, _DatasetState] = defaultdict(_DatasetState)
        self._sequence = itertools.count()

    async def answer_scan(self, scan: Scan) -> ScanReply:
        received_at, request_sequence = time.time(), next(self._sequence)
        state = self._states[scan.dataset]
        async with state.lock:
            if state.sequence < request_sequence:
                await self._refresh_state(scan.dataset, state)
        changed = None if state.version == scan.known_version else state.inventory
        return ScanReply(
            scan.scan_id, scan.dataset, scan.job_id, received_at, state.version, changed
        )

    async def _refresh_state(self, dataset: str, state: _DatasetState) -> None:
        sequence = next(self._sequence)
        try:
            inventory = await asyncio.to_thread(self._scanner.scan, dataset)
        except Exception as error:  # without a reply, the worker would count as silent
            logger.exception("scan_failed", dataset=dataset)
            message = f"The scan failed with {type(error).__name__}; see the worker's log."
            inventory = Inventory(problems=(FileProblem(".", message),))
        state.sequence = sequence
        if inventory is not state.inventory:
            state.inventory, state.version = inventory, secrets.token_hex(8)
            asyncio.get_running_loop().run_in_executor(None, self._reader.reserve_memory)
