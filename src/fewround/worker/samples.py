"""Samples of row hashes for commits. Each range of a block is read once, and its sample saved."""

import asyncio
from collections import defaultdict
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from fewround.protocol.datasets import RowRange
from fewround.protocol.messages import HashSampleReply, HashSampleRequest
from fewround.protocol.samples import HASH_LIMIT, HashSettings, RowSample, add_rate_margin
from fewround.storage.scanner import Scanner
from fewround.storage.state_files import load_state, save_state
from fewround.worker.range_samples import HashSampler

_SAMPLE_FORMAT = 4  # must change with the hash of a row


class _SavedSamples(Struct, array_like=True):
    settings: HashSettings
    samples: dict[RowRange, RowSample]


class SampleService:
    def __init__(self, scanner: Scanner, state_directory: Path, sampler: HashSampler) -> None:
        self._scanner = scanner
        self._directory = state_directory / "samples"
        self._sampler = sampler
        self._saved: dict[str, _SavedSamples] = {}  # by dataset
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._replies: set[asyncio.Task[HashSampleReply]] = set()

    async def answer_request(self, request: HashSampleRequest) -> HashSampleReply:
        """If the call is cancelled, the samples are still saved for the next request."""
        reply = asyncio.create_task(self._create_reply(request))
        self._replies.add(reply)
        reply.add_done_callback(self._replies.discard)
        return await asyncio.shield(reply)

    async def _create_reply(self, request: HashSampleRequest) -> HashSampleReply:
        maximum_hash = add_rate_margin(request.maximum_hash)
        async with self._locks[request.dataset]:
            results = await asyncio.to_thread(self._find_samples, request, maximum_hash)
            missing = tuple(rows for rows in request.ranges if rows not in results)
            if missing and request.reads_files:
                computed = await self._sampler.sample_ranges(
                    replace(request, ranges=missing, maximum_hash=maximum_hash)
                )
                if isinstance(computed, str):
                    return HashSampleReply(request.request_id, [computed] * len(request.ranges))
                results.update(zip(missing, computed, strict=True))
                await asyncio.to_thread(self._save_samples, request.dataset, results, maximum_hash)
        return HashSampleReply(
            request.request_id, [results.get(rows, "") for rows in request.ranges]
        )

    def _find_samples(
        self, request: HashSampleRequest, maximum_hash: int
    ) -> dict[RowRange, RowSample | str]:
        samples = self._load_samples(request.dataset, request.settings)
        probe_digest = sum(request.probes) % HASH_LIMIT
        return {
            rows: sample.truncate(maximum_hash)
            for rows in request.ranges
            if (sample := samples.get(rows)) and sample.maximum_hash >= request.maximum_hash
            if not request.probes or sample.probe_digest == probe_digest
        }

    def _save_samples(
        self, dataset: str, results: dict[RowRange, RowSample | str], maximum_hash: int
    ) -> None:
        saved = self._saved[dataset]
        saved.samples = {
            rows: sample.truncate(maximum_hash)
            for rows, sample in (saved.samples | results).items()
            if isinstance(sample, RowSample) and self._scanner.find_files(dataset, rows[0])
        }
        save_state(self._directory / dataset, saved, _SAMPLE_FORMAT)

    def _load_samples(self, dataset: str, settings: HashSettings) -> dict[RowRange, RowSample]:
        saved = self._saved.get(dataset) or load_state(
            self._directory / dataset, _SavedSamples, _SAMPLE_FORMAT
        )
        if saved is None or saved.settings != settings:
            saved = _SavedSamples(settings, {})
        self._saved[dataset] = saved
        return saved.samples
