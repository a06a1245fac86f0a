"""Which snapshots a vacuum expires, and which blocks only expired snapshots have."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence, Set

from msgspec.structs import replace

from fewround.block_ids import pack_ids
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.listings import group_tags
from fewround.coordinator.models.records import list_result_snapshots, list_runs
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.errors import abbreviate_names
from fewround.key_sets import NO_KEYS, KeySet
from fewround.placement.erased_rows import Erasure
from fewround.protocol.api import FINAL_STATES
from fewround.protocol.block_map import BlockMap
from fewround.protocol.block_table import Block
from fewround.protocol.datasets import Snapshot
from fewround.protocol.history import VacuumOutcome, VacuumRequest
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository

_Changes = Iterator[tuple[str, HeldBlock | None, HeldBlock | None]]


async def vacuum_dataset(
    repository: Repository,
    name: str,
    request: VacuumRequest,
    superseded_names: Set[str] = frozenset(),
) -> tuple[VacuumOutcome, Erasure | None]:
    """Expire snapshots as `request` states, and also return what it erases.

    A glob may match only `superseded_names`. The caller holds the dataset's commit lock.
    """
    dataset = repository.datasets[name]
    if request.parent not in (None, "none", *dataset.snapshots):
        raise ApiError("conflict", f"Dataset {name!r} has no snapshot {request.parent!r}.")
    erasure = None
    if request.erase:
        erasure = await _find_erasure(repository, dataset, request, superseded_names)
    erased = erasure.snapshot_ids if erasure else frozenset()
    if request.dry_run:
        return _plan_vacuum(repository, request, erased, dataset), erasure
    outcomes = []

    def expire_snapshots(current: DatasetRecord) -> DatasetRecord:
        """This runs under the lock of all writes, so no job or result is saved meanwhile."""
        outcomes.append(outcome := _plan_vacuum(repository, request, erased, current))
        return mark_expired(current, set(outcome.expired))

    await repository.update_dataset(name, expire_snapshots)
    return outcomes[0], erasure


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


async def load_earlier_blocks(
    repository: Repository, dataset: DatasetRecord
) -> BlockMap[HeldBlock]:
    """Return the blocks of unexpired snapshots that the latest lacks, with their last holders."""
    blocks = BlockMap(HeldBlock)

    def apply_changes(known: BlockMap[HeldBlock], changes: _Changes) -> BlockMap[HeldBlock]:
        pairs = ((key, None if new else old) for key, old, new in changes)
        return known.apply_changes((key, old) for key, old in pairs if old or key in known)

    async for _, changes in _iterate_changes(repository, dataset):
        blocks = await asyncio.to_thread(apply_changes, blocks, changes)
    return blocks


async def select_snapshots_with_blocks(
    repository: Repository, snapshots: Iterable[tuple[str, str]], block_ids: Set[str]
) -> set[tuple[str, str]]:
    """Return the pairs of a dataset and a snapshot that have, or may have, any of `block_ids`."""
    selected = set()
    for name, snapshot_id in snapshots:
        if not (dataset := repository.datasets.get(name)):
            continue
        committed_ids = await repository.load_committed_ids(name)
        has_rows = await asyncio.to_thread(any, map(committed_ids.__contains__, block_ids))
        if has_rows and snapshot_id in dataset.snapshots:
            snapshot = await repository.load_snapshot(name, snapshot_id)
            has_rows = await asyncio.to_thread(any, map(snapshot.has_block, block_ids))
        if has_rows:
            selected.add((name, snapshot_id))
    return selected


def mark_expired(dataset: DatasetRecord, snapshot_ids: Set[str]) -> DatasetRecord:
    sequences = {key: record.sequence for key, record in dataset.snapshots.items()}
    last = max([dataset.expired_sequence, *(sequences[key] for key in snapshot_ids)])
    earlier = (key for key in sequences if sequences[key] <= last and key not in snapshot_ids)
    kept = frozenset(key for key in earlier if not dataset.is_expired(key))
    return replace(dataset, expired_sequence=last, kept_snapshots=kept)


def _list_known_snapshots(dataset: DatasetRecord, request: VacuumRequest) -> list[str]:
    """Return the snapshots up to `request.parent`, so that a delayed request expires no more."""
    ids = list(dataset.snapshots)
    return ids if request.parent is None else ids[: ["none", *ids].index(request.parent)]


def _plan_vacuum(
    repository: Repository, request: VacuumRequest, erased: Set[str], dataset: DatasetRecord
) -> VacuumOutcome:
    old_ids = set(_list_known_snapshots(dataset, request)[: -request.keep] if request.keep else ())
    jobs = list_unfinished_jobs(repository, dataset.name)
    readers = defaultdict(list, {key: [f"job {job}" for job in jobs[key]] for key in jobs})
    for run in list_runs(repository, dataset.name):
        if run.results is None:
            readers[run.target.snapshot].append(f"run {run.run_id}")
    results, tags = list_result_snapshots(repository, dataset.name), group_tags(dataset)
    if names := [name for key in erased for name in readers[key]]:
        raise ApiError(
            "conflict",
            "These unfinished jobs and runs read files that --erase matches: "
            f"{abbreviate_names(names)}. Wait for them, or cancel the jobs.",
        )
    live_ids = [key for key in dataset.snapshots if not dataset.is_expired(key)]
    expired, kept, overridden = [], {}, dict[str, list[str]]()
    for key in (key for key in live_ids if key in old_ids or key in erased):
        references = [f"tag {tag}" for tag in tags[key]] + readers[key]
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


async def _find_erasure(
    repository: Repository,
    dataset: DatasetRecord,
    request: VacuumRequest,
    superseded_names: Set[str],
) -> Erasure:
    """Return the removed blocks that `request.erase` names by id, or matches by a path.

    A block that matches by its path in one snapshot is erased under its other paths too.
    """
    matches: dict[str, set[str]] = {glob: set() for glob in request.erase}  # the ids of each
    known_ids, holders, snapshot_ids = _list_known_snapshots(dataset, request), set[str](), set()

    def record_matches(changes: _Changes) -> None:
        for block in filter(None, (new for _, _, new in changes)):
            names = list_committed_names(block)
            for glob, ids in matches.items():
                if glob == block.id or match_globs([glob], names):
                    ids.add(block.id)

    def record_holders(changes: _Changes) -> None:
        blocks = (new for _, _, new in changes if new and new.id in block_ids)
        holders.update(worker for block in blocks for worker in block.holders)

    current = []  # the latest snapshot that the request knew, and the latest one
    async for snapshot, changes in _iterate_changes(repository, dataset, known_ids):
        await asyncio.to_thread(record_matches, changes)
        current = [snapshot]
    if dataset.latest_snapshot:
        current.append(await repository.load_snapshot(dataset.name, dataset.latest_snapshot))
    block_ids = await asyncio.to_thread(_select_removed_ids, matches, current, superseded_names)
    async for snapshot, changes in _iterate_changes(repository, dataset, known_ids):
        await asyncio.to_thread(record_holders, changes)
        if await asyncio.to_thread(any, map(snapshot.has_block, block_ids)):
            snapshot_ids.add(snapshot.id)
    return Erasure(request.erase, block_ids, snapshot_ids, holders)


def _select_removed_ids(
    matches: Mapping[str, Set[str]], current: Sequence[Snapshot], superseded_names: Set[str]
) -> set[str]:
    """Return the matched ids that all of `current` lack. Raise `ApiError` if a glob has none."""
    removed_ids: set[str] = set()
    for glob, ids in matches.items():
        removed = {key for key in ids if not any(x.has_block(key) for x in current)}
        if not (removed or match_globs([glob], superseded_names)):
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
) -> AsyncIterator[tuple[Snapshot, _Changes]]:
    """Yield the snapshots, by default the unexpired ones, each with its changes since the last."""
    if snapshot_ids is None:
        snapshot_ids = [key for key in dataset.snapshots if not dataset.is_expired(key)]
    previous = BlockMap(HeldBlock)
    async for snapshot in repository.iterate_snapshots(dataset, snapshot_ids):
        entries = snapshot.table.entries.create_view(HeldBlock)
        yield snapshot, entries.compare_entries(previous)
        previous = entries
