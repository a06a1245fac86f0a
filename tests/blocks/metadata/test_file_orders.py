"""A new fit has the order of the files although its snapshot's schema omits it."""

from contextlib import nullcontext
from types import SimpleNamespace

import pandas as pd
import pytest

from fewround.errors import RefusalError
from fewround.passes.row_cache import RowCache
from fewround.programs.binding.binding import bind_design
from fewround.programs.execution import resume_program
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Exchange
from fewround.protocol.schema import ColumnDefinition, ColumnType
from fewround.protocol.specification import ModelSpecification
from tests.support.parquet_writers import write_fastparquet_file
from tests.support.rows import compute_reply


@pytest.mark.parametrize("is_ordered", [True, False])
def test_comparison_follows_the_order_that_only_the_files_have(data, is_ordered):
    risks = pd.Categorical.from_codes([0, 1, 2, 2], ["low", "medium", "high"], is_ordered)
    write_fastparquet_file(pd.DataFrame({"risk": risks, "y": 1}), data.directory / "a")
    entry = data.scan_files()["a"]
    source = SimpleNamespace(
        row_count=len(risks),
        cache=RowCache(),
        iterate_batches=lambda names, _: data.iterate_batches(entry, names),
    )
    snapshot = Snapshot("claims", "1", (), schema={"risk": ColumnDefinition(ColumnType("text"))})
    program = bind_design(ModelSpecification(formula="y ~ 1", where="risk >= 'medium'"))
    with nullcontext() if is_ordered else pytest.raises(RefusalError, match="has no order"):
        step = resume_program(program, None, snapshot)
        while isinstance(step, Exchange):
            step = resume_program(program, [compute_reply(step.request, source)], snapshot)
        assert step.selected_row_count == 3
