"""Times one pass over a worker's columns from each source. See journal/columns-on-disk.md.

    python experiments/disk_cache.py DATA_ROOT/worker-000 SCRATCH_DIRECTORY

`mapped` is a rejected design: it checks the disk cache's files through `mmap`, without a copy.
`loaded` always copies them, and `chosen` is a worker's own choice between them and Parquet.
To time a slow disk, run it in a cgroup that limits the bytes read per second.
"""

import math
import mmap
import os
import re
import sys
import tempfile
import time
from pathlib import Path

import xxhash

from fewround.storage.disk_cache import DiskCache
from fewround.storage.merging import iterate_merged_batches
from fewround.storage.reader import BlockReader
from fewround.storage.scanner import Scanner
from fewround.synthetic.portfolio import MAIN_FORMULA
from fewround.worker.precompilation import compile_kernels

NAMES = [name for name in re.findall(r"\w+", MAIN_FORMULA) if name != "C"] + ["exposure"]


def evict_files(paths):
    for path in paths:
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_mapped_files(directory):
    flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
    for path in directory.iterdir():
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ) as content:
            xxhash.xxh3_128_digest(content)


def measure_sources(data_directory, directory):
    scanner, cache_directory = Scanner(data_directory, directory), directory / "cache"
    scanner.scan_dataset("claims")
    ranges = [(file.block_id, file.start, file.stop) for file in scanner.list_files()]
    row_count = sum(stop - start for _, start, stop in ranges)

    def read_rows(disk_cache=None, is_forced=False):
        reader = BlockReader(scanner, 0, disk_cache=disk_cache)
        if is_forced:
            reader._stored_columns._add_credit = lambda _: None
        for _ in iterate_merged_batches(reader, "claims", ranges, NAMES):
            pass
        return reader

    def time_call(call):
        started_at = time.perf_counter()
        call()
        return f"{math.ceil(1e10 * (time.perf_counter() - started_at) / row_count) / 10:7.1f}"

    reader = read_rows(disk_cache := DiskCache(cache_directory, None))
    print("decode and save, ns per row:", time_call(lambda: reader.save_columns(lambda: None)))
    groups = list(data_directory.rglob("*.parquet")), list(cache_directory.iterdir())
    print("bytes per row:", [sum(p.stat().st_size for p in paths) / row_count for paths in groups])
    sources = {
        "parquet": read_rows,
        "loaded": lambda: read_rows(disk_cache, True),
        "mapped": lambda: check_mapped_files(cache_directory),
        "chosen": lambda: read_rows(disk_cache),
    }
    for is_evicted in (False, True):
        figures = {name: "" for name in sources}
        for name in [*sources] * 3:
            if is_evicted:
                evict_files(groups[0] + groups[1])
            figures[name] += time_call(sources[name])
        for name, text in figures.items():
            print(f"{'device' if is_evicted else 'page cache':11}{name:8}{text}")


if __name__ == "__main__":
    compile_kernels()
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as scratch_directory:
        measure_sources(Path(sys.argv[1]), Path(scratch_directory))
