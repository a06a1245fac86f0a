"""Runs the nights of one case, and checks each night's fit against a pooled fit.

A case sets the defaults of the options. CPU times are the means of a step's runs.
"""

import statistics
import sys
import tempfile
from argparse import Namespace
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
from nights import commands, spark
from nights.deliveries import (
    SmallFileDeliveries,
    SmallNightDeliveries,
    SynthDeliveries,
    YearDeliveries,
)
from support import (
    add_layout_argument,
    create_parser,
    describe_exchanges,
    describe_seconds,
    parse_count,
    prepare_machine,
)
from threadpoolctl import threadpool_limits


@dataclass(frozen=True)
class Case:
    iterate_nights: Callable  # takes the arguments and an empty directory, and yields `Night`s
    defaults: dict


def create_command_case(producer_class, incidents=(), refit_words=(), **defaults):
    options = {"producer_class": producer_class, "incidents": incidents, "refit_words": refit_words}
    return Case(partial(commands.iterate_nights, **options), defaults)


def simulate_nights(arguments, directory):
    # It imports the product's internal modules, which another release on PYTHONPATH may lack.
    from nights import simulation

    return simulation.iterate_nights(arguments, directory)


def emulate_nights(arguments, directory):
    from nights import emulated  # it also imports internal modules

    return emulated.iterate_nights(arguments, directory)


def emulate_whole_lists(arguments, directory):
    from nights import whole_lists  # it also imports internal modules

    return whole_lists.iterate_nights(arguments, directory)


def iterate_runs(arguments, root):
    """Yield each step's index and `Night`. The clusters of several `--files` take turns."""
    with ExitStack() as stack:
        runs = []
        for file_count in arguments.files:
            directory = Path(tempfile.mkdtemp(prefix=f"{arguments.case}-", dir=root))
            options = Namespace(**vars(arguments) | {"files": file_count})
            nights = CASES[arguments.case].iterate_nights(options, directory)
            runs.append(stack.enter_context(closing(nights)))
        for index, nights in enumerate(zip(*runs, strict=True)):
            for file_count, night in zip(arguments.files, nights, strict=True):
                if len(runs) > 1:
                    timings = night.timings.items()
                    night.timings = {f"{label}, {file_count:,} files": x for label, x in timings}
                yield index, night


CASES = {
    "large_files": create_command_case(SynthDeliveries, rows="5e7", workers=1, cores=1, nights=5),
    "restart": create_command_case(
        SmallNightDeliveries,
        [commands.restart_cluster] * 3,
        rows="2e7",
        workers=4,
        cores=4,
        nights=3,
    ),
    "small_files": create_command_case(
        SmallFileDeliveries, [commands.restart_cluster], rows="4e6", workers=800, cores=32, nights=5
    ),
    "year": create_command_case(
        YearDeliveries,
        refit_words=["--max-rate-change", "5%"],
        rows="2e7",
        workers=4,
        cores=4,
        fit_interval=30,
    ),
    "simulated_year": Case(simulate_nights, {"rows": "4e10"}),
    "emulated": Case(emulate_nights, {"rows": "4e10", "workers": 800, "cores": 32, "nights": 5}),
    "whole_lists": Case(emulate_whole_lists, {"rows": "4e10", "workers": 100, "nights": 3}),
    "spark": Case(spark.iterate_nights, {"rows": 180_000, "nights": 30}),
}


def describe_leader(runs):
    stall_seconds = max(run.stall_seconds for run in runs)
    peak_bytes = max(run.peak_bytes for run in runs)
    return f"longest stall {stall_seconds:.2f} s; peak {peak_bytes / 2**30:.2f} GiB"


def print_night(night):
    steps = [f"{label} {timing.seconds:.3f} s" for label, timing in night.timings.items()]
    figures = [describe_leader([x]) for x in night.timings.values() if x.stall_seconds is not None]
    if night.drift is not None:
        figures = [f"{night.read_share:.2%} of the rows read", f"drift {night.drift:.1e} SE"]
    print(f"Night {night.number}: {'; '.join([*steps, *figures, *night.events])}")
    if steps and night.document:
        megabytes = night.document["manifest"]["diagnostics"]["network_bytes"] / 1e6
        print(f"  {describe_exchanges(night.document)}; {megabytes:.1f} MB")


def print_summary(timings, read_shares, round_counts):
    for label, runs in timings.items():
        text = f"{label}: {describe_seconds([run.seconds for run in runs])}"
        if runs[0].coordinator_seconds is not None:
            coordinator = statistics.fmean(run.coordinator_seconds for run in runs)
            text += f"; CPU time: coordinator {coordinator:.2f} s"
        if runs[0].worker_seconds is not None:
            text += f", workers {statistics.fmean(run.worker_seconds for run in runs):.2f} s"
        if runs[0].stall_seconds is not None:
            text += f"; {describe_leader(runs)}"
        print(text)
    if read_shares:
        print(
            f"{len(read_shares)} nights: {np.mean(read_shares):.1%} of the rows read on average,"
            f" median {np.median(read_shares):.2%}; {sum(x >= 1 for x in read_shares)} with a full"
            f" pass; {np.mean(round_counts):.2f} rounds a night"
        )


def main():
    parser = create_parser(__doc__, None)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument(
        "--files", type=parse_count, nargs="+", default=[40_000], help="of small_files and emulated"
    )
    add_layout_argument(parser)
    parser.add_argument("--etcd", action="store_true", help="of emulated, with three coordinators")
    parser.add_argument("--compact", action="store_true", help="refit with --manifest compact")
    parser.add_argument("--fit-interval", type=int, default=0, help="nights between loaded fits")
    parser.add_argument("--python", type=Path, help="of the peers' environment, for spark")
    parser.set_defaults(repeats=1)
    parser.set_defaults(**CASES[parser.parse_args().case].defaults)
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    threadpool_limits(1)
    timings, read_shares, round_counts = defaultdict(list), [], []
    with prepare_machine(arguments) as root:
        root.mkdir(parents=True, exist_ok=True)
        for _ in range(arguments.repeats):
            with closing(iterate_runs(arguments, root)) as nights:
                for index, night in nights:
                    print_night(night)
                    for label, timing in night.timings.items():
                        timings[label].append(timing)
                    if index and night.read_share is not None:
                        read_shares.append(night.read_share)
                        round_counts.append(
                            night.document["manifest"]["diagnostics"]["round_count"]
                        )
    print_summary(timings, read_shares, round_counts)


if __name__ == "__main__":
    main()
