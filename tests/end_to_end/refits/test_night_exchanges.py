"""An ordinary night needs one exchange for each model, after its scan and its hashes."""

import numpy as np
import pandas as pd

from tests.support.cluster import run_cluster

WORKERS = ("a", "b", "c")
FILE_ROW_COUNT, BASE_FILE_COUNT, BASE_ROW_COUNT = 60, 270, 150_000
NIGHT_FILE_COUNT = 270  # new ones, and as many restated: more than have a total of their own
MODELS = {
    "frequency": {"formula": "claims ~ C(area) + age", "exposure": "exposure"},
    "severity": {
        "formula": "I(amount / claims) ~ C(area) + age",
        "family": "gamma",
        "weights": "claims",
        "where": "claims > 0",
    },
}


def write_file(root, index, row_count=FILE_ROW_COUNT, version=0):
    """Write two replicas, and return their path. Each `version` has a late claim more."""
    generator = np.random.default_rng(index)
    areas, ages = generator.choice(list("ABC"), row_count), generator.uniform(20, 80, row_count)
    claims = generator.poisson(3 + (areas == "B"))
    claims[:version] += 1
    columns = {"policy": index * 10**6 + np.arange(row_count), "area": areas, "age": ages}
    columns |= {"exposure": 1.0, "claims": claims, "amount": claims * 90 + 7 * claims**2}
    for offset in range(2):
        directory = root / WORKERS[(index + offset) % len(WORKERS)] / "claims"
        directory.mkdir(parents=True, exist_ok=True)
        pd.DataFrame(columns).to_parquet(directory / f"{index}.parquet", index=False)
    return f"{index}.parquet"


def run_nights(directory, night_count, restart_nights):
    """Yield the names of each model's exchanges in each night."""
    root = directory / "data"
    for worker in WORKERS:
        (root / worker).mkdir(parents=True)
    with run_cluster(root, directory / "state") as cluster:
        client, file_count = cluster.client, BASE_FILE_COUNT + len(WORKERS)
        sizes = [FILE_ROW_COUNT] * BASE_FILE_COUNT + [BASE_ROW_COUNT] * len(WORKERS)
        for index, size in enumerate(sizes):
            write_file(root, index, size)
        client.create_dataset("claims", len(WORKERS), 2)
        client.commit_dataset("claims")
        for name, options in MODELS.items():
            client.create_model(name, "claims", **options)
        client.run_models("claims", snapshot="latest")
        row_count = sum(sizes)
        for night in range(1, night_count + 1):
            if night in restart_nights:
                cluster.restart(*WORKERS, "coordinator-1")
                cluster.recover()
            restated = [write_file(root, x, version=night) for x in range(NIGHT_FILE_COUNT)]
            for index in range(file_count, file_count := file_count + NIGHT_FILE_COUNT):
                write_file(root, index)
            row_count += NIGHT_FILE_COUNT * FILE_ROW_COUNT
            run = client.run_models("claims", remove=restated, expect_rows=row_count)
            assert [result["status"] for result in run["results"]] == ["published"] * 2, run
            for result in run["results"]:
                fit = client.get_fit(result["job_id"])
                assert fit.verify() == []
                entries = fit.document["manifest"]["exchanges"], fit.document["manifest"]["rounds"]
                yield [entry["name"] for items in entries for entry in items]


def test_nights_with_late_claims_and_a_restart_have_one_exchange(tmp_path):
    assert list(run_nights(tmp_path, 3, {3})) == [["holders", "round"]] * 6
