"""One run of a program on a frame, with a manifest in which the frame is the only block."""

import secrets
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import msgspec
import numpy as np
import xxhash
from threadpoolctl import threadpool_limits

from fewround.columns.hashing import hash_rows
from fewround.errors import RefusalError
from fewround.model.sketch import SketchKey
from fewround.notebook.frame_rows import Frame, FramePart
from fewround.passes.binding.levels import LevelsRequest
from fewround.passes.execution import run_request
from fewround.programs.execution import complete_result, resume_program
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.exchange import ROUND_NAME, Exchange, Program
from fewround.protocol.results import (
    FRAME_BLOCK_ID,
    Coverage,
    ExchangeEntry,
    FitResult,
    ManifestBlock,
    Result,
    RoundEntry,
)
from fewround.protocol.saved_fits import DataIdentity, join_frame_digests
from fewround.protocol.tokens import compute_estimate_digest
from fewround.results.checksums import add_checksum

_DATASET, _SNAPSHOT_ID, _WORKER = "frame", "1", "local"
_get_key = partial(SketchKey, b"frame")  # public, because no reply leaves the process


def _create_snapshot(frame: Frame) -> Snapshot:
    block = Block(FRAME_BLOCK_ID, FRAME_BLOCK_ID, frame.row_count)
    return Snapshot(_DATASET, _SNAPSHOT_ID, (block,))


def run_on_frame(program: Program, frame: Frame) -> Result:
    if not frame.row_count:
        raise RefusalError("invalid_value", "The frame has no rows.")
    job_id, started_at = secrets.token_hex(8), time.time()
    snapshot, parts = _create_snapshot(frame), frame.divide_rows()
    entries: list[ExchangeEntry] = []
    column_names: set[str] = set()
    with threadpool_limits(1), ThreadPoolExecutor(len(parts)) as executor:
        step = resume_program(program, None, snapshot)
        while isinstance(step, Exchange):
            start_time = time.perf_counter()
            replies = [
                executor.submit(run_request, step.request, p, p.cache, _get_key) for p in parts
            ]
            aggregates = [reply.result() for reply in replies]
            seconds = time.perf_counter() - start_time
            entries.append(_describe_exchange(step, f"0/{job_id}/{len(entries)}", seconds, frame))
            if isinstance(step.request, LevelsRequest) and step.request.specification:
                column_names.update(step.request.list_columns())
            step = resume_program(program, aggregates, snapshot)
        sums = list(executor.map(partial(_sum_row_hashes, sorted(column_names)), parts))
    is_premium_part = isinstance(step, FitResult) and step.model.link == "log"
    result = complete_result(
        step,
        job_id,
        snapshot,
        submitted_at=started_at,
        started_at=started_at,
        exchanges=[entry for entry in entries if not isinstance(entry, RoundEntry)],
        rounds=[entry for entry in entries if isinstance(entry, RoundEntry)],
        blocks=[ManifestBlock(FRAME_BLOCK_ID, FRAME_BLOCK_ID, frame.row_count, (_WORKER,))],
        column_digests=_merge_row_hashes(sums),
        numeric_digests=_hash_numeric_columns(frame) if is_premium_part else {},
    )
    return add_checksum(result)


def identify_frame(frame: Frame) -> DataIdentity:
    digests = join_frame_digests(frame.row_count, {"numeric": _hash_numeric_columns(frame)})
    return DataIdentity(_DATASET, _SNAPSHOT_ID, digests)


def _hash_numeric_columns(frame: Frame) -> dict[str, str]:
    """Return digests that identify `frame` although two models read different columns of it."""
    return {
        name: xxhash.xxh3_64_hexdigest(np.ascontiguousarray(values).data)
        for name, values in frame.iterate_numeric_columns()
    }


def _merge_row_hashes(sums: Sequence[Counter[str]]) -> dict[str, str]:
    return {name: f"{sum(x[name] for x in sums) % 2**64:016x}" for name in sums[0]}


def _sum_row_hashes(column_names: Sequence[str], part: FramePart) -> Counter[str]:
    """The sum over all parts depends on each column's values and their order, and nothing else."""
    sums: Counter[str] = Counter()
    for batch in part.iterate_batches(column_names, False):
        multipliers = np.arange(batch.start, batch.start + batch.row_count, dtype=np.uint64) * 2 + 1
        for name, column in batch.columns.items():
            sums[name] += int(hash_rows({"": column}, batch.row_count, 0) @ multipliers)
    return sums


def _describe_exchange(
    exchange: Exchange, token_prefix: str, seconds: float, frame: Frame
) -> ExchangeEntry:
    digest = compute_estimate_digest(_DATASET, _SNAPSHOT_ID, exchange.details.estimate or ())
    token = f"{token_prefix}/{digest}"
    entry_type: Any = RoundEntry if exchange.name == ROUND_NAME else ExchangeEntry
    entry: ExchangeEntry = entry_type(
        name=exchange.name,
        seconds=seconds,
        bytes=0,
        row_count=frame.row_count,
        token=token,
        contributions=[Coverage(_WORKER, token, [0], [])],
        **msgspec.to_builtins(exchange.details),
    )
    return entry
