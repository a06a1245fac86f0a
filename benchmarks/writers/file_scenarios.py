"""Deliveries by pyarrow and rsync."""

import os
import signal
import subprocess
import time
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from writers.dataset import generate_policies


def write_parts(table, directory, file_row_count, **options):
    ds.write_dataset(
        table,
        directory,
        format="parquet",
        max_rows_per_file=file_row_count,
        max_rows_per_group=file_row_count,
        existing_data_behavior="overwrite_or_ignore",
        use_threads=False,
        **options,
    )


def retry_pyarrow_append(dataset):
    first, second = generate_policies(1), generate_policies(2)
    pq.write_to_dataset(first, dataset.directory)
    dataset.expect_commit("first night", [first])
    pq.write_to_dataset(second, dataset.directory)
    expected_files = dataset.list_files()
    pq.write_to_dataset(second.slice(0, 400), dataset.directory)
    dataset.expect_refusal("a failed attempt left 1% of the rows")
    (dataset.list_files() - expected_files).pop().unlink()
    dataset.expect_commit("its file is deleted", [first, second])


def state_rewrite(table):
    return "--remove", "*", "--expect-rows", len(table)


def leave_pyarrow_parts(dataset):
    table = generate_policies(1)
    write_parts(table, dataset.directory, 10_000)
    dataset.expect_commit("four parts", [table])
    write_parts(table, dataset.directory, 14_000)
    dataset.expect_refusal("overwritten by three parts")
    (dataset.directory / "part-3.parquet").unlink()
    dataset.expect_commit("the fourth is deleted", [table], *state_rewrite(table))


def interrupt_pyarrow_overwrite(dataset):
    table = generate_policies(1)
    write_parts(table, dataset.directory, 10_000)
    dataset.expect_commit("four parts", [table])
    write_parts(table.sort_by("age").slice(0, 20_000), dataset.directory, 10_000)
    dataset.expect_refusal("two are overwritten in another order", *state_rewrite(table))
    write_parts(table.sort_by("age"), dataset.directory, 10_000)
    dataset.expect_commit("all are overwritten", [table], *state_rewrite(table))


def deliver_policy_months(dataset, columns, path_template):
    """Each month has the same policies without identifiers, so most rows equal earlier ones."""
    dataset.declare_settings("--row-identity", "none")
    portfolio, months = generate_policies(1).select(columns), []
    for month in range(1, 5):
        rate = 0.02 * np.exp(-0.01 * portfolio["age"].to_numpy())
        claims = pa.array(np.random.default_rng(month).poisson(rate))
        months.append(portfolio.append_column("claims", claims))
        path = dataset.directory / path_template.format(month)
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(months[-1], path)
        if month > 1:
            dataset.expect_commit(f"month {month}", months)
    pq.write_table(months[-1].sort_by("age"), path.with_name("copy.parquet"), compression="zstd")
    dataset.expect_refusal("the last month again, in another order and codec")


def interrupt_rsync(dataset, *options):
    tables = [generate_policies(seed) for seed in range(3)]
    command = ["rsync", "-a", *options, f"{dataset.staging_directory}/", dataset.directory]
    pq.write_table(tables[0], dataset.staging_directory / "a.parquet")
    subprocess.run(command, check=True)
    dataset.expect_commit("first night", tables[:1])
    for name, table in zip("bc", tables[1:], strict=True):
        pq.write_table(table, dataset.staging_directory / f"{name}.parquet")
    with subprocess.Popen([*command, "--bwlimit=300"], start_new_session=True) as process:
        while not any(dataset.directory.rglob("b.parquet")):
            time.sleep(0.02)
        time.sleep(0.8)
        os.killpg(process.pid, signal.SIGSTOP)
        dataset.expect_refusal("one of two files has arrived")
        os.killpg(process.pid, signal.SIGTERM)
        os.killpg(process.pid, signal.SIGCONT)
    time.sleep(1)
    if options:  # otherwise rsync deletes its temporary file, and leaves no trace
        dataset.expect_refusal("rsync was terminated")
    subprocess.run(command, check=True)
    dataset.expect_commit("rsync has run again", tables)


def create_variant(name, scenario):
    scenario.__name__ = name
    return scenario


SCENARIOS = [
    retry_pyarrow_append,
    leave_pyarrow_parts,
    interrupt_pyarrow_overwrite,
    *(
        create_variant(
            f"policy_months_{name}",
            partial(deliver_policy_months, columns=columns, path_template=path_template),
        )
        for name, columns, path_template in [
            ("banded", ["age"], "{}.parquet"),
            ("partitioned", ["age", "vehicle_value"], "month={}/part.parquet"),
            ("without_month", ["age", "vehicle_value"], "{}.parquet"),
        ]
    ),
    interrupt_rsync,
    *(
        create_variant(f"rsync_{name}", lambda x, option=option: interrupt_rsync(x, option))
        for name, option in [
            ("partial", "--partial"),
            ("partial_directory", "--partial-dir=.rsync-partial"),
            ("delay_updates", "--delay-updates"),
            ("in_place", "--inplace"),
        ]
    ),
]
