"""Thirty irregular nights of freMTPL2freq through `fewround run`, with faults and three models.

The file has no dates, so each policy is assigned to a random batch. The first delivery has 36
batches, which are 55% of the rows, and each later night adds one. The limits are the defaults.
"""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

from fewround import Fit
from tests.support.cluster import run_cluster, run_command, wait_until
from tests.support.fremtpl import DATA_PATH, FORMULA, MISSING_MESSAGE

NIGHT_COUNT, FIRST_BATCH_COUNT, WORKER_COUNT, REPLICA_COUNT = 30, 36, 4, 2
MAXIMUM_CALL_COUNT = 3
FALLBACK = "R24"
TERMS = "C(Area) + C(VehGas) + VehAge + DrivAge + BonusMalus + log(Density)"
MODELS = {
    "frequency": {"formula": FORMULA, "exposure": "Exposure"},
    "incidence": {"formula": f"HasClaim ~ {TERMS} + log(Exposure)", "family": "binomial"},
    "young": {
        "formula": f"ClaimNb ~ {TERMS}",
        "family": "negative_binomial",
        "shape": 2.0,
        "exposure": "Exposure",
        "where": "DrivAge < 40",
    },
}

# What the producer does, by night. Batch 35 + N is the one that night N adds.
RESTATED_BATCHES = {3: (35, 36, 37), 14: (47, 48), 16: (49, 50), 24: range(4, 36), 27: (61,)}
REMOVED_BATCHES = {8: 0, 12: 1, 17: 2, 28: 3}
COMPACTION_NIGHT, COMPACTED_BATCHES = 11, range(36, 46)
FULL_LIST_NIGHTS = (0, 11, 22)
BAD_NIGHT = 26

# The faults, by night.
LATE_COPY_NIGHT, SKIPPED_NIGHT = 6, 13
KILLED_LEADER_NIGHTS = (24, 25, 28, 29)  # until one kill has preceded the end of its run
STOPPED_WORKER, STOPPED_WORKER_NIGHTS = "w1", (15, 16, 17)
OLD_DISK_WORKER, OLD_DISK_NIGHTS, DISK_IMAGE_NIGHT = "w2", (21, 22), 2

# These regions have claims only in two batches, and R43 has no other rows.
CLAIM_BATCHES = {"R21": (39, 40), "R42": (1, 56), "R43": (0, 53)}
MERGED_NIGHTS = {"R21": range(4), "R42": range(12, 21), "R43": range(8, 18)}


def split_batches(frame):
    generator = np.random.default_rng(0)
    batches = generator.integers(FIRST_BATCH_COUNT + NIGHT_COUNT - 1, size=len(frame))
    is_moved = (frame.ClaimNb > 0) | (generator.random(len(frame)) < 0.9) | (frame.Region == "R43")
    for region, choices in CLAIM_BATCHES.items():
        is_selected = (is_moved & (frame.Region == region)).to_numpy()
        batches[is_selected] = generator.choice(choices, is_selected.sum())
    return dict(list(frame.groupby(batches)))


class Producer:
    """It overwrites and deletes its files in place, and states that with `delivery create`."""

    def __init__(self, directory, frame):
        self.directory, self.export_directory = directory, directory / "export"
        self.batches, self.files = split_batches(frame), {}
        self.export_directory.mkdir()

    def get_path(self, number):
        return self.export_directory / f"{number}.parquet"

    def get_rows(self):
        return pd.concat(self.files.values(), ignore_index=True)

    def write_file(self, number, rows):
        self.files[number] = rows.assign(HasClaim=(rows.ClaimNb > 0).astype(int))
        self.files[number].to_parquet(self.get_path(number), index=False)

    def delete_file(self, number):
        self.get_path(number).unlink()
        return self.files.pop(number)

    def deliver_night(self, night):
        """Change the files, and return the path of the delivery."""
        added = [FIRST_BATCH_COUNT + night - 1] if night else list(range(FIRST_BATCH_COUNT))
        for number in added:
            rows = self.batches[number]
            is_restated = any(number in numbers for numbers in RESTATED_BATCHES.values())
            is_absent = (is_restated & (rows.IDpol % 25 == 0)) | (night == BAD_NIGHT)
            self.write_file(number, rows.assign(ClaimNb=rows.ClaimNb.mask(is_absent, 0)))
        removed = list(RESTATED_BATCHES.get(night, ()))
        for number in removed:  # the late claims have arrived
            self.write_file(number, self.batches[number])
        added += removed
        if night in REMOVED_BATCHES:
            self.delete_file(REMOVED_BATCHES[night])
            removed.append(REMOVED_BATCHES[night])
        if night == COMPACTION_NIGHT:
            self.write_file(100, pd.concat(map(self.delete_file, COMPACTED_BATCHES)))
        changes = [*map(self.get_path, added), *(f"--remove={each}.parquet" for each in removed)]
        path = self.directory / f"{night}.jsonl"
        run_command(
            *("delivery", "create", self.export_directory),
            *(["--full"] if night in FULL_LIST_NIGHTS else changes),
            *("--dataset", "claims", "--name", f"night-{night}", "--output", path),
            *(["--previous", f"night-{night - 1}"] if night else []),
        )
        return path

    def copy_files(self, cluster, worker, night):
        """Give `worker` its replicas, and retain its other files, as `rsync --backup` does."""
        (directory := cluster.data_root / worker / "claims").mkdir(exist_ok=True)
        index = cluster.worker_names.index(worker)
        contents = {
            f"{number}.parquet": self.get_path(number).read_bytes()
            for number in self.files
            if (index - number) % WORKER_COUNT < REPLICA_COUNT
        }
        retained_directory = directory / f"_retained/night-{night}"
        for path in list(directory.glob("*.parquet")):
            if path.read_bytes() != contents.get(path.name):
                retained_directory.mkdir(parents=True, exist_ok=True)
                path.rename(retained_directory / path.name)
        for name, content in contents.items():
            if not (directory / name).exists():
                (directory / name).write_bytes(content)


def measure_drift(fit, rows, model):
    """Return the largest distance from statsmodels' estimate, in its standard errors."""
    import statsmodels.api as sm
    from formulaic import model_matrix

    rows = rows.query(model["where"]) if "where" in model else rows
    has_claims = rows.groupby("Region").ClaimNb.transform("any")
    rows = rows.assign(Region=rows.Region.where(has_claims, FALLBACK))
    response, matrix = model_matrix(model["formula"], rows, context={}, output="numpy")
    family = {
        "poisson": sm.families.Poisson(),
        "binomial": sm.families.Binomial(),
        "negative_binomial": sm.families.NegativeBinomial(alpha=1 / model.get("shape", 1)),
    }[model.get("family", "poisson")]
    exposure = rows.Exposure.to_numpy() if "exposure" in model else None
    glm = sm.GLM(np.ravel(response), np.asarray(matrix, float), family, exposure=exposure)
    estimate = fit.params.to_numpy()
    expected = glm.fit(start_params=estimate, method="newton", max_start_irls=0, tol=1e-8)
    assert expected.mle_retvals["converged"]
    assert fit.nobs == len(rows)
    return np.abs((estimate - expected.params) / expected.bse).max()


def inject_worker_faults(cluster, night, image_directory):
    """Return the workers that the copy of this night reaches."""
    directories = {
        "data": cluster.data_root / OLD_DISK_WORKER,
        "state": cluster.get_node(OLD_DISK_WORKER).state_directory,
    }
    if night in (DISK_IMAGE_NIGHT, OLD_DISK_NIGHTS[0]):
        cluster.kill(OLD_DISK_WORKER)
        for name, directory in directories.items():
            if night == DISK_IMAGE_NIGHT:
                shutil.copytree(directory, image_directory / name)
            else:
                shutil.rmtree(directory)
                (image_directory / name).rename(directory)
    if night in STOPPED_WORKER_NIGHTS:
        cluster.kill(STOPPED_WORKER)
        return set(cluster.worker_names) - {STOPPED_WORKER}
    cluster.recover()
    return set(cluster.worker_names) - ({OLD_DISK_WORKER} if night in OLD_DISK_NIGHTS else set())


def kill_leader_during_run(cluster, words, night):
    """Return a call's exit code and output, and whether its leader died before it had published."""
    leader, latest_job = cluster.get_leader(), cluster.client.list_jobs(1)[0]["job_id"]
    process = cluster.start_command(*words)
    wait_until(lambda: cluster.client.list_jobs(1)[0]["job_id"] != latest_job)
    for worker in cluster.worker_names:
        cluster.pause(worker)
    published = {cluster.client.get_model(name)["published"]["delivery"] for name in MODELS}
    cluster.kill(leader)
    for worker in cluster.worker_names:
        cluster.resume(worker)
    output = "".join(process.communicate())
    return process.returncode, output, f"night-{night - 1}" in published


def call_run(cluster, words):
    process = cluster.run_command(*words, exit_code=None)
    return process.returncode, process.stdout + process.stderr


@pytest.fixture
def cluster(tmp_path):
    for index in range(WORKER_COUNT):
        (tmp_path / f"data/w{index}").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=3) as running:
        running.client.create_dataset(
            "claims", WORKER_COUNT, REPLICA_COUNT, key="IDpol", require_deliveries=True
        )
        yield running
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files


def check_bad_night_stays_held(cluster, output_directory):
    name = f"night-{BAD_NIGHT}"
    words = "run", "claims", "--snapshot", name, "--output-dir", output_directory
    results = cluster.run_json(*words, exit_code=3)["results"]
    assert [result["status"] for result in results] == ["held"] * len(MODELS)
    assert not list(output_directory.glob(f"*/{name}.json"))


def check_early_fits_are_recomputed(cluster, output_directory):
    """Every file of night 1 has been restated, compacted or removed by now."""
    cluster.run_command("dataset", "vacuum", "claims", "--keep", 1)
    for worker in cluster.worker_names:
        cluster.run_command("block", "vacuum", cluster.data_root / worker / "claims")
    early_ids, latest_ids = (
        {file["id"] for file in cluster.client.list_files("claims", snapshot)["files"]}
        for snapshot in ("night-1", "latest")
    )
    assert not early_ids & latest_ids
    for name in MODELS:
        cluster.run_command("verify", output_directory / name / "night-1.json", "--recompute")


@pytest.mark.skipif(not DATA_PATH.exists(), reason=MISSING_MESSAGE)
def test_every_correct_night_is_published_without_a_person(cluster, tmp_path):
    frame = pd.read_parquet(DATA_PATH)
    factor = f"C(Region, levels={sorted(set(frame.Region))}, fallback='{FALLBACK}')"
    for name, model in MODELS.items():
        formula = model["formula"].replace("C(Region)", factor)
        cluster.client.create_model(name, "claims", **model | {"formula": formula})
    producer, output_directory = Producer(tmp_path, frame), tmp_path / "fits"
    backlog, repeated_nights, drifts, is_interrupted = [], [], {}, False
    with ThreadPoolExecutor(2) as executor:
        for night in range(NIGHT_COUNT):
            backlog.append(producer.deliver_night(night))
            workers = inject_worker_faults(cluster, night, tmp_path / "image")
            words = "run", "claims", "--delivery", *backlog, "--output-dir", output_directory
            if night == LATE_COPY_NIGHT:
                cluster.run_command(*words, exit_code=75)
            for worker in workers:
                producer.copy_files(cluster, worker, night)
            if night == SKIPPED_NIGHT:
                continue
            if any(night == nights.stop for nights in MERGED_NIGHTS.values()):
                # An analyst fits the earlier snapshot, which lacks a level of the new file.
                formula = FORMULA.replace("C(Region)", factor)
                cluster.run_command("fit", "claims", "--formula", formula, "--exposure", "Exposure")
            if night in KILLED_LEADER_NIGHTS and not is_interrupted:
                exit_code, output, is_interrupted = kill_leader_during_run(cluster, words, night)
                print(f"The kill of night {night} interrupted its run: {is_interrupted}")
            else:
                exit_code, output = call_run(cluster, words)
            while exit_code == 75 and repeated_nights.count(night) < MAXIMUM_CALL_COUNT - 1:
                repeated_nights.append(night)
                exit_code, output = call_run(cluster, words)
            if night == BAD_NIGHT + 1:  # it replaces the held file, and so inherits its hold
                assert (exit_code, output.count("within its limits")) == (3, len(MODELS)), output
                for job_id in re.findall(r"model accept (\w+)", output):
                    cluster.run_command("model", "accept", job_id)
                exit_code, output = call_run(cluster, words)
            assert exit_code == (3 if night == BAD_NIGHT else 0), f"night {night}: {output}"
            backlog = []
            if night == BAD_NIGHT:
                check_bad_night_stays_held(cluster, output_directory)
                continue
            rows = producer.get_rows()
            for name, model in MODELS.items():
                fit = Fit.load(output_directory / name / f"night-{night}.json")
                drifts[name, night] = executor.submit(measure_drift, fit, rows, model)
        check_bad_night_stays_held(cluster, output_directory)
        check_early_fits_are_recomputed(cluster, output_directory)

    assert is_interrupted, "each run ended before the fault"
    drifts = {key: future.result() for key, future in drifts.items()}
    print(f"The largest drift of {len(drifts)} fits is {max(drifts.values()):.2g} standard errors.")
    print(f"Calls repeated although the files had arrived, by night: {repeated_nights}")
    assert {key: drift for key, drift in drifts.items() if not drift < 0.01} == {}
    assert len(drifts) == len(list(output_directory.glob("*/*.json"))) == 3 * (NIGHT_COUNT - 2)
    expected_statuses = {
        f"night-{night}": "held" if night == BAD_NIGHT else "published"
        for night in set(range(NIGHT_COUNT)) - {SKIPPED_NIGHT}
    }
    for name in MODELS:
        results = cluster.client.list_model_results(name)
        assert {result["delivery"]: result["status"] for result in results} == expected_statuses
    for night in (night for name, night in drifts if name == "frequency"):
        document = json.loads((output_directory / f"frequency/night-{night}.json").read_text())
        expected = {region for region, nights in MERGED_NIGHTS.items() if night in nights}
        assert {entry["level"] for entry in document["merged_levels"]} == expected, night
