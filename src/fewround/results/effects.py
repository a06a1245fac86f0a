"""The effect of each input on the linear predictor, from rows of the design matrix."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from statistics import NormalDist
from typing import Any

import numpy as np

from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.expressions.operands import EvaluationError
from fewround.model.design import Factor, Term, Variable, find_parameter_indices
from fewround.model.saved import load_model
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import EvaluationResult, FitResult, GroupTable
from fewround.results.curves import (
    evaluate_variable,
    find_column_range,
    is_linear,
    list_round_values,
)

Point = Mapping[str, Any]  # a value for each axis, by name

NORMAL_QUANTILE = NormalDist().inv_cdf(0.975)  # of the results' 95% intervals
# The meaning of exp(effect), for the links that give it one.
RATIO_NAMES = {"log": "Relativity", "logit": "Odds ratio", "cloglog": "Hazard ratio"}


@dataclass(frozen=True)
class Axis:
    """A factor with its levels, or a numeric column with ascending values over its fitted range."""

    name: str
    values: Sequence[Any]
    base: Any  # effects are relative to this value
    typical: Any  # the value while another axis varies
    exposures: Sequence[float] | None  # of the fit's rows, from each value up to the next
    is_numeric: bool
    is_discrete: bool = True  # no row is between two of `values`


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
        self.design, self.coefficients = load_model(fit)
        self.ratio_name = RATIO_NAMES.get(str(fit.model.link))
        self._covariance = np.array(fit.covariance, float) if fit.covariance else None
        self._lacks_error = np.array([x.standard_error is None for x in fit.coefficients])
        own = [evaluation for evaluation in evaluations if has_fitted_rows(fit, evaluation)]
        tables = {table.name: table for table in (own[0].tables if own else ())}
        self.axes = {
            factor.name: _create_factor_axis(factor, tables.get(factor.name))
            for factor in self.design.factors
        }
        for name in list_columns(*(variable.expression for variable in self.design.variables)):
            if name not in self.axes and (
                axis := self._create_numeric_axis(name, tables.get(name))
            ):
                self.axes[name] = axis
        self._curve_indices = {
            index for index, item in enumerate(self.design.variables) if self._is_curve(item)
        }
        used = {name for term in self.design.terms for name in self.list_axis_names(term)}
        self.axes = {name: axis for name, axis in self.axes.items() if name in used}

    def list_axis_names(self, term: Term) -> list[str]:
        names = [self.design.factors[index].name for index in term.factor_indices]
        if term.variable_index is not None and term.variable_index in self._curve_indices:
            names += list_columns(self.design.variables[term.variable_index].expression)
        return names

    def get_fixed_variable(self, term: Term) -> Variable | None:
        """Return the term's variable if it is not a function of numeric axes, such as lookup()."""
        if term.variable_index is None or term.variable_index in self._curve_indices:
            return None
        return self.design.variables[term.variable_index]

    def list_held_values(self, names: Sequence[str]) -> dict[str, Any]:
        """Return the typical value of every other input that shares a term with `names`."""
        held: dict[str, Any] = {}
        for term in self.design.terms:
            if set(names) & set(axis_names := self.list_axis_names(term)):
                held |= {name: self.axes[name].typical for name in axis_names if name not in names}
                if variable := self.get_fixed_variable(term):
                    held[variable.name] = _get_typical_value(variable)
        return held

    def compute_effects(self, points: Sequence[Point], base: Point) -> list[Effect]:
        """Return the predictor at `points` minus that at `base`. Other axes are typical."""
        terms = [term for term in self.design.terms if base.keys() & self.list_axis_names(term)]
        rows = self.create_rows([*points, base], terms)
        return self.evaluate_rows(rows[:-1] - rows[-1])

    def create_rows(self, points: Sequence[Point], terms: Sequence[Term]) -> FloatArray:
        """Return a row of the design matrix per point, with the columns of `terms` filled in."""

        def list_values(name: str) -> list[Any]:
            return [point.get(name, self.axes[name].typical) for point in points]

        rows = np.zeros((len(points), len(self.coefficients) + 1))  # the last is for index -1
        for term in terms:
            levels = []
            for factor in (self.design.factors[index] for index in term.factor_indices):
                indices = {level: index for index, level in enumerate(factor.levels)}
                levels.append([indices[level] for level in list_values(factor.name)])
            values: Any = 1.0
            if variable := self.get_fixed_variable(term):
                values = _get_typical_value(variable)
            elif term.variable_index is not None:
                variable = self.design.variables[term.variable_index]
                names = list_columns(variable.expression)
                values = evaluate_variable(variable, {name: list_values(name) for name in names})
            rows[np.arange(len(points)), find_parameter_indices(self.design, term, levels)] = values
        return rows[:, :-1]

    def evaluate_rows(self, rows: FloatArray) -> list[Effect]:
        """Return each row's linear combination of the coefficients; NaN where it is undefined."""
        errors = np.zeros(len(rows))
        with np.errstate(all="ignore"):
            if self._covariance is not None:
                used = np.flatnonzero(rows.any(axis=0) & ~self._lacks_error)
                part = rows[:, used]
                errors = np.sqrt(np.sum(part @ self._covariance[np.ix_(used, used)] * part, axis=1))
                errors[rows[:, self._lacks_error].any(axis=1)] = 0.0
            estimates = rows @ self.coefficients
        return [
            Effect(estimate, error if 0 < error < math.inf else None)
            for estimate, error in zip(estimates.tolist(), errors.tolist(), strict=True)
        ]

    def _is_curve(self, variable: Variable) -> bool:
        names = list_columns(variable.expression)
        if set(names) != set(list_columns(*(power.expression for power in variable.powers))):
            return False  # a damaged design
        axes = [self.axes.get(name) for name in names]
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
        elif table and (histogram := table.histogram):
            is_discrete = histogram.is_discrete
            pairs = list(zip(histogram.values, histogram.exposures, strict=False))
        if len(pairs) > 1:
            values, exposures = zip(*pairs, strict=True)
            median = values[int(np.argmax(np.cumsum(exposures) >= sum(exposures) / 2))]
            return Axis(name, values, median, median, exposures, True, is_discrete)
        if (fitted := find_column_range(self.design, name)) is None:
            return None
        grid = list_round_values(fitted.minimum, fitted.maximum, is_linear(self.design, name))
        typical = min(grid, key=lambda value: abs(value - fitted.typical))
        return Axis(name, grid, typical, typical, None, True, False)


def check_evaluations(fit: FitResult, evaluations: Sequence[EvaluationResult]) -> None:
    for evaluation in evaluations:
        if evaluation.fit_job_id != fit.job_id:
            raise RefusalError(
                "invalid_model",
                f"Job {evaluation.job_id} evaluated job {evaluation.fit_job_id}, not job"
                f" {fit.job_id}. Run `fewround evaluate {fit.job_id}`.",
            )


def has_fitted_rows(fit: FitResult, evaluation: EvaluationResult) -> bool:
    """Return whether `evaluation` read exactly the rows of `fit`, and not a holdout."""
    return (
        evaluation.manifest.dataset == fit.manifest.dataset
        and evaluation.manifest.snapshot == fit.manifest.snapshot
        and evaluation.where == fit.model.fitted_condition
        and evaluation.severity_job_id is None
        and evaluation.row_count == fit.row_count
    )


def _create_factor_axis(factor: Factor, table: GroupTable | None) -> Axis:
    reference = factor.levels[factor.reference_index]
    if table is None:
        return Axis(factor.name, factor.levels, reference, reference, None, False)
    by_label = {group.label: group.exposure for group in table.groups}
    exposures = [by_label.get(level, 0.0) for level in factor.levels]
    typical = factor.levels[int(np.argmax(exposures))]
    return Axis(factor.name, factor.levels, reference, typical, exposures, False)


def _get_typical_value(variable: Variable) -> float:
    """A shift is the mean of its base, and a center that of the variable."""
    if any(power.shift for power in variable.powers):
        return variable.multiplier * math.prod(x.shift**x.exponent for x in variable.powers)
    return variable.center or (variable.minimum + variable.maximum) / 2
