"""A hash of a set of rows that does not depend on their order, their files or their encoding."""

from collections import Counter
from collections.abc import Mapping

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.protocol.aggregate import Aggregate, DataError
from fewround.protocol.exchange import Request
from fewround.protocol.rows import MERGED_ID_PREFIX, Batch, Column, RowSource

FINGERPRINT_MODULUS = 2**64

Hashes = NDArray[np.uint64]


class FingerprintRequest(Request, frozen=True):
    """Sums the hashes of each block's rows, as the label "FIRST_ROW:SUM" under the block's id."""

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        return {}

    def compute(self, source: RowSource) -> Aggregate:
        names: set[str] = set()
        for batch in source.iterate_batches([]):
            if batch.block_id.startswith(MERGED_ID_PREFIX):  # the worker repeats without merging
                return Aggregate(errors=[DataError("invalid_value", "", "", batch.block_id)])
            names.update(batch.column_names)
        first_rows: dict[str, int] = {}
        sums: Counter[str] = Counter()
        for batch in source.iterate_batches(sorted(names)):
            first_rows.setdefault(batch.block_id, batch.start)
            sums[batch.block_id] += int(_hash_rows(batch).sum())
        return Aggregate(labels={key: {f"{first_rows[key]}:{sums[key]}"} for key in sums})


def read_fingerprints(aggregate: Aggregate) -> dict[str, int]:
    """Return each block's fingerprint. Fingerprints add up modulo `FINGERPRINT_MODULUS`."""
    return {
        block_id: sum(int(str(label).partition(":")[2]) for label in labels) % FINGERPRINT_MODULUS
        for block_id, labels in aggregate.labels.items()
    }


def _hash_rows(batch: Batch) -> Hashes:
    """A null adds nothing, like a column that the file lacks."""
    hashes = np.zeros(batch.row_count, np.uint64)
    for name, column in batch.columns.items():
        values = _mix_bits(
            _encode_entries(column) + np.uint64(xxhash.xxh3_64_intdigest(name.encode()))
        )
        if column.dictionary is not None:
            values = values.take(column.values)
        if column.nulls is not None:
            values[column.nulls] = 0
        hashes += values
    return _mix_bits(hashes)


def _encode_entries(column: Column) -> Hashes:
    entries = column.values if column.dictionary is None else column.dictionary
    if column.kind == "string":
        digests = (xxhash.xxh3_64_intdigest(text.encode()) for text in entries.tolist())
        return np.fromiter(digests, np.uint64, len(entries))
    return entries.astype(np.float64 if column.kind == "float" else np.int64).view(np.uint64)


def _mix_bits(values: Hashes) -> Hashes:
    """Apply the finalizer of SplitMix64 in place."""
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        values ^= values >> np.uint64(shift)
        values *= np.uint64(factor)
    values ^= values >> np.uint64(31)
    return values
