"""The rules of `dataset commit`: the next snapshot from what the workers hold. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Set

from msgspec import Struct
from msgspec.structs import replace

from fewround.coordinator.commit_deletions import select_possible_rewrites
from fewround.coordinator.commit_obstacles import (
    create_block_obstacle,
    create_deletion_obstacle,
    create_obstacle,
    create_row_count_obstacle,
    create_unreadable_obstacle,
)
from fewround.coordinator.commit_selection import Selection, list_committed_names
from fewround.coordinator.commit_survey import Survey, locate_blocks
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Change, CommitOutcome, Obstacle, ObstacleCode
from fewround.protocol.datasets import Inventory
from fewround.store.changelog import BlockTable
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
    survey = Survey(dataset, inventories)
    selection = Selection(previous, committed_ids, request, survey)
    obstacles = list(_Rules(dataset, selection).find_obstacles())
    changes = sorted(_list_changes(selection), key=lambda change: (change.path, change.id))
    tombstones = selection.tombstones | (selection.dropped & selection.surveyed)
    uncommitted = selection.surveyed - selection.selected - tombstones
    outcome = CommitOutcome(
        status="committed" if changes or dataset.latest_snapshot is None else "unchanged",
        dataset=dataset.name,
        snapshot=dataset.latest_snapshot,
        previous_snapshot=dataset.latest_snapshot,
        block_count=len(selection.blocks),
        row_count=selection.row_count,
        previous_row_count=selection.previous_row_count,
        changes=changes,
        obstacles=obstacles,
        tombstoned=locate_blocks(survey.blocks[key] for key in tombstones),
        uncommitted=sorted(survey.blocks[key].path for key in uncommitted),
        retained=_list_retained_paths(selection) if request.remove else [],
        silent_workers=survey.silent_workers,
    )
    if obstacles or request.dry_run:
        outcome = replace(outcome, status="refused" if obstacles else "dry_run")
    members = set(dataset.members)
    if not members >= survey.workers_with_files:
        members.update(*(block.holders for block in selection.blocks.values()))
    return CommitPlan(outcome, selection.blocks, members)


class _Rules:
    def __init__(self, dataset: DatasetRecord, selection: Selection) -> None:
        self.dataset, self.selection = dataset, selection
        self.request, self.survey = selection.request, selection.survey

    def find_obstacles(self) -> Iterator[Obstacle]:
        expected = self.request.expect_rows
        list_obstacles = list(self._check_file_list())
        is_confirmed = self.selection.row_count == expected or (
            self._is_list_exact() and not list_obstacles
        )
        if not is_confirmed:
            yield from self._check_workers()
            yield from self._check_held_blocks()
            yield from self._check_deletions()
        yield from self._check_lost_blocks(is_confirmed)
        yield from self._check_replicas()
        yield from self._check_conflicts()
        yield from self._check_duplicates()
        yield from list_obstacles
        if expected is not None and expected != self.selection.row_count:
            deletions = list(self.selection.deletions.values())
            yield create_row_count_obstacle(self.selection.row_count, expected, deletions)

    def _is_list_exact(self) -> bool:
        """With worker-local paths, only `worker:path` entries can show that a file is absent."""
        if self.selection.files is None or not self.dataset.worker_local_paths:
            return self.selection.files is not None
        workers = {*self.dataset.members, *self.survey.workers}
        return all(name.partition(":")[0] in workers for name in self.selection.files)

    def _check_workers(self) -> Iterator[Obstacle]:
        if silent := set(self.survey.silent_workers) - self.survey.inventories.keys():
            yield create_obstacle("silent_members", workers=silent)
        if stalled := [
            scan
            for scan in self.survey.stalled
            if scan.worker in self.dataset.members or self.dataset.latest_snapshot is None
        ]:
            yield create_obstacle("stalled_scans", workers=(scan.worker for scan in stalled))
        with_files = self.survey.workers_with_files
        if self.dataset.latest_snapshot is None and len(with_files) < self.dataset.worker_count:
            yield create_obstacle(
                "too_few_workers",
                workers=self.survey.workers - with_files,
                found=len(with_files),
                expected=self.dataset.worker_count,
            )
        if self.survey.unreadable:
            yield create_unreadable_obstacle(self.survey.unreadable)

    def _check_held_blocks(self) -> Iterator[Obstacle]:
        blocks: defaultdict[ObstacleCode, list[HeldBlock]] = defaultdict(list)
        conflicts = self._find_conflicts() if self.selection.ambiguous_blocks else {}
        for key, code in self.selection.ambiguous_blocks.items():
            if conflicts.keys().isdisjoint(self.selection.get_locations(key)):
                blocks[code].append(self.survey.blocks[key])
        for key in (
            self.selection.partial - self.selection.tombstones - self.selection.previous.keys()
        ):
            blocks["incomplete_pieces"].append(self.survey.blocks[key])
        for code in sorted(blocks):
            yield create_block_obstacle(code, blocks[code])

    def _check_deletions(self) -> Iterator[Obstacle]:
        selection = self.selection
        deletions = [
            selection.deletions[key]
            for key in selection.deletions.keys() - selection.ambiguous_blocks.keys()
        ]
        if not deletions or self.request.expect_rows is not None:  # the total's obstacle has them
            return
        if rewrites := select_possible_rewrites(deletions, selection.list_additions()):
            yield create_deletion_obstacle(rewrites)

    def _check_lost_blocks(self, is_confirmed: bool) -> Iterator[Obstacle]:
        tombstones: defaultdict[str, list[HeldBlock]] = defaultdict(list)
        for key in self.selection.tombstones:
            for location in self.selection.get_locations(key):
                tombstones[location].append(self.survey.blocks[key])
        missing, outdated = [], []
        for key in self.selection.dropped:
            block = self.selection.previous[key]
            if self._is_drop_explained(key):
                continue
            versions = [version for name in block.get_locations() for version in tombstones[name]]
            outdated += versions
            if not (versions or is_confirmed or self.survey.has_empty_file(block)):
                missing.append(block)
        if missing:
            yield create_block_obstacle("missing_blocks", missing, "last on")
        if outdated:
            yield create_block_obstacle("tombstoned_versions", outdated)

    def _is_drop_explained(self, key: str) -> bool:
        block, files = self.selection.previous[key], self.selection.files
        return (
            self.survey.count_replicas(key) > 0
            or self.selection.find_successor(block.get_locations()) is not None
            or self.selection.is_removal_allowed(block)
            or (files is not None and files.keys().isdisjoint(list_committed_names(block)))
        )

    def _check_replicas(self) -> Iterator[Obstacle]:
        if self.selection.files is not None:
            return
        silent_count = len(self.survey.silent_workers)
        if self.dataset.latest_snapshot is None:
            silent_count = max(0, self.dataset.worker_count - len(self.survey.workers))
        required = self.dataset.replica_count - silent_count
        blocks = [
            self.selection.blocks[key]
            for key in self.selection.new
            if self.survey.count_replicas(key) < required
        ]
        if blocks:
            yield create_block_obstacle("under_replicated", blocks, expected=required)

    def _find_conflicts(self) -> dict[str, list[HeldBlock]]:
        """Return the selected versions of each location that has more than one."""
        first_versions: dict[str, HeldBlock] = {}
        conflicts: dict[str, list[HeldBlock]] = {}
        for key in sorted(self.selection.surveyed - self.selection.tombstones):
            block = self.survey.blocks[key]
            for location in self.selection.get_locations(key):
                first = first_versions.setdefault(location, block)
                if first is not block and (
                    self.selection.files is None or location in self.selection.listed
                ):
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
        blocks = [self.survey.blocks[key] for key in self.selection.new]
        if duplicates := [
            block for block in blocks if len(self.selection.list_selected_paths(block)) > 1
        ]:
            yield create_block_obstacle("duplicate_files", duplicates)

    def _check_file_list(self) -> Iterator[Obstacle]:
        examples = {}
        for name, expected_id in (self.selection.files or {}).items():
            versions = [self.survey.blocks[key] for key in self.selection.listed[name]]
            if not versions:
                hint = " (only a tombstoned version, which needs --reinstate)"
                examples[name] = name + hint * (name in self.selection.tombstoned_names)
            elif expected_id and all(block.id != expected_id.lower() for block in versions):
                examples[name] = f"{name} with hash {expected_id} ({_describe_versions(versions)})"
        if examples:
            yield create_obstacle(
                "missing_listed_files", paths=examples, examples=examples.values()
            )


def _list_changes(selection: Selection) -> Iterator[Change]:
    predecessors: dict[str, HeldBlock] = {}
    for key in sorted(selection.dropped):
        block = selection.previous[key]
        successor = selection.find_successor(block.get_locations())
        if successor is None or predecessors.setdefault(successor, block) is not block:
            yield Change("removed", block.path, block.id, block.row_count)
    for key in selection.selected:
        block = selection.blocks[key]
        if key in selection.new:
            change = Change("added", block.path, block.id, block.row_count)
            if old := predecessors.get(key):
                change = replace(
                    change,
                    kind="replaced",
                    previous_id=old.id,
                    previous_row_count=old.row_count,
                )
            yield replace(change, kind="reinstated") if key in selection.reinstated else change
        elif (previous_path := selection.previous[key].path) != block.path:
            yield Change("renamed", block.path, block.id, block.row_count, previous_path)


def _list_retained_paths(selection: Selection) -> list[str]:
    kept = (block for key, block in selection.blocks.items() if key not in selection.new)
    return sorted(block.path for block in kept if selection.is_removal_allowed(block))


def _describe_versions(versions: Iterable[HeldBlock]) -> str:
    return "; ".join(sorted(f"{block.id} on {', '.join(block.holders)}" for block in versions))
