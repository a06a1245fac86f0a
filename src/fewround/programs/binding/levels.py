"""The choice of each factor's levels, reference and fallback."""

import dataclasses
from collections.abc import Container, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fewround.columns.float32_labels import (
    describe_rounding,
    map_shortest_decimals,
    round_to_float32,
)
from fewround.columns.text import match_unicode_forms, normalize_label
from fewround.errors import RefusalError, abbreviate_names, describe_lookalike, suggest_match
from fewround.expressions.nodes import Expression, create_constant, list_columns
from fewround.limits import MAXIMUM_LEVEL_COUNT, MAXIMUM_WIDE_LEVEL_COUNT
from fewround.model.design.column_types import list_column_types
from fewround.model.design.design import Design, Factor, Input, Roles
from fewround.model.design.periods import bind_periods, suggest_period_declaration
from fewround.model.families.families import get_family
from fewround.model.formula.parser import Component
from fewround.passes.binding.levels import (
    InputQuery,
    describe_level_limit,
    describe_unknown_labels,
)
from fewround.passes.binding.totals import LevelTotalsRequest
from fewround.programs.binding.column_statistics import LabelSummary, summarize_inputs
from fewround.programs.binding.column_types import check_exact_levels
from fewround.programs.binding.refit_levels import follow_levels
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.exchange import ExchangeRunner, Steps, run_exchange
from fewround.protocol.results import MergedLevel
from fewround.protocol.schema import describe_declaration


def create_observed_factor(component: Component, summary: LabelSummary) -> Factor:
    """Return a factor of `summary.labels`: in band or category order, else numbers before text."""
    labels = [label for label in summary.labels if label is not None]
    if len(labels) > MAXIMUM_WIDE_LEVEL_COUNT:
        raise RefusalError("limit_exceeded", describe_level_limit(component.name), [component.name])
    levels: list[Label]
    if summary.expression.operator == "cut":
        levels = [label for label in summary.expression.constants[3::2] if label in summary.labels]
    else:
        ranks = {label: rank for rank, label in enumerate(summary.category_order)}
        levels = sorted(labels, key=lambda x: (ranks.get(x, len(ranks)), isinstance(x, str), x))
    if summary.kinds == {"boolean"}:
        levels = [bool(level) for level in levels]
    elif "string" not in summary.kinds and (
        summary.kinds == {"float"} or any(isinstance(level, float) for level in levels)
    ):
        levels = [float(str(level)) if float(str(level)) == level else level for level in levels]
    if None in summary.labels and component.missing_label not in levels:
        if (text := str(component.missing_label)) in map(str, levels):
            message = (
                f"The `missing` label of {component.name} has another type than its level {text},"
                " but the same name. Give it that level's type to merge them, or use another label."
            )
            raise RefusalError("invalid_model", message, [component.name])
        levels.append(component.missing_label)
    return Factor(
        name=component.name,
        levels=tuple(levels),
        expression=summary.expression,
        missing_label=component.missing_label,
        float32_labels=tuple(level for level in levels if level in summary.float32_labels),
    )


def check_reference(
    observed: Factor, component: Component, summary: LabelSummary, frozen: Design | None
) -> None:
    """Refuse a factor whose reference is the first label of an order that no file stores."""
    is_stated = (
        component.levels or component.reference is not None or component.uses_exposure_reference
    )
    is_known = is_stated or summary.category_order or find_frozen_factor(observed, frozen)
    is_wide = len(observed.levels) > MAXIMUM_LEVEL_COUNT  # no order of that length is kept
    if summary.has_unstored_order and not (is_known or is_wide):
        message = (
            f"{observed.name} is an ordered categorical, but its files do not store the order, or "
            f"it has over {MAXIMUM_LEVEL_COUNT:,} categories. "
            "List the labels with C(..., levels=[...]), or declare their order with --column-type."
        )
        raise RefusalError("invalid_model", message, [observed.name])


def check_declared_order(
    observed: Factor, component: Component, summary: LabelSummary, roles: Roles
) -> None:
    """Refuse a declared order that has no level of `observed`, or has one in another spelling."""
    order = set() if summary.is_unordered else set(summary.category_order)
    is_declared = any(item.is_declared for item in list_column_types(roles, observed.expression))
    labels = [label for label in summary.labels if isinstance(label, str)]
    if not (order and is_declared and labels) or component.levels or summary.is_truncated:
        return
    absent = {str(label).strip().casefold() for label in order.difference(labels)}
    others = sorted(label for label in labels if label not in order)
    misspelled = [label for label in others if label.strip().casefold() in absent]
    if misspelled or (len(others) == len(labels) and all(isinstance(key, str) for key in order)):
        (name,) = list_columns(observed.expression)
        message = (
            f"The order of column {name!r} ({abbreviate_names(map(repr, summary.category_order))})"
            f" lacks its label {abbreviate_names(map(repr, misspelled or others))}. With the labels"
            f" as the data spells them, declare {describe_declaration(name, 'LOW<HIGH')}."
        )
        raise RefusalError("invalid_model", message, [observed.name])


def choose_levels(
    observed: Design,
    components: Mapping[str, Component],
    frozen: Design | None,
    follows_data: bool,
    pending_periods: Sequence[MergedLevel] = (),
    run: ExchangeRunner = run_exchange,
    truncated_names: Container[str] = (),
) -> Steps[tuple[tuple[Factor, ...], list[MergedLevel]]]:
    """Return the final factors of `observed`, and a record of each level merged into a fallback.

    The factors of `truncated_names` have too many labels to list. One record covers their others.
    """
    saved = {x.name: find_frozen_factor(x, frozen, components) for x in observed.factors}
    matched = []
    for factor in observed.factors:
        component, approved = components[factor.name], saved[factor.name]
        if factor.name in truncated_names:
            factor = yield from _list_possible_levels(observed, factor, component, approved)
            run = run_exchange  # stored totals are by label
        matched.append(match_saved_forms(factor, approved or _choose_forms(factor, component)))
    observed = replace(observed, factors=tuple(matched))
    for factor in observed.factors:
        check_exact_levels(factor, saved[factor.name], observed.roles)
        _check_rounded_levels(factor, saved[factor.name])
    counted = tuple(
        factor
        for factor in observed.factors
        if components[factor.name].fallback is not None
        or components[factor.name].uses_exposure_reference
    )
    counted = tuple(  # the level None receives the unlisted labels
        replace(item, levels=(*item.levels, None), fallback_index=len(item.levels))
        if item.name in truncated_names
        else item
        for item in counted
    )
    totals: dict[str, FloatArray] = {}
    if counted:
        arrays = yield from sum_by_level(observed, counted, run)
        totals = {factor.name: array for factor, array in zip(counted, arrays, strict=True)}
    merges_claim_free = get_family(observed.specification).lower_boundary == 0
    factors, merged_levels = [], []
    for factor in observed.factors:
        approved = saved[factor.name]
        choice = _LevelChoice(factor, components[factor.name], approved, totals.get(factor.name))
        if approved and follows_data:
            choice.levels = follow_levels(approved, factor, components[factor.name])
        if components[factor.name].fallback is None:
            yield from check_known_labels(observed, factor, choice.levels, approved)
        merged_levels += choice.merge_levels(merges_claim_free, bool(observed.specification.alpha))
        if pending := [item for item in pending_periods if item.factor == factor.name]:
            choice.merge_periods(pending)
            merged_levels += pending
        factors.append(choice.create_factor())
    return tuple(factors), merged_levels


def _list_possible_levels(
    design: Design, sample: Factor, component: Component, saved: Factor | None
) -> Steps[Factor]:
    """Return `sample`, which has a few of a factor's labels, with those that can be its levels.

    They are the listed or saved ones. Otherwise, the fallback merges each label without a claim,
    unless the factor is shrunk.
    """
    if levels := tuple(
        dict.fromkeys([*(component.levels or ()), *(saved.levels if saved else ())])
    ):
        check_label_types(sample, levels)
        return replace(sample, levels=levels)
    roles, specification = design.roles, design.specification
    is_shrunk = specification.alpha or component.credibility is not None
    where = roles.where
    if not is_shrunk and get_family(specification).lower_boundary == 0 and roles.response:
        has_claim = Expression("greater", (roles.response.expression, create_constant(0)))
        conditions = [Expression("fillna", (has_claim, create_constant(False)))]
        conditions += [roles.where.expression] if roles.where else []
        where = Input(f"{roles.response.name} > 0", Expression("and", tuple(conditions)))
    query = InputQuery(Input(sample.name, sample.expression), "factor", True)
    statistics = yield from summarize_inputs(specification, replace(roles, where=where), [query])
    summary = statistics.factors[sample.name]
    check_label_types(sample, [component.fallback])
    summary = dataclasses.replace(summary, labels={*summary.labels, component.fallback})
    return create_observed_factor(component, summary)


def _choose_forms(observed: Factor, component: Component) -> Factor:
    """A float32 takes the form of its decimal if the data or the formula has that decimal."""
    stated = (*(component.levels or ()), component.reference, component.fallback)
    labels = {*observed.levels, *stated}
    levels = [x for x in observed.levels if normalize_label(x) not in labels]
    levels += [x for x in observed.levels if normalize_label(x) == x]
    decimals = map_shortest_decimals(observed.float32_labels)
    levels = [x for x in levels if x not in decimals or decimals[x] not in stated]
    return replace(observed, levels=(*levels, *stated))


def merge_label_forms(observed: Factor, component: Component) -> Factor:
    """Return `observed` with one level for a float32 and its decimal."""
    merged = match_saved_forms(observed, _choose_forms(observed, component))
    _check_rounded_levels(merged, None)
    return merged


def match_saved_forms(observed: Factor, saved: Factor | None) -> Factor:
    """Return `observed` with each label in the form that it has in `saved`."""
    if saved is None:
        return observed
    float32_labels = tuple(dict.fromkeys([*saved.float32_labels, *observed.float32_labels]))
    missing_label, *levels = match_unicode_forms(
        [observed.missing_label, *observed.levels], saved.levels, float32_labels
    )
    return replace(
        observed,
        levels=tuple(dict.fromkeys(levels)),
        missing_label=missing_label,
        float32_labels=float32_labels,
    )


def _check_rounded_levels(observed: Factor, saved: Factor | None) -> None:
    """Refuse a level that a float32 column stores as another one, unless `saved` has both."""
    known = set(saved.levels if saved else ())
    labels, levels = observed.float32_labels, (*observed.levels, *known)
    forms = dict(zip(labels, match_unicode_forms(labels, levels, labels), strict=True))
    for level in levels if labels else ():
        rounded = round_to_float32(level)
        if (other := forms.get(rounded, level)) != level and not known >= {level, other}:
            problem = f"The levels {other!r} and {level!r} of {observed.name} have one float32."
            message = describe_rounding(problem, list_columns(observed.expression))
            raise RefusalError("invalid_value", message, [observed.name])


def sum_by_level(
    design: Design, factors: tuple[Factor, ...], run: ExchangeRunner = run_exchange
) -> Steps[list[FloatArray]]:
    """Return, for each factor, its levels' row counts, weighted exposures and rows with a claim."""
    request = LevelTotalsRequest(replace(design, factors=factors, variables=(), terms=()))
    return list((yield from run("level_totals", request)))


def find_frozen_factor(
    factor: Factor, frozen: Design | None, operand_names: Container[str] = ()
) -> Factor | None:
    """Match by name, or by expression so that adding an option such as `fallback` is possible.

    A saved factor that is still among `operand_names` matches no second factor.
    """
    candidates = frozen.factors if frozen else ()
    matches = [item for item in candidates if item.name == factor.name]
    matches += [
        x for x in candidates if x.expression == factor.expression and x.name not in operand_names
    ]
    return matches[0] if matches else None


def check_known_labels(
    design: Design, observed: Factor, levels: Sequence[Label], saved: Factor | None
) -> Steps[None]:
    """Refuse labels outside `levels`, after an exchange that finds their files and row counts."""
    known = set(levels)
    if unknown := tuple(label for label in observed.levels if label not in known):
        item, hint = Input(observed.name, observed.expression), describe_lookalike(unknown, levels)
        hint += suggest_period_declaration(saved, unknown) if saved else ""
        query = InputQuery(item, "factor", True, unknown, unknown_label_hint=hint)
        yield from summarize_inputs(design.specification, design.roles, [query])
        # The exchange found no row only if `unknown` is the `missing` label of null rows.
        raise RefusalError("invalid_value", describe_unknown_labels(query), [observed.name])


def check_label_types(observed: Factor, levels: Sequence[Label]) -> None:
    """Refuse text labels for numeric `levels`, or the reverse, which a fallback would all merge."""
    found, expected = (
        {isinstance(label, str) for label in labels if label != observed.missing_label}
        for labels in (observed.levels, levels)
    )
    if found and expected and not found & expected:
        types = ("numbers", "text") if True in expected else ("text", "numbers")
        message = f"{observed.name} has {types[0]} in the data, but its levels are {types[1]}."
        raise RefusalError("invalid_value", f"{message} Use one type for both.", [observed.name])


class _LevelChoice:
    def __init__(
        self,
        observed: Factor,
        component: Component,
        frozen: Factor | None,
        totals: FloatArray | None,
    ) -> None:
        if frozen:
            labels = match_unicode_forms([component.reference, component.fallback], frozen.levels)
            component = dataclasses.replace(component, reference=labels[0], fallback=labels[1])
        self._observed = observed
        self._component = component
        self._frozen = frozen
        self.levels = list(frozen.levels if frozen else component.levels or observed.levels)
        rows = np.zeros((len(observed.levels), 3)) if totals is None else totals.T
        self._totals = dict(zip((*observed.levels, None), rows.tolist(), strict=False))
        self._merged: list[Label] = []
        self._fallback = component.fallback
        check_label_types(observed, self.levels)

    def _find_level(self, role: str, label: Label) -> int:
        if label in self.levels:
            return self.levels.index(label)
        name, levels = self._observed.name, [repr(level) for level in self.levels]
        hint = suggest_match(str(label), map(str, self.levels)) if isinstance(label, str) else ""
        if str(label) in map(str, self.levels):
            hint = f" Write it {'without' if isinstance(label, str) else 'in'} quotes."
        message = (
            f"The {role} {label!r} is not a level of {name}.{hint}"
            f" The levels are {abbreviate_names(levels)}."
        )
        raise RefusalError("invalid_model", message, [name])

    def merge_levels(self, merges_claim_free: bool, has_alpha: bool) -> list[MergedLevel]:
        """Merge new, absent and claim-free levels into the fallback; with a penalty, only new."""
        is_shrunk = has_alpha or self._component.credibility is not None
        name, fallback = self._observed.name, self._component.fallback
        if fallback is None:
            if not is_shrunk:
                self._check_presence()
            return []
        fallback = self.levels[self._find_level("fallback", fallback)]
        known = set(self.levels)
        records = []
        for label in dict.fromkeys([*self.levels, *self._totals]):
            row_count, exposure, claim_count = self._totals.get(label, (0, 0.0, 0))
            if label not in known and not row_count:  # a truncated factor lists absent labels
                continue
            if label not in known:
                reason = "new"
            elif not (
                is_shrunk or label == fallback or (claim_count if merges_claim_free else exposure)
            ):
                reason = "claim_free" if row_count else "absent"
            else:
                continue
            self._merged.append(label)
            records.append(
                MergedLevel(
                    factor=name,
                    level=label,
                    fallback=fallback,
                    reason=reason,
                    row_count=int(row_count),
                    exposure=exposure,
                )
            )
        merged = set(self._merged)
        self.levels = [level for level in self.levels if level not in merged]
        return records

    def merge_periods(self, records: Sequence[MergedLevel]) -> None:
        self._merged += [record.level for record in records]
        self.levels = [level for level in self.levels if level not in self._merged]
        self._fallback = records[0].fallback

    def _check_presence(self) -> None:
        name = self._observed.name
        if absent := [level for level in self.levels if level not in self._totals]:
            message = (
                f"No selected row has the level {abbreviate_names(map(repr, absent))} of {name}, so"
                " it has no estimate. Merge such levels with C(..., fallback='label'), or fit"
                " without fixed levels."
            )
            raise RefusalError("aliasing", message, [f"{name}[{level}]" for level in absent])

    def _choose_reference(self) -> Label:
        if self._component.reference is not None:
            return self._component.reference
        if self._frozen is not None:
            reference = self._frozen.levels[self._frozen.reference_index]
            if reference in self.levels or reference in self._merged:
                return reference
        if not self._component.uses_exposure_reference:
            return self.levels[0]
        exposures = {level: self._totals.get(level, (0, 0.0))[1] for level in self.levels}
        for label in self._merged:
            exposures[self._fallback] += self._totals.get(label, (0, 0.0))[1]
        threshold = max(exposures.values()) * (1 - 1e-9)  # rounding must not decide a tie
        return next(level for level in self.levels if exposures[level] >= threshold)

    def create_factor(self) -> Factor:
        fallback, reference = self._fallback, self._choose_reference()
        return replace(
            self._bind_periods(),
            levels=tuple(self.levels),
            reference_index=self._find_level(
                "reference", fallback if reference in self._merged else reference
            ),
            fallback_index=None if fallback is None else self.levels.index(fallback),
        )

    def _bind_periods(self) -> Factor:
        """Save no order if the component has `levels` or `fallback`, which cover new labels."""
        component = self._component
        is_closed = component.levels is not None or component.fallback is not None
        labels = [level for level in self.levels if level != component.fallback]
        factor = replace(self._observed, levels=(*labels, *(() if is_closed else self._merged)))
        factor = bind_periods(factor, component.period, self._frozen, component.first_period)
        return replace(factor, periods=()) if is_closed else factor
