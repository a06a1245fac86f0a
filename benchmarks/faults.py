"""Times loaded fits with two replicas while a worker or the leader is killed or paused.

Each fault strikes at a random moment within the fault-free median time. Every answer is checked.
"""

import json
import os
import random
import signal
import statistics
import tempfile
import threading
from pathlib import Path

from support import (
    DATASET,
    Cluster,
    add_layout_argument,
    compare_fit,
    create_parser,
    generate_data,
    get_estimates,
    prepare_machine,
    run_command,
    shuffle_terms,
)

from fewround.synthetic.pooled import fit_pooled, read_pooled_rows

CASES = {
    "worker killed": ("worker", signal.SIGKILL),
    "worker paused": ("worker", signal.SIGSTOP),
    "leader killed": ("leader", signal.SIGKILL),
    "leader paused": ("leader", signal.SIGSTOP),
}


def describe_distribution(values):
    percentile = statistics.quantiles(values, n=20, method="inclusive")[-1]
    return (
        f"median {statistics.median(values):.3f} s, 95th percentile {percentile:.3f} s, "
        f"worst {max(values):.3f} s, {len(values)} runs"
    )


def choose_victim(cluster, role, generator):
    nodes = json.loads(cluster.config.read_text())["nodes"]
    if role == "worker":
        return generator.choice([node["pid"] for node in nodes if node["role"] == "worker"])
    leader = cluster.run_command("status")[0]["leader"]
    return next(node["pid"] for node in nodes if node["name"] == leader)


def measure_faults(data_root, state, truth, repeats):
    generator = random.Random(0)
    cluster = Cluster(Path(state, "cluster.json"), 0.0)
    seconds_by_case = {case: [] for case in ("fault-free", *CASES)}
    documents = []

    def time_fit():
        document, seconds = cluster.fit(
            shuffle_terms(truth["formula"], generator), exposure="exposure"
        )
        documents.append(document)
        return seconds

    def recover_cluster():
        run_command(
            "cluster", "up", data_root, "--state-dir", state, "--replicas=2", "--coordinators=3"
        )
        time_fit()  # fills the cache of a restarted worker

    recover_cluster()
    for _ in range(repeats):
        seconds_by_case["fault-free"].append(time_fit())
        for case, (role, number) in CASES.items():
            pid = choose_victim(cluster, role, generator)
            delay = generator.uniform(0, statistics.median(seconds_by_case["fault-free"]))
            timer = threading.Timer(delay, os.kill, (pid, number))
            timer.start()
            seconds_by_case[case].append(time_fit())
            timer.join()
            if number == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)
            recover_cluster()
    return seconds_by_case, documents


def main():
    parser = create_parser(__doc__, 20_000_000)
    add_layout_argument(parser)
    parser.set_defaults(repeats=20)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory, tempfile.TemporaryDirectory() as state:
        data_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            layout=arguments.layout,
            workers=arguments.workers,
            replicas=2,
            file_rows=arguments.rows // arguments.workers // 8,
            seed=arguments.seed,
        )
        try:
            seconds_by_case, documents = measure_faults(data_root, state, truth, arguments.repeats)
        finally:
            run_command("cluster", "down", "--state-dir", state)
        for case, values in seconds_by_case.items():
            print(f"{case:<14} {describe_distribution(values)}", flush=True)
        pooled = fit_pooled(read_pooled_rows(data_root, DATASET), get_estimates(documents[0]))
        drift = max(compare_fit(fit, pooled, len(truth["coefficients"])) for fit in documents)
    print(f"All {len(documents)} fits checked; largest drift {drift:.1e} SE")


if __name__ == "__main__":
    main()
