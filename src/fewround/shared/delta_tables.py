"""The listing of a Delta table. `deltalake` reads a local copy of the log, and never the store."""

import re
import shutil
from collections import defaultdict
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice, takewhile
from pathlib import Path

import pyarrow as pa
import xxhash
from msgspec.structs import replace

from fewround.blocks.checksums import FileChangedError, check_digest
from fewround.blocks.delta.delta_history import list_sidecars
from fewround.blocks.delta.delta_log import LOG_DIRECTORY, DeltaLog, read_delta_log
from fewround.blocks.delta.delta_schema import create_table_schema, get_logical_partitions
from fewround.locations.objects import ObjectInfo, StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import Listing, ListingQuery, pack_sources
from fewround.protocol.sources import Deletion, FailureCause, Source, TableVersion
from fewround.protocol.tables import find_equal_decimals

_LOG_NAME = re.compile(
    r"(?P<version>\d{20})\.(json|crc|(?P<checkpoint>checkpoint)"
    r"(\.\d{10}\.(?P<part_count>\d{10})\.parquet|\.parquet|\.[0-9a-fA-F-]{36}\.(json|parquet)))"
)
_SIDECAR_NAME = re.compile(r"\w[\w.-]*", re.ASCII)
_DOWNLOAD_THREAD_COUNT = 8
_ATTEMPT_COUNT = 2


class DeltaTableReader:
    """Keeps in `directory` the log's files that the last listing has needed."""

    def __init__(self, storage: Storage, uri: str, directory: Path) -> None:
        self._storage, self._uri = storage, uri
        self._log_uri, self._directory = f"{uri}/{LOG_DIRECTORY}", directory
        self._copies: dict[str, tuple[ObjectInfo, bytes]] = {}  # with digests, by path in the log
        self._latest: tuple[ObjectInfo, Listing] | None = None  # with its log file
        self._remove_copies()

    def list_files(self, query: ListingQuery) -> Listing | None:
        """Return None if the location has no log."""
        if self._latest and query.version in (None, self._get_version(self._latest[0])):
            info, listing = self._latest
            is_committed = query.committed == listing.table
            if is_committed and list(islice(self._list_versions(info), 2)) == [info]:
                return listing
        objects = {
            info.uri[len(self._log_uri) + 1 :]: info
            for info in self._storage.list_objects(self._log_uri)
        }
        if not objects:
            return None
        names = _select_log_files(self._uri, objects, query.version)
        log = self._read_log(objects, names)
        listing = self._create_listing(log)
        assert listing.table
        name = f"{listing.table.version:020}.json"
        self._latest = (objects[name], listing) if name in objects else None
        return replace(listing, rollback_cause=self._find_rollback(query, log, objects))

    def _remove_copies(self) -> None:
        self._copies = {}
        with suppress(FileNotFoundError):
            shutil.rmtree(self._directory)

    def _get_version(self, info: ObjectInfo) -> int:
        return int(info.uri.rpartition("/")[2][:20])

    def _list_versions(self, first: ObjectInfo) -> Iterable[ObjectInfo]:
        """Yield the files of the versions from `first` on, without a list of the whole log."""
        objects = self._storage.list_objects(self._log_uri, f"{self._get_version(first):020}.j")
        numbered = takewhile(lambda info: info.uri < f"{self._log_uri}/:", objects)
        return (info for info in numbered if re.search(r"/\d{20}\.json$", info.uri))

    def _read_log(self, objects: Mapping[str, ObjectInfo], names: list[str]) -> DeltaLog:
        """Read the log's files `names`. A copy that was damaged is read from the store again."""
        for _ in range(_ATTEMPT_COUNT):
            with suppress(FileChangedError, FileNotFoundError):
                return self._read_copies(objects, names)
            self._remove_copies()
        raise FileChangedError

    def _read_copies(self, objects: Mapping[str, ObjectInfo], names: list[str]) -> DeltaLog:
        self._copy_files({name: objects[name] for name in names})
        checkpoints = [name for name in names if ".checkpoint." in name]
        sidecars = [path for name in checkpoints for path in self._list_sidecars(name)]
        if missing := [path for path in sidecars if path not in objects]:
            raise StorageError("missing", f"The Delta log of {self._uri} lacks {missing[0]}.")
        self._copy_files({path: objects[path] for path in sidecars})
        for path in self._copies.keys() - {*names, *sidecars}:
            (self._directory / LOG_DIRECTORY / path).unlink(missing_ok=True)
            del self._copies[path]
        log = read_delta_log(self._directory)
        self._check_copies(self._copies)
        assert log
        if log.problem:
            problem = log.problem.replace(str(self._directory), self._uri)
            cause: FailureCause = "unsupported" if log.is_unsupported else "invalid"
            raise StorageError(cause, f"{self._uri}: {problem}")
        return log

    def _check_copies(self, names: Iterable[str]) -> None:
        for name in names:
            check_digest(self._directory / LOG_DIRECTORY / name, self._copies[name][1])

    def _list_sidecars(self, checkpoint: str) -> list[str]:
        """Return their paths in the log. `deltalake` would follow any other URI."""
        try:
            names = list_sidecars(self._directory / LOG_DIRECTORY / checkpoint)
        except (ValueError, OSError, pa.ArrowException):
            self._check_copies([checkpoint])
            raise StorageError(
                "invalid", f"{self._log_uri}/{checkpoint} is not a valid checkpoint."
            ) from None
        if not all(map(_SIDECAR_NAME.fullmatch, names)):
            raise StorageError(
                "unsupported",
                f"{self._log_uri}/{checkpoint} names a sidecar file by a path, which fewround does "
                "not follow. Write a new checkpoint.",
            )
        return [f"_sidecars/{name}" for name in names]

    def _copy_files(self, objects: Mapping[str, ObjectInfo]) -> None:
        def copy_file(name: str) -> None:
            path, info = self._directory / LOG_DIRECTORY / name, objects[name]
            content = self._storage.read_listed_object(info)
            self._copies[name] = info, xxhash.xxh3_128_digest(content)
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.write_bytes(content)

        copied = {name: info for name, (info, _) in self._copies.items()}
        with ThreadPoolExecutor(_DOWNLOAD_THREAD_COUNT) as executor:
            list(executor.map(copy_file, [x for x in objects if copied.get(x) != objects[x]]))

    def _create_listing(self, log: DeltaLog) -> Listing:
        assert log.table
        if found := find_equal_decimals(log.decimal_partitions):
            raise StorageError("unsupported", found[1])
        schema = create_table_schema(log.table.table_id, log.metadata)
        schema_key, path_start = schema.compute_key(), len(self._uri) + 1
        digest, content = pack_sources(
            [
                Source(
                    self._storage.check_uri(f"{self._uri}/{path}"),
                    path_start,
                    file.size,
                    schema_key=schema_key,
                    partitions=get_logical_partitions(file.partitions, log.metadata),
                    deletions=(self._locate_vector(file.deletion),) if file.deletion else (),
                    stored_row_count=file.stored_row_count,
                    sequence=file.modification_time,
                )
                for path, file in log.live_files.items()
            ]
        )
        checksum = log.table.checksums[-1] if log.table.checksums else None
        table = TableVersion(log.table.table_id, log.table.version, checksum=checksum)
        return Listing(format="delta", digest=digest, sources=content, schema=schema, table=table)

    def _locate_vector(self, deletion: Deletion) -> Deletion:
        if deletion.kind == "inline":
            return deletion
        uri = self._uri + deletion.uri[1:] if deletion.uri.startswith("./") else deletion.uri
        return replace(deletion, uri=self._storage.check_uri(uri))

    def _find_rollback(
        self, query: ListingQuery, log: DeltaLog, objects: Mapping[str, ObjectInfo]
    ) -> str:
        committed, table = query.committed, log.table
        if not (committed and table) or committed.table_id != table.table_id:
            return ""  # the leader compares the ids
        if table.version < committed.version:
            return f"Version {table.version} precedes the committed version {committed.version}"
        if committed.checksum is not None:
            is_known = table.has_revision((committed.version, committed.checksum))
            if is_known is None and (info := objects.get(f"{committed.version:020}.json")):
                checksum = xxhash.xxh32_intdigest(self._storage.read_listed_object(info))
                is_known = checksum == committed.checksum
            if is_known is False:
                return f"The log has another version {committed.version} than the committed one"
        return ""


def create_empty_log_error(uri: str) -> StorageError:
    message = f"The Delta log of {uri} has no version yet. Let the table's first write finish."
    return StorageError("missing", message)


def _select_log_files(
    uri: str, objects: Mapping[str, ObjectInfo], version: int | str | None
) -> list[str]:
    """Return the last complete checkpoint up to `version`, and the versions from there on."""
    if isinstance(version, str) and version.isdecimal():  # with leading zeros
        version = int(version)
    elif isinstance(version, str):
        message = f"{uri} is a Delta table, which has no tag or branch {version!r}. Pass a number."
        raise StorageError("unsupported", message)
    matches = [match for match in map(_LOG_NAME.fullmatch, objects) if match]
    checkpoints = defaultdict[tuple[int, int, str], list[str]](list)  # the parts of each
    for match in matches:
        if match["checkpoint"] and objects[match[0]].size:
            name = "" if match["part_count"] else match[0]
            checkpoints[int(match["version"]), int(match["part_count"] or 1), name].append(match[0])
    complete = {key[0]: parts for key, parts in checkpoints.items() if len(parts) == key[1]}
    committed = {int(match["version"]) for match in matches if match[0][20:] == ".json"}
    if not (committed or complete):
        raise create_empty_log_error(uri)
    latest = max(*committed, *complete, -1)
    if (version := latest if version is None else version) > latest:
        raise StorageError("missing", f"{uri} has no version {version}. Its latest is {latest}.")
    first = max((number for number in complete if number <= version), default=-1)
    if absent := next((f"{n}" for n in range(first + 1, version + 1) if n not in committed), None):
        raise StorageError(
            "invalid",
            f"Version {version} of {uri} cannot be read, because its log lacks version {absent}. "
            "State a version that has not expired.",
        )
    names = [f"{number:020}.json" for number in range(max(first, 0), version + 1)]
    names += [*complete.get(first, ()), f"{version:020}.crc"]
    return [name for name in names if name in objects]
