"""The sentences that tell the reader of an export how to price a policy, and how accurately."""

import math
from collections.abc import Iterator, Sequence

from fewround.protocol.schema import ColumnType
from fewround.results.export.tariff import Tariff

_PRODUCT = "Multiply the base by the policy's relativity in each table, and by any exposure."
_SUM = "Add the policy's effect in each table to the base."
_LINK_RULES = {
    "log": [_PRODUCT],
    "logit": [_PRODUCT, "The product is the odds, so the prediction is odds / (1 + odds)."],
    "cloglog": [_PRODUCT, "The product is the hazard, so the prediction is 1 - exp(-hazard)."],
    "identity": [_SUM],
    "probit": [_SUM, "Add the logarithm of any exposure, and apply the normal distribution."],
}


def describe_pricing(tariffs: Sequence[Tariff]) -> Iterator[str]:
    has_ratios = tariffs[0].model.ratio_name
    yield from _LINK_RULES[str(tariffs[0].fit.model.link)]
    entry = "the relativity exp(coefficient * variable)" if has_ratios else "the effect"
    yield f"A table with a variable has {entry}{'' if has_ratios else ' coefficient * variable'}."
    entry = "the logarithm of the relativity" if has_ratios else "the effect"
    yield f"Between two rows of a curve, interpolate {entry} linearly."
    yield "Beyond an end of a curve, a policy has a price only if the note of that row says so."


def describe_column_type(column_type: ColumnType) -> str | None:
    """Return what must be done to a column's value before any table is read, if anything."""
    if (scale := column_type.declared_scale) is not None:
        return f"Round it to a multiple of {10.0**-scale:.15g}, and a tie to the even multiple."
    if column_type.time_zone:
        return f"Take its date and its time of day in the time zone {column_type.time_zone}."
    return "Remove its trailing spaces." if column_type.is_padded else None


def describe_error_bound(tariffs: Sequence[Tariff]) -> str:
    bound, link = sum(tariff.error_bound for tariff in tariffs), tariffs[0].fit.model.link
    has_curves = any(x.is_numeric for t in tariffs for table in t.tables for x in table.axes)
    scope = "In the fitted range of each curve, the" if has_curves else "The"
    if not bound:
        return f"{scope} tables give the predictions of `fewround predict`."
    if link == "probit":  # the slope of the normal distribution function is below 0.4
        difference = f"{_round_up(0.4 * bound):g}"
    elif link == "identity":
        difference = f"{_round_up(bound):g}"
    else:  # a probability changes by a smaller share than its odds or its hazard
        difference = f"{_round_up(100 * math.expm1(bound)):g}%"
    return f"{scope} tables differ from `fewround predict` by at most {difference}."


def _round_up(number: float) -> float:
    """Round to two significant digits."""
    unit = 10.0 ** (math.floor(math.log10(number)) - 1)
    return math.ceil(number / unit) * unit
