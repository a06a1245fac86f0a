"""Compilation of the code that requests run."""

import functools

import scipy.special  # noqa: F401  # the families import it on first use, which a job would wait for

from fewround.columns.row_loops import compile_row_loops
from fewround.kernels import compilation
from fewround.node import limit_library_threads
from fewround.passes.histograms import compile_histograms
from fewround.storage.compilation import compile_decoders


@functools.cache
def compile_kernels() -> None:
    """Compile or load all Numba code, so that no job waits for it. No thread is started."""
    limit_library_threads()
    compile_decoders()
    compile_histograms()
    compile_row_loops()
    compilation.compile_kernels()
