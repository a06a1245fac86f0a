"""What a summary or a report says about the splines of a saved design."""

from collections.abc import Mapping
from typing import Any

_EXTRAPOLATIONS = {"clip": "constant", "extend": "extrapolated"}


def describe_splines(design: Mapping[str, Any]) -> list[str]:
    """Return each spline's knots, and the range of the fitted rows if it exceeds them."""
    notes = []
    for name, spline in design.get("splines", {}).items():
        knots = spline["knots"]
        note = f"{name} has the knots {', '.join(f'{knot:.6g}' for knot in knots)}."
        argument = next(x for x in design["variables"] if x["expression"] == spline["argument"])
        if argument["minimum"] < knots[0] or argument["maximum"] > knots[-1]:
            behaviour = _EXTRAPOLATIONS[spline["options"]["extrapolation"]]
            note += (
                f" The rows range from {argument['minimum']:.6g} to {argument['maximum']:.6g};"
                f" beyond the knots the curve is {behaviour}."
            )
        notes.append(note)
    return notes
