"""The fields of saved results that verification and presentation read, with their types."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from fewround.protocol.specification import ModelSpecification

Count = Annotated[int, Meta(ge=0, le=2**53)]
UnixSeconds = Annotated[float, Meta(ge=0, le=1e11)]
Label = str | int | float | bool | None


class Block(Struct):
    id: str
    path: str
    row_count: Count
    workers: list[str]


class Contribution(Struct):
    worker: str
    token: str
    blocks: list[Count]
    ranges: list[tuple[Count, Count, Count]]


class Exchange(Struct, kw_only=True):
    name: str
    seconds: float
    bytes: Count
    row_count: Count = 0
    discarded: dict[str, Count] = {}


class Round(Exchange, kw_only=True):
    token: str
    estimate: list[float]
    row_count: Count
    contributions: list[Contribution]


class Diagnostics(Struct):
    drift_bound: float
    tolerance: Annotated[float, Meta(gt=0)]
    round_count: Count
    condition_number: float
    network_bytes: Count
    is_exact_fit: bool


class Origin(Struct):
    dataset: str
    snapshot: str


class Manifest(Origin):
    snapshot_row_count: Count
    excluded_row_count: Count
    submitted_at: UnixSeconds
    finished_at: UnixSeconds
    version: str
    silent_workers: list[str]
    blocks: list[Block]
    exchanges: list[Exchange]
    rounds: Annotated[list[Round], Meta(min_length=1)]
    diagnostics: Diagnostics


class Coefficient(Struct):
    name: str
    estimate: float
    standard_error: float
    statistic: float | None
    lower: float
    upper: float
    p_value: float | None
    relativity: float | None


class TermTest(Struct):
    term: str
    statistic: float | None
    degrees_of_freedom: Count
    p_value: float | None


class MergedLevel(Struct):
    factor: str
    level: Label
    fallback: Label
    reason: str
    row_count: Count
    exposure: float


class Model(ModelSpecification, frozen=True, kw_only=True):
    link: Literal["log", "logit", "identity"]


class DesignSummary(Struct):
    """`model.saved` checks the other fields."""

    specification: Model
    parameter_names: list[str]
    roles: dict[str, Any]


class FitResult(Struct):
    job_id: str
    model: Model
    row_count: Count
    residual_degrees_of_freedom: int
    deviance: float
    null_deviance: float
    dispersion: float
    pearson_chi2: float
    log_likelihood: float | None
    aic: float | None
    bic: float | None
    design: DesignSummary
    coefficients: list[Coefficient]
    covariance: list[list[float]]
    term_tests: list[TermTest]
    merged_levels: list[MergedLevel]
    manifest: Manifest

    def __post_init__(self) -> None:
        names = self.design.parameter_names
        sizes = {len(self.covariance), *map(len, self.covariance)}
        sizes |= {len(entry.estimate) for entry in self.manifest.rounds}
        if [entry.name for entry in self.coefficients] != names or sizes != {len(names)}:
            raise ValueError("the coefficients, covariance and rounds do not all match the design")


class Totals(Struct):
    row_count: Count
    exposure: float
    actual: float
    expected: float
    ratio: float | None


class Group(Totals):
    label: Label
    lower: float | None = None


class GroupTable(Struct):
    name: str
    kind: str
    is_in_model: bool
    groups: Annotated[list[Group], Meta(min_length=1)]


class EvaluationResult(Totals):
    job_id: str
    fit_job_id: str
    where: str | None
    deviance: float
    gini: float | None
    lift: list[Group]
    tables: list[GroupTable]
    manifest: Origin


RESULT_TYPES = {"fit": FitResult, "evaluate": EvaluationResult}
