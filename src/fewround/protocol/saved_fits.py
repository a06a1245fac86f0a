"""The part of a fit's result that later jobs read. Its size is independent of the block count."""

from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from fewround.protocol.results import (
    Delivery,
    ExpectedJump,
    FitManifest,
    FitResult,
    Label,
    Record,
    SavedBasis,
)
from fewround.protocol.schema import DatasetName
from fewround.protocol.specification import FitOptions, ModelSpecification

Identifier = Annotated[str, Meta(max_length=200)]  # of a job or a snapshot


class SavedCoefficient(Record):
    name: str
    estimate: float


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
    recent_deliveries: list[Delivery] = []  # see `RefitChanges`
    dispersion: float = 1.0
    pearson_dispersion: float | None = None
    operand_ranges: list[dict[str, Any]] = []  # see `FitResult`
    claim_total: float | None = None  # see `FitManifest`
    claim_hash_sums: dict[str, tuple[float, ...]] | None = None


def extract_saved_fit(fit: FitResult) -> SavedFit:
    manifest = fit.manifest
    model = structs.replace(fit.model, folds=None, fold_by=None)  # a refit does not select again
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
        dispersion=fit.dispersion,
        pearson_dispersion=fit.pearson_dispersion,
        operand_ranges=fit.operand_ranges,
        claim_total=manifest.claim_total,
        claim_hash_sums=manifest.claim_hash_sums,
    )


def has_equal_claim_total(
    frequency: SavedFit | FitManifest, severity: SavedFit | FitManifest
) -> bool:
    """Return whether fits of two datasets count equally many claims, with equal predictors."""
    if has_different_claim_hashes(frequency, severity):
        return False
    totals = frequency.claim_total, severity.claim_total
    return frequency.dataset != severity.dataset and all(totals) and totals[0] == totals[1]


def has_different_claim_hashes(
    first: SavedFit | FitManifest, second: SavedFit | FitManifest
) -> bool:
    """Return whether two fits have equally many claims, which differ in a common predictor."""
    own, other = first.claim_hash_sums or {}, second.claim_hash_sums or {}
    is_different = not all(_has_equal_variant(own[x], other[x]) for x in own.keys() & other.keys())
    return is_different and first.claim_total == second.claim_total


def _has_equal_variant(first: tuple[float, ...], second: tuple[float, ...]) -> bool:
    """A sum is zero if all counts were rounded to zero. The tolerance covers float32 weights."""
    return any(abs(x - y) < 1e-7 * x for x, y in zip(first, second, strict=False))


def _list_approved_levels(fit: FitResult) -> dict[str, list[Label]]:
    """A `fit` approves the levels that it merged only for lack of rows or claims."""
    if fit.manifest.refit:
        return fit.manifest.refit.approved_levels
    levels: dict[str, list[Label]] = {}
    for entry in fit.merged_levels:
        if entry.reason != "new":
            levels.setdefault(entry.factor, []).append(entry.level)
    return levels
