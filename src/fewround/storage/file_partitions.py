"""The partition values of a single file that a command names, as a worker's scan finds them."""

import os
from pathlib import Path

from fewround.storage.delta_log import LOG_DIRECTORY, read_delta_log
from fewround.storage.partitions import Partitions, parse_partitions


def make_absolute(path: Path) -> Path:
    return Path(os.path.normpath(path.absolute()))  # like a scan, it does not resolve links


def read_file_partitions(file: Path, dataset_directory: Path | None = None) -> Partitions:
    """Return the values in a Delta table's log, or else in the path. May raise `ValueError`.

    `dataset_directory` is absolute. By default it is the table above `file`, or the root.
    """
    file = make_absolute(file)
    tables = (parent for parent in file.parents if os.path.lexists(parent / LOG_DIRECTORY))
    root = dataset_directory or next(tables, file.parents[-1])
    log, path = read_delta_log(root), file.relative_to(root).as_posix()
    if log and log.problem:
        raise ValueError(f"{root}: {log.problem}")
    return log.get_partitions(path) if log else parse_partitions(path)
