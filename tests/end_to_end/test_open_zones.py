"""The known issues of time zones that an earlier release or another writer did not record."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fewround
from fewround.storage.split import split_block
from tests.end_to_end.test_spark_timestamps import (
    FORMULA,
    compute_drift,
    convert_to_earlier_fit,
    create_policies,
    fit_with_declared_zone,
    remove_zone,
    write_pandas_file,
    write_spark_file,
)
from tests.support.cluster import run_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy equals one of local times")
def test_copy_of_int96_that_the_fit_never_saw_keeps_its_instants(tmp_path):
    frame = create_policies()
    write_spark_file(tmp_path / "data/worker/claims/0.parquet", frame, uses_int96=False)
    write_spark_file(tmp_path / "extract.parquet", frame)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = fit_with_declared_zone(cluster)
    copy = pd.read_parquet(tmp_path / "extract.parquet")
    np.testing.assert_allclose(fit.predict(copy), fit.predict(frame))


@pytest.mark.xfail(strict=True, raises=fewround.RefusalError, reason="the fit's clock is unknown")
def test_legacy_fit_of_int96_is_refitted_in_its_declared_zone(tmp_path):
    frame = create_policies()
    write_spark_file(tmp_path / "data/worker/claims/0.parquet", frame)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = convert_to_earlier_fit(fit_with_declared_zone(cluster))
        assert compute_drift(cluster.client.refit(fit), frame) < 0.02


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a committed type stays")
def test_partition_that_was_committed_in_utc_takes_its_recorded_zone(tmp_path):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    first = frame[:2000].assign(start=frame.start.dt.tz_convert("UTC"))  # as 0.4.0 read it
    first.to_parquet(directory, partition_cols=["start"])
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        frame[2000:].to_parquet(directory, partition_cols=["start"])
        cluster.client.commit_dataset("claims")
        assert compute_drift(cluster.client.fit("claims", FORMULA), frame) < 0.02


@pytest.mark.xfail(strict=True, raises=fewround.RefusalError, reason="it may hold INT96 instants")
def test_local_times_in_a_piece_of_an_earlier_release_are_fitted(tmp_path, monkeypatch):
    frame, path = create_policies(), tmp_path / "original.parquet"
    write_pandas_file(path, remove_zone(frame), uses_int96=False)
    monkeypatch.setattr("fewround.storage.split.PIECE_VERSION", 0)
    split_block(path, 2, tmp_path / "data/worker/claims")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert compute_drift(fit_with_declared_zone(cluster), frame) < 0.02


@pytest.mark.xfail(raises=fewround.RefusalError, reason="the refusal lasts until a restart")
def test_replaced_pieces_of_an_earlier_release_are_fitted(tmp_path, monkeypatch):
    frame, path = create_policies(), tmp_path / "original.parquet"
    directory = tmp_path / "data/worker/claims"
    write_pandas_file(path, remove_zone(frame), uses_int96=False)
    with monkeypatch.context() as patch:
        patch.setattr("fewround.storage.split.PIECE_VERSION", 0)
        split_block(path, 2, directory)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        with pytest.raises(fewround.RefusalError, match="block split"):
            fit_with_declared_zone(cluster)
        for piece in directory.glob("*.parquet"):
            piece.unlink()
        split_block(path, 2, directory)
        assert compute_drift(cluster.client.fit("claims", FORMULA), frame) < 0.02


@pytest.mark.xfail(strict=True, raises=fewround.RefusalError, reason="the whole column is checked")
def test_early_spark_time_that_where_excludes_is_ignored(tmp_path):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    frame["start"] = frame.start.dt.tz_convert("UTC")
    frame.loc[:4, "start"] = pd.Timestamp("1753-01-01", tz="UTC")
    directory.mkdir(parents=True)
    table = pa.table(frame).replace_schema_metadata({"org.apache.spark.version": "2.4.8"})
    pq.write_table(table, directory / "0.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.client.commit_dataset("claims", column_types={"start": "timestamp:Europe/Berlin"})
        assert cluster.client.fit("claims", FORMULA, where="id >= 5").nobs == len(frame) - 5
