"""The pooled information of a wide model at one estimate, and its curvature at any strengths."""

from dataclasses import dataclass

import numpy as np
from scipy import linalg, sparse

from fewround.passes.wide.level_counts import HEAVY_CELL_SCORE
from fewround.passes.wide.level_sums import Border, LevelSums
from fewround.programs.wide.curvature import BorderedMatrix, WideCurvature
from fewround.programs.wide.level_solver import LevelSolver, SparseMatrix
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.structure import Block, WideStructure
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray

# Of the diagonal of the dense block. It keeps the block invertible if every cell is heavy.
_LIGHT_RIDGE = 1e-8


@dataclass(frozen=True)
class BlockSums:
    """In the parameters of one block."""

    gram: SparseMatrix
    border: FloatArray  # a row for each parameter
    # Of each dense column: its squared norm in the levels in which its mean may be rounded.
    rounded_squares: FloatArray


@dataclass(frozen=True)
class HeavyCells:
    keys: FloatArray
    dense: FloatArray  # their part of the dense block, with each row at its cell's mean
    borders: tuple[FloatArray, FloatArray]  # of the other rows

    def compute_light_block(self, dense: FloatArray) -> FloatArray:
        """Return the other rows' part of the penalized block `dense`."""
        return dense - self.dense + _LIGHT_RIDGE * np.diag(dense.diagonal())


@dataclass(frozen=True)
class Information:
    estimate: FloatArray
    options: Border
    dense: FloatArray
    blocks: tuple[BlockSums, ...]
    cross: SparseMatrix | None = None  # between the blocks: that of heavy cells, or of hubs
    heavy: HeavyCells | None = None

    @cached_property
    def total_weight(self) -> float:
        return float(self.dense[0, 0])

    @cached_property
    def _joint_border(self) -> FloatArray:
        border = np.vstack([block.border for block in self.blocks])
        return np.hstack([border, linalg.block_diag(*self.heavy.borders)]) if self.heavy else border

    def complete_blocks(self, objective: WideObjective, only: Block | None = None) -> WideCurvature:
        """Return the curvature without `cross`, which is exact for one factor.

        With `only`, the parameters of the other factor are constants.
        """
        dense, parts = self.dense + objective.dense_penalty, []
        for block, sums in zip(objective.structure.blocks, self.blocks, strict=True):
            if only is not None and block is not only:
                continue
            solver = LevelSolver(
                sums.gram + objective.create_block_penalty(block), block.constraints
            )
            scales = np.sqrt(dense.diagonal())
            parts.append(BorderedMatrix(dense, scales, sums.border, solver, block.parameters))
        return WideCurvature(dense, parts)

    def create_curvature(self, objective: WideObjective) -> WideCurvature:
        """With heavy cells, only the other rows are completed. With hubs there is no other row."""
        if self.cross is None:
            return self.complete_blocks(objective)
        blocks = objective.structure.blocks
        first, second = (
            sums.gram + objective.create_block_penalty(block)
            for block, sums in zip(blocks, self.blocks, strict=True)
        )
        levels = sparse.block_array([[first, self.cross], [self.cross.T, second]], format="csr")
        solver = LevelSolver(levels, linalg.block_diag(*(block.constraints for block in blocks)))
        corner = dense = self.dense + objective.dense_penalty
        scales, negative_count = np.sqrt(dense.diagonal()), 0
        if self.heavy:
            light = self.heavy.compute_light_block(dense)
            corner = linalg.block_diag(dense, -np.kron([[0, 1], [1, 0]], light))
            scales = np.concatenate([scales, *[np.sqrt(np.abs(light.diagonal()))] * 2])
            negative_count = len(dense)
        parameters = slice(len(dense), objective.structure.size)
        part = BorderedMatrix(
            corner, scales, self._joint_border, solver, parameters, negative_count
        )
        return WideCurvature(dense, [part])

    def multiply_completed_cross(
        self, objective: WideObjective, index: int, matrix: FloatArray
    ) -> FloatArray:
        """Return the completed cross block times `matrix`, whose rows are of block `index`."""
        assert self.heavy is not None and self.cross is not None
        light = self.heavy.compute_light_block(self.dense + objective.dense_penalty)
        solved = np.linalg.solve(light, self.heavy.borders[index].T @ matrix)
        cross = self.cross if index else self.cross.T
        return np.asarray(cross @ matrix + self.heavy.borders[1 - index] @ solved)


def convert_information(
    structure: WideStructure, estimate: FloatArray, options: Border, sums: LevelSums
) -> Information:
    """The first dense column must be the intercept."""
    # Rounded sums keep the mean 1 of a column that is constant in a group, so the exact weight
    # restores its exact sum. A parent's indicator thus stays aliased with its levels.
    ratios = sums.weights / np.where(sums.columns[0] > 0, sums.columns[0], np.inf)
    border, weights = np.multiply(sums.columns.T, ratios[:, None], order="C"), sums.weights.copy()
    is_indicator = np.zeros(structure.dense_count + 1, np.bool_)
    for term in structure.split.dense.terms:
        is_indicator[list(term.parameter_indices)] = term.variable_index is None
    is_exact = (sums.columns == sums.columns[0]) & is_indicator[:-1, None]
    cells = slice(structure.blocks[-1].levels.stop, None)
    squares = sums.hessian.diagonal() - is_exact[:, cells] @ sums.weights[cells]
    cross = heavy = None
    if len(options.cells):
        cross, heavy = _add_cells(structure, options.cells, weights, border)
    elif options.hubs:
        cross = _join_crosses(structure, options.hubs, sums.crosses)
    blocks = tuple(
        BlockSums(
            (block.mapping.T @ (block.mapping * weights[block.levels, None])).tocsr(),
            block.mapping.T @ border[block.levels],
            np.abs(squares - is_exact[:, block.levels] @ sums.weights[block.levels]),
        )
        for block in structure.blocks
    )
    if cross is not None:
        cross = structure.blocks[0].mapping.T @ cross @ structure.blocks[1].mapping
    return Information(estimate, options, sums.hessian, blocks, cross, heavy)


def _add_cells(
    structure: WideStructure, keys: FloatArray, weights: FloatArray, border: FloatArray
) -> tuple[SparseMatrix, HeavyCells] | tuple[None, None]:
    """Add each cell's sums to its levels' `weights` and `border`, and return the heavy ones."""
    first, second = structure.blocks
    count, shape = second.levels.stop, (len(first.row_counts), len(second.row_counts))
    rows, columns = np.divmod(keys.astype(np.int64), shape[1])
    indices = np.concatenate([rows, shape[0] + columns]), np.tile(np.arange(len(keys)), 2)
    incidence = sparse.csc_array((np.ones(2 * len(keys)), indices), (count, len(keys)))
    cell_weights, cell_border = weights[count:], border[count:]
    weights[:count] += incidence @ cell_weights
    products = weights[rows] * weights[shape[0] + columns]
    excess = cell_weights - products / weights[first.levels].sum()
    is_heavy = excess > HEAVY_CELL_SCORE * np.sqrt(products)
    border[:count] += incidence[:, ~is_heavy] @ cell_border[~is_heavy]
    if not is_heavy.any():
        return None, None
    light = [block.mapping.T @ border[block.levels] for block in structure.blocks]
    cell_weights, cell_border = cell_weights[is_heavy], cell_border[is_heavy]
    border[:count] += incidence[:, is_heavy] @ cell_border
    dense = cell_border.T @ (cell_border / cell_weights[:, None])
    cross = sparse.csr_array((cell_weights, (rows[is_heavy], columns[is_heavy])), shape)
    return cross, HeavyCells(keys[is_heavy], dense, (light[0], light[1]))


def _join_crosses(
    structure: WideStructure, hubs: tuple[FloatArray, ...], crosses: tuple[FloatArray, ...]
) -> SparseMatrix:
    """Return the hubs' part of the table of the first factor's levels by the second's."""
    parts = []
    for side, cross in enumerate(crosses):
        hub_indices, levels = np.nonzero(cross)
        indices = levels, hubs[1 - side].astype(np.intp)[hub_indices]
        shape = [len(block.row_counts) for block in structure.blocks]
        entries = cross[hub_indices, levels], indices[::-1] if side else indices
        parts.append(sparse.csr_array(entries, tuple(shape)))
    return parts[0] + parts[1]
