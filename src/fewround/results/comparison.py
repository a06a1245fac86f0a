"""What changed between two fits.

A coefficient is a contrast of the linear predictor: between a level and the reference for a factor
with treatment coding, at one level for a factor with full coding, and at the reference for every
factor outside its term. A factor with credibility in both fits has the average level as its
reference. Both fits evaluate the same contrasts, whatever their own references are.
"""

import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, get_args

import msgspec
import numpy as np
from numpy.polynomial import Polynomial

from fewround.columns.text import match_unicode_forms
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, list_columns
from fewround.model.average_levels import AVERAGE_LEVEL, has_average_level
from fewround.model.design.design import Design, Factor, Term, Variable, restore_cells
from fewround.model.design.rebinding import rebind_attachments
from fewround.model.design.saved import load_model
from fewround.protocol.aggregate import Label
from fewround.protocol.commit import Change
from fewround.protocol.comparison import (
    BlockComparison,
    CoefficientChange,
    ComparedFit,
    ContrastEstimate,
    FitComparison,
    PathChange,
    ReferenceChange,
    SettingChange,
)
from fewround.protocol.results import FitResult, ManifestBlock
from fewround.results.deviance_test import compare_holdouts, compute_deviance_test
from fewround.results.merged_factors import find_graph_factors, merge_factors

_CHANGE_KINDS = get_args(Change.__annotations__["kind"])
# A variable's column, independent of its spelling: a multiplier and powers of expressions.
VariableKey = tuple[float, frozenset[tuple[Expression, int]]]
# Each orthogonal polynomial as a linear combination of those of the other fit; None is 1.
Substitutions = dict[Expression, list[tuple[Expression | None, float]]]

_TIE_VARIANCE_SHARE = 1e-14  # of its summands: the rounding error of two tied levels' difference


@dataclass(frozen=True)
class _CommonFactor:
    name: str
    levels: list[Label]  # those of either fit
    reference: Label  # a level of both fits, or `AVERAGE_LEVEL`


@dataclass(frozen=True)
class _Contrast:
    cell: frozenset[tuple[Expression, Label, bool]]  # factor, level, has treatment coding
    variable: VariableKey


class _IndexedFit:
    """One fit, indexed for the evaluation of contrasts."""

    def __init__(self, fit: FitResult, design: Design, basis: Design | None = None) -> None:
        self.design, self.coefficients = design, np.array([x.estimate for x in fit.coefficients])
        self.covariance = None if fit.covariance is None else np.array(fit.covariance, float)
        self.errors = [entry.standard_error for entry in fit.coefficients]
        self.substitutions = _relate_polynomials(self.design, basis) if basis else {}
        self.levels = {factor.expression: set(factor.levels) for factor in design.factors}
        self.level_indices = [
            {level: index for index, level in enumerate(factor.levels)} for factor in design.factors
        ]
        self.terms: dict[VariableKey, list[tuple[Term, float]]] = defaultdict(list)
        for term in self.design.terms:
            for key, weight in self.expand_variable(term):
                self.terms[key].append((term, weight))
        self._list_terms = functools.cache(self._find_terms)  # a wide factor has many contrasts

    def get_variable(self, term: Term) -> Variable | None:
        return None if term.variable_index is None else self.design.variables[term.variable_index]

    def expand_variable(self, term: Term) -> Iterator[tuple[VariableKey, float]]:
        """Yield the term's variable as a sum of variables in the common basis, leading first."""
        variable = self.get_variable(term)
        powers = variable.powers if variable else ()
        choices = [self.substitutions.get(p.expression, [(p.expression, 1.0)]) for p in powers]
        for choice in itertools.product(*choices):
            pairs = zip(choice, powers, strict=True)
            monomial = frozenset((part, power.exponent) for (part, _), power in pairs if part)
            key = (variable.multiplier if variable and monomial else 1.0, monomial)
            yield key, math.prod(weight for _, weight in choice)

    def list_contrasts(
        self, factors: dict[Expression, _CommonFactor]
    ) -> Iterator[tuple[_Contrast, str]]:
        """Yield the contrasts of this fit's terms, over the levels of both fits, with names."""
        for term in self.design.terms:
            variable, (key, _) = self.get_variable(term), next(self.expand_variable(term))
            own = [self.design.factors[index] for index in term.factor_indices]
            parameters = np.reshape(term.parameter_indices, [len(item.levels) for item in own])
            axes: list[list[tuple[Expression, Label, bool] | None]] = []
            for axis, factor in enumerate(own):
                by_level = np.moveaxis(parameters, axis, 0).reshape(len(factor.levels), -1)
                is_treatment = bool((by_level < 0).all(axis=1).any())
                is_treatment |= term.credibility is not None  # its levels overlap other terms
                common = factors[factor.expression]
                levels = [x for x in common.levels if not is_treatment or x != common.reference]
                axes.append([(factor.expression, level, is_treatment) for level in levels])
                if term.credibility is not None and common.reference is not AVERAGE_LEVEL:
                    axes[-1].insert(0, None)  # the cells at the reference have parameters too
            for choice in itertools.product(*axes):
                cell = list(filter(None, choice))
                names = [
                    _name_level(factors[key], level, is_treatment)
                    for key, level, is_treatment in cell
                ]
                if names or variable or not own:
                    name = ":".join(names + ([variable.name] if variable else [])) or term.name
                    yield _Contrast(frozenset(cell), key), name

    def _find_terms(
        self, variable: VariableKey, differenced: frozenset[Expression]
    ) -> list[tuple[Term, float, list[Expression]]]:
        """Return the terms with all `differenced` factors, with their weights and factors."""
        terms = (
            (term, weight, [self.design.factors[index].expression for index in term.factor_indices])
            for term, weight in self.terms.get(variable, ())
        )
        return [entry for entry in terms if differenced.issubset(entry[2])]

    def evaluate_contrast(
        self, contrast: _Contrast, factors: dict[Expression, _CommonFactor]
    ) -> ContrastEstimate | None:
        """Return the estimate and its standard error, or None if this fit lacks the contrast."""
        signed_levels: dict[Expression, list[tuple[Label, int]]] = {}
        for key, level, is_treatment in contrast.cell:
            if level not in self.levels.get(key, ()):
                return None
            signed_levels[key] = [(level, 1), *_list_reference(factors[key], -1) * is_treatment]
        differenced = frozenset(key for key, _, is_treatment in contrast.cell if is_treatment)
        weights: dict[int, float] = defaultdict(float)
        for term, weight, keys in self._list_terms(contrast.variable, differenced):
            axes = [signed_levels.get(key) or _list_reference(factors[key], 1) for key in keys]
            for cell in itertools.product(*axes):
                position, signed_weight = 0, weight
                for index, (level, sign) in zip(term.factor_indices, cell, strict=True):
                    position = position * len(self.level_indices[index])
                    position += self.level_indices[index][level]
                    signed_weight *= sign
                weights[term.parameter_indices[position]] += signed_weight
        if not (indices := [index for index, weight in weights.items() if weight and index >= 0]):
            return None
        vector, error = np.array([weights[index] for index in indices]), None
        if self.covariance is not None and max(indices) >= len(self.covariance):
            if len(indices) == 1:  # the result has no covariance of a wide factor's coefficient
                error = abs(weights[indices[0]]) * (self.errors[indices[0]] or 0.0) or None
        elif self.covariance is not None:
            block = self.covariance[np.ix_(indices, indices)]
            variance = vector @ block @ vector
            if variance < _TIE_VARIANCE_SHARE * (vector**2 @ block.diagonal()):
                variance = 0.0
            error = None if math.isnan(variance) else math.sqrt(max(variance, 0.0))
        return ContrastEstimate(float(vector @ self.coefficients[indices]), error)


def _list_reference(factor: _CommonFactor, sign: int) -> list[tuple[Label, int]]:
    """Every term is zero at the average level."""
    return [] if factor.reference is AVERAGE_LEVEL else [(factor.reference, sign)]


def compare_fits(first: FitResult, second: FitResult) -> FitComparison:
    """Return the changes from `first` to `second`, with shifts in standard errors of `first`."""
    old_design, new_design = (restore_cells(load_model(fit)[0]) for fit in (first, second))
    rebound = rebind_attachments(old_design, new_design)
    old_merged, new_merged = (merge_factors(x, only_shrunk=True) for x in (rebound, new_design))
    before = _IndexedFit(first, _number_repeated_factors(old_merged, new_merged))
    numbered = _number_repeated_factors(new_merged, old_merged)
    after = _IndexedFit(second, _match_levels(numbered, before.design), rebound)
    factors, references = _find_common_factors(before, after)
    names: dict[_Contrast, str] = {}
    for contrast, name in itertools.chain(*(s.list_contrasts(factors) for s in (before, after))):
        names.setdefault(contrast, name)
    is_same_link = first.model.link == second.model.link
    old_model, new_model = first.model.list_settings(), second.model.list_settings()
    coefficients, rebased = [], list(_list_rebased_terms(before, after.design))
    for contrast, name in names.items():
        old, new = (side.evaluate_contrast(contrast, factors) for side in (before, after))
        difference = shift = None
        keys = {key for key, _, _ in contrast.cell}
        has_other_origin = any(keys <= x and contrast.variable[1] <= y for x, y in rebased)
        if old and new and is_same_link and not has_other_origin:
            difference = new.estimate - old.estimate
            shift = difference / old.standard_error if old.standard_error else None
        if old or new:
            coefficients.append(CoefficientChange(name, old, new, difference, shift))
    if first.manifest.is_compact or second.manifest.is_compact:
        blocks, directories = _find_committed_changes(first, second), []
    else:
        second_blocks = second.manifest.blocks
        if not first.manifest.may_share_rows(second.manifest):  # the frame counts as rewritten
            second_blocks = [msgspec.structs.replace(block, id="") for block in second_blocks]
        blocks = compare_blocks(first.manifest.blocks, second_blocks)
        directories = compare_directories(first.manifest.blocks, second.manifest.blocks)
    return FitComparison(
        first=_summarize_fit(first),
        second=_summarize_fit(second),
        model_changes={
            key: SettingChange(old_model.get(key), new_model.get(key))
            for key in old_model | new_model
            if old_model.get(key) != new_model.get(key)
        },
        deviance_test=compute_deviance_test((first, old_design), (second, new_design)),
        holdout=compare_holdouts((first, old_design), (second, new_design)),
        references=references,
        coefficients=coefficients,
        blocks=blocks,
        directories=directories,
    )


def _number_repeated_factors(design: Design, other: Design) -> Design:
    """Give the factors with equal values and levels one `expression`, as in `other`.

    Factors with one expression can have other levels. They correspond by name, and then in order.
    """
    names = {(factor.name, factor.expression) for factor in other.factors}
    level_sets: dict[object, dict[frozenset[Label], int]] = defaultdict(dict)
    numbered, spatial = {}, {design.factors[index].name for index in find_graph_factors(design)}
    for factor in sorted(
        design.factors, key=lambda x: (0, x.name) if (x.name, x.expression) in names else (1, "")
    ):
        indices = level_sets[factor.expression, factor.name in spatial]
        index = indices.setdefault(frozenset(factor.levels), len(indices))
        expression = Expression("factor", (factor.expression,), (index, factor.name in spatial))
        numbered[factor.name] = msgspec.structs.replace(factor, expression=expression)
    return msgspec.structs.replace(design, factors=tuple(numbered[x.name] for x in design.factors))


def _match_levels(design: Design, other: Design) -> Design:
    """Give each level its form in `other`, such as the decimal of a float32, unless two merge."""
    others, factors = {factor.expression: factor for factor in other.factors}, []
    for factor in design.factors:
        target = others.get(factor.expression, factor)
        float32_labels = factor.float32_labels + target.float32_labels
        forms = match_unicode_forms(factor.levels, target.levels, float32_labels)
        counts = Counter(forms)
        levels = (x if counts[x] == 1 else own for x, own in zip(forms, factor.levels, strict=True))
        factors.append(msgspec.structs.replace(factor, levels=tuple(levels)))
    return msgspec.structs.replace(design, factors=tuple(factors))


def _find_committed_changes(first: FitResult, second: FitResult) -> BlockComparison | None:
    """Return None unless the fits have one snapshot, or the second's commit lies between them."""
    before, after, commit = first.manifest, second.manifest, second.commit
    if before.dataset != after.dataset:
        return None
    groups: dict[str, list[PathChange]] = {
        x: [] for x in ("added", "removed", "rewritten", "renamed")
    }
    is_complete = commit and commit.omitted_counts.keys().isdisjoint(_CHANGE_KINDS)
    if before.snapshot == after.snapshot:
        changes = []
    elif commit and is_complete and commit.previous_snapshot == before.snapshot:
        changes = commit.changes
    else:
        return None
    for change in changes:
        path, old_count, new_count = change.path, change.previous_row_count, change.row_count
        if change.kind == "renamed":
            groups["renamed"].append(PathChange(first_path=change.previous_path, path=path))
        elif change.kind == "removed":
            groups["removed"].append(PathChange(path=path, first_row_count=new_count))
        else:
            entry = PathChange(path=path, first_row_count=old_count, second_row_count=new_count)
            groups["added" if old_count is None else "rewritten"].append(entry)
    unchanged_count = after.block_count - len(changes) + len(groups["removed"])
    return BlockComparison(**groups, unchanged_count=unchanged_count)


def compare_blocks(first: list[ManifestBlock], second: list[ManifestBlock]) -> BlockComparison:
    """Match blocks by identity, then the others by path."""
    first_paths, second_paths = ({b.id: b.path for b in side} for side in (first, second))
    only_first: dict[str, list[ManifestBlock]] = defaultdict(list)  # workers may share a path
    for block in first:
        if block.id not in second_paths:
            only_first[block.path].append(block)
    only_second = [block for block in second if block.id not in first_paths]
    previous_counts: dict[int, int] = {}  # by index in `only_second`
    for needs_same_worker in (True, False):
        for index, block in enumerate(only_second):
            for old in only_first[block.path] if index not in previous_counts else ():
                if not needs_same_worker or set(old.workers) & set(block.workers):
                    previous_counts[index] = old.row_count
                    only_first[block.path].remove(old)
                    break
    changes = [
        PathChange(
            path=x.path, first_row_count=previous_counts.get(i), second_row_count=x.row_count
        )
        for i, x in enumerate(only_second)
    ]
    removed = itertools.chain(*only_first.values())
    unchanged = {(b.id, b.path) for b in first} & {(b.id, b.path) for b in second}
    renamed = [
        PathChange(first_path=first_paths[block.id], path=block.path)
        for block in second
        if block.id in first_paths and (block.id, block.path) not in unchanged
    ]
    return BlockComparison(
        added=[change for change in changes if change.first_row_count is None],
        removed=[PathChange(path=x.path, first_row_count=x.row_count) for x in removed],
        rewritten=[change for change in changes if change.first_row_count is not None],
        renamed=renamed,
        unchanged_count=len(unchanged),
    )


def compare_directories(
    first: list[ManifestBlock], second: list[ManifestBlock]
) -> list[PathChange]:
    """List the top-level directories whose blocks differ, since Spark's file names are random."""
    sides: dict[str, tuple[dict[str, int], dict[str, int]]] = defaultdict(lambda: ({}, {}))
    for index, blocks in enumerate((first, second)):
        for block in blocks:
            directory, separator, _ = block.path.partition("/")
            if separator and block.row_count:
                sides[directory][index][block.id] = block.row_count
    return [
        PathChange(path=path, first_row_count=sum(old.values()), second_row_count=sum(new.values()))
        for path, (old, new) in sorted(sides.items())
        if old != new
    ]


def _summarize_fit(fit: FitResult) -> ComparedFit:
    return ComparedFit(
        job_id=fit.job_id,
        row_count=fit.row_count,
        deviance=fit.deviance,
        aic=fit.aic,
        merged_levels=fit.merged_levels,
        dataset=fit.manifest.dataset,
        snapshot=fit.manifest.snapshot,
    )


def _find_common_factors(
    before: _IndexedFit, after: _IndexedFit
) -> tuple[dict[Expression, _CommonFactor], list[ReferenceChange]]:
    """Choose each factor's reference, and list the factors whose own references differ."""
    factors = {
        factor.expression: _CommonFactor(
            factor.name,
            list(factor.levels),
            AVERAGE_LEVEL if has_average_level(design, index) else _get_reference(factor),
        )
        for design in (after.design, before.design)
        for index, factor in enumerate(design.factors)
    }
    references = []
    pairs = itertools.product(enumerate(before.design.factors), enumerate(after.design.factors))
    for (old_index, old), (new_index, new) in pairs:
        if old.expression != new.expression:
            continue
        levels = list(dict.fromkeys([*old.levels, *new.levels]))
        if has_average_level(before.design, old_index) and has_average_level(
            after.design, new_index
        ):
            factors[old.expression] = _CommonFactor(old.name, levels, AVERAGE_LEVEL)
            continue
        candidates = (_get_reference(old), _get_reference(new), *old.levels)
        shared = set(old.levels) & set(new.levels)
        reference = next((level for level in candidates if level in shared), None)
        if reference is None:
            raise RefusalError(
                "invalid_model",
                f"The fits have no level of {old.name} in common, so they have no common reference."
                " Check whether the column's codes or its type changed.",
                [old.name],
            )
        name = new.name if reference == _get_reference(new) != _get_reference(old) else old.name
        factors[old.expression] = _CommonFactor(name, levels, reference)
        if _get_reference(old) != _get_reference(new):
            own = _get_reference(old), _get_reference(new)
            references.append(ReferenceChange(name, *own, reference))
    return factors, references


def _list_rebased_terms(
    fit: _IndexedFit, other: Design
) -> Iterator[tuple[set[Expression], set[tuple[Expression, int]]]]:
    """Yield the factors and other powers of each term whose curve has another basis in `other`.

    The two bases are zero at different points, which the intercept and those inputs absorb.
    """
    columns = {x for spline in other.splines.values() for x in spline.columns}
    columns.update(*other.polynomials.values())
    names = {frozenset(list_columns(x)) for x in columns}
    related = {x.arguments for x in columns if x.operator == "polynomial"}  # `_relate_polynomials`
    for term in fit.design.terms:
        variable = fit.get_variable(term)
        powers = variable.powers if variable else ()
        for column in (power.expression for power in powers):
            if (
                column.operator in ("spline", "polynomial")
                and (column.operator == "spline" or column.arguments not in related)
                and frozenset(list_columns(column)) in names
                and column not in columns
            ):
                factors = {fit.design.factors[index].expression for index in term.factor_indices}
                yield (
                    factors,
                    {(x.expression, x.exponent) for x in powers if x.expression != column},
                )


def _name_level(factor: _CommonFactor, level: Label, is_treatment: bool) -> str:
    prefix = "T." if is_treatment and factor.reference is not AVERAGE_LEVEL else ""
    return f"{factor.name}[{prefix}{level}]"


def _get_reference(factor: Factor) -> Label:
    return factor.levels[factor.reference_index]


def _relate_polynomials(design: Design, basis: Design) -> Substitutions:
    """Write the orthogonal polynomials of `design`, which depend on rows, in those of `basis`."""
    substitutions: Substitutions = {}
    bases = {x[0].arguments: x for x in sorted(basis.polynomials.values(), key=len)}
    for columns in design.polynomials.values():
        if (targets := bases.get(columns[0].arguments)) is None:
            continue
        center, scale = np.array(targets[0].constants[:2], float)
        values = Polynomial([center, scale])  # as a function of the standardized value of `basis`

        def expand_polynomial(column: Expression, values: Polynomial = values) -> Any:
            settings = np.array(column.constants, float)
            return Polynomial(settings[:1:-1])((values - settings[0]) / settings[1]).coef

        for degree, column in enumerate(columns[: len(targets)], 1):  # a higher one stays
            matrix = np.eye(degree + 1)
            for index, target in enumerate(targets[:degree], 1):
                matrix[: index + 1, index] = expand_polynomial(target)
            weights = np.linalg.solve(matrix, expand_polynomial(column)).tolist()
            substitutions[column] = list(zip([None, *targets], weights, strict=False))[::-1]
    return substitutions
