"""The order in which a monotonic term constrains the levels of its factor."""

import re
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Factor
from fewround.model.formula.parser import Component
from fewround.programs.binding.column_statistics import LabelSummary
from fewround.protocol.aggregate import Label

_NUMBER = re.compile(r"(?:(?<!\w)-)?\d+(?:\.\d+)?")
_LEADING_YEAR = re.compile(r"(19|20|21)\d\d\D")
_RANGE_SYNTAX = re.compile(r"[-\u2013+<>=\u2264\u2265()\[\]\s]|\bto\b")


def order_monotonic_levels(
    factor: Factor, component: Component, summary: LabelSummary, is_frozen: bool
) -> Factor:
    """Return `factor` with its `monotonic_levels`, and with its `levels` in that order.

    A `missing` label that only null rows have is not constrained.
    """
    if not component.direction:
        return factor
    labels = [x for x in factor.levels if x != factor.missing_label or x in summary.labels]
    bands = factor.expression.constants[3::2] if factor.expression.operator == "cut" else None
    orders = (component.levels, bands, None if summary.is_unordered else summary.category_order)
    ordered = _sort_labels(factor.name, labels, orders)
    remaining = iter(ordered)
    levels = tuple(next(remaining) if level in labels else level for level in factor.levels)
    indices = [levels.index(level) for level in factor.levels]
    has_reference = component.reference is not None or component.uses_exposure_reference
    return replace(
        factor,
        levels=levels,
        monotonic_levels=tuple(ordered),
        reference_index=indices[factor.reference_index] if has_reference or is_frozen else 0,
        fallback_index=None if factor.fallback_index is None else indices[factor.fallback_index],
    )


def _sort_labels(
    name: str, labels: list[Label], orders: Iterable[Sequence[Label] | None]
) -> list[Label]:
    """Use the first of `orders` that has all `labels`, or else the order that they make evident."""
    for order in orders:
        if order and set(labels) <= set(order):
            return sorted(labels, key=order.index)
    texts = [label for label in labels if isinstance(label, str)]
    if not texts:
        return sorted(labels, key=lambda label: label or 0)
    if len(texts) == len(labels) and (ordered := _sort_texts(texts)):
        return list(ordered)
    message = (
        f"The labels of {name} have no evident order: {abbreviate_names(map(repr, labels))}."
        " List them in order with C(..., levels=[...])."
    )
    raise RefusalError("invalid_model", message, [name])


def _sort_texts(texts: list[str]) -> list[str] | None:
    """Sort single letters, or labels that differ only in a number, range or year-first date."""
    if len(texts) == 1 or any(
        all(re.fullmatch(letter, text) for text in texts) for letter in ("[A-Z]", "[a-z]")
    ):
        return sorted(texts)
    by_numbers = {tuple(map(float, _NUMBER.findall(text))): text for text in texts}
    templates = {_RANGE_SYNTAX.sub("", _NUMBER.sub(" ", text)) for text in texts}
    if len(templates) > 1 or len(by_numbers) < len(texts) or () in by_numbers:
        return None
    keys = sorted(by_numbers)
    bounds = [number for key in keys for number in key]
    is_evident = bounds == sorted(bounds) or all(map(_LEADING_YEAR.match, texts))
    return [by_numbers[key] for key in keys] if is_evident else None
