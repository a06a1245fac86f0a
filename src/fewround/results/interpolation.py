"""The values that a table needs, so that linear interpolation reproduces its curve."""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise

import numpy as np

from fewround.protocol.aggregate import FloatArray

INTERPOLATION_TOLERANCE = 1e-3  # on the scale of the link
_MAXIMUM_SAMPLE_COUNT = 50_000
_MAXIMUM_ROW_COUNT = 2_000
_DIGIT_COUNT = 12  # significant, of a probe; `_bisect_steps` finds the remaining ones
_BISECTION_COUNT = 20  # from `_DIGIT_COUNT` digits to adjacent floats
_FRACTIONS = (0.23, 0.5, 0.79)  # uneven, so that a periodic term cannot be equal at all of them


def refine_values(
    values: Sequence[float],
    compute_curves: Callable[[FloatArray], FloatArray],
    breakpoints: Iterable[float],
    tolerance: float,
    is_integer: bool,
) -> list[float] | None:
    """Return `values` and those between them that `tolerance` needs, or None if they are too many.

    `compute_curves` returns a row for each point. A step gets the nearest float on each side.
    """
    seeds = {round(x) if is_integer else x for x in breakpoints if values[0] < x < values[-1]}
    points = sorted({*values, *seeds})
    samples = dict(zip(points, compute_curves(np.array(points, float)), strict=True))

    def measure_errors(left: float, right: float, inner: Sequence[float]) -> FloatArray:
        fractions = (np.array(inner) - left) / (right - left)
        line = samples[left] + np.outer(fractions, samples[right] - samples[left])
        return np.asarray(np.fmax.reduce(np.abs([samples[x] for x in inner] - line), 1, initial=0))

    intervals = list(pairwise(points))
    while probes := {x: inner for x in intervals if (inner := _list_probes(*x, is_integer))}:
        points = [x for inner in probes.values() for x in inner]
        if len(samples) + len(points) > _MAXIMUM_SAMPLE_COUNT:
            return None
        samples.update(zip(points, compute_curves(np.array(points, float)), strict=True))
        intervals = [
            part
            for (left, right), inner in probes.items()
            if measure_errors(left, right, inner).max() > tolerance / 4
            for part in pairwise([left, *inner, right])
        ]
    points, kept = sorted(samples), list(values)
    spans = list(pairwise(np.searchsorted(points, values).tolist()))
    while spans:  # keep the worst sample of each span, until none exceeds the tolerance
        start, stop = spans.pop()
        if inner := points[start + 1 : stop]:
            errors = measure_errors(points[start], points[stop], inner)
            if errors.max() > tolerance / 2:
                index = start + 1 + int(errors.argmax())
                kept.append(points[index])
                spans += [(start, index), (index, stop)]
    if len(kept) > _MAXIMUM_ROW_COUNT:
        return None
    steps = [
        (left, right)
        for left, right in pairwise(sorted(kept))
        if left * right > 0  # the neighbours of 0 are subnormal, and their slope would overflow
        and not (is_integer or _list_probes(left, right, False))
        and np.fmax.reduce(np.abs(samples[right] - samples[left]), initial=0) > tolerance / 2
    ]
    replaced = {end for step in steps for end in step}.difference(values, seeds)
    return sorted(set(kept).difference(replaced).union(_bisect_steps(steps, compute_curves)))


def _bisect_steps(
    steps: Sequence[tuple[float, float]], compute_curves: Callable[[FloatArray], FloatArray]
) -> list[float]:
    """Return the two adjacent floats between which the curves jump in each of `steps`."""
    if not steps:
        return []
    left, right = np.array(steps, float).T
    sides = compute_curves(left), compute_curves(right)
    for _ in range(_BISECTION_COUNT):
        middle = (left + right) / 2
        curves = compute_curves(middle)
        distances = [np.fmax.reduce(np.abs(curves - side), 1, initial=0) for side in sides]
        is_left = distances[0] < distances[1]
        left, right = np.where(is_left, middle, left), np.where(is_left, right, middle)
    return [*left.tolist(), *right.tolist()]


def _list_probes(left: float, right: float, is_integer: bool) -> list[float]:
    """Return up to three round numbers strictly between `left` and `right`."""
    finest_count = _DIGIT_COUNT - 1 - math.floor(math.log10(max(abs(left), abs(right), 1e-18)))
    digit_count = min(2 - math.floor(math.log10(right - left)), finest_count)
    digit_count = 0 if is_integer else digit_count
    points = {round(left + x * (right - left), digit_count) for x in _FRACTIONS}
    return sorted(x for x in points if left < x < right)
