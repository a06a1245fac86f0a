"""The new files that an incremental list omits, and that may belong to an earlier delivery."""

import math
from collections import Counter
from collections.abc import Iterator

from fewround.datasets.difference import Difference
from fewround.datasets.obstacles import create_file_obstacle, report_blocks
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import FileProblem


def check_skipped_files(difference: Difference) -> Iterator[Obstacle]:
    """Yield an obstacle for unlisted files that are not known to be later than the listed ones."""
    replicas = difference.replicas
    unlisted = [key for key in difference.left_out if not difference.was_committed(key)]
    problems = _list_unlisted_problems(difference)
    if not (unlisted or problems):
        return
    times = _DeliveryTimes(difference)
    if skipped := [replicas.blocks[key] for key in unlisted if not times.precedes_block(key)]:
        yield from report_blocks("skipped_files", skipped)
    elif files := [
        (x.path, name, x.message) for name, x in problems if x.changed_at <= times.changed_at
    ]:
        yield create_file_obstacle("skipped_files", files)


class _DeliveryTimes:
    """The latest times of the listed blocks. A block has the times of its first copy."""

    def __init__(self, difference: Difference) -> None:
        self._replicas = difference.replicas
        listed = [key for name in difference.request.files or () for key in difference.listed[name]]
        # A rename or a restore changes the times of a committed file.
        listed = [key for key in listed if key in difference.added] or listed
        times = list(map(self._find_first_times, listed)) or [(math.inf, math.inf)]
        self.modified_at: float = max(modified_at for modified_at, _ in times)
        self.changed_at: float = max(changed_at for _, changed_at in times)
        self._change_times: dict[str, float] = {}  # by worker
        for _, worker, changed_at in self._replicas.iterate_copies(set(listed)):
            self._change_times[worker] = max(changed_at, self._change_times.get(worker, 0.0))

    def precedes_block(self, key: str) -> bool:
        """A backlog may be copied worker by worker, so the order on each holder also suffices."""
        modified_at, changed_at = self._find_first_times(key)
        delays = (
            file.changed_at - self._change_times[worker]
            for worker, file in self._replicas.iterate_files(key)
            if worker in self._change_times
        )
        return modified_at > self.modified_at and (
            changed_at > self.changed_at or min(delays, default=0.0) > 0
        )

    def _find_first_times(self, key: str) -> tuple[float, float]:
        files = [file for _, file in self._replicas.iterate_files(key)]
        return min(file.modified_at for file in files), min(file.changed_at for file in files)


def _list_unlisted_problems(difference: Difference) -> list[tuple[str, FileProblem]]:
    """Return each worker and unreadable path that may have rows which no other worker shows."""
    replicas = difference.replicas
    if not replicas.unreadable or difference.is_count_stated:
        return []
    known_paths = {block.path for block in difference.previous.values()}
    known_paths.update(*map(replicas.list_names, difference.held))
    failure_counts = Counter(file.path for file in replicas.unreadable)
    answering_count = difference.dataset.replica_count - len(replicas.silent_workers)
    return [
        (worker, problem)
        for worker, inventory in replicas.inventories.items()
        for problem in inventory.problems
        if (problem.is_content_invalid or failure_counts[problem.path] >= answering_count)
        and not (problem.path in known_paths or replicas.copies.find_identities(problem.path))
    ]
