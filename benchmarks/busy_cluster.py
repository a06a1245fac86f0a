"""Times many Python clients that fit different models at once, and checks every answer.

Without --config it generates data and starts a local cluster; with it, it uses a running deployment
of `fewround synth` data. Run it with the interpreter of the release that is to be measured.

The models are subsets of the main model's terms, in which a few columns are far more frequent than
the rest. Each fit has another order of terms and other reference levels. Every fit is compared with
a fit of the same model on the idle cluster, and the first of those are recomputed by a dense pass.
"""

import contextlib
import json
import random
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psutil
from support import (
    DATASET,
    DRIFT_LIMIT,
    add_layout_argument,
    create_formulas,
    create_parser,
    create_unseen_formula,
    describe_exchanges,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

from fewround import Client, Fit

MAIN_MODEL = 0  # the index of the model with all terms
HIGH_PRIORITY = 10


@dataclass(frozen=True)
class TimedFit:
    model_index: int
    content: bytes
    seconds: float
    finish_time: float


class Workload:
    def __init__(self, config, truth, arguments):
        self.config, self._truth, self._dataset = config, truth, arguments.dataset
        self.formulas = create_formulas(truth["formula"], arguments.models, arguments.seed)
        self.fits = []

    def run_fit(self, client, model_index, generator, priority=0):
        truth = self._truth | {"formula": self.formulas[model_index]}
        model = {"formula": create_unseen_formula(truth, generator), "exposure": "exposure"}
        start_time = time.perf_counter()
        job = client.submit({"dataset": self._dataset, "model": model, "priority": priority})
        content = client.wait(job["job_id"])
        finish_time = time.perf_counter()
        self.fits.append(
            fit := TimedFit(model_index, content, finish_time - start_time, finish_time)
        )
        return fit

    def run_serial_fits(self, model_indices):
        client, generator = Client(self.config), random.Random()
        return [self.run_fit(client, index, generator) for index in model_indices]

    def run_client(self, client_index, stop_time):
        """Fit one model after another until `stop_time`."""
        client, generator, fits = Client(self.config), random.Random(), []
        while time.perf_counter() < stop_time:
            model_index = (client_index + len(fits)) % len(self.formulas)
            fits.append(self.run_fit(client, model_index, generator))
        return fits


def run_burst(workload, client_count, seconds):
    """Return the start time, the clients' fits, and the high-priority fits among them."""
    client, generator, urgent_fits = Client(workload.config), random.Random(), []
    start_time = time.perf_counter()
    with ThreadPoolExecutor(client_count) as executor:
        futures = [
            executor.submit(workload.run_client, index, start_time + seconds)
            for index in range(client_count)
        ]
        for share in (0.25, 0.5, 0.75):
            time.sleep(max(start_time + share * seconds - time.perf_counter(), 0))
            urgent_fits.append(workload.run_fit(client, MAIN_MODEL, generator, HIGH_PRIORITY))
        return start_time, [fit for future in futures for fit in future.result()], urgent_fits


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


def measure_workload(workload, arguments):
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
    start_time, fits, urgent = run_burst(workload, arguments.clients, arguments.seconds)
    fit_count = len(fits) + len(urgent)
    rate = 3600 * fit_count / (max(fit.finish_time for fit in fits + urgent) - start_time)
    print(f"{arguments.clients} clients: {rate:,.0f} fits per hour, {describe_fits(fits)}")
    print(f"  {describe_worker_seconds(fits)}")
    if not arguments.config:
        cpu_seconds = measure_cpu_seconds(workload.config) - cpu_seconds
        print(f"  CPU time of the cluster: {cpu_seconds / fit_count:.3f} s per fit")
    after = workload.run_serial_fits([MAIN_MODEL] * arguments.repeats)
    alone_seconds = statistics.median(fit.seconds for fit in alone)
    for label, items in (("high priority during the burst", urgent), ("after the burst", after)):
        ratios = ", ".join(f"{fit.seconds / alone_seconds:.2f}" for fit in items)
        print(f"main model, {label}: {ratios} times its time alone", flush=True)

    shift = check_fits(workload, serial, arguments.recompute)
    print(
        f"All {len(workload.fits)} fits checked, {arguments.recompute} by a dense pass; "
        f"largest shift {shift:.1e} SE"
    )
    print(f"alone_seconds={alone_seconds:.4f}")
    print(f"fits_per_hour={rate:.0f}")


def main():
    parser = create_parser(__doc__, 100_000_000)
    parser.add_argument("--config", type=Path, help="of a running deployment; needs --truth")
    parser.add_argument("--truth", type=Path, help="written by synth")
    parser.add_argument("--dataset", default=DATASET)
    parser.add_argument("--size-skew", type=float, default=0, help="as in synth")
    add_layout_argument(parser)
    parser.add_argument("--clients", type=int, default=20)
    parser.add_argument("--models", type=int, default=20)
    parser.add_argument("--seconds", type=float, default=20, help="in which clients submit fits")
    parser.add_argument("--recompute", type=int, default=1, help="models to check by a dense pass")
    arguments = parser.parse_args()
    if bool(arguments.config) != bool(arguments.truth):
        parser.error("--config and --truth must be given together")
    with contextlib.ExitStack() as stack:
        if arguments.config:
            config, truth = arguments.config, json.loads(arguments.truth.read_text())
        else:
            directory = stack.enter_context(prepare_machine(arguments))
            names = ("rows", "workers", "seed", "size_skew", "layout")
            data_root, truth = generate_data(directory, **{n: getattr(arguments, n) for n in names})
            config = stack.enter_context(start_cluster(data_root)).config
        measure_workload(Workload(config, truth, arguments), arguments)


if __name__ == "__main__":
    main()
