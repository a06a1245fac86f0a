"""Deliveries that repeat rows, and correct ones that resemble them, on real workers."""

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

from fewround.client.errors import CommitRefusedError
from tests.support.cluster import run_cluster
from tests.support.repeated_files import ROW_COUNT, Site, create_cells, create_policies


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("repeats")
    for name in ("w0", "w1"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def site(cluster, request):
    return Site(cluster, request.node.name.replace("[", "-").replace("]", ""))


POLICIES = [create_policies(seed) for seed in range(4)]


@pytest.mark.parametrize("row_count", [20, ROW_COUNT])
def test_rows_in_another_order_type_and_encoding_are_found(site, row_count):
    total = site.commit_tables(POLICIES)
    table = POLICIES[1][:row_count].sort_by("exposure").select([4, 3, 2, 1, 0])
    table = table.set_column(2, "exposure", table["exposure"].cast(pa.float64()))
    table = table.set_column(3, "claims", table["claims"].cast(pa.float32()))
    table = table.append_column("added", pa.nulls(row_count, pa.int8()))
    table = table.append_column("__index_level_0__", [np.arange(row_count)])
    site.write_file("retry", table, use_dictionary=False, compression="zstd", row_group_size=300)
    paths = ["part-0", "part-1", "part-2", "part-3", "retry"]
    for options in ({}, {"dry_run": True}, {"expect_rows": total + row_count}, {"files": paths}):
        obstacle = site.expect_refusal(**options)
        assert (obstacle["paths"], obstacle["workers"]) == (["part-1", "retry"], ["w0", "w1"])
    site.expect_refusal(allow_repeats="other")
    assert site.commit(allow_repeats="re*") == total + row_count
    site.write_file("next", create_policies(9))
    assert site.commit() == total + row_count + ROW_COUNT


def test_overwrite_with_stable_names_commits_only_when_it_has_finished(site):
    total = site.commit_tables(POLICIES)
    shuffled = pa.concat_tables(POLICIES).take(np.random.default_rng(0).permutation(total))
    for index in range(4):
        site.write_file(
            f"part-{index}", shuffled.slice(index * ROW_COUNT, ROW_COUNT), f"w{index % 2}"
        )
        if index < 3:
            site.expect_refusal(remove=f"part-[0-{index}]", expect_rows=total)
    assert site.commit(remove="part-*", expect_rows=total) == total


def test_leftover_parts_refuse_a_first_commit(site):
    directory = site.get_path("part").parent
    for file_row_count in (1000, 1500):
        ds.write_dataset(
            pa.concat_tables(POLICIES),
            directory,
            format="parquet",
            use_threads=False,
            max_rows_per_file=file_row_count,
            max_rows_per_group=file_row_count,
            existing_data_behavior="overwrite_or_ignore",
        )
    site.cluster.client.create_dataset(site.name, 1)
    assert {"part-6.parquet", "part-7.parquet"} <= set(site.expect_refusal()["paths"])
    for index in (6, 7):
        (directory / f"part-{index}.parquet").unlink()
    assert site.commit() == 4 * ROW_COUNT


def test_rewrite_whose_deletion_missed_the_only_copy(site):
    total = site.commit_tables(POLICIES)
    site.write_file("rewritten", POLICIES[1], compression="zstd")
    site.expect_refusal()
    assert site.commit(remove="part-1", expect_rows=total) == total


def test_key_ignores_the_load_timestamp_and_can_be_set_later(site):
    total = site.commit_tables(POLICIES)
    site.write_file("retry", create_policies(1, loaded_at=60)[:1])
    words = ["dataset", "create", site.name, "--workers", 2, "--key"]
    site.cluster.run_command(*words, "polcy_id")
    assert "Did you mean 'policy_id'?" in site.expect_refusal("comparison_failed")["message"]
    assert "key (policy_id)" in site.cluster.run_command(*words, "policy_id").stdout
    assert site.expect_refusal()["paths"] == ["part-1", "retry"]
    site.get_path("retry").unlink()
    site.write_file("part-1", create_policies(1, loaded_at=60), "w1")
    assert site.commit(remove="part-1", expect_rows=total) == total


def test_distinct_records_commit_once_the_key_is_corrected(site):
    total = site.commit_tables(POLICIES, key="policy_id")
    site.write_file("renewals", create_policies(1, loaded_at=60))
    assert "correct the key" in site.expect_refusal()["message"]
    site.cluster.client.create_dataset(site.name, 2, key=["policy_id", "loaded_at"])
    assert site.commit() == total + ROW_COUNT


@pytest.mark.parametrize("fault", ["missing_key", "damaged_page"])
def test_file_that_could_not_be_hashed_commits_once_it_is_delivered_again(site, fault):
    total, table = site.commit_tables(POLICIES, key="policy_id"), create_policies(9)
    site.write_file("new", table.drop_columns("policy_id") if fault == "missing_key" else table)
    if fault == "damaged_page":
        with site.get_path("new").open("r+b") as file:
            file.write(b"PAR1" + 64 * b"\xff")
    assert site.expect_refusal("comparison_failed")["paths"] == ["new"]
    site.write_file("new", table)
    assert site.commit() == total + ROW_COUNT


@pytest.mark.parametrize("use_dictionary", [False, True])
def test_key_as_text_equals_the_same_integers(site, use_dictionary):
    site.commit_tables(POLICIES, key="policy_id")
    identifiers = POLICIES[1]["policy_id"].to_pylist()
    for template in ("{}", "{:022}", "{}.0", "-{}"):
        table = pa.table({"policy_id": list(map(template.format, identifiers))})
        site.write_file("text", table, use_dictionary=use_dictionary)
        if template != "-{}":
            assert site.expect_refusal()["paths"] == ["part-1", "text"]
    assert site.commit() == 5 * ROW_COUNT


def test_single_row_file_is_found_inside_a_file_that_an_earlier_commit_sampled(site):
    identifiers = pa.table({"policy_id": np.arange(4_000_000)})
    site.commit_tables([pa.table({"policy_id": [-1]}), POLICIES[0].slice(0, 0)], key="policy_id")
    site.write_file("large", identifiers)
    assert site.commit(dry_run=True) == 4_000_001
    site.write_file("small", identifiers.slice(123, 1), "w1")
    assert site.expect_refusal()["paths"] == ["large", "small"]


def test_small_new_file_is_found_inside_a_committed_one(site):
    """One row in 12 is sampled."""
    identifiers = pa.table({"policy_id": np.arange(4_000_000)})
    site.commit_tables([identifiers, pa.table({"policy_id": [-1]})], key="policy_id")
    for row in range(4):
        site.write_file("small", identifiers.slice(row, 1), "w1")
        assert site.expect_refusal()["paths"] == ["part-0", "small"]
    site.write_file("small", pa.table({"policy_id": [-2]}), "w1")
    assert site.commit() == 4_000_002


def test_small_new_file_is_found_inside_a_committed_one_without_a_key(site):
    identifiers = pa.table({"policy_id": np.arange(4_000_000)})
    site.commit_tables([identifiers, pa.table({"policy_id": [-1]})])
    for row in range(0, 24, 6):
        site.write_file("small", identifiers.slice(row, 6), "w1")
        assert site.expect_refusal()["paths"] == ["part-0", "small"]
    assert site.commit(allow_repeats="small", dry_run=True) == 4_000_007
    site.write_file("small", pa.table({"policy_id": -np.arange(2, 8)}), "w1")
    assert site.commit() == 4_000_007


@pytest.mark.parametrize("label", ["north.bak", "North", "north-copy"])
def test_backup_of_a_partition_is_refused_although_the_key_has_its_column(site, label):
    site.write_file("region=north/part", POLICIES[0])
    site.cluster.client.create_dataset(site.name, 1, key=["policy_id", "region"])
    site.commit()
    site.write_file(f"region={label}/part", POLICIES[0])
    assert site.expect_refusal("ambiguous_partitions")["paths"] == [f"region={label}/part"]
    assert site.commit(allow_repeats=f"region={label}/*") == 2 * ROW_COUNT


@pytest.mark.parametrize(
    ("path", "loaded_at"), [("retry", 120), ("month=1/copy", 60)], ids=["time", "partition"]
)
def test_key_finds_a_copy_with_another_load_time_or_partition(site, path, loaded_at):
    tables = [create_policies(seed, loaded_at=60) for seed in range(2)]
    total = site.commit_tables(tables, key="policy_id")
    site.write_file(path, create_policies(1, loaded_at).sort_by("exposure"))
    assert set(site.expect_refusal()["paths"]) == {"part-1", path}
    site.write_file(path, create_policies(2, loaded_at))
    assert site.commit() == total + ROW_COUNT


@pytest.mark.parametrize(
    ("path", "loaded_at"), [("month=1/retry", 120), ("backup/part", 60)], ids=["time", "partition"]
)
def test_keyless_copy_with_another_load_time_or_no_partition_is_found(site, path, loaded_at):
    site.write_file("month=1/part", create_policies(1, loaded_at=60))
    site.cluster.client.create_dataset(site.name, 1)
    total = site.commit()
    site.write_file(path, create_policies(1, loaded_at).sort_by("exposure"))
    assert set(site.expect_refusal()["paths"]) == {"month=1/part", path}
    assert site.commit(allow_repeats=path, dry_run=True) == total + ROW_COUNT
    site.write_file(path, create_policies(2, loaded_at))
    assert site.commit() == total + ROW_COUNT


def test_equal_periods_commit_if_a_date_or_a_partition_tells_them_apart(site):
    total = site.commit_tables([create_policies(0, 86_400 * day) for day in (1, 2)])
    for month in (1, 2):
        site.write_file(f"month={month}/branch", POLICIES[1][:40])
    assert site.commit() == total + 80


@pytest.mark.parametrize("use_dictionary", [False, True])
@pytest.mark.parametrize(
    "arrow_type",
    [pa.string(), pa.binary(), pa.binary(2), pa.dictionary(pa.int32(), pa.binary())],
    ids=["string", "binary", "fixed", "dictionary"],
)
def test_bytes_are_compared_whatever_their_type_or_encoding(site, arrow_type, use_dictionary):
    def add_names(table, name, name_type):
        return table.append_column("name", pa.array([name] * ROW_COUNT, name_type))

    total = site.commit_tables([add_names(x, b"ab", arrow_type) for x in POLICIES[:2]])
    copy, latin1 = add_names(POLICIES[1], b"ab", None), add_names(POLICIES[2], b"\xfc", None)
    site.write_file("new", pa.concat_tables([copy, latin1]), use_dictionary=use_dictionary)
    assert site.expect_refusal()["paths"] == ["new", "part-1"]
    site.write_file("new", latin1, use_dictionary=use_dictionary)
    assert site.commit() == total + ROW_COUNT


def test_inferred_type_does_not_merge_the_distinct_keys_of_a_file(site):
    tables = [pa.table({"policy_id": ["42", "042"]}), pa.table({"policy_id": [7]})]
    with pytest.raises(CommitRefusedError, match="--column-type policy_id="):
        site.commit_tables(tables, key="policy_id")
    assert site.commit(column_types={"policy_id": "text"}) == 3


def test_type_check_that_cannot_run_refuses_the_commit(site):
    site.commit_tables(POLICIES)
    site.cluster.client.create_dataset(site.name, 2, key="absent")
    site.expect_refusal("comparison_failed", column_types={"area": "number"})
    site.cluster.client.create_dataset(site.name, 2, key="policy_id")
    site.expect_refusal("column_type", column_types={"area": "number"})


def test_stale_parent_changes_no_column_type(site):
    site.commit_tables(POLICIES)
    site.commit(column_types={"claims": "text"})
    site.expect_refusal("stale_parent", parent="none", column_types={"claims": "number"})
    assert site.cluster.client.get_dataset(site.name)["column_types"]["claims"] == "text"
    site.commit(parent="none", column_types={"claims": "text"})


def test_file_with_the_bytes_of_another_counts_once_it_has_other_bytes(site):
    total = site.commit_tables([POLICIES[0], POLICIES[1][:40]])
    site.write_file("february", POLICIES[1][:40])
    delivery = site.create_delivery("first", "february", options=["--allow-repeats=february"])
    assert (
        "needs other bytes" in site.expect_refusal("invalid_change", delivery=delivery)["message"]
    )
    site.write_file("february", POLICIES[1][:40].replace_schema_metadata({"month": "2"}))
    delivery = site.create_delivery("second", "february", options=["--allow-repeats=february"])
    assert site.commit(delivery=delivery) == total + 40


def test_equal_months_without_a_month_column_commit_with_allow_repeats(site):
    """40 policies have no claim in most months, so those months' files have equal rows."""
    generator, exposures = np.random.default_rng(1), POLICIES[0]["exposure"][:40]
    months = [
        pa.table({"exposure": exposures, "claims": generator.poisson(0.01, 40)}, metadata={"n": n})
        for n in map(str, range(24))
    ]
    with pytest.raises(CommitRefusedError, match="records, add --allow-repeats GLOB"):
        site.commit_tables(months)
    assert site.commit(allow_repeats="part-*") == 24 * 40


def test_removed_file_that_is_delivered_again_needs_a_statement(site):
    total = site.commit_tables(POLICIES)
    site.get_path("part-0").unlink()
    site.commit(remove=["part-0"], expect_rows=total - ROW_COUNT)
    site.write_file("part-0", POLICIES[0])
    assert site.expect_refusal("ambiguous_changes")["paths"] == ["part-0"]
    assert site.commit(reinstate="part-0", expect_rows=total) == total


def test_compaction_of_common_values_is_refused_until_its_input_is_deleted(site):
    tables = [create_cells(seed, 1000 + seed) for seed in range(6)]
    total = site.commit_tables(tables)
    site.write_file("compacted", pa.concat_tables(tables[1:4]).sort_by("claims"))
    assert site.expect_refusal()["paths"] == ["compacted", "part-1", "part-2", "part-3"]
    for index in (1, 2, 3):
        site.get_path(f"part-{index}", f"w{index % 2}").unlink()
    assert site.commit(remove="part-[123]", expect_rows=total) == total


def test_appends_of_common_values_need_no_option(site):
    total = site.commit_tables([create_cells(seed) for seed in range(4)])
    site.write_file("equal_size", create_cells(4))
    site.write_file("month=2/same_cells", create_cells(0))
    assert site.commit() == total + 2 * ROW_COUNT


def test_policy_months_without_an_identifier_need_no_option(site):
    def create_month(seed):
        table = POLICIES[0].drop_columns(["policy_id", "claims"])
        return table.append_column("claims", [np.random.default_rng(seed).poisson(0.01, ROW_COUNT)])

    site.commit_tables([create_month(seed) for seed in range(3)])
    site.write_file("next", create_month(3))
    assert site.commit() == 4 * ROW_COUNT
    site.write_file("retry", create_month(3), compression="zstd")
    assert site.expect_refusal()["paths"] == ["next", "retry"]


@pytest.mark.parametrize("node", ["coordinator-1", "w1"])
def test_samples_survive_a_restart_and_damaged_state(site, node):
    site.commit_tables(POLICIES)
    site.cluster.kill(node)
    saved_files = list(site.cluster.configuration_path.parent.rglob(f"samples/{site.name}"))
    assert len(saved_files) == 2
    for file in saved_files:
        file.write_bytes(file.read_bytes()[:100])
    site.cluster.recover()
    site.write_file("retry", POLICIES[1][500:])
    assert site.expect_refusal()["paths"] == ["part-1", "retry"]


def test_block_that_is_held_as_pieces_is_compared(site):
    site.write_file("whole", POLICIES[0])
    site.cluster.run_command("block", "split", site.get_path("whole"), "--pieces", 3)
    site.get_path("whole").unlink(missing_ok=True)
    site.cluster.client.create_dataset(site.name, 1)
    assert site.commit() == ROW_COUNT
    site.write_file("retry", POLICIES[0][-100:], "w1")
    assert "retry" in site.expect_refusal()["paths"]


def test_block_list_states_the_paths_and_hashes(site, tmp_path):
    site.commit_tables(POLICIES)
    output = tmp_path / "output"
    (output / "month=1").mkdir(parents=True)
    for index, table in enumerate(POLICIES):
        pq.write_table(table, output / f"part-{index}")
    pq.write_table(create_policies(5), output / "month=1/a b")
    (tmp_path / "list").write_text(site.cluster.run_command("block", "list", output).stdout)
    words = ["dataset", "commit", site.name, "--files", tmp_path / "list"]
    site.write_file("month=1/a b", create_policies(6))
    assert "missing_blocks" in site.cluster.run_command(*words, exit_code=3).stdout
    site.write_file("month=1/a b", create_policies(5))
    assert site.cluster.run_json(*words)["row_count"] == 5 * ROW_COUNT
    (output / "_temporary").mkdir()
    refused = site.cluster.run_command("block", "list", output, exit_code=3)
    assert "_temporary" in refused.stderr and not refused.stdout


def test_more_replicas_than_workers_are_rejected(cluster):
    words = ["dataset", "create", "invalid", "--workers", 2, "--replicas", 3]
    assert "replica count (3) exceeds" in cluster.run_command(*words, exit_code=2).stderr
    assert "invalid" not in cluster.client.list_datasets()


def test_small_keyless_copy_is_found_beside_a_large_new_file(site):
    tables = [pa.table({"policy_id": 100_000 * month + np.arange(100_000)}) for month in range(3)]
    site.commit_tables(tables[:2])
    site.write_file("large", tables[2])
    for row_count in (4, 6, 10):
        site.write_file("small", tables[0].slice(0, row_count))
        assert "small" in site.expect_refusal()["paths"]
    site.write_file("small", pa.table({"policy_id": -np.arange(1, 7)}))
    assert site.commit() == 300_006


def test_key_without_the_partition_column_decides_on_a_similar_label(site):
    site.write_file("cover=fire/part", POLICIES[0])
    site.cluster.client.create_dataset(site.name, 1, key=["policy_id"])
    site.commit()
    site.write_file(
        "cover=fire/corrected", POLICIES[0].set_column(1, "claims", POLICIES[1]["claims"])
    )
    site.get_path("cover=fire/part").unlink()
    site.commit(remove="cover=fire/part", expect_rows=ROW_COUNT)
    site.write_file("cover=fire_theft/part", POLICIES[0])
    site.expect_refusal()
    site.write_file("cover=fire_theft/part", POLICIES[1])
    assert site.commit() == 2 * ROW_COUNT


def test_first_commit_refuses_a_file_that_repeats_half_of_another(site):
    retry = pa.concat_tables([POLICIES[0][ROW_COUNT // 2 :], POLICIES[1]])
    with pytest.raises(CommitRefusedError, match=r"part-1 \(rows of part-0\).*identity none"):
        site.commit_tables([POLICIES[0], retry])
    site.cluster.client.create_dataset(site.name, 2, row_identity="none")
    assert site.commit() == ROW_COUNT + len(retry)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a row's hash has its time")
def test_rows_with_a_new_load_time_are_found_among_new_rows(site):
    site.commit_tables(POLICIES[:2])
    site.write_file("retry", pa.concat_tables([create_policies(x, loaded_at=3600) for x in (1, 2)]))
    site.expect_refusal()
