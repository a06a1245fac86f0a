"""The pass that counts each level's rows, and finds its parents and the heavy cells."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.kernels.level_sums import (
    PARTNER,
    ROW_COUNT,
    WEIGHT,
    Levels,
    add_level_sums,
    count_partners,
    create_partner_slots,
    read_levels,
)
from fewround.limits import MAXIMUM_WIDE_LEVEL_COUNT
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import count_response_classes, find_response_classes
from fewround.protocol.aggregate import FloatArray, Label, limit_labels

# A cell's score is its weight beyond independence, over the geometric mean of its levels' weights.
HEAVY_CELL_SCORE = 0.05
_MINIMUM_CELL_ROW_COUNT = 10  # so that no cell of a reply is a single row
_SEARCHED_ROW_COUNT = 100  # at least, for the mean level; the search skips further rows
_CONFLICT_COUNT = 8  # of a batch's rows whose level has another parent; a refusal names some
# With more pairs than levels, some level has two parents. With more than two cells for each level
# of both factors, the search is repeated. Any choice of heavy cells gives a valid fit.
_PAIR_LIMIT = limit_labels(5 * MAXIMUM_WIDE_LEVEL_COUNT)


@dataclass(slots=True)
class LevelCounts:
    # Of each block: the rows of each level, and then those in each of `find_response_classes`.
    counts: tuple[FloatArray, ...]
    # By the index of a further factor: level index * its level count + its level index.
    parents: dict[str, set[Label]] = field(default_factory=dict, metadata=_PAIR_LIMIT)
    cells: set[Label] = field(default_factory=set, metadata=_PAIR_LIMIT)  # the same for both blocks


class LevelCountsRequest(DesignRequest[LevelCounts], frozen=True):
    """Each of `blocks` has the index of a factor, and then of those that its levels determine."""

    blocks: tuple[tuple[int, ...], ...]
    # Of each block's levels, on all workers. A task's rows alone must then make a cell heavy.
    pooled_row_counts: tuple[FloatArray, ...] = ()

    def create_result(self) -> LevelCounts:
        class_count = count_response_classes(get_family(self.design.specification))
        return LevelCounts(tuple(np.zeros((1 + class_count, size)) for size in self._list_sizes()))

    def _list_sizes(self) -> list[int]:
        return [len(self.design.factors[indices[0]].levels) for indices in self.blocks]

    @contextmanager
    def accumulate(
        self, result: LevelCounts, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        family, sizes = get_family(self.design.specification), self._list_sizes()
        finders = [
            {index: _ParentFinder(size, len(self.design.factors[index].levels)) for index in others}
            for size, (_, *others) in zip(sizes, self.blocks, strict=True)
        ]
        search = _CellSearch(sizes, row_count) if len(sizes) == 2 else None

        def add_batch(batch: EncodedBatch) -> None:
            all_levels = [read_levels(batch.factors[indices[0]]) for indices in self.blocks]
            classes = [np.flatnonzero(mask) for mask in find_response_classes(family, batch)]
            for counts, levels, by_index in zip(result.counts, all_levels, finders, strict=True):
                for total, part in zip(counts, [levels, *map(levels.take, classes)], strict=True):
                    total += np.bincount(part, minlength=len(total))
                for index, finder in by_index.items():
                    finder.add_rows(levels, read_levels(batch.factors[index]))
            if search:
                search.add_rows(batch, all_levels)

        yield add_batch
        for by_index in finders:
            result.parents |= {str(index): item.list_pairs() for index, item in by_index.items()}
        if search:
            row_counts = [counts[0] for counts in result.counts]
            result.cells = search.list_cells(row_counts, self.pooled_row_counts or row_counts)


class _ParentFinder:
    def __init__(self, level_count: int, parent_count: int) -> None:
        self._parents, self._parent_count = np.full(level_count, -1), parent_count
        self._conflicts: list[int] = []

    def add_rows(self, levels: Levels, parents: Levels) -> None:
        rows = np.flatnonzero(self._parents.take(levels) != parents)
        levels, parents = levels[rows].astype(np.int64), parents[rows]
        is_new = self._parents[levels] < 0
        self._parents[levels[is_new]] = parents[is_new]
        rows = np.flatnonzero(self._parents[levels] != parents)[:_CONFLICT_COUNT]
        if len(self._conflicts) < _CONFLICT_COUNT:
            self._conflicts += (levels[rows] * self._parent_count + parents[rows]).tolist()

    def list_pairs(self) -> set[Label]:
        levels = np.flatnonzero(self._parents >= 0)
        return {*(levels * self._parent_count + self._parents[levels]).tolist(), *self._conflicts}


class _CellSearch:
    """A heavy cell has a large share of one of its levels, so that level's summary keeps it."""

    def __init__(self, sizes: list[int], row_count: int) -> None:
        self._stride = max(row_count // (_SEARCHED_ROW_COUNT * max(sizes)), 1)
        self._generator = np.random.default_rng(0)
        self._slots = list(map(create_partner_slots, sizes))
        self._totals = [np.zeros((size, 2)) for size in sizes]

    def add_rows(self, batch: EncodedBatch, levels: list[Levels]) -> None:
        # Monthly files have a policy at equal positions, so a fixed start samples all its months.
        rows = slice(self._generator.integers(self._stride), None, self._stride)
        levels = [np.ascontiguousarray(indices[rows]) for indices in levels]
        weights = np.ones(len(levels[0]))
        for column in filter(None, (batch.exposure, batch.weights)):
            weights *= get_float_values(column)[rows]
        for side in range(2):
            count_partners(self._slots[side], levels[side], levels[1 - side], weights)
            add_level_sums(self._totals[side], levels[side], weights)

    def list_cells(
        self, row_counts: Sequence[FloatArray], pooled_row_counts: Sequence[FloatArray]
    ) -> set[Label]:
        first, second = (totals[:, 0] for totals in self._totals)
        first_scales, second_scales = (
            pooled / np.maximum(counts, 1)
            for counts, pooled in zip(row_counts, pooled_row_counts, strict=True)
        )
        cells: set[Label] = set()
        for side, slots in enumerate(self._slots):
            levels, positions = np.nonzero(slots[:, ROW_COUNT] >= _MINIMUM_CELL_ROW_COUNT)
            found = slots[levels, :, positions]
            partners = found[:, PARTNER].astype(np.int64)
            rows, columns = (partners, levels) if side else (levels, partners)
            products = first[rows] * second[columns]
            excess = found[:, WEIGHT] - products / first.sum()
            products *= first_scales[rows] * second_scales[columns]
            is_heavy = excess > HEAVY_CELL_SCORE * np.sqrt(products)
            cells.update((rows * len(second) + columns)[is_heavy].tolist())
        return cells
