"""The only way in which a worker reads shared storage. Each call checks its URI."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cache

from fewround.locations.file_system import FileSystemBackend
from fewround.locations.objects import (
    Backend,
    ByteRange,
    ListDirectory,
    ObjectInfo,
    ObjectStream,
    StorageError,
)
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
        objects = self._get_backend(uri).list_objects(uri, start_after)
        return (info for info in objects if not info.uri.endswith("/"))

    def has_directory(self, uri: str) -> bool:
        """Return whether `uri` is a directory, even an empty one."""
        uri = self.check_uri(uri)
        return any(self._get_backend(uri).list_objects(uri, ""))

    def open_tree(self, uri: str) -> ListDirectory:
        """Return a function that lists `uri`, or any directory below it."""
        uri = self.check_uri(uri)
        return self._get_backend(uri).open_tree(uri)

    def resolve_links(self, uri: str) -> str | None:
        """Return `uri` without symbolic links, or None if that is not in an allowed location."""
        return uri if uri.startswith(S3_PREFIX) else self._file_system.resolve_links(uri)

    def get_info(self, uri: str) -> ObjectInfo:
        uri = self.check_uri(uri)
        return self._get_backend(uri).get_info(uri)

    @contextmanager
    def open_object(
        self,
        uri: str,
        etag: str = "",
        version_id: str = "",
        byte_range: ByteRange | None = None,
        size: int | None = None,
    ) -> Iterator[ObjectStream]:
        """Open one version of an object, which must have any given `etag` and `version_id`.

        `size` is the listed one. The stream has another only if a second request confirms that.
        """
        uri = self.check_uri(uri)
        backend = self._get_backend(uri)
        with backend.open_object(uri, etag, version_id, byte_range, size) as (info, chunks):
            start, stop = byte_range or (0, info.size)
            yield ObjectStream(info, _check_length(uri, chunks, min(stop, info.size) - start))

    def read_bytes(
        self, uri: str, byte_range: ByteRange | None = None, size: int | None = None
    ) -> bytes:
        with self.open_object(uri, byte_range=byte_range, size=size) as stream:
            return b"".join(stream.chunks)

    def read_listed_object(self, info: ObjectInfo) -> bytes:
        """Return exactly the version that `info` describes."""
        with self.open_object(info.uri, info.etag, size=info.size) as stream:
            return b"".join(_check_length(info.uri, stream.chunks, info.size))

    def _get_backend(self, uri: str) -> Backend:
        return _get_s3_backend() if uri.startswith(S3_PREFIX) else self._file_system


def _check_length(uri: str, chunks: Iterator[bytes], expected_count: int) -> Iterator[bytes]:
    byte_count = 0
    for chunk in chunks:
        byte_count += len(chunk)
        yield chunk
    if byte_count != max(expected_count, 0):
        message = (
            f"The read of {uri} returned {byte_count:,} of {expected_count:,} bytes. Check the "
            "connection to the store."
        )
        raise StorageError("unavailable", message)


@cache
def _get_s3_backend() -> Backend:
    try:
        from fewround.locations.s3 import S3Backend
    except ImportError:
        message = "The package botocore is not installed. Run `pip install 'fewround[s3]'`."
        raise StorageError("unsupported", message) from None
    return S3Backend()
