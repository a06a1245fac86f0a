"""The checksum of a result document, which reveals any edit. It is not a signature."""

import hashlib
from collections.abc import Mapping
from typing import Any

import msgspec

_encode_canonically = msgspec.msgpack.Encoder(order="sorted").encode


def compute_checksum(document: Mapping[str, Any]) -> str:
    """Hash the values, without "checksum". White space and the order of keys do not matter."""
    content = {key: value for key, value in document.items() if key != "checksum"}
    return hashlib.sha256(_encode_canonically(content)).hexdigest()
