"""Record what concurrent clients send and receive under faults, and check it."""

import argparse
import json
import sys
from pathlib import Path

from threadpoolctl import threadpool_limits

from tests.history import data, remote_deliveries, runs, scoring
from tests.history.checker import find_violations, summarize_history
from tests.history.clients import HttpClient
from tests.history.history import History
from tests.history.recorder import read_events

PRINTED_VIOLATION_COUNT = 3


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, inject faults and check")
    deliver = commands.add_parser("deliver", help="write one worker's files during observe")
    observe = commands.add_parser("observe", help="check a deployment under external faults")
    check = commands.add_parser("check", help="check a recorded history again")
    run.add_argument("--coordinators", type=int, choices=(1, 3), default=3)
    run.add_argument("--identity", choices=data.IDENTITIES, default="none", help="of the rows")
    hooks = run.add_mutually_exclusive_group()
    hooks.add_argument("--cache-bytes", type=int, help="of each worker; adds interrupted writes")
    hooks.add_argument("--small-limits", action="store_true", help="use relays and divided tasks")
    hooks.add_argument("--wide-replies", action="store_true", help="also let relays add all sums")
    run.add_argument("--nightly", action="store_true", help="add a partitioned, typed dataset")
    run.add_argument("--zones", action="store_true", help="add lost zones and slow nodes")
    run.add_argument("--shared", action="store_true", help="fit a Delta table in MinIO instead")
    run.add_argument("--scoring", action="store_true", help="score in place instead of fitting")
    run.add_argument("--upgrade-from", metavar="PYTHON", help="interpreter of an earlier release")
    run.add_argument("--pause-factor", type=float, default=1, help="scales pauses of the producer")
    deliver.add_argument("data_directory", type=Path, help="of the worker; receives history/")
    deliver.add_argument("--worker-index", type=int, required=True, help="from 0")
    deliver.add_argument("--period", type=float, default=5, help="seconds between deliveries")
    for command in (deliver, observe):
        command.add_argument("--config", type=Path, required=True, help="a client's cluster.json")
        command.add_argument("--deliveries", type=int, default=0, help="after the initial files")
    check.add_argument("output", type=Path, help="the output directory of run or observe")
    for command in (run, deliver, observe):
        command.add_argument("--workers", type=int, default=4, help="at least 2")
        command.add_argument("--block-rows", type=int, default=400_000, help="mean rows per file")
        command.add_argument("--blocks", type=int, help="initial files (default: 3 per worker)")
        command.add_argument("--layout", choices=data.MONTH_COUNTS, default="independent")
        command.add_argument("--seed", type=int, default=0)
    for command in (run, observe):
        command.add_argument("--seconds", type=float, default=60)
        command.add_argument("--job-clients", type=int, help="that submit jobs (default: 9)")
        command.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    if getattr(arguments, "zones", False) and (arguments.coordinators < 3 or arguments.workers % 3):
        parser.error("--zones needs three coordinators, and a multiple of three workers")
    return arguments


def report_history(events, output_directory):
    """Print the violations and the summary, and return the exit code."""
    if scoring.select_events(events, "scoring"):
        violations, summary = scoring.find_violations(events), scoring.summarize_history(events)
        checked = f"{summary['checked_outputs']} outputs"
    else:
        history = History(events)
        with threadpool_limits(1):
            violations, summary = find_violations(history), summarize_history(history)
        checked = f"{summary['checked_fits']} fits"
    report = {"summary": summary, "violations": violations}
    (output_directory / "report.json").write_text(json.dumps(report, indent=2))
    for name, messages in violations.items():
        for message in messages[:PRINTED_VIOLATION_COUNT]:
            print(f"{name}: {message}")
    for name, value in summary.items():
        print(f"{name}: {json.dumps(value)}")
    counts = {name: len(messages) for name, messages in violations.items()}
    print(f"FAILED: {counts}" if violations else f"PASSED: {checked}")
    return int(bool(violations))


def main():
    arguments = parse_arguments()
    if arguments.command == "check":
        return report_history(read_events(arguments.output / runs.HISTORY_NAME), arguments.output)
    size = {"worker_count": arguments.workers, "base_row_count": arguments.block_rows}
    size |= {"block_count": arguments.blocks, "month_count": data.MONTH_COUNTS[arguments.layout]}
    if arguments.command != "run":
        blocks = data.list_initial_blocks(**size)
        versions = remote_deliveries.list_versions(blocks, arguments.seed, arguments.deliveries)
    if arguments.command == "deliver":
        remote_deliveries.run_deliveries(
            HttpClient("deliver", arguments.config),
            arguments.data_directory,
            versions,
            arguments.worker_index,
            arguments.workers,
            arguments.period,
        )
        return 0
    schedule = {"seed": arguments.seed, "seconds": arguments.seconds}
    schedule["job_client_count"] = arguments.job_clients
    if arguments.command == "run" and arguments.shared:
        from tests.history.shared.runs import run_shared

        size = arguments.coordinators, arguments.workers, arguments.block_rows
        events = run_shared(arguments.output, arguments.seed, arguments.seconds, *size)
    elif arguments.command == "run" and arguments.scoring:
        options = arguments.seed, arguments.seconds, arguments.coordinators, arguments.workers
        options += arguments.block_rows, arguments.small_limits
        events = scoring.run_scoring(arguments.output, *options)
    elif arguments.command == "run":
        events = runs.run_local(
            arguments.output,
            coordinator_count=arguments.coordinators,
            identity=arguments.identity,
            cache_bytes=arguments.cache_bytes,
            has_small_limits=arguments.small_limits,
            previous_interpreter=arguments.upgrade_from,
            has_nightly_dataset=arguments.nightly,
            has_zones=arguments.zones,
            has_wide_replies=arguments.wide_replies,
            pause_factor=arguments.pause_factor,
            **schedule,
            **size,
        )
    else:
        events = runs.observe_deployment(
            arguments.output,
            arguments.config,
            worker_count=arguments.workers,
            versions=versions,
            **schedule,
        )
    return report_history(events, arguments.output)


if __name__ == "__main__":
    sys.exit(main())
