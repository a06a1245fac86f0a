"""Chooses the hash samples that a commit needs, and keeps those of each latest snapshot in memory.

The store has none of them. A new leader obtains them again from the workers, which save theirs.
"""

import asyncio
from collections.abc import Callable, Set
from contextlib import suppress

import xxhash
from msgspec.structs import replace

from fewround.coordinator.core.machine import Core
from fewround.coordinator.datasets import RowComparison
from fewround.coordinator.driver import Driver
from fewround.coordinator.hash_exchanges import DELAY_TIMEOUT_SECONDS, HashExchanges, HashingError
from fewround.datasets.difference import Difference
from fewround.datasets.hash_index import EMPTY_INDEX, HashIndex, compute_maximum_hash
from fewround.datasets.obstacles import create_file_obstacle
from fewround.datasets.repeats import check_repeated_rows
from fewround.datasets.schema_rule import SchemaChange
from fewround.datasets.small_files import (
    add_found_hashes,
    list_search_hashes,
    list_small_ids,
    plan_hash_search,
)
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.commit import Obstacle
from fewround.protocol.hash_samples import HASH_LIMIT, HashSample, HashSettings, add_rate_margin

# At 40 billion rows a merge takes a second of CPU time, so it waits for the job after a commit.
_MERGE_POLL_SECONDS = 0.5
_MERGE_POLL_COUNT = 6


class _PendingIndex:
    """An index that a thread computes when it is needed, or else after the job that follows."""

    def __init__(
        self, settings: HashSettings, core: Core, compute_index: Callable[[], HashIndex]
    ) -> None:
        self.settings = settings
        self._core = core
        self._is_needed = asyncio.Event()
        self._task = asyncio.create_task(self._compute_later(compute_index))

    async def get_index(self) -> HashIndex:
        self._is_needed.set()
        return await asyncio.shield(self._task)

    async def _compute_later(self, compute_index: Callable[[], HashIndex]) -> HashIndex:
        for _ in range(_MERGE_POLL_COUNT):
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_needed.wait(), _MERGE_POLL_SECONDS)
            if self._is_needed.is_set() or not self._core.jobs:
                break
        return await asyncio.to_thread(compute_index)


def compute_salt(store_id: str, dataset: str) -> int:
    """Derive the salt from `store_id`, which is random and which no client sees."""
    return xxhash.xxh3_64_intdigest(f"{store_id}/{dataset}".encode()) % HASH_LIMIT


class HashSampleCollector:
    """Calls of `compare_rows` for one dataset must not overlap."""

    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._indexes: dict[str, _PendingIndex] = {}

    async def compare_rows(
        self, difference: Difference, change: SchemaChange, salt: int
    ) -> RowComparison:
        """Check the new blocks for repeated rows. Only blocks without a saved sample are read."""
        dataset, blocks = difference.dataset, difference.blocks
        column_types = {name: definition.type for name, definition in change.schema.items()}
        settings = HashSettings(salt, dataset.key_columns, column_types)
        maximum_hash = compute_maximum_hash(difference.row_count)
        index = EMPTY_INDEX
        if (known := self._indexes.get(dataset.name)) and known.settings.is_compatible(settings):
            index = await known.get_index()
        if index.maximum_hash < maximum_hash:
            index = EMPTY_INDEX
        # Without new blocks, the samples only prepare the index of a later commit.
        delay_timeout = DELAY_TIMEOUT_SECONDS if difference.added else 0.0
        exchanges = HashExchanges(self._driver, dataset.name, delay_timeout)
        template = HashRequest(settings, maximum_hash)
        try:
            samples = await _collect_missing_samples(exchanges, template, difference, index)
        except HashingError as error:
            obstacle = create_file_obstacle("comparison_failed", error.files)
            return RowComparison([obstacle] if difference.added else [])
        mistyped = {key: x.mistyped_columns for key, x in samples.items() if x.mistyped_columns}
        if obstacles := change.check_conversions(mistyped):
            return RowComparison(obstacles)
        new_samples = {key: samples.pop(key) for key in sorted(difference.added & samples.keys())}
        if samples:
            restored = await asyncio.to_thread(HashIndex.from_samples, samples, HASH_LIMIT - 1)
            kept_ids = index.digests.keys()
            pending = self._update_index(dataset.name, settings, index, restored, kept_ids)
            index = await pending.get_index()

        def compare_samples() -> tuple[HashIndex, list[Obstacle]]:
            new = HashIndex.from_samples(new_samples, index.maximum_hash)
            return new, list(check_repeated_rows(difference, index, new))

        new, obstacles = await asyncio.to_thread(compare_samples)

        def record_commit() -> None:
            if difference.added or difference.dropped:
                self._update_index(dataset.name, settings, index, new, blocks.keys())

        return RowComparison(obstacles, record_commit)

    def _update_index(
        self,
        dataset: str,
        settings: HashSettings,
        index: HashIndex,
        added: HashIndex,
        kept_ids: Set[str],
    ) -> _PendingIndex:
        def merge_indexes() -> HashIndex:
            merged = index.merge(added, kept_ids)
            _ = merged.statistics, merged.occupied_buckets  # cached for the next commit
            return merged

        self._indexes[dataset] = _PendingIndex(settings, self._driver.core, merge_indexes)
        return self._indexes[dataset]


async def _collect_missing_samples(
    exchanges: HashExchanges, template: HashRequest, difference: Difference, index: HashIndex
) -> dict[str, HashSample]:
    """Small blocks come first: their `lowest_hashes` are the new blocks' `search_hashes`."""
    blocks, new_ids = difference.blocks, difference.added
    small_ids = list_small_ids(blocks, template.maximum_hash)
    missing = [blocks[key] for key in sorted(blocks.keys() - index.digests.keys())]
    missing = [block for block in missing if block.row_count]
    samples: dict[str, HashSample] = {}
    # Any holder of a committed block may be the one that has saved its sample.
    replicated = [block for block in missing if block.id not in new_ids and len(block.holders) > 1]
    for holder_index in range(max((len(block.holders) for block in replicated), default=0)):
        request = replace(template, reads_files=False)
        samples |= await exchanges.collect_samples(request, replicated, holder_index)
        replicated = [block for block in replicated if block.id not in samples]
    first = [
        block
        for block in missing
        if block.id not in samples and (block.id in small_ids or block.id not in new_ids)
    ]
    samples |= await exchanges.collect_samples(template, first)
    search_hashes = list_search_hashes(
        [samples.get(key) or index.digests[key] for key in small_ids]
    )
    new = [block for block in missing if block.id in new_ids]
    maximum_hash, sent_hashes = plan_hash_search(
        search_hashes,
        template.maximum_hash,
        sum(block.row_count for block in new),
        min(len(new), len({worker for block in new for worker in block.holders})),
    )
    if not sent_hashes and maximum_hash == template.maximum_hash:
        new = [block for block in new if block.id not in samples]
    request = replace(template, maximum_hash=maximum_hash, search_hashes=sent_hashes)
    samples |= await exchanges.collect_samples(request, new)
    new_samples = {key: samples[key] for key in new_ids & samples.keys()}
    kept_hash = add_rate_margin(template.maximum_hash)
    return samples | add_found_hashes(new_samples, search_hashes, kept_hash)
