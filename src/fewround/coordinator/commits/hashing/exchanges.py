"""The sources of hash samples: those that workers have saved, and the exchanges of a commit."""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from contextlib import suppress
from itertools import islice
from typing import Protocol

import xxhash
from msgspec.structs import replace

from fewround.coordinator.connections.queries import WorkerQueries
from fewround.coordinator.core.events import ExchangeRequested, JobOpened
from fewround.coordinator.core.exchange import ExchangeRun
from fewround.coordinator.core.job import JobRun
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import JobFailedError
from fewround.coordinator.foreground import run_in_foreground
from fewround.errors import RefusalError, abbreviate_names
from fewround.mapped_arrays import MappingCorruptionError
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.hash_samples import HASH_LIMIT, HashSample, merge_hash_samples
from fewround.protocol.messages import RowRange
from fewround.protocol.truncation import TruncatedList
from fewround.store.records import HeldBlock

DELAY_TIMEOUT_SECONDS = 60.0  # for rows whose holders answered the commit's scan, and then stopped
IDLE_PRIORITY = -(2**31)
_COMMIT_PRIORITY = 2**31  # above every job, since the commit's client holds the dataset's lock
_MAXIMUM_EXCHANGE_BLOCKS = 2**13  # the event loop assigns them in one step
_MAXIMUM_REPLY_HASHES = 2**21  # the expected count in one worker's reply
_HASHES_PER_BLOCK = 16  # the size of a sample's other fields
_ARRIVAL_POLL_SECONDS = 0.04


class HashingError(Exception):
    """`files` has the path, a holder and the problem of each file that has no sample."""

    def __init__(self, files: list[tuple[str, str, str]], unreachable_ids: Set[str]) -> None:
        super().__init__(files)
        self.files = files
        self.unreachable_ids = unreachable_ids  # the blocks that no holder could read

    def create_obstacle(self) -> Obstacle:
        examples = [
            f"{path} on {worker} ({cause.rstrip('.')})" for path, worker, cause in self.files
        ]
        paths = TruncatedList[str](str).add_items({path for path, _, _ in self.files})
        return Obstacle(
            "comparison_failed",
            "The rows of these files could not be hashed, so repeated rows cannot be ruled out: "
            f"{abbreviate_names(sorted(examples), 5)}. Correct the cause, and commit again.",
            tuple(paths.list_items()),
            tuple(sorted({worker for _, worker, _ in self.files})),
        )


class HashSampleSource(Protocol):
    async def collect_samples(
        self, request: HashRequest, blocks: Sequence[HeldBlock]
    ) -> dict[str, HashSample]:
        """Return samples by block id, for a group of `iterate_groups`."""


class SavedHashSamples:
    """Queries every holder of a block, since any of them may have hashed some of its rows."""

    def __init__(self, queries: WorkerQueries, dataset: str) -> None:
        self._queries = queries
        self._dataset = dataset
        self._silent_workers: set[str] = set()

    async def collect_samples(
        self, request: HashRequest, blocks: Sequence[HeldBlock]
    ) -> dict[str, HashSample]:
        ranges: defaultdict[str, list[RowRange]] = defaultdict(list)
        for block in blocks:
            for worker in block.holders:
                if worker not in self._silent_workers:
                    ranges[worker].append((block.id, 0, block.row_count))
        content = encode_value(replace(request, reads_files=False))
        replies = await self._queries.run_tasks(self._dataset, content, ranges)
        self._silent_workers |= ranges.keys() - replies.keys()
        parts = (part for reply in replies.values() for part in reply.aggregate.samples)
        return await asyncio.to_thread(_join_samples, blocks, parts)


class HashExchanges:
    """The core runs each exchange as a job. Every block gets a sample, or the call fails."""

    def __init__(
        self, driver: Driver, dataset: str, delay_timeout: float, priority: int = _COMMIT_PRIORITY
    ) -> None:
        self._driver = driver
        self._dataset = dataset
        self._delay_timeout = delay_timeout
        self._priority = priority
        self.on_start: Callable[[], None] = lambda: None  # called before each exchange
        # During an exchange, a thread calls it with some of the samples that have arrived.
        self.on_samples: Callable[[Sequence[HashSample]], None] | None = None

    async def collect_samples(
        self, request: HashRequest, blocks: Sequence[HeldBlock]
    ) -> dict[str, HashSample]:
        aggregate = await self._run_exchange(request, {block.id: block for block in blocks})
        samples = await run_in_foreground(_join_samples, blocks, aggregate.samples)
        if len(samples) < len(blocks):
            block = next(block for block in blocks if block.id not in samples)
            raise HashingError(
                [(block.path, ", ".join(block.holders), "a reply lacks its sample")], set()
            )
        return samples

    async def _run_exchange(self, request: HashRequest, blocks: dict[str, HeldBlock]) -> Aggregate:
        driver, job_id, content = self._driver, secrets.token_hex(8), encode_value(request)
        hashed = tuple(Block(block.id, block.path, block.row_count) for block in blocks.values())
        driver.open_job(
            JobOpened(
                job_id=job_id,
                snapshot=Snapshot(self._dataset, job_id, hashed),
                priority=self._priority,
                submitted_at=time.time(),
                delay_timeout=self._delay_timeout,
                is_commit=True,
            )
        )
        run = driver.core.jobs[job_id]
        reporter = asyncio.create_task(self._report_samples(run))
        try:
            await driver.wait_for_start(job_id)
            self.on_start()
            result = await driver.run_exchange(
                ExchangeRequested(
                    job_id=job_id,
                    request=content,
                    digest=xxhash.xxh3_64_hexdigest(content),
                    reply_shape=pack_result(request.create_result()).shape,
                    accepts_quorum=False,
                )
            )
        except (RefusalError, JobFailedError):
            assert run.exchange
            unreachable_ids = {rows[0] for rows in run.exchange.unreachable}
            causes = self._describe_unreachable_files(run.exchange, blocks)
            raise HashingError(causes, unreachable_ids) from None
        finally:
            driver.close_job(job_id)
            reporter.cancel()
        files = {
            (block.path, entry.worker, error.problem)
            for entry in result.contributions
            for error in entry.aggregate.errors
            for block in (
                [blocks[error.block_id]]
                if error.block_id in blocks
                else [blocks[block_id] for block_id, _, _ in entry.ranges]
            )
        }
        if files:
            raise HashingError(sorted(files), set())
        return merge_aggregates([entry.aggregate for entry in result.contributions])

    async def _report_samples(self, run: JobRun) -> None:
        """The first call of `on_samples` follows the tasks, whether or not a reply is there."""
        reported_count = None
        while on_samples := self.on_samples:
            await asyncio.sleep(_ARRIVAL_POLL_SECONDS)
            if run.exchange and len(accepted := run.exchange.accepted) != reported_count:
                entries = islice(accepted.values(), reported_count, None)
                samples = [sample for entry in entries for _, sample in entry.aggregate.samples]
                reported_count = len(accepted)
                with suppress(MappingCorruptionError):  # the search of all samples raises it again
                    await asyncio.to_thread(on_samples, samples)

    def _describe_unreachable_files(
        self, exchange: ExchangeRun, blocks: dict[str, HeldBlock]
    ) -> list[tuple[str, str, str]]:
        inventories = self._driver.core.get_locations(self._dataset).inventories
        problems = {
            (worker, problem.path): problem.message
            for worker, inventory in inventories.items()
            for problem in inventory.problems
        }
        return [
            (
                block.path,
                worker,
                problems.get((worker, block.path))
                or exchange.failure_messages.get(
                    worker, "it does not answer, or has lost the file"
                ),
            )
            for block in map(blocks.__getitem__, {rows[0] for rows in exchange.unreachable})
            for worker in block.holders or ["any worker"]
        ]


class ReachableHashSamples:
    """Omits the blocks that no holder can read now, and keeps the last such `error`."""

    def __init__(self, source: HashSampleSource) -> None:
        self._source = source
        self.error: HashingError | None = None

    async def collect_samples(
        self, request: HashRequest, blocks: Sequence[HeldBlock]
    ) -> dict[str, HashSample]:
        while blocks:
            try:
                return await self._source.collect_samples(request, blocks)
            except HashingError as error:
                if not error.unreachable_ids:
                    raise
                self.error = error
                blocks = [block for block in blocks if block.id not in error.unreachable_ids]
        return {}


def _join_samples(
    blocks: Sequence[HeldBlock], parts: Iterable[tuple[RowRange, HashSample]]
) -> dict[str, HashSample]:
    """Return the sample of each block that adjacent `parts` cover. Others may overlap them."""
    longest: dict[tuple[str, int], tuple[int, HashSample]] = {}  # by block id and first row
    for (block_id, start, stop), sample in parts:
        if stop > longest.get((block_id, start), (start,))[0]:
            longest[block_id, start] = stop, sample
    samples = {}
    for block in blocks:
        stop, chosen = 0, []
        while part := longest.get((block.id, stop)):
            stop = part[0]
            chosen.append(part[1])
        if stop == block.row_count:
            samples[block.id] = merge_hash_samples(chosen)
    return samples


def iterate_groups(blocks: Iterable[HeldBlock], maximum_hash: int) -> Iterator[Sequence[HeldBlock]]:
    remaining = iter(blocks)
    while batch := list(islice(remaining, _MAXIMUM_EXCHANGE_BLOCKS)):
        yield from group_blocks(batch, maximum_hash)


def group_blocks(blocks: Sequence[HeldBlock], maximum_hash: int) -> list[Sequence[HeldBlock]]:
    """Return the blocks of each exchange, so that a reply is bounded whichever holder sends it."""
    sizes = [block.row_count * maximum_hash / HASH_LIMIT + _HASHES_PER_BLOCK for block in blocks]
    if sum(sizes) <= _MAXIMUM_REPLY_HASHES:
        return [blocks] if blocks else []
    groups: list[tuple[list[HeldBlock], defaultdict[str, float]]] = []  # with each holder's size
    for block, size in zip(blocks, sizes, strict=True):
        for group in groups:
            if (
                max(map(group[1].__getitem__, block.holders), default=0) + size
                <= _MAXIMUM_REPLY_HASHES
            ):
                break
        else:
            groups.append(group := ([], defaultdict(float)))
        group[0].append(block)
        for worker in block.holders:
            group[1][worker] += size
    return [group_members for group_members, _ in groups]
