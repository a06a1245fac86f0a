"""The absent blocks that a repeated commit reports as removed: those whose rows were deleted."""

from msgspec.structs import replace

from fewround.datasets.delta_tables import is_ahead, trim_version
from fewround.datasets.difference import Difference
from fewround.protocol.block_table import get_identity
from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT, Change, CommitOutcome


def omit_unproven_removals(outcome: CommitOutcome, difference: Difference) -> CommitOutcome:
    """A silent holder, an empty disk and a Delta compaction do not show that rows were deleted."""
    if sum(change.kind != "added" for change in outcome.changes) >= MAXIMUM_LISTED_FILE_COUNT:
        return outcome  # the truncated list may lack a deletion

    def is_reported(change: Change) -> bool:
        key = get_identity(change.id, change.path, change.row_count)
        return change.kind != "removed" or any(
            _may_have_deleted_rows(difference, x) for x in difference.previous[key].holders
        )

    return replace(outcome, changes=list(filter(is_reported, outcome.changes)))


def _may_have_deleted_rows(difference: Difference, worker: str) -> bool:
    replicas = difference.replicas
    if worker not in replicas.workers:
        return worker not in replicas.silent_workers  # it is retired
    table = replicas.inventories[worker].table
    committed = difference.dataset.table_versions.get(worker)
    if table and committed:
        committed = trim_version(committed, table)
    if not (table and committed and is_ahead(table, committed)):
        return bool(table or replicas.inventories[worker].files)
    return (
        committed.is_partial
        or committed.is_rolled_back
        or table.last_deletion_version is None
        or table.last_deletion_version > committed.version
    )
