"""Times many Python clients that fit different models at once, and checks every answer.

Without --config it generates data and starts a local cluster; with it, it uses a running deployment
of `fewround synth` data. Run it with the interpreter of the release that is to be measured.

The models are subsets of the main model's terms, in which a few columns are far more frequent than
the rest. Each fit has another order of terms and other reference levels. Every fit is compared with
a fit of the same model on the idle cluster, and the first of those are recomputed by a dense pass.

Cases:
  overview  one client, then all, with a high-priority fit among them
  burst     only all clients, for faults that are injected from outside
  faults    bursts without and with a worker that is paused or loses power every 6 s (local)
  short     a night's refit among the clients, and a fit behind one client's 50 jobs (local)
  failover  the leader stops without closing its connections, among the clients and a refit (local)
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import signal
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil
from nights.commands import wait_for_idle_workers
from support import (
    DATASET,
    DRIFT_LIMIT,
    Cluster,
    add_layout_argument,
    create_formulas,
    create_parser,
    create_unseen_formula,
    describe_exchanges,
    describe_seconds,
    generate_data,
    hide_directories,
    prepare_machine,
    run_command,
    start_cluster,
)

from fewround import Client, Fit

CASES = ("overview", "burst", "faults", "short", "failover")
MAIN_MODEL = 0  # the index of the model with all terms
HIGH_PRIORITY = 10
FAULT_PERIOD_SECONDS = 6.0
FAULT_SECONDS = 5.0
NIGHT_SHARE = 0.02  # of the rows
BULK_JOB_COUNT = 50


@dataclass(frozen=True)
class TimedFit:
    model_index: int
    content: bytes
    seconds: float
    start_time: float = 0.0


class Workload:
    def __init__(self, config, truth, arguments):
        self.config, self._truth, self._dataset = config, truth, arguments.dataset
        self.formulas = create_formulas(truth["formula"], arguments.models, arguments.seed)
        self.fits = []
        self.snapshot = None  # of every fit; None is the latest
        self._model_skew = arguments.model_skew

    def submit_fit(self, client, model_index, generator, priority=0):
        truth = self._truth | {"formula": self.formulas[model_index]}
        model = {"formula": create_unseen_formula(truth, generator), "exposure": "exposure"}
        settings = {"dataset": self._dataset, "snapshot": self.snapshot, "priority": priority}
        return client.submit(settings | {"model": model})["job_id"]

    def run_fit(self, client, model_index, generator, priority=0):
        start_time = time.perf_counter()
        job_id = self.submit_fit(client, model_index, generator, priority)
        return self.wait_for_fit(client, job_id, model_index, start_time)

    def wait_for_fit(self, client, job_id, model_index, start_time):
        content = client.wait(job_id)
        fit = TimedFit(model_index, content, time.perf_counter() - start_time, start_time)
        self.fits.append(fit)
        return fit

    def run_serial_fits(self, model_indices):
        client, generator = Client(self.config), random.Random()
        return [self.run_fit(client, index, generator) for index in model_indices]

    def run_client(self, client_index, is_running):
        """Fit one model after another. Each series has the same sequences of models."""
        client, generator, fits = Client(self.config), random.Random(), []
        indices, choices = range(len(self.formulas)), random.Random(client_index)
        weights = [(index + 1) ** -self._model_skew for index in indices]
        while is_running():
            model_index = (client_index + len(fits)) % len(indices)
            if self._model_skew:
                (model_index,) = choices.choices(indices, weights)
            fits.append(self.run_fit(client, model_index, generator))
        return fits


@dataclass(frozen=True)
class Burst:
    fits: list
    fits_per_hour: float  # including those of `run_burst`'s `run_meanwhile`

    @property
    def percentile_seconds(self):
        seconds = [fit.seconds for fit in self.fits]
        return statistics.quantiles(seconds, n=20, method="inclusive")[-1]

    def describe(self):
        return (
            f"{self.fits_per_hour:,.0f} fits per hour, 95th percentile "
            f"{self.percentile_seconds:.3f} s, {describe_fits(self.fits)}"
        )


def run_burst(workload, client_count, run_meanwhile):
    """The clients submit fits until `run_meanwhile` returns."""
    start_time, first_index, is_running = time.perf_counter(), len(workload.fits), True
    with ThreadPoolExecutor(max(client_count, 1)) as executor:
        futures = [
            executor.submit(workload.run_client, index, lambda: is_running)
            for index in range(client_count)
        ]
        try:
            run_meanwhile()
        finally:
            is_running = False
        fits = [fit for future in futures for fit in future.result()]
    seconds = time.perf_counter() - start_time
    return Burst(fits, 3600 * (len(workload.fits) - first_index) / seconds)


def sleep_until(counter_seconds):
    time.sleep(max(counter_seconds - time.perf_counter(), 0))


def check_fits(workload, reference_fits, recomputation_count):
    """Return the largest shift from a reference fit, in standard errors."""
    references = {fit.model_index: Fit(json.loads(fit.content)) for fit in reference_fits}
    for reference in list(references.values())[:recomputation_count]:
        if problems := reference.verify(Client(workload.config).recompute(reference)):
            raise AssertionError(f"the dense pass contradicts a fit: {problems}")
    largest_shift = 0.0
    for timed in workload.fits:
        fit = Fit(json.loads(timed.content))
        if problems := fit.verify():
            raise AssertionError(f"a fit's manifest is inconsistent: {problems}")
        rows = references[timed.model_index].compare(fit)["coefficients"]
        largest_shift = max(largest_shift, *(abs(row["shift"]) for row in rows))
    if not largest_shift <= 2 * DRIFT_LIMIT:  # both fits may drift
        raise AssertionError(f"a fit is {largest_shift} standard errors from its reference")
    return largest_shift


def measure_cpu_seconds(config):
    """Return the CPU time of the local processes whose command names the directory of `config`."""
    processes = set()
    for process in psutil.process_iter(["cmdline"]):
        if any(str(config.parent) in word for word in process.info["cmdline"] or ()):
            processes.update([process, *process.children(recursive=True)])
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def describe_fits(fits):
    return describe_seconds([fit.seconds for fit in fits])


def describe_worker_seconds(fits):
    """Return a worker's mean time per fit in each exchange. Release 0.2.0 does not record it."""
    totals, round_count = Counter(), 0
    for fit in fits:
        manifest = json.loads(fit.content)["manifest"]
        worker_count = len({entry["worker"] for entry in manifest["rounds"][-1]["contributions"]})
        round_count += len(manifest["rounds"])
        for entry in manifest["exchanges"] + manifest["rounds"]:
            seconds = entry.get("worker_seconds") or 0.0
            totals[entry.get("name", "round")] += seconds / worker_count / len(fits)
    parts = ", ".join(f"{name} {seconds:.3f}" for name, seconds in (+totals).items())
    times = f"; worker time {totals.total():.3f} s ({parts})" if parts else ""
    return f"{round_count / len(fits):.2f} rounds per fit{times}"


def measure_overview(workload, arguments):
    (first,) = workload.run_serial_fits([MAIN_MODEL])
    print(f"first fit: {first.seconds:.3f} s ({describe_exchanges(json.loads(first.content))})")
    workload.run_serial_fits([MAIN_MODEL])
    alone = workload.run_serial_fits([MAIN_MODEL] * arguments.repeats)
    exchanges = describe_exchanges(json.loads(alone[-1].content))
    print(f"main model alone: {describe_fits(alone)} ({exchanges})", flush=True)
    serial = workload.run_serial_fits(range(len(workload.formulas)))
    serial_rate = 3600 / statistics.mean(fit.seconds for fit in serial)
    print(f"one client: {serial_rate:,.0f} fits per hour, {describe_fits(serial)}", flush=True)

    cpu_seconds = 0 if arguments.config else measure_cpu_seconds(workload.config)
    urgent = []

    def run_urgent_fits():
        client, generator, start_time = (
            Client(workload.config),
            random.Random(),
            time.perf_counter(),
        )
        for share in (0.25, 0.5, 0.75):
            sleep_until(start_time + share * arguments.seconds)
            urgent.append(workload.run_fit(client, MAIN_MODEL, generator, HIGH_PRIORITY))
        sleep_until(start_time + arguments.seconds)

    burst = run_burst(workload, arguments.clients, run_urgent_fits)
    fit_count = len(burst.fits) + len(urgent)
    print(f"{arguments.clients} clients: {burst.describe()}")
    print(f"  {describe_worker_seconds(burst.fits)}")
    if not arguments.config:
        cpu_seconds = measure_cpu_seconds(workload.config) - cpu_seconds
        print(f"  CPU time of the cluster: {cpu_seconds / fit_count:.3f} s per fit")
    after = workload.run_serial_fits([MAIN_MODEL] * arguments.repeats)
    alone_seconds = statistics.median(fit.seconds for fit in alone)
    for label, items in (("high priority during the burst", urgent), ("after the burst", after)):
        ratios = ", ".join(f"{fit.seconds / alone_seconds:.2f}" for fit in items)
        print(f"main model, {label}: {ratios} times its time alone", flush=True)

    report_checks(workload, arguments, serial)
    print(f"alone_seconds={alone_seconds:.4f}")
    print(f"fits_per_hour={burst.fits_per_hour:.0f}")


def report_checks(workload, arguments, reference_fits=None):
    indices = sorted({fit.model_index for fit in workload.fits})
    references = reference_fits or workload.run_serial_fits(indices)
    shift = check_fits(workload, references, arguments.recompute)
    print(
        f"All {len(workload.fits)} fits checked, {arguments.recompute} by a dense pass; "
        f"largest shift {shift:.1e} SE"
    )


def measure_burst(workload, arguments):
    workload.run_serial_fits([MAIN_MODEL] * 2)
    time.sleep(max(arguments.start_at - time.time(), 0))
    print(f"Unix time {time.time():.0f}: {arguments.clients} clients start", flush=True)
    burst = run_burst(workload, arguments.clients, lambda: time.sleep(arguments.seconds))
    print(f"Unix time {time.time():.0f}: {burst.describe()}")
    print(describe_worker_seconds(burst.fits), flush=True)
    report_checks(workload, arguments)


def inject_faults(config, data_root, seconds, generator):
    """Alternate between a pause and a kill, after which the worker's files are not in memory."""

    def restart_workers():
        run_command("cluster", "up", data_root, "--state-dir", config.parent)

    start_time, restart = time.perf_counter(), None
    nodes = [node for node in json.loads(config.read_text())["nodes"] if node["role"] == "worker"]
    fault_count = round(seconds / FAULT_PERIOD_SECONDS)
    with ThreadPoolExecutor(1) as executor:
        for index, node in enumerate(generator.sample(nodes, fault_count)):
            if restart and index % 2:
                restart.result()
            sleep_until(start_time + index * FAULT_PERIOD_SECONDS)
            os.kill(node["pid"], signal.SIGKILL if index % 2 else signal.SIGSTOP)
            if index % 2:
                evict_files(data_root / node["name"], *config.parent.glob(f"*/{node['name']}"))
            sleep_until(start_time + index * FAULT_PERIOD_SECONDS + FAULT_SECONDS)
            if index % 2:
                restart = executor.submit(restart_workers)
            else:
                os.kill(node["pid"], signal.SIGCONT)
        sleep_until(start_time + seconds)


def evict_files(*directories):
    for path in itertools.chain.from_iterable(x.rglob("*") for x in directories):
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_faults(workload, arguments, data_root):
    generator, ratios = random.Random(arguments.seed), []
    for _ in range(arguments.repeats):
        workload.run_serial_fits([MAIN_MODEL] * 2)
        wait_for_idle_workers(Cluster(workload.config, 0.0), arguments.workers)
        usual = run_burst(workload, arguments.clients, lambda: time.sleep(arguments.seconds))
        print(f"no faults: {usual.describe()}", flush=True)
        burst = run_burst(
            workload,
            arguments.clients,
            lambda: inject_faults(workload.config, data_root, arguments.seconds, generator),
        )
        print(f"faults:    {burst.describe()}", flush=True)
        ratios.append(
            f"{burst.fits_per_hour / usual.fits_per_hour:.2f} and "
            f"{burst.percentile_seconds / usual.percentile_seconds:.2f}"
        )
    report_checks(workload, arguments)
    print(f"Throughput and 95th percentile against no faults: {'; '.join(ratios)}")


def measure_failover(workload, arguments, previous):
    """Compare the jobs that are open when the leader stops with those that end before."""
    cluster, client, times = Cluster(workload.config, 0.0), Client(workload.config), {}

    def run_refit():
        start_time = time.perf_counter()
        refit = client.refit(previous)
        seconds = time.perf_counter() - start_time
        workload.fits.append(TimedFit(MAIN_MODEL, json.dumps(refit.document).encode(), seconds))
        return seconds

    def stop_leader():
        time.sleep(arguments.seconds / 2)
        times["usual refit"] = run_refit()
        time.sleep(arguments.seconds / 4)
        with ThreadPoolExecutor(1) as executor:
            refit = executor.submit(run_refit)
            times["stop"] = time.perf_counter()
            leader = cluster.signal_leader(signal.SIGSTOP)
            times["failover"] = time.perf_counter() - times["stop"]
            times["refit"] = refit.result()
        time.sleep(arguments.seconds / 2)
        leader.kill()

    fits = run_burst(workload, arguments.clients, stop_leader).fits
    begun = sorted((x for x in fits if x.start_time < times["stop"]), key=lambda x: x.start_time)
    usual = [
        x.seconds for x in begun[arguments.clients :] if x.start_time + x.seconds < times["stop"]
    ]
    resumed = [x.seconds for x in begun if x.start_time + x.seconds > times["stop"]]
    print(f"Failover {times['failover']:.2f} s; usual fits: {describe_seconds(usual)}")
    print(f"  interrupted fits, oldest first: {' '.join(f'{x:.1f}' for x in resumed)}")
    added = {
        "the median fit": statistics.median(resumed) - statistics.median(usual),
        "the slowest": max(resumed) - max(usual),
        "a refit": times["refit"] - times["usual refit"],
    }
    texts = (f"{name} {seconds - times['failover']:.2f} s" for name, seconds in added.items())
    print(f"  added beyond the failover: {', '.join(texts)}", flush=True)


def measure_failovers(workload, arguments, data_root):
    fits = workload.run_serial_fits([MAIN_MODEL] * 5)
    print(f"fit alone: {describe_fits(fits[2:])}", flush=True)
    for _ in range(arguments.repeats):
        wait_for_idle_workers(Cluster(workload.config, 0.0), arguments.workers)
        previous = Client(workload.config).refit(Fit(json.loads(fits[-1].content)))
        wait_for_idle_workers(Cluster(workload.config, 0.0), arguments.workers)
        measure_failover(workload, arguments, previous)
        run_command("cluster", "up", data_root, "--state-dir", workload.config.parent)
    report_checks(workload, arguments)


def count_nights(arguments):
    return 4 * arguments.repeats  # with and without `commit`, alone and among the clients


def hide_nights(stack, data_root, arguments):
    """Return, for each night, a function that delivers its files."""
    paths = sorted(data_root.glob("*/*/*.parquet"), key=lambda path: path.name)
    names = sorted({path.name for path in paths})
    random.Random(arguments.seed).shuffle(names)
    night_count = count_nights(arguments)
    file_count = max(round(len(names) / (1 / NIGHT_SHARE + night_count)), 1)
    deliveries = []
    for index in range(night_count):
        night = stack.enter_context(contextlib.ExitStack())
        night_names = names[index * file_count :][:file_count]
        night.enter_context(hide_directories([x for x in paths if x.name in night_names]))
        deliveries.append(night.close)
    return deliveries


def measure_short_jobs(workload, arguments, deliveries):
    """Workers have idle time between two nights, in which they renew their stored sums."""
    client, generator = Client(workload.config), random.Random(arguments.seed)
    refits = [Fit(json.loads(workload.run_serial_fits([MAIN_MODEL])[0].content))]
    workload.snapshot = refits[0].result.manifest.snapshot
    refits.append(client.refit(refits[0]))

    def time_refit(commits, seconds):
        deliveries.pop()()
        if not commits:
            client.commit_dataset(arguments.dataset)
        time.sleep(generator.uniform(2, 3))
        start_time = time.perf_counter()
        refits.append(client.refit(refits[-1], commit=commits))
        seconds.append(time.perf_counter() - start_time)
        print(f"  {seconds[-1]:.3f} s ({describe_exchanges(refits[-1].document)})")

    for client_count, commits in itertools.product((0, arguments.clients), (False, True)):
        seconds = []
        for _ in range(arguments.repeats):
            wait_for_idle_workers(Cluster(workload.config, 0.0), arguments.workers)
            run_burst(workload, client_count, partial(time_refit, commits, seconds))
        command = "refit --commit" if commits else "refit"
        print(f"{command} among {client_count} clients: {describe_seconds(seconds)}", flush=True)

    print(f"fit alone: {describe_fits(workload.run_serial_fits([MAIN_MODEL] * 3))}")
    start_time = time.perf_counter()
    job_ids = [workload.submit_fit(client, MAIN_MODEL, generator) for _ in range(BULK_JOB_COUNT)]
    fits = workload.run_serial_fits([MAIN_MODEL] * 3)
    print(f"fit after another client's {BULK_JOB_COUNT} submissions: {describe_fits(fits)}")
    for job_id in job_ids:
        workload.wait_for_fit(client, job_id, MAIN_MODEL, start_time)
    report_checks(workload, arguments)
    for refit in refits[1:]:
        workload.fits, workload.snapshot = [], refit.result.manifest.snapshot
        reference = workload.run_serial_fits([MAIN_MODEL])
        workload.fits = [TimedFit(MAIN_MODEL, json.dumps(refit.document).encode(), 0.0)]
        check_fits(workload, reference, 0)
    print(f"All {len(refits) - 1} refits agree with a fit of their snapshot")


def main():
    parser = create_parser(__doc__, 100_000_000)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("case", nargs="?", default="overview", choices=CASES)
    parser.add_argument("--config", type=Path, help="of a running deployment; needs --truth")
    parser.add_argument("--truth", type=Path, help="written by synth")
    parser.add_argument("--dataset", default=DATASET)
    parser.add_argument("--size-skew", type=float, default=0, help="as in synth")
    add_layout_argument(parser)
    parser.add_argument("--clients", type=int, default=20)
    parser.add_argument("--models", type=int, default=20)
    parser.add_argument(
        "--model-skew", type=float, default=0, help="model k is chosen in proportion to 1/k**skew"
    )
    parser.add_argument("--start-at", type=float, default=0, help="of the burst, in Unix seconds")
    parser.add_argument("--seconds", type=float, default=20, help="in which clients submit fits")
    parser.add_argument("--recompute", type=int, default=1, help="models to check by a dense pass")
    arguments = parser.parse_args()
    if bool(arguments.config) != bool(arguments.truth):
        parser.error("--config and --truth must be given together")
    if arguments.config and arguments.case not in ("overview", "burst"):
        parser.error(f"the case {arguments.case} needs a local cluster, so omit --config")
    with contextlib.ExitStack() as stack:
        if arguments.config:
            config, truth = arguments.config, json.loads(arguments.truth.read_text())
        else:
            directory = stack.enter_context(prepare_machine(arguments))
            names = ("rows", "workers", "seed", "size_skew", "layout")
            options = {name: getattr(arguments, name) for name in names}
            if arguments.case in ("faults", "failover"):
                file_rows = min(arguments.rows // arguments.workers // 16, 1_000_000)
                options |= {"replicas": 2, "file_rows": file_rows}
            elif arguments.case == "short":
                options["rows"] += round(arguments.rows * NIGHT_SHARE * count_nights(arguments))
            data_root, truth = generate_data(directory, **options)
            deliveries = (
                hide_nights(stack, data_root, arguments) if arguments.case == "short" else []
            )
            coordinator_count = 3 if arguments.case == "failover" else 1
            config = stack.enter_context(start_cluster(data_root, coordinator_count)).config
        workload = Workload(config, truth, arguments)
        match arguments.case:
            case "overview":
                measure_overview(workload, arguments)
            case "burst":
                measure_burst(workload, arguments)
            case "faults":
                measure_faults(workload, arguments, data_root)
            case "failover":
                measure_failovers(workload, arguments, data_root)
            case "short":
                measure_short_jobs(workload, arguments, deliveries)


if __name__ == "__main__":
    main()
