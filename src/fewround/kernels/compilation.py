"""Compiling every kernel ahead of its first use."""

import numpy as np

from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import compute_sums
from fewround.model.design import Design, EncodedBatch, Term
from fewround.model.families import FAMILIES
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification


def compile_kernels() -> None:
    """Compile every kernel, or load it from the cache. No design or dtype needs another."""
    design = Design(
        specification=ModelSpecification(formula="y ~ 1"),
        factors=(),
        variables=(),
        terms=(Term(name="1", factor_indices=(), variable_index=None, parameter_indices=(0,)),),
        parameter_names=("Intercept",),
    )
    batch = EncodedBatch(1, (), (), Column("float", np.ones(1)), None, None, None)
    compute_predictor(design, np.zeros(1), batch)
    for family in FAMILIES:
        compute_sums(design, family, np.zeros(1), [batch])
