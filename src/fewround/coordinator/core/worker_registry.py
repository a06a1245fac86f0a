"""Which workers are connected, whether they respond, and how fast they compute."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto

from fewround.coordinator.core.hedge_costs import HedgeCosts
from fewround.coordinator.core.slow_workers import SlowWorkers
from fewround.coordinator.core.speeds import SpeedEstimates
from fewround.protocol.messages import IDLE_HEARTBEAT_SECONDS, Heartbeat

_PROBE_SECONDS = 0.04  # a worker that owes a reply is probed after this much silence
_MAXIMUM_PROBE_COUNT = 24  # in one tick, so that their cost does not grow with the cluster
# A long link is probed in every tick, and beyond that count. A probe and its reply reveal a lost
# segment to TCP, which would otherwise wait for its own timeout. See journal/probes.md.
_LONG_DELAY_SECONDS = 0.03
_MAXIMUM_LONG_PROBE_COUNT = 72
# The range of a link's timeout, after which an unanswered probe makes its worker a suspect.
_MINIMUM_TIMEOUT_SECONDS = 0.04
_MAXIMUM_TIMEOUT_SECONDS = 1.0
_MAXIMUM_PAUSE_COUNT = 2  # more successive delays beyond that maximum are the link's, not pauses
_LATE_SLACK_SECONDS = 0.22  # a suspect is late after twice the timeout, plus this
_LOST_SECONDS = 1.0  # many workers that are late for this long are cut off, rather than overloaded
LATE_SECONDS = 0.45  # for an optional reply, on a link of any delay
SILENT_SECONDS = 4 * IDLE_HEARTBEAT_SECONDS
BRIEF_SILENCE_SECONDS = 15.0  # a commit waits this long for the scan of a worker that it needs
_PACKING_SECONDS_PER_ROW = 150e-9
_OWN_CACHE_SHARE = 0.85  # the rest of a cache is for the rows of a failed or slow worker
_MAXIMUM_WARMING_SHARE = 0.125  # the replicas' caches have no room for the rows of more workers


class Liveness(Enum):
    READY = auto()
    LATE = auto()  # it has not answered a probe for long: its tasks are hedged from the start
    SILENT = auto()  # treated as absent, although its connection is open


@dataclass(slots=True)
class _Link:
    """The delay of a worker's replies to probes, smoothed as in RFC 6298."""

    timeout: float = _MINIMUM_TIMEOUT_SECONDS
    mean: float = 0.0
    deviation: float = 0.0
    sampled_at: float = -1.0
    has_sample: bool = False
    is_long: bool = False
    excessive_count: int = 0  # of the latest delays, each beyond the maximum timeout

    def record_delay(self, probed_at: float, now: float) -> None:
        """One probe per round trip counts, and with a limit, so that a pause is soon forgotten."""
        if not self.sampled_at <= probed_at <= now:
            return
        is_excessive = now - probed_at > _MAXIMUM_TIMEOUT_SECONDS
        self.excessive_count = self.excessive_count + 1 if is_excessive else 0
        if 0 < self.excessive_count <= _MAXIMUM_PAUSE_COUNT:
            self.sampled_at = now
            return
        if not self.has_sample:
            self.mean = min(now - probed_at, _MAXIMUM_TIMEOUT_SECONDS)
        error = min(now - probed_at, 2 * self.timeout + self.mean) - self.mean
        self.deviation += (abs(error) - self.deviation) / 4
        self.mean += error / 8
        self.sampled_at, self.is_long = now, self.mean > _LONG_DELAY_SECONDS
        self.has_sample = True
        # The second round trip is for the retransmission of one lost segment.
        timeout = _MINIMUM_TIMEOUT_SECONDS + 2 * self.mean + 4 * self.deviation
        self.timeout = min(timeout, _MAXIMUM_TIMEOUT_SECONDS)


@dataclass(slots=True)
class _Worker:
    last_message_time: float
    link: _Link = field(default_factory=_Link)
    probed_at: float = 0.0
    unanswered_since: float = math.inf  # the first probe after its last message
    liveness: Liveness = Liveness.READY
    is_warming_up: bool = False


class WorkerRegistry:
    """The connected workers. Liveness only affects scheduling: a late reply stays valid."""

    def __init__(self) -> None:
        self.now = 0.0
        self.version = 0  # increases when a worker's liveness or locations change
        self.speed_estimates = SpeedEstimates()
        self.speeds = self.speed_estimates.speeds  # relative to the median worker
        self.row_limits: dict[str, float] = {}  # by worker, the row count that fits in its cache
        self.upload_times: dict[str, float] = {}  # by worker, when part of a message last arrived
        self.draining_workers: frozenset[str] = frozenset()
        self.slow_workers = SlowWorkers()
        self.hedge_costs = HedgeCosts()
        self._workers: dict[str, _Worker] = {}
        self._unresponsive: set[str] = set()  # of `_workers`
        self._last_message_times: dict[str, float] = {}  # of the workers that have disconnected
        self._reply_times: dict[str, float] = {}  # by worker, of its last answer to a task
        self._first_connected_at: float | None = None
        self._last_arrival_at = 0.0  # the latest first connection of a worker
        self._awaited_since: dict[str, float] = {}  # by worker, within a tick

    def add_worker(self, name: str, cache_row_count: int | None = None) -> None:
        self.row_limits[name] = _OWN_CACHE_SHARE * (cache_row_count or math.inf)
        if name not in self._workers and name not in self._last_message_times:
            self._last_arrival_at = self.now
        self._workers[name] = _Worker(self.now)
        self._unresponsive.discard(name)
        if self._first_connected_at is None:
            self._first_connected_at = self.now
        self.version += 1

    def remove_worker(self, name: str) -> None:
        self._last_message_times[name] = self._workers.pop(name).last_message_time
        self._unresponsive.discard(name)
        self.slow_workers.remove_worker(name)
        self.version += 1

    def set_draining_workers(self, names: frozenset[str]) -> None:
        self.draining_workers = names
        self.version += 1

    def get_liveness(self, name: str) -> Liveness | None:
        """Return None for a worker that is not connected."""
        worker = self._workers.get(name)
        return worker.liveness if worker else None

    def is_suspect(self, name: str) -> bool:
        """Return whether the worker is slow, or `is_unresponsive`.

        That is often a false alarm, so any reaction to it must be cheap to undo.
        """
        return self.is_unresponsive(name) or name in self.slow_workers

    def is_unresponsive(self, name: str) -> bool:
        """Return whether the worker is not ready, or has let its link's timeout pass."""
        return name in self._unresponsive or name not in self._workers

    def is_lost(self, name: str) -> bool:
        """Return whether a connected worker has ignored a probe for `_LOST_SECONDS`."""
        return self.now - self._workers[name].unanswered_since > _LOST_SECONDS

    def list_suspects(self) -> set[str]:
        """Return the connected workers for which `is_suspect` is True."""
        return self._unresponsive | self.slow_workers.list_workers()

    def list_late_workers(self) -> list[str]:
        """Return the late workers that would otherwise be plannable."""
        return [
            name
            for name in self._unresponsive - self.draining_workers
            if (worker := self._workers[name]).liveness is Liveness.LATE
            if not worker.is_warming_up
        ]

    def is_recently_heard(self, name: str, seconds: float = BRIEF_SILENCE_SECONDS) -> bool:
        """For a worker that has never connected, count from the first connection of any worker."""
        worker, start = self._workers.get(name), self._first_connected_at or 0.0
        heard_at = worker.last_message_time if worker else self._last_message_times.get(name, start)
        return self.now - heard_at <= seconds

    def list_lending_workers(self, members: Collection[str]) -> set[str]:
        """Return the `members` that have no part in a plan, and that may still return."""
        return set(members) - self.list_owning_workers() - self.draining_workers

    def are_members_arriving(
        self, members: Collection[str], scanned: Collection[str], row_count: int
    ) -> bool:
        """Return whether many `members` have yet to connect or be `scanned`, and one has just come.

        A plan would give their rows to replicas, which would pack them as their own. The wait after
        an arrival is at most the span of all arrivals, so it is short after a failover.
        """
        seconds = min(
            self._last_arrival_at - (self._first_connected_at or 0.0),
            _PACKING_SECONDS_PER_ROW * row_count / max(len(members), 1),
            BRIEF_SILENCE_SECONDS,
        )
        if self.now - self._last_arrival_at >= seconds:
            return False
        missing = set(members) - self.list_known_workers().intersection(scanned)
        return len(missing) > _MAXIMUM_WARMING_SHARE * len(members)

    def get_silent_seconds(self, name: str) -> float | None:
        """Return None for a worker that has not connected in this leadership."""
        worker = self._workers.get(name)
        heard_at = worker.last_message_time if worker else self._last_message_times.get(name)
        return None if heard_at is None else round(self.now - heard_at, 2)

    def list_known_workers(self) -> set[str]:
        """Return the workers that have connected in this leadership."""
        return self._workers.keys() | self._last_message_times.keys()

    def list_workers(self, *states: Liveness) -> list[str]:
        return [name for name, worker in self._workers.items() if worker.liveness in states]

    def list_active_workers(self) -> list[str]:
        """Return the ready workers that are not draining."""
        return [x for x in self.list_workers(Liveness.READY) if x not in self.draining_workers]

    def list_plannable_workers(self) -> list[str]:
        """Return the active workers, without those that warm up if replicas can cover for them."""
        ready = self.list_active_workers()
        warm = [name for name in ready if not self._workers[name].is_warming_up]
        return warm if len(ready) - len(warm) <= _MAXIMUM_WARMING_SHARE * len(ready) else ready

    def list_owning_workers(self) -> set[str]:
        """Return the workers that keep their part of a plan: also a few that may soon be back.

        Replicas borrow the rows of those in separate tasks, so that their own tasks do not change.
        """
        plannable = set(self.list_plannable_workers())
        plannable.update(name for name in self.list_late_workers() if not self.is_lost(name))
        others = self.list_known_workers() - plannable - self.draining_workers
        expected = set(filter(self.is_recently_heard, others))
        is_few = len(expected) <= _MAXIMUM_WARMING_SHARE * (len(plannable) + len(expected))
        return plannable | expected if is_few else plannable

    def record_heartbeat(self, name: str, heartbeat: Heartbeat) -> None:
        self.record_message(name)
        if heartbeat.is_uploading:
            self.upload_times[name] = self.now
            return
        self._workers[name].is_warming_up = heartbeat.is_warming_up
        if heartbeat.probed_at is not None:
            self._workers[name].link.record_delay(heartbeat.probed_at, self.now)

    def record_reply(self, name: str, assigned_at: float) -> float:
        """Return the `Assignment.service_seconds` of a task that the worker has just answered."""
        started_at = max(assigned_at, self._reply_times.get(name, assigned_at))
        self._reply_times[name] = self.now
        return self.now - started_at

    def record_message(self, name: str) -> None:
        worker = self._workers[name]
        worker.last_message_time, worker.unanswered_since = self.now, math.inf
        if name in self._unresponsive:
            self._unresponsive.remove(name)
            self._set_liveness(worker, Liveness.READY)

    def advance_clock(self, seconds: float) -> None:
        self.now = now = self.now + seconds
        silent_since = now - SILENT_SECONDS
        for name, worker in self._workers.items():
            if worker.last_message_time < silent_since:
                self._set_liveness(worker, Liveness.SILENT)
                self._unresponsive.add(name)
            elif worker.unanswered_since < now:
                silence, timeout = now - worker.unanswered_since, worker.link.timeout
                if silence > _LATE_SLACK_SECONDS + 2 * timeout:
                    self._set_liveness(worker, Liveness.LATE)
                # The reply may have arrived in this tick, behind other work of the coordinator.
                if silence - seconds > timeout or worker.liveness is Liveness.LATE:
                    self._unresponsive.add(name)
                self._awaited_since[name] = 0.0

    def await_replies(self, request_times: Mapping[str, float]) -> None:
        """Have each worker probed in this tick, if it has been quiet since its request's time."""
        known = self._awaited_since
        earlier = {x: known[x] for x in known.keys() & request_times if known[x] < request_times[x]}
        known.update(request_times)
        known.update(earlier)

    def start_probes(self) -> list[str]:
        """Return the workers to probe at the end of a tick: those that are quiet the longest."""
        due, long_count, now, ready = dict[str, float](), 0, self.now, Liveness.READY
        for name, quiet_since in self._awaited_since.items():
            if (worker := self._workers.get(name)) is None:
                continue
            # `max` would take half of the time of this loop.
            if quiet_since < worker.last_message_time:
                quiet_since = worker.last_message_time
            if quiet_since < worker.probed_at:
                quiet_since = worker.probed_at
            is_long = worker.link.is_long
            if (
                now - quiet_since > (0.0 if is_long else _PROBE_SECONDS)
                and worker.liveness is ready
            ):
                due[name] = quiet_since
                long_count += is_long
        self._awaited_since.clear()
        count = _MAXIMUM_PROBE_COUNT + min(long_count, _MAXIMUM_LONG_PROBE_COUNT)
        names = sorted(due, key=due.__getitem__)[:count]
        for worker in map(self._workers.__getitem__, names):
            worker.probed_at = now
            worker.unanswered_since = min(worker.unanswered_since, now)
        return names

    def _set_liveness(self, worker: _Worker, liveness: Liveness) -> None:
        if worker.liveness is not liveness:
            worker.liveness = liveness
            self.version += 1
