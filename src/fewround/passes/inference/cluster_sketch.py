"""The keyed sketch of the scores of clusters, whose rows may span workers."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from fewround.errors import RefusalError
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder, limit_batch_rows, slice_batch
from fewround.model.sketch import SEGMENT_BUCKET_COUNT, SketchKey, rotate_buckets
from fewround.passes.contract import ColumnRequest
from fewround.passes.inference.clusters import ClusterRequest
from fewround.passes.inference.dense_sums import add_dense_group_scores, compute_dense_scores
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.hash_samples import Hashes
from fewround.protocol.rows import Batch

_MINIMUM_KEY_LENGTH = 32
_BATCH_VALUE_LIMIT = 2**21  # of the scores of a batch's clusters


def read_sketch_key(path: str | None = None) -> SketchKey:
    """Return the key in a worker's `sketch_key_file`. A request without one is refused."""
    if path is None:
        problem = "has no sketch_key_file in its worker.toml"
    else:
        try:
            if len(secret := Path(path).read_bytes().strip()) >= _MINIMUM_KEY_LENGTH:
                return SketchKey(secret)
            problem = f"has fewer than {_MINIMUM_KEY_LENGTH} characters in its sketch_key_file"
        except OSError as error:
            problem = f"cannot read its sketch_key_file ({error.strerror})"
    message = (
        f"Clustered errors need a key that all workers share, but a worker {problem}. Run"
        " `fewround init` again, copy its worker/ directory to every worker, and restart them."
    )
    raise RefusalError("invalid_configuration", message)


@dataclass(slots=True)
class Sketch:
    """`buckets` has a row for each working parameter in the request's `parameter_range`."""

    buckets: FloatArray  # the rotated sums of the signed scores in each bucket
    products: FloatArray  # of the scores of each task's own clusters, if `is_small`
    task_count: int  # of those with selected rows
    key_fingerprints: set[Label]


class TaskCountRequest(ColumnRequest[FloatArray], frozen=True):
    """The number of results that an exchange adds up. It reads no column."""

    def create_result(self) -> FloatArray:
        return np.zeros(1)

    def list_columns(self) -> list[str]:
        return []

    def add_batch(self, result: FloatArray, batch: Batch) -> None:
        result[0] = 1


class SketchRequest(ClusterRequest[Sketch], frozen=True):
    """A worker runs it as a `KeyedSketchRequest`."""

    estimate: FloatArray
    bucket_count: int
    cluster_hashes: tuple[int, ...]  # ascending; if not empty, each cluster has its own bucket
    is_small: bool  # a task can hold the scores of all clusters
    parameter_range: tuple[int, int]
    sketch_index: int  # selects the hash of the clusters

    def create_result(self) -> Sketch:
        size, (start, stop) = len(self.estimate), self.parameter_range
        products = np.zeros((size, size) if self.is_small else 0)
        return Sketch(np.zeros((stop - start, self.bucket_count)), products, 0, set())

    def bind_key(self, get_key: Callable[[], SketchKey]) -> "KeyedSketchRequest":
        return KeyedSketchRequest(**msgspec.structs.asdict(self), key=get_key())


class KeyedSketchRequest(SketchRequest, frozen=True):
    """It is not in the registry, so it is never part of a message."""

    key: SketchKey

    def _get_functions(self) -> tuple[Callable[..., FloatArray], Callable[..., None]]:
        if self.is_recomputation:
            return compute_dense_scores, add_dense_group_scores
        from fewround.kernels.scores import add_group_scores, compute_scores

        return compute_scores, add_group_scores

    @contextmanager
    def accumulate(self, result: Sketch, row_count: int) -> Iterator[Callable[[Batch], None]]:
        from fewround.passes.inference.sketch_buckets import SketchBuckets

        design, encoder = self.design, Encoder(self.design, checks_values=False)
        compute_scores, add_group_scores = self._get_functions()
        known_hashes = np.array(self.cluster_hashes, np.uint64)
        # The salt is independent of `estimate`, so that a repeated fit has the same collisions.
        label = b"salt %d %d" % (self.is_recomputation, self.sketch_index)
        salt = int.from_bytes(self.key.derive_bytes(label, 7), "little")
        selected = _select_parameters(design, range(*self.parameter_range))
        size = len(selected.parameter_names)
        exact_buckets = np.zeros((size, self.bucket_count if len(known_hashes) else 0))
        segment_count = 0 if len(known_hashes) else self.bucket_count // SEGMENT_BUCKET_COUNT
        buckets = SketchBuckets(size, segment_count, salt)
        retained: list[tuple[EncodedBatch, FloatArray, Hashes]] = []

        def add_batch(batch: Batch) -> None:
            if not (rows := encoder.encode_valid_batch(batch)).row_count:
                return
            hashes = self.hash_clusters(batch, 0 if self.cluster_hashes else salt)
            scores = compute_scores(design, self.estimate, rows)
            clusters, indices = np.unique(hashes, return_inverse=True)
            sums = np.zeros((size + 1, len(clusters)))
            add_group_scores(selected, rows, scores, indices.astype(np.uint32), sums)
            has_score = sums[:-1].any(axis=0)
            clusters, sums = clusters[has_score], sums[:-1].compress(has_score, axis=1)
            if len(known_hashes):
                exact_buckets[:, known_hashes[:-1].searchsorted(clusters)] += sums
            else:
                buckets.add_scores(sums, clusters)
            result.task_count = 1
            if self.is_small:
                retained.append((rows, scores, hashes))

        def add_slices(batch: Batch) -> None:
            for part in slice_batch(batch, _BATCH_VALUE_LIMIT // size):
                add_batch(part)

        yield limit_batch_rows(add_slices, encoder)
        result.key_fingerprints.add(self.key.fingerprint)
        settings = (
            design.specification,
            self.bucket_count,
            label,
            self.estimate.tolist(),
        )
        context = msgspec.msgpack.encode(settings, order="deterministic")
        totals = exact_buckets if len(known_hashes) else buckets.collect_sums()
        result.buckets = rotate_buckets(totals, self.key, context)
        if not len(known_hashes):
            result.buckets *= (SEGMENT_BUCKET_COUNT / self.bucket_count) ** 0.5
        if retained:
            clusters = np.unique(np.concatenate([hashes for *_, hashes in retained]))
            sums = np.zeros((len(self.estimate) + 1, len(clusters)))
            for rows, scores, hashes in retained:
                indices = clusters.searchsorted(hashes).astype(np.uint32)
                add_group_scores(design, rows, scores, indices, sums)
            result.products = sums[:-1] @ sums[:-1].T


def _select_parameters(design: Design, indices: range) -> Design:
    """Return `design` with only the parameters `indices`, which count from 0."""
    terms = []
    for term in design.terms:
        kept = tuple(i - indices.start if i in indices else -1 for i in term.parameter_indices)
        if max(kept) >= 0:
            terms.append(msgspec.structs.replace(term, parameter_indices=kept))
    names = design.parameter_names[indices.start : indices.stop]
    return msgspec.structs.replace(design, terms=tuple(terms), parameter_names=names)
