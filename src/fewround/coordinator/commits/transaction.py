"""The commit of a dataset: names, order, changes, availability, content, and one transaction."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from itertools import chain, pairwise
from typing import TypeVar

from msgspec.structs import replace

from fewround.block_ids import pack_ids
from fewround.coordinator.commits.ordering import check_order, describe_options
from fewround.coordinator.foreground import run_in_foreground
from fewround.coordinator.history.reverts import find_reverted_columns, load_reverts
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.coordinator.shared.resolver import SharedCommit
from fewround.datasets import backlogs
from fewround.datasets.allowances import create_allowances
from fewround.datasets.backlogs import BacklogError
from fewround.datasets.candidates import Candidate, create_candidate
from fewround.datasets.copies import get_file_identity, is_active
from fewround.datasets.delivery_changes import check_globs, has_result
from fewround.datasets.difference import Difference, compute_difference
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.globs import iterate_matches, list_committed_names
from fewround.datasets.list_resolver import has_all_hashes
from fewround.datasets.normalization import normalize_delivery, normalize_request
from fewround.datasets.obstacles import describe_path, report_examples
from fewround.datasets.outcome import add_changes, add_findings, create_unchanged_outcome
from fewround.datasets.partition_spellings import check_partition_spellings
from fewround.datasets.path_index import PathIndex
from fewround.datasets.resolution import Resolution
from fewround.datasets.resolvers import resolve_request
from fewround.datasets.reverted_blocks import adapt_deliveries
from fewround.datasets.row_counts import DeliveryResult, check_row_counts
from fewround.datasets.schema_rule import SchemaChange, compare_column_types
from fewround.datasets.table_resolver import has_tables, match_tables
from fewround.placement.zones import NO_ZONES, Zones
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import CommitOutcome, Obstacle
from fewround.protocol.datasets import Inventory, Snapshot
from fewround.protocol.deliveries import Delivery, DeliveryRecord, RowIdentity
from fewround.store.interface import StoreFullError
from fewround.store.records import DatasetRecord, DeferredComparison, HeldBlock
from fewround.store.repository import Repository

# Entries of a dry run's proposal. Encoding more would block the leader's event loop.
_MAXIMUM_PROPOSAL_SIZE = 300_000
# Until a commit has sent its first tasks, another thread would delay them.
_PLANNING_SECONDS, _PLANNING_SECONDS_PER_BLOCK = 0.15, 2e-5

_Result = TypeVar("_Result")


@dataclass(frozen=True, slots=True)
class RowComparison:
    obstacles: list[Obstacle]
    record_commit: Callable[[], None] = lambda: None  # to be called if the snapshot is saved
    row_identity: RowIdentity | None = None  # if the comparison has chosen it
    is_complete: bool = True  # False if some kept blocks had neither a sample nor a holder
    repeated_share: float | None = None  # of the rows that have decided `row_identity`
    deferred: DeferredComparison | None = None  # what is left to compare in the next snapshot


CompareRows = Callable[[Difference, SchemaChange], Awaitable[RowComparison]]


@dataclass(frozen=True, slots=True)
class _Statement:
    """The part of a request that is not committed yet."""

    deliveries: list[Delivery]  # in order; none if a resolver must make the delivery
    records: list[DeliveryRecord]  # those of the named ones, without a snapshot


async def commit_dataset(
    repository: Repository,
    name: str,
    request: CommitRequest,
    inventories: Mapping[str, Inventory],
    compare_rows: CompareRows | None = None,
    cache: ReplicaCache | None = None,
    submitter: str | None = None,
    zones: Zones = NO_ZONES,
    shared: SharedCommit | None = None,
) -> CommitOutcome:
    """Commit `request`, given the workers that answered. Members that it lacks are silent.

    `compare_rows` is None only if the inventories describe no real files.
    """
    resolve = shared.resolve_request if shared else resolve_request
    cache, dataset = cache or ReplicaCache(), repository.datasets[name]
    if (job := repository.jobs.get(request.request_id or "")) and job.snapshot:
        return create_unchanged_outcome(dataset, job.snapshot)  # a resumed job has committed
    if snapshot_id := await _find_unnamed_repetition(repository, dataset, request):
        return create_unchanged_outcome(dataset, snapshot_id)
    try:
        statement = await run_in_foreground(_check_statement, dataset, request)
        request = await run_in_foreground(normalize_request, request)
    except BacklogError as error:
        outcome = create_unchanged_outcome(dataset, dataset.latest_snapshot)
        return replace(outcome, status="refused", obstacles=[error.obstacle])
    if isinstance(statement, DeliveryRecord):
        outcome = create_unchanged_outcome(dataset, statement.snapshot)
        obstacles = await _check_reused_key(
            repository, request, outcome, inventories, cache, resolve
        ) or check_row_counts(
            [DeliveryResult(Delivery(dataset=name), outcome.row_count)], request.expect_rows
        )
        if obstacles:
            return replace(outcome, status="refused", obstacles=obstacles)
        return replace(outcome, delivery=statement.name)

    # Every step takes time for each changed file, and a first commit can have millions.
    changes = await cache.compare_disks(repository, name, inventories)
    paths = await cache.index_paths(name, changes.blocks)
    stated = statement.deliveries or [await run_in_foreground(describe_options, name, request)]
    reverts = await load_reverts(repository, cache.reverted_blocks, changes, stated)
    deliveries, resolution = (
        await run_in_foreground(adapt_deliveries, stated, reverts),
        Resolution(),
    )
    if not statement.deliveries:
        resolution = await run_in_foreground(resolve, request, changes, paths)
        if not resolution.obstacles:
            obstacles = await run_in_foreground(_check_removals, deliveries[0], changes)
            resolution = dataclasses.replace(resolution, obstacles=obstacles)
        deliveries = [resolution.delivery] if resolution.delivery else []
    candidate = await run_in_foreground(
        create_candidate, deliveries, resolution.block_tables, changes, paths, request.expect_rows
    )
    is_listed = statement.deliveries or request.files is not None
    if is_listed and has_tables(dataset, inventories):
        arguments = changes.replicas.dataset, candidate.changes.blocks, inventories
        if matched := await run_in_foreground(match_tables, *arguments):
            resolution = dataclasses.replace(resolution, tables=matched.tables)
            candidate = await run_in_foreground(
                create_candidate,
                deliveries,
                matched.block_tables,
                changes,
                paths,
                request.expect_rows,
            )
    if shared:
        candidate = await run_in_foreground(shared.attach_sources, candidate, changes.blocks)
    difference = await run_in_foreground(
        _create_difference, request, deliveries, resolution, changes, candidate
    )
    has_missing_blocks = any(item.code == "missing_blocks" for item in candidate.obstacles)
    order = await check_order(repository, stated, reverts, difference, has_missing_blocks)
    obstacles = (
        _check_resolved_parent(difference)
        or resolution.obstacles
        or order.obstacles
        or candidate.obstacles
    )
    comparison, change = RowComparison(obstacles), None
    if not obstacles:
        change = await run_in_foreground(SchemaChange, difference)
        comparison = RowComparison(
            _check_resolved_parent(difference, change.has_stated_change)
            or await run_in_foreground(list, change.find_obstacles())
        )
    # A table's metadata states its partition values, so its directories' names are not checked.
    checks_spellings = not (comparison.obstacles or (shared and shared.listed.listing.table))

    def examine_files() -> tuple[CommitOutcome, list[Obstacle]]:
        outcome = _create_outcome(difference, changes, candidate, change)
        if change and checks_spellings:
            return outcome, check_partition_spellings(difference, change.schema)
        return outcome, []

    delay_seconds = _PLANNING_SECONDS + _PLANNING_SECONDS_PER_BLOCK * len(difference.added)
    async with _run_during_wait(examine_files, delay_seconds) as examination:
        if change and compare_rows and not comparison.obstacles:
            comparison = await compare_rows(difference, change)
    outcome, obstacles = await examination
    if obstacles and not comparison.obstacles:
        comparison = RowComparison(obstacles)
    outcome = _add_comparison(outcome, comparison, request.dry_run)
    if names := [record.name for record in statement.records]:
        outcome = replace(outcome, delivery=names[-1], superseded=names[:-1])
    if outcome.status in ("refused", "dry_run"):
        await record_members(repository, name, inventories)
        proposal = _create_proposal(request, resolution) if request.dry_run else None
        return replace(outcome, proposal=proposal)

    records = [
        replace(record, is_superseded=True, **own._asdict())
        for record, own in zip(statement.records[:-1], candidate.superseded, strict=False)
    ]
    records += (
        replace(
            record,
            night=request.night,
            settled_reverts=order.settled_reverts,
            settled_ids=order.settled_ids,
        )
        for record in statement.records[-1:]
    )
    members = await run_in_foreground(_list_next_members, difference)
    location = (
        await run_in_foreground(shared.update_location, candidate.changes, changes.blocks)
        if shared
        else None
    )
    is_typed = change and change.is_changed and outcome.status == "committed"
    dataset = await repository.commit_snapshot(
        changes.replicas.dataset,
        difference.blocks,
        members,
        deliveries=[replace(record, submitter=submitter or "") for record in records],
        schema=change.schema if change and is_typed else None,
        submitter=submitter,
        request_id=request.request_id,
        row_identity=comparison.row_identity,
        deferred_comparison=comparison.deferred,
        allow_repeats=tuple(dict.fromkeys(chain.from_iterable(difference.allowances.globs))),
        table_state=resolution.tables,
        committed_members=[worker for worker in members if changes.replicas.files.get(worker)],
        shared=location,
    )
    comparison.record_commit()
    cache.record_commit(name, candidate.changes, candidate.paths)
    await record_members(repository, name, inventories)
    block_count = await run_in_foreground(candidate.changes.count_under_replicated)
    missing_count = None
    if block_count and not shared:
        missing_count = await run_in_foreground(candidate.changes.count_missing) or None
    keys = await cache.find_single_zone_blocks(candidate.changes, zones, dataset)
    return replace(
        outcome,
        snapshot=dataset.latest_snapshot,
        under_replicated_count=block_count,
        missing_count=missing_count,
        single_zone_count=None if keys is None else len(keys),
    )


async def record_members(
    repository: Repository, name: str, inventories: Mapping[str, Inventory]
) -> None:
    """Make each worker that has reported uncommitted files a member, so that scans await it."""
    if repository.datasets[name].shared:
        return
    committed_ids = await repository.load_committed_ids(name)

    def has_new_files(inventory: Inventory) -> bool:
        keys = map(get_file_identity, filter(is_active, inventory.files))
        return bool(inventory.temporary_paths) or any(key not in committed_ids for key in keys)

    others = inventories.keys() - set(repository.datasets[name].members)
    if workers := {worker for worker in others if has_new_files(inventories[worker])}:
        with suppress(StoreFullError):  # a full store also rejects every commit
            await repository.add_members(name, workers)


async def load_committed_outcome(
    repository: Repository, name: str, request_id: str
) -> CommitOutcome | None:
    """Return what the store records of the commit with `request_id`, if it made a snapshot."""
    dataset = repository.datasets[name]
    for previous_id, snapshot_id in pairwise(["", *dataset.snapshots]):
        if (record := dataset.snapshots[snapshot_id]).request_id != request_id:
            continue
        previous = Snapshot(name, "", ())
        if previous_id:
            previous = await repository.load_snapshot(name, previous_id)
        snapshot = await repository.load_snapshot(name, snapshot_id)
        new_ids = await repository.load_new_ids(name, record.sequence)
        names = [
            item.name
            for item in dataset.deliveries.values()
            if (item.snapshot, item.committed_at) == (snapshot_id, record.summary.committed_at)
        ]
        outcome = replace(
            create_unchanged_outcome(dataset, snapshot_id),
            status="committed",
            previous_snapshot=previous_id or None,
            previous_row_count=previous.table.row_count,
            column_types=compare_column_types(previous.schema or {}, snapshot.schema or {}),
            delivery=names[-1] if names else None,
            superseded=[item for item in names if dataset.deliveries[item].is_superseded],
        )
        old, new = (item.table.entries.create_view(HeldBlock) for item in (previous, snapshot))
        break
    else:
        return None
    return await asyncio.to_thread(add_changes, outcome, old, new, lambda key: key not in new_ids)


def is_decided_by_name(repository: Repository, name: str, request: CommitRequest) -> bool:
    """Return whether `commit_dataset` answers `request` without examining any file."""
    if (job := repository.jobs.get(request.request_id or "")) and job.snapshot:
        return True
    try:
        statement = _check_statement(repository.datasets[name], request)
    except BacklogError:
        return True
    return isinstance(statement, DeliveryRecord) and bool(request.deliveries or request.name)


def _check_statement(dataset: DatasetRecord, request: CommitRequest) -> _Statement | DeliveryRecord:
    """Check the names and the order. Return the last delivery's record if all are committed."""
    if not request.deliveries:
        name = request.name or request.idempotency_key
        digest = backlogs.compute_request_digest(request, name) if name else ""
        if record := backlogs.find_repetition(dataset, name, digest):
            return record
        backlogs.check_previous(dataset, request.previous)
        if not name or name == request.request_id:  # a job's status records its commit
            return _Statement([], [])
        record = replace(_create_record(name, digest), previous=request.previous, is_resolved=True)
        return _Statement([], [replace(record, has_stated_name=bool(request.name))])
    statement = _Statement([], [])
    for delivery in backlogs.order_deliveries(dataset.name, request.deliveries):
        digest = backlogs.compute_delivery_digest(delivery) if delivery.name else ""
        if record := backlogs.find_repetition(dataset, delivery.name, digest):
            continue
        statement.deliveries.append(_add_options(delivery, request, not statement.deliveries))
        if delivery.name:
            restored = delivery.additions if delivery.reverts else ()
            statement.records.append(
                replace(
                    _create_record(delivery.name, digest),
                    previous=delivery.previous,
                    reverts=delivery.reverts,
                    restored_ids=pack_ids(item.block_id for item in restored).tobytes(),
                )
            )
    if record and not statement.deliveries:
        return record
    first = statement.deliveries[0]
    backlogs.check_previous(dataset, first.previous)
    backlogs.check_parent(
        dataset, [request.parent, *(item.parent for item in statement.deliveries)]
    )
    if (first.is_full_list or first.remove_globs) and not (first.parent or request.parent):
        backlogs.check_whole_parent(dataset, first)
    return statement


def _add_options(delivery: Delivery, request: CommitRequest, is_first: bool) -> Delivery:
    """Return `delivery` normalized, and with the options of `request` that apply to it."""
    globs = delivery.remove_globs + (request.remove if is_first else ())
    delivery = replace(
        delivery,
        remove_globs=globs,
        optional_globs=delivery.optional_globs if request.expect_rows is None else globs,
        reinstate=delivery.reinstate + request.reinstate,
        allow_repeats=delivery.allow_repeats + request.allow_repeats,
    )
    return normalize_delivery(delivery)


async def _find_unnamed_repetition(
    repository: Repository, dataset: DatasetRecord, request: CommitRequest
) -> str | None:
    """Return the snapshot that the request's delivery has made, if only its `parent` names it."""
    ids = ["none", *dataset.snapshots]
    if not request.deliveries or any(
        x.name or x.parent not in ids[:-1] for x in request.deliveries
    ):
        return None
    try:
        [delivery] = backlogs.order_deliveries(dataset.name, request.deliveries)
        delivery = await asyncio.to_thread(_add_options, delivery, request, is_first=True)
    except BacklogError:
        return None
    index = ids.index(delivery.parent or "")
    parent = Snapshot(dataset.name, "", ())
    if index:
        parent = await repository.load_snapshot(dataset.name, ids[index])
    snapshot = await repository.load_snapshot(dataset.name, ids[index + 1])
    is_counted = {request.expect_rows, delivery.row_count} <= {None, snapshot.row_count}
    is_repeated = is_counted and await asyncio.to_thread(has_result, delivery, parent, snapshot)
    return snapshot.id if is_repeated else None


def _check_removals(options: Delivery, changes: DiskChanges) -> list[Obstacle]:
    """Check the globs of a list or a scan, which may also match a worker-local location."""

    def iterate_names() -> Iterator[str]:
        for _, block in iterate_matches(changes.blocks, options.remove_globs):
            yield from list_committed_names(block)

    return check_globs(options, iterate_names())


async def _check_reused_key(
    repository: Repository,
    request: CommitRequest,
    earlier: CommitOutcome,
    inventories: Mapping[str, Inventory],
    cache: ReplicaCache,
    resolve: Callable[[CommitRequest, DiskChanges, PathIndex], Resolution],
) -> list[Obstacle]:
    """Return an obstacle if the files have changed since the `earlier` commit with this key.

    A name or a list of hashes identifies a delivery. An idempotency key only marks a retry, so its
    earlier snapshot must not hide a later change from a caller who has seen the latest one.
    """
    latest = repository.datasets[earlier.dataset].latest_snapshot
    is_job = request.request_id in repository.jobs
    if request.deliveries or request.name or has_all_hashes(request) or request.parent != latest:
        return []
    if request.idempotency_key == request.request_id or not (is_job or earlier.snapshot == latest):
        return []
    # Its other options describe a change to an earlier snapshot.
    request = (
        replace(request, remove=(), reinstate=()) if earlier.snapshot == latest else CommitRequest()
    )
    changes = await cache.compare_disks(repository, earlier.dataset, inventories)
    paths = await cache.index_paths(earlier.dataset, changes.blocks)
    delivery = (await asyncio.to_thread(resolve, request, changes, paths)).delivery

    def iterate_paths(delivery: Delivery) -> Iterator[str]:
        """Yield those of the added and the removed blocks, without the renamed ones."""
        if delivery.is_full_list:
            listed = {item.path: item.block_id for item in delivery.additions}.items()
            known = {block.path: block.id for block in changes.blocks.iterate_blocks()}.items()
            yield from {path for path, _ in listed ^ known}
            return
        removed = set(delivery.removals)
        yield from (item.path for item in delivery.additions if item.block_id not in removed)
        removed.difference_update(item.block_id for item in delivery.additions)
        yield from (changes.blocks[key].path for key in removed)

    return await asyncio.to_thread(
        report_examples,
        "conflicting_delivery",
        f"The idempotency key belongs to snapshot {earlier.snapshot}, and these files have changed",
        map(describe_path, iterate_paths(delivery) if delivery else ()),
        "If they are a finished delivery, commit it with a new --idempotency-key.",
    )


def _create_record(name: str, digest: str) -> DeliveryRecord:
    return DeliveryRecord(name=name, digest=digest, snapshot="", sequence=0, committed_at=0.0)


def _create_difference(
    request: CommitRequest,
    deliveries: Sequence[Delivery],
    resolution: Resolution,
    changes: DiskChanges,
    candidate: Candidate,
) -> Difference:
    dataset = changes.replicas.dataset
    dataset = replace(dataset, table_state=resolution.tables or dataset.table_state)
    statements: list[Delivery | CommitRequest] = [*deliveries, request]
    column_types = dict(chain.from_iterable(item.column_types.items() for item in statements))
    request = replace(request, column_types=column_types)
    blocks = changes.blocks, candidate.changes.blocks
    globs = [delivery.allow_repeats for delivery in deliveries] or [()]
    reverted_id = deliveries[0].reverts if deliveries else None
    return dataclasses.replace(
        compute_difference(dataset, request, changes.replicas, changes.committed_ids, *blocks),
        allowances=create_allowances(globs, candidate.added_ids),
        reverted_columns=find_reverted_columns(dataset, reverted_id) if reverted_id else {},
    )


def _check_resolved_parent(difference: Difference, has_new_types: bool = False) -> list[Obstacle]:
    """A request that finds nothing to change cannot undo the commits after its `parent`.

    With a name, it would still take the rows of those commits for its own.
    """
    has_changes = difference.added or difference.dropped or difference.renamed or has_new_types
    try:
        if has_changes or difference.request.name:
            backlogs.check_parent(difference.dataset, [difference.request.parent])
    except BacklogError as error:
        return [error.obstacle]
    return []


@asynccontextmanager
async def _run_during_wait(
    function: Callable[[], _Result], delay_seconds: float
) -> AsyncIterator[asyncio.Task[_Result]]:
    """Call `function` in a thread, after `delay_seconds` or once the body has ended."""
    has_ended = asyncio.Event()

    async def run_function() -> _Result:
        with suppress(TimeoutError):
            await asyncio.wait_for(has_ended.wait(), delay_seconds)
        return await asyncio.to_thread(function)

    task = asyncio.create_task(run_function())
    try:
        yield task
    except BaseException:
        task.cancel()
        raise
    has_ended.set()


def _create_outcome(
    difference: Difference,
    changes: DiskChanges,
    candidate: Candidate,
    change: SchemaChange | None,
) -> CommitOutcome:
    """Return the response, whose `snapshot` is still the previous one."""
    dataset, committed_ids = difference.dataset, difference.committed_ids
    has_commits = bool(committed_ids)
    new_keys = changes.get_keys("new")  # a faster look-up than that of `committed_ids`
    outcome = add_changes(
        create_unchanged_outcome(dataset, dataset.latest_snapshot),
        difference.latest.entries,
        difference.blocks.entries,
        lambda key: has_commits and key not in new_keys and key in committed_ids,
    )
    column_types = change.list_changed_types() if change else {}
    if outcome.changes or (change and change.has_stated_change) or dataset.latest_snapshot is None:
        outcome = replace(outcome, status="committed", column_types=column_types)
    return add_findings(outcome, candidate.changes)


def _add_comparison(
    outcome: CommitOutcome, comparison: RowComparison, is_dry_run: bool
) -> CommitOutcome:
    outcome = replace(
        outcome, row_identity=comparison.row_identity, repeated_share=comparison.repeated_share
    )
    if comparison.obstacles:
        return replace(outcome, status="refused", obstacles=comparison.obstacles)
    return replace(outcome, status="dry_run") if is_dry_run else outcome


def _create_proposal(request: CommitRequest, resolution: Resolution) -> Delivery | None:
    """Return the resolver's delivery under a name, so that a user can commit it."""
    delivery = resolution.delivery
    if not delivery or len(delivery.additions) + len(delivery.removals) > _MAXIMUM_PROPOSAL_SIZE:
        return None
    name = request.name or f"after-{delivery.parent}"
    return replace(delivery, name=name, additions=tuple(delivery.additions))


def _list_next_members(difference: Difference) -> set[str]:
    """A worker that has lost its share of a shared location is no member any more."""
    dataset, blocks = difference.dataset, difference.blocks
    members = set(() if dataset.shared else dataset.members)
    return members | {
        worker
        for worker in difference.replicas.workers - members
        if any(get_file_identity(file) in blocks for file in difference.replicas.files[worker])
    }
