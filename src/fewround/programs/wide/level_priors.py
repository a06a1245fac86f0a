"""The penalty of one wide term per unit of its strength: a ridge, or neighbours' differences."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from fewround.model.design.design import Design, Term
from fewround.model.design.graphs import list_graph_labels, load_graph
from fewround.model.design.wide_terms import IndexArray
from fewround.programs.wide.level_solver import LevelSolver, SparseMatrix
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True)
class LevelPrior:
    matrix: SparseMatrix
    centered: IndexArray | None = None  # the levels of a graph's main part, whose mean is 0
    # A ridge is `centered` only to condition the matrices. The rows have no information on the mean
    # of its levels, which is 0 at the minimum, and whose variance is added to the results.
    is_graph: bool = False

    @property
    def rank(self) -> int:
        return int(self.matrix.shape[0]) - (self.centered is not None)

    @cached_property
    def deviations(self) -> FloatArray:
        """Upper bounds on the prior standard deviations, at unit strength."""
        if self.centered is None or not self.is_graph:
            return np.ones(self.matrix.shape[0])
        # A prior on one level leaves the differences as they are, and so the centred values.
        first = self.centered[:1]
        pinned = self.matrix + sparse.csr_array(([1.0], (first, first)), self.matrix.shape)
        deviations: FloatArray = np.sqrt(LevelSolver(pinned).compute_inverse_diagonal())
        deviations[self.centered] += deviations[self.centered].mean()
        return deviations

    def bound_information(self, weights: FloatArray) -> float:
        """Return an m with Σ `weights` b² <= m b' `matrix` b, for all allowed coefficients b."""
        return float(weights @ self.deviations**2 if self.is_graph else weights.max())


def create_level_prior(design: Design, term: Term, row_counts: FloatArray) -> LevelPrior | None:
    """Return None for a term without a penalty. `row_counts` are those of its levels.

    A graph's main part is its largest connected one with rows. Each other part has the further
    penalty of the mean of its squared coefficients, which shrinks it like a single level.
    """
    size = len(row_counts)
    if term.credibility is None:
        return None
    if not (term.wide and term.wide.graph):
        is_centered = _has_shrunk_slopes(design, term) and np.count_nonzero(row_counts) > 1
        centered = np.flatnonzero(row_counts) if is_centered else None
        return LevelPrior(sparse.eye_array(size, format="csr"), centered)
    factor = design.factors[term.factor_indices[0]]
    graph = load_graph(design.specification.graphs, term.wide.graph)
    indices = {level: index for index, level in enumerate(factor.levels)}
    observed = [factor.levels[index] for index in np.flatnonzero(row_counts)]
    labels = list_graph_labels(graph, [key for key in observed if key != factor.missing_label])
    pairs = np.array([indices.get(label, -1) for label in labels]).reshape(-1, 2)
    pairs = pairs[(pairs[:, 0] != pairs[:, 1]) & (pairs >= 0).all(axis=1)]
    adjacency = sparse.csr_array((np.ones(len(pairs)), pairs.T), (size, size))
    adjacency = (adjacency + adjacency.T).sign()  # a pair counts once, in either order
    _, parts = csgraph.connected_components(adjacency, directed=False)
    sizes = np.bincount(parts)
    is_main = parts == (sizes * (np.bincount(parts, row_counts) > 0)).argmax()
    diagonal = adjacency.sum(axis=1) + np.where(is_main, 0.0, 1 / sizes[parts])
    matrix = (sparse.diags_array(diagonal) - adjacency).tocsr()
    return LevelPrior(matrix, np.flatnonzero(is_main), is_graph=True)


def _has_shrunk_slopes(design: Design, term: Term) -> bool:
    """Levels that offset the slopes of an uncentred number are large, and have a tiny strength."""
    expression = design.factors[term.factor_indices[0]].expression
    return any(
        design.factors[index].expression == expression
        for other in design.terms
        if other.credibility is not None and other.variable_index is not None
        for index in other.factor_indices
    )
