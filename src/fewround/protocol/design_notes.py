"""What a summary or a report says about the periods and splines of a saved design."""

from collections.abc import Mapping
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, convert

_EXTRAPOLATIONS = {"clip": "constant", "extend": "extrapolated"}


class _Options(Struct):
    extrapolation: Literal["clip", "extend"]
    smooth_basis: str | None = None


class _Spline(Struct):
    argument: Any
    knots: Annotated[list[float], Meta(min_length=1)]
    options: _Options


class _Variable(Struct):
    expression: Any
    minimum: float
    maximum: float


class _Factor(Struct):
    name: str
    periods: list[Any] | None = None
    period_formats: list[str | int] = []


class _Design(Struct):
    """The fields that this module reads. `model.design` would import NumPy into every command."""

    factors: list[_Factor]
    variables: list[_Variable]
    splines: dict[str, _Spline] = {}


def describe_design(document: Mapping[str, Any]) -> list[str]:
    """Return each time factor's format, each spline's knots, and the rows' range beyond them.

    A damaged `document` raises `ValueError`.
    """
    design, notes = convert(document, _Design), []
    for factor in (item for item in design.factors if item.period_formats):
        formats = " or ".join(map(str, factor.period_formats))
        kind = "a cycle of" if formats.isdecimal() else "the format"
        for latest in (factor.periods or [])[-1:]:
            notes.append(f"{factor.name} has periods in {kind} {formats}, up to {latest}.")
    for name, spline in design.splines.items():
        knots = spline.knots
        note = f"{name} has the knots {', '.join(f'{knot:.6g}' for knot in knots)}."
        argument = next((x for x in design.variables if x.expression == spline.argument), None)
        if argument is None:
            raise ValueError(f"the argument of the spline {name} is not a variable of the design")
        if spline.options.smooth_basis == "cc":
            note += f" It is cyclic: {knots[0]:.6g} and {knots[-1]:.6g} are the same point."
        elif argument.minimum < knots[0] or argument.maximum > knots[-1]:
            note += (
                f" The rows range from {argument.minimum:.6g} to {argument.maximum:.6g};"
                f" beyond the knots the curve is {_EXTRAPOLATIONS[spline.options.extrapolation]}."
            )
        notes.append(note)
    return notes
