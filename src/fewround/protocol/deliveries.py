"""A producer's statement of the next snapshot, and the record that a commit keeps of it."""

import re
from typing import Annotated, Literal

from msgspec import Meta, Struct

from fewround.protocol.schema import DatasetName, RowCount

BlockId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
# One path component, because a name is also part of `_retained/NAME/` and of `NAME.json`.
_NAME_PATTERN = r"\A[^./\x00-\x1f][^/\x00-\x1f]{0,199}\Z"
DeliveryName = Annotated[str, Meta(pattern=_NAME_PATTERN)]
_SnapshotId = Annotated[str, Meta(min_length=1, max_length=200)]
_MAXIMUM_NAME_BYTES = 250  # of the 255 that a file's name can have, ".json" takes the rest
RETAINED_DIRECTORY = "_retained"
ROW_COUNT_TYPE = "<i8"
UNKNOWN_ROW_COUNT = -1  # of a block that a backlog has added and removed, and that no worker had
# What identifies a row of a dataset without key columns. With "none", rows may repeat.
RowIdentity = Literal["all_columns", "none"]


def check_delivery_name(name: str | None) -> None:
    """Raise `ValueError` for a `DeliveryName` that `--snapshot` or a file system could not take."""
    if name is not None and not re.match(_NAME_PATTERN, name):
        raise ValueError(
            f"The name {name[:200]!r} must have 1 to 200 characters, no slash and no control "
            "character, and must not begin with a dot"
        )
    if name == "latest":
        raise ValueError("`name` must not be 'latest', which stands for the latest snapshot")
    if name and len(name.encode(errors="replace")) > _MAXIMUM_NAME_BYTES:
        raise ValueError(f"`name` has more than {_MAXIMUM_NAME_BYTES} bytes in UTF-8")


class Addition(Struct, frozen=True, array_like=True, gc=False):
    block_id: BlockId
    path: str  # relative to the dataset's directory; a label, which does not locate the bytes


class Delivery(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """With its parent snapshot, a delivery determines the next snapshot."""

    dataset: DatasetName
    name: DeliveryName | None = None  # unique in the dataset; only a resolver may omit it
    previous: DeliveryName | None = None  # must be committed, and have no other successor
    parent: _SnapshotId | None = None  # the id that the latest snapshot must have, or "none"
    row_count: RowCount | None = None  # of the result; it accepts or refuses, and never selects
    is_full_list: bool = False  # `additions` are the whole snapshot
    additions: tuple[Addition, ...] = ()
    removals: tuple[BlockId, ...] = ()
    # Removed files whose bytes another file has too. Each removes its block only at that path.
    removed_copies: tuple[Addition, ...] = ()
    remove_globs: tuple[str, ...] = ()  # each removes every block of the parent that it matches
    optional_globs: tuple[str, ...] = ()  # those of `remove_globs` that may match no block
    # The globs by which `removals` were selected. They also remove the restored blocks of a revert
    # if the delivery removes all that it has dropped.
    replaced_globs: tuple[str, ...] = ()
    column_types: dict[str, str] = {}  # each as `parse_definition` takes it
    allow_repeats: tuple[str, ...] = ()  # globs
    reinstate: tuple[str, ...] = ()  # globs
    reverts: _SnapshotId | None = None  # the snapshot that it undoes; it is in no producer's chain
    lacks_end_line: bool = False  # only `row_count` shows that its file is complete
    # Each machine of a distributed producer writes one part, and a commit requires all parts.
    part_index: Annotated[int, Meta(ge=0)] = 0
    part_count: Annotated[int, Meta(ge=1)] = 1


class UploadedFile(Struct, frozen=True, forbid_unknown_fields=True):
    """A delivery file that a client has uploaded to the leader."""

    name: Annotated[str, Meta(max_length=4096)]  # for error messages
    digests: Annotated[tuple[str, ...], Meta(max_length=4096)]  # the SHA-256 of each segment
    # Several files can share a segment. The file then has `size` bytes, from byte `start` onwards.
    start: Annotated[int, Meta(ge=0)] = 0
    size: Annotated[int, Meta(ge=0)] | None = None


class DeliveryRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A committed delivery. Each repetition of its name returns `snapshot` again."""

    name: str
    digest: str  # of the statement; it detects a name that is reused for another delivery
    snapshot: str
    sequence: int  # the order of the dataset's deliveries
    committed_at: float  # Unix seconds
    previous: str | None = None
    # It was committed in a backlog, and `snapshot` is that of the backlog's last delivery.
    is_superseded: bool = False
    is_resolved: bool = False  # a resolver made it, so `digest` is that of the request's options
    reverts: str | None = None
    is_key_expired: bool = False  # the job whose idempotency key named it has expired
    added_ids: bytes = b""  # only if `is_superseded`: those of its added blocks, 16 bytes each
    night: str | None = None  # that of the run which committed it
    submitter: str | None = None  # empty for a token without a name, and None before format 6
    has_stated_name: bool = False  # of a resolver's delivery: `name` is no idempotency key
    restored_ids: bytes = b""  # only with `reverts`: those of its added blocks, 16 bytes each
    settled_reverts: tuple[str, ...] = ()  # of a full list, which states all restored blocks
    # The blocks of reverts that it has affected while keeping restored ones, 16 bytes each.
    settled_ids: bytes = b""
    # Only if `is_superseded`, and not before release 0.7.0: the ids of its removed blocks, and a
    # `ROW_COUNT_TYPE` for each of `added_ids`.
    removed_ids: bytes | None = None
    added_row_counts: bytes = b""
    # Only if `is_superseded`, in shared storage: from `pack_block_sources`, for those of
    # `added_ids` that `snapshot` lacks.
    replaced_sources: bytes = b""
