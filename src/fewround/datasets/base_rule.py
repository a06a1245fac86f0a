"""The rules for a request that may be delayed: other commits have followed its `base`."""

from fewround.datasets.difference import Difference
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.outcome import create_outcome
from fewround.datasets.removals import omit_unproven_removals
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Snapshot
from fewround.store.records import HeldBlock


def has_stale_base(difference: Difference) -> bool:
    """A base that a restore has discarded has no position among the snapshots."""
    dataset, base = difference.dataset, difference.request.base
    return base in dataset.snapshots and base != dataset.latest_snapshot


def check_reinstatement(difference: Difference, base: Snapshot) -> list[Obstacle]:
    """Refuse a request without new blocks that reinstates a block removed after `base`."""
    if not (difference.request.reinstate and difference.added <= difference.reinstated):
        return []
    paths = [difference.blocks[x].path for x in difference.added if x in base.table.entries]
    if not paths:
        return []
    cause = f"A commit after snapshot {base.id} has removed {min(paths)}, which this one reinstates"
    return [_create_obstacle(difference, cause, min(paths))]


def list_candidate_ids(difference: Difference) -> list[str]:
    """Return the snapshots after the base whose counts agree with the stated result."""
    request, dataset = difference.request, difference.dataset
    is_whole_list = request.files is not None and not request.incremental
    if difference.has_all_hashes if is_whole_list else request.expect_rows is None:
        return []
    is_block_count_stated = is_whole_list and not dataset.worker_local_paths
    return [
        snapshot_id
        for snapshot_id, record in dataset.snapshots.items()
        if record.sequence > dataset.snapshots[request.base or ""].sequence
        and request.expect_rows in (None, record.summary.row_count)
        and (not is_block_count_stated or record.summary.block_count == len(difference.blocks))
        and not (snapshot_id == dataset.latest_snapshot and _is_compaction(difference))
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
            is_removed = key in base.table.entries and match_globs(request.remove, [old.path])
            if is_whole_list or (is_removed and not new):
                return []
        if not (old and new) and (block := new or old) and block.row_count:
            changed_path = max(changed_path, block.path)
    if not (changed_path and required_names <= matched_names):
        return []
    cause = (
        f"Snapshot {candidate.id} follows {base.id} and already has the stated result, but differs "
        f"in {changed_path}. Only --files with all paths and hashes distinguishes the two"
    )
    return [_create_obstacle(difference, cause, changed_path)]


def _is_compaction(difference: Difference) -> bool:
    """Return whether the logs of Delta tables show that the result has the latest rows."""
    if not difference.dataset.table_versions or difference.row_count != difference.latest.row_count:
        return False
    changes = omit_unproven_removals(create_outcome(difference, []), difference).changes
    return all(change.kind == "added" for change in changes)


def _create_obstacle(difference: Difference, cause: str, path: str) -> Obstacle:
    message = (
        f"{cause}. If the commit is delayed or repeated, discard it. Otherwise commit with "
        f"--parent {difference.dataset.latest_snapshot} and no --base."
    )
    return Obstacle("stale_parent", message, paths=(path,))
