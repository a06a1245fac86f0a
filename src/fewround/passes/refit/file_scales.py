"""The magnitudes of columns in the files of a delivery, in a reply that does not grow with them."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.expressions.nodes import create_column
from fewround.model.design.design import (
    Design,
    EncodedBatch,
    Input,
    Roles,
    create_unscaled_variable,
)
from fewround.model.design.selection import ColumnPlan, Selection, create_selection_roles
from fewround.passes.contract import SegmentSelection
from fewround.passes.entry_conditions import apply_entry_conditions
from fewround.passes.magnitudes import (
    MINIMUM_SCALE_VALUE_COUNT,
    compute_logarithms,
    create_measuring_roles,
    sample_logarithms,
)
from fewround.passes.refit.entry_sums import sum_by_entry
from fewround.passes.refit.outlier_files import OutlierIds, add_outliers
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.rows import Batch

MINIMUM_UNIT_ROW_COUNT = 1000  # fewer values of a skewed column may all be small
# Of two geometric means. It is below the factor of 100 between units, since correct files vary too.
SCALE_FACTOR = 50.0
# A segment's sample has at least this many merged rows, and this many rows of each larger file.
_SEGMENT_SAMPLE_COUNT, _FILE_SAMPLE_COUNT = 2**18, 2**8


@dataclass(slots=True)
class FileScales:
    logarithm_totals: FloatArray  # by `DeliveryRequest.block_ids`
    value_counts: FloatArray
    logarithms: Range = field(default_factory=Range)  # of the sampled values
    # The unlisted files, by the part that one task has read: those `SCALE_FACTOR` from the
    # previous fit, and the mean logarithms of the others that have enough values.
    outlier_ids: OutlierIds = field(default_factory=dict)
    part_logarithms: Range = field(default_factory=Range)
    # The total logarithm and the count of the values in files that have too few for a mean of their
    # own: of those `SCALE_FACTOR` below the previous fit, and of those above it.
    pooled_sums: FloatArray = field(default_factory=lambda: np.zeros((2, 2)))


class ScaleAccumulator(NamedTuple):
    name: str
    typical: float  # the geometric mean in the previous fit
    result: FileScales
    indices: Mapping[str, int]  # of each listed block's total; the others share the first

    def add_files(self, block_ids: Sequence[str], totals: FloatArray, counts: FloatArray) -> None:
        result, indices = self.result, np.array([self.indices.get(x, -1) for x in block_ids])
        np.add.at(result.logarithm_totals, np.maximum(indices, 0), totals)
        np.add.at(result.value_counts, np.maximum(indices, 0), counts)
        means = totals / np.maximum(counts, 1)
        scores = means - math.log(self.typical)
        is_pooled = (counts > 0) & (counts < MINIMUM_SCALE_VALUE_COUNT)
        for sums, sign in zip(result.pooled_sums, (-1, 1), strict=True) if is_pooled.any() else ():
            is_beyond = is_pooled & (sign * scores >= math.log(SCALE_FACTOR))
            sums += totals[is_beyond].sum(), counts[is_beyond].sum()
        is_unlisted = (indices < 0) & (counts >= MINIMUM_SCALE_VALUE_COUNT)
        is_outlier = is_unlisted & (abs(scores) >= math.log(SCALE_FACTOR))
        add_outliers(result.outlier_ids, block_ids, scores, is_outlier)
        if len(usual := means[is_unlisted & ~is_outlier & (counts >= MINIMUM_UNIT_ROW_COUNT)]):
            result.part_logarithms.extend(usual.min(), usual.max())

    def add_logarithms(self, logarithms: FloatArray) -> None:
        if len(logarithms):
            self.result.logarithms.extend(logarithms.min(), logarithms.max())


@contextmanager
def accumulate_scales(
    accumulators: Sequence[ScaleAccumulator], design: Design
) -> Iterator[Callable[[Batch], None]]:
    """Yield the function that takes each batch, which must have the id of its block."""
    plan = ColumnPlan(create_selection_roles(design.roles), ())
    sums = defaultdict[str, FloatArray](lambda: np.zeros((len(accumulators), 2)))  # by block id

    def add_batch(batch: Batch) -> None:
        selection = Selection(batch, plan, False)
        for index, accumulator in enumerate(accumulators):
            logarithms, weights = sample_logarithms(batch, accumulator.name, plan, selection)
            sums[batch.block_id][index] += weights @ logarithms, weights.sum()
            accumulator.add_logarithms(logarithms)

    yield add_batch
    for index, accumulator in enumerate(accumulators if sums else ()):
        accumulator.add_files(list(sums), *np.transpose([item[index] for item in sums.values()]))


def add_segment_scales(
    accumulators: Sequence[ScaleAccumulator],
    design: Design,
    selection: SegmentSelection,
    check_interrupt: Callable[[], None],
) -> None:
    """Like `accumulate_scales`. Only the response of `design` may read a sparse column."""
    segment = selection.segment
    row_count = min(stop - start for _, start, stop in selection.ranges)
    stride = min(
        segment.merged_row_count // _SEGMENT_SAMPLE_COUNT,
        max(row_count, MINIMUM_UNIT_ROW_COUNT) // _FILE_SAMPLE_COUNT,
    )
    stride |= 1  # so that it visits every lane
    groups = defaultdict[Roles, list[ScaleAccumulator]](list)
    for accumulator in accumulators:
        groups[create_measuring_roles(design.roles, accumulator.name)].append(accumulator)
    for roles, members in groups.items():
        is_read, reading = apply_entry_conditions(selection, roles)
        inputs = (Input(item.name, create_column(item.name)) for item in members)
        variables = tuple(map(create_unscaled_variable, inputs))
        columns = replace(design, factors=(), variables=variables, terms=(), roles=reading)
        list_values = partial(_list_values, members)
        table = sum_by_entry(segment, is_read, columns, list_values, check_interrupt, False, stride)
        if table is not None:
            totals = np.zeros((len(segment.sources), table.shape[1]))
            np.add.at(totals, segment.entries.source_indices, stride * table)
            block_ids = [source[0] for source in segment.sources]
            for index, accumulator in enumerate(members):
                accumulator.add_files(block_ids, *totals.T[2 * index : 2 * index + 2])


def _list_values(
    accumulators: Sequence[ScaleAccumulator], rows: EncodedBatch
) -> list[NDArray[Any]]:
    values: list[NDArray[Any]] = []
    for accumulator, column in zip(accumulators, rows.variables, strict=True):
        logarithms, has_unit = compute_logarithms(column)
        accumulator.add_logarithms(logarithms[has_unit])
        values += [logarithms, has_unit]
    return values
