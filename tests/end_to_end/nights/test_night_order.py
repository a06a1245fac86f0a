"""A night's name has one snapshot, whichever model runs it and however late."""

import shutil

import pytest
from deltalake import DeltaTable, write_deltalake

from tests.coordinator.processes import send_request
from tests.support.cluster import run_cluster
from tests.support.nights import ROW_COUNT, Nights, count_rows
from tests.support.runs import create_rows

NO_DELAY = "--delay-timeout=0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("night-order")
    for worker in ("w0", "w1"):
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def nights(cluster, tmp_path):
    """The models `a` and `b` have published night 1."""
    created = Nights(cluster, tmp_path)
    created.write_file(1)
    for model in "ab":
        created.run_night(1, model=model)
    return created


def get_snapshot(result):
    return result["manifest"]["snapshot"]


def retain_file(nights, name):
    (directory := nights.root / "_retained" / f"before-{name}").mkdir(parents=True)
    nights.get_path(name).rename(directory / f"{name}.parquet")


def deliver_change(nights, change, night):
    """Change the files of the preceding night, and return the options that state it."""
    file_count = nights.describe_dataset()["block_count"]
    if change in ("window", "rewrite", "correction", "removal"):
        retain_file(nights, night - 1)
    if change == "correction":
        nights.write_file(night - 1, seed=10 * night)
    if change != "removal":
        nights.write_file(night)
    file_count += {"addition": 1, "correction": 1, "removal": -1}.get(change, 0)
    glob = "*" if change == "rewrite" else f"{night - 1}.parquet"
    return [count_rows(file_count), *[f"--remove={glob}"] * (change != "addition")]


@pytest.mark.parametrize("is_delayed", [False, True])
@pytest.mark.parametrize("change", ["addition", "correction", "window", "rewrite"])
def test_second_model_gets_the_snapshot_of_its_night(nights, change, is_delayed):
    options = deliver_change(nights, change, 2)
    expected = get_snapshot(nights.run_night(2, *options, model="a"))
    if is_delayed:
        nights.run_night(3, *deliver_change(nights, change, 3), model="a")
    latest = nights.describe_dataset()["snapshot"]
    for model in ("b", "new"):
        assert get_snapshot(nights.run_night(2, *options, model=model)) == expected
    assert nights.describe_dataset()["snapshot"] == latest


@pytest.mark.parametrize("change", ["addition", "correction", "window", "rewrite"])
def test_night_that_nobody_committed_is_refused_after_a_later_one(nights, change):
    options = deliver_change(nights, change, 2)
    nights.commit_files(*options)
    nights.run_night(3, *deliver_change(nights, change, 3), model="a")
    latest = nights.describe_dataset()["snapshot"]
    for night, model in ((2, "a"), (2, "b"), (0, "new"), (2.5, "b")):
        message = nights.run_night(night, *options, model=model, exit_code=3)
        assert "sorts before the committed night '3'" in message
    assert nights.describe_dataset()["snapshot"] == latest
    remedy = nights.run_night(10, nights.list_hashes(), model="b")
    assert get_snapshot(remedy) == latest


def test_delayed_night_is_refused_if_a_later_one_has_overwritten_its_files(nights):
    options = count_rows(1), "--remove=1.parquet"
    for night in (2, 3):
        nights.write_file(1, seed=night)
        nights.run_night(night, *options, model="a")
    assert "unreachable_blocks" in nights.run_night(2, *options, NO_DELAY, model="b", exit_code=3)
    assert (
        get_snapshot(nights.run_night(3, *options, model="b"))
        == (nights.describe_dataset()["snapshot"])
    )


def test_unchanged_night_omits_a_later_correction(nights):
    expected = get_snapshot(nights.run_night(2, count_rows(1), model="a"))
    retain_file(nights, 1)
    nights.write_file(1, seed=3)
    nights.run_night(3, count_rows(1), "--remove=1.parquet", model="a")
    assert get_snapshot(nights.run_night(2, count_rows(1), model="b")) == expected


def test_delayed_night_omits_a_later_rotation(cluster, tmp_path):
    nights, options = Nights(cluster, tmp_path), (count_rows(2), "--remove=previous.parquet")
    nights.write_file("previous", seed=1)
    nights.write_file("current", seed=2)
    nights.commit_files()
    snapshots = {}
    for night in (2, 3):
        (directory := nights.root / "_retained" / str(night)).mkdir(parents=True)
        nights.get_path("previous").rename(directory / "previous.parquet")
        nights.get_path("current").rename(nights.get_path("previous"))
        nights.write_file("current", seed=night + 1)
        snapshots[night] = get_snapshot(nights.run_night(night, *options, model="a"))
    assert get_snapshot(nights.run_night(2, *options, model="b")) == snapshots[2] != snapshots[3]


@pytest.mark.parametrize(("models", "suffix"), [("ab", ""), ("ba", ""), ("ab", " 02:00")])
def test_timely_nights_follow_skipped_corrections(nights, models, suffix):
    for night, directories in enumerate(["a", "a", models, "b", models], 8):
        nights.write_file(1, seed=night, row_count=ROW_COUNT + 100 * night)
        option = nights.list_hashes()
        for model in directories:
            result = nights.run_night(f"2030-01-{night}{suffix}", option, model=model)
            assert result["row_count"] == ROW_COUNT + 100 * night


def test_timely_night_follows_manual_commits(nights):
    for seed in (2, 3):
        nights.write_file(1, seed=seed)
        nights.commit_files(count_rows(1), "--remove=1.parquet")
    snapshot = nights.describe_dataset()["snapshot"]
    assert f"--parent {snapshot}" in nights.run_night(3, count_rows(1), model="a", exit_code=3)
    result = nights.run_night(3, count_rows(1), f"--parent={snapshot}", model="a")
    assert get_snapshot(result) == snapshot


def test_unchanged_nights_follow_manual_commits_of_column_types(nights):
    for definition in ("age=number,scale=0", "area=A<B<C"):
        nights.commit_files(count_rows(1), f"--column-type={definition}")
    snapshot = nights.describe_dataset()["snapshot"]
    for night in (2, 3):
        assert get_snapshot(nights.run_night(night, count_rows(1), model="a")) == snapshot


@pytest.mark.parametrize("is_separate", [False, True])
def test_column_type_does_not_order_a_manual_replacement(nights, is_separate):
    nights.write_file(1, seed=2)
    options = count_rows(1), "--remove=1.parquet"
    if is_separate:
        nights.commit_files(*options)
        options = ()
    nights.commit_files(*options, "--column-type=age=number,scale=0")
    assert "not named like a night" in nights.run_night(2, count_rows(1), model="a", exit_code=3)


def test_timely_night_follows_the_correction_of_another_model(nights):
    nights.write_file(2)
    nights.run_night(2, model="a", exit_code=3, MAX_RATE_CHANGE="1e-9")
    nights.write_file(2, seed=20)
    nights.accept_night(2, "--remove=2.parquet", "--idempotency-key=fix", model="a")
    nights.write_file(3)
    assert nights.run_night(3, model="b")["row_count"] == 3 * ROW_COUNT


@pytest.mark.parametrize("glob", ["1.parquet", "absent.parquet"])
def test_first_night_without_new_files_is_published(cluster, tmp_path, glob):
    nights = Nights(cluster, tmp_path)
    for name in (1, 2):
        nights.write_file(name)
        nights.commit_files()
    file_count = 1 if glob == "1.parquet" else 2
    result = nights.run_night(1, count_rows(file_count), f"--remove={glob}")
    assert result["row_count"] == file_count * ROW_COUNT


def test_reinstatement_is_published_and_its_repetition_keeps_a_later_removal(nights):
    nights.write_file(2)
    nights.run_night(2, model="a")
    removal = count_rows(1), "--remove=2.parquet"
    reinstatement = count_rows(2), "--reinstate=2.parquet"
    for night, options in ((3, removal), (4, reinstatement), (5, removal)):
        nights.run_night(night, *options, model="a")
    assert nights.run_night(4, *reinstatement, model="b")["row_count"] == 2 * ROW_COUNT
    assert nights.describe_dataset()["row_count"] == ROW_COUNT


def test_incremental_nights_are_shared_with_a_copied_directory(nights):
    shutil.copytree(nights.directory / "a", nights.directory / "copy")
    for night in (2, 3):
        nights.write_file(night)
    for night, model in ((2, "a"), (2, "b"), (3, "a"), (2, "copy"), (3, "copy")):
        options = "--incremental", f"--previous={night - 1}"
        result = nights.run_night(night, *options, listed=[night], model=model)
        assert result["row_count"] == night * ROW_COUNT
    assert nights.run_night(3, "--incremental", listed=[3], model="new")["row_count"] == 9000


def test_incremental_window_follows_a_manual_commit(nights):
    nights.write_file(2)
    nights.commit_files()
    nights.write_file(3)
    options = "--incremental", "--remove=1.parquet"
    assert nights.run_night(3, *options, listed=[3], model="a")["row_count"] == 2 * ROW_COUNT


def test_parent_admits_a_name_that_sorts_earlier(nights):
    nights.write_file(2)
    nights.run_night(0, count_rows(2), model="a", exit_code=3)
    parent = f"--parent={nights.describe_dataset()['snapshot']}"
    assert "refit" in nights.run_night(0, count_rows(2), parent, model="a")["manifest"]


@pytest.mark.parametrize("prefixes", [[""], ["w0:", "w1:"]], ids=["bare", "qualified"])
def test_night_of_worker_local_paths_omits_later_files(cluster, tmp_path, prefixes):
    nights = Nights(cluster, tmp_path, "--workers=2", "--worker-local-paths")
    for night, model in ((1, "a"), (2, "a"), (1, "b"), (2, "b")):
        for index in range(2):
            nights.write_file(night, seed=10 * night + index, worker=f"w{index}")
        listed = [f"{prefix}{night}" for prefix in prefixes]
        result = nights.run_night(night, "--incremental", listed=listed, model=model)
        assert result["row_count"] == 2 * night * ROW_COUNT


def test_delta_nights_follow_a_compaction_and_omit_a_later_export(cluster, tmp_path):
    nights = Nights(cluster, tmp_path)
    write_deltalake(nights.root, create_rows(1, ROW_COUNT))
    nights.run_night(1)
    write_deltalake(nights.root, create_rows(2, ROW_COUNT), mode="append")
    nights.commit_files(count_rows(2))
    DeltaTable(nights.root).optimize.compact()
    nights.commit_files(count_rows(2))
    expected = get_snapshot(nights.run_night(2))
    write_deltalake(nights.root, create_rows(3, 2 * ROW_COUNT), mode="overwrite")
    assert get_snapshot(nights.run_night(3, count_rows(2))) != expected
    assert get_snapshot(nights.run_night(2, model="b")) == expected


def test_new_leader_reports_worker_local_replacements(cluster, tmp_path):
    nights = Nights(cluster, tmp_path, "--workers=1", "--worker-local-paths")
    for version in (1, 3):
        for index in range(2):
            nights.write_file("part", seed=version + index, worker=f"w{index}")
        body = {"expect_rows": 2 * ROW_COUNT, "remove": ["*"] * (version > 1)}
        body |= {"idempotency_key": str(version), "request_id": str(version) * 32}
        request = "POST", f"/v1/datasets/{nights.dataset}/commits", body
        expected = cluster.client._send_request(*request)
    cluster.restart(cluster.get_leader())
    assert cluster.client._send_request(*request)["changes"] == expected["changes"] != []


@pytest.mark.parametrize("night_2", ["missed call", "empty list"])
def test_incremental_night_drops_no_file_of_a_night_without_a_list(nights, night_2):
    nights.write_file(2)
    if night_2 == "missed call":
        nights.write_file(3)
        message = nights.run_night(3, "--incremental", listed=[3], model="a", exit_code=3)
    else:
        options = "--incremental", "--previous=1"
        message = nights.run_night(2, *options, listed=[], model="a", exit_code=3)
    assert "may have been skipped: 2.parquet" in message
    result = nights.run_night(2, "--incremental", "--previous=1", listed=[2], model="a")
    assert result["row_count"] == 2 * ROW_COUNT


def test_stated_previous_night_stands_for_its_correction(nights):
    options = "--incremental", "--previous=1"
    nights.write_file(2)
    nights.run_night(2, *options, listed=[2], model="a", exit_code=3, MAX_RATE_CHANGE="1e-9")
    nights.write_file(2, seed=20)
    options += "--remove=2.parquet", "--idempotency-key=fix"
    nights.run_night(2, *options, listed=[2], model="a", exit_code=3, MAX_RATE_CHANGE="1e-9")
    nights.write_file(3)
    options = "--incremental", "--previous=2"
    nights.run_night(3, *options, listed=[3], model="a", exit_code=3, MAX_RATE_CHANGE="1e-9")
    assert nights.describe_dataset()["row_count"] == 3 * ROW_COUNT


@pytest.mark.parametrize("option", ["--idempotency-key=7", "--name=1893542400"])
def test_numeric_key_or_unix_time_is_no_night(nights, option):
    nights.write_file(2)
    nights.commit_files(count_rows(2), option)
    nights.write_file(3)
    assert nights.run_night(3, count_rows(3), model="a")["row_count"] == 3 * ROW_COUNT


def test_night_takes_an_unnamed_commit_with_its_new_row_count(nights):
    nights.write_file(2)
    nights.commit_files(count_rows(2))
    for night in (2, 3):
        assert nights.run_night(night, count_rows(2), model="a")["row_count"] == 2 * ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both nights have that row count")
def test_delayed_night_is_refused_after_an_unnamed_restatement_of_its_rows(nights):
    nights.write_file(2, seed=3)
    nights.commit_files(count_rows(2))
    nights.run_night(2, count_rows(2), model="a", exit_code=3)


@pytest.mark.parametrize("later", ["parent", "named", ""])
def test_delayed_night_is_refused_after_any_later_night(nights, later):
    options = count_rows(1), "--remove=1.parquet"
    nights.write_file(1, seed=3)
    if later == "parent":
        nights.run_night(
            3, *options, f"--parent={nights.describe_dataset()['snapshot']}", model="a"
        )
    else:
        nights.commit_files(*options, *["--name=3"] * bool(later))
    expected = "sorts before" if later else "not named like a night"
    assert expected in nights.run_night(2, listed=[1], model="a", exit_code=3)
    labels = f'{{cause="refused_commit",dataset="{nights.dataset}"}} 1.0'
    assert labels.encode() in send_request(nights.cluster, "/metrics")[1]
