"""New files that repeat the rows of committed ones, as before a compaction deletes its input.

Equal row counts select the candidates, and the workers then hash their rows. A commit without
candidates reads no row. journal/commit-rules.md has the alternatives.
"""

import asyncio
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple

from fewround.coordinator.commit_obstacles import create_obstacle
from fewround.coordinator.core.events import JobOpened
from fewround.coordinator.errors import JobFailedError
from fewround.coordinator.execution import Execution
from fewround.coordinator.leader import Leader
from fewround.errors import RefusalError, abbreviate_names
from fewround.passes.fingerprints import FINGERPRINT_MODULUS, FingerprintRequest, read_fingerprints
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.exchange import Exchange, Program
from fewround.store.changelog import BlockTable
from fewround.store.records import HeldBlock

_PRIORITY = 1000  # the highest, since fits are refused until the commit ends
_DELAY_TIMEOUT_SECONDS = 10.0
_LEADERSHIP_CHECK_SECONDS = 1.0

ComputeFingerprints = Callable[[Snapshot], Awaitable[Mapping[str, int]]]


class Candidate(NamedTuple):
    """Committed and new blocks with the same total of rows."""

    inputs: tuple[HeldBlock, ...]
    outputs: tuple[HeldBlock, ...]


def find_candidates(previous: BlockTable, blocks: BlockTable) -> set[Candidate]:
    """Compare the new and the kept blocks of the dataset, and of its directories and workers."""
    new = [block for key, block in blocks.items() if key not in previous and block.row_count]
    if not new:
        return set()
    kept = [block for key, block in blocks.items() if key in previous and block.row_count]
    pairs = [(kept, new)]
    kept_by_directory = _group_by_directory(kept)
    for directory, outputs in _group_by_directory(new).items():
        committed = kept_by_directory[directory]
        if len(committed) < len(kept) or len(outputs) < len(new):
            pairs.append((committed, outputs))
        by_holder = _group_by_holder(committed)
        pairs += [(by_holder[name], held) for name, held in _group_by_holder(outputs).items()]
    return {
        Candidate(inputs, tuple(outputs))
        for committed, outputs in pairs
        if (inputs := _select_inputs(committed, outputs))
    }


def _group_by_directory(blocks: Iterable[HeldBlock]) -> defaultdict[str, list[HeldBlock]]:
    groups: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for block in blocks:
        groups[block.path.rpartition("/")[0]].append(block)
    return groups


def _group_by_holder(blocks: Iterable[HeldBlock]) -> defaultdict[str, list[HeldBlock]]:
    groups: defaultdict[str, list[HeldBlock]] = defaultdict(list)
    for block in blocks:
        for worker in block.holders:
            groups[worker].append(block)
    return groups


def _select_inputs(blocks: list[HeldBlock], outputs: list[HeldBlock]) -> tuple[HeldBlock, ...]:
    """Return `blocks`, or all those up to some size, if they have as many rows as `outputs`."""
    get_row_count = attrgetter("row_count")
    remaining_row_count, selected_count = sum(map(get_row_count, outputs)), 0
    for row_count, block_count in sorted(Counter(map(get_row_count, blocks)).items()):
        selected_count += block_count
        remaining_row_count -= row_count * block_count
        if remaining_row_count <= 0:
            break
    # Small files are compacted into fewer files, unlike an append that is as large as the last.
    if remaining_row_count or not (selected_count == len(blocks) or selected_count > len(outputs)):
        return ()
    return tuple(sorted(blocks, key=get_row_count)[:selected_count])


async def check_candidates(
    dataset: str, candidates: set[Candidate], compute_fingerprints: ComputeFingerprints
) -> Obstacle | None:
    blocks = {
        block.id: Block(block.id, block.path, block.row_count)
        for candidate in candidates
        for block in (*candidate.inputs, *candidate.outputs)
    }
    snapshot = Snapshot(dataset, "uncommitted", tuple(blocks[key] for key in sorted(blocks)))
    try:
        fingerprints = await compute_fingerprints(snapshot)
    except (RefusalError, JobFailedError) as error:
        paths = (block.path for block in snapshot.blocks)
        return create_obstacle("comparison_failed", paths=paths, examples=[str(error).rstrip(".")])

    def add_fingerprints(blocks: Sequence[HeldBlock]) -> int:
        return sum(fingerprints[block.id] for block in blocks) % FINGERPRINT_MODULUS

    repeated = [
        candidate
        for candidate in candidates
        if add_fingerprints(candidate.inputs) == add_fingerprints(candidate.outputs)
    ]
    if not repeated:
        return None
    inputs = [block for candidate in repeated for block in candidate.inputs]
    return create_obstacle(
        "repeated_rows",
        paths=(block.path for block in inputs),
        workers=(worker for block in inputs for worker in block.holders),
        examples=set(map(_describe_candidate, repeated)),
    )


def _describe_candidate(candidate: Candidate) -> str:
    inputs, outputs = (abbreviate_names(sorted(block.path for block in side)) for side in candidate)
    return f"{outputs} (the rows of {inputs})"


async def run_fingerprint_job(leader: Leader, snapshot: Snapshot) -> Mapping[str, int]:
    """Hash the rows of `snapshot` on the workers, in a job that is not saved."""
    job = JobOpened(
        job_id=f"commit-{secrets.token_hex(8)}",
        snapshot=snapshot,
        committed_ids=None,
        priority=_PRIORITY,
        submitted_at=time.time(),
        delay_timeout=_DELAY_TIMEOUT_SECONDS,
    )
    task = asyncio.create_task(Execution(leader.driver, job, _request_fingerprints(), set()).run())
    try:
        while not (await asyncio.wait([task], timeout=_LEADERSHIP_CHECK_SECONDS))[0]:
            await leader.repository.confirm_leadership()  # the job cannot finish after its term
    finally:
        task.cancel()
    leader.check_serving()  # a worker that connected meanwhile may know a later store
    fingerprints: dict[str, int] = task.result()["fingerprints"]
    return fingerprints


def _request_fingerprints() -> Program:
    aggregate = yield Exchange("fingerprints", FingerprintRequest())
    return {"fingerprints": read_fingerprints(aggregate)}
