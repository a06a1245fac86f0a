"""Compiled loops for the row operations that cost several nanoseconds per row in NumPy."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fewround.jit import (
    define_allocating_kernel,
    define_inline,
    define_kernel,
    define_subroutine,
    prefetch_address,
)

_TILE_ROW_COUNT = 2048
_RUN_LENGTH = 64  # of equal indices that a loop skips at once, as in a column of claims
_SPARSE_INTERVAL = 16  # hardware prefetchers do not follow indices that are further apart
_PREFETCH_DISTANCE = 64  # in indices
# By a float64's exponent bits, the exact power of ten that gives it 6 or 7 digits before the point.
DECIMAL_SCALES = np.array([float(10**exponent) for exponent in range(23)])[
    np.clip(5 - np.floor(np.arange(-1023, 1025) * np.log10(2)), 0, 22).astype(int)
]


def view_bits(array: NDArray[Any]) -> NDArray[Any]:
    """Return a read-only unsigned view, so that a loop is compiled once for each item size."""
    view = array.view(f"u{array.itemsize}")
    view.flags.writeable = False
    return view


def _view_runs(indices: NDArray[Any]) -> tuple[NDArray[Any], NDArray[np.uint64]]:
    """Return `indices` of at most 32 bits, and their whole runs as 64-bit words."""
    bits = view_bits(np.ascontiguousarray(indices))
    return bits, bits[: len(bits) & -_RUN_LENGTH].view(np.uint64)


def gather_entries(
    entries: NDArray[Any],
    indices: NDArray[Any],
    allocate: Callable[[int, Any], NDArray[Any]] = np.empty,
    is_shuffled: bool = False,
) -> NDArray[Any]:
    """Return `entries[indices]` for numeric `entries` and valid, unsigned `indices`."""
    output = allocate(len(indices), entries.dtype)
    is_sparse = is_shuffled or len(entries) > _SPARSE_INTERVAL * len(indices)
    gather = _gather_sparse if is_sparse and indices.itemsize == 4 else _gather_entries
    gather(view_bits(entries), view_bits(indices), output.view(f"u{entries.itemsize}"))
    return output


def find_true_indices(mask: NDArray[np.bool_]) -> NDArray[np.uint32]:
    """Return `np.flatnonzero(mask)` for a contiguous `mask` of fewer than 2**32 entries."""
    indices = np.empty(np.count_nonzero(mask) + 1, np.uint32)
    _list_true_indices(view_bits(mask), view_bits(mask[: len(mask) & -8].view("u8")), indices)
    return indices[:-1]


def find_used_entries(indices: NDArray[Any], entry_count: int) -> NDArray[np.bool_]:
    is_used = np.zeros(entry_count, np.bool_)
    _mark_entries(*_view_runs(indices), is_used)
    return is_used


def compute_hashes(bits: NDArray[np.uint64], seed: int) -> NDArray[np.uint32]:
    """Return the upper half of SplitMix64's output number `seed` from each state in `bits`."""
    hashes = np.empty(len(bits), np.uint32)
    _mix_bits(view_bits(bits), np.uint64(0x9E3779B97F4A7C15 * (seed + 1) % 2**64), hashes)
    return hashes


def mix_words(words: NDArray[np.uint64], increment: int) -> NDArray[np.uint64]:
    """Return SplitMix64's output for each of the states `words + increment`."""
    hashes = np.empty(len(words), np.uint64)
    _mix_bits(view_bits(words), np.uint64(increment), hashes)
    return hashes


def renumber_indices(
    new_indices: NDArray[Any], indices: NDArray[Any], output: NDArray[Any]
) -> None:
    """Set `output` to `new_indices[indices]`. It is faster for long runs of equal `indices`."""
    _renumber_indices(view_bits(new_indices), *_view_runs(indices), output)


def narrow_short_decimals(values: NDArray[Any]) -> NDArray[Any]:
    """Round each fraction of at most 6 significant digits to float32, which tells those apart."""
    if values.dtype != np.float64:
        return values
    output = values.copy()
    narrow_decimals_in_place(output, DECIMAL_SCALES)
    return output


def restore_decimals(values: NDArray[Any], digit_count: int) -> NDArray[np.float64]:
    """Replace each float32 fraction with its shortest decimal, if that has up to `digit_count`."""
    output = values.astype(np.float64)
    _restore_decimals(output, DECIMAL_SCALES, digit_count)
    return output


def digest_texts(offsets: NDArray[np.int64], content: NDArray[np.uint8]) -> NDArray[np.uint64]:
    """Return a digest of each text. That of a whole number, as `str` writes it, is its value."""
    digests = np.empty(len(offsets) - 1, np.uint64)
    _digest_texts(view_bits(offsets), view_bits(content), digests)
    return digests


def find_band_indices(
    values: NDArray[Any], thresholds: NDArray[np.float64], exceptions: NDArray[np.float64]
) -> NDArray[np.uint8]:
    """Count the `thresholds` below each value, less one, so that 255 stands for none.

    A value that equals `exceptions[k]` counts as being on the other side of `thresholds[k]`.
    """
    floats = (values if values.dtype == np.float32 else values.astype(float, copy=False)).view()
    floats.flags.writeable = False
    indices = np.full(len(values), 255, np.uint8)
    _count_thresholds(floats, thresholds, exceptions, indices)
    return indices


def compile_row_loops() -> None:
    for float_type in (np.float32, np.float64):
        find_band_indices(np.zeros(1, float_type), np.zeros(1), np.zeros(1))
    for index_type in (np.uint8, np.uint16, np.uint32):
        indices = np.zeros(1, index_type)
        find_used_entries(indices, 1)
        for new_type in (np.uint8, np.uint16, np.uint32):
            renumber_indices(np.zeros(1, new_type), indices, np.zeros(1, new_type))
        for entry_type in (np.uint8, np.uint16, np.uint32, np.uint64):
            for entry_count in (1, 2 * _SPARSE_INTERVAL):
                gather_entries(np.zeros(entry_count, entry_type), indices)
    narrow_short_decimals(np.zeros(1))
    restore_decimals(np.zeros(1), 6)
    find_true_indices(np.zeros(1, np.bool_))
    compute_hashes(np.zeros(1, np.uint64), 0)
    mix_words(np.zeros(1, np.uint64), 0)
    digest_texts(np.zeros(1, np.int64), np.zeros(1, np.uint8))


@define_kernel
def _gather_entries(entries: NDArray[Any], indices: NDArray[Any], output: NDArray[Any]) -> None:
    for row in range(len(indices)):
        output[row] = entries[indices[row]]


@define_inline
def _is_run(indices: NDArray[Any], words: NDArray[np.uint64], start: int) -> bool:
    """Return whether `_RUN_LENGTH` indices from `start` exist and are equal; see `_view_runs`."""
    if start + _RUN_LENGTH > len(indices):
        return False
    size = indices.itemsize
    first = np.uint64(start * size // 8)
    rotated = words[first] << np.uint64(8 * size) | words[first] >> np.uint64(64 - 8 * size)
    difference = np.uint64(0)
    for offset in range(_RUN_LENGTH * size // 8):
        difference |= words[first + np.uint64(offset)] ^ rotated
    return bool(difference == 0)


@define_kernel
def _renumber_indices(
    entries: NDArray[Any], indices: NDArray[Any], words: NDArray[Any], output: NDArray[Any]
) -> None:
    for start in range(0, len(indices), _RUN_LENGTH):
        if _is_run(indices, words, start):
            entry = entries[indices[start]]
            for offset in range(_RUN_LENGTH):
                output[np.uint64(start + offset)] = entry
        else:
            for row in range(start, min(start + _RUN_LENGTH, len(indices))):
                output[np.uint64(row)] = entries[indices[np.uint64(row)]]


@intrinsic  # type: ignore[untyped-decorator]
def prefetch_entry(_: Any, entries: Any, _index: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        data = context.make_array(entries)(context, builder, arguments[0]).data
        address = builder.ptrtoint(builder.gep(data, [arguments[1]]), cgutils.intp_t)
        prefetch_address(builder, address)

    return types.void(entries, types.intp), generate


@define_kernel
def _gather_sparse(entries: NDArray[Any], indices: NDArray[Any], output: NDArray[Any]) -> None:
    for row in range(len(indices)):
        prefetch_entry(entries, indices[min(row + _PREFETCH_DISTANCE, len(indices) - 1)])
        output[row] = entries[indices[row]]


@define_allocating_kernel
def _list_true_indices(
    mask: NDArray[np.uint8], words: NDArray[np.uint64], indices: NDArray[np.uint32]
) -> None:
    """No branch depends on `mask`: a candidate is always written, and kept if it is true.

    `words` is `mask` in groups of 8, and `indices` has one spare entry.
    """
    candidates, count = np.empty(_TILE_ROW_COUNT, np.uint32), np.uint32(0)
    for start in range(0, len(words), _TILE_ROW_COUNT):
        candidate_count = np.uint32(0)
        for offset, word in enumerate(words[start : start + _TILE_ROW_COUNT]):
            candidates[candidate_count] = 8 * (start + offset)
            candidate_count += np.uint32(word != 0)
        for first in candidates[:candidate_count]:
            for offset in range(8):
                index = first + np.uint32(offset)
                indices[count] = index
                count += np.uint32(mask[index] != 0)
    for row in range(8 * len(words), len(mask)):
        indices[count] = row
        count += np.uint32(mask[row] != 0)


@define_kernel
def _mark_entries(indices: NDArray[Any], words: NDArray[Any], is_used: NDArray[np.bool_]) -> None:
    used_count = 0  # of the leading entries
    for start in range(0, len(indices), _RUN_LENGTH):
        count = 1 if _is_run(indices, words, start) else min(_RUN_LENGTH, len(indices) - start)
        for offset in range(count):
            is_used[indices[np.uint64(start + offset)]] = True
        while used_count < len(is_used) and is_used[used_count]:
            used_count += 1
        if used_count == len(is_used):
            return


@define_subroutine
def mix_word(state: np.uint64) -> np.uint64:
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return state ^ (state >> np.uint64(31))


@define_kernel
def narrow_decimals_in_place(values: NDArray[np.float64], scales: NDArray[np.float64]) -> None:
    for row in range(len(values)):
        value = np.float64(values[row])
        scale = scales[(value.view(np.uint64) >> np.uint64(52)) & np.uint64(2047)]
        digits = np.rint(value * scale)
        # The first test spares most other values a division.
        if abs(value * scale - digits) < 1e-6 and digits / scale == value != np.floor(value):
            is_short = abs(digits) < 1e6 or np.int64(digits) % 10 == 0
            values[row] = np.float64(np.float32(value)) if is_short else value


@define_kernel
def _restore_decimals(
    values: NDArray[np.float64], scales: NDArray[np.float64], digit_count: int
) -> None:
    for row in range(len(values)):
        value = np.float64(values[row])
        if np.float32(value) != value or np.floor(value) == value:
            continue
        scale = scales[(value.view(np.uint64) >> np.uint64(52)) & np.uint64(2047)]
        scale = scale / 10 if abs(value * scale) >= 1e6 else scale
        shortest = value
        for index, factor in enumerate((1000.0, 100.0, 10.0, 1.0)):  # no branch depends on a digit
            decimal = np.rint(value * (scale * factor)) / (scale * factor)
            is_match = (np.float32(decimal) == value) & (9 - index <= digit_count)
            shortest = decimal if is_match else shortest
        values[row] = shortest


@define_kernel
def _mix_bits(bits: NDArray[np.uint64], increment: np.uint64, hashes: NDArray[Any]) -> None:
    """Write the upper bits of each output, as many as `hashes` holds."""
    shift = np.uint64(64 - 8 * hashes.itemsize)
    for row in range(len(bits)):
        hashes[row] = mix_word(bits[row] + increment) >> shift


@define_kernel
def _digest_texts(offsets: NDArray[Any], content: NDArray[Any], digests: NDArray[Any]) -> None:
    for row in range(len(digests)):
        text = content[offsets[row] : offsets[row + 1]]
        state, number = np.uint64(0x9E3779B97F4A7C15), np.uint64(0)
        for byte in text:
            state = (state ^ np.uint64(byte)) * np.uint64(0xBF58476D1CE4E5B9)
            state ^= state >> np.uint64(29)
        # Only the text that `str` writes for an integer gets that integer's digest: not "042".
        start = int(len(text) > 1 and text[0] == ord("-"))
        digits = text[start:]
        is_number = len(digits) > 0 and (digits[0] != ord("0") or len(text) == 1)
        for byte in digits:
            digit = np.uint64(byte) - np.uint64(ord("0"))
            is_number &= bool(digit < np.uint64(10) and number < np.uint64(10**18))
            if not is_number:
                break
            number = np.uint64(10) * number + digit
        digests[row] = (np.uint64(0) - number if start else number) if is_number else state


@define_kernel
def _count_thresholds(
    values: NDArray[Any],
    thresholds: NDArray[np.float64],
    exceptions: NDArray[np.float64],
    counts: NDArray[np.uint8],
) -> None:
    """Vector comparisons are faster than a binary search, which mispredicts its branches."""
    for start in range(0, len(values), _TILE_ROW_COUNT):
        tile = values[start : start + _TILE_ROW_COUNT]
        tile_counts = counts[start : start + _TILE_ROW_COUNT]
        for index in range(len(thresholds)):
            threshold, exception = thresholds[index], exceptions[index]
            for row in range(len(tile)):
                tile_counts[row] += (tile[row] > threshold) != (tile[row] == exception)
