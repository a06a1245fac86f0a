"""The globs of a commit's options, and the names of a block that they match."""

import re
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from fnmatch import translate
from functools import lru_cache
from itertools import takewhile
from os.path import commonprefix

from fewround.protocol.block_table import PackedBlocks
from fewround.store.records import HeldBlock

_WILDCARD = re.compile(r"[*?]|\[.*", re.DOTALL)
# A character class has no space and no slash. Any other bracket is literal.
_BRACKET = re.compile(r"(\[!?\]?[^\]\s/]*\])|\[")
_CURRENT_DIRECTORY = re.compile(r"\A([^/:]+:)?(?:\./)+")
_MAXIMUM_SEARCH_COUNT = 512  # a search for more literals would be slower than one for their prefix
_CACHED_PATTERN_COUNT = 16


def list_committed_names(block: HeldBlock) -> tuple[str, ...]:
    return (block.path, *block.locations)


def match_globs(globs: Sequence[str], names: Iterable[str]) -> bool:
    """A name also matches itself, even if it has characters that are special in a glob."""
    return bool(globs) and any(map(_compile_globs(tuple(globs)), names))


def normalize_name(name: str) -> str:
    """Return a path or a glob without a leading "./", which may also follow `WORKER:`."""
    return _CURRENT_DIRECTORY.sub(r"\1", name) if "./" in name else name


def get_literal_prefix(glob: str) -> str:
    return _WILDCARD.split(glob)[0]


def list_unmatched_globs(globs: Iterable[str], names: Iterable[str]) -> list[str]:
    """Return those of `globs` that match none of `names`."""
    ordered = sorted(names)

    def has_match(glob: str) -> bool:
        prefix = get_literal_prefix(glob)
        later = map(ordered.__getitem__, range(bisect_left(ordered, prefix), len(ordered)))
        if prefix == glob:
            return next(later, None) == glob
        return match_globs([glob], takewhile(lambda name: name.startswith(prefix), later))

    return [glob for glob in globs if not (ordered and has_match(glob))]


def iterate_matches(
    blocks: PackedBlocks[HeldBlock], globs: Sequence[str]
) -> Iterator[tuple[str, HeldBlock]]:
    """Yield the entries with a path or a location that matches.

    Only the entries that contain a glob's longest literal are decoded.
    """
    if not globs:
        return iter(())
    literals = {max(_WILDCARD.split(glob), key=len) for glob in globs}
    if len(literals) > _MAXIMUM_SEARCH_COUNT:
        literals = {commonprefix(list(literals))}  # noqa: RUF071, any common characters will do
    prefix = commonprefix(list(map(get_literal_prefix, globs)))  # noqa: RUF071
    names, is_match = set(globs), _compile_globs(tuple(filter(_WILDCARD.search, globs)))
    return (
        (key, block)
        for key, block in blocks.entries.iterate_items(*literals, path_prefix=prefix)
        if is_match(block.path)
        or not names.isdisjoint(list_committed_names(block))
        or any(map(is_match, block.locations))
    )


def list_path_matches(blocks: PackedBlocks[HeldBlock], globs: Sequence[str]) -> list[str]:
    """Return the identities of the entries whose path matches, whatever their locations are.

    A delivery names each rewritten file, so globs without a wildcard need no regular expression.
    """
    patterns = tuple(filter(_WILDCARD.search, globs))
    is_match, candidates = _compile_globs(patterns), iterate_matches(blocks, patterns)
    keys = [key for key, block in candidates if is_match(block.path)]
    return keys + blocks.entries.list_path_keys(set(globs).difference(patterns))


@lru_cache(maxsize=_CACHED_PATTERN_COUNT)
def _compile_globs(globs: tuple[str, ...]) -> Callable[[str], object]:
    """Return a function whose result is true for a name that matches any of `globs`."""
    names, patterns = frozenset(globs), map(_translate_glob, filter(_WILDCARD.search, globs))
    match_pattern = re.compile("|".join(patterns) or "(?!)").match
    return lambda name: name in names or match_pattern(name)


def _translate_glob(glob: str) -> str:
    """Return a regular expression, in which the brackets of `band=[17, 25]/*` are literal."""
    return translate(_BRACKET.sub(lambda match: match[1] or "[[]", glob))
