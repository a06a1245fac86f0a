"""The difference between a dataset's latest snapshot and the one that a commit would make."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from itertools import chain, filterfalse

import msgspec

from fewround.datasets.changed_blocks import find_changed_identities
from fewround.datasets.globs import match_globs
from fewround.datasets.key_sets import select_entries, subtract_keys
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.settled import SettledBlocks, list_worker_locations
from fewround.datasets.tombstone_paths import find_rewritten
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.storage.partitions import list_staged_columns
from fewround.store.changelog import BlockTable, pack_blocks
from fewround.store.records import DatasetRecord, HeldBlock

_NUMBER = re.compile(r"\d+")


@dataclass(frozen=True, kw_only=True)
class Difference:
    """Sets and keys are block identities.

    Nearly all blocks are unchanged: exactly as at the last commit, and unrelated to any change.
    They are only in `latest`, `blocks` and `settled`, so the rules take time only for the others.
    """

    dataset: DatasetRecord
    request: CommitRequest
    replicas: ReplicaIndex
    settled: SettledBlocks
    latest: PackedBlocks[HeldBlock]  # all blocks of the latest snapshot
    committed_ids: Set[str]  # the blocks of all snapshots
    previous: BlockTable  # those that are not unchanged
    held: Set[str]  # the blocks, other than unchanged ones, of which a worker has any rows
    reinstated: Set[str]
    tombstones: Set[str]  # held, and removed or replaced by an earlier commit
    partial: Set[str]  # held only as pieces that lack some rows
    selected: Set[str]  # the held blocks that the next snapshot has
    files: Mapping[str, str | None] | None  # --files, without the paths of unchanged blocks
    listed: Mapping[str, Set[str]] = field(default_factory=dict)  # by entry of `files`

    @cached_property
    def added(self) -> Set[str]:
        return subtract_keys(self.selected, self.kept)

    @cached_property
    def kept(self) -> Set[str]:
        return subtract_keys(self.previous.keys(), self.dropped)

    @cached_property
    def left_out(self) -> Set[str]:
        return set() if self.selected is self.held else subtract_keys(self.held, self.selected)

    @cached_property
    def dropped(self) -> Set[str]:
        return {key for key in self.previous if key not in self.selected}

    @cached_property
    def blocks(self) -> PackedBlocks[HeldBlock]:
        """All blocks of the next snapshot."""
        return self.latest.replace_entries(
            self.settled.entries.apply_changes(self._list_overrides())
        )

    @property
    def row_count(self) -> int:
        return self.blocks.row_count

    @cached_property
    def added_by_location(self) -> Mapping[str, str]:
        keys: dict[str, str] = {}
        for key in self.added:
            for location in self.get_locations(key):
                keys[location] = max(key, keys.get(location, key))
        return keys

    @cached_property
    def predecessors(self) -> Mapping[str, str]:
        """By added block, the dropped one that it replaces: of several, the lowest identity."""
        keys: dict[str, str] = {}
        for key in self.dropped:
            if successor := self.find_successor(key):
                keys[successor] = min(key, keys.get(successor, key))
        return keys

    @cached_property
    def tombstoned_names(self) -> Set[str]:
        return set().union(*map(self.replicas.list_names, self.tombstones))

    @cached_property
    def unmatched_entries(self) -> Mapping[str, Set[str]]:
        """The entries of --files that no worker has, with the other versions at their paths."""
        return {
            name: self.listed[name]
            for name, block_id in (self.files or {}).items()
            if not any(
                not block_id or self.replicas.blocks[key].id == block_id.lower()
                for key in self.listed[name]
            )
        }

    @cached_property
    def is_list_exact(self) -> bool:
        """With worker-local paths, only `worker:path` entries can show that a file is absent."""
        if self.files is None or self.unmatched_entries:
            return False
        workers = {*self.dataset.members, *self.replicas.workers}
        return not self.dataset.worker_local_paths or all(
            name.partition(":")[0] in workers for name in self.files
        )

    @property
    def is_result_stated(self) -> bool:
        """Whether --expect-rows or --files describes the next snapshot."""
        return self.is_count_stated or self.is_list_exact

    @property
    def is_count_stated(self) -> bool:
        return self.row_count == self.request.expect_rows

    @cached_property
    def has_all_hashes(self) -> bool:
        """Whether --files states the content of every file of the next snapshot."""
        return self.is_list_exact and all((self.request.files or {}).values())

    @property
    def has_stale_parent(self) -> bool:
        return self.request.parent not in (None, self.dataset.latest_snapshot or "none")

    @cached_property
    def renamed(self) -> Set[str]:
        return {key for key in self.kept if self.blocks[key].path != self.previous[key].path}

    @cached_property
    def superseded(self) -> Set[str]:
        """The blocks that stay although their present or a former path has new bytes."""
        return {
            key
            for key, block in self.previous.items()
            if key in self.selected
            and any(
                map(self.added_by_location.get, (*block.get_locations(), *block.former_locations))
            )
        }

    @cached_property
    def displaced_pieces(self) -> Set[str]:
        """The blocks that stay only as pieces, and whose committed location has another block."""
        keys = [x for x in self.replicas.pieces if x in self.kept and x not in self.replicas.whole]
        occupied = set().union(*map(self.get_locations, self.kept if keys else ()))
        return {
            key
            for key in keys
            if self.find_successor(key)
            or not occupied.isdisjoint(self.list_committed_locations(key))
        }

    def was_committed(self, key: str) -> bool:
        """Return whether any snapshot has had an examined block."""
        return key in self.previous or key in self.tombstones or key in self.reinstated

    def has_recent_copy(self, key: str) -> bool:
        """Return whether a file of the block has arrived since its worker's last commit."""
        return any(
            file.latest_arrival_time > self.dataset.get_commit_time(worker)
            for worker, file in self.replicas.iterate_files(key)
        )

    def list_temporary_paths(self, worker: str) -> list[str]:
        """Omit the scanned partitions of a known or declared column such as `_temp_band`."""
        dataset, files = self.dataset, self.replicas.copies.files[worker]

        def is_partition(path: str) -> bool:
            return any(
                (
                    name in self.request.column_types
                    or name in (dataset.get_schema(dataset.latest_snapshot) or ())
                )
                and files.list_prefixed_files(f"{path}/")
                for name in list_staged_columns(f"{path.rpartition('/')[2]}/")
            )

        return list(filterfalse(is_partition, self.replicas.inventories[worker].temporary_paths))

    def get_locations(self, key: str) -> tuple[str, ...]:
        """Return the locations of the block's whole copies."""
        return block.get_locations() if (block := self.replicas.whole.get(key)) else ()

    def list_committed_locations(self, key: str) -> list[str]:
        """Return the locations of a committed block at its own path, without its spare copies."""
        block, get_path = self.previous[key], self.replicas.get_path
        return [x for x in block.locations if get_path(x) == block.path] or [block.path]

    def find_successor(self, key: str) -> str | None:
        """Return the added block at the location of a committed one."""
        successors = map(self.added_by_location.get, self.list_committed_locations(key))
        return next(filter(None, successors), None)

    def is_replaced(self, key: str) -> bool:
        """Return whether a dropped block has a successor. One block succeeds at most one other."""
        return self.predecessors.get(self.find_successor(key) or "") == key

    def list_lost_holders(self, key: str) -> set[str]:
        """Return the last holders of a committed block whose complete scans lack it."""
        holders = self.replicas.blocks[key].holders if key in self.held else ()
        lost_holders = set(self.previous[key].holders).difference(holders) & self.replicas.workers
        return {name for name in lost_holders if not self.replicas.inventories[name].problems}

    def list_selected_paths(self, block: HeldBlock) -> list[str]:
        """Return the paths of a held block, without those that --files leaves out."""
        files = self.files
        return [
            path
            for path in self.replicas.list_paths(block)
            if files is None
            or path in files
            or any(x in files and self.replicas.get_path(x) == path for x in block.locations)
        ]

    def is_hash_listed(self, key: str) -> bool:
        files = self.files or {}
        hashes = filter(None, map(files.get, self.replicas.list_names(key)))
        return any(block_id.lower() == self.replicas.blocks[key].id for block_id in hashes)

    def matches_remove(self, key: str) -> bool:
        if not (globs := self.request.remove):
            return False
        return match_globs(globs, [self.previous[key].path, *self.list_committed_locations(key)])

    def matches_remove_everywhere(self, key: str) -> bool:
        """Unlike `matches_remove`, ignore a glob that matches the copy of only some holders."""
        globs = self.request.remove
        return match_globs(globs, [self.previous[key].path]) or all(
            match_globs(globs, [location]) for location in self.list_committed_locations(key)
        )

    @cached_property
    def _original_names(self) -> Mapping[str, str]:
        """By block that is held as pieces, the entry of --files that names its original file."""
        replicas = self.replicas
        return {
            key: name
            for name, keys in self.listed.items()
            for key in keys
            if key in replicas.pieces and name not in replicas.list_names(key)
        }

    def _list_overrides(self) -> Iterator[tuple[str, HeldBlock | None]]:
        """Yield the entries in which the next snapshot differs from `settled.entries`."""
        replicas, entries = self.replicas, self.settled.entries
        yield from ((key, None) for key in self.left_out)
        # Any other block is new, whole and at one path, so its entry is that of its copies.
        keys = chain(self.kept, replicas.pieces, replicas.copies.duplicated)
        for key in self.selected if replicas.has_local_paths else keys:
            if key in self.selected and (block := self._create_block(key)) != entries.get(key):
                yield key, block

    def _postpones_rename(self, key: str) -> bool:
        """A delayed incremental list leaves a rename that it does not name to a later commit."""
        if not (self.request.incremental and self.has_stale_parent):
            return False
        names = self.replicas.list_names(key) | {self.previous[key].path}
        is_listed = not (self.request.files or {}).keys().isdisjoint(names)
        return not (is_listed or match_globs(self.request.remove, names))

    def _create_block(self, key: str) -> HeldBlock:
        """Return the entry of a selected identity in the next snapshot."""
        block, previous = self.replicas.blocks[key], self.previous.get(key)
        paths = self.list_selected_paths(block) if key in self.replicas.whole else []
        path = (previous or block).path
        if previous and paths and path not in paths and self._postpones_rename(key):
            return previous
        if paths:
            path, current = path if path in paths else paths[0], set(block.get_locations())
        elif key in self.displaced_pieces:
            path, current = block.path, {block.path}
        elif previous is None and (name := self._original_names.get(key)):
            path, current = self.replicas.get_path(name) or name, {name}
        else:  # held only as pieces, or under a name that --files leaves out
            current = set((previous or block).get_locations())
        if previous and self.replicas.has_local_paths:
            current.update(list_worker_locations(previous, self.replicas.silent_workers))
        # Non-empty `locations` also keeps a block that is held only as pieces out of `unchanged`.
        locations = () if paths and current == {path} else tuple(sorted(current))
        if previous is None:
            return msgspec.structs.replace(block, path=path, locations=locations)
        known = {*previous.get_locations(), *previous.former_locations, *self.get_locations(key)}
        silent_holders = set(previous.holders).intersection(self.replicas.silent_workers)
        return HeldBlock(
            block.id,
            path,
            block.row_count,
            holders=tuple(sorted(silent_holders.union(block.holders))),
            locations=locations,
            former_locations=tuple(sorted(known - current - self.added_by_location.keys())),
            modified_at=block.modified_at or previous.modified_at,
        )


def compute_difference(
    dataset: DatasetRecord,
    latest: BlockTable,
    committed_ids: Set[str],
    request: CommitRequest,
    replicas: ReplicaIndex,
    settled: SettledBlocks | None = None,
) -> Difference:
    """Compare the `latest` snapshot's blocks with those that the workers hold.

    `settled` only saves time, and must be that of the other arguments.
    """
    compare_blocks = partial(_compare_blocks, dataset, pack_blocks(latest), committed_ids, request)
    difference = compare_blocks(replicas, settled)
    if rewritten := find_rewritten(difference.tombstones, replicas, committed_ids):
        return compare_blocks(replicas, None, rewritten)
    return difference


def _compare_blocks(
    dataset: DatasetRecord,
    latest: PackedBlocks[HeldBlock],
    committed_ids: Set[str],
    request: CommitRequest,
    replicas: ReplicaIndex,
    settled: SettledBlocks | None,
    rewritten: Set[str] = frozenset(),
) -> Difference:
    """Treat the tombstones of `rewritten` as if --reinstate matched them."""
    if not settled or request.reinstate or (request.files is not None and not request.incremental):
        settled = SettledBlocks(replicas.whole, latest.entries)
    changed = find_changed_identities(latest, request, replicas, settled)
    previous = select_entries(latest, changed)
    held = subtract_keys(changed, {key for key in previous if key not in replicas.blocks})
    once_committed = (
        {key for key in held if key not in previous and key in committed_ids}
        if committed_ids
        else set()
    )
    reinstated = {
        key
        for key in once_committed
        if key in rewritten or match_globs(request.reinstate, replicas.list_names(key))
    }
    tombstones = once_committed - reinstated
    partly_held = {key for key in replicas.pieces if not replicas.count_replicas(key)}
    difference = Difference(
        dataset=dataset,
        request=request,
        replicas=replicas,
        settled=settled,
        latest=latest,
        committed_ids=committed_ids,
        previous=previous,
        held=held,
        reinstated=reinstated,
        tombstones=tombstones,
        partial=partly_held,
        selected=subtract_keys(held, tombstones | partly_held),
        files=None,
    )
    if request.files is None:
        return _drop_removed_blocks(difference)
    if request.incremental:
        return _apply_incremental_list(difference, request.files)
    files = {
        name: block_id
        for name, block_id in request.files.items()
        if replicas.has_local_paths
        or all(
            key in held or replicas.whole[key].path != name
            for key in replicas.copies.find_identities(name)
        )
    }
    return _select_listed_blocks(difference, files)


def _apply_incremental_list(difference: Difference, files: Mapping[str, str | None]) -> Difference:
    """Complete `files` with the committed blocks that it does not replace and --remove spares."""
    replicas, selected = difference.replicas, difference.selected
    kept, implied = set(), {}
    # Of two blocks with one name, the last one's entry stays, so a missing one is never hidden.
    for key in sorted(difference.previous, key=lambda key: (key not in selected, key)):
        successor = difference.find_successor(key)
        is_replaced = (
            successor
            and not files.keys().isdisjoint(replicas.list_names(successor))
            and (key not in selected or difference.matches_remove(key))
        )
        if not (is_replaced or difference.matches_remove_everywhere(key)):
            kept.add(key)
            implied[_choose_implied_name(difference, key)] = difference.previous[key].id
    listed = _select_listed_blocks(difference, {**implied, **files})
    return replace(listed, selected=listed.selected | (kept & selected))


def _choose_implied_name(difference: Difference, key: str) -> str:
    """Prefer the committed path, so that a further copy does not rename the block."""
    request, get_path = difference.request, difference.replicas.get_path
    if key in difference.displaced_pieces:
        worker, path, _ = difference.replicas.pieces[key][0]
        return f"{worker}:{path}" if difference.replicas.has_local_paths else path
    listed_names = (request.files or {}).keys()
    candidates = [
        (path != difference.previous[key].path, listed_names.isdisjoint((location, path)), location)
        for location in difference.get_locations(key)
        # Otherwise a repetition of the request would remove the block.
        if not match_globs(request.remove, [path := get_path(location), location])
    ]
    return min(candidates)[-1] if candidates else difference.list_committed_locations(key)[0]


def _select_listed_blocks(difference: Difference, files: Mapping[str, str | None]) -> Difference:
    listed: dict[str, set[str]] = {name: set() for name in files}
    for key in difference.selected:
        for name in difference.replicas.list_names(key) & files.keys():
            listed[name].add(key)
    # A listed hash selects its pieces under any names.
    for name, block_id in files.items() if difference.replicas.pieces else ():
        key = (block_id or "").lower()
        is_split = key not in difference.replicas.whole or (
            difference.replicas.has_local_paths
            and any(name.startswith(f"{x}:") for x, _, _ in difference.replicas.pieces.get(key, ()))
        )
        if key in difference.selected and is_split and not listed[name]:
            listed[name].add(key)
    # A listed path selects the block committed at it, if no other file has taken its location.
    if unlisted := subtract_keys(difference.kept, set().union(*listed.values())):
        others = chain(*listed.values(), difference.tombstones)
        occupied = set().union(*map(difference.get_locations, others))
        for key in unlisted:
            if occupied.isdisjoint(locations := difference.list_committed_locations(key)):
                for name in files.keys() & {difference.previous[key].path, *locations}:
                    listed[name].add(key)
    return replace(difference, files=files, listed=listed, selected=set().union(*listed.values()))


def _drop_removed_blocks(difference: Difference) -> Difference:
    """Leave out the committed blocks that are still held, and that the request removes.

    The value of --expect-rows has no influence: two results can have the same row count.
    """
    dropped = set(filter(difference.matches_remove, difference.superseded))
    if difference.request.expect_rows is not None:
        matched = set(filter(difference.matches_remove_everywhere, difference.kept))
        dropped |= matched - _find_rewritten_parts(difference, matched)
    return _drop_blocks(difference, dropped)


def _find_rewritten_parts(difference: Difference, keys: Set[str]) -> set[str]:
    """Return those `keys` that a rewrite under new names has written again with the same bytes.

    Unlike an archived file, such a part has a later modification time, and its path differs from
    that of an added block only in one number of its name.
    """
    replicas, globs = difference.replicas, difference.request.remove
    candidates = {
        key: _list_part_patterns(block.path)
        for key in keys
        if (block := replicas.whole.get(key))
        and block.modified_at > difference.previous[key].modified_at
        and not match_globs(globs, replicas.list_names(key))
    }
    added = (replicas.blocks[key].path for key in (difference.added if candidates else ()))
    patterns = set().union(*map(_list_part_patterns, added))
    return {
        key
        for key, own_patterns in candidates.items()
        if (own_patterns & patterns) - _list_part_patterns(difference.previous[key].path)
    }


def _list_part_patterns(path: str) -> set[tuple[str, str]]:
    """Return the text before and after each number in the last component of `path`."""
    numbers = _NUMBER.finditer(path, path.rfind("/") + 1)
    return {(path[: number.start()], path[number.end() :]) for number in numbers}


def _drop_blocks(difference: Difference, keys: Set[str]) -> Difference:
    if not keys:  # its cached properties stay
        return difference
    return replace(difference, selected=subtract_keys(difference.selected, keys))


def find_conflicts(difference: Difference) -> dict[str, list[HeldBlock]]:
    """Return the versions of each selected location that has more than one."""
    replicas = difference.replicas
    if replicas.has_local_paths:  # a location has one file
        return _find_entry_conflicts(difference)
    candidates = replicas.copies.duplicated | replicas.copies.contested
    for key in replicas.copies.duplicated:
        candidates.update(*map(replicas.copies.find_identities, difference.get_locations(key)))
    versions: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for key in sorted((candidates & difference.held) - difference.tombstones):
        for location in difference.get_locations(key):
            if difference.files is None or location in difference.files:
                versions[location].append(replicas.blocks[key])
    return {location: blocks for location, blocks in versions.items() if len(blocks) > 1}


def _find_entry_conflicts(difference: Difference) -> dict[str, list[HeldBlock]]:
    """Return the blocks of each path in --files that selects an unstated version on a worker."""
    files, blocks = difference.request.files or {}, difference.replicas.blocks

    def is_unstated(name: str, key: str) -> bool:
        if not files.keys().isdisjoint(difference.replicas.list_names(key) - {name}):
            return False
        if block_id := files.get(name):
            is_changed = key in difference.added or key in difference.superseded
            is_implied = difference.request.incremental or difference.is_count_stated
            return (is_changed or not is_implied) and blocks[key].id != block_id.lower()
        return (
            key in difference.superseded
            and difference.find_successor(key) in difference.listed[name]
            and not difference.is_count_stated
        )

    def list_replica_locations(key: str) -> list[str]:
        """Include the copies of workers that the last commit did not record as holders."""
        holders = difference.previous[key].holders
        others = (x for x in difference.get_locations(key) if x.partition(":")[0] not in holders)
        return [*difference.list_committed_locations(key), *others]

    # Without a hash, the entry of a lagging replica would also match the correction.
    lagging = {
        location: [blocks[key], blocks[successor]]
        for key in (() if difference.is_count_stated else difference.superseded)
        if (successor := difference.find_successor(key)) and not difference.is_hash_listed(key)
        for location in list_replica_locations(key)
        if location in files and key in difference.listed[location]
    }
    return lagging | {
        name: [blocks[key] for key in sorted(keys)]
        for name, keys in difference.listed.items()
        if len(keys) > 1 and any(is_unstated(name, key) for key in keys)
    }
