"""Numbers for workers and for sets of workers, so that arrays can hold them."""

from array import array
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

Numbers = NDArray[np.int32]
Members = tuple[str, ...]


class WorkerSets:
    """Number 0 stands for no worker, and for the empty set. A number never changes its meaning."""

    def __init__(self) -> None:
        self.names = [""]  # by worker number
        self.sets: list[Members] = [()]  # by set number
        self._worker_numbers = {"": 0}
        self._set_numbers: dict[Members, int] = {(): 0}
        self._members, self._offsets = array("i", [0]), array("q", [1, 1])  # the sets, as numbers

    def number_worker(self, name: str) -> int:
        if (number := self._worker_numbers.get(name)) is None:
            number = self._worker_numbers[name] = len(self.names)
            self.names.append(name)
        return number

    def number_set(self, members: Members) -> int:
        if (number := self._set_numbers.get(members)) is None:
            number = self._set_numbers[members] = len(self.sets)
            self.sets.append(members)
            self._members.extend(map(self.number_worker, members))
            self._offsets.append(len(self._members))
        return number

    def mark_workers(self, names: Iterable[str]) -> NDArray[np.bool_]:
        """Return, by worker number, whether `names` has the worker."""
        numbers = list(map(self.number_worker, names))
        is_marked = np.zeros(len(self.names), np.bool_)
        is_marked[numbers] = True
        return is_marked

    def expand_sets(self, set_numbers: Numbers) -> tuple[NDArray[np.intp], Numbers]:
        """Return each member of each set: its position in `set_numbers`, and its worker number."""
        offsets = np.frombuffer(self._offsets, np.int64)
        starts = offsets[set_numbers]
        sizes = offsets[set_numbers + 1] - starts
        positions = np.repeat(np.arange(len(sizes)), sizes)
        indices = (starts - (sizes.cumsum() - sizes))[positions] + np.arange(len(positions))
        return positions, np.frombuffer(self._members, np.int32)[indices]

    def get_last_members(self, set_numbers: Numbers) -> Numbers:
        """Return the number of each set's last worker, which is arbitrary for an empty set."""
        stops = np.frombuffer(self._offsets, np.int64)[set_numbers + 1]
        return np.frombuffer(self._members, np.int32)[stops - 1]

    def change_sets(
        self,
        set_numbers: Numbers,
        workers: Numbers | int,
        change: Callable[[Members, str], Members],
    ) -> Numbers:
        """Return the number of `change` of each set and worker. Equal pairs take one call."""
        pairs, inverse = np.unique(
            set_numbers.astype(np.int64) << 32 | workers, return_inverse=True
        )
        changed = [
            self.number_set(change(self.sets[pair >> 32], self.names[pair & 0xFFFFFFFF]))
            for pair in pairs.tolist()
        ]
        return np.array(changed, np.int32)[inverse]

    def retain_sets(self, set_numbers: Numbers) -> tuple["WorkerSets", Numbers]:
        """Return an object with these workers but only the given sets, and their new numbers."""
        retained, (used, inverse) = WorkerSets(), np.unique(set_numbers, return_inverse=True)
        retained.names, retained._worker_numbers = self.names, self._worker_numbers
        numbers = [retained.number_set(self.sets[number]) for number in used.tolist()]
        return retained, np.array(numbers, np.int32)[inverse]


def insert_member(members: Members, name: str) -> Members:
    """Return `members` with `name`, in sorted order."""
    return tuple(sorted({*members, name}))


def append_member(members: Members, name: str) -> Members:
    """Return `members` with `name` as the last one."""
    return *remove_member(members, name), name


def remove_member(members: Members, name: str) -> Members:
    return tuple(member for member in members if member != name)
