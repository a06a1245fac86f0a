"""New partition directories whose value is another spelling, or a backup name, of another's.

Text has no conversion that would merge two spellings, so even a key would not show repeated rows.
"""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from posixpath import dirname

from fewround.blocks.partitions import parse_partitions
from fewround.columns.definitions import PARTITION_NULLS
from fewround.datasets.difference import Difference
from fewround.errors import abbreviate_names
from fewround.protocol.block_table import Block
from fewround.protocol.commit import Obstacle
from fewround.protocol.schema import Schema
from fewround.protocol.truncation import TruncatedList

# After a digit, and only there, `_old` and `_tmp` count too: `very_old` is an ordinary label.
_BACKUP_SUFFIX = re.compile(
    r"(~|\.(old|orig|save)[.\d]*|[ ._-]+(bak|bkp|backup|copy)[ ._\d-]*| \((\d+|copy)\)"
    r"|(?<=\d)[ ._-]*(old|orig(inal)?|saved?|prev(ious)?|te?mp)[ ._\d-]*)$",
    re.I,
)
_PADDING = re.compile(r"(?<![\d.])0+(?=\d)")
_DECIMAL = re.compile(r"-?\d+\.\d+")


def check_partition_spellings(difference: Difference, schema: Schema) -> list[Obstacle]:
    """Return an obstacle for new directories that may name the value of another directory.

    A Delta table's log states its partition values, so its own directories are not checked.
    """
    names = {name for name, item in schema.items() if item.type.kind == "text"}
    allowances, entries = difference.allowances, difference.blocks.entries

    def iterate_new_blocks() -> Iterator[Block]:
        for key, block in entries.select_items(difference.added):
            if block.row_count and not (block.table or allowances.is_allowed(key, block.path)):
                yield block

    new_directories = {dirname(block.path) for block in iterate_new_blocks()} if names else set()
    if delivered := _list_values(new_directories, names):
        for directory in _split_directories(difference.latest.entries.list_directories()):
            delivered.pop(directory, None)
    if not delivered:
        return []
    spellings: defaultdict[tuple[str, str], dict[str, str]] = defaultdict(dict)

    def compute_group_key(name: str, value: str) -> tuple[str, str]:
        if schema[name].type.is_declared:
            return name, _BACKUP_SUFFIX.sub("", value)
        return name, _normalize_value(_BACKUP_SUFFIX.sub("", value.strip()))

    for directory, (name, value) in _list_values(entries.list_directories(1), names).items():
        spellings[compute_group_key(name, value)][value] = directory
    conflicts = {
        directory: " and ".join(sorted(others.values()))
        for directory, (name, value) in delivered.items()
        if len(others := spellings[compute_group_key(name, value)]) > 1
    }
    if not conflicts:
        return []
    paths = {new.path for new in iterate_new_blocks() if conflicts.keys() & new.path.split("/")}
    message = (
        "These directories may name one value, as after a second export or a backup copy: "
        f"{abbreviate_names(sorted(set(conflicts.values())), 5)}. Commit only one of each. Only "
        "if the values are distinct, add --allow-repeats GLOB for the new files."
    )
    listed_paths = TruncatedList[str](str).add_items(paths).list_items()
    return [Obstacle("ambiguous_partitions", message, tuple(listed_paths))]


def create_partition_filter(paths: Iterable[str]) -> Callable[[str], bool]:
    """Return a predicate that is false for a path whose partition values exclude all of `paths`."""

    @cache
    def parse_directory(directory: str) -> dict[str, str]:
        return {k: _normalize_value(x or "") for k, x in parse_partitions(f"{directory}/file")}

    partitions = list(map(parse_directory, set(map(dirname, paths))))
    names = set.intersection(*map(set, partitions))
    values = {name: {partition[name] for partition in partitions} for name in names}
    return lambda path: all(
        value in values.get(name, {value}) for name, value in parse_directory(dirname(path)).items()
    )


def _split_directories(paths: Iterable[str]) -> set[str]:
    return {directory for path in paths for directory in path.split("/")}


def _list_values(paths: Iterable[str], names: set[str]) -> dict[str, tuple[str, str]]:
    """Return the column of `names` and the value of each directory name in `paths`."""
    return {
        directory: (name, unicodedata.normalize("NFC", value or ""))
        for directory in _split_directories(paths)
        for name, value in parse_partitions(f"{directory}/file")
        if name in names
    }


def _normalize_value(value: str) -> str:
    if value in PARTITION_NULLS:
        return ""
    text = _PADDING.sub("", value.casefold().strip())
    text = re.sub(r"(?<=\w)\+(?=\w)", " ", text)  # as in a URL's query
    return text.rstrip("0").rstrip(".") if _DECIMAL.fullmatch(text) else text
