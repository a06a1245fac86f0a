"""S3 through botocore, with the endpoint and credentials of the worker's own environment.

botocore never follows a redirect's `Location`. It repeats the request for the same bucket and key.
"""

import re
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

import botocore.parsers
import botocore.session
import urllib3
from botocore import exceptions
from botocore.config import Config

from fewround.locations.objects import (
    CHUNK_BYTES,
    ByteRange,
    Directory,
    ListDirectory,
    ObjectInfo,
    ObjectStream,
    StorageError,
    create_changed_error,
    create_missing_error,
)
from fewround.uris import S3_PREFIX

_CONNECT_TIMEOUT_SECONDS = 3
_READ_TIMEOUT_SECONDS = 8  # without a byte
_ATTEMPT_COUNT = 3
_CONNECTION_COUNT = 32
_UNKNOWN_SIZE = -1
_DIRECTORY_MARKER_SUFFIX = "_$folder$"  # of an empty object that Hadoop writes for a directory
_CREDENTIAL_CODES = {
    *("ExpiredToken", "ExpiredTokenException", "InvalidAccessKeyId", "InvalidToken"),
    *("InvalidTokenId", "RequestTimeTooSkewed", "SignatureDoesNotMatch", "TokenRefreshRequired"),
}
_THROTTLING_CODES = {"SlowDown", "SlowDownRead", "Throttling", "RequestLimitExceeded", "429", "503"}
_MISSING_CODES = {"NoSuchKey", "NoSuchVersion"}
_TIMEOUT_ERRORS = (
    exceptions.ConnectTimeoutError,
    exceptions.ReadTimeoutError,
    urllib3.exceptions.TimeoutError,
)
_CONNECTION_ERRORS = (
    *(exceptions.ConnectionError, exceptions.HTTPClientError, exceptions.IncompleteReadError),
    *(exceptions.FlexibleChecksumError, urllib3.exceptions.HTTPError),
    botocore.parsers.ResponseParserError,
)
_CREDENTIAL_REMEDY = "Renew the worker's AWS credentials."


class S3Backend:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._client: Any = None

    def list_objects(self, uri: str, start_after: str) -> Iterator[ObjectInfo]:
        bucket, key = _split_uri(uri)
        prefix = f"{key}/" if key else ""
        options = {"StartAfter": prefix + start_after} if start_after else {}
        with self._use_client(uri) as client:
            paginator = client.get_paginator("list_objects_v2")
            for page in paginator.paginate(Bucket=bucket, Prefix=prefix, **options):
                if page.get("IsTruncated") is not False and not page.get("NextContinuationToken"):
                    raise _create_response_error(uri, "is not a page of a listing")
                for item in page.get("Contents", ()):
                    if item["Key"].startswith(prefix):
                        path = item["Key"].removesuffix(_DIRECTORY_MARKER_SUFFIX)
                        path += "/" * (path != item["Key"])
                        yield ObjectInfo(f"{S3_PREFIX}{bucket}/{path}", item["Size"], item["ETag"])

    def open_tree(self, uri: str) -> ListDirectory:
        """One listing of the prefix serves all of its directories."""
        directories = defaultdict[str, Directory](Directory)
        for info in self.list_objects(uri, ""):
            parent, _, name = info.uri.rpartition("/")
            directory = directories[parent]
            if name:
                directory.files[name] = info
            while parent != uri:
                parent, _, name = parent.rpartition("/")
                if name in directories[parent].subdirectories:
                    break
                directories[parent].subdirectories.add(name)
        return directories.__getitem__

    def get_info(self, uri: str, version_id: str = "") -> ObjectInfo:
        bucket, key = _split_uri(uri)
        options = {"VersionId": version_id} if version_id else {}
        with self._use_client(uri) as client:
            info = _describe_response(uri, client.head_object(Bucket=bucket, Key=key, **options))
        if info.size == _UNKNOWN_SIZE:
            raise _create_response_error(uri, "has no Content-Length")
        return info

    @contextmanager
    def open_object(
        self, uri: str, etag: str, version_id: str, byte_range: ByteRange | None, size: int | None
    ) -> Iterator[ObjectStream]:
        bucket, key = _split_uri(uri)
        options = {
            "IfMatch": etag,
            "VersionId": version_id,
            "Range": byte_range and f"bytes={byte_range[0]}-{byte_range[1] - 1}",
        }
        with self._use_client(uri) as client:
            given = {name: value for name, value in options.items() if value}
            response = client.get_object(Bucket=bucket, Key=key, **given)
            with closing(response["Body"]) as body:
                info = _describe_response(uri, response)
                if etag and info.etag != etag:  # a server may ignore the condition
                    raise create_changed_error(uri)
                if info.size == _UNKNOWN_SIZE or size not in (None, info.size):
                    # A proxy may have streamed the body, or have measured a truncated one.
                    stated = self.get_info(uri, version_id)
                    if stated.etag != info.etag:
                        raise _create_response_error(uri, "has an outdated ETag")
                    info = info._replace(size=stated.size)
                yield ObjectStream(info, body.iter_chunks(CHUNK_BYTES))

    @contextmanager
    def _use_client(self, uri: str) -> Iterator[Any]:
        """Yield the client. After a rejection, the next one reads the credentials again."""
        try:
            with self._lock:
                self._client = client = self._client or _create_client()
            yield client
        except (exceptions.BotoCoreError, exceptions.ClientError, *_CONNECTION_ERRORS) as error:
            failure = _convert_error(uri, error)
            if failure.cause in ("credentials", "denied"):
                self._client = None
            raise failure from None


def _create_client() -> Any:
    configuration = Config(
        connect_timeout=_CONNECT_TIMEOUT_SECONDS,
        read_timeout=_READ_TIMEOUT_SECONDS,
        retries={"mode": "standard", "total_max_attempts": _ATTEMPT_COUNT},
        max_pool_connections=_CONNECTION_COUNT,
    )
    session = botocore.session.Session()
    # No time is used, and parsing them takes most of the time of a listing.
    session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=str)
    try:
        return session.create_client("s3", config=configuration)
    except ValueError:  # its text has the endpoint's URL
        message = "The worker's AWS configuration has an invalid endpoint or region. Correct it."
        raise StorageError("credentials", message) from None


def _split_uri(uri: str) -> tuple[str, str]:
    bucket, _, key = uri.removeprefix(S3_PREFIX).partition("/")
    return bucket, key


def _describe_response(uri: str, response: dict[str, Any]) -> ObjectInfo:
    """A gateway's own response has no ETag, and its size shows nothing about the object."""
    if not response.get("ETag"):
        raise _create_response_error(uri, "has no ETag")
    size = response.get("ContentRange", "").rpartition("/")[2]
    version_id = response.get("VersionId", "null")
    return ObjectInfo(
        uri,
        int(size) if size.isdecimal() else response.get("ContentLength", _UNKNOWN_SIZE),
        response["ETag"],
        "" if version_id == "null" else version_id,
    )


def _create_response_error(uri: str, defect: str) -> StorageError:
    return StorageError("unavailable", f"The response for {uri} {defect}. Check the endpoint.")


def _convert_error(uri: str, error: Exception) -> StorageError:
    """The text of `error` is omitted, since a server's message may quote an access key."""
    name = type(error).__name__
    if isinstance(error, _TIMEOUT_ERRORS):
        return StorageError("unavailable", f"The request for {uri} timed out ({name}).")
    if isinstance(error, _CONNECTION_ERRORS):
        return StorageError("unavailable", f"The connection for {uri} failed ({name}).")
    if not isinstance(error, exceptions.ClientError):
        message = f"The worker's AWS configuration cannot read {uri} ({name}). Correct it."
        return StorageError("credentials", message)
    status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
    code = re.sub("[^A-Za-z0-9]", "", str(error.response.get("Error", {}).get("Code")))[:40]
    detail = f"HTTP {status}" if code == str(status) else f"{code}, HTTP {status}"
    if code in _MISSING_CODES or (status == 404 and error.operation_name == "HeadObject"):
        return create_missing_error(uri)
    if code == "NoSuchBucket":
        return StorageError("missing", f"The bucket of {uri} does not exist.")
    if status in (412, 416):
        return create_changed_error(uri)
    if code in _THROTTLING_CODES or status == 429:
        return StorageError("throttled", f"The store is throttling requests for {uri} ({detail}).")
    # The response to a HEAD request has no body, so an expired token gives only the status 400.
    if code in _CREDENTIAL_CODES or (status == 400 and error.operation_name == "HeadObject"):
        message = f"The store rejects the credentials for {uri} ({detail}). {_CREDENTIAL_REMEDY}"
        return StorageError("credentials", message)
    if status in (401, 403):
        message = f"Access to {uri} is denied ({detail}). Check the worker's permissions."
        return StorageError("denied", message)
    if 300 <= status < 400:
        message = (
            f"The store redirects the request for {uri} ({detail}), and a worker follows no "
            "redirect. Correct the worker's endpoint or region."
        )
        return StorageError("unavailable", message)
    return StorageError("unavailable", f"The request for {uri} failed ({detail}).")
