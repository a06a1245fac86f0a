"""The syntax of credibility and of monotonic terms, and the checks of a model's penalties."""

import ast
from typing import Literal

from fewround.errors import RefusalError
from fewround.expressions.syntax import UnsupportedSyntaxError
from fewround.protocol.specification import ModelSpecification

Credibility = float | Literal["auto"] | None

DIRECTIONS: dict[str, Literal[-1, 1]] = {"increasing": 1, "decreasing": -1}


def read_credibility(node: ast.expr | None) -> Credibility:
    match node:
        case None:
            return None
        case ast.Name("auto") | ast.Constant("auto"):
            return "auto"
        case ast.Constant(int(value) | float(value)) if value is not True and 0 < value < 1e30:
            return float(value)
    raise UnsupportedSyntaxError("credibility must be auto or a positive number")


def combine_credibilities(values: list[Credibility]) -> Credibility:
    """Return an interaction's: estimated if any factor's is, and otherwise the largest."""
    if "auto" in values:
        return "auto"
    return max((value for value in values if isinstance(value, float)), default=None)


def check_elastic_net(specification: ModelSpecification) -> None:
    alpha, l1_ratio = specification.alpha, specification.l1_ratio
    if isinstance(alpha, tuple) and not all(0 < value <= 1e30 for value in alpha):
        message = (
            f"Each alpha of a path must be positive and at most 1e30, unlike in {list(alpha)}."
        )
        raise RefusalError("invalid_model", message, ["alpha"])
    if isinstance(alpha, float | int) and not 0 <= alpha <= 1e30:
        message = f"alpha must be from 0 to 1e30, not {alpha}."
        raise RefusalError("invalid_model", message, ["alpha"])
    if l1_ratio is not None and not 0 <= l1_ratio <= 1:
        message = f"l1_ratio must be from 0 (ridge) to 1 (lasso), not {l1_ratio}."
        raise RefusalError("invalid_model", message, ["l1_ratio"])
    if l1_ratio is not None and alpha is None:
        message = "l1_ratio has no effect without alpha. Set alpha, or omit l1_ratio."
        raise RefusalError("invalid_model", message, ["l1_ratio"])
