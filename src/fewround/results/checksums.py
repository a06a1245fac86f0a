"""The checksum of a result, which is the same for its full and its compact form."""

import hashlib
import re
from decimal import Decimal
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.protocol.results import Result, ResultType, encode_json
from fewround.results.manifests import compute_row_digest

CHECKSUM_PROBLEM = "The content does not match `checksum`, so it was edited or damaged."
_NULL_FIELD = re.compile(rb',"\w+":null')  # no JSON string can contain it


def add_checksum(result: ResultType) -> ResultType:
    try:  # the checksum is of the values that a reader decodes
        decoded = msgspec.json.decode(encode_json(result), type=type(result))
    except msgspec.ValidationError:  # such as a total that is not finite; readers reject it too
        return result
    return replace(result, checksum=_compute_checksum(decoded))


def has_wrong_checksum(result: Result) -> bool:
    return result.checksum is not None and result.checksum != _compute_checksum(result)


def _compute_checksum(result: Result) -> str:
    """Blocks count by the digest of their ids and row counts, which both forms determine."""
    fields, manifest = msgspec.structs.asdict(result), result.manifest
    # `covariance` is too large for `_normalize_value`. Its floats can only lose the sign of zero.
    text = encode_json(fields.pop("covariance", None))
    covariance = msgspec.Raw(text.replace(b"-0.0,", b"0.0,").replace(b"-0.0]", b"0.0]"))
    fields["checksum"] = None
    fields["manifest"] = replace(
        manifest,
        blocks=[],
        snapshot_digest=compute_row_digest(manifest),
        snapshot_block_count=manifest.block_count,
        exchanges=list(map(_remove_block_indices, manifest.exchanges)),
        rounds=list(map(_remove_block_indices, manifest.rounds)),
    )
    if commit := result.commit:
        fields["commit"] = replace(commit, changes=[])
    normalized = _normalize_value(msgspec.to_builtins(fields))
    if commit:  # up to 50,000 changes, which have no float and whose first key is never null
        text = msgspec.json.encode(commit.changes, order="sorted")
        normalized["commit"]["changes"] = msgspec.Raw(_NULL_FIELD.sub(b"", text))
    content = encode_json([normalized, covariance])
    return hashlib.sha256(content).hexdigest()


def _remove_block_indices(entry: Any) -> Any:
    contributions = [
        replace(item, blocks=[], ranges=[], row_count=None, digest=None)
        for item in entry.contributions or ()
    ]
    return replace(entry, contributions=contributions, read_blocks=None)


def _normalize_value(value: Any) -> Any:
    """Ignore key order, `1.0` against `1`, and null fields, which a later release may add."""
    if isinstance(value, float):  # the commonest type first
        # The integer is the value of its JSON text, unlike `int(1e23)`.
        return int(Decimal(repr(value))) if value.is_integer() else value
    if isinstance(value, str):
        return value
    if isinstance(value, dict):
        return {key: _normalize_value(x) for key, x in sorted(value.items()) if x is not None}
    if isinstance(value, list | tuple):
        return list(map(_normalize_value, value))
    return value
