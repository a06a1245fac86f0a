"""The size of a sketch of cluster scores, and its keyed rotation (see docs/covariance.md)."""

import hashlib
from dataclasses import dataclass, field

import numpy as np

from fewround.protocol.aggregate import FloatArray

# With m buckets, a standard error has the relative deviation 1 / √(2m): 0.55% to 2.2%.
MINIMUM_BUCKET_COUNT, _MAXIMUM_BUCKET_COUNT = 2**10, 2**14
# A cluster has a bucket in each section, so that a collision of two large scores counts less.
SECTION_BUCKET_COUNT = 2**12
# A dataset with more rows has more workers, so its replies are shorter.
_ROW_BUCKET_LIMIT, _LARGE_ROW_COUNT = 2**34, 2**30
_VALUE_LIMIT, _LARGE_VALUE_LIMIT = 2**21, 2**18  # of the buckets in a reply
_ROTATION_ROUND_COUNT = 3


@dataclass(frozen=True, slots=True)
class SketchKey:
    """The secret that all workers share, and that no coordinator has."""

    secret: bytes = field(repr=False)

    @property
    def fingerprint(self) -> str:
        """The start of the `sha256sum` of a file with `secret` on one line."""
        return hashlib.sha256(self.secret + b"\n").hexdigest()[:12]

    def derive_bytes(self, context: bytes, byte_count: int) -> bytes:
        return hashlib.shake_256(self.secret + b"\0" + context).digest(byte_count)


def choose_bucket_count(row_count: int, parameter_count: int) -> int:
    """Return a power of two that depends on the pooled counts, and not on the split of the rows."""
    value_limit = _VALUE_LIMIT if row_count < _LARGE_ROW_COUNT else _LARGE_VALUE_LIMIT
    count = max(_ROW_BUCKET_LIMIT // max(row_count, 1), SECTION_BUCKET_COUNT)
    count = min(count, value_limit // parameter_count, _MAXIMUM_BUCKET_COUNT)
    return 1 << max(count, MINIMUM_BUCKET_COUNT).bit_length() - 1


def rotate_buckets(sums: FloatArray, key: SketchKey, context: bytes) -> FloatArray:
    """Apply to each row of `sums` the orthogonal transform that `key` and `context` select.

    A round permutes the buckets, gives them signs, and takes the unitary Fourier transform of
    adjacent pairs as complex numbers.
    """
    stream = key.derive_bytes(b"rotation" + context, 8 * _ROTATION_ROUND_COUNT * sums.shape[1])
    for words in np.frombuffer(stream, "<u8").reshape(_ROTATION_ROUND_COUNT, -1):
        sums = sums.take(np.argsort(words, kind="stable"), axis=1)
        sums *= 1.0 - 2.0 * (words & np.uint64(1))
        sums = np.fft.fft(sums.view(np.complex128), norm="ortho").view(np.float64)
    return sums
