"""The exchanges of a commit. The core runs each as a job over the blocks that must be hashed."""

import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Sequence

import xxhash

from fewround.coordinator.core.events import ExchangeRequested, JobOpened
from fewround.coordinator.core.exchange import ExchangeRun
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import JobFailedError
from fewround.errors import RefusalError
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.hash_samples import HASH_LIMIT, HashSample, merge_hash_samples
from fewround.store.records import HeldBlock

DELAY_TIMEOUT_SECONDS = 60.0  # for rows whose holders answered the commit's scan, and then stopped
_PRIORITY = 2**31  # above every job, since the commit's client holds the dataset's lock
_MAXIMUM_REPLY_HASHES = 2**21  # expected, of one worker in one exchange
_HASHES_PER_BLOCK = 16  # the size of a sample's other fields


class HashingError(Exception):
    """`files` has the path, a holder and the problem of each file that has no sample."""

    def __init__(self, files: list[tuple[str, str, str]]) -> None:
        super().__init__(files)
        self.files = files


class HashExchanges:
    def __init__(self, driver: Driver, dataset: str, delay_timeout: float) -> None:
        self._driver = driver
        self._dataset = dataset
        self._delay_timeout = delay_timeout

    async def collect_samples(
        self, request: HashRequest, blocks: Sequence[HeldBlock], holder_index: int | None = None
    ) -> dict[str, HashSample]:
        """Return the samples by block id. Every block has one if `request` reads files."""
        samples: dict[str, HashSample] = {}
        for group in group_blocks(blocks, request.maximum_hash):
            blocks_by_id = {block.id: block for block in group}
            aggregate = await self._run_exchange(request, blocks_by_id, holder_index)
            parts: defaultdict[str, list[HashSample]] = defaultdict(list)
            row_counts: Counter[str] = Counter()
            for (block_id, start, stop), sample in aggregate.samples:
                parts[block_id].append(sample)
                row_counts[block_id] += stop - start
            for block in group:
                if row_counts[block.id] == block.row_count:
                    samples[block.id] = merge_hash_samples(parts[block.id])
                elif request.reads_files:
                    raise HashingError([(block.path, block.holders[0], "a reply lacks its sample")])
        return samples

    async def _run_exchange(
        self, request: HashRequest, blocks: dict[str, HeldBlock], holder_index: int | None
    ) -> Aggregate:
        driver, job_id, content = self._driver, secrets.token_hex(8), encode_value(request)
        hashed = tuple(Block(block.id, block.path, block.row_count) for block in blocks.values())
        driver.open_job(
            JobOpened(
                job_id=job_id,
                snapshot=Snapshot(self._dataset, job_id, hashed),
                committed_ids=None,
                priority=_PRIORITY,
                submitted_at=time.time(),
                delay_timeout=self._delay_timeout,
                is_commit=True,
                holder_index=holder_index,
            )
        )
        run = driver.core.jobs[job_id]
        try:
            await driver.wait_for_start(job_id)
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
            raise HashingError(self._describe_unreachable_files(run.exchange, blocks)) from None
        finally:
            driver.close_job(job_id)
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
            raise HashingError(sorted(files))
        return merge_aggregates([entry.aggregate for entry in result.contributions])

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
            for worker in block.holders
        ]


def group_blocks(blocks: Sequence[HeldBlock], maximum_hash: int) -> list[Sequence[HeldBlock]]:
    """Return the blocks of each exchange, so that a reply is bounded whichever holder sends it."""
    sizes = [block.row_count * maximum_hash / HASH_LIMIT + _HASHES_PER_BLOCK for block in blocks]
    if sum(sizes) <= _MAXIMUM_REPLY_HASHES:
        return [blocks] if blocks else []
    groups: list[tuple[list[HeldBlock], defaultdict[str, float]]] = []  # with each holder's size
    for block, size in zip(blocks, sizes, strict=True):
        for group in groups:
            if max(map(group[1].__getitem__, block.holders)) + size <= _MAXIMUM_REPLY_HASHES:
                break
        else:
            groups.append(group := ([], defaultdict(float)))
        group[0].append(block)
        for worker in block.holders:
            group[1][worker] += size
    return [group_members for group_members, _ in groups]
