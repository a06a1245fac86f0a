"""The --base of a night: interrupted nights, compactions and delayed nights."""

import json
import os
import subprocess
import sys
from pathlib import Path

import deltalake
import pytest

from tests.end_to_end.portfolio import create_table, write_table
from tests.support.cluster import create_environment, run_cluster

NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"
ROW_COUNT = 3000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("night-bases")
    for index in range(2):
        write_table(create_table(100, index), root / f"data/w{index}/other/{index}.parquet")
    with run_cluster(root / "data", root / "state") as running:
        yield running


class Dataset:
    def __init__(self, cluster, directory, *options):
        self.cluster, self.directory, self.name = cluster, directory, directory.name
        self.root = cluster.data_root / "w0" / self.name
        cluster.run_command("dataset", "create", self.name, "--workers=1", *options)

    def write_file(self, path, seed, row_count=ROW_COUNT):
        write_table(create_table(row_count, seed), self.root / path)

    def commit_files(self, *options):
        self.cluster.run_command("dataset", "commit", self.name, *options)

    def run_night(self, night, *options, output_directory="fits"):
        model = f'formula = "claims ~ age"  # {output_directory}\n'
        (self.directory / "model.toml").write_text(model)
        environment = create_environment(self.cluster.configuration_path)
        paths = self.directory / "bin", Path(sys.executable).parent, environment["PATH"]
        return subprocess.run(
            [NIGHTLY_SCRIPT, self.name, "model.toml", output_directory, str(night), *options],
            env=environment | {"MAX_RATE_CHANGE": "0.9", "PATH": os.pathsep.join(map(str, paths))},
            cwd=self.directory,
        ).returncode

    def interrupt_night(self, night, *options):
        """Kill the script after its commit, before it records the snapshot."""
        executable = Path(sys.executable).with_name("fewround")
        (wrapper := self.directory / "bin/fewround").parent.mkdir()
        wrapper.write_text(f'#!/bin/sh\n"{executable}" "$@"\nkill -KILL $PPID\n')
        wrapper.chmod(0o755)
        assert self.run_night(night, *options) == -9
        wrapper.unlink()


@pytest.fixture
def dataset(cluster, tmp_path):
    return Dataset(cluster, tmp_path)


def test_next_night_follows_an_interrupted_night(dataset):
    (dataset.directory / "list.txt").write_text("current.parquet\n")
    dataset.write_file("current.parquet", seed=1)
    assert dataset.run_night(1, "--files=list.txt") == 0
    dataset.write_file("current.parquet", seed=2, row_count=2 * ROW_COUNT)
    dataset.interrupt_night(2, "--files=list.txt")
    dataset.write_file("current.parquet", seed=3, row_count=3 * ROW_COUNT)
    assert dataset.run_night(3, "--files=list.txt") == 0


def test_new_key_corrects_an_interrupted_night(dataset):
    dataset.write_file("1.parquet", seed=1)
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    dataset.write_file("2.parquet", seed=2)
    dataset.interrupt_night(2, f"--expect-rows={2 * ROW_COUNT}")
    dataset.write_file("2.parquet", seed=3)
    assert dataset.run_night(2, f"--expect-rows={2 * ROW_COUNT}", "--idempotency-key=fix") == 0


def test_night_follows_a_committed_compaction(dataset):
    deltalake.write_deltalake(dataset.root, create_table(ROW_COUNT, 1))
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    deltalake.write_deltalake(dataset.root, create_table(ROW_COUNT, 2), mode="append")
    dataset.commit_files(option := f"--expect-rows={2 * ROW_COUNT}")
    deltalake.DeltaTable(dataset.root).optimize.compact()
    dataset.commit_files(option)
    assert dataset.run_night(2, option) == 0


def test_delayed_night_omits_a_later_rotation(dataset):
    dataset.write_file("previous.parquet", seed=1)
    dataset.write_file("current.parquet", seed=2)
    assert dataset.run_night(1, f"--expect-rows={2 * ROW_COUNT}") == 0
    options = f"--expect-rows={2 * ROW_COUNT}", "--remove=previous.parquet"
    for night in (2, 3):
        (dataset.root / "current.parquet").rename(dataset.root / "previous.parquet")
        dataset.write_file("current.parquet", seed=night + 1)
        if night == 2:
            dataset.commit_files(*options)
    assert dataset.run_night(2, *options) == 3


@pytest.mark.xfail(strict=True, reason="Without --base, an unchanged commit may repeat night 1.")
def test_unchanged_night_omits_a_later_correction(dataset):
    dataset.write_file("1.parquet", seed=1)
    option = f"--expect-rows={ROW_COUNT}"
    assert dataset.run_night(1, option) == 0
    dataset.commit_files(option, "--idempotency-key=2")
    dataset.write_file("1.parquet", seed=3)
    dataset.commit_files(option, "--idempotency-key=3")
    assert dataset.run_night(2, option) == 3


@pytest.mark.parametrize("is_delayed", [False, True])
def test_unchanged_night_of_another_model_identifies_the_delivery(dataset, is_delayed):
    def run_model(model, night):
        return dataset.run_night(night, f"--expect-rows={ROW_COUNT}", output_directory=model)

    dataset.write_file("1.parquet", seed=1)
    assert [run_model("a", 1), run_model("b", 1), run_model("b", 2)] == [0, 0, 0]
    assert is_delayed or run_model("a", 2) == 0
    dataset.write_file("1.parquet", seed=3)
    assert run_model("b", 3) == 0
    assert run_model("a", 2 if is_delayed else 3) == (3 if is_delayed else 0)


def test_delayed_first_night_omits_a_later_correction(cluster, dataset):
    for seed in (1, 2):
        dataset.write_file("1.parquet", seed)
        dataset.commit_files()
    assert dataset.run_night(1, option := f"--expect-rows={ROW_COUNT}") == 3
    latest = cluster.client.get_dataset(dataset.name)["snapshot"]
    assert dataset.run_night(2, option, f"--parent={latest}") == 0


def test_new_key_corrects_an_interrupted_first_night(dataset):
    dataset.write_file("1.parquet", seed=1)
    dataset.interrupt_night(1, option := f"--expect-rows={ROW_COUNT}")
    dataset.write_file("1.parquet", seed=2)
    assert dataset.run_night(1, option, "--idempotency-key=fix") == 0


@pytest.mark.parametrize("has_whole_list", [False, True])
def test_printed_remedy_publishes_an_incremental_window(cluster, dataset, capfd, has_whole_list):
    dataset.write_file("1.parquet", seed=1)
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    dataset.write_file("2.parquet", seed=2)
    dataset.commit_files()
    dataset.write_file("3.parquet", seed=3)
    (dataset.directory / "new.txt").write_text("3.parquet\n")
    (dataset.directory / "all.txt").write_text("2.parquet\n3.parquet\n")
    options = ["--incremental", "--files=new.txt"]
    assert dataset.run_night(3, *options, "--remove=1.parquet") == 3
    message = capfd.readouterr().err
    assert "pass --expect-rows or a whole list" in message
    assert "also pass the latest snapshot as --parent" in message
    options = (
        ["--files=all.txt"] if has_whole_list else [*options, f"--expect-rows={2 * ROW_COUNT}"]
    )
    latest = cluster.client.get_dataset(dataset.name)["snapshot"]
    assert dataset.run_night(3, *options, "--remove=1.parquet", f"--parent={latest}") == 0
    assert cluster.client.get_dataset(dataset.name)["snapshot"] != latest


def test_delayed_night_omits_a_later_delta_export(dataset):
    options = f"--expect-rows={ROW_COUNT}", "--remove=*"
    deltalake.write_deltalake(dataset.root, create_table(ROW_COUNT, 1))
    assert dataset.run_night(1, *options) == 0
    deltalake.write_deltalake(dataset.root, create_table(ROW_COUNT, 2), mode="append")
    dataset.commit_files(*options)
    deltalake.write_deltalake(dataset.root, create_table(ROW_COUNT, 3), mode="append")
    assert dataset.run_night(2, *options) == 3


def test_delayed_night_omits_a_later_worker_local_file(cluster, tmp_path):
    dataset = Dataset(cluster, tmp_path, "--worker-local-paths")
    dataset.write_file("1.parquet", seed=1)
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    dataset.write_file("2.parquet", seed=2)
    (path := tmp_path / "list.txt").write_text("1.parquet\n2.parquet\n")
    dataset.commit_files(f"--files={path}")
    write_table(create_table(ROW_COUNT, 3), cluster.data_root / "w1" / dataset.name / "2.parquet")
    dataset.commit_files(f"--expect-rows={3 * ROW_COUNT}")
    assert dataset.run_night(2, f"--files={path}") == 3


@pytest.mark.xfail(strict=True, reason="The store has no trace of the delivery of night 2.")
def test_unrecorded_night_omits_a_later_correction(dataset):
    dataset.write_file("1.parquet", seed=1)
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    for night in (2, 3):
        dataset.write_file("2.parquet", seed=night)
    dataset.commit_files(option := f"--expect-rows={2 * ROW_COUNT}")
    assert dataset.run_night(2, option) == 3


@pytest.mark.xfail(strict=True, reason="A delayed night 2 would send the same request.")
def test_timely_night_follows_two_other_commits(dataset):
    dataset.write_file("1.parquet", seed=1)
    option = f"--expect-rows={ROW_COUNT}"
    assert dataset.run_night(1, option) == 0
    for night in (2, 3):
        dataset.write_file("1.parquet", seed=night)
        dataset.commit_files(option)
    assert dataset.run_night(3, option) == 0


def deliver_version(dataset, version):
    (dataset.directory / "list.txt").write_text("current.parquet\n")
    dataset.write_file("current.parquet", seed=version, row_count=ROW_COUNT + 100 * version)


def publish_nights(dataset, *directories_by_night):
    """Run nights 1, 2 and so on. Each character names the output directory of one model."""
    for night, directories in enumerate(directories_by_night, 1):
        for directory in directories:
            assert dataset.run_night(night, "--files=list.txt", output_directory=directory) == 0


def test_first_night_publishes_a_window(dataset):
    for month in (1, 2):
        dataset.write_file(f"{month}.parquet", seed=month)
    dataset.commit_files(option := f"--expect-rows={2 * ROW_COUNT}")
    (dataset.root / "1.parquet").unlink()
    dataset.write_file("3.parquet", seed=3)
    assert dataset.run_night(1, option, "--remove=1.parquet") == 0


@pytest.mark.parametrize("schedule", [("ab", "a", "ab"), ("a", "a", "ab")], ids=["skipped", "new"])
def test_timely_night_follows_unchanged_nights(dataset, schedule):
    deliver_version(dataset, 1)
    publish_nights(dataset, *schedule)
    deliver_version(dataset, 2)
    assert dataset.run_night(4, "--files=list.txt", output_directory="b") == 0


def test_delayed_night_omits_a_correction_after_a_skipped_night(dataset):
    deliver_version(dataset, 1)
    publish_nights(dataset, "ab", "a", "b")
    deliver_version(dataset, 2)
    assert dataset.run_night(4, "--files=list.txt", output_directory="b") == 0
    assert dataset.run_night(3, "--files=list.txt", output_directory="a") == 3


SKIPPED_NIGHT = pytest.mark.xfail(strict=True, reason="Only a model's own commit is its base.")


@SKIPPED_NIGHT
@pytest.mark.parametrize(("models", "suffix"), [("ab", ""), ("ba", ""), ("ab", " 02:00")])
def test_timely_nights_follow_a_skipped_correction(dataset, models, suffix):
    for night, directories in enumerate(["ab", "a", models, models], 8):
        deliver_version(dataset, night)
        for directory in directories:
            name = f"2030-01-{night}{suffix}"
            assert dataset.run_night(name, "--files=list.txt", output_directory=directory) == 0
            result = json.loads((dataset.directory / directory / f"{name}.json").read_text())
            assert result["row_count"] == ROW_COUNT + 100 * night


@SKIPPED_NIGHT
def test_timely_night_follows_the_correction_of_another_model(dataset):
    deliver_version(dataset, 1)
    publish_nights(dataset, "ab")
    (dataset.directory / "a/1.json").rename(dataset.directory / "a/.1.json")  # as beyond a limit
    deliver_version(dataset, 2)
    options = "--files=list.txt", "--idempotency-key=fix"
    assert dataset.run_night(1, *options, output_directory="a") == 0
    deliver_version(dataset, 3)
    assert dataset.run_night(2, "--files=list.txt", output_directory="b") == 0


def test_next_night_follows_an_interrupted_unchanged_commit(dataset):
    deliver_version(dataset, 1)
    assert dataset.run_night(1, "--files=list.txt") == 0
    deliver_version(dataset, 2)
    dataset.commit_files()
    dataset.interrupt_night(2, "--files=list.txt")
    deliver_version(dataset, 3)
    assert dataset.run_night(3, "--files=list.txt") == 0


def test_new_leader_reports_worker_local_replacements(cluster, tmp_path):
    dataset = Dataset(cluster, tmp_path, "--worker-local-paths")
    for version in (0, 2):
        for index in range(2):
            path = cluster.data_root / f"w{index}" / dataset.name / "part.parquet"
            write_table(create_table(ROW_COUNT, version + index), path)
        body = {"idempotency_key": str(version), "request_id": str(version) * 32}
        request = "POST", f"/v1/datasets/{dataset.name}/commits", body
        expected = cluster.client._send_request(*request)
    cluster.kill(leader := cluster.get_leader())
    cluster.restart(leader)
    assert cluster.client._send_request(*request)["changes"] == expected["changes"]


UNNAMED_ROTATION = pytest.mark.xfail(strict=True, reason="A timely night has the same request.")


@pytest.mark.parametrize("is_named", [True, pytest.param(False, marks=UNNAMED_ROTATION)])
def test_delayed_first_night_omits_a_later_rotation(dataset, is_named):
    dataset.write_file("previous.parquet", seed=1)
    dataset.write_file("current.parquet", seed=2)
    dataset.commit_files()
    options = f"--expect-rows={2 * ROW_COUNT}", "--remove=previous.parquet"
    for night in (2, 3):
        (dataset.root / "current.parquet").rename(dataset.root / "previous.parquet")
        dataset.write_file("current.parquet", seed=night + 1)
        if night == 2 and is_named:
            assert dataset.run_night(2, *options, output_directory="other") == 0
        elif night == 2:
            dataset.commit_files(*options)
    assert dataset.run_night(2, *options) == 3


@pytest.mark.parametrize("night", [2, 3], ids=["correction", "next_night"])
def test_night_follows_an_unpublished_night_of_an_earlier_release(dataset, night):
    deliver_version(dataset, 1)
    assert dataset.run_night(1, "--files=list.txt") == 0
    deliver_version(dataset, 2)
    dataset.commit_files("--idempotency-key=nightly-2")
    (dataset.directory / "fits/.2.commit").write_text(f"{'0' * 32} nightly-2\n")
    deliver_version(dataset, 3)
    assert dataset.run_night(night, "--files=list.txt", "--idempotency-key=new") == 0
