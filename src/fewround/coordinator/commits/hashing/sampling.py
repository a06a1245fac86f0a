"""The requests for the hash samples of new and of kept blocks, and their searches."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import filterfalse, islice

import numpy as np
import xxhash
from msgspec.structs import replace

from fewround.coordinator.commits.hashing.exchanges import HashSampleSource, iterate_groups
from fewround.coordinator.commits.hashing.index_cache import SnapshotIndex
from fewround.coordinator.foreground import run_in_foreground
from fewround.datasets.partition_spellings import create_partition_filter
from fewround.datasets.repeats import (
    ComparedChange,
)
from fewround.hash_index.index import HashIndex
from fewround.hash_index.runs import Entries, HashRun, mark_members
from fewround.hash_index.search import KeptHashSearch
from fewround.hash_index.small_files import (
    compute_small_row_limit,
    list_search_hashes,
    list_undecided_hashes,
    list_unindexed_hashes,
    needs_second_search,
    plan_hash_search,
)
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.file_series import MINIMUM_SERIES_ROW_COUNT, compute_series_key
from fewround.protocol.hash_samples import (
    HASH_LIMIT,
    Hashes,
    HashSample,
)
from fewround.store.records import HeldBlock

_BATCH_SIZE = 2**11  # blocks that are decoded at once
_LARGE_DELIVERY_SHARE = 1 / 4  # of the snapshot's rows; see `HashRequest.snapshot_row_count`


class BlockHashSamples:
    """The samples of some blocks. Only those of one exchange are Python objects at a time."""

    def __init__(self, maximum_hash: int, search: KeptHashSearch | None = None) -> None:
        self._search = search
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
            while group := await run_in_foreground(next, groups, None):
                if samples := await source.collect_samples(request, group):
                    if indexing:
                        await asyncio.shield(indexing)
                    run = run_in_foreground if len(group) < _BATCH_SIZE else asyncio.to_thread
                    indexing = asyncio.create_task(run(self._add_samples, samples, group))
        finally:
            if indexing:
                await asyncio.shield(indexing)

    def _add_samples(self, samples: Mapping[str, HashSample], group: Sequence[HeldBlock]) -> None:
        index, sampled = self.index, [block for block in group if block.id in samples]
        samples = {block.id: samples[block.id] for block in sampled}
        if self._search:
            self._search.add_samples(samples.values())
        run = HashRun.from_samples(sampled, list(samples.values()), index.maximum_hash)
        if run.maximum_hash < index.maximum_hash:
            parts = index.iterate_partitions()
            self.unindexed += [part.select(part.hashes > run.maximum_hash) for part in parts]
        unindexed = list_unindexed_hashes(samples.values(), run.maximum_hash)
        self.unindexed.append(unindexed.shift_blocks(index.block_count))
        self.lowest_maximum = min(self.lowest_maximum, *(x.maximum_hash for x in samples.values()))
        self.mistyped |= {k: x.mistyped_columns for k, x in samples.items() if x.mistyped_columns}
        self.index = index.add_runs([run])


async def restore_samples(
    samples: BlockHashSamples,
    source: HashSampleSource,
    request: HashRequest,
    state: SnapshotIndex,
    dropped: Collection[str],
) -> None:
    """Sample the blocks of `state.missing_ids` that the commit does not remove."""

    def iterate_missing_blocks() -> Iterator[HeldBlock]:
        is_restored = mark_members(state.missing_ids, samples.index.get_column("id"))
        keys = map(bytes.decode, state.missing_ids[~is_restored])
        kept = filterfalse(dropped.__contains__, keys)
        while batch := list(islice(kept, _BATCH_SIZE)):
            yield from filter(None, state.blocks.entries.list_blocks(batch))

    if len(state.missing_ids) > samples.index.block_count:
        await samples.collect_samples(source, request, iterate_missing_blocks())


async def search_kept_blocks(
    source: HashSampleSource,
    template: HashRequest,
    change: ComparedChange,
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
            if not change.is_allowed(key):
                hashes[key].append(value)
        return hashes

    def is_searched(key: str, block: HeldBlock) -> bool:
        is_kept = block.row_count > 0 and key not in change.dropped
        return is_kept and (has_key or may_overlap(block.path))

    if not (hashes := await run_in_foreground(list_hashes)):
        return set()
    request = replace(template, search_hashes=tuple(sorted(set().union(*hashes.values()))))
    paths = (change.blocks[key].path for key in hashes)
    may_overlap = await run_in_foreground(create_partition_filter, paths)
    block_ids: defaultdict[int, set[str]] = defaultdict(set)  # by found hash

    def search_index() -> None:
        index, values = committed.index, np.array(request.search_hashes, np.uint64)
        entries = index.find_entries(values, index.block_count)
        order = np.argsort(entries.blocks)
        keys = index.get_ids(entries.blocks[order])
        for key, value in zip(keys, entries.hashes[order].tolist(), strict=True):
            if (block := change.base.get(key)) and is_searched(key, block):
                block_ids[value].add(key)

    if request.search_hashes[-1] <= committed.index.maximum_hash:
        await run_in_foreground(search_index)
    else:
        blocks = (x for key, x in change.base.entries.iterate_items() if is_searched(key, x))
        groups = iterate_groups(blocks, request.maximum_hash)
        while group := await run_in_foreground(next, groups, None):
            for block_id, sample in (await source.collect_samples(request, group)).items():
                for value in sample.found_hashes:
                    block_ids[value].add(block_id)
    return {
        (key, block_id)
        for key, values in hashes.items()
        for value in values
        for block_id in block_ids[value]
    }


async def collect_new_samples(
    source: HashSampleSource,
    template: HashRequest,
    change: ComparedChange,
    committed: HashIndex,
    search: KeptHashSearch | None,
) -> BlockHashSamples:
    """Return the samples of the new blocks, each of which is added to `search`.

    With a `search`, small blocks come first: their `lowest_hashes` are search hashes for all.
    """
    blocks, maximum_hash = change.blocks, template.maximum_hash
    row_limit = compute_small_row_limit(maximum_hash) if search else 0
    list_hashes = partial(list_search_hashes, maximum_hash=maximum_hash, row_limit=row_limit)
    holders, row_count, counts = set[str](), 0, Counter[bool]()  # by whether a block is small

    def iterate_blocks(*kinds: bool) -> Iterator[HeldBlock]:
        for _, block in blocks.entries.select_items(change.added):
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
            await samples.collect_samples(source, request, _order_series(iterate_blocks(is_small)))

    def create_request(search_hashes: Hashes) -> HashRequest:
        worker_count = min(counts.total(), len(holders))
        limit, sent_hashes = plan_hash_search(search_hashes, maximum_hash, row_count, worker_count)
        request = replace(template, maximum_hash=limit, search_hashes=sent_hashes)
        if not row_count or row_count < _LARGE_DELIVERY_SHARE * blocks.row_count:
            return request
        return replace(
            request, snapshot_row_count=blocks.row_count, worker_row_count=row_count // worker_count
        )

    search_hashes = await run_in_foreground(count_blocks)
    samples = BlockHashSamples(committed.maximum_hash, search)
    await collect_samples(create_request(search_hashes), is_small=True)
    new_hashes = list_hashes(samples.index)
    request = create_request(np.sort(np.r_[search_hashes, new_hashes]))
    if needs_second_search(samples.index, samples.lowest_maximum, counts[False] > 0):
        samples = BlockHashSamples(committed.maximum_hash, search)
        await collect_samples(request, is_small=True)
    await collect_samples(request, is_small=False)
    return samples


def _order_series(blocks: Iterable[HeldBlock]) -> Iterator[HeldBlock]:
    """Yield `blocks`, with those of each series together, so that one task decodes them.

    Like the order of ids, that of the series' hashes involves all workers in every slice.
    """
    series: defaultdict[int, list[HeldBlock]] = defaultdict(list)
    for block in blocks:
        if block.row_count >= MINIMUM_SERIES_ROW_COUNT and (key := compute_series_key(block.path)):
            series[xxhash.xxh3_64_intdigest(f"{key}{block.holders}".encode())].append(block)
        else:
            yield block
    for key_hash in sorted(series):
        yield from series.pop(key_hash)
