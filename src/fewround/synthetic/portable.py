"""Elementary functions whose results have the same bits on every CPU.

Machines generate replicas of a file independently, and replicas must be byte-identical. NumPy's
`exp` and `log` select an implementation by instruction set and differ in the last bit. These
functions use only operations that IEEE 754 rounds exactly, each as a separate ufunc call, so
that none can be fused with another.
"""

import numpy as np

from fewround.protocol.aggregate import FloatArray

LOG_TWO = 0.6931471805599453


def compute_exponential(values: FloatArray) -> FloatArray:
    """Return exp(values) to a relative 1e-13, by a Taylor series after range reduction."""
    exponents = np.rint(values / LOG_TWO)
    remainders = values - exponents * LOG_TWO
    series = np.ones_like(values)
    for degree in range(11, 0, -1):
        series *= remainders
        series *= 1 / degree
        series += 1
    return np.ldexp(series, exponents.astype(np.int32))


def compute_logarithm(values: FloatArray) -> FloatArray:
    """Return log(values) to an absolute 1e-13, by the series of 2 atanh((m - 1) / (m + 1))."""
    mantissas, exponents = np.frexp(values)
    ratios = (mantissas - 1) / (mantissas + 1)
    series = np.zeros_like(values)
    for degree in range(29, 0, -2):
        series = series * ratios * ratios + 1 / degree
    logarithms: FloatArray = 2 * ratios * series + exponents * LOG_TWO
    return logarithms
