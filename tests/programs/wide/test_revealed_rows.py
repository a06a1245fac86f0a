"""What the replies of a wide fit tell its coordinator about single rows."""

import numpy as np
import pandas as pd
import pytest
from scipy.optimize import nnls

import fewround
from fewround.passes.wide.cross_products import CrossProductsRequest
from fewround.passes.wide.level_sums import LevelSumsRequest
from fewround.programs.wide import sums
from tests.support.nested_models import create_nested_model
from tests.support.wide_models import create_sparse_rows


def record_exchanges(monkeypatch, rows, request_type):
    """Return the request and the reply of each exchange of `request_type`."""
    exchanges, run_exchange = [], sums.run_exchange

    def run_recorded_exchange(name, request, **options):
        exchanges.append((request, (yield from run_exchange(name, request, **options))))
        return exchanges[-1][1]

    monkeypatch.setattr(sums, "run_exchange", run_recorded_exchange)
    model = create_nested_model(rows.assign(make=rows.vehicle // 20), "claims", "age", True)
    fewround.fit(model.rows, model.wide_formula, exposure="exposure")
    return [item for item in exchanges if isinstance(item[0], request_type)]


def index_levels(request, rows):
    pairs = zip(request.design.factors, ("postcode", "vehicle"), strict=True)
    return [pd.Index(factor.levels).get_indexer(rows[name]) for factor, name in pairs]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few products determine a few cells")
def test_products_do_not_reveal_the_vehicles_of_a_postcode(monkeypatch):
    rows = create_sparse_rows(400, (200, 100), (0.5, 0.5))
    request, reply = next(
        (request, reply)
        for request, reply in record_exchanges(monkeypatch, rows, CrossProductsRequest)
        if request.factor_index == 1 and request.vectors.shape[1] == 16
    )
    has_rows = np.zeros([len(item) for item in request.effects], np.bool_)
    has_rows[tuple(index_levels(request, rows))] = True
    cells = np.array([nnls(request.vectors.T, item, maxiter=10_000)[0] for item in reply.products])
    is_found = cells > 0.02 * cells.max(axis=1, keepdims=True)
    assert (is_found == has_rows).all(axis=1).mean() < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sums of one row are that row")
def test_sums_do_not_reveal_the_only_row_of_a_level(monkeypatch):
    rows = create_sparse_rows(400, (200, 100), (0.5, 0.5))
    request, reply = record_exchanges(monkeypatch, rows, LevelSumsRequest)[0]
    levels = index_levels(request, rows)[0]
    is_alone = np.bincount(levels)[levels] == 1
    claims = (reply.scores + reply.weights[: len(reply.scores)])[levels[is_alone]]
    assert np.isclose(claims, rows.claims[is_alone], atol=1e-6).mean() < 0.9
