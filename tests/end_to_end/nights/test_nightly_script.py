"""deploy/nightly.sh publishes only a night's own rows, within the limits, also when repeated."""

import json
import shutil

import pandas as pd
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround import ClientError, Fit
from tests.support.cluster import run_cluster
from tests.support.nights import (
    NIGHTLY_SCRIPT,
    ROW_COUNT,
    STRICT_LIMIT,
    Nights,
    count_rows,
    run_script,
)
from tests.support.runs import assert_is_pooled_fit, create_rows

CORRECTION = "--remove=2.parquet", "--idempotency-key", "corrected"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("nights")
    (root / "data/w0").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def nights(cluster, tmp_path):
    """Night 1 is published."""
    created = Nights(cluster, tmp_path)
    created.write_file(1)
    created.run_night(1)
    return created


@pytest.fixture
def held(nights):
    """The result of night 2, which has broken a limit."""
    nights.write_file(2)
    message = nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    result = nights.read_held_result(2)
    assert f"ACCEPT_JOB={result['job_id']}" in message
    return result


def test_script_is_short():
    assert len(NIGHTLY_SCRIPT.read_text().splitlines()) < 80


def test_incremental_night_needs_the_preceding_night(nights):
    nights.run_night(2, "--incremental", listed=[2], exit_code=3)
    nights.write_file(3)
    assert "Run that night first" in nights.run_night(3, "--incremental", listed=[3], exit_code=3)
    nights.write_file(2)
    assert "3.parquet" in nights.run_night(2, "--incremental", listed=[2], exit_code=3)
    for night, options in ((2, ["--previous=1"]), (3, [])):
        result = nights.run_night(night, "--incremental", *options, listed=[night])
        assert result["row_count"] == night * ROW_COUNT


def test_committed_night_keeps_its_snapshot_beside_the_next_delivery(nights, held):
    nights.write_file(3)
    assert "conflicting_delivery" in nights.run_night(2, listed=[1, 2, 3], exit_code=3)
    assert nights.accept_night(2, "--json")["row_count"] == 2 * ROW_COUNT


def test_interrupted_night_is_published_with_its_own_rows(nights):
    nights.write_file(2)
    nights.interrupt_night(2)
    nights.write_file(3)
    previous_id = nights.run_night(3)["manifest"]["refit"]["job_id"]
    result = nights.run_night(2)
    assert (result["job_id"], result["row_count"]) == (previous_id, 2 * ROW_COUNT)


def test_correction_needs_a_new_key_and_supersedes_the_first_call(nights, held):
    nights.write_file(2, seed=20)
    assert "a new --idempotency-key" in nights.run_night(2, "--remove=2.parquet", exit_code=3)
    nights.run_night(2, *CORRECTION, exit_code=3, **STRICT_LIMIT)
    expected = nights.read_held_result(2)
    assert "has corrected" in nights.run_night(2, exit_code=3)
    assert nights.read_held_result(2) == expected != held
    latest = nights.describe_dataset()["snapshot"]
    assert nights.accept_night(2, *CORRECTION)["manifest"]["snapshot"] == latest
    nights.write_file(3)
    assert nights.run_night(3, "--incremental", listed=[3])["row_count"] == 3 * ROW_COUNT


@pytest.mark.parametrize("night", [1, 2])
def test_correction_of_an_interrupted_night_supersedes_its_result(cluster, tmp_path, night):
    nights = Nights(cluster, tmp_path)
    for number in range(1, night + 1):
        nights.write_file(number)
        (nights.interrupt_night if number == night else nights.run_night)(number)
    nights.write_file(night, seed=20)
    result = nights.run_night(night, f"--remove={night}.parquet", "--idempotency-key=fix")
    assert result["manifest"]["snapshot"] == nights.describe_dataset()["snapshot"]
    shutil.rmtree(nights.output_directory)
    assert "has corrected" in nights.run_night(night, exit_code=3)


def test_correction_of_one_file_judges_the_nights_other_files_again(nights):
    nights.write_file(2)
    for name in (20, 21):
        nights.write_file(name, rate=0)
    nights.run_night(2, count_rows(4), exit_code=3)
    for name in (20, 21):
        nights.write_file(name)
        options = count_rows(4), f"--remove={name}.parquet", f"--idempotency-key={name}"
        message = nights.run_night(2, *options, exit_code=3)
        assert ("within its limits" in message) == (name == 21)
    nights.accept_night(2, *options)
    nights.write_file(3)
    assert "held_deliveries" not in nights.run_night(3, count_rows(5))


def test_refused_correction_stops_the_first_call_until_it_is_abandoned(nights):
    nights.write_file(2)
    nights.interrupt_night(2)
    nights.write_file(2, seed=20)
    assert "ambiguous_changes" in nights.run_night(2, "--idempotency-key=fix", exit_code=3)
    assert ".2.corrected" in nights.run_night(2, exit_code=3)
    (nights.output_directory / ".2.corrected").unlink()
    nights.run_night(2)


def test_reviewed_result_stays_until_it_is_accepted(nights, held):
    with pytest.raises(ClientError, match="keeps"):
        nights.cluster.client.delete_job(held["job_id"])
    nights.run_night(2, ACCEPT_JOB="other", exit_code=3, **STRICT_LIMIT)
    nights.write_file(3)
    assert "changes of delivery '2'" in nights.run_night(3, exit_code=3)
    assert nights.run_night(2, ACCEPT_JOB=held["job_id"], **STRICT_LIMIT) == held
    assert nights.run_night(3)["manifest"]["refit"]["job_id"] == held["job_id"]


def test_accepted_job_does_not_replace_a_correction(nights, held):
    nights.write_file(2, seed=20)
    result = nights.accept_night(2, *CORRECTION, ACCEPT_JOB=held["job_id"])
    assert result["manifest"]["snapshot"] != held["manifest"]["snapshot"]


@pytest.mark.parametrize("loss", ["directory", "records"])
def test_limits_apply_in_a_new_directory(nights, loss):
    if loss == "directory":
        shutil.rmtree(nights.output_directory)
    else:
        ignored, moved = shutil.ignore_patterns(".*"), nights.directory / "model=frequency"
        nights.output_directory = shutil.copytree(nights.output_directory, moved, ignore=ignored)
    nights.write_file(2)
    assert "ACCEPT_JOB" in nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    assert "refit" in nights.accept_night(2, "--json")["manifest"]


def test_new_fit_and_changed_model_keep_the_limits(nights):
    nights.write_file(2, rate=0)
    for variables in ({}, {"NEW_FIT": "1"}):
        assert "2.parquet" in nights.run_night(2, exit_code=3, **variables)
    assert "refit" in nights.accept_night(2, MAX_DELIVERY_RATIO="1e6")["manifest"]
    assert "refit" not in nights.run_night(3, count_rows(2), NEW_FIT="1")["manifest"]
    (nights.directory / "model.toml").write_text('formula = "claims ~ 1"\nexposure = "exposure"\n')
    nights.run_night(4, count_rows(2), exit_code=3, MAX_RATE_CHANGE="0.01")
    job_id = nights.read_held_result(4)["job_id"]
    result = nights.run_night(4, count_rows(2), MAX_RATE_CHANGE="0.01", ACCEPT_JOB=job_id)
    assert (result["job_id"], len(result["coefficients"])) == (job_id, 1)


def test_lost_file_is_published_again_with_the_same_bytes(nights):
    nights.run_night(2, exit_code=3)  # its file is late
    nights.write_file(2)
    nights.run_night(2)
    rows = pd.concat([create_rows(seed, ROW_COUNT) for seed in (1, 2)], ignore_index=True)
    assert_is_pooled_fit(Fit.load(path := nights.output_directory / "2.json"), rows)
    content = path.read_bytes()
    nights.write_file(3)
    nights.commit_files()
    for is_lost in (False, True):
        if is_lost:
            path.unlink()
        nights.run_night(2)
        assert (path.read_bytes(), nights.describe_dataset()["block_count"]) == (content, 3)


def test_model_name_connects_the_script_with_the_model_commands(nights):
    for night in (1, 2):
        nights.write_file(night)
        result = nights.run_night(night, model=f"container-{night}", MODEL_NAME=nights.dataset)
    assert "refit" in result["manifest"]
    assert nights.cluster.client.get_model_fit(nights.dataset).job_id == result["job_id"]


def test_replaced_design_file_causes_a_new_fit(nights):
    for night, approved_night, is_refit in [(2, 1, False), (3, 1, True), (4, 3, False)]:
        design_path = nights.directory / "design.json"
        shutil.copy(nights.output_directory / f"{approved_night}.json", design_path)
        nights.write_file(night)
        result = nights.run_night(night, DESIGN_FROM="design.json")
        assert ("refit" in result["manifest"]) == is_refit


def test_design_job_may_be_deleted(nights):
    job_id = nights.cluster.client.fit(nights.dataset, "claims ~ C(area)").job_id
    nights.write_file(2)
    assert "refit" not in nights.run_night(2, DESIGN_FROM=job_id)["manifest"]
    nights.cluster.client.delete_job(job_id)
    nights.write_file(3)
    assert "refit" in nights.run_night(3, DESIGN_FROM=job_id)["manifest"]


def test_call_that_no_repetition_can_publish_is_a_usage_error(nights):
    nights.write_file(2)
    words = nights.dataset, "model.toml", nights.output_directory, 2, "--json"
    assert run_script(nights.cluster, words).returncode == 2  # nothing states the result
    nights.run_night(2, "--dry-run", exit_code=2)
    nights.run_night(2, "--incremental", "--files=/dev/null", listed=[2], exit_code=2)
    nights.run_night(2, "--unknown=1", exit_code=2)
    nights.run_night(2, "--idempotency-key", exit_code=2)
    nights.run_night(2, MAX_RATE_CHANGE="5", exit_code=2)
    (nights.directory / "model.toml").unlink()
    nights.run_night(2, exit_code=2)
    assert nights.describe_dataset()["row_count"] == ROW_COUNT


def test_usage_error_does_not_make_other_nights_delayed(nights):
    nights.run_night(99, "--unknown=1", exit_code=2)
    nights.write_file(2)
    nights.commit_files()
    nights.write_file(3)
    assert nights.run_night(3)["row_count"] == 3 * ROW_COUNT
    nights.run_night(4, "--unknown=1", exit_code=2)
    nights.write_file(4)
    assert "Run that night first" in nights.run_night(5, "--incremental", listed=[4], exit_code=3)
    assert nights.run_night(4)["row_count"] == 4 * ROW_COUNT


def test_absent_volume_is_no_correction_of_a_committed_night(nights, held):
    shutil.move(nights.root, nights.directory / "unmounted")
    assert held["job_id"] in nights.run_night(2, exit_code=3, **STRICT_LIMIT)


@pytest.mark.parametrize("has_deletion", [False, True])
def test_committed_night_keeps_its_version_of_a_delta_table(cluster, tmp_path, has_deletion):
    nights = Nights(cluster, tmp_path)
    write_deltalake(nights.root, create_rows(1, ROW_COUNT))
    nights.run_night(1)
    write_deltalake(nights.root, create_rows(2, ROW_COUNT), mode="append")
    nights.run_night(2, exit_code=3, **STRICT_LIMIT)
    DeltaTable(nights.root).optimize.compact()
    if has_deletion:
        DeltaTable(nights.root).delete("claims > 0")
    write_deltalake(nights.root, create_rows(3, ROW_COUNT), mode="append")
    assert nights.accept_night(2)["row_count"] == 2 * ROW_COUNT


def test_night_of_another_dataset_is_fitted_anew_against_the_last_one(nights):
    first_id = json.loads((nights.output_directory / "1.json").read_bytes())["job_id"]
    nights.dataset += "-new"
    nights.cluster.client.create_dataset(nights.dataset, 1)
    nights.write_file(2)
    nights.run_night(2, count_rows(1), exit_code=3, **STRICT_LIMIT)
    result = nights.accept_night(2, count_rows(1))
    assert (result["row_count"], result["changes"]["previous_job_id"]) == (ROW_COUNT, first_id)


def test_unrelated_fit_is_not_a_night(nights):
    (directory := nights.directory / "other").mkdir()
    options = ("--formula", "age ~ 1", "--family", "gamma", "--output", directory / "age.json")
    nights.cluster.run_command("fit", nights.dataset, *options)
    (directory / "settings-2.json").write_text("[1]")
    nights.write_file(2)
    assert "changes" not in nights.run_night(2, model="other", **STRICT_LIMIT)


@pytest.mark.parametrize("damage", ["truncated", "edited"])
def test_damaged_night_is_not_imported(nights, damage):
    path = shutil.copytree(nights.output_directory, nights.directory / "copy") / "1.json"
    content = path.read_text()
    edited = content.replace('"deviance":', '"deviance":1', 1)
    path.write_text(content[:100] if damage == "truncated" else edited)
    nights.write_file(2)
    assert "move it out of the directory" in nights.run_night(2, model="copy", exit_code=1)
    path.write_text(content, encoding="utf-16")  # as a Windows shell saves it
    assert "refit" in nights.run_night(2, model="copy")["manifest"]
