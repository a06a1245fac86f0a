"""Workers' rows in this process, and a driver that runs the estimator's programs on them."""

import math
from collections import Counter
from dataclasses import dataclass, field, replace

import numpy as np

from fewround.columns.operations import get_values
from fewround.kernels.selection import select_rows
from fewround.passes.binding.levels import RowTotals
from fewround.passes.execution import run_request
from fewround.passes.newton.sums import SumsRequest
from fewround.passes.pilot.local_fits import PilotRequest
from fewround.passes.pilot.sampling import Sample, Sampler, Subsample
from fewround.passes.row_cache import RowCache, get_encoding_key
from fewround.protocol.aggregate import merge_aggregates, pack_result, unpack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.rows import Column

BATCH_ROW_COUNT = 2**20


class RowBlock(RowCache):
    """Encoded rows, as their own cache. Every request runs as it does on a worker."""

    def __init__(self, rows, indices):
        super().__init__()
        self.indices, self.row_count = indices, len(indices)
        self.seed = int(indices[0]) if len(indices) else 0
        self.read_row_count = 0
        self.batches = [
            select_rows(rows, indices[start : start + BATCH_ROW_COUNT])
            for start in range(0, len(indices), BATCH_ROW_COUNT)
        ]

    @property
    def totals(self):
        """The study uses neither an `alpha` nor the log-likelihood."""
        return RowTotals(self.row_count, self.row_count)

    def check_interrupt(self):
        pass

    def iterate_encoded_batches(self, source, design, keeps_zero_rows=False):
        self.read_row_count += self.row_count
        return enumerate(self.batches, self.seed << 16)

    def draw_sample(self, design, sampling):
        sampler = Sampler(design, sampling, self.row_count)
        for seed, batch in enumerate(self.batches, self.seed << 16):
            sampler.add_batch(batch, seed)
        return sampler.create_sample()

    def compute(self, request):
        return run_request(request, self, self)


class CellBlock(RowBlock):
    """Poisson rows as the frequency of each distinct row, which gives the same sums.

    The product samples row by row, so this class draws the frequencies of such a sample instead.
    """

    def __init__(self, distinct_rows, frequencies, seed):
        indices = np.flatnonzero(frequencies)
        super().__init__(distinct_rows, indices)
        self.frequencies, self.seed = frequencies[indices], int(seed)
        self.row_count = int(self.frequencies.sum())
        self.batches = [replace(self.batches[0], weights=Column("float", 1.0 * self.frequencies))]
        self.sampled_row_count = 0

    def draw_sample(self, design, sampling):
        generator, rows = np.random.default_rng(self.seed), self.batches[0]
        sampler = Sampler(design, sampling, self.row_count)
        interval = sampler.interval
        is_claim = get_values(rows.response) > 0
        claim_count, claim_interval = self.frequencies @ is_claim, 1
        if claim_count > max(sampler.event_allowance, sampler.event_share * self.row_count):
            claim_interval = math.ceil(claim_count * interval / self.row_count)
        intervals = np.where(is_claim, float(claim_interval), float(interval))
        remaining = generator.binomial(self.frequencies, 1 / intervals)
        self.sampled_row_count = int(remaining.sum())
        subsamples = []
        for subsample_count in range(sampling.subsample_count, 0, -1):
            counts = generator.binomial(remaining, 1 / subsample_count)
            remaining = remaining - counts
            indices = np.flatnonzero(counts)
            weights = (counts * intervals)[indices]
            batch = replace(select_rows(rows, indices), weights=Column("float", weights))
            segments = np.zeros(len(indices), np.uint8)
            subsamples.append(Subsample(batch, weights, segments) if len(indices) else None)
        return Sample(subsamples, self.row_count)

    def compute(self, request):
        if not getattr(request, "sampling", None):
            return super().compute(request)
        key = (get_encoding_key(request.design), request.sampling)
        if key != self.sample_key:
            self.read_row_count += 0 if request.reads_all_rows else self.row_count
            self.sample_key, self.sample = key, self.draw_sample(request.design, request.sampling)
        result = unpack_result(super().compute(request), request.create_result())
        if fits := result if isinstance(request, PilotRequest) else getattr(result, "fits", None):
            scale = self.sampled_row_count / max(fits.sample_row_count, 1)
            fits.sample_row_count *= scale
            fits.evaluated_row_count *= scale
        elif isinstance(request, SumsRequest):
            result.sample_row_count = self.sampled_row_count
        return pack_result(result)


@dataclass
class Cost:
    exchange_counts: Counter = field(default_factory=Counter)
    byte_count: int = 0  # to and from one worker
    read_count: float = 0.0  # passes that read all rows


class Driver:
    """Runs programs. Exact sums do not depend on the blocks, so they use the pooled rows."""

    def __init__(self, pooled, blocks=()):
        self.pooled, self.blocks = pooled, blocks
        self._round_replies = {}

    def run_program(self, program, cost=None):
        cost, aggregate = cost or Cost(), None
        while True:
            try:
                exchange = program.send(aggregate)
            except StopIteration as stop:
                return stop.value
            replies = self._compute_replies(exchange.request, cost)
            cost.exchange_counts[exchange.name] += 1
            cost.byte_count += len(encode_value(exchange.request)) + len(encode_value(replies[0]))
            aggregate = merge_aggregates(replies)

    def discard_samples(self):
        for block in self.blocks:
            block.sample_key = None

    def _compute_replies(self, request, cost):
        if getattr(request, "sampling", None):
            for block in self.blocks:
                block.read_row_count = 0
            replies = [block.compute(request) for block in self.blocks]
            read_row_count = sum(block.read_row_count for block in self.blocks)
            cost.read_count += read_row_count / self.pooled.row_count
            return replies
        cost.read_count += 1
        if not isinstance(request, SumsRequest):
            return [self.pooled.compute(request)]
        key = encode_value(request)
        if key not in self._round_replies:
            self._round_replies[key] = self.pooled.compute(request)
        return [self._round_replies[key]]
