"""The globs of a commit's options, and the names of a block that they match."""

import re
from collections.abc import Iterable, Iterator, Sequence
from fnmatch import fnmatchcase
from os.path import commonprefix

from fewround.protocol.block_table import PackedBlocks
from fewround.store.records import HeldBlock

_WILDCARD = re.compile(r"[*?]|\[.*", re.DOTALL)
_MAXIMUM_SEARCH_COUNT = 16  # one pass that decodes every entry is faster than more searches


def list_committed_names(block: HeldBlock) -> tuple[str, ...]:
    return (block.path, *block.locations)


def match_globs(globs: Sequence[str], names: Iterable[str]) -> bool:
    """A name also matches itself, even if it has characters that are special in a glob."""
    return any(name == glob or fnmatchcase(name, glob) for name in names for glob in globs)


def get_literal_prefix(glob: str) -> str:
    return _WILDCARD.split(glob)[0]


def iterate_matches(
    blocks: PackedBlocks[HeldBlock], globs: Sequence[str]
) -> Iterator[tuple[str, HeldBlock]]:
    """Yield the entries with a path or a location that matches. An entry can occur repeatedly.

    Only the entries that contain a glob's longest literal are decoded.
    """
    literals = {max(_WILDCARD.split(glob), key=len) for glob in globs}
    if len(literals) > _MAXIMUM_SEARCH_COUNT:
        literals = {commonprefix(list(literals))}  # noqa: RUF071, any common characters will do
    names, patterns = set(globs), list(filter(_WILDCARD.search, globs))
    for literal in literals:
        for key, block in blocks.entries.iterate_items(literal):
            own_names = list_committed_names(block)
            if not names.isdisjoint(own_names) or match_globs(patterns, own_names):
                yield key, block
