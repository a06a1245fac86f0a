"""Rows to score whose numbers are outside the range of the fitted rows."""

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values, get_range
from fewround.expressions.nodes import list_columns
from fewround.model.design.design import Design, EncodedBatch

_ROUNDING = 1e-7  # relative; a limit that was stored as float32 is still within the range


class ExtrapolationCounter:
    """Counts the rows at which a variable of the design is outside its fitted range."""

    def __init__(self, design: Design) -> None:
        self._variables = design.variables
        self.row_count = 0
        self.row_counts = Counter[str]()  # by the columns that a variable reads

    def add_batch(self, batch: EncodedBatch) -> None:
        masks: dict[str, NDArray[np.bool_]] = {}
        for variable, column in zip(self._variables, batch.variables, strict=True):
            margin = _ROUNDING * max(abs(variable.minimum), abs(variable.maximum))
            lower, upper = variable.minimum - margin, variable.maximum + margin
            minimum, maximum = get_range(column)
            if minimum < lower or maximum > upper:
                values = get_float_values(column)
                name = ", ".join(list_columns(variable.expression))
                masks[name] = (values < lower) | (values > upper) | masks.get(name, False)
        self.row_counts += {name: int(mask.sum()) for name, mask in masks.items()}
        self.row_count += int(np.logical_or.reduce(list(masks.values())).sum())
