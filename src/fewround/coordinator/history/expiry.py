"""Which snapshots a vacuum expires, and which blocks only expired snapshots have."""

import asyncio
import posixpath
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence, Set

from msgspec.structs import replace

from fewround.block_ids import pack_ids
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.listings import group_tags
from fewround.coordinator.models.records import list_result_snapshots
from fewround.datasets.copies import get_file_identity
from fewround.datasets.globs import match_globs
from fewround.errors import abbreviate_names
from fewround.key_sets import NO_KEYS, KeySet
from fewround.protocol.api import FINAL_STATES
from fewround.protocol.block_table import Block
from fewround.protocol.datasets import Inventory, Snapshot
from fewround.protocol.history import RemainingFile, VacuumOutcome, VacuumRequest
from fewround.protocol.truncation import TruncatedList
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository


async def vacuum_dataset(
    repository: Repository, name: str, request: VacuumRequest
) -> tuple[VacuumOutcome, Set[str]]:
    """Expire snapshots as `request` states, and also return the ids of the erased blocks.

    The caller holds the dataset's commit lock.
    """
    dataset = repository.datasets[name]
    if request.parent not in (None, "none", *dataset.snapshots):
        raise ApiError("conflict", f"Dataset {name!r} has no snapshot {request.parent!r}.")
    erased, block_ids = await _find_erased_snapshots(repository, dataset, request.erase)
    if request.dry_run:
        return _plan_vacuum(repository, request, erased, dataset), block_ids
    outcomes = []

    def expire_snapshots(current: DatasetRecord) -> DatasetRecord:
        """This runs under the lock of all writes, so no job or result is saved meanwhile."""
        outcomes.append(outcome := _plan_vacuum(repository, request, erased, current))
        return _mark_expired(current, set(outcome.expired))

    await repository.update_dataset(name, expire_snapshots)
    return outcomes[0], block_ids


def add_remaining_files(
    outcome: VacuumOutcome,
    dataset: DatasetRecord,
    block_ids: Set[str],
    inventories: Mapping[str, Inventory],
) -> VacuumOutcome:
    """Return `outcome` with the files of `block_ids`, which include copies that a plan has made."""
    files = TruncatedList[RemainingFile](lambda file: f"{file.worker}\0{file.path}")
    for worker, inventory in inventories.items():
        paths = {
            posixpath.normpath(file.path)
            for file in inventory.files
            if get_file_identity(file) in block_ids
        }
        files.add_items(RemainingFile(worker, path) for path in paths)
    answering = {worker for worker, inventory in inventories.items() if not inventory.stall_reason}
    return replace(
        outcome,
        remaining_files=files.list_items(),
        omitted_count=files.omitted_count,
        silent_workers=sorted(set(dataset.members) - answering),
    )


def list_unfinished_jobs(repository: Repository, name: str) -> defaultdict[str, list[str]]:
    """Return the ids of the dataset's unfinished jobs by snapshot, which is "" before a commit."""
    job_ids = defaultdict(list)
    for job in repository.jobs.values():
        if job.dataset == name and job.status not in FINAL_STATES:
            job_ids[job.snapshot].append(job.job_id)
    return job_ids


async def load_needed_ids(repository: Repository, dataset: DatasetRecord) -> Set[str]:
    """Return the id of each block of a snapshot that has not expired."""
    ids = NO_KEYS

    def add_ids(known: KeySet, blocks: Iterable[Block]) -> KeySet:
        return known.add_packed(pack_ids(block.id for block in blocks).tobytes())

    async for _, changes in _iterate_changes(repository, dataset):
        ids = await asyncio.to_thread(add_ids, ids, (new for _, _, new in changes if new))
    return ids


def _plan_vacuum(
    repository: Repository, request: VacuumRequest, erased: Set[str], dataset: DatasetRecord
) -> VacuumOutcome:
    ids = list(dataset.snapshots)
    count = len(ids) if request.parent is None else ["none", *ids].index(request.parent)
    old_ids = set(ids[: max(count - request.keep, 0)] if request.keep else ())
    jobs = list_unfinished_jobs(repository, dataset.name)
    results, tags = list_result_snapshots(repository, dataset.name), group_tags(dataset)
    if job_ids := [job_id for key in erased for job_id in jobs[key]]:
        raise ApiError(
            "conflict",
            f"These unfinished jobs read files that --erase matches: {abbreviate_names(job_ids)}. "
            "Wait for them, or cancel them.",
        )
    live_ids = [key for key in ids if not dataset.is_expired(key)]
    expired, kept, overridden = [], {}, dict[str, list[str]]()
    for key in (key for key in live_ids if key in old_ids or key in erased):
        references = [f"tag {tag}" for tag in tags[key]] + [f"job {job}" for job in jobs[key]]
        is_kept = bool(references) or (key in results and not request.expire_results)
        references += [results[key]] if key in results else []
        if is_kept and key not in erased:
            kept[key] = references
        else:
            expired.append(key)
            overridden |= {key: references} if references else {}
    return VacuumOutcome(
        dataset=dataset.name,
        dry_run=request.dry_run,
        expired=expired,
        kept_count=len(live_ids) - len(expired),
        kept=kept,
        overridden=overridden,
    )


def _mark_expired(dataset: DatasetRecord, snapshot_ids: Set[str]) -> DatasetRecord:
    sequences = {key: record.sequence for key, record in dataset.snapshots.items()}
    last = max([dataset.expired_sequence, *(sequences[key] for key in snapshot_ids)])
    earlier = (key for key in sequences if sequences[key] <= last and key not in snapshot_ids)
    kept = frozenset(key for key in earlier if not dataset.is_expired(key))
    return replace(dataset, expired_sequence=last, kept_snapshots=kept)


async def _find_erased_snapshots(
    repository: Repository, dataset: DatasetRecord, globs: Sequence[str]
) -> tuple[set[str], set[str]]:
    """Return the snapshots with blocks that `globs` match and the latest lacks, and those blocks.

    A block that matches by its path in one snapshot is erased under its other paths too.
    """
    if not globs:
        return set(), set()
    matches: dict[str, set[str]] = {glob: set() for glob in globs}  # the ids of each

    def record_matches(blocks: Iterable[Block]) -> None:
        for block in blocks:
            for glob in globs:
                if match_globs([glob], [block.path, block.id]):
                    matches[glob].add(block.id)

    latest = None
    async for latest, changes in _iterate_changes(repository, dataset, dataset.snapshots):  # noqa: B007
        await asyncio.to_thread(record_matches, (new for _, _, new in changes if new))
    erased_ids = await asyncio.to_thread(_select_removed_ids, matches, latest)
    snapshot_ids = set()
    async for snapshot, _ in _iterate_changes(repository, dataset):
        if await asyncio.to_thread(any, map(snapshot.has_block, erased_ids)):
            snapshot_ids.add(snapshot.id)
    return snapshot_ids, erased_ids


def _select_removed_ids(matches: Mapping[str, Set[str]], latest: Snapshot | None) -> set[str]:
    """Return the matched ids that `latest` lacks. Raise `ApiError` if a glob has none."""
    removed_ids: set[str] = set()
    for glob, ids in matches.items():
        if not (removed := {key for key in ids if not (latest and latest.has_block(key))}):
            raise ApiError(
                "conflict",
                f"--erase {glob} matches only files of the latest snapshot. First commit a "
                "delivery that removes or replaces them."
                if ids
                else f"--erase {glob} matches no file of any snapshot. `fewround dataset files` "
                "lists their paths.",
            )
        removed_ids |= removed
    return removed_ids


async def _iterate_changes(
    repository: Repository, dataset: DatasetRecord, snapshot_ids: Iterable[str] | None = None
) -> AsyncIterator[tuple[Snapshot, Iterator[tuple[str, Block | None, Block | None]]]]:
    """Yield the snapshots, by default the unexpired ones, each with its changes since the last."""
    if snapshot_ids is None:
        snapshot_ids = [key for key in dataset.snapshots if not dataset.is_expired(key)]
    previous = Snapshot(dataset.name, "", ())
    async for snapshot in repository.iterate_snapshots(dataset, snapshot_ids):
        yield snapshot, snapshot.table.entries.compare_entries(previous.table.entries)
        previous = snapshot
