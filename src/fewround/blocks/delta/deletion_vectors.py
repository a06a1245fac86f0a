"""Deletion vectors: roaring bitmaps of deleted rows, which Delta and Puffin files store alike."""

import base64
import os
import posixpath
import uuid
import zlib
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import numpy as np
from numpy.typing import NDArray

from fewround.blocks.checksums import open_regular_file
from fewround.blocks.path_encoding import join_path
from fewround.protocol.sources import Deletion

_MAGIC = (1681511377).to_bytes(4, "little")
_FIELD_BYTES = 4  # of the length before a vector in a file, and of the CRC-32 after it
_UUID_CHARACTER_COUNT = 20
_ALPHANUMERIC = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
_Z85_TO_BASE85 = bytes.maketrans(
    _ALPHANUMERIC + b".-:+=^!/*?&<>()[]{}@%$#",
    _ALPHANUMERIC.swapcase() + b"!#$%&()*+-;<=>?@^_`{|}~",
)

ReadRange = Callable[[str, tuple[int, int]], bytes]


def describe_delta_vector(descriptor: Mapping[str, Any]) -> Deletion:
    """Return the `deletionVector` of an `add` action. A relative `uri` is below the table."""
    storage_type, text = descriptor["storageType"], descriptor["pathOrInlineDv"]
    size, row_count = descriptor["sizeInBytes"], descriptor["cardinality"]
    if storage_type == "i":
        return Deletion("inline", size=size, row_count=row_count, content=text)
    if storage_type == "u":
        prefix, encoded = text[:-_UUID_CHARACTER_COUNT], text[-_UUID_CHARACTER_COUNT:]
        name = f"deletion_vector_{uuid.UUID(bytes=_decode_z85(encoded))}.bin"
        uri = f"./{prefix}/{name}" if prefix else f"./{name}"
    elif storage_type == "p":
        uri = unquote(text, errors="strict")
    else:
        raise ValueError(f"a deletion vector has the unknown storageType {storage_type!r}")
    offset = descriptor.get("offset")  # the file's first byte is its format version
    return Deletion("vector", uri, 1 if offset is None else offset, size, row_count)


def read_vector(deletion: Deletion, row_count: int, read_range: ReadRange) -> NDArray[np.int64]:
    """Return the deleted positions in a file of `row_count` rows, or raise `ValueError`."""
    from pyroaring import BitMap64

    if deletion.kind == "inline":
        content = _decode_z85(deletion.content)[: deletion.size]
    else:
        if deletion.offset < 0 or not 0 <= deletion.size <= 2**20 + 16 * row_count:
            raise ValueError("its deletion vector has an invalid offset or size")
        stop = deletion.offset + deletion.size + 2 * _FIELD_BYTES
        stored = read_range(deletion.uri, (deletion.offset, stop))
        content = stored[_FIELD_BYTES:-_FIELD_BYTES]
        length, checksum = (n.to_bytes(_FIELD_BYTES) for n in (deletion.size, zlib.crc32(content)))
        if len(content) != deletion.size or stored != length + content + checksum:
            raise ValueError(f"its deletion vector in {deletion.uri} fails its length or checksum")
    if not content.startswith(_MAGIC):
        raise ValueError("its deletion vector is not a roaring bitmap in the portable format")
    bitmap = BitMap64.deserialize(content[len(_MAGIC) :])
    if deletion.row_count not in (None, len(bitmap)):
        raise ValueError(
            f"its deletion vector has {len(bitmap):,} rows, but the table states "
            f"{deletion.row_count:,}"
        )
    if bitmap and bitmap.max() >= row_count:
        raise ValueError(f"its deletion vector has a position outside its {row_count:,} rows")
    return np.array(bitmap.to_array(), np.int64)


def locate_vector(directory: Path, uri: str) -> Path:
    path = posixpath.normpath(uri)
    if not uri.startswith("./") or path.startswith(".."):
        raise ValueError(f"its deletion vector has the absolute or external path {uri}")
    return join_path(directory, path)


def read_local_range(directory: Path, uri: str, byte_range: tuple[int, int]) -> bytes:
    with open_regular_file(locate_vector(directory, uri)) as descriptor:
        return os.pread(descriptor, byte_range[1] - byte_range[0], byte_range[0])


def _decode_z85(text: str) -> bytes:
    return base64.b85decode(text.encode("ascii").translate(_Z85_TO_BASE85))
