"""Which of the workers' files must not be lost. No I/O. See journal/needed-copies.md."""

from collections.abc import Container, Iterator
from itertools import chain

from fewround.datasets.copies import get_file_identity
from fewround.datasets.disk_changes import DiskChanges
from fewround.key_sets import NO_KEYS
from fewround.properties import cached_property
from fewround.protocol.datasets import UNCONVERTED_PREFIX, FileEntry


class NeededCopies:
    """A file is needed if an unexpired snapshot has its block, or if no commit has judged it.

    `needed_ids` has the blocks of the unexpired snapshots before the latest one.
    """

    def __init__(self, changes: DiskChanges, needed_ids: Container[str]) -> None:
        self._changes, self._needed_ids = changes, needed_ids

    def is_needed(self, file: FileEntry) -> bool:
        key = get_file_identity(file)
        if key in self._changes.blocks:
            return True
        return bool(file.row_count) and (key in self._needed_ids or self.is_uncommitted(file))

    def is_uncommitted(self, file: FileEntry) -> bool:
        """Return whether a later commit may add `file`. A delivery can add a hidden one too."""
        if get_file_identity(file) in self._changes.committed_ids:
            return False
        is_view = file.path.startswith(UNCONVERTED_PREFIX)
        return not (is_view or self.is_superseded(file))

    def is_superseded(self, file: FileEntry) -> bool:
        """Return whether a backlog or a Delta log has removed `file` before any snapshot had it."""
        key = get_file_identity(file)
        is_removed = (file.is_removed and not self._has_new_versions) or key in self._superseded_ids
        return is_removed and key not in self._changes.committed_ids

    def iterate_files(self, worker: str) -> Iterator[FileEntry]:
        return filter(self.is_needed, self._changes.replicas.files.get(worker, ()))

    @cached_property
    def _has_new_versions(self) -> bool:
        """A commit may state a version whose files a later one has removed."""
        replicas = self._changes.replicas
        committed = [table.log for table in replicas.dataset.table_state.tables.values()]
        logs = filter(None, (inventory.table_log for inventory in replicas.inventories.values()))
        return not all(
            any(x.has_same_origin(log) and x.version >= log.content_revision[0] for x in committed)
            for log in logs
        )

    @cached_property
    def _superseded_ids(self) -> Container[str]:
        deliveries = self._changes.replicas.dataset.deliveries.values()
        return NO_KEYS.add_packed(b"".join(delivery.added_ids for delivery in deliveries))


def iterate_earlier_keys(changes: DiskChanges) -> Iterator[str]:
    """Yield the blocks on any worker that only earlier snapshots have."""
    inactive = changes.replicas.inactive
    for key in chain(changes.get_keys("removed"), inactive.whole, inactive.pieces):
        if key not in changes.blocks and key in changes.committed_ids:
            yield key
