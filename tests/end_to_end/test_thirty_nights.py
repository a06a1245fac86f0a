"""Thirty irregular nights of freMTPL2freq through `fewround run`, with faults and three models."""

import shutil
import time

import numpy as np
import pandas as pd
import pytest

from fewround import Fit
from tests.support.cluster import run_cluster, run_command
from tests.support.fremtpl import DATA_PATH, MISSING_MESSAGE

NIGHT_COUNT, FIRST_FILE_COUNT, WORKER_COUNT = 30, 40, 4
TERMS = "C(Area) + C(VehGas) + VehAge + DrivAge + BonusMalus + log(Density)"
MODELS = {
    "frequency": {"formula": f"ClaimNb ~ {TERMS} + C(Region)", "exposure": "Exposure"},
    "young": {"formula": f"ClaimNb ~ {TERMS}", "exposure": "Exposure", "where": "DrivAge < 45"},
    "incidence": {"formula": f"HasClaim ~ {TERMS} + log(Exposure)", "family": "binomial"},
}
RESTATEMENTS, WINDOWS, COMPACTION, SKIPPED, KILLED_LEADER, BAD = (3, 17), (8, 20), 11, 13, 24, 26
STOPPED_WORKER_NIGHTS, OLD_DISK_NIGHTS = (15, 16, 17), (21, 22)


class Producer:
    """It overwrites and deletes its files in place, and retains none."""

    def __init__(self, directory, frame):
        self.directory, self.export, self.previous = directory, directory / "export", None
        numbers = np.random.default_rng(0).integers(FIRST_FILE_COUNT + NIGHT_COUNT, size=len(frame))
        self.parts = dict(list(frame.groupby(numbers)))
        self.files, self.written = {}, []
        self.export.mkdir()

    def write_file(self, number, rows=None):
        rows = self.parts[number] if rows is None else rows
        self.files[number] = rows = rows.assign(HasClaim=(rows.ClaimNb > 0).astype(int))
        rows.to_parquet(path := self.export / f"{number}.parquet", index=False)
        self.written.append(path)

    def delete_file(self, number):
        (self.export / f"{number}.parquet").unlink()
        return self.files.pop(number)

    def deliver_night(self, night):
        """Change the files, and return the path of the delivery."""
        removed, number = [], FIRST_FILE_COUNT + night
        if night == 0:
            for index in range(FIRST_FILE_COUNT):
                is_late = (self.parts[index].IDpol % 10 == 0) & (index in RESTATEMENTS)
                rows = self.parts[index]
                self.write_file(index, rows.assign(ClaimNb=rows.ClaimNb.where(~is_late, 0)))
        elif night in RESTATEMENTS:
            removed = [night]
            self.write_file(night)
        elif night in WINDOWS:
            self.delete_file(night)
            removed = [night]
        elif night == COMPACTION:
            removed = list(range(number - 5, number))
            self.write_file(1000, pd.concat(map(self.delete_file, removed)))
        elif night == BAD + 1:
            self.write_file(number - 1)
        self.write_file(number, self.parts[number].assign(ClaimNb=0) if night == BAD else None)
        options = ["--dataset", "claims", "--name", f"night-{night}"]
        options += ["--previous", self.previous] if self.previous else []
        options += [f"--remove={index}.parquet" for index in removed]
        path = self.directory / f"{night}.jsonl"
        run_command("delivery", "create", self.export, *self.written, *options, "--output", path)
        self.previous, self.written = f"night-{night}", []
        return path

    def copy_files(self, cluster, index):
        """Give a worker its replicas, and delete its other files."""
        (target := cluster.data_root / f"w{index}/claims").mkdir(exist_ok=True)
        names = {f"{number}.parquet" for number in self.files if (index - number) % 4 < 2}
        for path in target.iterdir():
            if (
                path.name not in names
                or path.read_bytes() != (self.export / path.name).read_bytes()
            ):
                path.unlink()
        for name in names - {path.name for path in target.iterdir()}:
            shutil.copy(self.export / name, target)


def measure_drift(fit, rows, model):
    """Return the largest distance from statsmodels' estimate, in its standard errors."""
    import statsmodels.api as sm
    from formulaic import model_matrix

    rows = rows.query(model["where"]) if "where" in model else rows
    response, matrix = model_matrix(model["formula"], rows, context={"log": np.log})
    family = sm.families.Binomial() if "family" in model else sm.families.Poisson()
    exposure = rows.Exposure.to_numpy() if "exposure" in model else None
    glm = sm.GLM(response.to_numpy()[:, 0], matrix.to_numpy(float), family, exposure=exposure)
    estimate = fit.params[list(matrix.columns)].to_numpy()
    expected = glm.fit(start_params=estimate, method="newton", tol=1e-10)
    assert fit.nobs == len(rows)
    return np.abs((estimate - expected.params) / expected.bse).max()


@pytest.mark.skipif(not DATA_PATH.exists(), reason=MISSING_MESSAGE)
def test_every_correct_night_is_published_without_a_person(tmp_path):
    producer, backlog, drifts = Producer(tmp_path, pd.read_parquet(DATA_PATH)), [], []
    for index in range(WORKER_COUNT):
        (tmp_path / f"data/w{index}").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=3) as cluster:
        cluster.client.create_dataset(
            "claims", WORKER_COUNT, 2, key="IDpol", require_deliveries=True
        )
        for name, model in MODELS.items():
            cluster.client.create_model(name, "claims", **model)
        for night in range(NIGHT_COUNT):
            backlog.append(producer.deliver_night(night))
            if night == 2:
                shutil.copytree(tmp_path / "data/w2/claims", tmp_path / "old-disk")
            elif night == STOPPED_WORKER_NIGHTS[0]:
                cluster.kill("w1")
            elif night == OLD_DISK_NIGHTS[0]:
                cluster.kill("w2")
                shutil.rmtree(tmp_path / "data/w2/claims")
                (tmp_path / "old-disk").rename(tmp_path / "data/w2/claims")
            if night not in STOPPED_WORKER_NIGHTS:
                cluster.recover()
            stale = {1: STOPPED_WORKER_NIGHTS, 2: OLD_DISK_NIGHTS}
            for index in range(WORKER_COUNT):
                if night not in stale.get(index, ()):
                    producer.copy_files(cluster, index)
            if night == SKIPPED:
                continue
            leader, words = cluster.get_leader(), ("--output-dir", tmp_path / "fits")
            process = cluster.start_command("run", "claims", "--delivery", *backlog, *words)
            if night == KILLED_LEADER:
                time.sleep(0.2)  # the time of the fault
                cluster.kill(leader)
            output, backlog = process.communicate(), []
            assert process.returncode == (3 if night == BAD else 0), (night, *output)
            paths = {name: tmp_path / f"fits/{name}/night-{night}.json" for name in MODELS}
            if night == BAD:
                assert not any(path.exists() for path in paths.values())
                cluster.run_command("dataset", "revert", "claims", f"night-{night}")
                continue
            rows = pd.concat(producer.files.values())
            drifts += [measure_drift(Fit.load(paths[key]), rows, MODELS[key]) for key in MODELS]
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files
    print(f"The largest drift of {len(drifts)} fits is {max(drifts):.2g} standard errors")
    assert (len(drifts), max(drifts) < 0.01) == (3 * (NIGHT_COUNT - 2), True)
