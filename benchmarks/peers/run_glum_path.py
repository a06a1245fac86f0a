"""glum's GeneralizedLinearRegressorCV: a 20-point lasso path in the folds `policy_id % 5`."""

import json
import time
from pathlib import Path

import glum
import numpy as np
import pyarrow.parquet as pq
from harness import read_job
from run_glum import load_data
from threadpoolctl import threadpool_limits


def fit_path(job):
    """The penalty is on each covariate divided by its entry of the setting `units`."""
    columns, matrix = load_data(job)
    folds = pq.read_table(job.paths, columns=["policy_id"])["policy_id"].to_numpy() % 5
    units = np.array(job.settings["units"].split("/"), float) / columns.scales
    model = glum.GeneralizedLinearRegressorCV(
        family="poisson",
        l1_ratio=1,
        n_alphas=20,
        cv=[(np.flatnonzero(folds != k), np.flatnonzero(folds == k)) for k in range(5)],
        P1=np.concatenate([np.ones(matrix.shape[1] - len(units)), units]).astype(matrix.dtype),
        gradient_tol=job.settings["tol"],
        hessian_approx=job.settings["hessian_approx"],
        n_jobs=job.settings["jobs"],
    )
    started_at = time.perf_counter()
    with threadpool_limits(job.core_count):
        model.fit(matrix, columns.response / columns.exposure, sample_weight=columns.exposure)
    return {
        "fit_seconds": time.perf_counter() - started_at,
        "alphas": np.ravel(model.alphas_).tolist(),
        "deviances": (np.bincount(folds, columns.exposure) @ model.deviance_path_[:, 0]).tolist(),
    }


if __name__ == "__main__":
    job = read_job(matrix="F", dtype="float64", tol=1e-6, hessian_approx=0.0, jobs=1, units="")
    Path("runs.json").write_text(json.dumps([fit_path(job) for _ in range(job.repeat_count)]))
