"""`fewround workers`."""

from argparse import Namespace

from msgspec import convert

from fewround.cli.arguments import add_client_arguments, create_client
from fewround.cli.output import print_document
from fewround.client.text import format_count, format_table, format_time
from fewround.protocol.api import RejectedWorker, WorkerStatus

add_workers_arguments = add_client_arguments


def run_workers(arguments: Namespace) -> int:
    document = create_client(arguments).list_workers()
    sections = [_format_workers(convert(document["workers"], list[WorkerStatus]))]
    if rejected := convert(document["rejected_workers"], list[RejectedWorker]):
        sections.append(_format_rejected_workers(rejected))
    print_document(document, "\n\n".join(sections), arguments.json)
    return 0


def _format_workers(workers: list[WorkerStatus]) -> str:
    header = ["Worker", "State", "Zone", "Address", "Tasks", "Speed", "Silent (s)"]
    return format_table(header, map(_format_row, workers), 4) if workers else "No workers"


def _format_row(worker: WorkerStatus) -> list[str]:
    states = [worker.state, *["slow"] * worker.is_slow, *["draining"] * worker.is_draining]
    return [
        worker.name,
        ", ".join(states),
        worker.zone or "-",
        worker.address or "-",
        f"{worker.task_count:,}",
        "-" if worker.relative_speed is None else f"{worker.relative_speed:.2f}",
        "-" if worker.silent_seconds is None else f"{worker.silent_seconds:,.0f}",
    ]


def _format_rejected_workers(workers: list[RejectedWorker]) -> str:
    header = ["Worker", "Address", "Since", "Cause", "Message"]
    rows = (
        [x.name or "-", x.address, format_time(x.first_rejected_at), x.cause, x.message]
        for x in workers
    )
    title = format_count(len(workers), "rejected worker")
    return f"{title}:\n{format_table(header, rows, len(header))}"
