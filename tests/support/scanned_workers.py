"""Workers with real directories and Delta tables, whose scans a dataset commits in one process."""

import shutil
from types import SimpleNamespace

import pyarrow as pa
import pytest
from deltalake import DeltaTable, Field, Schema, convert_to_deltalake, write_deltalake
from msgspec.structs import replace

from fewround.blocks.scanning.scanner import Scanner, scan_directory
from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.inventories.submission_check import SubmissionCheck
from fewround.datasets.table_copies import TableCopies
from fewround.protocol.api import CommitRequest
from fewround.protocol.messages import ScanReply
from tests.support.blocks import DATASET, DataDirectory


class Workers:
    """Each scan is a worker's first, so that no result depends on what a worker remembers.

    The rows have the columns `x` and `month`. A method's `names` are the workers that answer.
    """

    def __init__(self, dataset, root):
        self.dataset, self.root, self.outcome = dataset, root, None
        self.data = {name: DataDirectory(root / name) for name in "abcd"}
        dataset.create(1)

    def get_record(self):
        return self.dataset.open_repository().datasets[DATASET]

    def scan_workers(self, names, request=None):
        shutil.rmtree(self.root / "state", ignore_errors=True)
        scanners = {
            name: Scanner(self.data[name].directory.parent, self.root / "state" / name)
            for name in names
        }
        inventories = {name: scanner.scan_dataset(DATASET) for name, scanner in scanners.items()}
        copies = TableCopies(self.get_record().table_state, request or CommitRequest(), inventories)
        for name, version in copies.list_version_queries().items():
            files = scanners[name].list_version_files(DATASET, version)
            inventories[name] = replace(inventories[name], stated_version=files)
        return inventories

    def commit_files(self, names="a", **options):
        """Return the sorted `x` of the new snapshot, or the codes of a refusal's obstacles."""
        request = CommitRequest(**options)
        arguments = DATASET, request, self.scan_workers(names, request)
        self.outcome = self.dataset.run(commit_dataset(self.dataset.open_repository(), *arguments))
        return {obstacle.code for obstacle in self.outcome.obstacles} or self.read_values()

    def get_message(self):
        return " ".join(obstacle.message for obstacle in self.outcome.obstacles)

    def read_values(self):
        """Return the sorted `x` of the latest snapshot, from any copies of its blocks."""
        repository = self.dataset.open_repository()
        snapshot_id = repository.datasets[DATASET].latest_snapshot
        blocks = self.dataset.run(repository.load_snapshot(DATASET, snapshot_id)).blocks
        copies = {
            file.block_id: (data, file)
            for data in self.data.values()
            for file in data.scan_files().values()
            if not file.piece
        }
        return sorted(
            value
            for data, file in (copies[block.id] for block in blocks)
            for value in data.read_values(file, "x")
        )

    def find_uncommitted(self, names="a"):
        """Return the paths for which a job without a snapshot is refused."""
        inventories, locations = self.scan_workers(names), BlockLocations()
        for name, inventory in inventories.items():
            locations.record_scan(name, ScanReply(1, DATASET, None, "version", inventory))

        async def scan_dataset(*_, **__):
            return inventories

        registry = SimpleNamespace(list_known_workers=lambda: set(self.data), now=0.0)
        core = SimpleNamespace(registry=registry, get_locations=lambda _: locations)
        driver = SimpleNamespace(core=core, scan_dataset=scan_dataset)
        check = SubmissionCheck(self.dataset.open_repository(), driver)
        refusal = self.dataset.run(check.check_dataset(DATASET, 0)).refusal
        return list(refusal.terms) if refusal else []

    def list_hashes(self, name="a"):
        return {
            file.path: file.block_id for file in scan_directory(self.data[name].directory).files
        }

    def write_month(self, month, value=None, name="a", mode="append"):
        rows = pa.table({"x": [month if value is None else value], "month": [month]})
        write_deltalake(self.data[name].directory, rows, mode=mode, partition_by=["month"])

    def write_plain_month(self, month, value=None, name="a"):
        value = int(month) if value is None else value
        return self.data[name].write_file(f"month={month}/part-{value}.parquet", {"x": [value]})

    def create_table(self, name="a"):
        schema = pa.schema({"x": pa.int64(), "month": pa.int64()})
        DeltaTable.create(self.data[name].directory, schema, partition_by=["month"])

    def open_table(self, name="a"):
        return DeltaTable(self.data[name].directory)

    def get_table_id(self, name="a"):
        return self.open_table(name).metadata().id

    def update_month(self, month, value, name="a"):
        self.open_table(name).update({"x": str(value)}, predicate=f"month = {month}")

    def convert_directory(self, partition_type="long", name="a"):
        schema = Schema([Field("month", partition_type)])
        directory = self.data[name].directory
        convert_to_deltalake(directory, partition_by=schema, partition_strategy="hive")

    def vacuum_table(self, name="a"):
        self.open_table(name).vacuum(0, dry_run=False, enforce_retention_duration=False)

    def expire_versions(self, name="a"):
        """Leave only a checkpoint and the latest version in the log."""
        self.open_table(name).create_checkpoint()
        for path in sorted(self.data[name].directory.glob("_delta_log/*.json"))[:-1]:
            path.unlink()

    def clear_directory(self, name):
        shutil.rmtree(self.data[name].directory)
        self.data[name].directory.mkdir()

    def remove_log(self, name):
        shutil.rmtree(self.data[name].directory / "_delta_log")

    def copy_directory(self, source, targets):
        for target in targets:
            shutil.rmtree(self.data[target].directory)
            shutil.copytree(self.data[source].directory, self.data[target].directory)


@pytest.fixture
def workers(dataset, tmp_path):
    return Workers(dataset, tmp_path / "workers")
