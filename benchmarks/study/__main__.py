"""Runs the study and writes its records, tables and plots. Exits with 1 if a promise is broken."""

import argparse
import json
import os
import sys
from pathlib import Path

from benchmarks.study.grid import plan_full_grid, plan_quick_grid
from benchmarks.study.plots import write_plots
from benchmarks.study.replicates import TOLERANCES
from benchmarks.study.runner import read_records, run_tasks
from benchmarks.study.tables import create_frame, format_tables, list_violations
from benchmarks.study.timing import measure_wall_times

# Rows, workers and repeats of each timed cluster.
FULL_CLUSTERS = ((400_000, 8, 9), (40_000_000, 8, 9))
QUICK_CLUSTERS = ((40_000, 2, 1),)


def parse_arguments(words):
    parser = argparse.ArgumentParser(prog="python -m benchmarks.study", description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--quick", action="store_true", help="run a few small settings")
    parser.add_argument("--processes", type=int, default=os.cpu_count(), help="3 GiB each")
    parser.add_argument("--replicates", type=int, default=20, help="the most of any setting")
    parser.add_argument(
        "--steps",
        nargs="*",
        choices=("grid", "timing"),
        default=("grid", "timing"),
        help="the steps to run; the records of the others are read from output_directory",
    )
    return parser.parse_args(words)


def main(words=None):
    arguments = parse_arguments(words)
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    grid_path, timing_path = directory / "grid.jsonl", directory / "timing.json"
    if "grid" in arguments.steps:
        tasks = plan_quick_grid() if arguments.quick else plan_full_grid()
        tasks = [task for task in tasks if task[1] < arguments.replicates]
        run_tasks(tasks, grid_path, arguments.processes)
    if "timing" in arguments.steps:
        clusters = QUICK_CLUSTERS if arguments.quick else FULL_CLUSTERS
        timings = [timing for cluster in clusters for timing in measure_wall_times(*cluster)]
        timing_path.write_text(json.dumps(timings))
    records = read_records(grid_path)
    timings = json.loads(timing_path.read_text()) if timing_path.exists() else []
    frame = create_frame(records)
    (directory / "tables.md").write_text(format_tables(records, frame, timings))
    write_plots(frame, directory)
    violations = list_violations(records, frame)
    if any(timing["drift"] > min(TOLERANCES) for timing in timings):
        violations.append("a timed fit is above its tolerance")
    print(*violations, f"Wrote tables.md and the plots to {directory}", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
