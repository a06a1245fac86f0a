"""Delta tables on a real cluster. Each table has a primary worker, and a copy on another."""

import json
import shutil
import subprocess
from datetime import datetime

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround import CommitRefusedError, RefusalError
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table, write_table
from tests.support.cluster import run_cluster
from tests.support.etcd import find_program

WORKERS = ("w0", "w1", "w2", "w3")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("delta")
    for worker in WORKERS:
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def create_policies(seed, row_count=1000):
    policy_ids = pa.array(seed * 10**6 + np.arange(row_count))
    return create_table(row_count, seed).append_column("policy_id", policy_ids)


def add_claims(rows):
    return rows.set_column(0, "claims", pc.add(rows["claims"], 1))


class ReplicatedTable:
    """`rows` has the table's expected rows, which are computed without reading it."""

    def __init__(self, cluster, dataset, rows, workers=WORKERS[:2]):
        self.directory, self.replica = (cluster.data_root / name / dataset for name in workers)
        self.rows = rows[:0]
        self.append_rows(rows)
        self.update_replica()

    def append_rows(self, rows):
        options = {"partition_by": ["region"], "schema_mode": "merge"}
        write_deltalake(self.directory, rows, mode="append", **options)
        self.rows = pa.concat_tables([self.rows, rows], promote_options="default")

    def merge_rows(self, rows):
        merger = DeltaTable(self.directory).merge(rows, "s.policy_id = t.policy_id", "s", "t")
        merger.when_matched_update_all().when_not_matched_insert_all().execute()
        kept = self.rows.filter(~pc.field("policy_id").isin(rows["policy_id"]))
        self.rows = pa.concat_tables([kept, rows])

    def delete_rows(self, name, value):
        DeltaTable(self.directory).delete(f"{name} = {value!r}")
        self.rows = self.rows.filter(pc.field(name) != value)

    def get_version(self):
        """Return the table's id and its latest version."""
        table = DeltaTable(self.directory)
        return table.metadata().id, table.version()

    def vacuum_files(self):
        assert DeltaTable(self.directory).vacuum(0, False, enforce_retention_duration=False)

    def update_replica(self, pattern="*"):
        for path in self.directory.rglob(pattern):
            target = self.replica / path.relative_to(self.directory)
            if path.is_file() and not target.exists():
                target.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(path, target)
        for path in self.replica.rglob("*.parquet"):
            if not (self.directory / path.relative_to(self.replica)).exists():
                path.unlink()


def create_dataset(cluster, dataset):
    table = ReplicatedTable(cluster, dataset, create_policies(0, 4000))
    cluster.client.create_dataset(dataset, worker_count=2, replica_count=2)
    commit_table(cluster, dataset, table)
    return table


def fit_dataset(cluster, dataset, **options):
    return cluster.client.fit(dataset, FORMULA, exposure="exposure", **options)


def commit_table(cluster, dataset, table, **options):
    table.update_replica()
    cluster.client.commit_dataset(dataset, expect_rows=len(table.rows), **options)
    assert_matches_pooled_fit(fit_dataset(cluster, dataset).document, table.rows)


def list_refusal_codes(cluster, dataset, *words):
    outcome = cluster.run_json("dataset", "commit", dataset, *words, exit_code=3)
    return {obstacle["code"] for obstacle in outcome["obstacles"]}


@pytest.mark.parametrize("key", [["policy_id"], []])
def test_thirty_nights_equal_dense_fits(cluster, tmp_path, key):
    dataset, client = f"nights-{len(key)}", cluster.client
    tables = [
        ReplicatedTable(cluster, dataset, create_policies(100 + index, 6000), workers)
        for index, workers in enumerate([WORKERS[:2], WORKERS[2:]])
    ]
    client.create_dataset(dataset, worker_count=4, replica_count=2, key=key)
    client.commit_dataset(dataset, expect_rows=12_000)
    fit, approved_path = fit_dataset(cluster, dataset), tmp_path / "approved.json"
    for night in range(1, 31):
        for index, table in enumerate(tables):
            delivery = create_policies(2 * night + index, 200)
            if night >= 4 and night % 2 == index:
                table.merge_rows(pa.concat_tables([add_claims(table.rows[night::97]), delivery]))
            else:
                table.append_rows(delivery)
            if night % 7 == 0:
                table.delete_rows("age", 18 + night)
            if night == 15:
                assert DeltaTable(table.directory).optimize.compact()["numFilesRemoved"]
                DeltaTable(table.directory).create_checkpoint()
            if night == 24:
                table.vacuum_files()
            table.update_replica()
        rows = pa.concat_tables(table.rows for table in tables)
        versions = dict(table.get_version() for table in tables)
        fit = client.refit(fit, commit=True, table_versions=versions)
        assert_matches_pooled_fit(fit.document, rows)
        assert_matches_pooled_fit(fit_dataset(cluster, dataset).document, rows)
        if night == 3:
            fit.save(approved_path)
            approved_paths = {block.path for block in fit.result.manifest.blocks}
        if night == 18:  # the removed files are identified again without any saved state
            for worker in WORKERS:
                cluster.kill(worker)
                shutil.rmtree(cluster.get_node(worker).state_directory / "hashes")
            cluster.recover()
        if night in (3, 5, 15, 18, 23):
            cluster.run_command("verify", approved_path, "--recompute")
    assert approved_paths.isdisjoint(block.path for block in fit.result.manifest.blocks)
    process = cluster.run_command("verify", approved_path, "--recompute", exit_code=3)
    assert "no worker has them any more" in process.stdout + process.stderr


def test_uncommitted_version_refuses_fits_of_the_latest_snapshot(cluster):
    table = create_dataset(cluster, "forgotten")
    rows, snapshot = table.rows, cluster.client.get_dataset("forgotten")["snapshot"]
    table.delete_rows("region", "west")  # it adds no file
    table.update_replica()
    with pytest.raises(RefusalError, match="the removal of region=west"):
        fit_dataset(cluster, "forgotten")
    assert_matches_pooled_fit(fit_dataset(cluster, "forgotten", snapshot=snapshot).document, rows)
    commit_table(cluster, "forgotten", table)


def test_merge_commits_before_its_replica_has_it(cluster):
    table = create_dataset(cluster, "lagging")
    for pattern in ("no file", "*.parquet", "*.json"):
        table.merge_rows(add_claims(table.rows[::50]))
        table.update_replica(pattern)
        outcome = cluster.client.commit_dataset("lagging")
        assert bool(outcome["under_replicated_count"]) == (pattern != "*.parquet")
        assert_matches_pooled_fit(fit_dataset(cluster, "lagging").document, table.rows)
        commit_table(cluster, "lagging", table)


def test_command_commits_each_stated_version_while_the_table_advances(cluster):
    table, nights = create_dataset(cluster, "backlog"), []
    for night in range(1, 4):
        table.merge_rows(pa.concat_tables([add_claims(table.rows[::50]), create_policies(night)]))
        nights.append((f"night-{night}", table.get_version()[1], table.rows))
    table.update_replica()
    cluster.kill("w0")
    for name, version, rows in nights:
        options = "--name", name, "--table-version", version
        output = cluster.run_command("dataset", "commit", "backlog", *options).stdout
        assert f"version {version}" in output
        assert_matches_pooled_fit(fit_dataset(cluster, "backlog", snapshot=name).document, rows)
    cluster.recover()


def test_half_of_a_restatement_across_shards_is_refused(cluster):
    tables = [
        ReplicatedTable(cluster, "shards", create_policies(index, 3000), workers)
        for index, workers in enumerate([WORKERS[:2], WORKERS[2:]])
    ]
    cluster.client.create_dataset("shards", worker_count=4, replica_count=2)
    cluster.run_command("dataset", "commit", "shards", "--table", "north=w0", "--table", "south=w2")
    versions = ["--table-version", "north=1", "--table-version", "south=1"]
    tables[0].merge_rows(add_claims(tables[0].rows))
    assert list_refusal_codes(cluster, "shards", "--expect-rows", 6000) == {"ambiguous_changes"}
    assert list_refusal_codes(cluster, "shards", *versions) == {"missing_blocks"}
    tables[1].merge_rows(add_claims(tables[1].rows))
    cluster.run_command("dataset", "commit", "shards", *versions)
    rows = pa.concat_tables(table.rows for table in tables)
    assert_matches_pooled_fit(fit_dataset(cluster, "shards").document, rows)
    model = cluster.data_root.parent / "shards.toml"
    model.write_text(f'formula = "{FORMULA}"\nfamily = "poisson"\nexposure = "exposure"\n')
    cluster.run_command("model", "create", "frequency", "--dataset", "shards", "--model", model)
    run = "run", "shards", "--output-dir", model.with_name("fits")
    process = cluster.run_command(*run, "--name", "unstated", exit_code=3)
    assert "a run needs the version of each" in process.stdout + process.stderr
    cluster.run_command(*run, "--name", "stated", *versions)
    published = json.loads((model.with_name("fits") / "frequency/stated.json").read_text())
    assert_matches_pooled_fit(published, rows)
    cluster.run_command("dataset", "commit", "shards", "--remove-table", "south")
    assert_matches_pooled_fit(fit_dataset(cluster, "shards").document, tables[0].rows)


def test_replica_that_returns_with_an_earlier_version_adds_no_rows(cluster):
    table = create_dataset(cluster, "returning")
    cluster.kill("w1")
    table.merge_rows(add_claims(table.rows[::50]))
    cluster.client.commit_dataset("returning", table_versions=1)
    cluster.recover()
    for pattern in ("no file", "*.parquet", "*"):
        table.update_replica(pattern)
        assert_matches_pooled_fit(fit_dataset(cluster, "returning").document, table.rows)
    assert cluster.client.commit_dataset("returning")["status"] == "unchanged"


@pytest.mark.parametrize("has_listed_files", [False, True])
def test_emptied_worker_is_restored_from_its_replica(cluster, has_listed_files):
    dataset = f"emptied-{has_listed_files:d}"
    table, client = create_dataset(cluster, dataset), cluster.client
    rows, snapshot = table.rows, client.get_dataset(dataset)["snapshot"]
    table.append_rows(create_policies(1))  # no commit sees these files while they are live
    table.merge_rows(add_claims(table.rows[::50]))
    commit_table(cluster, dataset, table)
    cluster.kill("w1")
    shutil.rmtree(table.replica)
    shutil.rmtree(cluster.get_node("w1").state_directory / "hashes")
    cluster.recover()
    listed = client.find_missing_files(dataset, "w1")["files"]
    assert {(file["holder"], str(table.directory / file["path"])) for file in listed} == {
        ("w0", path) for path in DeltaTable(table.directory).file_uris()
    }
    if has_listed_files:  # as after the steps for plain files
        for file in listed:
            table.update_replica(file["path"])
        assert_matches_pooled_fit(fit_dataset(cluster, dataset).document, table.rows)
    command = [find_program("rsync"), "-aL", f"{table.directory}/", table.replica]
    subprocess.run(command, check=True)
    description = client.get_dataset(dataset)
    lists = ("missing", "under_replicated", "uncommitted", "tombstoned", "unreadable")
    assert not any(description[name] for name in lists)
    assert client.commit_dataset(dataset)["status"] == "unchanged"
    cluster.kill("w0")
    assert_matches_pooled_fit(fit_dataset(cluster, dataset).document, table.rows)
    assert_matches_pooled_fit(fit_dataset(cluster, dataset, snapshot=snapshot).document, rows)
    cluster.recover()


def test_retried_append_is_refused(cluster):
    table = create_dataset(cluster, "retried")
    table.append_rows(table.rows[:2000])
    table.update_replica()
    with pytest.raises(CommitRefusedError, match="repeat rows"):
        cluster.client.commit_dataset("retried", expect_rows=len(table.rows))


@pytest.mark.parametrize("change", ["merge", "delete"])
def test_restore_needs_a_statement(cluster, change):
    dataset = f"restored-{change}"
    table = create_dataset(cluster, dataset)
    rows = table.rows
    if change == "merge":
        table.merge_rows(add_claims(rows[::50]))
    else:
        table.delete_rows("region", "west")
    commit_table(cluster, dataset, table)
    DeltaTable(table.directory).restore(0)
    table.rows = rows
    table.update_replica()
    with pytest.raises(RefusalError, match="not committed"):
        fit_dataset(cluster, dataset)
    assert list_refusal_codes(cluster, dataset, "--expect-rows", len(rows)) == {"table_conflict"}
    cluster.run_command("dataset", "commit", dataset, "--table", "w0")
    assert_matches_pooled_fit(fit_dataset(cluster, dataset).document, rows)


def shift_writer_clock(directory, offset_seconds):
    """Change the times in the latest log entry."""
    path = max(directory.glob("_delta_log/*.json"))
    actions = list(map(json.loads, path.read_text().splitlines()))
    for action in (action["add"] for action in actions if "add" in action):
        action["modificationTime"] += 1000 * offset_seconds
    path.write_text("\n".join(map(json.dumps, actions)))


@pytest.mark.parametrize("offset_seconds", [0, 3600])
def test_old_disk_does_not_replace_a_missing_delivery(cluster, tmp_path, offset_seconds):
    dataset, rows = f"old-disk-{offset_seconds}", create_policies(0, 4000)
    table = ReplicatedTable(cluster, dataset, rows)
    cluster.client.create_dataset(dataset, worker_count=2, replica_count=2)
    directories = (table.directory, table.replica)
    for directory in directories:
        shift_writer_clock(directory, offset_seconds)
    commit_table(cluster, dataset, table)
    backup = shutil.copytree(table.directory, tmp_path / "backup")
    table.delete_rows("region", "west")
    commit_table(cluster, dataset, table)
    for directory in directories:
        shutil.rmtree(directory)
        shutil.copytree(backup, directory)
    assert "unfinished_delivery" in list_refusal_codes(cluster, dataset, "--expect-rows", len(rows))


@pytest.mark.parametrize("offset_seconds", [0, -3600])
def test_new_files_with_the_bytes_of_earlier_ones_need_only_a_row_count(cluster, offset_seconds):
    dataset = f"rewritten{offset_seconds}"
    table = create_dataset(cluster, dataset)
    rows = table.rows
    table.delete_rows("region", "west")
    commit_table(cluster, dataset, table)
    table.vacuum_files()
    cluster.restart("coordinator-1")
    cluster.recover()
    table.append_rows(rows.filter(pc.field("region") == "west"))
    shift_writer_clock(table.directory, offset_seconds)
    table.update_replica()
    outcome = cluster.client.commit_dataset(dataset, expect_rows=len(rows))
    assert [change["kind"] for change in outcome["changes"]] == ["reinstated"]
    for table.rows in (add_claims(rows), rows, rows, add_claims(rows)):
        write_deltalake(table.directory, table.rows, mode="overwrite")
        shift_writer_clock(table.directory, offset_seconds)
        commit_table(cluster, dataset, table)
    latest_version = DeltaTable(table.directory).version()
    for version in (latest_version - 1, latest_version - 2):  # equal bytes, at other paths
        DeltaTable(table.directory).restore(version)
        table.update_replica()
        assert "table_conflict" in list_refusal_codes(cluster, dataset, "--expect-rows", len(rows))


def test_partition_types_and_new_columns(cluster):
    rows = create_policies(0, 4000)
    rows = rows.set_column(1, "region", pc.cast(pc.subtract(rows["band"], 7), pa.string()))
    table = ReplicatedTable(cluster, "evolved", rows)
    cluster.client.create_dataset("evolved", worker_count=2, replica_count=2)
    delivery = create_policies(1).set_column(1, "region", pa.repeat("2", 1000))
    table.append_rows(delivery.append_column("power", pa.array(np.arange(1000.0))))
    table.update_replica()
    listing = cluster.run_json("block", "list", table.directory)
    cluster.client.commit_dataset("evolved", files=listing["files"])
    assert cluster.client.get_dataset("evolved")["column_types"]["region"] == "text"
    fit = cluster.client.fit("evolved", "claims ~ region", exposure="exposure")
    assert_matches_pooled_fit(fit.document, table.rows, "claims ~ region")
    for formula, where in [
        ("claims ~ power", None),
        ("claims ~ fillna(power, 0)", None),
        ("claims ~ C(power > 5, missing='unknown')", None),
        ("claims ~ age", "notnull(power)"),
    ]:
        with pytest.raises(RefusalError, match="'power' is missing from some files"):
            cluster.client.fit("evolved", formula, where=where)
    where = "policy_id >= 1000000"
    fit = cluster.client.fit("evolved", "claims ~ power", exposure="exposure", where=where)
    assert_matches_pooled_fit(fit.document, table.rows[len(rows) :], "claims ~ power")


def create_widening_actions(directory, types):
    """Return the log entry of `ALTER COLUMN ... TYPE`, which `deltalake` does not have."""
    table = DeltaTable(directory)
    schema = json.loads(table.schema().to_json())
    for field in (field for field in schema["fields"] if field["name"] in types):
        change = {"fromType": field["type"], "toType": types[field["name"]]}
        field.update(type=change["toType"], metadata={"delta.typeChanges": [change]})
    features = ["typeWidening", "timestampNtz"]
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": features, "writerFeatures": features}
    metadata = {"id": table.metadata().id, "format": {"provider": "parquet", "options": {}}}
    metadata |= {"schemaString": json.dumps(schema), "partitionColumns": [], "configuration": {}}
    return [{"protocol": protocol}, {"metaData": metadata}]


def test_widened_types(cluster):
    directory, client = cluster.data_root / "w0" / "widened", cluster.client
    old, new = create_policies(0, 3000), create_policies(1, 3000)
    old = old.set_column(3, "age", old["age"].cast(pa.int32()))
    old = old.append_column("start", pa.array(np.arange(3000) % 900, pa.int32()).cast(pa.date32()))
    new = new.set_column(3, "age", pc.add(new["age"], 0.5))
    new = new.append_column("start", pa.array(np.arange(3000) * 10**10, pa.timestamp("us")))
    write_deltalake(directory, old)
    client.create_dataset("widened", worker_count=1)
    client.commit_dataset("widened")
    actions = create_widening_actions(directory, {"age": "double", "start": "timestamp_ntz"})
    size = write_table(new, directory / "new.parquet").stat().st_size
    action = {"path": "new.parquet", "size": size, "partitionValues": {}, "modificationTime": 1}
    actions.append({"add": action | {"dataChange": True}})
    (directory / f"_delta_log/{1:020}.json").write_text("\n".join(map(json.dumps, actions)))
    assert list_refusal_codes(cluster, "widened", "--expect-rows", 6000) == {"column_type"}
    client.commit_dataset("widened", expect_rows=6000, column_types={"start": "timestamp"})
    rows = pa.concat_tables([old.cast(new.schema), new])
    fit = fit_dataset(cluster, "widened", where="start > '1970-03-01 12:00'")
    selected = rows.filter(pc.field("start") > datetime(1970, 3, 1, 12))
    assert_matches_pooled_fit(fit.document, selected)


def test_unsupported_table_is_named_in_each_refusal(cluster):
    table = create_dataset(cluster, "unsupported")
    snapshot = cluster.client.get_dataset("unsupported")["snapshot"]
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": ["futureFeature"], "writerFeatures": ["futureFeature"]}
    (table.directory / f"_delta_log/{1:020}.json").write_text(json.dumps({"protocol": protocol}))
    table.update_replica()
    with pytest.raises(CommitRefusedError, match="futureFeature"):
        cluster.client.commit_dataset("unsupported", expect_rows=len(table.rows))
    with pytest.raises(RefusalError, match="futureFeature"):
        fit_dataset(cluster, "unsupported")
    fit = fit_dataset(cluster, "unsupported", snapshot=snapshot)
    assert_matches_pooled_fit(fit.document, table.rows)


def commit_dropped_column(cluster, dataset, **options):
    """Return the rows of the batch whose file keeps `age`, and the snapshot before the drop."""
    directory = cluster.data_root / WORKERS[0] / dataset
    first, second = (create_policies(x).append_column("batch", pa.repeat(x, 1000)) for x in (1, 2))
    write_deltalake(directory, first, partition_by=["batch"])
    cluster.client.create_dataset(dataset, worker_count=1, **options)
    snapshot = cluster.run_json("dataset", "commit", dataset)["snapshot"]
    options = {"mode": "overwrite", "schema_mode": "overwrite", "partition_by": ["batch"]}
    write_deltalake(directory, second.drop_columns("age"), predicate="batch = 2", **options)
    cluster.client.commit_dataset(dataset, expect_rows=2000)
    return first, snapshot


def test_dropped_column_stays_in_an_earlier_snapshot(cluster):
    rows, snapshot = commit_dropped_column(cluster, "dropped")
    assert_matches_pooled_fit(fit_dataset(cluster, "dropped", snapshot=snapshot).document, rows)


@pytest.mark.parametrize("key", [["policy_id"], []])
def test_dropped_column_hides_no_repeated_rows(cluster, key):
    dataset = f"dropped-repeat-{len(key)}"
    rows, _ = commit_dropped_column(cluster, dataset, key=key)
    write_deltalake(cluster.data_root / "w0" / dataset, rows.drop_columns("age"), mode="append")
    assert list_refusal_codes(cluster, dataset) == {"repeated_rows"}
    assert list_refusal_codes(cluster, dataset, "--table-version", 2) == {"repeated_rows"}
    assert cluster.client.commit_dataset(dataset, allow_repeats=["*"])["row_count"] == 3000


def test_column_that_another_table_has_dropped_distinguishes_rows(cluster):
    commit_dropped_column(cluster, "dropped-elsewhere")
    directory, rows = cluster.data_root / "w1/dropped-elsewhere", create_policies(3)
    write_deltalake(directory, rows)
    cluster.client.commit_dataset("dropped-elsewhere", tables={"second": "w1"})
    ages = pa.array(rows["age"].to_numpy() + 1)
    write_deltalake(directory, rows.drop_columns("age").append_column("age", ages), mode="append")
    assert cluster.client.commit_dataset("dropped-elsewhere")["row_count"] == 4000


@pytest.mark.parametrize("is_rebuild", [False, True])
def test_new_table_with_another_column_is_compared_on_common_columns(cluster, is_rebuild):
    dataset, rows = f"further-{is_rebuild:d}", create_policies(0)
    write_deltalake(cluster.data_root / "w0" / dataset, rows)
    cluster.client.create_dataset(dataset, worker_count=1, key=["policy_id"])
    cluster.client.commit_dataset(dataset)
    rows = (rows if is_rebuild else create_policies(1)).append_column("load", pa.repeat(2, 1000))
    write_deltalake(cluster.data_root / "w1" / dataset, rows)
    assert list_refusal_codes(cluster, dataset, "--expect-rows", 2000) == {"table_conflict"}
    if is_rebuild:
        assert list_refusal_codes(cluster, dataset, "--table", "new=w1") == {"repeated_rows"}
    else:
        assert cluster.client.commit_dataset(dataset, tables={"new": "w1"})["row_count"] == 2000
