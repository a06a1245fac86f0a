"""The signs in a scan that a writer has not finished, or that a new file may not be data."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from urllib.parse import unquote

from msgspec.structs import replace

from fewround.blocks.partitions import list_staged_columns, parse_partitions
from fewround.datasets.copies import get_file_identity, is_active
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.globs import match_globs
from fewround.datasets.obstacles import Example, describe_block, describe_file, report_examples
from fewround.datasets.path_index import PathIndex
from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle
from fewround.protocol.file_table import find_file
from fewround.store.records import HeldBlock

# Names of unfinished files and directories that do not begin with "." or "_", so scans read them.
TEMPORARY_PATH = re.compile(
    r"\.(te?mp|_COPYING_|inprogress|part|partial|filepart|crdownload|tmp\.parquet)(/|$)"
)
_HIDDEN_PARTITION = re.compile(r"(?:^|/)(_[^/=]*)=(?=[^/]*/)")


class PathFindings:
    """What the paths of the new files show. `add_block` takes each of them once."""

    def __init__(self, request: CommitRequest, changes: DiskChanges) -> None:
        self._request, self._changes, self._replicas = request, changes, changes.replicas
        self._temporary: list[Example] = []
        self._by_hidden_column: defaultdict[str, list[HeldBlock]] = defaultdict(list)
        self._block_count = 0
        self._has_committed_file = cache(self._search_directory)

    def add_block(self, block: HeldBlock) -> None:
        self._block_count += 1
        if "=" in block.path and "_" in block.path:
            for name in set(_HIDDEN_PARTITION.findall(block.path)):
                self._by_hidden_column[name].append(block)
        if TEMPORARY_PATH.search(block.path):
            *_, match = TEMPORARY_PATH.finditer(block.path)
            if not (match[2] and self._has_committed_file(block.path[: match.end()])):
                self._temporary.append(describe_block(block))

    def check_temporary_files(self) -> list[Obstacle]:
        replicas = self._replicas
        unreadable = (file for file in replicas.unreadable if TEMPORARY_PATH.search(file.path))
        examples = [
            *self._temporary,
            *(describe_file(file.path, file.worker) for file in unreadable),
            *(
                describe_file(path, worker)
                for worker, inventory in replicas.inventories.items()
                for path in inventory.temporary_paths
                if not self._is_known_partition(worker, path)
            ),
        ]
        return report_examples(
            "unfinished_delivery",
            "A writer's temporary files exist, so a delivery is running or has failed",
            examples,
            "Let the writer finish, and delete what remains of these. If they are data, list them "
            "in a delivery.",
        )

    def iterate_hidden_partitions(self) -> Iterator[Example]:
        """Yield the new files with a column such as `_month`, which the other files lack."""
        latest = self._changes.blocks
        for name, blocks in self._by_hidden_column.items():
            committed = latest.entries.iterate_items(f"{name}=")
            if not (
                unquote(name) in self._request.column_types
                or (not latest and len(blocks) == self._block_count)
                or any(name in _HIDDEN_PARTITION.findall(block.path) for _, block in committed)
            ):
                yield from map(describe_block, blocks)

    def _is_known_partition(self, worker: str, path: str) -> bool:
        """Return whether `path` is a directory of a known or declared column, as `_temp_band=1`."""
        dataset = self._replicas.dataset
        known = {*self._request.column_types, *(dataset.get_schema(dataset.latest_snapshot) or ())}
        names = list_staged_columns(f"{path.rpartition('/')[2]}/")
        files = self._replicas.files[worker]
        return not known.isdisjoint(names) and bool(files.list_prefixed_files(f"{path}/"))

    def _search_directory(self, prefix: str) -> bool:
        items = self._changes.blocks.entries.iterate_items(prefix)
        return any(block.path.startswith(prefix) for _, block in items)


def check_silent_members(replicas: ReplicaIndex, remedy: str) -> list[Obstacle]:
    """Return an obstacle if a worker that may have new files has not reported them."""
    is_first = replicas.dataset.latest_snapshot is None
    stalled = {scan.worker for scan in replicas.stalled}
    workers = {*replicas.silent_workers, *(stalled if is_first else ())}
    return report_examples(
        "silent_members",
        "These members did not answer, so their new files are unknown",
        (
            ((), [name], f"{name} (its scan makes no progress)" if name in stalled else name)
            for name in workers
        ),
        remedy,
    )


def check_workers(replicas: ReplicaIndex) -> list[Obstacle]:
    """Return the obstacles of a scan without a row count, which must have seen every file."""
    dataset = replicas.dataset
    obstacles = report_examples(
        "unreadable_files",
        "Some files cannot be read",
        (describe_file(file.path, file.worker, file.message) for file in replicas.unreadable),
        "Deliver them again, or delete them.",
    )
    # A commit checks the files of every other member against its snapshot.
    workers = replicas.workers & set(
        dataset.new_members if dataset.latest_snapshot else replicas.workers
    )
    empty = {worker for worker in workers if not any(map(is_active, replicas.files[worker]))}
    found = len(replicas.workers - empty)
    if dataset.latest_snapshot is None and found < dataset.worker_count:
        message = (
            f"The dataset was created with --workers {dataset.worker_count}, but the number of "
            f"workers with files is {found}. Start the others and finish the delivery."
        )
        return [*obstacles, Obstacle("unfinished_delivery", message, workers=tuple(sorted(empty)))]
    return obstacles + report_examples(
        "unfinished_delivery",
        "These new members no longer have the files that they reported",
        (((), [name], name) for name in empty.intersection(dataset.members, dataset.new_members)),
        "Mount their volumes, or remove them with `fewround dataset retire`.",
    )


def iterate_missing_parts(changes: DiskChanges, paths: PathIndex) -> Iterator[Example]:
    """Yield each part that no worker has, of a job whose marker also lists a new file."""
    replicas, new = changes.replicas, changes.get_keys("new")
    for worker, inventory in replicas.inventories.items():
        for job in inventory.incomplete_jobs:
            if any(key in new for key in _find_files(replicas, worker, job.present_paths)):
                for path in job.absent_paths:
                    is_held = any(find_file(files, path) for files in replicas.files.values())
                    if not (is_held or paths.find_blocks(path)):
                        yield describe_file(path, worker)


def iterate_withdrawn_blocks(changes: DiskChanges) -> Iterator[tuple[str, HeldBlock]]:
    """Yield the committed blocks with only pieces, whose own file was retained or vacuumed."""
    replicas = changes.replicas
    keys = [key for key in replicas.active.pieces if key not in replicas.active.whole]
    inventories = replicas.inventories.values() if keys else ()
    vacuumed = {path for inventory in inventories for path in inventory.vacuumed_paths}
    for key in keys:
        block = changes.blocks.get(key)
        if block and (key in replicas.inactive.whole or block.path in vacuumed):
            yield key, block


def iterate_vacated_blocks(
    changes: DiskChanges, new_paths: Iterable[str]
) -> Iterator[tuple[str, HeldBlock]]:
    """Yield the committed blocks that have left a holder, in a partition with a new file.

    A copy of which the producer does not know, as of a repair plan, would hide their replacement.
    """
    replicas, partitions = changes.replicas, None
    if replicas.dataset.shared:  # the leader moves its files, and the listing shows each removal
        return
    for key, held in changes.iterate_held("relocated"):
        block = changes.blocks[key]
        if former := replicas.workers.intersection(block.holders).difference(held.holders):
            if partitions is None:
                partitions = set(map(parse_partitions, new_paths))
            if parse_partitions(block.path) in partitions:
                yield key, replace(block, holders=tuple(sorted(former)))


def iterate_linked_files(changes: DiskChanges, allowed_globs: tuple[str, ...]) -> Iterator[Example]:
    """Yield each new file whose inode is also a block with other partition values."""
    replicas, new = changes.replicas, changes.get_keys("new")
    for worker, inventory in replicas.inventories.items():
        for linked_paths in inventory.linked_paths:
            files = _find_files(replicas, worker, linked_paths).items()
            paths = {key: path for key, path in files if key in new or key in changes.blocks}
            for key, path in paths.items() if len(paths) > 1 else ():
                if key in new and not match_globs(allowed_globs, replicas.list_names(key)):
                    other = min(set(paths.values()) - {path})
                    yield describe_file(path, worker, f"the same file as {other}")


def _find_files(replicas: ReplicaIndex, worker: str, paths: Iterable[str]) -> Mapping[str, str]:
    """Return by identity those of `paths` that `worker` has."""
    files = filter(None, (find_file(replicas.files[worker], path) for path in paths))
    return {get_file_identity(file): file.path for file in files}
