"""What a full and a compact manifest both tell about their rows."""

from fewround.protocol.block_table import hash_row_prefix
from fewround.protocol.results import FitManifest, Manifest


def compute_row_digest(manifest: Manifest) -> str:
    """Return the digest of the snapshot's block ids and row counts."""
    if manifest.snapshot_digest is not None:
        return manifest.snapshot_digest
    total = sum(hash_row_prefix(block.id, block.row_count) for block in manifest.blocks)
    return f"{total % 2**64:016x}"


def count_contributing_workers(manifest: FitManifest) -> int:
    return len({item.worker for item in manifest.rounds[-1].contributions})
