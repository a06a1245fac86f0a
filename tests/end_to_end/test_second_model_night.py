"""A delayed night of a second model never publishes the rows of a later night."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.end_to_end.portfolio import create_table, write_table
from tests.support.cluster import create_environment, run_cluster

NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"
ROW_COUNT = 3000
INCREMENTAL_OPTIONS = ("--incremental", "--files=/dev/stdin")
EQUAL_REWRITE = pytest.mark.xfail(
    strict=True, reason="The request also matches a later rewrite of equal size."
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("second-model")
    for index in range(2):
        write_table(create_table(100, index), root / f"data/w{index}/other/{index}.parquet")
    with run_cluster(root / "data", root / "state") as running:
        yield running


class SecondModel:
    def __init__(self, cluster, directory, *dataset_options):
        self.cluster, self.directory, self.dataset = cluster, directory, directory.name
        (directory / "model.toml").write_text('formula = "claims ~ age"\n')
        cluster.run_command("dataset", "create", self.dataset, *dataset_options or ["--workers=1"])

    def get_path(self, night, worker="w0"):
        return self.cluster.data_root / worker / self.dataset / f"{night}.parquet"

    def deliver_file(self, night, seed=None, worker="w0"):
        write_table(create_table(ROW_COUNT, seed or night), self.get_path(night, worker))

    def commit_as_first_model(self, file_count):
        self.cluster.client.commit_dataset(self.dataset, expect_rows=file_count * ROW_COUNT)

    def run_night(self, night, *options, corrected=(), prefixes=("",)):
        lines = [f"{x}{name}.parquet\n" for x in prefixes for name in (night, *corrected)]
        return self.run_script(night, *INCREMENTAL_OPTIONS, *options, lines=lines)

    def run_script(self, night, *options, lines=()):
        """Return the published row count, or None if the night is refused."""
        environment = create_environment(self.cluster.configuration_path)
        environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
        environment["PATH"] = f"{self.directory / 'bin'}:{environment['PATH']}"
        exit_code = subprocess.run(
            [NIGHTLY_SCRIPT, self.dataset, "model.toml", "fits", str(night), *options],
            env=environment | {"MAX_RATE_CHANGE": "0.9"},
            input="".join(lines).encode(),
            cwd=self.directory,
        ).returncode
        path = self.directory / f"fits/{night}.json"
        assert exit_code == (0 if path.exists() else 3)
        return None if exit_code else json.loads(path.read_text())["row_count"]


@pytest.mark.parametrize("has_later_delivery", [False, True])
@pytest.mark.parametrize("change", ["addition", "correction", "removal"])
def test_night_takes_only_a_snapshot_of_its_delivery(cluster, tmp_path, change, has_later_delivery):
    model = SecondModel(cluster, tmp_path)
    options = ["--remove=1.parquet"] if change == "removal" else []
    corrected = [1] if change == "correction" else []
    model.deliver_file(1)
    assert model.run_night(1) == ROW_COUNT
    assert model.run_night(2, *options, corrected=corrected) is None  # its file is late
    model.deliver_file(2)
    if change == "correction":
        model.deliver_file(1, seed=10)
    elif change == "removal":
        model.get_path(1).unlink()
    if has_later_delivery:
        model.deliver_file(3)
    file_count = 2 - len(options)
    model.commit_as_first_model(file_count + has_later_delivery)
    expected = None if has_later_delivery else file_count * ROW_COUNT
    assert model.run_night(2, *options, corrected=corrected) == expected


@pytest.mark.parametrize("is_removed", [False, True])
def test_later_change_of_an_unlisted_file_refuses_the_night(cluster, tmp_path, is_removed):
    model = SecondModel(cluster, tmp_path)
    model.deliver_file(1)
    assert model.run_night(1) == ROW_COUNT
    model.deliver_file(2)
    model.deliver_file(1, seed=10)
    if is_removed:
        model.get_path(1).unlink()
    model.commit_as_first_model(2 - is_removed)
    assert model.run_night(2) is None
    latest = cluster.client.get_dataset(model.dataset)["snapshot"]
    assert model.run_night(2, f"--parent={latest}") == (2 - is_removed) * ROW_COUNT


def test_first_night_takes_only_the_last_commit_of_its_list(cluster, tmp_path):
    model = SecondModel(cluster, tmp_path)
    for night in (1, 2, 3):
        model.deliver_file(night)
        model.commit_as_first_model(night)
    assert model.run_night(2) is None
    model.directory.joinpath("fits/.2.attempts").unlink()
    assert model.run_night(3) == 3 * ROW_COUNT


@pytest.mark.parametrize("prefixes", [[""], ["w0:", "w1:"]], ids=["bare", "qualified"])
def test_committed_night_of_worker_local_paths_is_published(cluster, tmp_path, prefixes):
    model = SecondModel(cluster, tmp_path, "--workers=2", "--worker-local-paths")
    for night in (1, 2):
        for index in range(2):
            model.deliver_file(night, seed=10 * night + index, worker=f"w{index}")
        model.commit_as_first_model(2 * night)
        assert model.run_night(night, prefixes=prefixes) == 2 * night * ROW_COUNT


@pytest.mark.parametrize("is_first_night", [False, True])
def test_delayed_removal_keeps_a_later_delivery(cluster, tmp_path, is_first_night):
    model = SecondModel(cluster, tmp_path)
    model.deliver_file(1)
    model.commit_as_first_model(1)
    assert is_first_night or model.run_night(1) == ROW_COUNT
    model.get_path(1).unlink()
    for night in (2, 3):
        model.deliver_file(night)
        cluster.client.commit_dataset(model.dataset, remove=["1.parquet"])
    options = ["--files=/dev/stdin", "--remove=*", *["--incremental"] * is_first_night]
    assert model.run_script(2, *options, lines=["2.parquet\n"]) is None
    assert cluster.client.get_dataset(model.dataset)["row_count"] == 2 * ROW_COUNT


def test_timely_removal_follows_a_manual_commit(cluster, tmp_path):
    model = SecondModel(cluster, tmp_path)
    model.deliver_file(1)
    assert model.run_night(1) == ROW_COUNT
    model.deliver_file(2)
    model.commit_as_first_model(2)
    model.deliver_file(3)
    assert model.run_script(3, f"--expect-rows={2 * ROW_COUNT}", "--remove=1.*") == 2 * ROW_COUNT


@pytest.mark.parametrize("has_later_delivery", [False, True])
def test_first_night_that_only_removes_gets_no_later_rows(cluster, tmp_path, has_later_delivery):
    model = SecondModel(cluster, tmp_path)
    for night in (1, 2):
        model.deliver_file(night)
    model.commit_as_first_model(2)
    model.get_path(1).unlink()
    model.commit_as_first_model(1)
    if has_later_delivery:
        model.deliver_file(4)
        model.commit_as_first_model(2)
    expected = None if has_later_delivery else ROW_COUNT
    assert model.run_script(3, *INCREMENTAL_OPTIONS, "--remove=1.parquet") == expected


@EQUAL_REWRITE
def test_rewrite_within_the_removed_glob_is_shared(cluster, tmp_path):
    model = SecondModel(cluster, tmp_path)
    model.deliver_file(1)
    assert model.run_night(1) == ROW_COUNT
    options = (f"--expect-rows={ROW_COUNT}", "--remove=*")
    assert model.run_script(2, *options) is None  # the rewrite has not arrived
    model.get_path(1).unlink()
    model.deliver_file(2)
    cluster.run_command("dataset", "commit", model.dataset, *options)
    assert model.run_script(2, *options) == ROW_COUNT


def test_first_night_shares_a_commit_that_precedes_its_dry_run(cluster, tmp_path):
    model = SecondModel(cluster, tmp_path)
    for night in (1, 2):
        model.deliver_file(night)
        model.commit_as_first_model(night)
    model.deliver_file(3)
    executable = Path(sys.executable).with_name("fewround")
    (wrapper := tmp_path / "bin/fewround").parent.mkdir()
    wrapper.write_text(
        f'#!/bin/sh\ncase "$*" in *--dry-run*) "{executable}" dataset commit {model.dataset} >&2\n'
        f'esac\nexec "{executable}" "$@"\n'
    )
    wrapper.chmod(0o755)
    assert model.run_night(3) == 3 * ROW_COUNT


def test_delayed_first_night_commits_no_unlisted_rename(cluster, tmp_path):
    model = SecondModel(cluster, tmp_path)
    for night in (1, 2):
        model.deliver_file(night)
        model.commit_as_first_model(night)
    expected = cluster.client.get_dataset(model.dataset)["snapshot"]
    model.get_path(1).rename(model.get_path(3))
    model.run_night(2)
    assert cluster.client.get_dataset(model.dataset)["snapshot"] == expected


def test_delayed_night_omits_a_later_correction_of_a_listed_file(cluster, tmp_path):
    model = SecondModel(cluster, tmp_path)
    model.deliver_file(1)
    assert model.run_night(1) == ROW_COUNT
    model.deliver_file(2)
    model.commit_as_first_model(2)
    write_table(create_table(2 * ROW_COUNT, 10), model.get_path(2))
    model.commit_as_first_model(3)
    lines = ["1.parquet\n", "2.parquet\n"]
    assert model.run_script(2, "--files=/dev/stdin", lines=lines) in (None, 2 * ROW_COUNT)


@pytest.mark.parametrize("is_delayed", [False, True])
def test_delayed_reinstatement_keeps_a_later_removal(cluster, tmp_path, is_delayed):
    model = SecondModel(cluster, tmp_path)
    for night in (1, 2):
        model.deliver_file(night)
    options = (f"--expect-rows={2 * ROW_COUNT}", "--reinstate=2.parquet")
    removal = (f"--expect-rows={ROW_COUNT}", "--remove=2.parquet")
    assert model.run_script(1, *options) == 2 * ROW_COUNT
    for commit_options in [removal, *[options, removal] * is_delayed]:
        cluster.run_command("dataset", "commit", model.dataset, *commit_options)
    assert model.run_script(2, *options) is None  # even one removal may have followed the night
    latest = cluster.client.get_dataset(model.dataset)["snapshot"]
    assert model.run_script(2, *options, f"--parent={latest}") == 2 * ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The removal may follow the night.")
def test_timely_reinstatement_after_a_removal_is_published(cluster, tmp_path):
    model = SecondModel(cluster, tmp_path)
    for night in (1, 2):
        model.deliver_file(night)
    options = (f"--expect-rows={2 * ROW_COUNT}", "--reinstate=2.parquet")
    removal = (f"--expect-rows={ROW_COUNT}", "--remove=2.parquet")
    assert model.run_script(1, *options) == 2 * ROW_COUNT
    cluster.run_command("dataset", "commit", model.dataset, *removal)
    assert model.run_script(2, *options) == 2 * ROW_COUNT


@pytest.mark.parametrize("change", [pytest.param("rewrite", marks=EQUAL_REWRITE), "next_rename"])
def test_first_night_takes_the_commit_of_its_delivery(cluster, tmp_path, change):
    model = SecondModel(cluster, tmp_path)
    model.deliver_file(1)
    model.commit_as_first_model(1)
    model.deliver_file(2)
    if change == "rewrite":
        model.get_path(1).unlink()
        options = (f"--expect-rows={ROW_COUNT}", "--remove=*")
        cluster.run_command("dataset", "commit", model.dataset, *options)
        assert model.run_script(2, *options) == ROW_COUNT
    else:
        model.commit_as_first_model(2)
        model.get_path(1).rename(model.get_path(3))
        assert model.run_night(2) == 2 * ROW_COUNT
