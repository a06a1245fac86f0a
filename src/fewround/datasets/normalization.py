"""The one spelling of the paths and globs of a commit, whichever client has sent it. No I/O."""

from collections.abc import Iterable
from typing import Any

from msgspec.structs import replace

from fewround.datasets.backlogs import BacklogError
from fewround.datasets.globs import normalize_name
from fewround.protocol.api import CommitRequest
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import check_header, parse_path

_REQUEST_GLOBS = ("remove", "reinstate", "allow_repeats")
_DELIVERY_GLOBS = ("remove_globs", "optional_globs", "replaced_globs", "reinstate", "allow_repeats")


def normalize_request(request: CommitRequest) -> CommitRequest:
    """Return `request` with normalized options, or raise `BacklogError` for an invalid path."""
    fields = _normalize_globs(request, _REQUEST_GLOBS)
    if request.files is not None:
        fields["files"] = files = dict[str, str | None]()
        try:
            for name, block_id in request.files.items():
                if files.setdefault(parse_path(normalize_name(name)), block_id) != block_id:
                    raise ValueError(f"{name!r} has a second hash")
        except ValueError as error:
            raise BacklogError("invalid_change", f"In --files, {error}.") from None
    return replace(request, **fields)


def normalize_delivery(delivery: Delivery) -> Delivery:
    """Return `delivery` normalized, or raise `BacklogError` if no delivery file could state it."""
    fields = _normalize_globs(delivery, _DELIVERY_GLOBS)
    try:
        check_header(delivery)
        for name in ("additions", "removed_copies"):
            entries = getattr(delivery, name)
            if any(parse_path(item.path) != item.path for item in entries):
                fields[name] = tuple(Addition(x.block_id, parse_path(x.path)) for x in entries)
    except ValueError as error:
        raise BacklogError("invalid_change", f"In delivery {delivery.name!r}, {error}.") from None
    return replace(delivery, **fields)


def _normalize_globs(statement: CommitRequest | Delivery, names: Iterable[str]) -> dict[str, Any]:
    return {name: tuple(map(normalize_name, getattr(statement, name))) for name in names}
