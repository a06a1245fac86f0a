"""The URIs of shared storage, in one canonical form, and the test against allowed locations.

A canonical URI is `s3://BUCKET/KEY` or `file:///PATH`, without percent escapes or a final slash.
"""

import re
from collections.abc import Iterable
from urllib.parse import unquote

S3_PREFIX = "s3://"
FILE_PREFIX = "file://"

_S3_URI = re.compile(r"s3[an]?://([A-Za-z0-9][A-Za-z0-9._-]{0,254})(/.*)?", re.DOTALL)
_FILE_URI = re.compile(r"(?:file:(?://(?:localhost)?(?=/)|(?!//))|(?!//))(/.*)", re.DOTALL)
_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f\ud800-\udfff]")
_SECRET_PARTS = re.compile(r"(?<=://).*@|\?.*", re.DOTALL)  # user information, and a query
_MAXIMUM_LENGTH = 4096


def normalize_uri(text: str) -> str:
    """Return the canonical form of a path in a table's metadata, or raise `ValueError`."""
    if match := _S3_URI.fullmatch(text):
        root, path = S3_PREFIX + match[1], match[2] or ""
    elif match := _FILE_URI.fullmatch(text):
        root, path = FILE_PREFIX, re.sub("/+", "/", match[1])
    else:
        raise ValueError(
            f"{_SECRET_PARTS.sub('', text)[:200]!r} is neither s3://BUCKET/PREFIX nor file:///PATH"
        )
    if {".", ".."}.intersection(re.split(r"[/\\]", path)):
        raise ValueError(f"{text[:200]!r} has a path segment '.' or '..'")
    if _CONTROL_CHARACTER.search(path) or len(path) > _MAXIMUM_LENGTH:
        raise ValueError(
            f"{text[:200]!a} has a control character or over {_MAXIMUM_LENGTH} characters"
        )
    return root + path.rstrip("/")


def parse_location(text: str) -> str:
    """Return the canonical form of a URI that a user has written, or raise `ValueError`."""
    if "?" in text:
        raise ValueError(
            "a location has no query: each worker has its own endpoint and credentials"
        )
    if text.startswith("/"):
        raise ValueError(f"{text[:200]!r} is not a URI; write {FILE_PREFIX}{text[:200]}")
    return normalize_uri(unquote(text) if text.startswith("file:") else text)


def find_allowed_location(uri: str, allowed_locations: Iterable[str]) -> str | None:
    """Return the allowed location that is `uri` or lies above it. All must be canonical."""
    return next((root for root in allowed_locations if f"{uri}/".startswith(f"{root}/")), None)
