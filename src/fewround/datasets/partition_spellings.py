"""New partition directories whose value is another spelling, or a backup name, of another's.

Text has no conversion that would merge two spellings, so even a key would not show repeated rows.
"""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Set
from functools import cache
from posixpath import dirname

from fewround.columns.definitions import PARTITION_NULLS
from fewround.datasets.difference import Difference
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.obstacles import create_obstacle
from fewround.datasets.tombstone_paths import compute_partition_key, compute_partition_keys
from fewround.protocol.commit import Obstacle
from fewround.protocol.schema import Schema
from fewround.storage.partition_copies import list_affixes
from fewround.storage.partitions import parse_partitions
from fewround.store.records import HeldBlock

_BACKUP_SUFFIX = re.compile(
    r"(~|\.(old|orig|save)\d*|[ ._-]+(bak|bkp|backup|copy)[ ._\d-]*| \((\d+|copy)\))$", re.I
)
# A label such as `very_old` can end likewise, so this suffix needs further evidence.
_AMBIGUOUS_SUFFIX = re.compile(
    r"([ ._-]+|(?<=\d)|(?<=..))(old|orig(inal)?|saved?|prev(ious)?|te?mp)[ ._\d-]*$", re.I
)
_VERSION_SUFFIX = re.compile(r"[ ._-](new|v\d+|\d{8})$", re.I)
_MINIMUM_COPY_ROW_COUNT = 1000  # smaller partitions often have equal row counts by chance
_PERIOD = re.compile(r"(19|20)\d\d(.*\d)?")
_PADDING = re.compile(r"(?<![\d.])0+(?=\d)")
_DECIMAL = re.compile(r"-?\d+\.\d+")


def check_partition_spellings(
    difference: Difference, schema: Schema, former_keys: Set[str] | None = frozenset()
) -> list[Obstacle]:
    """All committed blocks are visited only if a text column has a new directory name.

    `former_keys` are those of the partitions that have lost a block. None stands for all keys.
    """
    names = {name for name, item in schema.items() if item.type.kind == "text"}
    globs, entries = difference.request.allow_repeats, difference.blocks.entries

    def iterate_new_blocks() -> Iterator[HeldBlock]:
        for _, block in entries.select_items(difference.added):
            if block.row_count and not match_globs(globs, list_committed_names(block)):
                yield block

    @cache
    def is_committed(directory: str) -> bool:
        items = difference.latest.entries.iterate_items(f"{directory}/")
        return any(f"/{directory}/" in f"/{block.path}" for _, block in items)

    delivered = _list_values(iterate_new_blocks(), names)[0] if names else {}
    if all(map(is_committed, delivered)):
        return []
    spellings: defaultdict[tuple[str, str], dict[str, str]] = defaultdict(dict)
    blocks = (block for block in difference.blocks.iterate_blocks() if block.row_count)
    values, row_counts = _list_values(blocks, names)

    def compute_group_key(name: str, value: str) -> tuple[str, str]:
        stem = _AMBIGUOUS_SUFFIX.sub("", value)
        original = _VERSION_SUFFIX.sub("", value) if stem == value else stem
        if original != value and (
            row_counts[name, original] == row_counts[name, value] >= _MINIMUM_COPY_ROW_COUNT
        ):
            stem = original
        elif stem == value or not stem[-1:].isdigit():
            stem = _BACKUP_SUFFIX.sub("", value if schema[name].type.is_declared else value.strip())
        return name, stem if schema[name].type.is_declared else _normalize_value(stem)

    for directory, (name, value) in values.items():
        spellings[compute_group_key(name, value)][value] = directory
    conflicts = {
        directory: " and ".join(sorted(others.values()))
        for directory, (name, value) in delivered.items()
        if len(others := spellings[compute_group_key(name, value)]) > 1
        and not is_committed(directory)
    }
    for pair in _find_copied_directories(difference, values, former_keys):
        for directory in delivered.keys() & pair:
            if not is_committed(directory) and all(x in delivered or is_committed(x) for x in pair):
                conflicts.setdefault(directory, " and ".join(sorted(pair)))
    if not conflicts:
        return []
    paths = (x.path for x in iterate_new_blocks() if conflicts.keys() & x.path.split("/"))
    return [create_obstacle("ambiguous_partitions", paths=paths, examples=set(conflicts.values()))]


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


def _find_copied_directories(
    difference: Difference, values: dict[str, tuple[str, str]], former_keys: Set[str] | None
) -> Iterator[tuple[str, str]]:
    """Yield each directory whose value extends another's, with that one, if it resembles a copy.

    A copy has a file with present or former bytes of the original, its row count before this
    commit replaced its files, or, if the original is a period, its present row count. The rows
    of earlier versions cannot be compared, so only a stated result rules out a copy of those.
    """
    directories = {item: directory for directory, item in values.items()}
    inventories = difference.replicas.inventories.values()
    equal_groups = {frozenset(group) for x in inventories for group in x.equal_partitions}
    copied = {
        (directory, unicodedata.normalize("NFC", stem))
        for key in (difference.added if difference.committed_ids else ())
        for _, file in difference.replicas.iterate_files(key)
        for name, stem, block_id in file.original_ids
        if block_id in difference.committed_ids
        for directory in values.keys() & file.path.split("/")
        if values[directory][0] == name
    }

    @cache
    def count_rows() -> list[defaultdict[str, Counter[str | None]]]:
        dropped = [difference.previous[key] for key in difference.dropped]
        former = difference.latest.iterate_blocks() if dropped else ()
        return [
            _count_rows_by_parent(x) for x in (difference.blocks.iterate_blocks(), former, dropped)
        ]

    def has_equal_row_count(directory: str, original: str, is_period: bool) -> bool:
        present, former, dropped = count_rows()
        return any(
            (parent in dropped[original] and row_count == former[original][parent])
            or (is_period and row_count == present[original][parent])
            for parent, row_count in present[directory].items()
            if row_count >= _MINIMUM_COPY_ROW_COUNT and present[original][parent]
        )

    dropped_keys = compute_partition_keys(difference.previous[key] for key in difference.dropped)

    def has_earlier_version(directory: str) -> bool:
        key = compute_partition_key(directory)
        return former_keys is None or any(
            key in keys for keys in (dropped_keys, former_keys, difference.committed_ids)
        )

    # A directory that is copied within a Delta table has no live file.
    is_unconfirmed = not (
        difference.is_result_stated or all(x.table for x in inventories if x.files)
    )
    key_columns = difference.dataset.key_columns
    for directory, (name, value) in values.items():
        # A copy repeats keys, or exceeds the stated row count if the correction has new keys.
        if key_columns and name not in key_columns and difference.is_count_stated:
            continue
        for stem, affix in list_affixes(value):
            if original := directories.get((name, stem)):
                is_period = bool(_PERIOD.fullmatch(stem)) and any(map(str.isalpha, affix))
                if (
                    (directory, stem) in copied
                    or (is_unconfirmed and has_earlier_version(original))
                    or has_equal_row_count(directory, original, is_period)
                    or any(group >= {directory, original} for group in equal_groups)
                ):
                    yield directory, original


def _count_rows_by_parent(blocks: Iterable[HeldBlock]) -> defaultdict[str, Counter[str | None]]:
    """Return the row count of each directory name by its parent's path. None has the total."""
    path_row_counts = Counter[str]()
    for block in blocks:
        path_row_counts[dirname(block.path)] += block.row_count
    row_counts: defaultdict[str, Counter[str | None]] = defaultdict(Counter)
    for path, row_count in path_row_counts.items():
        names = path.split("/")
        for index, name in enumerate(names):
            row_counts[name].update({"/".join(names[:index]): row_count, None: row_count})
    return row_counts


def _list_values(
    blocks: Iterable[HeldBlock], names: set[str]
) -> tuple[dict[str, tuple[str, str]], Counter[tuple[str, str]]]:
    """Return the column of `names` and the value of each directory name, and their row counts."""
    path_row_counts = Counter[str]()
    for block in blocks:
        path_row_counts[dirname(block.path)] += block.row_count
    values, row_counts = {}, Counter[tuple[str, str]]()
    for path, row_count in path_row_counts.items():
        for directory in path.split("/"):
            for name, value in parse_partitions(f"{directory}/file"):
                if name in names:
                    values[directory] = name, unicodedata.normalize("NFC", value or "")
                    row_counts[values[directory]] += row_count
    return values, row_counts


def _normalize_value(value: str) -> str:
    if value in PARTITION_NULLS:
        return ""
    text = _PADDING.sub("", value.casefold().strip())
    text = re.sub(r"(?<=\w)\+(?=\w)", " ", text)  # as in a URL's query
    return text.rstrip("0").rstrip(".") if _DECIMAL.fullmatch(text) else text
