"""Collects row samples from the workers, and keeps those of each latest snapshot in memory.

The store has none of them. A new leader obtains them again from the workers, which save theirs.
"""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass, field

import xxhash
from msgspec.structs import replace

from fewround.coordinator.core.balancing import assign_evenly
from fewround.coordinator.core.machine import Core
from fewround.coordinator.core.worker_registry import Liveness
from fewround.coordinator.datasets import RowComparison
from fewround.coordinator.errors import ApiError
from fewround.datasets.difference import Difference
from fewround.datasets.obstacles import create_file_obstacle
from fewround.datasets.probes import (
    add_sampled_probes,
    list_probes,
    list_small_ids,
    plan_probe_search,
)
from fewround.datasets.repeats import check_repeated_rows
from fewround.datasets.sample_index import EMPTY_INDEX, SampleIndex, compute_maximum_hash
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import RowRange
from fewround.protocol.messages import HashSampleReply, HashSampleRequest
from fewround.protocol.samples import (
    HASH_LIMIT,
    HashSettings,
    RowSample,
    add_rate_margin,
    merge_samples,
)
from fewround.store.records import HeldBlock

_POLL_SECONDS = 0.1
_RETRANSMISSION_POLL_COUNT = 20
_MAXIMUM_REPLY_HASHES = 2**21
# At 40 billion rows a merge takes a second of CPU time, so it waits for the job after a commit.
_MERGE_POLL_SECONDS = 0.5
_MERGE_POLL_COUNT = 6

Assignment = Mapping[str, list[RowRange]]  # by worker


@dataclass(slots=True)
class _Batch:
    """Requests that are awaited together."""

    pending: dict[int, tuple[str, HashSampleRequest]] = field(default_factory=dict)  # by request id
    results: list[tuple[str, RowRange, RowSample | str]] = field(default_factory=list)
    finished: asyncio.Event = field(default_factory=asyncio.Event)

    def finish_request(self, request_id: int, results: Iterable[RowSample | str]) -> None:
        worker, request = self.pending.pop(request_id)
        self.results += zip(itertools.repeat(worker), request.ranges, results, strict=False)
        if not self.pending:
            self.finished.set()


class _PendingIndex:
    """An index that a thread computes when it is needed, or else after the job that follows."""

    def __init__(
        self, settings: HashSettings, core: Core, compute_index: Callable[[], SampleIndex]
    ) -> None:
        self.settings = settings
        self._core = core
        self._is_needed = asyncio.Event()
        self._task = asyncio.create_task(self._compute_later(compute_index))

    async def get_index(self) -> SampleIndex:
        self._is_needed.set()
        return await asyncio.shield(self._task)

    async def _compute_later(self, compute_index: Callable[[], SampleIndex]) -> SampleIndex:
        for _ in range(_MERGE_POLL_COUNT):
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_needed.wait(), _MERGE_POLL_SECONDS)
            if self._is_needed.is_set() or not self._core.jobs:
                break
        return await asyncio.to_thread(compute_index)


def compute_salt(store_id: str, dataset: str) -> int:
    """The store's identity is random, and no client sees it."""
    return xxhash.xxh3_64_intdigest(f"{store_id}/{dataset}".encode()) % HASH_LIMIT


class SampleCollector:
    """Calls of `compare_rows` for one dataset must not overlap."""

    def __init__(
        self, core: Core, send_message: Callable[[str, HashSampleRequest], object]
    ) -> None:
        self.is_aborted = False
        self._core = core
        self._send_message = send_message
        self._request_ids = itertools.count()
        self._batches: list[_Batch] = []
        self._indexes: dict[str, _PendingIndex] = {}

    def record_reply(self, worker: str, reply: HashSampleReply) -> None:
        for batch in self._batches:
            addressee, request = batch.pending.get(reply.request_id, (None, None))
            if request and addressee == worker and len(reply.results) == len(request.ranges):
                batch.finish_request(reply.request_id, reply.results)

    async def compare_rows(self, difference: Difference, salt: int) -> RowComparison:
        """Check the new blocks for repeated rows. Only blocks without a saved sample are read."""
        dataset, blocks = difference.dataset, difference.blocks
        settings = HashSettings(salt, dataset.key_columns)
        maximum_hash = compute_maximum_hash(difference.row_count)
        index = EMPTY_INDEX
        if (known := self._indexes.get(dataset.name)) and known.settings == settings:
            index = await known.get_index()
        if index.maximum_hash < maximum_hash:
            index = EMPTY_INDEX
        template = HashSampleRequest(0, dataset.name, settings, maximum_hash, (), True)
        samples, failures = await self._collect_missing_samples(template, difference, index)
        if failures:
            files = [(blocks[key].path, worker, problem) for key, worker, problem in failures]
            obstacle = create_file_obstacle("comparison_failed", files)
            return RowComparison([obstacle] if difference.added else [])
        new_samples = {key: samples.pop(key) for key in sorted(difference.added & samples.keys())}
        if samples:
            restored = await asyncio.to_thread(SampleIndex.from_samples, samples, HASH_LIMIT - 1)
            kept_ids = index.digests.keys()
            index = await self._update_index(template, index, restored, kept_ids).get_index()

        def compare_samples() -> tuple[SampleIndex, list[Obstacle]]:
            new = SampleIndex.from_samples(new_samples, index.maximum_hash)
            return new, list(check_repeated_rows(difference, index, new))

        new, obstacles = await asyncio.to_thread(compare_samples)

        def record_commit() -> None:
            if difference.added or difference.dropped:
                self._update_index(template, index, new, blocks.keys())

        return RowComparison(obstacles, record_commit)

    def _update_index(
        self, request: HashSampleRequest, index: SampleIndex, added: SampleIndex, kept_ids: Set[str]
    ) -> _PendingIndex:
        def merge_indexes() -> SampleIndex:
            merged = index.merge(added, kept_ids)
            _ = merged.statistics, merged.occupied_buckets  # cached for the next commit
            return merged

        self._indexes[request.dataset] = _PendingIndex(request.settings, self._core, merge_indexes)
        return self._indexes[request.dataset]

    async def _collect_missing_samples(
        self, template: HashSampleRequest, difference: Difference, index: SampleIndex
    ) -> tuple[dict[str, RowSample], list[tuple[str, str, str]]]:
        """Small blocks come first, because the requests for new blocks need their probes."""
        blocks, new_ids = difference.blocks, difference.added
        small_ids = list_small_ids(blocks, template.maximum_hash)
        missing = [blocks[key] for key in sorted(blocks.keys() - index.digests.keys())]
        missing = [block for block in missing if block.row_count]
        first = [block for block in missing if block.id in small_ids or block.id not in new_ids]
        samples, failures = await self._collect_samples(template, first, new_ids)
        if failures:
            return samples, failures
        probes = list_probes([samples.get(key) or index.digests[key] for key in small_ids])
        new = [block for block in missing if block.id in new_ids]
        maximum_hash, sent_probes = plan_probe_search(
            probes,
            template.maximum_hash,
            sum(block.row_count for block in new),
            min(len(new), len({worker for block in new for worker in block.holders})),
        )
        if not sent_probes and maximum_hash == template.maximum_hash:
            new = [block for block in new if block.id not in samples]
        request = replace(template, maximum_hash=maximum_hash, probes=sent_probes)
        probed, failures = await self._collect_samples(request, new, new_ids)
        samples |= probed
        new_samples = {key: samples[key] for key in new_ids & samples.keys()}
        kept_hash = add_rate_margin(template.maximum_hash)
        return samples | add_sampled_probes(new_samples, probes, kept_hash), failures

    async def _collect_samples(
        self, template: HashSampleRequest, blocks: list[HeldBlock], new_ids: Set[str]
    ) -> tuple[dict[str, RowSample], list[tuple[str, str, str]]]:
        """Return the samples by block id, and the block, worker and problem of each failure."""
        locations = self._core.get_locations(template.dataset)
        holders = {
            rows: list(names)
            for rows, names in locations.find_holders((b.id, 0, b.row_count) for b in blocks)
        }
        parts: dict[RowRange, RowSample] = {}
        problems: dict[RowRange, tuple[str, str]] = {}
        # Any holder of a committed block may be the one that has saved its sample.
        assignment: dict[str, list[RowRange]] = {}
        for rows, names in holders.items():
            for name in names if rows[0] not in new_ids and len(names) > 1 else ():
                assignment.setdefault(name, []).append(rows)
        reads_files = False
        while assignment or not reads_files:
            for worker, rows, result in await self._request_all(template, assignment, reads_files):
                if isinstance(result, RowSample):
                    parts[rows] = result
                elif reads_files:
                    problems[rows] = worker, result
                    holders[rows].remove(worker)
            missing = {rows: names for rows, names in holders.items() if rows not in parts}
            assignment, reads_files = self._assign_ranges(missing), True
        failures = [
            (rows[0], *problems.get(rows, (", ".join(names), "no holder answers")))
            for rows, names in holders.items()
            if rows not in parts
        ]
        by_block: defaultdict[str, list[RowSample]] = defaultdict(list)
        for rows, sample in parts.items():
            by_block[rows[0]].append(sample)
        return {key: merge_samples(samples) for key, samples in by_block.items()}, failures

    def _assign_ranges(self, holders: Mapping[RowRange, list[str]]) -> dict[str, list[RowRange]]:
        """Give each range to one of its responsive holders."""
        responsive = {
            rows: sorted(filter(self._is_responsive, names)) for rows, names in holders.items()
        }
        return assign_evenly({rows: names for rows, names in responsive.items() if names})

    async def _request_all(
        self, template: HashSampleRequest, assignment: Assignment, reads_files: bool
    ) -> list[tuple[str, RowRange, RowSample | str]]:
        batch = _Batch()
        row_limit = _MAXIMUM_REPLY_HASHES * HASH_LIMIT // template.maximum_hash
        for worker, ranges in assignment.items():
            groups: defaultdict[int, list[RowRange]] = defaultdict(list)
            positions = itertools.accumulate(stop - start for _, start, stop in ranges)
            for rows, position in zip(ranges, positions, strict=True):
                groups[position // row_limit].append(rows)
            for group in groups.values():
                request_id = next(self._request_ids)
                request = replace(
                    template, request_id=request_id, ranges=tuple(group), reads_files=reads_files
                )
                batch.pending[request_id] = worker, request
        self._batches.append(batch)
        try:
            await self._wait_for_batch(batch)
        finally:
            self._batches = [other for other in self._batches if other is not batch]
        return batch.results

    async def _wait_for_batch(self, batch: _Batch) -> None:
        for poll_count in itertools.count():
            if self.is_aborted:
                raise ApiError("not_leader", "the term has ended")
            for request_id, (worker, request) in list(batch.pending.items()):
                if not self._is_responsive(worker):
                    batch.finish_request(request_id, itertools.repeat("the worker is silent"))
                elif poll_count % _RETRANSMISSION_POLL_COUNT == 0:
                    self._send_message(worker, request)
            if not batch.pending:
                return
            with suppress(TimeoutError):
                await asyncio.wait_for(batch.finished.wait(), _POLL_SECONDS)

    def _is_responsive(self, worker: str) -> bool:
        return self._core.registry.get_liveness(worker) in (Liveness.READY, Liveness.LATE)
