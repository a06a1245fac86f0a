"""What the passes of a job reuse about one set of rows. Losing it costs only time."""

import threading
import weakref
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import replace
from typing import ClassVar

import xxhash

from fewround.errors import RefusalError
from fewround.model.deferred_columns import list_stored_columns
from fewround.model.design import Design, EncodedBatch
from fewround.model.encoding import Encoder
from fewround.passes.sampling import Sample
from fewround.protocol.rows import Batch, ConditionMasks, RowSource

_MAXIMUM_ENCODED_BYTES = 128 * 2**20  # for the process
_SMALL_BATCH_ROW_COUNT = 2**14  # fixed costs exceed the kernel's time for fewer rows
_COLUMN_OVERHEAD_BYTES = 400

SeededBatch = tuple[int, EncodedBatch]  # the seed is a hash of the block and the first row


def get_encoding_key(design: Design) -> Hashable:
    """Return a value that is equal for designs whose encoded rows are."""
    return design.factors, tuple(item.expression for item in design.variables), design.roles


class RowCache:
    def __init__(self) -> None:
        self.sample_key: Hashable = None
        self.sample: Sample | None = None
        self._masks: dict[tuple[str, int, int], ConditionMasks] = {}
        self._encoded_rows: dict[Hashable, _EncodedRows] = {}

    def iterate_batches(
        self, source: RowSource, column_names: Sequence[str], merges_blocks: bool = True
    ) -> Iterator[Batch]:
        for batch in source.iterate_batches(column_names, merges_blocks):
            key = (batch.block_id, batch.start, batch.row_count)
            yield replace(batch, masks=self._masks.setdefault(key, {}))

    def iterate_encoded_batches(self, source: RowSource, design: Design) -> Iterator[SeededBatch]:
        """Yield the selected rows of the snapshot to which `design` was bound.

        Blocks are immutable and binding has validated them, so their values are not checked again.
        """
        key = get_encoding_key(design)
        if key in self._encoded_rows:
            for item in self._encoded_rows[key].batches:
                source.check_interrupt()
                yield item
            return
        encoder = Encoder(design, checks_values=False)
        retained: _EncodedRows | None = _EncodedRows()
        for batch in self.iterate_batches(source, encoder.column_names):
            encoded, errors = encoder.encode(batch)
            if errors:
                raise RefusalError(errors[0].code, errors[0].problem, [errors[0].column])
            if not encoded.row_count:
                continue
            item = xxhash.xxh3_64_intdigest(batch.block_id.encode(), batch.start), encoded
            is_costly = design.roles.where or batch.row_count < _SMALL_BATCH_ROW_COUNT
            if not (retained and is_costly and retained.add_batch(item)):
                retained = None
            yield item
        if retained:
            self._encoded_rows[key] = retained


class _EncodedRows:
    """Rows that are costly to encode: filtered, or in small batches."""

    _instances: ClassVar["weakref.WeakSet[_EncodedRows]"] = weakref.WeakSet()
    _lock = threading.Lock()

    def __init__(self) -> None:
        self.batches: list[SeededBatch] = []
        self._byte_count = 0

    def add_batch(self, item: SeededBatch) -> bool:
        """Return whether the rows of all threads and jobs are still within their limit."""
        self.batches.append(item)
        self._byte_count += _count_bytes(item[1])
        with self._lock:
            self._instances.add(self)
            return sum(rows._byte_count for rows in self._instances) <= _MAXIMUM_ENCODED_BYTES


def _count_bytes(batch: EncodedBatch) -> int:
    roles = filter(None, (batch.response, batch.exposure, batch.offset, batch.weights))
    return sum(
        column.values.nbytes
        + (0 if column.dictionary is None else column.dictionary.nbytes)
        + _COLUMN_OVERHEAD_BYTES
        for column in (*batch.factors, *list_stored_columns(batch.variables), *roles)
    )
