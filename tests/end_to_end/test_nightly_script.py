"""deploy/nightly.sh publishes only a night's own rows, within the limits, also when repeated."""

import hashlib
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from deltalake import DeltaTable, write_deltalake

from tests.support.cluster import create_environment, run_cluster
from tests.support.fits import create_policies

NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"
MODEL = 'formula = "claims ~ C(area) + age"\nexposure = "exposure"\n'
ROW_COUNT = 3000
STRICT_LIMIT = {"MAX_RATE_CHANGE": "1e-9"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("nights")
    (root / "data/worker").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


class Nights:
    """A dataset, its output directory, and a published first night."""

    def __init__(self, cluster, root):
        self.cluster, self.root, self.dataset = cluster, root, root.name
        self.output_directory = root / "fits"
        (root / "model.toml").write_text(MODEL)
        cluster.client.create_dataset(self.dataset, 1)
        self.deliver_file(1)
        self.run_night(1)

    def deliver_file(self, night, seed=None):
        (directory := self.cluster.data_root / "worker" / self.dataset).mkdir(exist_ok=True)
        rows = create_policies(ROW_COUNT, seed=seed or night)
        rows.to_parquet(directory / f"day-{night}.parquet", index=False)

    def run_night(self, night, *options, listed=(), exit_code=0, **variables):
        """Return the published result, or standard error. `listed` nights are piped to --files."""
        statement = "--files=/dev/stdin" if listed else f"--expect-rows={night * ROW_COUNT}"
        environment = create_environment(self.cluster.configuration_path)
        environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
        arguments = [self.dataset, "model.toml", self.output_directory.name, str(night)]
        process = subprocess.run(
            [NIGHTLY_SCRIPT, *arguments, statement, *options],
            env=environment | {"MAX_RATE_CHANGE": "0.9"} | variables,
            input="".join(f"day-{number}.parquet\n" for number in listed),
            cwd=self.root,
            capture_output=True,
            text=True,
        )
        path = self.output_directory / f"{night}.json"
        assert (process.returncode, path.exists()) == (exit_code, not exit_code), process.stderr
        if "--json" in options and not exit_code:
            assert json.loads(process.stdout)["status"] == "complete"
        return process.stderr if exit_code else json.loads(path.read_bytes())

    def read_pending_result(self, night):
        return json.loads((self.output_directory / f".{night}.json").read_bytes())

    def count_committed_rows(self):
        return self.cluster.client.get_dataset(self.dataset)["row_count"]


@pytest.fixture
def nights(cluster, tmp_path):
    return Nights(cluster, tmp_path)


def test_incremental_night_needs_the_preceding_nights_snapshot(nights):
    nights.run_night(2, "--incremental", listed=[2], exit_code=3)  # its file is late
    nights.deliver_file(3)
    assert "run that night first" in nights.run_night(3, "--incremental", listed=[3], exit_code=3)
    for night in (2, 3):
        nights.deliver_file(night)
    for night in (2, 3):
        result = nights.run_night(night, "--incremental", listed=[night])
        assert result["row_count"] == night * ROW_COUNT
    result["manifest"]["snapshot"] = "0" * 16  # as after the restore of an earlier backup
    (nights.output_directory / "3.json").write_text(json.dumps(result))
    nights.deliver_file(4)
    options = {"listed": [4], "exit_code": 3, "NEW_FIT": "1"}
    assert "stale_parent" in nights.run_night(4, "--incremental", **options)


def test_uncommitted_night_neither_undoes_nor_takes_a_later_nights_commit(nights):
    options = ("--remove", "day-*")
    nights.run_night(2, *options, listed=[1, 2], exit_code=3)
    nights.deliver_file(2)
    nights.deliver_file(3)
    nights.run_night(3, *options, listed=[1, 2, 3])
    nights.run_night(2, *options, listed=[1, 2], exit_code=3)
    for night in (0, 2, 2.5):
        nights.run_night(night, listed=[1, 2, 3], exit_code=3)
    assert nights.count_committed_rows() == 3 * ROW_COUNT


@pytest.mark.parametrize("is_snapshot_recorded", [True, False])
def test_committed_night_keeps_its_snapshot_beside_the_next_delivery(nights, is_snapshot_recorded):
    nights.deliver_file(2)
    nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    if not is_snapshot_recorded:  # as if the script was killed while its job ran
        path = nights.output_directory / ".2.attempts"
        path.write_text(" ".join(path.read_text().split()[:2]) + "\n")
    nights.deliver_file(3)
    assert "other options" in nights.run_night(2, listed=[1, 2, 3], exit_code=3)
    assert nights.run_night(2, "--json")["row_count"] == 2 * ROW_COUNT


def test_correction_needs_a_new_key_and_supersedes_the_first_call(nights):
    nights.deliver_file(2)
    nights.run_night(2, "--incremental", listed=[2], exit_code=3, **STRICT_LIMIT)
    nights.deliver_file(2, seed=20)
    assert "reused_key" in nights.run_night(2, "--incremental", listed=[2], exit_code=3)
    assert "reused_key" in nights.run_night(2, listed=[1, 2], exit_code=3)
    options = ("--incremental", "--idempotency-key", "corrected")
    nights.run_night(2, *options, listed=[2], exit_code=3, **STRICT_LIMIT)
    expected = nights.read_pending_result(2)
    assert "has corrected" in nights.run_night(2, "--incremental", listed=[2], exit_code=3)
    assert nights.read_pending_result(2) == expected
    latest = nights.cluster.client.get_dataset(nights.dataset)["snapshot"]
    assert nights.run_night(2, *options, listed=[2])["manifest"]["snapshot"] == latest


def test_accepted_result_is_published_after_its_job_is_deleted(nights):
    nights.deliver_file(2)
    nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    expected = nights.read_pending_result(2)
    nights.cluster.client.delete_job(expected["job_id"])
    assert nights.run_night(2, ACCEPT_JOB=expected["job_id"], **STRICT_LIMIT) == expected


def test_limits_apply_without_the_records_of_the_published_nights(nights):
    for path in nights.output_directory.glob(".*"):
        path.unlink()
    nights.deliver_file(2)
    assert "ACCEPT_JOB" in nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    assert "changes" in nights.run_night(2, "--json")


def test_replaced_design_file_causes_a_new_fit(nights):
    for night, approved_night, is_refit in [(2, 1, False), (3, 1, True), (4, 3, False)]:
        shutil.copy(nights.output_directory / f"{approved_night}.json", nights.root / "design.json")
        nights.deliver_file(night)
        result = nights.run_night(night, DESIGN_FROM="design.json")
        assert ("refit" in result["manifest"]) == is_refit


def test_call_that_no_repetition_can_publish_is_a_usage_error(nights):
    nights.deliver_file(2)
    nights.run_night(2, "--dry-run", exit_code=2)
    nights.run_night(2, "--incremental", "--files=/dev/null", listed=[2], exit_code=2)
    nights.run_night(2, "--unknown=1", exit_code=2)
    (nights.root / "model.toml").unlink()
    nights.run_night(2, exit_code=2)
    assert nights.count_committed_rows() == ROW_COUNT


def test_usage_error_does_not_make_other_nights_delayed(nights):
    nights.run_night(99, "--unknown=1", exit_code=2)
    nights.deliver_file(2)
    nights.cluster.client.commit_dataset(nights.dataset)
    nights.deliver_file(3)
    assert nights.run_night(3)["row_count"] == 3 * ROW_COUNT
    nights.run_night(4, "--unknown=1", exit_code=2)
    nights.deliver_file(4)
    assert "run that night first" in nights.run_night(5, "--incremental", listed=[4], exit_code=3)
    assert nights.run_night(4)["row_count"] == 4 * ROW_COUNT


def test_absent_volume_is_no_correction_of_a_committed_night(nights):
    nights.deliver_file(2)
    nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    shutil.move(nights.cluster.data_root / "worker" / nights.dataset, nights.root / "unmounted")
    assert "ACCEPT_JOB" in nights.run_night(2, exit_code=3, **STRICT_LIMIT)


@pytest.mark.parametrize("has_deletion", [False, True])
def test_delta_compaction_is_no_correction_of_a_committed_night(cluster, tmp_path, has_deletion):
    class DeltaNights(Nights):
        def deliver_file(self, night):
            rows = create_policies(ROW_COUNT, seed=night)[["claims", "area", "age", "exposure"]]
            write_deltalake(directory, rows.astype({"area": str}), mode="append")

    directory = cluster.data_root / "worker" / tmp_path.name
    nights = DeltaNights(cluster, tmp_path)
    nights.deliver_file(2)
    nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    DeltaTable(directory).optimize.compact()
    if has_deletion:
        DeltaTable(directory).delete("claims > 0")
    nights.deliver_file(3)
    if has_deletion:
        assert "reused_key" in nights.run_night(2, exit_code=3)
    else:
        assert nights.run_night(2)["row_count"] == 2 * ROW_COUNT


def test_accepted_job_does_not_replace_a_correction(nights):
    nights.deliver_file(2)
    nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    reviewed = nights.read_pending_result(2)
    nights.deliver_file(2, seed=20)
    result = nights.run_night(2, "--idempotency-key=corrected", ACCEPT_JOB=reviewed["job_id"])
    assert result["manifest"]["snapshot"] != reviewed["manifest"]["snapshot"]


def test_incremental_night_shares_only_its_own_commit_with_another_directory(nights):
    first = nights.output_directory
    second, third = (shutil.copytree(first, nights.root / x) for x in ("second", "third"))
    for night, directory in [(2, first), (2, second), (3, first)]:
        nights.output_directory = directory
        nights.deliver_file(night)
        key = f"--idempotency-key={directory.name}"  # as another model's key differs
        result = nights.run_night(night, "--incremental", key, listed=[night])
        assert result["row_count"] == night * ROW_COUNT
    nights.output_directory = third
    for _ in range(2):
        assert "later night's rows" in nights.run_night(2, "--incremental", listed=[2], exit_code=3)
    assert nights.run_night(3)["row_count"] == 3 * ROW_COUNT


def test_correction_does_not_follow_a_snapshot_that_a_restore_discarded(nights):
    nights.deliver_file(2)
    (nights.output_directory / ".2.attempts").write_text(f"digest key {'0' * 16} request\n")
    result = nights.run_night(2, "--incremental", "--idempotency-key=new", listed=[2])
    assert result["row_count"] == 2 * ROW_COUNT


def test_records_are_read_from_a_directory_with_an_equals_sign(nights):
    nights.output_directory = nights.output_directory.rename(nights.root / "model=frequency")
    nights.deliver_file(2)
    nights.run_night(2, "--incremental", listed=[2], exit_code=3, **STRICT_LIMIT)
    (nights.output_directory / ".2.json").unlink()
    nights.deliver_file(2, seed=20)
    nights.run_night(2, "--incremental", "--idempotency-key=corrected", listed=[2])


def test_first_incremental_night_of_another_dataset_is_published(nights):
    nights.dataset += "-new"
    nights.cluster.client.create_dataset(nights.dataset, 1)
    nights.deliver_file(2)
    assert nights.run_night(2, "--incremental", listed=[2])["row_count"] == ROW_COUNT


def test_unrelated_fit_is_not_a_night(nights):
    (directory := nights.root / "other").mkdir()
    options = ("--formula", "age ~ 1", "--family", "gamma", "--output", directory / "age.json")
    nights.cluster.run_command("fit", nights.dataset, *options)
    nights.output_directory = directory
    nights.deliver_file(2)
    assert "changes" not in nights.run_night(2, **STRICT_LIMIT)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_design_file_that_an_earlier_release_recorded_by_name(nights, is_replaced):
    design_path = shutil.copy(nights.output_directory / "1.json", nights.root / "design.json")
    digest = hashlib.sha256(f"{nights.dataset} design.json\n{MODEL}".encode()).hexdigest()
    (record_path := nights.output_directory / ".1.inputs").write_text(f"{digest[:32]}\n")
    recorded_at = design_path.stat().st_ctime + (-1 if is_replaced else 1)
    os.utime(record_path, (recorded_at, recorded_at))
    nights.deliver_file(2)
    assert ("refit" in nights.run_night(2, DESIGN_FROM="design.json")["manifest"]) != is_replaced
