"""The options that overcome an obstacle, without those that the request has already tried."""

from enum import Enum

from msgspec.structs import replace

from fewround.datasets.difference import Difference
from fewround.datasets.evidence import (
    has_deletion_evidence,
    list_emptied_new_members,
    may_skip_silent_delivery,
)
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle, ObstacleCode


class Option(Enum):
    ROW_COUNT = "the producer's --expect-rows N"
    FILES = "--files LIST"
    HASHES = "--files with the output of `fewround block list`"
    HASHES_AND_COUNT = "--files with hashes, and the producer's --expect-rows N"
    REMOVE = "--remove GLOB"
    REINSTATE = "--reinstate GLOB"


_STATEMENTS = (Option.ROW_COUNT, Option.FILES)
_WITHOUT_WORKERS = "To commit without them", _STATEMENTS
# By code, the intent that the options confirm, and the options. Each is enough by itself.
_REMEDIES: dict[ObstacleCode, tuple[str, tuple[Option, ...]]] = {
    "silent_members": ("To commit without them", (Option.HASHES,)),
    "stalled_scans": ("To commit without them", (Option.HASHES,)),
    "empty_members": ("To commit without them", (Option.HASHES,)),
    "too_few_workers": _WITHOUT_WORKERS,
    "unreadable_files": _WITHOUT_WORKERS,
    "incomplete_pieces": _WITHOUT_WORKERS,
    "temporary_files": ("If the delivery is complete", (Option.HASHES,)),
    "under_replicated": ("To accept fewer copies", (Option.FILES,)),
    "incomplete_removal": ("To decide whether they stay", _STATEMENTS),
    "incomplete_rewrite": ("To decide whether they stay", _STATEMENTS),
    "superseded_copies": ("To remove them", (Option.REMOVE,)),
    "ambiguous_replicas": ("If they are replicas", (Option.ROW_COUNT,)),
    "unconfirmed_versions": ("If they are corrections", (Option.REMOVE, Option.HASHES)),
    "damaged_files": ("If they are corrections", (Option.HASHES,)),
    "missing_blocks": (
        "To confirm their removal",
        (Option.REMOVE, Option.ROW_COUNT, Option.HASHES),
    ),
    "unlisted_files": ("To confirm their removal", (Option.REMOVE,)),
    "no_rows": ("To confirm their removal", (Option.REMOVE,)),
    "fewer_rows": ("To confirm the loss", (Option.ROW_COUNT, Option.HASHES)),
    "older_versions": ("To roll back", (Option.REINSTATE, Option.HASHES)),
    "tombstoned_versions": ("To roll back", (Option.REINSTATE,)),
    "omitted_files": ("To leave them out", _STATEMENTS),
}


def add_options(obstacle: Obstacle, difference: Difference) -> Obstacle:
    """Append to the message the options with which the same files can be committed."""
    intent, options = _REMEDIES.get(obstacle.code, ("", ()))
    request = difference.request
    if obstacle.code in ("silent_members", "stalled_scans") and may_skip_silent_delivery(
        difference
    ):
        options = (Option.ROW_COUNT if difference.has_all_hashes else Option.HASHES_AND_COUNT,)
    if obstacle.code == "empty_members" and list_emptied_new_members(difference):
        options = (Option.ROW_COUNT,)
    # Suggest no other statement if --expect-rows or --files does not match the files.
    if (
        request.expect_rows not in (None, difference.row_count)
        or difference.unmatched_entries
        or (obstacle.code == "missing_blocks" and _requires_remove(difference))
    ):
        options = tuple(each for each in options if each in (Option.REMOVE, Option.REINSTATE))
    if not options:
        return obstacle
    texts = (_describe_option(option, difference) for option in options)
    message = f"{obstacle.message} {intent}, pass {' or '.join(texts)}."
    if Option.REMOVE in options and (paths := _list_former_paths(obstacle, difference)):
        message += f" --remove matches the committed paths: {abbreviate_names(paths)}."
    return replace(obstacle, message=message)


def _requires_remove(difference: Difference) -> bool:
    return difference.is_result_stated or not all(
        difference.matches_remove(key) or has_deletion_evidence(difference, key)
        for key in difference.dropped
        if not difference.is_replaced(key)
    )


def _list_former_paths(obstacle: Obstacle, difference: Difference) -> list[str]:
    """Return the committed paths of the obstacle's files that have moved."""
    paths = set(obstacle.paths)
    return sorted(
        block.path
        for key, block in difference.previous.items()
        if key in difference.held
        and not paths.isdisjoint(locations := difference.replicas.blocks[key].get_locations())
        and set(locations).isdisjoint(difference.list_committed_locations(key))
    )


def _describe_option(option: Option, difference: Difference) -> str:
    request = difference.request
    if {Option.REMOVE: request.remove, Option.REINSTATE: request.reinstate}.get(option):
        return f"a further {option.value} that matches their whole paths"
    if option in (Option.FILES, Option.HASHES) and difference.dataset.worker_local_paths:
        return f"{option.value}, with each path as WORKER:PATH"
    return option.value
