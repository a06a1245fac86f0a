"""Times nights that add 2% to 40,000 small files, and the coordinator's CPU time for each.

The files are too small to cost anything, so what remains is the cost per block and per worker. The
last night follows a restart of the cluster, with the stored sums evicted from the page cache.
"""

import json
import os

import psutil
from support import (
    DATASET,
    check_fit,
    create_parser,
    describe_exchanges,
    generate_data,
    prepare_machine,
    run_command,
    start_cluster,
)

from fewround.synthetic.pooled import read_pooled_rows

NIGHT_INTERVAL = 50  # a night delivers one in this many files


def find_coordinator(cluster):
    nodes = json.loads(cluster.config.read_text())["nodes"]
    return next(psutil.Process(node["pid"]) for node in nodes if node["role"] == "coordinator")


def run_night(cluster, paths, result_path):
    for path in paths:
        result_path.with_name(path.name).rename(path)
    coordinator, times = find_coordinator(cluster), []
    previous_path = result_path.rename(result_path.with_name("previous.json"))
    refit_words = "refit", previous_path, "--output", result_path
    for words in (("dataset", "commit", DATASET), refit_words):
        before = sum(coordinator.cpu_times()[:2])
        document, seconds = cluster.run_command(*words)
        times.append(
            f"{seconds:.2f} s (coordinator {sum(coordinator.cpu_times()[:2]) - before:.2f})"
        )
    manifest = document["manifest"]
    read_count = sum(len(entry["read_blocks"]) for entry in manifest["rounds"])
    print(
        f"commit {times[0]}, refit {times[1]}, job"
        f" {manifest['finished_at'] - manifest['submitted_at']:.2f} s"
        f" ({describe_exchanges(document)}); {read_count:,} blocks"
        f" read, {manifest['diagnostics']['network_bytes'] / 1e6:.1f} MB",
        flush=True,
    )
    return document


def restart_cluster(cluster, data_root):
    state = cluster.config.parent
    run_command("cluster", "down", "--state-dir", state)
    os.sync()  # dirty pages cannot be evicted
    for path in state.glob("**/sums/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    run_command("cluster", "up", data_root, "--state-dir", state)


def main():
    parser = create_parser(__doc__, 4_000_000)
    parser.add_argument("--files", type=int, default=40_000)
    parser.set_defaults(workers=800, cores=32, repeats=4)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            workers=arguments.workers,
            file_rows=arguments.rows // arguments.files,
            seed=arguments.seed,
            claim_rate=0.5,
        )
        paths = sorted(data_root.rglob("*.parquet"))
        nights = [paths[night::NIGHT_INTERVAL] for night in range(arguments.repeats + 1)]
        for path in (path for night in nights for path in night):
            path.rename(directory / path.name)  # the names are distinct
        result_path = directory / "latest.json"
        with start_cluster(data_root) as cluster:
            cluster.fit(truth["formula"], exposure="exposure", output=result_path)
            for night in nights:
                if night is nights[-1]:
                    restart_cluster(cluster, data_root)
                document = run_night(cluster, night, result_path)
        drift = check_fit(
            document, read_pooled_rows(data_root, DATASET), len(truth["coefficients"])
        )
        print(f"The result has {result_path.stat().st_size / 1e6:.1f} MB; drift {drift:.1e} SE")


if __name__ == "__main__":
    main()
