"""The files that an incremental list omits, and that may belong to an earlier delivery."""

import math
import posixpath
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cached_property

from msgspec.structs import replace

from fewround.datasets.copies import get_file_identity
from fewround.datasets.difference import Difference
from fewround.datasets.globs import match_globs
from fewround.datasets.obstacles import create_file_obstacle, report_blocks
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import FileEntry
from fewround.protocol.file_table import find_file

# Documentation, manifests, checksums and completion markers that accompany a delivery.
SIDECAR_PATH = re.compile(
    r"(\.(txt|md|rst|pdf|html|log|json|ya?ml|toml|xml|crc|md5|sha\d+|md5sum|sig|asc|ok|ready)"
    r"|(^|[/.])(readme|licen[cs]e|manifest|(md5|sha\d+)sums|success|done))$",
    re.I,
)
_MAXIMUM_ADDITION_COUNT = 2**19  # bounds the time and memory of a search for equal row counts


def check_skipped_files(difference: Difference) -> Iterator[Obstacle]:
    """Yield an obstacle for unlisted files that are not known to be later than the listed ones."""
    delivery = _Delivery(difference)
    unlisted = (key for key in difference.left_out if not difference.was_committed(key))
    orders = {key: delivery.compare_times(key) for key in unlisted}
    skipped = [key for key, order in orders.items() if not all(order)]
    is_count_decisive = all(any(orders[key]) for key in skipped) and not (
        _may_keep_row_count(difference, skipped)
    )
    if skipped and not (is_count_decisive and difference.is_count_stated):
        option = "add --expect-rows, or " if is_count_decisive else ""
        hint = f"If they are later, {option}list all files without --incremental."
        blocks = (difference.replicas.blocks[x] for x in skipped)
        for obstacle in report_blocks("skipped_files", blocks):
            yield replace(obstacle, message=f"{obstacle.message} {hint}")
    elif not difference.is_count_stated and (
        files := [
            *delivery.list_skipped_problems(),
            *delivery.list_skipped_temporary_files(),
            *(
                (path, worker, "removed by an earlier commit, so it also needs --reinstate")
                for path, worker, changed_at in list_redelivered_files(difference)
                if not delivery.precedes_time(worker, changed_at)
            ),
        ]
    ):
        obstacle = create_file_obstacle("skipped_files", files)
        hint = "If the snapshot needs none of them, add --expect-rows."
        yield replace(obstacle, message=f"{obstacle.message} {hint}")


def list_redelivered_files(difference: Difference) -> Iterator[tuple[str, str, float]]:
    """Yield the path, worker and arrival time of each removed file that has arrived again.

    There are none unless the request is an incremental list that says nothing about them. Its
    row count concerns only those that arrived before the listed files.
    """
    replicas, request = difference.replicas, difference.request
    if not request.incremental:
        return
    delivery = _Delivery(difference)
    for key in {*difference.tombstones, *(difference.reinstated & difference.left_out)}:
        if not match_globs(request.remove, replicas.list_names(key)):
            for worker, file in replicas.iterate_files(key):
                commit_time = difference.dataset.get_commit_time(worker)
                is_recent = file.latest_arrival_time > commit_time
                if is_recent and difference.is_count_stated:
                    is_recent = delivery.may_precede_time(worker, file.latest_arrival_time)
                if is_recent and not file.piece:  # `block split` is no delivery
                    earliest_time = math.nextafter(commit_time, math.inf)
                    yield file.path, worker, max(file.changed_at, earliest_time)


def _may_keep_row_count(difference: Difference, keys: list[str]) -> bool:
    """Return False only if no subset of `keys` has as many rows as a subset of the next snapshot.

    A skipped delivery with any of `keys` then changes the row count, whatever it removes.
    """
    row_counts = [difference.replicas.blocks[key].row_count for key in keys]
    if not (total := sum(row_counts)):
        return False
    kept_counts = (block.row_count for block in difference.blocks.iterate_blocks())
    added, removed = (_list_subset_sums(x, total) for x in (row_counts, kept_counts))
    return added is None or removed is None or added & removed != {0}


def _list_subset_sums(row_counts: Iterable[int], maximum: int) -> set[int] | None:
    """Return the sums up to `maximum`, or None if that exceeds `_MAXIMUM_ADDITION_COUNT`."""
    sums, addition_count = {0}, 0
    for row_count in (x for x in row_counts if 0 < x <= maximum):
        if (addition_count := addition_count + len(sums)) > _MAXIMUM_ADDITION_COUNT:
            return None
        sums |= {x + row_count for x in sums if x + row_count <= maximum}
    return sums


def _get_move_time(file: FileEntry, time: float) -> float:
    """Return its arrival if its directory was moved, unless a write after `time` changed that."""
    is_moved = file.move and file.move.last_write_time <= time
    return file.latest_arrival_time if is_moved else file.changed_at


class _Delivery:
    """The listed blocks, and the order of other files relative to them."""

    def __init__(self, difference: Difference) -> None:
        self._difference, self._replicas = difference, difference.replicas
        listed = {key for name in difference.request.files or () for key in difference.listed[name]}
        # A rename or a restore changes the times of a committed file.
        self._listed = {key for key in listed if key in difference.added} or listed

    def compare_times(self, key: str) -> tuple[bool, bool, bool]:
        """Return whether the block is later by modification, by arrival, and by directory moves.

        A backlog may be copied worker by worker, so the order on each holder also suffices.
        """
        modified_at, changed_at = self._find_first_times(key)
        delays = (
            file.changed_at - self._change_times[worker]
            for worker, file in self._replicas.iterate_files(key)
            if worker in self._change_times
        )
        is_modified_later, delay = modified_at > self._latest_times[0], min(delays, default=-1.0)
        has_arrived_later = changed_at > self._latest_times[1] or delay > 0
        # The directories of one `mv` have equal arrival times.
        has_arrived_later |= is_modified_later and delay == 0
        return is_modified_later, has_arrived_later, self._precedes_moved_block(key)

    def may_precede_time(self, worker: str, changed_at: float) -> bool:
        return changed_at > self._change_times.get(worker, self._latest_times[1])

    def precedes_time(self, worker: str, changed_at: float) -> bool:
        return changed_at > self._move_times.get(worker, self._move_times[None])

    def list_skipped_problems(self) -> Iterator[tuple[str, str, str]]:
        """Yield each unreadable path that may have rows which no other worker shows."""
        replicas = self._replicas
        failure_counts = Counter(file.path for file in replicas.unreadable)
        answering_count = self._difference.dataset.replica_count - len(replicas.silent_workers)
        for worker, inventory in replicas.inventories.items():
            for problem in inventory.problems:
                is_on_all_replicas = failure_counts[problem.path] >= answering_count
                is_modified_later = (
                    problem.modified_at is None or problem.modified_at > self._latest_times[0]
                )
                if (problem.is_content_invalid or is_on_all_replicas) and not (
                    SIDECAR_PATH.search(problem.path)
                    or (is_modified_later and self.precedes_time(worker, problem.changed_at))
                    or self._is_known_path(worker, problem.path)
                ):
                    yield problem.path, worker, problem.message

    def list_skipped_temporary_files(self) -> Iterator[tuple[str, str, str]]:
        """Yield those of an interrupted copy. Without all hashes, they are `temporary_files`."""
        inventories = self._replicas.inventories if self._difference.has_all_hashes else {}
        for worker, inventory in inventories.items():
            paths = self._difference.list_temporary_paths(worker)
            for path in inventory.temporary_times.keys() & paths:
                created_at = inventory.temporary_times[path]
                earliest_time = inventory.earliest_temporary_times.get(path, created_at)
                if not (
                    self.precedes_time(worker, earliest_time)
                    or self._has_finished_copy(worker, path, created_at)
                    or self._has_later_committed_file(worker, created_at)
                ):
                    yield path, worker, "a writer's temporary file"

    @cached_property
    def _latest_times(self) -> tuple[float, float]:
        """The latest modification and status change times. A block has those of its first copy."""
        times = list(map(self._find_first_times, self._listed)) or [(math.inf, math.inf)]
        return max(pair[0] for pair in times), max(pair[1] for pair in times)

    @cached_property
    def _change_times(self) -> dict[str, float]:
        """By worker, the latest status change time of its listed files."""
        times: dict[str, float] = {}
        for _, worker, changed_at in self._replicas.iterate_copies(self._listed):
            times[worker] = max(changed_at, times.get(worker, 0.0))
        return times

    @cached_property
    def _move_times(self) -> dict[str | None, float]:
        """Like `_change_times`, with directory moves. None has the time of the first copies."""
        times: dict[str | None, float] = {None: 0.0 if self._listed else math.inf}
        for key in self._listed:
            files = self._replicas.iterate_files(key)
            copies = [(worker, _get_move_time(file, file.changed_at)) for worker, file in files]
            for worker, time in (*copies, (None, min(time for _, time in copies))):
                times[worker] = max(time, times.get(worker, 0.0))
        return times

    @cached_property
    def _known_locations(self) -> set[str]:
        difference = self._difference
        locations = {x for block in difference.previous.values() for x in block.get_locations()}
        return locations.union(*map(self._replicas.list_names, difference.held))

    def _precedes_moved_block(self, key: str) -> bool:
        times, files = self._move_times, list(self._replicas.iterate_files(key))
        return any(
            pairs and all(_get_move_time(file, time) >= time for file, time in pairs)
            for pairs in (
                [(file, times[None]) for _, file in files],
                [(file, times[worker]) for worker, file in files if worker in times],
            )
        )

    def _find_first_times(self, key: str) -> tuple[float, float]:
        files = [file for _, file in self._replicas.iterate_files(key)]
        return min(file.modified_at for file in files), min(file.changed_at for file in files)

    def _is_known_path(self, worker: str, path: str) -> bool:
        """Return whether the worker's `path` is that of a replica of a committed or held block."""
        replicas = self._replicas
        location = f"{worker}:{path}" if replicas.has_local_paths else path
        return location in self._known_locations or any(
            not replicas.has_local_paths
            or len(block.holders) < replicas.dataset.replica_count
            or location in block.former_locations
            or location in block.locations
            for key in replicas.copies.find_identities(path)
            if (block := self._difference.blocks.get(key) or replicas.whole.get(key))
        )

    def _has_finished_copy(self, worker: str, path: str, created_at: float) -> bool:
        """Return whether the `NAME` of a temporary `.NAME` or `.NAME.SUFFIX` has arrived."""
        directory, name = posixpath.split(path)
        for final_name in (name[1:], posixpath.splitext(name[1:])[0]):
            final_path = posixpath.join(directory, final_name)
            if file := find_file(self._replicas.copies.files[worker], final_path):
                arrived_at = file.changed_at
                block = self._difference.latest.get(get_file_identity(file))
                if block and worker in block.holders:  # a lost state directory advances the time
                    commit_time = self._difference.dataset.get_commit_time(worker)
                    arrived_at = min(arrived_at, max(commit_time, file.modified_at))
                return arrived_at >= created_at  # otherwise it is a correction of `file`
            if self._is_known_path(worker, final_path):
                return True
        return False

    def _has_later_committed_file(self, worker: str, created_at: float) -> bool:
        """If so, the commit that added it has stated a result without the temporary file."""
        return any(
            block.modified_at > created_at
            for file in self._replicas.copies.files[worker].list_changed_files(created_at)
            if (block := self._difference.latest.get(get_file_identity(file)))
        )
