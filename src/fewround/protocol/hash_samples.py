"""Samples of salted row hashes, from which a commit finds rows that two files share."""

from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.protocol.schema import ColumnTypes

HASH_LIMIT = 2**63  # row hashes are uniform below it
MAXIMUM_COUNT = 255
LOWEST_HASH_COUNT = 4  # of each file that is too small to have sampled rows
HASH_FORMAT = "samples 11"  # must change with the hash of a row

Hash = Annotated[int, Meta(ge=0, le=HASH_LIMIT - 1)]
Hashes = NDArray[np.uint64]


class HashSettings(Struct, frozen=True, array_like=True):
    """Samples are comparable only if their settings are compatible."""

    salt: Hash
    key_columns: tuple[str, ...]  # empty stands for all columns
    column_types: ColumnTypes = {}
    ignored_columns: tuple[str, ...] = ()  # without a key, the `TableLog.dropped_columns`

    def is_compatible(self, other: "HashSettings") -> bool:
        """Compare `column_types` only in common columns: no row of the other has the rest."""
        if self.ignored_columns != other.ignored_columns:
            return False
        return (self.salt, self.key_columns) == (other.salt, other.key_columns) and all(
            other.column_types.get(name, item) == item for name, item in self.column_types.items()
        )


class HashSample(Struct, frozen=True, array_like=True, gc=False):
    """Every hash up to `maximum_hash` in a range of rows, so equal rows are sampled together."""

    maximum_hash: Hash
    packed_hashes: bytes  # distinct and ascending, as little-endian uint64
    packed_counts: bytes  # the rows of each hash, up to `MAXIMUM_COUNT`
    digest: Hash  # the sum of the hashes of all rows, modulo `HASH_LIMIT`
    residue_mask: Hash  # has bit `hash % 63` of some rows: a lower bound of the distinct rows
    lowest_hashes: tuple[Hash, ...] = ()  # up to `LOWEST_HASH_COUNT`, whatever `maximum_hash` is
    found_hashes: tuple[Hash, ...] = ()  # the request's `search_hashes` that these rows have
    search_digest: Hash = 0  # `compute_search_digest` of those `search_hashes`
    mistyped_columns: tuple[str, ...] = ()  # they do not convert, and are hashed as stored
    content_digest: Hash = 0  # `digest` without partition values and times of day; 0 with a key

    def __post_init__(self) -> None:
        if len(self.packed_hashes) != 8 * len(self.packed_counts):
            raise ValueError("a hash sample must have one count for each hash")

    @property
    def hashes(self) -> Hashes:
        return np.frombuffer(self.packed_hashes, "<u8")

    @property
    def counts(self) -> NDArray[np.uint8]:
        return np.frombuffer(self.packed_counts, np.uint8)

    def truncate(self, maximum_hash: int) -> "HashSample":
        if maximum_hash >= self.maximum_hash:
            return self
        size = int(self.hashes.searchsorted(np.uint64(maximum_hash), "right"))
        hashes, counts = self.packed_hashes[: 8 * size], self.packed_counts[:size]
        return replace(self, maximum_hash=maximum_hash, packed_hashes=hashes, packed_counts=counts)


def compute_search_digest(search_hashes: tuple[int, ...]) -> int:
    return sum(search_hashes) % HASH_LIMIT


def add_rate_margin(maximum_hash: int) -> int:
    """Return the maximum hash of the samples that are kept, if `maximum_hash` is required.

    They suffice until a dataset loses a third of its rows.
    """
    return min(maximum_hash * 5 // 4, HASH_LIMIT - 1)


def remove_rate_margin(maximum_hash: int) -> int:
    """Return the lowest required hash for which samples are kept up to `maximum_hash`."""
    return -(maximum_hash * -4 // 5)


def merge_hash_samples(samples: list[HashSample]) -> HashSample:
    """Return the sample of the union of one or more disjoint ranges of rows."""
    if len(samples) == 1:
        return samples[0]
    maximum_hash = min(sample.maximum_hash for sample in samples)
    samples = [sample.truncate(maximum_hash) for sample in samples]
    hashes, indices = np.unique(
        np.concatenate([sample.hashes for sample in samples]), return_inverse=True
    )
    counts = np.bincount(indices, np.concatenate([sample.counts for sample in samples]))
    return HashSample(
        maximum_hash,
        hashes.tobytes(),
        pack_counts(counts),
        sum(sample.digest for sample in samples) % HASH_LIMIT,
        int(np.bitwise_or.reduce([sample.residue_mask for sample in samples])),
        tuple(sorted({x for sample in samples for x in sample.lowest_hashes})[:LOWEST_HASH_COUNT]),
        tuple(sorted({x for sample in samples for x in sample.found_hashes})),
        samples[0].search_digest,
        tuple(sorted({name for sample in samples for name in sample.mistyped_columns})),
        sum(sample.content_digest for sample in samples) % HASH_LIMIT,
    )


def pack_counts(counts: NDArray[np.number]) -> bytes:
    return bytes(np.minimum(counts, MAXIMUM_COUNT).astype(np.uint8))
