"""The part of a round's token that an auditor can recompute from the result document."""

import hashlib
import struct
from collections.abc import Sequence


def compute_estimate_digest(dataset: str, snapshot_id: str, estimate: Sequence[float]) -> str:
    """Return the last field of the token of an exchange at `estimate`."""
    content = f"{dataset}/{snapshot_id}/".encode() + struct.pack(f"<{len(estimate)}d", *estimate)
    return hashlib.sha256(content).hexdigest()[:16]
