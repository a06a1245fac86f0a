"""One run of a program on a frame, with a manifest in which the frame is the only block."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from threadpoolctl import threadpool_limits

from fewround.errors import RefusalError
from fewround.notebook.frame_rows import BLOCK_ID, Frame
from fewround.passes.execution import run_request
from fewround.programs.execution import complete_result, resume_program
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.exchange import ROUND_NAME, Exchange, Program
from fewround.protocol.results import Coverage, ExchangeEntry, ManifestBlock, Result, RoundEntry
from fewround.protocol.tokens import compute_estimate_digest

_DATASET, _SNAPSHOT_ID, _WORKER = "frame", "1", "local"


def run_on_frame(program: Program, frame: Frame) -> Result:
    if not frame.row_count:
        raise RefusalError("invalid_value", "The frame has no rows.")
    job_id, started_at = secrets.token_hex(8), time.time()
    snapshot = Snapshot(_DATASET, _SNAPSHOT_ID, (Block(BLOCK_ID, BLOCK_ID, frame.row_count),))
    parts = frame.divide_rows()
    entries: list[ExchangeEntry] = []
    with threadpool_limits(1), ThreadPoolExecutor(len(parts)) as executor:
        step = resume_program(program, None, snapshot)
        while isinstance(step, Exchange):
            start_time = time.perf_counter()
            replies = [executor.submit(run_request, step.request, p, p.cache) for p in parts]
            aggregates = [reply.result() for reply in replies]
            seconds = time.perf_counter() - start_time
            entries.append(_describe_exchange(step, f"0/{job_id}/{len(entries)}", seconds, frame))
            step = resume_program(program, aggregates, snapshot)
    return complete_result(
        step,
        job_id,
        snapshot,
        submitted_at=started_at,
        started_at=started_at,
        exchanges=[entry for entry in entries if not isinstance(entry, RoundEntry)],
        rounds=[entry for entry in entries if isinstance(entry, RoundEntry)],
        blocks=[ManifestBlock(BLOCK_ID, BLOCK_ID, frame.row_count, (_WORKER,))],
    )


def _describe_exchange(
    exchange: Exchange, token_prefix: str, seconds: float, frame: Frame
) -> ExchangeEntry:
    digest = compute_estimate_digest(_DATASET, _SNAPSHOT_ID, exchange.details.get("estimate", ()))
    token = f"{token_prefix}/{digest}"
    entry_type: Any = RoundEntry if exchange.name == ROUND_NAME else ExchangeEntry
    entry: ExchangeEntry = entry_type(
        name=exchange.name,
        seconds=seconds,
        bytes=0,
        row_count=frame.row_count,
        token=token,
        contributions=[Coverage(_WORKER, token, [0], [])],
        **exchange.details,
    )
    return entry
