"""The datasets of the cases."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np
import pyarrow.parquet as pq
from support import generate_data

from fewround.synthetic.generator import generate_table
from fewround.synthetic.partition import partition_table
from fewround.synthetic.settings import Settings

MINIMUM_CLAIM_COUNT = 25_000  # expected; small inputs get a higher claim rate
NUMERIC_COLUMNS = [f"x{index}" for index in range(40)]


@dataclass(frozen=True)
class Data:
    row_count: int = 8_000_000  # unless --rows is given
    synth: dict = field(default_factory=dict)  # options of `fewround synth`
    file_count: int | None = None
    writer: dict = field(default_factory=dict)  # options with which pyarrow rewrites the files
    transform_table: Callable | None = None  # for columns that `synth` does not write

    def write_files(self, arguments):
        """Return the data root. Files that are already in `arguments.directory` are reused."""
        row_count, worker_count = arguments.rows or self.row_count, arguments.workers
        claim_rate = arguments.claim_rate or max(0.005, MINIMUM_CLAIM_COUNT / row_count)
        options = {"claim_rate": claim_rate, "seed": arguments.seed, **self.synth}
        if self.transform_table:
            name = self.transform_table.__name__ + format_suffix(options)
            data_root = arguments.directory / f"{name}_rows={row_count}_workers={worker_count}"
            if not data_root.exists():
                table = self.transform_table(generate_table(row_count, **options))
                settings = Settings(row_count=row_count, worker_count=worker_count)
                partition_table(table, data_root, settings)
        else:
            if self.file_count:
                options["file_rows"] = -(-row_count // self.file_count)
            options |= {"rows": row_count, "workers": worker_count}
            data_root, _ = generate_data(arguments.directory, **options)
        return rewrite_files(data_root, self.writer) if self.writer else data_root


def format_suffix(options):
    return "".join(f"_{name}={value}" for name, value in options.items())


def rewrite_files(source_root, options):
    data_root = source_root.with_name(source_root.name + format_suffix(options))

    def rewrite_file(source):
        path = data_root / source.relative_to(source_root)
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pq.ParquetFile(source).read(), path, **{"compression": "zstd"} | options)

    if not data_root.exists():
        with ThreadPoolExecutor() as executor:
            list(executor.map(rewrite_file, source_root.rglob("*.parquet")))
    return data_root


def add_numeric_columns(table):
    table, generator = table.select(["claim_count", "exposure", "region"]), np.random.default_rng(0)
    for name in NUMERIC_COLUMNS:
        table = table.append_column(name, [generator.standard_normal(len(table), np.float32)])
    return table


def add_integer_columns(table):
    for name, source in (("whole_age", "vehicle_age"), ("whole_mileage", "annual_mileage")):
        table = table.append_column(name, [table[source].to_numpy().astype(np.int32)])
    return table
