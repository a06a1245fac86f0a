"""The listing of a location without a table format, by the rules of a scan of a directory."""

import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from fewround.blocks.delta.delta_log import LOG_DIRECTORY
from fewround.blocks.scanning.directories import (
    classify_hidden_names,
    find_table_format,
    is_hive_transaction,
)
from fewround.locations.objects import (
    Directory,
    ListDirectory,
    ObjectInfo,
    StorageError,
    create_loop_error,
)
from fewround.locations.storage import Storage
from fewround.protocol.datasets import FileProblem
from fewround.protocol.shares import Listing, pack_sources
from fewround.protocol.sources import Source
from fewround.shared.delta_tables import create_empty_log_error
from fewround.uris import normalize_uri

_JOB_MARKER = re.compile(r"_(started|committed)_(vacuum)?\d+")
_MAXIMUM_REPORTED_COUNT = 1000
_UNCOMMITTED_ROWS = "whose files include deleted or uncommitted rows"


@dataclass(slots=True)
class PlainFiles:
    """What a scan finds below `uri`. Equal ones have equal listings."""

    uri: str
    objects: list[ObjectInfo] = field(default_factory=list)
    temporary_paths: list[str] = field(default_factory=list)
    job_marker_paths: list[str] = field(default_factory=list)
    link_targets: dict[str, str] = field(default_factory=dict)  # by the link's URI


def find_plain_files(storage: Storage, uri: str) -> PlainFiles:
    found, list_directory = PlainFiles(uri), storage.open_tree(uri)
    # Each directory, whether it may be a link, and the targets of the links above it.
    pending = [(uri, True, frozenset[str]())]
    while pending:
        parent, is_link, targets = pending.pop()
        directory = list_directory(parent)
        if is_link and (target := storage.resolve_links(parent)):
            if target in targets:
                raise create_loop_error(parent)
            found.link_targets[parent], targets = target, targets | {target}
        _check_table_root(uri, parent, directory, list_directory)
        names, prefix = {*directory.files, *directory.subdirectories}, f"{parent}/"[len(uri) + 1 :]
        hidden, unfinished = classify_hidden_names(names, directory.files.__contains__)
        found.temporary_paths += (prefix + name for name in sorted(unfinished))
        found.job_marker_paths += (prefix + x for x in sorted(hidden) if _JOB_MARKER.fullmatch(x))
        for name in sorted(directory.files.keys() - hidden):
            found.objects.append(info := directory.files[name])
            if name in directory.links and (target := storage.resolve_links(info.uri)):
                found.link_targets[info.uri] = target
        for name in sorted(directory.subdirectories - hidden, reverse=True):
            if is_hive_transaction(name):
                raise _create_table_error(parent, "a transactional Hive")
            pending.append((f"{parent}/{name}", name in directory.links, targets))
    if not (found.objects or found.temporary_paths or found.job_marker_paths):
        raise _describe_empty_location(storage, uri)
    _check_parents(storage, [(uri, uri), *found.link_targets.items()])
    return found


def create_plain_listing(found: PlainFiles) -> Listing:
    path_start, sources, problems = len(found.uri) + 1, [], []
    for info in found.objects:
        path = info.uri[path_start:]
        if _is_canonical(info.uri) and all(path.split("/")):
            sources.append(Source(info.uri, path_start, info.size, info.etag))
        else:
            problems.append(FileProblem(path, "Its path is not a valid name. Rename it.", True))
    message = (
        "It is a marker of Databricks' transactional writes, which is not read in a shared "
        "location. Commit a delivery of the job's files."
    )
    problems += (FileProblem(path, message, True) for path in found.job_marker_paths)
    temporary_paths = found.temporary_paths[:_MAXIMUM_REPORTED_COUNT]
    digest, content = pack_sources(sources)
    return Listing(
        format="plain",
        digest=digest,
        sources=content,
        temporary_paths=tuple(FileProblem(path, "").path for path in temporary_paths),
        problems=tuple(problems[:_MAXIMUM_REPORTED_COUNT]),
    )


def _check_table_root(
    location: str, uri: str, directory: Directory, list_directory: ListDirectory
) -> None:
    if uri == location and LOG_DIRECTORY in directory.subdirectories:
        raise create_empty_log_error(uri)  # one with files is read as a table
    if table_format := find_table_format(
        lambda name: name in directory.subdirectories or name in directory.files,
        lambda name: list_directory(f"{uri}/{name}").files,
    ):
        raise _create_table_error(uri, table_format)


def _create_table_error(uri: str, table_format: str) -> StorageError:
    return StorageError(
        "unsupported",
        f"{uri} is {table_format} table, {_UNCOMMITTED_ROWS}. Make a Delta table the dataset's "
        "whole location. For Iceberg, pass its metadata file or --iceberg. Export any other table.",
    )


def _check_parents(storage: Storage, targets: Iterable[tuple[str, str]]) -> None:
    """Refuse a URI whose target is inside a table, as far as the allowed locations show it."""
    checked = set[str]()
    for uri, parent in targets:
        while (parent := parent.rpartition("/")[0]).count("/") >= 2 and parent not in checked:
            checked.add(parent)
            if table_format := find_table_format(
                partial(_has_directory, storage, parent), partial(_list_file_names, storage, parent)
            ):
                raise StorageError(
                    "unsupported",
                    f"{uri} is part of {table_format} table in {parent}, {_UNCOMMITTED_ROWS}. "
                    "Make the whole table the dataset's location.",
                )


def _has_directory(storage: Storage, parent: str, name: str) -> bool:
    try:
        return storage.has_directory(f"{parent}/{name}")
    except StorageError as error:
        if error.cause in ("forbidden", "denied"):
            return False
        raise


def _list_file_names(storage: Storage, parent: str, name: str) -> Iterable[str]:
    uri = f"{parent}/{name}"
    return storage.open_tree(uri)(uri).files


def _describe_empty_location(storage: Storage, uri: str) -> StorageError:
    remedy = "A location is a directory, so pass the one that has the dataset's files."
    if "*" in uri:
        return StorageError("unsupported", f"{uri} is a glob. {remedy}")
    with suppress(StorageError):
        storage.get_info(uri)
        return StorageError("unsupported", f"{uri} is a single file. {remedy}")
    # A volume may not be mounted.
    return StorageError("missing", f"{uri} has no files. Check the location, or deliver them.")


def _is_canonical(uri: str) -> bool:
    try:
        return normalize_uri(uri) == uri
    except ValueError:
        return False
