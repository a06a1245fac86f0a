"""The same rows give the same fit and the same verdict, whatever types and layout store them."""

from datetime import date
from decimal import Decimal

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
    return Dataset(cluster, request.node.name.replace("[", "-").replace("]", "")[-100:])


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
            "timestamp:Europe/Paris",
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
    assert dataset.commit()["column_types"] == {"x": "text"}
    assert dataset.client.refit(previous).params.to_dict() == pytest.approx(
        previous.params.to_dict(), abs=1e-3
    )
    dataset.write_column("a", ["1", "2", "3+"])
    dataset.commit()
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


def test_number_stands_for_a_text_directory_only_if_none_is_padded(dataset):
    for text in ("1", "other"):
        dataset.write_column(f"x={text}/a", None)
    dataset.commit()
    fit = dataset.client.fit(dataset.name, "claims ~ C(x, fallback='other')")
    assert fit.predict({"x": [1]}).equals(fit.predict({"x": ["1"]}))
    dataset.write_column("x=02/a", None)
    dataset.commit()
    fit = dataset.client.fit(dataset.name, "claims ~ C(x, fallback='other')")
    with pytest.raises(fewround.RefusalError, match="has the type text"):
        fit.predict({"x": [2]})


@pytest.mark.parametrize("key", [[], ["noise", "x"]], ids=["all", "key"])
def test_float32_repeats_the_partition_value_that_is_its_label(dataset, key):
    dataset.client.create_dataset(dataset.name, 1, key=key)
    original = dataset.write_column("x=0.1/a", None)
    dataset.commit()
    table = pq.ParquetFile(original).read().append_column("x", [np.full(600, 0.1, np.float32)])
    dataset.write_file("compacted", table)
    assert dataset.expect_refusal("repeated_rows")["paths"] == ["compacted", "x=0.1/a"]
    original.unlink()
    assert dataset.commit(expect_rows=600)["row_count"] == 600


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
    fit, expected = (
        dataset.client.fit(dataset.name, "claims ~ x"),
        fewround.fit(frame, "claims ~ x"),
    )
    is_slope = writer == "arrow" and not is_ordered and not isinstance(labels[0], str)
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
    previous = dataset.client.fit(dataset.name, "claims ~ x")
    write_frame(dataset, "a", frames[not was_factor])
    expected_type = "number" if was_factor else "categorical number"
    assert dataset.commit()["column_types"] == {"x": expected_type}
    assert len(previous.params) == 2 + was_factor
    assert list(dataset.client.refit(previous).params.index) == list(previous.params.index)
    assert len(dataset.client.fit(dataset.name, "claims ~ x").params) == 3 - was_factor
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


CHANGED_KIND = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A result does not show that no value changed."
)


DATES = [date(2023, 7, 1), date(2024, 7, 1)]


@pytest.mark.parametrize(
    ("values", "term", "declared"),
    [
        (DATES, "year", "date"),
        (DATES, "year", "timestamp"),
        ([0, 1], "I", "boolean"),
        pytest.param(DATES, "year", "text", marks=CHANGED_KIND),
    ],
)
def test_lossless_type_change_keeps_the_deviance_test(dataset, values, term, declared):
    dataset.write_column("a", values)
    dataset.commit()
    formula = f"claims ~ C({term}(x))"
    smaller = dataset.client.fit(dataset.name, formula)
    expected = smaller.compare(dataset.client.fit(dataset.name, f"{formula} + noise"))
    dataset.commit(column_types={"x": declared})
    test = smaller.compare(dataset.client.fit(dataset.name, f"{formula} + noise"))["deviance_test"]
    assert test is not None
    assert test["statistic"] == pytest.approx(expected["deviance_test"]["statistic"], abs=0.01)


@pytest.mark.parametrize("value", [12345.67, 1048576.2])
@pytest.mark.parametrize("dtypes", [("float32", "float64"), ("float64", "float32")])
def test_refit_gives_a_float32_and_its_decimal_one_rare_level(dataset, value, dtypes):
    generator, tables = np.random.default_rng(0), []
    for dtype in (dtypes[0], *dtypes):
        values = np.repeat([1, 2, value], [5000, 5000, 8])
        columns = {"claims": generator.poisson(1 + (values > 2)), "noise": generator.random(10008)}
        tables.append(pa.table(columns | {"x": values}))
        dataset.write_file(str(len(tables)), columns | {"x": values.astype(dtype)})
        dataset.commit()
        if len(tables) == 1:
            fit = dataset.client.fit(dataset.name, "claims ~ C(x, fallback=1)")
        else:
            fit = dataset.client.refit(fit)
    expected = fewround.fit(pa.concat_tables(tables), "claims ~ C(x)")
    assert list(fit.params) == pytest.approx(list(expected.params), abs=0.005)
    assert list(fit.bse) == pytest.approx(list(expected.bse), rel=0.02)


@pytest.mark.parametrize("value", [12345.67, 654321.1, 20240101])
def test_clusters_of_float32_and_float64_files_are_merged_or_refused(dataset, value):
    def count_clusters(path, values):
        dataset.write_column(path, values)
        dataset.commit()
        return dataset.client.fit(dataset.name, "claims ~ 1", cluster="x").result.cluster_count

    values = np.array([0.5, 1, value])
    assert count_clusters("a", values.astype(np.float32)) == 3
    assert count_clusters("b", values.astype(np.float32).astype(np.float64)) == 3
    if value == 12345.67:
        assert count_clusters("c", values) == 3
    else:
        with pytest.raises(fewround.RefusalError, match="as float32"):
            count_clusters("c", values)


def test_float32_cluster_whose_shortest_decimal_differs_is_refused(dataset):
    values = np.array([0.5, 1, 48.1234567])
    dataset.write_column("a", values.astype(np.float32))
    dataset.write_column("b", values)
    dataset.commit()
    with pytest.raises(fewround.RefusalError, match="as float32"):
        dataset.client.fit(dataset.name, "claims ~ 1", cluster="x")


def commit_partitions(dataset, labels):
    paths = [dataset.write_column(f"x={label}/a.parquet", None) for label in labels]
    dataset.commit(files=[f"x={label}/a.parquet" for label in labels])
    return paths


@pytest.mark.parametrize("value", [202402, date(2024, 2, 1), True])
def test_predict_refuses_a_type_that_no_partition_label_has(dataset, value):
    commit_partitions(dataset, ["2024-01", "2024-02"])
    fit = dataset.client.fit(dataset.name, "claims ~ I(x == '2024-02')")
    with pytest.raises(fewround.RefusalError, match="none of the saved model's labels"):
        fit.predict({"x": [value]})


def test_refit_refuses_a_type_that_no_partition_label_has(dataset):
    paths = commit_partitions(dataset, ["2024-01", "2024-02"])
    fit = dataset.client.fit(dataset.name, "claims ~ 1", where="x != '2024-02'")
    for path in paths:
        path.unlink()
    commit_partitions(dataset, [202401, 202402])
    with pytest.raises(fewround.RefusalError, match="none of the saved model's labels"):
        dataset.client.refit(fit)
    with pytest.raises(fewround.RefusalError, match="none of the saved model's labels"):
        dataset.client.evaluate(fit, snapshot="latest")


def test_numbers_match_a_text_partition_that_has_some(dataset):
    paths = commit_partitions(dataset, [1, "A"])
    fit = dataset.client.fit(dataset.name, "claims ~ I(x == '1')")
    assert list(fit.predict({"x": [1, 2]})) == list(fit.predict({"x": ["1", "A"]}))
    for path in paths:
        path.unlink()
    for label in (1, 2):
        dataset.write_column(f"x={label}/b.parquet", None)
    dataset.commit(files=["x=1/b.parquet", "x=2/b.parquet"])
    assert (dataset.get_type(), dataset.client.refit(fit).nobs) == ("number", 1200)


@pytest.mark.xfail(strict=True, raises=fewround.RefusalError, reason="the model has no such label")
def test_numbers_are_scored_beside_a_label_that_is_no_number(dataset):
    commit_partitions(dataset, [1, "A"])
    fit = dataset.client.fit(dataset.name, "claims ~ I(x == 'A')")
    assert list(fit.predict({"x": [1]})) == list(fit.predict({"x": ["1"]}))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the label 12 admits numbers")
def test_number_does_not_miss_a_padded_label_of_declared_text(dataset):
    dataset.write_column("a.parquet", ["01", "12", "A"])
    dataset.commit(column_types={"x": "text"})
    fit = dataset.client.fit(dataset.name, "claims ~ I(x in ['01', '12'])")
    assert list(fit.predict({"x": [1]})) == list(fit.predict({"x": ["01"]}))
