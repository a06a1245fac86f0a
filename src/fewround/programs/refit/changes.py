"""What a night changed against the previous fit, and the limits on that (docs/refit.md)."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fewround.columns.text import match_unicode_forms
from fewround.limits import DEFAULT_MAX_DELIVERY_RATIO
from fewround.model.design.column_types import (
    adapt_column_types,
    add_column_types,
    copy_column_types,
)
from fewround.model.design.design import Design, Factor, Input, create_unscaled_variable
from fewround.model.design.encoding import create_scoring_design
from fewround.model.design.rebinding import complete_lookups, rebind_attachments
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.selection import ColumnPlan
from fewround.model.design.strata import find_intercept
from fewround.model.design.wide_terms import convert_to_coefficients
from fewround.model.families.families import get_family
from fewround.model.matrices import unpack_triangle
from fewround.passes.inference.likelihood import LikelihoodRequest
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.refit.deliveries import DeliveryRequest
from fewround.passes.refit.rate_changes import ChangeSums, FittedModel, RateChangeRequest
from fewround.passes.segment_hints import list_expressions
from fewround.programs.pilot.start import (
    find_matching_factor,
    map_labels,
    match_label_types,
)
from fewround.programs.refit.delivery_groups import DeliveryGroup
from fewround.programs.refit.delivery_parts import KnownParts, plan_parts, score_parts
from fewround.programs.refit.delivery_rates import add_delivery_rates
from fewround.programs.refit.delivery_ratio import (
    append_delivery,
    list_deviating_files,
    score_delivery,
)
from fewround.programs.refit.diluted_deliveries import limit_diluted_means, score_diluted_deliveries
from fewround.programs.refit.mean_bounds import limit_column_means, list_delivery_means
from fewround.programs.refit.response_units import find_response_multiplier
from fewround.programs.refit.sorted_files import find_sorted_files
from fewround.programs.wide.start import convert_any_coefficients, convert_any_start
from fewround.protocol.aggregate import NO_SUMS, FloatArray
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.limits import (
    LARGEST_SUFFIX,
    compute_delivery_ratio,
    create_limit,
)
from fewround.protocol.results import (
    FitResult,
    Label,
    LevelChange,
    MergedLevel,
    NewBlocks,
    RefitChanges,
    Shift,
    TermEffectChange,
)
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import ModelSpecification

SHIFT_COUNT = 10
_MINIMUM_RATIO = 1e-3  # of two totals, if one is computed as a difference
_SAMPLED_FILE_COUNT = 256
_LISTED_TERM_COUNT = 5
_LISTED_TERM_SHARE = 0.1  # of the root mean square change


class Bounds(NamedTuple):
    max_rate_change: float | None = None
    max_delivery_ratio: float | None = None
    # By name. Each delivery must pass alone, so that the others cannot dilute it.
    deliveries: Mapping[str, DeliveryGroup] = {}


NO_BOUNDS = Bounds()


class PreviousTotals(NamedTuple):
    """Totals under the previous fit that a round has already returned."""

    all_rows: tuple[float, float]  # actual and expected
    new_blocks: tuple[int, float, float] | None  # the fitted rows, actual and expected


def predict_parts_request(
    previous: SavedFit, new_blocks: Sequence[Block] | None, bounds: Bounds
) -> Steps[DeliveryRequest | None]:
    """Return the request that `describe_changes` will make if a refit keeps the columns' types."""
    if not new_blocks or bounds[:2] == (None, None):
        return None
    earlier, _ = yield from _load_models(previous, previous)
    return plan_parts(previous, earlier, previous, new_blocks).request


def describe_changes(
    previous: SavedFit,
    fit: FitResult,
    new_blocks: Sequence[Block] | None,
    bounds: Bounds,
    known: PreviousTotals | None = None,
    inverse_root: FloatArray | None = None,
    known_parts: KnownParts | None = None,
) -> Steps[RefitChanges]:
    """Every factor of `previous` must have a fallback, so that it scores all rows of `fit`.

    A refit from stored sums has the `inverse_root` of its information, which replaces a pass.
    """
    earlier, current = yield from _load_models(previous, fit)
    start = convert_any_start(current.design, previous)
    if _merges_earlier_levels(earlier.design, fit):
        inverse_root = None
    saved_design = earlier.design
    if inverse_root is None:
        sums = yield from _sum_changes(earlier, current, start)
        if sums.unscored_count:
            earlier = replace(earlier, design=complete_lookups(saved_design, current.design))
            if earlier.design != saved_design:
                sums = yield from run_exchange("rate_change", RateChangeRequest(earlier, current))
    else:
        sums = _derive_change_sums(current.design, current.estimate - start, inverse_root)
        sums.actual, sums.expected = known.all_rows if known else (yield from _score_rows(earlier))
    max_rate_change, max_delivery_ratio, deliveries = bounds
    if max_delivery_ratio is None and max_rate_change is not None:
        max_delivery_ratio = DEFAULT_MAX_DELIVERY_RATIO
    rate_change = rms_change = experience = None
    scale = 1.0  # of a row's change
    if not sums.unscored_count:
        if fit.actual_over_expected and sums.expected > 0 and sums.weight > 0:
            rate_change = sums.actual / fit.actual_over_expected / sums.expected - 1
            scale = sums.expected / sums.weight if fit.model.link == "identity" else 1.0
            rms_change = math.sqrt(sums.squares / sums.weight) / scale
        totals = known and known.new_blocks
        if new_blocks and max_delivery_ratio is not None:
            experience = yield from score_parts(
                previous, earlier, fit, new_blocks, totals, known_parts
            )
            arguments = previous, earlier, fit, new_blocks, deliveries
            figures = yield from _score_deliveries(*arguments)
            figures |= yield from score_diluted_deliveries(*arguments)
            experience.deliveries = figures or None
        elif new_blocks is not None:
            recent = previous.recent_deliveries
            experience = yield from score_delivery(earlier, fit, new_blocks, recent, totals)
    mean, rms, delivery = limits = [
        create_limit("mean_rate_change", rate_change, max_rate_change),
        create_limit("rms_rate_change", rms_change, max_rate_change),
        create_limit("delivery_ratio", compute_delivery_ratio(experience), max_delivery_ratio),
    ]
    if new_blocks and experience:
        explained = [delivery] if delivery.status == "broken" else []
        excess = (experience.actual - experience.expected) / (sums.expected or 1.0)
        if mean.status == "broken" and rate_change and excess / rate_change > 0.5:
            explained.append(mean)  # otherwise removed files or the model have moved the mean
        if explained:
            files = yield from list_deviating_files(earlier, new_blocks, experience)
            for limit in explained:
                limit.files = files
    has_same_link = previous.model.link == fit.model.link  # otherwise effects do not compare
    if rms.status == "broken" and rms_change and has_same_link:
        names = _list_term_names(current.design, earlier.design)
        if inverse_root is None:
            request = RateChangeRequest(*(_add_terms(x, names) for x in (earlier, current)))
            sums = yield from run_exchange("term_changes", request)
        else:
            sums = _derive_change_sums(
                current.design, current.estimate - start, inverse_root, names
            )
        rms.terms = _list_term_changes(names, sums, scale, rms_change)
    if fit.model.mean_bounds:
        means = yield from limit_column_means(current.design, new_blocks)
        if new_blocks and deliveries:
            means = yield from list_delivery_means(
                means, current.design, new_blocks, deliveries.values()
            )
        limits.append((yield from limit_diluted_means(means, current.design, deliveries)))
    changes = RefitChanges(
        shifts=_list_shifts(previous, fit, saved_design, current.design, start)
        if has_same_link
        else [],
        levels=list(_list_level_changes(saved_design, current.design)),
        new_blocks=experience,
        rate_change=rate_change,
        max_rate_change=max_rate_change,
        exceeds_max_rate_change=any(limit.status == "broken" for limit in limits),
        limits=limits,
        recent_deliveries=append_delivery(previous.recent_deliveries, experience),
    )
    return (yield from add_delivery_rates(changes, previous, fit, new_blocks, deliveries))


def _score_deliveries(
    previous: SavedFit,
    earlier: FittedModel,
    fit: FitResult,
    new_blocks: Sequence[Block],
    deliveries: Mapping[str, DeliveryGroup],
) -> Steps[dict[str, NewBlocks]]:
    """Return the figures of each delivery's `new_blocks`, unless one delivery has them all."""
    by_id = {block.id: block for block in new_blocks} if deliveries else {}
    figures = {}
    for name, group in deliveries.items():
        blocks = [by_id[key] for key in group.block_ids if key in by_id]
        if not blocks or len(blocks) == len(new_blocks):
            continue
        figures[name] = own = yield from score_parts(previous, earlier, fit, blocks, None)
        is_partial = name.endswith(LARGEST_SUFFIX) or len(blocks) < len(group.block_ids)
        if is_partial and (compute_delivery_ratio(own) or 1.0) > 1:
            ids = [x.id for x in blocks], [key for key in by_id if key not in group.block_ids]
            sample = [key for part in ids for key in sorted(part)[:_SAMPLED_FILE_COUNT]]
            if sorted_ids := (yield from find_sorted_files(earlier, fit, sample)):
                del figures[name]  # such a part has more of one kind of file
                if mixed := [
                    by_id[key] for key in sample if key in group.block_ids and key not in sorted_ids
                ]:
                    figures[name] = yield from score_parts(previous, earlier, fit, mixed, None)
    return figures


def _load_models(
    previous: SavedFit, fit: FitResult | SavedFit
) -> Steps[tuple[FittedModel, FittedModel]]:
    """Both models get the rows, the response and the weights of `fit`.

    A column without a type in `previous`, as before release 0.4.0, gets its type in `fit`. So does
    one from which `previous` does not predict.
    """
    earlier, current = (
        FittedModel(design, convert_to_working(design, coefficients))
        for design, coefficients in (load_model(previous), load_model(fit))
    )
    source = current.design.roles
    shared = {x: getattr(source, x) for x in ("response", "weights", "where", "multipliers")}
    scoring = create_scoring_design(earlier.design)
    scored_names = ColumnPlan(scoring.roles, list_expressions(scoring)).names
    types = dict(source.column_types)
    kept_names = {*scored_names, *dict(scoring.roles.column_types).keys() - types}
    roles = copy_column_types(replace(earlier.design.roles, **shared), scoring.roles, kept_names)
    roles = adapt_column_types(add_column_types(roles, types), types)
    design, index = replace(earlier.design, roles=roles), None
    if multiplier := (yield from find_response_multiplier(earlier.design.roles, source)):
        variable = create_unscaled_variable(Input("", multiplier))
        design, index = (
            replace(design, variables=(*design.variables, variable)),
            len(design.variables),
        )
    periods = tuple(
        (factor_index, factor.levels.index(period.level), period.variance)
        for period in previous.sparse_periods
        for factor_index, factor in enumerate(design.factors)
        if factor.name == period.factor and period.level in factor.levels
    )
    return replace(earlier, design=design, multiplier_index=index, sparse_periods=periods), current


def _merges_earlier_levels(earlier: Design, fit: FitResult) -> bool:
    """If so, no parameters of `fit` give the predictions of `earlier`."""
    levels = {item["name"]: set(item["levels"]) for item in fit.design["factors"]}

    def list_labels(factor: Factor, entry: MergedLevel) -> list[Label]:
        others = set(factor.levels) - levels[factor.name] if entry.level is None else ()
        return [entry.level, entry.fallback, *others]

    return any(
        len(set(map_labels(factor, list_labels(factor, entry)))) > 1
        for factor in earlier.factors
        for entry in fit.merged_levels
        if entry.row_count and entry.factor == factor.name
    )


def _sum_changes(
    earlier: FittedModel, current: FittedModel, start: FloatArray
) -> Steps[ChangeSums]:
    """Use the sums of Newton's method, whose kernel is fastest, if the designs allow it."""
    design = current.design
    intercept, family = find_intercept(design), get_family(design.specification)
    is_comparable = earlier.multiplier_index is None and _has_equal_columns(earlier.design, design)
    if intercept and is_comparable and (family.link, family.minimum) == ("log", 0):
        poisson = ModelSpecification(formula=design.specification.formula)
        queries = Query(current.estimate), Query(start, has_hessian=False)
        request = SumsRequest(replace(design, specification=poisson), None, queries)
        after, before = (yield from run_exchange("rate_change", request)).queries
        if not (after.overflow_count or before.overflow_count):
            index, step = intercept.parameter_indices[0], current.estimate - start
            hessian = unpack_triangle(after.hessians[0])
            weight = float(hessian[index, index])
            actual = weight + float(after.gradient[index])
            squares, expected = float(step @ hessian @ step), actual - float(before.gradient[index])
            if squares > 0 and _MINIMUM_RATIO < expected / weight < 1 / _MINIMUM_RATIO:
                return ChangeSums(NO_SUMS, NO_SUMS, squares, weight, actual, expected)
    return (yield from run_exchange("rate_change", RateChangeRequest(earlier, current)))


def _has_equal_columns(earlier: Design, design: Design) -> bool:
    """Return whether some parameters of `design` give exactly the predictions of `earlier`."""

    def describe_columns(item: Design) -> tuple[object, ...]:
        return (
            get_family(item.specification).link,
            (item.roles.exposure, item.roles.offset, item.roles.column_types),
            item.parameter_names,
            [(x.factor_indices, x.variable_index, x.parameter_indices) for x in item.terms],
            [replace(factor, fallback_index=None) for factor in item.factors],
            [[(x.expression, x.exponent) for x in variable.powers] for variable in item.variables],
        )

    has_other_labels = any(
        new.fallback_index not in (None, old.fallback_index)
        for new, old in zip(design.factors, earlier.factors, strict=False)
    )
    is_plain = not (has_other_labels or any(term.wide or term.credibility for term in design.terms))
    return is_plain and describe_columns(earlier) == describe_columns(design)


def _score_rows(model: FittedModel) -> Steps[tuple[float, float]]:
    request = LikelihoodRequest(model.design, 0, 0, model.estimate)
    totals = yield from run_exchange("rate_change", request)
    return totals.actual, totals.expected


def _derive_change_sums(
    design: Design, step: FloatArray, inverse_root: FloatArray, names: Sequence[str] = ()
) -> ChangeSums:
    """Poisson's information is Σ weight * mean * x xᵀ, so it has the sums of any change x'step."""
    intercept = find_intercept(design)
    assert intercept is not None
    constant = np.eye(len(step))[intercept.parameter_indices[0]]
    vectors = np.array([constant, step, *(_split_estimate(design, step, names) if names else ())])
    roots = np.linalg.solve(inverse_root, vectors.T)
    sums, squares = roots[:, 0] @ roots, np.square(roots).sum(axis=0)
    return ChangeSums(sums[2:], squares[2:], float(squares[1]), float(sums[0]))


def _list_term_names(*designs: Design) -> list[str]:
    return list(dict.fromkeys(term.name for design in designs for term in design.terms))


def _split_estimate(design: Design, estimate: FloatArray, names: Sequence[str]) -> FloatArray:
    """Return, for each of `names`, the working parameters of that term's coefficients alone."""
    coefficients = convert_to_coefficients(design, estimate)
    parts = np.zeros((len(names), len(estimate)))
    for term in design.terms:
        indices = [index for index in term.parameter_indices if index >= 0]
        parts[names.index(term.name), indices] = coefficients[indices]
    return np.ascontiguousarray(convert_to_working(design, parts.T).T)


def _add_terms(model: FittedModel, names: Sequence[str]) -> FittedModel:
    parts = _split_estimate(model.design, model.estimate, names)
    return replace(model, term_estimates=tuple(parts))


def _list_term_changes(
    names: Sequence[str], sums: ChangeSums, scale: float, rms_change: float
) -> list[TermEffectChange]:
    variances = sums.term_squares / sums.weight - (sums.term_sums / sums.weight) ** 2
    changes = np.sqrt(np.maximum(variances, 0.0)) / scale
    return [
        TermEffectChange(term=names[index], change=float(changes[index]))
        for index in np.argsort(-changes, kind="stable")[:_LISTED_TERM_COUNT]
        if changes[index] >= _LISTED_TERM_SHARE * rms_change
    ]


def _list_shifts(
    previous: SavedFit, fit: FitResult, earlier: Design, design: Design, start: FloatArray
) -> list[Shift]:
    """Compare the common coefficients in the references of `fit`, largest shift first."""
    if (rebound := rebind_attachments(earlier, design)) is not earlier:
        start = convert_any_coefficients(design, rebound, load_model(previous)[1])
    names = {entry.name for entry in previous.coefficients}
    names -= _list_redefined_parameters(rebound, design)
    converted = convert_to_coefficients(design, start)
    shifts = [
        Shift(
            name=entry.name,
            previous=value,
            estimate=entry.estimate,
            shift=(entry.estimate - value) / entry.standard_error,
        )
        for entry, value in zip(fit.coefficients, converted.tolist(), strict=True)
        if entry.name in names and entry.standard_error
    ]
    return sorted(shifts, key=lambda entry: -abs(entry.shift))[:SHIFT_COUNT]


def _list_redefined_parameters(earlier: Design, design: Design) -> set[str]:
    """Return those of each term with an operand whose name has another expression in `earlier`."""
    old, new = (item.specification.terms or {} for item in (earlier, design))
    operands = {name for name in old | new if old.get(name) != new.get(name)}
    operands -= {item.name for item in design.factors if find_matching_factor(earlier, item)}
    terms = (term for term in design.terms if not operands.isdisjoint(term.name.split(":")))
    return {design.parameter_names[x] for term in terms for x in term.parameter_indices if x >= 0}


def _list_level_changes(earlier: Design, design: Design) -> Iterator[LevelChange]:
    factors = {factor.name: factor for factor in earlier.factors}
    for new in design.factors:
        old = find_matching_factor(earlier, new) or factors.get(new.name, new)
        labels = match_unicode_forms(old.levels, new.levels)
        old = replace(old, levels=tuple(match_label_types(new, labels)))
        old_levels, new_levels = set(old.levels), {*new.levels, None}  # see `add_default_levels`
        yield from (LevelChange(new.name, x, "added") for x in new.levels if x not in old_levels)
        yield from (LevelChange(new.name, x, "removed") for x in old.levels if x not in new_levels)
        if (reference := new.levels[new.reference_index]) != old.levels[old.reference_index]:
            yield LevelChange(new.name, reference, "reference")
