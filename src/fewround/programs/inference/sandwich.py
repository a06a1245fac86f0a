"""Robust and clustered covariances (see docs/covariance.md)."""

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Input
from fewround.model.design.selection import create_selection_roles
from fewround.model.matrices import Decomposition, compute_semidefinite_root, unpack_triangle
from fewround.passes.binding.levels import InputQuery
from fewround.passes.inference.score_products import RandomInformationRequest, ScoreProductsRequest
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.programs.binding.column_statistics import summarize_inputs
from fewround.programs.inference.cluster_sketch import sketch_covariance
from fewround.programs.inference.covariance import Covariance
from fewround.programs.newton.accuracy import Solution
from fewround.programs.newton.objective import Objective
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.specification import ModelSpecification

# A sandwich has the inverse information twice. Beyond this bound on the logarithm of a model-based
# standard error, the information of the last round is recomputed at the solution.
_MAXIMUM_LOG_ERROR = 0.002
# Below this condition number, the sums need not be precise, so segments can provide them. They
# then err by at most 2e-11 times that number in any direction.
_MAXIMUM_PLAIN_CONDITION = 1e6
# A sandwich with at least this share of the model-based variance in every direction lacks none.
_SUSPECT_VARIANCE_RATIO = 0.1
# An error is withheld if the sandwich cannot measure this share of its model-based variance.
_MAXIMUM_UNMEASURED_SHARE = 1e-3


def resolve_covariance(specification: ModelSpecification) -> ModelSpecification:
    """Return the model with the covariance that its cluster column implies."""
    if specification.cluster is None or specification.covariance is not None:
        return specification
    return structs.replace(specification, covariance="robust")


def check_cluster_column(design: Design) -> Steps[Design]:
    """Refuse a cluster column that is absent or has nulls. Return `design` with its type."""
    name = design.specification.cluster
    if name is None:
        return design
    is_null = Expression("isnull", (create_column(name),))
    roles = create_selection_roles(design.roles)
    queries = [InputQuery(Input(name, is_null), "number")]
    statistics = yield from summarize_inputs(design.specification, roles, queries, "clusters")
    if statistics.numbers[is_null].maximum:
        message = (
            f"The cluster column {name!r} has nulls or NaN. Give each of those rows its cluster,"
            " or exclude them with notnull() in `where`."
        )
        raise RefusalError("null_value", message, [name])
    return structs.replace(design, roles=copy_column_types(design.roles, statistics.roles))


def compute_covariance(objective: Objective, solution: Solution) -> Steps[Covariance]:
    """Return the covariance that the model asks for. The model-based one needs no exchange."""
    design, transform, estimate = objective.design, objective.transform, solution.estimate
    if design.specification.covariance != "robust" or solution.is_exact_fit:
        return Covariance(transform, solution.covariance_root)
    decomposition = solution.decomposition
    is_precise = not decomposition.condition_bound < _MAXIMUM_PLAIN_CONDITION
    if solution.log_standard_error_bound > _MAXIMUM_LOG_ERROR or not objective.family.is_canonical:
        request = SumsRequest(design, None, (Query(estimate, is_precise=is_precise),))
        (sums,) = (yield from run_exchange("information", request)).queries
        decomposition = Decomposition(unpack_triangle(sums.hessians[-1]))
    inverse = decomposition.inverse_root @ decomposition.inverse_root.T
    if design.specification.cluster is None:
        products = yield from run_exchange(
            "covariance", ScoreProductsRequest(design, estimate, is_precise)
        )
        covariance = Covariance(
            transform, inverse @ compute_semidefinite_root(unpack_triangle(products))
        )
    else:
        arguments = (design, estimate, inverse, objective.totals.observation_count)
        covariance = yield from sketch_covariance(*arguments, is_dense=False)
    is_kept = yield from _find_measured_coefficients(objective, solution, covariance.root)
    return covariance.select_coefficients(is_kept)


def _find_measured_coefficients(
    objective: Objective, solution: Solution, sandwich_root: FloatArray
) -> Steps[NDArray[np.bool_]]:
    """Return which coefficients depend on no direction that changes one cluster's predictors alone.

    The fit makes that cluster's score zero in such a direction, so the sandwich has no variance
    there. Give each cluster a random u: these are the directions in which u times the predictors'
    change is still in the model's span, so that the regression of the product has no residual.
    """
    relative_root = np.linalg.solve(solution.covariance_root, sandwich_root)
    ratio = np.linalg.eigvalsh(relative_root @ relative_root.T)[0]
    if ratio > _SUSPECT_VARIANCE_RATIO + solution.drift_bound**2:
        return np.ones(len(sandwich_root), np.bool_)
    request = RandomInformationRequest(objective.design, False, solution.estimate)
    information, *weighted = map(unpack_triangle, (yield from run_exchange("leverage", request)))
    decomposition = Decomposition(information)
    root = decomposition.inverse_root
    first, second = (root.T @ matrix @ root for matrix in weighted)
    residuals, directions = np.linalg.eigh(second - first @ first)
    rounding_error = max(1e-13 * decomposition.condition_bound, 1e-9)
    variances = np.square(objective.transform @ root @ directions)
    unmeasured = variances[:, residuals < rounding_error].sum(axis=1)
    return np.asarray(unmeasured < _MAXIMUM_UNMEASURED_SHARE * variances.sum(axis=1))
