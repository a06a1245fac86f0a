"""What a listing of a shared location means for a commit. No I/O."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from fewround.block_ids import ID_TYPE, unpack_ids
from fewround.coordinator.shared.workers import ListedFiles
from fewround.datasets.candidates import Candidate, SupersededChange
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.path_index import PathIndex
from fewround.datasets.resolution import Resolution
from fewround.datasets.resolvers import resolve_request
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks, get_identity
from fewround.protocol.commit import Obstacle, ObstacleCode
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.shares import Failure, ItemState, Listing, ShareItem, pack_block_sources
from fewround.protocol.sources import (
    FailureCause,
    PinnedSource,
    SharedLocation,
    Source,
    decode_pinned_source,
    encode_pinned_source,
)
from fewround.store.records import DatasetRecord, HeldBlock

_OBSTACLE_CODES: dict[FailureCause, ObstacleCode] = {
    "forbidden": "forbidden_location",
    "unsupported": "unsupported_table",
    "missing": "missing_blocks",
    "changed": "missing_blocks",
    "invalid": "unreadable_files",
}


def describe_failure(failure: Failure, paths: tuple[str, ...] = ()) -> Obstacle:
    suffix = f" In all, {len(paths):,} files cannot be read." if len(paths) > 1 else ""
    code = _OBSTACLE_CODES.get(failure.cause, "storage_unavailable")
    return Obstacle(code, failure.message + suffix, paths)


def check_options(dataset: DatasetRecord, request: CommitRequest) -> list[Obstacle]:
    if request.tables or request.remove_tables or len(request.table_versions) > 1:
        message = (
            f"Dataset {dataset.name!r} has one shared location, so omit --table and "
            "--remove-table, and pass at most one --table-version."
        )
        return [Obstacle("invalid_change", message)]
    return []


def join_reference_name(dataset: DatasetRecord, request: CommitRequest) -> CommitRequest:
    """The name of an Iceberg tag or branch may have a "=", which also follows a table's name."""
    shared = dataset.shared
    assert shared
    if not (shared.iceberg_table or shared.format == "iceberg" or ".metadata.json" in shared.uri):
        return request
    names = ("", dataset.name, shared.label, shared.table and shared.table.table_id)
    for name, version in request.table_versions.items():
        if name not in names:
            return replace(request, table_versions={"": f"{name}={version}"})
    return request


def check_listing(
    dataset: DatasetRecord, request: CommitRequest, listing: Listing
) -> list[Obstacle]:
    """Return an obstacle unless the options suit the location, and it continues the committed."""
    shared, table = dataset.shared, listing.table
    assert shared
    names = ("", dataset.name, shared.label, table and table.table_id)
    if not table and request.table_versions:
        message = f"{shared.label} has plain files and no table, so omit --table-version."
    elif unknown := [name for name in request.table_versions if name not in names]:
        message = f"--table-version names {unknown[0]!r}, which is not the table. Omit the name."
    elif table and (request.deliveries or request.files is not None or request.remove):
        message = (
            f"{shared.label} is a table, whose version states its files. Change the table, and "
            "commit it without a delivery, --files or --remove. To undo a commit, pass the earlier "
            "--table-version with --allow-rollback."
        )
    else:
        cause = listing.rollback_cause
        if shared.format not in (None, listing.format):
            cause = f"The location had the format {shared.format}, and now has {listing.format}"
        elif shared.table and table and shared.table.table_id != table.table_id:
            cause = (
                f"The location had the table {shared.table.table_id}, and now has {table.table_id}"
            )
        if not cause or request.allow_rollback:
            return []
        message = f"{cause}. If its rows are to replace the committed ones, pass --allow-rollback."
        return [Obstacle("table_conflict", message)]
    return [Obstacle("invalid_change", message)]


@dataclass(frozen=True, slots=True)
class SharedCommit:
    """A listing whose files the workers have loaded. Its mappings are by encoded source."""

    listed: ListedFiles
    sources: Mapping[bytes, Source]
    loaded: Mapping[bytes, ItemState]
    committed: Mapping[bytes, ShareItem]

    def resolve_request(
        self, request: CommitRequest, changes: DiskChanges, paths: PathIndex
    ) -> Resolution:
        """Return the table's version as a full list, or else the result of the other resolvers."""
        if not self.listed.listing.table:
            return resolve_request(request, changes, paths)
        dataset = changes.replicas.dataset
        additions = (
            Addition(self._get_block_id(key), self.sources[key].path) for key in self.listed.keys
        )
        delivery = Delivery(
            dataset=dataset.name,
            previous=request.previous,
            parent=dataset.latest_snapshot or "none",
            row_count=request.expect_rows,
            is_full_list=True,
            additions=tuple(sorted(additions, key=lambda addition: addition.path)),
            column_types=request.column_types,
            allow_repeats=request.allow_repeats,
            reinstate=("*",),
        )
        return Resolution(delivery)

    def attach_sources(self, candidate: Candidate, parent: PackedBlocks[HeldBlock]) -> Candidate:
        """Return `candidate` with the source of each new block, and of each that has moved."""
        changes = candidate.changes
        blocks = self._pin_blocks(changes.blocks, self.loaded.keys() - self.committed.keys())
        differences = blocks.entries.compare_entries(parent.entries)
        if not all(new.source for _, _, new in differences if new):  # removed, and added again
            blocks = self._pin_blocks(blocks, self.loaded)
        changes = DiskChanges(changes.replicas, blocks, changes.committed_ids, changes)
        paths = PathIndex(blocks, candidate.paths)
        superseded = self._pin_replaced_blocks(candidate.superseded, blocks)
        return Candidate(changes, paths, candidate.obstacles, superseded)

    def update_location(
        self, changes: DiskChanges, parent: PackedBlocks[HeldBlock]
    ) -> SharedLocation:
        """Return the record for the snapshot of `changes`, whose blocks have their sources."""
        shared, listing = changes.replicas.dataset.shared, self.listed.listing
        assert shared
        differences = changes.blocks.entries.compare_entries(parent.entries)
        former_keys = {decode_pinned_source(old.source).source for _, old, _ in differences if old}
        ignored, is_complete = [], True
        for key in self.listed.keys - (self.committed.keys() - former_keys):
            found = self._find_block(changes.blocks, key)
            if found and decode_pinned_source(found[1].source).source == key:
                continue
            if found or (key in self.loaded and self.loaded[key].block_id in changes.committed_ids):
                ignored.append(xxh3_64_digest(key))
            else:
                is_complete = False
        schemas = {listing.schema.compute_key(): listing.schema} if listing.schema else {}
        return replace(
            shared,
            format=listing.format,
            table=listing.table,
            schemas=shared.schemas | schemas,
            ignored_sources=b"".join(sorted(ignored)),
            listing_digest=listing.digest if is_complete else "",
        )

    def _get_block_id(self, key: bytes) -> str:
        return (self.committed.get(key) or self.loaded[key]).block_id

    def _find_block(
        self, blocks: PackedBlocks[HeldBlock], key: bytes
    ) -> tuple[str, HeldBlock] | None:
        """Return the identity and the entry in `blocks` of the block that a source gives."""
        if key not in self.committed and key not in self.loaded:
            return None
        block_id = self._get_block_id(key)
        identity = (
            block_id if block_id in blocks else get_identity(block_id, self.sources[key].path, 0)
        )
        return (identity, blocks[identity]) if identity in blocks else None

    def _pin_blocks(
        self, blocks: PackedBlocks[HeldBlock], keys: Iterable[bytes]
    ) -> PackedBlocks[HeldBlock]:
        """Give each block the best of its own source and those of `keys`."""
        best: dict[str, HeldBlock] = {}
        for key in keys:
            if found := self._find_block(blocks, key):
                block = best.get(*found)
                known = decode_pinned_source(block.source).source if block.source else None
                if known is None or self._rank_source(key, block) > self._rank_source(known, block):
                    best[found[0]] = replace(block, source=self._pin_source(key))
        return blocks.apply_changes(best.items())

    def _pin_replaced_blocks(
        self, superseded: list[SupersededChange], blocks: PackedBlocks[HeldBlock]
    ) -> list[SupersededChange]:
        """Return `superseded` with the source of each added block that `blocks` lacks."""
        if not superseded:
            return superseded
        keys = {state.block_id: key for key, state in self.loaded.items()}
        result = []
        for change in superseded:
            sources = {
                block_id: self._pin_source(keys[block_id])
                for block_id in unpack_ids(np.frombuffer(change.added_ids, ID_TYPE))
                if block_id in keys and block_id not in blocks
            }
            result.append(change._replace(replaced_sources=pack_block_sources(sources)))
        return result

    def _pin_source(self, key: bytes) -> bytes:
        return encode_pinned_source(PinnedSource(key, self.loaded[key].version_id))

    def _rank_source(self, key: bytes, block: HeldBlock) -> tuple[bool, bool]:
        """Prefer a listed source, and then the one at the block's path."""
        return key in self.listed.keys, key in self.sources and self.sources[key].path == block.path
