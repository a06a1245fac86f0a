"""Solutions with the exact information of two wide factors, whose cross table stays on the workers.

The dense parameters and the larger block are eliminated, since their matrix is known. Conjugate
gradients solve the Schur complement of the smaller block, preconditioned by the completion. Each
iteration has two exchanges: the products of the cross table, and those of its transpose.
"""

import math
from collections.abc import Callable

import numpy as np

from fewround.errors import RefusalError
from fewround.passes.wide.level_sums import FULL_MANTISSA_BITS
from fewround.programs.wide.curvature import WideCurvature
from fewround.programs.wide.information import Information
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.sums import multiply_cross_table
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

PRECISION_BITS = 19  # of a product, after the elimination of the dense parameters

_RECYCLED_PRECISION_BITS = 40  # in a slow direction, the products of heavy rows cancel
_ITERATION_LIMIT = 500
# A solution with so many iterations keeps its directions: the first one, and each further one.
_FIRST_RECYCLING_COUNT, _RECYCLING_COUNT = 6, 4
_PENALTY_ERROR_SHARE = 2**-6  # measured; see journal/stationary-strengths.md

# Its arguments are the completion's solutions for the residuals, their products with the residuals,
# and the longest step so far, or 0. That estimates by what factor such a solution is too short.
StopRule = Callable[[FloatArray, FloatArray, float], bool]


class ExactCurvature:
    """Matrices have a column for each vector, and a row for each parameter of the structure."""

    def __init__(
        self, objective: WideObjective, information: Information, completion: WideCurvature
    ) -> None:
        """`completion` is the curvature of `information` at the strengths of `objective`."""
        self.objective, self.information, self.completion = objective, information, completion
        blocks = objective.structure.blocks
        self.index = int(blocks[1].mapping.shape[1] <= blocks[0].mapping.shape[1])  # the smaller
        self.parameters = blocks[self.index].parameters
        self._eliminated = blocks[1 - self.index].parameters
        self._dense_count, self._sums = (
            objective.structure.dense_count,
            information.blocks[self.index],
        )
        self._block = self._sums.gram + objective.create_block_penalty(blocks[self.index])

    @cached_property
    def one_way(self) -> WideCurvature:
        """The completion without heavy cells, whose parts are the exact one-factor matrices."""
        if self.information.heavy:
            return self.information.complete_blocks(self.objective)
        return self.completion

    def solve(self, matrix: FloatArray, tolerance: float) -> Steps[FloatArray]:
        """Return the solutions. `tolerance` limits the residuals' norms, relative to `matrix`."""
        matrix = self.objective.structure.center_graphs(matrix)
        limits = tolerance**2 * np.abs(sum_products(matrix, self.completion.solve(matrix)))
        solutions = np.zeros(matrix.shape)
        self.one_way.parts[1 - self.index].add_solution(matrix, self._dense_count, solutions)
        residuals = matrix[self.parameters] - (yield from self.multiply_block(solutions))
        return (
            yield from self.refine_solutions(
                solutions,
                residuals,
                lambda _, squares, gain: bool((max(gain, 1.0) * squares <= limits).all()),
            )
        )

    def refine_solutions(
        self, solutions: FloatArray, residuals: FloatArray, is_converged: StopRule
    ) -> Steps[FloatArray]:
        """`solutions` must solve all rows but those of the smaller block, which has `residuals`."""
        extended, previous = np.zeros(solutions.shape), np.zeros(residuals.shape[1])
        gain, constraints = 0.0, self.objective.structure.blocks[self.index].constraints
        recycled = self.objective.recycled_directions
        history: list[tuple[FloatArray, FloatArray]] = []
        history_limit = recycled.count_recorded_iterations(residuals)
        for iteration in range(_ITERATION_LIMIT):
            # As in `center_graphs`: each constraint is an indicator of its own parameters.
            residuals = residuals - constraints / constraints.sum(0) @ (constraints.T @ residuals)
            if recycled.is_empty:
                solved = self.solve_completion(residuals)
            else:  # the completion cannot extend the recycled directions
                block_rows = recycled.precondition(residuals, self._solve_block)
                solved = yield from self.extend_vectors(block_rows)
            squares = np.abs(sum_products(residuals, solved[self.parameters]))
            if is_converged(solved, squares, gain):
                if history and iteration >= (
                    _FIRST_RECYCLING_COUNT if recycled.is_empty else _RECYCLING_COUNT
                ):
                    directions, products = map(np.hstack, zip(*history, strict=True))
                    recycled.add_directions(directions, products, self._solve_block)
                return solutions + solved
            if recycled.is_empty:
                solved = yield from self.extend_vectors(solved[self.parameters])
            extended = solved + _divide_columns(squares, previous) * extended
            directions = extended[self.parameters].copy()
            products = yield from self.multiply_block(extended)
            if len(history) < history_limit:
                history.append((directions, products))
            lengths, previous = (
                _divide_columns(squares, sum_products(directions, products)),
                squares,
            )
            gain = max(gain, float(lengths.max()))
            solutions, residuals = solutions + lengths * extended, residuals - lengths * products
        first, second = names = [block.factor.name for block in self.objective.structure.blocks]
        message = (
            f"The rows hardly separate the effects of {first} from those of {second}, so their"
            f" information has no solution after {_ITERATION_LIMIT} iterations. Give one of these"
            " factors a larger credibility, or replace it with a coarser factor."
        )
        raise RefusalError("ill_conditioned", message, names)

    def solve_completion(self, block_rows: FloatArray) -> FloatArray:
        """Return the completion's solutions for right sides that are 0 beyond the smaller block."""
        matrix = np.zeros((self.objective.structure.size, block_rows.shape[1]))
        matrix[self.parameters] = block_rows
        if self.information.heavy:
            return self.completion.solve(matrix)
        solved = np.zeros(matrix.shape)
        self.completion.parts[self.index].add_solution(matrix, self._dense_count, solved)
        return solved

    def _solve_block(self, block_rows: FloatArray) -> FloatArray:
        return self.solve_completion(block_rows)[self.parameters]

    def extend_vectors(
        self, block_rows: FloatArray, precision_bits: int = PRECISION_BITS
    ) -> Steps[FloatArray]:
        """Return the vectors with `block_rows` whose products are 0 beyond the smaller block."""
        products = yield from self._multiply_cross(self.index, block_rows, precision_bits)
        return self._solve_eliminated(block_rows, products)

    def extend_by_completion(self, block_rows: FloatArray) -> FloatArray:
        """Like `extend_vectors`, for the completion of information with heavy cells."""
        products = self.information.multiply_completed_cross(self.objective, self.index, block_rows)
        return self._solve_eliminated(block_rows, products)

    def multiply_block(
        self, matrix: FloatArray, precision_bits: int = PRECISION_BITS
    ) -> Steps[FloatArray]:
        """Return the smaller block's rows of the penalized information times `matrix`."""
        others = matrix[self._eliminated]
        products = yield from self._multiply_cross(1 - self.index, others, precision_bits)
        products += self._block @ matrix[self.parameters]
        products += self._sums.border @ matrix[: self._dense_count]
        return products

    def _solve_eliminated(self, block_rows: FloatArray, cross_products: FloatArray) -> FloatArray:
        matrix, extended = np.zeros((2, self.objective.structure.size, block_rows.shape[1]))
        matrix[: self._dense_count] = -(self._sums.border.T @ block_rows)
        np.negative(cross_products, out=matrix[self._eliminated])
        self.one_way.parts[1 - self.index].add_solution(matrix, self._dense_count, extended)
        extended[self.parameters] = block_rows
        return extended

    def _multiply_cross(self, index: int, rows: FloatArray, bits: int) -> Steps[FloatArray]:
        """The elimination amplifies rounding errors, so the reply has more than `bits`.

        Most errors grow with the root of the inflation. Those in the directions that only the
        penalty determines start far smaller, but grow with the inflation itself.
        """
        if not self.objective.recycled_directions.is_empty:
            bits = _RECYCLED_PRECISION_BITS
        inflation = max(part.level_inflation for part in self.one_way.parts)
        gain = max(math.sqrt(max(inflation, 1.0)), _PENALTY_ERROR_SHARE * inflation)
        bits = min(bits + math.ceil(math.log2(gain)), FULL_MANTISSA_BITS)
        return multiply_cross_table(self.objective.structure, self.information, index, rows, bits)


def sum_products(first: FloatArray, second: FloatArray) -> FloatArray:
    """Return the inner product of each pair of columns."""
    return np.asarray(np.einsum("ij,ij->j", first, second))


def _divide_columns(numerators: FloatArray, denominators: FloatArray) -> FloatArray:
    """A column that is already solved has the denominator 0, and gets 0."""
    return numerators / np.where(denominators > 0, denominators, np.inf)
