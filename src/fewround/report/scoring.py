"""Predictions from a saved fit for local rows, with the workers' encoding and kernel."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from fewround.blocks.columns import convert_column
from fewround.errors import RefusalError
from fewround.kernels.predictor import compute_predictor
from fewround.model.encoding import Encoder, create_scoring_design
from fewround.model.expressions import Expression
from fewround.model.families import get_family
from fewround.model.saved import convert_to_working, load_model
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch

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
    used = list_input_columns(fit)
    # Unused columns may have any content; their names serve the hint for a missing column.
    unused = pa.nulls(len(frame))
    columns = {"": unused} | {
        str(name): _convert_series(frame[name]) if name in used else unused
        for name in frame.columns
    }
    return predict_table(fit, pa.table(columns))


def list_input_columns(fit: Document) -> list[str]:
    return Encoder(create_scoring_design(load_model(fit)[0])).column_names


def list_text_columns(fit: Document) -> set[str]:
    """Return the input columns that must be text."""
    design, _ = load_model(fit)
    names: set[str] = set()
    for factor in design.factors:
        is_text = any(isinstance(x, str) and x != factor.missing_label for x in factor.levels)
        names.update(_find_text_columns(factor.expression, is_text))
    for item in (*design.variables, design.roles.exposure, design.roles.offset):
        names.update(_find_text_columns(item.expression, False) if item else ())
    return names


def _convert_series(series: Any) -> pa.Array:
    try:
        return pa.array(series, from_pandas=True)
    except pa.ArrowException as error:
        message = f"The column {series.name!r} must have values of one type ({error})."
        raise RefusalError("invalid_value", message, [series.name]) from None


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
