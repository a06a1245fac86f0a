"""The order of deliveries by the names in their commits' keys, which end in `@NIGHT`."""

import re
from collections.abc import Container, Iterable
from itertools import groupby, pairwise
from typing import NamedTuple

from fewround.store.records import DatasetRecord, KeyedCommit, SnapshotRecord

_NUMBER = re.compile(r"[0-9]+")


class NightBounds(NamedTuple):
    base: SnapshotRecord | None  # a snapshot that precedes this night
    first_sequence: int  # of the first snapshot that may have this night's delivery


class _NightCommit(NamedTuple):
    night: tuple[int, ...]  # the numbers in its name
    sequence: int  # of its snapshot
    is_own: bool  # whether the request's model made it
    is_correction: bool  # whether it supersedes its model's earlier commit of the night


def find_night_bounds(
    dataset: DatasetRecord,
    commits: Iterable[KeyedCommit],
    key: str,
    own_keys: Container[str],
    base: SnapshotRecord,
) -> NightBounds:
    """Return the bounds of the night of `key`, whose model last got the snapshot `base`.

    They include every later snapshot. The commits of other models can only add `base` itself,
    and count only if they show that a name means the same delivery.
    """
    pattern, night = _parse_key(key)
    history = sorted(
        _NightCommit(
            name[1],
            dataset.snapshots[commit.snapshot_id].sequence,
            commit.idempotency_key in own_keys,
            "-correction@" in commit.idempotency_key,
        )
        for commit in (commits if night else ())
        if (name := _parse_key(commit.idempotency_key))[0] == pattern
    )
    # Names that differ by a constant agree during unchanged nights, but not across a change.
    start = max((x.sequence for x in history if x.is_own and x.sequence < base.sequence), default=0)
    history = [x for x in history if x.sequence >= start]
    if any(x.is_own and x.night >= night for x in history) or not _has_shared_names(history):
        return NightBounds(base, base.sequence + 1)
    corrections = [x for x in history if x.night == night and x.is_correction]
    following = next((x for x in corrections[-1:] or history if x.night >= night), None)
    may_be_base = following and (following.night > night or following.sequence == base.sequence)
    return NightBounds(base, base.sequence if may_be_base else base.sequence + 1)


def find_first_night_bounds(
    dataset: DatasetRecord, commits: Iterable[KeyedCommit], key: str
) -> NightBounds:
    """Return bounds that have the last two snapshots, and that of another model's same night.

    A dataset's whole history usually precedes a model's first night. No common night confirms the
    meaning of its name, so the name only widens the bounds.
    """
    records, name = list(dataset.snapshots.values()), key.partition("@")[2]
    ids = {x.snapshot_id for x in commits if name and x.idempotency_key.endswith(f"@{name}")}
    named = [record for record in records if record.summary.id in ids]
    earlier = [record for record in records if named and record.sequence < named[0].sequence]
    first_sequence = min((record.sequence for record in (*named[-1:], *records[-2:])), default=0)
    return NightBounds(earlier[-1] if earlier else None, first_sequence)


def _parse_key(key: str) -> tuple[list[str], tuple[int, ...]]:
    """Return the text around the numbers in the night's name, and those numbers."""
    name = key.partition("@")[2]
    return _NUMBER.split(name), tuple(map(int, _NUMBER.findall(name)))


def _has_shared_names(history: list[_NightCommit]) -> bool:
    """Return whether nights and snapshots have one order, and each common night one snapshot.

    A corrected night has several, of which the models must share one. `history` is sorted.
    Without a common night, the result is False.
    """
    matches = set[bool]()
    for _, group in groupby(history, key=lambda commit: commit.night):
        commits = list(group)
        own = {x.sequence for x in commits if x.is_own}
        others = {x.sequence for x in commits if not x.is_own}
        if own and others:
            is_corrected = any(x.is_correction for x in commits)
            matches.add(bool(own & others) if is_corrected else own == others)
    return matches == {True} and all(x.sequence <= y.sequence for x, y in pairwise(history))
