"""The routes for a dataset's past, its retention and its settings."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from aiohttp import web
from msgspec.structs import asdict

from fewround.coordinator import catalog
from fewround.coordinator.commits.steps import run_commit
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history import listings
from fewround.coordinator.history.expiry import (
    mark_expired,
    select_snapshots_with_blocks,
    vacuum_dataset,
)
from fewround.coordinator.history.reverts import create_revert
from fewround.coordinator.history.settings import alter_dataset, check_deletion
from fewround.coordinator.history.tags import add_tag, remove_tag
from fewround.coordinator.http.middleware import create_json_response, get_submitter
from fewround.coordinator.http.requests import read_body
from fewround.coordinator.http.route_table import Route
from fewround.coordinator.http.routes import create_description_response, get_dataset_name
from fewround.coordinator.jobs.output_records import list_held_outputs, list_output_holders
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.models.records import list_dataset_prefixes
from fewround.placement.erased_rows import (
    Erasure,
    add_remaining_rows,
    list_linked_ids,
    list_superseded_names,
)
from fewround.protocol.commit import CommitOutcome, DatasetDescription
from fewround.protocol.datasets import Snapshot
from fewround.protocol.history import (
    BlockQuery,
    DatasetAlteration,
    History,
    RevertRequest,
    SnapshotDifference,
    TagRequest,
    VacuumOutcome,
    VacuumRequest,
)
from fewround.protocol.responses import BlockStateList, EmptyResponse, SnapshotFiles, SnapshotTag
from fewround.store.audit_lines import audit_write


def create_history_routes() -> list[Route]:
    return [
        Route("GET", "/v1/datasets/{name}/history", _get_history, "List the snapshots", History),
        Route(
            "GET",
            "/v1/datasets/{name}/files",
            _get_files,
            "List the files of a snapshot",
            SnapshotFiles,
            query=("snapshot",),
        ),
        Route(
            "GET",
            "/v1/datasets/{name}/diff",
            _get_difference,
            "Compare two snapshots",
            SnapshotDifference,
            query=("from", "to"),
        ),
        Route(
            "POST",
            "/v1/datasets/{name}/tags",
            _add_tag,
            "Tag a snapshot",
            SnapshotTag,
            body=TagRequest,
        ),
        Route(
            "DELETE",
            "/v1/datasets/{name}/tags/{tag}",
            _remove_tag,
            "Delete a tag",
            EmptyResponse,
            query=("snapshot",),
        ),
        Route(
            "POST",
            "/v1/datasets/{name}/reverts",
            _revert_delivery,
            "Undo a delivery",
            CommitOutcome,
            body=RevertRequest,
        ),
        Route(
            "POST",
            "/v1/datasets/{name}/vacuum",
            _vacuum_dataset,
            "Expire old snapshots",
            VacuumOutcome,
            body=VacuumRequest,
        ),
        Route(
            "POST",
            "/v1/datasets/{name}/block-states",
            _classify_blocks,
            "Ask which blocks a kept snapshot needs",
            BlockStateList,
            body=BlockQuery,
            role="read",
        ),
        Route(
            "PATCH",
            "/v1/datasets/{name}",
            _alter_dataset,
            "Change a dataset's settings",
            DatasetDescription,
            body=DatasetAlteration,
        ),
        Route(
            "DELETE",
            "/v1/datasets/{name}",
            _delete_dataset,
            "Delete a dataset",
            EmptyResponse,
            query=("parent",),
        ),
    ]


async def _get_history(request: web.Request, leader: Leader) -> web.Response:
    dataset = catalog.get_dataset(leader.repository, request.match_info["name"])
    return create_json_response(listings.describe_history(dataset))


async def _get_files(request: web.Request, leader: Leader) -> web.Response:
    dataset = catalog.get_dataset(leader.repository, request.match_info["name"])
    async with leader.listing_lock:
        snapshot = await _load_snapshot(request, leader, request.query.get("snapshot"))
        is_expired = dataset.is_expired(snapshot.id)
        content = await asyncio.to_thread(
            listings.encode_files, snapshot, is_expired, dataset.worker_local_paths
        )
    return create_json_response(content)


async def _get_difference(request: web.Request, leader: Leader) -> web.Response:
    async with leader.listing_lock:
        snapshot = await _load_snapshot(request, leader, request.query.get("to"))
        dataset = catalog.get_dataset(leader.repository, snapshot.dataset)
        previous = Snapshot(dataset.name, "", ())
        if (
            base := request.query.get("from", listings.find_parent(dataset, snapshot.id))
        ) is not None:
            previous = await _load_snapshot(request, leader, base)
        content = await asyncio.to_thread(listings.encode_difference, previous, snapshot)
    return create_json_response(content)


async def _add_tag(request: web.Request, leader: Leader) -> web.Response:
    tag: TagRequest = await read_body(request, leader)
    async with _change_dataset(
        request, leader, "tag_added", tag=tag.name, snapshot=tag.snapshot
    ) as name:
        dataset = await leader.repository.update_dataset(name, partial(add_tag, request=tag))
    return create_json_response(SnapshotTag(name, tag.name, dataset.tags[tag.name]))


async def _remove_tag(request: web.Request, leader: Leader) -> web.Response:
    tag, snapshot_id = request.match_info["tag"], request.query.get("snapshot")
    async with _change_dataset(request, leader, "tag_deleted", tag=tag) as name:
        await leader.repository.update_dataset(name, lambda d: remove_tag(d, tag, snapshot_id))
    return create_json_response({})


async def _revert_delivery(request: web.Request, leader: Leader) -> web.Response:
    name = get_dataset_name(request, leader)
    revert: RevertRequest = await read_body(request, leader)
    commit = await create_revert(leader.repository, name, revert)
    return create_json_response(await run_commit(leader, name, commit, get_submitter(request).name))


async def _vacuum_dataset(request: web.Request, leader: Leader) -> web.Response:
    vacuum: VacuumRequest = await read_body(request, leader)
    name, superseded = get_dataset_name(request, leader), set[str]()
    if vacuum.erase and any(
        x.added_ids for x in leader.repository.datasets[name].deliveries.values()
    ):
        inventories = await leader.driver.scan_dataset(name)
        changes = await leader.replicas.compare_disks(leader.repository, name, inventories)
        superseded = await asyncio.to_thread(list_superseded_names, changes)
    if vacuum.dry_run:
        outcome, erasure = await vacuum_dataset(leader.repository, name, vacuum, superseded)
    else:
        fields = {key: getattr(vacuum, key) for key in ("keep", "expire_results", "erase")}
        async with _change_dataset(request, leader, "dataset_vacuumed", **fields) as name:
            outcome, erasure = await vacuum_dataset(leader.repository, name, vacuum, superseded)
            if erasure and (distributor := leader.shared.get_distributor(name)):
                distributor.release_files()
    if erasure:
        outcome = await _add_remaining_rows(leader, outcome, erasure)
    return create_json_response(outcome)


async def _add_remaining_rows(
    leader: Leader, outcome: VacuumOutcome, erasure: Erasure
) -> VacuumOutcome:
    repository, name = leader.repository, outcome.dataset
    # `DirectoryReply.linked_ids` compares the last scans of all datasets.
    others = [key for key, item in repository.datasets.items() if key != name and not item.shared]
    inventories, *_ = await asyncio.gather(*map(leader.driver.scan_dataset, [name, *others]))
    directories = await leader.jobs.outputs.list_directories(name)
    changes = await leader.replicas.compare_disks(repository, name, inventories)
    catalog.get_dataset(repository, name)  # it may have been deleted during the scan
    dataset = mark_expired(changes.replicas.dataset, set(outcome.expired))  # for a dry run
    needed_ids = await leader.block_states.load_all_needed_ids(dataset)
    outputs = {
        worker: list_held_outputs(repository, worker, directories.get(worker))
        for worker in list_output_holders(repository).union(directories)
    }
    sources = {
        (x.dataset, x.snapshot) for held in outputs.values() for x in held if x.dataset != name
    }
    block_ids = await asyncio.to_thread(list_linked_ids, erasure, changes, directories)
    linked = await select_snapshots_with_blocks(repository, sources, block_ids)
    arguments = outcome, erasure, changes, needed_ids, directories, outputs, linked
    return await asyncio.to_thread(add_remaining_rows, *arguments)


async def _classify_blocks(request: web.Request, leader: Leader) -> web.Response:
    name = get_dataset_name(request, leader)
    query: BlockQuery = await read_body(request, leader)
    states = await leader.block_states.classify_blocks(name, query.ids, leader.commit_locks)
    return create_json_response(BlockStateList(states))


async def _alter_dataset(request: web.Request, leader: Leader) -> web.Response:
    alteration: DatasetAlteration = await read_body(request, leader)
    settings = {key: value for key, value in asdict(alteration).items() if value is not None}
    async with _change_dataset(request, leader, "dataset_altered", **settings) as name:
        await leader.repository.update_dataset(name, partial(alter_dataset, alteration=alteration))
    return await create_description_response(leader, name)


async def _delete_dataset(request: web.Request, leader: Leader) -> web.Response:
    check = partial(check_deletion, leader.repository, parent=request.query.get("parent"))
    async with _change_dataset(request, leader, "dataset_deleted") as name:
        await leader.repository.delete_dataset(name, check, list_dataset_prefixes(name))
        leader.under_replicated_counts.pop(name, None)
        leader.missing_counts.pop(name, None)
        leader.single_zone_counts.pop(name, None)
    return create_json_response({})


@asynccontextmanager
async def _change_dataset(
    request: web.Request, leader: Leader, event: str, **fields: object
) -> AsyncIterator[str]:
    """Yield the dataset's name while no commit runs, and log the write in this context."""
    name = get_dataset_name(request, leader)
    async with leader.commit_locks[name]:
        catalog.get_dataset(leader.repository, name)  # it may have been deleted during the wait
        with audit_write(event, submitter=get_submitter(request).name, dataset=name, **fields):
            yield name


async def _load_snapshot(request: web.Request, leader: Leader, requested: str | None) -> Snapshot:
    dataset = catalog.get_dataset(leader.repository, request.match_info["name"])
    if not (snapshot_id := catalog.resolve_snapshot(dataset, requested)):
        raise ApiError("not_found", f"Dataset {dataset.name!r} has no snapshot yet.")
    return await leader.repository.load_snapshot(dataset.name, snapshot_id)
