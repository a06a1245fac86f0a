"""Records: a merged row's history and key as uint32 words.

A *tile* has the same words transposed, so that loops over one column are vectorized.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import prefetch_entry, view_bits
from fewround.jit import define_inline, define_kernel
from fewround.segments.codes import Codes

HISTORY_WORD_COUNT = 3  # the first words of a record
WORD_BITS = 32
TILE_ROW_COUNT = 2**15
# Without the padding, the words of a row would share one set of the processor's cache.
TILE_STRIDE = TILE_ROW_COUNT + 16
_PREFETCH_DISTANCE = 48
_LOOKUP_COUNT = 4  # the columns that `_add_lookups` encodes at once

Words = NDArray[np.uint32]
_Lookup = tuple[NDArray[Any], Words]  # the index of each row, and the bits of each index


def define_record_kernel(function: Callable[[int, Any], int]) -> Callable[[int, Any], int]:
    """Compile `function(word_count, arguments)` with unrolled loops for the common word counts."""
    inlined = define_inline(function)

    def dispatch(word_count: int, arguments: Any) -> int:
        if word_count == 6:
            return inlined(6, arguments)
        if word_count == 8:
            return inlined(8, arguments)
        if word_count == 10:
            return inlined(10, arguments)
        return inlined(word_count, arguments)

    # The name of its entry in the cache
    dispatch.__module__, dispatch.__qualname__ = function.__module__, f"{function.__name__}_kernel"
    return define_kernel(dispatch)


class Field(NamedTuple):
    """`bit_count` bits of a code from `code_shift`, which are in `word` from `word_shift`."""

    word: int
    word_shift: int
    code_shift: int
    bit_count: int


class RecordFormat:
    """A code gets more bits when it needs them. They are zero in all earlier records."""

    def __init__(self) -> None:
        self.fields = defaultdict[tuple[str, int], list[Field]](list)  # by column and code index
        self._used_bits = [WORD_BITS] * HISTORY_WORD_COUNT + [0]  # by word

    @property
    def word_count(self) -> int:
        return max(len(self._used_bits) + len(self._used_bits) % 2, 6)

    @property
    def used_word_count(self) -> int:
        """The other words only round `word_count` to one that kernels are unrolled for."""
        return len(self._used_bits)

    def allocate_bits(self, columns: Mapping[str, Sequence[Codes]]) -> None:
        requests = [
            (codes.bit_count, self.fields[name, index])
            for name, column in columns.items()
            for index, codes in enumerate(column)
        ]
        for bit_count, fields in sorted(requests, key=lambda request: -request[0]):
            while (code_shift := sum(field.bit_count for field in fields)) < bit_count:
                size = min(bit_count - code_shift, WORD_BITS)
                if min(self._used_bits) + size > WORD_BITS:
                    self._used_bits.append(0)
                word = next(i for i, used in enumerate(self._used_bits) if used + size <= WORD_BITS)
                fields.append(Field(word, self._used_bits[word], code_shift, size))
                self._used_bits[word] += size

    def extract_codes(
        self, planes: Mapping[int, Words], name: str, index: int, output: NDArray[Any]
    ) -> None:
        """Set `output` to a code of the first rows of `planes`, which lack the words of zero."""
        fields = self.fields[name, index]
        if not fields or fields[0].word not in planes:
            output[:] = 0
        for field in fields:
            if field.word in planes:
                _extract_field(planes[field.word], *field[1:], output)


class TileEncoder:
    """Writes the keys of one batch's rows."""

    def __init__(self, record_format: RecordFormat, columns: Mapping[str, Sequence[Codes]]) -> None:
        self._copies: dict[int, NDArray[Any]] = {}  # by word
        self._plain: list[tuple[Field, NDArray[Any]]] = []
        lookups = defaultdict[tuple[int, int], list[_Lookup]](list)
        for name, column in columns.items():
            for index, codes in enumerate(column):
                indices = view_bits(codes.indices)
                for field in record_format.fields[name, index]:
                    if codes.table is not None:
                        bits = codes.table >> field.code_shift & 2**field.bit_count - 1
                        if bits.any():
                            lookup = indices, bits << field.word_shift
                            lookups[field.word, indices.itemsize].append(lookup)
                    elif field[1:] == (0, 0, WORD_BITS) and indices.itemsize == 4:
                        self._copies[field.word] = indices
                    else:
                        self._plain.append((field, indices))
        self._lookups: list[tuple[Any, ...]] = []  # the arguments of `_add_lookups`, and their word
        for (word, _), items in lookups.items():
            pairs = _combine_lookups(items)
            pairs += pairs[-1:] * (-len(pairs) % _LOOKUP_COUNT)  # setting bits twice is harmless
            for start in range(0, len(pairs), _LOOKUP_COUNT):
                self._lookups.append(
                    (word, *zip(*pairs[start : start + _LOOKUP_COUNT], strict=True))
                )

    def encode_rows(self, start: int, stop: int, tile: Words) -> None:
        for word in range(HISTORY_WORD_COUNT, len(tile)):
            if word in self._copies:
                tile[word, : stop - start] = self._copies[word][start:stop]
            else:
                tile[word, : stop - start] = 0
        for field, codes in self._plain:
            _add_field(codes[start:stop], *field[1:], tile[field.word])
        for word, indices, tables in self._lookups:
            _add_lookups(indices, tables, start, tile[word, : stop - start])


def _combine_lookups(lookups: list[_Lookup]) -> list[_Lookup]:
    """Join small tables, since arithmetic on bytes costs a tenth of a look-up."""
    combined: list[_Lookup] = []
    for indices, table in sorted(lookups, key=lambda lookup: -len(lookup[1])):
        positions = (i for i, item in enumerate(combined) if len(table) * len(item[1]) <= 256)
        position = next(positions, None)
        if position is None or len(lookups) <= _LOOKUP_COUNT:
            combined.append((indices, table))
            continue
        other_indices, other_table = combined[position]
        joined = other_indices * np.uint8(len(table))
        joined += indices
        combined[position] = view_bits(joined), (other_table[:, None] | table).reshape(-1)
    return combined


@define_kernel
def _add_field(
    codes: NDArray[Any], word_shift: int, code_shift: int, bit_count: int, words: Words
) -> None:
    mask = np.uint32((1 << bit_count) - 1)
    for row in range(len(codes)):
        bits = np.uint32(np.uint64(codes[row]) >> np.uint64(code_shift)) & mask
        words[row] |= bits << np.uint32(word_shift & 31)


@define_kernel
def _add_lookups(indices: Any, tables: Any, start: int, words: Words) -> None:
    first, second = indices[0][start:], indices[1][start:]
    third, fourth = indices[2][start:], indices[3][start:]
    first_table, second_table, third_table, fourth_table = tables
    for row in range(len(words)):
        bits = first_table[first[row]] | second_table[second[row]]
        words[row] |= bits | third_table[third[row]] | fourth_table[fourth[row]]


@define_kernel
def _extract_field(
    words: Words, word_shift: int, code_shift: int, bit_count: int, output: NDArray[Any]
) -> None:
    mask, shift = np.uint32((1 << bit_count) - 1), np.uint32(word_shift & 31)
    if code_shift == 0:
        for row in range(len(output)):
            output[row] = words[row] >> shift & mask
    else:
        for row in range(len(output)):
            output[row] |= np.uint64(words[row] >> shift & mask) << np.uint64(code_shift)


def gather_records(records: Words, indices: Words, tile: Words) -> None:
    """Copy the records with these `indices` to `tile`."""
    _gather_records(len(tile), (records.reshape(-1), indices, tile.reshape(-1)))


@define_record_kernel
def _gather_records(word_count: int, arguments: Any) -> int:
    words, indices, tile = arguments
    for row in range(len(indices)):
        later = indices[np.uintp(min(row + _PREFETCH_DISTANCE, len(indices) - 1))]
        prefetch_entry(words, later * word_count)
        if word_count != 8:  # then a record may span two cache lines
            prefetch_entry(words, later * word_count + word_count - 1)
        first = indices[row] * word_count
        for word in range(word_count):
            tile[np.uintp(word * TILE_STRIDE + row)] = words[np.uintp(first + word)]
    return 0


def create_tile(word_count: int) -> Words:
    return np.empty((word_count, TILE_STRIDE), np.uint32)
