"""The exchanges before the rounds may lack the rows of late workers. The result never does."""

import numpy as np
import pytest

from fewround.passes.pilot.settings import Settings
from fewround.programs.fit import fit_model
from fewround.protocol.aggregate import merge_aggregates
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.oracle import fit_dense
from tests.support.portfolios import (
    FAMILY_FIELDS,
    FORMULA,
    check_against_oracle,
    create_frame,
    split_rows,
)
from tests.support.rows import compute_reply, create_source, run_program

SPARSE = Settings(sampling_interval=20, minimum_sample_row_count=1)


def omit_last_source(program, sources, omitted_names):
    """Answer each exchange that accepts a quorum without the last of `sources`."""
    aggregate = None
    while True:
        try:
            exchange = program.send(aggregate)
        except StopIteration as stop:
            return stop.value
        if exchange.accepts_quorum:
            omitted_names.append(exchange.name)
            aggregate = merge_aggregates([compute_reply(exchange.request, x) for x in sources[:-1]])
        else:
            aggregate = yield exchange


def fit_with_quorum(blocks, settings=None, **fields):
    sources, names = [create_source(block, str(i)) for i, block in enumerate(blocks)], []
    program = fit_model(ModelSpecification(**fields), FitOptions(), settings=settings)
    result = run_program(omit_last_source(program, sources, names), sources)
    assert "summary" in names
    return result


@pytest.mark.parametrize("settings", [None, SPARSE])
@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_result_has_the_totals_of_all_rows(family, settings):
    frame, fields = create_frame(family, 20_000), {"family": family, **FAMILY_FIELDS[family]}
    result = fit_with_quorum(split_rows(frame, [2, 2, 1]), settings, formula=FORMULA, **fields)
    check_against_oracle(result, fit_dense(frame, FORMULA, **fields))
    program = fit_model(ModelSpecification(formula=FORMULA, **fields), FitOptions())
    expected = run_program(program, [create_source(frame)])
    assert result["observation_count"] == expected["observation_count"]
    assert result["log_likelihood"] == pytest.approx(expected["log_likelihood"], abs=0.02)


@pytest.mark.parametrize("settings", [None, SPARSE])
@pytest.mark.parametrize("late_rows", ["claims", "level", "selected"])
def test_rows_that_only_the_late_worker_has_cause_no_refusal(late_rows, settings):
    frame = create_frame("poisson", 20_000)
    is_late = {"claims": frame.y > 0, "level": frame.a == frame.a[0], "selected": frame.x > 0}
    fields = {"where": "x > 0"} if late_rows == "selected" else {}
    blocks = frame[~is_late[late_rows]], frame[is_late[late_rows]]
    result = fit_with_quorum(blocks, settings, formula=FORMULA, **fields)
    selected = frame[np.array(frame.x > 0)] if fields else frame
    check_against_oracle(result, fit_dense(selected, FORMULA))
