"""The search for heavy cells on monthly rows, in which each policy repeats its cell."""

import pandas as pd

from fewround import Fit
from fewround.passes.wide.level_sums import LevelSumsRequest
from fewround.programs.fit import fit_model
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import complete_document
from tests.support.rows import create_source, run_program
from tests.support.wide_models import (
    POSTCODE,
    VEHICLE,
    check_against_pooled_fit,
    create_territory,
)

MONTH_COUNT, SIDE, VEHICLE_COUNT = 24, 46, 300


def fit_monthly_rows(policy_count, worker_count):
    """Return the fit, its rows, the exchanges' names, and the most cells in a request."""
    policies = create_territory(policy_count, SIDE, VEHICLE_COUNT, skew=0.0)
    parts = [
        pd.concat([policies[index::worker_count]] * MONTH_COUNT, ignore_index=True)
        for index in range(worker_count)
    ]
    sources = [create_source(part, batch_row_count=len(part) // MONTH_COUNT) for part in parts]
    model = ModelSpecification(formula=f"claims ~ {POSTCODE} + {VEHICLE}", exposure="exposure")
    exchanges = []
    document = run_program(fit_model(model, FitOptions()), sources, exchanges)
    requests = [x.request for x in exchanges if isinstance(x.request, LevelSumsRequest)]
    cell_count = max(len(request.border.cells) for request in requests if request.border)
    names = [exchange.name for exchange in exchanges]
    return Fit(complete_document(document)), pd.concat(parts), names, cell_count


def test_cells_that_are_heavy_only_on_their_worker_stay_out_of_the_border():
    fit, rows, names, cell_count = fit_monthly_rows(60_000, worker_count=12)
    assert names.count("level_counts") == 2
    assert cell_count < SIDE**2
    check_against_pooled_fit(fit, rows)


def test_sample_does_not_repeat_the_months_of_a_policy():
    _, _, names, cell_count = fit_monthly_rows(90_000, worker_count=1)
    assert names.count("level_counts") == 1
    assert cell_count < 10
