"""The walk over a dataset's directory."""

import os
import stat
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from fewround.protocol.datasets import FileProblem

_TABLE_MARKERS = {"_delta_log": "a Delta", ".hoodie": "a Hudi"}
_ICEBERG_SUFFIXES = (".metadata.json", ".metadata.json.gz", "version-hint.text")


@dataclass(slots=True)
class Listing:
    """Regular files by relative path, and whatever else may hide rows."""

    files: dict[str, os.stat_result] = field(default_factory=dict)
    problems: list[FileProblem] = field(default_factory=list)


def list_files(root: Path, on_progress: Callable[[], None]) -> Listing:
    """List the files under `root`, following links. A `root` that does not exist has none."""
    listing = Listing()
    pending: list[tuple[str, frozenset[tuple[int, int]]]] = [(".", frozenset())]
    root_name = str(root)
    while pending:
        path, ancestors = pending.pop()
        on_progress()
        full_path = f"{root_name}/{path}" if ancestors else root_name
        changed_at = 0.0
        try:
            status = os.stat(full_path)  # noqa: PTH116 (pathlib would triple the cost of a rescan)
            changed_at = status.st_ctime
            path.encode()
            if stat.S_ISREG(status.st_mode) and ancestors:
                listing.files[path] = status
                continue
            child_ancestors = _extend_ancestors(ancestors, status)
            prefix = f"{path}/" if ancestors else ""
            pending += (
                (prefix + name, child_ancestors) for name in _list_directory(Path(full_path))
            )
            continue
        except FileNotFoundError:
            if not Path(full_path).is_symlink():
                continue  # deleted since its directory was read
            message = "It is a broken symbolic link. Restore its target, or delete the link."
        except OSError as error:
            message = describe_read_error(error)
        except UnicodeEncodeError:
            path = os.fsencode(path).decode(errors="backslashreplace")
            message = "Its name is not UTF-8. Rename it."
        except ValueError as error:
            message = str(error)
        listing.problems.append(FileProblem(path, message, changed_at))
    return listing


def describe_read_error(error: OSError) -> str:
    return f"It cannot be read ({error.strerror or error}). Check its permissions and its volume."


def _extend_ancestors(
    ancestors: frozenset[tuple[int, int]], status: os.stat_result
) -> frozenset[tuple[int, int]]:
    if not stat.S_ISDIR(status.st_mode):
        if not ancestors:
            raise ValueError("A dataset must be a directory. Move this file into one.")
        raise ValueError("It is neither a regular file nor a directory. Delete it.")
    if (status.st_dev, status.st_ino) in ancestors:
        raise ValueError("It is a symbolic link to a directory that contains it. Delete the link.")
    return ancestors | {(status.st_dev, status.st_ino)}


def _list_directory(directory: Path) -> list[str]:
    names = os.listdir(directory)  # noqa: PTH208
    table_format = _detect_table_format(directory, names)
    if table_format:
        raise ValueError(
            f"It is {table_format} table, whose files include deleted rows. "
            "Export the table's current rows as plain Parquet files."
        )
    return [name for name in names if not name.startswith(("_", "."))]


def _detect_table_format(directory: Path, names: list[str]) -> str | None:
    for marker, table_format in _TABLE_MARKERS.items():
        if marker in names:
            return table_format
    if "metadata" in names:
        metadata_files = (directory / "metadata").glob("*")
        if any(file.name.endswith(_ICEBERG_SUFFIXES) for file in metadata_files):
            return "an Iceberg"
    return None
