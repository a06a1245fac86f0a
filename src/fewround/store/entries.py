"""The bytes of the store's entries, each with a checksum: the head, records and blobs. No I/O."""

import secrets
from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby
from typing import TypeVar

import msgspec
import xxhash
import zstandard
from msgspec.structs import asdict

from fewround.store.interface import StoreCorruptionError, StoreFormatError
from fewround.store.records import HEAD_KEY, STORE_FORMAT_VERSION, Head

CHUNK_BYTES = 256 * 2**10
MAXIMUM_INLINE_BYTES = 128 * 2**10  # a larger record is saved in an overflow blob
_OVERFLOW_SEPARATOR = "#"  # follows the record's key, so that one range has it and its blob
_MARKER = b"\xc1"  # begins no MessagePack value, and thus no record of formats 1 to 3
_CHECKSUM_BYTES = 8
_FIRST_CHECKSUM_VERSION = 4

_Record = TypeVar("_Record")


def encode_head(head: Head) -> bytes:
    """The head is a plain map that ends with its checksum, so every release reads its version."""
    content = msgspec.msgpack.encode(asdict(head) | {"checksum": bytes(_CHECKSUM_BYTES)})
    content = content[:-_CHECKSUM_BYTES]
    return content + _compute_checksum(HEAD_KEY, content)


def decode_head(content: bytes) -> Head:
    fields = _decode_payload(HEAD_KEY, content, dict[str, object])
    version = fields.get("format_version")
    if "checksum" in fields or version in range(_FIRST_CHECKSUM_VERSION, STORE_FORMAT_VERSION + 1):
        _verify_checksum(HEAD_KEY, content[:-_CHECKSUM_BYTES], content[-_CHECKSUM_BYTES:])
    if not isinstance(version, int) or version < 1:
        raise StoreCorruptionError(HEAD_KEY, "it has no format version")
    if version > STORE_FORMAT_VERSION:
        raise StoreFormatError(
            f"The store has format version {version}, and this release of fewround reads up to "
            f"version {STORE_FORMAT_VERSION}. Use the release that wrote it, or a later one."
        )
    return _decode_payload(HEAD_KEY, content, Head)


def encode_record(
    key: str, payload: bytes, inline_bytes: int = MAXIMUM_INLINE_BYTES
) -> tuple[bytes, dict[str, bytes]]:
    """Return the value for the MessagePack `payload`, and its overflow blob by prefix, if any."""
    blobs = {}
    if len(payload) > inline_bytes:
        prefix = f"{key}{_OVERFLOW_SEPARATOR}{secrets.token_hex(8)}/"
        blobs[prefix] = zstandard.ZstdCompressor(write_checksum=True).compress(payload)
        payload = _MARKER + prefix.encode()
    return _MARKER + _compute_checksum(key, payload) + payload, blobs


def decode_records(entries: Mapping[str, bytes], record_type: type[_Record]) -> dict[str, _Record]:
    """Return the records by key. `entries` are in key order, and include the overflow blobs."""
    overflow = {key: value for key, value in entries.items() if is_overflow_key(key)}
    return {
        key: _decode_payload(key, _extract_payload(key, value, overflow), record_type)
        for key, value in entries.items()
        if not is_overflow_key(key)
    }


def has_checksum(value: bytes) -> bool:
    return value.startswith(_MARKER)


def is_overflow_key(key: str) -> bool:
    return _OVERFLOW_SEPARATOR in key


def index_overflow_prefixes(keys: Iterable[str]) -> dict[str, str]:
    """Return the prefix of each overflow blob among `keys`, by the key of its record."""
    return {
        key.partition(_OVERFLOW_SEPARATOR)[0]: get_blob_prefix(key)
        for key in filter(is_overflow_key, keys)
    }


def split_blobs(blobs: Mapping[str, bytes]) -> Iterator[tuple[str, bytes]]:
    for prefix, blob in blobs.items():
        for index, offset in enumerate(range(0, len(blob), CHUNK_BYTES)):
            yield f"{prefix}{index:06d}", blob[offset : offset + CHUNK_BYTES]


def decompress_blobs(chunks: Iterable[tuple[str, bytes]]) -> Iterator[tuple[str, bytes]]:
    """Yield the prefix and the verified content of each blob. `chunks` are in key order."""
    for prefix, blob in groupby(chunks, key=lambda chunk: get_blob_prefix(chunk[0])):
        # Unlike a stream, `decompress` skips the checksum of a frame whose stated size is 0.
        stream = zstandard.ZstdDecompressor().decompressobj()
        try:
            content = stream.decompress(b"".join(value for _, value in blob))
        except zstandard.ZstdError as error:
            raise StoreCorruptionError(prefix, error) from error
        if not stream.eof:
            raise StoreCorruptionError(prefix, "its last chunk is missing or truncated")
        yield prefix, content


def get_blob_prefix(key: str) -> str:
    return key.rpartition("/")[0] + "/"


def _extract_payload(key: str, value: bytes, overflow: Mapping[str, bytes]) -> bytes:
    if not has_checksum(value):
        return value
    payload = value[1 + _CHECKSUM_BYTES :]
    _verify_checksum(key, payload, value[1 : 1 + _CHECKSUM_BYTES])
    if not payload.startswith(_MARKER):
        return payload
    prefix = payload[1:].decode()
    blobs = dict(decompress_blobs(x for x in overflow.items() if x[0].startswith(prefix)))
    if prefix not in blobs:
        raise StoreCorruptionError(prefix, "it is missing")
    return blobs[prefix]


def _decode_payload(key: str, payload: bytes, record_type: type[_Record]) -> _Record:
    try:
        return msgspec.msgpack.decode(payload, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise StoreCorruptionError(key, error) from error


def _compute_checksum(key: str, payload: bytes) -> bytes:
    return xxhash.xxh3_64_digest(key.encode() + b"\0" + payload)


def _verify_checksum(key: str, payload: bytes, checksum: bytes) -> None:
    if checksum != _compute_checksum(key, payload):
        raise StoreCorruptionError(key, "its checksum does not match")
