"""New partition directories whose value is another spelling, or a backup name, of another's.

Text has no conversion that would merge two spellings, so even a key would not show repeated rows.
"""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Iterator
from posixpath import dirname

from fewround.columns.definitions import PARTITION_NULLS
from fewround.datasets.difference import Difference
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.obstacles import create_obstacle
from fewround.protocol.commit import Obstacle
from fewround.protocol.schema import ColumnType, Schema
from fewround.storage.partitions import parse_partitions
from fewround.store.records import HeldBlock

_BACKUP_SUFFIX = re.compile(
    r"(~|\.(old|orig|save)\d*|[ ._-]+(bak|bkp|backup|copy)[ ._\d-]*| \((\d+|copy)\))$"
)
_PADDING = re.compile(r"(?<![\d.])0+(?=\d)")
_DECIMAL = re.compile(r"-?\d+\.\d+")


def check_partition_spellings(difference: Difference, schema: Schema) -> list[Obstacle]:
    """All committed blocks are visited only if a text column has a new directory name."""
    names = {name for name, item in schema.items() if item.type == ColumnType("text")}
    globs, entries = difference.request.allow_repeats, difference.blocks.entries

    def iterate_new_blocks() -> Iterator[HeldBlock]:
        for _, block in entries.select_items(difference.added):
            if block.row_count and not match_globs(globs, list_committed_names(block)):
                yield block

    def is_committed(directory: str) -> bool:
        items = difference.latest.entries.iterate_items(f"{directory}/")
        return any(f"/{directory}/" in f"/{block.path}" for _, block in items)

    delivered = _list_values(iterate_new_blocks(), names) if names else {}
    if all(map(is_committed, delivered)):
        return []
    spellings: defaultdict[tuple[str, str], dict[str, str]] = defaultdict(dict)
    blocks = (block for block in difference.blocks.iterate_blocks() if block.row_count)
    for directory, (name, value) in _list_values(blocks, names).items():
        spellings[name, _normalize_value(value)][value] = directory
    conflicts = {
        directory: " and ".join(sorted(others.values()))
        for directory, (name, value) in delivered.items()
        if len(others := spellings[name, _normalize_value(value)]) > 1
        and not is_committed(directory)
    }
    if not conflicts:
        return []
    paths = (x.path for x in iterate_new_blocks() if conflicts.keys() & x.path.split("/"))
    return [create_obstacle("ambiguous_partitions", paths=paths, examples=set(conflicts.values()))]


def _list_values(blocks: Iterable[HeldBlock], names: set[str]) -> dict[str, tuple[str, str]]:
    """Return the column and the value of each directory name that has a column of `names`."""
    directories = {x for path in {dirname(block.path) for block in blocks} for x in path.split("/")}
    return {
        directory: (name, unicodedata.normalize("NFC", value or ""))
        for directory in directories
        for name, value in parse_partitions(f"{directory}/file")
        if name in names
    }


def _normalize_value(value: str) -> str:
    if value in PARTITION_NULLS:
        return ""
    text = _PADDING.sub("", _BACKUP_SUFFIX.sub("", value.casefold().strip()))
    text = re.sub(r"(?<=\w)\+(?=\w)", " ", text)  # as in a URL's query
    return text.rstrip("0").rstrip(".") if _DECIMAL.fullmatch(text) else text
