"""A model with 50,000 parameters stays within the memory that a worker reserves for it."""

import subprocess
import time

import numpy as np
import psutil

from fewround import Fit
from fewround.cluster.formats import format_toml
from fewround.worker import engine, service
from tests.support.cluster import COMMAND, create_environment, run_cluster
from tests.support.wide_models import POSTCODE, VEHICLE, create_sparse_rows

CACHE_BYTES, DENSE_COUNT, LEVEL_COUNTS = 2**22, 60, (40_000, 10_000)


def test_two_wide_factors_fit_the_budget_of_one_core(tmp_path):
    rows = create_sparse_rows(1_000_000, LEVEL_COUNTS, (0.15, 0.15), rate=0.3)
    rows["usage"] = np.random.default_rng(1).integers(DENSE_COUNT - 1, size=len(rows))
    (tmp_path / "data/w0/claims").mkdir(parents=True)
    rows.to_parquet(tmp_path / "data/w0/claims/a.parquet")  # the cache is too small for them
    model = {"formula": f"claims ~ age + C(usage) + {POSTCODE} + {VEHICLE}", "exposure": "exposure"}
    border_bytes = 8 * engine._BORDER_COUNT * DENSE_COUNT * sum(LEVEL_COUNTS)
    budget = CACHE_BYTES + service._CHILD_BYTES + border_bytes - engine._ALLOWED_MATRIX_BYTES
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.kill("w0")
        settings = cluster.create_worker_settings("w0", thread_count=1, cache_bytes=CACHE_BYTES)
        (path := tmp_path / "worker.toml").write_bytes(format_toml(settings))
        command = [*COMMAND, "worker", "--config", path]
        with subprocess.Popen(command, env=create_environment()) as process:
            try:
                cluster.client.fit("claims", "claims ~ age")
                worker = psutil.Process(process.pid)
                idle_sizes = {x: x.memory_info().rss for x in (worker, *worker.children())}
                job, growths = cluster.client.submit({"dataset": "claims", "model": model}), []
                while not cluster.client.get_job(job["job_id"])["finished_at"]:
                    for _ in range(20):
                        growths.append(sum(x.memory_info().rss - y for x, y in idle_sizes.items()))
                        time.sleep(0.005)
            finally:
                process.terminate()
        fit = Fit(cluster.client.wait(job["job_id"]))
    assert max(growths) <= budget
    assert len(fit.params) == DENSE_COUNT + sum(LEVEL_COUNTS)
