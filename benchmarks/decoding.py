"""Time scanning and decoding of the main job's columns on one core, beside pyarrow and the limit.

    python benchmarks/decoding.py [--rows N] [--repeats N] [LAYOUT ...]

The files are in the page cache. Variants run alternately, and every decoded value is checked.
"""

import argparse
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from zstandard.backend_cffi import ffi, lib

from fewround.blocks.checksums import READ_BYTES
from fewround.blocks.reading.merging import iterate_merged_batches
from fewround.blocks.reading.reader import BlockReader
from fewround.blocks.scanning.scanner import Scanner
from fewround.parquet.page_headers import (
    IS_COMPRESSED,
    LEVEL_SIZE,
    OFFSET,
    STORED_SIZE,
    parse_pages,
)
from fewround.synthetic.generator import generate_table
from fewround.worker.precompilation import compile_kernels

# By name: the rows per file (None for a single file) and the options of the writer.
LAYOUTS = {
    "zstd": (10**6, {}),
    "snappy": (10**6, {"compression": "snappy"}),
    "uncompressed": (10**6, {"compression": "none"}),
    "gzip": (10**6, {"compression": "gzip"}),
    "no-dictionaries": (10**6, {"use_dictionary": False}),
    "small-files": (2_000, {}),
    "small-row-groups": (10**6, {"row_group_size": 10_000}),
    "one-row-group": (None, {"row_group_size": 2**26}),
}


def write_files(table, directory, layout):
    file_row_count, options = LAYOUTS[layout]
    file_row_count = file_row_count or len(table)
    directory.mkdir(parents=True)
    for start in range(0, len(table), file_row_count):
        rows = table.slice(start, file_row_count)
        pq.write_table(rows, directory / f"{start:012}", **{"compression": "zstd", **options})
    time.sleep(0.1)  # a scan does not remember the hash of a file that has only just changed
    return sorted(directory.iterdir())


def iterate_batches(reader, inventory, names, divisor=1):
    """Yield all rows, or the share 1 / `divisor` that begins in the middle of each file."""
    ranges = []
    for file in inventory.files:
        start = 0 if divisor == 1 else file.row_count // 2
        ranges.append((file.block_id, start, start + file.row_count // divisor))
    return iterate_merged_batches(reader, "claims", ranges, names)


def read_rows(*arguments):
    return sum(batch.row_count for batch in iterate_batches(*arguments))


def check_batches(batches, table):
    start = 0
    for batch in batches:
        for name, column in batch.columns.items():
            values = (
                column.values if column.dictionary is None else column.dictionary[column.values]
            )
            assert np.array_equal(values, table[name].slice(start, batch.row_count).to_numpy())
        start += batch.row_count
    assert start == len(table)


def read_with_pyarrow(files, dictionary_names):
    for file in files:
        pq.ParquetFile(file, read_dictionary=dictionary_names).read(use_threads=False)


def read_and_hash(files):
    buffer = bytearray(READ_BYTES)
    for file in files:
        with file.open("rb", buffering=0) as stream:
            while stream.readinto(buffer):
                xxhash.xxh3_64_digest(buffer)


def list_frames(file):
    """Return the compressed bytes of every page. Column chunks are adjacent in these files."""
    data, frames = np.fromfile(file, np.uint8)[4:], []
    while True:
        pages, position = parse_pages(data, True)
        if not len(pages):
            return frames
        for page in pages[pages[:, IS_COMPRESSED] != 0]:
            stored = data[page[OFFSET] :][: page[STORED_SIZE]]
            frames.append(stored[max(page[LEVEL_SIZE], 0) :].tobytes())
        data = data[position:]


def decompress_frames(frames):
    context, output = ffi.gc(lib.ZSTD_createDCtx(), lib.ZSTD_freeDCtx), ffi.new("char[]", 2**21)
    for frame in frames:
        assert lib.ZSTD_decompressDCtx(context, output, len(output), frame, len(frame)) <= 2**21


def measure_layout(table, layout, root, repeat_count):
    files = write_files(table, root / "data/claims", layout)
    scanner, names = Scanner(root / "data", root / "state"), table.column_names
    inventory = scanner.scan_dataset("claims")
    streaming, cached = BlockReader(scanner, 0), BlockReader(scanner, None)
    check_batches(iterate_batches(cached, inventory, names), table)
    string_names = [field.name for field in table.schema if pa.types.is_string(field.type)]
    variants = {
        "first scan, all cores": lambda: Scanner(
            root / "data", tempfile.mkdtemp(dir=root)
        ).scan_dataset("claims"),
        "rescan": partial(scanner.scan_dataset, "claims"),
        "decode": partial(read_rows, streaming, inventory, names),
        "decode 1/8 of each file": partial(read_rows, streaming, inventory, names, 8),
        "cached": partial(read_rows, cached, inventory, names),
        "pyarrow": partial(read_with_pyarrow, files, None),
        "pyarrow, read_dictionary": partial(read_with_pyarrow, files, string_names),
        "limit: read and hash": partial(read_and_hash, files),
    }
    if layout == "zstd":
        frames = [frame for file in files for frame in list_frames(file)]
        variants["limit: zstd"] = partial(decompress_frames, frames)
    timings = {name: [] for name in variants}
    for _ in range(repeat_count):
        for name, function in variants.items():
            start_time = time.perf_counter()
            function()
            timings[name].append((time.perf_counter() - start_time) * 1e9 / len(table))
    stored_bytes = sum(file.stat().st_size for file in files) / len(table)
    cached_bytes = cached.cache.used_bytes / len(table)
    print(
        f"{layout}: {len(files)} files, {stored_bytes:.1f} B/row, cached {cached_bytes:.1f} B/row"
    )
    for name, values in timings.items():
        figures = (min(values), statistics.median(values), max(values))
        print(f"  {name:26}" + "".join(f"{figure:9.2f}" for figure in figures), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("layouts", nargs="*", default=["zstd"], help=", ".join(LAYOUTS))
    parser.add_argument("--rows", type=int, default=4 * 10**6)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    compile_kernels()
    table = generate_table(arguments.rows, claim_rate=0.005)
    table = table.drop_columns(["policy_id", "claim_amount"])
    print("Nanoseconds per row: best, median, worst")
    for layout in arguments.layouts:
        with tempfile.TemporaryDirectory() as root:
            measure_layout(table, layout, Path(root), arguments.repeats)


if __name__ == "__main__":
    main()
