"""`exp` and `log` without branches or calls, so that loops over them vectorize.

The relative error of each is below 1e-15.
"""

import math
from typing import Any

import numpy as np

from fewround.kernels.jit import define_inline
from fewround.model.families import TINY

_LOG2_HIGH = float(np.float32(math.log(2.0)))  # its product with an exponent is exact
_LOG2_LOW = -1.904654299957768e-09  # log(2) - _LOG2_HIGH
_LOG2_E = 1.0 / math.log(2.0)
_MANTISSA_BITS = 52
_BIAS = 1023
# Adding this rounds to an integer, and leaves its biased exponent in the low bits of the sum.
_ROUNDER = 2.0**_MANTISSA_BITS + _BIAS
_INTEGER_BITS = int(np.float64(2.0**_MANTISSA_BITS).view(np.int64))
_ROOT_BITS = int(np.float64(1.0).view(np.int64) - np.float64(math.sqrt(0.5)).view(np.int64))
_TAYLOR = tuple(1.0 / math.factorial(degree) for degree in range(13))


@define_inline
def compute_exp(value: Any) -> Any:
    """Return exp(value): infinite above 709.4, and no less than exp(-708)."""
    value = -708.0 if value < -708.0 else value
    value = 710.0 if value > 710.0 else value
    rounded = np.float64(value * _LOG2_E + _ROUNDER)
    exponent = rounded - _ROUNDER
    x = (value - exponent * _LOG2_HIGH) - exponent * _LOG2_LOW  # |x| <= log(2) / 2
    c, z = _TAYLOR, x * x
    even = c[2] + z * (c[4] + z * (c[6] + z * (c[8] + z * (c[10] + z * c[12]))))
    odd = c[3] + z * (c[5] + z * (c[7] + z * (c[9] + z * c[11])))
    power = np.int64(rounded.view(np.int64) << _MANTISSA_BITS).view(np.float64)
    return (1.0 + (x + z * (even + x * odd))) * power


@define_inline
def compute_log(value: Any) -> Any:
    """Return log(max(value, TINY)) for a finite value."""
    bits = np.float64(value if value > TINY else TINY).view(np.int64)
    biased = (bits + _ROOT_BITS) >> _MANTISSA_BITS
    exponent = np.int64(biased | _INTEGER_BITS).view(np.float64) - _ROUNDER
    # The mantissa is in [sqrt(1/2), sqrt(2)), and its logarithm is 2 atanh(x).
    mantissa = np.int64(bits - ((biased - _BIAS) << _MANTISSA_BITS)).view(np.float64)
    x = (mantissa - 1.0) / (mantissa + 1.0)
    z = x * x
    w = z * z
    even = 2.0 + w * (2 / 5 + w * (2 / 9 + w * (2 / 13 + w * (2 / 17))))
    odd = 2 / 3 + w * (2 / 7 + w * (2 / 11 + w * (2 / 15 + w * (2 / 19))))
    return exponent * math.log(2.0) + x * (even + z * odd)
