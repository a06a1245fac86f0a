"""Counts the rows that 365 refits read at full size, and checks each against the pooled fit.

It runs the product's program, passes and store in one process on the aggregated files of
nights/scenario.py. So it measures which blocks are read, and no time.
"""

import msgspec
import numpy as np
import pyarrow as pa
from nights.records import Night
from nights.scenario import FORMULA, Scenario

from fewround.blocks.caches.block_results import BlockResults
from fewround.columns.construction import convert_column
from fewround.columns.operations import get_float_values, select_rows
from fewround.passes.execution import run_request
from fewround.passes.row_cache import RowCache
from fewround.programs.fit import fit_model
from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.preparation import list_next_requests
from fewround.programs.refit.refit import refit_model
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Block
from fewround.protocol.limits import list_broken_limits
from fewround.protocol.results import convert_to_document
from fewround.protocol.rows import Batch
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions, ModelSpecification


class Source:
    def __init__(self, patterns, files, directory):
        # The ranges have the rows that the files stand for, which decide what shares a segment.
        self.ranges = [(key, 0, min(round(x.row_count), 2**22)) for key, x in files.items()]
        self.row_count = sum(len(file.patterns) for file in files.values())
        self._patterns, self._files, self._directory = patterns, files, directory

    def iterate_batches(self, column_names, merges_blocks):
        for block_id, file in self._files.items():
            year = np.full(len(file.patterns), file.year)
            own = {"exposure": file.exposure, "claim_count": file.claims, "year": year}
            columns = {name: convert_column(pa.chunked_array([x])) for name, x in own.items()}
            columns |= {name: select_rows(x, file.patterns) for name, x in self._patterns.items()}
            for name, scale in file.scales.items():
                values = get_float_values(columns[name]) * scale
                columns[name] = convert_column(pa.chunked_array([values]))
            selected = {name: columns[name] for name in column_names if name in columns}
            yield Batch(block_id, 0, len(year), selected, list(columns))

    def check_interrupt(self):
        pass

    def select_blocks(self, block_ids):
        return Source(self._patterns, {key: self._files[key] for key in block_ids}, self._directory)

    start_read = check_interrupt

    borrowed_block_ids = new_block_ids = ()

    def select_ranges(self, ranges, next_range):
        return self.select_blocks(block_id for block_id, _, _ in ranges)

    def open_results(self, purpose, key):
        return BlockResults(self._directory, purpose, key, lambda _: True)


def run_program(program, source):
    """Return the result, and the ids of the blocks read, once for each pass."""
    aggregate, exchanges = None, []
    while True:
        try:
            exchanges.append(exchange := program.send(aggregate))
        except StopIteration as stop:
            result = stop.value
            break
        rows = source.select_blocks(exchange.block_ids) if exchange.block_ids else source
        rows.new_block_ids = exchange.new_block_ids
        aggregate = run_request(exchange.request, rows, RowCache())
        if aggregate.errors:
            raise AssertionError(aggregate.errors)
    # A cluster answers the exchange "types" from the snapshot's schema, without reading a row.
    exchanges = [exchange for exchange in exchanges if exchange.name != "types"]
    all_ids = [block_id for block_id, _, _ in source.ranges]
    reads = [
        item.details.read_blocks if item.request.is_stored else item.block_ids or all_ids
        for item in exchanges
    ]
    return result, [block_id for block_ids in reads for block_id in block_ids]


def prepare_sums(result, source):
    """Do the work of idle workers. Return the events of the night."""
    events = []
    for request in list_next_requests(result):
        results = source.open_results(
            *map(encode_value, (request.get_purpose(), request.get_key()))
        )
        events += [] if results.is_prepared else ["a pass in idle time"]
        run_request(request, source, RowCache())
        results.mark_prepared()
    return events


def convert_patterns(scenario):
    return {x: convert_column(pa.chunked_array([y])) for x, y in scenario.columns.items()}


def list_blocks(scenario):
    return {f"{key}.{file.version}": file for key, file in scenario.files.items()}


def create_refit(result, files, known_ids, max_delivery_ratio=None):
    """Return the program of a night, with the limits of deploy/nightly.sh."""
    saved = msgspec.structs.replace(extract_saved_fit(result), dataset="claims")
    new = [Block(key, key, round(x.row_count)) for key, x in files.items() if key not in known_ids]
    return refit_model(saved, new, Bounds(0.05, max_delivery_ratio))


def iterate_nights(arguments, directory):
    scenario = Scenario(arguments.rows, arguments.seed, is_aggregated=True)
    patterns = convert_patterns(scenario)
    model = ModelSpecification(formula=FORMULA, exposure="exposure")
    program, files, result = fit_model(model, FitOptions()), {}, None
    for night in range(arguments.nights + 1):
        known, files = files, list_blocks(scenario)
        if result:
            program = create_refit(result, files, known)
        source = Source(patterns, files, directory)
        result, read_ids = run_program(program, source)
        if night and (broken := list_broken_limits(result.changes)):
            raise AssertionError(f"night {night} raised a false alarm: {broken}")
        document = convert_to_document(result)
        read_share = sum(files[key].row_count for key in read_ids) / scenario.count_rows()
        events = prepare_sums(result, source)
        yield Night(night, document, scenario.check_fit(document), read_share, events=events)
        scenario.deliver_night()
