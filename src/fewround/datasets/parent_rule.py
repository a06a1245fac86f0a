"""The rule for an incremental list whose changes another commit has already applied."""

from collections.abc import Iterator

from fewround.datasets.difference import Difference
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Snapshot
from fewround.store.records import HeldBlock


def needs_parent_comparison(difference: Difference) -> bool:
    """Return whether only a snapshot other than the latest defines the request's result."""
    is_relative = difference.request.incremental and not difference.is_count_stated
    return is_relative and difference.has_stale_parent


def check_changes_since_parent(difference: Difference, parent: Snapshot) -> list[Obstacle]:
    """Return an obstacle unless the request, applied to `parent`, gives the latest rows.

    `difference` must change no block, so that the commit would return the latest snapshot.
    """
    if (path := next(_iterate_unstated_paths(difference, parent), None)) is None:
        return []
    latest_id = difference.dataset.latest_snapshot or "none"
    message = (
        f"The commit's parent is snapshot {parent.id}, but the latest is {latest_id}, which also "
        f"changes files that neither --files nor --remove names, such as {path}. If the commit is "
        f"delayed or repeated, discard it. Otherwise commit with --parent {latest_id}."
    )
    return [Obstacle("stale_parent", message, paths=(path,))]


def _iterate_unstated_paths(difference: Difference, parent: Snapshot) -> Iterator[str]:
    request, latest = difference.request, difference.latest
    listed = {key for name in request.files or () for key in difference.listed[name]}
    listed_locations = {x for key in listed if key in latest for x in latest[key].get_locations()}
    entries = parent.table.entries.create_view(HeldBlock)
    for key, old, new in latest.entries.compare_entries(entries):
        if new and new.row_count and not old and key not in listed:
            yield new.path
        elif old and old.row_count and not new:
            is_removed = match_globs(request.remove, list_committed_names(old))
            if not is_removed and listed_locations.isdisjoint(old.get_locations()):
                yield old.path
