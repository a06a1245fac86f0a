"""The datasets by name, and what remains of the deleted ones. No I/O."""

from collections.abc import Mapping

from fewround.store.records import DatasetRecord


class DatasetIndex(dict[str, DatasetRecord]):
    """A deleted dataset is not among the keys, but a subscript returns its empty record.

    So work that began before the deletion finds nothing to do, and its jobs' snapshots still load.
    """

    def __init__(self, records: Mapping[str, DatasetRecord] = {}) -> None:
        super().__init__({name: item for name, item in records.items() if not item.is_deleted})
        self.deleted = {name: item for name, item in records.items() if item.is_deleted}

    def __missing__(self, name: str) -> DatasetRecord:
        return self.deleted[name]


def create_deleted_record(dataset: DatasetRecord) -> DatasetRecord:
    """Return what remains of `dataset`. A new one of its name continues from this record."""
    return DatasetRecord(
        name=dataset.name,
        worker_count=1,
        replica_count=1,
        worker_local_paths=False,
        key_version=dataset.key_version + 1,
        sequence=dataset.sequence,
        checkpoint_sequence=dataset.sequence + 1,
        deleted_sequence=dataset.sequence,
        deleted_snapshots=dataset.deleted_snapshots | dataset.snapshots,
        is_deleted=True,
    )
