"""Runs one case on a deployment whose workers have the files of worker_files.py.

Each timed request is a line of RESULTS/cases.jsonl, which time_table.py reads. `check` compares the
results of equal rows and models that are saved in RESULTS or below it.
"""

import argparse
import contextlib
import json
import random
import re
import statistics
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

import numpy as np
from jobs.book import WIDE_FORMULA
from jobs.book_cases import create_model
from support import DATASET, DRIFT_LIMIT, create_unseen_formula, describe_exchanges

from fewround import Client, Fit
from fewround.synthetic.portfolio import MAIN_FORMULA, TERRITORY_FORMULA

FORMULAS = {"500": TERRITORY_FORMULA, "wide": WIDE_FORMULA}
INTERVAL_SECONDS = 5


class Cases:
    def __init__(self, arguments):
        self._arguments, self._results = arguments, arguments.results
        self._client = Client(arguments.config, on_notice=lambda _: None)
        self._requests = []

    def run_commit(self):
        options = self._get_commit_options()
        self._client.create_dataset(DATASET, self._arguments.workers, 2, require_deliveries=True)
        with self._time_request():
            self._client.commit_dataset(DATASET, **options)

    def run_first_fit(self):
        self._fit_formula(MAIN_FORMULA).save(self._results / "previous.fit")

    def run_fits(self):
        """Fit the main model under new formulas, and return the timed requests."""
        names = list(Fit.load(self._results / "previous.fit").params.index)
        truth = {"formula": MAIN_FORMULA, "coefficients": names}
        generator, deadline = random.Random(), time.time() + self._arguments.seconds
        while len(self._requests) < self._arguments.repeats or time.time() < deadline:
            self._fit_formula(create_unseen_formula(truth, generator))
        return self._requests

    def run_load(self):
        """Run `fits` in a process for each client, and print the fits of each interval."""
        started_at, clients = time.time(), [self._arguments] * self._arguments.clients
        with ProcessPoolExecutor(len(clients)) as executor:
            requests = [item for items in executor.map(run_client, clients) for item in items]
        seconds = sorted(item["end"] - item["start"] for item in requests)
        counts = Counter((item["end"] - started_at) // INTERVAL_SECONDS for item in requests)
        print(
            f"{self._arguments.label} at {started_at:.0f}: {len(seconds)} fits, median "
            f"{statistics.median(seconds):.2f} s, 95% {seconds[int(0.95 * len(seconds))]:.2f}, "
            f"worst {seconds[-1]:.2f}; in each {INTERVAL_SECONDS} s:",
            [counts[index] for index in range(int(max(counts)) + 1)],
        )

    def run_formula(self):
        self._fit_formula(FORMULAS[self._arguments.formula])

    def run_models(self):
        """Register the main model, or with --perils two for each peril, and fit them."""
        models = {
            f"{family}.{peril}": create_model(MAIN_FORMULA, family, peril)
            for peril in range(self._arguments.perils)
            for family in ("poisson", "gamma")
        }
        for name in self._client.list_models():
            self._client.delete_model(name["name"])
        for name, model in (models or {"frequency": create_model(MAIN_FORMULA)}).items():
            self._client.create_model(name, DATASET, **model["options"])
        self._run_models({"snapshot": "latest"})

    def run_night(self):
        self._run_models(self._get_commit_options())

    def run_check(self):
        groups = defaultdict(list)
        for path in self._results.rglob("fits/*/*.json"):
            groups[path.parent.name].append(path)
        with ProcessPoolExecutor() as executor:
            shifts = list(executor.map(compare_saved_fits, groups.values()))
        counts = list(map(len, groups.values()))
        print(
            f"{sum(counts)} fits in {len(groups)} groups, of which {counts.count(1)} have only one "
            f"fit. The largest difference is {max(shifts):.1e} SE"
        )
        if not all(shift <= DRIFT_LIMIT for shift in shifts):
            raise AssertionError("wrong answer")

    def run_recompute(self):
        started_at, fit = time.time(), self._client.get_fit(self._arguments.job)
        recomputation = self._client.recompute(fit)
        print(
            f"{self._arguments.label}: drift {recomputation['drift']:.1e} SE, "
            f"recomputed in {time.time() - started_at:.0f} s"
        )
        if problems := fit.verify(recomputation):
            raise AssertionError(problems)

    def _get_commit_options(self):
        (self._results / "deliveries").mkdir(exist_ok=True)
        with ThreadPoolExecutor(32) as executor:
            paths = list(executor.map(self._fetch_delivery_part, range(self._arguments.workers)))
        return {"delivery": paths, "availability_timeout": 600}

    def _fetch_delivery_part(self, index):
        name = f"night-{self._arguments.night}"
        path = self._results / "deliveries" / f"{name}-{index}.jsonl"
        with urlopen(f"{self._arguments.urls.format(index)}/{name}.jsonl", timeout=60) as response:
            path.write_bytes(response.read())
        return path

    def _fit_formula(self, formula):
        client = Client(self._arguments.config, on_notice=lambda _: None)
        with self._time_request() as fits:
            fit = client.fit(DATASET, formula, exposure="exposure")
            fits.append(fit)
        return fit

    def _run_models(self, options):
        with self._time_request():
            run = self._client.run_models(DATASET, **options)
        for result in run["results"]:
            document = self._client.get_fit(result["job_id"], manifest="compact").document
            self._save_result(document)
        print(f"  {document['job_id']}: {describe_exchanges(document)}")

    @contextlib.contextmanager
    def _time_request(self):
        fits, item = [], {"label": self._arguments.label, "start": time.time()}
        yield fits
        item["end"] = time.time()
        self._requests.append(item)
        with (self._results / "cases.jsonl").open("a") as file:
            file.write(f"{json.dumps(item)}\n")
        documents = [fit.document for fit in fits]
        list(map(self._save_result, documents))
        if self._arguments.clients == 1:
            steps = "".join(f" ({describe_exchanges(document)})" for document in documents)
            print(f"{item['label']}: {item['end'] - item['start']:.2f} s{steps}", flush=True)

    def _save_result(self, document):
        """Fits of equal rows and models share a directory."""
        response = re.sub(r"\W+", "_", document["model"]["formula"].partition("~")[0].strip())
        row_count = document["manifest"]["snapshot_row_count"]
        group_name = f"{row_count}-{response}-{len(document['coefficients'])}"
        (directory := self._results / "fits" / group_name).mkdir(parents=True, exist_ok=True)
        (directory / f"{document['job_id']}.json").write_text(json.dumps(document))


def compare_saved_fits(paths):
    """Verify the fits, and return their largest difference from the first, in standard errors."""
    fits = [Fit(json.loads(path.read_text())) for path in paths]
    for path, fit in zip(paths, fits, strict=True):
        if problems := fit.verify():
            raise AssertionError(f"{path}: {problems}")
    rows = [row for other in fits[1:] for row in fits[0].compare(other)["coefficients"]]
    return float(np.max([abs(row["shift"]) for row in rows], initial=0))


def run_client(arguments):
    return Cases(arguments).run_fits()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    names = [name.removeprefix("run_") for name in vars(Cases) if name.startswith("run_")]
    parser.add_argument("case", choices=names)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--results", type=Path, required=True, help="a directory")
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--urls", help="as in worker_files.py")
    parser.add_argument("--label", help="the case by default")
    parser.add_argument("--night", type=int, default=0)
    parser.add_argument("--formula", choices=FORMULAS)
    parser.add_argument("--perils", type=int, default=0)
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=1, help="of each client")
    parser.add_argument("--seconds", type=float, default=0, help="for which to repeat the fits")
    parser.add_argument("--job", help="the id of the fit to recompute")
    arguments = parser.parse_args()
    arguments.label = arguments.label or arguments.case
    arguments.results.mkdir(parents=True, exist_ok=True)
    getattr(Cases(arguments), f"run_{arguments.case}")()


if __name__ == "__main__":
    main()
