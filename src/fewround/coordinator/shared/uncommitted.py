"""The files of a shared location that show a forgotten commit."""

import asyncio
from collections.abc import Mapping

from msgspec.structs import replace
from xxhash import xxh3_64_digest

from fewround.coordinator.inventories.uncommitted import Uncommitted, describe_uncommitted
from fewround.coordinator.shared.workers import ListedFiles
from fewround.errors import Reason, create_reason
from fewround.protocol.shares import Failure, ShareItem
from fewround.protocol.sources import TableVersion, decode_source
from fewround.store.records import DatasetRecord

_HASH_BYTES = 8


async def find_changes(
    dataset: DatasetRecord, committed: Mapping[bytes, ShareItem], listed: ListedFiles
) -> Reason | None:
    """Return a refusal for a new plain file, or for any difference in a table's files."""
    assert dataset.shared
    ignored, listing = dataset.shared.ignored_sources, listed.listing
    committed_table = dataset.shared.table
    if listing.digest == dataset.shared.listing_digest and not listing.problems:
        return None

    def describe_changes() -> Reason | None:
        hashes = {ignored[n : n + _HASH_BYTES] for n in range(0, len(ignored), _HASH_BYTES)}
        new_keys = (
            key for key in listed.keys - committed.keys() if xxh3_64_digest(key) not in hashes
        )
        paths = {decode_source(key).path for key in new_keys}
        changes = [Uncommitted(path, path) for path in sorted(paths)]
        if listing.table:
            removed = {decode_source(key).path for key in committed.keys() - listed.keys} - paths
            changes += [Uncommitted(path, f"the removal of {path}") for path in sorted(removed)]
        changes += [
            Uncommitted(problem.path, f"{problem.path} ({problem.message.rstrip('.')})", False)
            for problem in listing.problems
        ]
        if changes and _has_only_other_schema(committed_table, listing.table):
            message = (
                f"The table of dataset {dataset.name!r} has another schema than its last commit "
                f"records. Run `fewround dataset commit {dataset.name}` without --table-version, "
                f"or pass `--snapshot {dataset.latest_snapshot}`."
            )
            return create_reason("uncommitted_changes", message, [dataset.name])
        return describe_uncommitted(dataset, changes) if changes else None

    return await asyncio.to_thread(describe_changes)


def _has_only_other_schema(committed: TableVersion | None, listed: TableVersion | None) -> bool:
    if not (committed and listed) or committed == listed:
        return False
    return replace(committed, schema_id=listed.schema_id) == listed


def describe_unlisted_location(dataset: DatasetRecord, failure: Failure) -> Reason:
    message = (
        f"The location of dataset {dataset.name!r} cannot be checked for uncommitted files. "
        f"{failure.message} To fit without that check, pass `--snapshot {dataset.latest_snapshot}`."
    )
    return create_reason("unreachable_blocks", message, [dataset.name])
