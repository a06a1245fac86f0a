"""The part of a fit's result that later jobs read. Its size is independent of the block count."""

from typing import Annotated, Any

from msgspec import Meta, Struct, field, structs

from fewround.protocol.results import (
    ColumnScale,
    CredibilityEntry,
    DeliveryStatistics,
    ExpectedJump,
    FitManifest,
    FitResult,
    Label,
    Record,
    SavedBasis,
    SparsePeriod,
    WideSummary,
)
from fewround.protocol.schema import DatasetName
from fewround.protocol.specification import FitOptions, ModelSpecification

Identifier = Annotated[str, Meta(max_length=200)]  # of a job or a snapshot


class SavedCoefficient(Record):
    name: str
    estimate: float


class SavedWideFactors(Record, kw_only=True):
    """What a refit with frozen effects copies to its result."""

    summary: WideSummary
    standard_errors: list[Annotated[float, Meta(ge=0)]]  # of the coefficients after the dense ones
    credibility: list[CredibilityEntry] = field(default_factory=list)  # of the wide terms
    weight_total: Annotated[float, Meta(gt=0)] = 1.0


class DataIdentity(Struct, frozen=True):
    """The snapshot or the data frame that a job reads."""

    dataset: str
    snapshot: str
    frame_digests: dict[str, str] = {}  # see `SavedFit`


class SavedFit(Struct, frozen=True, kw_only=True):
    """A submission carries it, so that the job depends on no other job."""

    job_id: Identifier
    dataset: DatasetName
    snapshot: Identifier
    options: FitOptions
    model: ModelSpecification
    design: dict[str, Any]  # a `Design`, which `design.saved.load_model` validates
    coefficients: list[SavedCoefficient]
    approved_levels: dict[str, list[Label]] = {}  # see `RefitEntry`
    basis: SavedBasis | None = None
    next_basis: SavedBasis | None = None
    expected_jump: ExpectedJump | None = None
    recent_deliveries: list[DeliveryStatistics] = []  # see `RefitChanges`
    sparse_periods: list[SparsePeriod] = []
    dispersion: float = 1.0
    pearson_dispersion: float | None = None
    operand_ranges: list[dict[str, Any]] = []  # see `FitResult`
    column_scales: dict[str, ColumnScale] = {}
    frame_digests: dict[str, str] = {}  # see `_collect_frame_digests`; empty for a snapshot
    wide: SavedWideFactors | None = None  # only with `model.frozen_refits`
    strengths: dict[str, list[Annotated[float, Meta(gt=0)]]] = {}  # see `PenaltySummary`

    @property
    def data_identity(self) -> DataIdentity:
        return DataIdentity(self.dataset, self.snapshot, self.frame_digests)


def extract_saved_fit(fit: FitResult) -> SavedFit:
    manifest = fit.manifest
    model = structs.replace(fit.model, folds=None, fold_by=None)  # a refit does not select again
    model = structs.replace(model, power="auto") if fit.power_estimate else model
    return SavedFit(
        job_id=fit.job_id,
        dataset=manifest.dataset,
        snapshot=manifest.snapshot,
        options=FitOptions(tolerance=manifest.diagnostics.tolerance),
        model=structs.replace(model, shape="auto") if fit.shape_estimate else model,
        design=fit.design,
        coefficients=[SavedCoefficient(entry.name, entry.estimate) for entry in fit.coefficients],
        approved_levels=_list_approved_levels(fit),
        basis=manifest.refit.basis if manifest.refit else None,
        next_basis=manifest.next_basis,
        expected_jump=manifest.expected_jump,
        recent_deliveries=fit.changes.recent_deliveries if fit.changes else [],
        sparse_periods=fit.sparse_periods or [],
        dispersion=fit.dispersion,
        pearson_dispersion=fit.pearson_dispersion,
        operand_ranges=fit.operand_ranges,
        column_scales=fit.column_scales or {},
        strengths=fit.penalty.get_strengths() if fit.penalty else {},
        frame_digests=_collect_frame_digests(manifest),
        wide=_extract_wide_factors(fit, fit.wide) if fit.wide and model.frozen_refits else None,
    )


def _extract_wide_factors(fit: FitResult, wide: WideSummary) -> SavedWideFactors:
    entries = fit.coefficients[wide.dense_coefficient_count :]
    saved = SavedWideFactors(
        summary=wide, standard_errors=[item.standard_error or 0.0 for item in entries]
    )
    if fit.penalty:
        names = {name for factor in wide.factors for name in factor.terms}
        saved.credibility = [entry for entry in fit.penalty.credibility if entry.term in names]
        saved.weight_total = fit.penalty.weight_total
    return saved


def _collect_frame_digests(manifest: FitManifest) -> dict[str, str]:
    """Return what identifies a data frame. Two frames differ if they differ at a common key."""
    if not manifest.is_frame:
        return {}
    groups = {
        "column": manifest.column_digests,
        "numeric": manifest.numeric_digests,
        "positive": {name: digests[0] for name, digests in (manifest.claim_digests or {}).items()},
    }
    return join_frame_digests(manifest.snapshot_row_count, groups)


def join_frame_digests(row_count: int, groups: dict[str, dict[str, str]]) -> dict[str, str]:
    """Return the `frame_digests` of a frame, from its columns' digests of each kind."""
    digests = {f"{kind}:{name}": group[name] for kind, group in groups.items() for name in group}
    return {"row_count": str(row_count)} | digests


def _list_approved_levels(fit: FitResult) -> dict[str, list[Label]]:
    """A `fit` approves the levels that it merged only for lack of rows or claims."""
    if fit.manifest.refit:
        return fit.manifest.refit.approved_levels
    levels: dict[str, list[Label]] = {}
    for entry in fit.merged_levels:
        if entry.reason != "new":
            levels.setdefault(entry.factor, []).append(entry.level)
    return levels
