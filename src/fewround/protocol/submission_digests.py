"""The digest that tells a repeated submission from another one with the same idempotency key."""

from collections.abc import Mapping

import msgspec
import xxhash
from msgspec import Struct, structs

from fewround.protocol.api import AnySubmission, CommitRequest
from fewround.protocol.job_kinds import get_job_kind, list_fit_references
from fewround.protocol.saved_fits import SavedFit

# Stores of format version 1 have digests that include these fields even at their defaults. Any
# other field is omitted at its default, so that a new option changes no saved digest.
_FORMAT_1_FIELDS = frozenset(
    {"snapshot", "priority", "idempotency_key", "delay_timeout", "options", "start", "design_from"}
    | {"family", "link", "power", "shape", "exposure", "offset", "weights", "where", "dispersion"}
    | {"tolerance", "order", "by"}
)
_FORMAT_4_COMMIT_FIELDS = frozenset(
    {"dry_run", "expect_rows", "files", "incremental", "remove", "reinstate", "allow_repeats"}
    | {"column_types", "parent", "idempotency_key"}
)


def compute_submission_digest(submission: AnySubmission) -> str:
    """An earlier fit counts only by its job id. `compute_fits_digest` covers its content."""
    return _compute_digest(_select_request_fields(submission))


def has_submission_digest(submission: AnySubmission, digest: str) -> bool:
    """Also accept the digest of 0.3.0, whose last field was `max_rate_change`."""
    fields = _select_request_fields(submission)
    reordered = dict(sorted(fields.items(), key=lambda item: item[0] == "max_rate_change"))
    return digest in map(_compute_digest, (fields, reordered))


def compute_fits_digest(fits: Mapping[str, SavedFit]) -> str:
    """Omit the fields that a saved fit may lack, so that a result file equals its job."""
    contents = {
        name: (
            *(fit.dataset, fit.snapshot, _select_fields(fit.model), _select_fields(fit.options)),
            *(fit.design, fit.coefficients, fit.approved_levels),
        )
        for name, fit in fits.items()
    }
    return _compute_digest(msgspec.to_builtins(contents, order="sorted")) if fits else ""


def _compute_digest(fields: object) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))


def _select_request_fields(submission: AnySubmission) -> dict[str, object]:
    # Scheduling settings may differ between retries of one request.
    request = structs.replace(submission, priority=0, client="", delay_timeout=0.0, request_id=None)
    kind = get_job_kind(request)
    if kind.fit_id_field and isinstance(fit := list_fit_references(request)["fit"], SavedFit):
        request = structs.replace(request, fit=None, **{kind.fit_id_field: fit.job_id})
    return {"kind": kind.name, **_select_fields(request)}


def _select_fields(struct: Struct) -> dict[str, object]:
    selected = {}
    for field in structs.fields(struct):
        value = getattr(struct, field.name)
        if isinstance(value, SavedFit):  # a result file and its job are the same request
            value = value.job_id
        elif isinstance(value, CommitRequest):  # a retry may have another `parent`
            value = msgspec.to_builtins(structs.replace(value, parent=None), order="sorted")
            value = {key: value[key] for key in value if _is_digested(key, value[key])}
        default = field.default
        if field.default_factory is not msgspec.NODEFAULT:
            default = field.default_factory()
        if field.name in _FORMAT_1_FIELDS or value != default:
            selected[field.name] = _select_fields(value) if isinstance(value, Struct) else value
    return selected


def _is_digested(name: str, value: object) -> bool:
    """Return whether a commit's field counts. A later one does only if it is set."""
    is_ignored = name in ("availability_timeout", "base", "request_id", "has_default_parent")
    return name in _FORMAT_4_COMMIT_FIELDS or (bool(value) and not is_ignored)
