"""Reads ranges of blocks on one core, and samples the hashes of their rows."""

import asyncio
import time
from collections.abc import Callable
from typing import Protocol

import numpy as np
import structlog

from fewround.columns.hashing import hash_rows
from fewround.errors import suggest_match
from fewround.protocol.datasets import RowRange
from fewround.protocol.messages import HashSampleRequest
from fewround.protocol.rows import Batch
from fewround.protocol.samples import (
    HASH_LIMIT,
    PROBE_COUNT,
    Hashes,
    HashSettings,
    RowSample,
    merge_samples,
    pack_counts,
)
from fewround.storage.file_index import FileIndex
from fewround.storage.reader import BlockReader, BlockUnavailableError
from fewround.worker.read_timeout import READ_TIMEOUT_SECONDS, wait_for_reader

_EXAMINED_ROW_COUNT = 4096  # of each batch, for the residue mask and for an identifier
_MINIMUM_IDENTIFIER_ROW_COUNT = 256  # fewer rows often differ by chance
_PROBE_MASK = 2**20 - 1
_PANDAS_INDEX_PREFIX = "__index_level_"  # a rewrite adds such a column, or renumbers it

logger = structlog.get_logger()


class _KeyColumnError(Exception):
    pass


class HashSampler(Protocol):
    async def sample_ranges(self, request: HashSampleRequest) -> list[RowSample | str] | str:
        """Return each range's sample or the reason why there is none, or one reason for all."""


class RangeSampler:
    def __init__(self, files: FileIndex) -> None:
        self._files = files
        # It has no cache, so that columns that no model uses evict none.
        self._reader = BlockReader(files, 0, digests_text=True)

    async def sample_ranges(self, request: HashSampleRequest) -> list[RowSample | str] | str:
        progress_time = time.monotonic()

        def record_progress() -> None:
            nonlocal progress_time
            progress_time = time.monotonic()

        results = (self._sample_range(request, rows, record_progress) for rows in request.ranges)
        thread = asyncio.get_running_loop().run_in_executor(None, lambda: list(results))
        if (samples := await wait_for_reader(thread, lambda: progress_time)) is None:
            return f"A read took more than {READ_TIMEOUT_SECONDS:.0f} s; check the disk."
        return samples

    def _sample_range(
        self, request: HashSampleRequest, rows: RowRange, on_progress: Callable[[], None]
    ) -> RowSample | str:
        files = self._files.find_files(request.dataset, rows[0])
        names = request.settings.key_columns or (files[0].all_names if files else ())
        try:
            samples = []
            for batch in self._reader.iterate_batches(request.dataset, *rows, names):
                samples.append(
                    sample_batch(batch, request.settings, request.maximum_hash, request.probes)
                )
                on_progress()
        except (BlockUnavailableError, _KeyColumnError) as error:
            return str(error)
        except Exception as error:
            logger.exception("sample_failed", block_id=rows[0])
            # The exception's text could quote a row, so it stays in the worker's log.
            return f"{type(error).__name__}; the worker's log has the details."
        return merge_samples(samples)


def sample_batch(
    batch: Batch, settings: HashSettings, maximum_hash: int, probes: tuple[int, ...] = ()
) -> RowSample:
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
    lowest = sampled if len(sampled) >= PROBE_COUNT else np.unique(hashes)
    return RowSample(
        maximum_hash,
        sampled.tobytes(),
        pack_counts(counts),
        digest,
        residue_mask,
        has_identifier,
        tuple(lowest[:PROBE_COUNT].tolist()),
        _find_probes(hashes, np.array(probes, np.uint64)) if probes else (),
        sum(probes) % HASH_LIMIT,
    )


def _find_probes(hashes: Hashes, probes: Hashes) -> tuple[int, ...]:
    """A table of the probes' low bits spares sorting all but a few of the `hashes`."""
    is_candidate = np.zeros(_PROBE_MASK + 1, np.bool_)
    is_candidate[probes.view(np.int64) & _PROBE_MASK] = True
    candidates = hashes[is_candidate[hashes.view(np.int64) & _PROBE_MASK]]
    return tuple(np.intersect1d(candidates, probes).tolist())
