"""Times one pass over a worker's columns from each source. See journal/columns-on-disk.md.

    python experiments/disk_cache.py DATA_ROOT/worker-000 SCRATCH_DIRECTORY

`mapped` is a rejected design: it checks the disk cache's files through `mmap`, without a copy.
`loaded` always copies them, and `chosen` is a worker's own choice between them and Parquet.
The slow disk is a model on top of the real one: it serves whole files at 125 MiB/s, in the order of
their first requests, which include prefetching, and a read sleeps until its file has been served.
"""

import math
import mmap
import os
import re
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import xxhash

from fewround.storage import checksums, disk_cache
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


def simulate_slow_disk(stack):
    served_at = {}  # by inode

    def request_file(file, waits):
        status = os.stat(file)  # noqa: PTH116
        if status.st_ino not in served_at:
            start_time = max([time.perf_counter(), *served_at.values()])
            served_at[status.st_ino] = start_time + status.st_size / (125 * 2**20)
        return served_at[status.st_ino] if waits else 0

    def add_delay(module, name, waits):
        function = getattr(module, name)

        def call_slowly(file, *arguments):
            deadline, result = request_file(file, waits), function(file, *arguments)
            time.sleep(max(deadline - time.perf_counter(), 0))
            return result

        stack.enter_context(patch.object(module, name, call_slowly))

    add_delay(os, "posix_fadvise", False)
    add_delay(checksums, "_read_extents", True)
    add_delay(disk_cache, "read_cache_file", True)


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

    def read_rows(cache=None, is_forced=False):
        reader = BlockReader(scanner, 0, disk_cache=cache)
        if is_forced:
            reader.loads._add_credit = lambda _: None
        for _ in iterate_merged_batches(reader, "claims", ranges, NAMES):
            pass
        return reader

    def time_call(call):
        started_at = time.perf_counter()
        call()
        return f"{math.ceil(1e10 * (time.perf_counter() - started_at) / row_count) / 10:7.1f}"

    reader = read_rows(cache := DiskCache(cache_directory, None))
    print("decode and save, ns per row:", time_call(lambda: reader.save_columns(lambda: None)))
    groups = list(data_directory.rglob("*.parquet")), list(cache_directory.iterdir())
    print("bytes per row:", [sum(p.stat().st_size for p in paths) / row_count for paths in groups])
    sources = {
        "parquet": read_rows,
        "loaded": lambda: read_rows(cache, True),
        "mapped": lambda: check_mapped_files(cache_directory),
        "chosen": lambda: read_rows(cache),
    }
    for medium in ("page cache", "this disk", "125 MiB/s"):
        figures = {name: "" for name in sources if (name, medium) != ("mapped", "125 MiB/s")}
        for name in [*figures] * 3:
            if medium != "page cache":
                evict_files(groups[0] + groups[1])
            with ExitStack() as stack:
                if medium == "125 MiB/s":
                    simulate_slow_disk(stack)
                figures[name] += time_call(sources[name])
        for name, text in figures.items():
            print(f"{medium:11}{name:8}{text}")


if __name__ == "__main__":
    compile_kernels()
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as scratch_directory:
        measure_sources(Path(sys.argv[1]), Path(scratch_directory))
