"""Predictions from a saved fit for local rows, with the workers' encoding."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fewround.blocks.partitions import Partitions, create_partition_column
from fewround.columns.construction import convert_column
from fewround.columns.definitions import parse_declarations
from fewround.columns.logical_types import ISO_TIME
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression
from fewround.model.coverage import CoverageCounter
from fewround.model.design.column_types import adapt_column_types
from fewround.model.design.design import Roles
from fewround.model.design.saved import add_operand_ranges, load_model
from fewround.model.design.text_labels import is_time_label
from fewround.model.scoring import Predictor
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import FitResult
from fewround.protocol.rows import Batch, Column
from fewround.results.input_labels import InputLabels, collect_input_labels


class Scorer:
    """Scores tables with one fit. The fit's filter, response and weights are unused."""

    def __init__(self, fit: FitResult, column_types: Mapping[str, str] | None = None) -> None:
        """`column_types` declares how the tables store their columns."""
        self._attachments = fit.model.attachments  # the design has only their digests
        design, coefficients = load_model(fit)
        design = add_operand_ranges(design, fit)
        design = replace(design, roles=_declare_input_types(design.roles, column_types or {}))
        self._predictor = predictor = Predictor(design, coefficients)
        self._design, self._encoder = predictor.design, predictor.encoder
        self.coverage = CoverageCounter(predictor.design, predictor.fallback_row_counts)
        self._merged_levels = fit.merged_levels
        self.column_names = self._encoder.column_names

    def predict_table(self, table: pa.Table, partitions: Partitions = ()) -> FloatArray:
        """Return the mean response of every row. `partitions` supply columns that `table` lacks."""
        row_count = table.num_rows
        if not row_count:
            return np.zeros(0)
        columns = {name: self._read_partition(name, text, row_count) for name, text in partitions}
        for name in set(self.column_names) & set(table.column_names):
            columns[name] = convert_column(table[name], table.field(name))
        stored = Batch("input", 0, row_count, columns, table.column_names)
        batch, errors = self._encoder.encode_batch(stored)
        if errors:
            lines = [
                f"{error.column} ({error.row_count:,} of {row_count:,} rows): {error.problem}"
                for error in errors
            ]
            exposure = self._design.roles.exposure
            if exposure and any(
                e.column == exposure.name and e.code == "invalid_model" for e in errors
            ):
                lines.append(
                    f"For a rate per unit of exposure, add {exposure.name!r} with the value 1."
                )
            raise RefusalError(errors[0].code, "\n".join(lines), [error.column for error in errors])
        means = self._predictor.compute_means(batch)
        self.coverage.add_batch(stored, batch)
        self._check_finite(means)
        return means

    def _check_finite(self, means: FloatArray) -> None:
        if indices := np.flatnonzero(~np.isfinite(means)).tolist():
            offset = self._design.roles.offset
            names = [
                *+self.coverage.count_rows("extrapolation"),
                *([offset.name] if offset else []),
            ]
            message = (
                f"The prediction is not finite in {len(indices):,} of {len(means):,} rows, first in"
                f" row {indices[0] + 1:,}. Check {' and '.join(names) or 'the exposure'} for values"
                " far outside the fitted range, or limit the term with clip() and fit again."
            )
            raise RefusalError("invalid_value", message, names)

    def predict_frame(self, frame: Any) -> FloatArray:
        """Score any frame that `convert_frame` accepts."""
        from fewround.columns.frames import convert_frame  # imports pandas

        return self.predict_table(convert_frame(frame, self.column_names))

    def list_notices(self) -> list[str]:
        """Return a sentence for each column with rows so far that the fit does not cover."""
        return [
            f"{name}: {count:,} {'row' if count == 1 else 'rows'} {cause}."
            for _, name, count, cause in self.coverage.list_entries()
            if count
        ]

    def list_text_columns(self) -> set[str]:
        """Return the input columns that must be text: not those whose text stands for dates."""
        design = self._design
        names = {name for name, item in design.roles.column_types if item.kind == "text"}
        names.intersection_update(self.column_names)
        for factor in design.factors:
            levels = [level for level in factor.levels if level != factor.missing_label]
            names -= _find_date_columns(factor.expression, all(map(is_time_label, levels)))
        for variable in design.variables:
            names -= _find_date_columns(variable.expression, False)
        # A fit before release 0.4.0 saved no type for most columns.
        for factor in design.factors:
            is_text = any(
                isinstance(x, str) and not is_time_label(x) and x != factor.missing_label
                for x in factor.levels
            )
            names.update(_find_text_columns(factor.expression, is_text))
        for item in (*design.variables, design.roles.exposure, design.roles.offset):
            names.update(_find_text_columns(item.expression, False) if item else ())
        return names

    def list_zoned_columns(self) -> set[str]:
        return {name for name, item in self._design.roles.column_types if item.has_local_zone}

    def collect_labels(self) -> dict[str, InputLabels]:
        return collect_input_labels(self._design, self._merged_levels)

    def _read_partition(self, name: str, text: str | None, row_count: int) -> Column:
        if text is not None and name in self.list_text_columns():
            return Column("string", np.zeros(row_count, np.uint8), np.array([text], object))
        return create_partition_column(text, row_count)


def _declare_input_types(roles: Roles, column_types: Mapping[str, str]) -> Roles:
    """A declared zone is also that of the input's times without one. Unused columns are ignored."""
    declared = {
        name: replace(item.type, source_zone=item.type.source_zone or item.type.time_zone)
        for name, item in parse_declarations(column_types, column_types).items()
    }
    return adapt_column_types(roles, {name: declared.get(name) for name, _ in roles.column_types})


def _find_date_columns(expression: Expression, is_date: bool) -> set[str]:
    """Return the columns that are read as dates, given whether the value of `expression` is one."""
    if expression.operator == "column":
        return {str(expression.constants[0])} if is_date else set()
    is_date = expression.operator in ("date", "year", "month")
    return set().union(*(_find_date_columns(item, is_date) for item in expression.arguments))


def _is_text_literal(literal: Label) -> bool:
    return isinstance(literal, str) and not ISO_TIME.fullmatch(literal)


def _find_text_columns(expression: Expression, is_text: bool) -> Iterator[str]:
    """Yield the columns that must be text, given whether the value of `expression` is."""
    arguments, constants = expression.arguments, expression.constants
    match expression.operator:
        case "column":
            yield from [str(constants[0])] if is_text else []
        case "group" | "lookup" | "in":  # the constant at index 1, or the only one, is a key
            is_text = _is_text_literal(constants[:2][-1])
        case "equal" | "not_equal":
            literals = [item.constants[0] for item in arguments if item.operator == "constant"]
            is_text = any(map(_is_text_literal, literals))
        case "where":
            yield from _find_text_columns(arguments[0], False)
            arguments = arguments[1:]
        case "fillna":
            pass
        case _:
            is_text = False
    for argument in arguments:
        yield from _find_text_columns(argument, is_text)
