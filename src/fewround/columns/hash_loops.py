"""One compiled loop that adds up the hashes of all columns, in tiles that stay in the L1 cache."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.columns.row_loops import (
    DECIMAL_SCALES,
    mix_word,
    narrow_decimals_in_place,
    narrow_short_decimals,
)
from fewround.jit import cast_pointer, define_kernel, define_subroutine
from fewround.protocol.hash_samples import Hashes

_TILE_ROW_COUNT = 2048
_MAXIMUM_JOINT_ENTRY_COUNT = 1024  # of the table that several small dictionaries share

# The fields of a step. The addresses are those of arrays, or 0.
_OPERATION, _VALUES, _NULLS, _TABLE, _PARAMETER, _CURSOR = range(6)
# The operations. Those below `_CONSTANT` hash a column, and may have nulls.
_INDICES_8, _INDICES_16, _INDICES_32, _INT_16, _INT_32, _INT_64, _FLOAT_32, _FLOAT_64 = range(8)
_CONSTANT, _DIGIT, _JOINT_CODES, _RARE_ROWS, _DIGEST, _MIX = range(8, 14)

_INDEX_OPERATIONS = {1: _INDICES_8, 2: _INDICES_16, 4: _INDICES_32}  # by item size
_VALUE_OPERATIONS: dict[np.dtype[Any], int] = {
    np.dtype(np.int16): _INT_16,
    np.dtype(np.int32): _INT_32,
    np.dtype(np.int64): _INT_64,
    np.dtype(np.uint64): _INT_64,
    np.dtype(np.float32): _FLOAT_32,
    np.dtype(np.float64): _FLOAT_64,
}

Nulls = NDArray[np.bool_] | None


class RowSums:
    """The steps that give each of `row_count` rows the sum of its columns' hashes, modulo 2**64.

    A null or a NaN adds nothing. Each array of rows must have `row_count` items.
    """

    def __init__(self, row_count: int) -> None:
        self._row_count = row_count
        self._steps: list[tuple[int, ...]] = []
        self._arrays: list[NDArray[Any]] = []  # the steps have only their addresses
        # These become steps together, in `_flush_columns`.
        self._constant = 0
        self._small_columns: list[tuple[Hashes, NDArray[Any]]] = []
        self._rare_rows: list[NDArray[np.uint32]] = []
        self._rare_differences: list[Hashes] = []

    def add_values(self, values: NDArray[Any], nulls: Nulls, seed: int) -> None:
        """Hash numbers. A whole float has the hash of its integer, and 0.1 that of its float32."""
        assert len(values) == self._row_count
        if values.dtype not in _VALUE_OPERATIONS:
            # A float16 is exact as a float32, which is not rounded again.
            values = values.astype(np.float32 if values.dtype.kind == "f" else np.int64)
        self._add_step(_VALUE_OPERATIONS[values.dtype], values, nulls, None, seed)

    def add_indices(self, entries: Hashes, indices: NDArray[Any], nulls: Nulls) -> None:
        """Add `entries[indices]`, for valid and unsigned `indices`."""
        assert len(indices) == self._row_count
        if nulls is None and len(entries) == 1:
            self._constant += int(entries[0])
        elif nulls is None and indices.itemsize == 1:
            self._small_columns.append((entries, indices))
        else:
            indices = indices if indices.itemsize < 8 else indices.astype(np.uint32)
            self._add_step(_INDEX_OPERATIONS[indices.itemsize], indices, nulls, entries)

    def add_rare_rows(self, hashes: Hashes, rows: NDArray[np.uint32]) -> None:
        """Add `hashes[k]` to row `rows[k]`, and `hashes[-1]` to each other row."""
        self._constant += int(hashes[-1])
        self._rare_rows.append(rows)
        self._rare_differences.append(hashes[:-1] - hashes[-1])

    def add_digest(self, salt: int) -> None:
        """Have `compute_sums` return the total of the row hashes of the columns so far."""
        self._flush_columns()
        self._add_step(_DIGEST, parameter=salt)

    def mix_sums(self, salt: int) -> None:
        """Replace each row's sum with its 63-bit hash."""
        self._flush_columns()
        self._add_step(_MIX, parameter=salt)

    def compute_sums(self, stops: Sequence[int] = ()) -> tuple[Hashes, Hashes]:
        """Return the sums, and the digest of each range of rows. The last of `stops` ends all."""
        self._flush_columns()
        range_stops = np.array(stops or [self._row_count], np.int64)
        assert range_stops[-1] == self._row_count
        sums, digests = allocate_array(self._row_count, np.uint64), np.zeros(len(range_stops), "u8")
        steps = np.array(self._steps, np.uint64).reshape(-1, _CURSOR + 1)
        scratch = np.empty(3 * _TILE_ROW_COUNT, np.uint64)
        _run_steps(steps, range_stops, DECIMAL_SCALES, scratch, sums, digests)
        return sums, digests

    def _add_step(
        self,
        operation: int,
        values: NDArray[Any] | None = None,
        nulls: Nulls = None,
        table: Hashes | None = None,
        parameter: int = 0,
    ) -> None:
        addresses = map(self._keep_array, (values, nulls, table))
        self._steps.append((operation, *addresses, parameter, 0))

    def _keep_array(self, array: NDArray[Any] | None) -> int:
        """Return its address."""
        if array is None:
            return 0
        self._arrays.append(array := np.ascontiguousarray(array))
        return int(array.ctypes.data)

    def _flush_columns(self) -> None:
        if self._constant:
            self._add_step(_CONSTANT, parameter=self._constant % 2**64)
        self._join_small_columns()
        if self._rare_rows:
            rows = np.concatenate(self._rare_rows)
            differences = np.concatenate(self._rare_differences)[order := rows.argsort()]
            self._add_step(_RARE_ROWS, rows[order], None, differences, len(rows))
        self._constant, self._small_columns = 0, []
        self._rare_rows, self._rare_differences = [], []

    def _join_small_columns(self) -> None:
        """A row's indices are the digits of one code, since a lookup costs ten times a digit."""
        limit, table = min(_MAXIMUM_JOINT_ENTRY_COUNT, self._row_count), None
        for entries, indices in sorted(self._small_columns, key=lambda item: len(item[0])):
            if table is not None and len(table) * len(entries) > limit:
                self._add_step(_JOINT_CODES, table=table)
                table = None
            self._add_step(_DIGIT, indices, parameter=0 if table is None else len(entries))
            table = entries if table is None else np.add.outer(table, entries).ravel()
        if table is not None:
            self._add_step(_JOINT_CODES, table=table)


def hash_values(values: NDArray[Any], seed: int) -> Hashes:
    """Return the hash of each number, as `RowSums.add_values` adds it."""
    hashes = np.zeros(len(values), np.uint64)
    if values.dtype.kind == "f":
        _add_floats(narrow_short_decimals(values).astype(float), np.uint64(seed), hashes)
    else:
        _add_integers(values.astype(np.int64), np.uint64(seed), hashes)
    return hashes


def compile_hash_loops() -> None:
    for dtype in (np.int64, np.float64):
        hash_values(np.zeros(1, dtype), 0)
    RowSums(1).compute_sums()


@define_kernel
def _run_steps(
    steps: Hashes,
    stops: NDArray[np.int64],
    scales: NDArray[np.float64],
    scratch: Hashes,
    sums: Hashes,
    digests: Hashes,
) -> None:
    first_row = np.int64(0)
    for index, stop_row in enumerate(stops):
        for start in range(first_row, stop_row, _TILE_ROW_COUNT):
            totals = sums[start : min(start + _TILE_ROW_COUNT, stop_row)]
            totals.fill(0)
            for position in range(len(steps)):
                step = steps[position]
                if step[_OPERATION] < _CONSTANT:
                    _add_column(step, start, scales, scratch, totals)
                else:
                    codes = scratch[2 * _TILE_ROW_COUNT :].view(np.uint16)
                    digests[index] += _run_joint_step(step, start, codes, totals)
        first_row = stop_row


@define_subroutine
def _add_column(
    step: Hashes, start: int, scales: NDArray[np.float64], scratch: Hashes, totals: Hashes
) -> None:
    operation, address, seed = step[_OPERATION], step[_VALUES], step[_PARAMETER]
    first, output = np.uint64(start), totals
    if step[_NULLS]:
        output = scratch[: len(totals)]
        output.fill(0)
    if operation == _INDICES_8:
        _add_entries(step[_TABLE], cast_pointer(address + first, np.uint8), output)
    elif operation == _INDICES_16:
        _add_entries(step[_TABLE], cast_pointer(address + np.uint64(2) * first, np.uint16), output)
    elif operation == _INDICES_32:
        _add_entries(step[_TABLE], cast_pointer(address + np.uint64(4) * first, np.uint32), output)
    elif operation == _INT_16:
        _add_integers(cast_pointer(address + np.uint64(2) * first, np.int16), seed, output)
    elif operation == _INT_32:
        _add_integers(cast_pointer(address + np.uint64(4) * first, np.int32), seed, output)
    elif operation == _INT_64:
        _add_integers(cast_pointer(address + np.uint64(8) * first, np.int64), seed, output)
    elif operation == _FLOAT_32:
        _add_floats(cast_pointer(address + np.uint64(4) * first, np.float32), seed, output)
    else:
        values = cast_pointer(address + np.uint64(8) * first, np.float64)
        narrowed = scratch[_TILE_ROW_COUNT : _TILE_ROW_COUNT + len(totals)].view(np.float64)
        for row in range(len(totals)):
            narrowed[row] = values[row]
        narrow_decimals_in_place(narrowed, scales)
        _add_floats(narrowed, seed, output)
    if step[_NULLS]:
        nulls = cast_pointer(step[_NULLS] + first, np.uint8)
        for row in range(len(totals)):
            totals[row] += np.uint64(0) if nulls[row] else output[row]


@define_subroutine
def _run_joint_step(step: Hashes, start: int, codes: NDArray[np.uint16], totals: Hashes) -> Any:
    """Run an operation that concerns several columns, and return its part of the digest."""
    operation, parameter = step[_OPERATION], step[_PARAMETER]
    first, stop, digest = np.uint64(start), start + len(totals), np.uint64(0)
    if operation == _CONSTANT:
        for row in range(len(totals)):
            totals[row] += parameter
    elif operation == _DIGIT:
        digits, base = cast_pointer(step[_VALUES] + first, np.uint8), np.uint16(parameter)
        for row in range(len(totals)):
            codes[row] = np.uint16(codes[row] * base) + digits[row]
    elif operation == _JOINT_CODES:
        _add_entries(step[_TABLE], codes, totals)
    elif operation == _RARE_ROWS:
        count, cursor = np.int64(parameter), np.int64(step[_CURSOR])
        rows = cast_pointer(step[_VALUES], np.uint32)
        differences = cast_pointer(step[_TABLE], np.uint64)
        while cursor < count and rows[cursor] < stop:
            totals[rows[cursor] - start] += differences[cursor]
            cursor += 1
        step[_CURSOR] = cursor
    elif operation == _DIGEST:
        for row in range(len(totals)):
            digest += mix_word(totals[row] + parameter) >> np.uint64(1)
    else:
        for row in range(len(totals)):
            totals[row] = mix_word(totals[row] + parameter) >> np.uint64(1)
    return digest


@define_subroutine
def _add_entries(address: np.uint64, indices: Any, totals: Hashes) -> None:
    entries = cast_pointer(address, np.uint64)
    for row in range(len(totals)):
        totals[row] += entries[indices[row]]


@define_kernel
def _add_integers(values: Any, seed: np.uint64, totals: Hashes) -> None:
    for row in range(len(totals)):
        totals[row] += mix_word(np.uint64(np.int64(values[row])) + seed)


@define_kernel
def _add_floats(values: Any, seed: np.uint64, totals: Hashes) -> None:
    """AVX2 cannot convert vectors to int64, so fractions have a loop without that conversion."""
    has_whole_value = False
    for row in range(len(totals)):
        has_whole_value |= not np.floor(values[row]) < values[row]  # or a NaN
    if not has_whole_value:
        for row in range(len(totals)):
            totals[row] += mix_word(np.float64(values[row]).view(np.uint64) + seed)
        return
    for row in range(len(totals)):
        value = np.float64(values[row])
        is_whole = (value == np.floor(value)) & (value >= -(2.0**63)) & (value < 2.0**63)
        integer = np.uint64(np.int64(value if is_whole else 0.0))
        word = integer if is_whole else np.float64(value).view(np.uint64)
        totals[row] += np.uint64(0) if np.isnan(value) else mix_word(word + seed)
