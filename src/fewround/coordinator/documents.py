"""The coordinator's part of result documents: coverage, exchanges and the block list."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from fewround.coordinator.core.events import AcceptedContribution, ResumeProgram
from fewround.protocol.api import JobStatus
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Exchange
from fewround.protocol.results import FORMAT_VERSION

ROUND_NAME = "round"
# A status is one record of the store, and every status stays in memory.
_MAXIMUM_STATUS_TERM_COUNT = 100
_MAXIMUM_STATUS_TERM_LENGTH = 1_000
_MAXIMUM_STATUS_TEXT_LENGTH = 10_000

_encode_json = msgspec.json.Encoder(enc_hook=lambda array: array.tolist()).encode


class _Coverage(Struct, gc=False):
    """The rows of one contribution, by index in the manifest's `blocks`."""

    worker: str
    token: str
    blocks: list[int]
    ranges: list[tuple[int, int, int]]


class _Entry(Struct):
    contributions: list[_Coverage] = []


class _ManifestBlock(Struct, gc=False):
    id: str
    path: str
    row_count: int
    workers: tuple[str, ...]


@dataclass(frozen=True, slots=True)
class ExchangeRecord:
    exchange: Exchange
    closure: ResumeProgram
    seconds: float
    byte_count: int


def describe_exchanges(
    records: Sequence[ExchangeRecord], snapshot: Snapshot
) -> tuple[list[dict[str, Any]], list[dict[str, Any]]]:
    """Return the entries of the other exchanges and of the rounds.

    Rounds list their contributions, and so does the last exchange of a job without rounds.
    """
    has_rounds = any(record.exchange.name == ROUND_NAME for record in records)
    exchanges: list[dict[str, Any]] = []
    rounds: list[dict[str, Any]] = []
    for record in records:
        is_round = record.exchange.name == ROUND_NAME
        entry = {
            "name": record.exchange.name,
            **record.exchange.details,
            "seconds": record.seconds,
            "bytes": record.byte_count,
            "row_count": record.closure.row_count,
            "discarded": record.closure.discarded,
            "token": str(record.closure.token),
        }
        if is_round or (not has_rounds and record is records[-1]):
            entry["contributions"] = [
                _describe_coverage(accepted, snapshot) for accepted in record.closure.contributions
            ]
        (rounds if is_round else exchanges).append(entry)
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


def encode_document(status: JobStatus, fields: Mapping[str, Any]) -> bytes:
    """Return a finished job's document as it is stored: without the manifest's block list."""
    header = {
        "format_version": FORMAT_VERSION,
        "job_id": status.job_id,
        "kind": status.kind,
        "status": status.status,
        "reason": status.reason,
        "error": status.error,
    }
    return _encode_json({key: value for key, value in header.items() if value} | dict(fields))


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
    blocks = list(map(_ManifestBlock, *snapshot.block_columns, workers))
    document["manifest"] = manifest | {"blocks": blocks}
    return _encode_json(document)


def _describe_coverage(accepted: AcceptedContribution, snapshot: Snapshot) -> _Coverage:
    return _Coverage(
        accepted.worker, str(accepted.token), *accepted.ranges.compute_coverage(snapshot)
    )
