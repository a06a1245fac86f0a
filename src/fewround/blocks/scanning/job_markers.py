"""The markers with which Spark on Databricks records which part files a job has committed.

It has no `_temporary` directory. A job creates `_started_ID`, writes its parts beside it, and then
lists them in `_committed_ID`. Replaced parts and those of a failed job stay until a `VACUUM`.
"""

import re
from collections.abc import Sequence, Set
from pathlib import Path
from typing import NamedTuple

import msgspec

from fewround.protocol.datasets import IncompleteJob

_STARTED_PREFIX, _COMMITTED_PREFIX = "_started_", "_committed_"
_COMMIT_MARKER_NAME = re.compile(r"_committed_(vacuum)?\d+")
_PART_NAME = re.compile(r"part-\d+-tid-(\d+)-.+")


class _CommitMarker(msgspec.Struct):
    added: frozenset[str] = frozenset()
    removed: frozenset[str] = frozenset()


class JobFiles(NamedTuple):
    unfinished: set[str]  # the names of uncommitted parts, and of their or truncated markers
    removed: set[str]  # the names of the parts that a later job has removed
    incomplete_jobs: list[IncompleteJob]
    vacuumed: Set[str] = frozenset()  # those of `removed` that no longer exist


def classify_job_files(directory: Path, names: Sequence[str], prefix: str) -> JobFiles:
    """`names` are the entries of `directory`, and `prefix` makes each a path in the dataset."""
    started_ids, truncated = set(), set()
    commits: dict[str, _CommitMarker] = {}  # by job id
    for name in names:
        if name.startswith(_STARTED_PREFIX) and name[len(_STARTED_PREFIX) :].isdecimal():
            started_ids.add(name.removeprefix(_STARTED_PREFIX))
        elif name.startswith(_COMMITTED_PREFIX):
            path, job_id = directory / name, name.removeprefix(_COMMITTED_PREFIX)
            try:
                commits[job_id] = msgspec.json.decode(path.read_bytes(), type=_CommitMarker)
            except (FileNotFoundError, IsADirectoryError):
                continue
            except ValueError:
                if _COMMIT_MARKER_NAME.fullmatch(name):
                    truncated.add(job_id)
    if not (started_ids or commits or truncated):
        return JobFiles(set(), set(), [])
    removed = set().union(*(marker.removed for marker in commits.values()))
    unfinished = {_STARTED_PREFIX + job_id for job_id in started_ids - commits.keys()}
    unfinished.update(_COMMITTED_PREFIX + job_id for job_id in truncated - started_ids)
    started_ids |= truncated
    for name in names:
        if match := _PART_NAME.fullmatch(name):
            job_id = match[1]
            if name not in commits[job_id].added if job_id in commits else job_id in started_ids:
                unfinished.add(name)
    present, jobs = set(names), []
    for marker in commits.values():
        if absent := marker.added - removed - present:
            paths = (tuple(prefix + x for x in sorted(y)) for y in (absent, marker.added & present))
            jobs.append(IncompleteJob(*paths))
    return JobFiles(unfinished - removed, removed, jobs, removed - present)
