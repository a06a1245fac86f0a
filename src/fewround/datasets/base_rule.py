"""The rules for a request that may be delayed: other commits have followed its `base`."""

from collections.abc import Sequence

from fewround.datasets.delta_rule import is_removed_by_later_version
from fewround.datasets.difference import Difference
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.night_names import NightBounds, find_first_night_bounds, find_night_bounds
from fewround.datasets.outcome import create_outcome
from fewround.datasets.removals import omit_unproven_removals
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Snapshot
from fewround.store.records import DatasetRecord, HeldBlock, KeyedCommit


def find_base(
    dataset: DatasetRecord, request: CommitRequest, commits: Sequence[KeyedCommit]
) -> NightBounds:
    """Return the bounds that follow from the first entry of `request.base` that the store has.

    An entry is a snapshot's id or a commit's key. A restore may have discarded it, and an
    interrupted call may not have committed.
    """
    names, key = _list_base_names(request), request.idempotency_key or ""
    snapshot_ids = {commit.idempotency_key: commit.snapshot_id for commit in commits}
    for name in names:
        if base := dataset.snapshots.get(name) or dataset.snapshots.get(snapshot_ids.get(name, "")):
            return find_night_bounds(dataset, commits, key, set(names), base)
    return find_first_night_bounds(dataset, commits, key)


def check_reinstatement(difference: Difference, base: Snapshot) -> list[Obstacle]:
    """Refuse a request without new blocks that reinstates a block removed after `base`."""
    if not (difference.request.reinstate and difference.added <= difference.reinstated):
        return []
    paths = [difference.blocks[x].path for x in difference.added if x in base.table.entries]
    if not paths:
        return []
    cause = f"A commit after snapshot {base.id} has removed {min(paths)}, which this one reinstates"
    return [_create_obstacle(difference, cause, min(paths))]


def list_candidate_ids(difference: Difference, bounds: NightBounds) -> list[str]:
    """Return the snapshots within `bounds` whose counts agree with the stated result."""
    request, dataset = difference.request, difference.dataset
    is_whole_list = request.files is not None and not request.incremental
    if difference.has_all_hashes if is_whole_list else request.expect_rows is None:
        return []
    records = [x for x in dataset.snapshots.values() if x.sequence >= bounds.first_sequence]
    has_equal_rows = bool(records) and is_compaction(difference)
    while records and has_equal_rows:
        has_equal_rows = records.pop().is_compaction
    is_block_count_stated = is_whole_list and not dataset.worker_local_paths
    return [
        record.summary.id
        for record in records
        if request.expect_rows in (None, record.summary.row_count)
        and (not is_block_count_stated or record.summary.block_count == len(difference.blocks))
    ]


def check_candidate(difference: Difference, base: Snapshot, candidate: Snapshot) -> list[Obstacle]:
    """Refuse if `candidate` also satisfies the request, with other rows than its result."""
    entries = difference.blocks.entries.compare_entries(
        candidate.table.entries.create_view(HeldBlock)
    )
    request, files = difference.request, difference.request.files or {}
    is_whole_list = request.files is not None and not request.incremental
    required_names, matched_names, changed_path = set[str](), set[str](), ""

    def list_entries(block: HeldBlock | None) -> set[str]:
        if block is None:
            return set()
        names = files.keys() & set(list_committed_names(block))
        return {name for name in names if (files[name] or block.id).lower() == block.id}

    for key, old, new in entries:
        required_names |= list_entries(new)
        matched_names |= (old_names := list_entries(old))
        if old and not old_names:
            # A rotation moves a block that stays to the path that `request.remove` matches.
            original = old if base.id == "none" else base.table.entries.get(key)
            is_removed = original and all(
                match_globs(request.remove, [x.path]) for x in (original, old)
            )
            if is_whole_list or (is_removed and not new):
                return []
        if not (old and new) and (block := new or old) and block.row_count:
            changed_path = max(changed_path, block.path)
    if changed_path and difference.dataset.worker_local_paths and required_names - matched_names:
        # A path without a worker may also name a block that both snapshots have.
        for _, block in candidate.table.entries.create_view(HeldBlock).iterate_items():
            matched_names |= list_entries(block)
    if not (changed_path and required_names <= matched_names):
        return []
    cause = (
        f"Snapshot {candidate.id} already has the stated result, but differs in {changed_path}. "
        "Only --files with all paths and hashes distinguishes the two"
    )
    return [_create_obstacle(difference, cause, changed_path)]


def is_compaction(difference: Difference) -> bool:
    """Return whether the logs of Delta tables show that the result has the latest rows."""
    if not difference.dataset.table_versions or difference.row_count != difference.latest.row_count:
        return False
    if not all(is_removed_by_later_version(difference, key) for key in difference.dropped):
        return False
    changes = omit_unproven_removals(create_outcome(difference, []), difference).changes
    return all(change.kind == "added" for change in changes)


def _list_base_names(request: CommitRequest) -> Sequence[str]:
    return [request.base] if isinstance(request.base, str) else request.base or ()


def _create_obstacle(difference: Difference, cause: str, path: str) -> Obstacle:
    message = (
        f"{cause}. If the commit is delayed or repeated, discard it. Otherwise commit with "
        f"--parent {difference.dataset.latest_snapshot} and no --base."
    )
    return Obstacle("stale_parent", message, paths=(path,))
