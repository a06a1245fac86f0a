"""A CSV file that `predict` scores: read by the fit's types, and written in its own conventions."""

from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from fewround.results.csv_output import escape_formulas, escape_inner_formulas
from fewround.results.scoring import Scorer
from fewround.tabular.csv_cells import CsvFormat, match_values
from fewround.tabular.csv_labels import has_reformatted_dates, match_labels
from fewround.tabular.csv_numbers import get_number_pattern
from fewround.tabular.csv_types import convert_columns
from fewround.tabular.table_files import read_csv

_BATCH_ROW_COUNT = 2**14


class ScoredCsv:
    """`table` has every row of the file, except the rows of empty cells at its end."""

    def __init__(self, path: Path, csv_format: CsvFormat, scorer: Scorer, keeps_text: bool) -> None:
        """With `keeps_text`, the columns that the model does not read need no single type."""
        self.file = read_csv(path, csv_format, keeps_blank_rows=True)
        known = scorer.collect_labels()
        text_names = scorer.list_text_columns() - {
            cells.name
            for cells in self.file.columns
            if has_reformatted_dates(cells, known[cells.name], csv_format)
        }
        model_format = replace(
            csv_format,
            kept_labels=set(csv_format.kept_labels).union(
                *(item.labels for item in known.values())
            ),
            text_columns={*csv_format.text_columns, *text_names},
            number_columns={*csv_format.number_columns, *scorer.column_names},
            typed_columns=scorer.column_names if keeps_text else None,
        )
        self.table, self._decimal_mark = convert_columns(self.file, model_format)
        for index, cells in enumerate(self.file.columns):
            if cells.name in text_names:
                is_declared = cells.name in csv_format.text_columns
                labels = match_labels(self.file, cells, known[cells.name], is_declared)
                self.table = self.table.set_column(index, cells.name, labels)
            elif (
                cells.name in scorer.list_zoned_columns()
                and pc.any(pc.match_substring(cells.values, ":")).as_py()
            ):
                times = self.table[index]  # unlike dates, midnights need a source zone
                if pa.types.is_date(times.type):
                    self.table = self.table.set_column(
                        index, cells.name, times.cast("timestamp[us]")
                    )

    def write_cells(self, file: BinaryIO, tables: Iterator[pa.Table]) -> None:
        """Write the cells, quoted as they were, and the numbers that were appended to `table`."""
        (table,) = tables
        name, numbers = table.column_names[-1], table.columns[-1].combine_chunks()
        delimiter, columns = self.file.delimiter, self.file.columns
        header = self._format_cells(pa.array([*(cells.name for cells in columns), name]), True)
        file.write(f"{delimiter.join(header.to_pylist())}\n".encode())
        texts = [self._format_cells(cells.untrimmed_values, cells.is_quoted) for cells in columns]
        added = pc.replace_substring(numbers.cast(pa.string()), ".", self._decimal_mark)
        is_quoted = pc.or_(pc.match_substring(added, delimiter), not self.file.has_unquoted_cell())
        added = self._format_cells(added, is_quoted)
        for start in range(0, len(added), _BATCH_ROW_COUNT):
            rows = slice(start, start + _BATCH_ROW_COUNT)
            fields = [x.take(cells.indices[rows]) for x, cells in zip(texts, columns, strict=True)]
            lines = pc.binary_join_element_wise(*fields, added[rows], delimiter)
            file.write("\n".join([*lines.to_pylist(), ""]).encode())

    def _format_cells(self, texts: pa.Array, is_quoted: pa.Array | bool) -> pa.Array:
        pattern = get_number_pattern(self._decimal_mark)
        is_number = match_values(pc.utf8_trim_whitespace(texts), pattern)
        is_safe = pc.or_(is_number, pc.starts_with(texts, "'"))
        texts = pc.if_else(is_safe, texts, escape_formulas(texts))
        texts = escape_inner_formulas(texts, self.file.delimiter)
        quoted = pc.binary_join_element_wise('"', pc.replace_substring(texts, '"', '""'), '"', "")
        return pc.if_else(is_quoted, quoted, texts)
