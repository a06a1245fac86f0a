"""Twelve nights of freMTPL2freq through deploy/nightly.sh, on a replicated cluster."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from fewround import Fit
from tests.end_to_end.portfolio import write_table
from tests.support.cluster import create_environment, run_cluster
from tests.support.fremtpl import DATA_PATH, MISSING_MESSAGE
from tests.support.nights import NIGHTLY_SCRIPT

NIGHT_COUNT, WINDOW_LENGTH, WORKER_COUNT = 12, 3, 3
OTHER_TERMS = "C(Area) + VehAge + DrivAge + BonusMalus + log(Density)"
FALLBACK = "R24"


def split_nights(frame):
    """R43 has rows only in nights 0 and 7. R42 has no claim before night 4, nor after night 5."""
    generator = np.random.default_rng(0)
    nights = generator.integers(NIGHT_COUNT, size=len(frame))
    nights = np.where(frame.Region == "R43", 7 * (nights % 2), nights)
    is_late = (frame.Region == "R42") & ((frame.ClaimNb > 0) | (generator.random(len(frame)) < 0.9))
    nights = np.where(is_late, 4 + nights % 2, nights)
    return [frame[nights == night] for night in range(NIGHT_COUNT)]


def check_night(path, rows):
    import statsmodels.api as sm
    from formulaic import model_matrix

    has_claims = rows.groupby("Region").ClaimNb.transform("any")
    merged = rows.assign(Region=rows.Region.where(has_claims, FALLBACK))
    matrix = model_matrix(f"C(Region) + {OTHER_TERMS}", merged).to_numpy(float)
    model = sm.GLM(rows.ClaimNb, matrix, sm.families.Poisson(), exposure=rows.Exposure)
    expected, actual = model.fit(tol=1e-10), Fit(json.loads(path.read_text()))
    assert actual.nobs == len(rows)
    assert np.abs((actual.params.to_numpy() - expected.params) / expected.bse).max() < 0.01
    return {entry["level"] for entry in actual.document["merged_levels"]}


@pytest.mark.skipif(not DATA_PATH.exists(), reason=MISSING_MESSAGE)
def test_each_published_night_is_the_pooled_fit(tmp_path):
    frame = pd.read_parquet(DATA_PATH)
    nights, levels = split_nights(frame), sorted(set(frame.Region))
    formula = f"ClaimNb ~ C(Region, levels={levels}, fallback='{FALLBACK}') + {OTHER_TERMS}"
    model_path, output_directory = tmp_path / "model.toml", tmp_path / "nights"
    model_path.write_text(f'formula = "{formula}"\nexposure = "Exposure"\n')

    def list_replicas(night):
        workers = ((night + index) % WORKER_COUNT for index in range(2))
        return [tmp_path / f"data/w{index}/claims/{night:02}.parquet" for index in workers]

    for index in range(WORKER_COUNT):
        (tmp_path / f"data/w{index}").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=3) as cluster:
        cluster.client.create_dataset("claims", WORKER_COUNT, 2)
        environment = create_environment(cluster.configuration_path) | {"MAX_RATE_CHANGE": "0.2"}
        environment["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{environment['PATH']}"
        merged_levels = []
        for night in range(NIGHT_COUNT):
            rows = pd.concat(nights[max(night - WINDOW_LENGTH + 1, 0) : night + 1])
            options = ["--expect-rows", str(len(rows))]
            for path in list_replicas(night):
                write_table(pa.Table.from_pandas(nights[night], preserve_index=False), path)
            if night in (4, 7):  # of the earlier snapshot, which lacks a level of the new file
                cluster.run_command("fit", "claims", "--model", model_path, "--snapshot", "latest")
            if night in (5, 7):
                cluster.kill("w1")
                cluster.recover()
            if night >= WINDOW_LENGTH:
                for path in list_replicas(night - WINDOW_LENGTH):
                    path.unlink()
                options += ["--remove", path.name]
            name = f"2031-01-{night + 1:02}"
            command = [NIGHTLY_SCRIPT, "claims", model_path, output_directory, name, *options]
            process = subprocess.run(command, env=environment, capture_output=True, text=True)
            assert process.returncode == 0, process.stdout + process.stderr
            merged_levels.append(check_night(output_directory / f"{name}.json", rows))
    assert [night for night, x in enumerate(merged_levels) if "R43" in x] == [3, 4, 5, 6, 10, 11]
    assert [night for night, x in enumerate(merged_levels) if "R42" not in x] == [4, 5, 6, 7]
