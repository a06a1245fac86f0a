"""What a refit changed: coefficients, levels, the mean rate, and the new blocks' experience."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fewround.model.design import Design, get_coefficient_transform
from fewround.model.saved import convert_to_working, load_model
from fewround.passes.likelihood import LikelihoodRequest
from fewround.programs.start import convert_start
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import (
    FitResult,
    LevelChange,
    NewBlocks,
    RefitChanges,
    Shift,
)
from fewround.protocol.saved_fits import SavedFit

SHIFT_COUNT = 10

Totals = tuple[float, float]  # actual and expected


class PreviousTotals(NamedTuple):
    """Totals under the previous fit that a round has already returned."""

    all_rows: Totals
    new_blocks: Totals | None


def describe_changes(
    previous: SavedFit,
    fit: FitResult,
    new_blocks: Sequence[Block] | None,
    max_rate_change: float | None,
    known: PreviousTotals | None,
) -> Steps[RefitChanges]:
    """Every factor of `previous` must have a fallback, so that it scores all rows of `fit`."""
    design, (earlier, coefficients) = load_model(fit)[0], load_model(previous)
    estimate = convert_to_working(earlier, coefficients)
    request = LikelihoodRequest(replace(earlier, roles=design.roles), 0, 0, estimate)
    actual, expected = known.all_rows if known else (yield from _score_rows("rate_change", request))
    rate_change = None
    if fit.actual_over_expected and expected > 0:
        rate_change = actual / fit.actual_over_expected / expected - 1
    experience = None
    if new_blocks is not None:
        experience = yield from _score_blocks(request, new_blocks, known and known.new_blocks)
    return RefitChanges(
        shifts=_list_shifts(previous, fit, design)[:SHIFT_COUNT],
        levels=list(_list_level_changes(earlier, design)),
        new_blocks=experience,
        rate_change=rate_change,
        max_rate_change=max_rate_change,
        exceeds_max_rate_change=max_rate_change is not None
        and (rate_change is None or not abs(rate_change) <= max_rate_change),
    )


def _score_rows(
    name: str, request: LikelihoodRequest, block_ids: frozenset[str] | None = None
) -> Steps[Totals]:
    totals = yield from run_exchange(name, request, block_ids=block_ids)
    return totals.actual, totals.expected


def _score_blocks(
    request: LikelihoodRequest, blocks: Sequence[Block], totals: Totals | None
) -> Steps[NewBlocks]:
    if blocks and totals is None:
        block_ids = frozenset(block.id for block in blocks)
        totals = yield from _score_rows("new_blocks", request, block_ids)
    actual, expected = totals or (0.0, 0.0)
    return NewBlocks(
        block_count=len(blocks),
        row_count=sum(block.row_count for block in blocks),
        actual=actual,
        expected=expected,
        ratio=actual / expected if expected > 0 else None,
    )


def _list_shifts(previous: SavedFit, fit: FitResult, design: Design) -> list[Shift]:
    """Compare the common coefficients in the references of `fit`, largest shift first."""
    names = {entry.name for entry in previous.coefficients}
    converted = get_coefficient_transform(design) @ convert_start(design, previous)
    shifts = [
        Shift(
            name=entry.name,
            previous=value,
            estimate=entry.estimate,
            shift=(entry.estimate - value) / entry.standard_error,
        )
        for entry, value in zip(fit.coefficients, converted.tolist(), strict=True)
        if entry.name in names and entry.standard_error
    ]
    return sorted(shifts, key=lambda entry: -abs(entry.shift))


def _list_level_changes(earlier: Design, design: Design) -> Iterator[LevelChange]:
    factors = {factor.name: factor for factor in earlier.factors}
    for new in design.factors:
        old = factors.get(new.name, new)
        old_levels, new_levels = set(old.levels), set(new.levels)
        yield from (LevelChange(new.name, x, "added") for x in new.levels if x not in old_levels)
        if new.fallback_index is None:  # otherwise they are in `merged_levels`
            removed = [level for level in old.levels if level not in new_levels]
            yield from (LevelChange(new.name, level, "removed") for level in removed)
        if (reference := new.levels[new.reference_index]) != old.levels[old.reference_index]:
            yield LevelChange(new.name, reference, "reference")
