"""The bytes that Python and NumPy allocate in a call."""

import gc
import tracemalloc
from typing import Any, NamedTuple


class Allocations(NamedTuple):
    result: Any
    retained_bytes: int
    peak_bytes: int


def measure_allocations(function, *arguments):
    """Call the kernels once before, since a compilation allocates too."""
    tracemalloc.start()
    try:
        result = function(*arguments)
        gc.collect()
        return Allocations(result, *tracemalloc.get_traced_memory())
    finally:
        tracemalloc.stop()
