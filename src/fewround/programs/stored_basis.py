"""Which models may use stored sums, and the choice of their basis."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fewround.model.design.design import Design, Term
from fewround.model.design.periods import is_period
from fewround.model.design.strata import (
    CoreMapping,
    SumsBasis,
    find_intercept,
    list_stratified_factors,
    map_design,
)
from fewround.programs.newton.rounds import Convergence
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import SavedBasis
from fewround.protocol.specification import ModelSpecification

# An entry grows with the square of this, and at 500 it would be as large as its block's columns.
_MAXIMUM_PARAMETER_COUNT = 256
# Each rare level adds a Hessian to most entries. See journal/stored-sums.md.
_RARE_CLAIM_SHARE = 0.0025
_MAXIMUM_RARE_LEVEL_COUNT = 4
_RECENT_CLAIM_SHARE = 0.05  # of the periods whose coefficients still move
# Any other option, including one that is added later, selects the general path.
_SUPPORTED_OPTIONS: tuple[str, ...] = (
    "formula",
    "exposure",
    "offset",
    "weights",
    "where",
    "dispersion",
    "terms",
)
_SUPPORTED_OPTIONS += ("tables", "models", "mean_bounds")
_SUPPORTED_TERM_FIELDS = ("name", "factor_indices", "variable_index", "parameter_indices")


def supports_stored_sums(design: Design) -> bool:
    """Return whether `design` is a plain Poisson model with an intercept."""
    specification = design.specification
    options = {name: getattr(specification, name) for name in _SUPPORTED_OPTIONS}
    if specification.covariance == "model":
        options["covariance"] = "model"
    return (
        specification == ModelSpecification(family="poisson", link="log", **options)
        and all(
            term == Term(**{name: getattr(term, name) for name in _SUPPORTED_TERM_FIELDS})
            for term in design.terms
        )
        and find_intercept(design) is not None
        and len(design.parameter_names) <= _MAXIMUM_PARAMETER_COUNT
    )


def keep_scalings(design: Design, previous: Design) -> Design:
    """Return `design` with the centres and scales of `previous`, if it has the same variables."""
    keys = [
        [(item.expression, item.powers) for item in side.variables] for side in (design, previous)
    ]
    if keys[0] != keys[1]:
        return design
    variables = tuple(
        replace(new, center=old.center if new.center else 0.0, scale=old.scale)
        for new, old in zip(design.variables, previous.variables, strict=True)
    )
    return replace(design, variables=variables)


def create_first_basis(convergence: Convergence) -> SavedBasis | None:
    """Return the basis at the solution of a fit over all rows, if its refits can store sums."""
    objective, solution = convergence.objective, convergence.solution
    if not supports_stored_sums(objective.design):
        return None
    root = np.linalg.inv(solution.decomposition.inverse_root)
    intercept = objective.totals.null_intercept
    arguments = solution.estimate, root.T @ root, intercept, solution.sums.is_merged
    return create_basis(objective.design, *arguments)[0].save()


def create_basis(
    design: Design,
    estimate: FloatArray,
    event_gram: FloatArray,
    null_intercept: float,
    is_merged: bool = False,
) -> tuple[SumsBasis, CoreMapping]:
    """Return the basis at `estimate`. `event_gram` is X'X over the claims, or an estimate of it.

    `is_merged` says that workers have segments. Their kernel is fast only for common levels, so the
    only strata are then the last periods.
    """
    intercept, stratified = find_intercept(design), list_stratified_factors(design)
    assert intercept is not None
    claims = event_gram[intercept.parameter_indices[0]]
    shares = np.append(claims / claims[intercept.parameter_indices[0]], 0.0)
    common: dict[str, list[Label]] = {}
    candidates: list[tuple[float, str, int]] = []
    for index, parameters in stratified.items():
        factor = design.factors[index]
        level_shares = shares[list(parameters)]
        level_shares[np.array(parameters) < 0] = 1 - level_shares.sum()
        if any(is_period(factor, level) for level in factor.levels):
            count = np.count_nonzero(level_shares[::-1].cumsum() > _RECENT_CLAIM_SHARE)
            common[factor.name] = list(factor.levels[:count]) if is_merged else []
        else:
            order = np.argsort(-level_shares, kind="stable")
            common[factor.name] = [factor.levels[level] for level in order]
            if not is_merged:
                candidates += [(level_shares[level], factor.name, level) for level in order[1:]]
    levels = {factor.name: factor.levels for factor in design.factors}
    for share, name, level in sorted(candidates)[:_MAXIMUM_RARE_LEVEL_COUNT]:
        if share < _RARE_CLAIM_SHARE:
            common[name].remove(levels[name][level])
    # The next night has the design as its result file stores it, and must derive the same key.
    stored = msgspec.json.decode(msgspec.json.encode(design, enc_hook=float), type=Design)
    mapping = map_design(stored, common)
    assert mapping is not None
    core_estimate = mapping.core_matrix @ estimate
    return SumsBasis(mapping.core, tuple(stratified), core_estimate, null_intercept), mapping
