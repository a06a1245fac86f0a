"""The additions of a delivery: the producer's files, found and hashed as workers do it."""

import multiprocessing
import os
from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from fewround.blocks.checksums import FileChangedError
from fewround.blocks.partitions import list_staged_columns, parse_partitions
from fewround.blocks.path_encoding import decode_path, join_path
from fewround.blocks.records import inspect_file
from fewround.blocks.scanning.directories import describe_read_error, is_temporary_name, list_files
from fewround.blocks.scanning.job_markers import classify_job_files
from fewround.datasets.scan_checks import TEMPORARY_PATH
from fewround.errors import RefusalError
from fewround.protocol.deliveries import RETAINED_DIRECTORY, Addition
from fewround.resources import count_usable_cores

_LISTED_PROBLEM_COUNT = 20
# Threads contend for the GIL over small files. Fewer files take less than the start of a process.
_MINIMUM_MULTIPROCESS_FILE_COUNT = 4_000
_FILES_PER_TASK = 64
_UNFINISHED = "It is a writer's temporary file. Wait until the producer has finished."


class HashedFile(NamedTuple):
    path: str
    block_id: str
    row_count: int
    is_piece: bool


def find_files(directory: Path, paths: Iterable[str] = ()) -> list[str]:
    """Return the data files in `paths`, by default in all of `directory`, but no retained one.

    Each of `paths` is a file or a directory, relative to `directory` as the results are.
    """
    found: set[str] = set()
    problems: dict[str, str] = {}
    for path in list(paths) or [""]:
        if join_path(directory, path).is_file():
            found.add(path)
            continue
        prefix = f"{path}/" if path else ""
        listing = list_files(join_path(directory, path), lambda: None, {})
        found.update(prefix + name for name in listing.files)
        problems |= {prefix + problem.path: problem.message for problem in listing.problems}
        problems |= {prefix + name: _UNFINISHED for name in listing.temporary_paths}
    raise_problems(directory, {key: problems[key] for key in problems if not is_retained(key)})
    return sorted(path for path in found if not is_retained(path))


def find_finished_files(directory: Path, paths: Sequence[str]) -> list[str]:
    """Return `find_files`, or raise `RefusalError` for any temporary file that a scan would find.

    A writer keeps those beside or above its output. Naming a directory in `paths` confirms it.
    """
    found = find_files(directory, paths)
    check_visible_names(directory, found, [f"{path}/" for path in paths if path])
    selected = {item for path in paths for item in (Path(path), *Path(path).parents)}
    problems = {}
    for parent in {path.parent for path in selected if path.name}:
        location = join_path(directory, str(parent))
        names = [decode_path(entry.name) for entry in location.iterdir()]
        unfinished = classify_job_files(location, names, "").unfinished
        unfinished.update(name for name in names if is_hidden(name) and is_temporary_name(name))
        for name in unfinished:
            if parent / name not in selected and not list_staged_columns(f"{name}/"):
                problems[str(parent / name)] = _UNFINISHED
    raise_problems(directory, problems)
    return found


def check_visible_names(directory: Path, paths: Iterable[str], prefixes: Sequence[str]) -> None:
    """Raise `RefusalError` for a name such as `month=2.tmp`, unless one of `prefixes` has it."""

    def is_temporary(path: str) -> bool:
        lengths = (len(prefix) for prefix in prefixes if f"{path}/".startswith(prefix))
        return bool(TEMPORARY_PATH.search(path, max(lengths, default=0)))

    message = f"{_UNFINISHED} If it is data, name its directory or its path explicitly."
    temporary = filter(is_temporary, filter(TEMPORARY_PATH.search, paths))
    raise_problems(directory, dict.fromkeys(temporary, message))


def find_copied_ids(
    directory: Path, removed: Iterable[HashedFile], kept_paths: Iterable[str]
) -> set[str]:
    """Return the ids of `removed` that a whole file of `kept_paths` has too.

    Only a file with the partition values of a removed one and, for a whole one, its size is read.
    """
    sizes: defaultdict[object, set[int | None]] = defaultdict(set)  # by partition values
    block_ids = set()
    for file in removed:
        if file.row_count:
            block_ids.add(file.block_id)
            size = None if file.is_piece else join_path(directory, file.path).stat().st_size
            sizes[parse_partitions(file.path)].add(size)

    def may_be_copy(path: str) -> bool:
        with suppress(OSError, ValueError):  # it has left, or is no block
            if known := sizes.get(parse_partitions(path)):
                return None in known or join_path(directory, path).stat().st_size in known
        return False

    candidates = list(filter(may_be_copy, kept_paths)) if block_ids else []
    files = inspect_files(directory, candidates, may_start_processes=False).values()
    return block_ids & {x.block_id for x in files if isinstance(x, HashedFile) and not x.is_piece}


def is_retained(path: str) -> bool:
    return path.partition("/")[0] == RETAINED_DIRECTORY


def resolve_path(directory: Path, path: str | os.PathLike[str]) -> str:
    """Return `path` relative to `directory`, or "" for `directory` itself.

    Raise `ValueError` if it is outside `directory`, or has a name that workers skip.
    """
    root = Path(os.path.normpath(directory.absolute()))
    absolute = Path(os.path.normpath(root / path))
    if not absolute.is_relative_to(root):
        raise ValueError(f"{os.fspath(path)} is not in the directory {directory}")
    parts = absolute.relative_to(root).parts
    if any(is_hidden(name) for name in parts):
        raise ValueError(
            f"{os.fspath(path)} has a name that begins with '.' or '_', so workers skip it"
        )
    return "/".join(parts)


def is_hidden(name: str) -> bool:
    """Return whether workers skip `name`. A partition column may begin with "_"."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)


def hash_files(
    directory: Path, paths: Sequence[str], may_start_processes: bool = False
) -> list[HashedFile]:
    """Hash `paths` as `inspect_files` does. Raise `RefusalError` if one has a problem."""
    results = inspect_files(directory, paths, may_start_processes)
    raise_problems(
        directory, {path: item for path, item in results.items() if isinstance(item, str)}
    )
    return [item for item in results.values() if isinstance(item, HashedFile)]


def inspect_files(
    directory: Path, paths: Sequence[str], may_start_processes: bool
) -> dict[str, HashedFile | str]:
    """Return each file's identity or the message of its problem, computed on all cores.

    A new process imports the main module again, so only a command sets `may_start_processes`.
    """
    executor: Executor
    if may_start_processes and len(paths) >= _MINIMUM_MULTIPROCESS_FILE_COUNT:
        executor = ProcessPoolExecutor(count_usable_cores(), multiprocessing.get_context("spawn"))
    else:
        executor = ThreadPoolExecutor(count_usable_cores())
    with executor:
        results = executor.map(partial(_try_file, directory), paths, chunksize=_FILES_PER_TASK)
        return dict(zip(paths, results, strict=True))


def hash_file_as(file: Path, path: str) -> HashedFile:
    """Return the identity that `file` has at `path`, whose directories have partition values."""
    name = decode_path(file.name)
    block = inspect_file(file.parent, name, get_partitions=lambda _: parse_partitions(path))
    return HashedFile(path, block.block_id, block.stop - block.start, block.piece is not None)


def list_additions(directory: Path, files: Iterable[HashedFile]) -> tuple[Addition, ...]:
    """Return one addition for each block. Raise `RefusalError` if two files have equal rows."""
    first_paths: dict[str, str] = {}
    additions, problems = [], {}
    for file in sorted(files, key=lambda file: (file.is_piece, file.path)):
        first_path = first_paths.setdefault(file.block_id, file.path)
        if first_path == file.path or not file.row_count:
            additions.append(Addition(file.block_id, file.path))
        elif not file.is_piece:
            problems[file.path] = (
                f"It has the bytes of {first_path}, so both are one block. Leave the copy out. If "
                "its rows are other records, write it with `DeliveryWriter.write_table`."
            )
    raise_problems(directory, problems)
    return tuple(additions)


def raise_problems(directory: Path, problems: dict[str, str]) -> None:
    """Raise `RefusalError` if `problems` has a message for any path."""
    if problems:
        paths = sorted(problems)
        lines = [f"  {PurePosixPath(p)}: {problems[p]}" for p in paths[:_LISTED_PROBLEM_COUNT]]
        if len(paths) > len(lines):
            lines.append(f"  and {len(paths) - len(lines):,} more")
        message = "\n".join([f"Cannot deliver the files in {directory}:", *lines])
        raise RefusalError("invalid_value", message, paths)


def _try_file(directory: Path, path: str) -> HashedFile | str:
    """Return the file's identity, or the message of its problem."""
    try:
        return hash_file_as(join_path(directory, path), path)
    except FileChangedError:
        return "It is being written. Wait until the producer has finished."
    except OSError as error:
        return describe_read_error(error)
    except ValueError as error:
        return f"It cannot be used: {str(error).strip().rstrip('.')}. Replace it or leave it out."
