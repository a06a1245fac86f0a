"""A design's variables as functions of numeric columns, and the columns' fitted ranges."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from itertools import compress

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fewround.columns.operations import get_float_values, shorten_float32
from fewround.expressions.interpreter import evaluate_expression
from fewround.expressions.nodes import Expression, list_columns, reads_attachment
from fewround.expressions.operands import EvaluationError
from fewround.expressions.splines import get_pieces
from fewround.model.design.design import Design, Variable
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

MAXIMUM_STEP_COUNT = 255
_MAGNITUDES = np.logspace(-15, 18, 133)
_SEARCH_GRID = np.concatenate([-_MAGNITUDES[::-1], [0.0], _MAGNITUDES])
_MAXIMUM_CYCLE_COUNT = 2_500  # of a remainder; a table has fewer rows
COMPARISONS = frozenset({"equal", "not_equal", "less", "less_equal", "greater", "greater_equal"})


@dataclass(frozen=True)
class ColumnRange:
    minimum: float
    maximum: float
    typical: float


def evaluate_variable(variable: Variable, columns: Mapping[str, ArrayLike]) -> FloatArray:
    """Return the design column of the user's coefficient, which has no shifts."""
    values = np.array(variable.multiplier)
    with np.errstate(all="ignore"):
        for power in variable.powers:
            values = values * evaluate_on_columns(power.expression, columns) ** power.exponent
    return values


def find_column_range(design: Design, name: str) -> ColumnRange | None:
    """Return the fitted range of the column `name`, or None if no variable is monotonic in it.

    A design has the extremes of its variables, not of their columns. Inverting a monotonic
    variable gives the column's extremes, or the points beyond which the variable is constant.
    """
    ranges = [
        inverse
        for variable in design.variables
        if list_columns(variable.expression) == [name]
        and variable.expression.operator != "spline"  # its argument is a variable too
        and not reads_attachment(variable.expression)
        and (inverse := _invert_variable(variable, name))
    ]
    if not ranges:
        return None
    minimum, maximum = min(x.minimum for x in ranges), max(x.maximum for x in ranges)
    digit_count = 8 - math.floor(math.log10(min(maximum - minimum, 1.0)))
    low, high = (_round_end(design, name, x, digit_count) for x in (minimum, maximum))
    lower = _find_outer_end(design, name, low, minimum, low - high)
    upper = _find_outer_end(design, name, high, maximum, high - low)
    if lower is None or upper is None:
        return None
    for power in _list_powers(design, name):  # fillna(log(x), 0) is finite beyond its pole
        points = [0.0, *list_breakpoints(power)]
        points = [x for x in points if lower <= x < low or high < x <= upper]
        with suppress(EvaluationError):  # it has no curve
            if points and np.isinf(evaluate_on_columns(power, {name: points})).any():
                return None
    return ColumnRange(lower, upper, ranges[0].typical)


def _list_powers(design: Design, name: str) -> set[Expression]:
    """Return the factors of the variables that read only the column `name`; see `is_separable`."""
    powers = {x.expression for item in design.variables for x in item.powers}
    return {x for x in powers if list_columns(x) == [name] and not reads_attachment(x)}


def _round_end(design: Design, name: str, end: float, digit_count: int) -> float:
    """Keep `end` on its side of each step. A float32 equals its decimal, as in `x > 0.3`."""
    powers = _list_powers(design, name)
    constants = sorted(x for power in powers for x in list_breakpoints(power))
    exact: float | np.float32 = np.float32(end)
    if math.isclose(exact, end, rel_tol=1e-12):
        candidates = [shorten_float32(float(exact), False), float(exact)]
    else:
        exact = next((x for x in constants if math.isclose(x, end, rel_tol=1e-12)), end)
        candidates = [exact]
    rounded = round(candidates[0], digit_count)
    if exact not in constants or math.isclose(rounded, exact, rel_tol=1e-12):  # else an outer knot
        candidates.insert(0, rounded)
    for power in powers:
        with suppress(EvaluationError):  # it has no curve
            values, expected = (evaluate_on_columns(power, {name: x}) for x in (candidates, exact))
            is_equal = np.isclose(values, expected, 1e-6, 1e-6, equal_nan=True)
            candidates = list(compress(candidates, is_equal))
    return [*candidates, float(exact)][0] + 0.0


def _find_outer_end(
    design: Design, name: str, end: float, unrounded: float, span: float
) -> float | None:
    """Return `end` or the next round value, if any fitted row beyond it has the same variables.

    `span` is the width of the range, with the sign of the outward direction. A row may be at
    `unrounded`, such as 0.35000000000000003 for the `end` 0.35.
    """
    step = 1.0 if end % 1 == 0 and abs(span) >= 5 else choose_step(abs(span) / 100 or 1.0)
    powers = _list_powers(design, name)
    powers |= {x for power in powers for x in _list_remainders(power)}  # their conditions recur

    def is_outer_end(candidate: float, points: FloatArray, tolerance: float) -> bool:
        points = _select_fitted_points(design, name, points, tolerance)
        return not len(points) or all(
            _is_constant(x, np.append(points, candidate), name) for x in powers
        )

    def move_end(distance: float) -> float:
        return float(f"{end + math.copysign(distance, span):.15g}")

    constants = np.array([x for power in powers for x in list_breakpoints(power)])

    def is_beside_step(start: float) -> bool:
        return (unrounded - start) * span > 0 and math.isclose(unrounded, start, rel_tol=1e-12)

    def list_outer_points(start: float) -> FloatArray:
        """A condition such as `x == 99` may hold only at or just beyond its constant."""
        outer = np.unique(constants[(constants - start) * span > 0])
        offsets = span * np.geomspace(1e-3, 10, 50)
        midpoints = (outer[1:] + outer[:-1]) / 2
        nearest = [unrounded] if start in constants and is_beside_step(start) else []
        return np.concatenate([start + offsets, outer, outer + offsets[0], midpoints, nearest])

    if is_outer_end(end, list_outer_points(end), 1e-9):
        # The outer step of floor(log(x)) can be narrower than the first of `offsets`.
        probes = (move_end(min(step, abs(end) or step) / 10**power) for power in range(3))
        return next((x for x in probes if not is_outer_end(end, np.array([x]), 0.0)), end)
    distances = sorted(abs(x - end) for x in constants.tolist() if (x - end) * span > 0)
    distances = [x for x in distances if x < 1e12 * abs(span)]  # larger ones absorb `offsets`
    candidates = (move_end(distance + step) for distance in (0.0, *distances))
    return next((x for x in candidates if is_outer_end(x, list_outer_points(x), 1e-9)), None)


def _select_fitted_points(
    design: Design, name: str, points: FloatArray, tolerance: float
) -> FloatArray:
    """Return the `points` at which each variable of the column `name` is in its fitted range."""
    for item in design.variables:
        if (
            list_columns(item.expression) == [name]
            and len(points)
            and not reads_attachment(item.expression)
        ):
            with suppress(EvaluationError):
                values = evaluate_on_columns(item.expression, {name: points})
                margin = tolerance * (item.maximum - item.minimum)
                points = points[
                    (item.minimum - margin <= values) & (values <= item.maximum + margin)
                ]
    return points


def _is_constant(expression: Expression, points: FloatArray, name: str) -> bool:
    try:
        values = evaluate_on_columns(expression, {name: points})
    except EvaluationError:  # it has no curve
        return True
    return bool(np.all(values == values[0]))


def find_price_limits(design: Design, name: str, values: Sequence[float]) -> tuple[float, float]:
    """Return the interval in which a table with the rows `values` prices the column `name`.

    It extends beyond each end as far as the column's variables keep the values of that end.
    """
    powers = _list_powers(design, name)
    # The ends are rounded, so a fitted row may be just beyond one.
    tolerances = {}
    for power in powers:
        with suppress(EvaluationError):  # it has no curve
            curve = evaluate_on_columns(power, {name: values})
            tolerances[power] = 1e-7 * np.ptp(curve[np.isfinite(curve)].tolist() or [0.0])
    constants = np.array([x for power in tolerances for x in list_breakpoints(power)])
    offsets = (values[-1] - values[0] or 1.0) * np.geomspace(1e-9, 1e9, 361)

    def find_limit(end: float, sign: int) -> float:
        def has_changed(signed_points: FloatArray) -> NDArray[np.bool_]:
            columns = {name: np.append(sign * signed_points, end)}
            is_changed = np.zeros(len(signed_points), np.bool_)
            for power, tolerance in tolerances.items():
                curve = evaluate_on_columns(power, columns)
                is_changed |= ~np.isclose(curve[:-1], curve[-1], 0, tolerance, equal_nan=True)
            return is_changed

        known = np.union1d(sign * constants[np.isfinite(constants)], [0.0])
        adjacent = [np.nextafter(known, x) for x in (-math.inf, math.inf)]
        adjacent.append((known[1:] + known[:-1]) / 2)
        grid = np.concatenate([sign * end + offsets, _SEARCH_GRID, known, *adjacent])
        grid = np.union1d(grid[grid > sign * end], [sign * end])
        first = _find_threshold(has_changed, grid)
        return sign * (math.inf if math.isnan(first) else math.nextafter(first, -math.inf))

    return find_limit(values[0], -1), find_limit(values[-1], 1)


def _list_remainders(expression: Expression) -> Iterator[Expression]:
    if expression.operator == "remainder":
        yield expression
    for argument in expression.arguments:
        yield from _list_remainders(argument)


@lru_cache(maxsize=256)
def list_breakpoints(
    expression: Expression, ends: tuple[float, float] = (0.0, 0.0)
) -> tuple[float, ...]:
    """Return the values of a column at which `expression` may bend, step or be isolated.

    They are its knots and constants, and the solutions of its conditions: 9000 for
    `x / 1000 >= 9`. The cycles of a remainder are listed between `ends`.
    """
    constants = [float(x) for x in expression.constants if isinstance(x, int | float)]
    if expression.operator == "spline":
        constants = get_pieces(expression)[:, 0].tolist()
    elif expression.operator == "polynomial":
        constants = []
    points = [
        *constants,
        *(x for item in expression.arguments for x in list_breakpoints(item, ends)),
    ]
    is_solved = expression.operator in COMPARISONS and not any(
        x.arguments for x in expression.arguments
    )
    if len(list_columns(expression)) == 1 and not is_solved:
        with suppress(EvaluationError):
            points += _solve_operator(expression, constants, np.array(points), ends)
    return tuple(dict.fromkeys(points))


def _solve_operator(
    expression: Expression, constants: list[float], known: FloatArray, ends: tuple[float, float]
) -> list[float]:
    """Return the breakpoints of the outermost operator, given those `known` of its operands."""
    (name,), operator = list_columns(expression), expression.operator
    inner = np.linspace(*ends, MAXIMUM_STEP_COUNT)
    if operator in {*COMPARISONS, "minimum", "maximum"}:
        function, targets = Expression("subtract", expression.arguments), np.zeros(1)
    elif operator in ("add", "subtract"):  # `abs`, `sign` or a square may enclose it
        function, targets = expression, np.zeros(1)
    elif operator in ("in", "lookup", "group", "cut") and expression.arguments[0].arguments:
        function, targets = expression.arguments[0], np.unique(constants)
    elif operator == "remainder":
        function = Expression("divide", expression.arguments)
        cycles = np.floor(evaluate_on_columns(function, {name: inner}))
        targets = np.fmin.reduce(cycles) + np.arange(_MAXIMUM_CYCLE_COUNT)
        targets = targets[targets <= np.fmax.reduce(cycles) + 1]
    else:
        return []
    grid = np.concatenate([_SEARCH_GRID, inner, known, known * (1 - 1e-11), known * (1 + 1e-11)])
    grid = np.unique(grid[np.isfinite(grid)])
    return _find_crossings(lambda x: evaluate_on_columns(function, {name: x}), targets, grid)


def _find_crossings(
    evaluate: Callable[[FloatArray], FloatArray], targets: FloatArray, grid: FloatArray
) -> list[float]:
    """Bisect each interval of `grid` in which `evaluate` reaches or leaves one of `targets`."""
    crossings, values = [], evaluate(grid)
    for compare in (np.greater, np.greater_equal):
        is_above = compare(values, targets[:, None])
        rows, indices = np.nonzero(np.diff(is_above))
        if not len(rows):
            continue
        left, right = grid[indices], grid[indices + 1]
        for _ in range(56):  # the precision of a float
            middle = (left + right) / 2
            is_left = compare(evaluate(middle), targets[rows]) == is_above[rows, indices]
            left, right = np.where(is_left, middle, left), np.where(is_left, right, middle)
        # Prefer a short decimal, unless only an adjacent float is an exact solution.
        candidates = [np.array([float(f"{x:.14g}") for x in right.tolist()]), left, right]
        choices = np.argmax([evaluate(x) == targets[rows] for x in candidates], axis=0)
        crossings += np.choose(choices, candidates).tolist()
    return crossings


def is_separable(variable: Variable) -> bool:
    """Return whether `variable` is a product of functions of one column each.

    Only then do its steps follow a grid, so that a table can be interpolated.
    """
    return all(len(list_columns(power.expression)) <= 1 for power in variable.powers)


def is_linear(design: Design, name: str) -> bool:
    """Return whether the column `name` enters every variable as a plain factor of a product."""
    return all(
        power.expression.operator == "column" and power.exponent == 1
        for variable in design.variables
        for power in variable.powers
        if name in list_columns(power.expression)
    )


def list_round_values(minimum: float, maximum: float, is_straight: bool) -> list[float]:
    """Return both ends and round values between them.

    Between integer ends they are integers, unless a bent curve would have too few points.
    """
    step = choose_step((maximum - minimum) / MAXIMUM_STEP_COUNT)
    if minimum % 1 == maximum % 1 == 0 and (is_straight or maximum - minimum >= 5):
        step = max(step, 1.0)
    indices = range(math.ceil(minimum / step), math.floor(maximum / step) + 1)
    values = {float(f"{index * step:.14g}") for index in indices}
    if is_skewed(minimum, maximum):
        exponents = range(math.floor(math.log10(minimum)), math.ceil(math.log10(step)) + 1)
        values |= {float(f"{digit}e{power}") for power in exponents for digit in range(1, 10)}
    return [minimum, *sorted(x for x in values if minimum < x < maximum), maximum]


def choose_step(smallest_step: float) -> float:
    """Return the first of 1, 2, 5, 10, 20 ... times a power of ten from `smallest_step` up."""
    unit = 10.0 ** math.floor(math.log10(smallest_step))
    return next(unit * factor for factor in (1, 2, 5, 10, 20) if unit * factor >= smallest_step)


def is_skewed(minimum: float, maximum: float) -> bool:
    """Return whether the range needs a logarithmic axis."""
    return minimum >= 1 and maximum > MAXIMUM_STEP_COUNT * minimum


def evaluate_on_columns(expression: Expression, columns: Mapping[str, ArrayLike]) -> FloatArray:
    arrays = {name: np.array(values, ndmin=1) for name, values in columns.items()}
    row_count = len(next(iter(arrays.values())))
    with np.errstate(all="ignore"):
        inputs = {name: _create_column(array) for name, array in arrays.items()}
        result = evaluate_expression(expression, inputs, row_count)
        values = get_float_values(result)
        return values if result.nulls is None else np.where(result.nulls, np.nan, values)


def _create_column(values: NDArray[np.number]) -> Column:
    """NaN stands for null. A float32 keeps its type, on which comparisons depend."""
    values = values if values.dtype == np.float32 else values.astype(np.float64)
    nulls = np.isnan(values)
    return Column("float", np.where(nulls, 1.0, values), nulls=nulls if nulls.any() else None)


def _invert_variable(variable: Variable, name: str) -> ColumnRange | None:
    def is_defined(points: FloatArray) -> NDArray[np.bool_]:
        return np.isfinite(evaluate_on_columns(variable.expression, {name: points}))

    try:
        grid = _SEARCH_GRID if is_defined(np.zeros(1))[0] else _MAGNITUDES  # such as 1 / x
        lower_edge = _find_threshold(is_defined, grid)  # of the domain, as of sqrt(x - 18)
        upper_edge = -_find_threshold(lambda points: is_defined(-points), -grid[::-1])
    except EvaluationError:  # such as lookup(), or a function of text or of a date
        return None
    grid = np.union1d(grid, [x for x in (lower_edge, upper_edge) if math.isfinite(x)])
    grid = grid[is_defined(grid)]
    if len(grid) < 2:
        return None
    first, last = evaluate_on_columns(variable.expression, {name: grid[[0, -1]]})
    sign = 1.0 if last > first else -1.0

    def evaluate_increasing(points: FloatArray) -> FloatArray:
        return sign * evaluate_on_columns(variable.expression, {name: points})

    low, high = sorted([sign * variable.minimum, sign * variable.maximum])
    center = sign * variable.center if low < sign * variable.center < high else (low + high) / 2
    minimum = _find_threshold(lambda points: evaluate_increasing(points) > low, grid)
    maximum = _find_threshold(lambda points: evaluate_increasing(points) >= high, grid)
    if not maximum - minimum > 1e-12 * abs(maximum):
        return None
    points = np.union1d(grid, np.linspace(minimum, maximum, 500))
    if not np.all(np.diff(evaluate_increasing(points)) >= -1e-12 * (high - low)):
        return None
    typical = _find_threshold(lambda points: evaluate_increasing(points) >= center, grid)
    return ColumnRange(math.nextafter(minimum, -math.inf), maximum, typical)


def _find_threshold(is_above: Callable[[FloatArray], NDArray[np.bool_]], grid: FloatArray) -> float:
    """Return the smallest number that `is_above` accepts, or NaN if `grid` does not bracket it."""
    for _ in range(9):  # 8 refinements by 256 exceed the precision of a float
        index = int(np.argmax(is_above(grid)))
        if index == 0:
            return math.nan
        grid = np.linspace(grid[index - 1], grid[index], 257)
    return float(grid[-1])
