"""The covariance of an estimate, with the constraints that it meets exactly taken as equations."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fewround.model.design.design import Design
from fewround.model.design.penalty import Mask, Penalty
from fewround.model.matrices import multiply_nearly_diagonal
from fewround.programs.inference.covariance import Covariance
from fewround.programs.newton.penalized_step import SubspaceDecomposition
from fewround.programs.newton.quadratic_model import create_quadratic_model
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import ConstraintEntry, ConstraintKind

# A curve's constraint depends on the others, and they fix a coefficient, if they leave less than
# this share of its standard error.
_DEPENDENCE_SHARE = 1e-6
_KINDS_BY_DIRECTION: dict[int, ConstraintKind] = {1: "increasing", -1: "decreasing", 0: "groups"}


@dataclass(frozen=True, slots=True)
class Face:
    """The estimates that meet the active constraints, with the penalized information among them.

    Each root R gives the inverse of that information as R Rᵀ, and has a column for each dimension.
    """

    penalty: Penalty
    coordinate_root: FloatArray  # in the coordinates of `penalty`
    scales: FloatArray  # the norms of its rows before a curve's constraints, or 1 for zeros
    free_shares: FloatArray  # of each coordinate; those of a term add up to its dimension
    is_fixed: Mask  # of each coefficient
    dispersion: float

    def compute_root(self) -> FloatArray:
        """Return the root in working parameters."""
        return multiply_nearly_diagonal(self.penalty.to_parameters, self.coordinate_root)

    def compute_covariance(self, transform: FloatArray) -> Covariance:
        root = math.sqrt(self.dispersion) * self.compute_root()
        return Covariance(transform, root, is_fixed=self.is_fixed)

    def count_dimensions(self, indices: Sequence[int]) -> int:
        """Return the dimension of the term whose coefficients are `indices`."""
        return round(float(self.free_shares[list(indices)].sum()))

    def compute_term_root(self, indices: Sequence[int]) -> FloatArray:
        """Return a root for the coordinates `indices` of a term, with independent columns."""
        scales = self.scales[list(indices), None]
        vectors, values, _ = np.linalg.svd(self.coordinate_root[list(indices)] / scales, False)
        return np.asarray((scales * vectors * values)[:, : self.count_dimensions(indices)])


def find_face(
    penalty: Penalty, coefficients: FloatArray, information: FloatArray, dispersion: float
) -> Face:
    """Return the face of the user's `coefficients`. `information` is in working parameters.

    A tie or a bound is active if the coefficients meet it exactly, so a saved fit has this face.
    """
    point, is_curve = penalty.differences @ coefficients, penalty.is_curve
    is_free = is_curve | penalty.kinks.find_free_coordinates(point)
    zeros = np.zeros(len(point))
    model = create_quadratic_model(penalty, zeros, zeros, information)
    root = SubspaceDecomposition(penalty, model, is_free).coordinate_root
    free_shares, limits = is_free.astype(np.float64), _compute_errors(penalty, root)
    scales = np.where(is_free, np.linalg.norm(root, axis=1), 1.0)
    curve_root = root[is_curve] * math.sqrt(dispersion)
    if len(rows := penalty.curve_constraints.list_active_rows(point[is_curve], curve_root)):
        normals = rows @ root[is_curve]
        norms = np.linalg.norm(normals, axis=1, keepdims=True)
        combinations, values, directions = np.linalg.svd(normals / norms)
        rank = np.count_nonzero(values > _DEPENDENCE_SHARE)
        basis = np.linalg.qr((rows / norms).T @ combinations[:, :rank]).Q
        free_shares[is_curve] -= np.square(basis).sum(axis=1)
        root = root @ directions[rank:].T
    is_fixed = _compute_errors(penalty, root) <= _DEPENDENCE_SHARE * limits
    return Face(penalty, root, scales, free_shares, is_fixed & penalty.is_restricted, dispersion)


def describe_constraints(design: Design, face: Face) -> list[ConstraintEntry]:
    terms, entries = {term.name: term for term in design.terms}, []
    for name, indices in index_terms(design).items():
        term = terms[name]
        if term.direction or term.bounds or (term.fusion and term.fusion.group_count):
            entry = ConstraintEntry(
                term=name,
                kind="bounded" if term.bounds else _KINDS_BY_DIRECTION[term.direction],
                coefficient_count=len(indices),
                free_count=face.count_dimensions(indices),
                lower=term.bounds.lower if term.bounds else None,
                upper=term.bounds.upper if term.bounds else None,
            )
            entries.append(entry)
    return entries


def _compute_errors(penalty: Penalty, root: FloatArray) -> FloatArray:
    """Return the standard error of each restricted coefficient, from a `root` in coordinates."""
    return np.asarray(np.linalg.norm(multiply_nearly_diagonal(penalty.accumulation, root), axis=1))


def index_terms(design: Design) -> dict[str, list[int]]:
    """Return the coefficients of each term of the formula."""
    indices: dict[str, list[int]] = {}
    for term in design.terms:
        indices.setdefault(term.name, []).extend(i for i in term.parameter_indices if i >= 0)
    return indices
