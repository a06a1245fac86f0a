"""A fit as a base and relativities: differences of rows of its design matrix."""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from scipy.sparse import csr_array

from fewround.columns.operations import shorten_float32
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column, list_columns, reads_attachment
from fewround.expressions.operands import EvaluationError
from fewround.model.average_levels import AVERAGE_LEVEL, find_open_factors, has_average_level
from fewround.model.design.design import (
    Design,
    Factor,
    Term,
    Variable,
    add_single_level_terms,
    restore_cells,
)
from fewround.model.design.design_matrix import NO_LEVEL, create_design_matrix, tabulate_term
from fewround.model.design.periods import map_later_periods
from fewround.model.design.saved import load_model
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import NORMAL_QUANTILE, EvaluationResult, FitResult, GroupTable
from fewround.results.checksums import CHECKSUM_PROBLEM, has_wrong_checksum
from fewround.results.covariances import compute_variances
from fewround.results.curves import (
    MAXIMUM_STEP_COUNT,
    choose_step,
    evaluate_on_columns,
    evaluate_variable,
    find_column_range,
    is_linear,
    is_separable,
    list_breakpoints,
    list_round_values,
)
from fewround.results.derived_columns import derive_columns, list_integer_columns
from fewround.results.interpolation import INTERPOLATION_TOLERANCE, refine_values
from fewround.results.merged_factors import merge_factors
from fewround.results.row_overlap import has_same_files, list_conjuncts

Point = Mapping[str, Any]  # a value for some axes, by name; the others are at their base

NULL = math.nan  # as a value of a numeric axis
# The meaning of exp(effect), for the links that give it one.
RATIO_NAMES = {"log": "Relativity", "logit": "Odds ratio", "cloglog": "Hazard ratio"}
_MAXIMUM_CHARTED_LEVEL_COUNT = 200


@dataclass(frozen=True)
class Axis:
    """A factor with its levels, or a numeric column with ascending values over its fitted range."""

    name: str
    values: Sequence[Any]
    base: Any  # its value at the model's base; None for a factor with credibility
    exposures: Sequence[float] | None  # of the fit's rows, from each value up to the next
    is_numeric: bool
    is_discrete: bool = True  # no row is between two of `values`
    accepts_null: bool = False  # a numeric column whose terms all use fillna() or isnull()
    is_open: bool = False  # a factor that scores an unseen label at its average level
    is_wide: bool = False  # a wide factor with too many levels for a chart of each

    def list_table_values(self) -> list[Any]:
        return [*self.values, *[NULL] * self.accepts_null]


@dataclass(frozen=True)
class Effect:
    estimate: float
    standard_error: float | None  # None if the effect is fixed, or the fit has no valid one

    def get_interval(self) -> tuple[float, float] | None:
        if self.standard_error is None:
            return None
        margin = NORMAL_QUANTILE * self.standard_error
        return self.estimate - margin, self.estimate + margin


class FittedModel:
    """A fit as a function of its axes. Exposures come only from an evaluation of its own rows."""

    def __init__(self, fit: FitResult, evaluations: Sequence[EvaluationResult] = ()) -> None:
        check_evaluations(fit, evaluations)
        design, self.coefficients = load_model(fit)
        design = add_single_level_terms(restore_cells(design))
        self.design, self._derived = derive_columns(merge_factors(design))
        self._integer_names = list_integer_columns(design, self._derived)
        self.ratio_name = RATIO_NAMES.get(str(fit.model.link))
        self._covariance = (
            np.nan_to_num(np.array(fit.covariance, float)) if fit.covariance else None
        )
        self._fit = fit
        self._lacks_error = np.array([x.standard_error is None for x in fit.coefficients])
        own = [evaluation for evaluation in evaluations if has_fitted_rows(fit, evaluation)]
        # The tables of factors are first, and a named factor may have the name of a column.
        tables = {table.name: table for table in reversed(own[0].tables if own else ())}
        self.factor_axes = _create_factor_axes(design, design, tables)  # before `merge_factors`
        self.axes = _create_factor_axes(self.design, design, tables)
        for name in list_columns(*(variable.expression for variable in self.design.variables)):
            if name not in self.axes and (
                axis := self._create_numeric_axis(name, tables.get(name))
            ):
                self.axes[name] = axis
        self._curve_indices = self._find_curves()
        self.table_values: dict[str, list[float]] = {}  # of each numeric axis, for interpolation
        self.tolerances: dict[str, float] = {}  # of the interpolation of each curve, by axis
        for axis in [x for x in self.axes.values() if x.is_numeric]:
            if values := self._refine_axis(axis):
                self.table_values[axis.name] = values
            else:  # its terms stay variables
                del self.axes[axis.name]
                self._curve_indices = self._find_curves()
        fixed = filter(None, map(self.get_fixed_variable, reversed(self.design.terms)))
        self.base_values = {x.name: _choose_base_value(x) for x in fixed}  # of fixed variables
        used = {name for term in self.design.terms for name in self.list_axis_names(term)}
        self.axes = {
            name: replace(axis, accepts_null=axis.is_numeric and self._accepts_null(name))
            for name, axis in self.axes.items()
            if name in used
        }

    def set_base(self, name: str, value: Any) -> None:
        """Move the base of the axis `name` to one of its levels, or to a number in its range."""
        axis = replace(self.axes[name], base=value)
        if axis.is_numeric:
            axis = replace(axis, values=sorted({*axis.values, value}), exposures=None)
            values = self._refine_axis(axis) or {*self.table_values[name], value}
            self.table_values[name] = sorted(values)
        self.axes[name] = axis

    def list_axis_names(self, term: Term) -> list[str]:
        names = [self.design.factors[index].name for index in term.factor_indices]
        if term.variable_index is not None and term.variable_index in self._curve_indices:
            names += list_columns(self.design.variables[term.variable_index].expression)
        return names

    def get_expression(self, name: str) -> Expression:
        """Return what identifies the axis or the fixed variable `name` in any fit."""
        if name in self.axes and self.axes[name].is_numeric:
            return self._derived.get(name, create_column(name))
        inputs: list[Any] = [*self.design.factors, *self.design.variables]
        expression: Expression = next(x.expression for x in inputs if x.name == name)
        return expression

    def list_omitted_inputs(self, axis: Axis) -> list[str]:
        """Return the factors and fixed variables that read the column of a numeric `axis`."""
        fixed = filter(None, map(self.get_fixed_variable, self.design.terms))
        inputs: list[Any] = [*self.design.factors, *fixed] if axis.is_numeric else []
        return list(
            dict.fromkeys(x.name for x in inputs if axis.name in list_columns(x.expression))
        )

    def get_fixed_variable(self, term: Term) -> Variable | None:
        """Return the term's variable if it is not a function of numeric axes, such as lookup()."""
        if term.variable_index is None or term.variable_index in self._curve_indices:
            return None
        return self.design.variables[term.variable_index]

    def can_tabulate(self, term: Term) -> bool:
        """Return whether interpolation between `table_values` reproduces `term`."""
        index = term.variable_index
        return index is None or (
            index in self._curve_indices and is_separable(self.design.variables[index])
        )

    def list_held_values(self, names: Sequence[str]) -> dict[str, Any]:
        """Return the base value of every other input that shares a term with `names`."""
        held: dict[str, Any] = {}
        for term in self.design.terms:
            if set(names) & set(axis_names := self.list_axis_names(term)):
                held |= {name: self.axes[name].base for name in axis_names if name not in names}
                if variable := self.get_fixed_variable(term):
                    held[variable.name] = self.base_values[variable.name]
        return held

    def list_tables(self, terms: Sequence[Term]) -> list[tuple[str, ...]]:
        """Return the axes of each table that `terms` need, without the base, which has none.

        A term is zero at the base of a factor with credibility, so each of its tables has that.
        """
        tables: dict[frozenset[str], tuple[str, ...]] = {}
        for term in terms:
            names = self.list_axis_names(term)
            required = {name for name in names if self.axes[name].base is None}
            for subset in _list_subsets(names):
                if subset and required.issubset(subset):
                    tables.setdefault(frozenset(subset), subset)
        return list(tables.values())

    def compute_relativities(
        self, names: Sequence[str], keys: Sequence[Sequence[Any]], terms: Sequence[Term]
    ) -> list[Effect]:
        """Return the entries at `keys` of the table of the axes `names`, on the link's scale.

        No axis gives the predictor at the base, one axis the difference from it, and several the
        part of their joint effect that no smaller table has. So by inclusion and exclusion, a
        row's entries in the base and in every table of `list_tables` add up to its `terms`.
        """
        terms = [term for term in terms if set(names).issubset(self.list_axis_names(term))]
        columns = dict(zip(names, zip(*keys, strict=True), strict=True))
        rows = csr_array((len(keys), len(self.coefficients)))
        for subset in _list_subsets(names):
            part = self._create_rows({name: columns[name] for name in subset}, len(keys), terms)
            rows = rows - part if (len(names) - len(subset)) % 2 else rows + part
        return self._evaluate_rows(rows)

    def compute_effects(self, points: Sequence[Point], origin: Point) -> list[Effect]:
        """Return the predictor at `points` minus that at `origin`, which has the same keys."""
        terms = [term for term in self.design.terms if origin.keys() & self.list_axis_names(term)]
        first, second = (
            self._create_rows({name: [x[name] for x in side] for name in origin}, len(side), terms)
            for side in (points, [origin] * len(points))
        )
        return self._evaluate_rows(first - second)

    def _create_rows(
        self, columns: Mapping[str, Sequence[Any]], row_count: int, terms: Sequence[Term]
    ) -> csr_array:
        """An input that `columns` lacks is at its base."""

        def get_column(name: str) -> Sequence[Any]:
            return columns[name] if name in columns else [self.axes[name].base] * row_count

        levels, values = {}, {}
        for index in {index for term in terms for index in term.factor_indices}:
            factor = self.design.factors[index]
            indices = {level: i for i, level in enumerate(factor.levels)} | {None: NO_LEVEL}
            levels[index] = np.array([indices[level] for level in get_column(factor.name)], int)
        for index in {x.variable_index for x in terms if x.variable_index is not None}:
            variable = self.design.variables[index]
            if index in self._curve_indices:
                inputs = {name: get_column(name) for name in list_columns(variable.expression)}
                values[index] = evaluate_variable(variable, inputs)
            else:
                values[index] = np.array(
                    columns.get(variable.name, self.base_values[variable.name])
                )
        return create_design_matrix(self.design, terms, row_count, levels, values)

    def _evaluate_rows(self, rows: csr_array) -> list[Effect]:
        """Return each row's linear combination of the coefficients; NaN where it is undefined."""
        errors = np.zeros(rows.shape[0])
        with np.errstate(all="ignore"):
            if self._covariance is not None:
                errors = np.sqrt(compute_variances(self._fit, self._covariance, rows))
                errors[abs(rows) @ self._lacks_error > 0] = 0.0
            estimates = rows @ self.coefficients
        return [
            Effect(estimate, error if 0 < error < math.inf else None)
            for estimate, error in zip(estimates.tolist(), errors.tolist(), strict=True)
        ]

    def _find_curves(self) -> set[int]:
        return {index for index, item in enumerate(self.design.variables) if self._is_curve(item)}

    def _refine_axis(self, axis: Axis) -> list[float] | None:
        design = self.design
        terms = [
            (
                x.factor_indices,
                design.variables[x.variable_index],
                tabulate_term(design, x) @ self.coefficients,
            )
            for x in design.terms
            if x.variable_index is not None
            and axis.name in self.list_axis_names(x)
            and self.can_tabulate(x)
        ]
        if axis.is_discrete or not terms:
            return list(axis.values)
        expressions = [x.expression for _, variable, _ in terms for x in variable.powers]
        others = [self.axes[name] for name in list_columns(*expressions) if name != axis.name]
        base = {x.name: x.base for x in others}
        settings = [base, *(base | {x.name: x.values[end]} for x in others for end in (0, -1))]
        for _, variable, _ in terms:  # it may be 0 at the base and at both ends
            peak = {x.name: _find_peak(variable, x) for x in others}
            settings += [] if peak in settings else [peak]

        def compute_curves(points: FloatArray) -> FloatArray:
            """Return a column for each of `settings` and each cell of the interacting factors."""
            curves: dict[object, FloatArray] = {}
            for index, setting in enumerate(settings):
                columns = {name: np.full(len(points), x) for name, x in setting.items()}
                for factors, variable, effects in terms:
                    values = evaluate_variable(variable, columns | {axis.name: points})
                    curves[index, factors] = curves.get((index, factors), 0) + np.outer(
                        values, effects
                    )
            return np.hstack(list(curves.values()))

        tolerance, is_integer = INTERPOLATION_TOLERANCE, axis.name in self._integer_names
        breakpoints = _list_axis_breakpoints(expressions, axis)
        # A float32 end equals its decimal, which may be a constant just outside the range.
        ends = {shorten_float32(float(axis.values[index]), False) for index in (0, -1)}
        ends &= {x for item in expressions for x in list_breakpoints(item)}
        grid = sorted({*axis.values, *ends})
        with np.errstate(all="ignore"):
            if design.specification.link == "identity":  # the effects have the response's unit
                curves = compute_curves(np.array(axis.values, float))
                tolerance *= np.fmax.reduce(np.ptp(curves, 0), initial=0) or 1.0
            self.tolerances[axis.name] = tolerance
            return refine_values(grid, compute_curves, breakpoints, tolerance, is_integer)

    def _accepts_null(self, name: str) -> bool:
        point = {axis.name: axis.base for axis in self.axes.values()} | {name: NULL}
        for variable in (self.design.variables[index] for index in self._curve_indices):
            columns = {key: point[key] for key in list_columns(variable.expression)}
            if name in columns and not np.isfinite(evaluate_variable(variable, columns)).all():
                return False
        return True

    def _is_curve(self, variable: Variable) -> bool:
        names = list_columns(variable.expression)
        if set(names) != set(list_columns(*(power.expression for power in variable.powers))):
            return False  # a damaged design
        axes = [self.axes.get(name) for name in names]
        if reads_attachment(variable.expression):
            return False
        if not axes or not all(axis and axis.is_numeric for axis in axes):
            return False
        size = max(len(axis.values) for axis in axes if axis)
        try:
            columns = {axis.name: np.resize(axis.values, size) for axis in axes if axis}
            return bool(np.isfinite(evaluate_variable(variable, columns)).any())
        except EvaluationError:
            return False

    def _create_numeric_axis(self, name: str, table: GroupTable | None) -> Axis | None:
        is_discrete = True
        pairs: list[tuple[Any, float]] = []
        if table and table.kind == "levels":
            pairs = [(x.label, x.exposure) for x in table.groups]
            pairs = sorted((int(label), size) for label, size in pairs if isinstance(label, int))
            if pairs and pairs[-1][0] - pairs[0][0] <= MAXIMUM_STEP_COUNT:
                sizes = dict(pairs)
                pairs = [(x, sizes.get(x, 0.0)) for x in range(pairs[0][0], pairs[-1][0] + 1)]
        elif table and (histogram := table.histogram):
            is_discrete = histogram.is_discrete
            pairs = list(zip(histogram.values, histogram.exposures, strict=False))
        if len(pairs) > 1:
            values, exposures = zip(*pairs, strict=True)
            median = values[int(np.argmax(np.cumsum(exposures) >= sum(exposures) / 2))]
            return Axis(name, values, median, exposures, True, is_discrete)
        if (fitted := find_column_range(self.design, name)) is None:
            return None
        is_straight = is_linear(self.design, name) or name in self._derived
        grid = list_round_values(fitted.minimum, fitted.maximum, is_straight)
        typical = min(grid, key=lambda value: abs(value - fitted.typical))
        is_discrete = name in self._derived and name in self._integer_names
        return Axis(name, grid, typical, None, True, is_discrete and set(np.diff(grid)) == {1})


def check_evaluations(fit: FitResult, evaluations: Sequence[EvaluationResult]) -> None:
    for evaluation in evaluations:
        if has_wrong_checksum(evaluation):
            raise RefusalError("invalid_model", f"Job {evaluation.job_id}: {CHECKSUM_PROBLEM}")
        if evaluation.fit_job_id != fit.job_id:
            raise RefusalError(
                "invalid_model",
                f"Job {evaluation.job_id} evaluated job {evaluation.fit_job_id}, not job"
                f" {fit.job_id}. Run `fewround evaluate {fit.job_id}`.",
            )


def has_fitted_rows(fit: FitResult, evaluation: EvaluationResult) -> bool:
    """Return whether `evaluation` read exactly the rows of `fit`, and not a holdout."""
    return (
        has_same_files(fit, evaluation)
        and len(set(list_conjuncts(fit, evaluation))) == 1
        and evaluation.severity_job_id is None
        and evaluation.row_count == fit.row_count
    )


def _list_axis_breakpoints(expressions: Sequence[Expression], axis: Axis) -> list[float]:
    low, high = axis.values[0], axis.values[-1]
    own = (x for x in expressions if list_columns(x) == [axis.name])
    return [x for item in own for x in list_breakpoints(item, (low, high)) if low < x < high]


def _find_peak(variable: Variable, axis: Axis) -> float:
    """Return the value of `axis`, or `NULL`, at which a separable `variable` is farthest from 0."""
    powers = [x for x in variable.powers if list_columns(x.expression) == [axis.name]]
    grid = sorted({*axis.values, *_list_axis_breakpoints([x.expression for x in powers], axis)})
    points: list[float] = [axis.base, *grid, *(sum(x) / 2 for x in itertools.pairwise(grid)), NULL]
    values = np.ones(len(points))
    with np.errstate(all="ignore"):
        for power in powers:
            values *= evaluate_on_columns(power.expression, {axis.name: points}) ** power.exponent
    return points[int(np.argmax(np.where(np.isfinite(values), np.abs(values), 0)))]


def _choose_base_value(variable: Variable) -> float:
    """Return 0 if a variable without a curve can be 0, and otherwise a value that rows have."""
    if not any(power.shift for power in variable.powers):
        return min(max(0.0, variable.minimum), variable.maximum)
    # A shift is the mean of its expression, and the range is that of the shifted product.
    mean = variable.multiplier * math.prod(x.shift**x.exponent for x in variable.powers)
    step = choose_step((variable.maximum - variable.minimum) / 10 or 1.0)
    return float(f"{round(mean / step) * step:.12g}")


def _create_factor_axes(
    design: Design, saved: Design, tables: Mapping[str, GroupTable]
) -> dict[str, Axis]:
    """Return an axis for each factor of `design`, which is `saved` or has its merged factors."""
    axes, open_indices = {}, find_open_factors(design, [saved])
    for index, factor in enumerate(design.factors):
        members = [item for item in saved.factors if item.expression == factor.expression]
        exposures: dict[Label, float] = {}
        for member in [factor] if design is saved else members:
            for label, exposure in _sum_exposures(member, tables).items():
                # A member's fallback level also has the rows of other labels.
                exposures[label] = min(exposure, exposures.get(label, math.inf))
        reference = factor.levels[factor.reference_index]
        axes[factor.name] = Axis(
            factor.name,
            factor.levels,
            AVERAGE_LEVEL if has_average_level(design, index) else reference,
            [exposures.get(level, 0.0) for level in factor.levels] if exposures else None,
            is_numeric=False,
            is_open=index in open_indices,
            is_wide=len(factor.levels) > _MAXIMUM_CHARTED_LEVEL_COUNT
            and any(term.wide and index in term.factor_indices for term in design.terms),
        )
    return axes


def _sum_exposures(factor: Factor, tables: Mapping[str, GroupTable]) -> dict[Label, float]:
    """Return the exposure of each level that has rows, or nothing if `factor` has no table."""
    groups = tables[factor.name].groups if factor.name in tables else ()
    exposures = {group.label: group.exposure for group in groups}
    # A period that a refit merged has its own group.
    for label, level_index in map_later_periods(factor, list(exposures)).items():
        level = factor.levels[level_index]
        exposures[level] = exposures.get(level, 0.0) + exposures.pop(label)
    return exposures


def _list_subsets(names: Sequence[str]) -> list[tuple[str, ...]]:
    return [x for size in range(len(names) + 1) for x in itertools.combinations(names, size)]
