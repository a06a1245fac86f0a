"""Binds formulas to in-memory tables and expands the result to dense matrices."""

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fewround.columns.operations import get_float_values, get_values
from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.passes.binding.levels import LevelsRequest
from fewround.programs.binding.binding import bind_design
from fewround.protocol.aggregate import pack_result
from fewround.protocol.specification import ModelSpecification
from tests.support.rows import create_source, iterate_encoded_batches, run_program


def bind_tables(formula, *tables, frozen=None, exchanges=None, **options):
    sources = [create_source(table, f"block-{index}") for index, table in enumerate(tables)]
    program = bind_design(ModelSpecification(formula=formula, **options), frozen)
    bound = run_program(program, sources, exchanges)
    assert restore_design(bound.design) == bound.design
    return bound


def create_levels_request(formula, **fields):
    """Return the request that validates the rows, for columns without a known type."""
    binding = bind_design(ModelSpecification(formula=formula, **fields))
    request = binding.send(pack_result(next(binding).request.create_result())).request
    assert isinstance(request, LevelsRequest)
    return request


def restore_design(design):
    """Return `design` after a round trip through JSON."""
    return msgspec.convert(msgspec.json.decode(msgspec.json.encode(design)), Design)


def encode_tables(design, *tables):
    return [
        batch for table in tables for batch in iterate_encoded_batches(design, create_source(table))
    ]


def create_working_matrix(design, *tables):
    matrices = []
    for batch in encode_tables(design, *tables):
        matrix = np.zeros((batch.row_count, len(design.parameter_names) + 1))
        for term in design.terms:
            cells = np.zeros(batch.row_count, np.intp)
            for index in term.factor_indices:
                cells = cells * len(design.factors[index].levels) + get_values(batch.factors[index])
            values = 1.0
            if term.variable_index is not None:
                variable = design.variables[term.variable_index]
                values = get_float_values(batch.variables[term.variable_index])
                assert variable.minimum <= values.min() and values.max() <= variable.maximum
                values = (values - variable.center) / variable.scale
            matrix[np.arange(batch.row_count), np.array(term.parameter_indices)[cells]] = values
        matrices.append(matrix[:, :-1])  # the last column received the cells without a parameter
    return np.concatenate(matrices)


def get_refusal(formula, *tables, **options):
    with pytest.raises(RefusalError) as caught:
        bind_tables(formula, *tables, **options)
    return caught.value


def create_table(**columns):
    """Return an Arrow table of `columns`, with a response `y` of ones unless one is given."""
    row_count = len(next(iter(columns.values())))
    return pa.table({"y": np.ones(row_count, np.int64)} | columns)
