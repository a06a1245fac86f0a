"""Compilation of the code that requests run: once for each machine, on several cores.

As a program, it is a child process that compiles the share `INDEX` of `COUNT` into the cache.
"""

import fcntl
import functools
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

import scipy.special  # noqa: F401  # the families import it on first use, which a job would wait for
import structlog

from fewround.blocks.decoding.compilation import compile_metadata_parsers, compile_page_decoders
from fewround.columns.hash_loops import compile_hash_loops
from fewround.columns.row_loops import compile_row_loops
from fewround.expressions.splines import compile_splines
from fewround.jit import get_cache_directory, read_cache_entry, write_cache_entry
from fewround.kernels.compilation import (
    compile_fused_loops,
    compile_losses,
    compile_predictor,
    compile_sums,
)
from fewround.kernels.level_sums import compile_level_sums
from fewround.kernels.partition import compile_partition
from fewround.kernels.sparse_factors import compile_sparse_factors
from fewround.kernels.variances import compile_variance_products
from fewround.node import limit_library_threads
from fewround.passes.binding.quantiles import compile_quantiles
from fewround.passes.histograms import compile_histograms
from fewround.passes.inference.sketch_buckets import compile_sketch
from fewround.passes.refit.deliveries import compile_deliveries
from fewround.passes.review.impact_loops import compile_impact_loops
from fewround.resources import count_usable_cores
from fewround.segments.compilation import compile_merging, compile_packing
from fewround.segments.sampling import compile_sampling

# In an order that gives two processes, or one for each step, shares of similar duration.
_STEPS = (
    compile_page_decoders,
    compile_sums,
    compile_row_loops,
    compile_metadata_parsers,
    compile_fused_loops,
    compile_merging,
    compile_packing,
    compile_hash_loops,
    compile_histograms,
    compile_predictor,
    compile_losses,
    compile_splines,
    compile_quantiles,
    compile_sampling,
    compile_deliveries,
    compile_partition,
    compile_sketch,
    compile_impact_loops,
    compile_level_sums,
    compile_variance_products,
    compile_sampling,
    compile_deliveries,
    compile_sparse_factors,
)
_MAXIMUM_PROCESS_COUNT = 6
_CHILD_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1"}  # its idle threads spin after the import
_INDEX_NAME = "index"  # lists the entries of a complete cache
_LOCK_TIMEOUT_SECONDS = 120.0  # the process that holds the lock may be paused
_LOCK_POLL_SECONDS = 0.05


def log_notice(text: str) -> None:
    structlog.get_logger().info("compiling", detail=text)


def compile_kernels(on_notice: Callable[[str], None] = log_notice) -> None:
    """Compile or load all Numba code, so that no job waits for it. No thread is started."""
    limit_library_threads()
    if not _load_kernels.cache_info().currsize and not _is_cache_complete():
        _fill_cache(on_notice)
    _load_kernels()


@functools.cache
def _load_kernels() -> None:
    _compile_share(0, 1)


def _compile_share(index: int, count: int) -> None:
    for compile_step in _STEPS[index::count]:
        compile_step()


def _is_cache_complete() -> bool:
    index = read_cache_entry(_INDEX_NAME)
    return bool(index and all(map(read_cache_entry, index.decode().splitlines())))


def _fill_cache(on_notice: Callable[[str], None]) -> None:
    directory = get_cache_directory()
    if not write_cache_entry("write-test", b""):
        on_notice(
            f"Compiling the kernels for this process only, because {directory} is not writable. "
            "Set NUMBA_CACHE_DIR to a writable directory to compile them once."
        )
        return
    on_notice(f"Compiling the kernels into {directory}, once for this machine (5 to 30 s)")
    with _lock_cache():
        if _is_cache_complete():
            return
        count = min(count_usable_cores(), _MAXIMUM_PROCESS_COUNT)
        with ExitStack() as children:  # the caller compiles whatever a failed child leaves out
            for index in range(1, count):
                command = [sys.executable, "-P", "-m", __name__, str(index), str(count)]
                children.enter_context(
                    subprocess.Popen(command, env=os.environ | _CHILD_ENVIRONMENT)
                )
            _compile_share(0, count)
        names = (path.name for path in directory.glob("*.nbc") if read_cache_entry(path.name))
        write_cache_entry(_INDEX_NAME, "\n".join(names).encode())


@contextmanager
def _lock_cache() -> Iterator[None]:
    """The lock only avoids repeated work, so the block also runs if it cannot be acquired."""
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    with ExitStack() as stack:
        with suppress(OSError):
            file = stack.enter_context((get_cache_directory() / "lock").open("a"))
            while time.monotonic() < deadline:
                with suppress(BlockingIOError):
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                time.sleep(_LOCK_POLL_SECONDS)
        yield


if __name__ == "__main__":
    _compile_share(int(sys.argv[1]), int(sys.argv[2]))
    os._exit(0)  # finalizing LLVM's modules would delay the parent
