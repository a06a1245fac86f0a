"""The next snapshot's blocks, as a pure function of the parent's blocks and a delivery."""

from collections.abc import Callable, Collection, Container, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain

from msgspec.structs import replace

from fewround.datasets.globs import iterate_matches, match_globs
from fewround.datasets.obstacles import Example, describe_path, report_examples
from fewround.protocol.block_table import Block, PackedBlocks, get_identity
from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Addition, Delivery
from fewround.store.records import HeldBlock

# Returns the entry of a block that the parent lacks. Only its row count affects the snapshot.
CreateBlock = Callable[[Addition], HeldBlock]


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
) -> AppliedDelivery:
    """Return the blocks after `delivery`. Those of `committed_ids` that `parent` lacks are removed.

    Unless `delivery` is a full list, this takes time only for its entries and its globs' matches.
    """
    removed, unknown_ids = _find_removed_keys(parent, delivery)
    present, unstated = list[Example](), list[Example]()
    listed, new_count = set[str](), 0
    has_parent, is_replacement = bool(parent), delivery.is_full_list and bool(parent)
    additions, changed_keys = delivery.additions, list[str]()
    if is_replacement:
        additions, changed_keys = _omit_unchanged_entries(parent, removed, additions)
    may_reinstate = delivery.previous is not None or "*" in delivery.reinstate

    def iterate_changes() -> Iterator[tuple[str, HeldBlock]]:
        nonlocal new_count
        for addition in additions:
            known = parent.get(addition.block_id) if has_parent else None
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


def _omit_unchanged_entries(
    parent: PackedBlocks[HeldBlock], removed: Container[str], additions: tuple[Addition, ...]
) -> tuple[tuple[Addition, ...], list[str]]:
    """Return the rest of a full list, and the identities of `parent` that it does not repeat.

    One pass over `parent` is several times faster than a search for each entry.
    """
    paths, changed_keys = {item.block_id: item.path for item in additions}, []
    for key, block in parent.entries.create_view(Block).iterate_items():
        if paths.get(key) == block.path and key not in removed:
            del paths[key]
        else:
            changed_keys.append(key)
    return tuple(item for item in additions if item.block_id in paths), changed_keys


def _find_removed_keys(
    parent: PackedBlocks[HeldBlock], delivery: Delivery
) -> tuple[Collection[str], list[str]]:
    """Return the identities that `delivery` removes by id or glob, and its ids that match none."""
    globs = delivery.remove_globs
    matches = iterate_matches(parent, globs)  # it also matches locations, which are only advisory
    keys = {key: None for key, block in matches if match_globs(globs, [block.path])}
    unknown_ids, empty_keys = [], dict[str, list[str]]()
    for block_id in delivery.removals:
        if block_id in parent:
            keys[block_id] = None
        elif block_id in parent.empty_ids:  # files without rows share an id: each entry removes one
            if block_id not in empty_keys:
                items = parent.entries.iterate_items(block_id)
                empty_keys[block_id] = sorted(key for key, block in items if block.id == block_id)
            keys |= dict.fromkeys(empty_keys[block_id][-1:])
            del empty_keys[block_id][-1:]
        else:
            unknown_ids.append(block_id)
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
