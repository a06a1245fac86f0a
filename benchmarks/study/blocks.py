"""Workers' rows in this process, and a driver that runs the estimator's programs on them."""

import math
from collections import Counter
from dataclasses import dataclass, field, replace

import numpy as np

from fewround.columns.operations import get_float_values, get_values
from fewround.kernels.selection import select_rows
from fewround.kernels.sums import compute_gradient
from fewround.model.families.families import get_family
from fewround.passes.binding.levels import RowTotals
from fewround.passes.encoded_rows import compute_column_sums
from fewround.passes.execution import run_request
from fewround.passes.newton.sums import SumsRequest
from fewround.passes.pilot.local_fits import PilotRequest
from fewround.passes.pilot.sampling import ExactScores, Sample, Sampler, Subsample
from fewround.passes.row_cache import RowCache, get_encoding_key
from fewround.passes.segment_sample import choose_segment_intervals
from fewround.protocol.aggregate import merge_aggregates, pack_result, unpack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.rows import Column

BATCH_ROW_COUNT = 2**20
RARE_LEVEL_SHARE = 1 / 256  # of a segment's sample, for each level that is rarer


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

    def choose_intervals(self, design, sampling, claim_count):
        """Return the sampling interval of the rows without a claim, and that of the others."""
        sampler = Sampler(design, sampling, self.row_count)
        if claim_count > max(sampler.event_allowance, sampler.event_share * self.row_count):
            return sampler.interval, math.ceil(claim_count * sampler.interval / self.row_count)
        return sampler.interval, 1

    def list_sampled_rows(self, counts, intervals):
        """Return the indices and weights of a sample with `counts` copies of the distinct rows."""
        indices = np.flatnonzero(counts)
        return indices, (counts * intervals)[indices]

    def draw_sample(self, design, sampling):
        generator, rows = np.random.default_rng(self.seed), self.batches[0]
        is_claim = get_values(rows.response) > 0
        claim_count = self.frequencies @ is_claim
        interval, claim_interval = self.choose_intervals(design, sampling, claim_count)
        intervals = np.where(is_claim, claim_interval, interval).astype(float)
        remaining = generator.binomial(self.frequencies, 1 / intervals)
        self.sampled_row_count = int(remaining.sum())
        subsamples = []
        for subsample_count in range(sampling.subsample_count, 0, -1):
            counts = generator.binomial(remaining, 1 / subsample_count)
            remaining = remaining - counts
            indices, weights = self.list_sampled_rows(counts, intervals)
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


class PackedCellBlock(CellBlock):
    """Imitates a worker with segments: its sample is far sparser, and every score is exact."""

    def choose_intervals(self, design, sampling, claim_count):
        row_count, boosts = self.row_count, np.ones(len(self.frequencies))
        for codes in map(get_values, self.batches[0].factors):
            shares = np.bincount(codes, self.frequencies)[codes] / row_count
            boosts = np.maximum(boosts, RARE_LEVEL_SHARE / shares)
        intervals = choose_segment_intervals(design, sampling, row_count, row_count, claim_count)
        return [np.maximum(interval / boosts, 1) for interval in intervals]

    def list_sampled_rows(self, counts, intervals):
        """Equal rows stay separate, since the forecast of the rounds reads their intervals."""
        return np.arange(len(counts)).repeat(counts), intervals.repeat(counts)

    def draw_sample(self, design, sampling):
        sample = replace(super().draw_sample(design, sampling), segment_row_count=self.row_count)
        if not sampling.has_exact_score:
            return sample
        return replace(sample, find_exact_scores=lambda: self.create_scores(design, sampling))

    def create_scores(self, design, sampling):
        rows, count = self.batches[0], sampling.subsample_count
        generator = np.random.default_rng([self.seed, 1])
        parts = generator.multinomial(self.frequencies, [1 / count] * count).T
        responses = get_float_values(rows.response)
        response_sums = np.array([compute_column_sums(design, rows, x * responses) for x in parts])
        family = get_family(design.specification)
        return ExactScores(response_sums, lambda x: compute_gradient(design, family, x, [rows]), 0)

    def iterate_thinned_rows(self, source, design, sampling, share):
        yield self.batches[0], 1.0

    def compute(self, request):
        reply = super().compute(request)
        self.sample_key = self.sample = None  # the samples of all workers would not fit in memory
        return reply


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
