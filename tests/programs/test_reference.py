"""The main job: real data against its reference fit, and the 60-parameter model."""

import json

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from fewround.synthetic.generator import generate_table
from fewround.synthetic.portfolio import MAIN_FORMULA
from tests.support import fremtpl
from tests.support.oracle import fit_dense
from tests.support.portfolios import (
    check_against_oracle,
    fit_blocks,
    get_round_count,
    get_values,
    split_rows,
)


@pytest.mark.skipif(not fremtpl.DATA_PATH.exists(), reason=fremtpl.MISSING_MESSAGE)
@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("block_count", [8, 80, 800])
def test_fremtpl_matches_reference(block_count, is_shuffled):
    reference = json.loads(fremtpl.REFERENCE_PATH.read_text())
    table = pq.read_table(fremtpl.DATA_PATH)
    if is_shuffled:
        table = table.take(np.random.default_rng(0).permutation(len(table)))

    result = fit_blocks(
        split_rows(table, [1] * block_count), reference["formula"], exposure="Exposure"
    )

    assert list(get_values(result, "name")) == list(get_values(reference, "name"))
    errors = get_values(reference, "standard_error")
    drift = np.abs(get_values(result, "estimate") - get_values(reference, "estimate")) / errors
    assert drift.max() <= result["manifest"]["diagnostics"]["drift_bound"] <= 0.01
    assert get_values(result, "standard_error") == pytest.approx(errors, rel=0.01)
    assert result["row_count"] == 678_013
    assert result["deviance"] == pytest.approx(217_063.4006, abs=0.02)
    assert result["null_deviance"] == pytest.approx(224_481.1496, abs=0.001)
    assert get_round_count(result) <= 2


@pytest.fixture(scope="module")
def portfolio():
    table = generate_table(450_000, claim_rate=0.03, rare_share=1e-3, seed=2)
    return table, fit_dense(table, MAIN_FORMULA, exposure="exposure")


@pytest.mark.parametrize("layout", ["skewed", "region", "sorted_by_claim", "small_blocks"])
def test_main_model_needs_at_most_two_rounds(portfolio, layout):
    table, expected = portfolio
    if layout == "skewed":
        blocks = split_rows(table, 1 / np.arange(1, 25) ** 2)
    elif layout == "region":
        blocks = [table.filter(pc.field("region") == name) for name in table["region"].unique()]
    elif layout == "sorted_by_claim":
        blocks = split_rows(table.sort_by("claim_count"), [1] * 8)
    else:
        blocks = split_rows(table, [1] * 300)

    result = fit_blocks(blocks, MAIN_FORMULA, exposure="exposure")

    assert len(result["coefficients"]) == 60
    check_against_oracle(result, expected)
    assert get_round_count(result) <= 2
