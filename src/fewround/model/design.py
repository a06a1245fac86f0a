"""A formula bound to the pooled data: what workers need to build any row of the design matrix.

Kernels and solvers use working parameters, in which each variable is `(value - center) / scale`.
`get_coefficient_transform` maps them to the coefficients that users see.
"""

from dataclasses import dataclass

from msgspec import Struct

from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification


class Factor(Struct, frozen=True, kw_only=True):
    """A categorical input."""

    name: str
    levels: tuple[Label, ...]
    reference_index: int = 0


class Variable(Struct, frozen=True, kw_only=True):
    """A numeric input; a product of numeric inputs is a variable of its own."""

    name: str
    minimum: float  # with `maximum`, covers the value of every selected row
    maximum: float
    center: float  # zero unless the model spans the shift
    scale: float


class Term(Struct, frozen=True, kw_only=True):
    """Indicators of the cells of zero or more factors, times at most one variable.

    A row is in exactly one cell of each term. The intercept has no factor and no variable.
    """

    name: str  # the formula's term; the columns of a polynomial are terms with the same name
    factor_indices: tuple[int, ...]
    variable_index: int | None
    parameter_indices: tuple[int, ...]  # one per cell in row-major order; -1 for no parameter


class Design(Struct, frozen=True, kw_only=True):
    specification: ModelSpecification
    factors: tuple[Factor, ...]
    variables: tuple[Variable, ...]
    terms: tuple[Term, ...]
    parameter_names: tuple[str, ...]


@dataclass(frozen=True, slots=True)
class EncodedBatch:
    """Selected, valid rows, without nulls, as the kernels read them.

    A factor's level index is `dictionary[values]`, or `values` if it has no dictionary. Every
    other column is numeric in the same way, in any dtype, and neither centred nor scaled.
    """

    row_count: int
    factors: tuple[Column, ...]
    variables: tuple[Column, ...]
    response: Column
    exposure: Column | None  # zero only on rows that add nothing
    offset: Column | None
    weights: Column | None
