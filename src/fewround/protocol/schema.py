"""The logical type of each column of a file or of a dataset, and its declaration."""

import re
from functools import lru_cache
from typing import Annotated, Literal, cast

import msgspec
from msgspec import Meta, Struct

# One path component that is neither hidden nor a reference to a parent directory.
DatasetName = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,127}\Z")]
RowCount = Annotated[int, Meta(ge=0, le=2**53)]

# A column is "mixed" if its files disagree, which only commits before release 0.4.0 allowed.
# A model reads a "stored" column in the type of each file.
LogicalKind = Literal["number", "boolean", "text", "date", "timestamp", "mixed", "stored"]
_MAXIMUM_SCALE = 15
Scale = Annotated[int, Meta(ge=-_MAXIMUM_SCALE, le=_MAXIMUM_SCALE)] | Literal["shortest", "stored"]
_DECLARATION = re.compile(
    r"(?P<kind>number|boolean|text|char|date|timestamp)((?<=timestamp):(?P<zone>[^,]+))?"
    r"((?<=number),scale=(?P<scale>-?\d\d?)|(?<!number)(?<!boolean),source=(?P<source>[^,]+))?"
    r"(?P<raw>(?<!char),raw)?"
)


class ColumnType(Struct, frozen=True, omit_defaults=True):
    """All that determines how stored values are read. See docs/column-types.md."""

    kind: LogicalKind
    time_zone: str | None = None  # of timestamps that are instants
    # True allows the lossy conversions: any value to text, and an instant to its local time.
    is_declared: bool = False
    is_factor: bool = False  # a categorical whose labels are not text
    # Only in a model that applies `<` or `>` to the text: its labels, or () for code points.
    order: tuple[str, ...] | None = None
    source_zone: str | None = None  # of the stored times whose file names no zone
    # The decimal places to which numbers are rounded. Only a model has a name instead: it computes
    # steps from the "shortest" decimal of a float32, or from its "stored" value.
    scale: Scale | None = None
    is_padded: bool = False  # `char`: text whose trailing spaces are not part of its value
    is_raw: bool = False  # the stored values are read without the type that their writer records
    stores_utc: bool = False  # how format 4 encodes the source zone UTC; False once it is decoded

    def __post_init__(self) -> None:
        if self.stores_utc:
            msgspec.structs.force_setattr(self, "source_zone", "UTC")
            msgspec.structs.force_setattr(self, "stores_utc", False)

    @property
    def has_local_zone(self) -> bool:
        return self.time_zone not in (None, "UTC")

    @property
    def declared_scale(self) -> int | None:
        return self.scale if isinstance(self.scale, int) else None

    def has_same_values(self, other: "ColumnType") -> bool:
        return (self.kind, self.time_zone) == (other.kind, other.time_zone)


class ColumnDefinition(Struct, frozen=True, omit_defaults=True):
    """A type, and what the files show about it."""

    type: ColumnType
    categories: tuple[bool | int | float | str, ...] = ()  # the labels whose order is known
    # Of the numbers in partition directories: each count of digits after the decimal point, and
    # whether a fraction ends in a zero or an integer begins with one.
    fraction_lengths: tuple[int, ...] = ()
    has_padded_fraction: bool = False
    has_padded_integer: bool = False
    is_partition: bool = False  # no file stores the column
    is_unordered: bool = False  # of a pandas categorical: `categories` only arranges its levels
    has_only_nulls: bool = False  # unless it is declared, `type` is then arbitrary
    has_unstored_order: bool = False  # a file marks the text as ordered, but lacks its categories
    stored_type: str = ""  # only of one file; see `Column.stored_type`
    table_type: str = ""  # likewise, the type that the log of a table records
    is_complete: bool = False  # False up to format 4, whose schemas lack some types of writers


ColumnTypes = dict[str, ColumnType]
Schema = dict[str, ColumnDefinition]  # without the columns whose type no model can use


def encode_schema(schema: Schema) -> bytes:
    return msgspec.msgpack.encode(schema)


@lru_cache(1024)
def decode_schema(content: bytes) -> Schema:
    """Return a shared object, which must not be modified."""
    return msgspec.msgpack.decode(content, type=Schema)


def format_type(column_type: ColumnType) -> str:
    """Return the type as `--column-type` takes it."""
    kind = "char" if column_type.is_padded else column_type.kind
    parts = [":".join(filter(None, (kind, column_type.time_zone)))]
    if column_type.declared_scale is not None:
        parts.append(f"scale={column_type.scale}")
    if column_type.source_zone:
        parts.append(f"source={column_type.source_zone}")
    return ",".join([*parts, "raw"] if column_type.is_raw else parts)


def format_definition(definition: ColumnDefinition) -> str:
    if definition.type.is_factor or definition.is_unordered:
        return f"categorical {format_type(definition.type)}"
    return "<".join(map(str, definition.categories)) or format_type(definition.type)


def parse_definition(text: str) -> ColumnDefinition:
    """Return the declaration of `--column-type NAME=text`, or raise `ValueError`."""
    labels = tuple(text.split(" < " if text.count(" < ") == text.count("<") else "<"))
    if len(labels) == len(set(labels)) > 1:
        return ColumnDefinition(ColumnType("text", is_declared=True), labels)
    match = _DECLARATION.fullmatch(text)
    if (
        match is None
        or abs(int(match["scale"] or 0)) > _MAXIMUM_SCALE
        or not all(map(_is_time_zone, filter(None, (match["zone"], match["source"]))))
    ):
        raise ValueError(
            f"{text!r} is not a column type. Write number, boolean, text, char, date or timestamp,"
            " with any details as in number,scale=2 or timestamp:Europe/Paris,source=UTC or"
            " text,raw, or an order of distinct labels as in low<medium<high"
        )
    column_type = ColumnType(
        cast(LogicalKind, match["kind"].replace("char", "text")),
        match["zone"],
        is_declared=True,
        source_zone=match["source"],
        scale=int(match["scale"]) if match["scale"] else None,
        is_padded=match["kind"] == "char",
        is_raw=bool(match["raw"]),
    )
    return ColumnDefinition(column_type)


def describe_declaration(name: str, text: str) -> str:
    """Return how each kind of data declares that column `name` has the type `text`."""
    return (
        f"--column-type '{name}={text}' in `dataset commit` or `predict`, or"
        f" column_types={{{name!r}: {text!r}}} for a frame"
    )


def _is_time_zone(name: str) -> bool:
    from zoneinfo import available_timezones

    return name in available_timezones() or bool(re.fullmatch(r"UTC|[+-][01]\d:[0-5]\d", name))
