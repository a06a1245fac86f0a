"""An immutable set of millions of records of one size, which are found by their first 8 bytes."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

KEY_BYTES = 8
_MERGE_RATIO = 16  # a run is merged into the one before, unless that is this much larger


class _Run(NamedTuple):
    keys: memoryview  # ascending; `bisect` reads a view faster than an array
    values: NDArray[np.void]

    def locate_key(self, key: bytes) -> range:
        keys, number = self.keys, int.from_bytes(key)
        start = stop = bisect_left(keys, number)
        while stop < len(keys) and keys[stop] == number:
            stop += 1
        return range(start, stop)


class KeyIndex:
    """The records are in a few sorted runs, so a small addition seldom copies the large one."""

    def __init__(self, value_bytes: int, runs: Iterable[_Run] = ()) -> None:
        self._value_bytes = value_bytes
        self._runs = tuple(runs)

    def __len__(self) -> int:
        return sum(len(run.keys) for run in self._runs)

    def __iter__(self) -> Iterator[bytes]:
        for run in self._runs:
            for key, value in zip(run.keys, run.values, strict=True):
                yield key.to_bytes(KEY_BYTES) + value.tobytes()

    def find_values(self, key: bytes) -> list[bytes]:
        """Return the rest of each record that starts with `key`."""
        return [run.values[index].tobytes() for run in self._runs for index in run.locate_key(key)]

    def find_repeated_keys(self, records: bytes | bytearray) -> list[bytes]:
        """Return the keys of the concatenated `records` that occur more than once in this index."""
        keys = np.sort(self._parse_records(records)[0])
        counts = np.zeros(len(keys), np.int64)
        for run in self._runs:
            counts += np.searchsorted(run.keys, keys, "right")
            counts -= np.searchsorted(run.keys, keys)
        return [key.to_bytes(KEY_BYTES) for key in np.unique(keys[counts > 1]).tolist()]

    def add_records(self, records: bytes | bytearray) -> "KeyIndex":
        """Return the index with the concatenated `records`, none of which it may have."""
        if not records:
            return self
        keys, values = self._parse_records(records)
        order, runs = np.argsort(keys), list(self._runs)
        keys, values = keys[order], values[order]
        while runs and len(runs[-1].keys) < _MERGE_RATIO * len(keys):
            run = runs.pop()
            indices = np.searchsorted(run.keys, keys)
            keys, values = (
                np.insert(run.keys, indices, keys),
                np.insert(run.values, indices, values),
            )
        return KeyIndex(self._value_bytes, [*runs, _Run(keys.data, values)])

    def remove_records(self, records: bytes | bytearray) -> "KeyIndex":
        """Return the index without the concatenated `records`. It copies the runs that have any."""
        runs, size = [], KEY_BYTES + self._value_bytes
        for run in self._runs:
            matches = (
                index
                for start in range(0, len(records), size)
                for index in run.locate_key(bytes(records[start : start + KEY_BYTES]))
                if run.values[index].tobytes() == records[start + KEY_BYTES : start + size]
            )
            indices = np.fromiter(matches, np.int64)
            runs.append(
                _Run(np.delete(run.keys, indices).data, np.delete(run.values, indices))
                if len(indices)
                else run
            )
        return KeyIndex(self._value_bytes, runs)

    def _parse_records(
        self, records: bytes | bytearray
    ) -> tuple[NDArray[np.uint64], NDArray[np.void]]:
        array = np.frombuffer(records, [("key", ">u8"), ("value", f"V{self._value_bytes}")])
        return array["key"].astype(np.uint64), array["value"]
