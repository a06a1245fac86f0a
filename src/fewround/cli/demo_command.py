"""`fewround demo`: one night from generated files to a published, checked fit, on this machine."""

import argparse
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import date
from pathlib import Path

from fewround.cli.output import (
    EXIT_FAILURE,
    check_output_path,
    print_document,
    print_notice,
    write_output,
)
from fewround.cli.progress import wait_with_progress
from fewround.cli.synthetic_commands import (
    add_setting_arguments,
    create_settings,
    report_as_usage_error,
)
from fewround.client.client import Client
from fewround.client.connection import Document
from fewround.client.documents import require_complete_result
from fewround.client.errors import RunError
from fewround.client.fit import Fit
from fewround.client.model_text import format_result_status
from fewround.client.text import format_count
from fewround.cluster.local import start_cluster, stop_cluster
from fewround.cluster.state import LocalCluster, load_cluster
from fewround.synthetic.generator import Population
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows
from fewround.synthetic.portfolio import MAIN_FORMULA
from fewround.synthetic.settings import Settings
from fewround.synthetic.writer import write_dataset

DRIFT_LIMIT = 0.01  # standard errors; the default tolerance of a fit
_MODEL_NAME = "frequency"


def add_demo_arguments(parser: argparse.ArgumentParser) -> None:
    fields = ("row_count", "worker_count", "claim_rate", "layout", "seed")
    add_setting_arguments(parser, fields, Settings())
    parser.add_argument("--report", metavar="FILE", help="write the published fit's HTML report")
    parser.add_argument(
        "--keep-running",
        action="store_true",
        help="keep the cluster and its dashboard running until Ctrl-C",
    )


def run_demo(arguments: argparse.Namespace) -> int:
    settings = create_settings(arguments)
    check_output_path(arguments.report)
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
        with _run_cluster(data_root, Path(directory, "state")) as cluster:
            client = Client(cluster.configuration_path, on_notice=print_notice)
            night, fit, seconds = _publish_night(client, settings.dataset)
            drift = _measure_drift(fit, data_root, settings)
            _print_outcome(arguments, night, fit, seconds, drift)
            if arguments.keep_running:
                _wait_for_interruption(cluster)
    return 0 if drift <= DRIFT_LIMIT else EXIT_FAILURE


@contextmanager
def _run_cluster(data_root: Path, state_directory: Path) -> Iterator[LocalCluster]:
    """No node is left running."""
    try:
        start_cluster(data_root, state_directory, on_notice=print_notice)
        cluster = load_cluster(state_directory)
        assert cluster
        yield cluster
    except BaseException as error:
        error.__notes__ = []  # they refer to a cluster that is about to be deleted
        raise
    finally:
        if load_cluster(state_directory) is not None:
            stop_cluster(state_directory)


def _publish_night(client: Client, dataset: str) -> tuple[Document, Fit, float]:
    """Return the model's entry for today's delivery, its fit, and the run's seconds."""
    client.create_model(_MODEL_NAME, dataset, MAIN_FORMULA, exposure="exposure")
    started_at = time.perf_counter()
    run = client.wait_for_run(client.submit_run(dataset, delivery_name=date.today().isoformat()))
    seconds, (night,) = time.perf_counter() - started_at, run["results"]
    fit = Fit(require_complete_result(wait_with_progress(client, night["job_id"], "compact")))
    if night["status"] != "published":
        raise RunError(run)
    return night, fit, seconds


def _measure_drift(fit: Fit, data_root: Path, settings: Settings) -> float:
    print_notice("Fitting the same rows in one process, with dense NumPy")
    table = read_pooled_rows(data_root, settings.dataset)
    pooled = fit_pooled(table, Population(settings).compute_coefficients())
    return pooled.measure_drift({row.name: row.estimate for row in fit.result.coefficients})


def _print_outcome(
    arguments: argparse.Namespace, night: Document, fit: Fit, seconds: float, drift: float
) -> None:
    report = arguments.report and Path(arguments.report).resolve()
    if report:
        write_output(report, fit.render_report().encode())
    lines = [
        f"{fit.summary()}\n",
        format_result_status(night),
        f"The night took {seconds:.2f} s from submission to publication.",
        f"Drift from an independent pooled fit: {drift:.1e} standard errors (limit {DRIFT_LIMIT}).",
        f"Report: {report.as_uri()}" if report else "For its report, pass --report FILE.",
    ]
    if not arguments.keep_running:
        lines.append("To see it in the dashboard, run `fewround demo --keep-running`.")
    document = {
        "seconds": seconds,
        "drift": drift,
        "night": night,
        "report": report and str(report),
        "result": fit.document,
    }
    print_document(document, "\n".join(lines), arguments.json)


def _wait_for_interruption(cluster: LocalCluster) -> None:
    sys.stdout.flush()
    with suppress(KeyboardInterrupt):
        print_notice(
            f"Dashboard: {cluster.topology.coordinator_urls[0]}/ui\n"
            f"Sign in with the file {cluster.configuration_path}. Ctrl-C deletes the cluster."
        )
        while True:
            signal.pause()
