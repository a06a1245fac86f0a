"""The steps of a commit on the leader: its attempts, the comparison of rows, and its outcome."""

import asyncio
import dataclasses
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from fewround.coordinator import metrics
from fewround.coordinator.access.audit import audit_logger
from fewround.coordinator.commits.hashing.collector import HashSampleCollector
from fewround.coordinator.commits.hashing.deferred import DeferredComparisons
from fewround.coordinator.commits.sources import DiskSource, select_source
from fewround.coordinator.commits.transaction import (
    RowComparison,
    commit_dataset,
    load_committed_outcome,
    record_members,
)
from fewround.coordinator.connections.worker_settings import WorkerSettings
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.coordinator.shared.resolver import SharedCommit
from fewround.coordinator.shared.service import SharedDatasets
from fewround.datasets.difference import Difference
from fewround.datasets.schema_rule import SchemaChange
from fewround.errors import abbreviate_names
from fewround.lru import LruCache
from fewround.placement.zones import has_zones
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import OrderedBlocks
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Inventory, Snapshot
from fewround.store.changelog import compute_snapshot_id
from fewround.store.repository import Repository

OnCandidate = Callable[[Snapshot], None]

# With more changed blocks, a job's plan would compete with the commit's threads for the interpreter
# lock and for memory, which makes each of its steps a long stall.
_MAXIMUM_CANDIDATE_CHANGE_COUNT = 2**16
_RESCAN_SECONDS = 0.25  # between the scans that wait for a holder
_AWAITED_CODES = {"missing_blocks", "storage_unavailable"}


class Leader(Protocol):
    """What a commit needs of the leader, whose jobs commit too."""

    repository: Repository
    driver: Driver
    hash_samples: HashSampleCollector
    deferred_comparisons: DeferredComparisons
    replicas: ReplicaCache
    commit_locks: defaultdict[str, asyncio.Lock]
    under_replicated_counts: dict[str, int]
    missing_counts: dict[str, int | None]
    single_zone_counts: dict[str, int | None]
    workers: WorkerSettings
    shared: SharedDatasets
    refused_commits: LruCache[tuple[str, str], CommitOutcome]  # by dataset and `request_id`
    accepted_commits: LruCache[tuple[str, str], CommitOutcome]  # those that made a snapshot

    def check_serving(self) -> None: ...

    def broadcast_leader_state(self) -> None: ...

    def prepare_snapshot(self, dataset: str, snapshot_id: str) -> None: ...


async def run_commit(
    leader: Leader,
    name: str,
    request: CommitRequest,
    submitter: str | None,
    on_candidate: OnCandidate = lambda _: None,
) -> CommitOutcome:
    """Commit `request`, waiting up to its `availability_timeout` for the holders of added blocks.

    Other commits may run during that wait. `on_candidate` gets the snapshot that the commit would
    make, whenever new files are being read, unless the commit changes many committed blocks.
    """
    disks = DiskSource(leader.repository, leader.driver, name)
    commit_inventories = partial(
        _commit_inventories, leader, name, request, submitter, on_candidate, disks
    )
    deadline = time.monotonic() + (0 if request.dry_run else request.availability_timeout)
    while True:
        async with leader.commit_locks[name]:
            # The leadership may have ended during the wait for `commit_locks`.
            await leader.repository.confirm_leadership()
            if earlier := await _find_earlier_outcome(leader, name, request):
                return earlier
            source = select_source(leader.repository, leader.shared, name, disks)
            outcome = await source.commit_files(request, commit_inventories)
            codes = {obstacle.code for obstacle in outcome.obstacles}
            is_waiting = codes and codes <= _AWAITED_CODES
            if not is_waiting or time.monotonic() >= deadline:
                await _record_outcome(leader, request, outcome)
                break
        await asyncio.sleep(_RESCAN_SECONDS)
    if outcome.under_replicated_count is not None:
        leader.under_replicated_counts[name] = outcome.under_replicated_count
        leader.missing_counts[name] = outcome.missing_count or 0
        leader.single_zone_counts[name] = outcome.single_zone_count
    elif outcome.status == "unchanged":  # a repeated request
        dataset = leader.repository.datasets[name]
        outcome = replace(
            outcome,
            under_replicated_count=leader.under_replicated_counts.get(name),
            missing_count=None if dataset.shared else leader.missing_counts.get(name) or None,
            single_zone_count=leader.single_zone_counts.get(name)
            if has_zones(dataset, leader.workers.zones)
            else None,
        )
    if not request.dry_run:
        await report_outcome(leader.repository, request, outcome, submitter)
    leader.broadcast_leader_state()
    if outcome.status == "committed" and outcome.snapshot:
        leader.prepare_snapshot(name, outcome.snapshot)
    return outcome


async def report_outcome(
    repository: Repository, request: CommitRequest, outcome: CommitOutcome, submitter: str | None
) -> None:
    """Write the metric and the audit line of a commit without a snapshot, which logs itself."""
    if outcome.status == "refused":
        names = [item.name for item in request.deliveries] or filter(None, [request.name])
        subject = abbreviate_names(map(repr, names))
        causes = " ".join(f"{item.code}: {item.message}" for item in outcome.obstacles)
        message = f"Delivery {subject}: {causes}" if subject else causes
        await metrics.record_failure(repository, outcome.dataset, "refused_commit", message)
    if outcome.status != "committed":
        audit_logger.info(
            f"commit_{outcome.status}",
            submitter=submitter,
            dataset=outcome.dataset,
            snapshot=outcome.snapshot,
            codes=sorted({obstacle.code for obstacle in outcome.obstacles}),
        )


async def _find_earlier_outcome(
    leader: Leader, name: str, request: CommitRequest
) -> CommitOutcome | None:
    """Return the outcome of the first copy of a retransmitted request."""
    if not request.request_id:
        return None
    deleted = leader.repository.datasets[name].deleted_snapshots.values()
    if any(record.request_id == request.request_id for record in deleted):
        raise ApiError(
            "conflict",
            f"A commit with request_id {request.request_id!r} was made before dataset {name!r} was "
            "deleted. To commit to the new dataset, repeat the command.",
        )
    key = name, request.request_id
    return (
        leader.accepted_commits.get_value(key)  # with its scan's findings
        or await load_committed_outcome(leader.repository, *key)
        # A delayed duplicate must not commit after its client saw that nothing has changed.
        or leader.refused_commits.get_value(key)  # with its lists of files
        or leader.repository.refusals.find_outcome(*key)
    )


async def _record_outcome(leader: Leader, request: CommitRequest, outcome: CommitOutcome) -> None:
    """Keep `outcome` for the retransmissions of `request`. A job's status has its own."""
    if not request.request_id or request.request_id in leader.repository.jobs:
        return
    key = outcome.dataset, request.request_id
    if outcome.status == "committed":
        leader.accepted_commits.put_value(key, outcome)
    elif not (request.dry_run or (outcome.status == "unchanged" and outcome.delivery)):
        await leader.repository.save_refusal(request.request_id, outcome)
        leader.refused_commits.put_value(key, outcome)


def _create_candidate(difference: Difference, change: SchemaChange) -> Snapshot:
    dataset, schema = difference.dataset, change.schema if change.is_changed else None
    snapshot_id = compute_snapshot_id(dataset, difference.blocks, schema)
    schema = dataset.get_schema(dataset.latest_snapshot) if schema is None else schema
    return Snapshot(dataset.name, snapshot_id, OrderedBlocks(difference.blocks), schema)


async def _commit_inventories(
    leader: Leader,
    name: str,
    request: CommitRequest,
    submitter: str | None,
    on_candidate: OnCandidate,
    disks: DiskSource,
    inventories: dict[str, Inventory],
    shared: SharedCommit | None = None,
) -> CommitOutcome:
    leader.check_serving()  # a worker that connected during the scan may know a later store

    async def compare_rows(difference: Difference, change: SchemaChange) -> RowComparison:
        def report_candidate() -> None:
            if len(difference.dropped) + len(difference.renamed) <= _MAXIMUM_CANDIDATE_CHANGE_COUNT:
                on_candidate(_create_candidate(difference, change))

        store_id = leader.repository.store_revision.store_id
        comparison = await leader.hash_samples.compare_rows(
            leader.driver,
            store_id,
            difference,
            change,
            report_candidate,
        )
        await disks.confirm_absences()
        leader.check_serving()
        deferred = leader.deferred_comparisons.create_record(
            difference.dataset, difference.allowances.globs, comparison.is_complete
        )
        return dataclasses.replace(comparison, deferred=deferred)

    # Includes the inventories that jobs have scanned.
    locations = leader.driver.core.get_locations(name)
    absent = locations.inventories.keys() - inventories.keys() - locations.retired_workers
    await record_members(leader.repository, name, {w: locations.inventories[w] for w in absent})
    return await commit_dataset(
        leader.repository,
        name,
        request,
        inventories,
        compare_rows,
        leader.replicas,
        submitter,
        leader.workers.zones,
        shared,
    )
