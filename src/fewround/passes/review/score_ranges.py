"""The pass that finds the location and spread of a fit's scores, for the choice of their bins."""

from dataclasses import dataclass, field, replace

import numpy as np

from fewround.columns.operations import get_float_values, get_range
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import Design, EncodedBatch
from fewround.passes.contract import DesignRequest
from fewround.protocol.aggregate import FloatArray, Range


@dataclass(slots=True)
class ScoreRanges:
    """A row's score is its predictor at unit exposure."""

    scores: Range = field(default_factory=Range)
    responses: Range = field(default_factory=Range)
    row_count: int = 0
    total: float = 0.0
    square_total: float = 0.0
    log_exposure_totals: tuple[float, float] = (0.0, 0.0)  # with the squares; only if binomial

    def add_roles(self, design: Design, batch: EncodedBatch) -> None:
        self.responses.extend(*get_range(batch.response))
        if batch.exposure and design.specification.family == "binomial":
            logs, (total, squares) = (
                np.log(get_float_values(batch.exposure)),
                self.log_exposure_totals,
            )
            self.log_exposure_totals = total + float(logs.sum()), squares + float(logs @ logs)

    def add_scores(self, scores: FloatArray) -> None:
        self.row_count += len(scores)
        self.total += scores.sum()
        self.square_total += float(scores @ scores)
        self.scores.extend(scores.min(), scores.max())


class ScoreRangeRequest(DesignRequest[ScoreRanges], frozen=True):
    estimate: FloatArray

    def create_result(self) -> ScoreRanges:
        return ScoreRanges()

    def add_batch(self, result: ScoreRanges, batch: EncodedBatch) -> None:
        scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
        result.add_scores(scores)
        result.add_roles(self.design, batch)
