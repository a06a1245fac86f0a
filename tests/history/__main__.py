"""Record what concurrent clients send and receive under faults, and check it."""

import argparse
import json
import os
import sys
from pathlib import Path

from threadpoolctl import threadpool_limits

from tests.history import data, runs
from tests.history.checker import find_violations, summarize_history
from tests.history.history import History
from tests.history.recorder import read_events

PRINTED_VIOLATION_COUNT = 3


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, inject faults and check")
    generate = commands.add_parser("generate", help="write the workers' files for observe")
    observe = commands.add_parser("observe", help="check a deployment under external faults")
    check = commands.add_parser("check", help="check a recorded history again")
    run.add_argument("--coordinators", type=int, choices=(1, 3), default=3)
    run.add_argument("--identity", choices=data.IDENTITIES, default="none", help="of the rows")
    run.add_argument("--blocks", type=int, help="initial files (default: 3 for each worker)")
    run.add_argument("--small-limits", action="store_true", help="use relays and divided tasks")
    run.add_argument("--nightly", action="store_true", help="add a partitioned, typed dataset")
    run.add_argument("--upgrade-from", metavar="PYTHON", help="interpreter of an earlier release")
    run.add_argument("--pause-factor", type=float, default=1, help="scales pauses of the producer")
    generate.add_argument("data_root", type=Path, help="receives worker-INDEX/history/")
    generate.add_argument("--worker-index", type=int, help="write only this share (from 0)")
    observe.add_argument("--config", type=Path, required=True, help="the client's cluster.json")
    check.add_argument("output", type=Path, help="the output directory of run or observe")
    for command in (run, generate, observe):
        command.add_argument("--workers", type=int, default=4, help="at least 2")
        command.add_argument("--block-rows", type=int, default=400_000, help="mean rows per file")
    for command in (run, observe):
        command.add_argument("--seconds", type=float, default=60)
        command.add_argument("--job-clients", type=int, help="that submit jobs (default: 9)")
        command.add_argument("--seed", type=int, default=0)
        command.add_argument("--output", type=Path, required=True, help="a new directory")
    return parser.parse_args()


def report_history(events, output_directory):
    """Print the violations and the summary, and return the exit code."""
    history = History(events)
    with threadpool_limits(1):
        violations, summary = find_violations(history), summarize_history(history)
    report = {"summary": summary, "violations": violations}
    (output_directory / "report.json").write_text(json.dumps(report, indent=2))
    for name, messages in violations.items():
        for message in messages[:PRINTED_VIOLATION_COUNT]:
            print(f"{name}: {message}")
    for name, value in summary.items():
        print(f"{name}: {json.dumps(value)}")
    counts = {name: len(messages) for name, messages in violations.items()}
    print(f"FAILED: {counts}" if violations else f"PASSED: {summary['checked_fits']} fits")
    return int(bool(violations))


def main():
    arguments = parse_arguments()
    if arguments.command == "check":
        return report_history(read_events(arguments.output / runs.HISTORY_NAME), arguments.output)
    size = {"worker_count": arguments.workers, "base_row_count": arguments.block_rows}
    if arguments.command == "generate":
        for index in range(arguments.workers):
            if arguments.worker_index in (None, index):
                data.write_share(arguments.data_root, index, **size)
        os.sync()
        return 0
    schedule = {"seed": arguments.seed, "seconds": arguments.seconds}
    schedule["job_client_count"] = arguments.job_clients
    if arguments.command == "run":
        events = runs.run_local(
            arguments.output,
            coordinator_count=arguments.coordinators,
            identity=arguments.identity,
            block_count=arguments.blocks,
            has_small_limits=arguments.small_limits,
            previous_interpreter=arguments.upgrade_from,
            has_nightly_dataset=arguments.nightly,
            pause_factor=arguments.pause_factor,
            **schedule,
            **size,
        )
    else:
        events = runs.observe_deployment(arguments.output, arguments.config, **schedule, **size)
    return report_history(events, arguments.output)


if __name__ == "__main__":
    sys.exit(main())
