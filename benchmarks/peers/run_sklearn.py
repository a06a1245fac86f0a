"""scikit-learn's PoissonRegressor. It computes no standard errors."""

import sklearn
from harness import read_job, time_runs
from matrices import build_dense_matrix, build_sparse_matrix, read_columns
from sklearn.linear_model import PoissonRegressor
from threadpoolctl import threadpool_limits


def load_data(job):
    columns = read_columns(job)
    if job.settings["matrix"] == "sparse":
        return columns, build_sparse_matrix(job, columns)
    return columns, build_dense_matrix(job, columns, job.settings["matrix"])


def fit_model(job, data):
    columns, matrix = data
    settings = job.settings
    model = PoissonRegressor(alpha=0, solver=settings["solver"], tol=settings["tol"], max_iter=1000)
    with threadpool_limits(settings["threads"] or job.core_count):
        model.fit(matrix, columns.response / columns.exposure, sample_weight=columns.exposure)
    return columns.restore_units(model.intercept_, model.coef_), model.n_iter_


if __name__ == "__main__":
    sklearn.set_config(assume_finite=True)
    job = read_job(solver="newton-cholesky", matrix="F", dtype="float32", tol=1e-5, threads=0)
    time_runs(job, sklearn.__version__, load_data, fit_model)
