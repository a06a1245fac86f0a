"""`fewround jobs`, `show`, `cancel`, `delete` and `status`."""

from argparse import ArgumentParser, Namespace

from msgspec import convert

from fewround.cli.arguments import (
    add_client_arguments,
    add_manifest_argument,
    add_output_argument,
    choose_manifest_form,
    create_client,
    parse_count,
)
from fewround.cli.output import (
    EXIT_FAILURE,
    check_output_path,
    print_document,
    print_notice,
)
from fewround.cli.progress import describe_progress, wait_with_progress
from fewround.cli.results import print_result
from fewround.client.text import format_count, format_submitter, format_table, format_time
from fewround.protocol.api import FINAL_STATES, ClusterStatus, JobStatus, WorkerStatus

FORMULA_WIDTH = 60


def add_jobs_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--limit", type=parse_count, default=50, metavar="N", help="default: 50")
    add_client_arguments(parser)


def run_jobs(arguments: Namespace) -> int:
    jobs = create_client(arguments).list_jobs(arguments.limit)
    print_document({"jobs": jobs}, format_jobs(convert(jobs, list[JobStatus])), arguments.json)
    return 0


def add_job_argument(parser: ArgumentParser) -> None:
    parser.add_argument("job", metavar="JOB")
    add_client_arguments(parser)


def add_show_arguments(parser: ArgumentParser) -> None:
    add_job_argument(parser)
    parser.add_argument("--wait", action="store_true", help="wait until the job has finished")
    add_output_argument(parser)
    add_manifest_argument(parser)


def run_show(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    client = create_client(arguments)
    job = client.get_job(arguments.job)
    status = convert(job, JobStatus)
    if arguments.wait or status.status in FINAL_STATES:
        content = wait_with_progress(client, arguments.job, choose_manifest_form(arguments))
        return print_result(content, arguments)
    print_document(job, describe_job(status), arguments.json)
    if arguments.output is not None:
        print_notice(f"{arguments.output} was not written: the job has no result yet. Add --wait.")
        return EXIT_FAILURE
    return 0


add_cancel_arguments = add_job_argument


def run_cancel(arguments: Namespace) -> int:
    job = create_client(arguments).cancel_job(arguments.job)
    print_document(job, describe_job(convert(job, JobStatus)), arguments.json)
    return 0


add_delete_arguments = add_job_argument


def run_delete(arguments: Namespace) -> int:
    create_client(arguments).delete_job(arguments.job)
    outcome = {"job_id": arguments.job, "status": "deleted"}
    print_document(outcome, f"Job {arguments.job} is deleted", arguments.json)
    return 0


add_status_arguments = add_client_arguments


def run_status(arguments: Namespace) -> int:
    status = create_client(arguments).get_status()
    print_document(status, format_status(convert(status, ClusterStatus)), arguments.json)
    return 0


def describe_job(job: JobStatus) -> str:
    reason = job.reason
    cause = f" ({reason.code}: {reason.message})" if reason else ""
    return f"Job {job.job_id}{format_submitter(job.submitter)} is {describe_progress(job)}{cause}"


def format_jobs(jobs: list[JobStatus]) -> str:
    header = ["Job", "Kind", "Dataset", "Status", "Submitted", "By", "Seconds", "Formula"]
    return format_table(header, map(format_job_row, jobs), len(header)) if jobs else "No jobs"


def format_job_row(job: JobStatus) -> list[str]:
    formula = " ".join((job.formula or "").split())
    finished_at = job.finished_at
    return [
        job.job_id,
        job.kind,
        job.dataset,
        job.status + (f" ({job.reason.code})" if job.reason else ""),
        format_time(job.submitted_at),
        job.submitter or "-",
        "" if finished_at is None else f"{finished_at - job.submitted_at:.2f}",
        formula if len(formula) <= FORMULA_WIDTH else formula[: FORMULA_WIDTH - 3] + "...",
    ]


def format_placement(workers: list[WorkerStatus]) -> list[str]:
    """Return the lines about draining and slow workers and zones, if there are any."""
    draining = [worker.name for worker in workers if worker.is_draining]
    lines = [f"  draining: {', '.join(draining)}"] if draining else []
    if slow := [worker.name for worker in workers if worker.is_slow]:
        lines.append(f"  slow: {', '.join(slow)}")
    zones = sorted({worker.zone for worker in workers if worker.zone})
    for zone in zones:
        states = [worker.state for worker in workers if worker.zone == zone]
        lines.append(f"  zone {zone}: {states.count('ready')} of {len(states)} ready")
    if zones and (names := [worker.name for worker in workers if not worker.zone]):
        lines.append(f"  without a zone: {', '.join(names)}")
    return lines


def format_status(status: ClusterStatus) -> str:
    names = {
        state: [worker.name for worker in status.workers if worker.state == state]
        for state in ("ready", "late", "missing")
    }
    rejected_count = len(status.rejected_workers)
    lines = [
        f"Leader: {status.leader} (epoch {status.epoch}, version {status.version})",
        f"Datasets: {', '.join(status.datasets) or 'none'}",
        f"Workers: {', '.join(f'{len(names[state])} {state}' for state in names)}",
        *(f"  {state}: {', '.join(names[state])}" for state in ("late", "missing") if names[state]),
        *format_placement(status.workers),
        *([f"  rejected: {rejected_count:,} (see `fewround workers`)"] if rejected_count else []),
        *(
            f"Under-replicated blocks of {name}: "
            + ("not yet counted" if block_count is None else f"{block_count:,}")
            for name, block_count in status.under_replicated_counts.items()
            if block_count != 0
        ),
        *(
            f"Blocks of {name} without a copy on any worker that answers: {block_count:,}"
            for name, block_count in status.missing_counts.items()
            if block_count
        ),
        *(
            f"Blocks of {name} that would not survive the loss of a zone: "
            + ("not yet counted" if block_count is None else f"{block_count:,}")
            for name, block_count in status.single_zone_counts.items()
            if block_count != 0
        ),
        format_count(len(status.jobs), "unfinished job"),
        *(f"  {describe_job(job)}" for job in status.jobs),
    ]
    if not status.is_store_confirmed:
        lines.append(
            "Too few workers have confirmed that the store is current, so this status may be old "
            "and other requests wait. If no more will connect, run `fewround store confirm`."
        )
    return "\n".join(lines)
