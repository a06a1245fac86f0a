"""The coordinator's part of result documents: its exchanges, and the jobs without a result."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from fewround.coordinator.core.events import AcceptedContribution, ResumeProgram
from fewround.protocol.api import JobStatus
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.exchange import ROUND_NAME, Exchange
from fewround.protocol.responses import UnsuccessfulJob
from fewround.protocol.results import (
    FORMAT_VERSION,
    Coverage,
    ExchangeEntry,
    ManifestBlock,
    RoundEntry,
    encode_json,
)

# A status is one record of the store, and every status stays in memory.
_MAXIMUM_STATUS_TERM_COUNT = 100
_MAXIMUM_STATUS_TERM_LENGTH = 1_000
_MAXIMUM_STATUS_TEXT_LENGTH = 10_000


@dataclass(frozen=True, slots=True)
class ExchangeRecord:
    exchange: Exchange
    result: ResumeProgram
    seconds: float
    byte_count: int

    @property
    def name(self) -> str:
        """A program may rename an exchange once it has the replies."""
        return self.exchange.details.name or self.exchange.name


def list_covering_records(records: Sequence[ExchangeRecord]) -> list[ExchangeRecord]:
    """Return those that list their contributions: the rounds, or else the last exchange."""
    return [record for record in records if record.name == ROUND_NAME] or [records[-1]]


def describe_exchanges(
    records: Sequence[ExchangeRecord], read_blocks: Sequence[ManifestBlock], row_count: int
) -> tuple[list[ExchangeEntry], list[RoundEntry]]:
    """Return the compact entries of the other exchanges and of the rounds."""
    covering = list_covering_records(records)
    indices = {block.id: index for index, block in enumerate(read_blocks)}
    exchanges, rounds = [], []
    for record in records:
        details = record.exchange.details
        worker_seconds = [entry.seconds for entry in record.result.contributions]
        fields = {
            "name": record.exchange.name,
            "seconds": record.seconds,
            "bytes": record.byte_count,
            "row_count": record.result.row_count,
            "discarded": record.result.discarded,
            "token": str(record.result.token),
            "worker_seconds": round(sum(worker_seconds), 4),
            "longest_worker_seconds": round(max(worker_seconds, default=0.0), 4),
            **msgspec.to_builtins(replace(details, read_blocks=None)),
        }
        if details.read_blocks is not None and details.read_row_count != row_count:
            fields["read_blocks"] = sorted(
                indices[key] for key in indices.keys() & details.read_blocks
            )
        if any(record is other for other in covering):
            fields["contributions"] = list(map(_describe_coverage, record.result.contributions))
        if record.name == ROUND_NAME:
            rounds.append(RoundEntry(**fields))
        else:
            exchanges.append(ExchangeEntry(**fields))
    return exchanges, rounds


def abbreviate_status(status: JobStatus) -> JobStatus:
    """Bound the size of the reason and the error. The job's document has them in full."""
    if reason := status.reason:
        terms = reason.terms[:_MAXIMUM_STATUS_TERM_COUNT]
        reason = replace(
            reason,
            message=reason.message[:_MAXIMUM_STATUS_TEXT_LENGTH],
            terms=tuple(term[:_MAXIMUM_STATUS_TERM_LENGTH] for term in terms),
        )
    error = status.error and status.error[:_MAXIMUM_STATUS_TEXT_LENGTH]
    return replace(status, reason=reason, error=error)


def encode_unsuccessful_job(status: JobStatus, commit: CommitOutcome | None = None) -> bytes:
    """Return the document of a refused, cancelled or failed job."""
    assert status.status in ("refused", "cancelled", "failed")
    return encode_json(
        UnsuccessfulJob(
            format_version=FORMAT_VERSION,
            job_id=status.job_id,
            kind=status.kind,
            status=status.status,
            reason=status.reason,
            error=status.error or None,
            commit=commit,
        )
    )


def _describe_coverage(accepted: AcceptedContribution) -> Coverage:
    part, seconds = accepted.ranges, round(accepted.seconds, 4)
    return Coverage(
        accepted.worker, str(accepted.token), [], [], seconds, part.row_count, f"{part.digest:016x}"
    )
