"""The next snapshot's blocks, as a pure function of the parent's blocks and a delivery."""

from collections.abc import Callable, Collection, Container, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, compress, islice
from typing import Any, cast

import numpy as np
from msgspec.structs import replace

from fewround.block_ids import iterate_ids, pack_ids
from fewround.datasets.globs import list_path_matches, list_unmatched_globs, match_globs
from fewround.datasets.obstacles import Example, describe_path, report_examples
from fewround.protocol.block_table import Block, PackedBlocks, get_identity
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Snapshot
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.schema import parse_definition
from fewround.store.records import HeldBlock

# Returns the entry of a block that the parent lacks. Only its row count affects the snapshot.
CreateBlock = Callable[[Addition], HeldBlock]
PrefetchBlocks = Callable[[list[str]], None]  # gets the block ids of the next calls of that

_PREFETCHED_COUNT, _COMPARED_COUNT = 2**11, 2**15  # additions in a batch


@dataclass(frozen=True, slots=True)
class AppliedDelivery:
    """`blocks` is only a preview if there are `obstacles`."""

    blocks: PackedBlocks[HeldBlock]
    obstacles: list[Obstacle]


def apply_delivery(
    parent: PackedBlocks[HeldBlock],
    committed_ids: Container[str],
    delivery: Delivery,
    create_block: CreateBlock,
    prefetch_blocks: PrefetchBlocks = lambda _: None,
) -> AppliedDelivery:
    """Return the blocks after `delivery`. Those of `committed_ids` that `parent` lacks are removed.

    Unless `delivery` is a full list, this takes time only for its entries and its globs' matches.
    """
    matched_keys = list_path_matches(parent, delivery.remove_globs)
    removed, unknown_ids = _find_removed_keys(parent, delivery, matched_keys)
    matched_paths = (block.path for _, block in parent.entries.select_items(matched_keys))
    present, unstated = list[Example](), list[Example]()
    listed, new_count = set[str](), 0
    is_replacement = delivery.is_full_list and bool(parent)
    additions, changed_keys = delivery.additions, list[str]()
    if is_replacement:
        additions, changed_keys = _omit_unchanged_entries(parent, removed, additions)
    may_reinstate = delivery.previous is not None or "*" in delivery.reinstate

    def iterate_changes() -> Iterator[tuple[str, HeldBlock]]:
        nonlocal new_count
        for addition, known in _find_known_blocks(parent, additions, prefetch_blocks):
            block = known or create_block(addition)
            key = get_identity(addition.block_id, addition.path, block.row_count)
            is_kept = bool(known or (not block.row_count and key in parent)) and key not in removed
            new_count += not is_kept
            if is_replacement:
                listed.add(key)
            elif is_kept and known:
                present.append(([addition.path], (), f"{addition.path} (as {known.path})"))
                continue
            if not (may_reinstate or known) and block.row_count and is_unstated(key, addition.path):
                unstated.append(describe_path(addition.path))
            if block.path != addition.path:
                yield key, replace(block, path=addition.path)
            elif not is_kept:
                yield key, block

    def is_unstated(key: str, path: str) -> bool:
        return key in committed_ids and not match_globs(delivery.reinstate, [path])

    entries = parent.entries.apply_changes(chain(dict.fromkeys(removed).items(), iterate_changes()))
    has_repeats = len(entries) < len(parent) - len(removed) + new_count
    if is_replacement:
        has_repeats = len(listed) + len(parent) - len(changed_keys) < len(delivery.additions)
        entries = entries.apply_changes((key, None) for key in changed_keys if key not in listed)
    obstacles = [
        *check_globs(delivery, matched_paths),
        *report_examples(
            "invalid_change",
            "The delivery removes blocks that the latest snapshot lacks",
            (((), (), block_id) for block_id in unknown_ids),
            "Commit the deliveries that precede it first, or delete these entries.",
        ),
        *report_examples(
            "invalid_change",
            "The delivery adds blocks that the latest snapshot already has",
            present,
            "Delete these entries. A file with other records needs other bytes.",
        ),
        *report_examples(
            "invalid_change",
            "These added files have the same bytes as another added file",
            _iterate_repeats(delivery.additions, create_block) if has_repeats else (),
            "List each block once. A file with other records needs other bytes.",
        ),
        *report_examples(
            "invalid_change",
            "An earlier commit removed these blocks, so the delivery may be a delayed one",
            unstated,
            "To add them again, pass --reinstate GLOB.",
        ),
    ]
    return AppliedDelivery(parent.replace_entries(entries), obstacles)


def has_result(delivery: Delivery, parent: Snapshot, snapshot: Snapshot) -> bool:
    """Return whether `delivery` turns `parent` into `snapshot`."""
    schema, blocks = snapshot.schema or {}, snapshot.table
    for name, text in delivery.column_types.items():
        if name not in schema or schema[name].type != parse_definition(text).type:
            return False

    def create_block(addition: Addition) -> Any:
        row_count = int(addition.block_id not in blocks.empty_ids)
        return blocks.get(addition.block_id) or Block(addition.block_id, addition.path, row_count)

    applied = apply_delivery(cast(Any, parent.table), (), delivery, create_block)
    return not applied.obstacles and applied.blocks.digest == blocks.digest


def check_globs(delivery: Delivery, matched_paths: Iterable[str]) -> list[Obstacle]:
    """Return an obstacle for a glob without a match, unless the result is stated another way."""
    required = set(delivery.remove_globs).difference(delivery.optional_globs)
    if not required or delivery.is_full_list or delivery.row_count is not None:
        return []
    return report_examples(
        "invalid_change",
        "These globs remove nothing, because no path of the latest snapshot matches them",
        (((), (), repr(glob)) for glob in list_unmatched_globs(required, matched_paths)),
        "A glob matches a whole path that `fewround dataset files` lists, as 'month=1/*' does. "
        "Correct them. If they may match nothing, pass --expect-rows N, or have the producer state "
        "`missing_ok`.",
    )


def check_uncounted_globs(parent: PackedBlocks[HeldBlock], delivery: Delivery) -> list[Obstacle]:
    """Return `check_globs` for a delivery whose `row_count` cannot be compared."""
    matches = parent.entries.select_items(list_path_matches(parent, delivery.remove_globs))
    return check_globs(replace(delivery, row_count=None), (block.path for _, block in matches))


def _omit_unchanged_entries(
    parent: PackedBlocks[HeldBlock], removed: Collection[str], additions: tuple[Addition, ...]
) -> tuple[tuple[Addition, ...], list[str]]:
    """Return the rest of a full list, and the identities of `parent` that it does not repeat."""
    columns, positions, recent = parent.entries.divide_entries()
    changed_keys, rest = list[str](), list[Addition]()
    if columns is not None and positions is not None:
        is_unlisted = np.zeros(len(columns), np.bool_)
        is_unlisted[positions] = True
        removed_positions, is_found = columns.index.find_ids(pack_ids(removed))
        is_kept = is_unlisted.copy()
        is_kept[removed_positions[is_found]] = False
        for batch in _iterate_batches(additions, _COMPARED_COUNT):
            ids, paths = pack_ids([item.block_id for item in batch]), [item.path for item in batch]
            listed, is_equal = columns.find_paths(ids, paths)
            is_equal &= is_kept[listed]
            is_unlisted[listed[is_equal]] = False
            rest += compress(batch, (~is_equal).tolist())
        changed_keys, additions = list(iterate_ids(columns.ids[is_unlisted])), tuple(rest)
    new_paths = {item.block_id: item.path for item in additions}
    for key, block in recent.items():
        if new_paths.get(key) == block.path and key not in removed:
            del new_paths[key]
        else:
            changed_keys.append(key)
    changed = set(changed_keys)  # a further entry of an unchanged block is counted as a repeat
    return tuple(
        item
        for item, known in _find_known_blocks(parent, additions)
        if item.block_id in new_paths and (not known or item.block_id in changed)
    ), changed_keys


def _find_known_blocks(
    parent: PackedBlocks[HeldBlock],
    additions: Iterable[Addition],
    prefetch_blocks: PrefetchBlocks = lambda _: None,
) -> Iterator[tuple[Addition, HeldBlock | None]]:
    """Yield each addition with the block of its id in `parent`."""
    for batch in _iterate_batches(additions, _PREFETCHED_COUNT):
        block_ids = [item.block_id for item in batch]
        prefetch_blocks(block_ids)
        yield from zip(batch, parent.entries.list_blocks(block_ids), strict=True)


def _iterate_batches(additions: Iterable[Addition], size: int) -> Iterator[list[Addition]]:
    remaining = iter(additions)
    return iter(lambda: list(islice(remaining, size)), [])


def _find_removed_keys(
    parent: PackedBlocks[HeldBlock], delivery: Delivery, matched_keys: Iterable[str]
) -> tuple[Collection[str], list[str]]:
    """Return the identities that `delivery` removes by id or glob, and its ids that match none."""
    keys = dict.fromkeys(matched_keys)
    unknown_ids, empty_keys = [], dict[str, list[str]]()
    removals = delivery.removals
    for block_id, is_known in zip(removals, parent.entries.mark_keys(removals), strict=True):
        if is_known:
            keys[block_id] = None
        elif block_id in parent.empty_ids:  # files without rows share an id: each entry removes one
            if block_id not in empty_keys:
                items = parent.entries.iterate_items(block_id)
                empty_keys[block_id] = sorted(key for key, block in items if block.id == block_id)
            keys |= dict.fromkeys(empty_keys[block_id][-1:])
            del empty_keys[block_id][-1:]
        else:
            unknown_ids.append(block_id)
    for copy in delivery.removed_copies:
        if (block := parent.get(copy.block_id)) and block.path == copy.path:
            keys[copy.block_id] = None
    if unknown_ids and delivery.part_count > 1:  # a part may have seen another part's new file
        added_ids = {addition.block_id for addition in delivery.additions}
        unknown_ids = [block_id for block_id in unknown_ids if block_id not in added_ids]
    return keys, unknown_ids


def _iterate_repeats(additions: Iterable[Addition], create_block: CreateBlock) -> Iterator[Example]:
    paths: dict[str, str] = {}  # by block id
    for addition in additions:
        # Equal files that have not arrived may have no rows. They refuse the commit in any case.
        if (
            addition.block_id in paths
            and (block := create_block(addition)).row_count
            and block.holders
        ):
            yield [addition.path], (), f"{addition.path} = {paths[addition.block_id]}"
        paths.setdefault(addition.block_id, addition.path)
