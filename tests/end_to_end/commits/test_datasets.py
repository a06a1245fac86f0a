"""The dataset commands, file variants and data errors. Each test has its own dataset."""

import decimal
import os
import shutil

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from fewround import RefusalError
from tests.end_to_end.portfolio import (
    FORMULA,
    assert_matches_pooled_fit,
    create_table,
    write_blocks,
    write_table,
)
from tests.support.cluster import run_cluster

TABLE = create_table()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("datasets")
    for name in ("w0", "w1", "w2"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def commit_table(cluster, name, table=TABLE, replicas=1):
    write_blocks(table, cluster.data_root, name, replicas=replicas)
    cluster.client.create_dataset(name, 3, replicas)
    return cluster.client.commit_dataset(name)


def fit_dataset(cluster, name, **options):
    return cluster.client.fit(name, FORMULA, exposure="exposure", **options).document


def replace_column(table, name, values):
    return table.set_column(table.column_names.index(name), name, values)


def test_delivery_is_refused_until_it_is_committed(cluster):
    write_blocks(TABLE, cluster.data_root, "delivery")
    assert (
        "No snapshot" in cluster.run_command("dataset", "create", "delivery", "--workers", 3).stdout
    )
    assert "delivery" in cluster.run_json("dataset", "list")["datasets"]
    first = cluster.run_json("dataset", "commit", "delivery")
    assert (first["status"], first["row_count"]) == ("committed", len(TABLE))

    extra = create_table(500, seed=1)
    write_table(extra, cluster.data_root / "w0/delivery/extra.parquet")
    with pytest.raises(RefusalError) as refusal:
        fit_dataset(cluster, "delivery")
    assert refusal.value.reason.code == "uncommitted_changes"
    assert_matches_pooled_fit(fit_dataset(cluster, "delivery", snapshot="latest"), TABLE)
    assert (
        "extra.parquet" in cluster.run_command("dataset", "commit", "delivery", "--dry-run").stdout
    )
    assert "Uncommitted" in cluster.run_command("dataset", "show", "delivery").stdout

    cluster.run_command("dataset", "commit", "delivery", "--expect-rows", 12_501, exit_code=3)
    text = cluster.run_command("dataset", "commit", "delivery", "--expect-rows", 12_500).stdout
    document = fit_dataset(cluster, "delivery")
    assert f"Committed snapshot {document['manifest']['snapshot']}" in text
    assert_matches_pooled_fit(document, pa.concat_tables([TABLE, extra]))
    assert_matches_pooled_fit(fit_dataset(cluster, "delivery", snapshot=first["snapshot"]), TABLE)


def test_removal_and_reinstatement_need_confirmation(cluster, tmp_path):
    block_id = commit_table(cluster, "removal")["changes"][0]["id"]
    path = cluster.data_root / "w0/removal/0.parquet"
    shutil.move(path, tmp_path / "saved")
    text = cluster.run_command("dataset", "show", "removal").stdout
    assert f"Missing:\n  0.parquet  {block_id}" in text
    assert "at the last commit by w0" in text
    assert "0.parquet" in cluster.run_command("dataset", "commit", "removal", exit_code=3).stdout
    words = ["dataset", "commit", "removal", "--expect-rows", len(TABLE) - 2000]
    cluster.run_command(*words, "--remove", "0.*")
    shutil.move(tmp_path / "saved", path)
    assert "delivered again" in cluster.run_command(*words[:3], exit_code=3).stdout
    cluster.run_command(*words)
    assert_matches_pooled_fit(fit_dataset(cluster, "removal"), TABLE[2000:])
    cluster.run_command("dataset", "commit", "removal", "--reinstate", "0.*")
    assert_matches_pooled_fit(fit_dataset(cluster, "removal"), TABLE)


def test_file_list_selects_paths_and_checks_hashes(cluster, tmp_path):
    changes = commit_table(cluster, "listed")["changes"]
    lines = [f"{change['id']}  {change['path']}\r\n" for change in changes[:3]]
    words = ["dataset", "commit", "listed", "--files", tmp_path / "list.txt"]
    (tmp_path / "list.txt").write_text("".join(lines).replace(changes[0]["id"], "0" * 32))
    assert cluster.run_json(*words, exit_code=3)["status"] == "refused"
    (tmp_path / "list.txt").write_text("".join(lines))
    assert "ambiguous_changes" in cluster.run_command(*words, exit_code=3).stdout
    cluster.run_command(*words, "--remove", "[3-5].parquet")
    assert_matches_pooled_fit(fit_dataset(cluster, "listed", snapshot="latest"), TABLE[:6000])
    (tmp_path / "list.txt").write_text(f"{changes[3]['id']}  {changes[3]['path']}")
    outcome = cluster.run_json(
        *words, "--incremental", "--reinstate", "3.parquet", "--expect-rows", 8000
    )
    assert (outcome["status"], outcome["block_count"]) == ("committed", 4)


def test_replicas_and_a_retired_worker_do_not_change_the_estimate(cluster):
    commit_table(cluster, "replicated", replicas=2)
    assert_matches_pooled_fit(fit_dataset(cluster, "replicated"), TABLE)
    cluster.kill("w2")
    try:
        assert_matches_pooled_fit(fit_dataset(cluster, "replicated"), TABLE)
        assert "Under-replicated" in cluster.run_command("dataset", "show", "replicated").stdout
        assert "w2" in cluster.run_command("dataset", "commit", "replicated", exit_code=3).stdout
        assert cluster.run_json("dataset", "retire", "replicated", "w2")["members"] == ["w0", "w1"]
        cluster.run_command("dataset", "commit", "replicated", "--expect-rows", len(TABLE))
    finally:
        cluster.recover()


def test_pieces_of_a_split_block_replace_it_without_a_commit(cluster, tmp_path):
    snapshot = commit_table(cluster, "split")["snapshot"]
    path = cluster.data_root / "w0/split/0.parquet"
    outcome = cluster.run_json("block", "split", path, "--pieces", 2, "--output-dir", tmp_path)
    for piece, worker in zip(outcome["pieces"], ("w1", "w2"), strict=True):
        shutil.move(piece["path"], cluster.data_root / worker / "split")
    path.unlink()
    document = fit_dataset(cluster, "split")
    assert_matches_pooled_fit(document, TABLE)
    assert document["manifest"]["snapshot"] == snapshot
    assert sorted(document["manifest"]["blocks"][0]["workers"]) == ["w1", "w2"]


def test_file_variants_give_the_pooled_fit(cluster):
    root = cluster.data_root
    narrow = TABLE[:2000].cast(
        pa.schema(
            zip(
                TABLE.column_names,
                ("int8", "large_string", "uint8", "int16", "float32"),
                strict=True,
            )
        )
    )
    write_table(narrow, root / "w0/variants/narrow", compression="zstd", row_group_size=333)
    reordered = TABLE[2000:4000].select(TABLE.column_names[::-1])
    reordered = reordered.append_column("unused", pa.array([[1]] * 2000))
    write_table(reordered, root / "w0/variants/a/b.pq", compression="gzip", use_dictionary=False)
    part = TABLE[4000:6000]
    levels = pa.array(["unused", "west", "south", "north", "east"])
    part = replace_column(
        part,
        "region",
        pa.DictionaryArray.from_arrays(
            pc.index_in(part["region"], levels).combine_chunks(), levels
        ),
    )
    decimals = [decimal.Decimal(value) for value in part["exposure"].to_pylist()]
    part = replace_column(part, "exposure", pa.array(decimals, pa.decimal128(9, 3)))
    write_table(part, root / "w1/variants/c.parquet", compression="none", data_page_version="2.0")
    write_table(TABLE[:0], root / "w1/variants/empty.parquet")
    for region in ("east", "north", "south", "west"):
        rows = TABLE[6000:].filter(pc.field("region") == region).drop_columns("region")
        write_table(rows, root / f"w2/variants/region={region}/part.parquet")
    (root / "w2/variants/_SUCCESS").touch()
    (root / "w2/variants/.part.crc").write_text("checksum")
    cluster.client.create_dataset("variants", 3)
    cluster.client.commit_dataset("variants")
    assert_matches_pooled_fit(fit_dataset(cluster, "variants"), TABLE)


@pytest.mark.parametrize(
    ("column", "value", "code"),
    [
        ("age", None, "null_value"),
        ("exposure", -1.0, "invalid_value"),
        ("region", "x", "separation"),
    ],
)
def test_bad_row_is_refused_with_its_cause(cluster, column, value, code):
    rows = TABLE.to_pylist()
    rows[-1] |= {column: value, "claims": 0}
    commit_table(cluster, code, pa.Table.from_pylist(rows))
    words = ["fit", code, "--formula", FORMULA, "--exposure", "exposure"]
    reason = cluster.run_json(*words, exit_code=3)["reason"]
    assert (reason["code"], reason["retryable"]) == (code, False)
    assert any(column in term for term in reason["terms"])
    assert ("C(region)[T.x]" if code == "separation" else "5.parquet") in reason["message"]


def test_merged_level_is_printed_with_its_label_escaped(cluster):
    rows = TABLE.to_pylist()
    rows[-1] |= {"region": "\x1b[2J", "claims": 0}
    commit_table(cluster, "merged", pa.Table.from_pylist(rows))
    words = ["fit", "merged", "--formula"]
    text = cluster.run_command(*words, "claims ~ C(region, fallback='west')").stdout
    assert r"the claim-free level '\x1b[2J' counts as 'west' (1 row" in text
    assert "\x1b" not in cluster.run_command(*words, "claims ~ C(region)", exit_code=3).stderr


def test_truncated_file_is_named_and_never_skipped(cluster):
    commit_table(cluster, "truncated")
    os.truncate(cluster.data_root / "w1/truncated/1.parquet", 1000)
    with pytest.raises(RefusalError, match=r"1\.parquet") as refusal:
        fit_dataset(cluster, "truncated", snapshot="latest", delay_timeout=1)
    assert refusal.value.reason.code == "unreadable_block"
    assert "1.parquet" in cluster.run_command("dataset", "commit", "truncated", exit_code=3).stdout
