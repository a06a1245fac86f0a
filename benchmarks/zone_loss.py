"""Measures the throughput of many clients when one of three zones is lost, and checks every answer.

Each block has copies in two zones. Each zone has its own share of the cores, and busy loops replace
the lost workers, so that no other process inherits their time. The lost zone also has the leader
and one etcd member, and it stays away until the last job has ended. With `pause`, its connections
stay open, as when a switch fails.
"""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
from busy_cluster import MAIN_MODEL, Workload, report_checks, run_burst
from support import DATASET, create_parser, generate_data, prepare_machine, run_command

from fewround import Client

ZONE_COUNT = 3
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
INTERVAL_SECONDS = 10


def link_replicas(source_root, data_root):
    """Give each file a second holder, in turn among the workers of the other zones."""
    workers = sorted(path.parent.name for path in source_root.glob(f"*/{DATASET}"))
    for index, worker in enumerate(workers):
        peers = [name for other, name in enumerate(workers) if (other - index) % ZONE_COUNT]
        paths = sorted((source_root / worker / DATASET).rglob("*.parquet"))
        for path, peer in zip(paths, itertools.cycle(peers)):
            for holder in (worker, peer):
                link = data_root / holder / path.relative_to(source_root / worker)
                link.parent.mkdir(parents=True, exist_ok=True)
                link.hardlink_to(path)


def list_zone_processes(config, zone):
    """Return the processes of the zone's workers, with their children."""
    names = {x["name"] for x in Client(config).get_status()["workers"] if x["zone"] == zone}
    nodes = json.loads(config.read_text())["nodes"]
    parents = [psutil.Process(node["pid"]) for node in nodes if node["name"] in names]
    return [x for parent in parents for x in (parent, *parent.children(recursive=True))]


def pin_zones(config):
    cores = sorted(os.sched_getaffinity(0))
    for index in range(ZONE_COUNT):
        for process in list_zone_processes(config, f"zone-{index + 1}"):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores[index::ZONE_COUNT])


@contextlib.contextmanager
def occupy_cores(cores):
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as process:
        try:
            os.sched_setaffinity(process.pid, cores)
            yield
        finally:
            process.kill()


def measure_loss(workload, arguments, case, number):
    config, times = workload.config, {}
    status = Client(config).get_status()
    names = {status["leader"], f"etcd-{number}"}
    nodes = json.loads(config.read_text())["nodes"]
    processes = list_zone_processes(config, f"zone-{number}")
    processes += [psutil.Process(node["pid"]) for node in nodes if node["name"] in names]

    def lose_zone():
        cores = processes[0].cpu_affinity()
        time.sleep(2 * arguments.seconds)  # the first half fills the caches
        times["loss"] = time.perf_counter()
        for process in processes:
            process.send_signal(SIGNALS[case])
        with contextlib.ExitStack() as stack:
            for _ in range(max(arguments.workers // ZONE_COUNT, len(cores))):
                stack.enter_context(occupy_cores(cores))
            time.sleep(arguments.seconds)

    fits = run_burst(workload, arguments.clients, lose_zone).fits  # they end without the zone
    for process in processes if case == "pause" else ():
        process.resume()
    ends = sorted(fit.start_time + fit.seconds - times["loss"] for fit in fits)
    usual_rate = sum(-arguments.seconds <= end < 0 for end in ends) / arguments.seconds
    shares = [
        sum(start <= end < start + INTERVAL_SECONDS for end in ends) / INTERVAL_SECONDS / usual_rate
        for start in range(0, arguments.seconds, INTERVAL_SECONDS)
    ]
    gap = max(b - a for a, b in itertools.pairwise(end for end in ends if end < arguments.seconds))
    print(
        f"{case} zone-{number}: {usual_rate:.2f} fits/s before; per {INTERVAL_SECONDS} s after, "
        f"{', '.join(f'{share:.0%}' for share in shares)}; at most {gap:.1f} s without a result; "
        f"slowest fit {max(fit.seconds for fit in fits):.1f} s",
        flush=True,
    )


def parse_arguments():
    parser = create_parser(__doc__, 24_000_000)
    parser.add_argument("--cases", nargs="+", choices=SIGNALS, default=list(SIGNALS))
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--models", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=20, help="before and after the loss")
    parser.set_defaults(workers=6, cores=3, repeats=3, dataset=DATASET, model_skew=1, recompute=1)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    with (
        prepare_machine(arguments) as directory,
        tempfile.TemporaryDirectory(dir=directory) as root,
    ):
        source_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            workers=arguments.workers,
            file_rows=arguments.rows // (8 * arguments.workers),
            seed=arguments.seed,
        )
        data_root, state = Path(root, "data"), Path(root, "state")
        link_replicas(source_root, data_root)
        options = "--state-dir", state, "--replicas=2", f"--zones={ZONE_COUNT}", "--coordinators=3"
        workload = Workload(state / "cluster.json", truth, arguments)
        try:
            for index, case in itertools.product(range(arguments.repeats), arguments.cases):
                run_command("cluster", "up", data_root, *options)
                workload.run_serial_fits([MAIN_MODEL] * 2)
                pin_zones(workload.config)
                measure_loss(workload, arguments, case, index % ZONE_COUNT + 1)
            run_command("cluster", "up", data_root, *options)
            report_checks(workload, arguments)
        finally:
            run_command("cluster", "down", "--state-dir", state)


if __name__ == "__main__":
    main()
