"""The result document of each kind of job, for its writers and its readers (docs/results.md).

To add a field, give it a default: it is then omitted while it has that value, and documents of
earlier releases stay readable. A field without a default is always written, and always required.
"""

import math
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct, field

from fewround.errors import Reason
from fewround.properties import cached_property
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.design_notes import describe_design
from fewround.protocol.impact import Impact
from fewround.protocol.specification import ModelSpecification

FORMAT_VERSION = 6  # earlier versions lack only fields that have a default
FRAME_BLOCK_ID = "frame"
EXACT_CLUSTER_COUNT = 1000  # a larger `cluster_count` may be an estimate
NORMAL_QUANTILE = 1.959963984540054  # of the results' two-sided 95% intervals

Count = Annotated[int, Meta(ge=0, le=2**53)]
UnixSeconds = Annotated[float, Meta(ge=0, le=1e11)]
Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{16}\Z")]  # see `PackedBlocks.row_digest`
ManifestForm = Literal["full", "compact"]
Label = str | int | float | bool | None
# Why a refit could not use stored sums. Without a cause, it read the blocks that had none.
FullReadCause = Literal["unsupported_model", "first_refit", "levels", "drift", "no_convergence"]


class Record(Struct, omit_defaults=True, gc=False):
    """A JSON object within a result."""


class ManifestBlock(Record):
    id: str
    path: str
    row_count: Count
    workers: tuple[str, ...]  # those that covered the block in the last round


class Coverage(Record):
    """The rows of one contribution: by index in `Manifest.blocks`, or as totals if compact."""

    worker: str
    token: str
    blocks: list[Count]
    ranges: list[tuple[Count, Count, Count]]  # block index, start, stop
    seconds: float | None = None  # of the worker's computation
    row_count: Count | None = None
    digest: Digest | None = None  # those of an exchange add up to `Manifest.snapshot_digest`


class ExchangeEntry(Record, kw_only=True):
    """Each field of `ExchangeDetails` needs a field here."""

    name: str
    seconds: float
    bytes: Count
    row_count: Count | None = None
    discarded: dict[str, Count] = {}
    token: str | None = None
    contributions: list[Coverage] | None = None
    # Of a refit: the blocks, by index, of which rows were read. The others had stored results.
    # A compact manifest omits them if all rows were read.
    read_blocks: list[Count] | None = None
    read_row_count: Count | None = None
    worker_seconds: float | None = None  # the sum over its contributions
    longest_worker_seconds: float | None = None


class RoundEntry(ExchangeEntry, kw_only=True):
    row_count: Count
    token: str
    contributions: list[Coverage]
    estimate: list[float]


class Diagnostics(Record, kw_only=True):
    network_bytes: Count


class FitDiagnostics(Diagnostics, kw_only=True):
    tolerance: Annotated[float, Meta(gt=0)]
    drift_bound: float
    standard_error_bound: float | None  # None with two wide factors
    deviance_error_bound: float
    condition_number: float
    round_count: Count
    round_drift_bounds: list[float | None]
    is_exact_fit: bool


class ClaimSample(Record):
    """The fitted rows that have a positive response."""

    row_count: Count
    hashes: list[Annotated[int, Meta(ge=0, lt=2**32)]]  # the smallest, ascending, with repetitions


class Manifest(Record, kw_only=True):
    """How a result was computed. The coordinator sets the fields that have no default."""

    dataset: str
    snapshot: str
    snapshot_row_count: Count
    submitted_at: UnixSeconds
    started_at: UnixSeconds
    finished_at: UnixSeconds
    version: str
    epoch: Count
    silent_workers: list[str]
    exchanges: list[ExchangeEntry]
    rounds: list[RoundEntry]
    diagnostics: Diagnostics
    # A compact manifest has the next two fields, and lists only the blocks of `read_blocks`.
    snapshot_digest: Digest | None = None
    snapshot_block_count: Count | None = None
    blocks: list[ManifestBlock] = []
    submitter: str | None = None  # the name of the submission's token, if it has one
    computed_by: str | None = None  # the id of an equal job, whose exchanges these are
    excluded_row_count: Count | None = None
    column_digests: dict[str, str] = {}  # of a data frame: the content of each column that was read
    numeric_digests: dict[str, str] = {}  # of a log-link fit's data frame: each numeric column
    # Only earlier releases wrote these two fields, and their checksums cover them.
    claim_sample: ClaimSample | None = None
    claim_digests: dict[str, Annotated[tuple[str, ...], Meta(min_length=2)]] | None = None

    @property
    def is_compact(self) -> bool:
        return self.snapshot_digest is not None

    @property
    def is_frame(self) -> bool:
        return bool(self.blocks) and self.blocks[0].id == FRAME_BLOCK_ID

    @property
    def block_count(self) -> int:
        """Of the snapshot."""
        return (self.snapshot_block_count or 0) if self.is_compact else len(self.blocks)

    def may_share_rows(self, other: "Manifest") -> bool:
        """Return False if a column differs between two frames, which their block id cannot show."""
        return all(other.column_digests.get(x, y) == y for x, y in self.column_digests.items())


class SavedBasis(Record, kw_only=True):
    """Where workers have stored the sums of a refit. See `model.design.strata`."""

    common_levels: dict[str, list[Label]]  # by stratified factor
    estimate: list[float]  # the working parameters of the core design
    null_intercept: float


class ExpectedJump(Record, kw_only=True):
    """A change of the estimate in one refit that no basis could cover, and that may recur."""

    step: dict[str, float]  # working parameters, by name
    refit_count: Count  # since it last occurred
    basis: SavedBasis  # near the estimate after its next occurrence


class RefitEntry(Record, kw_only=True):
    """The fit that a refit started from."""

    job_id: str
    dataset: str
    snapshot: str
    # By factor that lacks some levels of the first fit, all of them. A later refit restores them.
    approved_levels: dict[str, list[Label]] = {}
    basis: SavedBasis | None = None
    full_read_cause: FullReadCause | None = None  # see `client.refit_text`


class PilotEntry(Record, kw_only=True):
    """A fit has the settings and the counters of its `method`. No program reads them."""

    method: str
    order: int | None
    estimate: list[float] = []
    start: str | None = None
    has_local_fits: bool | None = None
    ridge: float | None = None
    decrement_limit: float | None = None
    pass_limit: int | None = None
    sampling_interval: int | None = None
    minimum_sample_row_count: int | None = None
    compares_anchor: bool | None = None
    negligible_anchor_bias: float | None = None
    refinement_limit: int | None = None
    pairs: str | None = None
    sample_row_count: int | None = None
    evaluated_row_count: int | None = None
    local_fit_count: int | None = None
    unconverged_fit_count: int | None = None
    refinement_count: int | None = None
    score_share: float | None = None
    is_first_hessian_sampled: bool | None = None


class FitManifest(Manifest, kw_only=True):
    rounds: Annotated[list[RoundEntry], Meta(min_length=1)]
    diagnostics: FitDiagnostics
    excluded_row_count: Count
    pilot: PilotEntry
    refit: RefitEntry | None = None
    next_basis: SavedBasis | None = None  # where idle workers compute the next refit's sums
    expected_jump: ExpectedJump | None = None
    # Only release 0.5.0 wrote these two fields, and its checksums cover them.
    claim_total: float | None = None
    claim_hash_sums: dict[str, tuple[float, ...]] | None = None


class HeldDelivery(Record, kw_only=True):
    """A delivery that has broken a limit of a registered model, and that nobody has accepted."""

    delivery: str
    model: str
    job_id: str  # of the model's held result


class Result(Record, kw_only=True, tag_field="kind"):
    """The fields of every complete job. A default that has a factory is written too."""

    format_version: int = field(default_factory=lambda: FORMAT_VERSION)
    job_id: str = ""  # set by the coordinator
    status: Literal["complete"] = field(default_factory=lambda: "complete")
    checksum: str | None = None  # see `results.checksums`; formats 1 to 3 have none
    commit: CommitOutcome | None = None  # of a refit that made its own snapshot
    held_deliveries: list[HeldDelivery] | None = None  # those with rows in the snapshot
    manifest: Manifest


class Coefficient(Record, kw_only=True):
    name: str
    estimate: float
    standard_error: float | None  # with `lower` and `upper`, None if it would not be valid
    statistic: float | None
    p_value: float | None
    lower: float | None
    upper: float | None
    relativity: float | None


class TermTest(Record, kw_only=True):
    term: str
    statistic: float | None
    degrees_of_freedom: Count
    p_value: float | None


class MergedLevel(Record, kw_only=True):
    """A label that counts as its factor's fallback level."""

    factor: str
    level: Label  # None stands for all unlisted labels of a factor that has over 2,000
    fallback: Label
    reason: str  # "new", "claim_free" or "absent"
    row_count: Count
    exposure: float

    @property
    def level_text(self) -> str:
        return "(unlisted)" if self.level is None else str(self.level)


class LookupDefault(Record):
    """The rows of a table's `lookup()` that has a default, apart from those with a null key."""

    table: str
    key: str  # the columns from which the key is computed
    default_row_count: Count
    matched_row_count: Count

    def describe_counts(self) -> str:
        total = self.default_row_count + self.matched_row_count
        return (
            f"The table {self.table} lacks the {self.key} of {self.default_row_count:,} of"
            f" {total:,} rows, which take the default."
        )


class Shift(Record, kw_only=True):
    name: str
    previous: float  # against the references of the refit
    estimate: float
    shift: float  # in standard errors of the refit


class LevelChange(Record):
    factor: str
    level: Label
    change: Literal["added", "removed", "reference"]


class ColumnScale(Record):
    """The magnitudes of a column. `typical` is their geometric mean.

    The extremes are those of a sample of a fit's values, or of the geometric means of new files.
    """

    smallest: Annotated[float, Meta(gt=0)]
    typical: Annotated[float, Meta(gt=0)]
    largest: Annotated[float, Meta(gt=0)]


class NewBlocks(Record, kw_only=True):
    """Actual against expected, under the previous fit, in the blocks that its snapshot lacks."""

    block_count: Count
    row_count: Count
    actual: float
    expected: float
    ratio: float | None
    fitted_row_count: Count | None = None  # those behind `actual`; None before release 0.6.0
    # The ratios that sampling noise could turn into `ratio`, and the one that the limit expects.
    lower: float | None = None
    upper: float | None = None
    usual_ratio: float | None = None
    # Only with a delivery limit; see `programs.refit.delivery_parts`.
    part_ratio: float | None = None
    usual_part_ratio: float | None = None
    small_part_ratio: float | None = None
    usual_small_part_ratio: float | None = None
    rescaled_columns: list[str] = []
    file_magnitudes: dict[str, float] = {}
    column_scales: dict[str, ColumnScale] = {}
    # In a run after several deliveries, the blocks of each alone, by its name.
    deliveries: "dict[str, NewBlocks] | None" = None

    @property
    def largest_part_ratio(self) -> float:
        return max(self.part_ratio or 1.0, self.small_part_ratio or 1.0)


class RemovedBlocks(Record, kw_only=True):
    """The blocks of the previous fit's snapshot that have left without a new one at their path."""

    block_count: Count
    row_count: Count
    paths: list[str]  # the first ones


class SparsePeriod(Record):
    """A period with few claims. The next delivery's limit allows for the error of its rate."""

    factor: str
    level: Label
    variance: Annotated[float, Meta(ge=0)]  # of its linear predictor


class DeliveryStatistics(Record, kw_only=True):
    """The `NewBlocks` of one night."""

    row_count: Count
    ratio: Annotated[float, Meta(gt=0)]
    part_ratio: Annotated[float, Meta(ge=1)] = 1.0
    small_part_ratio: Annotated[float, Meta(ge=1)] = 1.0
    file_magnitudes: dict[str, float] = {}
    column_scales: dict[str, ColumnScale] = {}


class FileTotals(Record, kw_only=True):
    """Of a new or restated file, under the previous fit."""

    path: str
    actual: float
    expected: float


class FileMean(Record):
    """A column's mean in a new file, which is beyond the model's `mean_bounds`."""

    path: str
    column: str
    mean: float


class TermEffectChange(Record, kw_only=True):
    term: str
    change: float  # the standard deviation over the rows of the change in the term's effect


LimitName = Literal[
    "mean_rate_change", "rms_rate_change", "delivery_ratio", "column_means", "delivery_rate_change"
]
LimitStatus = Literal["passed", "broken", "not_set"]


class Limit(Record, kw_only=True):
    """See `protocol.limits`. Only a broken limit has `files`, `terms` or `means`."""

    name: LimitName
    value: float | None  # None if it is undefined, which breaks any bound
    bound: float | None  # of the magnitude of `value`
    status: LimitStatus
    files: list[FileTotals] = []
    terms: list[TermEffectChange] = []
    means: list[FileMean] = []


class RefitChanges(Record, kw_only=True):
    shifts: list[Shift]  # the largest
    levels: list[LevelChange]
    new_blocks: NewBlocks | None  # None if the store lacks the previous snapshot
    rate_change: float | None  # of the expected total of the refit's rows; None unless positive
    max_rate_change: float | None
    exceeds_max_rate_change: bool  # whether any limit is broken
    limits: list[Limit] = []  # read them with `protocol.limits.list_limits`
    # Those of the chain of previous fits. This one is the last.
    recent_deliveries: list[DeliveryStatistics] = []
    previous_job_id: str | None = None  # of a fit with `previous`; a refit has `manifest.refit`
    removed_blocks: RemovedBlocks | None = None
    changed_options: list[str] | None = None  # of the model, such as "table zones"
    # By delivery, its own root mean square change; see `programs.refit.delivery_rates`.
    delivery_rate_changes: dict[str, float | None] | None = None


class ShapeEstimate(Record, kw_only=True):
    """Of a `model.shape` or `model.power` by maximum likelihood. Both hold the means fixed."""

    standard_error: float
    estimated_drift: float  # the next Newton step, in standard errors; an estimate, not a bound


class CredibilityEntry(Record, kw_only=True):
    term: str
    strength: Annotated[float, Meta(gt=0)]
    is_estimated: bool
    standard_deviation: float  # of the term's true effects
    coefficient_count: Count
    effective_degrees_of_freedom: float


class SmoothEntry(Record, kw_only=True):
    term: str
    strengths: list[Annotated[float, Meta(gt=0)]]  # of each of its numbers
    is_estimated: bool
    coefficient_count: Count
    effective_degrees_of_freedom: float


class FusedEntry(Record, kw_only=True):
    term: str
    is_ordered: bool  # only adjacent levels can form a group
    groups: list[list[Label]]  # the levels that have one coefficient


ConstraintKind = Literal["increasing", "decreasing", "bounded", "groups"]


class ConstraintEntry(Record, kw_only=True):
    term: str
    kind: ConstraintKind
    coefficient_count: Count
    free_count: Count  # the dimensions that its active constraints leave
    lower: float | None = None  # of each coefficient of a bounded term
    upper: float | None = None


class PenaltySummary(Record, kw_only=True):
    effective_degrees_of_freedom: float
    weight_total: Annotated[float, Meta(gt=0)]  # the penalty of `alpha` is per unit of it
    credibility: list[CredibilityEntry]
    smooths: list[SmoothEntry] | None = None
    fused: list[FusedEntry] | None = None
    # True if standard errors are estimates: they treat estimated strengths as known.
    has_approximate_errors: bool | None = None
    constraints: list[ConstraintEntry] | None = None

    @property
    def has_active_constraints(self) -> bool:
        return any(item.free_count < item.coefficient_count for item in self.constraints or ())

    def get_strengths(self) -> dict[str, list[float]]:
        """Return the strengths of each term with credibility, and of each smooth term."""
        strengths = {entry.term: [entry.strength] for entry in self.credibility}
        return strengths | {entry.term: entry.strengths for entry in self.smooths or ()}


class WideFactor(Record, kw_only=True):
    terms: Annotated[list[str], Meta(min_length=1)]  # its own, and those of its parents and graph
    level_count: Count  # of the levels that have rows


class UnseenLabels(Record):
    """The rows whose label has no effect of its own in a frozen term."""

    term: str
    row_count: Count
    treatment: str  # as `predict` words it

    def describe_count(self) -> str:
        return f"{self.term}: {self.row_count:,} row{'s' * (self.row_count != 1)} {self.treatment}."


class FrozenEffects(Record, kw_only=True):
    job_id: str  # of the full fit that estimated them
    refit_count: Count  # since then, with this one
    unseen_labels: list[UnseenLabels] | None = None


class WideSummary(Record, kw_only=True):
    """See docs/wide-factors.md."""

    factors: list[WideFactor]
    # The first coefficients. Only they are in `covariance` and in the manifest's estimates.
    dense_coefficient_count: Count
    has_estimated_errors: bool  # True if the standard errors are not proven to be within 1%
    certificate: Literal["exact", "ridge", "hubs"]
    heavy_cell_count: Count
    frozen: FrozenEffects | None = None  # the other fields are then those of that fit


class HoldoutFigures(Record, kw_only=True):
    """The totals of an evaluation of `model.holdout`."""

    row_count: Annotated[int, Meta(ge=1, le=2**53)]
    exposure: float
    actual: float
    expected: float
    ratio: float | None
    deviance: float
    gini: float | None
    log_likelihood: float | None = None  # only of a negative binomial; comparable across shapes
    auc: float | None = None  # only of a binomial model


class FoldFigures(Record, kw_only=True):
    """One held-out fold, under the fit to the other folds."""

    row_count: Count
    deviance: float
    deviance_error_bound: float
    drift_bound: float
    round_count: Count


class PathPoint(Record, kw_only=True):
    alpha: float
    deviance: float  # of the fit to all rows
    held_out_deviance: float  # the sum of `fold_deviances`
    fold_deviances: list[float]
    drift_bound: float  # the largest of this alpha's fits
    coefficients: list[float]  # of the fit to all rows


class CrossValidation(Record, kw_only=True):
    deviance: float  # the sum over `folds`
    folds: Annotated[list[FoldFigures], Meta(min_length=2)]
    path: list[PathPoint] = []  # by descending alpha; the other fields are of the chosen one
    log_likelihood: float | None = None  # only of a negative binomial; comparable across shapes


class FitResult(Result, kw_only=True, tag="fit", dict=True, gc=True):
    model: ModelSpecification
    row_count: Count
    deviance: float
    null_deviance: float
    dispersion: float
    pearson_chi2: float
    log_likelihood: float | None
    aic: float | None
    bic: float | None
    residual_degrees_of_freedom: int | float
    coefficients: list[Coefficient]
    term_tests: list[TermTest]
    covariance: list[list[float | None]] | None  # None for a coefficient without an error
    merged_levels: list[MergedLevel]
    design: dict[str, Any]  # a `Design`, which `design.saved.load_model` validates
    manifest: FitManifest
    changes: RefitChanges | None = None  # of a refit, or of a fit with `previous`
    # None in results of 0.2.0, which estimated the dispersion by other rules (docs/results.md).
    observation_count: Count | None = None
    actual_over_expected: float | None = None
    likelihood_dispersion: float | None = None
    log_likelihood_error: float | None = None
    penalty: PenaltySummary | None = None
    # R with `covariance` = R R', if sums over `covariance` would cancel, as for powers of a year.
    covariance_root: list[list[float]] | None = None
    operand_ranges: list[dict[str, Any]] = []  # a `Variable` for each number inside a term
    column_scales: dict[str, ColumnScale] | None = None  # for the next refit's check of units
    # With clusters: the largest relative standard deviation of a standard error.
    sketch_error: float | None = None
    cluster_count: Count | None = None
    shape_estimate: ShapeEstimate | None = None
    power_estimate: ShapeEstimate | None = None
    holdout: HoldoutFigures | None = None
    cross_validation: CrossValidation | None = None
    sparse_periods: list[SparsePeriod] | None = None  # any other default would change checksums
    wide: WideSummary | None = None
    lookup_defaults: list[LookupDefault] | None = None

    @cached_property
    def binding_requests(self) -> list[Any]:
        """Those of its job that a refit needs as stored results. They are not saved or copied."""
        return []

    @property
    def pearson_dispersion(self) -> float | None:
        degrees_of_freedom = self.residual_degrees_of_freedom
        return self.pearson_chi2 / degrees_of_freedom if degrees_of_freedom > 0 else None

    @property
    def dense_coefficient_count(self) -> int:
        """The number of the first coefficients, which `covariance` and the rounds cover."""
        return self.wide.dense_coefficient_count if self.wide else len(self.coefficients)

    def list_design_notes(self) -> list[str]:
        defaults = (entry.describe_counts() for entry in self.lookup_defaults or ())
        return [*describe_design(self.design), *defaults]

    def _has_valid_errors(self) -> bool:
        """A penalty can remove every error, and a sandwich some, each with its covariances."""
        entries = self.coefficients
        missing = [entry.standard_error is None for entry in entries]
        if any(
            (x.lower is None, x.upper is None) != (x.standard_error is None,) * 2 for x in entries
        ):
            return False
        if self.covariance is None:
            return all(missing) and self.penalty is not None
        if not any(missing):
            try:  # four times as fast as a search for None, and every `replace` repeats it
                sum(map(sum, self.covariance))  # type: ignore[arg-type]
            except TypeError:
                return False
            return True
        return self.model.covariance == "robust" and all(
            [value is None for value in row] == [is_missing or other for other in missing]
            for row, is_missing in zip(self.covariance, missing, strict=True)
        )

    def __post_init__(self) -> None:
        names = [entry.name for entry in self.coefficients]
        sizes = {len(entry.estimate) for entry in self.manifest.rounds}
        if self.cross_validation:
            sizes |= {len(point.coefficients) for point in self.cross_validation.path}
        if self.covariance is not None:
            sizes |= {len(self.covariance), *map(len, self.covariance)}
        if (root := self.covariance_root) is not None:
            sizes.add(len(root) if len(set(map(len, root))) == 1 else -1)
        has_other_size = sizes - {min(self.dense_coefficient_count, len(names))}
        if self.design.get("parameter_names") not in (names, tuple(names)) or has_other_size:
            raise ValueError("the coefficients, covariance and rounds do not all match the design")
        describe_design(self.design)  # a summary reads them without `load_model`
        if not self._has_valid_errors():
            raise ValueError("a standard error, an interval or the covariance is missing")
        if self.model.link is None:
            raise ValueError("the model has no link")
        if (
            self.model.has_path
            or self.model.estimates_family_parameter
            or (self.power_estimate and not self.model.power)
            or (self.shape_estimate and not self.model.shape)
        ):
            raise ValueError("the model lacks its chosen alpha or its estimated shape or power")
        if not self.row_count or (self.holdout and not self.holdout.row_count):
            raise ValueError("the fit or its holdout has no rows")


class Group(Record, kw_only=True):
    """Actual against expected in one level, band or lift group."""

    label: Label
    row_count: Count
    exposure: float
    actual: float
    expected: float
    ratio: float | None
    lower: float | None = None  # the lower edge of a band
    ratio_lower: float | None = None  # with `ratio_upper`, its 95% interval
    ratio_upper: float | None = None


class TwoWayCell(Record, kw_only=True):
    """The fields of a `Group`, for a level or band in each of two axes."""

    labels: Annotated[list[Label], Meta(min_length=2, max_length=2)]
    row_count: Count
    exposure: float
    actual: float
    expected: float
    ratio: float | None
    ratio_lower: float | None = None
    ratio_upper: float | None = None


class TwoWayTable(Record, kw_only=True):
    name: str
    axes: Annotated[list[str], Meta(min_length=2, max_length=2)]
    labels: Annotated[list[list[Label]], Meta(min_length=2, max_length=2)]  # of each, in order
    cells: Annotated[list[TwoWayCell], Meta(min_length=1)]  # those that have rows


class Histogram(Record, kw_only=True):
    """The exposure of a numeric column from each of `values` up to the next."""

    values: list[float]  # ascending, from the column's minimum to its maximum
    exposures: list[float]
    is_discrete: bool  # `values` are consecutive integers, and so is the column

    def __post_init__(self) -> None:
        if len(self.values) != len(self.exposures) or self.values != sorted(set(self.values)):
            raise ValueError("the values are not ascending, or do not match the exposures")


class GroupTable(Record, kw_only=True):
    name: str
    kind: str  # "levels" or "bands"
    is_in_model: bool
    groups: Annotated[list[Group], Meta(min_length=1)]
    histogram: Histogram | None = None  # of a banded column of the model


LeakCheck = Literal["verified", "in_sample", "other_data", "unverified"]  # see docs/selection.md


class EvaluationResult(Result, kw_only=True, tag="evaluate"):
    fit_job_id: str
    where: str | None
    row_count: Count
    exposure: float
    actual: float
    expected: float
    ratio: float | None
    deviance: float | None  # None for a pure premium, which has no family
    gini: float | None
    gini_error_bound: float | None
    lift: list[Group]
    tables: list[GroupTable]
    severity_job_id: str | None = None  # the fit that multiplies the other to a pure premium
    # Of a pure premium: its declared or default roles, and the outcome of its leak check.
    amount: str | None = None
    claim_count: str | None = None
    leak_check: LeakCheck | None = None
    log_likelihood: float | None = None  # only of a negative binomial; comparable across shapes
    impact: Impact | None = None  # with a baseline
    auc: float | None = None  # only of a binomial model
    auc_error_bound: float | None = None
    two_way_tables: list[TwoWayTable] | None = None


class RecomputedCoefficient(Record, kw_only=True):
    name: str
    estimate: float
    standard_error: float
    drift: float


class RecomputationResult(Result, kw_only=True, tag="recompute"):
    row_count: Count
    drift: float
    deviance: float
    dispersion: float
    coefficients: list[RecomputedCoefficient]
    model_standard_errors: list[float] | None = None  # the unit of drift, if errors are robust
    sketch_error: float | None = None
    pearson_chi2: float | None = None
    moving_terms: list[str] | None = None  # of a wide fit: those whose strength is not stationary
    frozen_deviance_error: float | None = None  # of frozen effects, against those of `predict`


class RefusedResult(Record, kw_only=True):
    job_id: str
    status: Literal["refused"]
    reason: Reason


ManifestType = TypeVar("ManifestType", bound=Manifest)
ResultType = TypeVar("ResultType", bound=Result)


def create_manifest(manifest_type: type[ManifestType], **fields: Any) -> ManifestType:
    """Return a program's manifest: `fields`, and empty values for the coordinator to replace."""
    empty: dict[str, Any] = {
        **dict.fromkeys(("dataset", "snapshot", "version"), ""),
        **dict.fromkeys(("submitted_at", "started_at", "finished_at"), 0.0),
        **dict.fromkeys(("snapshot_row_count", "epoch"), 0),
        **{name: [] for name in ("silent_workers", "exchanges", "rounds")},
        "diagnostics": Diagnostics(network_bytes=0),
    }
    return manifest_type(**empty | fields)


def exponentiate(value: float) -> float:
    """Return exp(`value`), or infinity instead of an overflow."""
    return math.exp(value) if value < 709 else math.inf


def encode_json(value: object) -> bytes:
    """Encode records, NumPy values and built-in values. A float that is not finite is null."""
    return msgspec.json.encode(value, enc_hook=lambda array: array.tolist())


def convert_to_document(result: Result) -> dict[str, Any]:
    """Return the JSON object of `result`, as the Python client and the HTTP API present it."""
    return msgspec.json.decode(encode_json(result), type=dict[str, Any])
