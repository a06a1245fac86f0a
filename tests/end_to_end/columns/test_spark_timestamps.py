"""UTC instants are not read as local times, nor the reverse."""

import json
import shutil

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fewround
from fewround.blocks.split import split_block
from fewround.client.errors import CommitRefusedError
from tests.support.cluster import run_cluster, run_command
from tests.support.fixtures import convert_to_release

ZONE, FORMULA = "Europe/Berlin", "claims ~ C(year(start))"
COLUMN_TYPES = {"start": f"timestamp:{ZONE}"}
LOCAL_TYPES = {"start": f"timestamp:{ZONE},source={ZONE}"}
REPLACEMENT = {"remove": "*", "expect_rows": 4000}
TABLE_ID = "0f8fad5b-d9cb-469f-a165-70867728950e"
SPARK_FIELDS = [
    {"name": name, "type": type_name, "nullable": True, "metadata": {}}
    for name, type_name in [("id", "long"), ("start", "timestamp"), ("claims", "long")]
]
SPARK_SCHEMA = json.dumps({"type": "struct", "fields": SPARK_FIELDS})


def create_policies(row_count=4000):
    generator = np.random.default_rng(1)
    starts = pd.date_range("2022-04-01", "2024-10-01", freq="QS", tz=ZONE, unit="us")
    starts = starts[generator.integers(len(starts), size=row_count)]
    claims = generator.poisson(np.exp(0.4 * (starts.year - 2023)))
    return pd.DataFrame({"id": np.arange(row_count), "start": starts, "claims": claims})


def write_spark_file(path, frame, uses_int96=True):
    path.parent.mkdir(parents=True, exist_ok=True)
    table = pa.Table.from_pandas(frame, preserve_index=False)
    metadata = {"version": "4.3.0", "sql.parquet.row.metadata": SPARK_SCHEMA}
    with pq.ParquetWriter(
        path, table.schema, store_schema=False, use_deprecated_int96_timestamps=uses_int96
    ) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({f"org.apache.spark.{x}": y for x, y in metadata.items()})


def append_delta_version(directory, version, frame, uses_int96):
    path = directory / f"part-{version}.parquet"
    write_spark_file(path, frame, uses_int96)
    metadata = {"id": TABLE_ID, "schemaString": SPARK_SCHEMA}
    metadata |= {"format": {"provider": "parquet", "options": {}}}
    addition = {"path": path.name, "size": path.stat().st_size, "partitionValues": {}}
    actions = [
        {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
        {"metaData": metadata | {"partitionColumns": [], "configuration": {}}},
        {"add": addition | {"modificationTime": version + 1, "dataChange": True}},
    ]
    lines = map(json.dumps, actions[-1:] if version else actions)
    (directory / "_delta_log").mkdir(exist_ok=True)
    (directory / "_delta_log" / f"{version:020}.json").write_text("\n".join(lines))


def write_spark_dataset(path, frame, is_delta):
    if is_delta:
        append_delta_version(path.parent, 0, frame, uses_int96=True)
    else:
        write_spark_file(path, frame)


def fit_with_declared_zone(cluster):
    cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
    return cluster.client.fit("claims", FORMULA)


def compute_drift(fit, frame):
    expected = fewround.fit(frame, FORMULA)
    return ((fit.params - expected.params).abs() / expected.bse).max()


def check_file_predictions(fit, input_path, expected, *options):
    """`expected` is None for a refusal."""
    fit_path, output_path = input_path.with_name("fit.json"), input_path.with_name("out.parquet")
    fit.save(fit_path)
    process = run_command(
        "predict", fit_path, input_path, "--output", output_path, *options, exit_code=None
    )
    if expected is None:
        assert process.returncode == 3
        assert "time zone" in process.stderr
    else:
        np.testing.assert_allclose(pq.read_table(output_path)["prediction"], expected)


def test_declared_zone_keeps_spark_instants(tmp_path):
    frame = create_policies()
    write_spark_file(tmp_path / "data/worker/claims/part-0.parquet", frame)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert compute_drift(fit_with_declared_zone(cluster), frame) < 0.02


def test_refit_keeps_instants_of_appended_int96(tmp_path):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    append_delta_version(directory, 0, frame[:2000], uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = fit_with_declared_zone(cluster)
        append_delta_version(directory, 1, frame[2000:], uses_int96=True)
        refit = cluster.client.refit(fit, commit=True, expect_rows=len(frame))
    assert compute_drift(refit, frame) < 0.02


def test_predict_keeps_spark_instants(tmp_path):
    frame = create_policies()
    fit = fewround.fit(frame, FORMULA)
    write_spark_file(tmp_path / "in.parquet", frame)
    check_file_predictions(fit, tmp_path / "in.parquet", fit.predict(frame))


def test_fit_of_delta_table_scores_local_times(tmp_path):
    append_delta_version(tmp_path / "data/worker/claims", 0, create_policies(), uses_int96=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = fit_with_declared_zone(cluster)
    (tmp_path / "in.csv").write_text("id,start\n1,2023-12-31 23:30\n")
    expected = fit.predict({"start": pd.Timestamp("2023-12-31 23:30", tz=ZONE)})
    check_file_predictions(fit, tmp_path / "in.csv", None)
    frame = create_policies()
    assert fewround.evaluate(fit, frame)["deviance"] == pytest.approx(fit.result.deviance)
    with pytest.raises(fewround.RefusalError, match="no time zone"):
        fewround.evaluate(fit, frame.assign(start=frame["start"].dt.tz_localize(None)))
    (tmp_path / "in.csv").write_text("id,start\n1,2023-12-31 23:30+01:00\n")
    check_file_predictions(fit, tmp_path / "in.csv", expected)


def test_fit_of_text_times_scores_equal_instants_alike(tmp_path):
    frame = create_policies()
    text_frame = frame.astype({"start": str})  # as `partition` reads CSV times with an offset
    fit = fewround.fit(text_frame, FORMULA)
    frame.assign(start=frame["start"].dt.tz_convert("UTC")).to_parquet(tmp_path / "in.parquet")
    check_file_predictions(fit, tmp_path / "in.parquet", None)
    frame.to_parquet(tmp_path / "in.parquet")
    check_file_predictions(fit, tmp_path / "in.parquet", fit.predict(text_frame))


def test_partitioned_spark_file_keeps_its_instants(tmp_path):
    frame = create_policies()
    write_spark_file(tmp_path / "claims.parquet", frame)
    run_command("partition", tmp_path / "claims.parquet", tmp_path / "data", "--workers", "1")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert compute_drift(fit_with_declared_zone(cluster), frame) < 0.02


def convert_to_earlier_fit(fit):
    """Return `fit` as release 0.4.0 saved it for a declared zone."""
    document = convert_to_release(fit.document, "0.4.0")
    column_type = dict(document["design"]["roles"]["column_types"])["start"]
    column_type.pop("source_zone", None)
    column_type["is_declared"] = True
    return fewround.Fit(document)


def convert_to_untyped_fit(fit):
    document = json.loads(json.dumps(convert_to_earlier_fit(fit).document))
    document["design"]["roles"]["column_types"] = []  # as release 0.3.0 saved it
    return fewround.Fit(document)


def write_pandas_file(path, frame, uses_int96=True):
    path.parent.mkdir(parents=True, exist_ok=True)
    frame.to_parquet(path, use_deprecated_int96_timestamps=uses_int96, index=False)


@pytest.mark.parametrize("write_file", [write_spark_file, write_pandas_file])
def test_legacy_fit_with_a_declared_zone_keeps_its_prices(tmp_path, write_file):
    frame = create_policies()
    fit = fewround.fit(frame, FORMULA)
    write_file(tmp_path / "in.parquet", frame)
    expected = fit.predict({"start": frame["start"].dt.tz_convert(None)}, column_types=COLUMN_TYPES)
    check_file_predictions(convert_to_earlier_fit(fit), tmp_path / "in.parquet", expected)


@pytest.mark.parametrize("name", ["part-0.parquet", "part-1.parquet"])
def test_pandas_copy_of_spark_file_needs_a_zone(tmp_path, name):
    frame, path = create_policies(), tmp_path / "data/worker/claims/part-0.parquet"
    write_spark_file(path, frame)
    copy = pd.read_parquet(path).assign(id=frame["id"] + len(frame))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = fit_with_declared_zone(cluster)
        with pytest.raises(fewround.RefusalError, match="no time zone"):
            fit.predict(copy)
        copy.to_parquet(path.with_name(name))
        options = REPLACEMENT if name == path.name else {}
        with pytest.raises(CommitRefusedError, match=f"{name}.*source=ZONE"):
            cluster.client.commit_dataset("claims", **options)
        copy["start"] = copy["start"].dt.tz_localize("UTC")
        np.testing.assert_allclose(fit.predict(copy), fit.predict(frame))
        copy.to_parquet(path.with_name(name))
        cluster.client.commit_dataset("claims", **options)
        assert compute_drift(cluster.client.refit(fit), frame) < 0.02


def test_local_times_of_spark_and_pandas_need_a_plain_timestamp(tmp_path):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    frame["start"] = frame["start"].dt.tz_localize(None)
    write_spark_file(directory / "0.parquet", frame[:2000])
    write_pandas_file(directory / "1.parquet", frame[2000:], uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        with pytest.raises(CommitRefusedError, match="start=TYPE"):
            fit_with_declared_zone(cluster)
        cluster.client.commit_dataset("claims", column_types={"start": "timestamp"})
        assert compute_drift(cluster.client.fit("claims", FORMULA), frame) < 0.02


@pytest.mark.parametrize("starts_with_int96", [False, True])
@pytest.mark.parametrize("write_file", [write_spark_file, write_pandas_file])
def test_legacy_fit_scores_int96_but_is_not_refitted(tmp_path, starts_with_int96, write_file):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    write_file(directory / "0.parquet", frame[:2000], starts_with_int96)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = fit_with_declared_zone(cluster)
        legacy = convert_to_earlier_fit(fit)
        write_file(directory / "1.parquet", frame[2000:])
        cluster.client.commit_dataset("claims")
        if starts_with_int96:
            shifted = frame.assign(start=frame["start"].dt.tz_convert(None))
            expected = fewround.evaluate(legacy, shifted[:2000])["deviance"]
            assert cluster.client.evaluate(legacy)["deviance"] == pytest.approx(expected)
        problem = "'start' in UTC" if starts_with_int96 else "as UTC in others"
        with pytest.raises(fewround.RefusalError, match=problem):
            cluster.client.refit(legacy)
        assert compute_drift(cluster.client.fit("claims", FORMULA), frame) < 0.02


def test_fit_of_local_times_is_not_refitted_with_utc_files(tmp_path):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    local, utc = frame["start"].dt.tz_localize(None), frame["start"].dt.tz_convert("UTC")
    write_pandas_file(directory / "0.parquet", frame.assign(start=local)[:2000], uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
        frame.assign(start=utc)[2000:].to_parquet(directory / "1.parquet")
        assert compute_drift(fit_with_declared_zone(cluster), frame) < 0.02
        with pytest.raises(fewround.RefusalError, match="as UTC in others"):
            cluster.client.refit(fit)


@pytest.mark.parametrize("holdout", [None, "hash(start) % 2 == 0"])
def test_untyped_fit_of_dates_is_not_refitted_with_utc_files(tmp_path, holdout):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    write_pandas_file(directory / "0.parquet", frame.assign(start=frame["start"].dt.date)[:2000])
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = convert_to_untyped_fit(cluster.client.fit("claims", FORMULA, holdout=holdout))
        instants = frame.assign(start=frame["start"].dt.tz_convert("UTC"))
        instants[2000:].to_parquet(directory / "1.parquet")
        fit_with_declared_zone(cluster)
        with pytest.raises(fewround.RefusalError, match="as UTC in others"):
            cluster.client.refit(fit)


def test_legacy_refit_is_refused_if_spark_replaces_every_file(tmp_path):
    frame, path = create_policies(), tmp_path / "data/worker/claims/0.parquet"
    write_spark_file(path, frame, uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = convert_to_earlier_fit(fit_with_declared_zone(cluster))
        assert compute_drift(cluster.client.refit(fit), frame) < 0.02
        write_spark_file(path, frame)
        cluster.client.commit_dataset("claims", **REPLACEMENT)
        with pytest.raises(fewround.RefusalError, match="'start' in UTC"):
            cluster.client.refit(fit)


def test_legacy_refit_of_local_times_in_spark_files_needs_a_plain_timestamp(tmp_path):
    frame = create_policies()
    write_spark_file(tmp_path / "data/worker/claims/0.parquet", remove_zone(frame))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = convert_to_earlier_fit(fit_with_declared_zone(cluster))
        with pytest.raises(fewround.RefusalError, match="--column-type start=timestamp"):
            cluster.client.refit(fit)
        cluster.client.commit_dataset("claims", column_types={"start": "timestamp"})
        assert compute_drift(cluster.client.refit(fit), frame) < 0.02


def remove_zone(frame):
    return frame.assign(start=frame.start.dt.tz_localize(None))


def test_fit_without_a_zone_is_not_refitted_after_a_spark_rewrite(tmp_path):
    frame, path = create_policies(), tmp_path / "data/worker/claims/0.parquet"
    write_pandas_file(path, remove_zone(frame), uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
        assert compute_drift(cluster.client.refit(fit), frame) < 0.02
        write_spark_file(path, frame)
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES, **REPLACEMENT)
        with pytest.raises(fewround.RefusalError, match="'start' in UTC"):
            cluster.client.refit(fit)
        with pytest.raises(fewround.RefusalError, match="'start' in UTC"):
            cluster.client.fit("claims", FORMULA, design_from=fit)
        assert cluster.client.fit("claims", "claims ~ id", design_from=fit).nobs == len(frame)
        assert compute_drift(cluster.client.fit("claims", FORMULA), frame) < 0.02


def test_refit_in_utc_does_not_mix_clocks(tmp_path):
    frame = create_policies()
    utc_frame = frame.assign(start=frame.start.dt.tz_convert("UTC"))
    write_pandas_file(tmp_path / "data/worker/claims/0.parquet", utc_frame[:2000], uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
        write_pandas_file(
            tmp_path / "data/worker/claims/1.parquet", remove_zone(frame[2000:]), uses_int96=False
        )
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
        assert compute_drift(cluster.client.refit(fit), utc_frame) < 0.02


@pytest.mark.parametrize("is_delta", [False, True])
def test_refit_follows_redeclared_zone(tmp_path, is_delta):
    frame, path = create_policies(), tmp_path / "data/worker/claims/part-0.parquet"
    frame["start"] -= pd.to_timedelta(frame.id % 2, "min")  # either shift changes some years
    write_spark_dataset(path, frame, is_delta)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.refit(fit_with_declared_zone(cluster))
        shutil.rmtree(path.with_name("_delta_log"), ignore_errors=True)
        write_pandas_file(path, remove_zone(frame), uses_int96=False)
        tables = {"remove_tables": [TABLE_ID]} if is_delta else {}
        cluster.client.commit_dataset("claims", column_types=LOCAL_TYPES, **REPLACEMENT, **tables)
        refit = cluster.client.refit(fit, max_rate_change=0.001)
    assert compute_drift(refit, frame) < 0.02
    assert not refit.result.changes.exceeds_max_rate_change
    np.testing.assert_allclose(refit.predict(remove_zone(frame)), refit.predict(frame))


@pytest.mark.parametrize("name", ["0.parquet", "1.parquet"])
def test_spark_extract_in_inferred_zone_needs_a_zone(tmp_path, name):
    frame, path = create_policies(), tmp_path / "data/worker/claims" / name
    write_pandas_file(path.with_name("0.parquet"), frame[:2000], uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        first = cluster.client.fit("claims", FORMULA)
        write_spark_file(path, frame[2000:])
        options = {"remove": name, "expect_rows": 2000} if name == "0.parquet" else {}
        cluster.client.commit_dataset("claims", **options)
        fits = [cluster.client.refit(first)]
        if name == "1.parquet":  # otherwise no file names a zone
            fits.append(cluster.client.fit("claims", FORMULA))
    copy = pd.read_parquet(path)
    for fit in fits:
        with pytest.raises(fewround.RefusalError, match="no time zone"):
            fit.predict(copy)
        instants = {"start": copy.start.dt.tz_localize("UTC")}
        np.testing.assert_allclose(fit.predict(instants), fit.predict(frame[2000:]))


@pytest.mark.parametrize("is_delta", [False, True])
def test_text_copy_of_spark_file_needs_an_offset(tmp_path, is_delta):
    frame, path = create_policies(), tmp_path / "data/worker/claims/part-0.parquet"
    write_spark_dataset(path, frame, is_delta)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = fit_with_declared_zone(cluster)
    copy = pd.read_parquet(path)
    with pytest.raises(fewround.RefusalError, match="no time zone"):
        fit.predict(copy.astype(str))
    copy.to_csv(tmp_path / "in.csv", index=False)
    check_file_predictions(fit, tmp_path / "in.csv", None)
    for starts in (copy.start.dt.tz_localize("UTC"), frame.start.dt.date):
        np.testing.assert_allclose(fit.predict({"start": starts.astype(str)}), fit.predict(frame))
        copy.assign(start=starts).to_csv(tmp_path / "in.csv", index=False)
        check_file_predictions(fit, tmp_path / "in.csv", fit.predict(frame))


@pytest.mark.parametrize("is_text", [False, True])
def test_committed_copy_of_a_spark_file_needs_a_source_zone(tmp_path, is_text):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    copy = frame.assign(start=frame.start.dt.tz_convert(None).astype(str if is_text else "M8[us]"))
    write_spark_file(directory / "spark.parquet", frame[:2000])
    write_pandas_file(directory / "copy.parquet", copy[2000:], uses_int96=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        with pytest.raises(CommitRefusedError, match=rf"copy\.parquet.*{ZONE},source=ZONE"):
            fit_with_declared_zone(cluster)
        cluster.client.commit_dataset(
            "claims", column_types={"start": f"timestamp:{ZONE},source=UTC"}
        )
        fit = cluster.client.refit(cluster.client.fit("claims", FORMULA))
    assert compute_drift(fit, frame) < 0.02


def test_copy_of_int96_that_the_fit_never_saw_needs_its_zone(tmp_path):
    frame = create_policies()
    write_spark_file(tmp_path / "data/worker/claims/0.parquet", frame, uses_int96=False)
    write_spark_file(tmp_path / "extract.parquet", frame)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = fit_with_declared_zone(cluster)
    pd.read_parquet(tmp_path / "extract.parquet").to_parquet(tmp_path / "copy.parquet")
    check_file_predictions(fit, tmp_path / "copy.parquet", None)
    (tmp_path / "midnight.csv").write_text("id,start\n1,2024-01-01 00:00:00\n")
    check_file_predictions(fit, tmp_path / "midnight.csv", None)
    options = ("--column-type", "start=timestamp:UTC")
    check_file_predictions(fit, tmp_path / "copy.parquet", fit.predict(frame), *options)


@pytest.mark.parametrize("where", ["id >= 5", "start >= '1900-01-01'"])
def test_early_spark_time_needs_a_source_zone_unless_where_excludes_it(tmp_path, where):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    frame["start"] = frame.start.dt.tz_convert("UTC")
    frame.loc[:4, "start"] = pd.Timestamp("1753-01-01", tz="UTC")
    directory.mkdir(parents=True)
    table = pa.table(frame).replace_schema_metadata({"org.apache.spark.version": "2.4.8"})
    pq.write_table(table, directory / "0.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
        assert cluster.client.fit("claims", FORMULA, where=where).nobs == len(frame) - 5
        with pytest.raises(fewround.RefusalError, match="source=ZONE"):
            cluster.client.fit("claims", "claims ~ 1", where="start < '2030-01-01'")
        cluster.client.commit_dataset("claims", column_types=LOCAL_TYPES)
        assert cluster.client.fit("claims", "claims ~ 1", where="start < '2030-01-01'").nobs == len(
            frame
        )


@pytest.mark.parametrize("zone", [ZONE, "UTC", "Europe/Paris"])
def test_deviance_test_needs_one_zone(tmp_path, zone):
    write_spark_file(tmp_path / "data/worker/claims/0.parquet", create_policies())
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        smaller = fit_with_declared_zone(cluster)
        cluster.client.commit_dataset("claims", column_types={"start": f"timestamp:{zone}"})
        larger = cluster.client.fit("claims", f"{FORMULA} + id")
    assert (smaller.compare(larger)["deviance_test"] is None) == (zone != ZONE)


@pytest.mark.parametrize("uses_arrow_type", [False, True])
def test_pandas_partitions_keep_their_zone(tmp_path, uses_arrow_type):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    dtype = pd.ArrowDtype(pa.timestamp("us", ZONE)) if uses_arrow_type else frame.start.dtype
    frame.astype({"start": dtype}).to_parquet(directory, partition_cols=["start"])
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
    assert compute_drift(fit, frame) < 0.02
    extract = pq.read_table(directory).sort_by("id")
    np.testing.assert_allclose(fit.predict(extract), fit.predict(frame))


@pytest.mark.parametrize("is_untyped", [False, True])
def test_partitions_that_were_committed_without_a_zone_stay_in_utc(tmp_path, is_untyped):
    frame, directory = create_policies(), tmp_path / "data/worker/claims"
    utc_frame = frame.assign(start=frame.start.dt.tz_convert("UTC"))
    utc_frame[:2000].to_parquet(directory, partition_cols=["start"])
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
        fit = convert_to_untyped_fit(fit) if is_untyped else fit
        frame[2000:].to_parquet(directory, partition_cols=["start"])
        cluster.client.commit_dataset("claims")
        assert compute_drift(cluster.client.refit(fit), utc_frame) < 0.02
        assert compute_drift(fit_with_declared_zone(cluster), frame) < 0.02
        with pytest.raises(fewround.RefusalError, match="would read column 'start'"):
            cluster.client.refit(fit)


@pytest.mark.parametrize("is_legacy", [False, True])
def test_piece_of_an_earlier_release_is_not_read_in_a_local_zone(tmp_path, monkeypatch, is_legacy):
    """Release 0.4.0 wrote such a piece also for INT96 instants."""
    frame, path = create_policies(), tmp_path / "original.parquet"
    write_pandas_file(path, remove_zone(frame), uses_int96=False)
    if is_legacy:
        monkeypatch.setattr("fewround.blocks.split.PIECE_VERSION", 0)
    split_block(path, 2, tmp_path / "data/worker/claims")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert compute_drift(cluster.client.fit("claims", FORMULA), frame) < 0.02
        if is_legacy:
            with pytest.raises(fewround.RefusalError, match="block split"):
                fit_with_declared_zone(cluster)
            assert cluster.client.fit("claims", "claims ~ id").nobs == len(frame)
            monkeypatch.undo()
            split_block(path, 2, tmp_path / "data/worker/claims")
        assert compute_drift(fit_with_declared_zone(cluster), frame) < 0.02


@pytest.mark.parametrize("uses_int96", [False, True])
def test_legacy_severity_conflicts_with_a_new_fit_only_beside_int96(tmp_path, uses_int96):
    frame = create_policies()
    frame["amount"] = np.random.default_rng(0).gamma(2.0 * frame.claims, 500.0)
    write_pandas_file(tmp_path / "data/worker/claims/0.parquet", frame, uses_int96)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit, options = fit_with_declared_zone(cluster), {"weights": "claims", "family": "gamma"}
        severity = cluster.client.fit("claims", "I(amount / claims) ~ year(start)", **options)
        if uses_int96:
            with pytest.raises(fewround.RefusalError, match="different time zones"):
                cluster.client.evaluate(fit, severity=convert_to_earlier_fit(severity))
        else:
            evaluation = cluster.client.evaluate(fit, severity=convert_to_earlier_fit(severity))
            assert evaluation["expected"] == pytest.approx(
                fit.predict(frame) @ severity.predict(frame)
            )


def test_time_before_1900_in_a_piece_of_an_earlier_release_is_refused(tmp_path, monkeypatch):
    """That release dropped the footer's record of Spark's legacy calendar."""
    frame, path = remove_zone(create_policies()), tmp_path / "original.parquet"
    frame.loc[0, "start"] = pd.Timestamp("1753-01-01")
    write_pandas_file(path, frame, uses_int96=False)
    monkeypatch.setattr("fewround.blocks.split.PIECE_VERSION", 0)
    split_block(path, 2, tmp_path / "data/worker/claims")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert cluster.client.fit("claims", FORMULA, where="id > 0").nobs == len(frame) - 1
        with pytest.raises(fewround.RefusalError, match="block split"):
            cluster.client.fit("claims", "claims ~ year(start)")
