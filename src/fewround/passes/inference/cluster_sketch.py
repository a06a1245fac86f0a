"""The signed sketch of the scores of clusters, whose rows may span workers."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import numpy as np

from fewround.columns.operations import can_be_zero, get_values
from fewround.model.design.design import EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.model.sketch import SketchShape, find_leaves, sum_collisions
from fewround.passes.inference.clusters import HASH_BITS, ClusterRequest, encode_rows
from fewround.passes.inference.dense_sums import add_dense_group_scores, compute_dense_scores
from fewround.protocol.aggregate import FloatArray, Result
from fewround.protocol.hash_samples import Hashes
from fewround.protocol.rows import Batch

_SLOT_BITS = 5  # of the hash after a fine bucket's, whose distinct values bound its cluster count


@dataclass(slots=True)
class _Groups:
    """The signed scores of one thread's fine buckets or, if it is exact, of its clusters."""

    sums: FloatArray  # a row for each group, times the inverse information
    buckets: Hashes  # the fine bucket of each group, ascending
    row_counts: FloatArray  # of the informative rows in each fine bucket
    cluster_counts: FloatArray  # a lower bound on the clusters of those rows


class _ScoresRequest(ClusterRequest[Result], frozen=True):
    estimate: FloatArray
    inverse_information: FloatArray  # maps a score in working parameters to coefficients
    shape: SketchShape
    is_dense: bool  # a recomputation has no kernels, and an independent hash function

    def add_groups(self, result: Result, groups: _Groups) -> None:
        raise NotImplementedError

    def _get_functions(self) -> tuple[Callable[..., FloatArray], Callable[..., None]]:
        if self.is_dense:
            return compute_dense_scores, add_dense_group_scores
        from fewround.kernels.scores import add_group_scores, compute_scores

        return compute_scores, add_group_scores

    @contextmanager
    def accumulate(self, result: Result, row_count: int) -> Iterator[Callable[[Batch], None]]:
        design, bucket_count, shift = self.design, 2**self.shape.depth, HASH_BITS - self.shape.depth
        encoder = Encoder(design, checks_values=False)
        compute_scores, add_group_scores = self._get_functions()
        sums = np.zeros((len(self.estimate) + 1, bucket_count))
        row_counts = np.zeros(bucket_count)
        is_slot_used = np.zeros(bucket_count << _SLOT_BITS, np.bool_)
        retained: list[tuple[EncodedBatch, FloatArray, Hashes]] = []

        def add_batch(batch: Batch) -> None:
            if not (rows := encode_rows(encoder, batch)).row_count:
                return
            hashes = self.hash_clusters(batch, int(self.is_dense))
            scores = compute_scores(design, self.estimate, rows)
            scores.view(np.uint64)[:] ^= hashes << np.uint64(63)  # the sign bit
            buckets = (hashes >> np.uint64(shift)).astype(np.uint32)
            counted: Any = slice(None)
            if can_be_zero(rows.exposure) or can_be_zero(rows.weights):  # in a design of 0.3.0
                factors = filter(None, (rows.exposure, rows.weights))
                counted = np.logical_and.reduce([get_values(role) > 0 for role in factors])
            row_counts[:] += np.bincount(buckets[counted], minlength=bucket_count)
            is_slot_used[hashes[counted].view(np.int64) >> (shift - _SLOT_BITS)] = True
            if self.shape.is_locally_exact:
                retained.append((rows, scores, hashes))
            else:
                add_group_scores(design, rows, scores, buckets, sums)

        yield add_batch
        group_buckets = np.arange(bucket_count, dtype=np.uint64)
        if retained:
            clusters = np.unique(np.concatenate([hashes for *_, hashes in retained]))
            sums, group_buckets = np.zeros((len(sums), len(clusters))), clusters >> np.uint64(shift)
            for rows, scores, hashes in retained:
                indices = np.searchsorted(clusters, hashes).astype(np.uint32)
                add_group_scores(design, rows, scores, indices, sums)
        if row_counts.any():
            group_sums = sums[:-1].T @ self.inverse_information.T
            cluster_counts = is_slot_used.reshape(bucket_count, -1).sum(axis=1, dtype=np.float64)
            self.add_groups(result, _Groups(group_sums, group_buckets, row_counts, cluster_counts))


@dataclass(slots=True)
class Sketch:
    """All fields are in the user's coefficients. `model.sketch` describes the buckets."""

    fine: FloatArray
    coarse: FloatArray
    correction: FloatArray  # Σ over threads of the products of their groups, less their leaves'
    squares: FloatArray  # the argument of `sum_collisions`
    corrected_collisions: FloatArray  # those that `correction` removes


class SketchRequest(_ScoresRequest[Sketch], frozen=True):
    def create_result(self) -> Sketch:
        size, shape = len(self.estimate), self.shape
        row_counts = (2**shape.depth, 2 ** (shape.coarse_depth + 1), size, shape.depth + 1)
        fine, coarse, correction, squares = (np.zeros((count, size)) for count in row_counts)
        return Sketch(fine, coarse, correction, squares, np.zeros(size))

    def add_groups(self, result: Sketch, groups: _Groups) -> None:
        leaves = find_leaves(self.shape, groups.row_counts, groups.cluster_counts)[groups.buckets]
        starts = np.flatnonzero(np.diff(leaves, prepend=0))
        leaves, sums = leaves[starts], np.add.reduceat(groups.sums, starts)
        is_fine = leaves >= len(result.fine)
        result.fine[leaves[is_fine] - len(result.fine)] = sums[is_fine]
        result.coarse[leaves[~is_fine]] = sums[~is_fine]
        if len(sums) < len(groups.sums):
            result.correction = groups.sums.T @ groups.sums - sums.T @ sums
        depths = np.frexp(leaves)[1] - 1
        result.squares = (depths == np.arange(len(result.squares))[:, None]) @ np.square(sums)
        result.corrected_collisions = sum_collisions(self.shape, result.squares)


class SketchProductRequest(_ScoresRequest[FloatArray], frozen=True):
    """The product of the fine buckets of all rows with `totals`. No bucket leaves a worker."""

    totals: FloatArray  # the result of `sum_overlapping_buckets`

    def create_result(self) -> FloatArray:
        return np.zeros((len(self.estimate),) * 2)

    def add_groups(self, result: FloatArray, groups: _Groups) -> None:
        result += groups.sums.T @ self.totals[groups.buckets]
