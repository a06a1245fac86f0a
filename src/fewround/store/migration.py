"""Converts the dataset records of formats 1 to 4 when they are read. No I/O.

Nothing is rewritten for it: a commit's key stays where it is, and the next write of a dataset's
record saves its converted fields.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from fewround.protocol.deliveries import DeliveryRecord
from fewround.store.records import DatasetRecord, KeyedCommit
from fewround.store.table_migration import migrate_table_versions


def migrate_dataset(dataset: DatasetRecord, commits: Iterable[KeyedCommit]) -> DatasetRecord:
    """Return `dataset` in format 5. It has its `snapshots`, and `commits` are its other keys."""
    if dataset.latest_snapshot and dataset.committed_members is None:
        times = dataset.change_times  # format 1 has none
        members = tuple(name for name in dataset.members if not times or times.get(name, 0) > 0)
        dataset = replace(dataset, committed_members=members, change_times={})
    # Before format 6, a retirement only removed the worker from `members`.
    retired = set(dataset.committed_members or ()).difference(dataset.members)
    if retired and not dataset.shared:
        dataset = replace(
            dataset, retired_members=tuple(sorted(retired.union(dataset.retired_members)))
        )
    if dataset.table_versions:
        state = migrate_table_versions(dataset.table_versions, dataset.worker_local_paths)
        names = {worker: state.find_table([worker]) for worker in dataset.table_versions}
        dataset = replace(dataset, table_state=state, legacy_tables=names, table_versions={})
    return replace(dataset, deliveries=_convert_keys(dataset, commits))


def _convert_keys(
    dataset: DatasetRecord, commits: Iterable[KeyedCommit]
) -> dict[str, DeliveryRecord]:
    """Return a delivery for each idempotency key, in the order of their snapshots."""
    snapshots = dataset.snapshots
    keyed = [
        KeyedCommit(record.idempotency_key, record.request_digest, record.summary.id)
        for record in snapshots.values()
        if record.idempotency_key
    ]
    keyed += (commit for commit in commits if commit.snapshot_id in snapshots)
    keyed.sort(key=lambda commit: snapshots[commit.snapshot_id].sequence)
    return {
        commit.idempotency_key: DeliveryRecord(
            name=commit.idempotency_key,
            digest=commit.request_digest,
            snapshot=commit.snapshot_id,
            sequence=index,
            committed_at=snapshots[commit.snapshot_id].summary.committed_at,
            is_resolved=True,
        )
        for index, commit in enumerate(keyed)
    }
