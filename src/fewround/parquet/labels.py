"""A compiled hash table that gives each distinct string of PLAIN pages a code."""

import numpy as np
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.jit import define_subroutine
from fewround.parquet.bit_packing import ZERO, Bytes, load_word, read_word

# A slot is 0, or a label's code times 2**32 plus 1 plus its position in the text. The text has
# the labels in the order of their codes, in PLAIN encoding: a 4-byte length precedes each.
Slots = NDArray[np.int64]

MAXIMUM_LABEL_COUNT = 2**16
_SLOT_BITS = 17
_SLOT_COUNT = 2**_SLOT_BITS
_LABEL_COUNT, _TEXT_SIZE = _SLOT_COUNT, _SLOT_COUNT + 1  # two counters follow the slots
_TEXT_BYTES = 2**22
_PREFIX_BYTES = 16  # of a length and its label: they are hashed and compared without a loop
_MULTIPLIER = 0x2545F4914F6CDD1D

NO_LABEL_TABLE = np.zeros(0, np.int64), np.zeros(0, np.uint8)


def create_label_table() -> tuple[Slots, Bytes]:
    slots = allocate_array(_SLOT_COUNT + 2, np.int64)
    slots.fill(0)
    return slots, allocate_array(_TEXT_BYTES, np.uint8)


def get_label_entries(slots: Slots, text: Bytes) -> tuple[Bytes, int]:
    """Return the content of a dictionary page with the table's labels, and their number."""
    return text[: slots[_TEXT_SIZE]], int(slots[_LABEL_COUNT])


@define_subroutine
def encode_labels(data: Bytes, slots: Slots, text: Bytes, codes: NDArray[np.uint32]) -> int:
    """Fill `codes` from the strings in `data`, and return the position after the last one.

    Returns -1 if `data` is too short or the table is full.
    """
    position: int = ZERO
    for row in range(len(codes)):
        if position + _PREFIX_BYTES <= len(data):
            first, second = load_word(data, position), load_word(data, position + 8)
        else:
            first, second = read_word(data, position), read_word(data, position + 8)
        size = 4 + (first & 0xFFFFFFFF)
        if position + size > len(data):
            return -1
        first_mask, second_mask = _create_mask(size), _create_mask(size - 8)
        digest = ((first & first_mask) * _MULTIPLIER + (second & second_mask)) * _MULTIPLIER
        if size > _PREFIX_BYTES:
            digest = _hash_suffix(data, position + _PREFIX_BYTES, position + size, digest)
        index = (digest >> (64 - _SLOT_BITS)) & (_SLOT_COUNT - 1)
        while slots[index]:
            start = (slots[index] & 0xFFFFFFFF) - 1
            difference = (first ^ load_word(text, start)) & first_mask
            difference |= (second ^ load_word(text, start + 8)) & second_mask
            if not difference and (
                size <= _PREFIX_BYTES or _is_suffix_equal(data, position, text, start, size)
            ):
                break
            index = (index + 1) & (_SLOT_COUNT - 1)
        if not slots[index]:
            start = slots[_TEXT_SIZE]
            is_full = start + size + _PREFIX_BYTES > len(text)  # words are loaded past a label
            if is_full or slots[_LABEL_COUNT] == MAXIMUM_LABEL_COUNT:
                return -1
            for offset in range(size):
                text[start + offset] = data[position + offset]
            slots[index] = (slots[_LABEL_COUNT] << 32) + start + 1
            slots[_LABEL_COUNT] += 1
            slots[_TEXT_SIZE] += size
        codes[row] = slots[index] >> 32
        position += size
    return position


@define_subroutine
def _create_mask(byte_count: int) -> int:
    """Return a word whose first `byte_count` bytes are set. Two shifts avoid one by 64 bits."""
    shift = 4 * min(max(byte_count, 0), 8)
    return ~(-1 << shift << shift)


@define_subroutine
def _hash_suffix(data: Bytes, start: int, stop: int, digest: int) -> int:
    for position in range(start, stop, 8):
        word = read_word(data, position) & _create_mask(stop - position)
        digest = (digest ^ (digest >> 32) ^ word) * _MULTIPLIER
    return digest


@define_subroutine
def _is_suffix_equal(data: Bytes, position: int, text: Bytes, start: int, size: int) -> bool:
    for offset in range(_PREFIX_BYTES, size, 8):
        difference = read_word(data, position + offset) ^ load_word(text, start + offset)
        if difference & _create_mask(size - offset):
            return False
    return True
