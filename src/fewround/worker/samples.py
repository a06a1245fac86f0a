"""Samples of row hashes for commits. Each range of a block is read once, and its sample saved."""

import asyncio
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import structlog
from msgspec import Struct

from fewround.columns.hashing import hash_rows
from fewround.errors import suggest_match
from fewround.protocol.datasets import RowRange
from fewround.protocol.messages import SampleReply, SampleRequest
from fewround.protocol.rows import Batch
from fewround.protocol.samples import (
    HASH_LIMIT,
    HashSettings,
    RowSample,
    merge_samples,
    pack_counts,
)
from fewround.storage.reader import BlockReader, BlockUnavailableError
from fewround.storage.scanner import Scanner
from fewround.storage.state_files import load_state, save_state

_SAMPLE_FORMAT = 3  # must change with the hash of a row
_RATE_MARGIN = 1.25  # a sample stays dense enough until the dataset has lost a third of its rows
_READ_TIMEOUT_SECONDS = 120.0  # for one batch; heartbeats continue while a disk hangs
_MAXIMUM_THREAD_COUNT = 8  # each holds all columns of one segment
_EXAMINED_ROW_COUNT = 4096  # of each batch, for the residue mask and for an identifier
_MINIMUM_IDENTIFIER_ROW_COUNT = 256  # fewer rows often differ by chance
_PANDAS_INDEX_PREFIX = "__index_level_"  # a rewrite adds such a column, or renumbers it

logger = structlog.get_logger()


class _KeyColumnError(Exception):
    pass


class _SavedSamples(Struct, array_like=True):
    settings: HashSettings
    samples: dict[RowRange, RowSample]


class SampleService:
    def __init__(self, scanner: Scanner, state_directory: Path, core_count: int) -> None:
        self._scanner = scanner
        # It has no cache, so that columns that no model uses evict none.
        self._reader = BlockReader(scanner, 0, digests_text=True)
        self._directory = state_directory / "samples"
        self._executor = ThreadPoolExecutor(min(core_count, _MAXIMUM_THREAD_COUNT))
        self._saved: dict[str, _SavedSamples] = {}  # by dataset
        self._locks: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)
        self._progress_time = 0.0

    async def answer_request(self, request: SampleRequest) -> SampleReply:
        self._progress_time = time.monotonic()
        reply = asyncio.ensure_future(asyncio.to_thread(self._create_reply, request))
        while not (await asyncio.wait([reply], timeout=_READ_TIMEOUT_SECONDS / 10))[0]:
            if time.monotonic() - self._progress_time > _READ_TIMEOUT_SECONDS:
                problem = f"A read took more than {_READ_TIMEOUT_SECONDS:.0f} s; check the disk."
                return SampleReply(request.request_id, [problem] * len(request.ranges))
        return reply.result()

    def _create_reply(self, request: SampleRequest) -> SampleReply:
        dataset = request.dataset
        maximum_hash = min(int(_RATE_MARGIN * request.maximum_hash), HASH_LIMIT - 1)
        with self._locks[dataset]:
            samples = self._load_samples(dataset, request.settings)
            results: dict[RowRange, RowSample | str] = {
                rows: sample.truncate(maximum_hash)
                for rows in request.ranges
                if (sample := samples.get(rows)) and sample.maximum_hash >= request.maximum_hash
            }
            missing = [rows for rows in request.ranges if rows not in results]
            if missing and request.reads_files:
                computed = self._executor.map(
                    lambda rows: self._sample_range(request, rows, maximum_hash), missing
                )
                results.update(zip(missing, computed, strict=True))
                self._saved[dataset].samples = {
                    rows: sample.truncate(maximum_hash)
                    for rows, sample in (samples | results).items()
                    if isinstance(sample, RowSample) and self._scanner.find_files(dataset, rows[0])
                }
                save_state(self._directory / dataset, self._saved[dataset], _SAMPLE_FORMAT)
        return SampleReply(request.request_id, [results.get(rows, "") for rows in request.ranges])

    def _load_samples(self, dataset: str, settings: HashSettings) -> dict[RowRange, RowSample]:
        saved = self._saved.get(dataset) or load_state(
            self._directory / dataset, _SavedSamples, _SAMPLE_FORMAT
        )
        if saved is None or saved.settings != settings:
            saved = _SavedSamples(settings, {})
        self._saved[dataset] = saved
        return saved.samples

    def _sample_range(
        self, request: SampleRequest, rows: RowRange, maximum_hash: int
    ) -> RowSample | str:
        """Return the sample, or the reason why there is none."""
        files = self._scanner.find_files(request.dataset, rows[0])
        names = request.settings.key_columns or (files[0].all_names if files else ())
        try:
            samples = []
            for batch in self._reader.iterate_batches(request.dataset, *rows, names):
                samples.append(sample_batch(batch, request.settings, maximum_hash))
                self._progress_time = time.monotonic()
        except (BlockUnavailableError, _KeyColumnError) as error:
            return str(error)
        except Exception as error:
            logger.exception("sample_failed", block_id=rows[0])
            # The exception's text could quote a row, so it stays in the worker's log.
            return f"{type(error).__name__}; the worker's log has the details."
        return merge_samples(samples)


def sample_batch(batch: Batch, settings: HashSettings, maximum_hash: int) -> RowSample:
    columns = {name: c for name, c in batch.columns.items() if c.kind != "unsupported"}
    for name in settings.key_columns:
        if name not in columns:
            problem = "has an unsupported type" if name in batch.columns else "is missing"
            hint = "" if name in batch.columns else suggest_match(name, batch.column_names)
            raise _KeyColumnError(
                f"The key column {name!r} {problem}.{hint} `dataset create --key` changes the key."
            )
    if not settings.key_columns:
        columns = {n: c for n, c in columns.items() if not n.startswith(_PANDAS_INDEX_PREFIX)}
    hashes = hash_rows(columns, batch.row_count, settings.salt)
    sampled, counts = np.unique(hashes[hashes <= maximum_hash], return_counts=True)
    examined = slice(None, None, -(-batch.row_count // _EXAMINED_ROW_COUNT))
    residues = hashes[examined] % np.uint64(63)
    has_identifier = batch.row_count >= _MINIMUM_IDENTIFIER_ROW_COUNT and any(
        column.kind in ("integer", "string")
        and (column.dictionary is None or len(column.dictionary) >= len(residues))
        and np.diff(np.sort(column.values[examined])).all()
        for column in columns.values()
    )
    residue_mask = int(np.bitwise_or.reduce(np.uint64(1) << residues))
    digest = int(hashes.sum()) % HASH_LIMIT
    return RowSample(
        maximum_hash, sampled.tobytes(), pack_counts(counts), digest, residue_mask, has_identifier
    )
