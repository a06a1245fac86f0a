"""A Parquet file as the input of a command."""

import gzip
import uuid

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.results.csv_output import format_csv
from fewround.tabular.table_files import read_table


def test_suffix_may_name_the_codec_of_the_pages_or_of_the_file(tmp_path):
    pq.write_table(table := pa.table({"x": [1]}), path := tmp_path / "a.parquet.gz")
    assert read_table(path) == table
    path.write_bytes(gzip.compress(path.read_bytes()))
    assert read_table(path) == table


@pytest.mark.parametrize("row_count", [0, 2])
def test_periods_and_uuids_are_written_as_text(row_count):
    key = uuid.UUID(int=2**127)
    table = pa.table(pd.DataFrame({"month": [pd.Period("2024-01"), None]}))
    table = table.append_column("key", pa.array([key.bytes, None], pa.uuid()))
    metadata = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": '{"freq":"M"}'}
    table = table.append_column(pa.field("unregistered", "int64", metadata=metadata), [[648, None]])
    expected = [f'"2024-01","{key}","2024-01"', ",,"]
    assert format_csv(table[:row_count], False).decode().splitlines() == expected[:row_count]


@pytest.mark.parametrize(
    ("frequency", "expected"),
    [("A-DEC", "2024"), ("H", "1970-01-03 06:00"), ("2T", "1970-01-01 00:54"), ("Q-DEC", "1983Q3")],
)
def test_periods_of_pandas_before_2_2_are_written_as_text(frequency, expected):
    metadata = {
        "ARROW:extension:name": "pandas.period",
        "ARROW:extension:metadata": f'{{"freq":"{frequency}"}}',
    }
    table = pa.table([[54]], schema=pa.schema([pa.field("x", "int64", metadata=metadata)]))
    assert format_csv(table, False).decode() == f'"{expected}"\n'
