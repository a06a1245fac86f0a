"""The check of units covers every new file, and every column that a model reads as a number."""

import numpy as np
import pandas as pd
import pytest

from fewround import fit
from fewround.model.formula.parser import parse_model
from fewround.passes.refit import file_scales, outlier_files
from fewround.programs.binding.column_scales import list_unit_names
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
@pytest.mark.parametrize("listed_count", [2, 512])
@pytest.mark.parametrize(
    "settings",
    [
        {"formula": f"claims ~ {CUT}"},
        {"where": "mileage < 2e4"},
        {"where": "mileage < 2e4 and area != 'A'"},
    ],
)
def test_new_files_in_a_segment_are_checked_without_reading_them(
    settings, listed_count, unit, monkeypatch
):
    monkeypatch.setattr(delivery_parts, "_MAXIMUM_FILE_COUNT", listed_count)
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
    is_outlier = unit != 1 and listed_count == 2  # a single file is read for its own total
    assert source.file_row_count == 4000 * is_outlier


@pytest.mark.parametrize("step", [1e-9, 0.1, 0.25, 1])
def test_percentage_as_a_fraction_is_no_counter(step):
    def add_percentages(rows, unit):
        values = np.random.default_rng(len(rows)).uniform(0, 100, len(rows))
        return rows.assign(share=unit * step * np.round(values / step))

    old, new = add_percentages(OLD, 1), add_percentages(create_rows(1500, 1), 0.01)
    document = run_night(fit_claims("share", old), {"new": new}, BOUNDS, old=old)
    assert get_rescaled_columns(document) == ["share"]


@pytest.mark.parametrize(
    "where",
    [
        "area == 'B' and mileage > 0",
        "not (area != 'B' or mileage <= 0)",
        "(area == 'B' and mileage > 0) or (area == 'Z' and mileage > 5)",
        "not (not (area == 'B' and mileage > 0) and area != 'Z')",
    ],
)
@pytest.mark.parametrize("is_selected", [True, False])
def test_column_of_a_condition_is_measured_where_the_other_conditions_hold(where, is_selected):
    new = create_rows(4000, 1).assign(area=np.resize(["A", "B"], 4000))
    new.loc[(new.area == "B") == is_selected, "mileage"] *= 100 if is_selected else 1e6
    document = run_night(fit_claims(CUT, OLD, where=where), {"new": new}, BOUNDS, old=OLD)
    assert get_rescaled_columns(document) == ["mileage"] * is_selected


@pytest.mark.parametrize(
    ("formula", "settings", "expected"),
    [
        ("y ~ log(v)", {"exposure": "e * where(v > 8000, 1.05, 1)"}, ["v"]),
        ("y ~ 1", {"exposure": "e * where(v > 8000, 1.05, 1)"}, ["v"]),
        ("y ~ log(v)", {"exposure": "e * (1 + v / 1e6)"}, ["v"]),
        ("y ~ log(v) + offset(log(where(v > 8000, 1.05, 1)))", {}, ["v"]),
        ("y ~ offset(log(v ** 0.05))", {}, ["v"]),
        ("I(minimum(y, v)) ~ log(v)", {}, ["v"]),
        ("I(y / v) ~ log(v)", {}, ["v"]),
        ("I(y / e) ~ 1", {"weights": "e"}, []),
        ("y ~ log(e) + offset(log(e / 365))", {"where": "e > 0 and y < 5"}, []),
        ("y ~ 1", {"exposure": "clip(fillna(e, 1), 0, 1)", "where": "e > 0"}, []),
    ],
)
def test_only_a_unit_that_the_delivery_ratio_sees_is_exempt(formula, settings, expected):
    assert list_unit_names(parse_model(ModelSpecification(formula=formula, **settings))) == expected


def test_column_that_a_base_model_also_reads_is_checked():
    base = fit(OLD, f"claims ~ {CUT}")
    model = fit(OLD, "claims ~ log(mileage) + offset(log(predict(base)))", models={"base": base})
    assert list(model.result.column_scales) == ["mileage"]


def run_divided_night(previous, files, part_count):
    """Each of `files` is read by `part_count` tasks."""
    sources = [create_source(OLD, "old")]
    for path, rows in files.items():
        parts = np.array_split(np.arange(len(rows)), part_count)
        sources += [create_source(rows.iloc[indices], path) for indices in parts]
    blocks = [Block(path, path, len(rows)) for path, rows in files.items()]
    return complete_document(
        run_program(refit_model(load_saved_fit(previous), blocks, BOUNDS), sources)
    )


@pytest.mark.parametrize("listed_count", [1, 512])
@pytest.mark.parametrize("units", [(100, 100), (0.01, 0.01), (0.001, 1000)], ids=str)
def test_file_that_tasks_share_is_judged_as_a_whole(units, listed_count, monkeypatch):
    monkeypatch.setattr(delivery_parts, "_MAXIMUM_FILE_COUNT", listed_count)
    previous = run_night(fit_claims(CUT, OLD), {"0": create_rows(3000, 1)}, BOUNDS, old=OLD)
    row_count = 750 if units[0] == units[1] else 2500
    halves = [create_rows(row_count, seed, unit) for seed, unit in enumerate(units, 3)]
    files = {"1": create_rows(3000, 2), "2": pd.concat(halves)}
    document = run_divided_night(previous, files, 2)
    assert get_rescaled_columns(document) == ["mileage"] * (units[0] == units[1])


@pytest.mark.parametrize("listed_count", [1, 512])
@pytest.mark.parametrize("rescaled_count", [2, 3])
def test_small_files_count_together_and_become_usual(rescaled_count, listed_count, monkeypatch):
    monkeypatch.setattr(delivery_parts, "_MAXIMUM_FILE_COUNT", listed_count)
    document, old = fit_claims(CUT, OLD), OLD
    for night, unit in enumerate([1, 100, 100], 1):
        units = [1] * (8 - rescaled_count) + [unit] * rescaled_count
        files = {f"{night}-{i}": create_rows(400, 9 * night + i, x) for i, x in enumerate(units)}
        document = run_night(document, files, BOUNDS, old=old)
        old = pd.concat([old, *files.values()])
        assert get_rescaled_columns(document) == ["mileage"] * (night == 2 and rescaled_count == 3)


@pytest.mark.parametrize(("unit", "listed_count"), [(0.01, 1), (1, 512), (100, 1), (100, 512)])
def test_files_of_a_few_values_count_together(unit, listed_count, monkeypatch):
    monkeypatch.setattr(delivery_parts, "_MAXIMUM_FILE_COUNT", listed_count)
    files = {str(i): create_rows(20, i + 1, unit if i < 60 else 1) for i in range(120)}
    first = run_night(
        fit_claims(CUT, OLD), {"first": (rows := create_rows(1200, 200))}, BOUNDS, old=OLD
    )
    document = run_night(first, files, BOUNDS, old=pd.concat([OLD, rows]))
    assert get_rescaled_columns(document) == ["mileage"] * (unit != 1)


def test_small_files_within_the_fitted_range_are_no_unit():
    rows = create_rows(20_000, 0).assign(mileage=lambda x: 8000 * (x.mileage / 8000) ** 6)
    first = run_night(fit_claims(CUT, rows), {"0": rows[:2000]}, BOUNDS, old=rows)
    large = rows[rows.mileage.between(8000 * 60, 8000 * 600)][:1200]
    files = {str(i): large[i::60] for i in range(60)} | {"other": rows[2000:9000]}
    assert len(large) > 1000
    document = run_night(first, files, BOUNDS, old=pd.concat([rows, rows[:2000]]))
    assert get_rescaled_columns(document) == []


def test_many_outliers_do_not_displace_the_most_extreme_ones():
    outliers, scores = {}, np.r_[-9, 9, np.nan, np.resize([-4.0, 4.0], 4997)]
    for indices in np.array_split(np.arange(5000), 50):
        block_ids = [f"{4999 - index:04}" for index in indices]
        outlier_files.add_outliers(outliers, block_ids, scores[indices], np.ones(100, bool))
    selected = outlier_files.select_outliers(outliers)
    assert len(selected) == 512
    assert selected & {"4997", "4998", "4999"} == {"4998", "4999"}


@pytest.mark.parametrize("where", ["product == 'boat'", None])
def test_rare_values_in_a_segment_have_the_scale_of_its_files(where):
    is_boat = np.arange(100_000) % 2500 == 0
    policies = pd.DataFrame(
        {
            "product": np.where(is_boat, "boat", "motor"),
            "size": np.where(is_boat, np.resize([2e3, 4e3, 8e3], 100_000), 5.0 if where else 0.0),
            "zone": np.arange(100_000) % 997,
        }
    )
    claims = np.random.default_rng(0).poisson(0.02 + 0.5 * is_boat, (3, 100_000))
    sources = [create_source(policies.assign(claims=x), f"{i}") for i, x in enumerate(claims)]
    source = SegmentedSource(sources, [build_source_segment(sources)])
    model = ModelSpecification(formula="claims ~ I(size > 3000)", where=where)
    actual, expected = (
        run_program(fit_model(model, FitOptions()), items)["column_scales"]["size"]
        for items in ([source], sources)
    )
    assert actual == pytest.approx(expected, rel=1e-4)
