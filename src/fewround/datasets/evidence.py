"""What a request and the answering workers prove about the files of the other workers."""

from fewround.datasets.difference import Difference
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
    """Return whether a last holder of the block is silent, and no other's Delta log removes it."""
    block, replicas = difference.previous[key], difference.replicas
    return not set(block.holders).isdisjoint(replicas.silent_workers) and not any(
        (file := find_file(replicas.copies.files.get(worker, ()), block.path))
        and file.is_live is False
        for worker in block.holders
    )


def has_deletion_evidence(difference: Difference, key: str) -> bool:
    """A silent holder, an empty disk and an unreadable path do not show a deletion."""
    block, replicas = difference.previous[key], difference.replicas
    holders = replicas.workers.intersection(block.holders)  # the others are silent or retired
    return not has_silent_copy(difference, key) and (
        not holders
        or any(
            (inventory.files or inventory.table)
            and not any(
                x.path == "." or f"{block.path}/".startswith(f"{x.path}/")
                for x in inventory.problems
            )
            for inventory in map(replicas.inventories.__getitem__, holders)
        )
    )


def has_replacement_evidence(difference: Difference, key: str) -> bool:
    """Other content on a worker that never held the committed version may be an earlier one."""
    successor, holders = difference.find_successor(key) or "", difference.previous[key].holders
    return (
        has_deletion_evidence(difference, key)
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
    )


def _has_new_row_count(difference: Difference) -> bool:
    """Return whether the row count differs from the parent's, less the rows of --remove."""
    removed = filter(difference.matches_remove, difference.dropped)
    removed_count = sum(difference.previous[key].row_count for key in removed)
    return difference.row_count != difference.latest.row_count - removed_count
