"""A column's logical type decides its meaning, on workers and in `predict`."""

import datetime
import json
import uuid

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from fewround.cli.main import main
from fewround.client.fit import Fit
from fewround.errors import RefusalError
from fewround.model.design.saved import load_model
from fewround.programs.binding.binding import bind_design, rebind_design
from fewround.protocol.specification import ModelSpecification
from tests.support.designs import bind_tables, create_table, get_refusal
from tests.support.fits import fit_locally
from tests.support.fixtures import convert_to_release
from tests.support.rows import create_partition_source, create_source, run_program

STARTS = pd.date_range("2024-01-01", periods=12, freq="MS", tz="Europe/Paris")


def count_selected_rows(where, **columns):
    return bind_tables("y ~ 1", create_table(**columns), where=where).selected_row_count


def bind_partitions(formula, texts, **options):
    sources = [create_partition_source({"y": [1, 2]}, "key", text) for text in texts]
    return run_program(bind_design(ModelSpecification(formula=formula, **options)), sources)


def remove_logical_types(document):
    """Return the fit as release 0.2.0 saved it."""
    return convert_to_release(document, "0.2.0")


@pytest.fixture(scope="module")
def policies():
    generator = np.random.default_rng(0)
    starts = STARTS[np.arange(2400) % 12]
    claims = generator.poisson(starts.month / 4)
    return pd.DataFrame({"start": starts, "age": generator.uniform(1, 2, 2400), "claims": claims})


@pytest.fixture(scope="module")
def monthly_fit(policies):
    return fit_locally(policies, "claims ~ C(month(start))")


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("year(start) == 2024", 12),
        ("month(start) == 1 and year(start) == 2024", 1),
        ("start >= '2024-07-01'", 6),
        ("start == '2024-06-30T22:00Z'", 1),
        ("date(start) == '2024-01-01'", 1),
        ("start in ['2024-01-01', '2024-06-30T22:00Z']", 2),
        ("start - date('2024-01-01') == 31", 1),
        ("start == elsewhere", 12),
        ("start == local", 12),
        ("start == text", 12),
        ("year(text) == 2024 and text >= '2024-01-01'", 12),
        ("year(fillna(start, local)) == 2024", 12),
        ("hash(start) % 1000 == hash(elsewhere) % 1000", 12),
    ],
)
def test_timestamp_is_read_in_its_time_zone(where, expected):
    columns = {
        "start": STARTS,
        "elsewhere": STARTS.tz_convert("America/New_York"),
        "local": STARTS.tz_localize(None),
        "text": STARTS.astype(str),
    }
    assert count_selected_rows(where, **columns) == expected


def test_levels_of_a_timestamp_are_local_times():
    design = bind_tables("y ~ C(start)", create_table(start=STARTS[:2]), where="y > 0").design
    assert design.factors[0].levels == ("2024-01-01", "2024-02-01")
    assert dict(design.roles.column_types)["start"].time_zone == "Europe/Paris"


def test_blocks_with_different_time_zones_are_refused():
    paris, utc, naive = (create_table(x=STARTS.tz_convert(z)) for z in (STARTS.tz, "UTC", None))
    for other in (utc, naive):
        refusal = get_refusal("y ~ month(x)", paris, other)
        assert "'x' has different types or time zones" in str(refusal)
    assert bind_tables("y ~ month(x)", utc, naive).selected_row_count == 24


def test_unknown_time_zone_is_refused():
    table = create_table(x=pa.array([0], pa.timestamp("us", "Mars/Olympus")))
    assert "'Mars/Olympus' is unknown" in str(get_refusal("y ~ month(x)", table))


@pytest.mark.parametrize(
    "starts",
    [
        STARTS,
        STARTS.tz_convert("UTC"),
        STARTS.date,
        STARTS.tz_convert("UTC").astype(str),
    ],
    ids=["same zone", "other zone", "date", "text"],
)
def test_prediction_uses_the_time_zone_of_the_fit(policies, monthly_fit, starts):
    expected = policies.groupby(policies.start.dt.month).claims.mean()
    np.testing.assert_allclose(Fit(monthly_fit).predict({"start": starts}), expected, rtol=1e-4)


@pytest.mark.parametrize("is_text", [False, True])
@pytest.mark.parametrize("zone", ["Europe/Paris", "UTC", "America/New_York"])
def test_time_without_a_zone_is_read_in_its_declared_zone(monthly_fit, zone, is_text):
    fit, starts = Fit(monthly_fit), STARTS.tz_convert(zone).tz_localize(None) + pd.Timedelta("1s")
    rows = {"start": starts.astype(str) if is_text else starts}
    with pytest.raises(RefusalError, match="start=timestamp:Europe/Paris,source=ZONE"):
        fit.predict(rows)
    for declared in (f"timestamp:Europe/Paris,source={zone}", f"timestamp:{zone}"):
        prices = fit.predict(rows, column_types={"start": declared})
        np.testing.assert_array_equal(prices, fit.predict({"start": STARTS}))


def test_fit_of_release_0_5_reads_times_without_a_zone_as_local(monthly_fit):
    prices = Fit(convert_to_release(monthly_fit, "0.5.0")).predict(
        {"start": STARTS.tz_localize(None)}
    )
    np.testing.assert_array_equal(prices, Fit(monthly_fit).predict({"start": STARTS}))


def test_fit_of_release_0_2_keeps_utc(monthly_fit):
    document = remove_logical_types(monthly_fit)
    expected = Fit(monthly_fit).predict({"start": STARTS.tz_convert(None).tz_localize(STARTS.tz)})
    for starts in (STARTS, STARTS.astype(str)):
        np.testing.assert_array_equal(Fit(document).predict({"start": starts}), expected)
    design, _ = load_model(document)
    sources = [create_source(pa.table({"start": STARTS, "claims": range(12)}))]
    bound = run_program(rebind_design(design, "year(start) == 2024"), sources)
    assert bound.selected_row_count == 11
    saved_again = document | {"design": json.loads(msgspec.json.encode(bound.design))}
    assert dict(load_model(saved_again)[0].roles.column_types)["start"].time_zone == "UTC"


def test_extension_type_is_refused_unless_release_0_2_read_its_storage(policies):
    periods = pd.period_range("2024-01", periods=2, freq="M")
    refusal = get_refusal("y ~ x", pd.DataFrame({"y": [1, 2], "x": periods}))
    assert "'x'" in str(refusal) and "'pandas.period'" in str(refusal)
    document = fit_locally(policies, "claims ~ age")
    with pytest.raises(RefusalError, match=r"pandas\.period"):
        Fit(document).predict({"age": periods})
    expected = Fit(document).predict({"age": periods.asi8})
    assert Fit(remove_logical_types(document)).predict({"age": periods}).equals(expected)


def test_uuid_equals_its_text():
    identifiers = [uuid.UUID(int=index * 2**120 + 0xAB) for index in range(200)]
    stored = pa.array([None, *(item.bytes for item in identifiers), None], pa.uuid())[1:]
    columns = {"id": stored, "text": [*map(str, identifiers), None]}
    where = "notnull(id) and id == text and hash(id) % 1000 == hash(text) % 1000"
    assert count_selected_rows(where, **columns) == 200


@pytest.mark.parametrize(
    ("texts", "formula", "expected"),
    [
        (["0", "0.5", "2.25", "1e+20"], "y ~ key", None),
        (["250.00", "1.50"], "y ~ key", None),
        (["1.1", "1.10"], "y ~ key", ("1.1", "1.10")),
        (["1", "0.50", "other"], "y ~ key", ("0.50", "1", "other")),
        (["2024-01-01", "other"], "y ~ key", ("2024-01-01", "other")),
        (["2024-01-01", "0"], "y ~ key", ("0", "2024-01-01")),
        (["0.5", "1.0"], "y ~ C(key)", (0.5, 1)),
        (["2024-01-01 00:00:00.000", "2024-02-01"], "y ~ C(key)", ("2024-01-01", "2024-02-01")),
    ],
)
def test_partition_values_have_their_common_type(texts, formula, expected):
    factors = bind_partitions(formula, texts).design.factors
    assert (factors[0].levels if factors else None) == expected


def test_time_partition_is_compared_as_a_time():
    texts = [f"2024-0{month}-01 00:00:00.000000" for month in (1, 2, 3)]
    assert bind_partitions("y ~ 1", texts, where="key <= '2024-02-01'").selected_row_count == 4
    assert bind_partitions("y ~ 1", texts, where="key == '2024-02-01'").selected_row_count == 2
    with pytest.raises(RefusalError, match="not a date"):
        bind_partitions("y ~ key", ["2024-01-01", "2024-01-02"])


@pytest.mark.parametrize(
    ("texts", "where"),
    [
        (["31/12/2023", "01/01/2024"], "x >= '2024-01-01'"),
        (["open", "closed"], "x < '2024-01-01'"),
    ],
)
def test_text_is_never_ordered_against_a_date(texts, where):
    refusal = get_refusal("y ~ 1", create_table(x=texts, other=texts[::-1]), where=where)
    assert "text is used as a date" in str(refusal)


def test_iso_text_is_ordered_as_times():
    assert count_selected_rows("x <= '2024-02-01'", x=["2024-02-01 00:00", "2024-02-02"]) == 1


def test_predict_takes_any_arrow_stream(monthly_fit):
    class Frame:  # the interface of Polars and DuckDB
        def __arrow_c_stream__(self, requested_schema=None):
            return table.__arrow_c_stream__(requested_schema)

    table, fit = pa.table({"start": STARTS, "drivers": [[1]] * 12}), Fit(monthly_fit)
    expected = fit.predict({"start": STARTS})
    for frame in (table, table.to_batches()[0], Frame()):
        assert fit.predict(frame).equals(expected)
    with pytest.raises(RefusalError, match="more than once"):
        fit.predict(table.rename_columns(["start", "start"]))


@pytest.mark.parametrize("term", ["C(start)", "month(start)"])
@pytest.mark.parametrize("stored_type", [object, str], ids=["date", "text"])
def test_predict_reads_local_dates_from_csv(policies, tmp_path, monkeypatch, term, stored_type):
    monkeypatch.chdir(tmp_path)
    starts = policies.start.dt.date.astype(stored_type)
    fit = Fit(fit_locally(policies.assign(start=starts), f"claims ~ {term}"))
    fit.save("fit.json")
    (tmp_path / "in.csv").write_text("start\n01.03.2024\n")
    assert main(["predict", "fit.json", "in.csv", "--output", "out.parquet"]) == 0
    expected = fit.predict({"start": datetime.date(2024, 3, 1)})
    assert pd.read_parquet("out.parquet").prediction.tolist() == expected.tolist()


@pytest.mark.parametrize("text", ["NULL", "nan", "None", ""])
def test_null_directory_is_null_among_numbers_and_a_label_among_text(text):
    bound = bind_partitions("y ~ key", ["-0", "250", text], where="notnull(key)")
    assert (bound.selected_row_count, bound.design.factors) == (4, ())
    assert set(bind_partitions("y ~ key", ["A", text]).design.factors[0].levels) == {"A", text}


@pytest.mark.parametrize("convert_time", [str, pd.Timestamp])
def test_fit_of_dates_refuses_a_time_of_day(convert_time):
    days = [datetime.date(2024, month, 1) for month in (2, 3)]
    frame = pd.DataFrame({"start": days * 50, "y": [1, 3] * 50})
    fit = Fit(fit_locally(frame, "y ~ I(start <= '2024-02-01')"))
    assert fit.predict({"start": [convert_time("2024-02-01 00:00")]}).tolist() == pytest.approx(
        [1], rel=1e-3
    )
    with pytest.raises(RefusalError, match="has the type date in the model"):
        fit.predict({"start": [convert_time("2024-02-01 09:30")]})


@pytest.mark.parametrize(
    ("fitted", "scored", "message"),
    [
        (STARTS[:2].tz_convert(None), STARTS[:2], "zone Europe/Paris, but none in the model"),
        ([True, False], [-1, 0], "has the type boolean in the model"),
    ],
)
def test_value_that_does_not_convert_is_not_scored(fitted, scored, message):
    fit = Fit(fit_locally(pd.DataFrame({"x": [*fitted] * 50, "y": [1, 3] * 50}), "y ~ C(x)"))
    with pytest.raises(RefusalError, match=message):
        fit.predict({"x": scored})


@pytest.mark.parametrize("text", ["true", "0.5", "2024-01-01", "True", "500.0", "2024-01-01 00:00"])
def test_no_spelling_of_a_directory_declares_its_type(text):
    roles = bind_partitions("y ~ key", [text, "unknown"]).design.roles
    assert not dict(roles.column_types)["key"].is_declared
