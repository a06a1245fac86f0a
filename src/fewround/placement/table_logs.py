"""Which workers have a version of a Delta table's log. Without it, no commit can follow."""

from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.tables import TableLog

LOG_PATH = "_delta_log"


def list_log_holders(replicas: ReplicaIndex, log: TableLog) -> set[str]:
    """Return the answering workers whose log has the live files of `log`, or continues it."""

    tables = replicas.dataset.table_state.tables.values()
    # A commit has accepted these after `log`, even if no history reaches back to it any more.
    later_logs = [
        x.log for x in tables if x.log.version > log.version and x.log.has_same_origin(log)
    ]

    def has_version(other: TableLog) -> bool:
        is_expired = other.has_revision(log.content_revision) is None
        candidates = [log, *(later_logs if is_expired else ())]
        return any(other.has_ancestor(x) or other.has_same_files(x) for x in candidates)

    logs = {worker: replicas.inventories[worker].table_log for worker in replicas.workers}
    return {worker for worker, other in logs.items() if other and has_version(other)}


def list_needed_logs(replicas: ReplicaIndex, worker: str) -> list[TableLog]:
    """Return the worker's log, unless it is set aside or unused. An unknown one is as committed."""
    state = replicas.dataset.table_state
    if worker not in replicas.workers or not (log := replicas.inventories[worker].table_log):
        return [table.log for table in state.tables.values() if worker in table.workers]
    if not (log.paths_digest or log.last_change):
        return []
    is_committed = any(log.has_same_files(table.log) for table in state.tables.values())
    return [log] if is_committed or not any(x.has_ancestor(log) for x in state.superseded) else []


def is_log_prefix(prefix: TableLog, log: TableLog) -> bool:
    """Return whether `log` has the last version of `prefix` too, so that their files can be joined.

    A replica's own `VACUUM` changes no live file, but takes versions that the producer also uses.
    """
    revisions = ((prefix.version, checksum) for checksum in prefix.checksums[-1:])
    has_revision = prefix.table_id == log.table_id and any(map(log.has_revision, revisions))
    return has_revision and log.has_same_history(prefix, prefix.version)
