"""The search of the committed index for new hashes, while other samples have yet to arrive."""

import threading
from collections.abc import Collection, Iterable

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.hash_index.index import MAXIMUM_COPIES, HashIndex
from fewround.hash_index.runs import group_hashes
from fewround.mapped_arrays import ReadSession
from fewround.protocol.hash_samples import Hashes, HashSample

_MAXIMUM_BATCH_SIZE = 2**20  # hashes that are searched at once


class KeptHashSearch:
    """Finds the new hashes that a block of `committed` outside `dropped` has. Thread-safe."""

    def __init__(self, committed: HashIndex, dropped: Collection[str]) -> None:
        self.session = ReadSession([run.storage for run in committed.runs])
        self._committed, self._dropped = committed, dropped
        self._is_kept: NDArray[np.bool_] | None = None  # by block
        self._searched_digests: set[int] = set()  # of each sample's `packed_hashes`
        self._found = [np.zeros(0, np.uint64)]
        self._lock = threading.Lock()

    @property
    def found_hashes(self) -> Hashes:
        return np.concatenate(self._found)

    def add_samples(self, samples: Iterable[HashSample]) -> None:
        """Search the `samples` that no earlier call had. The first call also verifies the index."""
        if not (committed := self._committed).runs:
            return
        maximum_hash = committed.maximum_hash
        with self._lock, self.session.verify_on_exit():
            if self._is_kept is None:
                is_kept = np.ones(committed.block_count, np.bool_)
                is_kept[committed.find_blocks(self._dropped)] = False
                self._is_kept = is_kept
            contents = {
                xxhash.xxh3_128_intdigest(x.packed_hashes): x.packed_hashes for x in samples
            }
            digests = contents.keys() - self._searched_digests
            hashes = np.frombuffer(b"".join(map(contents.__getitem__, digests)), "<u8")
            hashes = group_hashes(hashes[hashes <= maximum_hash], maximum_hash)
            for start in range(0, len(hashes), _MAXIMUM_BATCH_SIZE):
                batch = hashes[start : start + _MAXIMUM_BATCH_SIZE]
                for entries in committed.iterate_entries(batch, MAXIMUM_COPIES):
                    self._found.append(entries.hashes[self._is_kept[entries.blocks]])
            self._searched_digests |= digests
