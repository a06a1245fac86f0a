"""Compiling every kernel ahead of its first use. No design or dtype needs another."""

import numpy as np

from fewround.kernels.cells import CellBatch, CellGroups, CellSums, Slices, expand_codes
from fewround.kernels.losses import compile_loss
from fewround.kernels.lowering import compile_lowering
from fewround.kernels.scores import add_group_scores, compute_scores
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import Design, EncodedBatch, Term
from fewround.model.families.families import FAMILIES
from fewround.model.matrices import get_addend_limit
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


def compile_sums() -> None:
    compute_sums(_DESIGN, FAMILIES[0], np.zeros(1), [_BATCH])


def compile_cells() -> None:
    codes, groups = np.zeros(0, np.uint16), CellGroups([np.zeros((1, 0), np.intp)] * 2)
    slices = Slices(np.zeros(0, np.uint8), codes.reshape(0, 1, 1), np.zeros(0, np.int64), codes)
    batch = CellBatch(0, (), (), _BATCH.response, None, None, None, groups, slices, False)
    CellSums(_DESIGN, groups, FAMILIES[0], np.zeros(1), 1, None, get_addend_limit(False)).add_batch(
        batch
    )
    for dtype in (np.uint8, np.uint16):
        expand_codes(np.zeros(1, dtype), slices, 0, 0)


def compile_losses() -> None:
    for family in FAMILIES:
        compile_loss(family.name, family.link)
