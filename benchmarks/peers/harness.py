"""The job that benchmarks/peers.py passes to a peer, and the timing of its runs."""

import gc
import json
import sys
import time
from dataclasses import dataclass
from pathlib import Path

RESPONSE = "claim_count"
EXPOSURE = "exposure"


@dataclass
class Job:
    paths: list
    levels: dict  # of each factor, the reference first
    covariates: list
    core_count: int
    repeat_count: int
    settings: dict

    def list_columns(self):
        return [*self.levels, *self.covariates, RESPONSE, EXPOSURE]

    def list_coefficients(self):
        """Return the names without the intercept: the factors, then the covariates."""
        names = [f"C({name})[T.{x}]" for name, labels in self.levels.items() for x in labels[1:]]
        return names + self.covariates


def read_job(**defaults):
    """Return the job. Each of its settings replaces one of `defaults`, and keeps that type."""
    job = Job(**json.loads(sys.argv[1]))
    given = {name: type(defaults[name])(value) for name, value in job.settings.items()}
    job.settings = defaults | given
    return job


def time_runs(job, version, load_data, fit_model):
    """Write runs.json. `fit_model` returns the coefficients, intercept first, and iterations."""
    runs = []
    for _ in range(1 + job.repeat_count):
        gc.collect()
        started_at = time.perf_counter()
        data = load_data(job)
        loaded_at = time.perf_counter()
        coefficients, iteration_count = fit_model(job, data)
        fitted_at = time.perf_counter()
        del data
        names = ["Intercept", *job.list_coefficients()]
        runs.append(
            {
                "version": version,
                "load_seconds": loaded_at - started_at,
                "fit_seconds": fitted_at - loaded_at,
                "iteration_count": int(iteration_count),
                "estimates": dict(zip(names, map(float, coefficients), strict=True)),
            }
        )
    Path("runs.json").write_text(json.dumps(runs[1:]))
