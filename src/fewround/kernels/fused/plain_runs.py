"""Batches for the plain kernel, of the parts that a fused kernel does not sum."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.operations import select_rows
from fewround.columns.row_loops import find_true_indices
from fewround.expressions.nodes import Expression, create_column, create_product
from fewround.kernels.fused.chunks import iterate_chunks
from fewround.kernels.fused.plan import SlotModel
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, EncodedBatch, Input, Roles
from fewround.model.design.encoding import Encoder, slice_batch
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, Column
from fewround.segments.codes import repeat_row
from fewround.segments.format import Part, Segment
from fewround.segments.reader import iterate_merged_batches

_WEIGHT_NAME = "\0weight"  # of the column of the histories' weights


@dataclass(frozen=True, slots=True)
class PlainRun:
    """It has one row for each slot, unlike the reader's batches, which have one for each class."""

    model: SlotModel
    constants: Mapping[str, Column]
    node_weights: FloatArray

    def iterate_batches(self, part: Part) -> Iterator[EncodedBatch]:
        model, histories = self.model, part.histories
        where = Expression("and", tuple(model.conditions)) if model.conditions else None
        weights = create_product([create_column(_WEIGHT_NAME), *model.weights])
        inputs = model.response, model.exposure, model.offset, weights, where
        names = "response", "exposure", "offset", "weights", "where"
        roles = {
            n: Input(n, item) for n, item in zip(names, inputs, strict=True) if item is not None
        }
        multipliers = (roles["weights"], *filter(None, [roles.get("exposure")]))
        all_roles = copy_column_types(
            structs.replace(Roles(multipliers=multipliers), **roles), model.design.roles
        )
        encoder = Encoder(structs.replace(model.design, roles=all_roles), checks_values=False)
        constants = {n: item for n, item in self.constants.items() if n in encoder.column_names}
        for chunk in iterate_chunks(part, list(filter(part.has_column, encoder.column_names))):
            stop = chunk.first_slot + chunk.slot_count
            values = histories.sum_by_slot(self.node_weights, chunk.first_slot, stop)
            columns, count = chunk.columns | {_WEIGHT_NAME: Column("float", values)}, len(values)
            if not self.node_weights[1:].all():  # the slots of other sources may be invalid
                count = len(slots := find_true_indices(values != 0))
                columns = {name: select_rows(item, slots) for name, item in columns.items()}
            if count:
                columns |= {name: repeat_row(item, count) for name, item in constants.items()}
                yield from encode_rows(encoder, Batch("", 0, count, columns, tuple(columns)))


def expand_part(
    design: Design, segment: Segment, part: Part, is_selected: NDArray[np.bool_]
) -> Iterator[EncodedBatch]:
    """Yield the reader's merged rows, which serve any model."""
    roles, factors = design.roles, [create_column(_WEIGHT_NAME)]
    weights = Input(
        "weights",
        create_product([*factors, roles.weights.expression] if roles.weights else factors),
    )
    multipliers = tuple(weights if item == roles.weights else item for item in roles.multipliers)
    roles = structs.replace(roles, weights=weights, multipliers=multipliers)
    encoder = Encoder(structs.replace(design, roles=roles), checks_values=False)
    names = [name for name in encoder.column_names if name != _WEIGHT_NAME]
    for batch, counts in iterate_merged_batches(
        replace(segment, parts=(part,)), is_selected, names
    ):
        columns = {**batch.columns, _WEIGHT_NAME: Column("float", counts)}
        yield from encode_rows(encoder, replace(batch, columns=columns))


def encode_rows(encoder: Encoder, batch: Batch) -> Iterator[EncodedBatch]:
    for part in slice_batch(batch, encoder.row_limit):
        if (rows := encoder.encode_valid_batch(part, keeps_zero_rows=True)).row_count:
            yield rows
