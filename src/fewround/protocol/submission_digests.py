"""The digest that tells a repeated submission from another one with the same idempotency key."""

import msgspec
import xxhash
from msgspec import Struct, structs

from fewround.protocol.api import AnySubmission, CommitRequest
from fewround.protocol.job_kinds import get_job_kind, list_fit_references
from fewround.protocol.saved_fits import SavedFit

# Stores of format version 1 have digests that include these fields even at their defaults. Any
# other field is omitted at its default, so that a new option changes no stored digest.
_FORMAT_1_FIELDS = frozenset(
    {"snapshot", "priority", "idempotency_key", "delay_timeout", "options", "start", "design_from"}
    | {"family", "link", "power", "shape", "exposure", "offset", "weights", "where", "dispersion"}
    | {"tolerance", "order", "by"}
)


def compute_submission_digest(submission: AnySubmission) -> str:
    # Scheduling settings may differ between retries of one request.
    request = structs.replace(submission, priority=0, client="", delay_timeout=0.0)
    kind = get_job_kind(request)
    if kind.fit_id_field and isinstance(fit := list_fit_references(request)["fit"], SavedFit):
        request = structs.replace(request, fit=None, **{kind.fit_id_field: fit.job_id})
    fields = {"kind": kind.name, **_select_fields(request)}
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))


def _select_fields(struct: Struct) -> dict[str, object]:
    selected = {}
    for field in structs.fields(struct):
        value = getattr(struct, field.name)
        if isinstance(value, SavedFit):  # a result file and its job are the same request
            value = value.job_id
        elif isinstance(value, CommitRequest):  # a retry may have another `parent`
            value = msgspec.to_builtins(structs.replace(value, parent=None), order="sorted")
        default = field.default
        if field.default_factory is not msgspec.NODEFAULT:
            default = field.default_factory()
        if field.name in _FORMAT_1_FIELDS or value != default:
            selected[field.name] = _select_fields(value) if isinstance(value, Struct) else value
    return selected
