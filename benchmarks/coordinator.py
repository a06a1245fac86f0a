"""Measures the coordinator's CPU time per fit with 1,000 worker processes and 40,000 files.

The coordinator has the first core to itself. Every answer is checked.
"""

import json
import os

import psutil
from support import (
    DATASET,
    check_fit,
    create_parser,
    describe_exchanges,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

from fewround.synthetic.pooled import read_pooled_rows

FILE_COUNT = 40_000


def isolate_coordinator(cluster):
    """Pin every thread of every node, and return the coordinator's process."""
    first_core, *other_cores = sorted(os.sched_getaffinity(0))
    nodes = json.loads(cluster.config.read_text())["nodes"]
    for node in nodes:
        for thread in psutil.Process(node["pid"]).threads():
            os.sched_setaffinity(
                thread.id, other_cores if node["role"] == "worker" else [first_core]
            )
    return next(psutil.Process(node["pid"]) for node in nodes if node["role"] == "coordinator")


def main():
    parser = create_parser(__doc__, 4_000_000)
    parser.set_defaults(workers=1000, cores=32)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            workers=arguments.workers,
            file_rows=arguments.rows // FILE_COUNT,
            seed=arguments.seed,
            claim_rate=0.05,
        )
        documents, cpu_seconds = [], []
        with start_cluster(data_root) as cluster:
            coordinator = isolate_coordinator(cluster)
            print(f"commit {cluster.commit_seconds:.2f} s")
            cluster.fit(truth["formula"], exposure="exposure")  # decodes the files
            for _ in range(arguments.repeats):
                before = sum(coordinator.cpu_times()[:2])
                document, seconds = cluster.fit(truth["formula"], exposure="exposure")
                cpu_seconds.append(sum(coordinator.cpu_times()[:2]) - before)
                documents.append(document)
                print(f"  {seconds:.2f} s ({describe_exchanges(document)})", flush=True)
        print(f"coordinator CPU time: {describe_seconds(cpu_seconds)}", flush=True)
        table = read_pooled_rows(data_root, DATASET)
    drift = max(check_fit(document, table, len(truth["coefficients"])) for document in documents)
    manifest = documents[-1]["manifest"]
    byte_count = manifest["diagnostics"]["network_bytes"] / arguments.workers
    print(f"{len(manifest['blocks']):,} files, {byte_count / 1000:.0f} KB per worker and fit")
    print(f"All fits checked; largest drift {drift:.1e} SE")


if __name__ == "__main__":
    main()
