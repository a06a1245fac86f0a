"""Times a coordinator with TLS against emulated workers, whose files are on two replicas.

It reports the wall time through the command, its parts before, within and after the job, and the
CPU time of the busiest process and of all of them. No answer is checked: `coordinator.py` does that
with real workers. The workers' sums are equal, so a fit takes more exchanges than a real one.
"""

import contextlib
import json
import statistics
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from support import DATASET, create_parser, describe_exchanges, run_command

IDLE_SECONDS = 3.0  # after a night, in which the coordinators update their indexes
COLUMNS = ("wall", "busiest", "all", "client", "before the job", "job", "after it")


def measure_command(cluster, *words):
    """Return the command's output and its values of `COLUMNS`."""
    processes = [cluster.leader, *cluster.leader.children()]
    before = [sum(process.cpu_times()[:2]) for process in processes]
    started_at = time.time()
    document, seconds = run_command(*words, "--config", cluster.config)
    used = [sum(each.cpu_times()[:2]) - old for each, old in zip(processes, before, strict=True)]
    values = [seconds, max(used), sum(used)]
    if manifest := document.get("manifest"):
        times = [manifest[key] for key in ("submitted_at", "started_at", "finished_at")]
        values += [
            end - start for start, end in pairwise([started_at, *times, started_at + seconds])
        ]
    return document, values


@contextlib.contextmanager
def report_longest_stall(cluster):
    with cluster.measure_stalls() as latencies:
        yield
    print(f"  slowest concurrent request {max(latencies):.2f} s")


def print_times(label, measurements):
    documents, rows = zip(*measurements, strict=True)
    columns = zip(COLUMNS, zip(*rows, strict=True), strict=False)
    texts = [f"{name} {statistics.median(row):.2f} ({max(row):.2f})" for name, row in columns]
    print(f"{label:<13}", ", ".join(texts), flush=True)
    if manifest := documents[-1].get("manifest"):
        megabytes = manifest["diagnostics"]["network_bytes"] / 1e6
        print(f"  {describe_exchanges(documents[-1])}; {megabytes:.0f} MB")


def measure_cases(cluster, arguments):
    path, manifest = cluster.directory / "result.json", ("--manifest", arguments.manifest)
    fit = ["fit", DATASET, "--model", cluster.data_root / f"{DATASET}.toml", *manifest]
    fit += ["--cluster", arguments.cluster] if arguments.cluster else []

    def run_job(*words):
        document, values = measure_command(cluster, *words)
        path.write_text(json.dumps(document))
        return document, values

    def run_night():
        time.sleep(IDLE_SECONDS)
        cluster.dataset.night.value += 1
        return run_job(
            "refit", path, "--commit", "--expect-rows", cluster.dataset.row_count, *manifest
        )

    measure_command(
        cluster, "dataset", "create", DATASET, "--workers", arguments.workers, "--replicas", 2
    )
    with report_longest_stall(cluster):
        print_times("first commit", [measure_command(cluster, "dataset", "commit", DATASET)])
    with report_longest_stall(cluster):
        print_times("first fit", [run_job(*fit)])
    print(f"coordinator pid {cluster.leader.pid}", flush=True)
    print_times("loaded fit", [run_job(*fit) for _ in range(arguments.repeats)])
    if arguments.nights:
        run_job("refit", path, *manifest)
        print_times("night", [run_night() for _ in range(arguments.nights)])
    statuses = (
        Path(f"/proc/{each.pid}/status").read_text()
        for each in (cluster.leader, *cluster.leader.children())
    )
    print("peak MiB", *(int(text.partition("VmHWM:")[2].split()[0]) >> 10 for text in statuses))


def main():
    parser = create_parser(__doc__, None)
    parser.set_defaults(workers=1000, repeats=8)
    parser.add_argument("--nights", type=int, default=4)
    parser.add_argument("--task-seconds", type=float, default=0.0, help="with heartbeats")
    parser.add_argument("--files", type=int, default=40, help="of each worker")
    parser.add_argument("--manifest", choices=["full", "compact"], default="full")
    parser.add_argument("--etcd", action="store_true", help="with three coordinators")
    parser.add_argument("--file-rows", type=int, default=500, help="as workers report them")
    parser.add_argument("--cluster", help="a column, for clustered errors")
    parser.add_argument("--relays", type=int, help="the coordinator's relay_count")
    arguments = parser.parse_args()
    rows = arguments.file_rows
    dataset = EmulatedDataset(arguments.workers, arguments.files, rows, rows)
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as name,
        EmulatedCluster(Path(name), dataset, arguments.etcd, arguments.relays) as cluster,
    ):
        cluster.start_nodes(max(arguments.cores // 2, 2), arguments.task_seconds)
        measure_cases(cluster, arguments)


if __name__ == "__main__":
    main()
