"""From the tables of a run to the gradient and the Hessian in parameters.

A Hessian is built as `half`, which has each product of two terms once and half of each square.
"""

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_allocating_kernel, define_kernel
from fewround.kernels.fused.domains import Terms, create_empty_terms
from fewround.kernels.fused.driver import add_multiple
from fewround.kernels.intrinsics import get_pointer
from fewround.protocol.aggregate import FloatArray


@define_kernel
def add_scores(
    gradient: FloatArray, terms: Terms, table: FloatArray, columns: NDArray[np.intp]
) -> None:
    """`table[code, columns[variable]]` is the sum of the score times a variable."""
    for code in range(len(table)):
        for term in range(len(terms.variables)):
            moment = table[code, columns[terms.variables[term]]]
            gradient[terms.parameters[code, term]] += terms.values[code, term] * moment


@define_kernel
def add_group_products(
    half: FloatArray, terms: Terms, table: FloatArray, columns: NDArray[np.intp]
) -> None:
    """`table[code, columns[i, j]]` is the sum of the information times the variables i and j."""
    for code in range(len(table)):
        for term in range(len(terms.variables)):
            value = terms.values[code, term]
            if value != 0.0:
                output = get_pointer(half[terms.parameters[code, term]])
                indices = get_pointer(columns[terms.variables[term]])
                for other in range(term + 1):
                    product = value * terms.values[code, other] * (1.0 - 0.5 * (other == term))
                    moment = table[code, indices[terms.variables[other]]]
                    output[terms.parameters[code, other]] += product * moment


@define_allocating_kernel
def add_pair_products(
    half: FloatArray,
    left: Terms,
    left_variable: int,
    right: Terms,
    right_variable: int,
    table: FloatArray,
) -> None:
    """`table` has, by the codes of both, the sum of the information times both variables."""
    rows, is_used = np.empty((len(half), table.shape[1])), np.zeros(len(half), np.bool_)
    for code in range(len(table)):
        for term in range(len(left.variables)):
            value, parameter = left.values[code, term], left.parameters[code, term]
            if value and left.variables[term] == left_variable:
                if not is_used[parameter]:
                    is_used[parameter], rows[parameter] = True, 0.0
                row = get_pointer(rows[parameter])
                add_multiple(row, value, get_pointer(table[code]), table.shape[1])
    for parameter in range(len(half)):
        for term in range(len(right.variables) * is_used[parameter]):
            for code in range(table.shape[1] * (right.variables[term] == right_variable)):
                product = right.values[code, term] * rows[parameter, code]
                half[parameter, right.parameters[code, term]] += product


def compile_expansion() -> None:
    terms = create_empty_terms()
    add_scores(np.zeros(0), terms, terms.values, terms.variables)
    add_group_products(terms.values, terms, terms.values, terms.parameters)
    add_pair_products(terms.values, terms, 0, terms, 0, terms.values)
