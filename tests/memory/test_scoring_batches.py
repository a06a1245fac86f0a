"""Scoring expands a limited number of bytes at once, however many columns it copies."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fewround.model.design.design import Roles
from fewround.model.design.encoding import create_scoring_design
from fewround.passes.scoring import part_writer
from fewround.passes.scoring.output_columns import OutputColumn
from fewround.passes.scoring.scores import ScoresRequest
from fewround.protocol.schema import ColumnType
from tests.support.allocations import measure_allocations
from tests.support.designs import bind_tables
from tests.support.segments import create_batches

ROW_COUNT, AMOUNT_COUNT, LIMIT_BYTES = 2**16, 60, 2**21


def test_mostly_zero_columns_are_expanded_in_slices(tmp_path, monkeypatch):
    monkeypatch.setattr(part_writer, "_MAXIMUM_BATCH_BYTES", LIMIT_BYTES)
    monkeypatch.setattr(part_writer, "_MAXIMUM_CHUNK_COUNT", 4 * AMOUNT_COUNT)
    rows = np.arange(ROW_COUNT)
    amounts = {f"amount_{n}": 1.5 * (rows % 1000 == n) for n in range(AMOUNT_COUNT)}
    labels = pa.array(rows.astype(str), mask=rows % 7 == 0)
    table = pa.table(amounts | {"policy": labels})
    columns = [OutputColumn(name, ColumnType("number"), "float64") for name in amounts]
    columns.append(OutputColumn("policy", ColumnType("text")))
    design = create_scoring_design(bind_tables("amount_0 ~ 1", table).design)
    request = ScoresRequest(design, np.zeros(1), Roles(), tuple(columns), "price", 0)
    (batch,) = create_batches(table, "block")

    def score_rows(directory):
        staged = request.bind_output("worker", lambda: directory)
        with staged.accumulate(staged.create_result(), ROW_COUNT) as add_batch:
            add_batch(batch)

    score_rows(tmp_path / "first")
    assert measure_allocations(score_rows, tmp_path / "second").peak_bytes < 2 * LIMIT_BYTES
    files = [pq.ParquetFile(path) for path in (tmp_path / "second").iterdir()]
    assert max(file.num_row_groups for file in files) == 4
    parts = sorted(
        (file.read() for file in files), key=lambda x: int(x["policy"].drop_null()[0].as_py())
    )
    assert pa.concat_tables(parts).drop_columns("price").to_pydict() == table.to_pydict()
