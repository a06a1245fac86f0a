"""One run of the cases of dense_workers.py, with the release that is on the import path.

As a program, it reads its options as JSON, and prints a list of measurements as JSON.
"""

import json
import random
import re
import sys
import tempfile
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq
from jobs.book_checks import get_claim_columns
from jobs.workers import start_workers
from support import DATASET, DRIFT_LIMIT, create_unseen_formula, describe_exchanges

from fewround import Client

FORMULA_CASES = ("first-fit", "new-formula", "year", "splines", "binomial", "restart")
NIGHT_CASES = ("night", "late-claims")
MODEL_CASES = ("models", "models-night", "models-late-claims")
CASES = (*FORMULA_CASES, *NIGHT_CASES, *MODEL_CASES)
CLIENT_COUNT = 8  # as many jobs as a coordinator runs at once
SPLINE_COLUMNS = "vehicle_age|annual_mileage|DrivAge|log_density"


def link_stage(directory, data_root):
    """Deliver the files of `directory`, and return the dataset's paths that they replace.

    Hard links would change the sources' status times.
    """
    restated_paths = []
    for source in directory.rglob("*.parquet"):
        target = data_root / source.relative_to(directory)
        target.parent.mkdir(parents=True, exist_ok=True)
        if target.exists():
            target.unlink()
            restated_paths.append("/".join(source.relative_to(directory).parts[2:]))
        target.symlink_to(source)
    return restated_paths


def create_model(formula, family="poisson", peril=None):
    """Return a model with the terms of `formula`."""
    count, amount = get_claim_columns(peril)
    response, options = {
        "poisson": (count, {"exposure": "exposure"}),
        "binomial": (f"I({count} > 0)", {}),
        "gamma": (f"I({amount} / {count})", {"weights": count, "where": f"{count} > 0"}),
    }[family]
    options |= {"formula": f"{response} ~ {formula.partition(' ~ ')[2]}", "family": family}
    return {"family": family, "peril": peril, "options": options}


class Run:
    def __init__(self, options):
        self._options, self.measurements = options, []
        self._generator = random.Random(options.run_index)
        self._workers = self._client = self._stage = self._data_root = None

    def measure_formulas(self):
        cases, formula = self._options.cases, self._options.formula
        self._measure_case("commit", self._commit_dataset, has_idle_work=False)
        (first,) = self._measure_fit("first-fit", formula)
        truth = {"coefficients": [row["name"] for row in first["document"]["coefficients"]]}
        formulas = {
            "new-formula": formula,
            "year": f"{formula} + C(year)",
            "splines": re.sub(rf"\b({SPLINE_COLUMNS})\b", r"bs(\1, df=6)", formula),
            "binomial": formula,
        }
        for case in filter(cases.__contains__, formulas):
            family = "binomial" if case == "binomial" else "poisson"
            for index in range(self._options.fit_count + (case != "new-formula")):
                unseen = create_unseen_formula(truth | {"formula": formulas[case]}, self._generator)
                is_first = index == 0 and case != "new-formula"
                self._measure_fit(f"{case}-first" if is_first else case, unseen, family)
        if "restart" in cases:
            self._workers.restart_processes()
            start_seconds = self._workers.measure_cpu_seconds()
            self._measure_fit("restart", formula)
            self.measurements[-1]["idle_core_seconds"] += start_seconds
        for item in self.measurements:  # last, since it decodes every row
            if item["case"].startswith("splines"):
                self._recompute_fit(item["fits"].pop())

    def measure_nights(self, models, prefix):
        """A release without registered models commits, and then fits or refits each model."""
        cases, has_runs = self._options.cases, hasattr(Client, "run_models")
        self._client.create_dataset(DATASET, self._options.worker_count)
        for name, model in models.items() if has_runs else ():
            self._client.create_model(name, DATASET, **model["options"])
        self._measure_case(f"{prefix}-commit", self._commit_dataset, has_idle_work=False)
        job_ids, commit_options = {}, {}

        def fit_model(name):
            if name in job_ids:
                return self._client.submit_refit(job_ids[name], max_rate_change=0.05)["job_id"]
            return self._client.fit(DATASET, **models[name]["options"]).document["job_id"]

        def run_night():
            if has_runs:
                settings = commit_options or {"snapshot": "latest"}
                results = self._client.run_models(DATASET, **settings)["results"]
                job_ids.update({result["model"]: result["job_id"] for result in results})
            else:
                self._client.commit_dataset(DATASET)
                with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                    job_ids.update(zip(models, executor.map(fit_model, models), strict=True))
                list(map(self._client.wait, job_ids.values()))
            return [(models[name], job_id) for name, job_id in job_ids.items()]

        self._measure_case(prefix, run_night)
        suffixes = {case.removeprefix("models-") for case in cases if is_of_models(case, prefix)}
        stages = ["night-1", "night-2"] * bool(suffixes & set(NIGHT_CASES))
        for self._stage in stages + ["late-claims"] * ("late-claims" in suffixes):
            restated_paths = link_stage(Path(self._options.root, self._stage), self._data_root)
            row_count = sum(
                pq.read_metadata(p).num_rows for p in self._data_root.rglob("*.parquet")
            )
            commit_options = {"remove": restated_paths, "expect_rows": row_count}
            self._measure_case(f"{prefix}-{self._stage}", run_night)

    def run_on_new_cluster(self, function, *arguments):
        self._stage, core_count = "base", self._options.worker_core_count
        with tempfile.TemporaryDirectory() as directory:
            self._data_root = Path(directory, "data")
            link_stage(Path(self._options.root, "base"), self._data_root)
            with start_workers(
                self._data_root, core_count, **self._options.worker
            ) as self._workers:
                self._client = Client(self._workers.cluster.config)
                function(*arguments)

    def _commit_dataset(self):
        self._workers.link_dataset(self._data_root)
        if DATASET not in self._client.list_datasets():
            self._client.create_dataset(DATASET, self._options.worker_count)
        self._client.commit_dataset(DATASET)
        return []

    def _measure_fit(self, case, formula, family="poisson"):
        model = create_model(formula, family)

        def fit_model():
            return [(model, self._client.fit(DATASET, **model["options"]).document["job_id"])]

        return self._measure_case(case, fit_model)

    def _recompute_fit(self, fit):
        document = self._client.recompute(fit["document"]["job_id"])
        if not document["drift"] <= DRIFT_LIMIT:
            raise AssertionError(f"wrong answer: drift {document['drift']}")

    def _measure_case(self, case, run_jobs, has_idle_work=True):
        """`run_jobs` returns pairs of a model and its job. Return their fits."""
        cpu_seconds, started_at = self._workers.measure_cpu_seconds(), time.perf_counter()
        jobs = run_jobs()
        item = {"case": case, "seconds": time.perf_counter() - started_at}
        item["core_seconds"] = self._workers.measure_cpu_seconds() - cpu_seconds
        item["idle_core_seconds"] = self._workers.wait_for_idle_work() if has_idle_work else 0.0
        item["peak_bytes"] = self._workers.measure_peak_bytes()
        item["disk_bytes"] = self._workers.measure_disk_bytes()
        fits = [
            model | {"stage": self._stage, "document": self._client.get_fit(job_id).document}
            for model, job_id in jobs
        ]
        steps = "".join(f" ({describe_exchanges(fit['document'])})" for fit in fits[:1])
        print(
            f"  {self._options.release}, {case}: {item['seconds']:.2f} s, "
            f"{item['core_seconds']:.2f} + {item['idle_core_seconds']:.2f} idle core-s, "
            f"peak {item['peak_bytes'] / 2**30:.2f} GiB, "
            f"disk {item['disk_bytes'] / 1e9:.2f} GB{steps}",
            file=sys.stderr,
        )
        self.measurements.append(item | {"fits": list(fits)})
        return fits


def is_of_models(case, prefix):
    return case.startswith("models-") == (prefix == "models")


def main():
    options = Namespace(**json.loads(sys.argv[1]))
    run, cases = Run(options), set(options.cases)
    if cases & set(FORMULA_CASES):
        run.run_on_new_cluster(run.measure_formulas)
    if cases & set(NIGHT_CASES):
        models = {"frequency": create_model(options.formula)}
        run.run_on_new_cluster(run.measure_nights, models, "model")
    if cases & set(MODEL_CASES):
        models = {
            f"{family}.{peril}": create_model(options.formula, family, peril)
            for peril in range(options.peril_count)
            for family in ("poisson", "gamma")
        }
        run.run_on_new_cluster(run.measure_nights, models, "models")
    json.dump(run.measurements, sys.stdout)


if __name__ == "__main__":
    main()
