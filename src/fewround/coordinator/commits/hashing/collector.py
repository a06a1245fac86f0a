"""Compares the rows of new blocks with all others, and completes the index of the committed ones.

The store has no hash samples. Every coordinator obtains them from the workers, which save theirs.
"""

import asyncio
from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import structlog
import xxhash
from msgspec.structs import replace

from fewround.coordinator.commits.hashing.exchanges import (
    DELAY_TIMEOUT_SECONDS,
    IDLE_PRIORITY,
    HashExchanges,
    HashingError,
    HashSampleSource,
    ReachableHashSamples,
    SavedHashSamples,
)
from fewround.coordinator.commits.hashing.index_cache import HashIndexCache, SnapshotIndex
from fewround.coordinator.commits.hashing.sampling import (
    BlockHashSamples,
    collect_new_samples,
    restore_samples,
    search_kept_blocks,
)
from fewround.coordinator.commits.transaction import RowComparison
from fewround.coordinator.connections.queries import WorkerQueries
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.foreground import run_in_foreground
from fewround.datasets.difference import Difference
from fewround.datasets.repeats import ComparedChange, report_repeats
from fewround.datasets.schema_rule import SchemaChange
from fewround.hash_index.index import Comparison, compute_maximum_hash
from fewround.hash_index.repeats import IdentityChoice, choose_row_identity, find_repeats
from fewround.hash_index.runs import merge_entries
from fewround.hash_index.search import KeptHashSearch
from fewround.hash_index.small_files import (
    compute_small_row_limit,
)
from fewround.mapped_arrays import MappingCorruptionError, verify_on_exit
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import Obstacle
from fewround.protocol.hash_samples import (
    HASH_LIMIT,
    HashSettings,
    remove_rate_margin,
)
from fewround.protocol.schema import Schema
from fewround.store.records import DatasetRecord, HeldBlock

# The index is merged and saved after the jobs that follow a commit.
_IDLE_POLL_SECONDS = 0.25
_IDLE_POLL_COUNT = 2
_MAXIMUM_POLL_COUNT = 120

logger = structlog.get_logger()

_T = TypeVar("_T")


def create_hash_settings(store_id: str, dataset: DatasetRecord, schema: Schema) -> HashSettings:
    """Derive the salt from `store_id`, which is random and never sent to a client."""
    salt = xxhash.xxh3_64_intdigest(f"{store_id}/{dataset.name}".encode()) % HASH_LIMIT
    column_types = {name: definition.type for name, definition in schema.items()}
    tables = () if dataset.key_columns else dataset.table_state.tables.values()
    ignored_columns = sorted({name for table in tables for name in table.log.dropped_columns})
    return HashSettings(salt, dataset.key_columns, column_types, tuple(ignored_columns))


@dataclass(frozen=True)
class _ComparisonOptions:
    """What a commit adds to a comparison of rows."""

    check_conversions: Callable[[Mapping[str, Sequence[str]]], list[Obstacle]] = lambda _: []
    check_merged_keys: Callable[[Sequence[str]], list[Obstacle]] = lambda _: []
    on_read: Callable[[], None] = lambda: None
    delay_timeout: float = 0.0  # for a holder of each block that must be read
    needs_kept_blocks: bool = True  # if not, those without a holder are omitted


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

        `on_read` is called as each exchange for new blocks starts. A kept block without a holder
        or a sample makes the result incomplete. It refuses the commit only if a type changes.
        """
        dataset, schema = difference.dataset, change.schema
        compared = ComparedChange(
            dataset,
            difference.latest,
            difference.blocks,
            difference.added,
            difference.dropped,
            difference.allowances,
        )
        saved = dataset.get_schema(dataset.latest_snapshot)
        checks_kept_types = bool(schema) and (
            saved is None or any(schema.get(name, x).type != x.type for name, x in saved.items())
        )
        options = _ComparisonOptions(
            change.check_conversions,
            change.check_merged_keys,
            on_read,
            DELAY_TIMEOUT_SECONDS,
            checks_kept_types,
        )
        settings = create_hash_settings(store_id, dataset, schema)
        try:
            return await self._compare_tables(driver, settings, compared, options)
        except HashingError as error:
            # Without new blocks or types, the samples only prepare the index of a later commit.
            is_required = difference.added or checks_kept_types
            return RowComparison([error.create_obstacle()] if is_required else [])

    async def complete_comparison(
        self, driver: Driver, settings: HashSettings, change: ComparedChange
    ) -> list[Obstacle]:
        """Return the repeats in a committed `change`, or raise `HashingError` without waiting."""
        options = _ComparisonOptions()
        comparison = await self._compare_tables(driver, settings, change, options)
        comparison.record_commit()
        return comparison.obstacles

    async def _compare_tables(
        self,
        driver: Driver,
        settings: HashSettings,
        change: ComparedChange,
        options: _ComparisonOptions,
    ) -> RowComparison:
        """The index omits each column that any table has dropped, which other tables may have.

        So rows repeat only if they also match in all columns of the table of one of their files.
        """
        comparison = await self._compare_blocks(driver, settings, change, options)
        repeats = (item for item in comparison.obstacles if item.code == "repeated_rows")
        workers = {worker for obstacle in repeats for worker in obstacle.workers}
        column_sets = {
            table.log.dropped_columns
            for table in change.dataset.table_state.tables.values()
            if settings.ignored_columns and workers.intersection(table.workers)
        }
        for names in () if settings.ignored_columns in column_sets else sorted(column_sets):
            narrowed = replace(settings, ignored_columns=names)
            comparison = await self._compare_blocks(driver, narrowed, change, options)
            if comparison.obstacles:
                break
        return comparison

    async def _compare_blocks(
        self,
        driver: Driver,
        settings: HashSettings,
        change: ComparedChange,
        options: _ComparisonOptions,
    ) -> RowComparison:
        compare = partial(self._compare_with_index, driver, settings, change, options)
        try:
            return await compare()
        except MappingCorruptionError as error:
            logger.warning("hash_index_corrupt", dataset=change.dataset.name, error=str(error))
        await self._cache.discard_index(change.dataset.name)
        return await compare()

    async def _compare_with_index(
        self,
        driver: Driver,
        settings: HashSettings,
        change: ComparedChange,
        options: _ComparisonOptions,
    ) -> RowComparison:
        dataset, name, row_count = change.dataset, change.dataset.name, change.blocks.row_count
        if (idle_task := self._idle_tasks.get(name)) and idle_task.cancel():
            await asyncio.wait([idle_task])
        state = await self._cache.load_index(name, settings, change.base, row_count)
        request = _create_request(settings, state, row_count)
        identity = "all_columns" if dataset.key_columns else dataset.row_identity
        is_default = not identity and dataset.require_deliveries
        if is_default:  # nobody watches such a commit, so its repeats must not choose the identity
            identity = "all_columns"
        exchanges = HashExchanges(driver, name, options.delay_timeout)
        reachable = ReachableHashSamples(HashExchanges(driver, name, 0.0))
        kept_source = exchanges if options.needs_kept_blocks else reachable
        try:
            restored = BlockHashSamples(state.index.maximum_hash)
            for source in (SavedHashSamples(self._queries, name), kept_source):
                await restore_samples(restored, source, request, state, change.dropped)
            if obstacles := options.check_conversions(restored.mistyped):
                return RowComparison(obstacles)
            if restored.index.runs:
                state = await self._cache.add_samples(name, state, restored.index)
            choice = None
            if not identity and (choice := await run_in_foreground(_choose_by_kept, state, change)):
                identity = choice.identity
            exchanges.on_start, searches = options.on_read, identity != "none"
            search = KeptHashSearch(state.index, change.dropped)
            exchanges.on_samples = search.add_samples if searches else None
            with search.session:
                new = await collect_new_samples(
                    exchanges, request, change, state.index, search if searches else None
                )
            exchanges.on_samples, pairs = None, set[tuple[str, str]]()
            if searches:
                pairs = await search_kept_blocks(kept_source, request, change, new.index, state)
        finally:
            self._start_idle_task(name, self._save_when_idle(driver, name))
        if obstacles := await run_in_foreground(options.check_conversions, new.mistyped):
            return RowComparison(obstacles)

        @search.session.verify_on_exit()
        @verify_on_exit([run.storage for run in new.index.runs])
        def compare_samples() -> RowComparison:
            known = state.truncate(new.index.maximum_hash).index
            comparison = Comparison(
                change.blocks,
                known,
                change.dropped,
                new.index,
                compute_small_row_limit(request.maximum_hash),
                merge_entries(new.unindexed),
                search.found_hashes,
            )
            chosen, checked = choice, identity
            if is_default and new.index.runs:
                chosen = IdentityChoice("all_columns", 0.0)
            if not identity and new.index.runs:
                chosen = choose_row_identity(new.index)
                checked = None if chosen.repeated_share else chosen.identity
            partners = find_repeats(comparison, checked, pairs)
            obstacles = list(report_repeats(change, comparison, partners))
            if obstacles and all(others == {key} for key, others in partners.items()):
                obstacles = options.check_merged_keys(list(partners)) or obstacles
            is_complete = not (reachable.error and new.index.runs)
            if obstacles or reachable.error or not chosen:
                return RowComparison(obstacles, record_commit, is_complete=is_complete)
            return RowComparison([], record_commit, chosen.identity, True, chosen.repeated_share)

        def record_commit() -> None:
            self._cache.record_commit(state, change, new.index)
            self._start_idle_task(name, self._save_when_idle(driver, name))

        with search.session:
            return await run_in_foreground(compare_samples)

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
                restored = BlockHashSamples(state.index.maximum_hash)
                try:
                    with suppress(HashingError, ApiError):
                        await restore_samples(restored, source, request, state, ())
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
        idle_count = 0  # of consecutive polls. A result's verdict and download follow its job
        for _ in range(_MAXIMUM_POLL_COUNT):
            await asyncio.sleep(_IDLE_POLL_SECONDS)
            if (idle_count := 0 if driver.core.jobs else idle_count + 1) == _IDLE_POLL_COUNT:
                break
        await self._cache.save_index(dataset)


def _choose_by_kept(state: SnapshotIndex, change: ComparedChange) -> IdentityChoice | None:
    """Return the row identity of a dataset whose earlier commits chose none, if it keeps rows."""
    with verify_on_exit(state.list_storages()):
        kept = state.index.remove_blocks(state.index.find_blocks(change.dropped))
        return choose_row_identity(kept) if kept.runs else None


def _create_request(settings: HashSettings, state: SnapshotIndex, row_count: int) -> HashRequest:
    """Workers add the margin again, so new samples have the rate of the index."""
    maximum_hash = remove_rate_margin(state.index.maximum_hash)
    return HashRequest(settings, max(maximum_hash, compute_maximum_hash(row_count)))
