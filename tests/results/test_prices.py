"""The tables, the page and `predict` give one price, also between the listed values."""

from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace
from scipy.interpolate import RegularGridInterpolator

import fewround
from fewround.protocol.results import ManifestBlock
from fewround.results.comparison import compare_blocks, compare_fits
from fewround.results.report.charts import Series, create_line_chart, create_scale
from fewround.results.report.effect_sections import is_numeric
from tests.support.relativities import add_derived_columns, check_relativities, read_cards

# A model has one term of each list.
TERM_LISTS = (
    ["log1p(density)", "bs(density, df=6)", "density + I(density == 0)", "fuel * sqrt(density)"],
    [
        "value + I(value > 12000)",
        "I(value // 10000)",
        "ceil(value / 20000)",
        "I(1 / value)",
        "log(value) * power",
    ],
    ["bs(clip(age, upper=80), df=6)", "log(age) * I(region == 'B')", "log(age) * is_rare"],
    ["1", "bs(month(start), df=4)", "poly(year(start), 2)", "year(start)"],
)


def create_rows(row_count=6000):
    generator = np.random.default_rng(0)
    days = pd.to_timedelta(generator.integers(0, 1400, row_count), "D")
    rows = pd.DataFrame(
        {
            "density": np.floor(generator.lognormal(4, 2, row_count)).clip(0, 27_000),
            "value": generator.uniform(500, 60_000, row_count),
            "age": np.append([999] * 9, generator.integers(18, 80, row_count - 9)),
            "power": generator.choice([4, 5, 7], row_count),
            "fuel": generator.choice(["diesel", "petrol"], row_count),
            "region": generator.choice(["A", "B", "C"], row_count),
            "is_rare": generator.random(row_count) < 0.06,
            "start": pd.Timestamp("2020-01-01") + days,
        }
    )
    predictor = 0.2 * np.log1p(rows.density) + 0.5 * (rows.value > 12_000) - 1
    predictor += 20 / rows.age * (rows.region == "B")
    return rows.assign(claims=generator.poisson(np.exp(predictor)))


ROWS = create_rows()


def fit_terms(terms_text, rows=ROWS, **options):
    return fewround.fit(rows, f"claims ~ {terms_text}", **options)


def interpolate_predictor(tables, rows, variables):
    predictor = pd.Series(0.0, rows.index)
    for _, table in tables.groupby("table"):
        names = table.filter(like="factor_").iloc[0].dropna().tolist()
        if not names:
            predictor += table.estimate.iloc[0] * variables.get(table.variable.iloc[0], 1)
            continue
        codes = {"diesel": 0, "petrol": 1}
        levels = [
            table[f"level_{i + 1}"].map(lambda x, codes=codes: float(codes.get(x, x))).unique()
            for i in range(len(names))
        ]
        grid = table.estimate.to_numpy().reshape([len(x) for x in levels])
        points = rows.assign(fuel=rows.fuel.map(codes))[names].to_numpy(float)
        points = points.clip([x[0] for x in levels], [x[-1] for x in levels])
        predictor += RegularGridInterpolator(levels, grid)(points)
    return predictor


@pytest.mark.parametrize("seed", range(24))
def test_tables_page_and_predict_give_one_price(seed):
    generator = np.random.default_rng(seed)
    fit = fit_terms(" + ".join(generator.choice(terms) for terms in TERM_LISTS))
    evaluation = fewround.evaluate(fit, ROWS) if seed % 2 else None
    tables = fit.get_rating_tables(evaluation, per_value=True)
    variables = {"year(start)": ROWS.start.dt.year}
    predictor = interpolate_predictor(tables, add_derived_columns(fit, ROWS), variables)
    np.testing.assert_allclose(predictor, np.log(fit.predict(ROWS)), atol=3e-3, rtol=0)
    check_relativities(fit, ROWS.sample(200, random_state=seed), evaluation)


@pytest.mark.parametrize("has_evaluation", [False, True])
@pytest.mark.parametrize(
    "terms",
    [
        "value + density + I(value > 100 * density)",
        "age + value + I((age >= 25) & (age < 30) & (value > 20000))",
        "age + value + I((age >= 25) & (age < 30)):I(value > 20000)",
        "floor(log10(density + 1))",
        "floor(log2(density + 1))",
        "bs(clip(age, 20, 70), df=4) + I((age >= 25) & (age < 30) & (value > 20000))",
    ],
)
def test_tables_reproduce_each_step(terms, has_evaluation):
    variables = {
        "I(value > 100 * density)": ROWS.value > 100 * ROWS.density,
        "I((age >= 25) & (age < 30) & (value > 20000))": ROWS.eval(
            "25 <= age < 30 & value > 20000"
        ),
    }
    fit = fit_terms(terms)
    evaluation = fewround.evaluate(fit, ROWS) if has_evaluation else None
    tables = fit.get_rating_tables(evaluation, per_value=True)
    predictor = interpolate_predictor(tables, ROWS, variables)
    np.testing.assert_allclose(predictor, np.log(fit.predict(ROWS)), atol=2e-3, rtol=0)


@pytest.mark.parametrize("has_evaluation", [False, True])
@pytest.mark.parametrize("term", ["bonus", "log(bonus)", "bs(bonus, df=4)"])
@pytest.mark.parametrize("condition", ["bonus > 0.3", "bonus == 0.3", "bonus >= 0.95"])
def test_step_at_an_end_of_a_float32_column_has_a_row(term, condition, has_evaluation):
    rows = ROWS.assign(bonus=(ROWS.age % 20).clip(lower=6) / 20)
    narrow_rows = rows.astype({"bonus": "float32"})
    fit = fit_terms(f"{term} + I({condition})", narrow_rows)
    evaluation = fewround.evaluate(fit, narrow_rows) if has_evaluation else None
    predictor = interpolate_predictor(fit.get_rating_tables(evaluation, per_value=True), rows, {})
    np.testing.assert_allclose(predictor, np.log(fit.predict(narrow_rows)), atol=2e-3, rtol=0)


@pytest.mark.parametrize("has_evaluation", [False, True])
@pytest.mark.parametrize(
    ("condition", "end"),
    [("x >= 39000.3901", 39000.39), ("x * 2 >= 78000.78", 39000.39), ("x < 59000.59", 59000.59)],
)
def test_last_row_has_the_price_of_a_float32_maximum(condition, end, has_evaluation):
    rows = ROWS.assign(x=(1.1 * ROWS.value).clip(upper=end).astype("float32"))
    is_end = rows.x == rows.x.max()
    rows["claims"] *= 1 + is_end
    fit = fit_terms(f"x + I({condition})", rows)
    evaluation = fewround.evaluate(fit, rows) if has_evaluation else None
    estimates = fit.get_rating_tables(evaluation, per_value=True).estimate
    np.testing.assert_allclose(
        np.exp(estimates.iloc[[0, -1]].sum()), fit.predict(rows[is_end]), 1e-6
    )


@pytest.mark.parametrize("has_evaluation", [False, True])
@pytest.mark.parametrize(
    ("term", "condition", "values"),
    [
        ("minimum(x, 20)", "x == 99", [99, *range(40)]),
        ("minimum(x, 20)", "x >= 999", [999, *range(40)]),
        ("minimum(x, 2)", "x > 25", range(40)),
        ("maximum(x, 18)", "x == 0", [0, *range(16, 60)]),
        ("maximum(x, 1000)", "x == 0", range(0, 2_000_001, 5000)),
        ("maximum(x, 0)", "x == -9", [-9, *range(0, 40_000, 100)]),
        ("x", "x > 1 / 12", np.arange(1, 13) / 12),
        ("x", "x >= 5 / 12", np.arange(1, 13) / 12),
        ("x", "x > 2 / 12", np.arange(2, 13) / 12),
        ("x", "x < 10 / 12", np.arange(2, 11) / 12),
    ],
)
def test_condition_beyond_a_cap_or_at_a_fraction_is_priced(term, condition, values, has_evaluation):
    rows = ROWS.assign(x=np.resize(values, len(ROWS)))
    rows["claims"] *= 1 + rows.eval(condition)
    fit = fit_terms(f"{term} + I({condition})", rows)
    names = {"x": rows.x, "minimum": np.minimum, "maximum": np.maximum}
    variables = {term: eval(term, names), f"I({condition})": rows.eval(condition)}
    evaluation = fewround.evaluate(fit, rows) if has_evaluation else None
    tables = fit.get_rating_tables(evaluation, per_value=True)
    predictor = interpolate_predictor(tables, rows, variables)
    np.testing.assert_allclose(predictor, np.log(fit.predict(rows)), atol=2e-3, rtol=0)


@pytest.mark.parametrize(("argument", "flag"), [("maximum(x, 0)", -1), ("minimum(x, 30)", 99)])
def test_spline_keeps_its_table_beside_a_flag(argument, flag):
    rows = ROWS.assign(x=np.resize([flag, *range(40)], len(ROWS)))
    rows["claims"] *= 1 + (rows.x == flag)
    fit = fit_terms(f"bs({argument}, df=4) + I(x == {flag})", rows)
    predictor = interpolate_predictor(fit.get_rating_tables(per_value=True), rows, {})
    np.testing.assert_allclose(predictor, np.log(fit.predict(rows)), atol=2e-3, rtol=0)


@pytest.mark.parametrize("has_evaluation", [False, True])
@pytest.mark.parametrize("term", ["minimum(x, 20)", "x"])
@pytest.mark.parametrize(
    "condition",
    [
        "x / 1000 >= 9",
        "x == 101 * 99",
        "x / 12 == 351",
        "2024 - x == -2188",
        "x // 2 == 2106",
        "abs(x / 1000 - 4.212) < 0.002",
        "x % 1000 == 212",
    ],
)
def test_computed_condition_is_priced(term, condition, has_evaluation):
    values = [9999, 4212, *range(40), *range(50, 8000, 10)]
    test_condition_beyond_a_cap_or_at_a_fraction_is_priced(term, condition, values, has_evaluation)


@pytest.mark.parametrize("has_evaluation", [False, True])
@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("x > 0.35", np.arange(40) * 0.05),  # includes 0.35000000000000003
        ("x > 0.35", [*np.arange(40) * 0.05, 0.35]),
        ("x > 0.35", np.arange(8) * 0.05),  # which is the maximum
        ("x == 0.35", [*np.arange(40) * 0.05, 0.35]),
        ("x >= 0.9", [*np.arange(7) * 0.3, 0.9]),  # includes 0.8999999999999999
        ("x >= 0.9", [*np.arange(3, 9) * 0.3, 0.9]),  # which is the minimum
        ("x > 0.5", [0.1, 0.3, 0.5, 0.5000000000000001]),
        ("x < -0.35", np.arange(40) * -0.05),
        ("x * 3 > 0.3", np.arange(40) / 100),
    ],
)
def test_value_beside_a_step_is_priced_exactly(condition, values, has_evaluation):
    test_condition_beyond_a_cap_or_at_a_fraction_is_priced("x", condition, values, has_evaluation)


def test_step_has_the_adjacent_float_with_a_note():
    fit = fit_terms(
        "x + I(x > 0.35)",
        ROWS.assign(x=ROWS.value / 30_000, claims=ROWS.claims + (ROWS.value > 10_500)),
    )
    table = fit.get_rating_tables(per_value=True).set_index("level_1")
    assert table.note["0.35000000000000003"] == "the first value above 0.35"
    jump = table.estimate["0.35000000000000003"] - table.estimate["0.35"]
    assert jump == pytest.approx(fit.params.filter(like=">").item())


BAND = "cut(age, [0, 25, inf], labels=['young', 'other'])"
BAND_RATES = f"lookup({BAND}, {{'young': 1.5, 'other': 1}})"
FUEL_RATES = "lookup(fuel, {'diesel': 1.2}, default=0.9)"


@pytest.mark.parametrize("per_value", [False, True])
@pytest.mark.parametrize(
    ("terms", "options", "table_count"),
    [
        (f"offset(log({BAND_RATES}))", {}, 1),
        (f"offset({BAND_RATES})", {}, 1),
        (f"offset(log({BAND_RATES} * {FUEL_RATES}))", {}, 2),
        (f"offset(log({BAND_RATES})) + offset(log({FUEL_RATES})) + offset(log(power))", {}, 2),
        ("1", {"offset": f"log({BAND_RATES})"}, 1),
        ("fixed", {"terms": {"fixed": f"offset(log({BAND_RATES}))"}}, 1),
    ],
)
def test_fixed_relativities_of_any_key_are_tables(terms, options, table_count, per_value):
    fit = fit_terms(terms, **options)
    tables = fit.get_rating_tables(per_value=per_value)
    keys = {BAND: np.where(ROWS.age <= 25, "young", "other"), "fuel": ROWS.fuel}
    variables, predictor = {"log(power)": np.log(ROWS.power)}, np.zeros(len(ROWS))
    for _, table in tables.groupby("table"):
        if pd.isna(name := table.factor_1.iloc[0]):
            predictor += table.estimate.item() * variables.get(table.variable.item(), 1)
        else:
            estimates = dict(zip(table.level_1.fillna(""), table.estimate, strict=True))
            predictor += [estimates.get(key, estimates.get("")) for key in keys[name]]
    assert tables.factor_1.nunique() == table_count
    np.testing.assert_allclose(predictor, np.log(fit.predict(ROWS)))
    assert f"offset({BAND})" in [card[0] for card in read_cards(fit.render_report())]


def test_column_with_a_lookup_has_a_range():
    rates = {4: 1.0, 5: 3.0, 7: 2.0}
    fit = fit_terms(f"power + lookup(power, {rates})")
    variables = {f"lookup(power, {rates})": ROWS.power.map(rates)}
    predictor = interpolate_predictor(fit.get_rating_tables(per_value=True), ROWS, variables)
    np.testing.assert_allclose(predictor, np.log(fit.predict(ROWS)), atol=2e-3, rtol=0)


def test_column_of_unknown_range_stays_a_variable():
    variables = {
        "clip(age, upper=25)": ROWS.age.clip(upper=25),
        "abs(age - 45)": abs(ROWS.age - 45),
    }
    fit = fit_terms(" + ".join(variables))
    predictor = interpolate_predictor(fit.get_rating_tables(per_value=True), ROWS, variables)
    np.testing.assert_allclose(predictor, np.log(fit.predict(ROWS)))


def test_tables_define_names_and_list_every_level():
    offset = "offset(log(lookup(region, {'X': 0}, default=1)))"
    fit = fit_terms(f"value + power + {offset}", terms={"value": "log(value)"})
    assert fit.get_rating_tables().set_index("table").note["value"] == "value stands for log(value)"
    tables = fit.get_rating_tables(fewround.evaluate(fit, ROWS), per_value=True)
    assert tables.level_1[tables.table == "power"].tolist() == ["4", "5", "6", "7"]
    assert tables.note[tables.level_1 == "X"].tolist() == ["fixed; cannot be scored"]
    assert not tables.note.str.contains("stands for").any()  # its levels are of the column


def test_page_has_a_small_slope_and_a_rare_indicator():
    fit = fit_terms("I(value * (fuel == 'diesel')) + age * is_rare")
    cards = {x[0]: x for x in read_cards(fit.render_report(fewround.evaluate(fit, ROWS)))}
    label, relativity, *_ = cards["Base and numeric terms"][3][1]
    assert label.endswith("= 0")
    assert np.log(float(relativity)) == pytest.approx(
        fit.params.filter(like="value").iloc[0], rel=1e-3
    )
    assert cards["age × is_rare"][2] == ["age", "0", "1"]


def test_comparison_matches_factors_by_expression():
    second = fit_terms("age * C(region, Treatment(reference='B'))")
    cards = read_cards(fit_terms("age * region").render_comparison(second))
    assert [card[0] for card in cards] == ["age", "region"]
    figures = np.array([row[1:] for card in cards for row in card[3][:10]], float)
    np.testing.assert_allclose(*figures.T, rtol=2e-3)


def test_comparison_states_null_values_bands_and_the_kind_of_error():
    rows, terms = ROWS.assign(x=ROWS.power.where(~ROWS.is_rare)), "fillna(x, 0) + isnull(x) + age"
    first, second = (
        fit_terms(terms + x, rows, covariance="robust") for x in ("", " + cut(age, [0, 25, inf])")
    )
    page = first.render_comparison(second)
    cards = {card[0]: card for card in read_cards(page)}
    assert cards["x"][3][-1][0] == "(null)" and "for null values: First" in cards["x"][1]
    assert "second fit without cut(" in cards["age"][1] and "are robust" in page


@pytest.mark.parametrize("definition", ["poly(value, 3)", "poly(log(value), 2)"])
def test_compare_relates_polynomials_by_their_argument(definition):
    first, second = (fit_terms("car", terms={"car": x}) for x in ("poly(value, 2)", definition))
    listed = [x["second"]["estimate"] for x in first.compare(second)["coefficients"] if x["second"]]
    np.testing.assert_allclose(listed, second.params, atol=1e-6)
    renamed = fit_terms("poly(value, 2)", ROWS[ROWS.value > 9000])
    intercept = first.compare(renamed)["coefficients"][0]["second"]["estimate"]
    assert intercept == pytest.approx(np.log(renamed.predict(ROWS)).mean())


def test_compare_distinguishes_workers_with_one_path():
    old = [ManifestBlock("a", "part", 1, ("y",))]
    blocks = compare_blocks(
        old, [ManifestBlock(x, "part", n, (x,)) for n, x in enumerate("xyz", 2)]
    )
    assert [x.second_row_count for x in blocks.added] == [2, 4]
    assert [(x.first_row_count, x.second_row_count) for x in blocks.rewritten] == [(1, 3)]


def test_charts_do_not_distort_periods_or_the_last_bar():
    assert not is_numeric([202611, 202612, 202701]) and is_numeric([1, 2, 4])
    bars, scale = Series("Exposure", [1.0] * 62), create_scale("", [0, 1])
    chart = create_line_chart("age", range(18, 80), scale, [], bars=bars, is_histogram=True)
    np.testing.assert_allclose([bar[2] for bar in chart.bars], 30, rtol=0.02)


def test_pure_premium_axis_names_the_amount():
    fit = fit_terms("region")
    severity = fewround.fit(ROWS, "value ~ 1", family="gamma", weights="claims")
    assert "Mean of claim amount" in fit.render_report(
        fewround.evaluate(fit, ROWS, severity=severity, amount="value * claims")
    )


def test_raw_polynomial_has_the_errors_of_the_orthogonal_one():
    rows = ROWS.assign(year=2010 + ROWS.index % 15)
    errors = [
        fit.get_rating_tables(fewround.evaluate(fit, rows), per_value=True).standard_error
        for fit in (fit_terms(f"poly(year, 3, raw={x})", rows) for x in (True, False))
    ]
    np.testing.assert_allclose(*errors, rtol=1e-2)


@pytest.mark.parametrize("term", ["I((age - 40) ** 2)", "age:density"])
def test_extrapolation_inside_a_power_or_a_product_is_counted(term, caplog):
    fit_terms(term).predict({"age": [3, 5, 40], "density": [1, 1, 1]})
    assert caplog.messages == ["age: 2 rows outside the fitted range."]


def test_factor_with_the_name_of_a_column_has_its_exposure():
    fit = fit_terms("age + log(age)", terms={"age": "cut(age, [0, 40, inf])"})
    assert fit.get_rating_tables(fewround.evaluate(fit, ROWS)).exposure.sum() == len(ROWS)


def test_intercept_has_no_shift_between_spline_bases():
    first, second = (fit_terms(f"fuel + bs(value, df={count})") for count in (4, 6))
    shifts = [entry["shift"] for entry in first.compare(second)["coefficients"]]
    assert shifts[0] is None and shifts[1] is not None


@pytest.mark.parametrize("term", ["abs(age - 40)", "log1p(abs(age / 2 - 20))"])
def test_extrapolation_inside_abs_is_counted(caplog, term):
    fit_terms(term).predict({"age": [3, 40]})
    assert caplog.messages == ["age: 1 row outside the fitted range."]


def test_indicator_has_no_shift_between_spline_bases():
    first, second = (fit_terms(f"age + bs(value, df={count}) * is_rare") for count in (4, 6))
    shifts = {entry["name"]: entry["shift"] for entry in first.compare(second)["coefficients"]}
    assert shifts["is_rare"] is None and shifts["age"] is not None


def test_null_indicator_of_text_is_an_axis():
    rows = ROWS.assign(broker=ROWS.fuel.where(~ROWS.is_rare))
    fit = fit_terms("isnull(broker) * age", rows)
    assert fit.get_rating_tables(per_value=True).variable.isna().all()
    check_relativities(fit, rows)


def test_comparison_holds_a_column_at_one_value():
    first, second = (fit_terms(f"{x} * fuel") for x in ("is_rare", "C(is_rare, Treatment(True))"))
    (card,) = read_cards(first.render_comparison(second))
    np.testing.assert_allclose(*np.array([row[1:] for row in card[3]], float).T, rtol=2e-3)
    first, second = (fit_terms(f"{x} * fuel") for x in ("age", "cut(age, [0, 25, inf])"))
    page = first.render_comparison(second)
    assert read_cards(page) == []


def test_factors_of_one_column_are_compared_separately():
    terms = "C(region) + C(region, levels=['A', 'B'], fallback='A'):age"
    first, second = fit_terms(terms), fit_terms(terms, ROWS[:4000])
    changes = {x["name"]: x["difference"] for x in first.compare(second)["coefficients"]}
    assert changes == pytest.approx(dict(second.params - first.params))


@pytest.mark.parametrize("terms", ["poly(age / 10, 2)", "bs(age, df=4)"])
def test_intercept_has_no_shift_between_polynomial_bases(terms):
    comparison = fit_terms("poly(age, 2)").compare(fit_terms(terms, ROWS[:4000]))
    assert comparison["coefficients"][0]["shift"] is None


def test_spellings_of_one_offset_are_no_difference():
    first, second = (fit_terms(f"fuel + offset({name}(age))") for name in ("log", "np.log"))
    assert "different offsets" not in first.render_comparison(second)
    assert "different offsets" in first.render_comparison(fit_terms("fuel"))


def test_float32_on_a_knot_has_the_price_of_its_decimal():
    decimals = (ROWS.age // 3 / 10).to_numpy()
    rows = ROWS.assign(size=decimals.astype(np.float32))
    fit = fit_terms("bs(size, df=6, degree=0)", rows)
    np.testing.assert_array_equal(fit.predict(rows), fit.predict({"size": decimals}))


def test_nulls_that_count_as_a_level_have_their_own_group():
    rows = ROWS.assign(broker=ROWS.region.where(~ROWS.is_rare))
    evaluation = fewround.evaluate(fit_terms("C(broker, missing='A')", rows), rows, by="broker")
    assert "(null)" in [group["label"] for group in evaluation["tables"][-1]["groups"]]


@pytest.mark.parametrize("terms", ["broker", "broker + isnull(broker)"])
def test_named_term_and_its_column_have_separate_tables(terms):
    rows = ROWS.assign(broker=ROWS.region.where(~ROWS.is_rare))
    fit = fewround.fit(rows, f"claims ~ {terms}", terms={"broker": "C(broker, missing='A')"})
    assert list(fewround.evaluate(fit, rows, by="broker").tables) == ["broker", "I(broker)"]


@pytest.mark.parametrize(
    "factor",
    ["C(region)", "C(region, Treatment(reference='B'))", "C(region, levels=['C', 'B', 'A'])"],
)
def test_factor_with_two_spellings_has_no_shift(factor):
    fits = (fit_terms(f"{x} + power + region:power").result for x in ("region", factor))
    shifts = [x.shift for x in compare_fits(*fits).coefficients]
    assert shifts == pytest.approx([0] * 6, abs=0.05)


@pytest.mark.parametrize("omitted_counts", [{}, {"skipped_files": 1}, {"added": 500}])
def test_truncated_commit_leaves_the_changed_blocks_unknown(omitted_counts):
    first = fit_terms("age").result
    commit = SimpleNamespace(previous_snapshot="1", changes=[], omitted_counts=omitted_counts)
    manifest = replace(first.manifest, snapshot="2", snapshot_digest="0", snapshot_block_count=501)
    blocks = compare_fits(first, replace(first, manifest=manifest, commit=commit)).blocks
    assert (blocks is None) == ("added" in omitted_counts)


def test_only_a_summand_of_the_offset_is_a_table_of_its_lookup():
    relativity = "lookup(fuel, {'diesel': 1.1}, default=1)"
    for offset, expected in (
        (f"log(age) + log({relativity})", {"Intercept", "offset(fuel)", "offset"}),
        (f"log(age * {relativity})", {"Intercept", "offset"}),
    ):
        assert set(fit_terms(f"1 + offset({offset})").get_rating_tables().table) == expected
