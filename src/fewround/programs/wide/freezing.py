"""The refits that keep the wide effects of the last full fit (docs/wide-factors.md).

Such a refit is that of an ordinary model with the effects in its offset, so it can use stored sums.
"""

import msgspec
import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.model.average_levels import find_open_factors
from fewround.model.coverage import describe_replacement
from fewround.model.design.design import Design
from fewround.model.design.saved import load_model
from fewround.model.design.selection import FROZEN_INPUT_PREFIX
from fewround.model.design.wide_terms import has_wide_terms, split_design
from fewround.model.frozen_effects import freeze_design, freeze_specification, thaw_design
from fewround.programs.inference.coefficients import describe_coefficients
from fewround.protocol.results import FitResult, FrozenEffects, PenaltySummary, UnseenLabels
from fewround.protocol.saved_fits import SavedFit


def is_next_refit_frozen(previous: SavedFit) -> bool:
    if previous.wide is None:
        return False
    frozen = previous.wide.summary.frozen
    return (frozen.refit_count if frozen else 0) < (previous.model.frozen_refits or 0)


def freeze_fit(previous: SavedFit) -> SavedFit:
    """Return the fit of the dense terms of `previous`, with its wide effects in the offset."""
    design, coefficients = load_model(previous)
    count = len(split_design(design).dense_indices) if has_wide_terms(design) else len(coefficients)
    errors = previous.wide.standard_errors if previous.wide else []
    if not errors or len(errors) != len(coefficients) - count:
        message = "The saved fit is damaged: `wide.standard_errors` are not those of its design."
        raise RefusalError("invalid_model", message)
    return replace(
        previous,
        model=freeze_specification(previous.model, design),
        design=msgspec.to_builtins(freeze_design(design, coefficients)),
        coefficients=previous.coefficients[:count],
        wide=None,
    )


def thaw_result(fit: FitResult, previous: SavedFit) -> FitResult:
    """Return `fit`, a refit of `freeze_fit(previous)`, with the wide terms of `previous`."""
    assert previous.wide is not None and fit.manifest.refit is not None
    (wide, coefficients), saved = load_model(previous), previous.wide
    design, count = thaw_design(load_model(fit)[0], wide), len(fit.coefficients)
    estimates = coefficients[-len(saved.standard_errors) :]
    is_shrunk = np.zeros(len(design.parameter_names) + 1, np.bool_)
    for term in design.terms[len(design.terms) - len(split_design(wide).wide_terms) :]:
        is_shrunk[list(term.parameter_indices)] = term.credibility is not None
    only_wide = replace(design, terms=(), parameter_names=design.parameter_names[count:])
    variances = np.square(saved.standard_errors)
    entries = describe_coefficients(only_wide, estimates, variances, is_shrunk[count:-1])
    frozen = saved.summary.frozen or FrozenEffects(job_id=previous.job_id, refit_count=0)
    unseen = [x for x in fit.lookup_defaults or () if x.table == FROZEN_INPUT_PREFIX]
    labels = _describe_unseen_labels(wide, {x.key: x.default_row_count for x in unseen})
    frozen = replace(frozen, refit_count=frozen.refit_count + 1, unseen_labels=labels or None)
    penalty = fit.penalty
    if saved.credibility:
        penalty = penalty or PenaltySummary(
            effective_degrees_of_freedom=count, weight_total=saved.weight_total, credibility=[]
        )
        penalty = replace(penalty, credibility=[*penalty.credibility, *saved.credibility])
    names = {term.name for term in wide.terms if term.wide}
    approved = {name: levels for name, levels in previous.approved_levels.items() if name in names}
    refit = replace(
        fit.manifest.refit, approved_levels=fit.manifest.refit.approved_levels | approved
    )
    thawed = replace(
        fit,
        model=design.specification,
        design=msgspec.to_builtins(design),
        coefficients=[*fit.coefficients, *entries],
        covariance_root=None,
        penalty=penalty,
        lookup_defaults=[x for x in fit.lookup_defaults or () if x not in unseen] or None,
        wide=replace(saved.summary, dense_coefficient_count=count, frozen=frozen),
        manifest=replace(fit.manifest, refit=refit),
    )
    thawed.binding_requests.extend(fit.binding_requests)
    return thawed


def _describe_unseen_labels(design: Design, row_counts: dict[str, int]) -> list[UnseenLabels]:
    """`row_counts` are by the name of a wide term of `design`."""
    entries, open_indices = [], find_open_factors(design)
    for term in design.terms:
        if row_count := row_counts.get(term.name):
            (index,) = term.factor_indices
            treatment = describe_replacement(design.factors[index], index in open_indices)
            entries.append(UnseenLabels(term.name, row_count, treatment))
    return entries
