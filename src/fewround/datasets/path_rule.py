"""The commit rule for links, hidden partitions and the parts that a job's marker lists."""

import re
from collections import defaultdict
from collections.abc import Iterator
from urllib.parse import unquote

from fewround.datasets.copies import get_file_identity
from fewround.datasets.difference import Difference
from fewround.datasets.globs import match_globs
from fewround.datasets.obstacles import create_file_obstacle, report_blocks
from fewround.protocol.commit import Obstacle
from fewround.protocol.file_table import find_file

_HIDDEN_PARTITION = re.compile(r"(?:^|/)(_[^/=]*)=(?=[^/]*/)")


def check_paths(difference: Difference) -> Iterator[Obstacle]:
    if links := list(_list_linked_files(difference)):
        yield create_file_obstacle("linked_files", links)
    blocks = difference.replicas.blocks
    hidden = _find_hidden_partitions(difference)
    yield from report_blocks("hidden_partitions", map(blocks.__getitem__, hidden))
    if not difference.is_result_stated and (parts := list(_list_missing_parts(difference))):
        yield create_file_obstacle("missing_parts", parts)


def _list_linked_files(difference: Difference) -> Iterator[tuple[str, str, str]]:
    """Yield each new block's path and worker, if the same inode is also another block."""
    replicas, globs = difference.replicas, difference.request.allow_repeats
    for worker, inventory in replicas.inventories.items():
        for paths in inventory.linked_paths:
            files = filter(None, (find_file(replicas.copies.files[worker], x) for x in paths))
            keys = {get_file_identity(file): file.path for file in files}
            keys = {key: path for key, path in keys.items() if key in difference.blocks}
            for key, path in keys.items() if len(keys) > 1 else ():
                if key in difference.added and not match_globs(globs, replicas.list_names(key)):
                    yield path, worker, f"the same file as {min(set(keys.values()) - {path})}"


def _find_hidden_partitions(difference: Difference) -> set[str]:
    """Return the new blocks with a column such as `_month`, which the other blocks lack."""
    keys_by_column: defaultdict[str, list[str]] = defaultdict(list)
    for key, block in difference.blocks.entries.select_items(difference.added):
        for name in set(_HIDDEN_PARTITION.findall(block.path)):
            keys_by_column[name].append(key)
    hidden: set[str] = set()
    for name, keys in keys_by_column.items():
        committed = difference.latest.entries.iterate_items(f"{name}=")
        if not (
            unquote(name) in difference.request.column_types
            or (not difference.latest and len(keys) == len(difference.added))
            or any(name in _HIDDEN_PARTITION.findall(block.path) for _, block in committed)
        ):
            hidden.update(keys)
    return hidden


def _list_missing_parts(difference: Difference) -> Iterator[tuple[str, str, str]]:
    """Yield the path and worker of each part that a new job lists, and that no worker has.

    A job is new if no commit has seen its marker, or if this commit adds one of its other parts.
    """
    replicas = difference.replicas
    jobs = [
        (worker, job) for worker, x in replicas.inventories.items() for job in x.incomplete_jobs
    ]
    committed = {block.path for block in difference.previous.values()} if jobs else set()
    for worker, job in jobs:
        present = (key for x in job.present_paths for key in replicas.copies.find_identities(x))
        is_new = job.changed_at > difference.dataset.get_commit_time(worker)
        if is_new or any(key in difference.added for key in present):
            for path in job.absent_paths:
                if not (path in committed or replicas.copies.find_identities(path)):
                    yield path, worker, ""
