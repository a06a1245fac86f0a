"""The paths that a Delta table's tombstones had. See journal/delta-tables.md.

A writer gives each new file a new path, whereas a restore or an old disk repeats a committed one.
Each path is saved as a key among the dataset's committed identities. So is each partition that has
lost a block, in any kind of dataset.
"""

from collections.abc import Container

import xxhash

from fewround.datasets.copies import get_file_identity
from fewround.protocol.datasets import FileEntry

_MARKER_PATH = ""  # its key shows that a tombstone's paths are saved, unlike a plain directory's


def is_rewritten(file: FileEntry, committed_ids: Container[str]) -> bool:
    """Return whether `file`, which has a tombstone's bytes, is a new file of its table."""
    identity = get_file_identity(file)
    return (
        bool(file.is_live)
        and _compute_key(identity, _MARKER_PATH) in committed_ids
        and _compute_key(identity, file.path) not in committed_ids
    )


def _compute_key(identity: str, path: str) -> str:
    return xxhash.xxh3_128_hexdigest(f"tombstone\0{identity}\0{path}".encode())
