"""New files that have exactly the rows of other files, found by the digests of all their rows."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import reduce
from operator import attrgetter, or_
from posixpath import dirname

import numpy as np

from fewround.datasets.hash_index import BlockDigest
from fewround.protocol.hash_samples import HASH_LIMIT
from fewround.store.changelog import BlockTable
from fewround.store.records import HeldBlock

_MINIMUM_DISTINCT_ROWS = 16  # files with fewer can be equal by chance
_MAXIMUM_NAMED_COPIES = 8
_MAXIMUM_SEARCHED_OUTPUTS = 16  # in one directory, whose inputs are searched one by one

BlockPairs = Iterator[tuple[str, str]]  # a new block, and one that has some of its rows


def find_equal_files(
    blocks: BlockTable,
    digests: Mapping[str, BlockDigest],
    new_ids: Sequence[str],
    has_key: bool,
) -> BlockPairs:
    """Compare digests, which cover every row of a file of any size."""
    new_digests = {
        digests[key].digest for key in new_ids if has_key or _has_distinct_rows([digests[key]])
    }
    equal_ids: defaultdict[int, list[str]] = defaultdict(list)
    for key, entry in digests.items():
        if entry.digest in new_digests and key in blocks:
            equal_ids[entry.digest].append(key)
    for key in new_ids:
        copies = equal_ids[digests[key].digest][:_MAXIMUM_NAMED_COPIES]
        yield from ((key, other) for other in copies if other != key)


def find_compactions(
    blocks: BlockTable,
    digests: Mapping[str, BlockDigest],
    new_ids: Sequence[str],
) -> BlockPairs:
    """Find new files with exactly the rows of kept ones, even where every row is a common value.

    A merged file's digest is the sum of its inputs' digests. Inputs are searched among files that
    are adjacent by size, path or modification time.
    """
    is_new = set(new_ids).__contains__
    directories = {dirname(blocks[key].path) for key in new_ids}
    groups: defaultdict[str | None, list[HeldBlock]] = defaultdict(list)
    for block in blocks.values():
        if block.row_count:
            groups[None].append(block)
            if (directory := block.path.rpartition("/")[0]) in directories:
                groups[directory].append(block)
    for group in groups.values():
        outputs = [block.id for block in group if is_new(block.id)]
        candidates = [outputs]
        if 1 < len(outputs) <= _MAXIMUM_SEARCHED_OUTPUTS:
            candidates += [[key] for key in outputs]
        for attribute in ("row_count", "path", "modified_at"):
            ordered = [b.id for b in sorted(group, key=attrgetter(attribute)) if not is_new(b.id)]
            terms = np.array([0, *(digests[key].digest for key in ordered)], np.uint64)
            sums = np.cumsum(terms) % np.uint64(HASH_LIMIT)
            for keys in candidates:
                if not _has_distinct_rows([digests[key] for key in keys]):
                    continue
                total = np.uint64(sum(digests[key].digest for key in keys) % HASH_LIMIT)
                _, starts, stops = np.intersect1d(
                    (sums + total) % np.uint64(HASH_LIMIT), sums, return_indices=True
                )
                if len(starts) and starts[0] < stops[0]:
                    inputs = ordered[starts[0] : stops[0]]
                    yield from (
                        (key, other) for key in keys for other in inputs[:_MAXIMUM_NAMED_COPIES]
                    )


def _has_distinct_rows(digests: Sequence[BlockDigest]) -> bool:
    mask: int = reduce(or_, (digest.residue_mask for digest in digests), 0)
    return mask.bit_count() >= _MINIMUM_DISTINCT_ROWS
