"""Chooses the hash samples that a commit needs, and completes the index of the committed ones.

The store has none of them. Every coordinator obtains them from the workers, which save theirs.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

import numpy as np
import structlog
import xxhash
from msgspec.structs import replace

from fewround.coordinator.datasets import RowComparison
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.hashing.exchanges import (
    DELAY_TIMEOUT_SECONDS,
    IDLE_PRIORITY,
    HashExchanges,
    HashingError,
    HashSampleSource,
    SavedHashSamples,
    iterate_groups,
)
from fewround.coordinator.hashing.index_cache import HashIndexCache, SnapshotIndex
from fewround.coordinator.queries import WorkerQueries
from fewround.datasets.difference import Difference
from fewround.datasets.globs import match_globs
from fewround.datasets.hash_index import Comparison, HashIndex, compute_maximum_hash
from fewround.datasets.hash_runs import Entries, HashRun, mark_members, merge_entries
from fewround.datasets.partition_spellings import create_partition_filter
from fewround.datasets.repeats import choose_row_identity, find_repeats, report_repeats
from fewround.datasets.schema_rule import SchemaChange
from fewround.datasets.small_files import (
    compute_small_row_limit,
    list_search_hashes,
    list_undecided_hashes,
    list_unindexed_hashes,
    needs_second_search,
    plan_hash_search,
)
from fewround.mapped_arrays import MappingCorruptionError, verify_on_exit
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.deliveries import RowIdentity
from fewround.protocol.hash_samples import (
    HASH_LIMIT,
    Hashes,
    HashSample,
    HashSettings,
    remove_rate_margin,
)
from fewround.protocol.schema import Schema
from fewround.store.records import DatasetRecord, HeldBlock

# The index is merged and saved after the job that follows a commit.
_IDLE_POLL_SECONDS = 0.5
_IDLE_POLL_COUNT = 6
_LARGE_DELIVERY_SHARE = 1 / 4  # of the snapshot's rows; see `HashRequest.snapshot_row_count`

logger = structlog.get_logger()

_T = TypeVar("_T")


def create_hash_settings(store_id: str, dataset: DatasetRecord, schema: Schema) -> HashSettings:
    """Derive the salt from `store_id`, which is random and never sent to a client."""
    salt = xxhash.xxh3_64_intdigest(f"{store_id}/{dataset.name}".encode()) % HASH_LIMIT
    column_types = {name: definition.type for name, definition in schema.items()}
    return HashSettings(salt, dataset.key_columns, column_types)


class _BlockHashSamples:
    """The samples of some blocks. Only those of one exchange are Python objects at a time."""

    def __init__(self, maximum_hash: int) -> None:
        self.index = HashIndex(maximum_hash)
        self.unindexed: list[Entries] = []  # see `list_unindexed_hashes`
        self.lowest_maximum = HASH_LIMIT  # of the samples
        self.mistyped: dict[str, tuple[str, ...]] = {}  # the columns, by block id

    async def collect_samples(
        self, source: HashSampleSource, request: HashRequest, blocks: Iterable[HeldBlock]
    ) -> None:
        groups = iterate_groups(blocks, request.maximum_hash)
        indexing: asyncio.Future[None] | None = None  # it overlaps the next exchange
        try:
            while group := await asyncio.to_thread(next, groups, None):
                if samples := await source.collect_samples(request, group):
                    if indexing:
                        await asyncio.shield(indexing)
                    indexing = asyncio.create_task(
                        asyncio.to_thread(self._add_samples, samples, group)
                    )
        finally:
            if indexing:
                await asyncio.shield(indexing)

    def _add_samples(self, samples: Mapping[str, HashSample], group: Sequence[HeldBlock]) -> None:
        index, sampled = self.index, [block for block in group if block.id in samples]
        samples = {block.id: samples[block.id] for block in sampled}
        run = HashRun.from_samples(sampled, list(samples.values()), index.maximum_hash)
        if run.maximum_hash < index.maximum_hash:
            parts = index.iterate_partitions()
            self.unindexed += [part.select(part.hashes > run.maximum_hash) for part in parts]
        unindexed = list_unindexed_hashes(samples.values(), run.maximum_hash)
        self.unindexed.append(unindexed.shift_blocks(index.block_count))
        self.lowest_maximum = min(self.lowest_maximum, *(x.maximum_hash for x in samples.values()))
        self.mistyped |= {k: x.mistyped_columns for k, x in samples.items() if x.mistyped_columns}
        self.index = index.add_runs([run])


class HashSampleCollector:
    """Calls for one dataset must not overlap, except that a commit ends `prepare_index`."""

    def __init__(self, cache: HashIndexCache, queries: WorkerQueries) -> None:
        self._cache = cache
        self._queries = queries
        self._idle_tasks: dict[str, asyncio.Task[object]] = {}  # by dataset

    async def compare_rows(
        self,
        driver: Driver,
        store_id: str,
        difference: Difference,
        change: SchemaChange,
        on_read: Callable[[], None] = lambda: None,
    ) -> RowComparison:
        """Check the new blocks for repeated rows. Only blocks without a saved sample are read.

        `on_read` is called as each exchange for new blocks starts.
        """
        settings = create_hash_settings(store_id, difference.dataset, change.schema)
        compare = partial(self._compare_with_index, driver, settings, difference, change, on_read)
        try:
            return await compare()
        except MappingCorruptionError as error:
            logger.warning("hash_index_corrupt", dataset=difference.dataset.name, error=str(error))
        await self._cache.discard_index(difference.dataset.name)
        return await compare()

    async def _compare_with_index(
        self,
        driver: Driver,
        settings: HashSettings,
        difference: Difference,
        change: SchemaChange,
        on_read: Callable[[], None],
    ) -> RowComparison:
        name, blocks = difference.dataset.name, difference.blocks
        if (idle_task := self._idle_tasks.get(name)) and idle_task.cancel():
            await asyncio.wait([idle_task])
        state = await self._cache.load_index(name, settings, difference.latest, blocks.row_count)
        request = _create_request(settings, state, blocks.row_count)
        # Without new blocks or types, the samples only prepare the index of a later commit.
        is_required = bool(difference.added) or bool(
            change.list_changed_types() and (difference.request.column_types or difference.dropped)
        )
        dataset = difference.dataset
        identity: RowIdentity | None = (
            "all_columns" if dataset.key_columns else dataset.row_identity
        )
        exchanges = HashExchanges(driver, name, DELAY_TIMEOUT_SECONDS if is_required else 0.0)
        try:
            restored = _BlockHashSamples(state.index.maximum_hash)
            for source in (SavedHashSamples(self._queries, name), exchanges):
                await _restore_samples(restored, source, request, state, difference.dropped)
            if obstacles := change.check_conversions(restored.mistyped):
                return RowComparison(obstacles)
            if restored.index.runs:
                state = await self._cache.add_samples(name, state, restored.index)
            if identity is None:
                identity = await asyncio.to_thread(_choose_by_kept_blocks, state, difference)
            exchanges.on_start = on_read
            searches = identity != "none"
            new = await _collect_new_samples(exchanges, request, difference, state.index, searches)
            pairs = set[tuple[str, str]]()
            if searches:
                pairs = await _search_kept_blocks(exchanges, request, difference, new.index, state)
        except HashingError as error:
            return RowComparison([error.create_obstacle()] if is_required else [])
        finally:
            self._start_idle_task(name, self._save_when_idle(driver, name))
        if obstacles := await asyncio.to_thread(change.check_conversions, new.mistyped):
            return RowComparison(obstacles)

        @verify_on_exit([*state.list_storages(), *(run.storage for run in new.index.runs)])
        def compare_samples() -> RowComparison:
            known = state.truncate(new.index.maximum_hash).index
            comparison = Comparison(
                known,
                known.find_blocks(difference.dropped),
                new.index,
                compute_small_row_limit(request.maximum_hash),
                merge_entries(new.unindexed),
            )
            partners, chosen = find_repeats(comparison, identity, pairs)
            obstacles = list(report_repeats(difference, partners, chosen))
            if dataset.key_columns or dataset.row_identity or obstacles:
                return RowComparison(obstacles, record_commit)
            return RowComparison(obstacles, record_commit, chosen)

        def record_commit() -> None:
            self._cache.record_commit(state, difference, new.index)
            self._start_idle_task(name, self._save_when_idle(driver, name))

        return await asyncio.to_thread(compare_samples)

    def prepare_index(
        self,
        dataset: str,
        settings: HashSettings,
        blocks: PackedBlocks[HeldBlock],
        driver: Driver | None,
    ) -> asyncio.Task[bool]:
        """Start to complete the index of `blocks`. The task returns whether it has succeeded.

        With a leader's `driver`, files without a saved sample are read, at the lowest priority.
        """

        async def complete_index() -> bool:
            state = await self._cache.load_index(dataset, settings, blocks, blocks.row_count)
            request = _create_request(settings, state, blocks.row_count)
            sources: list[HashSampleSource] = [SavedHashSamples(self._queries, dataset)]
            sources += [HashExchanges(driver, dataset, 0.0, IDLE_PRIORITY)] if driver else []
            for source in sources:
                restored = _BlockHashSamples(state.index.maximum_hash)
                try:
                    with suppress(HashingError, ApiError):
                        await _restore_samples(restored, source, request, state, ())
                finally:  # a commit that cancels this task continues from here
                    if (index := restored.index).runs:
                        # Mistyped blocks stay missing, so that a commit checks their types.
                        mistyped = index.find_blocks(list(restored.mistyped))
                        index = await asyncio.to_thread(index.remove_blocks, mistyped)
                        state = await self._cache.add_samples(dataset, state, index)
            await self._cache.save_index(dataset)
            return not len(state.missing_ids)

        return self._start_idle_task(dataset, complete_index())

    def _start_idle_task(self, dataset: str, work: Coroutine[None, None, _T]) -> asyncio.Task[_T]:
        if dataset in self._idle_tasks:
            self._idle_tasks[dataset].cancel()
        task = self._idle_tasks[dataset] = asyncio.create_task(work)
        return task

    async def _save_when_idle(self, driver: Driver, dataset: str) -> None:
        for _ in range(_IDLE_POLL_COUNT):
            await asyncio.sleep(_IDLE_POLL_SECONDS)
            if not driver.core.jobs:
                break
        await self._cache.save_index(dataset)


def _choose_by_kept_blocks(state: SnapshotIndex, difference: Difference) -> RowIdentity | None:
    """Return the row identity of a dataset whose earlier commits chose none, if it keeps rows."""
    with verify_on_exit(state.list_storages()):
        kept = state.index.remove_blocks(state.index.find_blocks(difference.dropped))
        return choose_row_identity(kept) if kept.runs else None


def _create_request(settings: HashSettings, state: SnapshotIndex, row_count: int) -> HashRequest:
    """Workers add the margin again, so new samples have the rate of the index."""
    maximum_hash = remove_rate_margin(state.index.maximum_hash)
    return HashRequest(settings, max(maximum_hash, compute_maximum_hash(row_count)))


async def _restore_samples(
    samples: _BlockHashSamples,
    source: HashSampleSource,
    request: HashRequest,
    state: SnapshotIndex,
    dropped: Collection[str],
) -> None:
    """Sample the blocks of `state.missing_ids` that the commit does not remove."""

    def iterate_missing_blocks() -> Iterator[HeldBlock]:
        is_restored = mark_members(state.missing_ids, samples.index.get_column("id"))
        keys = map(bytes.decode, state.missing_ids[~is_restored])
        yield from (state.blocks[key] for key in keys if key not in dropped)

    if len(state.missing_ids) > samples.index.block_count:
        await samples.collect_samples(source, request, iterate_missing_blocks())


async def _search_kept_blocks(
    exchanges: HashExchanges,
    template: HashRequest,
    difference: Difference,
    new: HashIndex,
    committed: SnapshotIndex,
) -> set[tuple[str, str]]:
    """Return each very small new block with the committed blocks that have its rows.

    This reads the key columns of the whole dataset, or without a key all columns of the partitions
    of those new blocks.
    """
    has_key = bool(template.settings.key_columns)
    if not (committed.index.runs and new.runs):
        return set()

    def list_hashes() -> dict[str, list[int]]:
        entries = list_undecided_hashes(new, committed.index)
        hashes = defaultdict(list)
        order = np.argsort(entries.blocks)
        keys = new.get_ids(entries.blocks[order])
        for key, value in zip(keys, entries.hashes[order].tolist(), strict=True):
            if not match_globs(difference.request.allow_repeats, [difference.blocks[key].path]):
                hashes[key].append(value)
        return hashes

    def is_searched(key: str, block: HeldBlock) -> bool:
        is_kept = block.row_count > 0 and key not in difference.dropped
        return is_kept and (has_key or may_overlap(block.path))

    if not (hashes := await asyncio.to_thread(list_hashes)):
        return set()
    request = replace(template, search_hashes=tuple(sorted(set().union(*hashes.values()))))
    paths = (difference.blocks[key].path for key in hashes)
    may_overlap = await asyncio.to_thread(create_partition_filter, paths)
    block_ids: defaultdict[int, set[str]] = defaultdict(set)  # by found hash

    def search_index() -> None:
        index, values = committed.index, np.array(request.search_hashes, np.uint64)
        entries = index.find_entries(values, index.block_count)
        order = np.argsort(entries.blocks)
        keys = index.get_ids(entries.blocks[order])
        for key, value in zip(keys, entries.hashes[order].tolist(), strict=True):
            if (block := difference.latest.get(key)) and is_searched(key, block):
                block_ids[value].add(key)

    if request.search_hashes[-1] <= committed.index.maximum_hash:
        await asyncio.to_thread(search_index)
    else:
        blocks = (x for key, x in difference.latest.entries.iterate_items() if is_searched(key, x))
        groups = iterate_groups(blocks, request.maximum_hash)
        while group := await asyncio.to_thread(next, groups, None):
            for block_id, sample in (await exchanges.collect_samples(request, group)).items():
                for value in sample.found_hashes:
                    block_ids[value].add(block_id)
    return {
        (key, block_id)
        for key, values in hashes.items()
        for value in values
        for block_id in block_ids[value]
    }


async def _collect_new_samples(
    exchanges: HashExchanges,
    template: HashRequest,
    difference: Difference,
    committed: HashIndex,
    searches: bool,
) -> _BlockHashSamples:
    """Return the samples of the new blocks.

    With `searches`, small blocks come first: their `lowest_hashes` are search hashes for all.
    """
    blocks, maximum_hash = difference.blocks, template.maximum_hash
    row_limit = compute_small_row_limit(maximum_hash) if searches else 0
    list_hashes = partial(list_search_hashes, maximum_hash=maximum_hash, row_limit=row_limit)
    holders, row_count, counts = set[str](), 0, Counter[bool]()  # by whether a block is small

    def iterate_blocks(*kinds: bool) -> Iterator[HeldBlock]:
        """Yield the new blocks in an order in which every slice involves all workers."""
        for _, block in blocks.entries.select_items(difference.added):
            if block.row_count and (block.row_count < row_limit) in kinds:
                yield block

    def count_blocks() -> Hashes:
        nonlocal row_count
        for block in iterate_blocks(True, False):
            counts[block.row_count < row_limit] += 1
            holders.update(block.holders)
            row_count += block.row_count
        return list_hashes(committed)

    async def collect_samples(request: HashRequest, is_small: bool) -> None:
        if counts[is_small]:
            await samples.collect_samples(exchanges, request, iterate_blocks(is_small))

    def create_request(search_hashes: Hashes) -> HashRequest:
        worker_count = min(counts.total(), len(holders))
        limit, sent_hashes = plan_hash_search(search_hashes, maximum_hash, row_count, worker_count)
        request = replace(template, maximum_hash=limit, search_hashes=sent_hashes)
        if not row_count or row_count < _LARGE_DELIVERY_SHARE * blocks.row_count:
            return request
        return replace(
            request, snapshot_row_count=blocks.row_count, worker_row_count=row_count // worker_count
        )

    search_hashes = await asyncio.to_thread(count_blocks)
    samples = _BlockHashSamples(committed.maximum_hash)
    await collect_samples(create_request(search_hashes), is_small=True)
    new_hashes = list_hashes(samples.index)
    request = create_request(np.sort(np.r_[search_hashes, new_hashes]))
    if needs_second_search(samples.index, samples.lowest_maximum, counts[False] > 0):
        samples = _BlockHashSamples(committed.maximum_hash)
        await collect_samples(request, is_small=True)
    await collect_samples(request, is_small=False)
    return samples
