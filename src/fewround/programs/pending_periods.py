"""New periods that have no claim yet. They count as the latest period until one is delivered."""

from msgspec.structs import replace

from fewround.model.design import Design
from fewround.model.families import get_family
from fewround.model.penalty import is_penalized
from fewround.passes.levels import LevelTotalsRequest
from fewround.programs.refit_levels import is_period
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import MergedLevel

# With more expected claims, having none has a probability below 1 in 20,000. The claims are then
# missing from the delivery, and the refit is refused.
_MAXIMUM_EXPECTED_CLAIM_COUNT = 10.0


def find_pending_periods(design: Design, previous: Design) -> Steps[list[MergedLevel]]:
    """Return the periods to merge. The exchange runs only if `design` has a new one."""
    if get_family(design.specification).lower_boundary != 0 or is_penalized(design):
        return []
    known = {factor.name: set(factor.levels) for factor in previous.factors}
    added = {
        factor: [
            index
            for index, level in enumerate(factor.levels)
            if level not in known.get(factor.name, factor.levels) and is_period(factor, level)
        ]
        for factor in design.factors
    }
    if not (factors := tuple(factor for factor, indices in added.items() if indices)):
        return []
    request = LevelTotalsRequest(replace(design, factors=factors, variables=(), terms=()))
    totals, records = (yield from run_exchange("level_totals", request)), []
    for factor, (row_counts, exposures, claim_counts) in zip(factors, totals, strict=True):
        pending = [index for index in added[factor] if not claim_counts[index]]
        periods = [
            level
            for index, level in enumerate(factor.levels)
            if index not in pending and level != factor.missing_label
        ]
        limit = _MAXIMUM_EXPECTED_CLAIM_COUNT * exposures.sum()
        if periods and exposures[pending].sum() * claim_counts.sum() <= limit:
            records += [
                MergedLevel(
                    factor=factor.name,
                    level=factor.levels[index],
                    fallback=periods[-1],
                    reason="claim_free",
                    row_count=int(row_counts[index]),
                    exposure=float(exposures[index]),
                )
                for index in pending
            ]
    return records
