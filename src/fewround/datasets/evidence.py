"""What a request and the answering workers prove about the files of the other workers."""

from fewround.datasets.difference import Difference
from fewround.datasets.skipped_files import SIDECAR_PATH
from fewround.protocol.file_table import find_file


def is_unlisted(difference: Difference, key: str) -> bool:
    """Return whether a whole list omits a committed block's path, or has another hash for it."""
    if (files := difference.files) is None or difference.request.incremental:
        return False
    block = difference.previous[key]
    return all(
        difference.is_list_exact and (files[name] or block.id).lower() != block.id
        for name in files.keys() & {block.path, *difference.list_committed_locations(key)}
    )


def has_silent_copy(difference: Difference, key: str) -> bool:
    """Return whether a possible holder of the block is silent, and no Delta log removes it.

    Without a commit, a new member may have received any block, and any member a retired holder's.
    """
    block, replicas, dataset = difference.previous[key], difference.replicas, difference.dataset
    holders = {*block.holders, *dataset.new_members}
    if not holders.issubset(dataset.members):
        holders.update(dataset.members)
    return not holders.isdisjoint(replicas.silent_workers) and not any(
        (file := find_file(replicas.copies.files.get(worker, ()), block.path))
        and file.is_live is False
        for worker in block.holders
    )


def has_deletion_evidence(difference: Difference, key: str) -> bool:
    """Without a commit, each copy may have moved to a silent member, unless a Delta log has it."""
    holders, replicas = difference.previous[key].holders, difference.replicas
    return _is_absent_from_holders(difference, key) and (
        len(replicas.silent_workers) < max(len(holders), difference.dataset.replica_count)
        or any(replicas.inventories[x].table for x in replicas.workers.intersection(holders))
    )


def _is_absent_from_holders(difference: Difference, key: str) -> bool:
    """A silent holder, an empty disk and an unreadable path do not show a deletion."""
    block, replicas = difference.previous[key], difference.replicas
    holders = replicas.workers.intersection(block.holders)  # the others are silent or retired

    def has_scanned_path(worker: str) -> bool:
        inventory = replicas.inventories[worker]
        return bool(inventory.files or inventory.table) and not any(
            x.path == "." or f"{block.path}/".startswith(f"{x.path}/") for x in inventory.problems
        )

    if has_silent_copy(difference, key):
        return False
    if holders:
        return any(map(has_scanned_path, holders))
    return all(map(has_scanned_path, replicas.workers.intersection(difference.dataset.members)))


def may_skip_silent_delivery(difference: Difference) -> bool:
    """Return whether all replicas of a file that an incremental list omits may be silent."""
    return (
        difference.request.incremental
        and not difference.is_count_stated
        and len(difference.replicas.silent_workers) >= difference.dataset.replica_count
    )


def list_emptied_new_members(difference: Difference) -> set[str]:
    """Return the members that have reported their first files since the last commit, and have none.

    There are none if other replicas would show those files, or if the request states all files.
    """
    replicas, request = difference.replicas, difference.request
    if (
        request.expect_rows is not None
        or (request.files is not None and not request.incremental)
        or len(replicas.empty_members) + len(replicas.silent_workers)
        < replicas.dataset.replica_count
    ):
        return set()
    workers = replicas.empty_members.intersection(difference.dataset.new_members)
    return {
        x
        for x in workers
        if not replicas.inventories[x].temporary_paths
        and all(SIDECAR_PATH.search(problem.path) for problem in replicas.inventories[x].problems)
    }


def has_replacement_evidence(difference: Difference, key: str) -> bool:
    """Other content on a worker that never held the committed version may be an earlier one."""
    successor, holders = difference.find_successor(key) or "", difference.previous[key].holders
    return (
        _is_absent_from_holders(difference, key)
        or difference.is_hash_listed(successor)
        or any(
            worker in holders
            and not 0 < file.modified_at <= difference.dataset.get_commit_time(worker)
            for worker, file in difference.replicas.iterate_files(successor)
        )
    )


def is_change_stated(difference: Difference) -> bool:
    """Return whether the statement would fail on a replica that still has the parent's files."""
    if difference.has_all_hashes:
        return True
    if difference.is_count_stated and _has_new_row_count(difference):
        return True
    if difference.is_list_exact and difference.request.incremental:
        return all(
            block_id
            or any(
                x in difference.added or x in difference.renamed for x in difference.listed[name]
            )
            for name, block_id in (difference.request.files or {}).items()
        )
    return difference.is_list_exact and (
        max(len(difference.added), len(difference.dropped)) > len(difference.predecessors)
        or not {block.path for block in difference.previous.values()}.issuperset(
            difference.blocks[key].path for key in difference.renamed
        )
    )


def _has_new_row_count(difference: Difference) -> bool:
    """Return whether the row count differs from the parent's, less the rows of --remove.

    A removal alone is enough if the answering holders have deleted its files, and so do not lag.
    """
    removed = list(filter(difference.matches_remove, difference.dropped))
    if difference.row_count != difference.latest.row_count and all(
        key not in difference.held
        and any(difference.replicas.inventories[x].files for x in difference.list_lost_holders(key))
        for key in removed
    ):
        return True
    removed_count = sum(difference.previous[key].row_count for key in removed)
    return difference.row_count != difference.latest.row_count - removed_count
