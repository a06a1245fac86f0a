"""The names and the order of a request's deliveries, compared with the committed ones. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain

import msgspec
import xxhash
from msgspec.structs import asdict, replace

from fewround.errors import abbreviate_names
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle, ObstacleCode
from fewround.protocol.deliveries import Delivery, DeliveryRecord
from fewround.store.records import DatasetRecord

# A request's digest has these fields even at their defaults, as the commit keys of 0.3.0 have.
_FORMAT_2_FIELDS = frozenset(
    {"dry_run", "expect_rows", "files", "remove", "reinstate", "allow_repeats"}
    | {"parent", "idempotency_key"}
)
_OPTIONAL_FIELDS = frozenset(
    {"column_types", "incremental", "previous", "table_versions", "tables", "remove_tables"}
)
_SHARED_PART_FIELDS = ("previous", "parent", "is_full_list", "part_count")
_MERGED_PART_FIELDS = (
    *("removals", "removed_copies", "remove_globs", "optional_globs", "replaced_globs"),
    *("allow_repeats", "reinstate"),
)


class BacklogError(Exception):
    def __init__(self, code: ObstacleCode, message: str) -> None:
        super().__init__(message)
        self.obstacle = Obstacle(code, message)


def order_deliveries(dataset: str, deliveries: Sequence[Delivery]) -> list[Delivery]:
    """Return `deliveries` with their parts merged, each after the one that it names `previous`."""
    parts: defaultdict[str | None, list[Delivery]] = defaultdict(list)
    for delivery in deliveries:
        if delivery.dataset != dataset:
            raise BacklogError(
                "invalid_change",
                f"Delivery {delivery.name!r} is for dataset {delivery.dataset!r}, and not for "
                f"{dataset!r}. Commit it to that dataset.",
            )
        parts[delivery.name].append(delivery)
    merged = list(map(_merge_parts, parts.values()))
    successors = {item.previous: item for item in merged if item.previous is not None}
    ordered = [item for item in merged if item.previous is None or item.previous not in parts][:1]
    while ordered and (successor := successors.pop(ordered[-1].name or "", None)):
        ordered.append(successor)
    if len(ordered) < len(merged) or (len(merged) > 1 and None in parts):
        links = (f"{item.name!r} follows {item.previous!r}" for item in merged)
        raise BacklogError(
            "out_of_order",
            f"The deliveries are not one chain: {abbreviate_names(links)}. Commit together only "
            "deliveries that each name the one before as `previous`.",
        )
    return ordered


def compute_delivery_digest(delivery: Delivery) -> str:
    """Return a digest of what `delivery` states, whatever the order of its entries.

    It omits the fields that only permit or refuse a commit, which a retry may change.
    """
    entries = chain(
        (f"{addition.block_id}/{addition.path}" for addition in delivery.additions),
        delivery.removals,
        (f"-{copy.block_id}/{copy.path}" for copy in delivery.removed_copies),
        (f"/{glob}" for glob in set(delivery.remove_globs)),
    )
    total = sum(xxhash.xxh3_128_intdigest(entry.encode()) for entry in entries)
    fields = delivery.previous, delivery.row_count, delivery.is_full_list, delivery.column_types
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode((*fields, str(total)), order="sorted"))


def compute_request_digest(request: CommitRequest, name: str) -> str:
    """Return a digest of the options from which a resolver makes delivery `name`."""
    fields = {
        field: value
        for field, value in asdict(request).items()
        if field in _FORMAT_2_FIELDS or (value and field in _OPTIONAL_FIELDS)
    }
    fields |= {"dry_run": False, "parent": None, "idempotency_key": name}
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields, order="sorted"))


def find_repetition(dataset: DatasetRecord, name: str | None, digest: str) -> DeliveryRecord | None:
    """Return the committed delivery `name`, after checking that it has `digest`."""
    record = dataset.deliveries.get(name or "")
    if not record and (name in dataset.tags or name in dataset.snapshots):
        raise BacklogError(
            "conflicting_delivery",
            f"The name {name!r} is a tag or a snapshot's id of this dataset. Use a new name.",
        )
    if record and record.digest != digest:
        raise BacklogError(
            "conflicting_delivery",
            f"The name {name!r} belongs to the delivery of snapshot {record.snapshot}, which had "
            f"other {'options' if record.is_resolved else 'content'}. Use a new name.",
        )
    return record


def check_previous(dataset: DatasetRecord, previous: str | None) -> None:
    """Raise unless delivery `previous` is committed, and has no successor."""
    if previous is None:
        return
    if previous not in dataset.deliveries:
        latest = next(reversed(dataset.deliveries), None)
        raise BacklogError(
            "out_of_order",
            f"The previous delivery, {previous!r}, is not committed"
            + (f"; the latest is {latest!r}. " if latest else ". ")
            + "Pass its file too, with another --delivery, or commit it first.",
        )
    for record in dataset.deliveries.values():
        if record.previous == previous:
            raise BacklogError(
                "out_of_order",
                f"Delivery {record.name!r} already follows {previous!r}. If this one is delayed, "
                "discard it. Otherwise name the last delivery of that chain as --previous.",
            )


def check_parent(dataset: DatasetRecord, parents: Iterable[str | None]) -> None:
    """Raise unless each of `parents` is None or the latest snapshot's id."""
    latest = dataset.latest_snapshot or "none"
    if stale := sorted({parent for parent in parents if parent and parent != latest}):
        raise BacklogError(
            "stale_parent",
            f"The commit's parent is snapshot {stale[0]}, but the latest is {latest}. If the "
            "commit is delayed or repeated, discard it. Otherwise check its changes with "
            f"--dry-run, and state the parent {latest}.",
        )


def check_whole_parent(dataset: DatasetRecord, delivery: Delivery) -> None:
    """Raise unless `delivery`, which has a full list or a glob and no `parent`, is the next one."""
    # A revert or a resolver's delivery is in no producer's chain, unless `delivery` names it.
    # A named one still shows that a delivery without `previous` is not the dataset's first.
    chained = (
        record
        for record in reversed(dataset.deliveries.values())
        if record.name == delivery.previous
        or not (record.reverts or record.is_resolved)
        or (delivery.previous is None and (record.has_stated_name or record.previous))
    )
    if (latest := next(chained, None)) and latest.name != delivery.previous:
        raise BacklogError(
            "out_of_order",
            f"Delivery {delivery.name!r} has a full list or a glob, so it must follow the latest "
            f"delivery, which is {latest.name!r}. If it is delayed, discard it. Otherwise commit "
            f"it with --parent {dataset.latest_snapshot}.",
        )


def _merge_parts(parts: list[Delivery]) -> Delivery:
    first = parts[0]
    if len(parts) == first.part_count == 1 and not first.part_index:
        return first
    stated = {field: {getattr(part, field) for part in parts} for field in _SHARED_PART_FIELDS} | {
        "row_count": {part.row_count for part in parts} - {None}
    }
    column_types = {name: text for part in parts for name, text in part.column_types.items()}
    conflicts = [field for field, values in stated.items() if len(values) > 1]
    if any(part.column_types.items() - column_types.items() for part in parts):
        conflicts.append("column_types")
    if conflicts:
        raise BacklogError(
            "invalid_change",
            f"The parts of delivery {first.name!r} differ in `{conflicts[0]}`. Write all parts "
            "with the same value.",
        )
    indices = sorted(part.part_index for part in parts)
    if len(indices) != first.part_count or indices != list(range(len(indices))):
        raise BacklogError(
            "invalid_change",
            f"Delivery {first.name!r} has the parts 0 to {first.part_count - 1}, but the request "
            f"has {abbreviate_names(map(str, indices))}. Pass each part once.",
        )

    def merge_field(field: str) -> tuple[object, ...]:
        """Return the distinct entries of the parts, which may all state the same removals."""
        return tuple({entry: None for part in parts for entry in getattr(part, field)})

    return replace(
        first,
        row_count=next(iter(stated["row_count"]), None),
        column_types=column_types,
        additions=tuple(chain.from_iterable(part.additions for part in parts)),
        lacks_end_line=any(part.lacks_end_line for part in parts),
        part_index=0,
        **{field: merge_field(field) for field in _MERGED_PART_FIELDS},
    )
