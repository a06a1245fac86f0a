"""The listing of a location without a table format."""

import re
from collections.abc import Iterable

from fewround.blocks.scanning.directories import find_table_format, is_temporary_name
from fewround.locations.objects import ObjectInfo, StorageError
from fewround.protocol.datasets import FileProblem
from fewround.protocol.shares import Listing, pack_sources
from fewround.protocol.sources import Source
from fewround.uris import normalize_uri

_JOB_MARKER = re.compile(r"_(started|committed)_(vacuum)?\d+")
_DIRECTORY_MARKER_SUFFIX = "_$folder$"  # of an empty object that Hadoop writes for a directory
_MAXIMUM_REPORTED_COUNT = 1000


def list_plain_files(uri: str, objects: Iterable[ObjectInfo]) -> Listing:
    """Return the `objects` below `uri` that a scan of a directory would take."""
    path_start, sources, problems = len(uri) + 1, [], []
    temporary_paths = dict[str, None]()
    for info in objects:
        path = info.uri[path_start:]
        names = path.split("/")
        if found := find_table_format(names):
            table_format, depth = found
            raise StorageError(
                "unsupported",
                f"{'/'.join([uri, *names[:depth]])} is {table_format} table, whose files include "
                "deleted or uncommitted rows. Make a Delta table the dataset's whole location. "
                "For Iceberg, pass its metadata file or --iceberg. Export any other table.",
            )
        index = next((n for n in range(len(names)) if _is_hidden(names, n)), None)
        if index is None and not path.endswith(_DIRECTORY_MARKER_SUFFIX):
            if _is_canonical(info.uri) and all(names):
                sources.append(Source(info.uri, path_start, info.size, info.etag))
            else:
                problems.append(FileProblem(path, "Its path is not a valid name. Rename it.", True))
        elif index is not None and is_temporary_name(names[index]):
            temporary_paths[FileProblem("/".join(names[: index + 1]), "").path] = None
        elif index is not None and _JOB_MARKER.fullmatch(names[index]):
            message = (
                "It is a marker of Databricks' transactional writes, which is not read in a shared "
                "location. Commit a delivery of the job's files."
            )
            problems.append(FileProblem(path, message, True))
    if not (sources or problems or temporary_paths):  # a volume may not be mounted
        raise StorageError("missing", f"{uri} has no files. Check the location, or deliver them.")
    digest, content = pack_sources(sources)
    return Listing(
        format="plain",
        digest=digest,
        sources=content,
        temporary_paths=tuple(temporary_paths)[:_MAXIMUM_REPORTED_COUNT],
        problems=tuple(problems[:_MAXIMUM_REPORTED_COUNT]),
    )


def _is_hidden(names: list[str], index: int) -> bool:
    """A directory such as `_batch=2` is a partition, which a commit checks against the others."""
    name = names[index]
    is_partition = index < len(names) - 1 and "=" in name
    return name.startswith(".") or (name.startswith("_") and not is_partition)


def _is_canonical(uri: str) -> bool:
    try:
        return normalize_uri(uri) == uri
    except ValueError:
        return False
