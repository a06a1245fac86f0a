"""Live progress of a job on standard error."""

from __future__ import annotations

import sys
import time
from typing import TYPE_CHECKING

from fewround.cli.output import ERASE_LINE, print_notice
from fewround.client.client import Client
from fewround.client.errors import ClientError

if TYPE_CHECKING:  # it imports msgspec, which would delay a submission
    from fewround.protocol.api import JobStatus
    from fewround.protocol.results import ManifestForm


def wait_with_progress(client: Client, job_id: str, manifest: ManifestForm = "full") -> bytes:
    """Return the job's result. A terminal gets one live line, and a log one line per phase."""
    started_at = time.monotonic()
    is_terminal = sys.stderr.isatty()
    last_phase = None

    def show_status(document: object) -> None:
        import msgspec

        from fewround.protocol.api import JobStatus

        nonlocal last_phase
        job = msgspec.convert(document, JobStatus)
        line = f"[{time.monotonic() - started_at:5.1f} s] {describe_progress(job)}"
        if is_terminal:
            print(ERASE_LINE + line, end="", file=sys.stderr, flush=True)
        elif describe_phase(job) != last_phase:
            print_notice(line)
        last_phase = describe_phase(job)

    try:
        return client.wait(job_id, show_status, manifest=manifest)
    except (KeyboardInterrupt, ClientError) as error:
        if isinstance(error, KeyboardInterrupt) or error.code == "unreachable":
            error.add_note(
                f"Job {job_id} was not cancelled. `fewround show {job_id} --wait` resumes "
                f"waiting, and `fewround cancel {job_id}` cancels it."
            )
        raise
    finally:
        if is_terminal:
            print(ERASE_LINE, end="", file=sys.stderr, flush=True)


def describe_phase(job: JobStatus) -> str:
    progress = job.progress
    if progress is None:
        return job.status
    phase = f"round {progress.round_count}" if progress.phase == "round" else progress.phase
    return f"{job.status}: {phase}"


def describe_progress(job: JobStatus) -> str:
    progress = job.progress
    if progress is None or not progress.row_count:
        return describe_phase(job)
    coverage = f"{progress.covered_row_count:,} of {progress.row_count:,} rows"
    return f"{describe_phase(job)}, {coverage}"
