"""The roles of a segment's columns, from its first rows. They change speed, and never a result."""

import re
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import NUMERIC_KINDS, TIME_KINDS, get_values, is_entirely_null
from fewround.protocol.rows import Column
from fewround.segments.format import ColumnPlan, Role, SegmentHints

SAMPLE_ROW_COUNT = 2**16
MAXIMUM_CLASS_COUNT = 3  # of a period that costs less as an entry than as a key
_MAXIMUM_DICTIONARY_SIZE = 4096  # of numbers in the sample
_MAXIMUM_FACTOR_SIZE = 32  # of numbers that the cells may have
_MAXIMUM_SPARSE_SHARE = 0.06
_MAXIMUM_SPARSE_RESPONSE_SHARE = 0.2
_MINIMUM_IDENTIFIER_COUNT = 2048
_MINIMUM_FREE_TEXT_COUNT = 64  # of distinct values
_MAXIMUM_KEY_BYTES = 40  # of a table that is packed whole; a wider one packs its hinted columns
_MINIMUM_EXPOSURE_COUNT = 8  # of distinct values
_MAXIMUM_PERIOD_YEARS = 0.26
_FLAG_NAME = re.compile("^(is|has)_|flag|_ind$", re.IGNORECASE)
_CLAIM_NAME = re.compile("claim|clm|loss", re.IGNORECASE)
_EXPOSURE_NAME = re.compile("expo", re.IGNORECASE)
_PERIOD_NAME = re.compile("month|period|year|quarter|date|week|day|time|snapshot", re.IGNORECASE)
_PERIOD_VALUE = re.compile(r"(19|20)\d\d($|[-_/. ]?[QqMmWw]?\d)")


class _Sample:
    """A column's first rows."""

    def __init__(self, column: Column) -> None:
        self.column = column
        has_labels = column.kind == "string"
        self.values = column.values if has_labels else get_values(column)
        is_valid = np.ones(len(self.values), np.bool_) if column.nulls is None else ~column.nulls
        self.distinct, self.counts = np.unique(self.values[is_valid], return_counts=True)
        self.valid_share = float(is_valid.mean())
        self.is_changed = (self.values[1:] != self.values[:-1]) | (is_valid[1:] != is_valid[:-1])

    def find_sparse_role(self, maximum_share: float) -> Role | None:
        if self.valid_share <= maximum_share:
            return "sparse_null"
        zero_count = self.counts[self.distinct == 0].sum()
        is_sparse = zero_count >= (1 - maximum_share) * len(self.values)
        return "sparse" if is_sparse and self.column.kind in NUMERIC_KINDS else None

    def is_free_text(self) -> bool:
        """Return whether few of the values repeat, as in notes or the identifiers of claims."""
        limit = max(_MINIMUM_FREE_TEXT_COUNT, self.counts.sum() / 2)
        return bool(self.column.kind == "string" and len(self.distinct) > limit)

    def is_exposure(self, name: str) -> bool:
        """Return whether most rows have a whole period, as a fraction of a year or as 1."""
        if self.column.kind != "float" or 2 * self.counts.max(initial=0) <= len(self.values):
            return False
        common = self.distinct[self.counts.argmax()]
        is_whole = 0 < common < _MAXIMUM_PERIOD_YEARS or (common == 1 == self.distinct[-1])
        is_typical = is_whole and len(self.distinct) >= _MINIMUM_EXPOSURE_COUNT
        return bool(is_typical or _EXPOSURE_NAME.search(name))

    def is_identifier(self) -> bool:
        limit = max(_MINIMUM_IDENTIFIER_COUNT, len(self.values) // 32)
        is_whole = self.column.kind != "float" or (
            self.values.dtype == np.float64 and (self.distinct == np.rint(self.distinct)).all()
        )
        return bool(len(self.distinct) > limit and is_whole)

    def has_times(self) -> bool:
        first = str(get_values(self.column)[0])
        return bool(self.column.kind in TIME_KINDS or _PERIOD_VALUE.match(first))

    def is_period(self, name: str) -> bool:
        return self.has_times() or bool(_PERIOD_NAME.search(name))

    def is_short_period(self, name: str) -> bool:
        """Return whether the column seems to be a year, which would only divide the cells."""
        is_short = len(self.distinct) <= MAXIMUM_CLASS_COUNT
        return is_short and self.has_times() and bool(_PERIOD_NAME.search(name))


def is_flag(name: str, column: Column) -> bool:
    """Return whether the column seems to be a predictor, even if it is mostly zero."""
    has_flag_values = column.kind == "boolean" or _FLAG_NAME.search(name)
    return bool(has_flag_values and not _CLAIM_NAME.search(name))


def choose_roles(
    columns: Mapping[str, Column], source_starts: NDArray[np.intp], hints: SegmentHints
) -> ColumnPlan:
    """`columns` has the first rows, whose sources after the first start at `source_starts`."""
    hinted = hints.list_names()
    samples = {name: _Sample(column) for name, column in columns.items()}
    plan, is_repeated = ColumnPlan(), _find_repeated_rows(samples)
    for name, sample in samples.items():
        is_constant = sample.is_changed.sum() == sample.is_changed[source_starts - 1].sum()
        is_small = len(sample.distinct) <= _MAXIMUM_DICTIONARY_SIZE
        is_response = name in hints.response_names
        share = _MAXIMUM_SPARSE_RESPONSE_SHARE if is_response else _MAXIMUM_SPARSE_SHARE
        is_measure = name in hints.measure_names
        is_predictor = name in hints.key_names or sample.column.is_partition
        is_predictor |= not is_response and (is_measure or is_flag(name, sample.column))
        if not is_predictor and (role := sample.find_sparse_role(share)):
            if name in hinted or not sample.is_free_text():
                plan.roles[name] = role
        elif is_response and not is_measure:
            plan.roles[name] = "key"
        elif is_constant and sample.valid_share and sample.is_period(name):
            plan.roles[name] = "entry"
            plan.period_names.append(name)
        elif sample.valid_share and sample.is_short_period(name):
            plan.roles[name] = "entry"
        elif is_small and (is_measure or (name not in hinted and sample.is_exposure(name))):
            plan.roles[name] = "entry"
            plan.measure_names.add(name)
        elif name not in hinted and sample.is_identifier():
            continue
        elif is_repeated is not None and sample.is_changed[is_repeated].mean() > 0.5:
            if is_small and sample.is_period(name):
                plan.roles[name] = "entry"
            elif name in hinted:
                plan.roles[name] = "key"
        elif is_constant and name not in hinted and not sample.column.is_partition:
            plan.roles[name] = "entry"
            plan.measure_names.add(name)
        else:
            plan.roles[name] = "key"
    _plan_keys(plan, samples, hints)
    return plan


def _plan_keys(plan: ColumnPlan, samples: Mapping[str, _Sample], hints: SegmentHints) -> None:
    hinted = hints.list_names()
    byte_counts = {}
    for name in plan.list_names("key"):
        sample = samples[name]
        count, kind = len(sample.distinct), sample.column.kind
        is_repeating = count <= min(_MAXIMUM_DICTIONARY_SIZE, max(len(sample.values) // 4, 16))
        byte_counts[name] = float(sample.values.itemsize)
        if kind in ("string", "boolean") or is_repeating or is_entirely_null(sample.column):
            plan.dictionary_names.add(name)
            byte_counts[name] = count.bit_length() / 8
            is_number = name in hints.numeric_names | hints.measure_names | hints.response_names
            is_level = count <= _MAXIMUM_FACTOR_SIZE and (kind != "float" or name in hinted)
            if kind == "string" or (is_level and not is_number):
                plan.factor_names.append(name)
    if hinted and sum(byte_counts.values()) > _MAXIMUM_KEY_BYTES:
        for name in byte_counts.keys() - hinted:
            del plan.roles[name]
    plan.factor_names = sorted(
        filter(plan.roles.__contains__, plan.factor_names),
        key=lambda name: (name not in hinted, len(samples[name].distinct)),
    )


def _find_repeated_rows(samples: Mapping[str, _Sample]) -> NDArray[np.bool_] | None:
    """Return which rows seem to be their predecessors' next months, if most are."""
    changes = [item.is_changed for item in samples.values() if len(item.distinct) > 2]
    changes = [is_changed for is_changed in changes if is_changed.mean() > 0.01]
    if len(changes) < 4:
        return None
    is_repeated = np.mean(changes, axis=0) <= 0.25
    return is_repeated if is_repeated.mean() > 0.5 else None
