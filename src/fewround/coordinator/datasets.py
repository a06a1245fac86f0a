"""The commit of a dataset, from the repository and the workers' inventories."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise

import msgspec
import xxhash
from msgspec.structs import asdict, replace

from fewround.datasets import base_rule
from fewround.datasets.copies import HeldCopies, get_file_identity
from fewround.datasets.delta_rule import compute_table_versions
from fewround.datasets.delta_tables import DeltaTables, hide_removed_pieces
from fewround.datasets.difference import Difference, compute_difference
from fewround.datasets.obstacles import create_obstacle
from fewround.datasets.outcome import (
    compute_change_times,
    create_outcome,
    list_next_members,
    reconstruct_outcome,
)
from fewround.datasets.parent_rule import check_changes_since_parent, needs_parent_comparison
from fewround.datasets.partition_spellings import check_partition_spellings
from fewround.datasets.removals import omit_unproven_removals
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.replication import (
    count_under_replicated,
)
from fewround.datasets.rules import (
    check_declaration_order,
    check_list_omissions,
    check_rollback,
    find_obstacles,
    list_unconfirmed_removals,
)
from fewround.datasets.schema_rule import SchemaChange
from fewround.datasets.settled import SettledBlocks
from fewround.datasets.tombstone_paths import compute_path_keys
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import (
    CommitOutcome,
    Obstacle,
)
from fewround.protocol.datasets import Inventory, Snapshot, StoreRevision
from fewround.protocol.deliveries import RowIdentity
from fewround.store.interface import ConflictError, StoreFullError
from fewround.store.records import DatasetRecord, HeldBlock, KeyedCommit, SnapshotRecord
from fewround.store.repository import Repository


@dataclass(frozen=True, slots=True)
class RowComparison:
    obstacles: list[Obstacle]
    record_commit: Callable[[], None] = lambda: None  # to be called if the snapshot is saved
    row_identity: RowIdentity | None = None  # if the comparison has chosen it
    is_complete: bool = True  # False if some kept blocks had neither a sample nor a holder


CompareRows = Callable[[Difference, SchemaChange], Awaitable[RowComparison]]


class ReplicaCache:
    """The last index of each dataset. It depends on inventories alone, so it is never stale."""

    def __init__(self) -> None:
        self._copies: dict[str, HeldCopies] = {}
        self._settled: dict[str, tuple[StoreRevision, SettledBlocks]] = {}
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def index_replicas(
        self,
        dataset: DatasetRecord,
        latest: PackedBlocks[HeldBlock],
        inventories: Mapping[str, Inventory],
    ) -> ReplicaIndex:
        """The index takes memory only for the blocks that differ from `latest`."""

        def update_index() -> ReplicaIndex:
            current = DeltaTables(dataset.table_versions, inventories).hide_lagging_files()
            copies = HeldCopies(dataset, current, self._copies.get(dataset.name), latest.entries)
            self._copies[dataset.name] = copies
            if changed := hide_removed_pieces(current, copies, latest):
                current = {**current, **changed}
                copies = HeldCopies(dataset, current, copies, latest.entries)
            return ReplicaIndex(dataset, current, copies)

        async with self._locks[dataset.name]:
            return await asyncio.to_thread(update_index)

    async def settle_blocks(self, repository: Repository, replicas: ReplicaIndex) -> SettledBlocks:
        name = replicas.dataset.name
        latest = await repository.load_blocks(replicas.dataset)
        committed_ids = await repository.load_committed_ids(name)
        revision, previous = self._settled.get(name, (None, None))
        if revision and not repository.has_revision(revision):  # it may lack committed ids
            previous = None
        settled = await asyncio.to_thread(
            SettledBlocks,
            replicas.whole,
            latest.entries,
            committed_ids,
            replicas.silent_workers,
            previous,
        )
        self._settled[name] = repository.store_revision, settled
        return settled


async def commit_dataset(
    repository: Repository,
    name: str,
    request: CommitRequest,
    inventories: Mapping[str, Inventory],
    compare_rows: CompareRows | None = None,
    cache: ReplicaCache | None = None,
    submitter: str | None = None,
) -> CommitOutcome:
    """Commit what the workers in `inventories` hold. Members that it lacks are silent.

    `compare_rows` is None only if the inventories describe no real files.
    """
    dataset = repository.datasets[name]
    earlier = None
    if commit := _find_earlier_commit(repository, name, request):
        earlier = dataset.snapshots[commit.snapshot_id]
        is_retransmission = request.request_id and request.request_id == commit.request_id
        if is_retransmission or request.parent != dataset.latest_snapshot:
            return _create_repeated_outcome(name, earlier)
        if commit.snapshot_id != dataset.latest_snapshot:
            # A job would refit that snapshot without any other check for uncommitted files.
            has_hashes = request.files and all(request.files.values())
            if has_hashes or request.request_id not in repository.jobs:
                return _create_repeated_outcome(name, earlier)
            request = CommitRequest()  # its options describe a change to an earlier snapshot
        request = replace(request, remove=())  # its globs may also match the files that it added
    latest = await repository.load_blocks(dataset)
    committed_ids = await repository.load_committed_ids(name)
    cache = cache or ReplicaCache()
    replicas = await cache.index_replicas(dataset, latest, inventories)
    if not earlier and (
        obstacles := await asyncio.to_thread(check_list_omissions, latest, request, replicas)
    ):
        await record_members(repository, name, inventories)
        unchanged = _create_repeated_outcome(name, dataset.snapshots[dataset.latest_snapshot or ""])
        return replace(unchanged, status="refused", obstacles=obstacles)
    settled = await cache.settle_blocks(repository, replicas)

    def apply_rules() -> tuple[Difference, SchemaChange, list[Obstacle]]:
        difference = compute_difference(dataset, latest, committed_ids, request, replicas, settled)
        _ = difference.blocks  # cached, so that the event loop does not compute it
        return difference, SchemaChange(difference), find_obstacles(difference)

    # Every step takes time for each changed file, and a first commit can have millions.
    difference, change, obstacles = await asyncio.to_thread(apply_rules)
    if earlier:
        return await asyncio.to_thread(_check_reused_key, difference, earlier)
    comparison = RowComparison(
        obstacles
        or check_declaration_order(difference, change.list_changed_types().keys())
        or await _find_rollback(repository, difference)
        or await _compare_with_parent(repository, difference)
        or await _compare_with_base(repository, difference)
        or await asyncio.to_thread(list, change.find_obstacles())
    )
    if compare_rows and not comparison.obstacles:
        comparison = await compare_rows(difference, change)
        if change.fall_back_to_text(comparison.obstacles):
            comparison = await compare_rows(difference, change)
    if not comparison.obstacles and (
        obstacles := await asyncio.to_thread(check_partition_spellings, difference, change.schema)
    ):
        comparison = RowComparison(obstacles)
    outcome = await asyncio.to_thread(create_outcome, difference, comparison.obstacles, change)
    outcome = replace(outcome, row_identity=comparison.row_identity)
    if outcome.status in ("refused", "dry_run"):
        await record_members(repository, name, inventories)
        return outcome
    dropped = (difference.previous[key] for key in difference.dropped)
    path_keys = await asyncio.to_thread(compute_path_keys, dropped, replicas)
    dataset = await repository.commit_snapshot(
        dataset,
        difference.blocks,
        list_next_members(difference),
        change_times=compute_change_times(difference, time.time()),
        idempotency_key=request.idempotency_key,
        request_digest=_compute_request_digest(request),
        schema=change.schema if change.is_changed and outcome.status == "committed" else None,
        submitter=submitter,
        path_keys=path_keys,
        row_identity=comparison.row_identity,
        request_id=request.request_id,
        table_versions=await asyncio.to_thread(compute_table_versions, difference),
        is_compaction=await asyncio.to_thread(base_rule.is_compaction, difference),
    )
    comparison.record_commit()
    await record_members(repository, name, inventories)
    block_count = await asyncio.to_thread(count_under_replicated, difference)
    return replace(outcome, snapshot=dataset.latest_snapshot, under_replicated_count=block_count)


async def record_members(
    repository: Repository, name: str, inventories: Mapping[str, Inventory]
) -> None:
    """Make each worker that has reported uncommitted files a member, so that commits await it."""
    committed_ids = await repository.load_committed_ids(name)
    workers = {
        worker
        for worker in inventories.keys() - set(repository.datasets[name].members)
        if inventories[worker].temporary_paths
        or any(get_file_identity(file) not in committed_ids for file in inventories[worker].files)
    }
    if workers:
        with suppress(StoreFullError):  # a full store also rejects every commit
            await repository.add_members(name, workers)


async def _find_rollback(repository: Repository, difference: Difference) -> list[Obstacle]:
    """Only a snapshot with the same counts is loaded, since no other can have the same blocks."""
    dataset, counts = difference.dataset, (len(difference.blocks), difference.row_count)
    records = dataset.snapshots.values() if list_unconfirmed_removals(difference) else ()
    for summary in (record.summary for record in records):
        if (summary.block_count, summary.row_count) == counts:
            earlier = await repository.load_snapshot(dataset.name, summary.id)
            if obstacles := list(check_rollback(difference, earlier)):
                return obstacles
    return []


async def _compare_with_parent(repository: Repository, difference: Difference) -> list[Obstacle]:
    """A parent that the store lacks has no blocks, like "none"."""
    if not needs_parent_comparison(difference):
        return []
    parent = Snapshot(difference.dataset.name, difference.request.parent or "", ())
    if parent.id in difference.dataset.snapshots:
        parent = await repository.load_snapshot(parent.dataset, parent.id)
    return await asyncio.to_thread(check_changes_since_parent, difference, parent)


async def _compare_with_base(repository: Repository, difference: Difference) -> list[Obstacle]:
    """A base that the store lacks precedes all snapshots, like "none"."""
    if not difference.request.base:
        return []
    name = difference.dataset.name
    commits = repository.list_commits(name)
    bounds = base_rule.find_base(difference.dataset, difference.request, commits)
    base_id = bounds.base.summary.id if bounds.base else None
    base = await repository.load_snapshot(name, base_id) if base_id else Snapshot(name, "none", ())
    ids = await asyncio.to_thread(base_rule.list_candidate_ids, difference, bounds)
    for snapshot_id in ids:
        other = await repository.load_snapshot(name, snapshot_id)
        if obstacles := await asyncio.to_thread(base_rule.check_candidate, difference, base, other):
            return obstacles
    return await asyncio.to_thread(base_rule.check_reinstatement, difference, base)


async def load_committed_outcome(
    repository: Repository, name: str, request_id: str
) -> CommitOutcome | None:
    """Return what the store records of the commit with `request_id`, if it made a snapshot."""
    dataset = repository.datasets[name]
    for previous_id, snapshot_id in pairwise(["", *dataset.snapshots]):
        if (record := dataset.snapshots[snapshot_id]).request_id == request_id:
            previous = Snapshot(name, "", ())
            if previous_id:
                previous = await repository.load_snapshot(name, previous_id)
            snapshot = await repository.load_snapshot(name, snapshot_id)
            new_ids = await repository.load_new_ids(name, record.sequence)
            return await asyncio.to_thread(reconstruct_outcome, previous, snapshot, new_ids)
    return None


def _compute_request_digest(request: CommitRequest) -> str:
    """Omit the fields that a retry may change, and unset options that 0.3.0 lacks."""
    fields = asdict(replace(request, parent=None, base=None, dry_run=False, request_id=None))
    for name in ("base", "column_types", "incremental", "request_id"):
        if not fields[name]:
            del fields[name]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields, order="sorted"))


def _find_earlier_commit(
    repository: Repository, name: str, request: CommitRequest
) -> KeyedCommit | None:
    """Return the commit with the idempotency key of `request`."""
    key = request.idempotency_key
    earlier = repository.find_commit(name, key) if key else None
    if earlier is None:
        return None
    if earlier.request_digest != _compute_request_digest(request):
        raise ConflictError(
            f"Idempotency key {key!r} belongs to a commit of snapshot {earlier.snapshot_id} with "
            "other options. Use a new key."
        )
    return earlier


def _create_repeated_outcome(name: str, earlier: SnapshotRecord) -> CommitOutcome:
    summary = earlier.summary
    return CommitOutcome(
        status="unchanged",
        dataset=name,
        snapshot=summary.id,
        previous_snapshot=summary.id,
        block_count=summary.block_count,
        row_count=summary.row_count,
        previous_row_count=summary.row_count,
    )


def _check_reused_key(difference: Difference, earlier: SnapshotRecord) -> CommitOutcome:
    """Repeat the outcome of `earlier`, unless a worker shows an added or a removed block."""
    silent_workers = set(difference.replicas.silent_workers)
    dropped = (difference.previous[key] for key in difference.dropped)
    # --reinstate may also match the files that `earlier` has removed, and that have not changed.
    added = (
        x
        for x in difference.added
        if x not in difference.reinstated or difference.has_recent_copy(x)
    )
    paths = [difference.blocks[key].path for key in added]
    paths += [block.path for block in dropped if not silent_workers.issuperset(block.holders)]
    if not (paths := list(dict.fromkeys(paths))):
        return _create_repeated_outcome(difference.dataset.name, earlier)
    obstacle = create_obstacle("reused_key", paths=paths, examples=paths, found=earlier.summary.id)
    return omit_unproven_removals(create_outcome(difference, [obstacle]), difference)
