"""The first exchange after the levels: it draws the sample and returns its cross products."""

from dataclasses import dataclass

from fewround.model.design.design import Design
from fewround.model.matrices import unpack_triangle
from fewround.passes.pilot.sampling import (
    Sampling,
)
from fewround.passes.pilot.summary import OFFSET_LIMIT, SummaryRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange


@dataclass(frozen=True, slots=True)
class Summary:
    """Pooled statistics. The first three are exact; the others are estimates from the sample.

    With a log link, a row's base is exposure * exp(offset - offset_center), its response is
    divided by the base and its weight is multiplied by it. With another link the base is 1.
    """

    informative_row_count: int
    exact_weight_total: float  # of those rows' prior weights; their count in a model without alpha
    saturated_log_likelihood: float  # at unit dispersion
    offset_center: float
    gram: FloatArray  # X'WX
    response_sums: FloatArray  # X'Wy
    offset_sums: FloatArray  # X'W(offset + log(exposure)); zero with a log link
    interval_sums: FloatArray  # X'W(k - 1), where a sampled row stands for k rows
    weight_total: float
    response_total: float
    offset_total: float
    prior_weight_total: float  # without the base
    # Unweighted X'X and row count for each of `find_response_classes`; for Poisson, of the claims.
    class_grams: tuple[FloatArray, ...]
    class_counts: tuple[float, ...]

    @property
    def event_gram(self) -> FloatArray:
        """The entry of `class_grams` for the class with fewer rows."""
        return self.class_grams[self.class_counts.index(min(self.class_counts))]


def summarize_rows(design: Design, sampling: Sampling) -> Steps[Summary]:
    offset_center = 0.0
    sums = yield from run_exchange("summary", SummaryRequest(design, sampling))
    if sums.offsets and abs(sums.offsets.maximum) > OFFSET_LIMIT / 2:
        offset_center = sums.offsets.maximum
        sums = yield from run_exchange("summary", SummaryRequest(design, sampling, offset_center))
    return Summary(
        informative_row_count=sums.informative_row_count,
        exact_weight_total=sums.exact_weight_total,
        saturated_log_likelihood=sums.saturated_log_likelihood,
        offset_center=offset_center,
        gram=unpack_triangle(sums.gram),
        response_sums=sums.response_sums,
        offset_sums=sums.offset_sums,
        interval_sums=sums.interval_sums,
        weight_total=sums.weight_total,
        response_total=sums.response_total,
        offset_total=sums.offset_total,
        prior_weight_total=sums.prior_weight_total,
        class_grams=tuple(map(unpack_triangle, sums.class_grams)),
        class_counts=tuple(sums.class_counts.tolist()),
    )
