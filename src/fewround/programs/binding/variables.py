"""Numeric columns of the design, shifted wherever that leaves the model's span unchanged.

`year`, `I(year ** 2)` and `year:age` are nearly collinear as written. As powers of `year - 2020`
they are not, and `get_coefficient_transform` recovers the coefficients of the columns as written.
"""

import dataclasses
import itertools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_constant, create_product
from fewround.limits import MAXIMUM_DESIGN_SIZE
from fewround.model.design.design import Input, Monomial, Power, Variable, expand_powers
from fewround.model.formula.coding import CodedTerm
from fewround.programs.binding.column_statistics import NumberSummary
from fewround.protocol.aggregate import FloatArray

_MAXIMUM_EXPONENT = 8  # a higher power is an input of its own
_MAXIMUM_UNSHIFTED_MEAN = 10.0  # in standard deviations; the powers of a larger one nearly span 1


@dataclass(frozen=True, slots=True)
class VariablePlan:
    input: Input
    powers: tuple[Power, ...]
    multiplier: float
    is_centered: bool
    common: "VariablePlan | None" = None  # of the term that replaces one cell; see `Term`

    def create_variable(self, numbers: Mapping[Expression, NumberSummary]) -> Variable:
        variable = numbers[self.input.expression].create_variable(self.input, self.is_centered)
        return replace(variable, powers=self.powers, multiplier=self.multiplier)


def raise_to_power(expression: Expression, exponent: int) -> Expression:
    return (
        expression
        if exponent == 1
        else Expression("power", (expression, create_constant(exponent)))
    )


def factorize_expression(expression: Expression) -> tuple[float, Counter[Expression]]:
    """Return a multiplier and the exponent of each base, whose product is `expression`."""
    multiplier, exponents = 0.0, Counter[Expression]()
    match expression:
        case Expression("constant", _, (int(value) | float(value),)):
            multiplier = float(value)
        case Expression("multiply", (left, right)):
            (first, first_exponents), (second, second_exponents) = map(
                factorize_expression, (left, right)
            )
            multiplier, exponents = first * second, first_exponents + second_exponents
        case Expression(
            "divide", (left, Expression("constant", _, (int(value) | float(value),)))
        ) if value:
            multiplier, exponents = factorize_expression(left)
            multiplier /= value
        case Expression(
            "power", (base, Expression("constant", _, (int(power) | float(power),)))
        ) if power in range(1, _MAXIMUM_EXPONENT + 1):
            multiplier, exponents = factorize_expression(base)
            multiplier **= power
            exponents = Counter({key: exponent * int(power) for key, exponent in exponents.items()})
    if 1e-30 < abs(multiplier) < 1e30 and exponents.total() <= _MAXIMUM_EXPONENT:
        return multiplier, exponents
    return 1.0, Counter([expression])


def plan_variables(
    terms: Sequence[CodedTerm],
    columns: Mapping[str, Sequence[Input]],
    numbers: Mapping[Expression, NumberSummary],
    allows_overlap: bool,
) -> list[VariablePlan | None]:
    """Return the variable of each term. `columns` has the columns of each numeric operand."""
    _check_design_size(columns[name][index] for x in terms for name, index in x.numeric_columns)
    plans = [
        _plan_product([columns[name][index] for name, index in term.numeric_columns])
        for term in terms
    ]
    owners: dict[tuple[frozenset[int], Monomial], str] = {}
    for term, plan in zip(terms, plans, strict=True):
        if term.source.credibility is not None:
            continue
        monomial, _ = next(expand_powers(plan.powers if plan else ()))
        for factors in _list_subspaces(term):
            if (factors, monomial) in owners and not allows_overlap:
                names = [owners[factors, monomial], term.name]
                message = (
                    f"The terms {names[0]} and {names[1]} have proportional columns. Remove one."
                )
                raise RefusalError("aliasing", message, names)
            owners[factors, monomial] = term.name
    return [
        _plan_shifts(plan, term, owners, numbers)
        if plan and term.source.credibility is None
        else plan
        for term, plan in zip(terms, plans, strict=True)
    ]


def _check_design_size(operands: Iterable[Input]) -> None:
    """Each product has two copies of its operands' expressions, in every request and result."""
    size = 0
    for operand in operands:
        if (size := size + _count_nodes(operand.expression)) > MAXIMUM_DESIGN_SIZE:
            message = (
                f"The model's columns have more than {MAXIMUM_DESIGN_SIZE:,} operators and "
                "constants in all. Store the long expressions of its interactions as columns."
            )
            raise RefusalError("limit_exceeded", message, ["formula"])


def _count_nodes(expression: Expression) -> int:
    """A spline's pieces do not count: the limit on its columns already bounds them."""
    constant_count = 0 if expression.operator == "spline" else len(expression.constants)
    return 1 + constant_count + sum(map(_count_nodes, expression.arguments))


def _plan_product(operands: Sequence[Input]) -> VariablePlan | None:
    if not operands:
        return None
    multiplier, exponents = 1.0, Counter[Expression]()
    for operand in operands:
        operand_multiplier, operand_exponents = factorize_expression(operand.expression)
        multiplier *= operand_multiplier
        exponents += operand_exponents
    name = ":".join(operand.name for operand in operands)
    product = Input(name, create_product(operand.expression for operand in operands))
    powers = tuple(itertools.starmap(Power, exponents.items()))
    return VariablePlan(product, powers, multiplier, False)


def _list_subspaces(term: CodedTerm) -> list[frozenset[int]]:
    """Return the sets of factors whose reduced interactions together span the term's cells."""
    choices = [
        (index,) if is_reduced else (index, None)
        for index, is_reduced in zip(term.factor_indices, term.is_reduced, strict=True)
    ]
    return [
        frozenset(index for index in subset if index is not None)
        for subset in itertools.product(*choices)
    ]


def _plan_shifts(
    plan: VariablePlan,
    term: CodedTerm,
    spanned: Mapping[tuple[frozenset[int], Monomial], str],
    numbers: Mapping[Expression, NumberSummary],
) -> VariablePlan:
    """Return `plan` with its shifts, and with those that only the sum of the term's cells allows.

    `1 + C(a):year + C(a):I(year ** 2)` spans `(year - 2020) ** 2` in all rows, but in no cell.
    """
    own = _shift_powers(plan, _list_subspaces(term), spanned, numbers)
    if any(term.is_reduced) or len(term.parameter_indices) < 2:
        return own
    common = _shift_powers(plan, [frozenset()], spanned, numbers)
    needs_common = any(
        abs(new.shift - old.shift) > _MAXIMUM_UNSHIFTED_MEAN * numbers[new.expression].deviation
        for new, old in zip(common.powers, own.powers, strict=True)
        if new.shift
    )
    return dataclasses.replace(own, common=common) if needs_common else own


def _shift_powers(
    plan: VariablePlan,
    subspaces: Sequence[frozenset[int]],
    spanned: Mapping[tuple[frozenset[int], Monomial], str],
    numbers: Mapping[Expression, NumberSummary],
) -> VariablePlan:
    def is_spanned(powers: tuple[Power, ...]) -> bool:
        return all(
            (factors, monomial) in spanned
            for monomial, _ in expand_powers(powers)
            for factors in subspaces
        )

    powers = plan.powers
    if sum(power.exponent for power in powers) > 1:  # otherwise the variable's centre suffices
        for index, power in enumerate(powers):
            if summary := numbers.get(power.expression):  # an orthogonal polynomial has none
                shifted = (
                    *powers[:index],
                    replace(power, shift=summary.mean),
                    *powers[index + 1 :],
                )
                powers = shifted if is_spanned(shifted) else powers
    item = plan.input
    if powers != plan.powers:
        operands = [create_constant(plan.multiplier)] if plan.multiplier != 1 else []
        for power in powers:
            base = Expression("subtract", (power.expression, create_constant(power.shift)))
            operands.append(raise_to_power(base, power.exponent))
        item = Input(item.name, create_product(operands))
    return VariablePlan(item, powers, plan.multiplier, is_spanned(()))


def create_orthogonal_polynomials(
    variable: Variable, degree: int, moments: FloatArray
) -> tuple[Expression, ...]:
    """Return the polynomials of degrees 1 to `degree` that are orthonormal over the rows.

    `moments` has the sums of the powers of the centred and scaled variable.
    """
    gram = moments[np.add.outer(np.arange(degree + 1), np.arange(degree + 1))]
    norms = np.sqrt(np.maximum(gram.diagonal(), np.finfo(np.float64).tiny))
    correlation = gram / np.outer(norms, norms)
    if np.linalg.eigvalsh(correlation)[0] < 1e-13:
        message = f"{variable.name} has too few distinct values for its degree. Lower the degree."
        raise RefusalError("aliasing", message, [variable.name])
    coefficients = np.linalg.inv(np.linalg.cholesky(correlation)) / norms
    return tuple(
        Expression(
            "polynomial",
            (variable.expression,),
            (variable.center, variable.scale, *coefficients[order, order::-1].tolist()),
        )
        for order in range(1, degree + 1)
    )
