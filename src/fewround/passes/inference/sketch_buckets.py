"""The addition of each cluster's score to one bucket in every segment of a sketch."""

import numpy as np

from fewround.columns.row_loops import mix_words
from fewround.jit import define_kernel
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.hash_samples import Hashes

_TILE_VALUE_COUNT = 2**15  # of the scores that stay in the CPU cache for all segments
_MINIMUM_TILE_SIZE = 2**12
_SEGMENTS_PER_WORD = 4  # each takes its sign and its bucket from 16 bits


def add_to_segments(scores: FloatArray, hashes: Hashes, salt: int, sums: FloatArray) -> None:
    """`scores` is by cluster and parameter, and `sums` by segment, bucket and parameter."""
    tile_size = max(_TILE_VALUE_COUNT // scores.shape[1], _MINIMUM_TILE_SIZE)
    for start in range(0, len(hashes), tile_size):
        words, tile = hashes[start : start + tile_size], scores[start : start + tile_size]
        for index in range(0, len(sums), _SEGMENTS_PER_WORD):
            words = mix_words(words, salt)
            _add_signed_scores(tile, words, sums[index : index + _SEGMENTS_PER_WORD])


@define_kernel
def _add_signed_scores(scores: FloatArray, words: Hashes, sums: FloatArray) -> None:
    mask = np.uint64(sums.shape[1] - 1)
    for segment in range(sums.shape[0]):
        for cluster in range(len(words)):
            bits = words[cluster] >> np.uint64(16 * segment)
            bucket, sign = bits >> np.uint64(1) & mask, 1.0 - 2.0 * np.int64(bits & np.uint64(1))
            for parameter in range(scores.shape[1]):
                sums[segment, bucket, parameter] += sign * scores[cluster, parameter]


def compile_sketch() -> None:
    add_to_segments(np.zeros((1, 1)), np.zeros(1, np.uint64), 0, np.zeros((1, 1, 1)))
