"""Runs 365 nights of nights/scenario.py through `dataset commit` and `refit`, and checks each.

Every file has two replicas. Each night's answer is compared with a dense fit of the producer's
rows. Every 30th night also runs `fit`, whose worker core-seconds are the unit of the refits'.
"""

import os
import statistics
import time
import zlib

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from nights.scenario import FORMULA, Scenario, summarize_nights
from support import DATASET, create_parser, describe_seconds, prepare_machine, start_cluster

from fewround.cluster.state import load_cluster
from fewround.node import limit_library_threads

FIT_INTERVAL_NIGHTS = 30
IDLE_SECONDS = 2.5  # replicas start to prepare their entries within this time


class Site:
    def __init__(self, scenario, data_root, worker_count):
        self._scenario = scenario
        self._directories = [data_root / f"worker-{n}" / DATASET for n in range(worker_count)]
        self._patterns = pa.table(scenario.columns)
        self._versions = {}
        for directory in self._directories:
            directory.mkdir(parents=True)

    def _list_paths(self, name):
        first, count = zlib.crc32(name.encode()), len(self._directories)
        return [self._directories[(first + n) % count] / f"{name}.parquet" for n in range(2)]

    def deliver_files(self):
        files = self._scenario.files
        for name in self._versions.keys() - files.keys():
            del self._versions[name]
            for path in self._list_paths(name):
                path.unlink()
        for name, file in files.items():
            if self._versions.get(name) != file.version:
                self._versions[name] = file.version
                table, row_count = self._patterns.take(file.patterns), len(file.patterns)
                columns = {
                    "policy_id": (zlib.crc32(name.encode()) << 24) + np.arange(row_count),
                    "year": np.full(row_count, file.year),
                    "exposure": file.exposure,
                    "claim_count": file.claims,
                }
                for column, values in columns.items():
                    table = table.append_column(column, pa.array(values))
                pq.write_table(table, content := pa.BufferOutputStream())
                for path in self._list_paths(name) if (data := content.getvalue()) else ():
                    path.write_bytes(data)


def measure_core_seconds(workers):
    processes = [item for worker in workers for item in (worker, *worker.children())]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def wait_for_idle_workers(workers):
    time.sleep(IDLE_SECONDS)
    before = 0.0
    while (after := measure_core_seconds(workers)) - before > 0.03:
        before = after
        time.sleep(0.3)


def compute_read_share(manifest):
    entries = [*manifest["exchanges"], *manifest["rounds"]]
    row_count = sum(x.get("read_row_count", x.get("row_count", 0)) for x in entries)
    return row_count / manifest["snapshot_row_count"]


def run_year(scenario, site, cluster, night_count):
    nodes = load_cluster(cluster.config.parent).list_nodes()
    workers = [psutil.Process(node.read_pid()) for node in nodes if node.name.startswith("worker")]
    nights, fits, previous = [], [], cluster.config.with_name("previous.json")

    def run_job(*words):
        before = measure_core_seconds(workers)
        document, seconds = cluster.run_command(*words)
        core_seconds = measure_core_seconds(workers) - before
        scenario.check_fit(document)
        return document, seconds, core_seconds

    fit_words = "fit", DATASET, "--formula", FORMULA, "--exposure", "exposure"
    run_job(*fit_words, "--output", previous)
    started_core_seconds = measure_core_seconds(workers)
    for night in range(1, night_count + 1):
        scenario.deliver_night()
        site.deliver_files()
        row_count = scenario.count_rows()
        _, commit_seconds = cluster.run_command(
            "dataset", "commit", DATASET, "--expect-rows", row_count
        )
        result_path = previous.with_name("next.json")
        document, seconds, core_seconds = run_job(
            "refit", previous, "--max-rate-change", "5%", "--output", result_path
        )
        os.replace(result_path, previous)  # noqa: PTH105
        manifest = document["manifest"]
        share = compute_read_share(manifest)
        nights.append((share, len(manifest["rounds"]), commit_seconds, seconds, core_seconds))
        if share >= 1:
            print(f"Night {night}: {share:.2f} passes, {seconds:.2f} s", flush=True)
            wait_for_idle_workers(workers)
        if night % FIT_INTERVAL_NIGHTS == 0 or night == night_count:
            cluster.run_command("verify", previous, "--recompute")
            fits.append(run_job(*fit_words)[1:])
    total_core_seconds = measure_core_seconds(workers) - started_core_seconds
    shares, round_counts, commit_seconds, seconds, core_seconds = np.transpose(nights)
    fit_core_seconds = statistics.fmean(core for _, core in fits)
    print(summarize_nights(shares, round_counts))
    print(f"commit                {describe_seconds(commit_seconds)}")
    for label, is_selected in (("stored sums", shares < 1), ("full pass", shares >= 1)):
        if is_selected.any():
            print(f"refit, {label:<15}{describe_seconds(seconds[is_selected])}")
    print(f"fit, loaded           {describe_seconds([seconds for seconds, _ in fits])}")
    print(
        f"Worker core-seconds: {fit_core_seconds:.2f} for a fit, {core_seconds.mean():.2f} for a"
        f" refit on average ({core_seconds.mean() / fit_core_seconds:.2f} of a fit), and"
        f" {total_core_seconds / night_count:.2f} a night with commits, replicas and checks"
    )


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--nights", type=int, default=365)
    parser.set_defaults(workers=4, cores=4)
    arguments = parser.parse_args()
    limit_library_threads()
    with prepare_machine(arguments) as directory:
        scenario = Scenario(arguments.rows, arguments.seed, is_aggregated=False)
        site = Site(scenario, directory / "data", arguments.workers)
        site.deliver_files()
        with start_cluster(directory / "data") as cluster:
            run_year(scenario, site, cluster, arguments.nights)


if __name__ == "__main__":
    main()
