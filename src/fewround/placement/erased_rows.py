"""Where the rows of erased blocks may remain. No I/O. See journal/needed-copies.md."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass

from msgspec.structs import replace

from fewround.datasets.copies import get_file_identity, is_active
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.globs import match_globs
from fewround.placement.needed_copies import NeededCopies
from fewround.protocol.datasets import UNCONVERTED_PREFIX, FileEntry
from fewround.protocol.deliveries import RETAINED_DIRECTORY
from fewround.protocol.file_table import find_file
from fewround.protocol.history import RemainingFile, VacuumOutcome
from fewround.protocol.messages import DirectoryReply, HeldOutput
from fewround.protocol.truncation import TruncatedList

_RETAINED_PREFIX = re.compile(f"^{RETAINED_DIRECTORY}/[^/]+/")


@dataclass(frozen=True, slots=True)
class Erasure:
    globs: Sequence[str]
    block_ids: Set[str]
    snapshot_ids: Set[str]  # all that have any of `block_ids`, expired or not
    holders: Set[str]  # the workers that held any of them at a commit


def add_remaining_rows(
    outcome: VacuumOutcome,
    erasure: Erasure,
    changes: DiskChanges,
    needed_ids: Container[str],
    directories: Mapping[str, DirectoryReply],
    outputs: Mapping[str, Iterable[HeldOutput]],
    linked_snapshots: Set[tuple[str, str]],
) -> VacuumOutcome:
    """Return `outcome` with every file, output and worker that may have rows of `erasure`.

    `directories` has the workers that have answered, and `outputs` those of every worker.
    `linked_snapshots` has the datasets and snapshots of other datasets' outputs with these rows.
    """
    replicas, dataset = changes.replicas, changes.replicas.dataset
    needed = NeededCopies(changes, needed_ids)
    remaining, kept = (
        TruncatedList[RemainingFile](lambda file: f"{file.worker}\0{file.path}") for _ in range(2)
    )
    caching_workers = []
    for worker in sorted(replicas.workers):
        files = replicas.files[worker]
        if dataset.shared:
            if any(file.block_id in erasure.block_ids for file in files):
                caching_workers.append(worker)
            continue
        views = defaultdict[str, list[FileEntry]](list)  # a Delta file can be several blocks
        paths = set()
        for file in files:
            if file.path.startswith(UNCONVERTED_PREFIX):
                views[posixpath.normpath(file.path)].append(file)
            if get_file_identity(file) in erasure.block_ids or _has_no_snapshot(changes, file):
                paths.add(posixpath.normpath(file.path))
        inventory = replicas.inventories[worker]
        reply = directories.get(worker) or DirectoryReply(0, (), (), {})
        unreadable = {problem.path for problem in inventory.problems}
        for path in paths:
            entries = list(filter(None, [find_file(files, path), *views[path]]))
            is_needed = path in unreadable or any(map(needed.is_needed, entries))
            is_needed |= any(key in needed_ids for key in reply.linked_ids.get(path, ()))
            if all(x.is_removed and x.block_id not in erasure.block_ids for x in entries):
                # The table's other readers may need it, until its own `VACUUM`.
                is_needed |= not match_globs(erasure.globs, [path])
            (kept if is_needed else remaining).add_item(RemainingFile(worker, path))
        unscanned = *reply.staging_paths.get(dataset.name, ()), *reply.change_data_paths
        unknown = unreadable.union(inventory.temporary_paths, unscanned)
        kept.add_items(RemainingFile(worker, path) for path in unknown - paths)
        for file in reply.vacuumed_files:
            if get_file_identity(file) in erasure.block_ids:
                target = kept if needed.is_needed(file) else remaining
                target.add_item(RemainingFile(worker, file.path))
    scored = [
        RemainingFile(worker, output.path)
        for worker in sorted(outputs)
        for output in outputs[worker]
        if (output.dataset, output.snapshot) in linked_snapshots
        or (
            output.dataset in ("", dataset.name)
            and (
                output.snapshot in erasure.snapshot_ids or output.snapshot not in dataset.snapshots
            )
        )
    ]
    answering = replicas.workers & directories.keys()
    holders, former = dataset.list_holders(), set(dataset.retired_members)
    if dataset.shared:
        holders, former = set(dataset.members), former.union(erasure.holders, holders)
    return replace(
        outcome,
        remaining_files=remaining.list_items(),
        omitted_count=remaining.omitted_count,
        kept_files=kept.list_items(),
        omitted_kept_count=kept.omitted_count,
        remaining_outputs=scored,
        caching_workers=caching_workers,
        silent_workers=sorted(holders - answering),
        former_workers=sorted(former - holders - answering),
    )


def list_linked_ids(
    erasure: Erasure, changes: DiskChanges, directories: Mapping[str, DirectoryReply]
) -> set[str]:
    """Return the ids that the erased blocks have in any dataset."""
    ids = set(erasure.block_ids)
    for worker, reply in directories.items():
        for path, linked_ids in reply.linked_ids.items():
            file = find_file(changes.replicas.files.get(worker, ()), path)
            if file and file.block_id in erasure.block_ids:
                ids.update(linked_ids)
    return ids


def list_superseded_names(changes: DiskChanges) -> set[str]:
    """Return the ids of the workers' superseded files, and the paths that they had."""
    needed, names = NeededCopies(changes, ()), set[str]()
    for files in changes.replicas.files.values():
        for file in files:
            if _has_no_snapshot(changes, file) and needed.is_superseded(file):
                names.update((file.block_id, _RETAINED_PREFIX.sub("", file.path)))
    return names


def _has_no_snapshot(changes: DiskChanges, file: FileEntry) -> bool:
    """Nothing shows which rows such a file has, so it may have the erased ones."""
    if not file.row_count or file.path.startswith(UNCONVERTED_PREFIX):
        return False
    key = get_file_identity(file)
    return key in changes.get_keys("new") if is_active(file) else key not in changes.committed_ids
