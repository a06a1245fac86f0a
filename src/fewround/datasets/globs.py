"""The globs of a commit's options, and the names of a block that they match."""

from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase

from fewround.store.records import HeldBlock


def list_committed_names(block: HeldBlock) -> tuple[str, ...]:
    return (block.path, *block.locations)


def match_globs(globs: Sequence[str], names: Iterable[str]) -> bool:
    """A name also matches itself, even if it has characters that are special in a glob."""
    return any(name == glob or fnmatchcase(name, glob) for name in names for glob in globs)
