"""The keyed sketch of the scores of clusters, whose rows may span workers."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from fewround.errors import RefusalError
from fewround.model.design.design import EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.model.sketch import SECTION_BUCKET_COUNT, SketchKey, rotate_buckets
from fewround.passes.inference.clusters import ClusterRequest
from fewround.passes.inference.dense_sums import add_dense_group_scores, compute_dense_scores
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.hash_samples import Hashes
from fewround.protocol.rows import Batch

_MINIMUM_KEY_LENGTH = 32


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
    """The arrays have a row for each working parameter."""

    buckets: FloatArray  # the rotated sums of the signed scores in each bucket
    products: FloatArray  # of the scores of each task's own clusters, if `is_small`
    task_count: int  # of those with selected rows
    key_fingerprints: set[Label]


class SketchRequest(ClusterRequest[Sketch], frozen=True):
    """A worker runs it as a `KeyedSketchRequest`."""

    estimate: FloatArray
    bucket_count: int
    cluster_hashes: tuple[int, ...]  # ascending; if not empty, each cluster has its own bucket
    is_small: bool  # a task can hold the scores of all clusters

    def create_result(self) -> Sketch:
        size = len(self.estimate)
        products = np.zeros((size, size) if self.is_small else 0)
        return Sketch(np.zeros((size, self.bucket_count)), products, 0, set())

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
        design, encoder = self.design, Encoder(self.design, checks_values=False)
        compute_scores, add_group_scores = self._get_functions()
        known_hashes = np.array(self.cluster_hashes, np.uint64)
        # The salt is independent of `estimate`, so that a repeated fit has the same collisions.
        salt = int.from_bytes(
            self.key.derive_bytes(b"salt %d" % self.is_recomputation, 7), "little"
        )
        section_size = min(self.bucket_count, SECTION_BUCKET_COUNT)
        sums = np.zeros((len(self.estimate) + 1, self.bucket_count))
        retained: list[tuple[EncodedBatch, FloatArray, Hashes]] = []

        def add_batch(batch: Batch) -> None:
            if not (rows := encoder.encode_valid_batch(batch)).row_count:
                return
            hashes = self.hash_clusters(batch, 0 if self.cluster_hashes else salt)
            scores = compute_scores(design, self.estimate, rows)
            words = known_hashes[:-1].searchsorted(hashes) * 2 if len(known_hashes) else hashes
            words = words.view(np.uint64)
            for start in range(0, self.bucket_count, section_size):
                signed = (scores.view(np.uint64) ^ (words << np.uint64(63))).view(np.float64)
                buckets = (words.astype(np.uint32) >> 1 & section_size - 1) + start
                add_group_scores(design, rows, signed, buckets, sums)
                words = words >> np.uint64(section_size.bit_length())
            result.task_count = 1
            if self.is_small:
                retained.append((rows, scores, hashes))

        yield add_batch
        result.key_fingerprints.add(self.key.fingerprint)
        settings = (
            design.specification,
            self.bucket_count,
            self.is_recomputation,
            self.estimate.tolist(),
        )
        context = msgspec.msgpack.encode(settings, order="deterministic")
        result.buckets = rotate_buckets(sums[:-1], self.key, context)
        result.buckets *= (section_size / self.bucket_count) ** 0.5
        if retained:
            clusters = np.unique(np.concatenate([hashes for *_, hashes in retained]))
            sums = np.zeros((len(sums), len(clusters)))
            for rows, scores, hashes in retained:
                indices = clusters.searchsorted(hashes).astype(np.uint32)
                add_group_scores(design, rows, scores, indices, sums)
            result.products = sums[:-1] @ sums[:-1].T
