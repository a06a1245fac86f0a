"""Times new formulas, nights and 50 models on a worker with up to 400 million rows per core.

With --against, it alternates with another checkout, and adds the ratios of worker core-seconds.
benchmarks/README.md defines the cases.
"""

import json
import statistics
from collections import defaultdict
from pathlib import Path

from jobs.book import WRITERS, Book
from jobs.book_cases import CASES
from jobs.book_checks import check_fits
from support import ROW_LAYOUTS, create_parser, prepare_machine, run_with_source

import fewround

# Those of a machine with 4 GiB. Later keys of --worker-options replace them.
WORKER_OPTIONS = {"cache_bytes": 2_000_000_000, "disk_cache_bytes": 3_500_000_000}


def run_cases(release, source_directory, book, run_index, arguments):
    """Return the measurements of one run, in a process that imports from `source_directory`."""
    overrides = arguments.worker_options if release == "this" else arguments.other_worker_options
    options = {
        "release": release,
        "root": str(book.root),
        "formula": book.formula,
        "worker_count": book.worker_count,
        "worker_core_count": arguments.worker_cores,
        "peril_count": book.peril_count,
        "cases": arguments.cases,
        "fit_count": arguments.fits,
        "run_index": run_index,
        "worker": WORKER_OPTIONS | overrides,
    }
    return run_with_source(source_directory, "jobs.book_cases", options)


def print_figures(measurements):
    headings = "seconds", "core-s", "worst", "with idle", "worst", "peak GiB", "disk GB"
    print(f"{'':26}", *(f"{heading:>9}" for heading in (*headings, "ratio", "with idle")))
    for case, releases in measurements.items():
        medians = {}
        for release, items in releases.items():
            seconds = [item["core_seconds"] for item in items]
            totals = [item["core_seconds"] + item["idle_core_seconds"] for item in items]
            medians[release] = statistics.median(seconds), statistics.median(totals)
            figures = [
                statistics.median(item["seconds"] for item in items),
                *(medians[release][0], max(seconds), medians[release][1], max(totals)),
                max(item["peak_bytes"] for item in items) / 2**30,
                max(item["disk_bytes"] for item in items) / 1e9,
            ]
            if len(medians) == 2:
                figures += [other / this for other, this in zip(*medians.values(), strict=True)]
            print(f"{case:20} {release:5}", *(f"{figure:9.2f}" for figure in figures))


def parse_arguments():
    parser = create_parser(__doc__, 400_000_000)
    parser.add_argument("--against", type=Path, help="the root of another checkout")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=["new-formula", "year"])
    parser.add_argument("--layout", choices=(*ROW_LAYOUTS, "fremtpl"), default="monthly")
    parser.add_argument("--fremtpl", type=Path, help="freMTPL2freq.parquet, for --layout fremtpl")
    parser.add_argument("--perils", type=int, default=25, help="each has a count and an amount")
    parser.add_argument("--size-skew", type=int, default=0, help="as in synth")
    parser.add_argument("--writer", choices=WRITERS, default="pyarrow")
    parser.add_argument("--worker-cores", type=int, default=1, help="of each worker")
    parser.add_argument("--fits", type=int, default=2, help="of each formula case, in each run")
    for name in ("--worker-options", "--other-worker-options"):
        parser.add_argument(name, type=json.loads, default={}, help="as JSON")
    parser.set_defaults(repeats=3, workers=1, cores=3)
    return parser.parse_args()


def main():
    arguments, drifts = parse_arguments(), []
    sources = {"other": arguments.against.resolve() / "src"} if arguments.against else {}
    sources["this"] = Path(fewround.__file__).parents[1]
    measurements = defaultdict(lambda: defaultdict(list))
    with prepare_machine(arguments) as directory:
        shape = arguments.layout, arguments.rows, arguments.workers, arguments.size_skew
        content = arguments.perils, arguments.writer, arguments.seed, arguments.fremtpl
        book, names = Book(directory, *shape, *content), " ".join(arguments.cases)
        book.write_stages(
            "late-claims" if "late" in names else "night-2" if "night" in names else "base"
        )
        for run_index in range(arguments.repeats):
            for release, source_directory in sources.items():
                items = run_cases(release, source_directory, book, run_index, arguments)
                drifts += check_fits(book, [fit for item in items for fit in item.pop("fits")])
                for item in items:
                    measurements[item["case"]][release].append(item)
    print_figures(measurements)
    print(f"All {len(drifts)} fits checked; largest drift {max(drifts, default=0):.1e} SE")


if __name__ == "__main__":
    main()
