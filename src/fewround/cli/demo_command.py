"""`fewround demo`: the main job from generated files to a checked result, on this machine."""

import argparse
import signal
import tempfile
import time
from pathlib import Path

from fewround.cli.output import EXIT_FAILURE, print_document, print_notice
from fewround.cli.progress import wait_with_progress
from fewround.cli.synthetic_commands import (
    add_setting_arguments,
    create_settings,
    report_as_usage_error,
)
from fewround.client.client import Client
from fewround.client.documents import require_complete_result
from fewround.client.fit import Fit
from fewround.client.submissions import create_fit_submission
from fewround.client.text import format_count
from fewround.cluster.local import start_cluster, stop_cluster
from fewround.cluster.state import load_cluster
from fewround.synthetic.generator import Population
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows
from fewround.synthetic.portfolio import MAIN_FORMULA
from fewround.synthetic.settings import Settings
from fewround.synthetic.writer import write_dataset

DRIFT_LIMIT = 0.01  # standard errors; the default tolerance of a fit


def add_demo_arguments(parser: argparse.ArgumentParser) -> None:
    fields = ("row_count", "worker_count", "claim_rate", "layout", "seed")
    add_setting_arguments(parser, fields, Settings())


def run_demo(arguments: argparse.Namespace) -> int:
    settings = create_settings(arguments)
    for number in (signal.SIGTERM, signal.SIGHUP):  # stop the cluster, as after Ctrl-C
        signal.signal(number, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="fewround-demo-") as directory:
        data_root = Path(directory, "data")
        print_notice(
            f"Generating {format_count(settings.row_count, 'row')} for "
            f"{format_count(settings.worker_count, 'worker')} in {data_root}"
        )
        with report_as_usage_error():
            write_dataset(data_root, settings)
        fit, seconds = fit_on_cluster(data_root, Path(directory, "state"), settings.dataset)
        print_notice("Fitting the same rows in one process, with dense NumPy")
        table = read_pooled_rows(data_root, settings.dataset)
        pooled = fit_pooled(table, Population(settings).compute_coefficients())
    drift = pooled.measure_drift({row.name: row.estimate for row in fit.result.coefficients})
    text = (
        f"{fit.summary()}\n\nThe fit took {seconds:.2f} s from submission to result.\n"
        f"Drift from an independent pooled fit: {drift:.1e} standard errors (limit {DRIFT_LIMIT})."
    )
    print_document(
        {"seconds": seconds, "drift": drift, "result": fit.document}, text, arguments.json
    )
    return 0 if drift <= DRIFT_LIMIT else EXIT_FAILURE


def fit_on_cluster(data_root: Path, state_directory: Path, dataset: str) -> tuple[Fit, float]:
    """Return the result and its seconds. No node is left running."""
    try:
        report = start_cluster(data_root, state_directory, on_notice=print_notice)
        client = Client(report.configuration_path, on_notice=print_notice)
        started_at = time.perf_counter()
        job = client.submit(create_fit_submission(dataset, MAIN_FORMULA, exposure="exposure"))
        content = wait_with_progress(client, job["job_id"], "compact")
        return Fit(require_complete_result(content)), time.perf_counter() - started_at
    except BaseException as error:
        error.__notes__ = []  # they refer to a cluster that is about to be deleted
        raise
    finally:
        if load_cluster(state_directory) is not None:
            stop_cluster(state_directory)
