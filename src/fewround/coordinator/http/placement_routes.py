"""The routes that plan copies, and that drain and retire workers."""

import asyncio
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass

from aiohttp import web

from fewround.coordinator import catalog
from fewround.coordinator.core.events import DrainingChanged
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.expiry import load_earlier_blocks
from fewround.coordinator.http.middleware import create_json_response, get_submitter
from fewround.coordinator.http.requests import read_query
from fewround.coordinator.http.route_table import Route
from fewround.coordinator.http.routes import (
    create_description_response,
    get_dataset_name,
    get_local_dataset_name,
)
from fewround.coordinator.jobs.output_records import list_needed_outputs, list_output_holders
from fewround.coordinator.leadership.leader import Leader
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.replicas import ReplicaIndex
from fewround.errors import abbreviate_names, suggest_match
from fewround.key_sets import NO_KEYS
from fewround.placement.last_copies import find_last_copies, may_hide_files
from fewround.placement.needed_copies import iterate_earlier_keys
from fewround.placement.rebalancing import plan_rebalancing
from fewround.placement.repair import plan_repair
from fewround.protocol.commit import DatasetDescription
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.messages import DirectoryReply
from fewround.protocol.placement import CopyPlan, DrainStatus, LastCopies
from fewround.store.audit_lines import audit_write
from fewround.store.changelog import NO_BLOCKS
from fewround.store.records import DatasetRecord, HeldBlock

_UNKNOWN_DIRECTORY = LastCopies(0, [], ["."], ["."])


@dataclass(frozen=True, slots=True)
class _Placement:
    """The result of a fresh scan of one dataset."""

    changes: DiskChanges
    leaving_workers: Set[str]  # the draining ones, and the retired ones that still answer
    needed_ids: Set[str]  # of the unexpired snapshots; empty if no worker has earlier blocks

    async def find_last_copies(
        self, leader: Leader, worker: str, reply: DirectoryReply | None
    ) -> LastCopies:
        replicas, name = self.changes.replicas, self.changes.replicas.dataset.name
        earlier: Iterable[tuple[str, HeldBlock]] = ()
        if await asyncio.to_thread(may_hide_files, self.changes, worker):
            blocks = await load_earlier_blocks(leader.repository, replicas.dataset)
            earlier = blocks.iterate_items()
        files: Iterable[FileEntry] = ()
        paths: Sequence[str] = reply.staging_paths.get(name, ()) if reply else ()
        if worker not in replicas.workers:
            files = (
                leader.driver.core.get_locations(name).inventories.get(worker, Inventory()).files
            )
            paths = leader.workers.get_refused_drain(worker).get(name, ())
        arguments = self.changes, worker, self.leaving_workers, self.needed_ids, earlier, files
        return await asyncio.to_thread(find_last_copies, *arguments, paths)


def create_placement_routes() -> list[Route]:
    return [
        Route(
            "GET",
            "/v1/datasets/{name}/plans/repair",
            _plan_repair,
            "Plan the copies that restore replicas and zones",
            CopyPlan,
        ),
        Route(
            "GET",
            "/v1/datasets/{name}/plans/rebalance",
            _plan_rebalancing,
            "Plan the copies that even the workers' load",
            CopyPlan,
        ),
        Route(
            "PUT",
            "/v1/workers/{worker}/drain",
            _drain_worker,
            "Drain a worker",
            DrainStatus,
            needs_quorum=False,
        ),
        Route(
            "DELETE",
            "/v1/workers/{worker}/drain",
            _undo_drain,
            "Undo a drain",
            DrainStatus,
            needs_quorum=False,
        ),
        Route(
            "DELETE",
            "/v1/datasets/{name}/workers/{worker}",
            _retire_worker,
            "End a worker's membership of a dataset",
            DatasetDescription,
            query=("if_silent", "allow_loss"),
            needs_quorum=False,
        ),
    ]


async def _plan_repair(request: web.Request, leader: Leader) -> web.Response:
    async with leader.listing_lock:
        placement = await _scan_placement(leader, get_local_dataset_name(request, leader))
        changes, zones = placement.changes, leader.workers.zones
        keys = await leader.replicas.find_single_zone_blocks(changes, zones) or set()
        arguments = changes, zones, keys, placement.leaving_workers, placement.needed_ids
        return await _report_plan(leader, await asyncio.to_thread(plan_repair, *arguments))


async def _plan_rebalancing(request: web.Request, leader: Leader) -> web.Response:
    async with leader.listing_lock:
        placement = await _scan_placement(leader, get_local_dataset_name(request, leader))
        arguments = placement.changes, leader.workers.zones, placement.leaving_workers
        return await _report_plan(leader, await asyncio.to_thread(plan_rebalancing, *arguments))


async def _report_plan(leader: Leader, plan: CopyPlan) -> web.Response:
    await leader.members.record_targets(plan.dataset, {copy.target for copy in plan.copies})
    return create_json_response(plan)


async def _drain_worker(request: web.Request, leader: Leader) -> web.Response:
    """The worker is draining before the check, so that two drains never count on each other."""
    worker = await _save_draining(request, leader, is_draining=True)
    repository, last_copies = leader.repository, {}
    reply, saved = await _list_directories(leader, worker), leader.workers.get_refused_drain(worker)
    for name in sorted(repository.datasets):
        async with leader.commit_locks[name]:  # a retirement in progress may count on `worker`
            dataset = repository.datasets.get(name)  # None if deleted during the wait
            if not dataset or dataset.shared:
                continue
            placement = await _scan_placement(leader, name)
        replicas = placement.changes.replicas
        if worker in replicas.dataset.list_holders() | replicas.workers:
            last_copies[name] = await placement.find_last_copies(leader, worker, reply)
        elif paths := saved.get(name):  # it was undeclared, or no scan made `worker` a holder
            is_retired = worker in replicas.dataset.retired_members
            last_copies[name] = LastCopies(0, [], [], [] if is_retired else paths)
    names = (*reply.datasets, *reply.other_directories) if reply else saved
    undeclared = [name for name in names if name not in repository.datasets]
    for name in undeclared:
        if not reply:
            last_copies[name] = LastCopies(0, [], [], saved[name])
        elif name in reply.other_directories:
            last_copies[name] = _UNKNOWN_DIRECTORY
        else:
            last_copies[name] = await _find_undeclared_copies(leader, name, worker, reply)
    last_copies = {name: found for name, found in last_copies.items() if found}
    refusal = {name: found.uncommitted_paths for name, found in last_copies.items()}
    await leader.workers.save_refused_drain(worker, refusal)
    # Without a refusal, no job publishes on `worker` after that write, so it precedes this list.
    reply = reply and await _list_directories(leader, worker)
    outputs = [output.path for output in list_needed_outputs(repository, worker, reply)]
    return create_json_response(
        DrainStatus(
            worker=worker,
            status="draining" if last_copies or outputs else "drained",
            last_copies=last_copies,
            undeclared_datasets=[name for name in undeclared if name in last_copies],
            outputs=outputs,
        )
    )


async def _list_directories(leader: Leader, worker: str) -> DirectoryReply | None:
    return (await leader.jobs.outputs.list_directories(worker=worker)).get(worker)


async def _find_undeclared_copies(
    leader: Leader, name: str, worker: str, reply: DirectoryReply
) -> LastCopies:
    dataset = DatasetRecord(name=name, worker_count=1, replica_count=1, worker_local_paths=False)
    scanned = await leader.driver.scan_dataset(name)
    inventories = {key: inventory for key, inventory in scanned.items() if not inventory.is_share}
    replicas = await asyncio.to_thread(ReplicaIndex, dataset, inventories)
    if worker not in replicas.workers:
        is_share = worker in scanned.keys() - inventories.keys()
        return LastCopies(0, []) if is_share else _UNKNOWN_DIRECTORY
    changes = await asyncio.to_thread(DiskChanges, replicas, NO_BLOCKS, NO_KEYS)
    leaving = set(leader.workers.draining_workers)
    for other in leader.repository.datasets.values():
        leaving.update(other.retired_members)
    arguments, paths = (changes, worker, leaving, NO_KEYS), reply.staging_paths.get(name, ())
    return await asyncio.to_thread(find_last_copies, *arguments, reported_paths=paths)


async def _undo_drain(request: web.Request, leader: Leader) -> web.Response:
    worker = await _save_draining(request, leader, is_draining=False)
    with audit_write("retirement_undone", submitter=get_submitter(request).name, worker=worker):
        names = await leader.repository.undo_retirements(worker)
    status = DrainStatus(worker=worker, status="active", restored_datasets=names)
    return create_json_response(status)


async def _save_draining(request: web.Request, leader: Leader, *, is_draining: bool) -> str:
    """Return the name of the request's worker."""
    worker, registry = request.match_info["worker"], leader.driver.core.registry
    known = leader.list_members() | registry.list_known_workers() | leader.workers.draining_workers
    known |= list_output_holders(leader.repository)
    for dataset in leader.repository.datasets.values():
        known |= dataset.list_holders().union(dataset.retired_members)
    if worker not in known:
        message = f"Worker {worker!r} is not a member of any dataset, and has not connected."
        raise ApiError("not_found", message + suggest_match(worker, known))
    if (worker in leader.workers.draining_workers) != is_draining:
        event = "drain_started" if is_draining else "drain_undone"
        with audit_write(event, submitter=get_submitter(request).name, worker=worker):
            await leader.workers.save_draining(worker, is_draining)
        leader.driver.handle_event(DrainingChanged(leader.workers.draining_workers))
    return worker


async def _retire_worker(request: web.Request, leader: Leader) -> web.Response:
    name, worker = get_dataset_name(request, leader), request.match_info["worker"]
    query = read_query(request)
    async with leader.commit_locks[name]:
        # The scan follows the wait for `commit_locks`, during which `worker` may return.
        placement = await _scan_placement(leader, name)
        replicas = placement.changes.replicas
        if worker in list_output_holders(leader.repository):  # `--overwrite` may wait for it
            await leader.repository.add_holders(name, {worker})
        else:
            get_local_dataset_name(request, leader)  # in shared storage, only outputs need this
        if worker not in (members := leader.repository.datasets[name].list_holders()):
            message = f"Worker {worker!r} is not a member of dataset {name!r}."
            raise ApiError("not_found", message + suggest_match(worker, members))
        if query.if_silent and worker in replicas.workers:
            message = f"Worker {worker!r} has returned since this request began."
            raise ApiError("conflict", f"{message} To retire it anyway, repeat the command.")
        if not query.allow_loss:
            reply, found = await _list_directories(leader, worker), LastCopies(0, [])
            if not replicas.dataset.shared:
                found = await placement.find_last_copies(leader, worker, reply)
                reply = reply and await _list_directories(leader, worker)
            held = list_needed_outputs(leader.repository, worker, reply)
            _check_last_copies(found, [x.path for x in held if x.dataset == name], worker, replicas)
        fields = {"dataset": name, "worker": worker, "allow_loss": query.allow_loss}
        with audit_write("worker_retired", submitter=get_submitter(request).name, **fields):
            await leader.repository.retire_worker(name, worker)
        leader.driver.core.get_locations(name).retired_workers.add(worker)
    return await create_description_response(leader, name)


def _check_last_copies(
    found: LastCopies, outputs: list[str], worker: str, replicas: ReplicaIndex
) -> None:
    is_answering, name = worker in replicas.workers, replicas.dataset.name
    if found.block_count:
        files = (
            f"{found.block_count:,} of the blocks of dataset {name!r}, such as "
            f"{found.blocks[0].path}"
        )
    elif found.unknown_paths:
        files = f"these temporary or unreadable files: {abbreviate_names(found.unknown_paths)}"
    elif found.uncommitted_paths:
        files = f"these uncommitted files: {abbreviate_names(found.uncommitted_paths)}"
    elif outputs:
        files = f"rows of these scored outputs: {abbreviate_names(outputs)}"
    else:
        return
    remedy = "Start the workers that are down."
    if is_answering:
        remedy = f"Run `fewround worker drain {worker}`, which names the remedy."
    elif found.block_count:
        remedy += " If a block is only in earlier snapshots, `dataset vacuum` can expire those."
    raise ApiError(
        "last_copies",
        f"Worker {worker!r} {'has' if is_answering else 'may have'} the last copy of {files}. "
        f"{remedy} To give them up, pass --allow-loss.",
    )


async def _scan_placement(leader: Leader, name: str) -> _Placement:
    inventories = await leader.driver.scan_dataset(name)
    for worker, inventory in inventories.items():
        await leader.members.record_inventory(name, worker, inventory)
    catalog.get_dataset(leader.repository, name)  # it may have been deleted during the scan
    changes = await leader.replicas.compare_disks(leader.repository, name, inventories)
    leaving = leader.workers.draining_workers.union(changes.replicas.dataset.retired_members)
    needed_ids: Set[str] = frozenset()
    if await asyncio.to_thread(any, iterate_earlier_keys(changes)):
        needed_ids = await leader.block_states.load_needed_ids(changes.replicas.dataset)
    return _Placement(changes, leaving, needed_ids)
