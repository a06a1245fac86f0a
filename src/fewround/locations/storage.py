"""The only way in which a worker reads shared storage. Each call checks its URI."""

from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from functools import cache

from fewround.locations.file_system import FileSystemBackend
from fewround.locations.objects import Backend, ObjectInfo, ObjectStream, StorageError
from fewround.uris import S3_PREFIX, find_allowed_location, normalize_uri


class Storage:
    """Thread-safe. Every method raises `StorageError`."""

    def __init__(self, allowed_locations: Sequence[str]) -> None:
        """`allowed_locations` are canonical."""
        self.allowed_locations = tuple(allowed_locations)
        self._file_system = FileSystemBackend(allowed_locations)

    def check_uri(self, text: str) -> str:
        """Return the canonical form of `text`, if it lies within an allowed location."""
        try:
            uri = normalize_uri(text)
        except ValueError as error:
            raise StorageError("forbidden", f"The path {error}.") from None
        if find_allowed_location(uri, self.allowed_locations) is None:
            raise StorageError(
                "forbidden",
                f"{uri} is outside the worker's allowed_locations. If it may be read, add it to "
                "allowed_locations in worker.toml, or pass `cluster up --allow-location`.",
            )
        return uri

    def list_objects(self, uri: str, start_after: str = "") -> Iterator[ObjectInfo]:
        """Yield in order all objects below `uri` whose relative path follows `start_after`."""
        uri = self.check_uri(uri)
        return self._get_backend(uri).list_objects(uri, start_after)

    def get_info(self, uri: str) -> ObjectInfo:
        uri = self.check_uri(uri)
        return self._get_backend(uri).get_info(uri)

    def open_object(
        self,
        uri: str,
        etag: str = "",
        version_id: str = "",
        byte_range: tuple[int, int] | None = None,
    ) -> AbstractContextManager[ObjectStream]:
        """Open one version of an object, which must have any given `etag` and `version_id`."""
        uri = self.check_uri(uri)
        return self._get_backend(uri).open_object(uri, etag, version_id, byte_range)

    def read_bytes(self, uri: str, byte_range: tuple[int, int] | None = None) -> bytes:
        with self.open_object(uri, byte_range=byte_range) as stream:
            return b"".join(stream.chunks)

    def _get_backend(self, uri: str) -> Backend:
        return _get_s3_backend() if uri.startswith(S3_PREFIX) else self._file_system


@cache
def _get_s3_backend() -> Backend:
    try:
        from fewround.locations.s3 import S3Backend
    except ImportError:
        message = "The package botocore is not installed. Run `pip install 'fewround[s3]'`."
        raise StorageError("unsupported", message) from None
    return S3Backend()
