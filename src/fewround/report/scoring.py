"""Predictions from a saved fit for local rows, with the workers' encoding and kernel."""

import os
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fewround.blocks.columns import convert_column
from fewround.errors import RefusalError
from fewround.kernels.predictor import compute_predictor
from fewround.model.design import Design
from fewround.model.encoding import Encoder, create_scoring_design
from fewround.model.expressions import Expression
from fewround.model.families import get_family
from fewround.model.saved import convert_to_working, load_model
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch
from fewround.synthetic.table_files import CsvFormat, read_table

Document = dict[str, Any]


def predict_table(fit: Document, table: pa.Table) -> FloatArray:
    """Return the mean response of every row. The fit's filter, response and weights are unused."""
    design, coefficients = load_model(fit)
    design = create_scoring_design(design)
    if not table.num_rows:
        return np.zeros(0)
    encoder = Encoder(design)
    names = [name for name in encoder.column_names if name in table.column_names]
    columns = {name: convert_column(table[name]) for name in names}
    batch, errors = encoder.encode(Batch("input", 0, table.num_rows, columns, table.column_names))
    if errors:
        lines = [
            f"{error.column} ({error.row_count:,} of {table.num_rows:,} rows): {error.problem}"
            for error in errors
        ]
        raise RefusalError(errors[0].code, "\n".join(lines), [error.column for error in errors])
    predictor = compute_predictor(design, convert_to_working(design, coefficients), batch)
    return np.asarray(get_family(design.specification).compute_mean(predictor))


def predict_frame(fit: Document, frame: Any) -> FloatArray:
    """Score an Arrow table, or whatever `pandas.DataFrame` accepts."""
    if isinstance(frame, pa.Table):
        return predict_table(fit, frame)
    import pandas as pd

    frame = pd.DataFrame(frame)
    used = Encoder(create_scoring_design(load_model(fit)[0])).column_names
    # Unused columns may have any content; their names serve the hint for a missing column.
    unused = pa.nulls(len(frame))
    columns = {"": unused} | {
        str(name): pa.array(frame[name], from_pandas=True) if name in used else unused
        for name in frame.columns
    }
    return predict_table(fit, pa.table(columns))


def read_scoring_file(
    fit: Document, path: str | os.PathLike[str], csv_format: CsvFormat
) -> pa.Table:
    """Read a file. In CSV, a column that was text in the fit stays text, even if it has digits."""
    names = _list_text_columns(load_model(fit)[0])
    return read_table(path, replace(csv_format, text_columns={*csv_format.text_columns, *names}))


def format_parquet(table: pa.Table) -> bytes:
    stream = pa.BufferOutputStream()
    pq.write_table(table, stream, compression="zstd")
    return bytes(stream.getvalue())


def _list_text_columns(design: Design) -> set[str]:
    names = set()
    for factor in design.factors:
        is_text = any(isinstance(x, str) and x != factor.missing_label for x in factor.levels)
        names.update(_find_text_columns(factor.expression, is_text))
    for item in (*design.variables, design.roles.exposure, design.roles.offset):
        names.update(_find_text_columns(item.expression, False) if item else ())
    return names


def _find_text_columns(expression: Expression, is_text: bool) -> Iterator[str]:
    """Yield the columns that must be text, given whether the value of `expression` is."""
    arguments, constants = expression.arguments, expression.constants
    match expression.operator:
        case "column":
            yield from [str(constants[0])] if is_text else []
        case "group" | "lookup" | "in":  # the constant at index 1, or the only one, is a key
            is_text = isinstance(constants[:2][-1], str)
        case "equal" | "not_equal":
            literals = [item.constants[0] for item in arguments if item.operator == "constant"]
            is_text = any(isinstance(literal, str) for literal in literals)
        case "where":
            yield from _find_text_columns(arguments[0], False)
            arguments = arguments[1:]
        case "fillna":
            pass
        case _:
            is_text = False
    for argument in arguments:
        yield from _find_text_columns(argument, is_text)
