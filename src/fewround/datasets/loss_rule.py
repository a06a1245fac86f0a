"""The commit rule that no rows are lost unless the request states the result."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from posixpath import dirname, join

from fewround.datasets.delta_rule import is_converted_block
from fewround.datasets.difference import Difference, find_conflicts
from fewround.datasets.evidence import has_deletion_evidence, has_replacement_evidence, is_unlisted
from fewround.datasets.globs import match_globs
from fewround.datasets.key_sets import subtract_keys
from fewround.datasets.obstacles import (
    create_block_obstacle,
    create_deletion_obstacle,
    create_obstacle,
    describe_versions,
    report_blocks,
)
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle
from fewround.store.records import HeldBlock


def check_stated_loss(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles for lost or omitted rows, unless --expect-rows or --files allows them."""
    losses = [*_check_dropped_blocks(difference), *_check_replacements(difference)]
    yield from losses
    if not difference.is_result_stated:
        yield from _check_omitted_files(difference)
    if not (losses or difference.row_count):  # a failed export would also pass --expect-rows 0
        lost = (key for key in difference.dropped if not difference.matches_remove(key))
        blocks = (difference.previous[key] for key in lost)
        yield from report_blocks("no_rows", (block for block in blocks if block.row_count))
    if entries := difference.unmatched_entries:
        examples = (_describe_entry(difference, name) for name in entries)
        yield create_obstacle("missing_listed_files", paths=entries, examples=examples)
    if difference.request.expect_rows not in (None, difference.row_count):
        yield _create_row_count_obstacle(difference)


def _check_dropped_blocks(difference: Difference) -> Iterator[Obstacle]:
    tombstones: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for key in difference.tombstones:
        for location in difference.get_locations(key):
            tombstones[location].append(difference.replicas.blocks[key])
    missing, outdated, unconfirmed = [], [], []
    is_count_sufficient = difference.is_count_stated and not difference.request.incremental
    for key in difference.dropped:
        block = difference.previous[key]
        # `check_order` examines the blocks that are held or unlisted.
        if (
            difference.replicas.count_replicas(key)
            or difference.matches_remove(key)
            or is_unlisted(difference, key)
        ):
            continue
        if difference.is_replaced(key):
            if not has_replacement_evidence(difference, key):
                unconfirmed.append(block)
        elif versions := [version for x in block.get_locations() for version in tombstones[x]]:
            outdated += versions
        elif not (
            difference.replicas.has_empty_file(block)
            or (is_count_sufficient and has_deletion_evidence(difference, key))
        ):
            missing.append(block)
    if missing:
        yield create_block_obstacle("missing_blocks", missing, "last on")
    if unconfirmed:
        yield create_block_obstacle("unconfirmed_versions", unconfirmed, "last on")
    yield from report_blocks("tombstoned_versions", outdated)


def _list_older_rewrites(difference: Difference) -> Iterator[HeldBlock]:
    """Yield the new files that take the place of later ones with as many rows in their directory.

    A row count does not tell these two versions apart, whereas a list of paths does.
    """
    if difference.files is not None or not difference.is_count_stated:
        return
    dropped: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for key in difference.dropped:
        if not (difference.is_replaced(key) or difference.matches_remove(key)):
            for directory in _list_directories(difference.previous[key].path):
                dropped[directory].append(difference.previous[key])
    added: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for key in difference.added if dropped else ():
        block = difference.replicas.blocks[key]
        if (directories := dropped.keys() & _list_directories(block.path)) and not (
            key in difference.predecessors
            or _matches_reinstate(difference, key)
            # `delta_rule.py` orders a table's files by version, whatever the writer's clock.
            or any(
                file.is_live and worker in difference.dataset.table_versions
                for worker, file in difference.replicas.iterate_files(key)
            )
        ):
            for directory in directories:
                added[directory].append(block)
    for groups in (dropped, added):  # a rewrite within a directory is unrelated to other files
        groups["."] = [x for x in groups["."] if _list_directories(x.path)[1] not in added]
    for directory, blocks in added.items():
        latest_time = max((block.modified_at for block in dropped[directory]), default=0.0)
        # A file of a renamed partition has another id, but the same time and row count.
        versions = {(x.modified_at, x.row_count) for x in dropped[directory]}
        older = [
            x
            for x in blocks
            if 0 < x.modified_at < latest_time and (x.modified_at, x.row_count) not in versions
        ]
        if _count_rows(dropped[directory]) in (_count_rows(blocks), _count_rows(older)):
            yield from older


def _list_directories(path: str) -> list[str]:
    """Return the ancestors of `path`. "." is the dataset, and "" its top-level files."""
    return [".", *accumulate(dirname(path).split("/"), join)]


def _count_rows(blocks: list[HeldBlock]) -> int:
    return sum(block.row_count for block in blocks)


def _matches_reinstate(difference: Difference, key: str) -> bool:
    return match_globs(difference.request.reinstate, difference.replicas.list_names(key))


def _check_replacements(difference: Difference) -> Iterator[Obstacle]:
    """A list of paths does not state which version of a file is meant."""
    smaller, damaged, older = [], [], list(set(_list_older_rewrites(difference)))
    conflicts = find_conflicts(difference).keys()  # no option overcomes their obstacle
    for successor, key in difference.predecessors.items():
        if not conflicts.isdisjoint(difference.get_locations(successor)):
            continue
        if difference.is_hash_listed(successor) or successor in difference.reinstated:
            continue
        if is_converted_block(difference, successor):
            continue
        old, new = difference.previous[key], difference.replicas.blocks[successor]
        if new.modified_at < old.modified_at:
            is_stated = difference.is_count_stated and new.row_count != old.row_count
            if not (is_stated or _matches_reinstate(difference, successor)):
                older.append(new)
        elif new.row_count < old.row_count:
            if not (difference.is_count_stated or difference.matches_remove(key)):
                smaller.append((new, f"{new.path} ({new.row_count:,} rows, not {old.row_count:,})"))
        elif 0 < new.modified_at == old.modified_at and new.row_count == old.row_count:
            damaged.append(new)
    if smaller:
        yield create_obstacle(
            "fewer_rows",
            paths=(location for block, _ in smaller for location in block.get_locations()),
            workers=(worker for block, _ in smaller for worker in block.holders),
            examples=(example for _, example in smaller),
        )
    yield from report_blocks("older_versions", older)
    yield from report_blocks("damaged_files", damaged)


def _check_omitted_files(difference: Difference) -> Iterator[Obstacle]:
    """Report the files that have arrived since the last commit, and that add no rows."""
    replicas = difference.replicas
    # The rule for dropped blocks reports a tombstone that has displaced the current version.
    displaced = {
        location
        for key in difference.dropped
        if not difference.find_successor(key)
        for location in difference.previous[key].get_locations()
    }
    omitted = {
        key
        for key in difference.tombstones
        if difference.has_recent_copy(key) and displaced.isdisjoint(difference.get_locations(key))
    }
    for key in subtract_keys(difference.kept, difference.superseded):
        if (block := replicas.whole.get(key)) and len(paths := replicas.list_paths(block)) > 1:
            previous = difference.previous[key]
            known = map(replicas.get_path, (*previous.locations, *previous.former_locations))
            if not {previous.path, *known}.issuperset(paths):
                omitted.add(key)
    yield from report_blocks("omitted_files", map(replicas.blocks.__getitem__, omitted))


def _describe_entry(difference: Difference, name: str) -> str:
    if name not in (difference.request.files or {}):
        if difference.unmatched_entries[name]:
            return f"{name} (has new content, and the incremental list lacks it)"
        return f"{name} (committed, and --remove does not match it)"
    if keys := difference.unmatched_entries[name]:
        versions = describe_versions(difference.replicas.blocks[key] for key in keys)
        return f"{name} with hash {(difference.files or {})[name]} ({versions})"
    hint = " (only a tombstoned version, which needs --reinstate)"
    return name + hint * (name in difference.tombstoned_names)


def _list_renamed_removals(difference: Difference) -> list[str]:
    return sorted(
        f"{difference.previous[key].path} (now {block.path})"
        for key in filter(difference.matches_remove, difference.dropped)
        if (block := difference.replicas.whole.get(key))
        and difference.previous[key].path not in difference.replicas.list_paths(block)
    )


def _create_row_count_obstacle(difference: Difference) -> Obstacle:
    """Name the partly deleted files if there are too many rows, since they are the likely cause."""
    found, expected = difference.row_count, difference.request.expect_rows or 0
    kept = difference.kept if found > expected else ()
    keys = [
        key
        for key in kept
        if difference.list_lost_holders(key) and not difference.matches_remove(key)
    ]
    obstacle = create_obstacle("unexpected_row_count", found=found, expected=expected)
    if found < expected and (paths := _list_renamed_removals(difference)):
        hint = (
            "--remove matches the committed paths of these renamed files: "
            f"{abbreviate_names(paths)}. To keep them, omit --remove or narrow its glob."
        )
        return Obstacle(obstacle.code, f"{obstacle.message} {hint}")
    if not keys:
        return obstacle
    cause = create_deletion_obstacle(difference, "incomplete_rewrite", keys)
    return Obstacle(
        obstacle.code, f"{obstacle.message} {cause.message}", cause.paths, cause.workers
    )
