"""The Laplace term of `newton.laplace_term`, for a model with wide factors."""

import math
from dataclasses import replace

import numpy as np

from fewround.passes.wide.determinant_gradient import WideDeterminantRequest
from fewround.passes.wide.level_sums import round_mantissas
from fewround.programs.newton.laplace_term import needs_laplace_term
from fewround.programs.newton.objective import LaplaceTerm
from fewround.programs.wide.exact_curvature import ExactCurvature
from fewround.programs.wide.information import Information
from fewround.programs.wide.posterior import Posterior
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# The term is summed again after this change of a strength's degrees of freedom: an absolute part,
# and a relative one.
_STALE_DEGREES_OF_FREEDOM, _STALE_SHARE = 0.05, 0.02
_SOLUTION_TOLERANCE = 1e-2
# The completion's error and the probes' noise grow with the degrees of freedom for each row.
_NEGLIGIBLE_LEVERAGE, _MINIMUM_PROBE_COUNT, _PROBES_PER_LEVERAGE = 0.01, 16, 512
_MAXIMUM_ENTRY_COUNT = 2**20  # parameters times probes, and of a matrix that is not rounded
_MANTISSA_BITS = 28  # 5 of 8 bytes, so that the largest request compresses to fit in a message


def renew_laplace_term(
    posterior: Posterior, information: Information, estimate: FloatArray
) -> Steps[Posterior]:
    """Return `posterior` with the term at `estimate`, unless it needs none or has a fresh one."""
    objective, structure = posterior.objective, posterior.objective.structure
    if not needs_laplace_term(objective.dense, posterior.degrees_of_freedom):
        return posterior
    degrees_of_freedom = objective.ranks - posterior.traces
    if earlier := objective.laplace_term:
        limits = _STALE_DEGREES_OF_FREEDOM + _STALE_SHARE * degrees_of_freedom
        if (np.abs(degrees_of_freedom - earlier.degrees_of_freedom) <= limits).all():
            return posterior
    count = structure.dense_count
    matrices = yield from _compute_covariances(posterior, information)
    for matrix in matrices:
        if matrix is not None and matrix.size > _MAXIMUM_ENTRY_COUNT:
            round_mantissas(matrix, _MANTISSA_BITS)
    request = WideDeterminantRequest(
        structure.row_design, estimate[:count], structure.compute_effects(estimate), *matrices
    )
    result = yield from run_exchange("laplace", request)
    if result.overflow_count:
        return posterior
    dense, levels = np.split(result.gradient, [count])
    sums = (block.mapping.T @ levels[block.levels] for block in structure.blocks)
    term = LaplaceTerm(np.concatenate([dense, *sums]), degrees_of_freedom)
    return replace(posterior, objective=replace(objective, laplace_term=term))


def _compute_covariances(
    posterior: Posterior, information: Information
) -> Steps[tuple[FloatArray, FloatArray | None]]:
    """Return the `covariances` and the `cross_roots` of a `WideDeterminantRequest`.

    For two factors, they are those of the completion, corrected by samples as in `Probes`.
    """
    structure, curvature, exact = posterior.objective.structure, posterior.curvature, None
    if len(structure.blocks) == 2:
        exact = ExactCurvature(posterior.objective, information, curvature)
        curvature = exact.one_way
    parts, variances = zip(
        *(
            part.compute_covariances(block.mapping, block.parameters)
            for block, part in zip(structure.blocks, curvature.parts, strict=True)
        ),
        strict=True,
    )
    covariances, count = np.vstack([curvature.dense_inverse, *parts]), structure.dense_count
    covariances[count:, 0] += np.concatenate(variances) / 2
    leverage = posterior.degrees_of_freedom / posterior.objective.dense.totals.observation_count
    if exact is None or leverage < _NEGLIGIBLE_LEVERAGE:
        return covariances, None
    probe_count = min(int(_PROBES_PER_LEVERAGE * leverage), _MAXIMUM_ENTRY_COUNT // structure.size)
    probe_count = max(probe_count, _MINIMUM_PROBE_COUNT)
    left, right = yield from _sample_covariance_error(exact, probe_count)
    covariances += (left @ right[:count].T + right @ left[:count].T) / 2
    covariances[count:, 0] += np.einsum("ij,ij->i", left[count:], right[count:]) / 2
    first, second = (block.levels for block in structure.blocks)
    # The completion's solutions are 0 in one factor, so they add nothing between the factors.
    left, right = left[count:, :probe_count], right[count:, :probe_count]
    return covariances, np.block([[left[first], right[first]], [right[second], left[second]]])


def _sample_covariance_error(
    exact: ExactCurvature, probe_count: int
) -> Steps[tuple[FloatArray, FloatArray]]:
    """Return L and R such that the mean of L R' is the exact inverse less the one-way completion.

    Their rows are the dense parameters, and then the effects of the levels.
    """
    structure, part = exact.objective.structure, exact.one_way.parts[exact.index]
    right_sides, completed = np.zeros((2, structure.size, probe_count))
    signs = np.random.default_rng(0).choice([-1.0, 1.0], right_sides[exact.parameters].shape)
    right_sides[exact.parameters] = part.multiply_root(signs / math.sqrt(probe_count))
    part.add_solution(right_sides, structure.dense_count, completed)
    extended = yield from exact.extend_vectors(completed[exact.parameters])
    solutions = yield from exact.solve(right_sides, _SOLUTION_TOLERANCE)
    left, right = (
        np.vstack([matrix[: structure.dense_count], *structure.compute_effects(matrix)])
        for matrix in (np.hstack([solutions, -completed]), np.hstack([extended, completed]))
    )
    return left, right
