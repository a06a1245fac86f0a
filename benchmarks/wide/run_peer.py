"""Usage: run_peer.py glum|pyfixest SETTINGS FILE... Prints the seconds and the four slopes."""

import json
import sys
import time

import numpy as np
import pandas as pd

WIDE_NAMES = ["postcode", "vehicle"]


def fit_glum(rows, settings):
    """glum cannot estimate the strengths, so it gets them."""
    from glum import GeneralizedLinearRegressor

    numbers, factors = settings["terms"][:4], [term[2:-1] for term in settings["terms"][4:]]
    columns = rows[numbers].astype(float).assign(**rows[factors].astype("category"))
    for name in WIDE_NAMES:  # the first category is dropped, so it has no row
        columns[name] = pd.Categorical(rows[name], [-1, *np.unique(rows[name])])
    dense_count = len(numbers) + sum(rows[name].nunique() - 1 for name in factors)
    counts = [dense_count, *(rows[name].nunique() for name in WIDE_NAMES)]
    model = GeneralizedLinearRegressor(
        family="poisson",
        alpha=1 / len(rows),
        l1_ratio=0,
        P2=np.repeat([0.0, *settings["strengths"]], counts),
        drop_first=True,
        gradient_tol=1e-7,
    )
    started_at = time.perf_counter()
    model.fit(columns, rows.claims, offset=np.log(rows.exposure.astype(float)))
    return time.perf_counter() - started_at, model.coef_[:4]


def fit_pyfixest(rows, settings):
    import pyfixest

    rows = rows.assign(log_exposure=np.log(rows.exposure.astype(float)))
    formula = f"claims ~ {' + '.join(settings['terms'])} | {' + '.join(WIDE_NAMES)}"
    options = {"offset": "log_exposure", "vcov": "iid", "lean": True, "store_data": False}
    pyfixest.fepois(formula, rows[:50_000], **options)  # compiles
    started_at = time.perf_counter()
    fit = pyfixest.fepois(formula, rows, **options)
    return time.perf_counter() - started_at, fit.coef()[settings["terms"][:4]]


if __name__ == "__main__":
    frame = pd.concat(map(pd.read_parquet, sys.argv[3:]), ignore_index=True)
    peer = {"glum": fit_glum, "pyfixest": fit_pyfixest}[sys.argv[1]]
    seconds, slopes = peer(frame, json.loads(sys.argv[2]))
    print(seconds, *slopes)
