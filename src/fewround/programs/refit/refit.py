"""The program of a refit: a fit with a saved design, from the saved estimate."""

import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design, Factor, Roles
from fewround.model.design.periods import find_latest_period, select_periods
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.families.families import get_family
from fewround.passes.refit.deliveries import DeliveryRequest
from fewround.passes.refit.rate_changes import FittedModel
from fewround.programs.binding.binding import bind_design
from fewround.programs.binding.levels import sum_by_level
from fewround.programs.binding.refit_levels import (
    add_default_levels,
    list_approved_levels,
    restore_levels,
)
from fewround.programs.fit import fit_design
from fewround.programs.refit.changes import (
    NO_BOUNDS,
    Bounds,
    describe_changes,
    predict_parts_request,
)
from fewround.programs.refit.severity_refit import SeverityRefit, supports_severity_rounds
from fewround.programs.refit.stored_refit import StoredRefit
from fewround.programs.stored_basis import supports_stored_sums
from fewround.programs.wide.freezing import freeze_fit, is_next_refit_frozen, thaw_result
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Program, Steps, run_exchange
from fewround.protocol.results import FitResult, FullReadCause, MergedLevel, RefitEntry
from fewround.protocol.saved_fits import SavedFit

# With more expected claims, having none has a probability below 1 in 20,000. The claims are then
# missing from the delivery, and the refit is refused.
_MAXIMUM_EXPECTED_CLAIM_COUNT = 10.0
_SINGLE_CLAIM_SHARE = 0.1  # of the rows with a claim; from this share on, the response is a count


def refit_model(
    previous: SavedFit, new_blocks: Sequence[Block] | None, bounds: Bounds = NO_BOUNDS
) -> Program:
    """`new_blocks` are those that the snapshot of `previous` lacks; None if that is unknown."""
    if is_next_refit_frozen(previous):
        dense = yield from refit_model(freeze_fit(previous), new_blocks, bounds)
        assert isinstance(dense, FitResult)
        return thaw_result(dense, previous)
    design = load_model(previous)[0]
    frozen = restore_levels(design, previous.approved_levels)
    start = _add_defaults(previous, design)
    fit = basis = totals = inverse_root = parts = None
    cause: FullReadCause | None = "unsupported_model"
    if supports_stored_sums(specified := replace(design, specification=previous.model)):
        request = yield from predict_parts_request(start, new_blocks, bounds)
        stored = StoredRefit(previous, start, new_blocks, request)
        bound = yield from stored.bind_design(frozen)
        fit = yield from stored.fit_design(bound)
        basis, totals, inverse_root = stored.basis, stored.totals, stored.inverse_root
        cause, parts = stored.full_read_cause, stored.parts
    elif supports_severity_rounds(specified):
        request = yield from predict_parts_request(start, new_blocks, bounds)
        severity = SeverityRefit(previous, new_blocks, request, bounds.max_rate_change)
        bound = yield from severity.bind_design(frozen)
        fit = yield from severity.fit_design(bound)
        totals, inverse_root, parts = severity.totals, severity.inverse_root, severity.parts
    else:
        bound = yield from bind_design(previous.model, frozen, follows_data=True)
    if fit is None:
        if pending := (yield from _find_pending_periods(bound.design, start)):
            bound = yield from bind_design(previous.model, frozen, True, pending_periods=pending)
        fit = yield from fit_design(bound, previous.options, start)
    changes = yield from describe_changes(
        start, fit, new_blocks, bounds, totals, inverse_root, parts
    )
    entry = RefitEntry(
        job_id=previous.job_id,
        dataset=previous.dataset,
        snapshot=previous.snapshot,
        approved_levels=list_approved_levels(frozen, bound.design),
        basis=basis.save() if basis else None,
        full_read_cause=cause,
    )
    return replace(fit, changes=changes, manifest=replace(fit.manifest, refit=entry))


def compare_fit(
    program: Program, previous: SavedFit, new_blocks: Sequence[Block] | None, bounds: Bounds
) -> Program:
    """Add to the result of `program`, a fit of any model, its changes against `previous`."""
    start = _add_defaults(previous, load_model(previous)[0])
    fit = yield from program
    assert isinstance(fit, FitResult)
    changes = yield from describe_changes(start, fit, new_blocks, bounds)
    path = fit.cross_validation and fit.cross_validation.path
    estimates = {"shape": fit.shape_estimate, "power": fit.power_estimate, "alpha": path}
    options = [x for x in fit.model.list_changed_options(previous.model) if not estimates.get(x)]
    fit.changes = replace(changes, previous_job_id=previous.job_id, changed_options=options or None)
    return fit


def _add_defaults(previous: SavedFit, design: Design) -> SavedFit:
    return replace(previous, design=msgspec.to_builtins(add_default_levels(design)))


def _find_pending_periods(design: Design, start: SavedFit) -> Steps[list[MergedLevel]]:
    """Return the new periods without a claim, to merge into the latest period that has one."""
    if get_family(design.specification).lower_boundary != 0 or design.specification.alpha:
        return []
    known = {factor.name: set(factor.levels) for factor in load_model(start)[0].factors}
    added: dict[Factor, list[int]] = {}
    for index, factor in enumerate(design.factors):
        is_shrunk = {x.credibility is not None for x in design.terms if index in x.factor_indices}
        labels = set(select_periods(factor, factor.levels)) - known[factor.name]
        if labels and factor.fallback_index is None and is_shrunk != {True}:
            added[factor] = sorted(map(factor.levels.index, labels))
    if not added:
        return []
    totals, records = (yield from sum_by_level(design, tuple(added))), []
    for (factor, indices), level_totals in zip(added.items(), totals, strict=True):
        row_counts, exposures, claim_counts = level_totals
        if pending := [index for index in indices if not claim_counts[index]]:
            expected = yield from _count_expected_claims(
                start, design.roles, factor, pending, claim_counts.sum()
            )
            latest_index = _choose_latest_period(factor, pending, level_totals, expected)
            records += [
                MergedLevel(
                    factor=factor.name,
                    level=factor.levels[index],
                    fallback=factor.levels[latest_index],
                    reason="claim_free",
                    row_count=int(row_counts[index]),
                    exposure=float(exposures[index]),
                )
                for index in pending
            ]
    return records


def _count_expected_claims(
    start: SavedFit, roles: Roles, factor: Factor, pending: list[int], claim_row_count: float
) -> Steps[float]:
    """Return the number of claims that `start` predicts for the `pending` levels of `factor`.

    A response that is no count has any unit. The size of a claim is the variance of the total over
    its mean, but at most that which the share of `claim_row_count` rows with a claim implies. The
    latter alone counts if most rows have no claim, and the residuals agree with it.
    """
    design, coefficients = load_model(start)
    model = FittedModel(
        replace(design, factors=(*design.factors, factor), roles=roles),
        convert_to_working(design, coefficients),
    )
    request = DeliveryRequest(model, factor_index=len(design.factors))
    sums = yield from run_exchange("new_periods", request)
    expected = float(sums.expected[pending].sum())
    if not (expected and claim_row_count):
        return 0.0
    if (
        sums.single_claim_count >= _SINGLE_CLAIM_SHARE * claim_row_count
        and not (sums.fractional_count or start.model.power)  # Tweedie responses are amounts
    ):
        return expected
    unit_variance = sums.variance.sum() / sums.expected.sum() if start.model.power else 1.0
    claim_share = claim_row_count / (sums.row_count + 1)
    claim_size = sums.actual.sum() / (-math.log1p(-claim_share) * sums.row_count)
    if claim_share > 0.5 or 2 * (start.pearson_dispersion or 0.0) * unit_variance < claim_size:
        claim_size = min(claim_size, (start.dispersion or 1.0) * unit_variance)
    return expected / float(claim_size)


def _choose_latest_period(
    factor: Factor, pending: list[int], totals: FloatArray, expected_count: float
) -> int:
    """Return the level index that the `pending` levels count as, or refuse the refit."""
    row_counts, _, claim_counts = totals
    labels = [factor.levels[index] for index in pending]
    cause = "The claims are missing from the delivery. Deliver them or remove these rows"
    if not claim_counts.any():
        problem = f"and no other row has one. {cause}"
    elif expected_count > _MAXIMUM_EXPECTED_CLAIM_COUNT:
        problem = f"although the other periods imply about {expected_count:,.0f}. {cause}"
    elif (latest_index := find_latest_period(factor, labels)) is None:
        problem = (
            "and the labels do not show which other period is the latest. Remove these rows until"
            " they have a claim"
        )
    else:
        return latest_index
    message = (
        f"{factor.name} has no claim in the {row_counts[pending].sum():,.0f} rows of the new period"
        f" {abbreviate_names(map(repr, labels))}, {problem}, then commit and refit again."
    )
    raise RefusalError("separation", message, [f"{factor.name}[{label}]" for label in labels])
