"""The logs of Delta tables as workers report them, and the versions that a dataset has committed.

A revision is a version number, which orders, and a checksum, which identifies. For Delta the
checksum is that of the version's log file. Iceberg's sequence number and snapshot id fit as well.
"""

from collections.abc import Iterable
from decimal import Decimal
from itertools import islice
from operator import eq

import xxhash
from msgspec import Struct
from msgspec.structs import replace

Revision = tuple[int, int]
PATHS_DIGEST_MODULUS = 2**63
_TRIMMED_CHECKSUM_COUNT = 32


def compute_paths_digest(paths: Iterable[str]) -> int:
    """Return the sum of the paths' hashes, so that a change of files can be checked against it."""
    return sum(xxhash.xxh3_64_intdigest(path.encode()) for path in paths) % PATHS_DIGEST_MODULUS


def find_equal_decimals(partitions: Iterable[tuple[str, str]]) -> tuple[str, str] | None:
    """Return the column and a message for the first two values that round to one float64."""
    values: dict[tuple[str, float], Decimal] = {}
    for name, text in sorted(set(partitions)):
        value = Decimal(text)
        key = name, int(value) if value == int(value) else float(value)
        if (other := values.setdefault(key, value)) != value:
            return name, (
                f"The partition values {other} and {value} of column {name!r} are one float64. "
                "Partition the Delta table by a column of text."
            )
    return None


class TableLog(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One copy's history up to `version`. Copies keep a table's id, even if they diverge."""

    table_id: str
    version: int
    checksums: tuple[int, ...] = ()  # ending with that of `version`; earlier ones have expired
    paths_digest: int = 0  # of the live files; 0 if there is none
    last_change: Revision | None = None  # the last that adds or removes a file, unless it expired
    # Of the first such revision; 0 if it has expired. Shards of one empty table differ in it.
    origin_checksum: int = 0
    restore_version: int = -1  # of the last `RESTORE`
    is_written: bool = False  # `version` is known to be no `VACUUM`, which any copy may run
    has_views: bool = False  # deletion vectors or column mapping give one path several blocks
    unlisted_count: int = 0  # of the writer's data files that the log does not mention
    dropped_columns: tuple[str, ...] = ()  # those of live files that the table's schema lacks
    # The last that `trim_history` has removed. They only reveal a log that joins two histories.
    trimmed_checksums: tuple[int, ...] = ()
    mappings: tuple[bytes, ...] = ()  # with `has_views`, its versions' encoded column mappings
    replaced_mappings: tuple[bytes, ...] = ()  # the store's that one of `mappings` extends

    @property
    def content_revision(self) -> Revision:
        """The revision that identifies the live files. Each copy may run its own `VACUUM`."""
        return self.last_change or (self.version, self.checksums[-1] if self.checksums else -1)

    def has_revision(self, revision: Revision) -> bool | None:
        """Return whether the history has `revision`, or None if that version has expired."""
        version, checksum = revision
        if (distance := self.version - version) >= len(self.checksums):
            return None
        return distance >= 0 and self.checksums[-1 - distance] == checksum

    def has_ancestor(self, other: "TableLog") -> bool:
        """Return whether the history proves that this is `other`, or a later version of it."""
        revisions = [other.content_revision, *((other.version, x) for x in other.checksums[-1:])]
        return self.table_id == other.table_id and any(
            self.has_revision(revision) and self.has_same_history(other, revision[0])
            for revision in revisions
        )

    def has_same_history(self, other: "TableLog", version: int) -> bool:
        """Return False if the logs have different checksums for a version up to `version`.

        Different live files at the same last change show that too, however old the difference is.
        A copy that skips existing files can add the producer's versions to a replica's own ones.
        """
        digests = {self.paths_digest, other.paths_digest} - {0}  # a migrated record may have none
        if self.last_change and self.last_change == other.last_change and len(digests) > 1:
            return False
        histories = (
            islice(reversed(log.trimmed_checksums + log.checksums), log.version - version, None)
            for log in (self, other)
        )
        return all(map(eq, *histories))

    def has_same_files(self, other: "TableLog") -> bool:
        return (self.table_id, self.paths_digest) == (other.table_id, other.paths_digest)

    def has_same_origin(self, other: "TableLog") -> bool:
        """Return False if the logs have other ids, or show that their first files differ."""
        origins = {self.origin_checksum, other.origin_checksum} - {0}
        return self.table_id == other.table_id and len(origins) <= 1

    def trim_history(self, version_count: int) -> "TableLog":
        trimmed = (self.trimmed_checksums + self.checksums[:-version_count])[
            -_TRIMMED_CHECKSUM_COUNT:
        ]
        checksums = self.checksums[-version_count:]
        log = replace(self, mappings=(), replaced_mappings=())
        return replace(log, checksums=checksums, trimmed_checksums=trimmed)


class TableRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The version of a table whose live files the latest snapshot has."""

    log: TableLog  # with only its last checksum
    workers: tuple[str, ...] = ()  # those that had a copy at the last commit
    # By worker, the `paths_digest` of each copy that lagged. Its log may have no change to compare.
    lagging_digests: dict[str, int] = {}


class TableState(Struct, frozen=True, kw_only=True, omit_defaults=True):
    tables: dict[str, TableRecord] = {}  # by name, which is the table's id unless a user gave one
    # The latest copies that --table or --remove-table has set aside, which are only holders.
    superseded: tuple[TableLog, ...] = ()
    # By table id, the `TableLog.mappings` of all commits. Earlier snapshots outlast the log.
    mappings: dict[str, tuple[bytes, ...]] = {}

    def find_table(self, workers: Iterable[str]) -> str:
        """Return the name of the table of which one of `workers` had a copy, or else ""."""
        names = set(workers)
        found = (name for name, table in self.tables.items() if names.intersection(table.workers))
        return next(found, "")

    def get_versions(self) -> dict[str, int]:
        return {name: table.log.version for name, table in self.tables.items()}
