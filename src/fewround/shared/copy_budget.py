"""The disk space of a worker's copies of remote objects."""

import shutil
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path

from fewround.blocks.records import BlockFile

_FREE_SPACE_SHARE = 0.5  # the disk cache needs room too


class CopyBudget:
    """Thread-safe. A new copy beyond the capacity is deleted, and its reads go to the store.

    None is evicted, since passes read all blocks in turn, and would miss each one.
    """

    def __init__(self, directory: Path, capacity: int | None) -> None:
        """A `capacity` of None selects half of the space that other files leave."""
        self._directory, self._capacity = directory, capacity
        self._lock = threading.Lock()
        self._reference_counts = Counter[str]()  # by path
        self._sizes: dict[str, int] = {}  # of the copies that are kept
        self._byte_count = 0

    def add_reference(self, file: BlockFile) -> None:
        assert file.remote
        path = file.remote.copy_path
        with self._lock:
            self._reference_counts[path] += 1
            if self._reference_counts[path] == 1 and Path(path).exists():
                if self._has_room(file.size):
                    self._sizes[path] = file.size
                    self._byte_count += file.size
                else:
                    _remove_file(path)

    def remove_reference(self, file: BlockFile) -> None:
        assert file.remote
        path = file.remote.copy_path
        with self._lock:
            self._reference_counts[path] -= 1
            if not self._reference_counts[path]:
                del self._reference_counts[path]
                self._byte_count -= self._sizes.pop(path, 0)
                _remove_file(path)

    def has_copy(self, file: BlockFile) -> bool:
        assert file.remote
        return file.remote.copy_path in self._sizes

    def remove_unreferenced_files(self, directory: Path) -> None:
        for path in directory.glob("*"):
            if str(path) not in self._reference_counts:
                _remove_file(str(path))

    def _has_room(self, size: int) -> bool:
        """The new copy of `size` bytes is already on the disk."""
        total = self._byte_count + size
        if self._capacity is not None:
            return total <= self._capacity
        try:
            return total <= _FREE_SPACE_SHARE * (shutil.disk_usage(self._directory).free + total)
        except OSError:
            return False


def _remove_file(path: str) -> None:
    with suppress(OSError):
        Path(path).unlink()
