"""Time factors: the order of their periods, and the level that scores a later period.

A factor may have several `period_formats`. Only what holds under all of them is known.
"""

import re
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions import period_formats
from fewround.expressions.nodes import Expression
from fewround.expressions.orders import name_operand
from fewround.expressions.period_formats import PeriodFormat, find_automatic_formats, parse_period
from fewround.model.design.design import Design, Factor, Term
from fewround.protocol.aggregate import Label


def bind_periods(
    factor: Factor, declaration: Expression | None, previous: Factor | None, first: Label = None
) -> Factor:
    """Return `factor` with the formats of `declaration`, else of `previous`, else the default.

    `first` is the stated beginning of a cycle's window.
    """
    labels = [label for label in factor.levels if label != factor.missing_label]
    if declaration:
        period_format, *placeholders = declaration.constants
        assert isinstance(period_format, str | int)
        factor = replace(factor, period_formats=(period_format,), placeholders=tuple(placeholders))
        for label in labels:
            if label not in placeholders and not is_period(factor, label):
                problem = period_formats.describe_mismatch(period_format, label)
                raise RefusalError("invalid_value", f"In {factor.name}, {problem}.", [factor.name])
    elif previous:
        names = ("period_formats", "placeholders", "period_horizon")
        factor = replace(factor, **{name: getattr(previous, name) for name in names})
    else:
        formats = [12] if factor.expression.operator == "month" else find_automatic_formats(labels)
        factor = replace(factor, period_formats=tuple(formats))
    earlier = (previous.periods or ()) if previous and keeps_window(factor, previous, first) else ()
    factor = replace(factor, periods=earlier)  # from which `period_horizon` counts
    periods = select_periods(factor, factor.levels)
    formats = [key for key in factor.period_formats if None not in _locate(factor, key, periods)]
    if declaration or (earlier and previous and not set(previous.levels).issuperset(periods)):
        _check_spellings(factor, formats, periods)
    orders = {order_periods(factor, item, periods, earlier, first) for item in formats}
    if len(orders) != 1:
        is_unchanged = set(earlier).issuperset(periods if factor.period_formats else labels)
        orders = {tuple(label for label in earlier if is_unchanged and label in factor.levels)}
    remaining = tuple(formats) or factor.period_formats
    return replace(factor, periods=orders.pop(), period_formats=remaining)


def keeps_window(factor: Factor, previous: Factor, first: Label) -> bool:
    """Return False if `factor` states `first` in another term than that of `previous`."""
    return first is None or factor.name == previous.name


def check_unseen_periods(factor: Factor, labels: Sequence[Label]) -> None:
    """Refuse one of `labels` that is another spelling of a fitted period, and so is not unseen."""
    if factor.periods and (unseen := select_periods(factor, labels)):
        _check_spellings(factor, factor.period_formats, [*factor.periods, *unseen])


def _check_spellings(
    factor: Factor, formats: Sequence[PeriodFormat], labels: Sequence[Label]
) -> None:
    """Refuse two `labels` that are one period in all of `formats`."""
    positions = zip(*(_locate(factor, item, labels) for item in formats), strict=True)
    spellings: dict[object, Label] = {}
    for label, position in zip(labels, positions, strict=False):
        if (first := spellings.setdefault(position, label)) != label:
            merged = f"group({name_operand(factor.expression)}, {{{first!r}: [{label!r}]}})"
            message = (
                f"In {factor.name}, {first!r} and {label!r} are one period. Give it one spelling in"
                f" the data, or fit a model with period({merged},"
                f" {period_formats.format_option(formats[0])})."
            )
            raise RefusalError("invalid_value", message, [factor.name])


def order_periods(
    factor: Factor,
    period_format: PeriodFormat,
    labels: Sequence[Label],
    earlier: Sequence[Label],
    first: Label = None,
) -> tuple[Label, ...]:
    """Return `labels` by time, or () if their order is unknown. `earlier` is a previous order.

    A window of a cycle begins at `first` until it has moved on. Otherwise it begins after its only
    gap, else where it began before, else after the one gap that interrupts equal steps.
    """
    positions = np.array(_locate(factor, period_format, labels), float)
    ascending, indices = np.unique(positions, return_index=True)
    if not labels or len(ascending) < len(labels):  # two labels name one period
        return ()
    if period_formats.get_cycle_length(period_format):
        steps = period_formats.measure_steps(period_format, ascending.tolist())
        previous = next(iter(_locate(factor, period_format, earlier[:1])), None)
        stated = None if first is None else parse_period(period_format, first)
        *others, longest = sorted(steps)
        is_regular = len(others) > 1 and others[0] == others[-1] < longest
        has_several_gaps = max(others, default=1) > 1
        if stated is not None and (previous is None or previous == stated in ascending):
            start = int(np.searchsorted(ascending, stated))
        elif previous is not None and (has_several_gaps or longest <= 1):
            start = int(np.searchsorted(ascending, previous))
        elif has_several_gaps and not is_regular:
            return ()
        else:
            start = steps.index(longest)
        indices = np.roll(indices, -start)
    return tuple(labels[index] for index in indices)


def _locate(
    factor: Factor, period_format: PeriodFormat, labels: Sequence[Label]
) -> list[float | None]:
    """Return the position of each label, or None if it is no period in `period_format`."""
    if factor.expression.operator == "cut" and period_format == "%n":
        bands = factor.expression.constants[3::2]
        return [bands.index(label) if label in bands else None for label in labels]
    positions = [parse_period(period_format, label) for label in labels]
    if (limit := find_horizon_limit(factor, period_format)) is None:
        return positions
    return [None if position is None or position > limit else position for position in positions]


def find_horizon_limit(factor: Factor, period_format: PeriodFormat) -> float | None:
    """Return the largest running number that is a period, or None if there is no such limit."""
    if not (_has_horizon(factor, period_format) and factor.periods):
        return None
    known = sorted(parse_period(period_format, label) or 0 for label in factor.periods)
    return float(known[-1] + np.diff(known).max(initial=factor.period_horizon or 0))


def _has_horizon(factor: Factor, period_format: PeriodFormat) -> bool:
    return bool(factor.period_horizon) and re.findall("%.", str(period_format)) == ["%n"]


def is_period(factor: Factor, label: Label) -> bool:
    """Return whether `label` is a period of `factor`. That of null rows needs a year for it."""
    formats = factor.period_formats
    if label == factor.missing_label:
        formats = tuple(item for item in formats if str(item).startswith(("%Y", "%F")))
    return label not in factor.placeholders and any(
        _locate(factor, item, [label]) != [None] for item in formats
    )


def select_periods(factor: Factor, labels: Sequence[Label]) -> list[Label]:
    return [label for label in labels if is_period(factor, label)] if factor.period_formats else []


def find_latest_period(factor: Factor, excluded: Sequence[Label] = ()) -> int | None:
    """Return the level index of the latest period, or None if there is none or it is unknown."""
    levels = set(factor.levels).difference(excluded)
    periods = [label for label in factor.periods or () if label in levels]
    return factor.levels.index(periods[-1]) if periods else None


def map_later_periods(factor: Factor, labels: Sequence[Label]) -> dict[Label, int]:
    """Return the index of the latest period for each of `labels` that is a period after it.

    This includes the periods that a refit merged into it because they had no claim.
    """
    if has_declared_fallback(factor) or (index := find_latest_period(factor)) is None:
        return {}
    levels, periods = set(factor.levels), factor.periods or ()
    fitted = [label for label in periods if label in levels]
    new = select_periods(factor, [label for label in labels if label not in levels])
    answers: dict[Label, set[bool]] = {label: set() for label in new}
    for item in factor.period_formats if new else ():
        first, latest = _locate(factor, item, [fitted[0], fitted[-1]])
        for label, position in zip(new, _locate(factor, item, new), strict=True):
            if position is None or first is None or latest is None:
                continue
            is_later = position > latest
            if _has_horizon(factor, item):
                is_later &= position <= latest + (factor.period_horizon or 0)
            elif period_formats.get_cycle_length(
                item
            ):  # any position outside the window follows it
                is_earlier = position < first
                is_later = is_later or is_earlier if first <= latest else is_later and is_earlier
            answers[label].add(is_later)
    later = {*periods, *(label for label in new if answers[label] == {True})} - levels
    return {label: index for label in labels if label in later}


def suggest_period_declaration(factor: Factor, unknown: Sequence[Label]) -> str:
    """Return a sentence with the declaration that makes `unknown` labels acceptable, or ""."""
    formats, others = factor.period_formats, [key for key in unknown if not is_period(factor, key)]
    labels = [k for k in factor.levels if k not in (factor.missing_label, *factor.placeholders)]
    if placeholders := [label for label in unknown if label in factor.placeholders]:
        return f" The placeholder {placeholders[0]!r} has a level only if fitted rows have it."
    if formats and others and not _has_horizon(factor, formats[0]):
        mismatch = period_formats.describe_mismatch(formats[0], others[0])
        return f" The label {mismatch}, and fit the model to rows that have it."
    operand = name_operand(factor.expression)
    is_cycle = len(formats) == 1 and period_formats.get_cycle_length(formats[0])
    if (
        is_cycle
        and labels
        and not (factor.periods or order_periods(factor, formats[0], labels, ()))
    ):
        option = period_formats.format_option(formats[0])
        return (
            " The fitted periods have several gaps, so the latest one is unknown. State the"
            f" earliest, as in period({operand}, {option}, first={labels[0]!r})."
        )
    is_declared = formats and not others and (len(formats) == 1 or find_automatic_formats(labels))
    calls = period_formats.suggest_declarations(operand, [*labels, *unknown])
    return f" If they are periods, fit a model with {calls}." if calls and not is_declared else ""


def has_declared_fallback(factor: Factor) -> bool:
    """The fallback of a factor with `periods` serves only those that have no claim yet."""
    return factor.fallback_index is not None and not factor.periods


def add_later_periods(design: Design, factor_index: int, labels: Sequence[Label]) -> Design:
    """Append the later periods among `labels` as levels that share the latest one's parameters."""
    factor = design.factors[factor_index]
    if has_declared_fallback(factor):
        return design
    later = map_later_periods(factor, labels)
    sources = [*range(len(factor.levels)), *later.values()]

    def extend_term(term: Term) -> Term:
        if factor_index not in term.factor_indices:
            return term
        shape = [len(design.factors[index].levels) for index in term.factor_indices]
        axis = term.factor_indices.index(factor_index)
        cells = np.reshape(term.parameter_indices, shape).take(sources, axis)
        return replace(term, parameter_indices=tuple(cells.ravel().tolist()))

    factors = list(design.factors)
    factors[factor_index] = replace(factor, levels=(*factor.levels, *later), fallback_index=None)
    return replace(design, factors=tuple(factors), terms=tuple(map(extend_term, design.terms)))
