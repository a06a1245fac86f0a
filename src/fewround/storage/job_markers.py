"""The markers with which Spark on Databricks records which part files a job has committed.

It has no `_temporary` directory. A job creates `_started_ID`, writes its parts beside it, and then
lists them in `_committed_ID`. Replaced parts and those of a failed job stay until a `VACUUM`.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

_STARTED_PREFIX, _COMMITTED_PREFIX = "_started_", "_committed_"
_PART_NAME = re.compile(r"part-\d+-tid-(\d+)-.+")


class _CommitMarker(msgspec.Struct):
    added: frozenset[str] = frozenset()
    removed: frozenset[str] = frozenset()


def classify_job_files(directory: Path, names: Sequence[str]) -> tuple[set[str], set[str]]:
    """Return the `names` that no job has committed, and those that a later job has removed."""
    started_ids = set()
    commits: dict[str, _CommitMarker] = {}  # by job id
    for name in names:
        if name.startswith(_STARTED_PREFIX) and name[len(_STARTED_PREFIX) :].isdecimal():
            started_ids.add(name.removeprefix(_STARTED_PREFIX))
        elif name.startswith(_COMMITTED_PREFIX):
            # A marker that is being written commits nothing yet.
            with suppress(FileNotFoundError, IsADirectoryError, msgspec.DecodeError):
                marker = msgspec.json.decode((directory / name).read_bytes(), type=_CommitMarker)
                commits[name.removeprefix(_COMMITTED_PREFIX)] = marker
    if not (started_ids or commits):
        return set(), set()
    removed = set().union(*(marker.removed for marker in commits.values()))
    uncommitted = {_STARTED_PREFIX + job_id for job_id in started_ids - commits.keys()}
    for name in names:
        if match := _PART_NAME.fullmatch(name):
            job_id = match[1]
            if name not in commits[job_id].added if job_id in commits else job_id in started_ids:
                uncommitted.add(name)
    return uncommitted - removed, removed
