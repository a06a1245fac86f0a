"""New files that repeat the rows of committed ones, as before a compaction deletes its input.

Equal row counts select the candidates, and the workers then hash their rows. A commit without
candidates reads no row. journal/commit-rules.md has the alternatives.
"""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from itertools import groupby
from posixpath import dirname
from typing import NamedTuple

from fewround.blocks.fingerprints import FINGERPRINT_MODULUS, FingerprintRequest, read_fingerprints
from fewround.coordinator.commit_obstacles import create_obstacle
from fewround.coordinator.core.events import JobOpened
from fewround.coordinator.errors import JobFailedError
from fewround.coordinator.execution import Execution
from fewround.coordinator.leader import Leader
from fewround.errors import RefusalError, abbreviate_names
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
    outputs: defaultdict[tuple[str, ...], list[HeldBlock]] = defaultdict(list)
    for key in sorted(blocks.keys() - previous.keys()):
        for scope in _list_scopes(blocks[key]):
            outputs[scope].append(blocks[key])
    inputs: dict[tuple[str, ...], list[HeldBlock]] = {scope: [] for scope in outputs}
    for key, block in blocks.items() if outputs else ():
        if key in previous:
            for scope in _list_scopes(block):
                if scope in inputs:
                    inputs[scope].append(block)
    return {
        Candidate(smallest, tuple(new))
        for scope, new in outputs.items()
        if (smallest := _select_smallest(inputs[scope], sum(block.row_count for block in new)))
    }


def _list_scopes(block: HeldBlock) -> list[tuple[str, ...]]:
    if not block.row_count:
        return []
    directory = dirname(block.path)
    return [(), (directory,), *((directory, worker) for worker in block.holders)]


def _select_smallest(blocks: Sequence[HeldBlock], row_count: int) -> tuple[HeldBlock, ...]:
    """Return all blocks up to some size if they have `row_count` rows, as compactions choose."""
    selected: list[HeldBlock] = []
    ordered = sorted(blocks, key=lambda block: block.row_count)
    for size, group in groupby(ordered, key=lambda block: block.row_count):
        equal_blocks = list(group)
        selected += equal_blocks
        row_count -= size * len(equal_blocks)
        if row_count <= 0:
            break
    return () if row_count else tuple(selected)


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
        age=0.0,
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
