"""Measures what a restart or a slow node costs, as a share of the same work without that fault.

Run it with the interpreter of the release that is to be measured. All nodes and clients share the
cores. No two fits of the clients are equal, and each is compared with a fit on the idle cluster.

Cases with one lasso path of five folds:
  late-kill       the leader is killed after 80% of the job's usual CPU time
  repeated-kills  each leader is killed 3 s after it has begun to serve
  repeated-stops  the same with SIGTERM
Cases with closed-loop clients:
  coordinators    the leader is restarted with SIGTERM, three times, 5 s apart
  workers         each worker is restarted with SIGTERM, once the one before it is ready
  slow-leader     the leader runs for a tenth of the time
  slow-store      each of the leader's requests to etcd takes 0.3 s longer
  slow-worker     one worker runs for a tenth of the time
  busy-machine    four busy loops for each core; it counts needless reactions
  no-fault        the noise of these figures
"""

import contextlib
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from busy_cluster import Workload, report_checks, run_burst
from jobs.cases import CASES as FEATURE_CASES
from separate_nodes import SeparateNodes
from slowdowns import throttle_process
from support import (
    DATASET,
    DRIFT_LIMIT,
    create_parser,
    describe_exchanges,
    generate_data,
    prepare_machine,
)

from fewround import Fit

LASSO_PATH = FEATURE_CASES["lasso_path"]
LEADER_SECONDS = 3.0
MAXIMUM_END_COUNT = 12
CONTROL_SECONDS = 12
REACTION_SECONDS = 15  # of a slow node, before the interval that counts
STORE_DELAY_SECONDS = 0.3


def run_long_job(nodes, is_due=None, signal_number=signal.SIGKILL, end_limit=0):
    """Return the job's document, seconds, workers' CPU seconds, and number of leaders' ends.

    `is_due` gets the seconds for which the leader has served the job, and the CPU seconds so far.
    """
    start_time = serving_time = time.perf_counter()
    cpu_seconds, end_count = nodes.measure_cpu_seconds(nodes.workers), 0
    model = {"formula": LASSO_PATH.formula, **LASSO_PATH.model}
    job_id = nodes.client.submit({"dataset": DATASET, "model": model})["job_id"]
    while not nodes.client.get_job(job_id)["finished_at"]:
        used_seconds = nodes.measure_cpu_seconds(nodes.workers) - cpu_seconds
        if end_count < end_limit and is_due(time.perf_counter() - serving_time, used_seconds):
            nodes.restart_node(nodes.wait_for_leader(), signal_number)
            nodes.wait_for_leader()
            serving_time, end_count = time.perf_counter(), end_count + 1
        time.sleep(0.1)
    seconds = time.perf_counter() - start_time
    cpu_seconds = nodes.measure_cpu_seconds(nodes.workers) - cpu_seconds
    return json.loads(nodes.client.wait(job_id)), seconds, cpu_seconds, end_count


def check_path(document, reference):
    """Each estimate may drift by the tolerance, in errors of at least 10^-4."""
    assert not Fit(document).verify(), "the manifest is inconsistent"
    alphas = document["model"]["alpha"], reference["model"]["alpha"]
    assert math.isclose(*alphas, rel_tol=1e-3), f"other alphas were chosen: {alphas}"
    for row, expected in zip(document["coefficients"], reference["coefficients"], strict=True):
        assert abs(row["estimate"] - expected["estimate"]) <= DRIFT_LIMIT * 1e-3, row["name"]


def measure_long_job(nodes, case):
    nodes.wait_for_idle_workers()
    controls = run_long_job(nodes), run_long_job(nodes)
    reference, usual_seconds, usual_cpu_seconds, _ = min(controls, key=lambda item: item[2])
    nodes.wait_for_idle_workers()
    faults = {
        "late-kill": (lambda _, used: used > 0.8 * usual_cpu_seconds, signal.SIGKILL, 1),
        "repeated-kills": (lambda age, _: age > LEADER_SECONDS, signal.SIGKILL, MAXIMUM_END_COUNT),
        "repeated-stops": (lambda age, _: age > LEADER_SECONDS, signal.SIGTERM, MAXIMUM_END_COUNT),
    }[case]
    document, seconds, cpu_seconds, end_count = run_long_job(nodes, *faults)
    if document["status"] == "complete":
        check_path(document, reference)
    outcome = "starved" if end_count == MAXIMUM_END_COUNT else document["status"]
    print(
        f"{case}: {outcome} after {end_count} ends, in {seconds:.1f} s ({usual_seconds:.1f}); "
        f"workers' time {cpu_seconds / usual_cpu_seconds:.2f} times {usual_cpu_seconds:.1f} s",
        flush=True,
    )


def restart_leaders(nodes):
    for _ in range(3):
        nodes.restart_node(nodes.wait_for_leader(), signal.SIGTERM)
        time.sleep(5)


def restart_workers(nodes):
    for name in nodes.workers:
        nodes.restart_node(name, signal.SIGTERM)
        time.sleep(0.5)
        nodes.wait_for_workers()


@contextlib.contextmanager
def delay_store(nodes):
    links = nodes.store_links[nodes.wait_for_leader()]
    for link in links:
        link.delay_seconds = STORE_DELAY_SECONDS
    yield
    for link in links:
        link.delay_seconds = 0.0


@contextlib.contextmanager
def occupy_machine(_):
    with contextlib.ExitStack() as stack:
        for _ in range(4 * len(os.sched_getaffinity(0))):
            command = [sys.executable, "-c", "while True: pass"]
            stack.callback(stack.enter_context(subprocess.Popen(command, process_group=0)).kill)
        yield


RESTARTS = {"coordinators": restart_leaders, "workers": restart_workers}
SLOWDOWNS = {
    "slow-leader": lambda nodes: throttle_process(nodes.processes[nodes.wait_for_leader()].pid),
    "slow-store": delay_store,
    "slow-worker": lambda nodes: throttle_process(nodes.processes[nodes.workers[1]].pid),
    "busy-machine": occupy_machine,
    "no-fault": contextlib.nullcontext,
}
LONG_JOB_CASES = ("late-kill", "repeated-kills", "repeated-stops")
REACTIONS = ("leadership_started", "worker_slow", "worker_recovered")


def measure_throughput(nodes, workload, case, client_count):
    """The control is the mean of an interval before the fault and of one after it."""
    intervals = {}

    @contextlib.contextmanager
    def record_interval(name):
        start_time = time.perf_counter()
        yield
        intervals[name] = start_time, time.perf_counter()

    def inject_fault():
        time.sleep(8)
        with record_interval("before"):
            time.sleep(CONTROL_SECONDS)
        if case in RESTARTS:
            with record_interval("during the restart"):
                RESTARTS[case](nodes)
        else:
            with SLOWDOWNS[case](nodes):
                with record_interval(f"in the first {REACTION_SECONDS} s"):
                    time.sleep(REACTION_SECONDS)
                with record_interval(f"in the next {CONTROL_SECONDS} s"):
                    time.sleep(CONTROL_SECONDS)
        time.sleep(6)
        with record_interval("after"):
            time.sleep(CONTROL_SECONDS)

    counts = {event: nodes.count_log_lines(event) for event in REACTIONS}
    fits = run_burst(workload, client_count, inject_fault).fits
    rates = {
        name: sum(start <= fit.start_time + fit.seconds < stop for fit in fits) / (stop - start)
        for name, (start, stop) in intervals.items()
    }
    before, after = rates.pop("before"), rates.pop("after")
    shares = ", ".join(f"{2 * rate / (before + after):.0%} {name}" for name, rate in rates.items())
    events = {event: nodes.count_log_lines(event) - counts[event] for event in REACTIONS}
    print(f"{case}: {shares}; {before:.2f} fits/s before, {after:.2f} after; {events}", flush=True)


def parse_arguments():
    parser = create_parser(__doc__, 12_000_000)
    cases = [*LONG_JOB_CASES, *RESTARTS, *SLOWDOWNS]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--clients", type=int, default=8)
    parser.set_defaults(
        workers=12, cores=4, repeats=3, dataset=DATASET, models=1, model_skew=0, recompute=1
    )
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    with (
        prepare_machine(arguments) as directory,
        tempfile.TemporaryDirectory(dir=directory) as state,
    ):
        data_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            workers=arguments.workers,
            replicas=2,
            file_rows=arguments.rows // (16 * arguments.workers),
            claim_rate=0.05,
            seed=arguments.seed,
        )
        with SeparateNodes(data_root, Path(state)) as nodes:
            workload = Workload(nodes.config, truth, arguments)
            references = workload.run_serial_fits([0] * 2)
            if set(arguments.cases).intersection(LONG_JOB_CASES):
                print(f"The lasso path: {describe_exchanges(run_long_job(nodes)[0])}", flush=True)
            nodes.wait_for_idle_workers()
            for case in arguments.cases * arguments.repeats:
                if case in LONG_JOB_CASES:
                    measure_long_job(nodes, case)
                else:
                    measure_throughput(nodes, workload, case, arguments.clients)
            report_checks(workload, arguments, references)
            assert not nodes.count_log_lines("Traceback"), "a node has logged a traceback"


if __name__ == "__main__":
    main()
