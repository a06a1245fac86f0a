"""Compare a worker's reading of every Delta table under a directory with that of `deltalake`.

The source distribution of deltalake (Apache-2.0, by the delta-rs authors) has about 70 tables, most
of them written by Spark or Databricks. A table must have the same rows in both, or be refused.
"""

import argparse
import math
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from fewround.blocks.reading.reader import BlockReader
from fewround.columns.definitions import infer_definition
from fewround.locations.objects import StorageError
from fewround.model.design.column_types import convert_to_type
from fewround.protocol.schema import decode_schema
from fewround.protocol.shares import ListingQuery, ShareItem, unpack_sources
from fewround.shared.scanner import SharedScanner


def normalize_value(value):
    return None if isinstance(value, float) and math.isnan(value) else value


def list_worker_values(column, column_type):
    column = convert_to_type(column, column_type)
    values = column.values if column.dictionary is None else column.dictionary[column.values]
    nulls = [False] * len(values) if column.nulls is None else column.nulls
    return [None if null else x for x, null in zip(values.tolist(), nulls, strict=True)]


def list_expected_values(array):
    if pa.types.is_timestamp(array.type):
        array = array.cast(pa.int64())
    elif pa.types.is_date(array.type):
        array = array.cast(pa.int32())
    elif pa.types.is_decimal(array.type):
        return [None if value is None else float(value) for value in array.to_pylist()]
    return [x.decode() if isinstance(x, bytes) else x for x in array.to_pylist()]


def load_share(scanner, uri):
    """Give the worker all files of the table, as a leader would."""
    listing = scanner.lister.list_location("table", ListingQuery(uri, ""))
    share, items = scanner.get_share("table"), unpack_sources(listing.sources)
    schemas = {listing.schema.compute_key(): listing.schema}
    share.update_items(dict.fromkeys(items, ShareItem(is_listed=True)), schemas)
    while share.is_loading:
        time.sleep(0.01)


def compare_table(directory, scratch_directory, is_shared):
    """Return the outcome and its description."""
    (scratch_directory / "table").symlink_to(directory.resolve())
    uri = f"file://{directory.resolve()}"
    scanner = SharedScanner(scratch_directory, scratch_directory / ".state", [uri])
    try:
        if is_shared:
            load_share(scanner, uri)
    except StorageError as error:
        return "refused", error.message
    inventory = scanner.scan_dataset("table")
    if inventory.problems:
        return "refused", inventory.problems[0].message
    files = [file for file in inventory.files if file.is_live is not False and file.row_count]
    schemas = [decode_schema(inventory.schemas[file.schema_index]) for file in files]
    try:
        table = pa.table(DeltaTable(directory).scan())
    except DeltaError as error:
        return "unknown", f"deltalake cannot read it: {error}"
    names = sorted(set().union(*schemas).intersection(table.column_names))
    types = {x: infer_definition([s[x] for s in schemas if x in s]).type for x in names}
    reader, rows = BlockReader(scanner, 2**28), Counter()
    for file in files:
        for batch in reader.iterate_batches("table", file.block_id, 0, file.row_count, names):
            columns = [
                map(normalize_value, list_worker_values(batch.columns[name], types[name]))
                if name in batch.columns
                else [None] * batch.row_count
                for name in names
            ]
            rows.update(zip(*columns, strict=True))
    columns = [map(normalize_value, list_expected_values(table[name])) for name in names]
    row_count = sum(file.row_count for file in files)
    is_equal = row_count == len(table) and rows == Counter(zip(*columns, strict=True))
    return "equal" if is_equal else "WRONG", f"{row_count:,} rows of {len(names)} columns"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--shared", action="store_true", help="read each as a file:// location")
    arguments, outcomes = parser.parse_args(), Counter()
    for log_directory in sorted(arguments.directory.rglob("_delta_log")):
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
            outcome, description = compare_table(
                log_directory.parent, Path(scratch), arguments.shared
            )
        outcomes[outcome] += 1
        print(f"{outcome:8}{log_directory.parent.name}: {description}", flush=True)
    print(dict(outcomes))
    return int("WRONG" in outcomes)


if __name__ == "__main__":
    sys.exit(main())
