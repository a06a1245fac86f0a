"""Which workers are connected, whether they respond, and how fast they compute."""

import math
import statistics
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto

from fewround.lru import LruCache
from fewround.protocol.messages import BUSY_HEARTBEAT_SECONDS, IDLE_HEARTBEAT_SECONDS

LATE_SECONDS = 3 * BUSY_HEARTBEAT_SECONDS
SILENT_SECONDS = 4 * IDLE_HEARTBEAT_SECONDS
BRIEF_SILENCE_SECONDS = 15.0  # a commit waits this long for the scan of a worker that it needs
_SPEED_SMOOTHING = 0.25
_OWN_CACHE_SHARE = 0.85  # the rest of a cache is for the rows of a failed or slow worker
_MAXIMUM_WARMING_SHARE = 0.125  # the replicas' caches have no room for the rows of more workers
_BORROWED_BLOCK_COUNT = 12  # about what fits in a cache beside the worker's own blocks


class Liveness(Enum):
    READY = auto()
    LATE = auto()  # a reply is pending and heartbeats are missing: other holders get its rows
    SILENT = auto()  # treated as absent, although its connection is open


@dataclass(slots=True)
class _Worker:
    last_message_time: float
    liveness: Liveness = Liveness.READY
    is_warming_up: bool = False
    borrowed_block_ids: LruCache[str, None] = field(
        default_factory=lambda: LruCache(_BORROWED_BLOCK_COUNT)
    )


class WorkerRegistry:
    """The connected workers. Liveness only affects scheduling: a late reply stays valid."""

    def __init__(self) -> None:
        self.now = 0.0
        self.version = 0  # increases when a worker's liveness or locations change
        self.speeds: dict[str, float] = {}  # relative to the median worker
        self.row_limits: dict[str, float] = {}  # by worker, the row count that fits in its cache
        self._workers: dict[str, _Worker] = {}
        self._last_message_times: dict[str, float] = {}  # of the workers that have disconnected

    def add_worker(self, name: str, cache_row_count: int | None = None) -> None:
        self.row_limits[name] = _OWN_CACHE_SHARE * (cache_row_count or math.inf)
        self._workers[name] = _Worker(self.now)
        self.version += 1

    def remove_worker(self, name: str) -> None:
        self._last_message_times[name] = self._workers.pop(name).last_message_time
        self.version += 1

    def get_liveness(self, name: str) -> Liveness | None:
        """Return None for a worker that is not connected."""
        worker = self._workers.get(name)
        return worker.liveness if worker else None

    def is_recently_heard(self, name: str) -> bool:
        """For a worker that has never connected, count from the start of this leadership."""
        worker = self._workers.get(name)
        heard_at = worker.last_message_time if worker else self._last_message_times.get(name, 0.0)
        return self.now - heard_at <= BRIEF_SILENCE_SECONDS

    def list_known_workers(self) -> set[str]:
        """Return the workers that have connected in this leadership."""
        return self._workers.keys() | self._last_message_times.keys()

    def list_workers(self, *states: Liveness) -> list[str]:
        return [name for name, worker in self._workers.items() if worker.liveness in states]

    def list_plannable_workers(self) -> list[str]:
        """Return the ready workers, without those that warm up if replicas can cover for them."""
        ready = self.list_workers(Liveness.READY)
        warm = [name for name in ready if not self._workers[name].is_warming_up]
        return warm if len(ready) - len(warm) <= _MAXIMUM_WARMING_SHARE * len(ready) else ready

    def record_warm_up(self, name: str, is_warming_up: bool) -> None:
        self._workers[name].is_warming_up = is_warming_up

    def record_message(self, name: str) -> None:
        worker = self._workers[name]
        worker.last_message_time = self.now
        self._set_liveness(worker, Liveness.READY)

    def advance_clock(self, seconds: float) -> None:
        self.now += seconds
        for worker in self._workers.values():
            if self.now - worker.last_message_time > SILENT_SECONDS:
                self._set_liveness(worker, Liveness.SILENT)

    def check_reply(self, name: str, requested_at: float) -> None:
        """Mark a worker as late if it has sent nothing for `LATE_SECONDS` after `requested_at`."""
        worker = self._workers[name]
        is_overdue = self.now - max(worker.last_message_time, requested_at) > LATE_SECONDS
        if is_overdue and worker.liveness is Liveness.READY:
            self._set_liveness(worker, Liveness.LATE)

    def record_borrowed_blocks(self, name: str, block_ids: Iterable[str]) -> None:
        for block_id in block_ids:
            self._workers[name].borrowed_block_ids.put_value(block_id, None)

    def has_borrowed_block(self, name: str, block_id: str) -> bool:
        """Return whether the worker probably has the block's columns cached."""
        return block_id in self._workers[name].borrowed_block_ids

    def record_speeds(self, rows_per_second: Mapping[str, float]) -> None:
        if not rows_per_second:
            return
        median = statistics.median(rows_per_second.values())
        for name, rate in rows_per_second.items():
            previous = self.speeds.get(name, 1.0)
            self.speeds[name] = previous * (rate / median / previous) ** _SPEED_SMOOTHING

    def _set_liveness(self, worker: _Worker, liveness: Liveness) -> None:
        if worker.liveness is not liveness:
            worker.liveness = liveness
            self.version += 1
