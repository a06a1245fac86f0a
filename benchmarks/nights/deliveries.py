"""Producers of the files that nights/commands.py commits.

`deliver_files(night)` changes the files under `data_root`, where night 0 is the initial dataset,
and returns the total row count. `check_fit(document)` raises for a wrong fit of those rows, and
otherwise returns its drift.
"""

import zlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from nights.scenario import FORMULA, Scenario
from support import DATASET, check_fit, run_command

from fewround.synthetic.pooled import list_pooled_files, read_pooled_rows
from fewround.synthetic.portfolio import MAIN_FORMULA


class SynthDeliveries:
    """`synth --night`: 2% of the files, half of them new and half restated."""

    formula = MAIN_FORMULA

    def __init__(self, arguments, data_root):
        self._arguments, self._data_root, self._table = arguments, data_root, None

    def run_synth(self, *words):
        names = ("rows", "workers", "seed", "layout")
        options = [f"--{name}={getattr(self._arguments, name)}" for name in names]
        options += ["--replicas=2"] * self._arguments.etcd  # a new leader has a choice of holders
        run_command("synth", self._data_root, *options, *words)

    def write_files(self, night):
        self.run_synth(*(("--night", night) if night else ()))

    def deliver_files(self, night):
        self.write_files(night)
        self._table = read_pooled_rows(self._data_root, DATASET)
        return len(self._table)

    def check_fit(self, document):
        return check_fit(document, self._table, 60)


class SmallFileDeliveries(SynthDeliveries):
    """Adds 2% of `--files` files, which are so small that only the costs per block remain."""

    def write_files(self, night):
        if not night:
            file_rows = self._arguments.rows // self._arguments.files
            self.run_synth("--file-rows", file_rows, "--claim-rate", 0.5)
            paths = sorted(self._data_root.rglob("*.parquet"))
            names = list(dict.fromkeys(path.name for path in paths))  # copies have one name
            nights = {name: index % 50 for index, name in enumerate(names)}
            self._withheld_paths = [
                [path for path in paths if nights[path.name] == index]
                for index in range(self._arguments.nights)
            ]
            for path in (path for paths in self._withheld_paths for path in paths):
                path.rename(self._get_hidden_path(path))
            return
        for path in self._withheld_paths[night - 1]:
            self._get_hidden_path(path).rename(path)

    def _get_hidden_path(self, path):
        return self._data_root.parent / "-".join(path.relative_to(self._data_root).parts)

    def deliver_files(self, night):
        """Read each file only once, since that takes longer than a night."""
        self.write_files(night)
        paths = (
            {path.name: path for path in self._withheld_paths[night - 1]}.values()
            if night
            else list_pooled_files(self._data_root, DATASET)
        )
        tables = [pq.ParquetFile(path).read(use_threads=False) for path in paths]
        self._table = pa.concat_tables([self._table, *tables] if night else tables).combine_chunks()
        return len(self._table)


class SmallNightDeliveries(SmallFileDeliveries):
    """Adds 0.1% of the rows to large files, as one file with one copy."""

    def write_files(self, night):
        if night:
            super().write_files(night)
            return
        self.run_synth()
        file_rows, source = self._arguments.rows // 1000, self._data_root.parent / "nights"
        options = "--rows", file_rows * self._arguments.nights, "--file-rows", file_rows
        run_command("synth", source, *options, "--workers=1", "--seed", self._arguments.seed + 1)
        directory, self._withheld_paths = min(self._data_root.glob(f"*/{DATASET}")), []
        for index, path in enumerate(list_pooled_files(source, DATASET)):
            self._withheld_paths.append([directory / f"night-{index}.parquet"])
            path.rename(self._get_hidden_path(self._withheld_paths[-1][0]))


class YearDeliveries:
    """The year of nights/scenario.py. Every file has two replicas."""

    formula = FORMULA

    def __init__(self, arguments, data_root):
        self._scenario = Scenario(arguments.rows, arguments.seed, is_aggregated=False)
        self._directories = [data_root / f"worker-{n}" / DATASET for n in range(arguments.workers)]
        self._patterns = pa.table(self._scenario.columns)
        self._versions = {}
        self.check_fit = self._scenario.check_fit
        for directory in self._directories:
            directory.mkdir(parents=True)

    def _list_paths(self, name):
        first, count = zlib.crc32(name.encode()), len(self._directories)
        return [self._directories[(first + n) % count] / f"{name}.parquet" for n in range(2)]

    def deliver_files(self, night):
        if night:
            self._scenario.deliver_night()
        files = self._scenario.files
        for name in self._versions.keys() - files.keys():
            del self._versions[name]
            for path in self._list_paths(name):
                path.unlink()
        for name, file in files.items():
            if self._versions.get(name) != file.version:
                self._versions[name] = file.version
                table, row_count = self._patterns.take(file.patterns), len(file.patterns)
                columns = {
                    "policy_id": (zlib.crc32(name.encode()) << 24) + np.arange(row_count),
                    "year": np.full(row_count, file.year),
                    "exposure": file.exposure,
                    "claim_count": file.claims,
                }
                for column, values in columns.items():
                    table = table.append_column(column, pa.array(values))
                pq.write_table(table, content := pa.BufferOutputStream())
                for path in self._list_paths(name) if (data := content.getvalue()) else ():
                    path.write_bytes(data)
        return self._scenario.count_rows()
