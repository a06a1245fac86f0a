"""Refusals of a model that can be fitted, but is not the model that the user meant."""

import itertools
from collections.abc import Iterable, Iterator, Mapping

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, list_columns
from fewround.model.design.design import Input
from fewround.model.formula.smooth_syntax import Smooth


def check_response_is_not_predictor(response: Input, predictors: Iterable[Input]) -> None:
    """A predictor may read some of the response's columns, as `n` does in `I(y / n) ~ n`."""
    response_columns = set(_iterate_observed_columns(response.expression))
    for predictor in predictors:
        if response_columns and response_columns.issubset(list_columns(predictor.expression)):
            message = (
                f"The predictor {predictor.name} is computed from the response {response.name},"
                " which is unknown when the model predicts. Remove it from the right of ~."
            )
            raise RefusalError("invalid_model", message, [predictor.name])


def _iterate_observed_columns(node: Expression) -> Iterator[str]:
    """Omit the columns from which another model predicts."""
    if node.operator == "column":
        yield str(node.constants[0])
    for argument in () if node.operator == "predict" else node.arguments:
        yield from _iterate_observed_columns(argument)


def check_exposure_is_not_offset(exposure: Input | None, offset: Input | None) -> None:
    """Refuse an offset with a summand that is the exposure or a logarithm of its columns."""
    if exposure is None or offset is None:
        return
    exposures = _list_readings(exposure.expression)
    for summand in _iterate_summands(offset.expression):
        columns = set(list_columns(summand))
        is_logarithm = summand.operator == "log" and any(
            columns == set(list_columns(reading)) for reading in exposures
        )
        if columns and (is_logarithm or summand in exposures):
            raise create_repeated_exposure_refusal(exposure, offset)


def create_repeated_exposure_refusal(exposure: Input, offset: Input) -> RefusalError:
    message = (
        f"The exposure {exposure.name} already enters as the offset log({exposure.name}), and the"
        f" offset {offset.name} adds it a second time. Omit one of them."
    )
    return RefusalError("invalid_model", message, ["exposure", "offset"])


def _list_readings(expression: Expression) -> tuple[Expression, ...]:
    """A role's text is a column's name if that column exists, and otherwise an expression."""
    return expression.arguments if expression.operator == "alternative" else (expression,)


def _iterate_summands(expression: Expression) -> Iterator[Expression]:
    if expression.operator in ("add", "alternative"):
        for argument in expression.arguments:
            yield from _iterate_summands(argument)
    else:
        yield expression


def check_smooth_terms(smooths: Mapping[str, Smooth], has_intercept: bool) -> None:
    """Refuse smooth terms, by name, that overlap, or that lack the constant which they omit."""
    owners: dict[frozenset[object], str] = {}
    for name, smooth in smooths.items():
        if smooth.has_main_effects and not has_intercept:
            message = f"{name} needs the intercept. Remove `0 +` or `- 1` from the formula."
            raise RefusalError("invalid_model", message, [name])
        keys = [(margin.argument, margin.options.smooth_basis) for margin in smooth.margins]
        for size in range(1 if smooth.has_main_effects else len(keys), len(keys) + 1):
            for subset in itertools.combinations(keys, size):
                if (owner := owners.setdefault(frozenset(subset), name)) != name:
                    message = (
                        f"The terms {owner} and {name} smooth the same effect. Give each effect one"
                        " term, as in s(x) + s(z) + ti(x, z)."
                    )
                    raise RefusalError("aliasing", message, [owner, name])
