"""The `graphs` of a model: files, frames or lists of adjacent pairs, as a request has them."""

import csv
import os
from collections.abc import Mapping
from typing import Any

from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_GRAPH_PAIR_COUNT, MAXIMUM_REQUEST_BYTES
from fewround.protocol.attachments import is_digest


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
    if hasattr(source, "to_numpy"):  # a data frame
        source = source.to_numpy()
    if getattr(source, "dtype", None) == "float64" and (source % 1 == 0).all():
        source = source.astype("int64")
    return source.tolist() if hasattr(source, "tolist") else list(source)


def read_pair_file(path: str) -> list[list[str]]:
    """Return the lines of a CSV file with two labels each, as text.

    The first line is a header if neither of its fields occurs again.
    """

    def refuse_file(problem: str) -> RefusalError:
        return RefusalError("invalid_model", f"The graph file {path} {problem}.", ["graphs"])

    try:
        with open(path, encoding="utf-8-sig", newline="") as file:  # noqa: PTH123
            text = file.read(MAXIMUM_REQUEST_BYTES + 1)
    except OSError as error:
        raise refuse_file(f"cannot be read: {error.strerror}") from None
    except UnicodeDecodeError:
        raise refuse_file("is not UTF-8 text. Save it as CSV with that encoding") from None
    lines = text.splitlines(keepends=True)
    if len(text) > MAXIMUM_REQUEST_BYTES or len(lines) > MAXIMUM_GRAPH_PAIR_COUNT:
        raise refuse_file(f"has more than {MAXIMUM_GRAPH_PAIR_COUNT:,} lines or 32 MiB")
    first = next((line for line in lines if line.strip()), "")
    reader = csv.reader(lines, delimiter=max(",;\t", key=first.count), skipinitialspace=True)
    pairs = []
    try:
        for fields in reader:
            if not any(pair := [item.strip() for item in fields]):
                continue
            if len(pair) < 2 or not all(pair[:2]) or any(pair[2:]):
                raise csv.Error
            pairs.append(pair[:2])
    except csv.Error:
        problem = f"does not have exactly two labels in line {reader.line_num:,}, as in `1011,1012`"
        raise refuse_file(problem) from None
    if pairs[1:] and {label for pair in pairs[1:] for label in pair}.isdisjoint(pairs[0]):
        del pairs[0]
    if not pairs:
        raise refuse_file("has no pair")
    return pairs
