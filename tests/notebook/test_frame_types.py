"""A frame's column has the type of all its rows, and the one that a dataset of them has."""

from datetime import date, datetime

import pandas as pd
import pyarrow as pa
import pyarrow.dataset
import pytest

import fewround

YEARS = pd.DataFrame(
    {"year": [2020, 2021, 2022], "tariff": pd.Categorical([1, 2, 9]), "y": [1, 5, 2]}
)


def fit_chunks(*orders):
    chunks = [pa.array(pd.Categorical(labels, labels, ordered=True)) for labels in orders]
    return fewround.fit(
        pa.table({"x": pa.chunked_array(chunks), "y": [1] * sum(map(len, orders))}), "y ~ x"
    )


@pytest.mark.parametrize(
    "starts",
    [
        [datetime.fromisoformat(x) for x in ("2024-01-01 00:00+01:00", "2024-07-01 00:30+02:00")],
        [date(2024, 1, 1), datetime(2024, 7, 1, 0, 30)],
    ],
)
def test_time_object_is_read_without_regard_to_the_first_row(starts):
    frame = {"x": pd.to_datetime(["2024-01-01", "2024-08-01"]), "y": [1, 3]}
    fit = fewround.fit(frame, "y ~ I(x > '2024-07-01')")
    assert fit.predict({"x": starts}).tolist() == pytest.approx([1, 3], rel=0.01)
    with pytest.raises(fewround.RefusalError, match="one type"):
        fit.predict({"x": [starts[0], 45323]})


def test_order_comes_from_every_chunk():
    fit = fit_chunks(["medium", "high"], ["low", "medium", "high"])
    assert list(fit.params.index) == ["Intercept", "x[T.medium]", "x[T.high]"]
    with pytest.raises(fewround.RefusalError, match="order its labels differently"):
        fit_chunks(["low", "high"], ["high", "low"])


@pytest.mark.parametrize(("term", "parameter_count"), [("year", 2), ("C(tariff)", 3)])
def test_arrow_extract_has_the_types_of_its_dataset(tmp_path, term, parameter_count):
    YEARS.to_parquet(tmp_path, partition_cols=["year"])
    table = pyarrow.dataset.dataset(tmp_path, partitioning="hive").to_table()
    assert len(fewround.fit(table, f"y ~ {term}").params) == parameter_count


@pytest.mark.parametrize("name", ["year", "tariff"])
def test_categorical_of_numbers_needs_a_term_or_a_declaration(tmp_path, name):
    """pandas reads the partition column `year` with the type of the deliberate `tariff`."""
    YEARS.to_parquet(tmp_path, partition_cols=["year"])
    frame = pd.read_parquet(tmp_path).assign(tariff=YEARS.tariff)
    with pytest.raises(fewround.RefusalError, match=rf"write it in C\(\).*'{name}=number'"):
        fewround.fit(frame, f"y ~ {name}")
    assert len(fewround.fit(frame, f"y ~ C({name})").params) == 3
    slope = fewround.fit(frame, f"y ~ {name}", column_types={name: "number"})
    assert len(slope.params) == 2
    assert fewround.evaluate(slope, frame)["deviance"] == pytest.approx(slope.result.deviance)
    assert len(fewround.describe(frame, name)["tables"][0]["cells"]) == 3


@pytest.mark.parametrize(
    ("column_types", "problem"),
    [({"yaer": "text"}, "Did you mean 'year'"), ({"y": "int"}, "Write")],
)
def test_invalid_declaration_of_a_frame_is_refused(column_types, problem):
    with pytest.raises(fewround.RefusalError, match=problem):
        fewround.fit(YEARS, "y ~ year", column_types=column_types)


def test_prediction_keeps_the_index_of_a_dictionary_of_series():
    frame = YEARS.set_axis([7, 3, 5])
    assert list(fewround.fit(frame, "y ~ year").predict({**frame, "z": 1}).index) == [7, 3, 5]


def test_ordered_numbers_are_compared_only_if_they_ascend():
    def count_rows(order):
        frame = pd.DataFrame({"x": pd.Categorical(order, order, ordered=True)})
        return fewround.describe(frame, where="x >= 12")["row_count"]

    assert count_rows([1, 2, 11, 12]) == 1
    with pytest.raises(fewround.RefusalError, match="do not ascend"):
        count_rows([11, 12, 1, 2])


@pytest.mark.parametrize("other", [{}, {"z": 1}, {"z": pd.Series([1, 2], [7, 3])}])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_arrow_column_of_a_dictionary_keeps_its_time_zone(other, is_chunked):
    times = pd.to_datetime(["2024-01-31 23:30Z", "2024-01-15 00:00Z"]).tz_convert("Europe/Paris")
    fit = fewround.fit(pd.DataFrame({"t": times, "y": [500, 100]}), "y ~ C(month(t))")
    column = pa.chunked_array([pa.array(times)]) if is_chunked else pa.array(times)
    assert list(fit.predict({"t": column, **other})) == pytest.approx([500, 100], rel=0.01)


def test_dictionary_of_series_keeps_its_categoricals():
    risk = pd.Categorical(["low", "high", "low"], ["low", "high"])
    for name, frame in [("C(tariff)", YEARS), ("risk", YEARS.assign(risk=risk))]:
        expected = fewround.fit(frame, f"y ~ {name}").params.to_dict()
        assert fewround.fit({**frame}, f"y ~ {name}").params.to_dict() == pytest.approx(expected)


def test_extract_compares_an_ordered_partition_only_if_it_has_periods(tmp_path):
    labels = {"risk": ["low", "medium", "high"], "month": ["2030-11", "2030-12", "2031-01"]}
    frame = YEARS.assign(**{key: pd.Categorical(x, x, ordered=True) for key, x in labels.items()})
    frame.to_parquet(tmp_path, partition_cols=list(labels))
    table = pyarrow.dataset.dataset(tmp_path, partitioning="hive").to_table()
    assert len(fewround.fit(table, "y ~ risk").params) == 3
    assert fewround.fit(table, "y ~ 1", where="month >= '2030-12'").nobs == 2
    with pytest.raises(fewround.RefusalError, match="has no order"):
        fewround.fit(table, "y ~ 1", where="risk >= 'medium'")
    assert fewround.fit(table, "y ~ 1", where="code_points(risk) >= 'm'").nobs == 1


def test_extract_has_the_types_of_its_partition_schema(tmp_path):
    frame = YEARS.assign(month=["01", "02", "03"], excess=[0.25, 0.5, 0.75])
    frame.to_parquet(tmp_path, partition_cols=["month", "excess"])
    schema = pa.schema({"month": pa.string(), "excess": pa.float64()})
    partitioning = pyarrow.dataset.partitioning(schema, flavor="hive")
    table = pyarrow.dataset.dataset(tmp_path, partitioning=partitioning).to_table()
    assert [len(fewround.fit(table, f"y ~ {name}").params) for name in schema.names] == [3, 2]


@pytest.mark.parametrize(
    "labels",
    [
        pd.cut(YEARS.year, [2019, 2020, 2022]),
        pd.cut(YEARS.year, 2),
        pd.Categorical(pd.period_range("2030-01", periods=3, freq="M")),
    ],
)
def test_single_row_with_an_interval_or_a_period_is_scored(labels):
    frame = YEARS.assign(band=labels)
    fit = fewround.fit(frame, "y ~ band")
    assert [fit.predict(row)[0] for _, row in frame.iterrows()] == list(fit.predict(frame))


def test_declared_order_overrides_the_metadata_of_a_cast_column():
    table = pa.table(YEARS.assign(zone=pd.Categorical(list("ABC"), ordered=True)))
    table = table.drop_columns("zone").append_column("zone", table["zone"].cast(pa.string()))
    with pytest.raises(fewround.RefusalError, match="order"):
        fewround.fit(table, "y ~ 1", where="zone >= 'B'")
    for order, row_count in (("A<B<C", 2), ("B<A<C", 3)):
        fit = fewround.fit(table, "y ~ 1", where="zone >= 'B'", column_types={"zone": order})
        assert fit.nobs == row_count


def test_categorical_of_times_keeps_its_zone():
    starts = pd.date_range("2024-01-01", periods=3, freq="MS", tz="Europe/Paris")
    fit = fewround.fit(YEARS.assign(start=pd.Categorical(starts)), "y ~ C(month(start))")
    assert list(fit.params.index[1:]) == ["C(month(start))[T.2]", "C(month(start))[T.3]"]


@pytest.mark.parametrize("value", [["a", "b"], [], {"street": "a", "city": "b"}])
def test_unused_field_does_not_repeat_a_single_row(value):
    fit = fewround.fit(YEARS, "y ~ year")
    assert list(fit.predict({"year": 2021, "drivers": value})) == list(fit.predict(YEARS[1:2]))


def test_unused_series_is_a_column():
    fit = fewround.fit(YEARS, "y ~ year")
    assert len(fit.predict({"year": 2021, "id": pd.Series([1, 2])})) == 2


RISKS = {"x": ["low", "medium", "high"] * 2, "y": [9, 19, 29, 11, 21, 31]}


@pytest.mark.parametrize(
    "order", ["low<medium<high", "low < medium < high", "none<low<medium", "low<medium<high<High"]
)
def test_declared_order_arranges_the_levels(order):
    fit = fewround.fit(RISKS, "y ~ x", column_types={"x": order})
    assert list(fit.params.index) == ["Intercept", "x[T.medium]", "x[T.high]"]


@pytest.mark.parametrize("order", ["Low<Medium<High", "low<Medium<high", "low <medium", "a<b"])
def test_declared_order_must_spell_the_labels(order):
    with pytest.raises(fewround.RefusalError, match=r"order of column 'x'.*lacks its label"):
        fewround.fit(RISKS, "y ~ x", column_types={"x": order})
