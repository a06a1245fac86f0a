"""Runs statistical programs on in-memory tables, without a cluster."""

import itertools

import pandas as pd
import pyarrow as pa

from fewround.columns.construction import convert_column
from fewround.errors import RefusalError
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.rows import Batch
from fewround.storage.partitions import create_partition_column

_decode_aggregate = create_decoder(Aggregate).decode
_block_numbers = itertools.count()


class TableSource:
    """A `RowSource` over one block."""

    def __init__(self, table, block_id, batch_row_count):
        self.row_count = table.num_rows
        self.memo = {}
        self.block_id = block_id
        self._table = table
        self._batch_row_count = batch_row_count
        self._columns = {}

    def iterate_batches(self, column_names):
        available = self._table.column_names
        for start in range(0, self.row_count, self._batch_row_count):
            row_count = min(self._batch_row_count, self.row_count - start)
            names = [name for name in column_names if name in available]
            columns = {name: self.get_column(name, start, row_count) for name in names}
            yield Batch(self.block_id, start, row_count, columns, available)

    def get_column(self, name, start, row_count):
        if (name, start) not in self._columns:
            self._columns[name, start] = convert_column(self._table[name].slice(start, row_count))
        return self._columns[name, start]

    def check_interrupt(self):
        pass


class DataRefusalError(RefusalError):
    """The refusal that a coordinator makes of the data errors of one exchange."""

    def __init__(self, errors):
        message = " ".join(
            f"{error.column} ({error.row_count} rows of {error.block_id}): {error.problem}"
            for error in errors
        )
        super().__init__(errors[0].code, message, dict.fromkeys(error.column for error in errors))
        self.errors = errors


def create_source(table, block_id=None, batch_row_count=2**20):
    """Return a source for a `pyarrow.Table` or a `pandas.DataFrame`."""
    if isinstance(table, pd.DataFrame):
        table = pa.Table.from_pandas(table, preserve_index=False)
    return TableSource(table, block_id or f"block-{next(_block_numbers)}", batch_row_count)


def create_partition_source(table, name, text):
    """Return a source for a file in the directory `name=text`."""
    table = pa.table(table)
    source = create_source(table.append_column(name, pa.nulls(len(table))))
    source._columns[name, 0] = create_partition_column(text, len(table))
    return source


def run_program(program, sources, exchanges=None):
    """Return the program's result, and append each `Exchange` to the list `exchanges`.

    Requests and replies pass through the codec. Data errors raise `DataRefusalError`.
    """
    aggregate = None
    while True:
        try:
            exchange = program.send(aggregate)
        except StopIteration as stop:
            return stop.value
        if exchanges is not None:
            exchanges.append(exchange)
        request = create_decoder(type(exchange.request)).decode(encode_value(exchange.request))
        replies = [_decode_aggregate(encode_value(request.compute(source))) for source in sources]
        aggregate = merge_aggregates(replies)
        if aggregate.errors:
            raise DataRefusalError(aggregate.errors)
        for reply in replies:
            shapes = {name: array.shape for name, array in reply.sums.items()}
            assert shapes == dict(request.get_sum_shapes())
