"""Access to encoded columns."""

from typing import Any

from numpy.typing import NDArray

from fewround.protocol.rows import Column


def decode_column(column: Column) -> NDArray[Any]:
    """Return each row's value, in the dtype of the dictionary or of the values."""
    return column.values if column.dictionary is None else column.dictionary.take(column.values)
