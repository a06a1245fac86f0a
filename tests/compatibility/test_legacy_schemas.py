"""A new fit on a snapshot of release 0.4.0 has the time zone that its schema omits."""

import pandas as pd
import pyarrow as pa
import pytest

from fewround.blocks.records import inspect_file
from fewround.programs.binding.binding import bind_design
from fewround.programs.execution import resume_program
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Exchange
from fewround.protocol.schema import ColumnDefinition, ColumnType
from fewround.protocol.specification import ModelSpecification
from fewround.tabular.table_files import read_table
from tests.support.rows import compute_reply, create_source


@pytest.mark.parametrize("zone", ["Europe/Paris", None])
def test_zoned_int96_is_readable_with_the_type_that_release_0_4_0_committed(tmp_path, zone):
    starts = pd.date_range("2024-01-01", periods=2, freq="MS", tz=zone)
    pd.DataFrame({"start": starts, "y": 1}).to_parquet(tmp_path / "a.parquet", flavor="spark")
    source = create_source(read_table(tmp_path / "a.parquet"))
    source.file_schema = inspect_file(tmp_path, "a.parquet").schema
    schema = {"start": ColumnDefinition(ColumnType("timestamp"))}
    snapshot = Snapshot("claims", "1", (), schema=schema)
    program = bind_design(ModelSpecification(formula="y ~ C(month(start))"))
    step = resume_program(program, None, snapshot)
    while isinstance(step, Exchange):
        step = resume_program(program, [compute_reply(step.request, source)], snapshot)
    assert step.design.factors[0].levels == (1, 2)
    assert dict(step.design.roles.column_types)["start"].time_zone == zone


@pytest.mark.parametrize("is_declared", [False, True])
def test_number_column_with_the_text_categories_of_its_files_compares_by_value(is_declared):
    labels = ("9", "10", "11")
    source = create_source(pa.table({"x": labels, "y": [1, 2, 3]}))
    schema = {"x": ColumnDefinition(ColumnType("number", is_declared=is_declared), labels)}
    snapshot = Snapshot("claims", "1", (), schema=schema)
    program = bind_design(ModelSpecification(formula="y ~ 1", where="x > 9"))
    step = resume_program(program, None, snapshot)
    while isinstance(step, Exchange):
        step = resume_program(program, [compute_reply(step.request, source)], snapshot)
    assert step.selected_row_count == 2
