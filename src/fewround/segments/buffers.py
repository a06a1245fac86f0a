"""The bytes of a segment: a main buffer, and a sparse buffer that late claims replace alone.

A buffer has arrays at multiples of 64 bytes, then a MessagePack footer that refers to them, and
then the footer's length. The caller verifies a buffer's checksum before it opens it.
"""

from mmap import mmap
from typing import Any, Protocol, TypeVar

import msgspec
import numpy as np
from msgspec import Raw, Struct
from numpy.typing import NDArray

from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Column
from fewround.segments.format import ColumnPlan, Entries, Part, Segment, SparseChunk

_ALIGNMENT = 64
_LENGTH_BYTES = 8
_WRITE_BYTES = 2**20  # a file that also computes a checksum finds them in the processor's cache

Buffer = bytes | bytearray | memoryview | mmap
_Footer = TypeVar("_Footer")


class OutputFile(Protocol):
    def write(self, content: bytes | memoryview, /) -> object:
        """Append all of `content`, and keep no reference to it."""


class _MainFooter(Struct):
    column_names: tuple[str, ...]
    plan: ColumnPlan
    entries: Entries
    parts: tuple[Part, ...]


class _SparseFooter(Struct):
    sources: tuple[RowRange, ...]
    sparse_chunks: tuple[SparseChunk, ...]
    fill_columns: dict[str, Column]
    type_columns: dict[str, Column]


class BufferWriter:
    def __init__(self, file: OutputFile) -> None:
        self._file = file
        self._offset = 0

    def write_arrays(self, value: object) -> Raw:
        """Write the arrays in `value`, and return what stands for `value` in the footer."""
        written: dict[int, tuple[object, object]] = {}  # keeps each array, so that its id is unique

        def write_array(array: NDArray[Any]) -> object:
            if array.dtype == object:
                return "O", array.shape, array.tolist()
            if id(array) not in written:
                written[id(array)] = array, (array.dtype.str, array.shape, self._offset)
                self._write_aligned(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)
            return written[id(array)][1]

        return Raw(msgspec.msgpack.encode(value, enc_hook=write_array))

    def write_footer(self, **fields: object) -> None:
        footer = bytes(self.write_arrays(fields))
        self._file.write(footer + len(footer).to_bytes(_LENGTH_BYTES, "little"))

    def _write_aligned(self, content: memoryview) -> None:
        for start in range(0, len(content), _WRITE_BYTES):
            self._file.write(content[start : start + _WRITE_BYTES])
        padding = bytes(-len(content) % _ALIGNMENT)
        self._file.write(padding)
        self._offset += len(content) + len(padding)


def open_segment(buffer: Buffer, sparse_buffer: Buffer) -> Segment:
    """Return the segment whose arrays are views of the buffers."""
    main, sparse = _read_footer(buffer, _MainFooter), _read_footer(sparse_buffer, _SparseFooter)
    return Segment(**msgspec.structs.asdict(main), **msgspec.structs.asdict(sparse))


def _read_footer(buffer: Buffer, footer_type: type[_Footer]) -> _Footer:
    content = memoryview(buffer).toreadonly()

    def read_array(_: type, reference: Any) -> NDArray[Any]:
        dtype, shape, location = reference
        if dtype == "O":
            return np.array(location, object)
        return np.ndarray(shape, dtype, content, location)

    length = int.from_bytes(content[-_LENGTH_BYTES:], "little")
    footer = content[-_LENGTH_BYTES - length : -_LENGTH_BYTES]
    return msgspec.msgpack.decode(footer, type=footer_type, dec_hook=read_array)
