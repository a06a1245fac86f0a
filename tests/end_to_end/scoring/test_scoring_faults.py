"""Each row is in the output once, or the output is removed, when nodes fail during its job."""

import os
import random
import shutil
import time
from contextlib import contextmanager

import psutil
import pytest

from tests.end_to_end.portfolio import FORMULA, write_blocks
from tests.support.cluster import run_cluster, wait_until
from tests.support.outputs import (
    check_output,
    create_policies,
    find_paths,
    get_output_root,
    list_staged_files,
    submit_scoring,
    wait_for_cleanup,
    wait_for_result,
)

TABLE = create_policies(1_500_000)
SEED_COUNT = int(os.environ.get("FEWROUND_SCORING_SEED_COUNT", "3"))


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    root = tmp_path_factory.mktemp("scoring")
    write_blocks(TABLE, root / "data", block_count=12, replicas=2)
    with run_cluster(
        root / "data", root / "state", replica_count=2, coordinator_count=2
    ) as cluster:
        yield cluster, cluster.client.fit("claims", FORMULA, exposure="exposure")


@pytest.fixture
def cluster(deployment):
    yield (cluster := deployment[0])
    cluster.recover()
    wait_for_cleanup(cluster)
    for path in get_output_root(cluster).glob("*/[!.]*"):
        shutil.rmtree(path)


@pytest.fixture
def fit(deployment):
    return deployment[1]


@contextmanager
def block_preparation(cluster, name, worker):
    """`worker` reads a FIFO as the manifest of `name`, so the job waits before its record."""
    (directory := get_output_root(cluster) / worker / name).mkdir(parents=True)
    os.mkfifo(directory / "_manifest.json")
    descriptor = os.open(directory / "_manifest.json", os.O_RDWR)
    try:
        yield
    finally:
        shutil.rmtree(directory)
        os.close(descriptor)


def has_prepared(cluster, worker, job_id):
    lines = cluster.get_node(worker).log_path.read_text().splitlines()
    return any("output_step" in line and job_id in line for line in lines)


def start_publication(cluster, fit, name, stop_worker, **options):
    """Return a job that w1 and w2 have published, and that waits for the stopped w0."""
    with block_preparation(cluster, name, "w1"):
        job_id = submit_scoring(cluster, fit, name, **options)
        wait_until(lambda: has_prepared(cluster, "w0", job_id))
        stop_worker("w0")
    wait_until(lambda: cluster.client.get_job(job_id)["status"] == "delayed")
    assert {path.parent.name for path in get_output_root(cluster).glob(f"*/{name}")} == {"w1", "w2"}
    return job_id


def wait_for_staged_file(cluster, worker):
    while not list_staged_files(cluster, worker):
        time.sleep(0.002)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_replicas_score_the_rows_of_a_worker_that_stops_while_it_writes(cluster, fit, fault):
    with block_preparation(cluster, fault, "w0"):  # in case its task ends first
        job_id = submit_scoring(cluster, fit, fault)
        wait_for_staged_file(cluster, "w0")
        getattr(cluster, fault)("w0")
    check_output(cluster, result := wait_for_result(cluster, job_id), fit, TABLE)
    assert [entry["worker"] for entry in result["outputs"]] == ["w1", "w2"]
    assert list_staged_files(cluster, "w0")
    cluster.recover()
    wait_for_cleanup(cluster)
    check_output(cluster, result, fit, TABLE)


def test_rows_are_scored_again_if_a_worker_ends_after_its_task(cluster, fit):
    with block_preparation(cluster, "again", "w0"):
        job_id = submit_scoring(cluster, fit, "again")
        wait_until(lambda: has_prepared(cluster, "w1", job_id))
        cluster.kill("w0")
    check_output(cluster, result := wait_for_result(cluster, job_id), fit, TABLE)
    assert [item["name"] for item in result["manifest"]["exchanges"]].count("predictions") == 2


@pytest.mark.parametrize("loses_disk", [False, True])
def test_publication_waits_for_a_worker_through_a_failover(cluster, fit, loses_disk):
    name = f"returns-{loses_disk}"
    job_id = start_publication(cluster, fit, name, cluster.kill)
    cluster.kill(cluster.get_leader())
    wait_until(lambda: cluster.client.get_job(job_id)["status"] == "delayed")
    if loses_disk:
        shutil.rmtree(get_output_root(cluster) / "w0")
    cluster.recover()
    check_output(cluster, wait_for_result(cluster, job_id), fit, TABLE)


@pytest.mark.parametrize("ending", ["cancelled", "refused"])
def test_unfinished_publication_is_removed_and_frees_its_name(cluster, fit, ending):
    """The paused worker publishes its part when it resumes, after the job has ended."""
    timeout = 1 if ending == "refused" else 1800
    job_id = start_publication(cluster, fit, ending, cluster.pause, delay_timeout=timeout)
    if ending == "cancelled":
        cluster.client.cancel_job(job_id)
    assert wait_for_result(cluster, job_id)["status"] == ending
    cluster.client.delete_job(job_id)
    wait_for_cleanup_of_live_workers(cluster, ending)
    cluster.kill(cluster.get_leader())
    cluster.recover()
    wait_for_cleanup(cluster, ending)
    check_output(cluster, cluster.client.predict(fit, output_dataset=ending), fit, TABLE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The worker may have published.")
def test_replicas_score_the_rows_of_a_worker_that_ends_before_its_rename(cluster, fit):
    job_id = start_publication(cluster, fit, "unrenamed", cluster.kill, delay_timeout=1)
    assert wait_for_result(cluster, job_id)["status"] == "complete"


def wait_for_cleanup_of_live_workers(cluster, name):
    wait_until(lambda: not find_paths(cluster, f"w[12]/{name}"), 30)


def test_overwrite_waits_for_each_worker_with_the_earlier_output(cluster, fit):
    first = cluster.client.predict(fit, output_dataset="replaced")
    cluster.kill("w0")
    options = {"overwrite": True, "where": "policy < 9"}
    refused = submit_scoring(cluster, fit, "replaced", delay_timeout=0, **options)
    assert wait_for_result(cluster, refused)["reason"]["terms"] == ["w0"]
    check_output(cluster, first, fit, TABLE)
    job_id = submit_scoring(cluster, fit, "replaced", **options)
    cluster.recover()
    check_output(cluster, wait_for_result(cluster, job_id), fit, TABLE[:9])


@pytest.mark.parametrize("ending", ["cancelled", "refused"])
def test_unfinished_overwrite_restores_the_earlier_output(cluster, fit, ending):
    name, timeout = f"restored-{ending}", 5 if ending == "refused" else 1800
    first = cluster.client.predict(fit, output_dataset=name)
    cluster.pause("w1")
    job_id = submit_scoring(cluster, fit, name, overwrite=True, delay_timeout=timeout)
    wait_until(lambda: has_prepared(cluster, "w0", job_id))
    cluster.pause("w0")
    cluster.resume("w1")
    wait_until(lambda: find_paths(cluster, f"w1/.replaced/{name}/{job_id}"))
    if ending == "cancelled":
        cluster.client.cancel_job(job_id)
    assert wait_for_result(cluster, job_id)["status"] == ending
    cluster.kill(cluster.get_leader())
    cluster.recover()
    wait_for_cleanup(cluster, ".replaced/*")
    check_output(cluster, first, fit, TABLE)
    refusal = wait_for_result(cluster, submit_scoring(cluster, fit, name))
    assert first["job_id"] in refusal["reason"]["message"]
    check_output(
        cluster, cluster.client.predict(fit, output_dataset=name, overwrite=True), fit, TABLE
    )
    wait_for_cleanup(cluster, ".replaced/*")


@pytest.mark.parametrize("ending", ["cancelled", "complete"])
def test_restored_job_leaves_one_output_if_a_worker_missed_its_end(tmp_path, ending):
    write_blocks(table := TABLE[:6000], tmp_path / "data", replicas=2)
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as cluster:
        fit = cluster.client.fit("claims", FORMULA, exposure="exposure")
        root = get_output_root(cluster) / "w1"
        while not (root / "prices").exists():  # on a loaded machine, replicas may score its rows
            cluster.client.predict(fit, output_dataset="prices", overwrite=True)
        shutil.copytree(root / "prices", tmp_path / "old")
        cluster.pause("w1")
        job_id = submit_scoring(cluster, fit, "prices", overwrite=True)
        wait_until(lambda: has_prepared(cluster, "w0", job_id))
        cluster.pause("w0")
        cluster.resume("w1")
        wait_until(lambda: find_paths(cluster, f"w1/.replaced/prices/{job_id}"))
        cluster.back_up_store(tmp_path / "backup.zip")
        cluster.resume("w0")
        result = wait_for_result(cluster, job_id)
        wait_for_cleanup(cluster, ".replaced/*")
        cluster.kill("w1")
        # As if it had not received `finish`.
        (root / ".staging/prices.complete").unlink(missing_ok=True)
        shutil.copytree(tmp_path / "old", root / ".replaced/prices" / job_id)
        cluster.restore_store(tmp_path / "backup.zip", starts_nodes=False)  # the job waits for w1
        cluster.restart("coordinator-1")
        cluster.client.confirm_store()
        if ending == "cancelled":
            cluster.client.cancel_job(job_id)
        cluster.recover()
        resumed = wait_for_result(cluster, job_id)
        assert resumed["status"] == ending
        wait_for_cleanup(cluster, ".replaced/*")
        check_output(cluster, resumed if ending == "complete" else result, fit, table)


def test_job_that_waits_for_another_of_its_name_is_delayed(cluster, fit):
    first = start_publication(cluster, fit, "queued", cluster.kill)
    second = submit_scoring(cluster, fit, "queued", overwrite=True, where="policy < 9")
    wait_until(lambda: cluster.client.get_job(second)["status"] == "delayed")
    cluster.recover()
    assert wait_for_result(cluster, first)["status"] in ("complete", "refused")
    check_output(cluster, wait_for_result(cluster, second), fit, TABLE[:9])


def test_rows_are_scored_again_if_their_worker_is_drained_before_it_publishes(cluster, fit):
    try:
        with block_preparation(cluster, "drained", "w1"):
            job_id = submit_scoring(cluster, fit, "drained")
            wait_until(lambda: has_prepared(cluster, "w0", job_id))
            cluster.client.drain_worker("w0")
        check_output(cluster, result := wait_for_result(cluster, job_id), fit, TABLE)
        assert "w0" not in [entry["worker"] for entry in result["outputs"]]
    finally:
        cluster.client.undo_drain("w0")


def test_full_disk_moves_the_rows_or_fails_the_job(cluster, fit):
    def limit_file_size(name):
        process = psutil.Process(cluster.get_node(name).read_pid())
        for item in (process, *process.children()):
            item.rlimit(psutil.RLIMIT_FSIZE, (2**19, psutil.RLIM_INFINITY))

    try:
        limit_file_size("w0")
        result = cluster.client.predict(fit, output_dataset="moved")
        check_output(cluster, result, fit, TABLE)
        assert [entry["worker"] for entry in result["outputs"]] == ["w1", "w2"]
        limit_file_size("w1")
        failure = wait_for_result(cluster, submit_scoring(cluster, fit, "full"))
        assert "cannot write to its output_directory (File too large)" in failure["error"]
        wait_for_cleanup(cluster, "full")
    finally:
        cluster.restart("w0", "w1")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_output_is_whole_after_random_faults(cluster, fit, seed):
    generator, names = random.Random(seed), [f"random-{seed}-{index}" for index in range(3)]
    job_ids = [submit_scoring(cluster, fit, name) for name in [*names, names[0]]]
    for _ in range(3):
        time.sleep(generator.uniform(0, 0.6))
        node = generator.choice([*cluster.worker_names, cluster.get_leader()])
        if generator.random() < 0.5:
            cluster.restart(node)
        else:
            cluster.pause(node)
            time.sleep(generator.choice([0.1, 0.6, 3]))
            cluster.resume(node)
    results = [wait_for_result(cluster, job_id) for job_id in job_ids]
    complete = [result for result in results if result["status"] == "complete"]
    assert sorted(result["output_dataset"] for result in complete) == names, results
    for result in complete:
        check_output(cluster, result, fit, TABLE)
    cluster.recover()
    wait_for_cleanup(cluster)
    for result in complete:
        check_output(cluster, result, fit, TABLE)


def test_overwrite_needs_no_retired_worker(tmp_path):
    write_blocks(rows := TABLE[:3000], tmp_path / "data", replicas=2)
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as cluster:
        fit = cluster.client.fit("claims", FORMULA, exposure="exposure")
        worker = cluster.client.predict(fit, output_dataset="prices")["outputs"][0]["worker"]
        assert "  prices" in cluster.run_command("worker", "drain", worker, exit_code=3).stdout
        cluster.kill(worker)
        shutil.rmtree(get_output_root(cluster) / worker)
        refusal = cluster.run_command("dataset", "retire", "claims", worker, exit_code=3)
        assert "outputs: prices" in refusal.stderr
        cluster.client.retire_worker("claims", worker, allow_loss=True)
        result = cluster.client.predict(
            fit, output_dataset="prices", overwrite=True, delay_timeout=5
        )
        check_output(cluster, result, fit, rows)
