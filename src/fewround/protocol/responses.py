"""The small response bodies of the HTTP API: lists, acknowledgements and errors."""

from typing import Any, Literal

from msgspec import Struct

from fewround.errors import Reason
from fewround.protocol.api import JobStatus, RejectedWorker, WorkerStatus
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.history import BlockState, ListedFile
from fewround.protocol.models import ModelDescription, ModelResult

JsonObject = dict[str, Any]


class EmptyResponse(Struct):
    """The request has succeeded."""


class ErrorDetails(Struct):
    code: str
    message: str


class ErrorResponse(Struct):
    error: ErrorDetails


class HealthStatus(Struct):
    status: Literal["alive", "ready"]


class JobList(Struct):
    jobs: list[JobStatus]  # newest first


class UnsuccessfulJob(Struct, kw_only=True, omit_defaults=True):
    """The result document of a refused, cancelled or failed job."""

    format_version: int
    job_id: str
    kind: str
    status: Literal["refused", "cancelled", "failed"]
    reason: Reason | None = None
    error: str | None = None
    commit: CommitOutcome | None = None


class Verification(Struct):
    problems: list[str]  # empty if the fit passes


class DatasetList(Struct):
    datasets: list[str]


class LatestSnapshot(Struct):
    snapshot: str | None


class SnapshotFiles(Struct):
    dataset: str
    snapshot: str
    is_expired: bool
    row_count: int
    files: list[ListedFile]


class SnapshotTag(Struct):
    dataset: str
    tag: str
    snapshot: str


class BlockStateList(Struct):
    states: list[BlockState]  # in the order of the query's ids


class ModelList(Struct):
    models: list[ModelDescription]


class ModelResultList(Struct):
    results: list[ModelResult]


class WorkerList(Struct):
    workers: list[WorkerStatus]
    rejected_workers: list[RejectedWorker]
