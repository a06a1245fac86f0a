"""Finds new files whose producer has divided the rows by whether they have a claim."""

from collections.abc import Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Input, create_unscaled_variable
from fewround.model.families.families import get_family
from fewround.passes.refit.deliveries import DeliveryRequest
from fewround.passes.refit.rate_changes import FittedModel
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import FitResult

_MINIMUM_CLAIM_FREE_COUNT = 15.0  # if so many rows are expected, having none is no chance


def find_sorted_files(
    earlier: FittedModel, fit: FitResult, block_ids: Sequence[str]
) -> Steps[set[str]]:
    """Return the files in which no row or every row has a claim, if the division is deliberate.

    It is if there are both kinds, and one of the latter should have many rows without a claim.
    Lost, repeated or misplaced claims leave no such file.
    """
    design = earlier.design
    if design.roles.response is None or get_family(fit.model).lower_boundary != 0:
        return set()
    response = design.roles.response.expression
    expressions = response, Expression("equal", (response, create_constant(0)))
    variables = (*design.variables, *(create_unscaled_variable(Input("", x)) for x in expressions))
    request = DeliveryRequest(
        replace(earlier, design=replace(design, variables=variables)),
        tuple(block_ids),
        variance_model=fit.model,
        variable_indices=(len(variables) - 2, len(variables) - 1),
    )
    sums = yield from run_exchange("new_files", request, block_ids=frozenset(block_ids))
    claim_counts, claim_free_counts = sums.nonzero_counts.T
    has_only_claims = (claim_free_counts == 0) & (sums.variance > 0)
    row_counts, expected = claim_counts[has_only_claims], sums.expected[has_only_claims]
    # The mean number of claims of a row, if its response is a Poisson sum of claims.
    variances = (
        fit.dispersion * (2 - float(fit.model.power or 1.0)) * sums.variance[has_only_claims]
    )
    rates = expected / variances * expected / row_counts
    is_unlikely = row_counts * np.exp(-rates) > _MINIMUM_CLAIM_FREE_COUNT
    if not (is_unlikely.any() and (claim_counts == 0).any()):
        return set()
    return set(compress(block_ids, claim_counts * claim_free_counts == 0))
