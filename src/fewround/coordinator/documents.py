"""The coordinator's part of result documents: coverage, exchanges and the block list."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from fewround.coordinator.core.events import AcceptedContribution, ResumeProgram
from fewround.protocol.api import JobStatus
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import ROUND_NAME, Exchange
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


class _Entry(Struct):
    contributions: list[Coverage] = []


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


def describe_exchanges(
    records: Sequence[ExchangeRecord], snapshot: Snapshot
) -> tuple[list[ExchangeEntry], list[RoundEntry]]:
    """Return the entries of the other exchanges and of the rounds.

    Rounds list their contributions, and so does the last exchange of a job without rounds.
    """
    has_rounds = any(record.name == ROUND_NAME for record in records)
    exchanges, rounds = [], []
    for record in records:
        is_round = record.name == ROUND_NAME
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
            **msgspec.to_builtins(record.exchange.details),
        }
        if "read_blocks" in fields:  # a program knows blocks only by their ids
            block_ids = snapshot.block_indices.keys() & fields["read_blocks"]
            fields["read_blocks"] = sorted(snapshot.block_indices[key] for key in block_ids)
        if is_round or (not has_rounds and record is records[-1]):
            fields["contributions"] = [
                _describe_coverage(accepted, snapshot) for accepted in record.result.contributions
            ]
        if is_round:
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
    header = {
        "format_version": FORMAT_VERSION,
        "job_id": status.job_id,
        "kind": status.kind,
        "status": status.status,
        "reason": status.reason,
        "error": status.error,
        "commit": commit,
    }
    return encode_json({key: value for key, value in header.items() if value})


def insert_blocks(stored: bytes, snapshot: Snapshot) -> bytes:
    """Return a complete job's document as clients get it. Other fields keep their bytes."""
    document: dict[str, Any] = msgspec.json.decode(stored, type=dict[str, Raw])
    manifest: dict[str, Any] = msgspec.json.decode(document["manifest"], type=dict[str, Raw])
    entries = msgspec.json.decode(manifest["rounds"], type=list[Raw]) or msgspec.json.decode(
        manifest["exchanges"], type=list[Raw]
    )
    workers: list[tuple[str, ...]] = [()] * len(snapshot.blocks)
    for coverage in msgspec.json.decode(entries[-1], type=_Entry).contributions:
        worker = (coverage.worker,)
        for index in coverage.blocks:
            workers[index] = worker
        for index, _, _ in coverage.ranges:
            if coverage.worker not in workers[index]:
                workers[index] += worker
    blocks = list(map(ManifestBlock, *snapshot.block_columns, workers))
    document["manifest"] = manifest | {"blocks": blocks}
    return encode_json(document)


def _describe_coverage(accepted: AcceptedContribution, snapshot: Snapshot) -> Coverage:
    return Coverage(
        accepted.worker,
        str(accepted.token),
        *accepted.ranges.compute_coverage(snapshot),
        round(accepted.seconds, 4),
    )
