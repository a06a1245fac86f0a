"""A snapshot's blocks in the order and the encoding of a full manifest.

A list is computed once for all jobs of its snapshot, in batches that hold the interpreter lock
for milliseconds.
"""

from dataclasses import dataclass
from itertools import repeat

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import zstandard
from numpy.typing import NDArray

from fewround.block_ids import Ids, SortedIds, pack_ids, unpack_ids
from fewround.coordinator.manifests.assignments import list_checkpoint_ids
from fewround.lru import LruCache
from fewround.protocol.datasets import Snapshot
from fewround.protocol.manifest_parts import BlockList
from fewround.protocol.results import ManifestBlock, encode_json

_BATCH_SIZE = 2**12
_CACHED_BYTES = 2**27  # a block takes about 60
_CACHED_ID_COUNT = 2**21


@dataclass(frozen=True, slots=True)
class ListedBlocks:
    digest: str
    content: bytes  # the JSON of the `BlockList`
    block_count: int
    ids: SortedIds  # of the blocks with rows
    indices: NDArray[np.int32]  # in the list, of each of `ids`

    def find_indices(self, block_ids: list[str]) -> list[int]:
        """Each of `block_ids` must be that of a block with rows."""
        indices: list[int] = self.indices[self.ids.find_ids(pack_ids(block_ids))[0]].tolist()
        return indices


class BlockLists:
    def __init__(self) -> None:
        self._lists = LruCache[str, ListedBlocks](
            _CACHED_BYTES, lambda item: len(item.content) + 28 * len(item.ids)
        )
        self._ids = LruCache[tuple[str, str], Ids](_CACHED_ID_COUNT, len)

    def find_blocks(self, snapshot: Snapshot) -> ListedBlocks | None:
        return self._lists.get_value(snapshot.digest)

    def load_blocks(self, snapshot: Snapshot) -> ListedBlocks:
        if (listed := self.find_blocks(snapshot)) is None:
            self._lists.put_value(snapshot.digest, listed := _list_blocks(snapshot))
        return listed

    def list_checkpoint_ids(self, snapshot: Snapshot) -> Ids:
        if listed := self.find_blocks(snapshot):
            return listed.ids.ids
        if (ids := self._ids.get_value((snapshot.dataset, snapshot.id))) is None:
            self._ids.put_value(
                (snapshot.dataset, snapshot.id), ids := list_checkpoint_ids(snapshot)
            )
        return ids


def _list_blocks(snapshot: Snapshot) -> ListedBlocks:
    columns = snapshot.table.entries.columns
    ids, has_rows = columns.ids.copy(), columns.row_counts > 0
    empty = np.flatnonzero(~has_rows)  # their identities are not their ids
    for start in range(0, len(empty), _BATCH_SIZE):
        batch = empty[start : start + _BATCH_SIZE]
        ids[batch] = pack_ids(block.id for _, block in columns.list_items(batch))
    id_array = pa.Array.from_buffers(pa.binary(ids.itemsize), len(ids), [None, pa.py_buffer(ids)])
    table = pa.table({"path": columns.paths, "id": id_array})
    order = pc.sort_indices(table, [("path", "ascending"), ("id", "ascending")]).to_numpy()
    chunks = []
    for start in range(0, len(order), _BATCH_SIZE):
        batch = order[start : start + _BATCH_SIZE].astype(np.intp)
        paths, row_counts = columns.list_paths(batch), columns.row_counts[batch].tolist()
        blocks = list(map(ManifestBlock, unpack_ids(ids[batch]), paths, row_counts, repeat(())))
        chunks.append(bytes(memoryview(zstandard.compress(encode_json(blocks), 1))))
    indices = np.empty(len(order), np.int32)
    indices[order] = np.arange(len(order))
    content = encode_json(BlockList(snapshot.digest, chunks))
    pa.default_memory_pool().release_unused()
    return ListedBlocks(
        snapshot.digest, content, len(order), SortedIds(ids[has_rows]), indices[has_rows]
    )
