"""The delivery limit finds a bad part of a delivery, and a column in another unit."""

import numpy as np
import pandas as pd
import pytest

from fewround import Fit
from fewround.programs.refit import delivery_parts, refit
from fewround.programs.refit.changes import Bounds
from tests.support.fits import MODELS, create_policies, fit_family, fit_locally
from tests.support.refit_limits import (
    OLD,
    PATHS,
    fit_claims,
    get_limits,
    list_broken_names,
    run_night,
)

BOUNDS = Bounds(None, 1.5)


def create_files(file_count, row_count, seed=1):
    rows = create_policies(file_count * row_count, seed)
    return {f"{i:04}": rows[i * row_count : (i + 1) * row_count] for i in range(file_count)}


@PATHS
@pytest.mark.parametrize("multiplier", [0, 3])
@pytest.mark.parametrize("files_per_month", [1, 25])
def test_bad_month_among_good_ones_breaks_the_limit(settings, multiplier, files_per_month):
    files = create_files(8 * files_per_month, 2000 // files_per_month)
    bad_paths = list(files)[2 * files_per_month : 3 * files_per_month]
    files |= {path: files[path].eval(f"claims = {multiplier} * claims") for path in bad_paths}
    limit = get_limits(run_night(fit_claims(**settings), files, BOUNDS))["delivery_ratio"]
    assert limit["status"] == "broken"
    assert limit["files"][0]["path"] in bad_paths


@PATHS
@pytest.mark.parametrize("multiplier", [0, 1])
@pytest.mark.parametrize("file_count", [4, 100])
def test_small_day_without_claims_among_rewritten_files(settings, file_count, multiplier):
    files = create_files(file_count, 160_000 // file_count)
    previous = fit_claims(frame=pd.concat([OLD, *files.values()]), **settings)
    files["0002-day"] = create_policies(500, 2).eval(f"claims = {multiplier} * claims")
    document = run_night(previous, files, BOUNDS)
    assert list_broken_names(document) == ["delivery_ratio"] * (not multiplier)
    assert document["changes"]["new_blocks"]["part_ratio"] < 1.5


@PATHS
@pytest.mark.parametrize("multiplier", [0, 1, 10])
def test_file_without_a_total_of_its_own_gets_its_ratio(settings, multiplier, monkeypatch):
    previous, files = fit_claims(**settings), create_files(8, 10_000)
    files["day"] = create_policies(500, 2).eval(f"claims = {multiplier} * claims")
    expected = run_night(previous, files, BOUNDS)["changes"]["new_blocks"]["small_part_ratio"]
    monkeypatch.setattr(delivery_parts, "_MAXIMUM_FILE_COUNT", 4)
    document = run_night(previous, files, BOUNDS)
    assert document["changes"]["new_blocks"]["small_part_ratio"] == pytest.approx(expected, 1e-4)
    assert list_broken_names(document) == ["delivery_ratio"] * (multiplier != 1)


def predict_nothing(*_):
    yield from ()


@PATHS
def test_shared_exchanges_give_the_figures_of_separate_ones(settings, monkeypatch):
    monkeypatch.setattr(delivery_parts, "_MAXIMUM_FILE_COUNT", 4)
    previous, files = fit_claims(**settings), create_files(7, 1500)
    files["0001"] = files["0001"].eval("claims = 3 * claims")
    files["0006"] = files["0006"].eval("density = density / 1000")  # it has no total of its own
    shared, separate = [], []
    figures = run_night(previous, files, BOUNDS, exchanges=shared)["changes"]["new_blocks"]
    monkeypatch.setattr(refit, "predict_parts_request", predict_nothing)
    expected = run_night(previous, files, BOUNDS, exchanges=separate)["changes"]["new_blocks"]
    assert figures.pop("file_magnitudes") == pytest.approx(expected.pop("file_magnitudes"))
    assert figures.pop("column_scales") == expected.pop("column_scales")
    assert figures == pytest.approx(expected, rel=1e-4)
    assert figures["part_ratio"] > 1.5
    assert len(shared) == len(separate) - (not settings)  # only stored sums share an exchange


@pytest.mark.parametrize("family", MODELS)
def test_correct_small_files_pass(family):
    old = create_policies()
    document = run_night(
        fit_family(old, family, "area + age"), create_files(64, 20), BOUNDS, old=old
    )
    assert list_broken_names(document) == []


def sort_by_claims(rows, file_count=1):
    parts = {"claims": rows.query("claims > 0"), "others": rows.query("claims == 0")}
    return {f"{name}-{x}": parts[name][x::file_count] for name in parts for x in range(file_count)}


@pytest.mark.parametrize(
    ("family", "file_count"), [("poisson", 1), ("poisson", 300), ("tweedie", 3), ("binomial", 3)]
)
def test_files_that_are_sorted_by_claims_pass(family, file_count):
    response = "I(claims > 0)" if family == "binomial" else "claims"
    previous = fit_locally(
        OLD, f"{response} ~ area", family=family, **{"power": 1.5} if family == "tweedie" else {}
    )
    files = sort_by_claims(create_policies(60_000, 1), file_count)
    assert list_broken_names(run_night(previous, files, BOUNDS)) == []


@pytest.mark.parametrize("fault", ["lost claims", "lost rows", "misplaced claims", "mixed file"])
def test_fault_is_no_division_by_claims(fault):
    rows, other = create_policies(6000, 1), create_policies(6000, 2)
    files = {
        "lost claims": sort_by_claims(rows) | {"other": other.assign(claims=0)},
        "lost rows": {"a": rows.query("claims > 0"), "b": other},
        "misplaced claims": {"a": rows.assign(claims=0), "b": other.eval("claims = 2 * claims")},
        "mixed file": sort_by_claims(rows) | {"other": other.eval("claims = 3 * claims")},
    }[fault] | create_files(8, 6000)
    assert list_broken_names(run_night(fit_claims(), files, BOUNDS)) == ["delivery_ratio"]


def test_files_that_are_sorted_by_another_cause_pass_after_two_accepted_nights():
    document, old, verdicts = fit_claims(), OLD, []
    for seed in range(1, 5):
        rows = create_policies(3000 if seed < 4 else 9000, seed)
        is_risky = (rows.claims > 0) | (rows.index % 50 == 0)
        files = {"claims": rows[is_risky], "others": rows[~is_risky]}
        document = run_night(document, files, BOUNDS, old=old)
        old = pd.concat([old, rows], ignore_index=True)
        verdicts.append(bool(list_broken_names(document)))
    assert verdicts == [True, True, False, False]


def run_night_in_unit(term, unit):
    def add_mileage(frame):
        return frame.assign(mileage=np.random.default_rng(0).uniform(0, 25_000, len(frame)))

    old, new = add_mileage(OLD), add_mileage(create_policies(1500, 1))
    new["mileage"] *= unit
    return run_night(fit_claims(f"area + {term}", old), {"new": new}, old=old)


@pytest.mark.parametrize(
    "term",
    [
        "mileage",
        "bs(mileage, df=4)",
        "fuel:mileage",
        "log(mileage + 1)",
        "I(mileage / 1000)",
        "poly(mileage, 2)",
        "bs(sqrt(mileage / 2), df=4)",
        "age:mileage",
        "I(mileage ** 0.5)",
        "I((mileage + 1) ** 1.5)",
    ],
)
@pytest.mark.parametrize("unit", [0.001, 1, 1000])
def test_weak_column_in_another_unit_breaks_the_limit(term, unit):
    document = run_night_in_unit(term, unit)
    assert ("delivery_ratio" in list_broken_names(document)) == (unit != 1)
    assert ("mileage are in another unit" in Fit(document).summary()) == (unit != 1)


@pytest.mark.parametrize("unit", [0.001, 1])
@pytest.mark.parametrize(
    "term",
    [
        "log1p(clip(mileage, 0, 20000))",
        "clip(mileage, 2000, 9000)",
        "log(maximum(mileage, 1000))",
        "fuel:clip(mileage, 2000.0, 9000)",
        "bs(clip(mileage, 2000, 9000), df=4)",
    ],
)
def test_capped_column_in_another_unit_breaks_the_limit(term, unit):
    document = run_night_in_unit(term, unit)
    assert document["changes"]["new_blocks"].get("rescaled_columns", []) == ["mileage"] * (
        unit != 1
    )


@pytest.mark.parametrize(
    ("minimum", "units", "expected"),
    [
        (0, [1, 1, 0.001, 0.001], [False, False, True, False]),
        (5000, [0.001], [True]),
        (0, [0.001, 1, 0.001], [False, False, False]),  # such as the file of a small product
    ],
)
def test_one_file_in_an_unusual_unit_breaks_the_limit(minimum, units, expected):
    generator = np.random.default_rng(0)
    old = OLD.assign(mileage=generator.uniform(minimum, 25_000, len(OLD)))
    document, verdicts = fit_claims("area + mileage", old), []
    for seed, unit in enumerate(units, 1):
        files = {
            path: rows.assign(mileage=generator.uniform(minimum, 25_000, len(rows)))
            for path, rows in create_files(3, 1000, seed).items()
        }
        files["0001"]["mileage"] *= unit
        document = run_night(document, files, BOUNDS, old=old)
        old = pd.concat([old, *files.values()], ignore_index=True)
        verdicts.append(bool(list_broken_names(document)))
    assert verdicts == expected


@PATHS
@pytest.mark.parametrize("reference", ["2031-01", "2031-02"])
@pytest.mark.parametrize(("multiplier", "is_broken"), [(1, False), (0, True)])
def test_delivery_to_a_month_that_had_one_claim(settings, reference, multiplier, is_broken):
    first_rows = create_policies(8, 2).assign(month="2031-02", claims=[1] + [0] * 7)
    old = pd.concat([OLD.assign(month="2031-01"), first_rows], ignore_index=True)
    new = create_policies(5000, 1).assign(month="2031-02").eval(f"claims = {multiplier} * claims")
    previous = fit_claims(f"C(month, Treatment('{reference}'))", old, **settings)
    [period] = previous["sparse_periods"]
    assert (period["level"], period["variance"]) == ("2031-02", pytest.approx(1, rel=0.02))
    document = run_night(previous, {"new": new}, BOUNDS, old=old)
    assert ("delivery_ratio" in list_broken_names(document)) == is_broken


def test_fitted_outlier_makes_no_delivery_small():
    old = OLD.assign(density=np.r_[1e10, OLD.density[1:]])
    document = run_night(fit_claims(frame=old), {"new": create_policies(1500, 1)}, BOUNDS, old=old)
    assert list_broken_names(document) == []


@pytest.mark.parametrize("term", ["log1p(trailer_value)", "log(maximum(trailer_value, 100000))"])
def test_sparse_column_without_its_fitted_outliers_is_not_rescaled(term):
    generator = np.random.default_rng(0)
    old, new = create_policies(20_000), create_policies(5000, 1)
    for rows in (old, new):
        has_trailer = generator.random(len(rows)) < 0.03
        rows["trailer_value"] = generator.uniform(200, 900, len(rows)) * has_trailer
    old.loc[::400, "trailer_value"] = 99_999_999
    document = run_night(fit_claims(f"age + {term}", old), {"new": new}, BOUNDS, old=old)
    assert not document["changes"]["new_blocks"].get("rescaled_columns")


@pytest.mark.parametrize("unit", [0.001, 1])
@pytest.mark.parametrize(("term", "outlier_count"), [("x", 200), ("log(maximum(x, 1000))", 0)])
def test_fitted_placeholders_or_an_unreached_bound_hide_no_unit(term, outlier_count, unit):
    old, new = create_policies(20_000), create_policies(5000, 1)
    for rows, multiplier in ((old, 1), (new, unit)):
        rows["x"] = np.random.default_rng(0).uniform(2000, 40_000, len(rows)) * multiplier
    old.loc[: outlier_count - 1, "x"] = 999_999
    document = run_night(fit_claims(f"age + {term}", old), {"new": new}, BOUNDS, old=old)
    assert bool(document["changes"]["new_blocks"].get("rescaled_columns")) == (unit != 1)


def test_huge_value_inside_a_logarithm_is_valid():
    assert fit_claims("log1p(exp(5 * age - 100))")["row_count"] == len(OLD)


@pytest.mark.parametrize("is_faulty", [False, True])
@pytest.mark.parametrize("layout", ["{0}/{1}/{2}/part-{0}", "eu/{0}/{1}/{2}/{2}/{0}"])
def test_bad_month_in_a_middle_directory_breaks_the_limit(layout, is_faulty):
    files = {
        layout.format(*indices): rows.eval(f"claims = claims * {indices[1] > 0 or not is_faulty}")
        for indices, rows in zip(np.ndindex(40, 4, 2), create_files(320, 30).values(), strict=True)
    }
    document = run_night(fit_claims(), files, BOUNDS)
    assert list_broken_names(document) == ["delivery_ratio"] * is_faulty


def test_bad_month_in_the_directory_of_each_branch_breaks_the_limit():
    files = {
        f"branch-{index // 4:02}/month-{index % 4}": rows.eval(f"claims = claims * {index % 4 > 0}")
        for index, rows in enumerate(create_files(160, 100).values())
    }
    assert list_broken_names(run_night(fit_claims(), files, BOUNDS)) == ["delivery_ratio"]


def test_one_large_claim_does_not_break_its_part():
    old, files = create_policies(), create_files(64, 100)
    files["0007"] = files["0007"].assign(cost=lambda x: x.cost * np.r_[500, np.ones(99)])
    document = run_night(fit_family(old, "gamma", "area + age"), files, BOUNDS, old=old)
    assert list_broken_names(document) == []


@pytest.mark.parametrize(
    ("fitted", "delivered", "is_broken"),
    [
        (range(365), [0, 1], False),
        (range(1, 366), [1, 2], False),
        (range(1, 366), [1], False),
        (np.arange(365) / 365, [0, 1 / 365], False),
        (range(5000, 25_000), [0], True),
    ],
)
def test_small_values_are_another_unit_unless_a_counter_has_restarted(fitted, delivered, is_broken):
    old, new = OLD.assign(x=np.resize(fitted, len(OLD))), create_policies(1500, 1)
    new["x"] = np.resize(delivered, len(new))
    document = run_night(fit_claims("area + x", old), {"new": new}, BOUNDS, old=old)
    assert bool(list_broken_names(document)) == is_broken


def test_unit_is_not_judged_on_a_few_selected_rows():
    new = create_policies(1500, 1).assign(density=lambda x: x.density / 1e5)
    new["age"] = np.where(new.policy < 3, 50, 20)
    previous = fit_claims("area + density", where="age > 30")
    assert list_broken_names(run_night(previous, {"new": new}, BOUNDS)) == []


def test_unit_is_judged_by_the_scale_of_the_latest_refit():
    mileage = np.random.default_rng(0).uniform(5000, 25_000, len(OLD))
    first, old = OLD.assign(mileage=mileage * (OLD.policy % 100 == 0)), OLD.assign(mileage=mileage)
    previous = run_night(fit_claims("area + mileage", first), {}, BOUNDS, old=old)
    new = create_policies(1500, 1).assign(mileage=mileage[:1500] / 1000)
    assert list_broken_names(run_night(previous, {"new": new}, BOUNDS, old=old))
