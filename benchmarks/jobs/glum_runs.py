"""Times glum on a case's model. Each function prints its agreement, and returns its seconds."""

import json
import statistics
import subprocess
from pathlib import Path

import numpy as np
from peers import PEER_DRIFT_LIMIT, run_peer
from support import DATASET, describe_seconds, get_estimates

from fewround import Fit
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows

# From the fastest. journal/penalties.md has the settings that were slower or too inaccurate.
PENALTY_SETTINGS = [
    "iterations=4",
    "dtype=float64,hessian_approx=0.1,iterations=5",
    "dtype=float64,hessian_approx=0.1,iterations=5,tol=1e-6",
]
# About each covariate's standard deviation, so that a lasso treats it like a level.
UNITS = {"vehicle_age": 5, "vehicle_value": 25, "annual_mileage": 12, "credit_score": 100}


def time_penalty(arguments, data_root, document):
    """Use the first settings that are within `PEER_DRIFT_LIMIT`. Without any, return None."""
    estimates, model = get_estimates(document), document["model"]
    errors = fit_pooled(read_pooled_rows(data_root, DATASET), estimates).standard_errors
    for settings in PENALTY_SETTINGS:
        peer = f"glum:alpha={model['alpha']},l1_ratio={model['l1_ratio']},{settings}"
        runs = run_peer(arguments.python, peer, data_root, arguments.repeats)
        drift = max(abs(x - estimates[n]) / errors[n] for n, x in runs[0]["estimates"].items())
        seconds = [run["fit_seconds"] for run in runs]
        print(f"  {peer}: drift {drift:.1e} SE, {describe_seconds(seconds)}")
        if drift <= PEER_DRIFT_LIMIT:
            return statistics.median(seconds)
    return None


def time_splines(arguments, data_root, document):
    fit, script = Fit(document), Path(__file__).parents[1] / "peers" / "run_glum_splines.py"
    command = [arguments.python, script, data_root, document["model"]["formula"]]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    estimates = report.pop("estimates")
    drift = max(abs(estimates[name] - fit.params[name]) / fit.bse[name] for name in estimates)
    print(f"  glum: drift {drift:.1e} SE, {report}")
    return report["fit_seconds"] if drift <= PEER_DRIFT_LIMIT else None


def time_path(arguments, data_root, document):
    path, units = document["cross_validation"]["path"], "/".join(map(str, UNITS.values()))
    (run,) = run_peer(arguments.python, f"glum_path:units={units},{arguments.glum}", data_root, 1)
    alpha_error = np.abs(np.divide(run["alphas"], [point["alpha"] for point in path]) - 1).max()
    errors = np.subtract(run["deviances"], [point["held_out_deviance"] for point in path])
    print(f"  glum: alphas within {alpha_error:.1e}, deviances within {np.abs(errors).max():.2g}")
    return run["fit_seconds"]
