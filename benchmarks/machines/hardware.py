"""Prints the speeds of one core that bound a worker, as JSON."""

import hashlib
import json
import os
import sys
import time
from pathlib import Path

import numpy as np
import zstandard


def measure_rate(function, amount):
    seconds = []
    for _ in range(3):
        started_at = time.perf_counter()
        function()
        seconds.append(time.perf_counter() - started_at)
    return round(amount / min(seconds) / 1e9, 2)


def read_uncached(paths):
    for path in paths:
        with path.open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            while file.read(2**20):
                pass


def main():
    paths = sorted(Path(sys.argv[1]).rglob("*.parquet"))[:8]
    words, matrix = np.ones(2**25, np.uint64), np.ones((768, 768))
    content = np.random.default_rng(0).zipf(1.5, 2**25).astype(np.uint8).tobytes()
    compressed = zstandard.compress(content, 1)
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    os.sync()
    rates = {
        "processor": next(x.partition(": ")[2] for x in lines if x.startswith("model name")),
        "has_avx512": any("avx512f" in line for line in lines),
        "memory_gb_s": measure_rate(words.max, words.nbytes),
        "gflop_s": measure_rate(lambda: matrix @ matrix, 2 * 768**3),
        "sha256_gb_s": measure_rate(lambda: hashlib.sha256(content), len(content)),
        "zstd_gb_s": measure_rate(lambda: zstandard.decompress(compressed), len(content)),
        "disk_gb_s": measure_rate(
            lambda: read_uncached(paths), sum(p.stat().st_size for p in paths)
        ),
    }
    print(json.dumps(rates))


if __name__ == "__main__":
    main()
