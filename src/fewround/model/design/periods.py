"""Time factors: which labels are periods, their order in time, and the level of a later period."""

import re
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from fewround.expressions.month_names import MONTHS
from fewround.expressions.nodes import list_columns
from fewround.model.design.design import Design, Factor, Term
from fewround.model.design.digit_dates import count_steps, infer_date_format, parse_digit_date
from fewround.protocol.aggregate import Label

# A year, alone or with a quarter, month, week or day: 2031, 203101, '2031-01-15', '2031Q1'.
_PERIOD = re.compile(r"(19|20|21)\d\d(\d{1,2}|\d{4}|([-_/. ]?[QHMW]|[-_/.])\d.*)?", re.IGNORECASE)
_PERIOD_WORDS = frozenset({"year", "quarter", "month", "week", "date", "period"})
_CYCLE_LENGTHS = {"quarter": 4, "month": 12, "week": 53}
# How far a running number may exceed the largest fitted one. More is a code, such as 999.
_MINIMUM_HORIZON = 12
_NUMERIC_PLACEHOLDER = re.compile(r"(-\d+|0+|9+[6-9]|9999\d+)(\.0)?")
_TEXT_PLACEHOLDER = re.compile(r"|missing|n/?a[nt]?|none|null|other|unk(nown)?|9999\D.*")
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_TOKEN = re.compile(r"[0-9]+|[^\W\d_]+")
_YEAR = re.compile(r"((?:19|20|21)\d\d)(\d{1,4})?")
# Digits such as 15012031, whose month may be either field.
_DAY_AND_YEAR = re.compile(r"(?!19|20|21)[0-3]?\d[0-3]\d(19|20|21)\d\d")

# A label's position in time: its year, then its other fields. A label without a year, such as 11,
# 'Nov' or 'Q4', has the key (0, number), and may recur.
_Key = tuple[float, ...]


def is_period(factor: Factor, label: Label) -> bool:
    """Return whether `factor` is a time factor of which `label` can be a level."""
    levels = [level for level in factor.levels if level != factor.missing_label]
    if levels and all(_PERIOD.fullmatch(str(level)) for level in levels):
        if pattern := _infer_digit_format(factor.levels, factor.missing_label):
            return _parse_digits(pattern, label) is not None
        return bool(_PERIOD.fullmatch(str(label)))
    return not _PERIOD_WORDS.isdisjoint(_list_words(factor))


def select_periods(factor: Factor, labels: Sequence[Label]) -> list[Label]:
    """Omit placeholders, and the label of null rows unless it is a date."""
    labels = [x for x in labels if x != factor.missing_label or _PERIOD.fullmatch(str(x))]
    if not (labels and is_period(factor, labels[0])):
        return []
    keys = _parse_labels(factor, [x for x in labels if not _resembles_placeholder(x)])
    if not keys or 2 * len(keys) <= len(labels) or factor.expression.operator == "cut":
        return labels
    return [x for x in labels if not _is_placeholder(factor, x, keys)]


def _resembles_placeholder(label: Label) -> bool:
    text = str(label).lower()
    return bool(_TEXT_PLACEHOLDER.fullmatch(text) or _NUMERIC_PLACEHOLDER.fullmatch(text))


def _is_placeholder(factor: Factor, label: Label, keys: Sequence[_Key]) -> bool:
    """A number such as 99 or 0 is a period if it continues `keys`."""
    if not _NUMERIC_PLACEHOLDER.fullmatch(str(label)) or (largest := max(keys))[0]:
        return _resembles_placeholder(label)
    if value := float(str(label)):
        step = np.diff(sorted(key[1] for key in keys)).max(initial=_MINIMUM_HORIZON)
        return not 0 < value <= largest[1] + step
    lengths = _list_cycle_lengths(factor)
    # A cycle that starts at 0 ends one earlier. Most years have no week 53.
    return all(min(largest[1] + 1, 52) != min(x, 52) for x in lengths or (12, 13))


def order_periods(factor: Factor, previous: Factor | None = None) -> tuple[Label, ...]:
    """Return the periods of `factor`, earliest first, without those whose order is unknown.

    `previous` is the factor in the preceding fit. It shows which labels arrived earlier.
    """
    labels = select_periods(factor, factor.levels)
    earlier = _get_order(previous) if previous else ()
    if (keys := _parse_labels(factor, labels)) is None:
        added = set(labels).difference(earlier, previous.levels if previous else ())
        return (*(x for x in earlier if x in labels), *added) if len(added) <= 1 else ()
    if previous and earlier:  # 0 was a placeholder until 11 arrived, and is not the latest
        zeros = [x for x in previous.levels if x in labels and _parse_label(factor, x) == (0, 0)]
        earlier = (*(x for x in zeros if x not in earlier), *earlier)
    first = _find_first_key(factor, sorted(keys), _parse_labels(factor, earlier))
    ranks = {label: (key < first, key) for label, key in zip(labels, keys, strict=True)}
    return tuple(sorted(labels, key=ranks.__getitem__))


def find_latest_period(factor: Factor, excluded: Sequence[Label] = ()) -> int | None:
    """Return the level index of the latest period, or None if there is none or it is unknown."""
    levels = set(factor.levels).difference(excluded)
    periods = [label for label in _get_order(factor) if label in levels]
    return factor.levels.index(periods[-1]) if periods else None


def map_later_periods(factor: Factor, labels: Sequence[Label]) -> dict[Label, int]:
    """Return the index of the latest period for each of `labels` that is a period after it.

    This includes the periods that a refit merged into it because they had no claim.
    """
    if has_declared_fallback(factor) or (index := find_latest_period(factor)) is None:
        return {}
    periods, known = select_periods(factor, factor.levels), {*factor.levels, factor.missing_label}
    labels = [label for label in labels if label not in known and is_period(factor, label)]
    if (keys := _parse_labels(factor, periods)) is None:
        order = [str(x) for x in _get_order(factor)]
        if len(order) > 1 and all(map(str.isdecimal, order)) and order == sorted(order, key=int):
            # Release 0.4.0 sorted ambiguous digits, so a smaller one may follow another period.
            labels = [x for x in labels if str(x).isdecimal() and int(str(x)) >= int(order[-1])]
        return dict.fromkeys(labels, index)
    latest, cycle_length = _parse_label(factor, factor.levels[index]), _get_cycle(factor, keys)
    if len(keys) == cycle_length and any(_parse_label(factor, x) == (0, 0) for x in factor.levels):
        cycle_length = None  # a running index from 0

    def is_later(key: _Key | None) -> bool:
        if key is None or key in keys or bool(key[0]) != bool(keys[0][0]):
            return False
        if cycle_length and not 1 <= key[1] <= cycle_length:
            return False
        horizon = max(len(keys), _MINIMUM_HORIZON)
        if not (cycle_length or key[0]) and count_steps(max(keys)[1], key[1]) > horizon:
            return False
        default = max(keys) if cycle_length else None
        return max((other for other in keys if other < key), default=default) == latest

    merged = set(factor.periods or ())
    return {x: index for x in labels if x in merged or is_later(_parse_label(factor, x))}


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


def _get_order(factor: Factor) -> tuple[Label, ...]:
    return order_periods(factor) if factor.periods is None else factor.periods


def _list_words(factor: Factor) -> list[str]:
    names = [factor.name, factor.expression.operator, *list_columns(factor.expression)]
    return [word.lower() for word in _WORD.findall(" ".join(names))]


def _parse_labels(factor: Factor, labels: Sequence[Label]) -> list[_Key] | None:
    """Return None unless every label has a key, and all or none of the keys have a year."""
    keys = [key for label in labels if (key := _parse_label(factor, label))]
    return keys if len(keys) == len(labels) and len({not key[0] for key in keys}) == 1 else None


def _parse_label(factor: Factor, label: Label) -> _Key | None:
    if factor.expression.operator == "cut":  # its bands ascend, and do not recur
        bands = factor.expression.constants[3::2]
        return (1, bands.index(label)) if label in bands else None
    if pattern := _infer_digit_format(factor.levels, factor.missing_label):
        return _parse_digits(pattern, label)
    if isinstance(label, bool) or _DAY_AND_YEAR.fullmatch(str(label)):
        return None
    if isinstance(label, int | float):
        if not _YEAR.fullmatch(whole := f"{label // 1:.0f}"):
            return (0, label)
        return (int(whole[:4]), int(whole[4:] or 0) + label % 1)
    tokens = [MONTHS.get(token, token) for token in _TOKEN.findall(str(label).lower())]
    fields = [token for token in tokens if token.isdecimal()]
    if len(fields) == 2 and not _YEAR.fullmatch(fields[0]):  # such as 'Jan 2031' or 'Q1 2031'
        fields.reverse()
    if fields and (year := _YEAR.fullmatch(fields[0])):
        return tuple(int(field) for field in (*year.groups(), *fields[1:]) if field)
    return (0, int(fields[0])) if len(fields) == 1 else None


def _parse_digits(pattern: str, label: Label) -> _Key | None:
    day = parse_digit_date(pattern, label)
    return (day.year, day.month, day.day) if day else None


@lru_cache(maxsize=16)
def _infer_digit_format(levels: tuple[Label, ...], missing_label: Label) -> str | None:
    """Return the pattern of `levels` if they are digits that do not begin with a full year."""
    labels = [x for x in levels if x != missing_label and not _resembles_placeholder(x)]
    return infer_date_format(labels)


def _get_cycle(factor: Factor, keys: Sequence[_Key]) -> int | None:
    """Return the number of periods in a year if `keys` are quarters, months or weeks of a year."""
    lengths = _list_cycle_lengths(factor)
    return next((x for x in lengths if all(not k[0] and 1 <= k[1] <= x for k in keys)), None)


def _list_cycle_lengths(factor: Factor) -> list[int]:
    words = _list_words(factor)
    words += ["month" for label in factor.levels if str(label).lower() in MONTHS]
    words += ["quarter" for label in factor.levels if re.fullmatch("[Qq][1-4]", str(label))]
    return [length for word, length in _CYCLE_LENGTHS.items() if word in words]


def _find_first_key(factor: Factor, keys: list[_Key], earlier: list[_Key] | None) -> _Key:
    """Return where the order of the sorted `keys` begins. Smaller keys follow the largest one."""
    if keys[0][0]:
        return keys[0]
    if keys[:2] == [(0, 0), (0, 1)]:  # 0 precedes 1, whether it is a period or a placeholder
        start = _find_first_key(factor, keys[1:], [key for key in earlier or () if key != keys[0]])
        return keys[0] if start == keys[1] else start
    first = earlier[0] if earlier else None
    if (cycle_length := _get_cycle(factor, keys)) is None:
        return first or keys[0]
    cycle_length = min(cycle_length, 52)  # most years have no week 53
    gaps = np.diff([key[1] for key in keys], prepend=keys[-1][1] - cycle_length)
    is_consecutive = np.count_nonzero(gaps > 1) == 1
    return first if first and not is_consecutive else keys[int(gaps.argmax())]
