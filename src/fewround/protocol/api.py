"""Request and response bodies of the HTTP API."""

import re
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from fewround.errors import Reason
from fewround.protocol.deliveries import (
    Delivery,
    DeliveryName,
    RowIdentity,
    UploadedFile,
    check_delivery_name,
)
from fewround.protocol.impact import BaselineUnit
from fewround.protocol.saved_fits import Identifier, SavedFit
from fewround.protocol.schema import DatasetName, RowCount, parse_definition
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.uris import parse_location

IdempotencyKey = Annotated[str, Meta(min_length=1, max_length=200)]
# Random for each call of a client, and equal in its retransmissions. No job id is this long.
RequestId = Annotated[str, Meta(min_length=32, max_length=200)]
FitReference = Identifier | SavedFit  # a job id, or the content of a result file
ColumnName = Annotated[str, Meta(min_length=1, max_length=1000)]
KeyVersion = Annotated[int, Meta(ge=0, le=2**53)]
WorkerCount = Annotated[int, Meta(ge=1, le=10**6)]
# A Delta version or an Iceberg snapshot id, or the name of an Iceberg tag or branch.
_TableVersion = (
    Annotated[int, Meta(ge=0, le=2**63 - 1)] | Annotated[str, Meta(min_length=1, max_length=1000)]
)
_ICEBERG_TABLE = re.compile(r"[\w-]{1,200}:[^\x00-\x1f]{1,1000}")
_ListedHash = Annotated[str, Meta(pattern=r"\A([0-9a-fA-F]{32})?\Z")]
JobState = Literal["queued", "running", "delayed", "complete", "refused", "cancelled", "failed"]
DEFAULT_JOB_KIND = "fit"  # of an HTTP request without `kind`
RejectionCause = Literal["invalid_token", "incompatible_protocol", "invalid_name", "duplicate_name"]
FINAL_STATES = frozenset({"complete", "refused", "cancelled", "failed"})
_JOB_ID = re.compile("[0-9a-f]{16}")
_RESOLVER_FIELDS = (
    *("name", "previous", "table_versions", "tables", "remove_tables"),
    *("files", "incremental"),
)


class CommitRequest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Either `deliveries` state the next snapshot, or the other fields direct a resolver."""

    deliveries: tuple[Delivery, ...] = ()  # a backlog or parts, in any order
    delivery_files: tuple[UploadedFile, ...] = ()  # the HTTP layer turns them into `deliveries`
    name: DeliveryName | None = None  # of the resolver's delivery; it overrides `idempotency_key`
    previous: DeliveryName | None = None  # of the resolver's delivery
    table_versions: dict[str, _TableVersion] = {}  # by table, or "" for the only one
    tables: dict[str, str] = {}  # by table, the worker with its authoritative copy
    remove_tables: tuple[str, ...] = ()
    allow_rollback: bool = False  # a shared table's version need not continue the committed one
    needs_table_versions: bool = False  # if the dataset has several tables; a run sets it
    # Seconds for which the commit scans again while an added block has no holder.
    availability_timeout: Annotated[float, Meta(ge=0, le=3600)] = 10.0
    dry_run: bool = False
    expect_rows: RowCount | None = None
    files: dict[str, _ListedHash | None] | None = None  # each path with its hash, if known
    incremental: bool = False  # `files` and `remove` state the difference from the parent
    remove: tuple[str, ...] = ()  # globs
    reinstate: tuple[str, ...] = ()  # globs
    allow_repeats: tuple[str, ...] = ()  # globs
    column_types: dict[ColumnName, str] = {}  # each as `parse_definition` takes it
    parent: Identifier | None = None  # the snapshot that must be the latest, or "none"
    has_default_parent: bool = False  # a program has set `parent`, so it confirms no change
    night: DeliveryName | None = None  # for the delivery's record; a run sets it
    base: Identifier | tuple[Identifier, ...] | None = None  # ignored since release 0.6.0
    idempotency_key: IdempotencyKey | None = None
    request_id: RequestId | None = None  # a job's commit has the job's id

    def __post_init__(self) -> None:
        for name in (self.name, *(delivery.name for delivery in self.deliveries)):
            check_delivery_name(name)
        if (self.deliveries or self.delivery_files) and (
            names := [name for name in _RESOLVER_FIELDS if getattr(self, name)]
        ):
            raise ValueError(
                f"`{names[0]}` cannot be combined with `deliveries`, which state their own changes"
            )
        if self.incremental and self.files is None:
            raise ValueError("`incremental` requires `files`, with the new and replaced paths")
        if self.files is not None and not (self.files or self.incremental):
            raise ValueError("`files` lists no path; it must have every path of the snapshot")
        for text in self.column_types.values():
            parse_definition(text)

    @property
    def stated_parent(self) -> str | None:
        return None if self.has_default_parent else self.parent


class Submission(Struct, frozen=True, kw_only=True, tag_field="kind", forbid_unknown_fields=True):
    """The fields that every kind of job has."""

    dataset: DatasetName
    snapshot: Identifier | None = None  # or "latest"; None also requires that all is committed
    priority: Annotated[int, Meta(ge=-1000, le=1000)] = 0  # a higher value runs first
    client: Annotated[str, Meta(max_length=200)] = ""  # clients get equal shares of the cluster
    idempotency_key: IdempotencyKey | None = None
    request_id: RequestId | None = None
    delay_timeout: Annotated[float, Meta(ge=0)] = 1800.0


class LimitedSubmission(Submission, frozen=True, kw_only=True):
    """A job whose result has `changes` against an earlier fit, with these limits."""

    max_rate_change: Annotated[float, Meta(ge=0, lt=1)] | None = None
    max_delivery_ratio: Annotated[float, Meta(ge=1, le=1e300)] | None = None


class FitSubmission(LimitedSubmission, frozen=True, kw_only=True, tag="fit"):
    model: ModelSpecification
    options: FitOptions = FitOptions()
    start: FitReference | None = None  # the fit whose estimate is the starting point
    design_from: FitReference | None = None  # the fit whose levels and references are kept
    previous: FitReference | None = None  # the fit to which `changes` and the limits refer

    def __post_init__(self) -> None:
        limits = self.max_rate_change, self.max_delivery_ratio
        if self.previous is None and limits != (None, None):
            raise ValueError("`max_rate_change` and `max_delivery_ratio` need a `previous` fit")


class RefitSubmission(LimitedSubmission, frozen=True, kw_only=True, tag="refit"):
    fit: FitReference
    commit: CommitRequest | None = None  # the job first makes this commit, and refits its snapshot

    def __post_init__(self) -> None:
        if isinstance(self.fit, SavedFit) and self.fit.model.link is None:
            raise ValueError("`fit.model` has no `link`; pass the `model` of the result document")
        if self.commit and self.snapshot:
            raise ValueError("`commit` makes the refit's snapshot, so omit `snapshot`")
        if self.commit and (self.commit.dry_run or self.commit.idempotency_key):
            raise ValueError(
                "A refit's `commit` has no `dry_run`, and its `idempotency_key` is that of the job"
            )


class EvaluationSubmission(Submission, frozen=True, kw_only=True, tag="evaluate"):
    job_id: Identifier | None = None
    fit: SavedFit | None = None  # instead of `job_id`
    where: str | None = None  # replaces the fit's filter and holdout
    holdout: str | None = None  # selects within the filter; it replaces the fit's holdout
    severity: FitReference | None = None  # multiplies the fit to a pure premium
    by: tuple[str, ...] = ()  # columns or expressions besides the model's, or two as in "A:B"
    amount: str | None = None  # the total cost of a row's claims
    claim_count: str | None = None  # their number
    allow_different_data: bool = False  # of `severity` and the fit; leaks are then not checked
    # Of an impact analysis. A string that is no job id is a column or an expression.
    baseline: Annotated[str, Meta(min_length=1)] | SavedFit | None = None
    baseline_severity: FitReference | None = None  # multiplies `baseline` to a pure premium
    baseline_unit: BaselineUnit | None = None  # by default, that of the prediction
    rebase: bool = False  # scales the baseline to the expected total
    cap: Annotated[float, Meta(gt=0, lt=1)] | None = None  # of each row's relative change

    @property
    def has_baseline_column(self) -> bool:
        return isinstance(self.baseline, str) and not _JOB_ID.fullmatch(self.baseline)

    def __post_init__(self) -> None:
        for name in ("baseline_severity", "baseline_unit", "rebase", "cap"):
            if getattr(self, name) and self.baseline is None:
                raise ValueError(f"`{name}` needs a `baseline`")
        if self.baseline_severity and (self.severity is None or self.has_baseline_column):
            raise ValueError("`baseline_severity` needs a `severity`, and a fit as the `baseline`")
        is_declared = (self.amount, self.claim_count) != (None, None) or self.allow_different_data
        if is_declared and self.severity is None:
            raise ValueError(
                "`amount`, `claim_count` and `allow_different_data` need a `severity` fit"
            )
        if (self.job_id is None) == (self.fit is None):
            raise ValueError("An evaluation needs either `job_id` or `fit`")


class RecomputationSubmission(Submission, frozen=True, kw_only=True, tag="recompute"):
    fit: dict[str, Any]  # a result document without "manifest" and "covariance"


class DescriptionSubmission(Submission, frozen=True, kw_only=True, tag="describe"):
    by: tuple[str, ...] = ()  # each is a column or an expression, or two as in "A:B"
    response: str | Annotated[tuple[str, ...], Meta(min_length=1, max_length=20)] | None = None
    exposure: str | None = None
    weights: str | None = None
    where: str | None = None
    model: ModelSpecification | None = None  # supplies the default of the four fields above

    def list_responses(self) -> list[str]:
        texts = [self.response] if isinstance(self.response, str) else self.response or ()
        return list(dict.fromkeys(texts))


class TermsSubmission(Submission, frozen=True, kw_only=True, tag="terms"):
    fit: FitReference
    add: tuple[str, ...] = ()  # without any, each term of the fit is dropped
    interactions: bool = False  # tests adding the interaction of each two terms instead

    def __post_init__(self) -> None:
        if self.add and self.interactions:
            raise ValueError("`interactions` chooses the added terms, so omit `add`")


class ScoringSubmission(Submission, frozen=True, kw_only=True, tag="predict"):
    fit: FitReference
    output_dataset: DatasetName  # a directory in each worker's `output_directory`
    where: str | None = None  # None selects every row; the fit's own filter does not apply
    keep: Annotated[tuple[ColumnName, ...], Meta(max_length=1000)] = ()  # without any, all columns
    column: ColumnName = "prediction"
    overwrite: bool = False


AnySubmission = (
    FitSubmission
    | RefitSubmission
    | EvaluationSubmission
    | RecomputationSubmission
    | DescriptionSubmission
    | TermsSubmission
    | ScoringSubmission
)


class Progress(Struct, frozen=True):
    phase: str  # the name of the current exchange
    round_count: int  # rounds started
    covered_row_count: int
    row_count: int


class JobStatus(Struct, frozen=True, kw_only=True):
    """A job without its result. The store keeps it, without `progress`."""

    job_id: str
    kind: str
    dataset: str
    snapshot: str  # empty until the job's own commit has made it
    status: JobState
    submitted_at: float  # Unix seconds
    submitter: str | None = None  # the name of the submission's token, if it has one
    submitter_role: str = "administer"
    is_submitter_limited: bool = False  # its token has a list of datasets
    finished_at: float | None = None
    formula: str | None = None
    model: str | None = None  # the registered model for which a run has submitted it
    priority: int = 0
    idempotency_key: str | None = None
    submission_digest: str = ""  # detects a key that is reused for another request
    fits_digest: str = ""  # the same for the content of the earlier fits that the job reads
    request_id: str | None = None
    # Of a complete job: a log, and its entry for each exchange that lists contributions.
    assignment_log: str = ""
    assignment_indices: tuple[int, ...] = ()
    progress: Progress | None = None
    reason: Reason | None = None  # of a delayed or refused job; the result has it in full
    error: str | None = None  # of a failed job


class DatasetCreation(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: DatasetName
    worker_count: WorkerCount | None = None  # required, except with a shared location
    location: str | None = None  # the URI of files, a Delta table or an Iceberg metadata file
    iceberg_table: str | None = None  # CATALOG:TABLE, instead of `location`
    replica_count: WorkerCount = 1
    worker_local_paths: bool = False
    # The columns that identify a row. None keeps the present key; without one, all columns do.
    key_columns: Annotated[tuple[ColumnName, ...], Meta(max_length=100)] | None = None
    key_version: KeyVersion | None = None  # if set, the key changes only from this version
    row_identity: RowIdentity | None = None  # instead of `key_columns`; None keeps the present one
    require_deliveries: bool | None = None  # it disables the scan resolver; None keeps the setting

    def __post_init__(self) -> None:
        if self.key_columns and self.row_identity:
            raise ValueError("`key_columns` are the row identity, so omit `row_identity`")
        if (self.location, self.iceberg_table) != (None, None):
            self._check_shared_settings()
        elif self.worker_count is None:
            raise ValueError("A dataset needs `worker_count`, `location` or `iceberg_table`")
        elif self.replica_count > self.worker_count:
            raise ValueError(
                f"The replica count ({self.replica_count}) exceeds the worker count "
                f"({self.worker_count}). Lower --replicas, or raise --workers."
            )

    def _check_shared_settings(self) -> None:
        if self.worker_count is not None or self.worker_local_paths:
            raise ValueError(
                "Every worker that may read a shared location takes a share of it, so omit "
                "--workers and --worker-local-paths."
            )
        if self.location is not None and self.iceberg_table is not None:
            raise ValueError("Pass either --location or --iceberg.")
        if self.location is not None:
            parse_location(self.location)
        elif not _ICEBERG_TABLE.fullmatch(self.iceberg_table or "") or "://" in str(
            self.iceberg_table
        ):
            raise ValueError(
                "--iceberg needs CATALOG:TABLE, such as warehouse:motor.claims, where CATALOG is "
                "a name in the workers' pyiceberg configuration."
            )


class WorkerStatus(Struct, frozen=True):
    name: str
    state: Literal["ready", "late", "missing"]
    task_count: int
    zone: str | None = None  # the last that it has reported
    is_draining: bool = False
    is_slow: bool = False  # its replicas compute its tasks too
    address: str | None = None  # of its connection
    silent_seconds: float | None = None  # since its last message to this leader
    relative_speed: float | None = None  # its rows per second, divided by the median worker's


class RejectedWorker(Struct, frozen=True, kw_only=True):
    """A process that keeps trying to connect as a worker."""

    name: str
    address: str
    cause: RejectionCause
    message: str
    first_rejected_at: float  # Unix seconds
    last_rejected_at: float


class ClusterStatus(Struct, frozen=True, kw_only=True):
    leader: str
    epoch: int
    version: str
    is_store_confirmed: bool  # if not, the store may be old, and with it the other fields
    workers: list[WorkerStatus]
    jobs: list[JobStatus]  # those that are not final
    datasets: list[str]
    # By dataset with a snapshot, its blocks with too few copies or none. None: not yet counted.
    under_replicated_counts: dict[str, int | None] = {}
    # The same for those without a copy, unless the dataset is in shared storage.
    missing_counts: dict[str, int | None] = {}
    # The same for its blocks in fewer than two zones, if any of its members has a zone.
    single_zone_counts: dict[str, int | None] = {}
    key_versions: dict[str, int] = {}  # by dataset, the number of changes of its key
    rejected_workers: list[RejectedWorker] = []
