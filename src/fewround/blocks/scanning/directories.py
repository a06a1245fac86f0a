"""The walk over a dataset's directory."""

import os
import re
import stat
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from fewround.blocks.checksums import Signature, get_signature
from fewround.blocks.delta.delta_log import LOG_DIRECTORY, DeltaLog
from fewround.blocks.partitions import list_staged_columns
from fewround.blocks.path_encoding import decode_path, encode_path, join_path
from fewround.blocks.scanning.job_markers import JobFiles, classify_job_files
from fewround.protocol.datasets import FileProblem, IncompleteJob

_TABLE_MARKERS = {
    LOG_DIRECTORY: "a Delta",
    ".hoodie": "a Hudi",
    "_spark_metadata": "a Spark streaming",
}
_ICEBERG_SUFFIXES = (".metadata.json", ".metadata.json.gz", "version-hint.text")
# Hive pads a write id to 7 digits, so a date such as `base_20300131` does not match.
_HIVE_TRANSACTION_NAME = re.compile(r"(base|(delete_)?delta_[01]\d{6})_[01]\d{6}(_\d+)?(_v\d+)?")
# A Delta writer puts a UUID into the name of each data file.
_DELTA_DATA_PATH = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}[^/]*\.parquet$")
_CHECKSUM_SUFFIXES = (
    ".sha224",
    ".sha256",
    ".sha384",
    ".sha512",
    ".md5sum",
    ".xxh128",
    ".crc32c",
    ".blake3",
)
# The hidden names under which writers keep files that they have not finished.
_TEMPORARY_NAME = re.compile(
    r"""
    _temporary | [._]te?mp([._-].*)? | \.(spark-|hive-)?staging.* | _impala_insert_staging
    | __magic.* | \.distcp\.tmp.*                     # Hadoop and the engines on it
    | \.~tmp~ | \.rsync-partial                       # rsync --delay-updates and --partial-dir
    | \..+\.(?![a-z]{6}$)[A-Za-z0-9]{6} | \..+\.parquet\.[a-z]{6}   # rsync's random suffix
    | .+\.(te?mp|part|partial|inprogress(\.[^.]+)?|_COPYING_)
    | \.(?!_).+\.(parquet|parq|pq)                    # "._NAME" is macOS metadata
    """,
    re.VERBOSE,
)

_Directory = tuple[str, frozenset[tuple[int, int]]]  # a path, and its ancestors' devices and inodes


@dataclass(slots=True)
class Listing:
    """Regular files by relative path, and the paths whose rows cannot be listed."""

    files: dict[str, os.stat_result] = field(default_factory=dict)  # without the unchanged ones
    unchanged_paths: list[str] = field(default_factory=list)
    skipped_paths: list[str] = field(default_factory=list, compare=False)  # hidden or unfinished
    hidden_paths: set[str] = field(default_factory=set)  # the files that `add_hidden_files` adds
    problems: list[FileProblem] = field(default_factory=list)
    temporary_paths: list[str] = field(default_factory=list)
    empty_directories: list[tuple[str, float]] = field(default_factory=list)  # see `Inventory`
    incomplete_jobs: list[IncompleteJob] = field(default_factory=list)
    vacuumed_paths: list[str] = field(default_factory=list)  # see `Inventory`


def list_files(
    root: Path,
    on_progress: Callable[[], None],
    signatures: Mapping[str, Signature | None],
    log: DeltaLog | None = None,
) -> Listing:
    """List the files under `root`, following links. A `root` that does not exist has none.

    A file is unchanged if it has its signature in `signatures`. `log` is that of `root`.
    """
    listing = Listing()
    pending: list[_Directory] = [(".", frozenset())]
    root_name = str(root)
    table_formats: dict[str, str | None] = {}  # of the directories above the targets of links
    while pending:
        path, ancestors = pending.pop()
        on_progress()
        full_path = f"{root_name}/{encode_path(path)}" if ancestors else root_name
        try:
            status = os.lstat(full_path)  # pathlib would triple the cost of a rescan
            if stat.S_ISLNK(status.st_mode) or not ancestors:
                status = Path(full_path).stat()
                _check_link_target(full_path, table_formats)
            path.encode()
            if stat.S_ISREG(status.st_mode) and ancestors:
                if signatures.get(path) == get_signature(status):
                    listing.unchanged_paths.append(path)
                else:
                    listing.files[path] = status
                continue
            child_ancestors = _extend_ancestors(ancestors, status)
            prefix = f"{path}/" if ancestors else ""
            is_table_root = log is not None and not ancestors
            if is_hive_transaction(path.rpartition("/")[2]):
                raise ValueError(_describe_table("part of a transactional Hive"))
            visible_names, skipped_names, jobs = _list_directory(full_path, prefix, is_table_root)
            for name in visible_names:  # most paths of a rescan end in this short loop
                on_progress()
                child = prefix + name
                if (known := signatures.get(child)) and _has_signature(root_name, child, known):
                    listing.unchanged_paths.append(child)
                else:
                    pending.append((child, child_ancestors))
            if jobs:
                listing.skipped_paths += [prefix + name for name in skipped_names]
                listing.temporary_paths += [_escape_path(prefix + name) for name in jobs.unfinished]
                listing.incomplete_jobs += jobs.incomplete_jobs
                listing.vacuumed_paths += [prefix + name for name in jobs.vacuumed]
            if ancestors and not visible_names:
                listing.empty_directories.append((path, status.st_mtime))
            continue
        except FileNotFoundError:
            if not Path(full_path).is_symlink():
                continue  # deleted since its directory was read
            message = "It is a broken symbolic link. Restore its target, or delete the link."
        except OSError as error:
            message = describe_read_error(error)
        except UnicodeEncodeError:
            message = "Its name is not UTF-8. Rename it."
        except ValueError as error:
            message = str(error)
        listing.problems.append(FileProblem(path, message))
    return _select_table_files(root, listing, signatures, log) if log else listing


def _select_table_files(
    root: Path, found: Listing, signatures: Mapping[str, Signature | None], log: DeltaLog
) -> Listing:
    """Add the live files that the walk has skipped. Only those and `root` can be problems."""
    problems = [problem for problem in found.problems if problem.path == "."]
    if log.problem and not problems:
        problems.append(FileProblem(".", log.problem, is_content_invalid=log.is_unsupported))
    listing = Listing(found.files, found.unchanged_paths, found.skipped_paths, problems=problems)
    for path in sorted(log.live_files.keys() - found.files.keys() - set(found.unchanged_paths)):
        try:
            status = join_path(root, path).stat()
        except FileNotFoundError:
            message = "The Delta log lists it, but it does not exist. Finish the table's copy."
            problems.append(FileProblem(path, message))
        except OSError as error:
            problems.append(FileProblem(path, describe_read_error(error)))
        else:
            if signatures.get(path) == get_signature(status):
                listing.unchanged_paths.append(path)
            else:
                listing.files[path] = status
    return listing


def count_unlisted_files(paths: Iterable[str], log: DeltaLog) -> int:
    """Return how many `paths` are a Delta writer's data files that `log` does not mention."""
    return sum(not log.has_path(path) and bool(_DELTA_DATA_PATH.search(path)) for path in paths)


def _has_signature(root_name: str, path: str, signature: Signature) -> bool:
    """A symbolic link never has that of its target."""
    try:
        return get_signature(os.lstat(f"{root_name}/{encode_path(path)}")) == signature
    except OSError:
        return False


def is_temporary_name(name: str) -> bool:
    """Return whether a writer keeps an unfinished file or directory under the hidden `name`."""
    return bool(_TEMPORARY_NAME.fullmatch(name)) and not name.lower().endswith(_CHECKSUM_SUFFIXES)


def find_table_format(
    has_entry: Callable[[str], bool], list_names: Callable[[str], Iterable[str]]
) -> str | None:
    """Return the table format of a directory. Both functions take the name of an entry."""
    for marker, table_format in _TABLE_MARKERS.items():
        if has_entry(marker):
            return table_format
    if has_entry("metadata") and any(x.endswith(_ICEBERG_SUFFIXES) for x in list_names("metadata")):
        return "an Iceberg"
    return None


def is_hive_transaction(directory_name: str) -> bool:
    return bool(_HIVE_TRANSACTION_NAME.fullmatch(directory_name))


def classify_hidden_names(
    names: Collection[str], is_file: Callable[[str], bool]
) -> tuple[set[str], set[str]]:
    """Return the `names` of a directory that a scan skips, and those of unfinished writes.

    A directory such as `_batch=2` is a partition, but `_month=1` beside `month=2` was renamed to
    hide it. `_temp_band=1` is both scanned and unfinished, unless a commit knows that column.
    """
    hidden = {name for name in names if name.startswith(("_", "."))}
    unfinished = set(filter(is_temporary_name, hidden))
    candidates = [name for name in hidden - unfinished if name.startswith("_") and "=" in name]
    columns = {name.partition("=")[0] for name in names if "=" in name} if candidates else set()
    partitions = [name for name in candidates if name[1:].partition("=")[0] not in columns]
    partitions += [name for name in unfinished if list_staged_columns(f"{name}/")]
    return hidden - {name for name in partitions if not is_file(name)}, unfinished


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


def _escape_path(path: str) -> str:
    return path.encode(errors="surrogateescape").decode(errors="backslashreplace")


def _list_directory(
    directory: str, prefix: str, is_table_root: bool
) -> tuple[list[str], set[str], JobFiles | None]:
    """Return the names that may have the dataset's rows, the others, and the writers' markers.

    The markers are None if no name is hidden.
    """
    names = os.listdir(directory)  # noqa: PTH208
    if not "".join(names).isascii():
        names = list(map(decode_path, names))
    if not is_table_root and (table_format := _detect_table_format(directory, names.__contains__)):
        raise ValueError(_describe_table(table_format))
    # A broken link or a read error is no file, so that it is reported.
    hidden, unfinished = classify_hidden_names(
        names, lambda name: join_path(Path(directory), name).is_file()
    )
    if not (hidden or unfinished):
        return names, hidden, None
    jobs = classify_job_files(Path(directory), names, prefix)
    skipped = hidden | jobs.unfinished | jobs.removed
    jobs.unfinished.update(unfinished)
    return [name for name in names if name not in skipped], skipped, jobs


def _check_link_target(path: str, table_formats: dict[str, str | None]) -> None:
    directory = os.path.realpath(path)
    while directory != (directory := os.path.dirname(directory)):  # noqa: PTH120
        if directory not in table_formats:
            table_formats[directory] = _detect_table_format(
                directory, lambda name, parent=directory: os.path.lexists(f"{parent}/{name}")
            )
        if table_format := table_formats[directory]:
            location = _escape_path(decode_path(directory))
            raise ValueError(_describe_table(table_format, f" in {location}"))


def _describe_table(table_format: str, location: str = "") -> str:
    """`location` is empty if the path is the table's own directory."""
    is_delta = table_format == _TABLE_MARKERS[LOG_DIRECTORY]
    return (
        f"It is {'part of ' * bool(location)}{table_format} table{location}, whose files include "
        "deleted or uncommitted rows. Export the table's current rows as plain Parquet files"
        f"{', or make the whole table the directory of a dataset' * is_delta}."
    )


def _detect_table_format(directory: str, has_entry: Callable[..., bool]) -> str | None:
    return find_table_format(
        has_entry, lambda name: (file.name for file in Path(directory, name).glob("*"))
    )
