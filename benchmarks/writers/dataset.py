"""A dataset on one worker, and the comparison of its commits with what the producer meant."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa

WORKER_DIRECTORY = "data/worker"
DRIFT_LIMIT = 0.01  # standard errors


def run_command(*words):
    """Return the JSON output of a command that succeeds or is refused."""
    command = ["fewround", *map(str, words), "--json"]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode not in (0, 3):
        raise RuntimeError(f"{command} exited with {process.returncode}: {process.stderr}")
    return json.loads(process.stdout)


def generate_policies(seed, row_count=40_000):
    """Each seed has its own identifiers and claim frequency."""
    generator = np.random.default_rng(seed)
    age = generator.integers(18, 80, row_count)
    return pa.table(
        {
            "policy_id": seed * 10**7 + np.arange(row_count),
            "age": age,
            "vehicle_value": generator.lognormal(10, 0.5, row_count).round(2),
            "claims": generator.poisson(np.exp(-1.5 + 0.1 * seed - 0.01 * age)),
        }
    )


def measure_drift(document, table):
    """Return the distance of a fit of `claims ~ age` from the pooled one, in standard errors."""
    design = np.column_stack([np.ones(len(table)), table["age"].to_numpy()])
    estimate = np.zeros(2)
    for _ in range(30):
        mean = np.exp(design @ estimate)
        covariance = np.linalg.inv(design.T * mean @ design)
        estimate += covariance @ design.T @ (table["claims"].to_numpy() - mean)
    actual = [row["estimate"] for row in document["coefficients"]]
    return np.max(np.abs(actual - estimate) / np.sqrt(np.diag(covariance)))


class Dataset:
    def __init__(self, name, is_verbose):
        self.name, self.is_verbose = name, is_verbose
        self.directory = Path(WORKER_DIRECTORY, name).absolute()
        self.staging_directory = Path("staging", name).absolute()  # outside the worker's data
        self.staging_directory.mkdir(parents=True)
        self.outcomes = []
        self.declare_settings()

    def declare_settings(self, *options):
        run_command("dataset", "create", self.name, "--workers", 1, *options)

    def list_files(self):
        return set(self.directory.rglob("*.parquet"))

    def expect_commit(self, description, tables, *options):
        """Require a snapshot with the rows of `tables`."""
        outcome = run_command("dataset", "commit", self.name, *options)
        if outcome["status"] == "refused":
            self.report_outcome(description, outcome, is_expected=False)
            return
        table = pa.concat_tables(table.select(["age", "claims"]) for table in tables)
        words = ["--formula", "claims ~ age", "--snapshot", outcome["snapshot"]]
        document = run_command("fit", self.name, *words)
        drift = measure_drift(document, table)
        is_expected = drift <= DRIFT_LIMIT and document["row_count"] == len(table)
        self.report_outcome(f"{description} (drift {drift:.0e})", outcome, is_expected)

    def expect_refusal(self, description, *options):
        outcome = run_command("dataset", "commit", self.name, *options)
        self.report_outcome(description, outcome, outcome["status"] == "refused")

    def report_outcome(self, description, outcome, is_expected):
        self.outcomes.append(is_expected)
        codes = " ".join(obstacle["code"] for obstacle in outcome["obstacles"])
        print(f"  {'ok   ' if is_expected else 'WRONG'} {description}: {outcome['status']} {codes}")
        for obstacle in outcome["obstacles"] if self.is_verbose or not is_expected else ():
            print(f"        {obstacle['message']}")
