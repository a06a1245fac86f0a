"""The documents that the dashboard reads. Times are Unix seconds."""

from typing import Literal

from msgspec import Struct

from fewround.protocol.api import ClusterStatus, JobStatus

NIGHT_COUNT = 30  # the latest deliveries that a document has

CoefficientOrder = Literal["change", "model"]  # "change": the largest, in standard errors, first


class WorkerTime(Struct, frozen=True, gc=False):
    worker: str
    seconds: float


class JobTimes(Struct, frozen=True, kw_only=True):
    """The workers for which a running job waits, and those that took longest in its last step."""

    job_id: str
    pending_count: int  # the workers with an unanswered task
    pending: list[WorkerTime]  # those that will answer last, with the time since their task began
    exchange: str | None  # the name of the last finished exchange
    median_seconds: float | None  # of the workers' computations in it
    slowest: list[WorkerTime]


class DatasetHealth(Struct, frozen=True, kw_only=True):
    name: str
    row_count: int
    replica_count: int
    member_count: int
    absent_member_count: int  # the members that are late or missing
    under_replicated_count: int | None  # as in `ClusterStatus`
    missing_count: int | None
    single_zone_count: int | None
    committed_at: float | None  # of the latest snapshot or delivery
    refused_at: float | None  # of the last refused commit, if no commit has followed it
    refusal_message: str = ""  # the deliveries and the cause of that commit


class Night(Struct, frozen=True):
    delivery: str
    committed_at: float | None  # None if an imported result has a snapshot that the store lacks
    is_reverted: bool


class NightResult(Struct, frozen=True, omit_defaults=True, gc=False):
    """The fields of a `ModelResult` that the dashboard shows."""

    status: Literal["running", "published", "held", "refused", "failed"]
    version: int
    recorded_at: float
    job_id: str | None = None
    message: str | None = None
    is_accepted: bool = False
    accepted_by: str | None = None
    is_imported: bool = False


class ModelNights(Struct, frozen=True, kw_only=True):
    name: str
    version: int
    formula: str
    published_delivery: str | None  # of its latest published result, which may precede the nights
    results: list[NightResult | None]  # for each night of its dataset


class DatasetNights(Struct, frozen=True, kw_only=True):
    dataset: str
    nights: list[Night]  # the latest first; that one may have no result yet
    models: list[ModelNights]


class Overview(Struct, frozen=True, kw_only=True):
    generated_at: float
    revision: str  # empty during a run, whose state changes without a write to the store
    cluster: ClusterStatus
    job_times: list[JobTimes]
    finished_jobs: list[JobStatus]  # the latest first
    datasets: list[DatasetHealth]
    # None if they are those of `known_revision`, or until the store is confirmed.
    nights: list[DatasetNights] | None


class FittedNight(Struct, frozen=True):
    delivery: str
    status: str  # "published" or "held"
    is_new_fit: bool  # its references and knots may differ from those of the earlier nights


class CoefficientSeries(Struct, frozen=True, kw_only=True):
    """Each list has an entry for each night, which is null if that fit lacks the value."""

    name: str
    estimates: list[float | None]
    standard_errors: list[float | None]
    relativities: list[float | None]
    change: float | None  # of the latest estimate, since the published one that it has refitted


class CoefficientHistory(Struct, frozen=True, kw_only=True):
    nights: list[FittedNight]  # the earliest first
    match_count: int  # of the latest fit's coefficients, before `limit`
    series: list[CoefficientSeries]
