"""Converting between vectors with one value of each slot, and rows with all values of one."""

from collections.abc import Sequence
from typing import Any

from fewround.kernels.vector_ir import REGISTER_WIDTH, shuffle_vectors, transpose_vectors


def list_blocks(width: int) -> list[tuple[int, int]]:
    """Return the start and the length of each vector in a row of `pad_width` floats."""
    starts = range(0, width, REGISTER_WIDTH)
    return [(start, min(width - start, REGISTER_WIDTH)) for start in starts]


def convert_to_rows(builder: Any, columns: Sequence[Any]) -> list[Any]:
    """Return for each lane its element of each of `columns`, whose number is a power of two."""
    size, squares = len(columns), transpose_vectors(builder, columns)
    if size == REGISTER_WIDTH:
        return list(squares)
    return [
        shuffle_vectors(builder, square, square, range(lane - lane % size, REGISTER_WIDTH)[:size])
        for lane, square in zip(range(REGISTER_WIDTH), list(squares) * REGISTER_WIDTH, strict=False)
    ]


def convert_to_columns(builder: Any, rows: Sequence[Any]) -> Sequence[Any]:
    """The inverse of `convert_to_rows`."""
    size, squares = rows[0].type.count, []
    for first in range(size):
        parts = list(rows[first::size])
        while len(parts) > 1:
            lanes = range(2 * parts[0].type.count)
            pairs = zip(parts[::2], parts[1::2], strict=True)
            parts = [shuffle_vectors(builder, left, right, lanes) for left, right in pairs]
        squares += parts
    return transpose_vectors(builder, squares)
