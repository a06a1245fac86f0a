"""The clustered covariance from the workers' sketches, its random error, and the cluster count."""

import math
from dataclasses import dataclass, replace
from typing import cast

import numpy as np
from numpy.typing import NDArray

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design
from fewround.model.sketch import MINIMUM_BUCKET_COUNT, choose_bucket_count
from fewround.passes.inference.cluster_sketch import SketchRequest
from fewround.passes.inference.clusters import (
    RANK_LIMIT,
    REGISTER_BITS,
    ClusterHashesRequest,
    ClusterRegistersRequest,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import EXACT_CLUSTER_COUNT

_SMALL_ROW_COUNT, _SMALL_VALUE_LIMIT = 2**18, 2**24  # of the cluster scores that one task holds


@dataclass(frozen=True, slots=True)
class Covariance:
    matrix: FloatArray  # of the user's coefficients; NaN in the row and column of a withheld one
    # The largest relative standard deviation that the sketch gives a standard error.
    sketch_error: float | None = None
    cluster_count: int | None = None

    def select_coefficients(self, is_kept: NDArray[np.bool_]) -> "Covariance":
        return replace(self, matrix=np.where(np.outer(is_kept, is_kept), self.matrix, np.nan))


def sketch_covariance(
    design: Design,
    estimate: FloatArray,
    inverse_information: FloatArray,
    row_count: int,
    *,
    is_dense: bool,
) -> Steps[Covariance]:
    """Return the unbiased clustered covariance. `is_dense` selects a recomputation's formulas."""
    cluster_count, hashes = yield from _count_clusters(design, is_dense)
    if cluster_count == 1:
        name = design.specification.cluster or ""
        message = f"The cluster column {name!r} has one value. Choose a column that has many."
        raise RefusalError("invalid_model", message, [name])
    if not hashes or len(hashes) > MINIMUM_BUCKET_COUNT:
        hashes, bucket_count = (), choose_bucket_count(row_count, len(estimate))
        is_small = row_count <= min(_SMALL_ROW_COUNT, _SMALL_VALUE_LIMIT // len(estimate))
    else:
        bucket_count, is_small = MINIMUM_BUCKET_COUNT, False
    request = SketchRequest(design, is_dense, estimate, bucket_count, hashes, is_small)
    sketch = yield from run_exchange("covariance", request)
    if len(sketch.key_fingerprints) > 1:
        fingerprints = abbreviate_names(sorted(map(str, sketch.key_fingerprints)))
        message = (
            "Clustered errors need a key that all workers share, but their sketch_key_file differs:"
            f" its sha256sum starts with {fingerprints}. Copy one worker's file to all the others."
        )
        raise RefusalError("invalid_configuration", message)
    if is_small and sketch.task_count == 1:
        matrix = inverse_information @ sketch.products @ inverse_information.T
        return Covariance((matrix + matrix.T) / 2, 0.0, cluster_count)
    root = inverse_information @ sketch.buckets
    return Covariance(root @ root.T, 0.0 if hashes else (2 * bucket_count) ** -0.5, cluster_count)


def _count_clusters(design: Design, is_dense: bool) -> Steps[tuple[int, tuple[int, ...]]]:
    """Return the count, and the ascending hashes of up to about `EXACT_CLUSTER_COUNT` clusters.

    A count without hashes has three significant digits.
    """
    size = 2**REGISTER_BITS
    entries = yield from run_exchange("clusters", ClusterRegistersRequest(design, is_dense))
    ranks = np.zeros(size, np.int64)
    np.maximum.at(ranks, *np.divmod(np.array(list(entries), np.int64), RANK_LIMIT))
    count = size**2 / (2 * math.log(2) * np.sum(0.5**ranks))
    if count < 3 * size and (empty_count := np.count_nonzero(ranks == 0)):
        count = size * math.log(size / empty_count)  # the estimate above is biased for so few
    if count > 1.1 * EXACT_CLUSTER_COUNT:
        return int(float(f"{count:.3g}")), ()
    hashes = yield from run_exchange("clusters", ClusterHashesRequest(design, is_dense))
    return len(hashes), tuple(sorted(cast(set[int], hashes)))
