"""One run of the fit cases of main_job.py, with the release that is on the import path.

As a program, it reads its options as JSON, and prints a list of measurements as JSON.
"""

import json
import random
import sys
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs.workers import start_workers
from support import INTERFACES, create_formulas, create_unseen_formula, fit_with_client

CACHED_CASES = ("cold", "loaded", "busy", "restarted")
STREAMING_CASES = ("streaming-first", "streaming-later", "streaming-10")
DECODED_ROW_BYTES = 32  # 11 factor codes, 5 float32 columns and a count
CACHED_ROW_BYTES = 43  # the default cache of a 4 GiB machine with 50 million rows
STREAMING_CACHE_SHARE = 0.15  # of the model's columns
MODEL_COUNT = 5  # sets of terms among concurrent clients; each needs a dense fit


class Run:
    def __init__(self, options):
        self.options, self.measurements = options, []
        self._data_root = Path(options.data_root)
        self._truth = json.loads(next(self._data_root.glob("*.truth.json")).read_text())
        self._generator = random.Random(options.run_index)
        self._workers = None

    def measure_cases(self):
        cases = set(self.options.cases)
        if cases.intersection(CACHED_CASES):
            with self._start_workers(CACHED_ROW_BYTES) as self._workers:
                self._measure_case("commit", self._commit_dataset)
                self._measure_case("cold", self._fit_main_model, has_idle_work=True)
                self._measure_later_fits("loaded", 3)
                self._measure_clients("busy", 20)
                if "restarted" in cases:
                    self._measure_case("worker-start", self._restart_workers)
                    self._measure_case("restarted", self._fit_main_model, has_idle_work=True)
        if cases.intersection(STREAMING_CASES):
            with self._start_workers(STREAMING_CACHE_SHARE * DECODED_ROW_BYTES) as self._workers:
                self._measure_case("streaming-commit", self._commit_dataset)
                self._measure_case("streaming-first", self._fit_main_model, has_idle_work=True)
                self._measure_later_fits("streaming-later", 2)
                self._measure_clients("streaming-10", 10)

    def _start_workers(self, bytes_per_row):
        settings = self._truth["settings"]
        cache_bytes = int(bytes_per_row * settings["row_count"] / settings["worker_count"])
        return start_workers(self._data_root, cache_bytes=cache_bytes, **self.options.worker)

    def _measure_case(self, case, run_jobs, has_idle_work=False):
        """`run_jobs` returns its fits' documents. Times and bytes read are for each fit."""
        workers, is_restart = self._workers, case == "worker-start"
        cpu_seconds = 0 if is_restart else workers.measure_cpu_seconds()
        read_bytes = 0 if is_restart else workers.measure_read_bytes()
        started_at = time.perf_counter()
        documents = run_jobs()
        seconds, count = time.perf_counter() - started_at, len(documents) or 1
        measurement = {
            "case": case,
            "documents": documents,
            "seconds": seconds / count,
            "core_seconds": (workers.measure_cpu_seconds() - cpu_seconds) / count,
            "read_bytes": (workers.measure_read_bytes() - read_bytes) / count,
            "idle_core_seconds": workers.wait_for_idle_work() if has_idle_work else 0.0,
        }
        if documents:  # so that nothing delays the fit after a commit or a restart
            measurement["memory_bytes"] = workers.measure_memory_bytes()
            measurement["disk_bytes"] = workers.measure_disk_bytes()
        self.measurements.append(measurement)

    def _measure_later_fits(self, case, count):
        for index in range(count if case in self.options.cases else 0):
            formula = create_unseen_formula(self._truth, self._generator)
            self._measure_case(case, lambda f=formula: self._fit_model(f), index == count - 1)

    def _measure_clients(self, case, client_count):
        formulas = create_formulas(self._truth["formula"], MODEL_COUNT, 0)

        def run_client(index):
            generator, documents = random.Random(f"{self.options.run_index} {index}"), []
            while len(documents) < self.options.client_fits:
                truth = self._truth | {"formula": formulas[(index + len(documents)) % MODEL_COUNT]}
                formula = create_unseen_formula(truth, generator)
                documents.append(fit_with_client(self._workers.cluster, formula)[0])
            return documents

        def run_clients():
            with ThreadPoolExecutor(client_count) as executor:
                return [d for items in executor.map(run_client, range(client_count)) for d in items]

        if case in self.options.cases:
            self._measure_case(case, run_clients, has_idle_work=True)

    def _commit_dataset(self):
        self._workers.commit_dataset(self._data_root)
        return []

    def _restart_workers(self):
        self._workers.restart_processes()
        return []

    def _fit_main_model(self):
        return self._fit_model(self._truth["formula"])

    def _fit_model(self, formula):
        return [INTERFACES[self.options.interface](self._workers.cluster, formula)[0]]


if __name__ == "__main__":
    run = Run(Namespace(**json.loads(sys.argv[1])))
    run.measure_cases()
    json.dump(run.measurements, sys.stdout)
