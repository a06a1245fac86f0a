"""When files have entered a dataset with their directory, whose rename keeps their own times."""

import math
from collections.abc import Iterable, Iterator, Set
from itertools import accumulate, pairwise
from posixpath import join

from fewround.protocol.datasets import DirectoryMove
from fewround.storage.directories import Listing

_MAXIMUM_RENAME_INTERVAL = 0.1  # seconds between two renames of one command


def find_renamed_files(
    listing: Listing, known_paths: Set[str], listed_at: float
) -> Iterator[tuple[str, float]]:
    """Yield each file below a directory that was renamed after `listed_at`, with that time.

    A directory with other files than `known_paths` does not count, since rsync sets its times too.
    """
    paths = {*listing.files, *listing.unchanged_paths}
    changed = _collect_ancestors((paths ^ known_paths) if known_paths else ())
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
    """Return the arrival time of each new path whose file is older than the scan at `listed_at`."""
    times = {x: listing.files[x].st_ctime for x in listing.files.keys() - known_paths}
    if not (paths := [path for path, time in times.items() if time < listed_at]):
        return {}
    known = _collect_ancestors(known_paths)
    entry_times = {
        directory: time
        for directory, (time, _) in listing.directory_times.items()
        if time > listed_at and directory not in known
    }
    for path in times.keys() - paths:  # a directory precedes the files that were added to it
        for directory in entry_times.keys() & _list_ancestors(path):
            entry_times[directory] = min(entry_times[directory], math.nextafter(times[path], 0))
    return _merge_close_times(
        {
            path: min(filter(None, map(entry_times.get, _list_ancestors(path))), default=listed_at)
            for path in paths
        }
    )


def find_possible_moves(
    listing: Listing, known_paths: Set[str], listed_at: float, has_previous_scan: bool
) -> Iterator[tuple[str, DirectoryMove]]:
    """Yield each file below a directory that may have been absent since the scan at `listed_at`.

    A marker or `rsync -a` in a directory that was written in place leaves the same times.
    """
    paths = {*listing.files, *(() if has_previous_scan else listing.unchanged_paths)}
    write_times: dict[str, float] = {}
    own_times = {path: status.st_ctime for path, status in listing.files.items()}
    _advance_ancestors(write_times, own_times | listing.temporary_times)
    times = {
        directory: time
        for directory in _collect_ancestors(paths) & listing.directory_times.keys()
        if (time := listing.directory_times[directory][0])
        > max(listed_at, write_times.get(directory, 0.0))
    }
    present = _collect_ancestors(known_paths if times else ())
    if present and not has_previous_scan:  # as in `find_renamed_files`
        present &= _collect_ancestors(paths ^ known_paths)
    child_times: dict[str, float] = {}
    _advance_ancestors(child_times, times)
    times = {x: t for x, t in times.items() if x not in present and t > child_times.get(x, 0.0)}
    moves = {
        directory: DirectoryMove(time, write_times.get(directory, 0.0))
        for directory, time in _merge_close_times(times, keeps_latest=True).items()
    }
    for path in paths if moves else ():
        if candidates := [moves[x] for x in _list_ancestors(path)[::-1] if x in moves]:
            yield path, max(candidates, key=lambda move: move.moved_at)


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


def _merge_close_times(times: dict[str, float], keeps_latest: bool = False) -> dict[str, float]:
    """Renames in quick succession share a time, since `mv` moves a backlog in name order."""
    shared_times: dict[float, float] = {}
    for previous, time in pairwise(sorted(set(times.values()), reverse=keeps_latest)):
        if abs(time - previous) < _MAXIMUM_RENAME_INTERVAL:
            shared_times[time] = shared_times.get(previous, previous)
    return {path: shared_times.get(time, time) for path, time in times.items()}


def _advance_ancestors(directory_times: dict[str, float], path_times: dict[str, float]) -> None:
    for path, time in path_times.items():
        for directory in _list_ancestors(path):
            directory_times[directory] = max(time, directory_times.get(directory, 0.0))


def _collect_ancestors(paths: Iterable[str]) -> set[str]:
    prefixes = {path[: path.rfind("/") + 1] for path in paths}
    return {directory for prefix in prefixes for directory in _list_ancestors(prefix)}


def _list_ancestors(path: str) -> list[str]:
    return list(accumulate(path.split("/")[:-1], join))
