"""The choice of a dataset's row identity, and a comparison of rows while a holder is down."""

import shutil

import numpy as np
import pyarrow as pa
import pytest

from fewround import CommitRefusedError
from fewround.errors import RefusalError
from tests.support.cluster import is_listening, run_cluster, wait_until
from tests.support.repeated_files import ROW_COUNT, Site, create_cells, create_policies

POLICIES = [create_policies(seed) for seed in range(4)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("identity")
    for name in ("w0", "w1"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def site(cluster, request):
    yield Site(cluster, request.node.name.replace("[", "-").replace("]", ""))
    cluster.recover()


def get_identity(site):
    return site.cluster.client.get_dataset(site.name)["row_identity"]


def count_fitted_rows(site, **options):
    return site.cluster.client.fit(site.name, "claims ~ 1", **options).document["row_count"]


@pytest.mark.parametrize(
    ("table", "text"),
    [
        (POLICIES[0], "all_columns; no sampled row repeats"),
        (pa.concat_tables([POLICIES[0][:1990], POLICIES[0][:10]]), "all_columns; 1% of the"),
        (create_cells(0), "none; 100% of the"),
    ],
    ids=["distinct", "few_repeats", "common_values"],
)
def test_first_commit_chooses_saves_and_prints_the_identity_once(site, table, text):
    words = ["dataset", "commit", site.name]
    site.write_file("first", table)
    site.cluster.client.create_dataset(site.name, 1)
    assert f"Row identity: {text}" in site.cluster.run_command(*words, "--dry-run").stdout
    assert get_identity(site) is None
    assert f"Row identity: {text}" in site.cluster.run_command(*words).stdout
    site.cluster.restart("coordinator-1")
    site.cluster.recover()
    site.write_file("second", POLICIES[1])
    assert "Row identity" not in site.cluster.run_command(*words).stdout
    site.cluster.client.create_dataset(site.name, 1)
    assert get_identity(site) == text.partition(";")[0]


def test_rows_that_repeat_legitimately_need_one_statement(site):
    total = site.commit_tables(POLICIES[:2])
    site.write_file("renewals", pa.concat_tables([POLICIES[0][:100], POLICIES[2]]))
    assert "--row-identity none" in site.expect_refusal()["message"]
    site.cluster.run_command("dataset", "create", site.name, "--workers", 2, "--row-identity=none")
    assert site.commit() == total + ROW_COUNT + 100
    site.write_file("copy", POLICIES[1], compression="zstd")
    assert "--allow-repeats" in site.expect_refusal()["message"]
    assert site.commit(allow_repeats="copy") == total + 2 * ROW_COUNT + 100


def test_doubled_first_file_commits_once_the_identity_is_stated(site):
    site.write_file("doubled", pa.concat_tables([POLICIES[0]] * 2))
    site.cluster.client.create_dataset(site.name, 1)
    assert "--row-identity none" in site.expect_refusal()["message"]
    assert get_identity(site) is None
    site.cluster.client.create_dataset(site.name, 1, row_identity="none")
    assert site.commit() == 2 * ROW_COUNT


@pytest.mark.parametrize("has_common_values", [False, True])
def test_dataset_without_an_identity_gets_that_of_its_committed_rows(site, has_common_values):
    """Earlier releases saved none, and an empty key resets it likewise."""
    tables = [create_cells(seed) for seed in range(2)] if has_common_values else POLICIES[:2]
    total = site.commit_tables(tables)
    site.cluster.client.create_dataset(site.name, 2, key=[])
    assert get_identity(site) is None
    site.write_file("new", pa.concat_tables([tables[0][:1500], tables[1][:1500]] * 3))
    if not has_common_values:
        site.expect_refusal()
        site.write_file("new", pa.concat_tables([POLICIES[2], POLICIES[3]]))
    assert site.commit() > total
    assert get_identity(site) == ("none" if has_common_values else "all_columns")


def test_delivery_leaves_out_a_partition_that_was_copied_under_another_value(site):
    site.write_file("region=north/part", POLICIES[0])
    site.cluster.client.create_dataset(site.name, 1, key=["policy_id", "region"])
    site.commit()
    site.write_file("region=elsewhere/part", POLICIES[0])
    site.write_file("region=south/part", POLICIES[1])
    delivery = site.create_delivery("south", "region=south/part")
    assert site.commit(delivery=delivery) == 2 * ROW_COUNT
    assert count_fitted_rows(site, snapshot="south") == 2 * ROW_COUNT


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="two regions can be equal")
@pytest.mark.parametrize("key", [None, ["policy_id", "region"]], ids=["keyless", "key"])
def test_scan_refuses_a_partition_that_was_copied_under_another_value(site, key):
    site.write_file("region=north/part", POLICIES[0])
    site.cluster.client.create_dataset(site.name, 1, key=key)
    site.commit()
    site.write_file("region=elsewhere/part", POLICIES[0])
    with pytest.raises(CommitRefusedError):
        site.commit()


def lose_samples_of_worker(site):
    """Leave w1 down, and a leader without a hash index."""
    for name in ("w1", "coordinator-1"):
        site.cluster.kill(name)
    for directory in list(site.cluster.state_directory.rglob("hash-indexes")):
        shutil.rmtree(directory)
    site.cluster.restart("coordinator-1")
    wait_until(lambda: is_listening(site.cluster.local.topology.coordinator_urls[0]))
    site.cluster.run_command("store", "confirm")  # w0 alone is no majority


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_repeat_of_a_silent_holder_refuses_each_job_until_it_is_removed(site, restarts_leader):
    total = site.commit_tables(POLICIES[:2], key="policy_id")
    site.write_file("retry", POLICIES[1][:500])
    site.write_file("other_retry", POLICIES[0][:500])
    site.write_file("next", POLICIES[2])
    deliveries = {
        name: site.create_delivery(name, name) for name in ("retry", "other_retry", "next")
    }
    lose_samples_of_worker(site)
    assert "part-0" in site.expect_refusal(delivery=deliveries["other_retry"])["paths"]
    assert site.commit(delivery=deliveries["retry"]) == total + 500
    site.cluster.recover()
    assert site.commit(delivery=deliveries["next"]) == total + 500 + ROW_COUNT
    if restarts_leader:
        site.cluster.restart("coordinator-1")
        site.cluster.recover()
    for snapshot in ("next", "retry"):
        with pytest.raises(RefusalError) as refusal:
            count_fitted_rows(site, snapshot=snapshot)
        assert refusal.value.reason.code == "repeated_rows"
        assert refusal.value.reason.terms == ("part-1", "retry")
    site.get_path("other_retry").unlink()
    site.commit(remove="retry", expect_rows=total + ROW_COUNT)
    assert count_fitted_rows(site) == total + ROW_COUNT


def test_correct_delivery_commits_and_is_fitted_although_a_holder_was_silent(site):
    total = site.commit_tables(POLICIES[:2])
    site.write_file("renewals", POLICIES[1][:500])
    site.write_file("next", POLICIES[2])
    delivery = site.create_delivery("next", "next", "renewals", options=["--allow-repeats=ren*"])
    lose_samples_of_worker(site)
    assert site.commit(delivery=delivery) == total + ROW_COUNT + 500
    site.cluster.recover()
    assert count_fitted_rows(site) == total + ROW_COUNT + 500


def test_small_file_is_searched_in_a_silent_holder_before_the_next_result(site):
    """One row in 12 is sampled, so the index alone cannot find most single rows."""
    table = pa.table({"policy_id": np.arange(4_000_000), "claims": np.arange(4_000_000) % 3})
    site.commit_tables([POLICIES[0].slice(0, 0), table], key="policy_id")
    site.cluster.kill("w1")
    for row in range(10):
        site.write_file("small", table.slice(row, 1))
        delivery = site.create_delivery(f"row-{row}", "small")
        outcome = site.cluster.run_json(
            "dataset", "commit", site.name, "--delivery", delivery, exit_code=None
        )
        if outcome["status"] == "committed":
            break
    site.cluster.recover()
    with pytest.raises(RefusalError, match="repeat rows: part-1, small"):
        count_fitted_rows(site)
    site.cluster.client.create_dataset(site.name, 2, row_identity="none")
    assert count_fitted_rows(site) == 4_000_001


def test_small_months_with_equal_rows_count_after_their_repeats_are_allowed(site):
    generator = np.random.default_rng(1)
    ages = generator.normal(size=24)
    months = [pa.table({"age": ages, "claims": generator.poisson(0.01, 24)}) for _ in range(24)]
    months = [rows.replace_schema_metadata({"month": str(n)}) for n, rows in enumerate(months)]
    with pytest.raises(CommitRefusedError, match="--allow-repeats"):
        site.commit_tables(months)
    assert site.commit(allow_repeats="*") == count_fitted_rows(site) == 24 * 24


def test_allow_repeats_covers_only_its_own_deferred_commit(site):
    site.commit_tables(POLICIES[:2], key="policy_id")
    site.write_file("allowed", POLICIES[1][:500])
    site.write_file("retry", POLICIES[1][500:1000])
    allowed = site.create_delivery("allowed", "allowed", options=["--allow-repeats=*"])
    retry = site.create_delivery("retry", "retry")
    lose_samples_of_worker(site)
    total = site.commit(delivery=allowed)
    site.commit(delivery=retry)
    site.cluster.recover()
    with pytest.raises(RefusalError) as refusal:
        count_fitted_rows(site)
    assert refusal.value.reason.terms == ("part-1", "retry")
    assert count_fitted_rows(site, snapshot="allowed") == total


@pytest.mark.parametrize("allowing_name", ["monday", "tuesday"])
def test_allow_repeats_covers_only_its_own_delivery_of_a_backlog(site, allowing_name):
    """Tuesday repeats some of Monday's rows, so only its own statement admits them."""
    total = site.commit_tables(POLICIES[:2], key="policy_id")
    site.write_file("monday", POLICIES[2])
    site.write_file("tuesday", POLICIES[2][:500])
    options = {"monday": [], "tuesday": ["--previous=monday"]}
    options[allowing_name].append("--allow-repeats=*")
    backlog = [site.create_delivery(name, name, options=options[name]) for name in options]
    if allowing_name == "monday":
        assert "tuesday (rows of monday)" in site.expect_refusal(delivery=backlog)["message"]
    else:
        assert site.commit(delivery=backlog) == total + ROW_COUNT + 500


@pytest.mark.parametrize("repeated_count", [10, 1500])
def test_first_unattended_commit_asks_for_the_identity_of_equal_rows(site, repeated_count):
    site.write_file("first", pa.concat_tables([POLICIES[0], POLICIES[0][:repeated_count]]))
    site.cluster.client.create_dataset(site.name, 1, require_deliveries=True)
    delivery = site.create_delivery("first")
    assert "--row-identity none" in site.expect_refusal(delivery=delivery)["message"]
    site.cluster.client.create_dataset(site.name, 1, row_identity="none")
    assert site.commit(delivery=delivery) == ROW_COUNT + repeated_count
