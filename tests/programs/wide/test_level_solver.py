"""The sparse factorization of the levels' block, against dense inverses."""

import numpy as np
import pytest
from scipy import sparse
from scipy.sparse import csgraph

from fewround.programs.wide.level_solver import LevelSolver, SingularMatrixError


def create_laplacian(size, density, seed):
    adjacency = sparse.random_array((size, size), density=density, rng=seed)
    return sparse.csr_array(csgraph.laplacian(adjacency + adjacency.T))


def create_incidence(graph):
    """Return a row for each edge, with a 1 for each of its ends."""
    ends = np.concatenate(sparse.triu(graph, 1, "coo").coords)
    rows = np.tile(np.arange(len(ends) // 2), 2)
    return sparse.csr_array((np.ones(len(ends)), (rows, ends)), (len(ends) // 2, graph.shape[0]))


@pytest.mark.parametrize("constraint_count", [0, 2])
@pytest.mark.parametrize(("size", "density"), [(3, 1.0), (40, 0.01), (60, 1.0), (300, 0.008)])
def test_solver_equals_the_dense_inverse(size, density, constraint_count):
    generator, graph = np.random.default_rng(size), create_laplacian(size, density, size)
    constraints, right_sides = np.split(generator.normal(size=(size, 5)), [constraint_count], 1)
    for strength in (0.1, 30.0):  # the second reuses the pattern
        matrix = (strength * graph + sparse.diags_array(generator.uniform(0.1, 2, size))).tocsr()
        solver, inverse = LevelSolver(matrix, constraints), np.linalg.inv(matrix.toarray())
        solved = inverse @ constraints
        inverse -= solved @ np.linalg.solve(constraints.T @ solved, solved.T)
        determinant = sum(
            np.linalg.slogdet(x)[1] for x in (matrix.toarray(), constraints.T @ solved)
        )
        assert solver.log_determinant == pytest.approx(determinant)
        assert solver.solve(right_sides) == pytest.approx(inverse @ right_sides)
        assert solver.compute_inverse_diagonal() == pytest.approx(inverse.diagonal())
        assert solver.compute_trace(graph, 0) == pytest.approx(np.vdot(inverse, graph.toarray()))
        pairs = create_incidence(graph)
        expected = (pairs @ inverse @ pairs.T).diagonal()
        assert solver.compute_variances(pairs, 0) == pytest.approx(expected)
        root = solver.multiply_root(np.eye(size))
        assert root @ root.T == pytest.approx(matrix.toarray())


def test_singular_matrix_is_refused():
    with pytest.raises(SingularMatrixError):
        LevelSolver(create_laplacian(30, 0.3, 0))
