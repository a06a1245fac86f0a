"""The bytes of a segment: a main buffer, and a sparse buffer that late claims replace alone.

A buffer has arrays at multiples of 64 bytes, a MessagePack footer, the footer's length, and its
checksum. The footer has the offset and the checksum of each array, so its own checksum identifies
the whole content. A buffer's *items*, the parts or the sparse chunks, can be read one at a time,
and so can their arrays. A sparse buffer may have only the claims of restated sources, and refer to
the *former* sparse buffer for the others. An array of text is stored as MessagePack.
"""

import sys
from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol, TypeVar
from weakref import WeakValueDictionary

import msgspec
import numpy as np
import xxhash
from msgspec import Raw, Struct
from numpy.typing import NDArray

from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Column
from fewround.segments.format import ColumnPlan, Entries, Part, Segment, SparseChunk
from fewround.segments.shared_chunks import ChunkSlice, SharedChunks

CHECKSUM_BYTES = 16
_ALIGNMENT = 64
_LENGTH_BYTES = 8
_WRITE_BYTES = 2**20  # the file finds them in the processor's cache after they are hashed

_Value = TypeVar("_Value")


class BufferDamagedError(Exception):
    """A buffer cannot be read, or has other bytes than those that were written."""


class OutputFile(Protocol):
    def write(self, content: bytes | memoryview, /) -> object:
        """Append all of `content`, and keep no reference to it."""


class InputBuffer(Protocol):
    def __len__(self) -> int: ...

    def __getitem__(self, byte_range: slice, /) -> memoryview:
        """Return bytes that never change."""


class StoredArray(NamedTuple):
    offset: int
    byte_count: int
    checksum: bytes
    object_bytes: int  # of the Python strings that an array of text becomes; 0 for numbers

    @property
    def memory_bytes(self) -> int:
        return self.byte_count + self.object_bytes


class StoredItem(Struct, frozen=True, array_like=True):
    arrays: tuple[StoredArray, ...]
    content: Raw


class _MainFooter(Struct):
    column_names: tuple[str, ...]
    first_source: RowRange
    plan: ColumnPlan
    entries: Entries
    merged_row_count: int
    items: tuple[StoredItem, ...]


class _SparseFooter(Struct):
    sources: tuple[RowRange, ...]
    fill_columns: dict[str, Column]
    type_columns: dict[str, Column]
    items: tuple[StoredItem, ...]
    shared_slices: tuple[ChunkSlice, ...]  # of the former buffer


class BufferWriter:
    def __init__(self, file: OutputFile) -> None:
        self._file = file
        self._offset = 0
        self._items: list[StoredItem] = []

    def write_item(self, item: Part | SparseChunk) -> None:
        self._items.append(self._write_arrays(item))

    def write_footer(self, **fields: object) -> None:
        footer = bytes(self._write_arrays(fields | {"items": self._items}).content)
        length = len(footer).to_bytes(_LENGTH_BYTES, "little")
        self._file.write(footer + length + xxhash.xxh3_128_digest(footer))

    def _write_arrays(self, value: object) -> StoredItem:
        """Write the arrays in `value`, and return what stands for `value` in the footer."""
        written: dict[int, tuple[object, StoredArray]] = {}  # keeps each array, so its id is unique

        def write_array(array: NDArray[Any]) -> object:
            if id(array) not in written:
                written[id(array)] = array, self._write_array(array)
            return array.dtype.str, array.shape, written[id(array)][1]

        encoded = Raw(msgspec.msgpack.encode(value, enc_hook=write_array))
        return StoredItem(tuple(stored for _, stored in written.values()), encoded)

    def _write_array(self, array: NDArray[Any]) -> StoredArray:
        if array.dtype == object:
            content = memoryview(msgspec.msgpack.encode(labels := array.tolist()))
            object_bytes = sys.getsizeof(labels) + sum(map(sys.getsizeof, labels))
        else:
            content, object_bytes = np.ascontiguousarray(array).reshape(-1).view(np.uint8).data, 0
        return StoredArray(self._offset, len(content), self._write_aligned(content), object_bytes)

    def _write_aligned(self, content: memoryview) -> bytes:
        """Return the checksum of `content`."""
        checksum = xxhash.xxh3_128()
        for start in range(0, len(content), _WRITE_BYTES):
            checksum.update(piece := content[start : start + _WRITE_BYTES])
            self._file.write(piece)
        padding = bytes(-len(content) % _ALIGNMENT)
        self._file.write(padding)
        self._offset += len(content) + len(padding)
        return checksum.digest()


class BufferReader:
    """It verifies all bytes that it returns, and otherwise raises `BufferDamagedError`."""

    def __init__(self, buffer: InputBuffer, is_main: bool, checksum: bytes | None = None) -> None:
        """`checksum` is the expected one. None accepts any buffer that is intact."""
        self._buffer, self._item_type = buffer, Part if is_main else SparseChunk
        self._arrays = WeakValueDictionary[StoredArray, NDArray[Any]]()
        stop = len(buffer) - _LENGTH_BYTES - CHECKSUM_BYTES
        trailer = bytes(buffer[max(stop, 0) : len(buffer)])
        length = int.from_bytes(trailer[:_LENGTH_BYTES], "little")
        if length > stop:
            raise BufferDamagedError(f"A footer of {length} bytes exceeds its buffer.")
        footer = self._read_bytes(stop - length, length, checksum or trailer[_LENGTH_BYTES:])
        footer_type: Any = _MainFooter if is_main else _SparseFooter
        self.footer: Any = self._decode_value(footer, footer_type)
        self.items: Sequence[StoredItem] = self.footer.items

    def read_item(self, index: int) -> Any:
        return self._decode_value(self.items[index].content, self._item_type)

    def read_array(self, stored: StoredArray) -> NDArray[Any]:
        """Return its bytes or its strings.

        It is not read again while any reference to it, or to an item with it, exists.
        """
        if (array := self._arrays.get(stored)) is None:
            content = self._read_bytes(stored.offset, stored.byte_count, stored.checksum)
            if stored.object_bytes:
                array = np.array(msgspec.msgpack.decode(content), object)
            else:
                array = np.frombuffer(content, np.uint8)
            array = self._arrays.setdefault(stored, array)
        return array

    def _decode_value(self, content: Raw | memoryview, value_type: type[_Value]) -> _Value:
        def decode_array(_: type, reference: Any) -> NDArray[Any]:
            dtype, shape, location = reference
            array = self.read_array(StoredArray(*location))
            return array if array.dtype == object else np.ndarray(shape, dtype, array)

        return msgspec.msgpack.decode(content, type=value_type, dec_hook=decode_array)

    def _read_bytes(self, offset: int, byte_count: int, checksum: bytes) -> memoryview:
        content = self._buffer[offset : offset + byte_count].toreadonly()
        if xxhash.xxh3_128_digest(content) != checksum:
            raise BufferDamagedError(f"{byte_count} bytes at offset {offset} have changed.")
        return content


def create_segment(
    main: BufferReader,
    sparse: BufferReader,
    parts: Sequence[Part],
    chunks: Sequence[SparseChunk],
    former_chunks: Sequence[SparseChunk] = (),
) -> Segment:
    """`parts`, `chunks` and `former_chunks` are the items of each buffer."""
    fields = msgspec.structs.asdict(main.footer) | msgspec.structs.asdict(sparse.footer)
    del fields["items"]
    if slices := fields.pop("shared_slices"):
        chunks = SharedChunks(former_chunks, slices, chunks)
    return Segment(**fields, parts=parts, sparse_chunks=chunks)


def open_segment(buffer: Any, sparse_buffer: Any) -> Segment:
    """Return the segment whose arrays are views of the bytes-like buffers."""
    readers = BufferReader(memoryview(buffer), True), BufferReader(memoryview(sparse_buffer), False)
    parts, chunks = (tuple(map(item.read_item, range(len(item.items)))) for item in readers)
    return create_segment(*readers, parts, chunks)
