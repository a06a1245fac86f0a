"""The exact variances and traces of two wide factors, from solutions for random right sides.

Let C be the covariance of the smaller block, and let F extend its vectors to all parameters. The
completion differs from the exact inverse only in F C F'. A *probe* is a right side r with the
covariance M, the block's matrix without the other factor. Then (F C r)(F M⁻¹ r)' has the mean
F C F'. The same product for the completion has a known mean, so only their difference is sampled.

Probes come in pairs, the cosine and the sine of one frequency, which are drawn without replacement.
So the sampling error is estimated from the pairs, and is 0 once all frequencies are drawn.
"""

import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from scipy.special import stdtrit

from fewround.model.design.penalty import Mask
from fewround.model.design.wide_terms import IndexArray
from fewround.model.matrices import Decomposition
from fewround.programs.wide.accuracy import Variances, compute_variances
from fewround.programs.wide.exact_curvature import PRECISION_BITS, ExactCurvature, sum_products
from fewround.programs.wide.information import Information
from fewround.programs.wide.posterior import Posterior
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

INITIAL_PAIR_COUNT = 8

_BATCH_ENTRY_COUNT = 2**20  # parameters times probes
_VARIANCE_TOLERANCE = 0.014  # relative, at `_TAIL_PROBABILITY`; it is 0.7% of a standard error
# Of each variance, on each side: 4 standard deviations, and 3.3 for the few dense ones.
_TAIL_PROBABILITY, _DENSE_TAIL_PROBABILITY = 3e-5, 5e-4
# A solution ends with one step of the completion, which may change a variance by this share.
_LAST_STEP_SHARE = 0.005
# Of a probe's residual. A direction that the iterations have not reached adds about 1 to it.
_RESIDUAL_SQUARE = 0.25
_STRENGTH_TOLERANCE, _MINIMUM_TRACE_TOLERANCE = 5e-4, 1e-7  # of the errors that residuals leave
_SOLUTION_TOLERANCE = 3e-3  # for one parameter
# The errors of a probe's first two products only perturb it. Most large fits need no others.
_ROUNDED_PAIR_COUNT, _ROUNDED_SHARE, _FIRST_PRECISION_BITS = 32, 0.2, 7
_DEGREES_OF_FREEDOM_TOLERANCE = 3e-3  # relative: a standard deviation, also of the residual ones
_WEAK_DEGREES_OF_FREEDOM = 1e-3
_SIGNIFICANT_CORRECTION = 3.0  # of a weak term's trace, in standard errors


class Probes:
    """The samples for one `information`. `posterior` is its completion at some strengths."""

    def __init__(self, posterior: Posterior, information: Information) -> None:
        self._posterior, self._structure = posterior, posterior.objective.structure
        self.curvature = ExactCurvature(posterior.objective, information, posterior.curvature)
        self._completed = compute_variances(posterior, information, 0.0)
        parameters, dense_count = self.curvature.parameters, self._structure.dense_count
        self._basis = _FourierBasis(parameters.stop - parameters.start)
        self._batch_size = max(_BATCH_ENTRY_COUNT // (2 * self._structure.size), INITIAL_PAIR_COUNT)
        # Its columns combine the dense parameters, and are orthonormal in the completion.
        self._whitening = Decomposition(self._completed.dense).inverse_root
        # The sampled variances are those of the coefficients, and then those of the combinations.
        self._baseline = np.append(self._completed.coefficients, np.ones(dense_count))
        self._clear_samples()

    def _clear_samples(self) -> None:
        self._sums, self._squares = np.zeros((2, len(self._baseline)))
        self._dense_sums = np.zeros((self._structure.dense_count,) * 2)
        self._traces = np.zeros((0, len(self._posterior.objective.strengths)))  # by pair

    @property
    def pair_count(self) -> int:
        return len(self._traces)

    @property
    def completed_posterior(self) -> Posterior:
        return self._posterior

    def draw_pairs(self, pair_count: int) -> Steps[None]:
        """Add pairs until there are `pair_count`, or all.

        The errors of rounded probes do not cancel as more pairs are drawn, so many replace them.
        """
        rounded_limit = min(_ROUNDED_PAIR_COUNT, _ROUNDED_SHARE * self._basis.pair_count)
        if self.pair_count <= rounded_limit < pair_count:
            self._clear_samples()
        bits = _FIRST_PRECISION_BITS if pair_count <= rounded_limit else PRECISION_BITS
        for probes in self._basis.iterate_batches(self.pair_count, pair_count, self._batch_size):
            yield from self._add_batch(probes, bits)

    def correct_posterior(self) -> Posterior:
        dense = self._sums[: self._structure.dense_count] / self.pair_count
        traces = self._traces.mean(axis=0) * self._mark_corrected_traces()
        return replace(self._posterior, corrections=(dense, traces))

    def sample_degrees_of_freedom(self, pair_count: int) -> Steps[Posterior]:
        """Return `correct_posterior`, from at least `pair_count` pairs and an accurate total."""
        row_count = self._posterior.objective.dense.totals.observation_count
        while True:
            yield from self.draw_pairs(pair_count)
            total = (posterior := self.correct_posterior()).degrees_of_freedom
            limit = _DEGREES_OF_FREEDOM_TOLERANCE * max(min(total, row_count - total), 1.0)
            if not self.estimate_trace_errors().sum() > limit:
                return posterior
            pair_count = 2 * self.pair_count

    def estimate_trace_errors(self) -> FloatArray:
        """Return the standard deviation of each trace of `correct_posterior`."""
        share = self._get_variance_share(self.pair_count) * self._mark_corrected_traces()
        return np.asarray(np.sqrt(share * self._traces.var(axis=0, ddof=1)))

    def mark_weak_terms(self) -> Mask:
        """Return whether each strength leaves almost no degrees of freedom in the completion."""
        return self._posterior.objective.ranks - self._posterior.traces < _WEAK_DEGREES_OF_FREEDOM

    def _mark_corrected_traces(self) -> Mask:
        """Return whether the samples correct each trace of the completion.

        In the smaller block, a weak term's noise falls only with the root of its degrees of
        freedom, so it can exceed them. It includes rounding errors, which remain after all pairs.
        """
        errors = self._traces.std(axis=0, ddof=1) / math.sqrt(self.pair_count)
        is_noise = np.abs(self._traces.mean(axis=0)) <= _SIGNIFICANT_CORRECTION * errors
        objective, block = self._posterior.objective, self._structure.blocks[self.curvature.index]
        is_sampled = objective.mark_estimated_strengths(block)
        is_sampled[: len(objective.dense_groups)] = False
        return np.asarray(~(is_noise & is_sampled & self.mark_weak_terms()))

    def compute_variances(self) -> Steps[Variances]:
        """Add pairs while that is cheaper than solving for the variances that are not accurate."""
        yield from self.draw_pairs(INITIAL_PAIR_COUNT)
        while (pair_count := self._choose_pair_count()) > self.pair_count:
            yield from self.draw_pairs(min(pair_count, 2 * self.pair_count))
        count, size = self._structure.dense_count, self._structure.size
        variances = self._baseline[:size] + self._sums[:size] / self.pair_count
        dense = self._dense_sums / self.pair_count
        dense = self._completed.dense + (dense + dense.T) / 2
        has_dense, indices = self._find_inaccurate_variances(self.pair_count)
        if has_dense:
            dense = yield from self._solve_dense_covariance()
        if len(indices):
            variances[indices] = yield from self._solve_variances(indices)
        transform = self._posterior.objective.dense.transform
        variances[:count] = np.einsum("ij,ij->i", transform @ dense, transform)
        return replace(self._completed, dense=dense, coefficients=variances)

    def _get_variance_share(self, pair_count: int) -> float:
        """Return the variance of the mean of `pair_count` pairs, over that of one."""
        return max(1 / pair_count - 1 / self._basis.pair_count, 0.0)

    def _find_inaccurate_variances(self, pair_count: int) -> tuple[bool, IndexArray]:
        """Return whether `pair_count` pairs are too few for dense variances, and which others."""
        means, structure = self._sums / self.pair_count, self._structure
        spreads = (self._squares - self._sums * means) / (self.pair_count - 1)
        spreads *= self._get_variance_share(pair_count)
        quantiles = np.full(len(spreads), stdtrit(pair_count - 1, _DENSE_TAIL_PROBABILITY))
        quantiles[structure.dense_count : structure.size] = stdtrit(
            pair_count - 1, _TAIL_PROBABILITY
        )
        spreads *= quantiles**2
        is_inaccurate = spreads > (_VARIANCE_TOLERANCE * np.maximum(self._baseline + means, 0)) ** 2
        indices = np.flatnonzero(is_inaccurate[structure.dense_count : structure.size])
        return int(is_inaccurate.sum()) > len(indices), structure.dense_count + indices

    def _choose_pair_count(self) -> int:
        def count_solutions(pair_count: int) -> int:
            has_dense, indices = self._find_inaccurate_variances(pair_count)
            return 2 * pair_count + has_dense * self._structure.dense_count + len(indices)

        counts = [self.pair_count]
        while counts[-1] < self._basis.pair_count:
            counts.append(min(counts[-1] * 3 // 2, self._basis.pair_count))
        return min(counts, key=count_solutions)

    def _add_batch(self, probes: FloatArray, bits: int) -> Steps[None]:
        """`bits` is the precision of the first two products."""
        curvature, pair_count = self.curvature, probes.shape[1] // 2
        part, count = curvature.one_way.parts[curvature.index], self._structure.dense_count
        objective = curvature.objective
        right_sides = part.multiply_root(probes)
        completed = completed_start = curvature.solve_completion(right_sides)
        starts = completed[curvature.parameters]
        if curvature.information.heavy:
            starts = part.solve_levels(right_sides)
            completed_start = curvature.extend_by_completion(starts)
        extended = yield from curvature.extend_vectors(starts, bits)
        products = yield from curvature.multiply_block(extended, bits)
        limits = _LAST_STEP_SHARE * pair_count * self._inverse_diagonal

        def is_converged(steps: FloatArray, squares: FloatArray, gain: float) -> bool:
            # The first residuals' squares add up to the fourth powers of the blocks' canonical
            # correlations. Their squares are the shares of a step that the next one has.
            share = 1.0 if gain else min(2 * math.sqrt(squares.sum() / pair_count), 1.0)
            gain = max(gain, 1.0)
            if gain**2 * squares.sum() > _RESIDUAL_SQUARE * pair_count:
                return False
            dense = np.square(objective.dense.transform @ steps[:count])
            biases = self._multiply_penalties(dense, steps, steps).sum(axis=1) / pair_count
            if (gain**2 * biases > self._trace_tolerances).any():
                return False
            return bool((share * np.abs(np.einsum("ij,ij->i", steps, extended)) <= limits).all())

        solutions = yield from curvature.refine_solutions(
            extended, right_sides - products, is_converged
        )
        samples, traces = np.zeros((len(self._baseline), 2 * pair_count)), []
        for sign, pair in ((1, (solutions, extended)), (-1, (completed, completed_start))):
            first, second = map(self._structure.swap_references, pair)
            self._dense_sums += sign * first[:count] @ second[:count].T
            products = self._convert_dense(first) * self._convert_dense(second)
            samples[:count] += sign * products[:count]
            samples[self._structure.size :] += sign * products[count:]
            samples[count : self._structure.size] += sign * first[count:] * second[count:]
            traces.append(self._multiply_penalties(products[:count], *pair))
        samples = samples[:, :pair_count] + samples[:, pair_count:]
        self._sums += samples.sum(axis=1)
        self._squares += np.einsum("ij,ij->i", samples, samples)
        changes = (traces[0] - traces[1]).T
        self._traces = np.vstack([self._traces, changes[:pair_count] + changes[pair_count:]])

    @cached_property
    def _trace_tolerances(self) -> FloatArray:
        """The criterion of a weak term is nearly flat: its curvature is about edf² / rank."""
        objective = self._posterior.objective
        ranks = objective.ranks
        curvatures = (ranks - self._posterior.traces) ** 2 / np.maximum(ranks, 1)
        tolerances = np.maximum(_STRENGTH_TOLERANCE * curvatures, _MINIMUM_TRACE_TOLERANCE)
        return np.where(objective.is_estimated, tolerances, np.inf)

    @cached_property
    def _inverse_diagonal(self) -> FloatArray:
        return self._posterior.curvature.compute_inverse_diagonal()

    def _convert_dense(self, matrix: FloatArray) -> FloatArray:
        """Return the dense coefficients of `matrix`, and then their orthonormal combinations."""
        dense = matrix[: self._structure.dense_count]
        transform = self._posterior.objective.dense.transform
        return np.vstack([transform @ dense, self._whitening.T @ dense])

    def _multiply_penalties(
        self, dense_products: FloatArray, first: FloatArray, second: FloatArray
    ) -> FloatArray:
        """Return a row for each strength: the products of the columns in its penalty."""
        objective = self._posterior.objective
        wide = [
            objective.get_strength(item)
            * sum_products(first[item.parameters], prior.matrix @ second[item.parameters])
            for item, prior in objective.shrunk_terms
        ]
        return np.vstack([objective.dense_weights @ dense_products, *wide])

    def _solve_dense_covariance(self) -> Steps[FloatArray]:
        count, parts = self._structure.dense_count, []
        for start in range(0, count, 2 * self._batch_size):
            columns = self._whitening[:, start : start + 2 * self._batch_size]
            solutions = yield from self._solve_rows(np.arange(count), columns, _SOLUTION_TOLERANCE)
            parts.append(self._whitening.T @ solutions)
        whitened, root = np.hstack(parts), self._completed.dense @ self._whitening
        return np.asarray(root @ ((whitened + whitened.T) / 2) @ root.T)

    def _solve_variances(self, indices: IndexArray) -> Steps[FloatArray]:
        """Return the variances at `indices`, from a whole basis of those parameters."""
        basis, sums = _FourierBasis(len(indices)), np.zeros(len(indices))
        deviations = np.sqrt(self._baseline[indices])
        tolerance = _SOLUTION_TOLERANCE / np.sqrt(len(indices))
        for probes in basis.iterate_batches(0, basis.pair_count, self._batch_size):
            solutions = yield from self._solve_rows(
                indices, probes / deviations[:, None], tolerance
            )
            sums += np.einsum("ij,ij->i", solutions, probes)
        return sums * deviations / basis.pair_count

    def _solve_rows(
        self, indices: IndexArray, rows: FloatArray, tolerance: float
    ) -> Steps[FloatArray]:
        """Return the covariance of the parameters at `indices` times `rows`."""
        matrix = np.zeros((self._structure.size, rows.shape[1]))
        matrix[indices] = rows
        solutions = yield from self.curvature.solve(self._structure.swap_scores(matrix), tolerance)
        return self._structure.swap_references(solutions)[indices]


class _FourierBasis:
    """Orthogonal vectors of `size` entries. The squares of a pair's two entries add up to 1."""

    def __init__(self, size: int) -> None:
        self.pair_count = max((size + 1) // 2, 2)
        generator, period = np.random.default_rng(0), 2 * self.pair_count
        self._positions = generator.permutation(period)[:size]
        self._phases = period * generator.integers(2, size=(size, 1))  # random signs
        self._frequencies = 2 * generator.permutation(self.pair_count) + 1
        self._angles = np.pi / period * np.arange(2 * period)

    def iterate_batches(self, start: int, stop: int, batch_size: int) -> Iterator[FloatArray]:
        """Yield the pairs from `start` to `stop`: a batch's cosines, and then its sines."""
        frequencies, tables = self._frequencies[:stop], (np.cos(self._angles), np.sin(self._angles))
        for first in range(start, len(frequencies), batch_size):
            indices = np.outer(self._positions, frequencies[first : first + batch_size])
            indices = (indices + self._phases) % len(self._angles)
            yield np.hstack([table.take(indices) for table in tables])
