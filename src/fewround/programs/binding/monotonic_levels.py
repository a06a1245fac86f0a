"""The order in which a monotonic or fused term takes the levels of its factor."""

import dataclasses
import re
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from fewround.columns.definitions import contradicts_order
from fewround.columns.text import match_unicode_forms
from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.nodes import list_columns
from fewround.expressions.period_formats import find_automatic_formats
from fewround.model.design.design import Design, Factor
from fewround.model.design.periods import is_period, keeps_window, order_periods
from fewround.model.formula.parser import Component
from fewround.programs.binding.column_statistics import LabelSummary
from fewround.programs.binding.column_types import find_unstored_orders
from fewround.programs.binding.levels import find_frozen_factor
from fewround.protocol.aggregate import Label
from fewround.protocol.exchange import Steps

_NUMBER = re.compile(r"(?:(?<!\w)-)?(?:\d+(?:\.\d+)?|\binf\b)", re.IGNORECASE)
_THOUSANDS = re.compile(r"(?<![\d.])[1-9]\d{0,2}\.\d{3}(?!\d)")  # 1.500 may mean 1500
_COUNTER = re.compile(r"(\d+|[A-Za-z])(?:$|[.:)_](?!\d)| - (?!\d))")  # as in '1. low' or 'a: low\'
_LEADING_YEAR = re.compile(r"(19|20|21)\d\d\D")
_RANGE_SYNTAX = re.compile(r"[-\u2013+<>=\u2264\u2265()\[\]\s]|\bto\b")


def confirm_missing_orders(
    components: Mapping[str, Component], summaries: dict[str, LabelSummary]
) -> Steps[None]:
    """Ask the files about each ranked text column that has no order in the snapshot's schema.

    The schema that release 0.6.0 has committed does not mark an order that was too long to keep.
    """
    columns = {
        name: list_columns(summary.expression)[0]
        for name, summary in summaries.items()
        if _is_ranked(component := components[name])
        and summary.expression.operator == "column"
        and not (component.levels or component.period)
        and not (summary.category_order or summary.has_unstored_order)
        and any(isinstance(label, str) for label in summary.labels)
    }
    unstored = yield from find_unstored_orders(tuple(columns.values()))
    for name in (name for name, column in columns.items() if column in unstored):
        summaries[name] = dataclasses.replace(summaries[name], has_unstored_order=True)


def _is_ranked(component: Component) -> bool:
    return bool(component.direction or (component.fusion and not component.fusion.is_unordered))


def order_monotonic_levels(
    factor: Factor, component: Component, summary: LabelSummary, frozen: Design | None
) -> Factor:
    """Return `factor` with its `monotonic_levels`, and with its `levels` in that order.

    A `missing` label that only null rows have is not constrained, nor is a label of `period()`
    that is no period.
    """
    if not _is_ranked(component):
        return factor
    labels = [x for x in factor.levels if x != factor.missing_label or x in summary.labels]
    bands = factor.expression.constants[3::2] if factor.expression.operator == "cut" else None
    orders = (component.levels, bands, None if summary.is_unordered else summary.category_order)
    if component.period:
        labels = [label for label in labels if is_period(factor, label)]
    periods = _order_periods(factor, component, labels, find_frozen_factor(factor, frozen))
    if component.period and labels and not component.levels:
        if not (ordered := list(periods)):
            raise _refuse_labels(factor.name, labels)
    else:
        ordered = _sort_labels(factor.name, labels, (*orders, periods), summary.has_unstored_order)
        is_ordered = not (component.levels or summary.is_unordered)
        if is_ordered and contradicts_order(summary.category_order, ordered):
            raise _refuse_labels(factor.name, labels)
    remaining = iter(ordered)
    levels = tuple(next(remaining) if level in labels else level for level in factor.levels)
    indices = [levels.index(level) for level in factor.levels]
    has_reference = component.reference is not None or component.uses_exposure_reference
    return replace(
        factor,
        levels=levels,
        monotonic_levels=tuple(ordered),
        reference_index=indices[factor.reference_index] if has_reference or frozen else 0,
        fallback_index=None if factor.fallback_index is None else indices[factor.fallback_index],
    )


def _order_periods(
    factor: Factor, component: Component, labels: list[Label], saved: Factor | None
) -> Sequence[Label]:
    """Return `labels` in the order of their declared or automatic format, or () without one."""
    formats = factor.period_formats if component.period else find_automatic_formats(labels)
    if not formats:
        return ()
    if component.period and set(labels) <= set(periods := factor.periods or ()):
        return [label for label in periods if label in labels]
    first = component.first_period
    earlier = saved.monotonic_levels if saved and keeps_window(factor, saved, first) else None
    return order_periods(factor, formats[0], labels, earlier or (), first)


def _sort_labels(
    name: str,
    labels: list[Label],
    orders: Iterable[Sequence[Label] | None],
    has_unstored_order: bool,
) -> list[Label]:
    """Use the first of `orders` that has all `labels`, or else the order that they make evident."""
    for order in (match_unicode_forms(item or (), labels) for item in orders):
        if order and set(labels) <= set(order):
            return sorted(labels, key=order.index)
    texts = [label for label in labels if isinstance(label, str)]
    if not texts:
        return sorted(labels, key=lambda label: label or 0)
    if len(texts) == len(labels) and not has_unstored_order and (ordered := _sort_texts(texts)):
        return list(ordered)
    raise _refuse_labels(name, labels)


def _refuse_labels(name: str, labels: list[Label]) -> RefusalError:
    message = (
        f"The labels of {name} have no evident order: {abbreviate_names(map(repr, labels))}."
        " List them in order with C(..., levels=[...]), or use an ordered categorical."
    )
    return RefusalError("invalid_model", message, [name])


def _sort_texts(texts: list[str]) -> list[str] | None:
    if len(texts) == 1:
        return texts
    if ordered := _sort_by_counter(texts):
        return ordered
    grouped = {_THOUSANDS.sub(lambda x: x[0].replace(".", ""), text): text for text in texts}
    ordered = _sort_by_numbers(texts)
    is_ambiguous = ordered != [grouped[text] for text in _sort_by_numbers(list(grouped)) or ()]
    return None if is_ambiguous else ordered


def _sort_by_counter(texts: list[str]) -> list[str] | None:
    """Sort labels that are, or begin with, distinct numbers or letters.

    Letters that are far apart, such as L, M and H, are initials and have no order.
    """
    counters = [match[1] for text in texts if (match := _COUNTER.match(text))]
    if all(map(str.isdecimal, counters)):
        keys = list(map(int, counters))
    elif all(map(str.isalpha, counters)):
        keys = list(map(ord, counters))
        if max(keys) - min(keys) + 1 >= 2 * len(keys):
            return None
    else:
        return None
    if len(set(keys)) < len(texts):
        return None
    return [text for _, text in sorted(zip(keys, texts, strict=True))]


def _sort_by_numbers(texts: list[str]) -> list[str] | None:
    """Sort labels that differ only in a number, a range or a year-first date."""
    by_numbers = {tuple(map(float, _NUMBER.findall(text))): text for text in texts}
    templates = {_RANGE_SYNTAX.sub("", _NUMBER.sub(" ", text)) for text in texts}
    if len(templates) > 1 or len(by_numbers) < len(texts) or () in by_numbers:
        return None
    keys = sorted(by_numbers)
    bounds = [number for key in keys for number in key]
    is_evident = bounds == sorted(bounds) or all(map(_LEADING_YEAR.match, texts))
    return [by_numbers[key] for key in keys] if is_evident else None
