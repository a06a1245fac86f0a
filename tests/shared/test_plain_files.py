"""Parquet files in S3 and on a shared file system follow the rules of a scan and of deliveries."""

import shutil

import pyarrow as pa
import pytest

from fewround import ClientError, DeliveryWriter, RefusalError
from tests.support.cluster import wait_until
from tests.support.object_store import create_error_response
from tests.support.shared_clusters import (
    FORMULA,
    check_fit,
    create_rows,
    encode_parquet,
    erase_workers,
    get_obstacle,
    list_copies,
)


def write_month(store, location, month, seed=0):
    rows = create_rows(month, seed=seed)
    store.write_object(
        f"{location}/month={month}/part-0.parquet", encode_parquet(rows.drop("month"))
    )
    return rows


def test_appends_are_committed_and_each_file_is_read_once(cluster, store, name, location):
    months = [write_month(store, location, month) for month in range(6)]
    store.write_object(f"{location}/_SUCCESS", b"")
    cluster.run_command("dataset", "create", name, "--location", location)
    cluster.run_command("dataset", "commit", name, "--name", "first")
    check_fit(cluster, name, pa.concat_tables(months), f"{FORMULA} + month")
    months.append(write_month(store, location, 6))
    with pytest.raises(RefusalError, match=r"not committed: month=6/part-0\.parquet"):
        check_fit(cluster, name, pa.concat_tables(months))
    outcome = cluster.client.commit_dataset(name)
    assert [change["path"] for change in outcome["changes"]] == ["month=6/part-0.parquet"]
    check_fit(cluster, name, pa.concat_tables(months))
    check_fit(cluster, name, pa.concat_tables(months[:6]), snapshot="first")
    assert f"in {location}, 3 members" in cluster.run_command("dataset", "show", name).stdout
    if location.startswith("s3:"):
        file_bytes = sum(store.list_sizes(location).values())
        assert store.proxy.count_bytes(".parquet") == file_bytes


def test_a_correction_needs_a_statement(cluster, store, name, location):
    first, _ = (write_month(store, location, month) for month in range(2))
    cluster.client.create_dataset(name, location=location)
    cluster.client.commit_dataset(name)
    corrected = write_month(store, location, 1, seed=1)
    assert get_obstacle(cluster, name)[0] == "ambiguous_changes"
    cluster.client.commit_dataset(name, remove="month=1/*", expect_rows=8000)
    check_fit(cluster, name, pa.concat_tables([first, corrected]))
    cluster.client.commit_dataset(name, remove="month=1/*", expect_rows=4000)
    check_fit(cluster, name, first)  # the removed file is still there, and is no forgotten commit


def test_a_file_that_is_uploaded_again_keeps_its_block(cluster, store, name, root):
    location = f"file://{root}/mount/{name}"
    rows = write_month(store, location, 0)
    cluster.client.create_dataset(name, location=location)
    snapshot = cluster.client.commit_dataset(name)["snapshot"]
    write_month(store, location, 0)
    assert cluster.client.commit_dataset(name)["snapshot"] == snapshot
    check_fit(cluster, name, rows)


def test_deliveries_keep_earlier_snapshots_through_retained_files(cluster, name, root):
    directory, nights = root / "mount" / name, [create_rows(0), create_rows(0, seed=1)]
    cluster.client.create_dataset(name, location=f"file://{directory}", require_deliveries=True)
    for night, previous, rows in zip(["one", "two"], [None, "one"], nights, strict=True):
        with DeliveryWriter(directory, name, night, previous=previous) as writer:
            writer.remove_files("*", missing_ok=True)
            writer.write_table(rows, "region_group=1")
        (directory / "stray.parquet").write_bytes(b"not Parquet")
        cluster.client.commit_dataset(name, delivery=writer.path)
        (directory / "stray.parquet").unlink()
    assert get_obstacle(cluster, name)[0] == "delivery_required"
    erase_workers(cluster)
    check_fit(cluster, name, nights[1])
    check_fit(cluster, name, nights[0], snapshot="one")
    cluster.run_command("dataset", "revert", name, "two")
    erase_workers(cluster)
    check_fit(cluster, name, nights[0])


def test_only_a_backlog_reads_retained_files_and_a_new_leader_judges_them(
    cluster, store, name, tmp_path
):
    location, faulty = f"s3://lake/{name}", create_rows(1, 1500)
    faulty = faulty.set_column(5, "claims", pa.array([0] * len(faulty)))
    merged = pa.concat_tables([faulty, create_rows(2, 30_000)])

    def write_delivery(number, rows, removed_glob=None):
        previous = str(number - 1) if number else None
        with DeliveryWriter(tmp_path, name, str(number), previous=previous) as writer:
            if removed_glob:
                writer.remove_files(removed_glob)
            writer.write_table(rows, f"night={number}")
        return writer.path

    def upload_files(directories):
        for path in (x for item in directories for x in (tmp_path / item).rglob("*.parquet")):
            store.write_object(f"{location}/{path.relative_to(tmp_path)}", path.read_bytes())

    cluster.client.create_dataset(name, location=location)
    cluster.client.create_model(name, name, FORMULA, exposure="exposure", max_rate_change=0.5)
    paths = [write_delivery(0, create_rows(0, 60_000))]
    paths += write_delivery(1, faulty), write_delivery(2, merged, "night=1/*")
    upload_files(["night=0", "_retained"])
    cluster.client.wait_for_run(cluster.client.submit_run(name, delivery=paths[0]))
    assert store.proxy.count_bytes("/_retained/") == 0
    upload_files(["night=2"])
    denial = create_error_response(403, "AccessDenied")
    store.proxy.fault = lambda _, path: denial if "/_retained/" in path.split("?")[0] else None
    options = [word for path in paths[1:] for word in ("--delivery", path)]
    refusal = cluster.run_command("dataset", "commit", name, *options, exit_code=3)
    assert "_retained/" in refusal.stdout
    store.proxy.reset()
    cluster.client.commit_dataset(name, delivery=paths[1:])
    cluster.restart(cluster.get_leader())
    erase_workers(cluster)
    [result] = cluster.client.wait_for_run(cluster.client.submit_run(name))["results"]
    assert list(result["hold"]["deliveries"]) == ["1"]


def test_an_erasure_releases_the_copies_of_an_earlier_snapshot(cluster, store, name):
    def count_copies():
        return sum(len(list_copies(cluster, worker, name)) for worker in cluster.worker_names)

    for month in range(2):
        store.write_object(f"s3://lake/{name}/{month}.parquet", encode_parquet(create_rows(month)))
    cluster.client.create_dataset(name, location=f"s3://lake/{name}")
    cluster.client.commit_dataset(name, delivery_name="one")
    cluster.client.commit_dataset(name, remove="0.parquet", expect_rows=4000)
    cluster.client.fit(name, "claims ~ age", snapshot="one")
    assert count_copies() == 2
    wait_until(lambda: not cluster.client.vacuum_dataset(name, erase="0.*")["caching_workers"])
    wait_until(lambda: count_copies() == 1)
    check_fit(cluster, name, create_rows(1), snapshot="latest")


def test_an_erasure_lists_a_worker_that_had_files_between_two_commits(cluster, store, name):
    for month in range(9):
        store.write_object(f"s3://lake/{name}/{month}.parquet", encode_parquet(create_rows(month)))
    cluster.kill(worker := cluster.worker_names[0])
    cluster.client.create_dataset(name, location=f"s3://lake/{name}")
    cluster.client.commit_dataset(name)
    cluster.recover()
    wait_until(lambda: list_copies(cluster, worker, name))
    cluster.kill(worker)
    cluster.client.commit_dataset(name, remove="[0-7].parquet", expect_rows=4000)
    assert cluster.client.vacuum_dataset(name, erase="[0-7].parquet")["former_workers"] == [worker]


def test_an_output_is_overwritten_once_its_lost_worker_is_retired(cluster, store, name):
    for month in range(3):
        store.write_object(f"s3://lake/{name}/{month}.parquet", encode_parquet(create_rows(month)))
    client = cluster.client
    client.create_dataset(name, location=f"s3://lake/{name}")
    client.commit_dataset(name)
    fit = client.fit(name, "claims ~ age")
    cluster.kill(worker := client.predict(fit, output_dataset="prices")["outputs"][0]["worker"])
    with pytest.raises(ClientError, match="outputs: prices"):
        client.retire_worker(name, worker)
    client.retire_worker(name, worker, allow_loss=True)
    cluster.recover()
    result = client.predict(fit, output_dataset="prices", overwrite=True)
    assert result["row_count"] == 12_000 and worker not in [x["worker"] for x in result["outputs"]]


@pytest.mark.parametrize("bucket", ["lake", "versioned"])
def test_an_overwritten_object_is_never_mixed_into_its_snapshot(cluster, store, name, bucket):
    uri, rows = f"s3://{bucket}/{name}/part-0.parquet", create_rows(0)
    other = rows.set_column(5, "claims", rows["claims"].take(list(range(3999, -1, -1))))
    contents = [encode_parquet(x, compression="none", use_dictionary=False) for x in (rows, other)]
    assert len(contents[0]) == len(contents[1])
    store.write_object(uri, contents[0])
    cluster.client.create_dataset(name, location=f"s3://{bucket}/{name}")
    cluster.client.commit_dataset(name)
    store.write_object(uri, contents[1])
    erase_workers(cluster)
    if bucket == "lake":
        with pytest.raises(RefusalError, match="was overwritten") as refusal:
            check_fit(cluster, name, rows, snapshot="latest")
        assert refusal.value.reason.code == "unreadable_block"
        store.write_object(uri, contents[0])
    check_fit(cluster, name, rows, snapshot="latest")


@pytest.mark.parametrize(
    ("path", "code", "text"),
    [
        ("_temporary/0/part-1.parquet", "unfinished_delivery", "_temporary"),
        ("notes.txt", "unreadable_files", "not an unencrypted Parquet file"),
        ("_committed_123", "unreadable_files", "Databricks"),
        ("old/_delta_log/00000000000000000000.json", "unsupported_table", "a Delta table"),
        (".hoodie/hoodie.properties", "unsupported_table", "a Hudi table"),
        ("metadata/00001-a.metadata.json", "unsupported_table", "an Iceberg table"),
    ],
)
def test_other_objects_are_refused_by_name(cluster, store, name, location, path, code, text):
    rows = write_month(store, location, 0)
    store.write_object(f"{location}/{path}", b"some other content")
    cluster.client.create_dataset(name, location=location)
    obstacle = get_obstacle(cluster, name)
    assert obstacle[0] == code and text in obstacle[1]
    store.delete_object(f"{location}/{path}")
    if location.startswith("file://") and "/" in path:
        shutil.rmtree(f"{location.removeprefix('file://')}/{path.partition('/')[0]}")
    assert cluster.client.commit_dataset(name)["row_count"] == len(rows)


def test_a_directory_inside_a_table_is_refused(cluster, store, name, location):
    write_month(store, location, 0)
    store.write_object(f"{location}/_delta_log/00000000000000000000.json", b"{}")
    cluster.client.create_dataset(name, location=f"{location}/month=0")
    code, message = get_obstacle(cluster, name)
    assert code == "unsupported_table" and f"part of a Delta table in {location}" in message


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"location": "s3://lake/a", "worker_count": 2},
        {"location": "s3://lake/a", "iceberg": "lake:motor.a"},
        {"location": "https://lake/a"},
        {"location": "s3://key:secret@lake/a"},
        {"location": "s3://lake/a?secret_key=secret"},
        {"location": "s3://lake/a/../../private"},
        {"iceberg": "motor.claims"},
    ],
)
def test_invalid_settings_are_errors_that_quote_no_secret(cluster, name, options):
    with pytest.raises(ClientError) as error:
        cluster.client.create_dataset(name, **options)
    assert error.value.code == "invalid_request" and "secret" not in str(error.value)


def test_a_deleted_datasets_name_can_have_local_files(cluster, store, name):
    write_month(store, f"s3://lake/{name}", 0)
    cluster.client.create_dataset(name, location=f"s3://lake/{name}")
    cluster.client.commit_dataset(name)
    with pytest.raises(ClientError, match="has its files in s3://lake"):
        cluster.client.create_dataset(name, 1)
    cluster.run_command("dataset", "delete", name)
    rows = write_month(store, f"file://{cluster.data_root}/worker-0/{name}", 1)
    cluster.client.create_dataset(name, 1)
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows)


def test_a_returning_workers_share_of_a_deleted_dataset_counts_in_no_other(cluster, store, name):
    for month in range(6):
        write_month(store, f"s3://lake/{name}", month)
    cluster.client.create_dataset(name, location=f"s3://lake/{name}")
    cluster.client.commit_dataset(name)
    wait_until((cluster.get_node("worker-2").state_directory / "shared" / name / "record").exists)
    cluster.kill("worker-2")
    cluster.run_command("dataset", "delete", name)
    rows = write_month(store, f"file://{cluster.data_root}/worker-0/{name}", 7)
    cluster.client.create_dataset(name, 1)
    cluster.recover()
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows)
