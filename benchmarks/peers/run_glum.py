"""glum's GeneralizedLinearRegressor. In float32 it cannot compute standard errors."""

import glum
import numpy as np
import pandas as pd
import tabmat
from harness import read_job, time_runs
from matrices import build_dense_matrix, read_columns
from threadpoolctl import threadpool_limits


def load_data(job):
    columns = read_columns(job)
    if job.settings["matrix"] != "categorical":
        return columns, tabmat.DenseMatrix(build_dense_matrix(job, columns, job.settings["matrix"]))
    factors = [
        tabmat.CategoricalMatrix(
            pd.Categorical.from_codes(codes, labels, validate=False),
            drop_first=True,
            dtype=columns.covariates.dtype,
        )
        for codes, labels in zip(columns.codes, job.levels.values(), strict=True)
    ]
    return columns, tabmat.SplitMatrix([*factors, tabmat.DenseMatrix(columns.covariates.T)])


def fit_model(job, data):
    columns, matrix = data
    settings = job.settings
    # The penalty is per row and on the columns as stored, not per exposure and standardized.
    units = np.concatenate([np.ones(matrix.shape[1] - len(columns.scales)), 1 / columns.scales])
    units = units.astype(matrix.dtype)
    model = glum.GeneralizedLinearRegressor(
        family="poisson",
        alpha=settings["alpha"] and settings["alpha"] / float(columns.exposure.mean(dtype=float)),
        l1_ratio=settings["l1_ratio"],
        P1=units,
        P2=units**2,
        solver="irls-cd" if settings["l1_ratio"] else settings["solver"],
        gradient_tol=settings["tol"],
        hessian_approx=settings["hessian_approx"],
        max_iter=settings["iterations"],
        copy_X=False,
        check_input=False,
        robust=False,
        expected_information=True,
    )
    rates = columns.response / columns.exposure
    with threadpool_limits(settings["threads"] or job.core_count):
        model.fit(matrix, rates, sample_weight=columns.exposure)
        if settings["errors"]:
            model.std_errors(matrix, rates, sample_weight=columns.exposure, dispersion=1)
    return columns.restore_units(model.intercept_, model.coef_), model.n_iter_


if __name__ == "__main__":
    job = read_job(
        solver="irls-ls",
        matrix="F",
        dtype="float32",
        tol=1e-4,
        hessian_approx=0.0,
        iterations=4,  # in float32, the stopping rule needs 13 at 20 million rows
        threads=0,
        errors=0,
        alpha=0.0,
        l1_ratio=0.0,
    )
    time_runs(job, glum.__version__, load_data, fit_model)
