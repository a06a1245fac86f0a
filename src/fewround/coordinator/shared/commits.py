"""The scan of a commit in shared storage: a listing, whose files the workers then load."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from itertools import islice

from msgspec.structs import replace

from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.listings import find_parent
from fewround.coordinator.shared.backlogs import add_retained_files
from fewround.coordinator.shared.distributor import Distributor
from fewround.coordinator.shared.plans import SharePlan
from fewround.coordinator.shared.resolver import (
    SharedCommit,
    check_listing,
    check_options,
    describe_failure,
    join_reference_name,
)
from fewround.coordinator.shared.service import SharedDatasets
from fewround.coordinator.shared.workers import ListedFiles
from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT, Obstacle
from fewround.protocol.datasets import FileProblem, Inventory
from fewround.protocol.shares import Failure
from fewround.protocol.sources import Source
from fewround.store.repository import Repository

_MAXIMUM_FILE_COUNT = 1_000_000  # a listing is one message
_MAXIMUM_SHARE_COUNT = 100_000  # so is a worker's share, also after it has doubled
_MAXIMUM_SHARE_BYTES = MAXIMUM_MESSAGE_BYTES * 3 // 8  # of its sources, with their deletes


async def scan_location(
    service: SharedDatasets,
    distributor: Distributor,
    repository: Repository,
    request: CommitRequest,
) -> tuple[SharedCommit, dict[str, Inventory]] | list[Obstacle]:
    """Return the listing, and inventories whose active files are exactly its readable ones."""
    dataset = distributor.get_dataset()
    if obstacles := check_options(dataset, request):
        return obstacles
    request = join_reference_name(dataset, request)
    listed = await service.list_files(
        distributor, next(iter(request.table_versions.values()), None), request.allow_rollback
    )
    if isinstance(listed, Failure):
        return [describe_failure(listed)]
    if obstacles := check_listing(dataset, request, listed.listing):
        return obstacles
    worker_count = max(len(service.workers.list_responsive()), 1)
    if obstacles := _check_size(listed, worker_count):
        return obstacles
    listed = await add_retained_files(service, distributor, request.deliveries, listed)
    if isinstance(listed, Failure):
        return [describe_failure(listed)]
    for delivery in request.deliveries:
        if delivery.reverts in dataset.snapshots and (
            parent := find_parent(dataset, delivery.reverts)
        ):
            distributor.require_snapshot(await repository.load_snapshot(dataset.name, parent))
    distributor.is_committing = True
    try:
        distributor.require_files(listed)
        return await _wait_for_files(service, distributor, request, listed)
    finally:
        distributor.is_committing = False


def _check_size(listed: ListedFiles, worker_count: int) -> list[Obstacle]:
    byte_count, byte_limit = sum(map(len, listed.keys)), _MAXIMUM_SHARE_BYTES * worker_count
    if len(listed.keys) > (limit := min(_MAXIMUM_SHARE_COUNT * worker_count, _MAXIMUM_FILE_COUNT)):
        excess = f"{len(listed.keys):,} files, and the limit is {limit:,}"
    elif byte_count > byte_limit:
        excess = (
            f"{byte_count:,} bytes of paths of data files and their delete files, and the limit "
            f"is {byte_limit:,}"
        )
    else:
        return []
    message = f"The location has {excess} with {worker_count} workers. Compact it into fewer files."
    return [Obstacle("unsupported_table", message)]


async def _wait_for_files(
    service: SharedDatasets, distributor: Distributor, request: CommitRequest, listed: ListedFiles
) -> tuple[SharedCommit, dict[str, Inventory]] | list[Obstacle]:
    while True:
        await distributor.wait_for_plan()
        service.check_serving()
        if service.get_distributor(distributor.name) is not distributor:
            raise ApiError(
                "conflict", f"Dataset {distributor.name!r} has changed during the commit."
            )
        if not distributor.is_current or distributor.plan.is_loading:
            continue
        plan, sources, committed = distributor.plan, distributor.sources, distributor.committed
        failures = {key: item for key, item in plan.failures.items() if key in listed.keys}
        if obstacles := _check_failures(request, listed, failures, sources):
            return obstacles
        for key in plan.failures.keys() & listed.retained_keys:
            if not plan.failures[key].is_permanent:
                return [describe_failure(plan.failures[key])]
        scanned = await distributor.scan_workers()
        names = scanned.keys() & {worker.name for worker in service.workers.list_responsive()}
        inventories = {name: scanned[name] for name in sorted(names)}
        if await asyncio.to_thread(_has_listed_files, inventories, listed, plan, sources):
            problems = [FileProblem(sources[key].path, x.message) for key, x in failures.items()]
            commit = SharedCommit(listed, sources, plan.loaded, committed)
            return commit, _set_findings(inventories, listed, problems)


def _check_failures(
    request: CommitRequest,
    listed: ListedFiles,
    failures: Mapping[bytes, Failure],
    sources: Mapping[bytes, Source],
) -> list[Obstacle]:
    """Return an obstacle for each cause, except where the rules for plain files apply.

    A delivery needs only the files that it adds, and a scan reports those that are not Parquet.
    """
    is_plain = listed.listing.table is None
    keys_by_cause = defaultdict[str, list[bytes]](list)
    paths = {item.path for delivery in request.deliveries for item in delivery.additions}
    for key, failure in failures.items():
        is_needed = not request.deliveries or sources[key].path in paths
        if not is_plain or (is_needed and failure.cause != "invalid"):
            keys_by_cause[failure.cause].append(key)
    return [
        describe_failure(
            failures[min(keys)],
            tuple(islice(sorted(sources[key].path for key in keys), MAXIMUM_LISTED_FILE_COUNT)),
        )
        for _, keys in sorted(keys_by_cause.items())
    ]


def _has_listed_files(
    inventories: Mapping[str, Inventory],
    listed: ListedFiles,
    plan: SharePlan,
    sources: Mapping[bytes, Source],
) -> bool:
    """Return False if a worker has lost a file, or has joined with others, since `plan`."""
    files = [file for inventory in inventories.values() for file in inventory.files]
    retained_ids = {plan.loaded[key].block_id for key in listed.retained_keys if key in plan.loaded}
    if retained_ids and not retained_ids <= {file.block_id for file in files}:
        return False
    held = {(file.path, file.block_id) for file in files if file.is_live is None}
    keys = listed.keys & plan.loaded.keys()
    return held == {(sources[key].path, plan.loaded[key].block_id) for key in keys}


def _set_findings(
    inventories: Mapping[str, Inventory], listed: ListedFiles, problems: list[FileProblem]
) -> dict[str, Inventory]:
    """Give one worker the findings of the location. A file that another can read is no problem."""
    result = {name: replace(inventory, problems=()) for name, inventory in inventories.items()}
    for name in islice(result, 1):
        result[name] = replace(
            result[name],
            problems=tuple(sorted([*problems, *listed.listing.problems], key=lambda x: x.path)),
            temporary_paths=listed.listing.temporary_paths,
        )
    return result
