"""A number is read by its value, whatever its stored type and the other rows."""

from decimal import Decimal
from itertools import product
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

import fewround
from fewround.columns.construction import concatenate_columns, convert_column
from fewround.columns.row_loops import restore_decimals
from fewround.errors import RefusalError
from fewround.expressions.operands import EvaluationError
from fewround.model.design.column_types import convert_to_type
from fewround.model.design.stored_types import ConversionError
from fewround.protocol.schema import ColumnType
from tests.support.blocks import expand_column
from tests.support.designs import bind_tables
from tests.support.expressions import evaluate_text
from tests.support.fixtures import convert_to_release

IDENTIFIERS = [202_400_000_000_000_000 + index for index in range(40)]


@pytest.fixture(params=[(10, "7"), (10, "0.5"), (0, str(10**20 - 1))], ids=str)
def decimals(request):
    """`IDENTIFIERS` and one more value."""
    scale, last_value = request.param
    return pa.array(map(Decimal, [*IDENTIFIERS, last_value]), pa.decimal128(38, scale))


@pytest.mark.parametrize(
    "text",
    ["hash(x)", "hash(fillna(x, 0))", f"x != {IDENTIFIERS[1]}", f"{IDENTIFIERS[1]} < x", "x > 0.5"],
)
def test_long_decimal_equals_its_integer(decimals, text):
    assert evaluate_text(text, x=decimals)[:-1] == evaluate_text(text, x=IDENTIFIERS)


@pytest.mark.parametrize("text", ["x % 10", f"x in [{IDENTIFIERS[1]}]"])
def test_long_decimal_is_exact_or_refused(decimals, text):
    if decimals[-1].as_py() == 7:
        assert evaluate_text(text, x=decimals)[:-1] == evaluate_text(text, x=IDENTIFIERS)
    else:
        with pytest.raises(EvaluationError, match="declare its column as text"):
            evaluate_text(text, x=decimals)


def test_long_decimals_are_distinct_clusters(decimals):
    table = pa.table({"x": decimals, "y": np.arange(len(decimals))})
    assert fewround.fit(table, "y ~ 1", cluster="x").result.cluster_count == len(decimals)


def test_decimals_beyond_64_bits_are_no_levels_until_they_are_text():
    decimals = pa.array([Decimal(10**25 + index) for index in range(2)], pa.decimal128(38, 2))
    assert len(set(evaluate_text("hash(x)", x=decimals))) == 2
    with pytest.raises(RefusalError, match="declare its column as text"):
        fewround.fit(pa.table({"x": decimals, "y": [1, 2]}), "y ~ C(x)")
    merged = concatenate_columns([convert_column(decimals[:1]), convert_column(decimals[1:])])
    texts = convert_to_type(merged, ColumnType("text", is_declared=True))
    assert expand_column(texts) == [str(10**25), str(10**25 + 1)]


@pytest.mark.parametrize(("first", "default"), [(2**63, 0), (2**62, -1)])
def test_choice_keeps_the_digits_of_uint64(first, default):
    values = pa.array([first + 1, None, first + 1001], pa.uint64())
    assert evaluate_text(f"fillna(x, {default})", x=values) == [first + 1, default, first + 1001]


def test_choice_without_a_common_integer_type_is_refused():
    with pytest.raises(EvaluationError, match="no integer type"):
        evaluate_text("fillna(x, -1)", x=pa.array([2**63, None], pa.uint64()))


@pytest.mark.parametrize(
    "text",
    [
        "x == {}",
        "x >= {}",
        "x in [{}]",
        "fillna(x, 0) == {}",
        "lookup(x, {{{}: 1}}, default=0)",
        "cut(x, [0, {}, inf], right=False, labels=[0, 1])",
    ],
)
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_float32_equals_its_shortest_decimal(text, dtype):
    assert evaluate_text(text.format(12345.67), x=np.array([12345.66, 12345.67], dtype)) == [0, 1]


def test_float64_is_not_taken_for_a_float32_of_many_digits():
    assert evaluate_text("x == 1048576.2", x=[1048576.25, 1048576.2]) == [0, 1]


def test_float32_of_seven_digits_is_the_level_of_its_decimal():
    columns = {"x": [1.0, 12345.67] * 50, "y": [1, 3] * 50}
    fit = fewround.fit(columns, "y ~ C(x, fallback=1)")
    assert list(fit.predict({"x": np.float32([12345.67])})) == pytest.approx([3], rel=0.01)


def declare_scale(scale):
    return {"column_types": {"x": f"number,scale={scale}"}}


@pytest.mark.parametrize(
    ("value", "scale", "dtype"),
    [
        (12345.67, 2, np.float32),
        (12345.67, 2, np.float64),
        (1 / 12, 4, np.float32),
        (1 / 12, 4, np.float64),
        (1048576.2, 1, np.float64),
        (20240101, -2, np.float32),
    ],
)
def test_float32_of_many_digits_is_a_level_or_a_cluster_only_with_a_scale(value, scale, dtype):
    exact = {"x": [0, value] * 50, "y": [1, 3, 1, 3] * 25}
    stored = exact | {"x": np.float32(exact["x"]).astype(dtype)}
    formulas = ["y ~ C(x, fallback=0)", "y ~ C(group(x, {0: [0, 5]}), fallback=0)"]
    for formula in formulas:
        with pytest.raises(RefusalError, match="x=number,scale=N"):
            fewround.fit(stored, formula)
        fit = fewround.fit(stored, formula, **declare_scale(scale))
        for rows in (exact, stored):
            assert list(fit.predict(rows)) == pytest.approx(exact["y"], rel=0.01)
    with pytest.raises(RefusalError, match="x=number,scale=N"):
        fewround.fit(stored, "y ~ 1", cluster="x")
    both = {"x": [*exact["x"], *map(float, stored["x"])], "y": exact["y"] * 2}
    assert (
        fewround.fit(both, "y ~ 1", cluster="x", **declare_scale(scale)).result.cluster_count == 2
    )


def test_float32_must_hold_the_declared_scale():
    columns = {"x": np.float32([1, 200_000.01] * 9), "y": [1, 3] * 9}
    with pytest.raises(RefusalError, match="does not keep 2 decimal places beyond 131,072"):
        fewround.fit(columns, "y ~ C(x)", **declare_scale(2))
    assert "C(x)[T.200000.0]" in fewround.fit(columns, "y ~ C(x)", **declare_scale(1)).params


def fit_earlier_release(columns):
    """Return the fit of release 0.5.0, which took a float32 of any length as a level."""
    with mock.patch("fewround.programs.binding.levels.check_exact_levels"):
        document = fewround.fit(columns, "y ~ C(x, fallback=1)").document
    return fewround.Fit(convert_to_release(document, "0.5.0"))


def test_decimal_has_the_saved_level_of_its_float32():
    columns = {"x": [1.0, 12345.67] * 50, "y": [1, 3] * 50}
    fit = fit_earlier_release({**columns, "x": np.float32(columns["x"])})
    prices = fit.predict({"x": [12345.67, float(np.float32(12345.67)), 12345.671]})
    assert list(prices) == pytest.approx([3, 3, 1], rel=0.01)
    with pytest.raises(RefusalError, match="keeps only seven digits"):
        fit.predict({"x": [12345.6701]})  # the fitted column would store it as that level
    assert fewround.evaluate(fit, columns)["deviance"] == pytest.approx(0, abs=0.01)
    assert not fewround.fit(columns, "y ~ C(x, fallback=1)", design_from=fit).result.merged_levels


@pytest.mark.parametrize(
    ("term", "dtypes"),
    [
        ("C(x)", ["float32", "float64"]),
        *product(
            ["C(x, levels=[1, 12345.67])", "C(x, Treatment(12345.67), fallback=1)"],
            [["float32"], ["float32", "float64"]],
        ),
    ],
)
def test_files_of_float32_and_float64_share_a_level(term, dtypes):
    tables = [pa.table({"x": np.array([1, 12345.67], dtype), "y": [1, 3]}) for dtype in dtypes]
    bound = bind_tables(f"y ~ {term}", *tables)
    assert (len(bound.design.parameter_names), bound.merged_levels) == (2, [])


def test_value_that_may_be_a_widened_float32_of_a_level_needs_a_scale():
    fit = fewround.fit({"x": [1, 1048576.2] * 50, "y": [1, 3] * 50}, "y ~ C(x, fallback=1)")
    with pytest.raises(RefusalError, match="x=number,scale=N"):
        fit.predict({"x": [1048576.25]})
    for scale, price in ((1, 3), (2, 1)):
        prices = fit.predict({"x": [1048576.25]}, **declare_scale(scale))
        assert list(prices) == pytest.approx([price], rel=0.01)
    assert list(fit.predict({"x": np.float32([1048576.2])})) == pytest.approx([3], rel=0.01)


def test_main_effect_fits_the_raw_powers_of_a_year_by_level():
    indices = np.arange(600)
    columns = {"a": indices % 3, "year": 2015 + indices % 10}
    columns["y"] = np.exp(columns["a"] * columns["year"] * (columns["year"] - 2020) / 1e4)
    fit = fewround.fit(columns, "y ~ poly(year, 2, raw=True) + C(a):poly(year, 2, raw=True)")
    assert len(fit.params) == 7
    assert list(fit.predict(columns)) == pytest.approx(columns["y"], rel=0.01)


def test_bands_of_float32_have_the_rows_of_their_labels():
    values = np.random.default_rng(0).integers(0, 100, 5000) / 100
    description = fewround.describe({"x": values.astype(np.float32)}, by=["x"])
    for cell in description["tables"][0]["cells"]:
        (label,) = cell["labels"]
        lower, upper = map(float, label.strip("[)").split(", "))
        assert cell["row_count"] == np.count_nonzero((lower <= values) & (values < upper))


@pytest.mark.parametrize("suffix", ["x", "1"])
def test_long_run_of_zeros_is_no_number(suffix):
    with pytest.raises(ConversionError):
        convert_to_type(convert_column(pa.array(["0" * 10**6 + suffix])), ColumnType("number"))


def test_bands_of_a_long_decimal_are_labels():
    values = pa.array([Decimal("1000.50"), Decimal("99999999999999.99")], pa.decimal128(18, 2))
    assert evaluate_text("cut(x, [0, 5000, inf], labels=['a', 'b']) in ['b']", x=values) == [0, 1]


def test_decimal_has_the_level_of_a_float32_whose_exact_value_is_short():
    columns = {"x": np.float32([1, 1048576.2] * 50), "y": [1, 3] * 50}
    fit = fit_earlier_release(columns)
    assert list(fit.predict({"x": [1048576.2]})) == pytest.approx([3], rel=0.01)


@pytest.mark.parametrize("value", [12345.67, 654321.1])
def test_float32_and_its_decimal_of_seven_digits_share_a_level_in_fits_and_tables(value):
    columns = {"x": [0.5, value, float(np.float32(value))] * 9, "y": [1, 3, 3] * 9}
    (table,) = fewround.describe(columns, by=["C(x)"])["tables"]
    assert [(x["labels"], x["row_count"]) for x in table["cells"]] == [([0.5], 9), ([value], 18)]
    assert len(fewround.fit(columns, "y ~ C(x)").params) == 2


def test_float32_and_its_decimal_of_six_digits_are_one_cluster():
    columns = {"x": [0.5, 1, 1234.56, float(np.float32(1234.56))] * 9, "y": [1, 2, 3, 3] * 9}
    assert fewround.fit(columns, "y ~ 1", cluster="x").result.cluster_count == 3


@pytest.mark.parametrize("value", [1234.56, 12345.67, 1048576.2, 1e11])
def test_float32_and_its_decimal_are_one_level_in_a_comparison(value):
    first, second = (
        fit_earlier_release({"x": np.array([1, 1, value] * 9, dtype), "y": [1, 2, 3] * 9})
        for dtype in (np.float32, np.float64)
    )
    assert len(first.compare(second)["coefficients"]) == 2


@pytest.mark.parametrize("value", [1048576.2, 123456790, 1e11])
@pytest.mark.parametrize("dtypes", [("float32", "float64"), ("float64", "float32")])
def test_long_float32_has_the_saved_level_of_its_shortest_decimal(value, dtypes):
    first, second = ({"x": np.array([1, value] * 50, x), "y": [1, 3] * 50} for x in dtypes)
    fit = fit_earlier_release(first)
    assert list(fit.predict(second)) == pytest.approx(second["y"], rel=0.01)
    assert fewround.evaluate(fit, second)["deviance"] == pytest.approx(0, abs=0.01)
    later = fewround.fit(second, "y ~ C(x, fallback=1)", design_from=fit)
    assert later.params.to_dict() == pytest.approx(fit.params.to_dict(), abs=0.01)
    stated = fewround.fit(first, f"y ~ C(x, levels=[1, {value}], fallback=1)")
    assert list(stated.predict(second)) == pytest.approx(second["y"], rel=0.01)


@pytest.mark.parametrize("value", [20240101, 1 / 12])
@pytest.mark.parametrize("dtypes", [("float32", "float64"), ("float64", "float32")])
def test_value_that_float32_rounds_does_not_get_the_fallback(value, dtypes):
    first, second = ({"x": np.array([1, value] * 50, x), "y": [1, 3] * 50} for x in dtypes)
    fit = fit_earlier_release(first)
    assert list(fit.predict(first)) == pytest.approx(first["y"], rel=0.01)
    with pytest.raises(RefusalError, match="keeps only seven digits"):
        fit.predict(second)
    with pytest.raises(RefusalError, match="keeps only seven digits"):
        fewround.evaluate(fit, second)
    with pytest.raises(RefusalError, match="keeps only seven digits"):
        fewround.fit(second, "y ~ C(x, fallback=1)", design_from=fit)


@pytest.mark.parametrize("value", [1048576.2, 20240101, 1 / 12])
def test_files_do_not_split_a_value_that_float32_rounds(value):
    narrow, wide = (pa.table({"x": np.array([1, value], x), "y": [1, 3]}) for x in ("f4", "f8"))
    with pytest.raises(RefusalError, match="keeps only seven digits"):
        bind_tables("y ~ C(x)", narrow, wide)


def test_float64_clusters_with_equal_float32_values_stay_distinct():
    columns = {"x": [654321.125, 654321.1, 20240100, 20240101] * 9, "y": [1, 2, 3, 3] * 9}
    assert fewround.fit(columns, "y ~ 1", cluster="x", **declare_scale(3)).result.cluster_count == 4


@pytest.mark.parametrize(
    ("term", "value"),
    [("round(100 * x)", 1 / 12), ("group(x, {0: [0, 5]})", 1048.57), ("x * 100", 0.1)],
)
@pytest.mark.parametrize("dtypes", [("float32", "float64"), ("float64", "float32")])
def test_computed_label_is_the_same_for_float32_and_float64(term, value, dtypes):
    first, second = ({"x": np.array([0, value] * 50, x), "y": [1, 3] * 50} for x in dtypes)
    fit = fewround.fit(first, f"y ~ C({term}, fallback=0)")
    assert list(fit.predict(second)) == pytest.approx(second["y"], rel=0.01)


def test_decimal_does_not_miss_the_saved_level_of_a_widened_float32():
    columns = {"x": np.float32([1, 1048576.2] * 50).astype(np.float64), "y": [1, 3] * 50}
    fit = fit_earlier_release(columns)
    assert list(fit.predict(columns)) == pytest.approx(columns["y"], rel=0.01)
    with pytest.raises(RefusalError, match="keeps only seven digits"):
        fit.predict({"x": [1048576.2]})


@pytest.mark.parametrize(
    "term",
    [
        "cut(x * 100, [0, 10, 100])",
        "I(x * 100 > 10)",
        "I(x > z)",
        "C(ceil(10 * x))",
        "I(x // 0.10000001)",
    ],
)
@pytest.mark.parametrize("options", [{}, declare_scale(2)], ids=["default", "scale"])
def test_float32_has_the_step_of_its_decimal(term, options):
    columns = {"x": np.array([0.1, 0.7] * 50), "z": [0.1] * 100, "y": [1, 3] * 50}
    narrow = columns["x"].astype(np.float32)
    variants = [columns | {"x": values} for values in (columns["x"], narrow, narrow.astype(float))]
    for fitted, scored in product(variants, variants):
        prices = fewround.fit(fitted, f"y ~ {term}", **options).predict(scored)
        assert list(prices) == pytest.approx(columns["y"], rel=0.01)


def test_step_that_a_later_job_adds_has_the_decimal_of_a_float32():
    columns, step = {"x": np.float32([0.1, 0.4, 0.7] * 50), "y": [1, 2, 5] * 50}, "x * 100 > 10"
    fit = fewround.fit(columns, "y ~ x")
    (table,) = fewround.describe(columns, f"I({step})")["tables"]
    assert [cell["row_count"] for cell in table["cells"]] == [50, 100]
    table = fewround.evaluate(fit, columns, by=f"I({step})").tables[f"I({step})"]
    assert list(table["row_count"]) == [50, 100]
    assert fewround.evaluate(fit, columns, where=step)["row_count"] == 100
    assert fewround.fit(columns, "y ~ x", where=step, design_from=fit).nobs == 100
    assert fewround.terms(fit, columns, f"I({step})")["terms"][0]["degrees_of_freedom"] == 1


def test_step_of_an_earlier_release_keeps_the_stored_float32():
    fit = fewround.fit({"x": [0.1, 0.7] * 50, "y": [1, 3] * 50}, "y ~ cut(x * 100, [0, 10, 100])")
    document = convert_to_release(fit.document, "0.5.0")
    del dict(document["design"]["roles"]["column_types"])["x"]["scale"]
    fit, rows = fewround.Fit(document), {"x": np.float32([0.1])}
    assert list(fit.predict(rows)) == pytest.approx([3], rel=0.01)
    assert fewround.evaluate(fit, {"x": rows["x"], "y": [1]})["expected"] == pytest.approx(3, 0.01)
    assert list(fit.predict(rows, **declare_scale(2))) == pytest.approx([1], rel=0.01)


@pytest.mark.parametrize("magnitude", [1e-6, 1, 1e4, 8e6])
def test_restored_decimal_is_the_shortest_one(magnitude):
    values = np.float32(magnitude * np.random.default_rng(0).uniform(-1, 1, 5000))
    assert restore_decimals(values, 9).tolist() == [float(str(value)) for value in values]


@pytest.mark.parametrize(("scale", "start"), [(2, 0), (2, 12_000), (0, 0), (4, -1)])
def test_scale_rounds_a_tie_alike_in_each_stored_type(scale, start):
    values = (np.arange(5, 10_000, 10) + start * 10 ** (scale + 1)) / 10 ** (scale + 1)
    line = {"x": [0.0, 1.0, 2.0], "y": [0.0, 1.0, 2.0]}
    fit = fewround.fit(line, "y ~ x", family="gaussian", **declare_scale(scale))
    for stored in (values, np.float32(values), np.float32(values).astype(float)):
        assert list(fit.predict({"x": stored})) == pytest.approx(values.round(scale), abs=1e-6)


def test_coarser_scale_of_the_fit_and_the_input_applies():
    line = {"x": [0.0, 1.0, 2.0], "y": [0.0, 1.0, 2.0]}
    fit = fewround.fit(line, "y ~ x", family="gaussian", **declare_scale(2))
    for scale, expected in ((0, 1), (3, 1.23)):
        prices = fit.predict({"x": [1.2345]}, **declare_scale(scale))
        assert list(prices) == pytest.approx([expected])
    rows = {"x": np.float32([200_000.1])}
    with pytest.raises(RefusalError, match="With fewer places"):
        fit.predict(rows)
    assert list(fit.predict(rows, **declare_scale(1))) == pytest.approx([200_000.1], abs=1e-3)
