"""A signed sketch of cluster scores whose buckets form a binary tree (see docs/covariance.md).

The leading bits of a cluster's hash select its bucket, and the last bit its sign. A worker sends
the leaves of the deepest tree that `find_leaves` allows. A fit uses one hash function, so each row
is in one leaf, and no combination of leaves isolates a cluster. Bucket b of depth d has the index
2**d + b.
"""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.protocol.aggregate import FloatArray

MINIMUM_BUCKET_ROW_COUNT, MINIMUM_BUCKET_CLUSTER_COUNT = 10, 5
# A bucket with 250 rows, or 1% of the pooled rows, may have fewer clusters, such as one region.
_LARGE_BUCKET_ROW_COUNT, _LARGE_BUCKET_SHARE = 250, 0.01
_MAXIMUM_DEPTH = 12  # 4,096 buckets: standard errors have a relative deviation of 1.1%
_MINIMUM_LARGE_DEPTH = 10
_EXACT_VALUE_LIMIT = 2**24  # of the cluster scores that one thread holds
# From these row counts on, a dataset has tens and hundreds of workers, so replies are shorter.
_MEDIUM_ROW_COUNT, _LARGE_ROW_COUNT = 2**22, 2**30
_VALUE_LIMIT, _LARGE_VALUE_LIMIT = 2**21, 2**18  # of the fine buckets in a reply

IndexArray = NDArray[np.intp]


class SketchShape(Struct, frozen=True):
    depth: int  # of the fine buckets
    coarse_depth: int  # every other leaf has at most this depth
    is_locally_exact: bool  # products within a worker come from clusters, not fine buckets
    is_refined: bool  # a second exchange gives each product of two leaves the deeper one's depth
    large_bucket_row_count: int = _LARGE_BUCKET_ROW_COUNT

    @property
    def base_probability(self) -> float:
        """The probability that two clusters on one worker share a bucket."""
        return 0.0 if self.is_locally_exact else 0.5**self.depth


def choose_shape(row_count: int, parameter_count: int) -> SketchShape:
    """The shape depends on the pooled counts alone, and not on the split of the rows."""
    if row_count >= _LARGE_ROW_COUNT:
        depth = max((_LARGE_VALUE_LIMIT // parameter_count).bit_length() - 1, _MINIMUM_LARGE_DEPTH)
        depth = min(depth, _MAXIMUM_DEPTH)
        return SketchShape(depth, depth - 5, is_locally_exact=False, is_refined=False)
    depth = min((_VALUE_LIMIT // parameter_count).bit_length() - 1, _MAXIMUM_DEPTH)
    depth = max(min(depth, row_count.bit_length() - 2), 1)
    is_small = row_count * parameter_count <= _EXACT_VALUE_LIMIT and row_count <= 2**18
    coarse_depth = depth - (1 if row_count < _MEDIUM_ROW_COUNT else 3)
    large_count = min(round(_LARGE_BUCKET_SHARE * row_count), _LARGE_BUCKET_ROW_COUNT)
    return SketchShape(depth, coarse_depth, is_small, True, large_count)


def find_leaves(
    shape: SketchShape, row_counts: FloatArray, cluster_counts: FloatArray
) -> IndexArray:
    """Return the index of the leaf that contains each fine bucket, given the counts of each.

    A bucket is split only if each part is empty, or has the minimum rows and either the minimum
    clusters or `shape.large_bucket_row_count` rows.
    """
    buckets = np.arange(len(row_counts))
    leaves, is_open = np.ones(len(buckets), np.intp), np.ones(len(buckets), np.bool_)
    parent_depth = 0
    for depth in (*range(1, shape.coarse_depth + 1), shape.depth):
        counts = row_counts.reshape(2**depth, -1).sum(axis=1)
        is_safe = cluster_counts.reshape(2**depth, -1).sum(axis=1) >= MINIMUM_BUCKET_CLUSTER_COUNT
        is_safe |= counts >= shape.large_bucket_row_count
        is_safe = (counts == 0) | (is_safe & (counts >= MINIMUM_BUCKET_ROW_COUNT))
        is_divisible = is_safe.reshape(2**parent_depth, -1).all(axis=1)
        is_open &= is_divisible[buckets >> (shape.depth - parent_depth)]
        leaves = np.where(is_open, 2**depth + (buckets >> (shape.depth - depth)), leaves)
        parent_depth = depth
    return leaves


def multiply_buckets(shape: SketchShape, coarse: FloatArray, fine: FloatArray) -> FloatArray:
    """Return the sum of the outer products of all pairs of buckets that overlap."""
    product, deeper = fine.T @ fine, fine
    for depth in range(shape.coarse_depth, -1, -1):
        buckets = coarse[2**depth : 2 ** (depth + 1)]
        deeper = deeper.reshape(2**depth, -1, fine.shape[1]).sum(axis=1)
        product += buckets.T @ (buckets + deeper) + deeper.T @ buckets
        deeper = deeper + buckets
    return np.asarray(product)


def sum_overlapping_buckets(shape: SketchShape, coarse: FloatArray, fine: FloatArray) -> FloatArray:
    """Return, for each fine bucket, its sum with every coarse bucket that contains it."""
    buckets = np.arange(len(fine)) + len(fine)
    depths = range(shape.coarse_depth + 1)
    return np.asarray(fine + sum(coarse[buckets >> (shape.depth - depth)] for depth in depths))


def sum_collisions(shape: SketchShape, squares: FloatArray) -> FloatArray:
    """Return half the variance that collisions beyond `base_probability` add to each variance.

    `squares` has the sum of the squared leaves of each depth, for each coefficient.
    """
    probabilities = 0.5 ** np.arange(len(squares)) - shape.base_probability
    # The leaves whose product with a leaf of each depth is taken at that depth.
    others = np.cumsum(squares, axis=0) if shape.is_refined else np.cumsum(squares[::-1], 0)[::-1]
    return np.asarray(probabilities @ (squares * (2 * others - squares)))
