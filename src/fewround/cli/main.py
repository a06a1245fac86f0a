"""The `fewround` command: dispatch, exit codes and error messages."""

from __future__ import annotations

import gc
import importlib
import os
import sys

from fewround import __version__
from fewround.cli.arguments import CommandParser, UsageError
from fewround.cli.output import EXIT_FAILURE, EXIT_REFUSED, EXIT_USAGE, print_json, print_notice
from fewround.cli.overwriting import check_output_argument
from fewround.client.errors import ClientError

# Only the module of the selected command is imported. For the command "dataset show" it defines
# add_dataset_show_arguments(parser) and run_dataset_show(arguments), which returns the exit code.
COMMANDS = {
    "describe": ("selection_commands", "Print a dataset's schema, and one-way and two-way tables."),
    "fit": ("fit_command", "Fit a model to a dataset."),
    "refit": ("refit_command", "Fit a saved model to the latest snapshot."),
    "run": ("run_command", "Commit a delivery, and refit and publish the dataset's models."),
    "jobs": ("job_commands", "List jobs, newest first."),
    "show": ("job_commands", "Print a job's result or progress."),
    "cancel": ("job_commands", "Cancel a job."),
    "delete": ("job_commands", "Delete a finished job and its result."),
    "status": ("job_commands", "Print the leader, the workers and the unfinished jobs."),
    "workers": ("workers_command", "List each worker's state, and the rejected workers."),
    "verify": ("review_commands", "Check a fit's row coverage, and optionally its drift."),
    "compare": ("review_commands", "Show which coefficients and blocks changed between two fits."),
    "evaluate": ("review_commands", "Compute deviance, lift, Gini and actual against expected."),
    "terms": ("selection_commands", "Test dropping each term of a fit, or adding others."),
    "report": ("report_commands", "Write the HTML page of a fit, a refusal or a comparison."),
    "tables": ("report_commands", "Write a fit's rating tables as CSV."),
    "export": ("export_command", "Write a fit as an SQL query or as a workbook."),
    "predict": ("predict_command", "Score a local Parquet or CSV file, or a dataset in place."),
    "dataset create": ("dataset_commands", "Declare a dataset."),
    "dataset commit": ("dataset_commands", "Make the next snapshot from the workers' files."),
    "dataset show": ("dataset_commands", "Print a dataset's snapshot and missing files."),
    "dataset list": ("dataset_commands", "List the datasets."),
    "dataset missing": ("dataset_commands", "Print the files to restore on a worker, for rsync."),
    "dataset retire": ("dataset_commands", "End a worker's membership of a dataset."),
    "dataset repair": ("placement_commands", "Plan the copies that restore replicas and zones."),
    "dataset rebalance": ("placement_commands", "Plan the copies that even the workers' load."),
    "dataset history": ("history_commands", "List a dataset's snapshots, deliveries and tags."),
    "dataset files": ("history_commands", "List the files of a snapshot."),
    "dataset diff": ("history_commands", "List the files that differ between two snapshots."),
    "dataset tag": ("history_commands", "Name a snapshot, and keep it from expiring."),
    "dataset revert": ("history_commands", "Commit a delivery that undoes an earlier one."),
    "dataset vacuum": ("history_commands", "Expire old snapshots, so that their files can go."),
    "dataset alter": ("history_commands", "Change the replica count or other settings."),
    "dataset delete": ("history_commands", "Delete a dataset. Its files and results stay."),
    "delivery create": ("delivery_command", "Write the delivery that states a producer's files."),
    "model create": ("model_commands", "Register a model, which each run then refits."),
    "model update": ("model_commands", "Change a model's specification or limits."),
    "model list": ("model_commands", "List the registered models."),
    "model show": ("model_commands", "Print a model, and optionally write one of its results."),
    "model history": ("model_commands", "List a model's result for each delivery."),
    "model accept": ("model_commands", "Publish a held result."),
    "model import": ("model_commands", "Add the nights of an output directory to a model."),
    "model delete": ("model_commands", "Delete a model and its history."),
    "block list": ("block_command", "Print the paths and hashes of a directory's files."),
    "block split": ("block_command", "Split a file into pieces that other workers can hold."),
    "block vacuum": ("block_command", "Delete the retained files of expired snapshots."),
    "demo": ("demo_command", "Run a checked fit on generated data and a temporary cluster."),
    "synth": ("synthetic_commands", "Generate insurance data from a known model."),
    "partition": ("synthetic_commands", "Spread a CSV or Parquet file over local workers."),
    "cluster up": ("cluster_commands", "Start a cluster on this machine."),
    "cluster down": ("cluster_commands", "Stop a cluster on this machine."),
    "init": ("init_command", "Write certificates, tokens and configuration for a deployment."),
    "coordinator": ("node_commands", "Run a coordinator."),
    "worker": ("node_commands", "Run a worker."),
    "worker drain": ("placement_commands", "Move work away, and check that a worker can stop."),
    "store backup": ("store_commands", "Copy the datasets, jobs and results to a file."),
    "store restore": ("store_commands", "Restore a backup, or accept an old or empty store."),
    "store confirm": ("store_commands", "Declare the store current when no worker will connect."),
}


def main(words: list[str] | None = None) -> int:
    words = sys.argv[1:] if words is None else words
    try:
        try:
            exit_code = run_command(words)
        except BrokenPipeError:
            raise
        except (KeyboardInterrupt, Exception) as error:
            exit_code = report_error(error, "--json" in words)
        finally:  # also after the SystemExit of --help
            print(end="", flush=True)
    except OSError as error:  # of standard output
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())  # for the flush at exit
        return EXIT_FAILURE if isinstance(error, BrokenPipeError) else report_error(error, False)
    finally:
        gc.freeze()  # the interpreter then exits without a last collection, which takes 4 ms
    return exit_code


def run_command(words: list[str]) -> int:
    words = move_global_options(words)
    name = next((name for name in (" ".join(words[:2]), *words[:1]) if name in COMMANDS), None)
    if name is None:
        return run_without_command(words)
    module_name, summary = COMMANDS[name]
    module = importlib.import_module(f"fewround.cli.{module_name}")
    identifier = name.replace(" ", "_").replace("-", "_")
    parser = CommandParser(f"fewround {name}", summary)
    getattr(module, f"add_{identifier}_arguments")(parser)
    parser.add_argument("--json", action="store_true", help="print JSON instead of text")
    words = words[len(name.split()) :]
    arguments = parser.parse_command(words)
    check_output_argument(arguments, words)
    exit_code: int = getattr(module, f"run_{identifier}")(arguments)
    return exit_code


def move_global_options(words: list[str]) -> list[str]:
    """Accept --config and --json before the command's name too."""
    index = 0
    while index < len(words) and words[index].partition("=")[0] in ("--config", "--json"):
        index += 2 if words[index] == "--config" else 1
    return words[index:] + words[:index]


def run_without_command(words: list[str]) -> int:
    if words[:1] == ["--version"]:
        print(f"fewround {__version__}")
        return 0
    group = [name for name in COMMANDS if name.split()[:1] == words[:1]]
    remaining = words[1:] if group else words
    if not remaining or remaining[0] in ("-h", "--help", "help"):
        lines = [f"  {name:<17} {COMMANDS[name][1]}" for name in group or COMMANDS]
        usage = "usage: fewround [--version] COMMAND [--help] ...\n\n" + "\n".join(lines)
        print(usage, file=sys.stdout if remaining else sys.stderr)
        return 0 if remaining else EXIT_USAGE
    from fewround.errors import suggest_match

    typed = " ".join(words[: 2 if group else 1])
    candidates = group or [*(name.split()[0] for name in COMMANDS), "--version", "--help"]
    raise UsageError(
        f"unknown command {typed!r}.{suggest_match(typed, candidates)} "
        "`fewround --help` lists the commands."
    )


def report_error(error: BaseException, as_json: bool) -> int:
    """Print an expected error and return its exit code. A defect keeps its traceback."""
    from fewround.errors import RefusalError

    match error:
        case RefusalError():
            code, exit_code = str(error.reason.code), EXIT_REFUSED
        case (
            UsageError()
            | ClientError(code="invalid_request" | "invalid_configuration" | "invalid_result")
        ):
            code, exit_code = "usage", EXIT_USAGE
        case ClientError(code="last_copies"):
            code, exit_code = error.code, EXIT_REFUSED
        case ClientError():
            code, exit_code = error.code, EXIT_FAILURE
        case KeyboardInterrupt():
            code, exit_code = "interrupted", EXIT_FAILURE
        case OSError():
            code, exit_code = "system_error", EXIT_FAILURE
        case _:
            raise error
    cause, prefix = str(error), f"Refused ({code}): " if exit_code == EXIT_REFUSED else "Error: "
    if isinstance(error, KeyboardInterrupt):
        cause, prefix = "Interrupted.", ""
    message = "\n".join([cause, *getattr(error, "__notes__", ())])
    print_notice(prefix + message)
    if as_json:
        print_json({"error": {"code": code, "message": message}})
    return exit_code
