"""A model's elastic net and its shrunk, fused, monotonic and bounded terms, as one function.

It is convex, and is added to half the deviance. Its coordinates make every kink and constraint that
of a single coordinate: a penalized or bounded coefficient is a coordinate, a monotonic or fused
term has the differences of adjacent coefficients, and the other coordinates are working parameters.
The differences of a spline of degree 3 or more, a *curve*, may have the wrong sign if they meet
`curve_constraints`.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.aliases import find_aliases
from fewround.model.design.curve_constraints import (
    CURVE_ROUNDING,
    CurveConstraints,
    create_slope_polynomials,
)
from fewround.model.design.design import Design, Term
from fewround.model.design.fusion import index_fused_levels, list_tied_parameters, needs_groups
from fewround.model.design.kinks import Kinks
from fewround.model.design.kinks import Mask as Mask
from fewround.model.design.predictor_bounds import IndexArray
from fewround.model.matrices import invert_nearly_diagonal, multiply_nearly_diagonal
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray

# Of the initial credibility: the ridge that gives a level without claims a finite free estimate.
_FREE_LEVEL_SHARE = 1e-4


@dataclass(frozen=True, slots=True)
class PenaltyGroup:
    """Coefficients b of one formula term, whose penalty is `strength` * Σ `weights` b² / 2.

    A term with credibility is one group with unit weights. A smooth term has one for each margin.
    """

    term: str
    indices: IndexArray
    weights: FloatArray  # positive
    strength: float
    is_estimated: bool
    is_smooth: bool = False
    # Of an estimated strength: the last round's change of its logarithm, and the next one's limit.
    log_change: float = 0.0
    log_change_limit: float = math.inf
    limited_round_count: int = 0  # in which the change reached its limit without a reversal


@dataclass(frozen=True)
class Penalty:
    """u'Su / 2 plus `kinks`, in coordinates u. S is `matrix`."""

    to_coordinates: FloatArray  # u = to_coordinates @ working parameters
    to_parameters: FloatArray  # its inverse
    differences: FloatArray  # a restricted coordinate is its entry of differences @ coefficients
    accumulation: FloatArray  # its inverse
    directions: FloatArray  # 1 if the coordinate cannot be negative, -1 if not positive, else 0
    lower_bounds: FloatArray  # of each coefficient of a bounded term, and otherwise -inf
    upper_bounds: FloatArray
    is_curve: Mask
    curve_constraints: CurveConstraints  # of u[is_curve]
    is_restricted: Mask  # penalized, or part of a monotonic or bounded term
    net_weights: FloatArray  # of each coefficient in the elastic net: 0 or 1
    fusion_weights: FloatArray  # 1 for a fused difference whose strength is `alpha`, otherwise 0
    fusion_strengths: FloatArray  # of each fused difference that has its own, otherwise 0
    is_tied: Mask  # must be zero: a difference within a chosen group, or in a dropped term
    groups: tuple[PenaltyGroup, ...]
    coefficient_aliases: FloatArray  # see `find_aliases`
    aliases: FloatArray  # the same in working parameters
    weight_total: float  # multiplies `alpha`
    alpha: float
    l1_ratio: float

    @cached_property
    def ridge_weights(self) -> FloatArray:
        """The quadratic penalty of each coefficient."""
        weights = self.net_weights * (self.weight_total * self.alpha * (1 - self.l1_ratio))
        for group in self.groups:
            weights[group.indices] += group.strength * group.weights
        return weights

    @cached_property
    def is_fused(self) -> Mask:
        return self.is_tied | (self.fusion_weights + self.fusion_strengths > 0)

    @property
    def has_differences(self) -> bool:
        return bool(self.directions.any() or self.is_fused.any())

    @property
    def has_constraints(self) -> bool:
        return bool(np.isfinite(self.kinks.lower).any() or np.isfinite(self.kinks.upper).any())

    @cached_property
    def matrix(self) -> FloatArray:
        if not self.has_differences:
            return np.diag(self.ridge_weights)
        return (self.accumulation.T * self.ridge_weights) @ self.accumulation

    @cached_property
    def lasso_weights(self) -> FloatArray:
        """Of each coordinate. A monotonic term's signs are known, so its L1 norm is linear."""
        counts: FloatArray = self.net_weights @ self.accumulation
        counts = counts * self.l1_ratio + self.fusion_weights
        return counts * (self.weight_total * self.alpha) + self.fusion_strengths

    @cached_property
    def kinks(self) -> Kinks:
        lower = np.where((self.directions > 0) | self.is_tied, 0.0, self.lower_bounds)
        upper = np.where((self.directions < 0) | self.is_tied, 0.0, self.upper_bounds)
        return Kinks(self.lasso_weights, lower, upper)

    @cached_property
    def curve_slopes(self) -> FloatArray:
        """The gradient of the curves' L1 norm, which is linear within their constraints."""
        return np.asarray(self.is_curve * self.directions * self.lasso_weights)

    @cached_property
    def has_kink(self) -> Mask:
        kinks = self.kinks
        return np.asarray((kinks.weights > 0) | np.isfinite(kinks.lower) | np.isfinite(kinks.upper))

    @cached_property
    def is_shrunk(self) -> Mask:
        """Whether the penalty grows without limit in both directions of each coordinate."""
        is_enclosed = np.isfinite(self.kinks.lower) & np.isfinite(self.kinks.upper)
        return np.asarray((self.matrix.diagonal() > 0) | (self.lasso_weights != 0) | is_enclosed)

    @property
    def has_valid_errors(self) -> bool:
        """Credibility and smooth terms are a prior. `alpha` and a fused lasso add unknown bias."""
        return not (self.alpha or self.fusion_strengths.any())

    @property
    def has_estimated_strength(self) -> bool:
        return any(group.is_estimated for group in self.groups)

    def limit_strength_changes(self, limit: float) -> "Penalty":
        """Return the penalty whose log strengths may change by at most `limit` in a round."""
        groups = (replace(x, log_change_limit=min(x.log_change_limit, limit)) for x in self.groups)
        return replace(self, groups=tuple(groups))

    def replace_strengths(self, strengths: Sequence[float]) -> "Penalty":
        pairs = zip(self.groups, strengths, strict=True)
        return replace(self, groups=tuple(replace(group, strength=float(x)) for group, x in pairs))

    def start_strengths(self, saved: Mapping[str, Sequence[float]]) -> "Penalty":
        """Return the penalty whose estimated strengths start at the `saved` ones of their terms."""
        pairs = zip(self.groups, match_strengths([x.term for x in self.groups], saved), strict=True)
        return self.replace_strengths([(x.is_estimated and y) or x.strength for x, y in pairs])

    def fix_strengths(self) -> "Penalty":
        return replace(self, groups=tuple(replace(x, is_estimated=False) for x in self.groups))

    def replace_transform(self, transform: FloatArray) -> "Penalty":
        """Return the same penalty of the coefficients, for other working parameters."""
        matrix, inverse = _relate_coordinates(self.differences, self.is_restricted, transform)
        aliases = _convert_aliases(self.coefficient_aliases, transform)
        return replace(self, to_coordinates=matrix, to_parameters=inverse, aliases=aliases)

    def drop_coefficients(self, indices: Sequence[int], transform: FloatArray) -> "Penalty":
        """Return the penalty that also fixes `indices`, the coefficients of whole terms, at 0."""
        is_dropped = np.isin(np.arange(len(transform)), indices)
        polynomials = self.curve_constraints.polynomials[:, :, ~is_dropped[self.is_curve]]
        return replace(
            self,
            is_restricted=self.is_restricted | is_dropped,
            is_tied=self.is_tied | is_dropped,
            is_curve=self.is_curve & ~is_dropped,
            curve_constraints=CurveConstraints(polynomials[polynomials.any(axis=(1, 2))]),
        ).replace_transform(transform)

    def compute_value(self, estimate: FloatArray) -> float:
        """Return the penalty of working parameters that meet the constraints."""
        point = self.to_coordinates @ estimate
        point *= np.abs(point) > 1e-13 * np.abs(point).max()  # an unbounded alpha needs exact zeros
        return float(point @ self.matrix @ point / 2 + self._compute_lasso_gradient(point) @ point)

    def compute_slope(self, origin: FloatArray, step: FloatArray, length: float) -> float:
        """Return the derivative in `length` at `origin + length * step`, just before `length`."""
        start, change = self.to_coordinates @ origin, self.to_coordinates @ step
        point = start + length * (1 - 1e-9) * change
        return float((self.matrix @ point + self._compute_lasso_gradient(point)) @ change)

    def _compute_lasso_gradient(self, point: FloatArray) -> FloatArray:
        return np.where(self.is_curve, self.curve_slopes, self.lasso_weights * np.sign(point))

    def _find_violations(self, point: FloatArray) -> Mask:
        """Return the tied coordinates and those of the wrong sign, except in monotonic curves."""
        is_monotonic = self.curve_constraints.is_feasible(point[self.is_curve])
        has_wrong_sign = (point * self.directions < 0) & ~(self.is_curve & is_monotonic)
        return np.asarray(has_wrong_sign | self.is_tied)

    def violates_curves(self, estimate: FloatArray) -> bool:
        return bool(self._find_violations(self.to_coordinates @ estimate)[self.is_curve].any())

    def project_estimate(self, estimate: FloatArray) -> FloatArray:
        """Return `estimate` with each coordinate that violates a constraint set to its bound."""
        point = self.to_coordinates @ estimate
        bounded = np.clip(point, self.lower_bounds, self.upper_bounds)
        return estimate - self.to_parameters @ (point - bounded * ~self._find_violations(point))

    def project_direction(self, direction: FloatArray) -> FloatArray:
        """Return the part of `direction` along which the penalty stays constant at any length."""
        point = self.to_coordinates @ direction
        is_unbounded = np.isinf(np.where(point > 0, self.upper_bounds, self.lower_bounds))
        is_kept = is_unbounded & ~self.is_shrunk & ~self._find_violations(point)
        return self.to_parameters @ (point * is_kept)

    def is_constant_along(self, direction: FloatArray) -> bool:
        point = np.abs(self.to_coordinates @ direction)
        return not (point[self.is_shrunk | self.has_kink] > 1e-9 * point.max()).any()

    def compute_coefficients(self, transform: FloatArray, point: FloatArray) -> FloatArray:
        """Return the user's coefficients at the coordinates `point`, with exact zeros and ties."""
        coefficients = transform @ (self.to_parameters @ point)
        sums = (self.accumulation * point).sum(axis=1)  # BLAS can round equal rows differently
        return np.where(self.is_restricted, sums + 0.0, coefficients)


def match_strengths(
    terms: Sequence[str], saved: Mapping[str, Sequence[float]]
) -> list[float | None]:
    """Return the `saved` value of each strength, or None. `terms` has the term of each."""
    remaining = {term: iter(saved.get(term, ())) for term in terms}
    return [next(remaining[term], None) for term in terms]


def is_penalized(design: Design) -> bool:
    return any(_is_restricted(design, term) for term in design.terms)


def create_penalty(
    design: Design,
    transform: FloatArray,
    weight_total: float,
    initial_strength: float = 1.0,
    shared_counts: FloatArray | None = None,
) -> Penalty:
    """Return the penalty of `design`. An estimated strength starts at `initial_strength`.

    `transform` maps working parameters to coefficients, and `weight_total` is the sum of the
    prior weights. For a path, `dataclasses.replace` the result's `alpha`. See `find_aliases` for
    `shared_counts`.
    """
    specification, size = design.specification, len(design.parameter_names)
    terms_by_name: dict[str, list[Term]] = {}
    for term in design.terms:
        terms_by_name.setdefault(term.name, []).append(term)
    differences, directions = np.eye(size), np.zeros(size)
    net_weights, is_restricted = np.zeros(size), np.zeros(size, np.bool_)
    fusion_weights, fusion_strengths = np.zeros((2, size))
    is_tied, bounds = np.zeros(size, np.bool_), np.full((2, size), [[-np.inf], [np.inf]])
    groups, curves = [], []
    for name, terms in terms_by_name.items():
        first = terms[0]
        indices = np.array([i for term in terms for i in term.parameter_indices if i >= 0], np.intp)
        is_restricted[indices] = _is_restricted(design, first)
        if first.smoothing is not None:
            is_restricted[indices] = [_is_restricted(design, term) for term in terms]
            groups += _list_smooth_groups(terms, indices, initial_strength)
        elif first.credibility is not None:
            is_estimated = first.credibility == "auto"
            strength = initial_strength if is_estimated else float(first.credibility)
            groups.append(
                PenaltyGroup(name, indices, np.ones(len(indices)), strength, is_estimated)
            )
        elif needs_groups(first):
            strength = _FREE_LEVEL_SHARE * initial_strength
            groups.append(PenaltyGroup(name, indices, np.ones(len(indices)), strength, False))
        elif first.fusion and first.fusion.group_count:
            for anchor, *members in list_tied_parameters(design, first):
                is_tied[members] = True
                if anchor >= 0:
                    differences[members, anchor] = -1.0
        elif first.fusion:
            sides = _add_differences(differences, list(index_fused_levels(design, first).values()))
            fusion_weights += np.abs(sides) * (first.fusion.strength is None)
            fusion_strengths += np.abs(sides) * (first.fusion.strength or 0.0)
        elif specification.alpha and not _is_intercept(first):
            net_weights[indices] = 1.0
        if first.bounds:
            bounds[:, indices] = np.array(first.bounds.get_interval())[:, None]
        if first.direction:
            sequence = _list_monotonic_sequence(design, terms)
            if -1 not in sequence and specification.l1_ratio and net_weights[indices].any():
                message = (
                    f"The monotonic term {name} has no reference level among its ordered levels,"
                    " which l1_ratio > 0 needs. Keep the intercept, and an ordered reference."
                )
                raise RefusalError("invalid_model", message, [name])
            directions += first.direction * _add_differences(differences, sequence)
            if (spline := design.splines.get(name)) and spline.options.degree > 2:
                curves.append(terms)
    has_differences = np.count_nonzero(differences) > size
    accumulation = np.asarray(np.linalg.inv(differences)) if has_differences else differences
    is_curve, curve_constraints = _constrain_curves(design, curves, accumulation, directions)
    aliases = find_aliases(design, shared_counts)
    return Penalty(
        *_relate_coordinates(differences, is_restricted, transform),
        differences=differences,
        accumulation=accumulation,
        is_curve=is_curve,
        curve_constraints=curve_constraints,
        directions=directions,
        lower_bounds=bounds[0],
        upper_bounds=bounds[1],
        is_restricted=is_restricted,
        net_weights=net_weights,
        fusion_weights=fusion_weights,
        fusion_strengths=fusion_strengths,
        is_tied=is_tied,
        groups=tuple(groups),
        coefficient_aliases=aliases,
        aliases=_convert_aliases(aliases, transform),
        weight_total=weight_total,
        alpha=alpha if isinstance(alpha := specification.alpha or 0.0, float | int) else 1.0,
        l1_ratio=specification.l1_ratio or 0.0,
    )


def _list_smooth_groups(
    terms: Sequence[Term], indices: IndexArray, initial_strength: float
) -> list[PenaltyGroup]:
    """Return a group for each margin. Its smoothest curve starts with `initial_strength`."""
    smoothings = [term.smoothing for term in terms if term.smoothing]
    given, groups = smoothings[0].strengths, []
    for margin_index, roughness in enumerate(np.transpose([x.roughness for x in smoothings])):
        members, weights = indices[roughness > 0], roughness[roughness > 0]
        strength = given[margin_index] if given else initial_strength / float(weights.min())
        groups.append(PenaltyGroup(terms[0].name, members, weights, strength, not given, True))
    return groups


def select_free_terms(design: Design) -> tuple[Design, list[int]]:
    """Return the design of the terms that the rows alone must identify, and their parameters."""
    terms = [term for term in design.terms if not _is_restricted(design, term)]
    indices = sorted(i for term in terms for i in term.parameter_indices if i >= 0)
    if len(terms) == len(design.terms):
        return design, indices
    new_indices = {old: new for new, old in enumerate(indices)} | {-1: -1}
    terms = [
        structs.replace(
            term, parameter_indices=tuple(new_indices[i] for i in term.parameter_indices)
        )
        for term in terms
    ]
    names = tuple(design.parameter_names[index] for index in indices)
    return structs.replace(design, terms=tuple(terms), parameter_names=names), indices


def _relate_coordinates(
    differences: FloatArray, is_restricted: Mask, transform: FloatArray
) -> tuple[FloatArray, FloatArray]:
    rows = multiply_nearly_diagonal(differences, transform)
    matrix = np.where(is_restricted[:, None], rows, np.eye(len(transform)))
    return matrix, invert_nearly_diagonal(matrix)


def _constrain_curves(
    design: Design,
    curves: Sequence[Sequence[Term]],
    accumulation: FloatArray,
    directions: FloatArray,
) -> tuple[Mask, CurveConstraints]:
    """Return `Penalty.is_curve` and `Penalty.curve_constraints`, given the terms of each curve."""
    is_curve, blocks = np.zeros(len(directions), np.bool_), []
    # Known signs make the L1 norm linear.
    has_lasso = bool(design.specification.alpha and design.specification.l1_ratio)
    for terms in curves:
        indices = np.array([term.parameter_indices[0] for term in terms])
        columns = [design.variables[term.variable_index or 0].expression for term in terms]
        coordinates = indices[directions[indices] != 0]
        block = create_slope_polynomials(columns, constrains_signs=has_lasso)
        block = terms[0].direction * block @ accumulation[np.ix_(indices, coordinates)]
        block[np.abs(block) < CURVE_ROUNDING] = 0.0
        blocks += [(rows, coordinates) for rows in block if rows.any()]
        is_curve[coordinates] = True
    power_count = max((len(rows) for rows, _ in blocks), default=1)
    curve_indices = np.flatnonzero(is_curve)
    polynomials = np.zeros((len(blocks), power_count, len(curve_indices)))
    for polynomial, (rows, coordinates) in zip(polynomials, blocks, strict=True):
        polynomial[: len(rows), curve_indices.searchsorted(coordinates)] = rows
    return is_curve, CurveConstraints(polynomials)


def _convert_aliases(aliases: FloatArray, transform: FloatArray) -> FloatArray:
    return np.asarray(np.linalg.solve(transform, aliases)) if aliases.size else aliases


def _is_intercept(term: Term) -> bool:
    return not term.factor_indices and term.variable_index is None


def _is_restricted(design: Design, term: Term) -> bool:
    if term.smoothing is not None:
        return any(term.smoothing.roughness)
    has_net = bool(design.specification.alpha) and not _is_intercept(term)
    is_constrained = bool(term.direction or term.fusion or term.bounds)
    return has_net or term.credibility is not None or is_constrained


def _list_monotonic_sequence(design: Design, terms: Sequence[Term]) -> list[int]:
    """Return the parameters in the order of their effects, with -1 for an effect fixed at zero."""
    if not terms[0].factor_indices:
        indices, spline = (
            [term.parameter_indices[0] for term in terms],
            design.splines.get(terms[0].name),
        )
        is_complete = spline and spline.options.spans_constant and len(spline.columns) == len(terms)
        return indices if is_complete else [-1, *indices]
    factor = design.factors[terms[0].factor_indices[0]]
    labels = factor.monotonic_levels
    if labels is None:  # a fit of format 2 did not constrain a last level of missing text
        is_free = (
            isinstance(factor.missing_label, str) and factor.levels[-1] == factor.missing_label
        )
        labels = factor.levels[: -1 if is_free else None]
    indices_by_label = dict(zip(factor.levels, terms[0].parameter_indices, strict=True))
    return [indices_by_label[label] for label in labels if label in indices_by_label]


def _add_differences(differences: FloatArray, sequence: Sequence[int]) -> FloatArray:
    """Make each coordinate the difference from its neighbour on the side of the reference.

    Return 1 for each coordinate after the reference, -1 for each before it, and 0 for the others.
    """
    sides = np.zeros(len(differences))
    origin = sequence.index(-1) if -1 in sequence else 0
    for position, index in enumerate(sequence):
        if position != origin:
            side = 1 if position > origin else -1
            sides[index] = side
            if (neighbor := sequence[position - side]) >= 0:
                differences[index, neighbor] = -1.0
    return sides
