"""A snapshot's blocks in the order and the encoding of a full manifest.

Listing 40,000 blocks takes longer than a fit's exchanges, so the latest lists are kept, and a
night's list is derived from the one before.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fewround.block_ids import Ids, pack_ids
from fewround.coordinator.manifests.assignments import list_checkpoint_ids
from fewround.lru import LruCache
from fewround.protocol.block_table import Block, get_sort_key, sort_blocks
from fewround.protocol.datasets import Snapshot
from fewround.protocol.results import ManifestBlock, encode_json

_BATCH_SIZE = 2**14
CACHED_BLOCK_COUNT = 2**17  # each takes about 300 bytes
_CACHED_ID_COUNT = 2**19
_MAXIMUM_CHANGED_SHARE = 0.25
_NO_WORKERS = b',"workers":[]}'  # no JSON string can contain it

_Item = TypeVar("_Item")


@dataclass(frozen=True, slots=True)
class BlockBatch:
    sort_keys: list[str]
    prefixes: list[bytes]  # a comma, and each block's JSON object up to its workers
    ids: Ids
    has_rows: NDArray[np.bool_]

    def encode_blocks(self, suffixes: Iterable[bytes]) -> bytes:
        """Return the items of a JSON array. `suffixes` are results of `encode_workers`."""
        return b"".join(chain.from_iterable(zip(self.prefixes, suffixes, strict=True)))[1:]


class BlockLists:
    def __init__(self) -> None:
        self._lists = LruCache[str, tuple[Snapshot, BlockBatch]](
            CACHED_BLOCK_COUNT, lambda item: len(item[1].ids)
        )
        self._ids = LruCache[tuple[str, str], Ids](_CACHED_ID_COUNT, len)

    def iterate_batches(self, snapshot: Snapshot) -> Iterator[BlockBatch]:
        if snapshot.block_count > CACHED_BLOCK_COUNT:
            blocks = sort_blocks(snapshot.table.iterate_blocks())
            while batch := list(islice(blocks, _BATCH_SIZE)):
                yield _create_batch(batch)
            return
        yield self.load_batch(snapshot)

    def load_batch(self, snapshot: Snapshot) -> BlockBatch:
        """Return all blocks of `snapshot`, which has at most `CACHED_BLOCK_COUNT`."""
        known = self._lists.get_value(snapshot.dataset)
        if known is None or (whole := _update_batch(*known, snapshot)) is None:
            whole = _create_batch(list(sort_blocks(snapshot.table.iterate_blocks())))
        self._lists.put_value(snapshot.dataset, (snapshot, whole))
        return whole

    def list_checkpoint_ids(self, snapshot: Snapshot) -> Ids:
        if (ids := self._ids.get_value((snapshot.dataset, snapshot.id))) is None:
            self._ids.put_value(
                (snapshot.dataset, snapshot.id), ids := list_checkpoint_ids(snapshot)
            )
        return ids


def encode_workers(workers: Sequence[str]) -> bytes:
    return b',"workers":%b}' % encode_json(workers)


def _create_batch(blocks: Sequence[Block]) -> BlockBatch:
    content = encode_json([ManifestBlock(x.id, x.path, x.row_count, ()) for x in blocks])
    return BlockBatch(
        list(map(get_sort_key, blocks)),
        (b"," + content[1:]).split(_NO_WORKERS)[:-1],
        pack_ids(block.id for block in blocks),
        np.array([block.row_count for block in blocks]) > 0,
    )


def _update_batch(previous: Snapshot, batch: BlockBatch, snapshot: Snapshot) -> BlockBatch | None:
    """Return the batch of `snapshot`, or None if it differs too much from `previous`."""
    removed, added = ([], []) if snapshot is previous else snapshot.compare_blocks(previous)
    if not removed and not added:
        return batch
    if len(removed) + len(added) > _MAXIMUM_CHANGED_SHARE * len(batch.ids):
        return None
    new = _create_batch(sorted(added, key=get_sort_key))
    keys = batch.sort_keys
    order = np.insert(
        np.arange(len(keys)),
        np.array([bisect_left(keys, key) for key in new.sort_keys], np.intp),
        np.arange(len(added)) + len(keys),
    )
    order = order[~np.isin(order, [bisect_left(keys, get_sort_key(x)) for x in removed])]
    indices = order.tolist()

    def select_items(items: list[_Item]) -> list[_Item]:
        return list(map(items.__getitem__, indices))

    return BlockBatch(
        select_items(keys + new.sort_keys),
        select_items(batch.prefixes + new.prefixes),
        np.concatenate([batch.ids, new.ids])[order],
        np.concatenate([batch.has_rows, new.has_rows])[order],
    )
