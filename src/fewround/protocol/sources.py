"""Where a table's blocks are, and which of their files' rows and columns they have.

See journal/shared-storage.md.
"""

from typing import Literal

import msgspec
import xxhash
from msgspec import Struct

from fewround.protocol.schema import ColumnType

# "vector" is a range of a file with a serialized deletion vector, as Delta and Puffin store it.
# "inline" is one in a Delta log. "positions" is an Iceberg position delete file.
DeletionKind = Literal["vector", "inline", "positions"]
LocationFormat = Literal["plain", "delta", "iceberg"]
FailureCause = Literal[
    # A repetition fails too.
    "forbidden",  # outside the allowed locations
    "missing",
    "changed",
    "invalid",
    "unsupported",
    # A repetition may pass.
    "denied",
    "credentials",
    "throttled",
    "unavailable",
]
PERMANENT_CAUSES = frozenset({"forbidden", "missing", "changed", "invalid", "unsupported"})


class TableColumn(Struct, frozen=True, array_like=True, gc=False):
    """A top-level column of a table's schema, and how to find it in a data file."""

    name: str
    field_id: int | None = None  # it decides if the file has it
    stored_names: tuple[str, ...] = ()  # otherwise the first of these that the file has
    type: ColumnType | None = None  # of a value that the metadata gives; None if no model reads it
    default: str | None = None  # the value in a file that lacks the column, as a partition's text
    table_type: str = ""  # see `ColumnDefinition`


class TableSchema(Struct, frozen=True, array_like=True):
    table_id: str
    format: LocationFormat
    columns: tuple[TableColumn, ...]

    def compute_key(self) -> str:
        return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(self))


class Deletion(Struct, frozen=True, array_like=True, gc=False):
    """A reference to the positions of a data file's deleted rows."""

    kind: DeletionKind
    uri: str = ""
    offset: int = 0  # of a vector's length field
    size: int = 0  # of a vector, without its length field and checksum
    row_count: int | None = None  # of the positions, if the metadata states it
    content: str = ""  # an inline vector in Z85, or the `file_path` that selects positions


class Source(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """A file of a shared location as its listing states it. Equal sources give equal blocks."""

    uri: str  # canonical
    path_start: int  # the index in `uri` at which the block's path begins
    size: int
    etag: str = ""  # of a plain file. A table never overwrites a live file
    schema_key: str = ""  # of its `TableSchema`; empty for a plain file
    partitions: tuple[tuple[str, str | None], ...] = ()  # from a table's metadata
    deletions: tuple[Deletion, ...] = ()
    stored_row_count: int | None = None  # with the deleted rows, if the metadata states it
    # Iceberg's sequence number, or in format 1 the id of the snapshot that has added the file.
    # In a Delta table, the add action's `modificationTime`.
    sequence: int = 0

    @property
    def path(self) -> str:
        return self.uri[self.path_start :]


class PinnedSource(Struct, frozen=True, array_like=True, gc=False):
    """The value of `HeldBlock.source`."""

    source: bytes  # an encoded `Source`
    version_id: str = ""  # of the object, in a bucket with versioning


class TableVersion(Struct, frozen=True, array_like=True):
    table_id: str
    version: int  # Delta's version or Iceberg's snapshot id; 0 for a table without a snapshot
    sequence: int = 0  # Iceberg's sequence number
    checksum: int | None = None  # of Delta's log file, or the time of Iceberg's snapshot
    schema_id: int | None = None  # of the Iceberg schema with which the snapshot is read


class SharedLocation(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What the store has of a dataset in shared storage."""

    uri: str = ""
    iceberg_table: str = ""  # CATALOG:TABLE, instead of `uri`
    copy_count: int = 1  # the workers that keep each file
    # As of the last commit:
    format: LocationFormat | None = None
    table: TableVersion | None = None
    schemas: dict[str, TableSchema] = {}  # of all snapshots, by key
    # The 8-byte hash of each listed source whose block was removed, or has another source.
    ignored_sources: bytes = b""
    listing_digest: str = ""  # empty if the listing had further files

    @property
    def label(self) -> str:
        return self.uri or self.iceberg_table


def encode_source(source: Source) -> bytes:
    """Return its key. Without a `sequence`, that is the one which 0.6.0 has saved."""
    fields = msgspec.structs.astuple(source)
    return msgspec.msgpack.encode(fields if source.sequence else fields[:-1])


encode_pinned_source = msgspec.msgpack.Encoder().encode
decode_source = msgspec.msgpack.Decoder(Source).decode
decode_pinned_source = msgspec.msgpack.Decoder(PinnedSource).decode
