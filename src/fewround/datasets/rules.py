"""Four rules of a commit; `schema_rule.py` has the fifth.

Each is a function of the difference, and yields its obstacles.
`loss_rule.py` and `delivery_rule.py` have the two longer rules, and `repeats.py` compares the rows
of files. journal/commit-rules.md has the alternatives.
"""

from collections.abc import Iterator, Sequence, Set
from itertools import islice

from msgspec.structs import replace

from fewround.datasets.delivery_rule import check_finished_delivery
from fewround.datasets.delta_rule import check_delta_tables, is_removed_by_later_version
from fewround.datasets.difference import Difference, find_conflicts
from fewround.datasets.evidence import has_deletion_evidence, is_unlisted
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.loss_rule import check_stated_loss
from fewround.datasets.obstacles import create_block_obstacle, create_obstacle, report_blocks
from fewround.datasets.path_rule import check_paths
from fewround.datasets.remedies import add_options
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.skipped_files import check_skipped_files
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT, Obstacle
from fewround.protocol.datasets import Snapshot
from fewround.store.records import HeldBlock

_MAXIMUM_UNLISTED_COUNT = MAXIMUM_LISTED_FILE_COUNT
# Independent writers can produce equal bytes for so few rows. A larger equal file is a replica.
_MAXIMUM_COINCIDENT_ROW_COUNT = 1000


def find_obstacles(difference: Difference) -> list[Obstacle]:
    rules = (
        check_order,
        check_finished_delivery,
        check_repeated_files,
        check_stated_loss,
        check_delta_tables,
        check_paths,
    )
    return [add_options(obstacle, difference) for rule in rules for obstacle in rule(difference)]


def check_order(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles if the request would undo a later commit, or skip an earlier delivery."""
    if difference.has_stale_parent and (
        changes := {*difference.added, *difference.dropped, *difference.renamed}
    ):
        paths = [(difference.blocks.get(key) or difference.previous[key]).path for key in changes]
        yield _create_parent_obstacle(difference, paths=paths)
    if difference.files is None:
        return
    replicas, unlisted = difference.replicas, []
    for key in difference.dropped:
        block = difference.previous[key]
        if difference.matches_remove(key) or difference.is_replaced(key):
            continue
        if replicas.count_replicas(key):
            unlisted.append(replicas.blocks[key])
        elif is_unlisted(difference, key) and not (
            has_deletion_evidence(difference, key) or replicas.has_empty_file(block)
        ):
            unlisted.append(block)
    yield from report_blocks("unlisted_files", unlisted)
    if difference.request.incremental and not difference.unmatched_entries:
        yield from check_skipped_files(difference)


def check_declaration_order(difference: Difference, changed_columns: Set[str]) -> list[Obstacle]:
    """Return an obstacle if a delayed --column-type would undo a later one."""
    columns = sorted(changed_columns & difference.request.column_types.keys())
    if not (columns and difference.has_stale_parent):
        return []
    return [_create_parent_obstacle(difference, columns=columns)]


def check_list_omissions(
    latest: PackedBlocks[HeldBlock], request: CommitRequest, replicas: ReplicaIndex
) -> list[Obstacle]:
    """Refuse a list that omits very many files, which a `Difference` would all keep in memory."""
    files = request.files
    if files is None or request.incremental or len(latest) < len(files) + _MAXIMUM_UNLISTED_COUNT:
        return []
    unlisted = (
        block
        for key, block in latest.entries.iterate_items()
        if files.keys().isdisjoint(list_committed_names(block))
        and not match_globs(request.remove, list_committed_names(block))
        and block == replicas.whole.get(key)
        and files.keys().isdisjoint(replicas.list_names(key))
    )
    blocks = list(islice(unlisted, _MAXIMUM_UNLISTED_COUNT))
    if len(blocks) < _MAXIMUM_UNLISTED_COUNT:
        return []
    obstacle = create_block_obstacle("unlisted_files", blocks)
    hint = (
        f"The search ended at {len(blocks):,} files. If the list has only the new files, pass "
        "--incremental. To confirm the removal of the others, pass --remove GLOB."
    )
    return [replace(obstacle, message=f"{obstacle.message} {hint}")]


def check_rollback(difference: Difference, earlier: Snapshot) -> Iterator[Obstacle]:
    """Yield obstacles if the next snapshot would equal `earlier`, and so drop later files."""
    if earlier.table.digest == difference.blocks.digest:
        for obstacle in report_blocks("unlisted_files", list_unconfirmed_removals(difference)):
            yield add_options(obstacle, difference)


def list_unconfirmed_removals(difference: Difference) -> list[HeldBlock]:
    """Return the blocks that a list without new files drops, unless --remove or a log does."""
    if difference.files is None or difference.added:
        return []
    keys = (key for key in difference.dropped if not difference.matches_remove(key))
    return [difference.previous[x] for x in keys if not is_removed_by_later_version(difference, x)]


def check_repeated_files(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles for files that copy another, or that stay beside their replacement."""
    blocks, copies = difference.replicas.blocks, difference.replicas.copies
    # Each listed path must select a block of its own.
    keys = difference.added if difference.files is None else difference.selected
    candidates = map(
        blocks.__getitem__, keys if copies.has_local_paths else copies.duplicated & keys
    )
    yield from report_blocks(
        "duplicate_files",
        (block for block in candidates if len(difference.list_selected_paths(block)) > 1),
    )
    if difference.is_count_stated:
        return
    if copies.has_local_paths:
        yield from report_blocks(
            "ambiguous_replicas",
            (
                block
                for block in filter(None, map(copies.whole.get, difference.added))
                if len(block.holders) > difference.dataset.replica_count
                and 0 < block.row_count <= _MAXIMUM_COINCIDENT_ROW_COUNT
            ),
        )
        yield from _check_overwritten_replicas(difference)
    if undecided := [key for key in difference.superseded if not _is_kept_by_list(difference, key)]:
        conflicts = find_conflicts(difference).keys()
        yield from report_blocks(
            "superseded_copies",
            (blocks[x] for x in undecided if conflicts.isdisjoint(difference.get_locations(x))),
        )


def _check_overwritten_replicas(difference: Difference) -> Iterator[Obstacle]:
    """Refuse blocks that stay although a new file overwrote a copy that no commit recorded."""
    replaced_ids = {
        file.replaced_id
        for key in difference.added
        for worker, file in difference.replicas.iterate_files(key)
        if file.replaced_id
        and (block := difference.latest.get(file.replaced_id))
        and worker not in block.holders
    }
    listed_ids = {x.lower() for x in (difference.request.files or {}).values() if x}
    keys = sorted(replaced_ids - difference.superseded - listed_ids)
    blocks = filter(None, map(difference.blocks.get, keys))
    for obstacle in report_blocks("superseded_copies", blocks):
        hint = (
            "Here, --files needs their hashes, and --remove needs --expect-rows or --incremental."
        )
        yield replace(obstacle, message=f"{obstacle.message} {hint}")


def _is_kept_by_list(difference: Difference, key: str) -> bool:
    """An incremental list says nothing of a block that has moved from a path that it replaces."""
    files = difference.request.files
    return files is not None and not (
        difference.request.incremental
        and difference.find_successor(key)
        and files.keys().isdisjoint(
            difference.replicas.list_names(key) - {difference.previous[key].path}
        )
    )


def _create_parent_obstacle(
    difference: Difference, paths: Sequence[str] = (), columns: Sequence[str] = ()
) -> Obstacle:
    return create_obstacle(
        "stale_parent",
        paths=paths,
        columns=columns,
        examples=[*paths, *(f"the type of column {name!r}" for name in columns)],
        expected=difference.request.parent or "",
        found=difference.dataset.latest_snapshot or "none",
    )
