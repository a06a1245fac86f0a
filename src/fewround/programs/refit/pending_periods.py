"""New periods that have no claim yet. They count as the latest period until one is delivered."""

from msgspec.structs import replace

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design, Factor
from fewround.model.design.periods import find_latest_period, select_periods
from fewround.model.families.families import get_family
from fewround.passes.binding.levels import LevelTotalsRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import MergedLevel

# With more expected claims, having none has a probability below 1 in 20,000. The claims are then
# missing from the delivery, and the refit is refused.
_MAXIMUM_EXPECTED_CLAIM_COUNT = 10.0


def find_pending_periods(design: Design, previous: Design) -> Steps[list[MergedLevel]]:
    """Return the periods to merge. The exchange runs only if `design` has a new one."""
    if get_family(design.specification).lower_boundary != 0 or design.specification.alpha:
        return []
    known = {factor.name: set(factor.levels) for factor in previous.factors}
    added: dict[Factor, list[int]] = {}
    for index, factor in enumerate(design.factors):
        is_shrunk = {x.credibility is not None for x in design.terms if index in x.factor_indices}
        labels = set(select_periods(factor, factor.levels)) - known[factor.name]
        if labels and factor.fallback_index is None and is_shrunk != {True}:
            added[factor] = sorted(map(factor.levels.index, labels))
    if not added:
        return []
    request = LevelTotalsRequest(replace(design, factors=tuple(added), variables=(), terms=()))
    totals, records = (yield from run_exchange("level_totals", request)), []
    for (factor, indices), level_totals in zip(added.items(), totals, strict=True):
        row_counts, exposures, claim_counts = level_totals
        if pending := [index for index in indices if not claim_counts[index]]:
            latest_index = _choose_latest_period(factor, pending, level_totals)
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


def _choose_latest_period(factor: Factor, pending: list[int], totals: FloatArray) -> int:
    """Return the level index that the `pending` levels count as, or refuse the refit."""
    row_counts, exposures, claim_counts = totals
    labels = [factor.levels[index] for index in pending]
    exposure, claim_count = exposures[pending].sum(), claim_counts.sum()
    other_exposure = exposures.sum() - exposure
    cause = "The claims are missing from the delivery. Deliver them or remove these rows"
    if not claim_count:
        problem = f"and no other row has one. {cause}"
    elif exposure * claim_count > _MAXIMUM_EXPECTED_CLAIM_COUNT * other_exposure:
        expected = exposure * claim_count / other_exposure
        problem = f"although the other periods imply about {expected:,.0f}. {cause}"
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
