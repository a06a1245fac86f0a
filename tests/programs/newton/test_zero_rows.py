"""A round leaves rows with a zero exposure or weight in its batches, unless they are invalid."""

import numpy as np
import pyarrow as pa
import pytest

from fewround.model.design.encoding import Encoder
from fewround.passes.newton.sums import Query, SumsRequest
from tests.support.batches import draw_estimate
from tests.support.designs import bind_tables
from tests.support.rows import compute_reply, create_source

ROW_COUNT = 20_000
OPTIONS = {"exposure": "exposure", "weights": "w", "offset": "o"}


@pytest.mark.parametrize("formula", ["y ~ C(a) * log(x)", "y ~ C(a) + bs(x, df=15)"])
@pytest.mark.parametrize(
    ("name", "value", "is_kept"),
    [
        ("x", 1.5, True),
        ("a", "other", False),
        ("a", None, True),
        ("o", np.nan, True),
        ("o", np.inf, True),
        ("x", np.nan, False),
        ("x", -1.0, False),
        ("x", 1e300, False),
    ],
)
def test_zero_rows_add_nothing_to_a_round(formula, name, value, is_kept):
    generator = np.random.default_rng(0)
    columns = {
        "a": generator.choice(["p", "q", "r"], ROW_COUNT).astype(object),
        "x": generator.permutation(np.linspace(1, 2, ROW_COUNT)),
        "o": generator.normal(size=ROW_COUNT),
        "exposure": generator.choice([0.0, 0.5], ROW_COUNT, p=[0.02, 0.98]),
        "w": generator.choice([0, 2], ROW_COUNT, p=[0.02, 0.98]),
    }
    columns["y"] = generator.poisson(columns["exposure"])
    is_zero = columns["exposure"] * columns["w"] == 0
    columns["x"][is_zero] = 1.5
    columns[name][is_zero] = value
    table = pa.table(columns)
    design = bind_tables(formula, table, **OPTIONS).design
    query = Query(draw_estimate(generator, design), null_intercept=0.1)
    actual, expected = (
        compute_reply(SumsRequest(design, None, (query,)), create_source(rows)).sums
        for rows in (table, table.filter(~is_zero))
    )
    np.testing.assert_allclose(actual, expected, 1e-9, 1e-8)
    encoder = Encoder(design, checks_values=False)
    (batch,) = create_source(table).iterate_batches(encoder.column_names, True)
    with np.errstate(all="ignore"):
        rows, _ = encoder.encode_batch(batch, keeps_zero_rows=True)
    assert (rows.row_count == ROW_COUNT) == is_kept
