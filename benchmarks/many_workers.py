"""Starts 800 worker processes on one machine, each with one small block, and checks their fit."""

import json
import time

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


def describe_memory(cluster):
    """Sum the proportional set sizes, which count each shared page once."""
    nodes = json.loads(cluster.config.read_text())["nodes"]
    byte_count = sum(psutil.Process(node["pid"]).memory_full_info().pss for node in nodes)
    return f"{byte_count / 2**30:.1f} GiB in {len(nodes)} processes"


def main():
    parser = create_parser(__doc__, 800_000)
    parser.set_defaults(workers=800, cores=2, repeats=3)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            workers=arguments.workers,
            seed=arguments.seed,
            claim_rate=0.05,
        )
        with start_cluster(data_root) as cluster:
            print(f"start  {cluster.start_seconds:.1f} s, {describe_memory(cluster)}")
            print(f"commit {cluster.commit_seconds:.1f} s", flush=True)
            fits = [
                cluster.fit(truth["formula"], exposure="exposure") for _ in range(arguments.repeats)
            ]
            print(f"first fit {fits[0][1]:.1f} s ({describe_exchanges(fits[0][0])})")
            print(f"all fits: {describe_seconds([seconds for _, seconds in fits])}")
            print(f"after the fits: {describe_memory(cluster)}", flush=True)
            stopping_at = time.perf_counter()
        print(f"stop and removal of the state {time.perf_counter() - stopping_at:.1f} s")
        table = read_pooled_rows(data_root, DATASET)
    drift = max(check_fit(document, table, len(truth["coefficients"])) for document, _ in fits)
    round_count = max(len(document["manifest"]["rounds"]) for document, _ in fits)
    print(f"All fits checked: largest drift {drift:.1e} SE, at most {round_count} rounds")


if __name__ == "__main__":
    main()
