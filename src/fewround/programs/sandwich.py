"""Robust and clustered covariances (see docs/covariance.md)."""

import numpy as np
from msgspec import structs
from scipy.special import fdtrc

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column
from fewround.model.column_types import copy_column_types
from fewround.model.design import Design, Input
from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.model.selection import create_selection_roles
from fewround.passes.levels import Probe
from fewround.passes.round import RoundRequest
from fewround.passes.score_products import ScoreProductsRequest
from fewround.programs.accuracy import Solution
from fewround.programs.cluster_sketch import Covariance, make_semidefinite, sketch_covariance
from fewround.programs.column_statistics import summarize_inputs
from fewround.programs.context import FitContext
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import TermTest
from fewround.protocol.specification import ModelSpecification

# A sandwich has the inverse information twice. Beyond this bound on the logarithm of a model-based
# standard error, the information of the last round is recomputed at the solution.
_MAXIMUM_LOG_ERROR = 0.002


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
    probes = [Probe(Input(name, is_null), "number")]
    statistics = yield from summarize_inputs(design.specification, roles, probes, "clusters")
    if statistics.numbers[is_null].maximum:
        message = (
            f"The cluster column {name!r} has nulls or NaN. Give each of those rows its cluster,"
            " or exclude them with notnull() in `where`."
        )
        raise RefusalError("null_value", message, [name])
    return structs.replace(design, roles=copy_column_types(design.roles, statistics.roles))


def compute_covariance(context: FitContext, solution: Solution) -> Steps[Covariance]:
    """Return the covariance that the model asks for. The model-based one needs no exchange."""
    design, transform, estimate = context.design, context.transform, solution.estimate
    if design.specification.covariance != "robust" or solution.is_exact_fit:
        return Covariance(solution.covariance)
    decomposition = solution.decomposition
    if solution.log_standard_error_bound > _MAXIMUM_LOG_ERROR or not context.family.is_canonical:
        sums = yield from run_exchange("information", RoundRequest(design, estimate, None))
        decomposition = Decomposition(unpack_triangle(sums.hessians[-1]))
    inverse = transform @ decomposition.inverse_root @ decomposition.inverse_root.T
    if design.specification.cluster is not None:
        row_count = context.summary.informative_row_count
        return (yield from sketch_covariance(design, estimate, inverse, row_count, is_dense=False))
    products = yield from run_exchange("covariance", ScoreProductsRequest(design, estimate))
    return Covariance(make_semidefinite(inverse @ unpack_triangle(products) @ inverse.T))


def adjust_term_tests(
    design: Design, covariance: Covariance, tests: list[TermTest]
) -> list[TermTest]:
    """Omit the tests whose sandwich is singular, and allow for the random error of a sketch.

    A sketch of m buckets is a Wishart matrix, so the statistic has Hotelling's distribution.
    """
    if design.specification.covariance != "robust":
        return tests
    bucket_count = 0.5 / max(covariance.sketch_error or 0.0, 1e-5) ** 2
    adjusted = []
    for test in tests:
        terms = [term for term in design.terms if term.name == test.term]
        indices = sorted({index for term in terms for index in term.parameter_indices} - {-1})
        block = Decomposition(covariance.matrix[np.ix_(indices, indices)])
        statistic, p_value, size = test.statistic, test.p_value, test.degrees_of_freedom
        if statistic is None or not block.is_well_conditioned or size > bucket_count / 2:
            statistic = p_value = None
        elif covariance.sketch_error:
            remainder = bucket_count - size + 1
            p_value = float(fdtrc(size, remainder, statistic * remainder / (bucket_count * size)))
        adjusted.append(structs.replace(test, statistic=statistic, p_value=p_value))
    return adjusted
