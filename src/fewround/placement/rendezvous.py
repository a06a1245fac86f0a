"""Which workers hold each object of a shared location: rendezvous hashing with bounded loads.

An object stays where it is, so only a lost worker's objects and a new worker's share are read
again. See journal/shared-storage.md.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass

import numpy as np
from xxhash import xxh3_64_intdigest

from fewround.uris import find_allowed_location

_LOAD_TOLERANCE = 1.02  # a worker takes objects in its own order up to this share of a batch
_NEW_WORKER_SHARE = 0.8  # a worker that joins with less of its share takes objects from others


@dataclass(frozen=True, slots=True)
class Candidate:
    name: str
    core_count: int
    allowed_locations: tuple[str, ...]
    zone: str | None = None


class Ranking:
    """Orders `workers` for a key. Each comes first with a probability proportional to its cores."""

    def __init__(self, workers: Iterable[Candidate]) -> None:
        self.workers = sorted(workers, key=lambda worker: worker.name)
        self._seeds = np.array(
            [xxh3_64_intdigest(x.name.encode()) for x in self.workers], np.uint64
        )
        self._weights = np.array([worker.core_count for worker in self.workers], np.float64)

    def compute_costs(self, key: str) -> np.ndarray:
        """Return an exponential variate for each worker, whose rate is its core count."""
        bits = self._seeds ^ np.uint64(xxh3_64_intdigest(key.encode()))
        for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):  # SplitMix64's finalizer
            bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(multiplier)
        costs: np.ndarray = -np.log(((bits >> np.uint64(11)) + 0.5) / 2**53) / self._weights
        return costs

    def rank_workers(self, key: str) -> list[Candidate]:
        return [self.workers[index] for index in np.argsort(self.compute_costs(key)).tolist()]


class Placement:
    """The holders of each object, by URI. Each step changes as few as it can."""

    def __init__(
        self,
        sizes: Mapping[str, int],
        holders: Mapping[str, Sequence[str]],
        workers: Iterable[Candidate],
        copy_count: int,
        other_loads: Mapping[str, int] | None = None,
    ) -> None:
        """`holders` may have other objects than `sizes`, and other workers than `workers`.

        `other_loads` has each worker's bytes of the objects that `sizes` omits.
        """
        self._sizes, self._ranking, self._copy_count = sizes, Ranking(workers), copy_count
        self._workers = {worker.name: worker for worker in self._ranking.workers}
        self._core_count = sum(worker.core_count for worker in self._ranking.workers)
        self.holders = {
            uri: [name for name in holders.get(uri, ()) if name in self._workers] for uri in sizes
        }
        self.loads = Counter(other_loads)  # in bytes
        for uri, names in self.holders.items():
            for name in names:
                self.loads[name] += sizes[uri]

    def remove_surplus_copies(self, is_loaded: Callable[[str, str], bool]) -> None:
        """Keep the copies that exist, and of those the ones on the least loaded workers."""
        for uri, names in self.holders.items():
            while len(names) > self._copy_count:
                name = max(names, key=lambda x: (not is_loaded(uri, x), self._get_load(x), x))
                self._remove_copy(uri, name)

    def add_missing_copies(self) -> None:
        """Spread the new copies evenly by themselves, since all workers read them at once."""
        missing = [uri for uri, names in self.holders.items() if len(names) < self._copy_count]
        missing.sort(key=lambda uri: (-self._sizes[uri], uri))
        total = sum(self._sizes[x] * (self._copy_count - len(self.holders[x])) for x in missing)
        limit, added = _LOAD_TOLERANCE * total / max(self._core_count, 1), Counter[str]()
        for uri in missing:
            size, ranked = self._sizes[uri], self._ranking.rank_workers(uri)
            while len(self.holders[uri]) < self._copy_count:
                if not (workers := self._select_workers(uri, ranked, self.holders[uri])):
                    break
                worker = next(
                    (x for x in workers if added[x.name] + size <= limit * x.core_count), None
                ) or min(
                    workers,
                    key=lambda x: ((added[x.name] + size) / x.core_count, self._get_load(x.name)),
                )
                added[worker.name] += size
                self._add_copy(uri, worker.name)

    def fill_workers(self, names: Set[str]) -> None:
        """Give each of the new workers `names` its share, from workers that have more."""
        share = self.loads.total() / max(self._core_count, 1)
        for index, worker in enumerate(self._ranking.workers):
            if worker.name not in names or self._get_load(worker.name) >= _NEW_WORKER_SHARE * share:
                continue
            costs = {uri: self._ranking.compute_costs(uri)[index] for uri in self.holders}
            for uri in sorted(costs, key=costs.__getitem__):
                size, holders = self._sizes[uri], self.holders[uri]
                if self._get_load(worker.name) >= share:
                    break
                if holders and worker.name not in holders:
                    donor = max(holders, key=self._get_load)
                    is_better = self._get_load(worker.name, size) < self._get_load(donor)
                    others = [name for name in holders if name != donor]
                    is_suitable = worker in self._select_workers(
                        uri, [worker, self._workers[donor]], others
                    )
                    if is_better and is_suitable and self._get_load(donor, -size // 2) >= share:
                        self._remove_copy(uri, donor)
                        self._add_copy(uri, worker.name)

    def list_substitutes(self, uri: str) -> list[str]:
        """Return in order the other workers that may read `uri`."""
        ranked = self._ranking.rank_workers(uri)
        allowed = (x for x in ranked if find_allowed_location(uri, x.allowed_locations))
        return [worker.name for worker in allowed if worker.name not in self.holders[uri]]

    def _select_workers(
        self, uri: str, workers: Sequence[Candidate], holders: Sequence[str]
    ) -> list[Candidate]:
        """Return those that may read `uri` and lack it, if possible only in further zones."""
        permissions = {worker.allowed_locations for worker in workers}
        permitted = {item for item in permissions if find_allowed_location(uri, item)}
        free = [x for x in workers if x.allowed_locations in permitted and x.name not in holders]
        zones = {self._workers[name].zone for name in holders} - {None}
        return [worker for worker in free if worker.zone not in zones] or free if zones else free

    def _get_load(self, name: str, added_bytes: int = 0) -> float:
        return (self.loads[name] + added_bytes) / self._workers[name].core_count

    def _add_copy(self, uri: str, name: str) -> None:
        self.holders[uri].append(name)
        self.loads[name] += self._sizes[uri]

    def _remove_copy(self, uri: str, name: str) -> None:
        self.holders[uri].remove(name)
        self.loads[name] -= self._sizes[uri]
