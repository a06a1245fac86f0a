"""The exact pooled Poisson fit of a wide model, with its whole cross table, by SciPy alone."""

import re
from typing import NamedTuple

import numpy as np
import pandas as pd
from scipy import linalg, sparse
from scipy.sparse import csgraph
from scipy.sparse.linalg import splu

from fewround.model.design.graphs import load_graph

_COLUMN_COUNT = 500  # of one dense block of solutions


class Comparison(NamedTuple):
    drift: float
    dense_error: float  # the largest relative error of a standard error
    level_error: float
    strength_change: float  # the largest of one exact Fellner-Schall update


def _list_members(names):
    """Return the coefficient indices and the labels of each term."""
    members = {}
    for index, name in enumerate(names):
        match = re.fullmatch(r"(.*)\[(?:T\.)?(\d+)\]", name)
        entry = members.setdefault(match[1] if match else name, ([], []))
        entry[0].append(index)
        entry[1].append(match and int(match[2]))
    return members


def _create_matrix(rows, members, size):
    indices, values = np.empty((2, len(rows), len(members)))
    for position, (term, (columns, labels)) in enumerate(members.items()):
        if labels[0] is None:
            indices[:, position], values[:, position] = columns[0], rows.get(term, 1.0)
            continue
        codes = pd.Index(labels).get_indexer(rows[re.sub(r"^\w+\((\w+).*", r"\1", term)])
        indices[:, position], values[:, position] = np.take(columns, codes), codes >= 0
    starts = np.arange(len(rows) + 1) * len(members)
    entries = values.ravel(), indices.ravel().astype(np.int32), starts
    return sparse.csr_array(entries, (len(rows), size))


def _create_penalties(fit, members, size):
    """Return each term's matrix and rank, and any constraint's vector."""
    penalties, constraint = {}, None
    for entry in fit.result.penalty.credibility if fit.result.penalty else ():
        columns, labels = members[entry.term]
        block, rank = sparse.eye_array(len(columns)), len(columns)
        if entry.term.startswith("mrf"):
            pairs = load_graph(fit.result.model.graphs, "grid")
            ends = pd.Index(labels).get_indexer(np.array(pairs, int).ravel()).reshape(-1, 2).T
            adjacency = sparse.coo_array((np.ones(len(pairs)), ends), block.shape)
            block, rank = csgraph.laplacian(adjacency + adjacency.T), rank - 1
            constraint = np.bincount(columns, minlength=size).astype(float)
        selection = sparse.eye_array(size, format="csr")[columns]
        penalties[entry.term] = (entry.strength * selection.T @ block @ selection).tocsr(), rank
    return penalties, constraint


def compare_with_pooled_fit(fit, chunks):
    """Return the errors of `fit`, by one exact Newton step on the rows of `chunks`."""
    estimate, members = fit.params.to_numpy(), _list_members(fit.params.index)
    size, dense_count = len(estimate), fit.result.dense_coefficient_count
    penalties, constraint = _create_penalties(fit, members, size)
    hessian = sum((matrix for matrix, _ in penalties.values()), sparse.csr_array((size, size)))
    score = -(hessian @ estimate)
    for rows in chunks:
        matrix = _create_matrix(rows, members, size)
        means = rows.exposure.to_numpy(float) * np.exp(matrix @ estimate)
        score += matrix.T @ (rows.claims.to_numpy(float) - means)
        hessian += matrix.T.tocsr() @ (matrix * means[:, None]).tocsr()
    # The first wide factor is eliminated. A constraint is one more column of the dense remainder.
    first = np.concatenate([members[term][0] for term in fit.result.wide.factors[0].terms])
    others = np.setdiff1d(np.arange(size), first)
    coupling, corner = hessian[first][:, others].tocsc(), hessian[others][:, others].toarray()
    right = score[others]
    if constraint is not None:
        coupling = sparse.hstack([coupling, constraint[first, None]], "csc")
        corner, right = np.pad(corner, (0, 1)), np.append(right, 0.0)
    factor = splu(
        hessian[first][:, first].tocsc(), "MMD_AT_PLUS_A", 0, options={"SymmetricMode": True}
    )
    solved = np.empty(coupling.shape, order="F")
    for columns in _iterate_slices(len(corner)):
        solved[:, columns] = factor.solve(coupling[:, columns].toarray())
        corner[:, columns] -= coupling.T @ solved[:, columns]
    del hessian
    inverse = linalg.inv(corner, overwrite_a=True)
    step, variances = np.empty(size), np.empty(size)
    change = inverse @ (right - score[first] @ solved)
    step[others], step[first] = change[: len(others)], factor.solve(score[first]) - solved @ change
    variances[others] = inverse.diagonal()[: len(others)]
    graph = next(
        (matrix[first][:, first] for term, (matrix, _) in penalties.items() if term[0] == "m"), None
    )
    graph_trace = 0.0
    for rows in _iterate_slices(len(first)):
        units = np.zeros((len(first), rows.stop - rows.start))
        units[rows] = np.eye(rows.stop - rows.start)
        own, products = factor.solve(units), solved[rows] @ inverse
        variances[first[rows]] = own[rows].diagonal() + np.einsum(
            "ij,ij->i", products, solved[rows]
        )
        if graph is not None:
            graph_trace += graph[rows].multiply(own.T).sum() + np.vdot(
                products, graph[rows] @ solved
            )
    pooled, changes = estimate + step, [0.0]
    for term, (matrix, rank) in penalties.items():
        trace = graph_trace if term[0] == "m" else matrix.diagonal() @ variances
        changes.append(abs((rank - trace) / (pooled @ (matrix @ pooled)) - 1))
    errors = np.abs(fit.bse.to_numpy() / np.sqrt(variances) - 1)
    drift = np.abs(step / np.sqrt(variances)).max()
    return Comparison(drift, errors[:dense_count].max(), errors[dense_count:].max(), max(changes))


def _iterate_slices(count):
    return (
        slice(start, min(start + _COLUMN_COUNT, count)) for start in range(0, count, _COLUMN_COUNT)
    )
