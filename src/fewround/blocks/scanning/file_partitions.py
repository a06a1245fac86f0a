"""The partition values of a single file that a command names, as a worker's scan finds them."""

import os
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.delta.delta_log import LOG_DIRECTORY, read_delta_log
from fewround.blocks.partitions import Partitions, parse_partitions
from fewround.blocks.path_encoding import decode_path
from fewround.blocks.pieces import decode_piece_label


def make_absolute(path: Path) -> Path:
    """Like a scan, it resolves no link. Only the shell's PWD has those of the working directory."""
    logical_path = Path(os.path.normpath(os.environ.get("PWD", "") / path))
    with suppress(OSError):
        if (
            logical_path.is_absolute()
            and Path(os.environ.get("PWD", "")).samefile(".")
            and logical_path.samefile(path)
        ):
            return logical_path
    return Path(os.path.normpath(path.absolute()))


def find_table_directory(file: Path) -> Path | None:
    """Return the directory of the Delta table above the absolute path `file`."""
    return next((x for x in file.parents if os.path.lexists(x / LOG_DIRECTORY)), None)


def read_file_partitions(file: Path, dataset_directory: Path | None = None) -> Partitions:
    """Return the values in a piece's label, a Delta log or the path, or raise `ValueError`.

    `dataset_directory` is absolute. By default it is the table above `file`, or the root.
    """
    file = make_absolute(file)
    root = dataset_directory or find_table_directory(file) or file.parents[-1]
    log, path = read_delta_log(root), decode_path(file.relative_to(root).as_posix())
    if log and log.problem:
        raise ValueError(f"{root}: {log.problem}")
    if log and (log.mapping or (path in log.live_files and log.live_files[path].deletion)):
        feature = "column mapping" if log.mapping else "a deletion vector"
        raise ValueError(
            f"it is a Delta file with {feature}, so its own rows are not those of its table. "
            "Export the table's rows"
        )
    partitions = log.get_partitions(path) if log else parse_partitions(path)
    with suppress(OSError, pa.ArrowException):  # whatever reads the file reports its footer
        if file.is_file() and (label := decode_piece_label(pq.read_metadata(decode_path(file)))):
            label.check_partitions(partitions)
            return label.partitions
    return partitions
