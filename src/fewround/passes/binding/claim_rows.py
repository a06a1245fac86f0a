"""The claims that a model counts, from which `FitManifest` records a total and hash sums."""

from dataclasses import dataclass, replace

import numpy as np

from fewround.columns.hashing import sum_column_hashes
from fewround.columns.operations import (
    NUMERIC_KINDS,
    RowIndices,
    find_nonzero_rows,
    get_entries,
    get_values,
    select_rows,
)
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Column

HASH_SUM_COUNT = 4
_MAXIMUM_LOG_COUNT = 100.0  # keeps `claim_total` finite
_HASH_BIT_COUNT = 16  # float64 adds the hashes of up to 2**37 claims exactly
_HASHED_KINDS = (*NUMERIC_KINDS, "string")  # a time depends on its type and zone


@dataclass(frozen=True, slots=True)
class ClaimRows:
    indices: RowIndices
    counts: FloatArray

    def sum_hashes(self, column: Column, is_factor: bool, missing_label: Label) -> list[float]:
        """Add the hash of a row's value once for each of its claims, in `HASH_SUM_COUNT` variants.

        A null adds nothing, or the hash of `missing_label`, which another dataset may store. Counts
        are rounded, for a stored claim rate, or not, for fractional weights on a row per claim.
        """
        column = select_rows(column, self.indices)
        hashes, counts = _hash_values(column, is_factor), (self.counts.round(), self.counts)
        sums = [float((x * hashes).sum()) for x in counts]
        if column.nulls is None or missing_label is None:
            return sums * 2
        hashes[column.nulls] = _hash_values(_create_label_column(missing_label), is_factor)[0]
        return sums + [float((x * hashes).sum()) for x in counts]


def _create_label_column(label: Label) -> Column:
    if isinstance(label, str):
        return Column("string", np.zeros(1, np.uint8), np.array([label], object))
    return Column("float", np.array([label], np.float64))


def _hash_values(column: Column, is_factor: bool) -> FloatArray:
    if column.kind not in _HASHED_KINDS:
        return np.zeros(len(column.values))
    hashes = sum_column_hashes({"": _round_to_float32(column, is_factor)}, len(column.values), 0)
    return (hashes >> np.uint64(64 - _HASH_BIT_COUNT)).astype(np.float64)


def _round_to_float32(column: Column, is_factor: bool) -> Column:
    """Another dataset may store `column` as float32. A factor's whole numbers are exact codes."""
    entries = get_entries(column)
    if column.kind == "string" or np.can_cast(entries.dtype, np.float32):
        return column
    with np.errstate(over="ignore"):
        rounded = entries.astype(np.float32)
    if is_factor:
        if column.kind != "float":
            return column
        rounded = np.where(entries == np.floor(entries), entries, rounded)
    if column.dictionary is None:
        return replace(column, values=rounded)
    return replace(
        column, dictionary=rounded, exact_texts=column.exact_texts if is_factor else None
    )


def find_claim_rows(batch: EncodedBatch, family: Family) -> ClaimRows | None:
    """Return None if `batch` has no claim, or if `family` defines no claim count.

    The counts are the weighted responses; for gamma, the exposures, else weights, else exp(offset).
    """
    if not family.has_dispersion_parameter:
        if not len(indices := find_nonzero_rows(batch.response)):
            return None
        counts = get_values(select_rows(batch.response, indices)).astype(np.float64)
        if batch.weights is not None:
            counts *= get_values(select_rows(batch.weights, indices))
        return ClaimRows(indices, counts)
    if family.name != "gamma":
        return None
    if column := batch.exposure or batch.weights:
        counts = get_values(column).astype(np.float64)
    elif batch.offset is not None:
        counts = np.exp(get_values(batch.offset).astype(np.float64).clip(max=_MAXIMUM_LOG_COUNT))
    else:
        counts = np.ones(batch.row_count)
    return ClaimRows(np.arange(batch.row_count, dtype=np.uint32), counts)
