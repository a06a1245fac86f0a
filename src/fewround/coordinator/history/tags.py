"""Tags: names that keep a snapshot from expiring."""

from msgspec.structs import replace

from fewround.coordinator.catalog import resolve_snapshot
from fewround.coordinator.errors import ApiError
from fewround.errors import suggest_match
from fewround.protocol.history import MAXIMUM_TAG_COUNT, TagRequest
from fewround.store.records import DatasetRecord

_RESERVED_NAMES = ("latest", "none")


def add_tag(dataset: DatasetRecord, request: TagRequest) -> DatasetRecord:
    """Return `dataset` with the tag. A tag never moves, so a delayed request changes no other."""
    name, snapshot_id = request.name, resolve_snapshot(dataset, request.snapshot)
    if dataset.tags.get(name) == snapshot_id:
        return dataset
    if name in dataset.tags:
        problem = (
            f"Tag {name!r} names snapshot {dataset.tags[name]}. To move it, first run "
            f"`fewround dataset tag {dataset.name} {name} --delete`."
        )
    elif name in _RESERVED_NAMES or name in dataset.snapshots or name in dataset.deliveries:
        problem = f"--snapshot {name} already has a meaning. Give the tag another name."
    elif not snapshot_id:
        problem = f"Dataset {dataset.name!r} has no snapshot yet."
    elif dataset.is_expired(snapshot_id):
        problem = f"Snapshot {snapshot_id} has expired, so a tag cannot keep its files."
    elif len(dataset.tags) >= MAXIMUM_TAG_COUNT:
        problem = f"A dataset has at most {MAXIMUM_TAG_COUNT:,} tags. Delete one."
    else:
        return replace(dataset, tags=dataset.tags | {name: snapshot_id})
    raise ApiError("conflict", problem)


def remove_tag(dataset: DatasetRecord, name: str, snapshot_id: str | None) -> DatasetRecord:
    """Return `dataset` without the tag, which must name `snapshot_id` if that is set."""
    if name not in dataset.tags or snapshot_id not in (None, dataset.tags[name]):
        message = f"Dataset {dataset.name!r} has no tag {name!r}."
        raise ApiError("not_found", message + suggest_match(name, dataset.tags.keys() - {name}))
    return replace(dataset, tags={key: value for key, value in dataset.tags.items() if key != name})
