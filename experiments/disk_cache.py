"""A rejected design: decoded columns on disk, to survive restarts. See journal/column-cache.md.

    python experiments/disk_cache.py DATA_DIRECTORY DATASET SCRATCH_DIRECTORY

Times decoding against saving the decoded arrays and loading them with a checksum, with the files
in the page cache and evicted from it.
"""

import os
import sys
import time
from pathlib import Path

import xxhash

from fewround.columns.memory import allocate_array
from fewround.storage.compilation import compile_metadata_parsers, compile_page_decoders
from fewround.storage.reader import BlockReader
from fewround.storage.scanner import Scanner


def iterate_arrays(scanner, reader, dataset):
    for file in scanner.list_files():
        names = file.column_names
        for batch in reader.iterate_batches(dataset, file.block_id, file.start, file.stop, names):
            yield from (column.values for column in batch.columns.values())


def save_arrays(arrays, path):
    """Return the size and checksum of each array."""
    entries = []
    with path.open("wb", buffering=0) as stream:
        for array in arrays:
            stream.write(array)
            entries.append((array.nbytes, xxhash.xxh3_64_digest(array)))
    return entries


def load_arrays(path, entries):
    with path.open("rb", buffering=0) as stream:
        for size, checksum in entries:
            array = allocate_array(size, "u1")
            stream.readinto(array)
            assert xxhash.xxh3_64_digest(array) == checksum


def evict_files(paths):
    for path in paths:
        with path.open("rb") as stream:
            os.fsync(stream.fileno())
            os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main(data_directory, dataset, scratch_directory):
    compile_metadata_parsers()
    compile_page_decoders()
    scanner = Scanner(data_directory, scratch_directory)
    files = scanner.scan_dataset(dataset).files
    row_count = sum(file.row_count for file in files)
    arrays = list(iterate_arrays(scanner, BlockReader(scanner, None), dataset))
    path = Path(scratch_directory, "columns")

    def time_call(name, function, *arguments):
        start_time = time.perf_counter()
        result = function(*arguments)
        print(f"{name} {(time.perf_counter() - start_time) * 1e9 / row_count:.0f}", end="; ")
        return result

    def decode_files():
        return sum(map(len, iterate_arrays(scanner, BlockReader(scanner, 0), dataset)))

    for _ in range(3):
        entries = time_call("save", save_arrays, arrays, path)
        time_call("load", load_arrays, path, entries)
        time_call("decode", decode_files)
        evict_files([path, *(Path(data_directory, dataset, file.path) for file in files)])
        time_call("load from disk", load_arrays, path, entries)
        time_call("decode from disk", decode_files)
        print("ns per row")
        path.unlink()


if __name__ == "__main__":
    main(*sys.argv[1:])
