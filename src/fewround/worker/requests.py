"""The computations that a worker accepts, and their compilation."""

import functools
import operator

import scipy.special  # noqa: F401  # the families import it on first use, which a job would wait for

import fewround.estimation.requests  # each of these modules defines requests
import fewround.model.requests
import fewround.review.recomputation
import fewround.review.requests  # noqa: F401
from fewround.blocks.compilation import compile_decoders
from fewround.kernels import compilation
from fewround.model.row_loops import compile_row_loops
from fewround.node import limit_library_threads
from fewround.protocol.codec import create_decoder
from fewround.protocol.exchange import Request
from fewround.review.histograms import compile_histograms


def _list_subclasses(base: type[Request]) -> list[type[Request]]:
    return [found for child in base.__subclasses__() for found in (child, *_list_subclasses(child))]


decode_request = create_decoder(functools.reduce(operator.or_, _list_subclasses(Request))).decode


@functools.cache
def compile_kernels() -> None:
    """Compile or load all Numba code, so that no job waits for it. No thread is started."""
    limit_library_threads()
    compile_decoders()
    compile_histograms()
    compile_row_loops()
    compilation.compile_kernels()
