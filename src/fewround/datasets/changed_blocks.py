"""The blocks that a commit must examine, found without visiting the unchanged ones."""

import re
from collections.abc import Iterator, Set
from itertools import chain

from fewround.datasets.copies import get_file_identity
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.key_sets import KeyCollector
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.settled import SettledBlocks
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.store.records import HeldBlock

_TEXT_SEARCH_SPEEDUP = 8  # against decoding a file


def find_changed_identities(
    latest: PackedBlocks[HeldBlock],
    request: CommitRequest,
    replicas: ReplicaIndex,
    settled: SettledBlocks,
) -> Set[str]:
    """Return the committed and held identities that a rule can concern.

    Most are in the order of the tables' buckets, in which millions of look-ups are much faster.
    """
    copies, files = replicas.copies, request.files
    is_whole_list = files is not None and not request.incremental
    if not latest:
        return replicas.blocks.keys()  # a view, which takes no memory
    if is_whole_list and replicas.has_local_paths:
        # One listed path can stand for many blocks.
        return {key: None for table in (latest, replicas.blocks) for key in table}.keys()
    changed = KeyCollector()
    add_keys = changed.add_keys
    add_keys(key for key, _, _ in settled.entries.compare_entries(latest.entries))
    add_keys(chain(copies.duplicated, copies.pieces))
    if files and request.incremental:
        add_keys(key for name in files for key in copies.find_identities(name))
    elif files:
        add_keys(
            key
            for key, block in copies.whole.iterate_items()
            if files.get(block.path, "") not in (None, block.id)
        )
    for glob in request.remove:
        add_keys(_match_committed_blocks(glob, latest, replicas))
    if settled.tombstones:
        add_keys(key for key in _iterate_recent_copies(replicas) if key in settled.tombstones)
    if table_workers := {worker for worker, x in replicas.inventories.items() if x.table}:
        tombstones = settled.tombstones.iterate_items()  # a live one may be new, at any age
        add_keys(key for key, block in tombstones if not table_workers.isdisjoint(block.holders))
    for key in changed:
        locations = set(block.get_locations() if (block := latest.get(key)) else ())
        if not replicas.has_local_paths:
            locations.update(replicas.list_names(key), [block.path] if block else [])
        elif block := copies.whole.get(key):
            locations.update(block.locations)
        for location in locations:
            add_keys(chain(copies.find_located(location), settled.find_renamed(location)))
    return changed.get_keys()


def _match_committed_blocks(
    glob: str, latest: PackedBlocks[HeldBlock], replicas: ReplicaIndex
) -> Iterator[str]:
    """Yield at least the blocks that `glob` matches and that are held as they were committed."""
    prefix = re.split(r"[*?[]", glob)[0]
    keys = replicas.copies.find_prefixed(prefix, len(latest) // _TEXT_SEARCH_SPEEDUP)
    for key, block in (
        latest.entries.iterate_items(_get_longest_literal(glob))
        if keys is None
        else ((key, latest.get(key)) for key in keys)
    ):
        if block and match_globs([glob], list_committed_names(block)):
            yield key


def _iterate_recent_copies(replicas: ReplicaIndex) -> Iterator[str]:
    """Yield the identity of each file that has changed since its worker's last commit."""
    for worker, table in replicas.copies.files.items():
        yield from map(
            get_file_identity, table.list_changed_files(replicas.dataset.get_commit_time(worker))
        )


def _get_longest_literal(glob: str) -> str:
    """Return text that every name has which `glob` matches."""
    return max(re.split(r"[*?]", glob.partition("[")[0]), key=len)
