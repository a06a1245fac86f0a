"""The rules of `dataset commit`: the next snapshot from what the workers hold. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from fnmatch import fnmatchcase

from msgspec import Struct
from msgspec.structs import replace

from fewround.coordinator.commit_obstacles import (
    create_block_obstacle,
    create_obstacle,
    create_unreadable_obstacle,
)
from fewround.coordinator.commit_survey import Survey, locate_blocks
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Change, CommitOutcome, Obstacle, ObstacleCode
from fewround.protocol.datasets import Inventory
from fewround.store.changelog import BlockTable, count_rows
from fewround.store.records import DatasetRecord, HeldBlock


class CommitPlan(Struct, frozen=True):
    """The state to save, unless `outcome` has the status "refused" or "dry_run"."""

    outcome: CommitOutcome  # its `snapshot` is still the previous one
    blocks: BlockTable
    members: set[str]


def plan_commit(
    dataset: DatasetRecord,
    previous: BlockTable,
    committed_ids: Set[str],
    request: CommitRequest,
    inventories: Mapping[str, Inventory],
) -> CommitPlan:
    """Compare the latest snapshot's blocks, `previous`, with the workers that answered."""
    return _Planner(dataset, previous, committed_ids, request, inventories).create_plan()


class _Planner:
    """Classifies every identity once; the rules then read the classes."""

    def __init__(
        self,
        dataset: DatasetRecord,
        previous: BlockTable,
        committed_ids: Set[str],
        request: CommitRequest,
        inventories: Mapping[str, Inventory],
    ) -> None:
        self.dataset = dataset
        self.previous = previous
        self.request = request
        self.inventories = inventories
        self.survey = survey = Survey(dataset, inventories)

        unknown = survey.blocks.keys() - previous.keys()
        once_committed = {key for key in unknown if key in committed_ids}
        self.reinstated = {
            key for key in once_committed if _match_globs(request.reinstate, survey.list_names(key))
        }
        self.tombstones = once_committed - self.reinstated
        self.partial = {key for key in survey.pieces if not survey.count_replicas(key)}
        self.selected = survey.blocks.keys() - self.tombstones - self.partial
        self.listed = self._resolve_file_list()
        if request.files is not None:
            self.selected = set().union(*self.listed.values())
        self.new = self.selected - previous.keys()
        self.new_by_location = {
            location: key for key in sorted(self.new) for location in self._get_locations(key)
        }
        self.doubtful = self._drop_superseded_blocks()
        self.blocks = {
            key: self._create_block(key) for key in survey.blocks if key in self.selected
        }
        self.row_count = count_rows(self.blocks)
        self.dropped = previous.keys() - self.selected

    def create_plan(self) -> CommitPlan:
        survey, request = self.survey, self.request
        obstacles = list(self._find_obstacles())
        changes = sorted(self._list_changes(), key=lambda change: (change.path, change.id))
        is_changed = bool(changes) or self.dataset.latest_snapshot is None
        left_out = survey.blocks.keys() - self.selected - self.tombstones - self.previous.keys()
        outcome = CommitOutcome(
            status="committed" if is_changed else "unchanged",
            dataset=self.dataset.name,
            snapshot=self.dataset.latest_snapshot,
            previous_snapshot=self.dataset.latest_snapshot,
            block_count=len(self.blocks),
            row_count=self.row_count,
            previous_row_count=count_rows(self.previous),
            changes=changes,
            obstacles=obstacles,
            tombstoned=locate_blocks(
                survey.blocks[key]
                for key in self.tombstones | (self.dropped & survey.blocks.keys())
            ),
            uncommitted=sorted(survey.blocks[key].path for key in left_out),
            retained=self._list_retained_paths(),
            silent_workers=survey.silent_workers,
        )
        if obstacles or request.dry_run:
            outcome = replace(outcome, status="refused" if obstacles else "dry_run")
        holders = {block.holders for block in self.blocks.values()}
        return CommitPlan(outcome, self.blocks, set(self.dataset.members).union(*holders))

    # Selection

    def _resolve_file_list(self) -> dict[str, set[str]]:
        """Return the identities that each entry of --files stands for."""
        files = self.request.files
        if files is None:
            return {}
        listed: dict[str, set[str]] = {name: set() for name in files}
        for key in self.selected:
            for name in self.survey.list_names(key) & files.keys():
                listed[name].add(key)
        # A committed name without a file stands for its block, which is held under another name.
        absent = {name for name, keys in listed.items() if not keys}
        for key in self.selected & self.previous.keys() if absent else ():
            for name in absent.intersection(_list_committed_names(self.previous[key])):
                listed[name].add(key)
        return listed

    def _drop_superseded_blocks(self) -> dict[str, ObstacleCode]:
        """Decide on committed blocks that are still held although they seem replaced or removed.

        Returns those for which the request does not say whether they stay.
        """
        if self.request.files is not None:
            return {}
        doubtful: dict[str, ObstacleCode] = {}
        for key, block in self.previous.items():
            if key not in self.selected:
                continue
            if self._find_successor((*block.get_locations(), *block.former_locations)):
                if key not in self.survey.whole or self._is_removal_allowed(block):
                    self.selected.remove(key)
                else:
                    doubtful[key] = "superseded_copies"
            elif self._is_removal_allowed(block) and self._has_lost_holder(key):
                doubtful[key] = "incomplete_removal"
        row_count = sum(
            self.survey.blocks[key].row_count for key in self.selected - doubtful.keys()
        )
        if doubtful and row_count == self.request.expect_rows:
            self.selected -= doubtful.keys()
            return {}
        return doubtful

    def _create_block(self, key: str) -> HeldBlock:
        """Return the entry of a selected identity in the next snapshot."""
        block, previous = self.survey.blocks[key], self.previous.get(key)
        if block == previous and not block.locations:
            return previous
        if previous is None:
            return replace(block, path=self._choose_path(block, block.path))
        if key in self.survey.whole:
            path = self._choose_path(block, previous.path)
            locations = block.locations
        else:
            path, locations = previous.path, previous.locations
        current = set(locations or (block.path if key in self.survey.whole else path,))
        former = {*previous.get_locations(), *previous.former_locations} - current
        silent_holders = set(previous.holders).intersection(self.survey.silent_workers)
        return HeldBlock(
            block.id,
            path,
            block.row_count,
            holders=tuple(sorted(silent_holders.union(block.holders))),
            locations=() if current == {path} else tuple(sorted(current)),
            former_locations=tuple(sorted(former - self.new_by_location.keys())),
        )

    def _choose_path(self, block: HeldBlock, preferred: str) -> str:
        paths = self._list_selected_paths(block)
        return preferred if preferred in paths or not paths else paths[0]

    def _list_selected_paths(self, block: HeldBlock) -> list[str]:
        """Return the paths of a surveyed block, without those that --files leaves out."""
        files = self.request.files
        return [
            path
            for path in self.survey.list_paths(block)
            if files is None
            or path in files
            or any(f"{worker}:{path}" in files for worker in block.holders)
        ]

    def _get_locations(self, key: str) -> tuple[str, ...]:
        return self.survey.whole[key].get_locations() if key in self.survey.whole else ()

    def _find_successor(self, locations: Iterable[str]) -> str | None:
        for location in locations:
            if location in self.new_by_location:
                return self.new_by_location[location]
        return None

    def _is_removal_allowed(self, block: HeldBlock) -> bool:
        globs = self.request.remove
        return bool(globs) and _match_globs(globs, _list_committed_names(block))

    def _has_lost_holder(self, key: str) -> bool:
        lost = set(self.previous[key].holders).difference(self.survey.blocks[key].holders)
        return not lost.isdisjoint(self.inventories)

    # Rules

    def _find_obstacles(self) -> Iterator[Obstacle]:
        expected = self.request.expect_rows
        list_obstacles = list(self._check_file_list())
        is_confirmed = self.row_count == expected or (self._is_list_exact() and not list_obstacles)
        if not is_confirmed:
            yield from self._check_workers()
            yield from self._check_held_blocks()
        yield from self._check_lost_blocks(is_confirmed)
        yield from self._check_replicas()
        yield from self._check_conflicts()
        yield from self._check_duplicates()
        yield from list_obstacles
        if expected not in (None, self.row_count):
            yield create_obstacle(
                "unexpected_row_count", found=self.row_count, expected=expected or 0
            )

    def _is_list_exact(self) -> bool:
        """With worker-local paths, only `worker:path` entries can show that a file is absent."""
        if self.request.files is None or not self.dataset.worker_local_paths:
            return self.request.files is not None
        workers = {*self.dataset.members, *self.inventories}
        return all(name.partition(":")[0] in workers for name in self.request.files)

    def _check_workers(self) -> Iterator[Obstacle]:
        if self.survey.silent_workers:
            yield create_obstacle("silent_members", workers=self.survey.silent_workers)
        with_files = [worker for worker, inventory in self.inventories.items() if inventory.files]
        if self.dataset.latest_snapshot is None and len(with_files) < self.dataset.worker_count:
            yield create_obstacle(
                "too_few_workers",
                workers=self.inventories.keys() - with_files,
                found=len(with_files),
                expected=self.dataset.worker_count,
            )
        if self.survey.unreadable:
            yield create_unreadable_obstacle(self.survey.unreadable)

    def _check_held_blocks(self) -> Iterator[Obstacle]:
        blocks: defaultdict[ObstacleCode, list[HeldBlock]] = defaultdict(list)
        conflicts = self._find_conflicts() if self.doubtful else {}
        for key, code in self.doubtful.items():
            if conflicts.keys().isdisjoint(self._get_locations(key)):
                blocks[code].append(self.survey.blocks[key])
        for key in self.partial - self.tombstones - self.previous.keys():
            blocks["incomplete_pieces"].append(self.survey.blocks[key])
        for code in blocks:
            yield create_block_obstacle(code, blocks[code])

    def _check_lost_blocks(self, is_confirmed: bool) -> Iterator[Obstacle]:
        tombstones = {
            location: self.survey.blocks[key]
            for key in self.tombstones
            for location in self._get_locations(key)
        }
        missing, outdated = [], []
        for key in self.dropped:
            block = self.previous[key]
            if self._is_drop_explained(key):
                continue
            versions = [tombstones[name] for name in block.get_locations() if name in tombstones]
            outdated += versions
            if not (versions or is_confirmed or self.survey.has_empty_file(block)):
                missing.append(block)
        if missing:
            yield create_block_obstacle("missing_blocks", missing, "last on")
        if outdated:
            yield create_block_obstacle("tombstoned_versions", outdated)

    def _is_drop_explained(self, key: str) -> bool:
        block, files = self.previous[key], self.request.files
        return (
            self.survey.count_replicas(key) > 0
            or self._find_successor(block.get_locations()) is not None
            or self._is_removal_allowed(block)
            or (files is not None and files.keys().isdisjoint(_list_committed_names(block)))
        )

    def _check_replicas(self) -> Iterator[Obstacle]:
        if self.request.files is not None:
            return
        silent_count = len(self.survey.silent_workers)
        if self.dataset.latest_snapshot is None:
            silent_count = max(0, self.dataset.worker_count - len(self.inventories))
        required = self.dataset.replica_count - silent_count
        blocks = [
            self.blocks[key] for key in self.new if self.survey.count_replicas(key) < required
        ]
        if blocks:
            yield create_block_obstacle("under_replicated", blocks, expected=required)

    def _find_conflicts(self) -> dict[str, list[HeldBlock]]:
        """Return the selected versions of each location that has more than one."""
        first_versions: dict[str, HeldBlock] = {}
        conflicts: dict[str, list[HeldBlock]] = {}
        for key, block in self.survey.whole.items():
            if key in self.tombstones:
                continue
            for location in block.get_locations():
                first = first_versions.setdefault(location, block)
                if first is not block and (self.request.files is None or location in self.listed):
                    conflicts.setdefault(location, [first]).append(block)
        return conflicts

    def _check_conflicts(self) -> Iterator[Obstacle]:
        if conflicts := self._find_conflicts():
            yield create_obstacle(
                "conflicting_versions",
                paths=conflicts,
                workers=(
                    worker
                    for versions in conflicts.values()
                    for block in versions
                    for worker in block.holders
                ),
                examples=(
                    f"{path} ({_describe_versions(versions)})"
                    for path, versions in conflicts.items()
                ),
            )

    def _check_duplicates(self) -> Iterator[Obstacle]:
        blocks = [self.survey.blocks[key] for key in self.new]
        if duplicates := [block for block in blocks if len(self._list_selected_paths(block)) > 1]:
            yield create_block_obstacle("duplicate_files", duplicates)

    def _check_file_list(self) -> Iterator[Obstacle]:
        tombstoned = set().union(*map(self.survey.list_names, self.tombstones))
        examples = {}
        for name, expected_id in (self.request.files or {}).items():
            versions = [self.survey.blocks[key] for key in self.listed[name]]
            if not versions:
                hint = " (only a tombstoned version, which needs --reinstate)"
                examples[name] = name + hint * (name in tombstoned)
            elif expected_id and all(block.id != expected_id.lower() for block in versions):
                examples[name] = f"{name} with hash {expected_id} ({_describe_versions(versions)})"
        if examples:
            yield create_obstacle(
                "missing_listed_files", paths=examples, examples=examples.values()
            )

    # Report

    def _list_changes(self) -> Iterator[Change]:
        predecessors: dict[str, HeldBlock] = {}
        for key in sorted(self.dropped):
            block = self.previous[key]
            successor = self._find_successor(block.get_locations())
            if successor is None or predecessors.setdefault(successor, block) is not block:
                yield Change("removed", block.path, block.id, block.row_count)
        for key, block in self.blocks.items():
            if key in self.new:
                change = Change("added", block.path, block.id, block.row_count)
                if old := predecessors.get(key):
                    change = replace(
                        change,
                        kind="replaced",
                        previous_id=old.id,
                        previous_row_count=old.row_count,
                    )
                yield replace(change, kind="reinstated") if key in self.reinstated else change
            elif (previous_path := self.previous[key].path) != block.path:
                yield Change("renamed", block.path, block.id, block.row_count, previous_path)

    def _list_retained_paths(self) -> list[str]:
        kept = (self.previous[key] for key in self.selected - self.new)
        return (
            sorted(block.path for block in filter(self._is_removal_allowed, kept))
            if self.request.remove
            else []
        )


def _list_committed_names(block: HeldBlock) -> tuple[str, ...]:
    return (block.path, *block.locations)


def _match_globs(globs: Sequence[str], names: Iterable[str]) -> bool:
    """A name also matches itself, even if it has characters that are special in a glob."""
    return any(name == glob or fnmatchcase(name, glob) for name in names for glob in globs)


def _describe_versions(versions: Iterable[HeldBlock]) -> str:
    return "; ".join(sorted(f"{block.id} on {', '.join(block.holders)}" for block in versions))
