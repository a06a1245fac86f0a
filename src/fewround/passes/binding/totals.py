"""The passes that sum the powers of numbers, and the rows, exposure and claims of levels."""

import numpy as np

from fewround.columns.operations import get_entries, get_float_values, mark_other_rows
from fewround.model.design.design import EncodedBatch
from fewround.passes.merged_rows import MergedRowsRequest
from fewround.protocol.aggregate import FloatArray


class MomentsRequest(MergedRowsRequest[FloatArray], frozen=True):
    """Sums the powers 0 to `maximum_power` of each centred and scaled variable over all rows."""

    maximum_power: int

    def create_result(self) -> FloatArray:
        return np.zeros((len(self.design.variables), self.maximum_power + 1))

    def add_counted_batch(
        self, result: FloatArray, batch: EncodedBatch, counts: FloatArray | None
    ) -> None:
        for sums, variable, column in zip(
            result, self.design.variables, batch.variables, strict=True
        ):
            entries = get_entries(column).astype(np.float64)
            if column.dictionary is None:
                powers = np.ones(len(entries)) if counts is None else counts.copy()
            else:
                powers = np.bincount(column.values, counts, len(entries)).astype(np.float64)
                entries, powers = entries[powers != 0], powers[powers != 0]
            entries = (entries - variable.center) / variable.scale
            for exponent in range(len(sums)):
                sums[exponent] += powers.sum()
                powers *= entries


class LevelTotalsRequest(MergedRowsRequest[tuple[FloatArray, ...]], frozen=True):
    """For each factor: its levels' row counts, weighted exposures, and rows with a claim."""

    def create_result(self) -> tuple[FloatArray, ...]:
        return tuple(np.zeros((3, len(factor.levels))) for factor in self.design.factors)

    def add_counted_batch(
        self, result: tuple[FloatArray, ...], batch: EncodedBatch, counts: FloatArray | None
    ) -> None:
        exposures = counts
        for column in filter(None, (batch.exposure, batch.weights)):
            values = get_float_values(column)
            exposures = values if exposures is None else exposures * values
        claims = np.flatnonzero(mark_other_rows(batch.response, 0))
        claim_counts = None if counts is None else counts[claims]
        for table, column in zip(result, batch.factors, strict=True):
            codes = column.values.astype(np.intp)
            addends = (codes, counts), (codes, exposures), (codes[claims], claim_counts)
            for totals, (indices, weights) in zip(table, addends, strict=True):
                sums = np.bincount(indices, weights)
                levels = np.arange(len(sums)) if column.dictionary is None else column.dictionary
                np.add.at(totals, levels[: len(sums)], sums)
