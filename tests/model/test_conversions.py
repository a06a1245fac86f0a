"""A stored column converts to its logical type only without loss or ambiguity."""

from datetime import UTC, date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from fewround.client.fit import Fit
from fewround.columns.construction import convert_column, slice_column
from fewround.columns.definitions import extend_definition
from fewround.columns.hashing import hash_rows
from fewround.errors import RefusalError
from fewround.model.design.column_types import convert_to_type
from fewround.model.design.saved import load_model
from fewround.model.design.stored_types import ConversionError
from fewround.protocol.schema import ColumnDefinition, ColumnType, format_type, parse_definition
from tests.support.blocks import expand_column
from tests.support.fits import create_policies, fit_locally
from tests.support.fixtures import convert_to_release

NUMBER, BOOLEAN, TEXT, DATE, TIMESTAMP = (
    ColumnType(kind) for kind in ("number", "boolean", "text", "date", "timestamp")
)
PARIS = ColumnType("timestamp", "Europe/Paris")
MIDNIGHT, NOON = datetime(2030, 1, 2), datetime(2030, 1, 2, 12)
PARIS_NOON = pa.array([datetime(2030, 1, 2, 11, tzinfo=UTC)], pa.timestamp("us", "Europe/Paris"))


def declare_type(text):
    return parse_definition(text).type


def convert_values(values, column_type):
    return convert_to_type(convert_column(pa.array(values)), column_type)


@pytest.mark.parametrize(
    ("values", "column_type", "expected"),
    [
        (["42", "042", "-7", "3.0", None], NUMBER, [42, 42, -7, 3, None]),
        (["9007199254740993"], NUMBER, [2**53 + 1]),
        (["0.1", "1e-3", "2", ".5", "0.30000000000000004"], NUMBER, [0.1, 1e-3, 2, 0.5, 0.1 + 0.2]),
        ([True, False], NUMBER, [1, 0]),
        ([1.0, 0.0], BOOLEAN, [True, False]),
        (["True", "false"], BOOLEAN, [True, False]),
        ([MIDNIGHT, None], DATE, [date(2030, 1, 2), None]),
        (["2030-01-02", "2030-01-02 00:00:00"], DATE, [date(2030, 1, 2)] * 2),
        ([date(2030, 1, 2)], TIMESTAMP, [MIDNIGHT]),
        ([NOON.replace(tzinfo=UTC)], TIMESTAMP, [NOON]),
        ([datetime(2030, 1, 2, 11, tzinfo=UTC)], PARIS, PARIS_NOON),
        ([NOON], declare_type("timestamp:Europe/Paris,source=Europe/Paris"), PARIS_NOON),
        (["2030-01-02 11:00"], declare_type("timestamp:Europe/Paris,source=UTC"), PARIS_NOON),
        (PARIS_NOON, declare_type("timestamp"), [NOON]),
        ([1.0, 0.5, np.nan], declare_type("text"), ["1", "0.5", None]),
        ([True], declare_type("text"), ["true"]),
        ([date(2030, 1, 2)], declare_type("text"), ["2030-01-02"]),
    ],
)
def test_converted_values_equal_stored_ones(values, column_type, expected):
    column, stored = convert_values(values, column_type), convert_column(pa.array(expected))
    assert (column.kind, column.time_zone) == (stored.kind, stored.time_zone)
    assert expand_column(column) == expand_column(stored)


@pytest.mark.parametrize(
    ("values", "column_type"),
    [
        *((["1", text], NUMBER) for text in ("", "n/a", "1,5", "1.2.3", " 1", "1_000", ".", "-")),
        (["12345678901234567890123"], NUMBER),
        (["9007199254740993", "0.5"], NUMBER),
        ([date(2030, 1, 2)], NUMBER),
        ([0, 2], BOOLEAN),
        (["yes"], BOOLEAN),
        ([MIDNIGHT, NOON], DATE),
        (["02/01/2030"], DATE),
        ([20300102], DATE),
        ([NOON], PARIS),
        (["2030-01-02 12:00"], declare_type("timestamp:Europe/Paris")),
        (PARIS_NOON, TIMESTAMP),
        ([1], TEXT),
        ([date(2030, 1, 2)], TEXT),
    ],
)
def test_lossy_or_ambiguous_conversion_is_an_error(values, column_type):
    with pytest.raises(ConversionError):
        convert_values(values, column_type)


def test_only_the_entries_of_rows_must_convert():
    column = slice_column(convert_column(pa.array(["1", "2", "other"])), 0, 2)
    assert expand_column(convert_to_type(column, NUMBER)) == [1, 2]
    assert convert_values([np.nan, np.nan], TEXT).nulls.all()


def hash_numbers(values):
    return hash_rows({"x": convert_column(pa.array(values))}, len(values), 1)


def test_float32_has_the_hash_of_the_decimal_that_is_its_label():
    generator = np.random.default_rng(0)
    digits = generator.integers(-999_999, 10**6, 20_000) // 10 ** generator.integers(0, 6, 20_000)
    exponents = generator.integers(1, 20, len(digits))
    values = np.unique([float(f"{a}e-{b}") for a, b in zip(digits, exponents, strict=True)])
    hashes = hash_numbers(values)
    assert len(set(hashes)) == len(values)
    for stored in (values.astype(np.float32), values.astype(np.float32).astype(float)):
        np.testing.assert_array_equal(hash_numbers(stored), hashes)


@pytest.mark.parametrize("start", [1e-30, 9.7e-4, 0.1, 1.0, 999_999.5, 1.7e9, 1e30])
def test_floats_with_more_digits_keep_distinct_hashes(start):
    for step in (2**-52, 1e-9, 1e-7):
        values = np.unique([float(f"{start * (1 + step * index):.16g}") for index in range(1000)])
        assert len(set(hash_numbers(values))) == len(values)


def test_long_decimals_have_distinct_hashes_and_short_ones_that_of_their_number():
    def hash_column(column):
        return hash_rows({"x": column}, len(column.values), 1).tolist()

    integers = [7, -(10**17), 10**17 + 1, 10**17 + 2]
    others = ["0.1", f"{10**22}", f"{10**22 + 1}", f"{10**22}.5", None]
    decimals = pa.array([x and Decimal(x) for x in (*integers, *others)], pa.decimal128(38, 10))
    hashes = hash_column(convert_column(decimals))
    assert len(set(hashes)) == len(hashes)
    assert hashes[:4] == hash_column(convert_column(pa.array(integers)))
    assert hashes[4::4] == hash_column(convert_column(pa.array([0.1, None])))


@pytest.mark.parametrize(
    ("stored", "delivered", "expected"),
    [
        ("", ["bc", "abc"], "abc"),
        ("ac", ["abc"], "abc"),
        ("bc", ["ab", "cd"], "abcd"),
        ("abc", ["ax"], "abc"),
        ("abc", ["xy"], "abc"),
        ("abc", ["cbx"], "abc"),
    ],
)
def test_order_gains_only_the_labels_whose_position_is_evident(stored, delivered, expected):
    definitions = [ColumnDefinition(TEXT, tuple(labels)) for labels in delivered]
    merged = extend_definition(ColumnDefinition(TEXT, tuple(stored)), definitions)
    assert "".join(merged.categories) == expected


def test_prediction_converts_to_the_types_of_the_fit():
    policies = create_policies()
    fit = Fit(fit_locally(policies, "claims ~ age + C(power)"))
    text = policies.assign(age=policies.age.astype(str), power=policies.power.astype(str))
    np.testing.assert_allclose(fit.predict(text), fit.predict(policies), rtol=1e-12)
    with pytest.raises(RefusalError, match="'age' has the type number"):
        fit.predict(text.assign(age="unknown"))


def test_fit_of_release_0_3_keeps_its_text_columns_and_time_zones():
    document = convert_to_release(fit_locally(create_policies(), "claims ~ age"), "0.3.0")
    roles = document["design"]["roles"]
    roles |= {"text_columns": ["month"], "time_zones": [["start", "Europe/Paris"]]}
    column_types = dict(load_model(document)[0].roles.column_types)
    assert format_type(column_types["month"]) == "text,raw"
    assert format_type(column_types["start"]) == "timestamp:Europe/Paris,source=Europe/Paris"


@pytest.mark.parametrize(
    "text",
    ["number,scale=2", "number,scale=-3,raw", "char", "text,raw", "timestamp:+01:00,source=UTC"],
)
def test_type_is_printed_as_it_is_declared(text):
    assert format_type(declare_type(text)) == text


@pytest.mark.parametrize(
    "text",
    [
        "",
        "stored",
        "number:UTC",
        "text,scale=2",
        "number,scale=16",
        "char,raw",
        "number,source=UTC",
        "timestamp,source=Mars",
        "timestamp:UTC,",
        "a<a",
    ],
)
def test_invalid_declaration_lists_the_types(text):
    with pytest.raises(ValueError, match="is not a column type"):
        parse_definition(text)
