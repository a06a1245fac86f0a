"""The size of a sketch of cluster scores, and its keyed rotation (see docs/covariance.md)."""

import hashlib
from dataclasses import dataclass, field

import numpy as np

from fewround.protocol.aggregate import FloatArray

MINIMUM_BUCKET_COUNT = 2**10  # of a sketch in which each cluster has its own
# With m buckets in all, a standard error has the relative deviation 1 / √(2m). 1% is five of those.
TOTAL_BUCKET_COUNT = 2**17
# A cluster has one bucket in each of 256 segments. Even if two clusters alone determine a standard
# error, 1% then takes six collisions of one sign, which are as rare as five deviations.
SEGMENT_BUCKET_COUNT = 2**9
_SKETCH_VALUE_LIMIT = 2**25  # of the one sketch that the coordinator holds at a time
# A dataset with more rows has more workers, so its replies are shorter.
_LARGE_ROW_COUNT = 2**30
_VALUE_LIMIT, _LARGE_VALUE_LIMIT = 2**21, 2**18  # of the buckets in a reply
_EXCHANGE_VALUE_LIMIT = 2**25  # of all replies, which the coordinator holds until the last arrives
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


def choose_bucket_count(parameter_count: int) -> int:
    """Return the buckets of one sketch. Independent sketches add up to `TOTAL_BUCKET_COUNT`."""
    return min(1 << (_SKETCH_VALUE_LIMIT // parameter_count).bit_length() - 1, TOTAL_BUCKET_COUNT)


def split_parameters(
    row_count: int, parameter_count: int, bucket_count: int, task_count: int = 1
) -> list[tuple[int, int]]:
    """Return the start and stop of the parameters whose buckets each exchange of a sketch sends."""
    limit = _VALUE_LIMIT if row_count < _LARGE_ROW_COUNT else _LARGE_VALUE_LIMIT
    size = max(min(limit, _EXCHANGE_VALUE_LIMIT // task_count), _LARGE_VALUE_LIMIT) // bucket_count
    return [(x, min(x + size, parameter_count)) for x in range(0, parameter_count, size)]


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
