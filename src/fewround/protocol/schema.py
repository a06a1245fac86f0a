"""The logical type of each column of a file or of a dataset."""

import re
from functools import lru_cache
from typing import Annotated, Literal, cast

import msgspec
from msgspec import Meta, Struct

# One path component that is neither hidden nor a reference to a parent directory.
DatasetName = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,127}\Z")]
RowCount = Annotated[int, Meta(ge=0, le=2**53)]

# A column is "mixed" if its files disagree, which only commits before release 0.4.0 allowed.
LogicalKind = Literal["number", "boolean", "text", "date", "timestamp", "mixed"]
_DECLARABLE_KINDS = ("number", "boolean", "text", "date", "timestamp")
# The writers whose footer shows that INT96 holds UTC instants. Only Arrow's names a zone.
Int96Writer = Literal["arrow", "spark"]


class ColumnType(Struct, frozen=True, omit_defaults=True):
    """All that determines how stored values are read."""

    kind: LogicalKind
    time_zone: str | None = None  # of timestamps that are instants
    # True allows the ambiguous conversions: any value to text, and a local time to `time_zone`.
    is_declared: bool = False
    is_factor: bool = False  # a categorical whose labels are not text
    # Only in a model that applies `<` or `>` to the text: its labels, or () for code points.
    order: tuple[str, ...] | None = None
    stores_utc: bool = False  # a stored timestamp without a zone is UTC, not a local time
    # Only in a model of 0.4.0 or earlier: texts to which no stored value of another kind converts.
    ambiguous_texts: tuple[str, ...] = ()
    # Only if `has_local_zone`: the writers of the dataset's INT96. Beside Spark's, any other
    # timestamp without a zone is ambiguous, because pandas copies those instants without one.
    int96_writers: tuple[Int96Writer, ...] = ()
    # Only in an earlier model: the writers whose INT96 it reads as local times in `time_zone`.
    ignored_int96_writers: tuple[Int96Writer, ...] = ()

    @property
    def has_local_zone(self) -> bool:
        return self.time_zone not in (None, "UTC")

    @property
    def declares_local_zone(self) -> bool:
        return self.is_declared and self.has_local_zone

    @property
    def requires_file_zones(self) -> bool:
        """Whether a stored time of day without a zone may be either local or UTC."""
        return "spark" in self.int96_writers and not self.stores_utc

    def has_same_values(self, other: "ColumnType") -> bool:
        return (self.kind, self.time_zone) == (other.kind, other.time_zone)


class ColumnDefinition(Struct, frozen=True, omit_defaults=True):
    type: ColumnType
    categories: tuple[bool | int | float | str, ...] = ()  # the labels whose order is known
    # Of the numbers in partition directories: each count of digits after the decimal point, and
    # whether a fraction ends in a zero or an integer begins with one.
    fraction_lengths: tuple[int, ...] = ()
    has_padded_fraction: bool = False
    has_padded_integer: bool = False
    is_partition: bool = False  # no file stores the column
    is_unordered: bool = False  # of a pandas categorical: `categories` only arranges its levels
    # A directory such as `x=True` or `x=5.0` is not the text to which its value converts.
    has_noncanonical_text: bool = False
    has_only_nulls: bool = False  # unless it is declared, `type` is then arbitrary
    has_unstored_order: bool = False  # a file marks the text as ordered, but lacks its categories
    # The files are known to name no zone for these timestamps. Release 0.4.0 ignored that of INT96.
    # With a declared zone: `type` has recorded the INT96 of every commit since the declaration.
    is_zone_checked: bool = False
    int96_writer: Int96Writer | None = None  # only of one file

    @property
    def has_unzoned_timestamps(self) -> bool:
        """Whether a file stores timestamps that neither their type nor its footer gives a zone."""
        is_exempt = self.int96_writer or self.is_partition or self.has_only_nulls
        return self.type.has_same_values(ColumnType("timestamp")) and not is_exempt

    @property
    def may_lack_zone(self) -> bool:
        is_local = self.type == ColumnType("timestamp", is_factor=self.type.is_factor)
        return is_local and not (self.is_partition or self.is_zone_checked)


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
    return ":".join(filter(None, (column_type.kind, column_type.time_zone)))


def format_definition(definition: ColumnDefinition) -> str:
    if definition.type.is_factor or definition.is_unordered:
        return f"categorical {format_type(definition.type)}"
    return "<".join(map(str, definition.categories)) or format_type(definition.type)


def parse_definition(text: str) -> ColumnDefinition:
    """Return the declaration of `--column-type NAME=text`, or raise `ValueError`."""
    kind, _, time_zone = text.partition(":")
    labels = tuple(text.split("<"))
    if len(labels) == len(set(labels)) > 1:
        return ColumnDefinition(ColumnType("text", is_declared=True), labels)
    if text in _DECLARABLE_KINDS or (kind == "timestamp" and _is_time_zone(time_zone)):
        column_type = ColumnType(cast(LogicalKind, kind), time_zone or None, is_declared=True)
        return ColumnDefinition(column_type)
    raise ValueError(
        f"{text!r} is not a column type. Write {', '.join(_DECLARABLE_KINDS)}, a timestamp's zone"
        " as in timestamp:Europe/Paris, or an order of distinct labels as in low<medium<high"
    )


def _is_time_zone(name: str) -> bool:
    from zoneinfo import available_timezones

    return name in available_timezones() or bool(re.fullmatch(r"UTC|[+-][01]\d:[0-5]\d", name))
