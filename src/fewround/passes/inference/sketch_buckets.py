"""The addition of each cluster's score to one bucket in every segment of a sketch.

A *plane* has `LANE_COUNT` parameters, so that an addition is one vector. See journal/sandwich.md.
"""

import math
from typing import Any

import numpy as np
from numba import types

from fewround.columns.row_loops import mix_words
from fewround.jit import define_kernel
from fewround.kernels.intrinsics import advance_pointer, define_operation, get_pointer
from fewround.kernels.tile import COLUMN, allocate_aligned
from fewround.kernels.vector_ir import (
    LANE_COUNT,
    broadcast_scalar,
    load_vector,
    multiply_add,
    store_vector,
)
from fewround.model.sketch import SEGMENT_BUCKET_COUNT
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.hash_samples import Hashes

_TILE_SIZE = 2**15  # so many clusters repay the loading of all buckets from memory
_SEGMENTS_PER_WORD = 4  # each takes its sign and its bucket from 16 bits
_SIGNS = np.array([1.0, -1.0])


class SketchBuckets:
    """Sums by parameter, segment and bucket. `salt` selects each cluster's buckets and signs."""

    def __init__(self, parameter_count: int, segment_count: int, salt: int) -> None:
        if segment_count % _SEGMENTS_PER_WORD:
            raise ValueError(f"{segment_count=} is not a multiple of {_SEGMENTS_PER_WORD}")
        self._parameter_count, self._salt = parameter_count, salt
        plane_count = -(-parameter_count // LANE_COUNT)
        self._planes = _allocate_vectors(plane_count, segment_count, SEGMENT_BUCKET_COUNT)
        self._tiles = _allocate_vectors(plane_count, _TILE_SIZE)
        self._hashes, self._pending_count = np.empty(_TILE_SIZE, np.uint64), 0

    def add_scores(self, scores: FloatArray, hashes: Hashes) -> None:
        """`scores` is by parameter and cluster."""
        while count := min(len(hashes), _TILE_SIZE - self._pending_count):
            rows = slice(self._pending_count, self._pending_count + count)
            for index, tile in enumerate(self._tiles):
                lanes = scores[index * LANE_COUNT : (index + 1) * LANE_COUNT, :count]
                tile[rows, : len(lanes)] = lanes.T
            self._hashes[rows], self._pending_count = hashes[:count], rows.stop
            scores, hashes = scores[:, count:], hashes[count:]
            if self._pending_count == _TILE_SIZE:
                self._flush_tiles()

    def collect_sums(self) -> FloatArray:
        """Return a row for each parameter, with the buckets of all segments."""
        self._flush_tiles()
        lanes = self._planes.transpose(0, 3, 1, 2).reshape(len(self._planes) * LANE_COUNT, -1)
        return lanes[: self._parameter_count]

    def _flush_tiles(self) -> None:
        words, self._pending_count = self._hashes[: self._pending_count], 0
        for first in range(0, self._planes.shape[1], _SEGMENTS_PER_WORD):
            words = mix_words(words, self._salt)
            for tile, plane in zip(self._tiles, self._planes, strict=True):
                _add_signed_scores(tile, words, plane[first : first + _SEGMENTS_PER_WORD])


def _allocate_vectors(*shape: int) -> FloatArray:
    return allocate_aligned(math.prod(shape) * LANE_COUNT).reshape(*shape, LANE_COUNT)


@define_operation(types.void(COLUMN, COLUMN, types.float64))
def _add_multiple(builder: Any, sums: Any, values: Any, multiplier: Any) -> None:
    multipliers = broadcast_scalar(builder, multiplier, LANE_COUNT)
    total = multiply_add(
        builder, load_vector(builder, values), multipliers, load_vector(builder, sums)
    )
    store_vector(builder, sums, total)


@define_kernel
def _add_signed_scores(scores: FloatArray, words: Hashes, sums: FloatArray) -> None:
    bucket_count, first_sum = sums.shape[1], get_pointer(sums)
    for cluster in range(len(words)):
        score = advance_pointer(get_pointer(scores), cluster * LANE_COUNT)
        for segment in range(_SEGMENTS_PER_WORD):
            bits = np.intp(words[np.uintp(cluster)]) >> 16 * segment
            bucket = segment * bucket_count + (bits >> 1 & bucket_count - 1)
            _add_multiple(advance_pointer(first_sum, bucket * LANE_COUNT), score, _SIGNS[bits & 1])


def compile_sketch() -> None:
    SketchBuckets(1, _SEGMENTS_PER_WORD, 0).collect_sums()
