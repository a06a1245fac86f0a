"""The typed result of a pass, and the flat form in which results travel and merge.

A result is a dataclass. The type of a field decides how the results of disjoint rows merge:

    float, int, FloatArray              addition
    Range                               the smallest interval that contains both
    set, dict of sets                   union
    list of DataError, RangeHashSamples     concatenation
    dataclass, tuple, None              field by field
"""

import dataclasses
import functools
import math
import sys
from collections.abc import Collection, Iterator, Sequence
from itertools import zip_longest
from typing import Any, TypeVar, cast

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.errors import ReasonCode
from fewround.limits import MAXIMUM_LABEL_BYTES
from fewround.protocol.datasets import RowRange
from fewround.protocol.hash_samples import HashSample
from fewround.protocol.sparse_sums import BlockPattern, add_sparse_sums, drop_zero_blocks

FloatArray = NDArray[np.float64]
Label = bool | int | float | str | None
Result = TypeVar("Result")

NO_SUMS = np.zeros(0)
_SEQUENTIAL_ADDEND_LIMIT = 16
_LABEL_BYTES = 128
_LIMIT_KEY = "label_limit"
_NO_MAXIMUM = -sys.float_info.max  # messages have no infinities


class DataError(Struct, frozen=True):
    """Rows that cannot be used. It never carries a row's values."""

    code: ReasonCode
    column: str
    problem: str  # a complete sentence, with a hint, that is the same for every block
    block_id: str = ""  # empty if the problem is not specific to a block
    row_count: int = 0


EXCESS_LABELS = DataError(
    "limit_exceeded",
    "",
    f"The labels of all factors together exceed the limit of {MAXIMUM_LABEL_BYTES >> 20} MiB, which"
    " is about a million labels. Use fewer columns that have tens of thousands of levels.",
)


@dataclasses.dataclass(slots=True)
class Range:
    """The extremes of a set of numbers. The range of no numbers is false."""

    minimum: float = math.inf
    maximum: float = -math.inf

    def __bool__(self) -> bool:
        return self.minimum <= self.maximum

    def extend(self, minimum: float, maximum: float) -> None:
        self.minimum = min(self.minimum, float(minimum))
        self.maximum = max(self.maximum, float(maximum))


_NUMBER_TYPES = float, int
_LEAF_TYPES = frozenset({*_NUMBER_TYPES, np.ndarray, set, Range})  # the usual ones


class RangeHashSamples(list[tuple[RowRange, HashSample]]):
    """The hash samples of disjoint ranges. A result has at most one such field."""


class Aggregate(Struct, array_like=True):
    """A packed result. The coordinator's time per reply grows with its number of arrays."""

    sums: FloatArray = field(default_factory=lambda: NO_SUMS)
    maxima: list[float] = []  # a minimum is negated
    labels: dict[str, set[Label]] = {}
    errors: list[DataError] = []  # an aggregate with errors needs no other field
    samples: list[tuple[RowRange, HashSample]] = []
    # In a reply, the blocks of which `sums` consists. `merge_aggregates` restores the others.
    pattern: BlockPattern | None = None

    @property
    def shape(self) -> tuple[int, int]:
        size = self.pattern.size if self.pattern else self.sums.size
        return size if self.sums.ndim == 1 else -1, len(self.maxima)

    def estimate_bytes(self) -> int:
        """Return about the memory of its sums and labels."""
        return self.sums.nbytes + sum(map(measure_labels, self.labels.values()))

    def is_finite(self) -> bool:
        return bool(np.isfinite(self.sums).all()) and all(map(math.isfinite, self.maxima))


def measure_labels(labels: Collection[Label]) -> int:
    """Return about the memory of a set of `labels`, in bytes."""
    return _LABEL_BYTES * len(labels) + sum(len(x) for x in labels if isinstance(x, str))


def limit_labels(count: int) -> dict[str, int]:
    """Return the metadata of a field whose sets may omit labels once they have over `count`."""
    return {_LIMIT_KEY: count}


def list_label_limits(template: object) -> dict[str, int]:
    """Return each count of `limit_labels`, by the part of its labels' keys before the colon."""
    limits = enumerate(_iterate_label_limits(template, None))
    return {str(index): limit for index, limit in limits if limit is not None}


def pack_result(result: object) -> Aggregate:
    aggregate = Aggregate()
    numbers: list[float] = []  # adjacent numbers are converted together
    arrays: list[Any] = [numbers]
    for index, leaf in enumerate(_list_leaves([result], [])):
        if isinstance(leaf, _NUMBER_TYPES):
            numbers.append(leaf)
        elif isinstance(leaf, Range):
            aggregate.maxima += (-leaf.minimum, leaf.maximum) if leaf else (_NO_MAXIMUM,) * 2
        elif isinstance(leaf, set | dict):
            sets = leaf if isinstance(leaf, dict) else {"": leaf}
            aggregate.labels |= {f"{index}:{key}": labels for key, labels in sets.items() if labels}
        elif isinstance(leaf, RangeHashSamples):
            aggregate.samples += leaf
        elif isinstance(leaf, list):
            aggregate.errors += leaf
        else:
            arrays += np.ravel(leaf), (numbers := [])
    aggregate.sums = np.concatenate(arrays, dtype=np.float64)
    return aggregate


def unpack_result(aggregate: Aggregate, template: Result) -> Result:
    """Return `aggregate` as a result with the fields and array shapes of `template`."""
    leaves: list[Any] = []
    maxima, position = iter(aggregate.maxima), 0
    for index, leaf in enumerate(_list_leaves([template], [])):
        if isinstance(leaf, _NUMBER_TYPES):
            leaves.append(type(leaf)(aggregate.sums[position]))
            position += 1
        elif isinstance(leaf, Range):
            leaves.append(Range(-next(maxima), next(maxima)) or Range())
        elif isinstance(leaf, set):
            leaves.append(aggregate.labels.get(f"{index}:", set()))
        elif isinstance(leaf, dict):
            prefix, items = f"{index}:", aggregate.labels.items()
            leaves.append(
                {key[len(prefix) :]: set_ for key, set_ in items if key.startswith(prefix)}
            )
        elif isinstance(leaf, RangeHashSamples):
            leaves.append(RangeHashSamples(aggregate.samples))
        elif isinstance(leaf, list):
            leaves.append(aggregate.errors)
        else:
            values = aggregate.sums[position : (position := position + np.size(leaf))]
            is_array = isinstance(leaf, np.ndarray)
            leaves.append(values.reshape(leaf.shape) if is_array else type(leaf)(values[0]))
    return cast(Result, _replace_leaves(template, iter(leaves)))


def compact_aggregate(aggregate: Aggregate) -> Aggregate:
    """Return `aggregate` without its blocks of zeros, if it has many."""
    sums, pattern = drop_zero_blocks(aggregate.sums)
    return replace(aggregate, sums=sums, pattern=pattern) if pattern else aggregate


def merge_aggregates(aggregates: Sequence[Aggregate]) -> Aggregate:
    """Return the aggregate of the union of disjoint row sets, adding pairwise in their order."""
    merged = Aggregate(errors=[error for aggregate in aggregates for error in aggregate.errors])
    if merged.errors:
        return merged
    merged.samples = [sample for aggregate in aggregates for sample in aggregate.samples]
    # Replies that have passed through a relay share most of their sets, or the whole dict.
    mappings = {id(aggregate.labels): aggregate.labels for aggregate in aggregates}
    sets = {(name, id(x)): x for mapping in mappings.values() for name, x in mapping.items()}
    for (name, _), labels in sets.items():
        merged.labels.setdefault(name, set()).update(labels)
    if patterns := [aggregate.pattern for aggregate in aggregates if aggregate.pattern]:
        addends = [(x.sums, x.pattern) for x in aggregates if x.sums.size]
        merged.sums = add_sparse_sums(patterns[0].size, addends)
    elif arrays := [aggregate.sums for aggregate in aggregates if aggregate.sums.size]:
        merged.sums = _add_pairwise(arrays)
    merged.maxima = list(map(max, zip(*(item.maxima for item in aggregates), strict=True)))
    return merged


def _add_pairwise(arrays: Sequence[FloatArray]) -> FloatArray:
    """Return a new array, whose rounding error grows with the logarithm of `len(arrays)`."""
    if len(arrays) <= _SEQUENTIAL_ADDEND_LIMIT:
        total, addends = arrays[0].copy(), arrays[1:]
    else:
        middle = len(arrays) // 2
        total, addends = _add_pairwise(arrays[:middle]), [_add_pairwise(arrays[middle:])]
    for addend in addends:
        total += addend
    return total


@functools.cache
def _list_field_names(node_type: type) -> tuple[str, ...] | None:
    if dataclasses.is_dataclass(node_type) and node_type is not Range:
        return tuple(item.name for item in dataclasses.fields(node_type))
    return None


def _list_children(node: Any) -> Sequence[Any] | None:
    if (names := _list_field_names(node.__class__)) is not None:
        return [getattr(node, name) for name in names]
    return () if node is None else node if isinstance(node, tuple) else None


def _list_leaves(nodes: Sequence[Any], leaves: list[Any]) -> list[Any]:
    """Append those of `nodes` to `leaves`, and return it."""
    for node in nodes:
        if type(node) in _LEAF_TYPES or (children := _list_children(node)) is None:
            leaves.append(node)
        else:
            _list_leaves(children, leaves)
    return leaves


@functools.cache
def _list_field_limits(node_type: type) -> tuple[int | None, ...]:
    fields = dataclasses.fields(node_type) if dataclasses.is_dataclass(node_type) else ()
    return tuple(item.metadata.get(_LIMIT_KEY) for item in fields)


def _iterate_label_limits(node: Any, limit: int | None) -> Iterator[int | None]:
    if (children := _list_children(node)) is None:
        yield limit
        return
    for child, child_limit in zip_longest(children, _list_field_limits(node.__class__)):
        yield from _iterate_label_limits(child, child_limit)


def _replace_leaves(node: Any, leaves: Iterator[Any]) -> Any:
    if (children := _list_children(node)) is None:
        return next(leaves)
    values = [
        next(leaves) if type(child) in _LEAF_TYPES else _replace_leaves(child, leaves)
        for child in children
    ]
    return (
        tuple(values) if isinstance(node, tuple) else None if node is None else type(node)(*values)
    )
