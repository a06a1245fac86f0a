"""A leader with a real store and no network, and the replies of its workers."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import AsyncMock, Mock

from fewround.coordinator.commits.transaction import RowComparison, commit_dataset
from fewround.coordinator.inventories.submission_check import CheckResult
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.leadership.standby import DatasetCaches
from fewround.errors import RefusalError
from fewround.protocol.api import CommitRequest, DatasetCreation, RefitSubmission
from fewround.protocol.datasets import Inventory
from fewround.protocol.messages import Registration, Scan, ScanReply
from tests.support.saved_fits import SAVED_FIT
from tests.support.stores import create_file, open_repository

REFIT = RefitSubmission(
    dataset="claims", fit=SAVED_FIT, commit=CommitRequest(), idempotency_key="monday"
)


class Connection:
    name = "worker"

    def __init__(self):
        self.scans = asyncio.Queue()

    def send_message(self, message):
        if isinstance(message, Scan):
            self.scans.put_nowait(message)
        return 0


async def commit_files(repository, *paths):
    inventories = {"worker": Inventory(tuple(map(create_file, paths)))}
    outcome = await commit_dataset(repository, "claims", CommitRequest(), inventories)
    assert outcome.status != "refused"


@asynccontextmanager
async def run_leader(store, checks_submissions=False):
    """Yield a leader with one worker and one committed file, and the worker's connection.

    With `checks_submissions`, a submission waits until the test has answered its scan.
    """
    async with open_repository(store) as repository, AsyncExitStack() as stack:
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
        await commit_files(repository, "a")
        connection = Connection()
        connections = {"worker": connection}
        caches = DatasetCaches(Path(stack.enter_context(TemporaryDirectory())), connections)
        leader = Leader("leader", repository, connections, 0.0, Mock(latest=None), caches)
        if not checks_submissions:
            leader.jobs._submissions._submission_check.check_dataset = AsyncMock(
                return_value=CheckResult()
            )
        task = asyncio.create_task(leader.run())
        leader.handle_message(connection, Registration(repository.store_revision, ()), 0)
        while not leader._is_confirmed:
            await asyncio.sleep(0.01)
        await leader.acknowledgements.update_quorum()  # or its write would race with the test's
        leader.driver.core.registry.advance_clock = lambda seconds: None  # the worker is never late
        try:
            yield leader, connection
        finally:
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task


def answer_scan(leader, connection, scan, *paths):
    inventory = Inventory(tuple(map(create_file, paths)))
    reply = ScanReply(scan.scan_id, "claims", scan.job_id, "v", inventory)
    leader.handle_message(connection, reply, 0)


def set_files(leader, **paths_by_worker):
    """Have each commit find these files, and each job's fit end in a refusal that is final."""
    inventories = {
        worker: Inventory(tuple(map(create_file, paths)))
        for worker, paths in paths_by_worker.items()
    }
    leader.driver.scan_dataset = AsyncMock(return_value=inventories)
    leader.hash_samples.compare_rows = AsyncMock(return_value=RowComparison([]))
    leader.jobs._execute_job = AsyncMock(side_effect=RefusalError("null_value", "x has nulls."))


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)
