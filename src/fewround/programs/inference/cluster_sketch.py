"""The clustered covariance from the workers' sketches, its random error, and the cluster count."""

import math
from typing import cast

import numpy as np
from msgspec import structs

from fewround.columns.float32_labels import describe_rounding
from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.matrices import compute_semidefinite_root
from fewround.model.sketch import (
    MINIMUM_BUCKET_COUNT,
    TOTAL_BUCKET_COUNT,
    choose_bucket_count,
    split_parameters,
)
from fewround.passes.inference.cluster_sketch import Sketch, SketchRequest, TaskCountRequest
from fewround.passes.inference.clusters import (
    RANK_LIMIT,
    REGISTER_BITS,
    ROUNDED_FLAG,
    ClusterHashesRequest,
    ClusterRegistersRequest,
)
from fewround.programs.inference.covariance import Covariance
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import EXACT_CLUSTER_COUNT

_SMALL_ROW_COUNT, _SMALL_VALUE_LIMIT = 2**18, 2**24  # of the cluster scores that one task holds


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
        hashes, bucket_count = (), choose_bucket_count(len(estimate))
        is_small = row_count <= min(_SMALL_ROW_COUNT, _SMALL_VALUE_LIMIT // len(estimate))
    else:
        bucket_count, is_small = MINIMUM_BUCKET_COUNT, False
    request = SketchRequest(design, is_dense, estimate, bucket_count, hashes, is_small, (0, 0), 0)
    products, error = yield from _estimate_score_products(request, row_count)
    root = inverse_information @ compute_semidefinite_root(products)
    return Covariance(get_coefficient_transform(design), root, error, cluster_count)


def _estimate_score_products(
    request: SketchRequest, row_count: int
) -> Steps[tuple[FloatArray, float]]:
    """Return the sum of the outer products of the clusters' scores, and its `sketch_error`."""
    size, bucket_count = len(request.estimate), request.bucket_count
    sketch_count = 1 if request.cluster_hashes else TOTAL_BUCKET_COUNT // bucket_count
    products, buckets = np.zeros((size, size)), np.empty((size, bucket_count))
    (task_count,) = yield from run_exchange("tasks", TaskCountRequest())
    for index in range(sketch_count):
        for start, stop in split_parameters(row_count, size, bucket_count, int(task_count)):
            request = structs.replace(request, parameter_range=(start, stop), sketch_index=index)
            sketch = yield from run_exchange("covariance", request)
            _check_keys(sketch)
            if request.is_small and sketch.task_count == 1:
                return sketch.products, 0.0
            buckets[start:stop], request = sketch.buckets, structs.replace(request, is_small=False)
        products += buckets @ buckets.T / sketch_count
    return products, 0.0 if request.cluster_hashes else (2 * TOTAL_BUCKET_COUNT) ** -0.5


def _check_keys(sketch: Sketch) -> None:
    if len(sketch.key_fingerprints) > 1:
        fingerprints = abbreviate_names(sorted(map(str, sketch.key_fingerprints)))
        message = (
            "Clustered errors need a key that all workers share, but their sketch_key_file differs:"
            f" its sha256sum starts with {fingerprints}. Copy one worker's file to all the others."
        )
        raise RefusalError("invalid_configuration", message)


def _count_clusters(design: Design, is_dense: bool) -> Steps[tuple[int, tuple[int, ...]]]:
    """Return the count, and the ascending hashes of up to about `EXACT_CLUSTER_COUNT` clusters.

    A count without hashes has three significant digits.
    """
    size = 2**REGISTER_BITS
    entries = yield from run_exchange("clusters", ClusterRegistersRequest(design, is_dense))
    if ROUNDED_FLAG in entries:
        name = str(design.specification.cluster)
        message = describe_rounding(f"A cluster of {name!r} is a float32 of many digits.", [name])
        raise RefusalError("invalid_value", message, [name])
    ranks = np.zeros(size, np.int64)
    np.maximum.at(ranks, *np.divmod(np.array(list(entries), np.int64), RANK_LIMIT))
    count = size**2 / (2 * math.log(2) * np.sum(0.5**ranks))
    if count < 3 * size and (empty_count := np.count_nonzero(ranks == 0)):
        count = size * math.log(size / empty_count)  # the estimate above is biased for so few
    if count > 1.1 * EXACT_CLUSTER_COUNT:
        return int(float(f"{count:.3g}")), ()
    hashes = yield from run_exchange("clusters", ClusterHashesRequest(design, is_dense))
    return len(hashes), tuple(sorted(cast(set[int], hashes)))
