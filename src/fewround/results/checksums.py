"""The checksum of a result, which is the same for its full and its compact form."""

import copy
import hashlib
import re
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from fewround.protocol.results import Coverage, FitResult, Result, ResultType, encode_json
from fewround.results.manifests import compute_row_digest

CHECKSUM_PROBLEM = "The content does not match `checksum`, so it was edited or damaged."
_NULL_FIELD = re.compile(rb',"\w+":null')  # no JSON string can contain it
_MATRIX_FIELDS = {"covariance": list[float | None], "covariance_root": list[float]}  # row types
_UNCHANGED_TYPES = frozenset({str, int, bool})


def encode_result(result: Result) -> bytes:
    """Like `encode_json`, but other threads can run between the rows of its matrices."""
    result = copy.copy(result)  # unlike `replace`, it does not validate the fields
    for name in _MATRIX_FIELDS:
        if rows := getattr(result, name, None):
            setattr(result, name, _join_rows(map(encode_json, rows)))
    return encode_json(result)


def add_checksum(result: ResultType) -> ResultType:
    try:  # the checksum is of the values that a reader decodes
        decoded = _convert_through_json(result)
    except (msgspec.ValidationError, ValueError):  # readers reject it too, as for an infinite total
        return result
    return replace(result, checksum=_compute_checksum(decoded))


def has_wrong_checksum(result: Result) -> bool:
    return result.checksum is not None and result.checksum != _compute_checksum(result)


class _UncheckedFit(FitResult, kw_only=True, tag="fit"):
    def __post_init__(self) -> None:
        """Accept a fit without its matrices."""


def _convert_through_json(result: Result) -> Result:
    """Matrices are decoded by rows, since one call holds the interpreter lock until it returns."""
    if not isinstance(result, FitResult):
        return msgspec.json.decode(encode_json(result), type=type(result))
    remainder, matrices = copy.copy(result), dict[str, Any]()
    for name, row_type in _MATRIX_FIELDS.items():
        if rows := getattr(result, name):
            decode_row = msgspec.json.Decoder(row_type).decode
            matrices[name] = [decode_row(encode_json(row)) for row in rows]
            setattr(remainder, name, None)
    decoded = msgspec.json.decode(encode_json(remainder), type=_UncheckedFit)
    return FitResult(**msgspec.structs.asdict(decoded) | matrices)


def _compute_checksum(result: Result) -> str:
    """Blocks count by the digest of their ids and row counts, which both forms determine."""
    fields, manifest = msgspec.structs.asdict(result), result.manifest
    # `covariance` is too large for `_normalize_value`. Its floats can only lose the sign of zero.
    if covariance := fields.pop("covariance", None):
        texts = map(encode_json, covariance)
        covariance = _join_rows(
            x.replace(b"-0.0,", b"0.0,").replace(b"-0.0]", b"0.0]") for x in texts
        )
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
    for key in ("exchanges", "rounds"):
        for entry, item in zip(getattr(manifest, key), normalized["manifest"][key], strict=True):
            item["contributions"] = list(map(_normalize_coverage, entry.contributions or ()))
    if commit:  # up to 50,000 changes, which have no float and whose first key is never null
        text = msgspec.json.encode(commit.changes, order="sorted")
        normalized["commit"]["changes"] = msgspec.Raw(_NULL_FIELD.sub(b"", text))
    content = encode_json([normalized, covariance])
    return hashlib.sha256(content).hexdigest()


def _join_rows(texts: Iterable[bytes]) -> msgspec.Raw:
    content = bytearray(b"[")
    for text in texts:
        content += text
        content += b","
    content[-1:] = b"]"
    return msgspec.Raw(content)


class _NormalizedCoverage(Struct, kw_only=True, omit_defaults=True, gc=False):
    """What `_normalize_value` would return for a `Coverage` without its rows, but faster."""

    blocks: tuple[()]
    ranges: tuple[()]
    seconds: float | None = None
    token: str
    worker: str


def _normalize_coverage(item: Coverage) -> _NormalizedCoverage:
    seconds = _normalize_value(item.seconds)
    return _NormalizedCoverage(
        blocks=(), ranges=(), seconds=seconds, token=item.token, worker=item.worker
    )


def _remove_block_indices(entry: Any) -> Any:
    return replace(entry, contributions=[], read_blocks=None)


def _normalize_value(value: Any) -> Any:
    """Ignore key order, `1.0` against `1`, and null fields, which a later release may add."""
    if (kind := type(value)) is dict:
        return {
            key: x if type(x) in _UNCHANGED_TYPES else _normalize_value(x)
            for key in sorted(value)
            if (x := value[key]) is not None
        }
    if kind is list or kind is tuple:
        return [x if type(x) in _UNCHANGED_TYPES else _normalize_value(x) for x in value]
    if isinstance(value, float) and value.is_integer():
        return int(Decimal(repr(value)))  # the value of its JSON text, unlike `int(1e23)`
    return value
