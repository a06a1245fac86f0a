"""Rewrites Parquet files as common writers do by default. It imports nothing from fewround.

Arguments: a layout, the directory of the source files, and the output directory.
"""

import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

MONTH_COUNT = 12
WIDE_COLUMN_COUNT = 100
WIDE_TYPES = {pa.float32(): pa.float64(), pa.int32(): pa.int64()}


def read_frame(path):
    """Return the rows with the types of a data frame: float64 and int64."""
    table = pq.read_table(path)
    fields = [(field.name, WIDE_TYPES.get(field.type, field.type)) for field in table.schema]
    return table.cast(pa.schema(fields))


def write_with_pyarrow(source, target):
    pq.write_table(read_frame(source), target)


def write_with_duckdb(source, target):
    import duckdb

    duckdb.connect(config={"threads": 1}).from_arrow(read_frame(source)).write_parquet(str(target))


def write_with_polars(source, target):
    import polars

    polars.from_arrow(read_frame(source)).write_parquet(target)


def write_small_integers(source, target):
    """Factors are int8 codes, and row groups have about 130,000 rows."""
    columns = read_frame(source).to_pandas(strings_to_categorical=True)
    for name in columns.select_dtypes("category"):
        labels = sorted(columns[name].cat.categories)
        columns[name] = columns[name].cat.reorder_categories(labels).cat.codes
    table = pa.Table.from_pandas(columns, preserve_index=False)
    pq.write_table(table, target, row_group_size=2**17)


def write_wide_file(source, target):
    table, generator = read_frame(source), np.random.default_rng(0)
    for index in range(table.num_columns, WIDE_COLUMN_COUNT):
        table = table.append_column(f"unused_{index}", [generator.integers(4, size=len(table))])
    pq.write_table(table, target)


def write_small_row_groups(source, target):
    pq.write_table(read_frame(source), target, row_group_size=10_000)


def write_policy_months(source, target):
    """A policy's months are adjacent, and differ only in their identifier and their claims."""
    table = read_frame(source)
    months = table.take(np.arange(len(table)) // MONTH_COUNT * MONTH_COUNT)
    for name in ("policy_id", "claim_count"):
        months = months.set_column(table.column_names.index(name), name, table[name])
    pq.write_table(months, target)


def write_with_spark(sources, directory):
    from pyspark.sql import SparkSession

    options = {
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.memory": "8g",
        "spark.log.level": "ERROR",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.files.openCostInBytes": 2**27,  # one output file for each source
    }
    frame = SparkSession.builder.config(map=options).getOrCreate().read.parquet(*map(str, sources))
    types = {"float": "double", "int": "long"}
    columns = [frame[name].cast(types.get(kind, kind)) for name, kind in frame.dtypes]
    frame.select(columns).write.parquet(str(directory), mode="overwrite")


FILE_WRITERS = {
    "synth": shutil.copyfile,
    "pyarrow": write_with_pyarrow,
    "duckdb": write_with_duckdb,
    "polars": write_with_polars,
    "small-integers": write_small_integers,
    "100-columns": write_wide_file,
    "small-row-groups": write_small_row_groups,
    "policy-months": write_policy_months,
}
LAYOUTS = (*FILE_WRITERS, "spark")


def main():
    layout, sources, directory = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])
    sources = sorted(sources.rglob("*.parquet"))
    directory.mkdir(parents=True)
    if layout == "spark":
        write_with_spark(sources, directory)
        return
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(FILE_WRITERS[layout], sources, [directory / s.name for s in sources]))


if __name__ == "__main__":
    main()
