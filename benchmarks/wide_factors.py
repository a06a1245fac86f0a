"""Fits two crossed wide factors on a cluster, and compares each fit with the exact pooled one.

It reports the rounds, the seconds, the bytes that a worker sent, and the peak memory. `--peers`
times other software on the same cores: `bam` and `glmmTMB` need `Rscript`, and `glum` and
`pyfixest` the interpreter `--python`. A peer's time excludes reading the rows, and the cluster's
the first fit. See wide/book.py for the rows.
"""

import json
import re
import statistics
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from support import (
    DATASET,
    DRIFT_LIMIT,
    STANDARD_ERROR_LIMIT,
    create_parser,
    describe_exchanges,
    describe_seconds,
    prepare_machine,
    start_cluster,
)
from wide.book import Book, list_dense_terms
from wide.pooled import compare_with_pooled_fit

from fewround import Client

POSTCODE, VEHICLE = "C(postcode, credibility=auto)", "C(vehicle, credibility=auto)"
NESTED = "C(postcode, credibility=auto, within=[district])"
BYM = (NESTED, "mrf(postcode, graph='grid')", VEHICLE)
PEER_DIRECTORY = Path(__file__).parent / "wide"
PEER_DRIFT_LIMIT = 0.2  # standard errors; the peers estimate other strengths


@dataclass(frozen=True)
class Case:
    book: Book
    terms: tuple[str, ...] = (POSTCODE, VEHICLE)
    is_by_region: bool = False  # each worker has whole regions
    peers: tuple[str, ...] = ()

    @property
    def dense_terms(self):
        return list_dense_terms(has_nested_columns=self.terms[0] != "C(postcode)")


MEDIUM, LARGE = Book(10_000_000, 100, 3000), Book(50_000_000, 200, 10_000)
SPATIAL, UNSHRUNK = replace(MEDIUM, is_spatial=True), ("C(postcode)", "C(vehicle)")
CASES = {
    "random": Case(MEDIUM),
    "by-region": Case(MEDIUM, is_by_region=True),
    "unscaled": Case(replace(MEDIUM, claim_count=None)),
    "nested": Case(SPATIAL, (NESTED, VEHICLE)),
    "bym": Case(SPATIAL, BYM),
    "unshrunk": Case(MEDIUM, UNSHRUNK),
    "fleets": Case(replace(MEDIUM, fleet_count=100)),
    "large": Case(LARGE),
    "large-unshrunk": Case(LARGE, UNSHRUNK),
    "large-bym": Case(Book(4_000_000, 200, 10_000, None, is_spatial=True), BYM),
    "small": Case(Book(300_000, 40, 500, 60_000), peers=("bam", "glmmTMB")),
    "glum": Case(Book(5_000_000, 100, 3000, None), peers=("glum",)),
    "pyfixest": Case(Book(5_000_000, 100, 3000, 4_000_000), UNSHRUNK, peers=("pyfixest",)),
}


def write_rows(case, data_root, worker_count, seed):
    """Write a file for each chunk and worker, unless `data_root` has them."""
    for index, rows in enumerate(() if data_root.exists() else case.book.iterate_chunks(seed)):
        owners = (
            rows.region * worker_count // 12 if case.is_by_region else rows.index % worker_count
        )
        for worker, part in rows.groupby(owners):
            path = data_root / f"worker-{worker}" / DATASET / f"{index}-{worker}.parquet"
            path.parent.mkdir(parents=True, exist_ok=True)
            pq.write_table(
                pa.Table.from_pandas(part, preserve_index=False), path, compression="zstd"
            )
    return sorted(data_root.glob(f"*/{DATASET}/*.parquet"))


def measure_peak_memory(cluster):
    """Return the largest peak of resident memory in MiB, by role, with that of child processes."""
    peaks = {}
    for node in json.loads(cluster.config.read_text())["nodes"]:
        process = psutil.Process(node["pid"])
        lines = [
            line
            for item in (process, *process.children(recursive=True))
            for line in Path(f"/proc/{item.pid}/status").read_text().splitlines()
        ]
        peak = sum(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024
        peaks[node["role"]] = max(peaks.get(node["role"], 0), peak)
    return peaks


def count_sent_bytes(cluster):
    """Return the bytes that each worker's connections have sent, with those of TLS."""
    nodes = json.loads(cluster.config.read_text())["nodes"]
    counts = []
    for pid in (node["pid"] for node in nodes if node["role"] == "worker"):
        ports = [item.laddr.port for item in psutil.Process(pid).net_connections("tcp")]
        command = ["ss", "-tinH", " or ".join(f"sport = :{port}" for port in ports)]
        output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        counts.append(sum(map(int, re.findall(r"bytes_acked:(\d+)", output))))
    return np.array(counts)


def run_peer(name, case, fit, paths, directory, arguments):
    """Return the peer's seconds, after a check of its dense estimates."""
    strengths = (
        [entry.strength for entry in fit.result.penalty.credibility] if fit.result.penalty else []
    )
    settings = {"terms": case.dense_terms, "strengths": strengths, "cores": arguments.cores}
    command = [arguments.python, PEER_DIRECTORY / "run_peer.py", name, json.dumps(settings), *paths]
    if name in ("bam", "glmmTMB"):
        pd.concat(map(pd.read_parquet, paths)).to_csv(path := directory / "rows.csv", index=False)
        command = ["Rscript", PEER_DIRECTORY / "run_peer.R", name, path, str(arguments.cores)]
    seconds, *slopes = map(
        float, subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.split()
    )
    drift = np.abs((fit.params[1:5] - slopes) / fit.bse[1:5]).max()
    assert drift < PEER_DRIFT_LIMIT, (name, drift)
    return seconds


def run_case(name, case, directory, arguments):
    data_root = directory / f"{name}-{arguments.workers}-{arguments.seed}"
    paths = write_rows(case, data_root, arguments.workers, arguments.seed)
    formula = f"claims ~ {' + '.join([*case.dense_terms, *case.terms])}"
    graphs = {"grid": case.book.list_pairs()} if "mrf" in formula else None
    timings = {key: [] for key in ("fewround", *(case.peers if arguments.peers else ()))}
    with start_cluster(data_root) as cluster:
        client = Client(cluster.config)
        for index in range(arguments.repeats + 1):
            sent, started_at = count_sent_bytes(cluster), time.perf_counter()
            fit = client.fit(DATASET, formula, exposure="exposure", graphs=graphs)
            timings["fewround"].append(time.perf_counter() - started_at)
            byte_count = (count_sent_bytes(cluster) - sent).max()
            for peer in list(timings)[1:] if index else ():
                timings[peer].append(run_peer(peer, case, fit, paths, directory, arguments))
        peaks = measure_peak_memory(cluster)
    diagnostics, first_seconds = fit.result.manifest.diagnostics, timings["fewround"].pop(0)
    print(
        f"{name}: {len(fit.params):,} parameters, {diagnostics.round_count} rounds,"
        f" {fit.result.wide.certificate} bound {diagnostics.drift_bound:.2g},"
        f" {fit.result.wide.heavy_cell_count} heavy cells, first fit {first_seconds:.2f} s,"
        f" {byte_count / 1e6:.1f} MB from a worker, peak MiB {peaks}"
    )
    print(f"  {describe_exchanges(fit.document)}")
    byte_counts = Counter()
    for entry in (*fit.result.manifest.exchanges, *fit.result.manifest.rounds):
        byte_counts[entry.name] += entry.bytes
    sizes = (f"{key} {value / 1e6:.1f}" for key, value in byte_counts.most_common(4))
    print(f"  MB in both directions: {', '.join(sizes)}")
    for key, values in timings.items():
        ratio = statistics.median(values) / statistics.median(timings["fewround"])
        print(f"  {key}: {describe_seconds(values)}, {ratio:.1f} x", flush=True)
    if not arguments.no_pooled_fit:
        errors = compare_with_pooled_fit(fit, map(pd.read_parquet, paths))
        print(
            f"  drift {errors.drift:.2g}; errors within {errors.dense_error:.2%} (dense) and"
            f" {errors.level_error:.2%} (levels); strengths within {errors.strength_change:.2%}"
        )
        assert errors.drift <= diagnostics.drift_bound <= DRIFT_LIMIT
        assert max(errors.dense_error, errors.level_error) <= STANDARD_ERROR_LIMIT


def main():
    parser = create_parser(__doc__, None)
    parser.add_argument("cases", nargs="*", default=list(CASES)[:7], help=", ".join(CASES))
    parser.add_argument("--peers", action="store_true")
    parser.add_argument("--python", default="python", help="an interpreter with glum and pyfixest")
    parser.add_argument("--no-pooled-fit", action="store_true", help="it needs 8 GiB for `large`")
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        for name in arguments.cases:
            case = CASES[name]
            book = replace(case.book, row_count=arguments.rows or case.book.row_count)
            run_case(name, replace(case, book=book), directory, arguments)


if __name__ == "__main__":
    main()
