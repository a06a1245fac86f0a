"""Runs statistical programs on in-memory tables, without a cluster."""

import copy
import shutil
import tempfile
import weakref
from pathlib import Path

import pandas as pd
import pyarrow as pa
import xxhash

from fewround.blocks.caches.block_results import BlockResults
from fewround.blocks.partitions import create_partition_column
from fewround.columns.construction import convert_column
from fewround.model.sketch import SketchKey
from fewround.passes.binding.column_types import ColumnTypesRequest
from fewround.passes.execution import run_request
from fewround.passes.pilot.sampling import Sampler
from fewround.passes.row_cache import RowCache
from fewround.programs.execution import describe_data_errors
from fewround.protocol.aggregate import Aggregate, DataError, merge_aggregates, pack_result
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.results import Result, convert_to_document
from fewround.protocol.rows import Batch

_decode_aggregate = create_decoder(Aggregate).decode


class TableSource:
    """A `RowSource` over one block."""

    file_schema = b""

    def __init__(self, table, block_id, batch_row_count):
        self.row_count = table.num_rows
        self.column_names = table.column_names
        self.cache = RowCache()
        self.block_id = block_id
        self.sketch_key = SketchKey(b"test")
        self._table = table
        self._batch_row_count = batch_row_count
        self._columns = {}
        self.ranges = [(block_id, 0, table.num_rows)]
        self.results_directory = None  # None keeps them only as long as this source

    def iterate_batches(self, column_names, merges_blocks=True):
        available = self._table.column_names
        ((_, first, stop),) = self.ranges
        for start in range(first, stop, self._batch_row_count):
            row_count = min(self._batch_row_count, stop - start)
            names = [name for name in column_names if name in available]
            columns = {name: self.get_column(name, start, row_count) for name in names}
            yield Batch(
                self.block_id, start, row_count, columns, available, file_schema=self.file_schema
            )

    def get_column(self, name, start, row_count):
        if (name, start) not in self._columns:
            self._columns[name, start] = convert_column(self._table[name].slice(start, row_count))
        return self._columns[name, start]

    def check_interrupt(self):
        pass

    start_read = check_interrupt

    borrowed_block_ids = new_block_ids = ()

    def select_ranges(self, ranges, next_range):
        if ranges == self.ranges:
            return self
        selected = copy.copy(self)
        ((_, start, stop),) = selected.ranges = ranges
        selected.row_count = stop - start
        return selected

    def open_results(self, purpose, key):
        if self.results_directory is None:
            self.results_directory = Path(tempfile.mkdtemp())
            weakref.finalize(self, shutil.rmtree, self.results_directory, ignore_errors=True)
        return BlockResults(self.results_directory, purpose, key, lambda _: True)


def create_source(table, block_id=None, batch_row_count=2**20):
    """Return a source for a `pyarrow.Table` or a `pandas.DataFrame`."""
    if isinstance(table, pd.DataFrame):
        table = pa.Table.from_pandas(table, preserve_index=False)
    content = f"{table.num_rows} {table.slice(0, 8)}"  # the id seeds the block's sample
    return TableSource(
        table, block_id or xxhash.xxh3_64_hexdigest(content.encode()), batch_row_count
    )


def create_partition_source(table, name, text):
    """Return a source for a file in the directory `name=text`."""
    table = pa.table(table)
    source = create_source(table.append_column(name, pa.nulls(len(table))))
    source._columns[name, 0] = create_partition_column(text, len(table))
    return source


def compute_reply(request, source):
    return run_request(request, source, source.cache, lambda: source.sketch_key)


def iterate_encoded_batches(design, source):
    return (batch for _, batch in source.cache.iterate_encoded_batches(source, design))


def draw_sample(design, sampling, source):
    sampler = Sampler(design, sampling, source.row_count)
    for seed, batch in source.cache.iterate_encoded_batches(source, design):
        sampler.add_batch(batch, seed)
    return sampler.create_sample()


def answer_types(program, sources):
    """Return `program` with its column types from a commit, so that no source counts their rows."""
    tables = [table for source in sources for table in getattr(source, "sources", [source])]
    aggregate = None
    while True:
        try:
            exchange = program.send(aggregate)
        except StopIteration as stop:
            return stop.value
        if isinstance(exchange.request, ColumnTypesRequest):
            aggregate = merge_aggregates([compute_reply(exchange.request, x) for x in tables])
        else:
            aggregate = yield exchange


def _select_blocks(sources, block_ids):
    """Yield the parts of `sources` that have `block_ids`. A source with segments has several."""
    for source in sources:
        if block_ids is None:
            yield source
        elif hasattr(source, "segments"):
            yield source.select_ranges([x for x in source.ranges if x[0] in block_ids], None)
        elif source.block_id in block_ids:
            yield source


def run_program(program, sources, exchanges=None, replaced=()):
    """Return the program's value, a `Result` as JSON. Append each `Exchange` to `exchanges`.

    Requests and replies pass through the codec. A refusal of data errors has them as `errors`.
    The sources `replaced` are no rows of the snapshot. Any other absent block is an error.
    """
    aggregate = None
    while True:
        try:
            exchange = program.send(aggregate)
        except StopIteration as stop:
            return convert_to_document(stop.value) if isinstance(stop.value, Result) else stop.value
        # A snapshot with a schema needs no exchange for the types.
        if exchanges is not None and not isinstance(exchange.request, ColumnTypesRequest):
            exchanges.append(exchange)
        request = create_decoder(type(exchange.request)).decode(encode_value(exchange.request))
        for source in sources:
            source.new_block_ids = exchange.new_block_ids
        replies = [
            _decode_aggregate(encode_value(compute_reply(request, source)))
            for source in _select_blocks(
                [*sources, *replaced] if exchange.block_ids else sources, exchange.block_ids
            )
        ]
        if exchange.is_optional and not replies:
            replies = [Aggregate(errors=[DataError("unreadable_block", "", "")])]
        aggregate = merge_aggregates(replies)
        if aggregate.errors and exchange.is_optional:
            continue
        if aggregate.errors:
            blocks = tuple(Block(each.block_id, each.block_id, each.row_count) for each in sources)
            refusal = describe_data_errors(aggregate.errors, Snapshot("table", "1", blocks))
            refusal.errors = aggregate.errors
            raise refusal
        assert {reply.shape for reply in replies} == {pack_result(request.create_result()).shape}
