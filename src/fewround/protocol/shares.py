"""What the leader and the workers exchange about a dataset in shared storage."""

import xxhash
import zstandard
from msgspec import Struct, msgpack

from fewround.protocol.datasets import FileProblem
from fewround.protocol.sources import (
    PERMANENT_CAUSES,
    FailureCause,
    LocationFormat,
    Source,
    TableSchema,
    TableVersion,
    encode_source,
)

_decode_sources = msgpack.Decoder(list[bytes]).decode
_decode_block_sources = msgpack.Decoder(dict[str, bytes]).decode


class Failure(Struct, frozen=True, array_like=True, gc=False):
    cause: FailureCause
    message: str

    @property
    def is_permanent(self) -> bool:
        return self.cause in PERMANENT_CAUSES


class ListingQuery(Struct, frozen=True, array_like=True):
    uri: str
    iceberg_table: str
    version: int | str | None = None  # a table's version, tag or branch; None is the latest
    committed: TableVersion | None = None
    # With `retained_paths`, the listing has only their versions in `_retained/`. If a path has one
    # in the directory of any of `delivery_names`, its versions in other directories are omitted.
    retained_paths: frozenset[str] = frozenset()
    delivery_names: frozenset[str] = frozenset()


class Listing(Struct, frozen=True, kw_only=True):
    """The files of a location, or of one version of its table."""

    format: LocationFormat
    digest: str  # of `sources`
    sources: bytes | None  # from `pack_sources`; None if the leader has them
    schema: TableSchema | None = None
    table: TableVersion | None = None
    rollback_cause: str = ""  # why `table` does not continue the committed version
    temporary_paths: tuple[str, ...] = ()  # as in `Inventory`
    problems: tuple[FileProblem, ...] = ()


class ShareItem(Struct, frozen=True, array_like=True, gc=False):
    """How a worker must hold a source."""

    is_listed: bool  # False if only earlier snapshots have it
    block_id: str = ""  # that which the source must give, once it is committed
    version_id: str = ""


class ItemState(Struct, frozen=True, array_like=True, gc=False):
    """Without `block_id` and `failure`, the worker is loading the source."""

    item: ShareItem
    block_id: str = ""
    version_id: str = ""
    failure: Failure | None = None


def pack_sources(sources: list[Source]) -> tuple[str, bytes]:
    """Return `Listing.digest` and `Listing.sources`."""
    content = msgpack.encode(sorted(map(encode_source, sources)))
    return xxhash.xxh3_128_hexdigest(content), zstandard.compress(content, 1)


def unpack_sources(content: bytes) -> list[bytes]:
    """Return each `Source`, still encoded."""
    return _decode_sources(zstandard.decompress(content))


def pack_block_sources(sources: dict[str, bytes]) -> bytes:
    """Return `DeliveryRecord.replaced_sources`, given each `HeldBlock.source` by block id."""
    return zstandard.compress(msgpack.encode(sources), 1) if sources else b""


def unpack_block_sources(content: bytes) -> dict[str, bytes]:
    return _decode_block_sources(zstandard.decompress(content)) if content else {}
