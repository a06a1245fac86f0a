"""The columns of each numeric operand. Those of `poly` and of splines depend on the pooled rows."""

import dataclasses
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace
from numpy.polynomial.polynomial import polyder, polyroots

from fewround.columns.row_loops import narrow_short_decimals
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_constant, create_product
from fewround.expressions.splines import create_spline_expression, evaluate_spline, get_pieces
from fewround.model.design.design import (
    Design,
    Input,
    Smoothing,
    Spline,
    SplineOptions,
    Variable,
    create_unscaled_variable,
)
from fewround.model.design.predictor_bounds import SMALL_SPLINE_MAXIMUM
from fewround.model.design.selection import create_selection_roles
from fewround.model.families.families import get_family
from fewround.model.formula.parser import Component
from fewround.passes.binding.levels import InputQuery
from fewround.passes.binding.totals import MomentsRequest
from fewround.programs.binding.column_statistics import (
    ColumnStatistics,
    NumberSummary,
    summarize_inputs,
)
from fewround.programs.binding.quantiles import QuantileQuery, find_quantiles
from fewround.programs.binding.smooth_bases import (
    combine_roughness,
    diagonalize_roughness,
    list_products,
    wrap_argument,
)
from fewround.programs.binding.smooth_outliers import (
    find_outlier_caps,
    list_outlier_conditions,
    remove_inner_line,
)
from fewround.programs.binding.variables import create_orthogonal_polynomials, raise_to_power
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

_ROUNDING_MARGIN = 1e-9  # relative to a column's largest magnitude


@dataclass(frozen=True, slots=True)
class Basis:
    """The named columns of a numeric operand."""

    columns: list[Input]
    spans_constant: bool = False  # `columns` sum to 1, so the first is dropped like a reference
    summaries: dict[Expression, NumberSummary] = field(default_factory=dict)  # need no exchange
    smoothings: list[Smoothing] | None = None  # of each column of a smooth term


def fit_bases(
    design: Design,
    numeric: Sequence[Component],
    statistics: ColumnStatistics,
    frozen: Design | None,
) -> Steps[tuple[Design, dict[str, Basis]]]:
    """Return `design` with its polynomials and splines, and the basis of each operand.

    Those that `frozen` has stay as they are.
    """
    known = list(frozen.splines.values()) if frozen else []
    polynomials = yield from _fit_polynomials(design, numeric, statistics, frozen)
    splines = yield from _fit_splines(design, numeric, statistics, known)
    design = replace(design, polynomials=polynomials, splines=splines)
    bases = {item.name: _create_basis(item, design, statistics) for item in numeric}
    if curves := [
        bases[x.name] for x in numeric if x.direction and x.spline and x.spline.degree > 2
    ]:
        yield from _narrow_ranges(design, curves)
    return design, bases


def center_surface(component: Component, design: Design) -> Steps[Design]:
    """If one margin of a `te` has an outlier, set the others' `line_root` to the outlier's values.

    The product of the straight columns would otherwise be nearly a multiple of the outlier's one.
    """
    names = [margin.name for margin in component.list_margins()]
    outlying = [name for name in names if find_outlier_caps(design.splines[name])]
    if len(names) == 1 or len(outlying) != 1 or design.splines[names[0]].options.is_centered:
        return design
    line = _center_line(design.splines[outlying[0]])[0]
    others = {name: design.splines[name] for name in names if name not in outlying}
    factors = [(), *((spline.argument,) for spline in others.values())]
    inputs = (Input(component.name, create_product([line, line, *item])) for item in factors)
    sums = yield from _sum_powers(design, tuple(map(create_unscaled_variable, inputs)), 1)
    roots = (sums[1:, 1] / sums[0, 1]).tolist()
    centered = {
        name: replace(spline, line_root=root)
        for (name, spline), root in zip(others.items(), roots, strict=True)
    }
    return replace(design, splines=design.splines | centered)


def mark_saturated_outliers(component: Component, design: Design) -> Steps[Design]:
    """Set `has_saturated_outliers` of a curve, if a fit can take all information from them."""
    family, response = get_family(design.specification), design.roles.response
    boundaries = [x for x in (family.lower_boundary, family.upper_boundary) if x is not None]
    spline, *others = (design.splines[margin.name] for margin in component.list_margins())
    if others or not (response and boundaries and (conditions := list_outlier_conditions(spline))):
        return design
    tests = [Expression("not_equal", (response.expression, create_constant(x))) for x in boundaries]
    inputs = (Input(component.name, create_product([x, y])) for x in conditions for y in tests)
    sums = yield from _sum_powers(design, tuple(map(create_unscaled_variable, inputs)), 1)
    if sums[:, 1].reshape(len(conditions), -1).min(axis=1).any():
        return design
    marked = replace(spline, has_saturated_outliers=True)  # a refit takes any of equal margins
    splines = {name: marked if item == spline else item for name, item in design.splines.items()}
    return replace(design, splines=splines)


def create_smooth_basis(
    component: Component, design: Design, statistics: ColumnStatistics
) -> Basis:
    """Return the basis of a smooth term, whose margins `design` and `statistics` have."""
    smooth = component.smooth
    assert smooth is not None
    margins = [design.splines[margin.name] for margin in component.list_margins()]
    columns, summaries, smoothings = [], {}, []
    for numbers, factors, roughness in list_products(margins, smooth.has_main_effects):
        ranges = [(statistics.numbers[x].minimum, statistics.numbers[x].maximum) for x in factors]
        is_outlying = (
            len(margins) == 1 and not any(roughness) and bool(find_outlier_caps(margins[0]))
        )
        if smooth.has_main_effects and len(margins) > 1 and not any(roughness):
            lines = [margin for margin, number in zip(margins, numbers, strict=True) if number]
            factors, shifts = map(list, zip(*map(_center_line, lines), strict=True))
            ranges = [(low - x, high - x) for (low, high), x in zip(ranges, shifts, strict=True)]
        elif len(margins) == 1 and (curve := remove_inner_line(margins[0], numbers[0])):
            argument = statistics.numbers[margins[0].argument]
            ranges = [_find_spline_range(curve, argument.minimum, argument.maximum)]
            factors, is_outlying = [curve], True
        name, product = f"{component.name}[{','.join(map(str, numbers))}]", create_product(factors)
        corners = list(map(math.prod, itertools.product(*ranges)))
        columns.append(Input(name, product))
        # A working centre, since the outlier makes the column nearly constant on the other rows.
        mean = (
            float(evaluate_spline(product, np.array(np.median(margins[0].knots))))
            if is_outlying
            else 0.0
        )
        summaries[product] = NumberSummary(min(corners), max(corners), mean, deviation=1.0)
        if smooth.is_isotropic:
            roughness = (combine_roughness(margins, numbers, roughness),)
        smoothings.append(Smoothing(roughness, smooth.strengths))
    return Basis(columns, False, summaries, smoothings)


def _center_line(margin: Spline) -> tuple[Expression, float]:
    """Return the straight column of `margin` less its value at `line_root`, and that value.

    The column is centred over the knots, so an outlier makes it nearly constant on all other rows.
    The unpenalized columns of a surface span the same functions after the shift.
    """
    line = margin.columns[0]
    root = np.median(margin.knots) if margin.line_root is None else margin.line_root
    shift, pieces = float(evaluate_spline(line, np.array(root))), get_pieces(line)
    pieces[:, 1] -= shift
    return create_spline_expression(line.arguments[0], pieces), shift


def _narrow_ranges(design: Design, bases: Sequence[Basis]) -> Steps[None]:
    """Narrow the range in `Basis.summaries` of each column that peaks in a gap between rows.

    The certificate of a monotonic curve needs it, since that step is less exact than a free one.
    """
    queries = [InputQuery(item, "number") for basis in bases for item in basis.columns]
    roles = create_selection_roles(design.roles)
    statistics = yield from summarize_inputs(design.specification, roles, queries, "ranges")
    for basis in bases:
        for column, summary in basis.summaries.items():
            if (found := statistics.numbers[column]).maximum < SMALL_SPLINE_MAXIMUM:
                margin = _ROUNDING_MARGIN * max(found.maximum, -found.minimum)
                basis.summaries[column] = dataclasses.replace(
                    summary, minimum=found.minimum - margin, maximum=found.maximum + margin
                )


def list_spline_arguments(design: Design, statistics: ColumnStatistics) -> list[Variable]:
    """Return a variable for the argument of each spline. It has no term, and records the range."""
    names = {spline.argument: name for name, spline in design.splines.items()}
    return [
        statistics.numbers[argument].create_variable(Input(name, argument), True)
        for argument, name in names.items()
    ]


def _create_basis(component: Component, design: Design, statistics: ColumnStatistics) -> Basis:
    name = component.name
    if component.kind == "polynomial":
        return Basis(_name_columns(name, design.polynomials[name], 1))
    if component.kind == "raw_polynomial":
        powers = [raise_to_power(component.expression, k + 1) for k in range(component.degree)]
        return Basis(_name_columns(name, powers, 0))
    if component.spline is None:
        return Basis([Input(name, component.expression)])
    options, columns = component.spline, design.splines[name].columns
    argument = statistics.numbers[component.expression]
    extremes = argument.minimum, argument.maximum
    if options.smooth_basis == "cc":
        extremes = design.splines[name].knots[0], design.splines[name].knots[-1]
    summaries = {  # like indicators, the columns need no centring or scaling
        column: NumberSummary(*_find_spline_range(column, *extremes), mean=0.0, deviation=1.0)
        for column in columns
    }
    first_index = 0 if options.function == "bs" and options.spans_constant else 1
    return Basis(_name_columns(name, columns, first_index), options.spans_constant, summaries)


def _name_columns(name: str, columns: Sequence[Expression], first_index: int) -> list[Input]:
    return [Input(f"{name}[{index}]", item) for index, item in enumerate(columns, first_index)]


def _create_argument(component: Component, statistics: ColumnStatistics) -> Variable:
    item = Input(component.name, component.expression)
    return statistics.numbers[component.expression].create_variable(item, True)


def _fit_polynomials(
    design: Design,
    numeric: Sequence[Component],
    statistics: ColumnStatistics,
    frozen: Design | None,
) -> Steps[dict[str, tuple[Expression, ...]]]:
    earlier = frozen.polynomials.values() if frozen else ()
    known = {(columns[0].arguments[0], len(columns)): columns for columns in earlier}
    components = [item for item in numeric if item.kind == "polynomial"]
    if added := [item for item in components if (item.expression, item.degree) not in known]:
        variables = tuple(_create_argument(item, statistics) for item in added)
        maximum_power = 2 * max(item.degree for item in added)
        sums = yield from _sum_powers(design, variables, maximum_power)
        for item, variable, moments in zip(added, variables, sums, strict=True):
            columns = create_orthogonal_polynomials(variable, item.degree, moments)
            known[item.expression, item.degree] = columns
    return {item.name: known[item.expression, item.degree] for item in components}


def _sum_powers(
    design: Design, variables: tuple[Variable, ...], maximum_power: int
) -> Steps[FloatArray]:
    design = replace(design, variables=variables, roles=create_selection_roles(design.roles))
    return run_exchange("moments", MomentsRequest(design, maximum_power))


def _fit_splines(
    design: Design,
    numeric: Sequence[Component],
    statistics: ColumnStatistics,
    earlier: Sequence[Spline],
) -> Steps[dict[str, Spline]]:
    known = {(spline.argument, spline.options): spline for spline in reversed(earlier)}
    keys = {item.name: (item.expression, item.spline) for item in numeric if item.spline}
    added = [
        (_create_argument(item, statistics), item.spline)
        for item in numeric
        if item.spline and keys[item.name] not in known
    ]
    queries = {
        variable.name: _create_query(variable, options, statistics)
        for variable, options in added
        if options.quantile_count
    }
    answers = yield from find_quantiles(design, list(queries.values()))
    quantiles = dict(zip(queries, answers, strict=True))
    for variable, options in added:
        inner_knots = quantiles.get(variable.name, np.array(options.inner_knots))
        spline = yield from _create_spline(design, variable, options, inner_knots)
        known[variable.expression, options] = spline
    return {name: known[key] for name, key in keys.items()}


def _find_boundary_knots(variable: Variable, options: SplineOptions) -> tuple[float, float]:
    lower = variable.minimum if options.lower_bound is None else options.lower_bound
    upper = variable.maximum if options.upper_bound is None else options.upper_bound
    if not lower < upper:
        message = (
            f"The boundary knots of {variable.name} are {lower:g} and {upper:g}, which is no range."
            " Remove the term, or change lower_bound and upper_bound."
        )
        raise RefusalError("invalid_model", message, [variable.name])
    return lower, upper


def _create_query(
    variable: Variable, options: SplineOptions, statistics: ColumnStatistics
) -> QuantileQuery:
    lower, upper = _find_boundary_knots(variable, options)
    if options.function == "bs" and options.extrapolation == "extend":
        lower, upper = variable.minimum, variable.maximum
    is_integer = statistics.numbers[variable.expression].is_integer
    if options.smooth_basis == "cc" and options.lower_bound is not None:
        wrapped = wrap_argument(variable.expression, lower, upper)
        variable = replace(variable, expression=wrapped, minimum=lower, maximum=upper)
        count = options.quantile_count
        return QuantileQuery(variable, lower, upper, count, False, True, counts_bounds=True)
    return QuantileQuery(
        variable, lower, upper, options.quantile_count, is_integer, options.function == "cr"
    )


def _create_spline(
    design: Design, variable: Variable, options: SplineOptions, inner_knots: FloatArray
) -> Steps[Spline]:
    lower, upper = _find_boundary_knots(variable, options)
    if outside := [knot for knot in inner_knots if not lower <= knot <= upper]:
        message = (
            f"The knot {outside[0]:g} of {variable.name} is outside its range, {lower:g} to"
            f" {upper:g}. Remove the knot, or change lower_bound and upper_bound."
        )
        raise RefusalError("invalid_model", message, [variable.name])
    # A knot at `lower` or `upper`, or repeated more than `counts`, would add a dependent column.
    values, counts = np.unique(inner_knots, return_counts=True)
    counts = np.minimum(counts, options.degree + 1 if options.function == "bs" else 1)
    counts *= (lower < values) & (values < upper)
    if options.quantile_count:  # a float32 and its decimal must be on one side of a jump
        decimals = np.array([float(f"{value:.6g}") for value in values])
        is_jump = (counts > options.degree) & (narrow_short_decimals(decimals.copy()) == values)
        values = np.where(is_jump, np.minimum(values, decimals), values)
    knots = np.r_[lower, np.repeat(values, counts), upper]
    if options.smooth_basis and len(knots) < 3 + (options.smooth_basis == "cc"):
        message = (
            f"Nearly all rows of {variable.name} have one value, so it has only {len(knots)}"
            " distinct knots. Raise k, or set lower_bound and upper_bound without that value."
        )
        raise RefusalError("invalid_model", message, [variable.name])
    argument, roughness, is_cyclic = variable.expression, None, options.smooth_basis == "cc"
    argument = wrap_argument(argument, lower, upper) if is_cyclic else argument
    taylor = _expand_columns(options, knots)
    if options.is_centered:
        columns = _create_columns(argument, knots, taylor)
        variables = tuple(replace(variable, expression=x, center=0.0, scale=1.0) for x in columns)
        taylor = _constrain_columns(taylor, (yield from _sum_powers(design, variables, 1))[:, 1])
    elif options.smooth_basis:
        taylor = _constrain_columns(taylor, np.ones(len(taylor)))
    elif not options.spans_constant:
        taylor = taylor[1:]
    if len(taylor) <= options.spans_constant:
        message = f"{variable.name} has no knot inside its range, so it is constant. Pass knots."
        raise RefusalError("aliasing", message, [variable.name])
    if options.smooth_basis:
        rotation, weights = diagonalize_roughness(knots, taylor, is_cyclic)
        taylor, roughness = np.tensordot(rotation, taylor, 1), tuple(weights.tolist())
    return Spline(
        argument=variable.expression,
        options=options,
        knots=tuple(knots.tolist()),
        columns=_create_columns(argument, knots, taylor),
        roughness=roughness,
    )


def _expand_columns(options: SplineOptions, knots: FloatArray) -> FloatArray:
    """Return the Taylor coefficients of columns that add up to 1, by column, piece and power."""
    from scipy.interpolate import BSpline, CubicSpline  # 0.3 s, which other models do not need

    degree, outer_degree = options.degree, int(options.extrapolation == "extend")
    if options.function == "bs":
        identity = np.eye(len(knots) + degree - 1)
        curves = BSpline(np.pad(knots, degree, "edge"), identity, degree)
        outer_degree *= degree
    elif options.smooth_basis == "cc":
        identity = np.eye(len(knots) - 1)
        curves = CubicSpline(knots, np.r_[identity, identity[:1]], bc_type="periodic")
    else:
        curves = CubicSpline(knots, np.eye(len(knots)), bc_type="natural")
    starts = _list_starts(knots)
    taylor = np.transpose([curves(starts, k) / math.factorial(k) for k in range(degree + 1)])
    taylor[:, [0, -1], outer_degree + 1 :] = 0.0
    return taylor


def _list_starts(knots: FloatArray) -> FloatArray:
    return np.append(knots[0], np.unique(knots))


def _constrain_columns(taylor: FloatArray, constraint: FloatArray) -> FloatArray:
    """Return one fewer column: orthonormal combinations that are orthogonal to `constraint`."""
    rotation = np.linalg.qr(constraint[:, None], mode="complete")[0][:, 1:]
    return np.tensordot(rotation.T, taylor, 1)


def _create_columns(
    argument: Expression, knots: FloatArray, taylor: FloatArray
) -> tuple[Expression, ...]:
    starts = _list_starts(knots)
    return tuple(create_spline_expression(argument, np.c_[starts, item]) for item in taylor)


def _find_spline_range(column: Expression, minimum: float, maximum: float) -> tuple[float, float]:
    """Return bounds on `column` for every argument from `minimum` to `maximum`."""
    pieces = get_pieces(column)
    starts = pieces[:, 0]
    points = [np.array([minimum, maximum]), starts, np.nextafter(starts, -np.inf)]
    for start, slope in zip(starts, polyder(pieces[:, 1:], axis=1), strict=True):
        # A leading coefficient that is rounding error, as in a symmetric piece, spoils the roots.
        for size in np.flatnonzero(slope[1:]) + 2:
            points.append(start + polyroots(slope[:size]).real)
    values = evaluate_spline(column, np.clip(np.concatenate(points), minimum, maximum))
    margin = _ROUNDING_MARGIN * float(np.abs(values).max())
    return float(values.min()) - margin, float(values.max()) + margin
