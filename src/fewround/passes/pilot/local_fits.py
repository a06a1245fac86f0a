"""Ridge fits of a worker's rows and of their nested sub-blocks, combined by extrapolation."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs
from scipy.linalg.lapack import dposv, dpotrs

from fewround.kernels.sums import compute_sums
from fewround.model.design.design import Design
from fewround.model.design.predictor_bounds import PredictorBounds, create_predictor_bounds
from fewround.model.families.families import Family, get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import are_finite
from fewround.passes.pilot.sampling import Sample, SampleRequest, Sampling, Subsample
from fewround.passes.pilot.settings import Settings
from fewround.protocol.aggregate import FloatArray

# By order: the weights of the block, of the sum of its halves and of the sum of its quarters.
# They add up to 1, and cancel errors that grow as the number of fits (order 1) and its square (2).
EXTRAPOLATION_WEIGHTS = ((1.0,), (2.0, -1.0), (8 / 3, -2.0, 1 / 3))
_PREDICTOR_STEP_LIMIT = 2.0
_MINIMUM_RIDGE = 1e-8  # keeps a level that the rows lack at the initial estimate

ComputeAnchor = Callable[[slice], FloatArray]  # from the indices of subsamples


@dataclass(frozen=True, slots=True)
class LocalFit:
    """The unpenalised score and information of each subsample at a fit's last evaluation point."""

    estimate: FloatArray
    gradients: FloatArray
    hessians: FloatArray
    is_converged: bool = False
    pass_count: int = 0


@dataclass(slots=True)
class PairSums:
    """A weighted sum of the linear models g - H (θ - estimate) of fits' scores."""

    hessian: FloatArray  # Σ H, as a packed triangle
    gradient: FloatArray  # Σ g
    moment: FloatArray  # Σ H d, where d is a fit's estimate minus the initial estimate
    spread: float = 0.0  # Σ d'H d

    def add_fit(self, fit: LocalFit, initial_estimate: FloatArray, weight: float = 1.0) -> None:
        hessian, displacement = weight * fit.hessians.sum(axis=0), fit.estimate - initial_estimate
        self.hessian += pack_triangle(hessian)
        self.gradient += weight * fit.gradients.sum(axis=0)
        self.moment += hessian @ displacement
        self.spread += float(displacement @ hessian @ displacement)


@dataclass(slots=True)
class PilotResult:
    pairs: tuple[PairSums, ...]  # any at the shared anchor, and last the extrapolated ones
    row_count: int = 0  # that the fitted samples stand for
    task_count: int = 0
    fit_count: int = 0
    unconverged_fit_count: int = 0
    sample_row_count: int = 0
    evaluated_row_count: int = 0  # sampled rows times the passes over them


def create_pilot_result(design: Design, pair_count: int) -> PilotResult:
    size = len(design.parameter_names)
    hessians = np.zeros((pair_count, *get_triangle_shape(size)))
    return PilotResult(tuple(PairSums(h, np.zeros(size), np.zeros(size)) for h in hessians))


@dataclass(frozen=True, slots=True)
class LocalFitter:
    design: Design
    family: Family
    bounds: PredictorBounds
    initial_estimate: FloatArray
    settings: Settings
    event_information: float  # the unit of the ridge and of the decrement limit
    check_interrupt: Callable[[], None]

    def add_fits(
        self,
        result: PilotResult,
        sample: Sample,
        compute_anchor: ComputeAnchor | None = None,
        start: LocalFit | None = None,
    ) -> LocalFit | None:
        """Displacements are from `initial_estimate`, which is also the default anchor.

        `start` replaces the evaluation at the anchor. Return the fit of the whole sample, if any.
        """
        row_counts = np.array([x.batch.row_count if x else 0 for x in sample.subsamples])
        fitter, origin = self, self.initial_estimate
        if compute_anchor:
            fitter = self._move_anchor(sample, compute_anchor(slice(None)))
        start = start or fitter.evaluate_subsamples(sample.subsamples, fitter.initial_estimate)
        if start is None:
            return None
        result.row_count, result.task_count = sample.row_count, 1
        result.sample_row_count = result.evaluated_row_count = int(row_counts.sum())
        for pairs in result.pairs[:-1]:
            pairs.add_fit(start, origin)
        tree = fitter.fit_tree(sample.subsamples, start, compute_anchor)
        for weight, fits in zip(EXTRAPOLATION_WEIGHTS[self.settings.order], tree, strict=True):
            for fit, counts in zip(fits, row_counts.reshape(len(fits), -1), strict=True):
                result.pairs[-1].add_fit(fit, origin, weight)
                result.fit_count += 1
                result.unconverged_fit_count += not fit.is_converged
                result.evaluated_row_count += int(counts.sum()) * (fit.pass_count - 1)
        return tree[0][0]

    def fit_sample(self, sample: Sample, anchor: FloatArray) -> LocalFit | None:
        """Return one fit without sub-blocks, or None after an overflow."""
        fitter = self._move_anchor(sample, anchor)
        start = fitter.evaluate_subsamples(sample.subsamples, anchor)
        return start and fitter._fit_subsamples(sample.subsamples, start, self.settings.ridge)

    def _move_anchor(self, sample: Sample, anchor: FloatArray) -> "LocalFitter":
        # A sparse sample's noise is far larger than the error that a further pass would remove.
        # Around a shared anchor, that error would exceed `BIAS_LIMIT` and cause a refinement.
        row_count = sum(item.batch.row_count for item in sample.subsamples if item)
        limit = max(sample.row_count / max(row_count, 1), 1) * self.settings.decrement_limit
        settings = structs.replace(self.settings, decrement_limit=limit)
        return replace(self, initial_estimate=anchor, settings=settings)

    def fit_tree(
        self,
        subsamples: Sequence[Subsample | None],
        start: LocalFit,
        compute_anchor: ComputeAnchor | None = None,
    ) -> list[list[LocalFit]]:
        """Return the fit of the block, then those of its halves and quarters, up to the order.

        `start` is the evaluation at the initial estimate.
        """
        tree = [[self._fit_subsamples(subsamples, start, self.settings.ridge)]]
        for depth in range(1, self.settings.order + 1):
            size, ridge = len(subsamples) >> depth, self.settings.ridge / 2**depth
            fits = []
            for index in range(2**depth):
                # The parent's sums per subsample are the child's first evaluation.
                parent = tree[-1][index // 2]
                half = slice(index % 2 * size, (index % 2 + 1) * size)
                start = LocalFit(parent.estimate, parent.gradients[half], parent.hessians[half])
                indices = slice(index * size, (index + 1) * size)
                anchor = compute_anchor(indices) if compute_anchor else self.initial_estimate
                fitter = replace(self, initial_estimate=anchor)
                fits.append(fitter._fit_subsamples(subsamples[indices], start, ridge))
            tree.append(fits)
        return tree

    def evaluate_subsamples(
        self, subsamples: Sequence[Subsample | None], estimate: FloatArray
    ) -> LocalFit | None:
        """Return the sums at `estimate`, or None if they overflow."""
        self.check_interrupt()
        keys = [id(item and item.batch) for item in subsamples]  # corrected ones share a batch
        sums = {
            key: compute_sums(self.design, self.family, estimate, [item.batch] if item else [])
            for key, item in dict(zip(keys, subsamples, strict=True)).items()
        }
        offsets = [item.score_offset if item else 0.0 for item in subsamples]
        gradients = np.array([sums[x].gradient + y for x, y in zip(keys, offsets, strict=True)])
        hessians = np.array([sums[key].hessian for key in keys])
        return (
            LocalFit(estimate, gradients, hessians) if are_finite([gradients, hessians]) else None
        )

    def _fit_subsamples(
        self, subsamples: Sequence[Subsample | None], fit: LocalFit, ridge: float
    ) -> LocalFit:
        """Maximize the log-likelihood minus ridge / 2 * |estimate - initial_estimate|²."""
        penalty = max(ridge, _MINIMUM_RIDGE) * self.event_information
        # A Gaussian score is linear, so its `PairSums` are exact at any estimate.
        is_converged, pass_count = self.family.curvature_rate == 0, 1
        limit, factor = self.settings.decrement_limit * self.event_information, None
        while not is_converged and pass_count < self.settings.pass_limit:
            gradient = fit.gradients.sum(axis=0) - penalty * (fit.estimate - self.initial_estimate)
            # The previous Cholesky factor is accurate enough to test the decrement.
            if factor is not None and gradient @ dpotrs(factor, gradient, lower=True)[0] < limit:
                is_converged = True
                break
            hessian = fit.hessians.sum(axis=0)
            np.fill_diagonal(hessian, hessian.diagonal() * (1 + 1e-12) + penalty)
            factor, step, error_code = dposv(hessian.T, gradient, lower=True, overwrite_a=True)
            is_converged = not error_code and gradient @ step < limit
            if is_converged or error_code:
                break
            following = self.evaluate_subsamples(subsamples, fit.estimate + self._limit_step(step))
            if following is None:
                break
            fit, pass_count = following, pass_count + 1
        return LocalFit(fit.estimate, fit.gradients, fit.hessians, bool(is_converged), pass_count)

    def _limit_step(self, step: FloatArray) -> FloatArray:
        # A Poisson step can overshoot only upward.
        is_one_sided = self.family.name == "poisson"
        bound = self.bounds.bound_above if is_one_sided else self.bounds.bound_magnitude
        return step * (_PREDICTOR_STEP_LIMIT / max(bound(step), _PREDICTOR_STEP_LIMIT))


class PilotRequest(SampleRequest[PilotResult], frozen=True):
    sampling: Sampling
    settings: Settings
    initial_estimate: FloatArray
    event_information: float

    def create_result(self) -> PilotResult:
        return create_pilot_result(self.design, pair_count=2)

    def add_sample(
        self, result: PilotResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        LocalFitter(
            self.design,
            get_family(self.design.specification),
            create_predictor_bounds(self.design),
            self.initial_estimate,
            self.settings,
            self.event_information,
            check_interrupt,
        ).add_fits(result, sample)
