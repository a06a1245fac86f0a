"""Partition values that extend others, as the name of a backup copy does."""

import re
from collections.abc import Callable, Iterable, Iterator, Set
from contextlib import suppress
from pathlib import Path

from fewround.storage.checksums import hash_file, open_regular_file
from fewround.storage.partitions import parse_partitions
from fewround.storage.records import BlockFile

MINIMUM_COPY_ROW_COUNT = 25  # smaller files can have equal bytes by chance
_TOKEN = re.compile(r"\d+|[^\W\d_]+|.", re.S)

PartitionValues = Set[tuple[str, str | None]]  # each with its column


def list_affixes(value: str) -> Iterator[tuple[str, str]]:
    """Yield each division of `value` into a stem and an affix that splits no word or number."""
    for token in _TOKEN.finditer(value):
        if index := token.start():
            yield from ((value[:index], value[index:]), (value[index:], value[:index]))


def list_partition_values(directories: Iterable[str]) -> PartitionValues:
    values: set[tuple[str, str | None]] = set()
    for name in {directory.rpartition("/")[2] for directory in directories}:
        with suppress(ValueError):  # its files are reported as unreadable
            values.update(parse_partitions(f"{name}/file"))
    return values


def compute_original_ids(
    directory: Path, file: BlockFile, values: PartitionValues, on_progress: Callable[[], None]
) -> Iterator[tuple[str, str, str]]:
    """Yield each column and stem among `values`, with the id that `file` would have under it."""
    for name, value in file.partitions if file.stop >= MINIMUM_COPY_ROW_COUNT else ():
        for stem in sorted({x for x, _ in list_affixes(value or "") if (name, x) in values}):
            partitions = tuple((dict(file.partitions) | {name: stem}).items())
            with open_regular_file(directory / file.path) as descriptor:
                yield name, stem, hash_file(descriptor, file.size, partitions, on_progress)[0]
