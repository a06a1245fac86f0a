"""Times the cases of jobs/cases.py through each interface, and checks every answer.

The cases of one dataset run alternately on one cluster. A cold fit has a cluster of its own, and
runs through the first of --interfaces. Times are seconds, as median (worst).
"""

import random
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

from jobs.cases import CASES, GROUPS
from jobs.checks import fit_model
from jobs.interfaces import INTERFACES
from jobs.workloads import WORKLOADS
from support import create_parser, prepare_machine, start_cluster

from fewround import Client


def measure_cases(cases, arguments):
    """Time, check and print `cases`, which have the same data."""
    data_root = next(iter(cases.values())).data.write_files(arguments)
    generator, runs = random.Random(arguments.seed), {name: defaultdict(list) for name in cases}

    def run_job(cluster, case, interface, fit=None):
        return INTERFACES[interface](cluster, case.kind, case.create_options(generator), fit)

    for name, case in cases.items():
        for _ in range(arguments.cold_repeats if case.is_timed_cold else 0):
            with start_cluster(data_root) as cluster:
                runs[name]["cold"].append(run_job(cluster, case, arguments.interfaces[0]))
    with start_cluster(data_root) as cluster:
        fits = {}
        for name, case in cases.items():
            if case.kind not in ("fit", "describe"):
                fits[name] = fit_model(Client(cluster.config), case)
            run_job(cluster, case, "Python", fits.get(name))  # loads the columns
        for interface in arguments.interfaces * arguments.repeats:
            for name, case in cases.items():
                runs[name][interface].append(run_job(cluster, case, interface, fits.get(name)))
        print(f"{data_root.name}: commit {cluster.commit_seconds:.3f}")
        for name, case in cases.items():
            documents = [document for results in runs[name].values() for document, _ in results]
            case.check_results(case, documents, cluster, data_root)
            print_runs(name, runs[name])
    for name, case in cases.items():
        if arguments.python and case.time_glum:
            compare_with_glum(name, runs[name], arguments, data_root)


def print_runs(name, runs):
    figures = []
    for label, results in runs.items():
        times = [seconds for _, seconds in results]
        figures.append(f"{label} {statistics.median(times):.3f} ({max(times):.3f})")
    print(f"{name}: {', '.join(figures)}")
    *_, loaded_runs = runs.values()
    for label, results in (("cold", runs.get("cold")), ("loaded", loaded_runs)):
        if results and (manifest := results[-1][0].get("manifest")):
            print(f"  {label}: {summarize_manifest(manifest)}")


def summarize_manifest(manifest):
    """Return the count and the seconds of each kind of exchange, and the traffic of a fit."""
    counts, seconds = Counter(), Counter()
    for entry in (*manifest["exchanges"], *manifest.get("rounds", ())):
        counts[entry["name"]] += 1
        seconds[entry["name"]] += entry["seconds"]
    text = ", ".join(f"{counts[name]} {name} {value:.3f}" for name, value in seconds.items())
    if byte_count := (manifest.get("diagnostics") or {}).get("network_bytes"):
        workers = {worker for block in manifest["blocks"] for worker in block["workers"]}
        text += f"; {byte_count / len(workers) / 1000:,.0f} KB per worker"
    return text


def compare_with_glum(name, runs, arguments, data_root):
    document, _ = runs[arguments.interfaces[0]][-1]
    glum_seconds = CASES[name].time_glum(arguments, data_root, document)
    if glum_seconds is None:
        print(f"{name}: glum's answer is not accurate enough")
        return
    for label, results in runs.items():
        ratio = glum_seconds / statistics.median(seconds for _, seconds in results)
        print(f"{name}, {label}: glum takes {glum_seconds:.2f} s, {ratio:.1f} times as long")


def parse_arguments():
    parser, names = create_parser(__doc__, None), [*GROUPS, *CASES, *WORKLOADS]
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"default all: {' '.join(names)}")
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES))
    parser.add_argument("--cold-repeats", type=int, default=1)
    parser.add_argument("--claim-rate", type=float, help="default: 0.005, more for few rows")
    parser.add_argument("--python", type=Path, help="of the peers' environment; adds glum")
    parser.add_argument("--glum", default="", help="settings of peers/run_glum_path.py")
    parser.set_defaults(repeats=3)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(names):
        parser.error(f"unknown names {sorted(unknown_names)}; --help lists the cases")
    return arguments


def main():
    arguments = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)
    names = arguments.names or [*CASES, *WORKLOADS]
    names = [member for name in names for member in GROUPS.get(name, [name])]
    cases_by_data = defaultdict(dict)
    for name in filter(CASES.__contains__, names):
        cases_by_data[repr(CASES[name].data)][name] = CASES[name]
    with prepare_machine(arguments) as arguments.directory:
        for cases in cases_by_data.values():
            measure_cases(cases, arguments)
        for name in filter(WORKLOADS.__contains__, names):
            WORKLOADS[name](arguments)


if __name__ == "__main__":
    main()
