"""One table gives the same fit and prices from each writer, and after each command's output."""

import unicodedata
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import statsmodels.api as sm

import fewround
from fewround.cli.main import main
from fewround.errors import RefusalError
from tests.support.cluster import run_cluster
from tests.support.parquet_writers import SPARK_LEGACY_METADATA, write_fastparquet_file

ROW_COUNT = 1200
FORMULA = (
    "claims ~ C(tariff) + cover + region + I(risk >= 'medium') + I(last_claim == '0001-01-01')"
    " + month(start) + I(premium == 12345.67) + I(policy_id % 2)"
)


def create_frame(seed):
    generator = np.random.default_rng(seed)

    def draw_values(values):
        return pd.Series(values).sample(ROW_COUNT, replace=True, random_state=generator).array

    def draw_categorical(labels, is_ordered=False):
        return pd.Categorical(draw_values(labels), labels, is_ordered)

    columns = {
        "policy_id": 202_400_000_000_000_000 + np.arange(ROW_COUNT),
        "tariff": draw_categorical([1, 2, 9]),
        "cover": draw_categorical(["standard", "basic"]),
        "region": draw_values(["Bern", "Z\u00fcrich"]),
        "risk": draw_categorical(["low", "medium", "high"], is_ordered=True),
        "last_claim": draw_values(np.array(["0001-01-01", "2020-01-01"], "M8[D]").tolist()),
        "start": draw_values(pd.date_range("2040-01", periods=12, freq="MS", tz="Europe/Paris")),
        "premium": draw_values([250.0, 12345.67]),
        "claims": generator.poisson(1.0, ROW_COUNT),
    }
    return pd.DataFrame(columns)


def fit_reference(frame):
    columns = [
        *(np.ones(ROW_COUNT), frame.tariff == 2, frame.tariff == 9, frame.cover == "basic"),
        *(frame.region != "Bern", frame.risk >= "medium", [x.year == 1 for x in frame.last_claim]),
        *(frame.start.dt.month, frame.premium > 250, frame.policy_id % 2),
    ]
    return sm.GLM(frame.claims, np.column_stack(columns), sm.families.Poisson()).fit()


def replace_columns(frame, **arrays):
    table = pa.Table.from_pandas(frame)
    for name, array in arrays.items():
        table = table.set_column(table.column_names.index(name), name, array)
    return table


def write_other_types(frame, path):
    table = replace_columns(
        frame,
        policy_id=pa.array(map(Decimal, frame.policy_id), pa.decimal128(38, 10)),
        premium=pa.array(frame.premium, pa.float32()),
        region=pa.array(
            [unicodedata.normalize(("NFC", "NFD")[n % 2], x) for n, x in frame.region.items()]
        ),
        start=pa.array(frame.start).dictionary_encode(),
    )
    pq.write_table(table, path)


def write_legacy_times(frame, path):
    days = pa.array(frame.last_claim).view(pa.int32()).to_numpy()
    table = replace_columns(
        frame, last_claim=pa.array(np.where(days < 0, days - 2, days), pa.date32())
    )
    table = table.replace_schema_metadata(table.schema.metadata | SPARK_LEGACY_METADATA)
    pq.write_table(table, path, flavor="spark")


WRITERS = {
    "pandas": pd.DataFrame.to_parquet,
    "gzip": lambda x, path: x.to_parquet(path, compression="gzip", row_group_size=70),
    "plain": lambda x, path: x.to_parquet(path, use_dictionary=False),
    "fastparquet": lambda x, path: write_fastparquet_file(
        x.assign(start=x.start.dt.tz_localize(None)), path
    ),
    "types": write_other_types,
    "spark": write_legacy_times,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("round-trips")
    (root / "data/w0").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def run_command(*arguments):
    assert main(list(map(str, arguments))) == 0


def fit_files(cluster, name, paths):
    (directory := cluster.data_root / "w0" / name).mkdir()
    for index, path in enumerate(paths):
        (directory / f"{index}.parquet").write_bytes(path.read_bytes())
    cluster.client.create_dataset(name, 1)
    cluster.client.commit_dataset(name, expect_rows=ROW_COUNT)
    return cluster.client.fit(name, FORMULA, tolerance=1e-4)


@pytest.mark.parametrize(("seed", "writer"), list(enumerate(WRITERS)))
def test_every_output_gives_the_same_fit_and_prices(cluster, tmp_path, seed, writer):
    frame, source, fit_path = (
        create_frame(seed),
        tmp_path / "source/a.parquet",
        tmp_path / "fit.json",
    )
    source.parent.mkdir()
    WRITERS[writer](frame, source)
    fewround.fit(frame, FORMULA, tolerance=1e-4).save(fit_path)
    (tmp_path / "predict").mkdir()
    options = ("--column-type", "start=timestamp:Europe/Paris") if writer == "fastparquet" else ()
    run_command("predict", fit_path, source, "--output", tmp_path / "predict/a.parquet", *options)
    run_command("partition", source, tmp_path / "partition", "--workers", 3, "--shuffle")
    run_command("block", "split", source, "--pieces", 3, "--output-dir", tmp_path / "split")
    expected = fit_reference(frame)
    for command in ("source", "predict", "partition", "split"):
        name, paths = f"{writer}-{command}", sorted((tmp_path / command).rglob("*.parquet"))
        if writer == "plain":
            with pytest.raises(RefusalError, match=r"has no order.*risk=low<medium<high"):
                fit_files(cluster, name, paths)
            continue
        fit = fit_files(cluster, name, paths)
        np.testing.assert_allclose(fit.params, expected.params, atol=1e-4, err_msg=name)
        fit.save(fit_path)
        for path in paths:
            run_command(
                "predict", fit_path, path, "--output", tmp_path / "prices", "--column", "price"
            )
            scored = pq.read_table(tmp_path / "prices")
            indices = [int(x) - frame.policy_id[0] for x in scored["policy_id"].to_pylist()]
            np.testing.assert_allclose(scored["price"], expected.fittedvalues[indices], rtol=1e-3)
