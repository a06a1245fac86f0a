"""Compiling the loops ahead of their first use. Only a fused kernel depends on the model."""

import numpy as np

from fewround.kernels.fused.class_weights import compile_class_weights
from fewround.kernels.fused.driver import compile_driver
from fewround.kernels.fused.entry_lists import compile_entry_lists
from fewround.kernels.fused.expansion import compile_expansion
from fewround.kernels.losses import compile_loss
from fewround.kernels.lowering import compile_lowering
from fewround.kernels.mean_totals import compute_mean_totals
from fewround.kernels.scores import add_group_scores, compute_scores
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import Design, EncodedBatch, Term
from fewround.model.families.families import FAMILIES
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification

_DESIGN = Design(
    specification=ModelSpecification(formula="y ~ 1"),
    factors=(),
    variables=(),
    terms=(Term(name="1", factor_indices=(), variable_index=None, parameter_indices=(0,)),),
    parameter_names=("Intercept",),
)
_BATCH = EncodedBatch(1, (), (), Column("float", np.ones(1)), None, None, None)


def compile_predictor() -> None:
    scores = compute_scores(_DESIGN, np.zeros(1), _BATCH)
    add_group_scores(_DESIGN, _BATCH, scores, np.zeros(1, np.uint32), np.zeros((2, 1)))
    compile_lowering()
    compute_mean_totals(_DESIGN, np.zeros(1), _BATCH)


def compile_sums() -> None:
    compute_sums(_DESIGN, FAMILIES[0], np.zeros(1), [_BATCH])


def compile_fused_loops() -> None:
    compile_driver()
    compile_expansion()
    compile_class_weights()
    compile_entry_lists()


def compile_losses() -> None:
    for family in FAMILIES:
        compile_loss(family.name, family.link)
