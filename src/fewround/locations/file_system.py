"""A shared file system. A symbolic link is followed only to an allowed location."""

import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from fewround.locations.objects import (
    CHUNK_BYTES,
    ByteRange,
    Directory,
    ListDirectory,
    ObjectInfo,
    ObjectStream,
    StorageError,
    create_changed_error,
    create_loop_error,
    create_missing_error,
)
from fewround.uris import FILE_PREFIX, find_allowed_location


class FileSystemBackend:
    def __init__(self, allowed_locations: Sequence[str]) -> None:
        self._roots = [uri for uri in allowed_locations if uri.startswith(FILE_PREFIX)]

    def list_objects(self, uri: str, start_after: str) -> Iterator[ObjectInfo]:
        first_uri = start_after and f"{uri}/{start_after}"
        return (info for info in self._walk_directory(uri, frozenset()) if info.uri > first_uri)

    def open_tree(self, uri: str) -> ListDirectory:
        """A directory is read only when it is listed, so a hidden one causes no error."""
        return lambda directory_uri: (self._read_directory(directory_uri) or (0, Directory()))[1]

    def resolve_links(self, uri: str) -> str | None:
        return self._find_allowed_uri(os.path.realpath(_get_path(uri)))

    def get_info(self, uri: str) -> ObjectInfo:
        with self._open_path(uri, stat.S_IFREG) as descriptor:
            return _describe_file(uri, os.fstat(descriptor))

    @contextmanager
    def open_object(
        self, uri: str, etag: str, version_id: str, byte_range: ByteRange | None, size: int | None
    ) -> Iterator[ObjectStream]:
        with self._open_path(uri, stat.S_IFREG) as descriptor:
            info = _describe_file(uri, os.fstat(descriptor))
            if etag and info.etag != etag:
                raise create_changed_error(uri)
            yield ObjectStream(info, _read_chunks(descriptor, info, *byte_range or (0, info.size)))

    def _walk_directory(
        self, uri: str, ancestors: frozenset[tuple[int, int]]
    ) -> Iterator[ObjectInfo]:
        """Yield the files in the order of S3, which compares whole keys."""
        if (found := self._read_directory(uri)) is None:
            return
        inode, directory = found
        if inode in ancestors:
            raise create_loop_error(uri)
        yield ObjectInfo(f"{uri}/", 0, "")
        for name in sorted([*directory.files, *(f"{x}/" for x in directory.subdirectories)]):
            if name in directory.files:
                yield directory.files[name]
            else:
                yield from self._walk_directory(f"{uri}/{name[:-1]}", ancestors | {inode})

    def _read_directory(self, uri: str) -> tuple[tuple[int, int], Directory] | None:
        """Return its device and inode, and its entries. As in S3, a file is no directory."""
        try:
            with self._open_path(uri, stat.S_IFDIR) as descriptor, _convert_errors(uri):
                status = os.fstat(descriptor)
                return (status.st_dev, status.st_ino), _list_entries(uri, descriptor)
        except StorageError as error:
            if error.cause in ("missing", "invalid"):
                return None
            raise

    def _find_allowed_uri(self, real_path: bytes) -> str | None:
        """Return the URI of `real_path` below a root, which may itself be a symbolic link."""
        uri = _create_uri(real_path)
        roots = {_create_uri(os.path.realpath(_get_path(root))): root for root in self._roots}
        found = find_allowed_location(uri, sorted(roots, key=len))
        return found and roots[found] + uri.removeprefix(found)

    @contextmanager
    def _open_path(self, uri: str, file_type: int) -> Iterator[int]:
        """Yield a descriptor for reading. No path outside the roots is opened for that."""
        with _convert_errors(uri):
            handle = os.open(_get_path(uri), os.O_PATH)
            try:
                link = Path(f"/proc/self/fd/{handle}")
                if self._find_allowed_uri(bytes(link.readlink())) is None:
                    message = f"{uri} is a symbolic link to a path outside allowed_locations."
                    raise StorageError("forbidden", message)
                if stat.S_IFMT(os.fstat(handle).st_mode) != file_type:
                    kind = "directory" if file_type == stat.S_IFDIR else "regular file"
                    raise StorageError("invalid", f"{uri} is not a {kind}.")
                descriptor = os.open(link, os.O_RDONLY)
            finally:
                os.close(handle)
        try:
            yield descriptor
        finally:
            os.close(descriptor)


def _list_entries(uri: str, descriptor: int) -> Directory:
    """A broken link is a file with its own status, so that reading it reports the cause."""
    directory = Directory()
    with os.scandir(descriptor) as items:
        for item in items:
            name = os.fsencode(item.name).decode(errors="surrogateescape")
            if name in (".snapshot", ".snapshots", ".zfs"):  # they repeat the whole directory
                continue
            with suppress(FileNotFoundError):  # deleted since the directory was read
                status = item.stat(follow_symlinks=False)
                if stat.S_ISLNK(status.st_mode):
                    directory.links.add(name)
                    with suppress(OSError):
                        status = item.stat()
                if stat.S_ISDIR(status.st_mode):
                    directory.subdirectories.add(name)
                else:
                    directory.files[name] = _describe_file(f"{uri}/{name}", status)
    return directory


def _read_chunks(descriptor: int, info: ObjectInfo, start: int, stop: int) -> Iterator[bytes]:
    with _convert_errors(info.uri):
        while start < stop and (
            chunk := os.pread(descriptor, min(CHUNK_BYTES, stop - start), start)
        ):
            start += len(chunk)
            yield chunk
        if _describe_file(info.uri, os.fstat(descriptor)) != info:
            raise create_changed_error(info.uri)


def _describe_file(uri: str, status: os.stat_result) -> ObjectInfo:
    """The inode is omitted from the version, since some network file systems invent it."""
    return ObjectInfo(uri, status.st_size, f"{status.st_mtime_ns:x}-{status.st_ctime_ns:x}")


def _get_path(uri: str) -> bytes:
    return uri.removeprefix(FILE_PREFIX).encode(errors="surrogateescape") or b"/"


def _create_uri(path: bytes) -> str:
    return FILE_PREFIX + path.decode(errors="surrogateescape").rstrip("/")


@contextmanager
def _convert_errors(uri: str) -> Iterator[None]:
    try:
        yield
    except StorageError:
        raise
    except (FileNotFoundError, NotADirectoryError):
        raise create_missing_error(uri) from None
    except PermissionError:
        message = f"Access to {uri} is denied. Check the worker's permissions."
        raise StorageError("denied", message) from None
    except OSError as error:
        message = f"{uri} cannot be read ({error.strerror}). Check its volume."
        raise StorageError("unavailable", message) from None
