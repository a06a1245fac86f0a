"""Commits and descriptions of datasets, from the repository and the workers' inventories."""

from collections.abc import Mapping

from msgspec.structs import replace

from fewround.coordinator.commit import plan_commit
from fewround.coordinator.commit_compactions import (
    ComputeFingerprints,
    check_candidates,
    find_candidates,
)
from fewround.coordinator.commit_survey import Survey, locate_blocks
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import BlockLocation, CommitOutcome, DatasetDescription
from fewround.protocol.datasets import Inventory
from fewround.store.changelog import count_rows
from fewround.store.repository import Repository


async def commit_dataset(
    repository: Repository,
    name: str,
    request: CommitRequest,
    inventories: Mapping[str, Inventory],
    compute_fingerprints: ComputeFingerprints | None = None,
) -> CommitOutcome:
    """Commit what the workers in `inventories` hold. Members that it lacks are silent.

    `compute_fingerprints` is None only if the inventories describe no real files.
    """
    dataset = repository.datasets[name]
    previous = await repository.load_blocks(dataset)
    committed_ids = await repository.load_committed_ids(name)
    plan = plan_commit(dataset, previous, committed_ids, request, inventories)
    if compute_fingerprints and not (request.is_result_stated or plan.outcome.obstacles):
        candidates = find_candidates(previous, plan.blocks)
        if candidates and (
            obstacle := await check_candidates(name, candidates, compute_fingerprints)
        ):
            return replace(plan.outcome, status="refused", obstacles=[obstacle])
    if plan.outcome.status in ("refused", "dry_run"):
        return plan.outcome
    dataset = await repository.commit_snapshot(dataset, plan.blocks, plan.members)
    return replace(plan.outcome, snapshot=dataset.latest_snapshot)


async def describe_dataset(
    repository: Repository, name: str, inventories: Mapping[str, Inventory]
) -> DatasetDescription:
    dataset = repository.datasets[name]
    blocks = await repository.load_blocks(dataset)
    survey = Survey(dataset, inventories)
    unknown = survey.blocks.keys() - blocks.keys()
    committed_ids = await repository.load_committed_ids(name) if unknown else frozenset()
    tombstones = {key for key in unknown if key in committed_ids}

    missing: list[BlockLocation] = []
    under_replicated: list[BlockLocation] = []
    for key, block in blocks.items():
        replica_count = survey.count_replicas(key)
        if replica_count >= dataset.replica_count:
            continue
        workers = survey.blocks[key].holders if key in survey.blocks else ()
        location = BlockLocation(block.path, block.id, block.row_count, workers, block.holders)
        (under_replicated if replica_count else missing).append(location)
    return DatasetDescription(
        name=name,
        worker_count=dataset.worker_count,
        replica_count=dataset.replica_count,
        worker_local_paths=dataset.worker_local_paths,
        members=list(dataset.members),
        silent_workers=survey.silent_workers,
        snapshot=dataset.latest_snapshot,
        block_count=len(blocks),
        row_count=count_rows(blocks),
        snapshots=[record.summary for record in reversed(dataset.snapshots.values())],
        missing=sorted(missing, key=lambda block: block.path),
        under_replicated=sorted(under_replicated, key=lambda block: block.path),
        uncommitted=locate_blocks(survey.blocks[key] for key in unknown - tombstones),
        tombstoned=locate_blocks(survey.blocks[key] for key in tombstones),
        unreadable=survey.unreadable + survey.stalled,
    )
