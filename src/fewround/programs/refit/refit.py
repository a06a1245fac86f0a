"""The program of a refit: a fit with a saved design, from the saved estimate."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fewround.model.design.design import Design
from fewround.model.design.saved import load_model
from fewround.programs.binding.binding import bind_design
from fewround.programs.binding.refit_levels import (
    add_default_levels,
    list_approved_levels,
    restore_levels,
)
from fewround.programs.fit import fit_design
from fewround.programs.refit.changes import NO_BOUNDS, Bounds, describe_changes
from fewround.programs.refit.pending_periods import find_pending_periods
from fewround.programs.refit.stored_basis import supports_stored_sums
from fewround.programs.refit.stored_refit import StoredRefit
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Program
from fewround.protocol.results import FitResult, RefitEntry
from fewround.protocol.saved_fits import SavedFit


def refit_model(
    previous: SavedFit, new_blocks: Sequence[Block] | None, bounds: Bounds = NO_BOUNDS
) -> Program:
    """`new_blocks` are those that the snapshot of `previous` lacks; None if that is unknown."""
    design = load_model(previous)[0]
    frozen = restore_levels(design, previous.approved_levels)
    start = _add_defaults(previous, design)
    fit = basis = totals = inverse_root = None
    if supports_stored_sums(replace(design, specification=previous.model)):
        stored = StoredRefit(previous, start, new_blocks)
        bound = yield from stored.bind_design(frozen)
        fit = yield from stored.fit_design(bound)
        basis, totals, inverse_root = stored.basis, stored.totals, stored.inverse_root
    else:
        bound = yield from bind_design(previous.model, frozen, follows_data=True)
    if fit is None:
        if pending := (yield from find_pending_periods(bound.design, design)):
            bound = yield from bind_design(previous.model, frozen, True, pending_periods=pending)
        fit = yield from fit_design(bound, previous.options, start)
    changes = yield from describe_changes(start, fit, new_blocks, bounds, totals, inverse_root)
    entry = RefitEntry(
        job_id=previous.job_id,
        dataset=previous.dataset,
        snapshot=previous.snapshot,
        approved_levels=list_approved_levels(frozen, bound.design),
        basis=basis.save() if basis else None,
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
    return replace(fit, changes=replace(changes, previous_job_id=previous.job_id))


def _add_defaults(previous: SavedFit, design: Design) -> SavedFit:
    return replace(previous, design=msgspec.to_builtins(add_default_levels(design)))
