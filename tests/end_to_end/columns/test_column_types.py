"""The same rows give the same fit and the same verdict, whatever types and layout store them."""

import re
from datetime import date
from decimal import Decimal
from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fewround
from fewround.client.errors import ClientError, CommitRefusedError
from tests.support.cluster import run_cluster

BANDS = ["low", "medium", "high"]
FORMULA = "claims ~ age + deductible + C(day) + is_new + band + month(start)"
WRITER_OPTIONS = [
    {},
    {"use_dictionary": False, "compression": "zstd", "row_group_size": 100},
    {"use_deprecated_int96_timestamps": True, "version": "1.0", "store_schema": False},
    {"data_page_version": "2.0", "compression": "gzip"},
]
DECIMAL = pa.decimal128(38, 10)
STORED_TYPES = {
    "policy_id": [pa.int64(), pa.float64(), pa.string(), DECIMAL],
    "age": [pa.int8(), pa.float32(), pa.string(), DECIMAL],
    "deductible": [pa.float64(), pa.float32(), pa.string(), pa.decimal128(5, 2)],
    "day": [pa.date32(), pa.timestamp("ms"), pa.timestamp("us", "UTC"), pa.string()],
    "start": [pa.timestamp("us"), pa.timestamp("ns", "UTC"), pa.string()],
    "is_new": [pa.bool_(), pa.int8(), pa.string()],
    "band": [pa.dictionary(pa.int8(), pa.string(), ordered=True), pa.string(), pa.binary()],
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("types")
    for name in ("w0", "w1"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


class Dataset:
    def __init__(self, cluster, name):
        self.cluster, self.client, self.name = cluster, cluster.client, name
        self.client.create_dataset(name, 1)

    def write_file(self, path, columns, worker="w0", **options):
        file = self.cluster.data_root / worker / self.name / path
        file.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns), file, **options)
        return file

    def write_column(self, path, values, name="x"):
        """Write `values` many times, beside a response and distinct numbers."""
        generator = np.random.default_rng(list(path.encode()))
        columns = {"claims": generator.poisson(1.0, 600), "noise": generator.random(600)}
        if values is not None:
            columns[name] = pa.array(values).take(np.arange(600) % len(values))
        return self.write_file(path, columns)

    def commit(self, **options):
        return self.client.commit_dataset(self.name, **options)

    def expect_refusal(self, code, **options):
        with pytest.raises(CommitRefusedError) as refusal:
            self.commit(**options)
        (obstacle,) = refusal.value.outcome["obstacles"]
        assert obstacle["code"] == code, obstacle
        return obstacle

    def get_type(self, name="x"):
        return self.client.get_dataset(self.name)["column_types"][name]

    def list_levels(self, name="x", **options):
        fit = self.client.fit(self.name, f"claims ~ C({name})", **options)
        return fit.result.design["factors"][0]["levels"]


@pytest.fixture
def dataset(cluster, request):
    return Dataset(cluster, "d" + re.sub(r"\W", "-", request.node.name)[-100:])


def create_policies(generator, first_id, row_count=400):
    days = np.datetime64("2030-01-01") + generator.integers(0, 2, row_count)
    minutes = generator.integers(0, 500_000, row_count)
    bands = pd.Categorical.from_codes(generator.integers(0, 3, row_count), BANDS, ordered=True)
    columns = {
        "policy_id": first_id + np.arange(row_count),
        "claims": generator.poisson(1.0, row_count),
        "age": generator.integers(18, 90, row_count),
        "deductible": generator.choice([0.5, 1.0, 2.25], row_count),
        "day": days,
        "start": np.datetime64("2029-01-01", "us") + minutes.astype("m8[m]"),
        "is_new": generator.random(row_count) < 0.5,
        "band": bands,
    }
    return pa.table(columns)


def write_variant(dataset, generator, name, table):
    """Write `table` with drawn types, partitions, column order and options. Return the files."""
    partition_names = [x for x in ("day", "deductible", "is_new") if generator.random() < 0.3]
    options = WRITER_OPTIONS[generator.integers(len(WRITER_OPTIONS))]
    worker = f"w{generator.integers(2)}"
    types = {x: choices[generator.integers(len(choices))] for x, choices in STORED_TYPES.items()}
    values = [table[x].cast(pa.string()).to_pylist() for x in partition_names]
    directories = np.array(
        [
            "".join(f"{x}={texts[row]}/" for x, texts in zip(partition_names, values, strict=True))
            for row in range(len(table))
        ]
    )
    files = []
    for directory in np.unique(directories):
        part = table.filter(directories == directory).drop_columns(partition_names)
        names = generator.permutation(part.column_names).tolist()
        columns = {x: cast_column(part[x], types.get(x, part[x].type)) for x in names}
        files.append(dataset.write_file(f"{directory}{name}", columns, worker, **options))
    return files


def cast_column(column, arrow_type):
    if pa.types.is_dictionary(column.type) and not pa.types.is_dictionary(arrow_type):
        column = column.cast(pa.string())
    return column.cast(arrow_type)


@pytest.mark.parametrize("seed", range(12))
def test_any_storage_gives_the_fit_of_the_frame_and_the_same_verdict(dataset, seed):
    generator = np.random.default_rng(seed)
    dataset.client.create_dataset(dataset.name, 1, key=["policy_id", "day"][: 2 * (seed % 2)])
    tables = [create_policies(generator, 1000 * index) for index in range(3)]
    dataset.write_file("first", tables[0])
    dataset.commit()
    previous = dataset.client.fit(dataset.name, FORMULA)
    for index in (1, 2):
        write_variant(dataset, generator, f"night-{index}", tables[index])
        assert dataset.commit()["column_types"] == {}
    for index in range(3):
        copies = write_variant(dataset, generator, "copy", tables[index])
        dataset.expect_refusal("repeated_rows")
        for file in copies:
            file.unlink()

    frame = pa.concat_tables(tables)
    expected = fewround.fit(frame, FORMULA)
    assert "band[T.high]" in expected.params
    for fit in (dataset.client.fit(dataset.name, FORMULA), dataset.client.refit(previous)):
        assert list(fit.params.index) == list(expected.params.index)
        assert ((fit.params - expected.params) / expected.bse).abs().max() < 0.02
        np.testing.assert_allclose(fit.predict(frame), expected.predict(frame), rtol=2e-3)


def create_ordered(labels):
    return pd.Categorical(labels, labels, ordered=True)


def create_times(zone):
    return pa.array([0, 3600], pa.timestamp("s", zone))


@pytest.mark.parametrize("key", [[], ["noise"]], ids=["all", "key"])
@pytest.mark.parametrize(
    ("committed", "delivered", "declared", "levels"),
    [
        ([1, 2], ["1", "3+"], "text", ["1", "2", "3+"]),
        (["01", "02"], [1, 3], "number", [1, 2, 3]),
        ([True, False], [0, 2], "number", [0, 1, 2]),
        (
            pa.array([0, 1], pa.date32()),
            create_times(None),
            "timestamp",
            ["1970-01-01", "1970-01-01T01:00", "1970-01-02"],
        ),
        (
            create_times("Europe/Paris"),
            create_times(None),
            "timestamp:Europe/Paris,source=Europe/Paris",
            ["1970-01-01", "1970-01-01T01:00", "1970-01-01T02:00"],
        ),
        (create_ordered(["b", "a"]), create_ordered(["a", "b"]), "a<b", ["a", "b"]),
    ],
    ids=["text", "padded", "boolean", "date", "zone", "order"],
)
def test_refusal_names_the_column_and_its_remedy_works(
    dataset, key, committed, delivered, declared, levels
):
    dataset.client.create_dataset(dataset.name, 1, key=key)
    dataset.write_column("old", committed)
    dataset.commit()
    dataset.write_column("new", delivered)
    dataset.write_column("good", committed)
    obstacle = dataset.expect_refusal("column_type")
    assert (obstacle["columns"], obstacle["paths"]) == (["x"], ["new"])
    assert "--column-type x=TYPE" in obstacle["message"]
    words = ["dataset", "commit", dataset.name, "--column-type", f"x={declared}"]
    assert f"x: {declared}" in dataset.cluster.run_command(*words).stdout
    assert dataset.list_levels() == levels
    dataset.write_column("later", delivered if declared != "a<b" else ["a", "b"])
    assert dataset.commit()["column_types"] == {}


def test_declaration_alone_makes_a_snapshot_and_checks_the_committed_files(dataset):
    dataset.write_column("a", ["10", "9"])
    first = dataset.commit()["snapshot"]
    for _ in range(2):
        assert dataset.expect_refusal("column_type", column_types={"x": "date"})["paths"] == ["a"]
    hint = dataset.expect_refusal("unknown_column", column_types={"nois": "text"})["message"]
    assert "Did you mean 'noise'?" in hint
    with pytest.raises(ClientError, match="not a column type"):
        dataset.commit(column_types={"x": "timestamp:Mars"})
    for status in ("committed", "unchanged"):
        assert dataset.commit(column_types={"x": "number"})["status"] == status
    dataset.cluster.kill("coordinator-1")
    dataset.cluster.recover()
    assert dataset.list_levels() == [9, 10]
    assert dataset.list_levels(snapshot=first) == ["10", "9"]


def test_replacing_every_file_changes_the_type_but_not_a_refit(dataset):
    dataset.write_column("a", [1, 2, 3])
    dataset.commit()
    previous = dataset.client.fit(dataset.name, "claims ~ x")
    dataset.write_column("a", ["1", "2", "3"])
    assert dataset.commit(remove="a", expect_rows=600)["column_types"] == {"x": "text"}
    assert dataset.client.refit(previous).params.to_dict() == pytest.approx(
        previous.params.to_dict(), abs=1e-3
    )
    dataset.write_column("a", ["1", "2", "3+"])
    dataset.commit(remove="a", expect_rows=600)
    with pytest.raises(fewround.RefusalError, match=r"'x' has the type number.*files: a "):
        dataset.client.refit(previous)


def test_new_column_and_new_level_need_no_option_and_no_earlier_file(dataset):
    old = dataset.write_column("a", create_ordered(["low", "high"]))
    dataset.commit()
    dataset.write_column("b", create_ordered(BANDS))
    assert dataset.commit()["column_types"] == {"x": "low<medium<high"}
    assert dataset.list_levels() == BANDS
    dataset.write_column("c", ["p", "q"], "added")
    assert dataset.commit()["column_types"] == {"added": "text"}
    dataset.write_file("copy", pq.read_table(old), compression="zstd")
    assert dataset.expect_refusal("repeated_rows")["paths"] == ["a", "copy"]


def test_column_of_nulls_has_any_type(dataset):
    dataset.write_column("a", [np.nan])
    dataset.write_column("b", ["p", "q"])
    assert dataset.commit()["column_types"]["x"] == "text"
    dataset.write_column("c", pa.array([None], pa.int64()))
    dataset.commit()
    assert dataset.list_levels(where="notnull(x)") == ["p", "q"]


@pytest.mark.parametrize(
    ("committed", "delivered", "levels"),
    [(["11", "12"], "01", [1, 11, 12]), (["01"], "12", ["01", "12"]), (["0.5"], "2", [0.5, 2])],
    ids=["number", "text", "fraction"],
)
def test_later_directory_has_the_type_of_the_first(dataset, committed, delivered, levels):
    for texts in (committed, [delivered]):
        for text in texts:
            dataset.write_column(f"x={text}/a", None)
        dataset.commit()
    assert dataset.list_levels() == levels


@pytest.mark.parametrize("key", [[], ["noise", "x"]], ids=["all", "key"])
def test_float32_repeats_the_partition_value_that_is_its_label(dataset, key):
    dataset.client.create_dataset(dataset.name, 1, key=key)
    original = dataset.write_column("x=0.1/a", None)
    dataset.commit()
    table = pq.ParquetFile(original).read().append_column("x", [np.full(600, 0.1, np.float32)])
    dataset.write_file("compacted", table)
    assert dataset.expect_refusal("repeated_rows")["paths"] == ["compacted", "x=0.1/a"]
    original.unlink()
    assert dataset.commit(expect_rows=600, remove="x=0.1/a")["row_count"] == 600


def create_frame(seed, labels, is_ordered=False):
    generator = np.random.default_rng(seed)
    column = pd.Categorical(generator.choice(labels, 600), labels, is_ordered)
    claims = generator.poisson(1.0, 600)
    return pd.DataFrame({"claims": claims, "noise": generator.random(600), "x": column})


def write_frame(dataset, path, frame):
    return dataset.write_file(path, pa.Table.from_pandas(frame))  # as `frame.to_parquet` does


@pytest.mark.parametrize("writer", ["pandas", "arrow"])
@pytest.mark.parametrize("is_ordered", [False, True])
@pytest.mark.parametrize("labels", [[1, 2, 10], [0.5, 1.5, 4.0], BANDS, ["a", "b", "c"]], ids=len)
def test_categorical_in_a_file_gives_the_fit_of_the_frame(dataset, labels, is_ordered, writer):
    frame = create_frame(0, labels, is_ordered)
    if writer == "pandas":
        write_frame(dataset, "a", frame)
    else:
        frame = pa.Table.from_pandas(frame).replace_schema_metadata()
        dataset.write_file("a", frame)
    dataset.commit()
    is_slope, formula = (
        writer == "arrow" and not is_ordered and labels[0] != str(labels[0]),
        "claims ~ x",
    )
    if not (is_slope or isinstance(labels[0], str)):
        for fit_rows in (partial(dataset.client.fit, dataset.name), partial(fewround.fit, frame)):
            with pytest.raises(fewround.RefusalError, match="categorical of numbers"):
                fit_rows(formula)
        formula = "claims ~ C(x)"
    fit, expected = dataset.client.fit(dataset.name, formula), fewround.fit(frame, formula)
    assert len(fit.params) == (2 if is_slope else 3)
    assert list(fit.params.index) == list(expected.params.index)
    np.testing.assert_allclose(fit.params, expected.params, atol=2e-3)


def test_unordered_categories_refuse_no_file_and_yield_to_an_order(dataset):
    for index, labels in enumerate([BANDS, BANDS[::-1]]):
        write_frame(dataset, f"unordered-{index}", create_frame(index, labels))
        dataset.commit()
        assert (dataset.get_type(), dataset.list_levels()) == ("categorical text", BANDS)
    with pytest.raises(fewround.RefusalError, match="levels"):
        dataset.client.fit(dataset.name, "claims ~ increasing(x)")
    write_frame(dataset, "ordered", create_frame(2, ["medium", "low", "high"], True))
    dataset.commit()
    write_frame(dataset, "later", create_frame(3, BANDS))
    dataset.commit()
    assert dataset.get_type() == "medium<low<high"


def test_sorted_categories_of_each_file_give_sorted_levels(dataset):
    for index, labels in enumerate([["b", "d"], ["a", "c"]]):
        write_frame(dataset, f"part-{index}", create_frame(index, labels))
        dataset.commit()
    assert (dataset.get_type(), dataset.list_levels()) == ("text", ["a", "b", "c", "d"])


@pytest.mark.parametrize("was_factor", [False, True])
def test_refit_keeps_its_term_when_a_column_becomes_or_ceases_to_be_categorical(
    dataset, was_factor
):
    frames = [create_frame(0, [1, 2, 3]).astype({"x": int}), create_frame(1, [1, 2, 3])]
    write_frame(dataset, "a", frames[was_factor])
    dataset.commit()
    previous = dataset.client.fit(dataset.name, "claims ~ C(x)" if was_factor else "claims ~ x")
    write_frame(dataset, "a", frames[not was_factor])
    expected_type = "number" if was_factor else "categorical number"
    assert dataset.commit(remove="a", expect_rows=600)["column_types"] == {"x": expected_type}
    assert len(previous.params) == 2 + was_factor
    assert list(dataset.client.refit(previous).params.index) == list(previous.params.index)
    dataset.commit(column_types={"x": "number"})
    assert len(dataset.client.fit(dataset.name, "claims ~ x").params) == 2


def test_file_that_is_delivered_again_with_the_type_commits(dataset):
    dataset.write_column("old", [1, 2])
    dataset.commit()
    dataset.write_column("new", ["1", "3+"])
    assert "Deliver them again" in dataset.expect_refusal("column_type")["message"]
    dataset.write_column("new", [1, 3])
    assert dataset.commit()["row_count"] == 1200
    assert dataset.list_levels() == [1, 2, 3]


def test_versions_in_directories_are_never_merged(dataset):
    dataset.write_column("x=1.1/a", None)
    dataset.commit()
    dataset.write_column("x=1.10/a", None)
    assert dataset.expect_refusal("column_type")["paths"] == ["x=1.10/a"]
    dataset.commit(column_types={"x": "text"})
    assert dataset.list_levels() == ["1.1", "1.10"]


@pytest.mark.parametrize("use_dictionary", [False, True])
def test_distinct_keys_commit_and_their_copies_do_not(dataset, use_dictionary):
    dataset.client.create_dataset(dataset.name, 1, key=["code", "number"])
    numbers = [Decimal(10**22 + index // 3) for index in range(300)]
    columns = {"code": ["42", "042", "42.0"] * 100, "number": pa.array(numbers, DECIMAL)}
    dataset.write_file("a", columns, use_dictionary=use_dictionary)
    assert dataset.commit()["row_count"] == 300
    columns["number"] = pa.array(numbers, pa.decimal128(38, 0))
    dataset.write_file("b", columns, use_dictionary=not use_dictionary)
    assert dataset.expect_refusal("repeated_rows")["paths"] == ["a", "b"]


DATES = [date(2023, 7, 1), date(2024, 7, 1)]


@pytest.mark.parametrize(
    ("values", "term", "declared"),
    [
        (DATES, "year", "date"),
        (DATES, "year", "timestamp"),
        ([0, 1], "I", "boolean"),
        (DATES, "year", "text"),
    ],
)
def test_deviance_test_needs_a_change_of_type_that_keeps_every_value(
    dataset, values, term, declared
):
    dataset.write_column("a", values)
    dataset.commit()
    formula = f"claims ~ C({term}(x))"
    smaller = dataset.client.fit(dataset.name, formula)
    expected = smaller.compare(dataset.client.fit(dataset.name, f"{formula} + noise"))
    dataset.commit(column_types={"x": declared})
    test = smaller.compare(dataset.client.fit(dataset.name, f"{formula} + noise"))["deviance_test"]
    if declared == "text":  # a result does not show that no value has changed
        assert test is None
        smaller = dataset.client.fit(dataset.name, formula)
        test = smaller.compare(dataset.client.fit(dataset.name, f"{formula} + noise"))[
            "deviance_test"
        ]
    assert test["statistic"] == pytest.approx(expected["deviance_test"]["statistic"], abs=0.01)


@pytest.mark.parametrize(("value", "scale"), [(12345.67, 2), (654321.1, 1)])
@pytest.mark.parametrize("dtypes", [("float32", "float64"), ("float64", "float32")])
def test_refit_gives_a_float32_and_its_decimal_one_rare_level(dataset, value, scale, dtypes):
    generator, tables = np.random.default_rng(0), []
    for dtype in (dtypes[0], *dtypes):
        values = np.repeat([1, 2, value], [5000, 5000, 8])
        columns = {"claims": generator.poisson(1 + (values > 2)), "noise": generator.random(10008)}
        tables.append(pa.table(columns | {"x": values}))
        dataset.write_file(str(len(tables)), columns | {"x": values.astype(dtype)})
        dataset.commit(column_types={"x": f"number,scale={scale}"})
        if len(tables) == 1:
            fit = dataset.client.fit(dataset.name, "claims ~ C(x, fallback=1)")
        else:
            fit = dataset.client.refit(fit)
    expected = fewround.fit(pa.concat_tables(tables), "claims ~ C(x)")
    assert list(fit.params) == pytest.approx(list(expected.params), abs=0.005)
    assert list(fit.bse) == pytest.approx(list(expected.bse), rel=0.02)


@pytest.mark.parametrize(("value", "scale"), [(12345.67, 2), (48.1234567, 4), (20240101, -2)])
def test_clusters_of_float32_and_float64_files_need_a_scale(dataset, value, scale):
    values = np.array([0, 100, value])
    dataset.write_column("a", values.astype(np.float32))
    dataset.write_column("b", values.astype(np.float32).astype(np.float64))
    dataset.write_column("c", values)
    dataset.commit()
    with pytest.raises(fewround.RefusalError, match="x=number,scale=N"):
        dataset.client.fit(dataset.name, "claims ~ 1", cluster="x")
    dataset.commit(column_types={"x": f"number,scale={scale}"})
    cluster_count = dataset.client.fit(dataset.name, "claims ~ 1", cluster="x").result.cluster_count
    assert cluster_count == 3


def commit_partitions(dataset, labels):
    paths = [dataset.write_column(f"x={label}/a.parquet", None) for label in labels]
    dataset.commit(files=[f"x={label}/a.parquet" for label in labels])
    return paths


@pytest.mark.parametrize("value", [202402, date(2024, 2, 1), True])
@pytest.mark.parametrize("term", ["I(x == '2024-02')", "C(x, fallback='2024-01')"])
def test_predict_refuses_another_type_for_a_text_partition(dataset, value, term):
    commit_partitions(dataset, ["2024-01", "2024-02"])
    fit = dataset.client.fit(dataset.name, f"claims ~ {term}")
    with pytest.raises(fewround.RefusalError, match="text"):
        fit.predict({"x": [value]})


def test_saved_fit_reads_directories_of_another_type_once_they_are_declared(dataset):
    paths = commit_partitions(dataset, [1, "A"])
    fit = dataset.client.fit(dataset.name, "claims ~ 1", where="x != '1'")
    for path in paths:
        path.unlink()
    for label in (1, 2):
        dataset.write_column(f"x={label}/b.parquet", None)
    dataset.commit(files=["x=1/b.parquet", "x=2/b.parquet"], remove="*/a.parquet")
    with pytest.raises(fewround.RefusalError, match="x=text"):
        dataset.client.refit(fit)
    with pytest.raises(fewround.RefusalError, match="x=text"):
        dataset.client.evaluate(fit, snapshot="latest")
    dataset.commit(column_types={"x": "text"})
    assert dataset.client.refit(fit).nobs == 600


@pytest.mark.parametrize("term", ["I(x == 'A')", "I(x in ['01', '12'])", "C(x, fallback='A')"])
@pytest.mark.parametrize("is_partition", [False, True])
def test_number_is_a_label_only_where_that_is_declared(dataset, term, is_partition):
    if is_partition:
        commit_partitions(dataset, ["01", "12", "A"])
    else:
        dataset.write_column("a.parquet", ["01", "12", "A"])
        dataset.write_column("b.parquet", [12])
        dataset.commit(column_types={"x": "text"})
    fit = dataset.client.fit(dataset.name, f"claims ~ {term}")
    assert dataset.client.evaluate(fit)["deviance"] == pytest.approx(fit.result.deviance)
    texts, numbers = ({"x": [value] * 2, "claims": [0, 1]} for value in ("12", 12))
    for score in (fit.predict, partial(fewround.evaluate, fit)):
        with pytest.raises(fewround.RefusalError, match="x=text"):
            score(numbers)
    assert fit.predict(numbers, column_types={"x": "text"}).equals(fit.predict(texts))
    evaluation = fewround.evaluate(fit, numbers, column_types={"x": "text"})
    assert evaluation["expected"] == pytest.approx(fit.predict(texts).sum())


@pytest.mark.parametrize("is_ordered", [False, True])
def test_directories_are_compared_in_their_declared_order(dataset, is_ordered):
    """Directories store no order, so these may be the months of a fiscal year."""
    months = ["11", "12", "01"]
    frame = create_frame(0, months, is_ordered)
    frame.to_parquet(dataset.cluster.data_root / "w0" / dataset.name, partition_cols=["x"])
    dataset.commit()
    with pytest.raises(fewround.RefusalError, match="has no order"):
        dataset.client.fit(dataset.name, "claims ~ 1", where="x >= '12'")
    dataset.commit(column_types={"x": "<".join(months)})
    fit = dataset.client.fit(dataset.name, "claims ~ 1", where="x >= '12'")
    assert fit.nobs == (frame.x != "11").sum()
