"""The `graphs` of a model: files, frames or lists of adjacent pairs, as a request has them."""

import csv
import io
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_GRAPH_PAIR_COUNT, MAXIMUM_REQUEST_BYTES
from fewround.protocol.attachments import is_digest

_PANDAS_INDEX = re.compile(r"__index_level_\d+__")  # the column of an index without a name


def encode_graphs(graphs: Any) -> Any:
    """Return the pairs of each graph. The coordinator refuses a value of another form."""
    if not isinstance(graphs, Mapping):
        return graphs
    return {name: _list_pairs(source) for name, source in graphs.items()}


def _list_pairs(source: Any) -> Any:
    if is_digest(source):
        return source
    if isinstance(source, str | os.PathLike):
        return read_pair_file(os.fspath(source))
    if hasattr(source, "isna") and source.isna().any(axis=None):
        message = "A graph has a null label. Pair a label without a neighbour with itself."
        raise RefusalError("invalid_model", message, ["graphs"])
    if hasattr(source, "to_numpy"):  # a data frame
        source = source.to_numpy()
    if getattr(source, "dtype", None) == "float64" and (source % 1 == 0).all():
        source = source.astype("int64")
    return source.tolist() if hasattr(source, "tolist") else list(source)


def read_pair_file(path: str) -> list[list[str]]:
    """Return the rows of a CSV or Parquet file with two labels each, as text.

    The first line is a header if neither of its fields occurs in a different line.
    """
    from fewround.tabular.csv_cells import DELIMITER_DECLARATION, DELIMITERS
    from fewround.tabular.table_files import is_parquet_file, open_input, read_table

    def refuse_file(problem: str) -> RefusalError:
        return RefusalError("invalid_model", f"The graph file {path} {problem}.", ["graphs"])

    try:
        if is_parquet_file(Path(path)):
            table = read_table(path)
            table = table.select([x for x in table.column_names if not _PANDAS_INDEX.fullmatch(x)])
            if table.num_columns != 2 or any(column.null_count for column in table.columns):
                raise refuse_file("does not have exactly two columns without nulls")
            return [list(map(str, pair)) for pair in zip(*table.to_pydict().values(), strict=True)]
        with io.TextIOWrapper(open_input(Path(path)), "utf-8-sig", newline="") as file:
            text = file.read(MAXIMUM_REQUEST_BYTES + 1)
    except OSError as error:
        cause = os.strerror(error.errno) if error.errno else error
        raise refuse_file(f"cannot be read: {cause}") from None
    except UnicodeDecodeError:
        raise refuse_file("is not UTF-8 text. Save it as CSV with that encoding") from None
    lines = text.splitlines(keepends=True)
    if len(text) > MAXIMUM_REQUEST_BYTES or len(lines) > MAXIMUM_GRAPH_PAIR_COUNT:
        raise refuse_file(f"has more than {MAXIMUM_GRAPH_PAIR_COUNT:,} lines or 32 MiB")
    delimiters: Sequence[str] = DELIMITERS
    if lines and (declaration := re.fullmatch(DELIMITER_DECLARATION, lines[0])):
        lines[0], delimiters = "\n", [declaration[1]]
    line_numbers = []
    for delimiter in delimiters:
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=delimiter != " ")
        try:
            pairs = _collect_pairs(reader)
            break
        except csv.Error:
            line_numbers.append(reader.line_num)
    else:
        line = f"line {max(line_numbers):,}"
        raise refuse_file(f"does not have exactly two labels in {line}, as in `1011,1012`")
    others = [pair for pair in pairs if pair != pairs[0]]
    if others and {label for pair in others for label in pair}.isdisjoint(pairs[0]):
        pairs = others
    if not pairs:
        raise refuse_file("has no pair")
    return pairs


def _collect_pairs(rows: Iterable[list[str]]) -> list[list[str]]:
    """Raise `csv.Error` at the first row that is neither empty nor a pair."""
    pairs = []
    for fields in rows:
        if not any(pair := [item.strip().lstrip("\ufeff") for item in fields]):
            continue
        if len(pair) < 2 or not all(pair[:2]) or any(pair[2:]):
            raise csv.Error
        pairs.append(pair[:2])
    return pairs
