"""Row selection and data errors."""

import tracemalloc
from datetime import date, datetime

import numpy as np
import pyarrow as pa
import pytest

from fewround.columns.operations import get_values
from fewround.programs.binding.binding import bind_design
from fewround.protocol.specification import ModelSpecification
from tests.support.designs import (
    bind_tables,
    create_levels_request,
    create_table,
    encode_tables,
    get_refusal,
)
from tests.support.rows import compute_reply, create_source, iterate_encoded_batches, run_program

TABLE = create_table(
    y=[0, 1, 2, 3],
    year=[2019, 2020, 2021, 2022],
    region=["a", "b", "c", "b"],
    amount=[None, 5.0, float("nan"), -1.0],
    flag=[True, False, True, False],
    id=[2**60, 2**60 + 1, 2**60 + 2, 7],
    start=[date(1969, 12, 31), date(2020, 2, 29), date(2021, 1, 1), date(2022, 7, 1)],
    end=[
        datetime(1970, 1, 1, 12),
        datetime(2021, 1, 1),
        datetime(2021, 1, 1),
        datetime(2022, 7, 3),
    ],
)


def select_rows(where, table=TABLE):
    bound = bind_tables("y ~ 1", table[:1], table[1:], where=where)
    rows = np.concatenate(
        [get_values(batch.response) for batch in encode_tables(bound.design, table)]
    )
    assert (bound.selected_row_count, bound.excluded_row_count) == (
        len(rows),
        len(table) - len(rows),
    )
    return rows.tolist()


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("year >= 2021", [2, 3]),
        ("2020 <= year < 2022", [1, 2]),
        ("year == 2020.0 or region == 'a'", [0, 1]),
        ("(year > 2019) & ~(region == 'b')", [2]),
        ("region in ['a', 'c']", [0, 2]),
        ("region not in ('a',) and not flag", [1, 3]),
        ("code_points(region) > 'a'", [1, 2, 3]),
        ("flag", [0, 2]),
        ("year\xa0>\u202f2020 and region != 'b\xa0'", [2, 3]),
        (" or ".join(["amount > 9"] * 40 + ["year != 2022"]), [0, 1, 2]),
        ("flag == False", [1, 3]),
        ("isnull(amount)", [0, 2]),
        ("amount is not None", [1, 3]),
        ("notnull(amount) and amount > 0", [1]),
        ("amount > 0 or isnull(amount)", [0, 1, 2]),
        ("fillna(amount, 0) == 0", [0, 2]),
        (f"id == {2**60 + 1}", [1]),
        (f"id in [{2**60 + 2}, 7]", [2, 3]),
        ("id % 2 == 1", [1, 3]),
        ("start >= '2020-02-29'", [1, 2, 3]),
        ("start in ['2021-01-01']", [2]),
        ("end in ['2021-01-01 00:00:00', '1970-01-01T13:00+01:00']", [0, 1, 2]),
        ("lookup(start, {'20210101': 1}, default=0) == 1", [2]),
        ("end == date('2021-01-01')", [1, 2]),
        ("end == '2021-01-01T02:00+02:00'", [1, 2]),
        ("year(start) == 1969 and month(start) == 12", [0]),
        ("1 < end - start <= 2", [0, 3]),
    ],
)
def test_where(where, expected):
    assert select_rows(where) == expected


@pytest.mark.parametrize(
    ("where", "code", "expected"),
    [
        ("amount > 0", "null_value", "notnull"),
        ("year > 3000", "invalid_model", "none of the 4 rows"),
        ("year", "invalid_model", "must be a condition"),
        ("year == '2020'", "invalid_model", "text is compared with a number"),
        ("region in [1]", "invalid_model", "values in quotes"),
        ("year in ['2020']", "invalid_model", "values without quotes"),
        ("start not in ['2021/01/01']", "invalid_model", "2024-12-31"),
        ("region == \u2018a\u2019", "invalid_model", "typographic quote"),
        ("flag == true", "invalid_model", "Write True"),
        ("start > 2020", "invalid_model", "date is needed"),
        ("start > '31/12/2020'", "invalid_model", "2024-12-31"),
        ("yeer > 1", "invalid_model", "Did you mean 'year'"),
    ],
)
def test_invalid_where(where, code, expected):
    reason = get_refusal("y ~ 1", TABLE, where=where).reason
    assert reason.code == code
    assert expected in reason.message


def test_long_disjunction_does_not_hold_every_operand():
    table = create_table(x=np.random.default_rng(0).normal(size=100_000))
    bind_tables("y ~ 1", table, where="x > 0")
    tracemalloc.start()
    try:
        bind_tables("y ~ 1", table, where=" or ".join(["x > 0"] * 1000))
        assert tracemalloc.get_traced_memory()[1] < 200 * len(table)
    finally:
        tracemalloc.stop()


def test_rows_are_selected_before_they_are_validated():
    recent = create_table(
        year=[2020, 2021, 2021], x=[None, 1.0, 2.0], y=[-1, 0, 1], a=["old", "p", "q"]
    )
    bound = bind_tables("y ~ log(x) + a", create_table(year=[2010]), recent, where="year == 2021")
    assert bound.design.factors[0].levels == ("p", "q")
    assert bound.design.variables[0].minimum == 0


def test_hash_is_fixed_across_releases():
    table = create_table(k=[0, 1234567], text=["", ""])
    design = bind_tables("y ~ hash(k) + hash(k, seed=1) + hash(text)", table).design
    first, second, text = (
        get_values(column).tolist() for column in encode_tables(design, table)[0].variables
    )
    # The published outputs of SplitMix64 for the states 0 and 1234567.
    assert first == [0xE220A8397B1DCDAF >> 32, 6457827717110365317 >> 32]
    assert second == [0x6E789E6AA1B965F4 >> 32, 3203168211198807973 >> 32]
    digest = create_table(k=[0x2D06800538D394C2], text=[""])  # XXH3 of no bytes
    assert text[0] == get_values(encode_tables(design, digest)[0].variables[0])[0]


def test_holdout_does_not_depend_on_storage():
    ids = np.arange(-5000, 5000)
    holdouts = [
        select_rows("hash(id) % 10 < 2", create_table(y=ids + 5000, id=ids.astype(dtype)))
        for dtype in (np.int16, np.int64, np.float32, np.float64)
    ]
    assert all(holdout == holdouts[0] for holdout in holdouts)
    assert 1850 < len(holdouts[0]) < 2150
    narrow = create_table(y=ids[4900:5100] + 5000, id=ids[4900:5100].astype(np.int8))
    assert select_rows("hash(id) % 10 < 2", narrow) == [
        row for row in holdouts[0] if 4900 <= row < 5100
    ]


def test_all_errors_of_a_pass_are_reported_without_values():
    first = create_table(
        y=[1, -77771, 1, 1, 0],
        x=[None, float("nan"), 1.0, float("inf"), 1.0],
        d=[0, -77772, 0, 1, 1],
        a=["p", None, "p", "q", "q"],
        e=[-77773.0, 1.0, 0.0, 0.0, 0.0],
        w=[1, -77774, 1, 1, 1],
    )
    second = create_table(x=[None, None], d=[1, 1], a=["p", "p"], e=[1, 1], w=[1, 1])
    refusal = get_refusal("y ~ x + x:a + log(d) + a", first, second, exposure="e", weights="w")
    found = sorted(
        (item.block_id, item.column, item.code, item.row_count) for item in refusal.errors
    )
    assert found == [
        ("block-0", "a", "null_value", 1),
        ("block-0", "d", "invalid_value", 1),
        ("block-0", "d", "invalid_value", 2),
        ("block-0", "e", "invalid_value", 1),
        ("block-0", "e", "invalid_value", 2),
        ("block-0", "w", "invalid_value", 1),
        ("block-0", "x", "invalid_value", 1),
        ("block-0", "x", "null_value", 2),
        ("block-0", "y", "invalid_value", 1),
        ("block-1", "x", "null_value", 2),
    ]
    assert "7777" not in str(refusal)


def test_error_counts_add_up_over_batches():
    source = create_source(create_table(x=[None, 1.0, 2.0] * 10), "block", batch_row_count=4)
    request = create_levels_request("y ~ x + I(x ** 2)")
    assert [(item.block_id, item.row_count) for item in compute_reply(request, source).errors] == [
        ("block", 10)
    ]


@pytest.mark.parametrize(
    ("options", "response"),
    [
        ({"family": "gamma"}, 0),
        ({"family": "binomial"}, 2),
        ({"family": "tweedie", "power": 1.5}, -1),
    ],
)
def test_response_outside_the_domain(options, response):
    (error,) = get_refusal("y ~ 1", create_table(y=[1, response]), **options).errors
    assert (error.code, error.column, error.row_count) == ("invalid_value", "y", 1)


def test_valid_edge_cases():
    table = create_table(y=[True, False, True], e=[1.0, 0.0, 1.0], w=[0, 1, 1])
    assert bind_tables("y ~ 1", table, exposure="e", weights="w").selected_row_count == 3
    assert bind_tables("y ~ 1", table, family="binomial").selected_row_count == 3


@pytest.mark.parametrize(
    ("formula", "options", "expected"),
    [
        ("y ~ Region", {}, "Did you mean 'region'"),
        ("y ~ 1", {"exposure": "lgo(year)"}, "Did you mean"),
        ("y ~ 1", {"offset": "logarithm_of_something(year)"}, "is not supported"),
        ("region ~ 1", {}, "must be a number"),
        ("y ~ start", {}, "year()"),
        ("y ~ log(region)", {}, "needs a number"),
        ("y ~ nested", {}, "hold numbers"),
        ("y ~ C(1 / (year - 2020))", {}, "infinite"),
    ],
)
def test_unusable_column(formula, options, expected):
    table = TABLE.append_column("nested", pa.array([[1]] * 4))
    assert expected in str(get_refusal(formula, table, **options))


def test_no_rows():
    assert "no rows" in str(get_refusal("y ~ year", TABLE[:0]))


@pytest.mark.parametrize(
    "rates",
    [np.array([0.1, 0.3, 0.7, 0.9]).astype(dtype) for dtype in ("f8", "f4")]
    + [np.array([0.1, 0.3, 0.7, 0.9], "f4").astype("f8")],
)
def test_conditions_and_bands_do_not_depend_on_float_width(rates):
    """The float32 of 0.1 and of 0.3 is larger than the float64; that of 0.7 and 0.9 is smaller."""
    table = create_table(y=[0, 1, 2, 3], rate=rates)
    for where, expected in {
        "rate == 0.1 or 0.7 == rate": [0, 2],
        "rate != 0.3": [0, 2, 3],
        "0.1 < rate < 0.9": [1, 2],
        "rate <= 0.3 or rate >= 0.9": [0, 1, 3],
    }.items():
        assert select_rows(where, table) == expected
    for term, expected in {
        "cut(rate, [0, 0.1, 0.7, 0.9])": [0, 1, 1, 2],
        "cut(rate, [0.1, 0.7, 0.9, 1], right=False)": [0, 0, 1, 2],
        "cut(rate, [0.1, 0.3, 0.9], include_lowest=True)": [0, 0, 1, 1],
    }.items():
        (batch,) = encode_tables(bind_tables(f"y ~ {term}", table).design, table)
        assert get_values(batch.factors[0]).tolist() == expected


def test_dates_written_as_text_can_be_subtracted():
    table = create_table(y=[0, 1], day=["2020-01-05", "2020-03-01"])
    assert select_rows("day - date('2020-01-01') == 60", table) == [1]


def test_value_next_to_a_constant_is_not_equal_to_it():
    table = create_table(y=[0, 1, 2], rate=[0.1, 0.1 + 1e-9, 1048576.25])
    assert select_rows("rate <= 0.1 or rate == 1048576.2", table) == [0]


@pytest.mark.parametrize(
    ("formula", "where", "expected"),
    [
        ("y ~ 1", "year > 2019 AND flag", "write and, or, not, in"),
        ("y ~ 1", "amount is not null", "write notnull(x)"),
        ("y ~ 1", "region == b", "put it in quotes"),
        ("y ~ factor(year)", None, "Write C(x)"),
        ("y ~ ns(year, 4)", None, "use bs(), cr(), poly()"),
        ("y ~ C(year, Treatment(reference='2020'))", None, "Write it without quotes"),
    ],
)
def test_sql_and_r_spellings_get_a_hint(formula, where, expected):
    assert expected in get_refusal(formula, TABLE, where=where).reason.message


def test_condition_is_evaluated_once_per_source(monkeypatch):
    monkeypatch.setattr("fewround.passes.row_cache._MAXIMUM_ENCODED_BYTES", 0)
    source = create_source(create_table(y=range(1, 22), x=range(21)), batch_row_count=9)

    def list_responses(design):
        batches = iterate_encoded_batches(design, source)
        return [value for batch in batches for value in get_values(batch.response).tolist()]

    even, odd = (
        run_program(bind_design(ModelSpecification(formula="y ~ 1", where=where), None), [source])
        for where in ("x % 2 == 1", "x % 2 == 0")
    )
    monkeypatch.delattr("fewround.model.design.selection.Selection._evaluate_condition")
    assert list_responses(even.design) == list(range(2, 22, 2))
    assert list_responses(odd.design) == list(range(1, 22, 2))


@pytest.mark.parametrize("stored", ["\u00e9", "e\u0301"])
@pytest.mark.parametrize("written", ["\u00e9", "e\u0301"])
@pytest.mark.parametrize(
    "template",
    [
        "name == '{}'",
        "not name != '{}'",
        "name in ['{}']",
        "group(name, {{'g': ['{}']}}) == 'g'",
        "lookup(name, {{'{}': 1}}, default=0) > 0",
    ],
)
def test_accent_matches_in_either_unicode_form(stored, written, template):
    table = create_table(y=[0, 1, 2], name=["e", stored, "\u00e8"])
    assert list(select_rows(template.format(written), table)) == [1]
