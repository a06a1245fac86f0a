"""The content of a lookup table's attachment. See journal/attachments.md.

It is a JSON object of columns, which may be followed by a NUL and the bytes of the packed columns.
An array is stored by *planes*: the first byte of each element, then the second, and so on.
"""

from collections.abc import Mapping
from contextlib import suppress
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fewround.columns.text import compose_accents
from fewround.limits import MAXIMUM_KEY_COUNT
from fewround.protocol.aggregate import Label

_MINIMUM_PACKED_COUNT = 1024  # of rows
_MAXIMUM_TEXT_WIDTH = 40
_MAXIMUM_LABEL_COUNT = 2**16


class _PackedColumn(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    encoding: Literal["codes", "differences", "ascii"]
    start: Annotated[int, msgspec.Meta(ge=0, lt=2**32)]  # in the bytes after the NUL
    row_count: Annotated[int, msgspec.Meta(ge=1, le=MAXIMUM_KEY_COUNT)]
    width: Annotated[int, msgspec.Meta(ge=1, le=_MAXIMUM_TEXT_WIDTH)]  # of an element, in bytes
    labels: msgspec.Raw = msgspec.Raw(b"[]")  # which the codes index


class TableColumn(NamedTuple):
    entries: NDArray[Any]  # int64, ASCII bytes, or objects
    codes: NDArray[Any] | None = None  # the entry of each row, unless there is one for each

    @property
    def row_count(self) -> int:
        return len(self.entries if self.codes is None else self.codes)

    def list_labels(self) -> list[Any]:
        rows = self.entries if self.codes is None else self.entries[self.codes]
        labels: list[Any] = rows.tolist()
        return list(map(bytes.decode, labels)) if rows.dtype.kind == "S" else labels


def encode_table(columns: Mapping[str, list[Any]]) -> bytes:
    """The first column has the keys. It is smallest if they are sorted."""
    header: dict[str, Any] = dict(columns)
    planes = bytearray()
    for index, (name, labels) in enumerate(columns.items()):
        is_packable = _MINIMUM_PACKED_COUNT <= len(labels) <= MAXIMUM_KEY_COUNT
        if not (is_packable and len(set(map(type, labels))) == 1):
            continue
        if packed := _pack_values(labels) if index else _pack_keys(labels):
            encoding, array, entries = packed
            shape, raw = (len(array), array.itemsize), msgspec.Raw(msgspec.json.encode(entries))
            header[name] = _PackedColumn(encoding, len(planes), *shape, raw)
            planes += array.view(np.uint8).reshape(shape).T.tobytes()
    return msgspec.json.encode(header) + (b"\0" + planes if planes else b"")


def _pack_keys(keys: list[Any]) -> tuple[Any, NDArray[Any], list[Any]] | None:
    if type(keys[0]) is int:
        with suppress(OverflowError):
            return "differences", np.diff(np.array(keys, "<i8"), prepend=0), []
    elif isinstance(keys[0], str) and (text := "".join(keys)).isascii() and "\0" not in text:
        is_narrow = max(map(len, keys)) <= _MAXIMUM_TEXT_WIDTH
        return ("ascii", np.array(keys, "S"), []) if is_narrow else None
    return None


def _pack_values(values: list[Any]) -> tuple[Any, NDArray[Any], list[Any]] | None:
    if len(labels := dict.fromkeys(values)) > _MAXIMUM_LABEL_COUNT:
        return None
    codes = {label: code for code, label in enumerate(labels)}
    return "codes", np.fromiter(map(codes.get, values), "<u2", len(values)), list(labels)


class TableReader:
    """Its methods raise `ValueError` or `msgspec.DecodeError` if `content` is damaged."""

    def __init__(self, content: bytes) -> None:
        header, _, self._planes = content.partition(b"\0")
        self._columns = msgspec.json.decode(header, type=dict[str, msgspec.Raw])
        self.names = list(self._columns)

    def read_column(self, name: str) -> TableColumn:
        if not (text := bytes(self._columns[name])).startswith(b"{"):
            return TableColumn(_read_labels(text))
        packed = msgspec.json.decode(text, type=_PackedColumn)
        planes = np.frombuffer(
            self._planes, np.uint8, packed.width * packed.row_count, packed.start
        )
        dtype = {"codes": "<u2", "differences": "<i8"}.get(packed.encoding, f"S{packed.width}")
        array = planes.reshape(packed.width, -1).T.ravel().view(dtype)
        if len(array) != packed.row_count or (packed.encoding == "ascii" and planes.max() > 127):
            raise ValueError(f"the bytes of its column {name!r} are not {packed.encoding}")
        if packed.encoding != "codes":
            return TableColumn(array if packed.encoding == "ascii" else array.cumsum())
        if array.max() >= len(labels := _read_labels(bytes(packed.labels))):
            raise ValueError(f"its column {name!r} has a code without a label")
        return TableColumn(labels, array)


def _read_labels(text: bytes) -> NDArray[Any]:
    if text.count(b",") > 8 * MAXIMUM_KEY_COUNT:  # a label may have commas
        raise ValueError(f"it has more than {MAXIMUM_KEY_COUNT:,} keys")
    labels = msgspec.json.decode(text, type=list[Label])
    is_composed = text.isascii() and b"\\u" not in text
    return np.array(labels if is_composed else list(map(compose_accents, labels)), object)
