"""The part of the log-likelihood that depends on the dispersion."""

from collections.abc import Iterator, Mapping

import numpy as np

from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.model.design import EncodedBatch
from fewround.model.families import get_family
from fewround.passes.encoded_rows import DesignRequest
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.rows import RowSource


class LikelihoodRequest(DesignRequest, frozen=True):
    """Returns the saturated log-likelihood, and the number of tasks in which it is not finite."""

    dispersion: float

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        return {"saturated": (2,)}

    def aggregate_rows(self, source: RowSource, batches: Iterator[EncodedBatch]) -> Aggregate:
        family = get_family(self.design.specification)
        total = compute_saturated_log_likelihood(family, self.dispersion, batches)
        return Aggregate(
            sums={"saturated": np.array([total, 0] if np.isfinite(total) else [0, 1.0])}
        )
