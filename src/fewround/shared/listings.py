"""Lists a shared location in whichever format it has."""

import shutil
import threading
from collections import defaultdict
from pathlib import Path
from typing import TYPE_CHECKING

import xxhash

from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import Listing, ListingQuery
from fewround.shared.delta_tables import DeltaTableReader
from fewround.shared.plain_files import create_plain_listing, find_plain_files
from fewround.shared.retained_files import list_retained_files

if TYPE_CHECKING:
    from fewround.shared.iceberg_tables import IcebergTableReader

_METADATA_SUFFIXES = (".metadata.json", ".metadata.json.gz")
_VERSION_HINT_PATH = "metadata/version-hint.text"
_LOG_COPY_NAME = "table"


class Lister:
    """Thread-safe. It keeps each dataset's metadata, so that a listing reads only what is new."""

    def __init__(self, storage: Storage, directory: Path) -> None:
        self._storage, self._directory = storage, directory
        self._locks = defaultdict[str, threading.Lock](threading.Lock)
        self._delta_readers: dict[str, tuple[str, DeltaTableReader]] = {}  # with the URI
        self._iceberg_readers: dict[str, IcebergTableReader] = {}
        self._plain_listings: dict[str, tuple[bytes, Listing]] = {}  # with the objects' digest

    def list_location(self, dataset: str, query: ListingQuery) -> Listing:
        """Raise `StorageError` if the location cannot be read, or has an unsupported feature."""
        if query.retained_paths:
            return list_retained_files(self._storage, query)
        with self._locks[dataset]:
            if query.iceberg_table or query.uri.endswith(_METADATA_SUFFIXES):
                return self._get_iceberg_reader(dataset).list_files(query)
            uri = self._storage.check_uri(query.uri)
            if listing := self._get_delta_reader(dataset, uri).list_files(query):
                return listing
            if metadata_uri := self._find_hinted_metadata(uri):
                hinted = ListingQuery(metadata_uri, "", query.version, query.committed)
                return self._get_iceberg_reader(dataset).list_files(hinted)
            found = find_plain_files(self._storage, uri)
            digest = xxhash.xxh3_128_digest(repr(found).encode())
            if dataset not in self._plain_listings or self._plain_listings[dataset][0] != digest:
                self._plain_listings[dataset] = digest, create_plain_listing(found)
            return self._plain_listings[dataset][1]

    def remove_metadata(self, dataset: str) -> None:
        """Delete the copy of a Delta log too, whose statistics have values of rows."""
        self._iceberg_readers.pop(dataset, None)
        self._plain_listings.pop(dataset, None)
        self._delta_readers.pop(dataset, None)
        shutil.rmtree(self._directory / dataset / _LOG_COPY_NAME, ignore_errors=True)

    def _get_delta_reader(self, dataset: str, uri: str) -> DeltaTableReader:
        if dataset not in self._delta_readers or self._delta_readers[dataset][0] != uri:
            reader = DeltaTableReader(
                self._storage, uri, self._directory / dataset / _LOG_COPY_NAME
            )
            self._delta_readers[dataset] = uri, reader
        return self._delta_readers[dataset][1]

    def _get_iceberg_reader(self, dataset: str) -> "IcebergTableReader":
        try:
            from fewround.shared.iceberg_tables import IcebergTableReader
        except ImportError:
            message = (
                "The package pyiceberg is not installed. Run `pip install 'fewround[iceberg]'`."
            )
            raise StorageError("unsupported", message) from None
        if dataset not in self._iceberg_readers:
            self._iceberg_readers[dataset] = IcebergTableReader(self._storage)
        return self._iceberg_readers[dataset]

    def _find_hinted_metadata(self, uri: str) -> str | None:
        """Return the current metadata file of an Iceberg table that has no catalog."""
        objects = self._storage.list_objects(f"{uri}/metadata")
        names = {info.uri.removeprefix(f"{uri}/"): info for info in objects}
        if _VERSION_HINT_PATH not in names:
            return None
        info = names[_VERSION_HINT_PATH]
        hint = self._storage.read_bytes(info.uri, size=info.size).decode(errors="replace")
        hint = hint.strip()

        def find_file(stem: str) -> str | None:
            suffixes = ("", ".gz.metadata.json", *_METADATA_SUFFIXES)
            candidates = (f"metadata/{stem}{suffix}" for suffix in suffixes)
            return next((f"{uri}/{name}" for name in candidates if name in names), None)

        if hint.isdecimal():
            version = int(hint)
            while find_file(f"v{version + 1}"):  # a writer updates the hint after its commit
                version += 1
            hint = f"v{version}" if find_file(f"v{version}") else hint
        if found := find_file(hint):
            return found
        raise StorageError("missing", f"{uri}/{_VERSION_HINT_PATH} names no metadata file.")
