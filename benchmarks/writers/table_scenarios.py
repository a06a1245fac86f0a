"""Delta and Iceberg tables, whose directories keep the files of overwritten rows."""

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from writers.dataset import generate_policies


def write_delta_table(directory):
    for seed in (1, 2):
        table = generate_policies(seed)
        table = table.append_column("year", pa.repeat(2030, len(table)))
        write_deltalake(directory, table, mode="overwrite", partition_by=["year"])


def link_files(dataset, source_directory):
    dataset.directory.mkdir()
    for path in source_directory.rglob("*.parquet"):
        (dataset.directory / path.name).symlink_to(path)


def write_delta_in_place(dataset):
    write_delta_table(dataset.directory)
    dataset.expect_refusal("with the row count of its files", "--expect-rows", 80_000)
    dataset.expect_commit("a Delta table", [generate_policies(2)])


def link_delta_partition(dataset):
    write_delta_table(dataset.staging_directory)
    dataset.directory.mkdir()
    link = dataset.directory / "year=2030"
    link.symlink_to(dataset.staging_directory / link.name)
    dataset.expect_refusal("a link to a partition")
    link.unlink()
    table = DeltaTable(dataset.staging_directory).to_pyarrow_table()
    pq.write_table(table, dataset.directory / "export.parquet")
    dataset.expect_commit("an export of the current rows", [table])


def link_delta_files(dataset):
    write_delta_table(dataset.staging_directory)
    link_files(dataset, dataset.staging_directory)
    dataset.expect_refusal("a link to each file")


def write_iceberg_table(warehouse):
    """Return the directory of the table's data files."""
    catalog = SqlCatalog("local", uri="sqlite:///:memory:", warehouse=warehouse.as_uri())
    catalog.create_namespace("insurance")
    table = catalog.create_table("insurance.claims", generate_policies(1).schema)
    table.append(generate_policies(1))
    table.overwrite(generate_policies(2))
    return next(warehouse.rglob("*.parquet")).parent


def link_iceberg_directory(dataset):
    dataset.directory.symlink_to(write_iceberg_table(dataset.staging_directory))
    dataset.expect_refusal("the dataset's directory is a link to the table's data")


def link_iceberg_files(dataset):
    link_files(dataset, write_iceberg_table(dataset.staging_directory))
    dataset.expect_refusal("a link to each file")


SCENARIOS = [
    write_delta_in_place,
    link_delta_partition,
    link_delta_files,
    link_iceberg_directory,
    link_iceberg_files,
]
