"""The stop rule of a wide fit: bounds on the errors of what it reports at a round's estimate."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.programs.newton.accuracy import (
    DRIFT_ROUNDING,
    MAXIMUM_LOG_ERROR,
    TOTAL_ERROR,
    bound_log_ratio,
    get_deviance_tolerance,
)
from fewround.programs.wide.certificate import Minorant, WideCertificate
from fewround.programs.wide.information import Information
from fewround.programs.wide.posterior import Posterior
from fewround.programs.wide.sums import WideSums
from fewround.protocol.aggregate import FloatArray

_DEVIANCE_ROUNDING = 1e-10  # relative


@dataclass(frozen=True)
class Variances:
    """At unit dispersion, against the user's references, in the order of a `WideStructure`."""

    dense: FloatArray  # the covariance of the dense working parameters
    coefficients: FloatArray
    estimate: FloatArray  # at which their information was summed
    total_weight: float  # the sum of that information over the rows
    rounding: float  # relative


@dataclass(frozen=True)
class WideSolution:
    posterior: Posterior
    information: Information
    sums: WideSums
    minorant: Minorant
    variances: Variances
    dispersion: float
    drift_bound: float
    log_standard_error_bound: float  # with two factors, only the part that is due to old sums
    deviance_error_bound: float
    total_error: float

    def is_accurate(self, tolerance: float) -> bool:
        deviance_tolerance = get_deviance_tolerance(self.sums.deviance, self.dispersion)
        return (
            self.drift_bound <= tolerance
            and self.log_standard_error_bound <= MAXIMUM_LOG_ERROR
            and self.deviance_error_bound <= deviance_tolerance
            and self.total_error <= TOTAL_ERROR
        )


def compute_variances(posterior: Posterior, information: Information, rounding: float) -> Variances:
    """With two factors, they are those of the completion."""
    objective, curvature = posterior.objective, posterior.curvature
    structure, count = objective.structure, objective.structure.dense_count
    variances, dense = curvature.compute_inverse_diagonal(), curvature.dense_inverse
    if changes := list(structure.list_reference_changes()):
        indices = [index for index, _ in changes]
        vectors, units = (
            np.transpose([item for _, item in changes]),
            np.zeros((structure.size, len(changes))),
        )
        units[indices, range(len(indices))] = 1.0
        columns = curvature.solve(units)
        halves = columns + vectors @ columns[indices] / 2
        variances = variances + 2 * np.einsum("ij,ij->i", vectors, halves)
        product = vectors[:count] @ halves[:count].T
        dense = dense + product + product.T
    transform = objective.dense.transform
    variances[:count] = np.einsum("ij,ij->i", transform @ dense, transform)
    variances = np.maximum(variances, 0.0)
    return Variances(dense, variances, information.estimate, information.total_weight, rounding)


def estimate_pearson_dispersion(posterior: Posterior, sums: WideSums) -> float:
    dense = posterior.objective.dense
    if not dense.has_estimated_dispersion:
        return 1.0
    return sums.pearson / max(dense.totals.observation_count - posterior.degrees_of_freedom, 1e-9)


def assess_estimate(
    posterior: Posterior,
    information: Information,
    sums: WideSums,
    minorant: Minorant,
    certificate: WideCertificate,
    observed: Variances,
    reported: Variances,
) -> WideSolution:
    """`reported` are those of the expected information, which may be the `observed` ones."""
    objective, distance, change = (
        posterior.objective,
        certificate.distance,
        certificate.log_weight_change,
    )
    dense, dispersion = objective.dense, estimate_pearson_dispersion(posterior, sums)
    # The score at the pooled estimate is the penalty's gradient there.
    penalty_norm = math.sqrt(max(2 * objective.compute_penalty(sums.estimate), 0.0)) + distance
    deviance_error = 2 * penalty_norm * distance + math.exp(change) * distance**2
    observed_error, log_error = (
        (objective.bound_change(sums.estimate - item.estimate) + change) / 2
        - (math.log1p(-min(item.rounding, 0.99)) / 2 if minorant.kind == "exact" else 0.0)
        for item in (observed, reported)
    )
    ratio = 1.0
    if reported is not observed:
        units = np.where(reported.coefficients > 0, reported.coefficients, np.inf)
        ratio = math.sqrt((observed.coefficients / units).max()) * math.exp(
            observed_error + log_error
        )
        ratio = ratio if minorant.kind == "exact" else max(ratio, 1.0)
    dispersion_error = 0.0
    if dense.has_estimated_dispersion:
        # The change of the means in Pearson units, and that of the degrees of freedom.
        length = distance if reported is observed else change * math.sqrt(reported.total_weight)
        residual_error = math.exp(change + log_error) * length
        dispersion_error = change + bound_log_ratio(residual_error, math.sqrt(sums.pearson))
        shrinkage = min(float(posterior.traces.sum()), posterior.degrees_of_freedom)
        residual_count = dense.totals.observation_count - posterior.degrees_of_freedom
        dispersion_error += observed_error * shrinkage / max(residual_count, 1e-9)
    drift_bound = math.inf
    if dispersion > 0 and dispersion_error < 50:
        scale = math.exp(change / 2 + dispersion_error) * ratio / math.sqrt(dispersion)
        drift_bound = scale * distance + DRIFT_ROUNDING
    total_error = 0.0
    if dense.family.is_canonical and dense.family.curvature_rate:
        total_error = abs(sums.gradient[0]) / (
            dense.totals.mean_response * dense.totals.weight_total
        )
    log_error += dispersion_error
    if minorant.kind != "exact":
        log_error = objective.bound_change(sums.estimate - reported.estimate) / 2
    return WideSolution(
        posterior,
        information,
        sums,
        minorant,
        reported,
        dispersion,
        drift_bound,
        log_error,
        deviance_error + _DEVIANCE_ROUNDING * sums.deviance,
        total_error,
    )
