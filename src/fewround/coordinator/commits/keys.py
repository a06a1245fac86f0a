"""The name of the delivery that a commit's idempotency key stands for. No I/O."""

from contextlib import suppress
from itertools import count

import xxhash
from msgspec.structs import replace

from fewround.coordinator.access.tokens import find_key_owner
from fewround.protocol.api import CommitRequest, JobStatus
from fewround.protocol.deliveries import DeliveryRecord, check_delivery_name
from fewround.store.records import DatasetRecord


def resolve_key(dataset: DatasetRecord, key: str, owner: str | None) -> str:
    """Return `key`, followed by "@" and any `owner`, and by "~" and a number once it has expired.

    A digest replaces a text that is no valid name. A delivery that has `key` itself as its name
    keeps it, if `owner` has committed it. Another submitter's delivery is skipped as if expired.
    """

    def is_usable(name: str) -> bool:
        delivery = dataset.deliveries[name]
        if owner is None:
            return not delivery.is_key_expired and _has_shared_key(delivery, key)
        return not delivery.is_key_expired and _is_owner(dataset, delivery, owner)

    if key in dataset.deliveries and is_usable(key):
        return key
    base = key if owner is None else f"{key}@{owner}"
    names = (_ensure_name(base if number == 1 else f"{base}~{number}") for number in count(1))
    return next(name for name in names if name not in dataset.deliveries or is_usable(name))


def resolve_job_key(dataset: DatasetRecord, job: JobStatus) -> str:
    """Return the key of the job's commit, which is the job's id if it has no key."""
    if job.idempotency_key is None:
        return job.job_id
    owner = find_key_owner(job.submitter, job.submitter_role, job.is_submitter_limited)
    return resolve_key(dataset, job.idempotency_key, owner)


def resolve_request_key(
    dataset: DatasetRecord, request: CommitRequest, owner: str | None
) -> CommitRequest:
    if request.idempotency_key is None:
        return request
    return replace(request, idempotency_key=resolve_key(dataset, request.idempotency_key, owner))


def _has_shared_key(delivery: DeliveryRecord, key: str) -> bool:
    """A named token has not shared a name that it has stated, nor a key of its own."""
    if not delivery.submitter:
        return True
    is_key = delivery.is_resolved and not delivery.has_stated_name
    return is_key and f"@{delivery.submitter}" not in key


def _is_owner(dataset: DatasetRecord, delivery: DeliveryRecord, owner: str) -> bool:
    """Before format 6, a commit without changes saved no submitter, so anyone may repeat it."""
    if delivery.submitter is not None:
        return delivery.submitter == owner
    summary = dataset.snapshots[delivery.snapshot].summary
    return summary.committed_at != delivery.committed_at or summary.submitter == owner


def _ensure_name(text: str) -> str:
    with suppress(ValueError):
        check_delivery_name(text)
        return text
    return f"key-{xxhash.xxh3_128_hexdigest(text.encode(errors='surrogatepass'))}"
