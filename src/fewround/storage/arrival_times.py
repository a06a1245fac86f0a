"""When files have entered a dataset with their directory, whose rename keeps their own times."""

import math
from collections.abc import Iterator, Set
from itertools import accumulate, pairwise
from posixpath import join

from fewround.storage.directories import Listing

_MAXIMUM_RENAME_INTERVAL = 0.1  # seconds between two renames of one command


def find_renamed_files(
    listing: Listing, known_paths: Set[str], listed_at: float
) -> Iterator[tuple[str, float]]:
    """Yield each file below a directory that was renamed after `listed_at`, with that time.

    A directory with other files than `known_paths` does not count, since rsync sets its times too.
    """
    paths = {*listing.files, *listing.unchanged_paths}
    changed_paths = (paths ^ known_paths) if known_paths else ()
    changed = {directory for path in changed_paths for directory in _list_ancestors(path)}
    times = {
        directory: changed_at
        for directory, (changed_at, modified_at) in listing.directory_times.items()
        if changed_at > max(modified_at, listed_at) and directory not in changed
    }
    own_times = sorted({status.st_ctime for status in listing.files.values()}, reverse=True)
    ranks = {time: rank for rank, time in enumerate(own_times)}
    for path in paths if times else ():
        if time := max(times.get(x, 0.0) for x in (path, *_list_ancestors(path))):
            rank = ranks[listing.files[path].st_ctime] if path in listing.files else 0
            yield path, time - rank * math.ulp(time)  # the nights of a backlog keep their order


def find_moved_files(listing: Listing, known_paths: Set[str], listed_at: float) -> dict[str, float]:
    """Return the arrival time of each new path whose file is older than the scan at `listed_at`.

    Renames in quick succession share a time, since `mv` moves a backlog in the order of its names.
    """
    paths = [x for x in listing.files.keys() - known_paths if listing.files[x].st_ctime < listed_at]
    known = {x for path in (known_paths if paths else ()) for x in _list_ancestors(path)}
    times = {}
    for path in paths:
        ancestors = (
            listing.directory_times.get(x) for x in _list_ancestors(path) if x not in known
        )
        times[path] = min((x[0] for x in ancestors if x and x[0] > listed_at), default=listed_at)
    first_times: dict[float, float] = {}
    for earlier, later in pairwise(sorted(set(times.values()))):
        if later - earlier < _MAXIMUM_RENAME_INTERVAL:
            first_times[later] = first_times.get(earlier, earlier)
    return {path: first_times.get(time, time) for path, time in times.items()}


def find_returned_files(listing: Listing, previous: Listing) -> Iterator[tuple[str, float]]:
    """Yield each unchanged file whose top-level directory was absent from the same root inode."""
    if listing.root_inode == previous.root_inode and not previous.problems:
        returned = listing.directory_times.keys() - previous.directory_times.keys()
        for path in listing.unchanged_paths if returned else ():
            if (directory := path.partition("/")[0]) in returned:
                yield path, listing.directory_times[directory][0]


def keep_temporary_times(listing: Listing, previous: Listing) -> None:
    """Restore the time of each temporary path whose files differ at most in `st_ctime`."""
    for path, _ in listing.temporary_digests.items() & previous.temporary_digests.items():
        listing.temporary_times[path] = previous.temporary_times[path]


def find_mounted_files(listing: Listing, previous: Listing, listed_at: float) -> set[str]:
    """Return the files that have appeared below an empty directory, without a change to any."""
    empty_paths = {path for path, _ in previous.empty_directories if listing.directory_times}
    return {
        path
        for path in (listing.files if empty_paths else ())
        if not empty_paths.isdisjoint(ancestors := _list_ancestors(path))
        and all(listing.directory_times[x][0] < listed_at for x in ancestors)
    }


def _list_ancestors(path: str) -> list[str]:
    return list(accumulate(path.split("/")[:-1], join))
