"""A dataset's snapshots, the files of one, and the difference of two."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, groupby, islice
from operator import attrgetter

import msgspec

from fewround.datasets.outcome import create_change
from fewround.protocol.block_table import Block, get_identity, sort_blocks
from fewround.protocol.commit import Change
from fewround.protocol.datasets import Snapshot
from fewround.protocol.history import History, HistoryEntry, ListedFile, SnapshotDifference
from fewround.protocol.schema import format_definition
from fewround.store.records import DatasetRecord, HeldBlock

_ENCODED_FILE_COUNT = 2**13  # one call of the encoder holds the interpreter lock throughout


def describe_history(dataset: DatasetRecord) -> History:
    names: defaultdict[tuple[str, bool], list[str]] = defaultdict(list)
    for delivery in dataset.deliveries.values():
        names[delivery.snapshot, delivery.is_superseded].append(delivery.name)
    reverts = {item.snapshot: item.reverts for item in dataset.deliveries.values() if item.reverts}
    tags = group_tags(dataset)
    entries, previous_row_count = [], 0
    for key, record in dataset.snapshots.items():
        summary = record.summary
        entries.append(
            HistoryEntry(
                snapshot=key,
                committed_at=summary.committed_at,
                submitter=summary.submitter,
                block_count=summary.block_count,
                row_count=summary.row_count,
                previous_row_count=previous_row_count,
                deliveries=names[key, False],
                superseded=names[key, True],
                reverts=reverts.get(key),
                tags=tags[key],
                is_expired=dataset.is_expired(key),
            )
        )
        previous_row_count = summary.row_count
    return History(dataset.name, entries[::-1])


def group_tags(dataset: DatasetRecord) -> defaultdict[str, list[str]]:
    """Return the tags of each snapshot."""
    tags = defaultdict(list)
    for name, snapshot_id in sorted(dataset.tags.items()):
        tags[snapshot_id].append(name)
    return tags


def find_parent(dataset: DatasetRecord, snapshot_id: str) -> str | None:
    ids = list(dataset.snapshots)
    return ids[index - 1] if (index := ids.index(snapshot_id)) else None


def encode_files(snapshot: Snapshot, is_expired: bool, has_local_paths: bool) -> bytes:
    """Return the JSON of a snapshot with all of its files, in path order."""
    blocks = sort_blocks(snapshot.table.iterate_blocks())
    files = (ListedFile(block.path, block.id, block.row_count) for block in blocks)
    if has_local_paths:
        entries = (_get_entry(snapshot, block) for block in blocks)
        files = (ListedFile(item.path, item.id, item.row_count, item.locations) for item in entries)
    return msgspec.json.encode(
        {
            "dataset": snapshot.dataset,
            "snapshot": snapshot.id,
            "is_expired": is_expired,
            "row_count": snapshot.row_count,
            "files": _encode_list(files),
        }
    )


def encode_difference(previous: Snapshot, snapshot: Snapshot) -> bytes:
    """Return the JSON of a `SnapshotDifference`. The id of `previous` is empty if there is none."""
    schemas = [
        {name: format_definition(column) for name, column in (item.schema or {}).items()}
        for item in (previous, snapshot)
    ]
    types = {name: (schemas[0].get(name), schemas[1].get(name)) for name in schemas[0] | schemas[1]}
    difference = SnapshotDifference(
        dataset=snapshot.dataset,
        previous_snapshot=previous.id or None,
        snapshot=snapshot.id,
        previous_row_count=previous.row_count,
        row_count=snapshot.row_count,
        changes=[],
        column_types={name: (old, new) for name, (old, new) in types.items() if old != new},
    )
    changes = _encode_list(_iterate_changes(previous, snapshot))
    return msgspec.json.encode(msgspec.structs.asdict(difference) | {"changes": changes})


def _iterate_changes(previous: Snapshot, snapshot: Snapshot) -> Iterator[Change]:
    """Yield the changes in path order. An addition replaces a block that has left its path."""
    removed, added = snapshot.compare_blocks(previous)
    departed = (block for block in removed if not snapshot.get_block(block.id))
    for _, group in groupby(sort_blocks(chain(departed, added)), attrgetter("path")):
        blocks = list(group)
        old_blocks = [_get_entry(previous, old) for old in blocks if not _has_entry(snapshot, old)]
        for block in (_get_entry(snapshot, new) for new in blocks if _has_entry(snapshot, new)):
            names = set(block.get_locations())
            if known := previous.get_block(block.id):
                yield create_change("renamed", block, _get_entry(previous, known))
            elif replaced := [old for old in old_blocks if names.intersection(old.get_locations())]:
                old_blocks.remove(replaced[0])
                yield create_change("replaced", block, replaced[0])
            else:
                yield create_change("added", block)
        yield from (create_change("removed", old) for old in old_blocks)


def _get_entry(snapshot: Snapshot, block: Block) -> HeldBlock:
    entries = snapshot.table.entries.create_view(HeldBlock)
    return entries[get_identity(block.id, block.path, block.row_count)]


def _has_entry(snapshot: Snapshot, block: Block) -> bool:
    return get_identity(block.id, block.path, block.row_count) in snapshot.table


def _encode_list(items: Iterator[object]) -> msgspec.Raw:
    batches = iter(lambda: list(islice(items, _ENCODED_FILE_COUNT)), [])
    return msgspec.Raw(b"[%s]" % b",".join(msgspec.json.encode(batch)[1:-1] for batch in batches))
