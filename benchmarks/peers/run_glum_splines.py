"""glum on a formula with splines: the seconds to build the matrix in memory, and to fit it."""

import json
import sys
import time
from pathlib import Path

import glum
import numpy as np
import pandas as pd
import pyarrow.dataset as ds
import tabmat

if __name__ == "__main__":
    data_root, formula = sys.argv[1:]
    frame = ds.dataset(sorted(map(str, Path(data_root).rglob("*.parquet")))).to_table()
    frame = frame.to_pandas(strings_to_categorical=True)
    for name in frame.select_dtypes("category"):
        frame[name] = frame[name].cat.reorder_categories(sorted(frame[name].cat.categories))
    started_at = time.perf_counter()
    terms = formula.partition("~")[2]
    matrix = tabmat.from_formula(terms, frame, ensure_full_rank=True, include_intercept=True)
    built_at = time.perf_counter()
    model = glum.GeneralizedLinearRegressor(
        family="poisson", alpha=0, fit_intercept=False, solver="irls-ls", gradient_tol=1e-7
    )
    exposure = frame["exposure"].to_numpy(float)
    rates = frame["claim_count"].to_numpy() / exposure
    model.start_params = np.zeros(matrix.shape[1])
    model.start_params[0] = np.log(np.average(rates, weights=exposure))  # the intercept
    model.fit(matrix, rates, sample_weight=exposure)
    estimates = pd.Series(model.coef_, matrix.column_names)
    report = {
        "matrix_seconds": round(built_at - started_at, 2),
        "fit_seconds": round(time.perf_counter() - built_at, 2),
        "iteration_count": model.n_iter_,
        "estimates": estimates.filter(like="bs(").to_dict(),
    }
    print(json.dumps(report))
