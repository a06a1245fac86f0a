"""Bands, groups, offsets, centring and the cost of encoding."""

import numpy as np
import pandas as pd
import pytest

from fewround.columns.operations import get_values
from fewround.model.design.design import get_coefficient_transform
from fewround.passes import row_cache
from tests.support.designs import (
    bind_tables,
    create_table,
    create_working_matrix,
    encode_tables,
    get_refusal,
)
from tests.support.rows import create_source, iterate_encoded_batches


@pytest.mark.parametrize("options", [{}, {"right": False}, {"include_lowest": True}])
@pytest.mark.parametrize("unit", [1, 0.5, 100])
def test_bands_equal_those_of_pandas(options, unit):
    edges = [0, 5 * unit, 10 * unit, 100 * unit]
    values = np.random.default_rng(0).integers(0 if options else 1, 100, 5000) * unit
    table = create_table(x=values)
    arguments = "".join(f", {name}={value}" for name, value in options.items())
    (batch,) = encode_tables(bind_tables(f"y ~ cut(x, {edges}{arguments})", table).design, table)
    assert (get_values(batch.factors[0]) == pd.cut(values, edges, **options).codes).all()


def test_bands_are_in_order_and_may_be_the_reference():
    term = "C(cut(x, [-inf, 5, 10, 20, np.inf]), Treatment(reference='(5, 10]'))"
    design = bind_tables(f"y ~ {term}", create_table(x=[25, 7, 1])).design
    assert design.parameter_names[1:] == (f"{term}[T.(-inf, 5]]", f"{term}[T.(20, inf]]")


def test_value_outside_the_bands_is_not_a_missing_value():
    (error,) = get_refusal(
        "y ~ C(cut(x, [0, 5]), missing='?')", create_table(x=[0, 1, 6, None])
    ).errors
    assert (error.code, error.column, error.row_count) == ("invalid_value", "x", 2)


@pytest.mark.parametrize(
    ("term", "expected"),
    [
        ("group(k, {'12+': [12, 15]})", (4, 10, "12+")),
        ("group(k, {'low': [4]}, default='high')", ("high", "low")),
        ("group(a, {'north': ['a', 'b']})", ("c", "north")),
        ("C(clip(k, upper=10))", (4, 10)),
        ("where(k > 10, 'large', a)", ("a", "b", "large")),
    ],
)
def test_grouping(term, expected):
    table = create_table(k=[4, 10, 12, 15], a=["a", "b", "c", "c"])
    assert bind_tables(f"y ~ {term}", table).design.factors[0].levels == expected


def test_group_refuses_keys_of_another_type():
    refusal = get_refusal("y ~ group(k, {'a': ['1']})", create_table(k=[1, 2]))
    assert "without quotes" in str(refusal)


def test_offsets_add_up_and_response_is_an_expression():
    table = create_table(a=["n", "s", "w"], base=[1.0, 2.0, 3.0], amount=[9, 8, 5], count=[2, 4, 1])
    formula = "I(amount / count) ~ offset(log(lookup(a, {'n': 1.5, 's': 0.5}, default=1)))"
    (batch,) = encode_tables(
        bind_tables(formula, table, offset="base", family="gamma").design, table
    )
    np.testing.assert_allclose(
        get_values(batch.offset), np.log([1.5, 0.5, 1]) + np.array([1, 2, 3])
    )
    assert get_values(batch.response).tolist() == [4.5, 2, 5]
    (error,) = get_refusal("y ~ 1", table, offset="log(lookup(a, {'n': 1.5}))").errors
    assert (error.column, error.row_count) == ("a", 2)


@pytest.mark.parametrize(
    ("exposure", "expected"),
    [("a-b", 7), ("a - b", 2), ("years (earned)", 9), ("it's #1", 4), ("`a-b` / 2", 3.5), ("a", 5)],
)
def test_role_is_a_column_or_else_an_expression(exposure, expected):
    table = create_table(**{"a": [5], "b": [3], "a-b": [7], "years (earned)": [9], "it's #1": [4]})
    (batch,) = encode_tables(bind_tables("y ~ 1", table, exposure=exposure).design, table)
    assert get_values(batch.exposure).tolist() == [expected]


def test_role_is_not_a_column_in_only_some_blocks():
    tables = create_table(**{"a-b": [7]}), create_table(a=[5], b=[3])
    assert "a-b" in get_refusal("y ~ 1", *tables, exposure="a-b").reason.terms


def test_backquoted_names_inside_calls():
    table = create_table(**{"x": [1, 2], "class": [3, 5], "a b": [1, 1], "a b c": [2, 3]})
    term = "I(exp(`x`) + `class` + `a b c` + `a b`)"
    design = bind_tables(f"y ~ {term}", table).design
    assert design.parameter_names[1] == term
    np.testing.assert_allclose(
        get_values(encode_tables(design, table)[0].variables[0]), np.exp([1, 2]) + np.array([6, 9])
    )


@pytest.mark.parametrize("dtype", [np.int8, np.uint8, np.float32])
def test_arithmetic_is_float64(dtype):
    table = create_table(x=np.array([100, 127], dtype))
    (batch,) = encode_tables(bind_tables("y ~ I(-x * x / 3 + 1)", table).design, table)
    assert get_values(batch.variables[0]).tolist() == [-100 * 100 / 3 + 1, -127 * 127 / 3 + 1]


@pytest.mark.parametrize(
    "terms",
    [
        "x",
        "0 + a + x",
        "a*x",
        "0 + a/x",
        "x*z",
        "a*x*z",
        "x + I(x**2) + I(x**3 / 1000)",
        "a*poly(x, 3, raw=True)",
        "poly(x, 4)",
    ],
)
@pytest.mark.parametrize(("shift", "unit"), [(2020, 1), (1.7e9, 1), (1e-9, 1e-12), (0, 1e20)])
def test_conditioning_does_not_depend_on_units(terms, shift, unit):
    generator = np.random.default_rng(0)
    x, z = (shift + unit * generator.integers(0, 10, 3000) for _ in range(2))
    table = create_table(x=x, z=z, a=generator.choice(["p", "q"], 3000))
    matrix = create_working_matrix(
        bind_tables(f"y ~ {terms}", table[:100], table[100:]).design, table
    )
    assert np.linalg.cond(matrix) < 30


def test_transform_recovers_a_quadratic_in_the_year():
    year = np.arange(2015, 2026)
    table = create_table(year=year)
    design = bind_tables("y ~ year + I(year ** 2)", table).design
    working = np.linalg.lstsq(create_working_matrix(design, table), (year - 2018.0) ** 2)[0]
    np.testing.assert_allclose(
        get_coefficient_transform(design) @ working, [2018**2, -4036, 1], rtol=1e-12
    )


def test_variable_is_not_centered_unless_the_model_spans_the_shift():
    table = create_table(x=[1.0, 2.0, 4.0], a=["p", "q", "q"])
    assert bind_tables("y ~ 0 + x", table).design.variables[0].center == 0
    assert [item.center != 0 for item in bind_tables("y ~ x + a:x", table).design.variables] == [
        True,
        False,
    ]


@pytest.mark.parametrize("terms", ["x + I(2 * x)", "x:z + I(z * x)", "poly(z, 2)"])
def test_redundant_terms_are_refused(terms):
    table = create_table(x=[1, 2, 4], z=[1, 3, 3])
    assert get_refusal(f"y ~ {terms}", table).reason.code == "aliasing"


def test_usual_model_binds_in_one_exchange_and_is_encoded_without_copies():
    table = create_table(
        a=["q", "p", "q"], k=[7, 3, 3], x=[0.5, 1.5, 2.5], n=[1, 2, 3], e=[0.1, 0.2, 0.3]
    )
    exchanges = []
    design = bind_tables("y ~ a*x + C(k) + log(n)", table, exposure="e", exchanges=exchanges).design
    assert [exchange.name for exchange in exchanges] == ["levels"]
    source = create_source(table)
    (batch,) = iterate_encoded_batches(design, source)
    columns = (*batch.factors, *batch.variables, batch.response, batch.exposure)
    for name, column in zip("akxnye", columns, strict=True):
        assert np.shares_memory(column.values, source.get_column(name, 0, 3).values)


@pytest.mark.parametrize(("limit", "expected_pass_count"), [(2**30, 1), (5000, 2)])
def test_selected_rows_are_retained_within_a_limit(monkeypatch, limit, expected_pass_count):
    monkeypatch.setattr(row_cache, "_MAXIMUM_ENCODED_BYTES", limit)
    table = create_table(x=np.arange(3000.0))
    design = bind_tables("y ~ x", table, where="x % 2 == 0").design
    source, passes = create_source(table, batch_row_count=500), []
    iterate_batches = source.iterate_batches
    source.iterate_batches = lambda *options: passes.append(options) or iterate_batches(*options)
    for _ in range(2):
        batches = iterate_encoded_batches(design, source)
        assert np.concatenate([get_values(b.variables[0]) for b in batches]).tolist() == list(
            range(0, 3000, 2)
        )
    assert len(passes) == expected_pass_count
