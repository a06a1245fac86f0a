"""The exchanges of a run's job over blocks that a later delivery has replaced or removed.

They are no rows of the job's snapshot, so each exchange is a job of its own in the core, and the
manifest does not list it.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Sequence, Set

from msgspec.structs import replace

from fewround.coordinator.core.block_index import pack_text_ids
from fewround.coordinator.core.events import ExchangeRequested, JobOpened, ResumeProgram
from fewround.coordinator.driver import Driver
from fewround.errors import Reason, RefusalError
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Exchange
from fewround.store.records import DatasetRecord


async def has_replaced_blocks(exchange: Exchange, snapshot: Snapshot) -> bool:
    if not (exchange.is_optional and exchange.block_ids):
        return False
    return not await asyncio.to_thread(all, map(snapshot.has_block, exchange.block_ids))


async def find_row_counts(
    driver: Driver, dataset: DatasetRecord, block_ids: Sequence[str]
) -> dict[str, int]:
    """Return those of the blocks that a worker has whole. It may have missed their commit."""
    locations = driver.core.get_locations(dataset.name)
    if not locations.inventories.keys() >= set(dataset.members):
        await driver.scan_dataset(dataset.name)
    index = locations.update_index()
    positions = index.find_ids(pack_text_ids(block_ids))
    row_counts = index.records["stop"][positions] * (index.holders[positions] != 0)
    return {key: x for key, x in zip(block_ids, row_counts.tolist(), strict=True) if x}


def describe_replaced_blocks(reason: Reason) -> Reason:
    """Return `reason` without the core's message, which names the internal extended snapshot."""
    message = (
        "To judge each delivery since the previous result alone, the limits need retained "
        "files that no answering worker has. Restart or retire the absent workers, and "
        "repeat the run if it has ended."
    )
    return replace(reason, message=message)


class ReplacedBlocks:
    def __init__(
        self, driver: Driver, members: Set[str], extend_snapshot: Callable[[], Awaitable[Snapshot]]
    ) -> None:
        """`extend_snapshot` returns the job's snapshot with the replaced blocks to read."""
        self.job_id: str | None = None  # in the core, during an exchange
        self._driver, self._members, self._extend_snapshot = driver, members, extend_snapshot
        self._snapshot: Snapshot | None = None

    async def run_exchange(
        self, job: JobOpened, request: ExchangeRequested
    ) -> ResumeProgram | None:
        """Return None if a block is gone. While a worker may still have it, `job` is delayed."""
        snapshot = self._snapshot = self._snapshot or await self._extend_snapshot()
        if self._lacks_block(snapshot, request.block_ids or frozenset()):
            return None
        self.job_id = job_id = secrets.token_hex(8)
        job = replace(job, job_id=job_id, snapshot=snapshot, committed_at=0.0, expected_share=0.0)
        self._driver.open_job(job)
        run = self._driver.core.jobs[job_id]
        try:
            await self._driver.wait_for_start(job_id)
            return await self._driver.run_exchange(replace(request, job_id=job_id))
        except RefusalError as error:
            if run.has_lost_blocks or error.reason.code == "unreadable_block":
                return None
            reason = describe_replaced_blocks(error.reason)
            raise RefusalError(reason.code, reason.message, reason.terms) from None
        finally:
            self._driver.close_job(job_id)
            self.job_id = None

    def _lacks_block(self, snapshot: Snapshot, block_ids: Set[str]) -> bool:
        """Workers load a shared dataset's blocks only for a job, so only that job can tell."""
        if not all(map(snapshot.has_block, block_ids)):
            return True
        locations = self._driver.core.get_locations(snapshot.dataset)
        inventories = locations.inventories
        if not inventories.keys() >= self._members or any(x.is_share for x in inventories.values()):
            return False
        return not all(locations.list_holders(list(block_ids)))
