"""Expansion of a formula's operators into terms, by `formulaic`.

Its parser evaluates Python text, so it receives a placeholder for every name and call.
"""

import ast
import functools
import itertools
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from formulaic.errors import FormulaicError
from formulaic.parser import DefaultFormulaParser, DefaultOperatorResolver
from formulaic.parser.algos import tokenize

from fewround.errors import RefusalError
from fewround.expressions.syntax import (
    STRING_OR_QUOTED_NAME,
    UnsupportedSyntaxError,
    parse_syntax,
    read_unnormalized_text,
    refuse_text,
)
from fewround.limits import MAXIMUM_PARAMETER_COUNT

MAXIMUM_INTERACTION_ORDER = 6

# In units of one term copied, about 0.2 µs. It covers a sum of the most terms that a model has.
_EXPANSION_BUDGET = MAXIMUM_PARAMETER_COUNT**2
_PRODUCT_COST = 100


@dataclass(frozen=True, slots=True)
class Operand:
    """A column's name or Python text, spelled as in `formulaic`'s coefficient names."""

    text: str
    is_column: bool


OperandTerm = tuple[Operand, ...]


class _BudgetedResolver(DefaultOperatorResolver):  # type: ignore[misc]
    """Refuses an expansion such as `(a + b + ...) ** 9` before it is computed."""

    remaining_budget = _EXPANSION_BUDGET

    @property
    def operators(self) -> list[Any]:
        operators = list(super().operators)
        for operator in operators:
            if operator.arity == 2 and not operator.structural:
                operator._to_terms = functools.partial(
                    self.apply_operator, operator.symbol, operator._to_terms
                )
        return operators

    def apply_operator(
        self, symbol: str, function: Callable[[Any, Any], Any], left: Any, right: Any
    ) -> Any:
        if symbol in ("**", "^"):
            text = "+".join(map(str, right))
            if not re.fullmatch("[1-9]", text):
                raise UnsupportedSyntaxError("a power of terms must be an integer from 1 to 9")
            cost = _PRODUCT_COST * len(left) ** int(text) * int(text)
        elif symbol in ("+", "-"):
            cost = len(left) + len(right)
        else:
            cost = _PRODUCT_COST * (len(left) + 1) * (len(right) + 1)
        self.remaining_budget -= cost
        if self.remaining_budget < 0:
            raise RefusalError(
                "limit_exceeded",
                f"The formula expands to too many terms; a model has at most"
                f" {MAXIMUM_PARAMETER_COUNT} parameters. List the interactions that you need.",
                ["formula"],
            )
        terms = function(left, right)
        if symbol not in ("+", "-") and any(
            term.degree > MAXIMUM_INTERACTION_ORDER for term in terms
        ):
            message = f"An interaction has at most {MAXIMUM_INTERACTION_ORDER} operands."
            raise RefusalError("limit_exceeded", f"{message} Shorten the longest.", ["formula"])
        return terms


def expand_formula(formula: str) -> tuple[list[OperandTerm], list[OperandTerm], list[Operand]]:
    """Return the terms on each side of `~` in `formulaic`'s order, and the removed operands.

    The intercept is `()`. A removed operand is in the text but in no term.
    """
    operands: dict[str, Operand] = {}
    try:
        sides = _expand_placeholders(_substitute_operands(formula, operands))
    except UnsupportedSyntaxError as error:
        raise refuse_text(formula, error) from None
    except FormulaicError as error:
        detail = re.sub(
            r"\boperand\d+\b",
            lambda match: operands.get(match[0], Operand(match[0], True)).text,
            str(error).partition("\n")[0].rstrip("."),
        )
        raise refuse_text(formula, f"the syntax is not valid ({detail[:200]})") from None
    except (TypeError, ValueError, LookupError, AttributeError) as error:
        raise refuse_text(formula, "an operator has no valid operand") from error
    if set(sides) != {"lhs", "rhs"}:
        raise refuse_text(formula, "a formula has the form `response ~ term + term`")
    left, right = (
        [[factor.expr for factor in term.factors if factor.expr != "1"] for term in sides[side]]
        for side in ("lhs", "rhs")
    )
    if any(text not in operands for term in left + right for text in term):
        raise refuse_text(formula, "to multiply a term by a number, write I(2 * x)")
    used = {text for term in left + right for text in term}
    return (
        [tuple(operands[text] for text in term) for term in left],
        [tuple(operands[text] for text in term) for term in sorted(right, key=len)],
        [operand for text, operand in operands.items() if text not in used],
    )


@functools.lru_cache(maxsize=64)  # all sums of n distinct operands have the same `text`
def _expand_placeholders(text: str) -> Mapping[str, Any]:
    parser = DefaultFormulaParser(operator_resolver=_BudgetedResolver(), feature_flags={"twosided"})
    return dict(parser.get_terms(text)._to_dict())


def _substitute_operands(formula: str, operands: dict[str, Operand]) -> str:
    """Return `formula` with a placeholder for each operand, and record those in `operands`."""
    # The tokenizer misreads brackets in quoted text, such as the label '(18, 25]'.
    taken = set(re.findall(r"quoted\d+x", formula))
    prefix = next(text for index in itertools.count() if (text := f"quoted{index}x") not in taken)
    quotations: dict[str, str] = {}

    def hide_quotation(match: re.Match[str]) -> str:
        key = f"{prefix}{len(quotations)}_"
        quotations[key] = (
            match[0]
            if match[1] is not None
            else repr(read_unnormalized_text(parse_syntax(match[0])))
        )
        return f" {key} "

    placeholders: dict[Operand, str] = {}
    parts = []
    for token in tokenize(STRING_OR_QUOTED_NAME.sub(hide_quotation, formula)):
        kind = token.kind.value
        if token.token == ".":
            raise UnsupportedSyntaxError("list the columns instead of writing a dot")
        if kind in ("name", "python"):
            operand = _create_operand(token.token, kind == "name", prefix, quotations)
            parts.append(placeholders.setdefault(operand, f"operand{len(placeholders)}"))
        elif kind == "operator" and re.fullmatch(r"in|[-+*/:^~]+", token.token):
            parts.append(f"%{token.token}%")
        elif re.fullmatch(r"[()\[\]]|[0-9.]+", token.token):
            parts.append(token.token)
        else:
            raise UnsupportedSyntaxError(
                f"{token.token[:20]!r} is not a formula operator; write arithmetic and"
                " comparisons inside I(), and an unusual column name in backquotes"
            )
    operands.update({placeholder: operand for operand, placeholder in placeholders.items()})
    return " ".join(parts)


def _create_operand(text: str, is_name: bool, prefix: str, quotations: dict[str, str]) -> Operand:
    if not is_name:
        normalized = ast.unparse(parse_syntax(text))
        restored = re.sub(rf"{prefix}\d+_", lambda match: quotations.get(match[0], ""), normalized)
        return Operand(restored, False)
    if text not in quotations:
        return Operand(text, True)
    if not quotations[text].startswith("`"):
        raise UnsupportedSyntaxError("enclose a column name in backquotes, not in quotes")
    return Operand(quotations[text][1:-1], True)
