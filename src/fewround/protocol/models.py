"""Registered models, their results and their runs, as the HTTP API and the store have them."""

from typing import Annotated, Any, Literal, NamedTuple

from msgspec import UNSET, Meta, Struct, UnsetType

from fewround.configuration import Role
from fewround.protocol.api import CommitRequest, FitReference
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.deliveries import DeliveryName
from fewround.protocol.results import HeldDelivery
from fewround.protocol.saved_fits import Identifier, SavedFit
from fewround.protocol.schema import DatasetName
from fewround.protocol.specification import FitOptions, ModelSpecification

DEFAULT_MAX_RATE_CHANGE = 0.05
DEFAULT_RUN_PRIORITY = 100
MAXIMUM_MODEL_COUNT = 200  # of one dataset; a run has an unfinished job for each
MAXIMUM_ATOMIC_MODEL_COUNT = 90  # their results are one transaction of the store

ModelName = DatasetName  # it is a directory's name too
RunId = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_-]{32,200}\Z")]
_RateChange = Annotated[float, Meta(ge=0, lt=1)]
_DeliveryRatio = Annotated[float, Meta(ge=1, le=1e300)]
_KeepCount = Annotated[int, Meta(ge=1, le=10_000)]
# The sequence of a snapshot, and that of a delivery among those that have this snapshot.
Position = tuple[int, int]


class ModelCreation(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: ModelName
    dataset: DatasetName
    model: ModelSpecification
    options: FitOptions = FitOptions()
    design_from: FitReference | None = None
    max_rate_change: _RateChange | None = DEFAULT_MAX_RATE_CHANGE
    max_delivery_ratio: _DeliveryRatio | None = None  # as for a job
    # Of its results; None keeps all. If it is unset, a model that exists keeps its own.
    keep_count: _KeepCount | UnsetType | None = UNSET
    replace: bool = False  # these settings update a model of this name and dataset


class ModelUpdate(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Each field that is set replaces the model's."""

    model: ModelSpecification | UnsetType = UNSET
    # These two change only the keys that they have. A null restores a key's default.
    model_options: dict[str, Any] | UnsetType = UNSET
    options: dict[str, Any] | UnsetType = UNSET
    design_from: FitReference | UnsetType | None = UNSET
    max_rate_change: _RateChange | UnsetType | None = UNSET
    max_delivery_ratio: _DeliveryRatio | UnsetType | None = UNSET
    keep_count: _KeepCount | UnsetType | None = UNSET


class ModelRecord(Struct, frozen=True, kw_only=True):
    name: str
    dataset: str
    id: str  # random, so that a model shares no job with a deleted one of its name
    version: int = 1  # it increases with each change of `model`, `options` or `design_from`
    model: ModelSpecification
    options: FitOptions
    design_from: SavedFit | None
    max_rate_change: float | None
    max_delivery_ratio: float | None
    keep_count: int | None
    created_at: float = 0.0  # Unix seconds; 0 if it is unknown

    @property
    def has_limits(self) -> bool:
        limits = self.max_rate_change, self.max_delivery_ratio
        return limits != (None, None) or bool(self.model.mean_bounds)


class RunTarget(Struct, frozen=True, kw_only=True):
    """The delivery to which a run fits its models."""

    delivery: str  # its name, or the id of a snapshot that has none
    snapshot: str
    position: Position
    night: str | None = None  # see `RunRequest`


class Hold(Struct, frozen=True):
    """The deliveries whose changes made a result break a limit."""

    job_id: str  # of that result
    deliveries: dict[str, str]  # the snapshot of each
    includes_removals: bool = False  # no limit has found the cause in their added files
    previous_snapshot: str = ""  # of the published result; its blocks are never held
    rate_spread: float = 0.0  # the part of the result's rate change that differs between rows
    # By delivery that broke no limit by itself after an update: the model's earlier digest.
    earlier_digests: dict[str, str] = {}
    removal_causes: tuple[str, ...] = ()  # deliveries with `includes_removals`, even if it is False


class Change(NamedTuple):
    """What one delivery has changed, as far as that differs from a published snapshot."""

    delivery: str
    snapshot: str  # that the delivery made
    previous_snapshot: str  # the published one
    includes_removals: bool
    # Only in a hold of release 0.6.0: the sequence up to which that release has published.
    legacy_sequence: int | None = None
    accepted_sequences: tuple[int, ...] = ()  # of later snapshots, each accepted with its blocks


class HoldRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One model's hold on one delivery. Its fields are those of the `Hold` that opened it."""

    model: str  # it may have been deleted
    job_id: str
    change: Change
    result_snapshot: str
    rate_spread: float = 0.0
    earlier_digest: str = ""
    is_ended: bool = False

    def describe(self) -> HeldDelivery:
        return HeldDelivery(delivery=self.change.delivery, model=self.model, job_id=self.job_id)


class DatasetHolds(Struct, frozen=True):
    """One record, so that the holds of an atomic run fit in the transaction of its results."""

    holds: tuple[HoldRecord, ...]


class ModelResult(RunTarget, frozen=True, kw_only=True):
    """What a model has for one delivery. Only a published result is final."""

    model: str
    version: int  # of the model; 0 for an imported result of another specification
    status: Literal["running", "published", "held", "refused", "failed"]
    job_id: str | None = None
    message: str | None = None  # the cause of any status but "published"
    is_transient: bool = False  # the cause may pass without a person
    hold: Hold | None = None  # that this delivery has opened
    held_deliveries: tuple[HeldDelivery, ...] = ()  # earlier holds that apply to this result
    accepted_deliveries: tuple[str, ...] = ()  # the model's holds that its publication ends
    is_accepted: bool = False
    accepted_by: str | None = None  # the name of the acceptance's token, if it has one
    is_imported: bool = False  # the store has its document, but not its job
    is_expired: bool = False  # it is published, but the store no longer has its document
    row_digest: str | None = None  # of the snapshot of an imported document of the same dataset
    model_digest: str = ""  # of what the model fitted; empty if it is unknown
    byte_count: int = 0  # of its document
    recorded_at: float = 0.0  # Unix seconds


class ModelDescription(Struct, frozen=True, kw_only=True):
    name: str
    dataset: str
    version: int
    model: ModelSpecification  # without `attachments`
    attachments: dict[str, str] = {}  # a description of each graph, table and model
    options: FitOptions
    design_from: str | None  # a job id
    max_rate_change: float | None
    max_delivery_ratio: float | None
    keep_count: int | None
    published: ModelResult | None  # of the latest delivery that has a published result
    latest: ModelResult | None  # of the latest delivery, in any status


class ResultImport(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One night of an output directory."""

    delivery: DeliveryName
    night: DeliveryName | None = None
    content: str | None = None  # the text of its result file
    is_published: bool = False
    # More than its file's name shows the publication. One that needed an acceptance requires that.
    is_confirmed: bool = False
    # Without `content`, the snapshot or the idempotency key of its commit.
    commit: Identifier | None = None
    allow_other_model: bool = False  # the result may have another dataset or response

    def __post_init__(self) -> None:
        if self.content is None and (self.is_published or self.commit is None):
            raise ValueError("An import needs `content`, or the `commit` of an unpublished night")


class RunRequest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    dataset: DatasetName
    commit: CommitRequest | None = None
    snapshot: Identifier | None = None  # instead of `commit`
    models: tuple[ModelName, ...] = ()  # empty stands for all models of the dataset
    atomic: bool = False
    new_fit: bool = False
    accept_job: Identifier | None = None  # publish this held result of the delivery
    # A name that orders resolved deliveries. A correction is another delivery of the same night.
    night: DeliveryName | None = None
    previous_night: DeliveryName | None = None
    priority: Annotated[int, Meta(ge=-1000, le=1000)] = DEFAULT_RUN_PRIORITY
    delay_timeout: Annotated[float, Meta(ge=0)] = 1800.0
    request_id: RunId | None = None  # it becomes the run's id

    def __post_init__(self) -> None:
        if (self.commit is None) == (self.snapshot is None):
            raise ValueError("A run needs either `commit` or `snapshot`")
        if self.commit and self.commit.dry_run:
            raise ValueError("A run publishes, so its `commit` has no `dry_run`")
        if (self.night or self.previous_night) and (not self.commit or self.commit.deliveries):
            raise ValueError("`night` and `previous_night` need a `commit` without `deliveries`")


class RunStatus(Struct, frozen=True, kw_only=True):
    run_id: str
    dataset: str
    status: Literal["running", "finished", "refused"]  # "refused": nothing was committed or fitted
    delivery: str | None = None
    snapshot: str | None = None
    commit: CommitOutcome | None = None  # only in the response to the submission
    results: tuple[ModelResult, ...] = ()
    is_transient: bool = False  # every cause of an unpublished result may pass without a person


class RunRecord(Struct, frozen=True, kw_only=True):
    run_id: str
    sequence: int  # among the dataset's runs
    request: RunRequest  # with `snapshot` instead of `commit`, and with all of its `models`
    target: RunTarget
    submitter: str | None
    submitter_role: Role = "administer"
    results: tuple[ModelResult, ...] | None = None  # None until it has finished
    judged_models: tuple[str, ...] = ()  # until then, those whose history has this run's verdict
