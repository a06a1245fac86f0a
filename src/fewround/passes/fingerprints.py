"""A hash of a set of rows that does not depend on their order, their files or their encoding."""

from dataclasses import dataclass, field
from typing import ClassVar

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import Aggregate, Label, unpack_result
from fewround.protocol.rows import Batch, Column

FINGERPRINT_MODULUS = 2**64

Hashes = NDArray[np.uint64]


@dataclass(slots=True)
class Fingerprints:
    batch_sums: dict[str, set[Label]] = field(default_factory=dict)  # "FIRST_ROW:SUM" by block id


class FingerprintRequest(ColumnRequest[Fingerprints], frozen=True):
    merges_blocks: ClassVar[bool] = False

    def create_result(self) -> Fingerprints:
        return Fingerprints()

    def list_columns(self) -> None:
        return None

    def add_batch(self, result: Fingerprints, batch: Batch) -> None:
        label = f"{batch.start}:{_hash_rows(batch).sum()}"
        result.batch_sums.setdefault(batch.block_id, set()).add(label)


def read_fingerprints(aggregate: Aggregate) -> dict[str, int]:
    """Return each block's fingerprint. Fingerprints add up modulo `FINGERPRINT_MODULUS`."""
    return {
        block_id: sum(int(str(label).partition(":")[2]) for label in labels) % FINGERPRINT_MODULUS
        for block_id, labels in unpack_result(aggregate, Fingerprints()).batch_sums.items()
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
