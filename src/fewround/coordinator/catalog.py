"""Look-ups in the repository that answer an unknown name with an API error."""

import asyncio
from collections.abc import Iterator, Mapping
from itertools import chain
from posixpath import dirname

import msgspec

from fewround.coordinator.errors import ApiError
from fewround.coordinator.manifests.assignments import Assignment, decode_entry, find_checkpoint
from fewround.coordinator.manifests.block_lists import BlockLists
from fewround.coordinator.manifests.compact import convert_to_compact
from fewround.coordinator.manifests.full import expand_result, insert_blocks
from fewround.errors import abbreviate_names, suggest_match
from fewround.protocol.api import AnySubmission, JobStatus
from fewround.protocol.block_table import sort_blocks
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.job_kinds import JOB_KINDS, list_fit_references
from fewround.protocol.results import FitResult, ManifestForm
from fewround.protocol.saved_fits import SavedFit, extract_saved_fit, has_equal_claim_total
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository


def get_dataset(repository: Repository, name: str) -> DatasetRecord:
    if name not in repository.datasets:
        hint = suggest_match(name, repository.datasets) or (
            f" The datasets are: {abbreviate_names(sorted(repository.datasets)) or 'none'}."
        )
        raise ApiError("not_found", f"There is no dataset {name!r}.{hint}")
    return repository.datasets[name]


def get_job(repository: Repository, job_id: str) -> JobStatus:
    if job_id not in repository.jobs:
        hint = suggest_match(job_id, repository.jobs) or " `fewround jobs` lists the jobs."
        raise ApiError("not_found", f"There is no job {job_id!r}.{hint}")
    return repository.jobs[job_id]


def resolve_snapshot(dataset: DatasetRecord, requested: str | None) -> str:
    """Return the snapshot's id, which is empty if nothing is committed yet.

    `requested` is "latest", a snapshot's id or a delivery's name.
    """
    if requested is None or requested == "latest":
        return dataset.latest_snapshot or ""
    if requested in dataset.snapshots:
        return requested
    if delivery := dataset.deliveries.get(requested):
        if delivery.is_superseded:
            raise ApiError(
                "not_found",
                f"Delivery {requested!r} has no snapshot of its own, because it was committed in a "
                f"backlog. The snapshot of the whole backlog is {delivery.snapshot}.",
            )
        return delivery.snapshot
    raise ApiError(
        "not_found",
        f"Dataset {dataset.name!r} has no snapshot {requested!r}. "
        f"`fewround dataset show {dataset.name}` lists its snapshots.",
    )


async def load_fits(repository: Repository, submission: AnySubmission) -> dict[str, SavedFit]:
    """Return each fit of `list_fit_references`, from the submission or from its job."""
    return {
        name: await _load_fit(repository, fit) if isinstance(fit, str) else fit
        for name, fit in list_fit_references(submission).items()
    }


async def list_new_blocks(
    repository: Repository, previous: SavedFit, snapshot: Snapshot
) -> list[Block] | None:
    """Return the blocks that the snapshot of `previous` lacks, or None if it is not stored."""
    dataset = repository.datasets.get(previous.dataset)
    if dataset is None or previous.snapshot not in dataset.snapshots:
        return None
    known = await repository.load_snapshot(previous.dataset, previous.snapshot)
    return await asyncio.to_thread(lambda: list(sort_blocks(_subtract_blocks(snapshot, known))))


def _subtract_blocks(snapshot: Snapshot, known: Snapshot) -> Iterator[Block]:
    """Yield the blocks with rows that `snapshot` has and `known` lacks."""
    changes = snapshot.table.entries.compare_entries(known.table.entries)
    added = (block for _, old, block in changes if block and not old)  # no list of renamed ones
    return (block for block in added if block.row_count and not known.has_block(block.id))


async def find_severity_blocks(
    repository: Repository, fits: Mapping[str, SavedFit], snapshot: Snapshot
) -> frozenset[str]:
    """Return the ids of the blocks whose rows may be in the severity fit's snapshot alone."""
    if (severity := fits.get("severity")) is None:
        return frozenset()
    frequency = fits["fit"]
    others = (severity.dataset, severity.snapshot), (snapshot.dataset, snapshot.id)
    if (frequency.dataset, frequency.snapshot) in others:
        return frozenset()
    new_blocks = await list_new_blocks(repository, frequency, snapshot)
    dataset = repository.datasets.get(severity.dataset)
    has_same_claims = severity.dataset != snapshot.dataset and has_equal_claim_total(
        frequency, severity
    )
    if new_blocks is None or dataset is None or severity.snapshot not in dataset.snapshots:
        if has_same_claims:
            return frozenset()
        blocks = snapshot.blocks if new_blocks is None else new_blocks  # a fit's are unknown
        return await asyncio.to_thread(lambda: frozenset(x.id for x in blocks if x.row_count))
    # Only a commit that removed the severity fit's own blocks shows that their rows have left.
    records = dataset.snapshots
    is_earlier = severity.dataset == frequency.dataset and any(
        name == dataset.name and records[key].sequence < records[frequency.snapshot].sequence
        for name, key in others
    )
    known = await repository.load_snapshot(frequency.dataset, frequency.snapshot)
    fitted = await repository.load_snapshot(severity.dataset, severity.snapshot)

    def select_blocks() -> frozenset[str]:
        lost = [x for x in _subtract_blocks(fitted, known) if not snapshot.has_block(x.id)]
        rewrites: list[Block] = []
        if lost and not has_same_claims:
            rewrites = _find_rewrites(lost, new_blocks, known) if is_earlier else new_blocks
        shared = [block for block in new_blocks if fitted.has_block(block.id)]
        return frozenset(block.id for block in shared + rewrites)

    return await asyncio.to_thread(select_blocks)


def _find_rewrites(lost: list[Block], new_blocks: list[Block], known: Snapshot) -> list[Block]:
    """Return the `new_blocks` with a path, directory or row counts of `lost` that `known` lacks."""

    def list_features(block: Block) -> tuple[str, str, int]:
        return block.path, dirname(block.path), block.row_count

    features = set(chain.from_iterable(map(list_features, lost)))
    features.difference_update(
        chain.from_iterable(map(list_features, known.table.iterate_blocks()))
    )
    row_counts = {block.row_count for block in lost}
    if not row_counts <= {block.row_count for block in new_blocks}:  # some recur by chance
        features -= row_counts
    return [block for block in new_blocks if not features.isdisjoint(list_features(block))]


async def _load_fit(repository: Repository, job_id: str) -> SavedFit:
    job = get_job(repository, job_id)
    if (JOB_KINDS[job.kind].result_type, job.status) != (FitResult, "complete"):
        message = f"Job {job_id} is a {job.status} {job.kind} job; a complete fit is required."
        raise ApiError("conflict", message)
    content = await load_stored_result(repository, job_id)
    return extract_saved_fit(msgspec.json.decode(content, type=FitResult))


async def render_result(
    repository: Repository, job: JobStatus, stored: bytes, manifest: ManifestForm, lists: BlockLists
) -> bytes:
    """Return a complete job's document in a form other than the one in which it is `stored`."""
    snapshot = await repository.load_snapshot(job.dataset, job.snapshot)
    if not job.assignment_log:
        content = await asyncio.to_thread(insert_blocks, stored, snapshot, lists)
        return (
            content if manifest == "full" else await asyncio.to_thread(convert_to_compact, content)
        )
    try:
        encoded = await repository.load_assignments(job)
    except KeyError:
        raise ApiError("not_found", f"Job {job.job_id} was deleted.") from None
    entries, logs = list(map(decode_entry, encoded)), {}
    for index in set(job.assignment_indices):
        log = entries[: index + 1]
        first_id = log[find_checkpoint(log)].checkpoint_snapshot or ""
        logs[index] = log, await repository.load_snapshot(job.dataset, first_id)

    def expand_document() -> bytes:
        assignments = {
            index: Assignment(log, lists.list_checkpoint_ids(first))
            for index, (log, first) in logs.items()
        }
        return expand_result(
            stored, snapshot, [assignments[x] for x in job.assignment_indices], lists
        )

    return await asyncio.to_thread(expand_document)


async def load_stored_result(repository: Repository, job_id: str) -> bytes:
    try:
        return await repository.load_result(job_id)
    except KeyError:
        raise ApiError("not_found", f"Job {job_id} was deleted.") from None
