"""Times the cases of the main job on each kind of row, and checks every answer.

With --against, it alternates with another checkout, and ends with a table of ratios.
benchmarks/README.md defines the cases.
"""

import json
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import pyarrow.parquet as pq
from jobs.fit_cases import CACHED_CASES, STREAMING_CASES
from jobs.references import References
from support import (
    INTERFACES,
    ROW_LAYOUTS,
    create_parser,
    describe_exchanges,
    generate_data,
    prepare_machine,
    run_with_source,
)

import fewround

CASES = (*CACHED_CASES, *STREAMING_CASES)
RELEASES = ("other", "this")
# A column's heading, its measurement and its unit.
COLUMNS = (
    ("core-s", "core_seconds", 1),
    ("idle core-s", "idle_core_seconds", 1),
    ("read MB", "read_bytes", 1e6),
    ("memory MB", "memory_bytes", 1e6),
    ("disk MB", "disk_bytes", 1e6),
)
REWRITING_SCRIPTS = {  # each writes the file `source` to `target` with the writer's defaults
    "polars": "import polars; polars.read_parquet(source).write_parquet(target)",
    "duckdb": "import duckdb; "
    "duckdb.read_parquet(source, hive_partitioning=False).write_parquet(target)",
}


def rewrite_files(source_root, writer, python):
    """Return a copy of `source_root` whose files `writer` has written with its defaults."""
    data_root = source_root.with_name(f"{source_root.name}_writer={writer}")

    def copy_file(source, target):
        if not source.endswith(".parquet"):
            shutil.copy(source, target)
        elif writer == "pyarrow":
            pq.write_table(pq.ParquetFile(source).read(), target)
        else:
            script = f"source, target = {source!r}, {target!r}; {REWRITING_SCRIPTS[writer]}"
            subprocess.run([python, "-c", script], check=True)

    if not data_root.exists():
        partial_root = data_root.with_name(f"{data_root.name}.partial")
        shutil.copytree(source_root, partial_root, copy_function=copy_file, dirs_exist_ok=True)
        partial_root.rename(data_root)
    return data_root


def run_cases(source_directory, data_root, run_index, arguments):
    """Return the measurements of one run, in a process that imports from `source_directory`."""
    options = {name: getattr(arguments, name) for name in ("cases", "interface", "client_fits")}
    is_this_release = source_directory == Path(fewround.__file__).parents[1]
    options["worker"] = json.loads(arguments.worker_options) if is_this_release else {}
    options |= {"data_root": str(data_root), "run_index": run_index}
    return run_with_source(source_directory, "jobs.fit_cases", options)


def measure_layout(data_root, arguments):
    """Return the measurements by case and release, and the drift of each fit."""
    sources = {"this": Path(fewround.__file__).parents[1]}
    if arguments.against:
        sources = {"other": arguments.against.resolve() / "src"} | sources
    measurements, documents = defaultdict(lambda: defaultdict(list)), []
    for run_index in range(arguments.repeats):
        for release, source_directory in sources.items():
            for item in run_cases(source_directory, data_root, run_index, arguments):
                measurements[item["case"]][release].append(item)
                documents += item["documents"]
                steps = "".join(f" ({describe_exchanges(d)})" for d in item["documents"][-1:])
                print(f"  {release}, {item['case']}: {item['seconds']:.3f} s{steps}", flush=True)
    return measurements, list(map(References(data_root).check_fit, documents))


def get_median(items, key):
    """Idle work follows only the last of a run's loaded fits, so zeros are left out."""
    return statistics.median([item[key] for item in items if item.get(key)] or [0])


def print_figures(results):
    print(f"{'':37} seconds   worst", *(f"{heading:>11}" for heading, _, _ in COLUMNS))
    for layout, measurements in results.items():
        for case, releases in measurements.items():
            for release, items in releases.items():
                worst_seconds = max(item["seconds"] for item in items)
                print(
                    f"{layout:14}{case:17}{release:6} "
                    f"{get_median(items, 'seconds'):7.3f} {worst_seconds:7.3f}",
                    *(f"{get_median(items, key) / unit:11.2f}" for _, key, unit in COLUMNS),
                )


def print_ratios(results):
    print("Other over this: median seconds (worst over worst) and core-seconds")
    print(f"{'':16}", *(f"{layout:>21}" for layout in results))
    for case in next(iter(results.values())):
        cells = []
        for measurements in results.values():
            other, this = (measurements[case][release] for release in RELEASES)
            time_ratio, core_ratio = (
                get_median(other, key) / get_median(this, key)
                for key in ("seconds", "core_seconds")
            )
            other_worst, this_worst = (max(x["seconds"] for x in items) for items in (other, this))
            cells.append(f"{time_ratio:.2f} ({other_worst / this_worst:.2f}) {core_ratio:5.2f}")
        print(f"{case:16}", *(f"{cell:>21}" for cell in cells))


def parse_arguments():
    parser = create_parser(__doc__, 40_000_000)
    parser.add_argument("--against", type=Path, help="the root of another checkout")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--layouts", nargs="+", choices=ROW_LAYOUTS, default=ROW_LAYOUTS)
    parser.add_argument("--interface", choices=INTERFACES, default="Python", help="of single fits")
    parser.add_argument("--client-fits", type=int, default=2, help="of each concurrent client")
    parser.add_argument("--worker-options", default="{}", help="as JSON, for this checkout")
    parser.add_argument(
        "--writer", choices=("pyarrow", *REWRITING_SCRIPTS), help="rewrites with its defaults"
    )
    parser.add_argument("--python", default=sys.executable, help="an interpreter that has --writer")
    parser.set_defaults(repeats=3, workers=4, cores=4)
    return parser.parse_args()


def main():
    arguments, results, drifts = parse_arguments(), {}, []
    options = {name: getattr(arguments, name) for name in ("rows", "workers", "seed")}
    with prepare_machine(arguments) as directory:
        for layout in arguments.layouts:
            print(layout, flush=True)
            data_root, _ = generate_data(directory, **options, layout=layout)
            if arguments.writer:
                data_root = rewrite_files(data_root, arguments.writer, arguments.python)
            results[layout], layout_drifts = measure_layout(data_root, arguments)
            drifts += layout_drifts
    print_figures(results)
    print(f"{arguments.rows:,} rows on {arguments.workers} workers")
    print(f"All {len(drifts)} fits checked; largest drift {max(drifts):.1e} SE")
    if arguments.against:
        print_ratios(results)


if __name__ == "__main__":
    main()
