"""The hash samples of a group of blocks, as constant arrays in the order of their hashes."""

import secrets
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, pairwise
from typing import Any, NamedTuple, Self

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.mapped_arrays import MappedArrays, verify_on_exit
from fewround.properties import cached_property
from fewround.protocol.block_table import Block
from fewround.protocol.hash_samples import Hashes, HashSample

Indices = NDArray[np.int64]
BlockRecords = NDArray[np.void]

BLOCK_RECORD = np.dtype(
    [
        ("id", "S32"),
        ("row_count", "i8"),
        ("digest", "u8"),
        ("content_digest", "u8"),
        ("directory", "u8"),  # a hash of its directory when it was indexed
        ("residue_mask", "u8"),
        ("lowest_hash", "u8"),
        ("size", "i4"),  # its entries
        ("lowest_count", "u1"),  # the length of its `lowest_hashes`
    ],
    align=True,
)
ARRAY_TYPES: tuple[Any, ...] = ("u8", "u1", "i4", "u8", "u1", "i4", BLOCK_RECORD, "i8", "u8")
_ENTRIES_PER_FILTER_WORD = 4  # fewer than 1% of absent hashes then pass the filter
_PARTITION_SIZE = 2**20  # entries that are sorted at once
_SEARCH_STEP_COUNT = 6  # of a binary search, after one among each 64th hash, which stay in memory
_SORTED_PART_SIZE = 2**17
_CHUNK_SIZE = 2**15  # hashes whose temporary arrays fit in a core's cache


class Entries(NamedTuple):
    """An entry is a hash in a block, with its number of rows. The hashes ascend."""

    hashes: Hashes
    counts: NDArray[np.uint8]
    blocks: NDArray[np.int32]

    def select(self, selection: Any) -> "Entries":
        return Entries(self.hashes[selection], self.counts[selection], self.blocks[selection])

    def truncate(self, maximum_hash: int) -> "Entries":
        return self.select(slice(self.hashes.searchsorted(np.uint64(maximum_hash), "right")))

    def shift_blocks(self, offset: int) -> "Entries":
        return self._replace(blocks=self.blocks + np.int32(offset))

    def mark_shared(self) -> NDArray[np.bool_]:
        """Return whether each entry's hash is in another entry too."""
        is_equal = self.hashes[1:] == self.hashes[:-1]
        is_shared = np.zeros(len(self.hashes), np.bool_)
        is_shared[1:] = is_equal
        is_shared[:-1] |= is_equal
        return is_shared


NO_ENTRIES = Entries(np.zeros(0, np.uint64), np.zeros(0, np.uint8), np.zeros(0, np.int32))


@dataclass(frozen=True, eq=False)
class HashRun:
    """Whoever reads an array other than `filter_words` then calls `blocks.release_pages`."""

    maximum_hash: int
    entries: Entries
    lowest: Entries  # the `lowest_hashes` of all blocks, whatever `maximum_hash` is
    blocks: BlockRecords
    id_order: Indices
    name: str  # unique
    storage: MappedArrays
    saved_filter_words: NDArray[np.uint64] | None

    @classmethod
    def from_entries(
        cls, maximum_hash: int, entries: Entries, lowest: Entries, blocks: BlockRecords
    ) -> Self:
        entries, blocks = entries.truncate(maximum_hash), blocks.copy()
        blocks["size"] = np.bincount(entries.blocks, minlength=len(blocks))
        id_order = np.argsort(blocks["id"], kind="stable")
        return cls.from_arrays(maximum_hash, [*entries, *lowest, blocks, id_order])

    @classmethod
    def from_arrays(cls, maximum_hash: int, arrays: Iterable[NDArray[Any]], name: str = "") -> Self:
        """`arrays` are as in `list_arrays`, but may lack `filter_words`."""
        mapped = list(arrays)
        words = mapped.pop() if len(mapped) == len(ARRAY_TYPES) else None
        storage = MappedArrays(mapped)
        *fields, blocks, id_order = storage.arrays
        return cls(
            maximum_hash,
            Entries(*fields[:3]),
            Entries(*fields[3:]),
            blocks,
            id_order,
            name or secrets.token_hex(8),
            storage,
            None if words is None else _copy_to_mapping(words),
        )

    @classmethod
    def from_samples(
        cls, sampled: Sequence[Block], parts: Sequence[HashSample], maximum_hash: int
    ) -> Self:
        """Index the sample of each block, up to the lowest of their maxima and `maximum_hash`."""
        maximum_hash = min([maximum_hash, *(part.maximum_hash for part in parts)])
        blocks = np.zeros(len(parts), BLOCK_RECORD)
        rows = [  # one pass, since the objects of an exchange exceed the processor's cache
            (
                block.id,
                block.row_count,
                part.digest,
                part.content_digest,
                xxhash.xxh3_64_intdigest(block.path.rpartition("/")[0].encode()),
                part.residue_mask,
                part.lowest_hashes[0] if part.lowest_hashes else 0,
                0,
                len(part.lowest_hashes),
            )
            for block, part in zip(sampled, parts, strict=True)
        ]
        blocks[:] = rows
        lowest = list_entries([part.lowest_hashes for part in parts])
        return cls.from_entries(maximum_hash, merge_samples(parts, 0, maximum_hash), lowest, blocks)

    def list_arrays(self) -> list[NDArray[Any]]:
        """Their types are `ARRAY_TYPES`."""
        return [*self.entries, *self.lowest, self.blocks, self.id_order, self.filter_words]

    @cached_property
    def filter_words(self) -> NDArray[np.uint64]:
        """A Bloom filter, with one word for each interval of hashes. A commit's own needs none."""
        if self.saved_filter_words is not None:
            return self.saved_filter_words
        words = np.zeros(len(self.entries.hashes) // _ENTRIES_PER_FILTER_WORD + 1, np.uint64)
        with verify_on_exit([self.storage]):
            for chunk in _iterate_chunks(len(self.entries.hashes)):
                hashes = self.entries.hashes[chunk]
                indices = _locate_words(hashes, self.maximum_hash, len(words))
                np.bitwise_or.at(words, indices, compute_filter_masks(hashes))
        return _copy_to_mapping(words)

    @property
    def weight(self) -> int:
        """Its size, in entries. A block takes as much memory as 8 of them."""
        return len(self.entries.hashes) + 8 * len(self.blocks)

    def locate_hashes(self, hashes: Hashes, masks: Hashes) -> tuple[Indices, Indices, Indices]:
        """Return the indices of the `hashes` that may occur, their first entries and sizes."""
        may_occur, words = np.empty(len(hashes), np.bool_), self.filter_words
        for chunk in _iterate_chunks(len(hashes)):
            bits = words.take(_locate_words(hashes[chunk], self.maximum_hash, len(words)))
            may_occur[chunk] = bits & masks[chunk] == masks[chunk]
        indices = np.flatnonzero(may_occur)
        known, values = self.entries.hashes, hashes[indices]
        if not len(known):
            return indices, *locate_values(known, values)
        # Nearly every hash occurs at most once, and then needs no second search.
        starts = self._search_hashes(values)
        sizes = (known.take(starts, mode="clip") == values).astype(np.int64)
        repeated = np.flatnonzero(known.take(starts + 1, mode="clip") == values)
        sizes[repeated] = known.searchsorted(values[repeated], "right") - starts[repeated]
        return indices, starts, sizes

    def _search_hashes(self, values: Hashes) -> Indices:
        """Return `searchsorted`. Each step has all `values`, so that its cache misses overlap."""
        known = self.entries.hashes
        starts = np.maximum(self._interval_starts.searchsorted(values) - 1, 0) << _SEARCH_STEP_COUNT
        for bit in reversed(range(_SEARCH_STEP_COUNT)):
            starts += (known.take(starts + (1 << bit), mode="clip") < values) * (1 << bit)
        starts += known.take(starts, mode="clip") < values
        return np.asarray(np.minimum(starts, len(known)))

    @cached_property
    def _interval_starts(self) -> Hashes:
        return self.entries.hashes[:: 2**_SEARCH_STEP_COUNT].copy()

    def remove_blocks(self, indices: Indices, maximum_hash: int) -> "HashRun":
        """Return the run without the blocks at `indices` and the hashes above `maximum_hash`."""
        entries, lowest, blocks = self.entries, self.lowest, self.blocks
        if len(indices):
            is_kept = np.ones(len(blocks), np.bool_)
            is_kept[indices] = False
            renumbered, blocks = np.cumsum(is_kept, dtype=np.int32) - 1, blocks[is_kept]
            kept = (part.select(is_kept[part.blocks]) for part in (entries, lowest))
            entries, lowest = (part._replace(blocks=renumbered[part.blocks]) for part in kept)
        elif maximum_hash == self.maximum_hash:
            return self
        with verify_on_exit([self.storage]):
            return self.from_entries(maximum_hash, entries, lowest, blocks)


def merge_runs(runs: Sequence[HashRun]) -> HashRun:
    """Return the blocks of `runs`, which have one `maximum_hash`, in their order."""
    offsets = np.cumsum([0, *(len(run.blocks) for run in runs)]).tolist()
    entries, lowest = (
        concatenate_entries(iterate_partitions(parts, offsets))
        for parts in ([run.entries for run in runs], [run.lowest for run in runs])
    )
    blocks = np.concatenate([run.blocks for run in runs], dtype=BLOCK_RECORD)
    with verify_on_exit(run.storage for run in runs):
        return HashRun.from_entries(runs[0].maximum_hash, entries, lowest, blocks)


def iterate_partitions(parts: Sequence[Entries], offsets: Sequence[int]) -> Iterator[Entries]:
    """Yield the merged `parts` by intervals of hashes. `offsets` are added to their blocks."""
    count = sum(len(part.hashes) for part in parts) // _PARTITION_SIZE + 1
    largest = max((part.hashes for part in parts), key=len, default=NO_ENTRIES.hashes)
    limits = largest[len(largest) * np.arange(1, count) // count]
    bounds = [[0, *part.hashes.searchsorted(limits).tolist(), None] for part in parts]
    for index in range(count):
        yield merge_entries(
            part.select(slice(*bound[index : index + 2])).shift_blocks(offset)
            for part, bound, offset in zip(parts, bounds, offsets, strict=False)
        )


def concatenate_entries(parts: Iterable[Entries]) -> Entries:
    return Entries(*map(np.concatenate, zip(NO_ENTRIES, *parts, strict=True)))


def merge_entries(parts: Iterable[Entries]) -> Entries:
    """Among equal hashes, those of later `parts` come first."""
    filled = [part for part in parts if len(part.hashes)]
    if len(filled) == 1:
        return filled[0]
    entries = concatenate_entries(reversed(filled))
    return entries.select(np.argsort(entries.hashes, kind="stable"))


def merge_samples(samples: Collection[HashSample], first_hash: int, last_hash: int) -> Entries:
    """Return the entries in a range of hashes. Their blocks are indices into `samples`."""
    hashes = np.frombuffer(b"".join([sample.packed_hashes for sample in samples]), "<u8")
    counts = np.frombuffer(b"".join([sample.packed_counts for sample in samples]), np.uint8)
    entries = Entries(hashes, counts, _number_blocks([len(x.packed_counts) for x in samples]))
    if len(hashes) and (first_hash > 0 or hashes.max() > last_hash):
        is_selected = (hashes >= np.uint64(first_hash)) & (hashes <= np.uint64(last_hash))
        entries = entries.select(is_selected)
    return _sort_entries(entries)


def list_entries(groups: Sequence[Sequence[int]]) -> Entries:
    """Return an entry of one row for each hash. Its block is the index of its group."""
    hashes = np.fromiter(chain.from_iterable(groups), np.uint64)
    blocks = _number_blocks(list(map(len, groups)))
    return _sort_entries(Entries(hashes, np.ones(len(hashes), np.uint8), blocks))


def _number_blocks(sizes: list[int]) -> NDArray[np.int32]:
    return np.repeat(np.arange(len(sizes), dtype=np.int32), sizes)


def _sort_entries(entries: Entries) -> Entries:
    """Equal hashes keep their order. Many are first divided into parts that fit in the cache."""
    if (bit_count := min((len(entries.hashes) // _SORTED_PART_SIZE).bit_length(), 8)) < 3:
        return _sort_part(entries)
    shift = np.uint64(max(int(entries.hashes.max()).bit_length() - bit_count, 0))
    digits = np.empty(len(entries.hashes), np.uint8)
    np.right_shift(entries.hashes, shift, out=digits, casting="unsafe")
    order = np.argsort(digits, kind="stable")
    entries = entries.select(order)
    starts = digits.take(order).searchsorted(np.arange(2**bit_count, dtype=np.uint8)).tolist()
    for part in (entries.select(slice(*bounds)) for bounds in pairwise([*starts, None])):
        part.hashes[:], part.counts[:], part.blocks[:] = _sort_part(part)
    return entries


def _sort_part(entries: Entries) -> Entries:
    """`np.argsort` of whole hashes takes three times as long."""
    if len(hashes := entries.hashes) < 2:
        return entries
    shift = np.uint64(max(int(hashes.max()).bit_length() - 32, 0))
    order = _order_by_digit(hashes, shift)
    order = order.take(_order_by_digit(hashes, shift + np.uint64(16), order))
    ordered = hashes.take(order)
    if (is_inverted := ordered[1:] < ordered[:-1]).any():  # their first 32 bits are equal
        firsts = np.unique(ordered[1:][is_inverted] >> shift) << shift
        starts, stops = (ordered.searchsorted(x) for x in (firsts, firsts + (1 << shift)))
        ties = expand_ranges(starts, stops - starts)
        sources = ties[np.argsort(ordered[ties], kind="stable")]
        order[ties], ordered[ties] = order[sources], ordered[sources]
    return Entries(ordered, entries.counts.take(order), entries.blocks.take(order))


def group_hashes(hashes: Hashes, maximum_hash: int) -> Hashes:
    """Return `hashes` in the order of their first 16 bits, so that a search reads in order."""
    return hashes.take(_order_by_digit(hashes, np.uint64(max(maximum_hash.bit_length() - 16, 0))))


def _order_by_digit(hashes: Hashes, shift: np.uint64, order: Indices | None = None) -> Indices:
    """Return the stable order of the 16 bits above `shift`, for which NumPy has a radix sort."""
    digits = np.empty(len(hashes), np.uint16)
    np.right_shift(hashes, shift, out=digits, casting="unsafe")
    return np.argsort(digits if order is None else digits.take(order), kind="stable")


def locate_values(
    array: NDArray[Any], values: NDArray[Any], order: Indices | None = None
) -> tuple[Indices, Indices]:
    """Return the first position and the copies of each value. `order` sorts `array`."""
    starts = array.searchsorted(values, sorter=order)
    return starts, array.searchsorted(values, "right", order) - starts


def mark_members(values: NDArray[Any], others: NDArray[Any]) -> NDArray[np.bool_]:
    """Return `np.isin(values, others)`, in little memory and in short calls."""
    is_member, ordered = np.zeros(len(values), np.bool_), np.sort(others)
    for chunk in _iterate_chunks(len(values) if len(others) else 0):
        indices = ordered.searchsorted(values[chunk])
        is_member[chunk] = ordered.take(indices, mode="clip") == values[chunk]
    return is_member


def compute_filter_masks(hashes: Hashes) -> Hashes:
    """Return three bits for each hash, chosen by its lowest 18."""
    masks = np.zeros(len(hashes), np.uint64)
    for chunk in _iterate_chunks(len(hashes)):
        for shift in (0, 6, 12):
            masks[chunk] |= np.uint64(1) << (hashes[chunk] >> shift & 63)
    return masks


def _copy_to_mapping(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    return MappedArrays([words], may_use_file=False).arrays[0]


def _iterate_chunks(size: int) -> Iterator[slice]:
    return (slice(start, start + _CHUNK_SIZE) for start in range(0, size, _CHUNK_SIZE))


def _locate_words(hashes: Hashes, maximum_hash: int, word_count: int) -> Indices:
    return (hashes // np.uint64(maximum_hash // word_count + 1)).view(np.int64)


def expand_ranges(starts: Indices, sizes: Indices) -> Indices:
    """Return the concatenation of `range(start, start + size)` for each start and size."""
    indices = np.repeat(starts - (np.cumsum(sizes) - sizes), sizes)
    indices += np.arange(len(indices))
    return indices
