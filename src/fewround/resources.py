"""The cores and memory that this process may use, under the limits of cgroup v1 and v2."""

import math
import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_MEMBERSHIP_FILE = Path("/proc/self/cgroup")
_RESERVE_BYTES = 384 * 2**20  # for mapped code, and for growth between two measurements
_STATUS_FILE = Path("/proc/self/status")
_PRIVATE_FIELDS = re.compile(rb"^Rss(?:Anon|Shmem):\s+(\d+)", re.MULTILINE)  # in KiB


def count_usable_cores() -> int:
    """Return the size of the affinity mask, or the CPU quota rounded up if that is lower."""
    quotas = [
        *_read_limits("", "cpu.max"),
        *_read_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us"),
    ]
    counts = (math.ceil(quota / period) for quota, period in quotas if quota > 0)
    return min([len(os.sched_getaffinity(0)), *counts])


def read_memory_limit() -> int:
    limits = [*_read_limits("", "memory.max"), *_read_limits("memory", "memory.limit_in_bytes")]
    return min([int(psutil.virtual_memory().total), *(limit for (limit,) in limits)])


def measure_private_bytes() -> int:
    """Return this process's resident memory, without the pages of files on disk."""
    return 1024 * sum(map(int, _PRIVATE_FIELDS.findall(_STATUS_FILE.read_bytes())))


def measure_available_bytes() -> int:
    """Return what the machine can still give to all its processes, less a reserve."""
    memory = psutil.virtual_memory()
    reserve_bytes = max(min(memory.total // 10, _RESERVE_BYTES), memory.total // 32)
    return int(memory.available - reserve_bytes)


def _read_limits(controller: str, *file_names: str) -> Iterator[list[int]]:
    """Yield the numbers in `file_names` for the process's cgroup and for each of its ancestors.

    An empty `controller` selects cgroup v2. In a container, only the root's files may exist.
    """
    group = Path()
    with suppress(OSError):
        for line in _MEMBERSHIP_FILE.read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if controller in controllers.split(","):
                group = Path(path.lstrip("/"))
    for directory in (group, *group.parents):
        files = (_CGROUP_ROOT / controller / directory / name for name in file_names)
        with suppress(OSError, ValueError):  # a file is absent, or its limit is "max"
            yield [int(word) for file in files for word in file.read_text().split()]
