"""Random designs and encoded rows for kernel tests and benchmarks, with their dense matrices."""

import math

import numpy as np

from fewround.model.design.design import Design, EncodedBatch, Factor, Term, Variable
from fewround.model.families.families import get_family
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification
from tests.support.oracle import sum_dense

FAMILY_OPTIONS = {
    "poisson": {},
    "binomial": {},
    "gamma": {},
    "tweedie": {"power": 1.4},
    "gaussian": {},
    "negative_binomial": {"shape": 2.5},
}


def create_family(name):
    return get_family(ModelSpecification(formula="y ~ 1", family=name, **FAMILY_OPTIONS[name]))


def create_design(level_counts, variable_count, interactions=(), has_intercept=True):
    """Return main effects plus `interactions`, given as (factor indices, variable index)."""
    shapes = [((), None)] * has_intercept
    shapes += [((index,), None) for index in range(len(level_counts))]
    shapes += [((), index) for index in range(variable_count)]
    terms, count = [], 0
    for factor_indices, variable_index in [*shapes, *interactions]:
        indices = []
        for cell in np.ndindex(*[level_counts[index] for index in factor_indices]):
            indices.append(-1 if 0 in cell else count)
            count += 0 not in cell
        terms.append(
            Term(
                name=f"term{len(terms)}",
                factor_indices=tuple(factor_indices),
                variable_index=variable_index,
                parameter_indices=tuple(indices),
            )
        )
    return Design(
        specification=ModelSpecification(formula="y ~ 1"),
        factors=tuple(
            Factor(name=f"f{index}", levels=tuple(range(level_count)))
            for index, level_count in enumerate(level_counts)
        ),
        variables=tuple(
            Variable(name=f"x{index}", minimum=0, maximum=100, center=50.0 - index, scale=30.0)
            for index in range(variable_count)
        ),
        terms=tuple(terms),
        parameter_names=tuple(f"p{index}" for index in range(count)),
    )


def draw_levels(generator, level_count, row_count):
    """Return level indices with Zipf frequencies, which are the same in every batch."""
    shares = np.random.default_rng(level_count).permutation(1 / np.arange(1, level_count + 1))
    levels = generator.choice(level_count, row_count, p=shares / shares.sum())
    return levels.astype(np.min_scalar_type(level_count - 1))


def draw_response(generator, family_name, row_count, claim_rate=0.3):
    counts = generator.poisson(claim_rate, row_count).astype(np.uint8)
    if family_name in ("poisson", "negative_binomial"):
        return counts
    if family_name == "binomial":
        return np.minimum(counts, 1)
    if family_name == "gaussian":
        return generator.normal(size=row_count)
    return generator.gamma(2.0, size=row_count) * (1 if family_name == "gamma" else counts)


def encode_dictionary(generator, values, index_dtype=None):
    """Return a column whose dictionary is in random order, as in a Parquet file."""
    entries, indices = np.unique(values, return_inverse=True)
    order = generator.permutation(len(entries))
    index_dtype = index_dtype or np.min_scalar_type(max(len(entries) - 1, 0))
    return Column("float", np.argsort(order).astype(index_dtype)[indices], entries[order])


def draw_batch(generator, design, row_count, family_name="poisson", claim_rate=0.3):
    """Return rows with dictionary-encoded factors, float32 variables and an exposure."""
    factors = [draw_levels(generator, len(factor.levels), row_count) for factor in design.factors]
    variables = [generator.random(row_count, np.float32) * 100 for _ in design.variables]
    exposure = Column("float", generator.random(row_count, np.float32) + np.float32(0.05))
    return EncodedBatch(
        row_count,
        tuple(encode_dictionary(generator, levels) for levels in factors),
        tuple(Column("float", values) for values in variables),
        Column("float", draw_response(generator, family_name, row_count, claim_rate)),
        None if family_name == "gaussian" else exposure,
        None,
        None,
    )


def draw_estimate(generator, design):
    return generator.normal(size=len(design.parameter_names)) / math.sqrt(len(design.terms)) / 2


def read_column(column, row_count=0, default=0.0):
    if column is None:
        return np.full(row_count, default)
    values = column.values if column.dictionary is None else column.dictionary[column.values]
    return values.astype(float)


def build_matrix(design, batch):
    """Return the dense design matrix in working parameters."""
    matrix = np.zeros((batch.row_count, len(design.parameter_names) + 1))
    for term in design.terms:
        cells = np.zeros(batch.row_count, int)
        for index in term.factor_indices:
            cells *= len(design.factors[index].levels)
            cells += read_column(batch.factors[index]).astype(int)
        values = 1.0
        if term.variable_index is not None:
            variable = design.variables[term.variable_index]
            values = read_column(batch.variables[term.variable_index]) - variable.center
            values /= variable.scale
        matrix[np.arange(batch.row_count), np.array(term.parameter_indices)[cells]] += values
    return matrix[:, :-1]


def compute_dense_sums(design, family, estimate, batches):
    """Return the oracle's gradient, observed and expected Hessians, deviance and Pearson."""

    def create_chunk(batch):
        exposure = read_column(batch.exposure, batch.row_count, 1.0)
        weights = read_column(batch.weights, batch.row_count, 1.0)
        rows = (exposure > 0) & (weights > 0)
        offset = read_column(batch.offset, batch.row_count)[rows] + np.log(exposure[rows])
        matrix = build_matrix(design, batch)[rows]
        return matrix, read_column(batch.response)[rows], offset, weights[rows]

    return sum_dense(map(create_chunk, batches), family.name, family.parameter, estimate)
