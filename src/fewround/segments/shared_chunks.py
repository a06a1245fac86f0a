"""The rows that a sparse table with late claims shares with the table that it has replaced."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import slice_column
from fewround.protocol.rows import Column
from fewround.segments.format import SparseChunk, SparseColumn


class ChunkSlice(NamedTuple):
    chunk_index: int
    start: int
    stop: int


def list_slices(chunks: Sequence[SparseChunk], is_kept: NDArray[np.bool_]) -> list[ChunkSlice]:
    """Return the rows of each source that `is_kept`."""
    slices = []
    for index, chunk in enumerate(chunks):
        sources = chunk.source_indices
        starts = np.r_[0, np.flatnonzero(sources[1:] != sources[:-1]) + 1, len(sources)]
        changes = np.diff(is_kept[sources[starts[:-1]]], prepend=False, append=False)
        slices += [ChunkSlice(index, *rows) for rows in starts[changes].reshape(-1, 2).tolist()]
    return slices


class SharedChunks(Sequence[SparseChunk]):
    """The `slices` of `former`, and then `own`. It keeps no chunk, so that any can be evicted."""

    def __init__(
        self,
        former: Sequence[SparseChunk],
        slices: Sequence[ChunkSlice],
        own: Sequence[SparseChunk],
    ) -> None:
        self._former, self._slices, self._own = former, slices, own

    def __len__(self) -> int:
        return len(self._slices) + len(self._own)

    def __iter__(self) -> Iterator[SparseChunk]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, index: Any) -> Any:
        if index >= len(self._slices):
            return self._own[index - len(self._slices)]
        chunk_index, start, stop = self._slices[index]
        chunk = self._former[chunk_index]
        return SparseChunk(
            chunk.source_indices[start:stop],
            chunk.row_offsets[start:stop],
            _SlicedColumns(chunk.columns, start, stop),
            _SlicedSparseColumns(chunk.sparse_columns, start, stop),
        )


class _SlicedColumns(Mapping[str, Column]):
    """A column is sliced when it is looked up, since a pass reads few of them at a time."""

    def __init__(self, columns: Mapping[str, Column], start: int, stop: int) -> None:
        self._columns, self._start, self._stop = columns, start, stop

    def __getitem__(self, name: str) -> Column:
        return slice_column(self._columns[name], self._start, self._stop)

    def __iter__(self) -> Iterator[str]:
        return iter(self._columns)

    def __len__(self) -> int:
        return len(self._columns)


class _SlicedSparseColumns(Mapping[str, SparseColumn]):
    """Likewise. It lacks the columns without a row in the slice."""

    def __init__(self, columns: Mapping[str, SparseColumn], start: int, stop: int) -> None:
        self._columns, self._bounds = columns, np.array([start, stop], np.uint32)

    def __getitem__(self, name: str) -> SparseColumn:
        first, end = self._find_rows(item := self._columns[name])
        if first == end:
            raise KeyError(name)
        rows = item.row_indices[first:end] - self._bounds[0]
        return SparseColumn(rows, slice_column(item.column, first, end))

    def __iter__(self) -> Iterator[str]:
        return (name for name, item in self._columns.items() if range(*self._find_rows(item)))

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def _find_rows(self, item: SparseColumn) -> list[int]:
        return list(item.row_indices.searchsorted(self._bounds).tolist())
