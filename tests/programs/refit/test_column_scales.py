"""The check of units covers every new file, and every column that a model reads as a number."""

import numpy as np
import pandas as pd
import pytest

from fewround.passes.refit import file_scales
from fewround.programs.fit import fit_model
from fewround.programs.refit import delivery_parts
from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.refit import refit_model
from fewround.protocol.datasets import Block
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import complete_document, create_policies
from tests.support.refit_limits import PATHS, fit_claims, list_broken_names, run_night
from tests.support.refits import load_saved_fit
from tests.support.rows import answer_types, create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment

BOUNDS = Bounds(None, 1.5)
CUT = "cut(mileage, [-inf, 6000, 9000, inf])"
MODELS = [
    ("mileage", {}),
    ("log(mileage)", {}),
    (CUT, {}),
    ("log(fillna(mileage, 8000))", {}),
    ("I(mileage / power)", {}),
    ("minimum(mileage, 9000)", {}),
    ("round(mileage / 1000)", {}),
    ("I(mileage > 8000)", {}),
    ("where(power > 5, mileage, 0)", {}),
    ("offset(0.05 * log(mileage))", {}),
    ("age", {"weights": "mileage"}),
    ("age", {"where": "mileage > 5000 and mileage < 20000"}),
]


def create_rows(row_count, seed, unit=1.0):
    mileages = np.random.default_rng([seed, 1]).lognormal(9, 0.6, row_count)
    return create_policies(row_count, seed).assign(mileage=unit * mileages)


OLD = create_rows(20_000, 0)


def get_rescaled_columns(document):
    names = document["changes"]["new_blocks"].get("rescaled_columns", [])
    assert "delivery_ratio" in list_broken_names(document) or not names
    return names


@pytest.mark.parametrize(("term", "settings"), MODELS, ids=str)
def test_factor_of_100_is_found_however_the_column_is_read(term, settings):
    previous = fit_claims(f"area + {term}", OLD, **settings)
    for unit in 0.01, 1, 100:
        document = run_night(previous, {"new": create_rows(1500, 1, unit)}, BOUNDS, old=OLD)
        assert get_rescaled_columns(document) == ["mileage"] * (unit != 1)


@PATHS
@pytest.mark.parametrize("unit", [0.01, 1, 100])
def test_file_without_a_total_of_its_own_is_checked(settings, unit, monkeypatch):
    monkeypatch.setattr(delivery_parts, "_MAXIMUM_FILE_COUNT", 2)
    first, second = ({f"{x}-{i}": create_rows(1200, 9 * x + i) for i in range(5)} for x in (1, 2))
    previous = run_night(fit_claims(CUT, OLD, **settings), first, BOUNDS, old=OLD)
    second["2-4"] = create_rows(1200, 30, unit)
    document = run_night(previous, second, BOUNDS, old=pd.concat([OLD, *first.values()]))
    assert get_rescaled_columns(document) == ["mileage"] * (unit != 1)


@pytest.mark.parametrize("value", [9_999_999, np.inf, np.finfo(float).min, 1e-17, 0, np.nan])
def test_placeholders_in_a_fifth_of_the_rows_are_no_unit(value):
    new = create_rows(1500, 1)
    new.loc[::5, "mileage"] = value
    previous = fit_claims(CUT.replace("mileage", "clip(fillna(mileage, 1), 0, 1e5)"), OLD)
    assert list_broken_names(run_night(previous, {"new": new}, BOUNDS, old=OLD)) == []


def test_excluded_rows_and_labels_have_no_unit():
    new = create_rows(4000, 1).assign(policy=lambda rows: rows.policy + 10**9)
    new.loc[new.area != "B", "mileage"] = 1e12
    previous = fit_claims(CUT, OLD, where="area == 'B' and policy % 10 < 8 and policy != 5")
    assert list(previous["column_scales"]) == ["mileage"]
    assert list_broken_names(run_night(previous, {"new": new}, BOUNDS, old=OLD)) == []


def test_files_that_are_sorted_by_the_column_pass_from_the_first_night():
    def create_products(seed):
        return {f"{seed}-{unit}": create_rows(1500, seed, unit) for unit in (0.01, 1, 100)}

    old = pd.concat(create_products(0).values())
    document = fit_claims(CUT, old)
    for seed in 1, 2:
        document = run_night(document, files := create_products(seed), BOUNDS, old=old)
        old = pd.concat([old, *files.values()])
        assert get_rescaled_columns(document) == []


def test_column_of_mostly_zeros_is_checked():
    def clear_rows(rows):
        return rows.assign(mileage=rows.mileage * (rows.policy % 60 == 0))

    old, new = clear_rows(OLD), clear_rows(create_rows(70_000, 1, 100))
    document = run_night(fit_claims("I(mileage > 8000)", old), {"new": new}, BOUNDS, old=old)
    assert get_rescaled_columns(document) == ["mileage"]


@pytest.mark.parametrize("unit", [1, 1000])
@pytest.mark.parametrize("settings", [{"formula": f"claims ~ {CUT}"}, {"where": "mileage < 2e4"}])
def test_new_files_in_a_segment_are_checked_without_reading_them(settings, unit, monkeypatch):
    monkeypatch.setattr(file_scales, "_SEGMENT_SAMPLE_COUNT", 1000)
    policies, generator = create_rows(4000, 0)[["area", "mileage"]], np.random.default_rng(0)
    months = [policies.assign(claims=generator.poisson(0.03, 4000)) for _ in range(16)]
    months[-1] = months[-1].assign(mileage=unit * policies.mileage)
    sources = [create_source(rows, f"month-{index}") for index, rows in enumerate(months)]
    model = ModelSpecification(**{"formula": "claims ~ area"} | settings)
    previous = complete_document(run_program(fit_model(model, FitOptions()), sources[:6]))
    source = SegmentedSource(sources, [build_source_segment(sources)])
    blocks = [Block(item.block_id, item.block_id, item.row_count) for item in sources[6:]]
    program = refit_model(load_saved_fit(previous), blocks, BOUNDS)
    document = complete_document(run_program(answer_types(program, [source]), [source]))
    assert get_rescaled_columns(document) == ["mileage"] * (unit != 1)
    assert source.file_row_count == 0
