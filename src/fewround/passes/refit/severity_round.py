"""A round of a gamma model's refit, with the other passes that an ordinary night needs."""

from dataclasses import dataclass
from typing import Any, cast

from msgspec.structs import replace

from fewround.model.design.design import Design
from fewround.passes.binding.levels import LevelsResult
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.contract import JointRequest, PassRunner
from fewround.passes.inference.likelihood import LikelihoodRequest, LikelihoodResult
from fewround.passes.newton.sums import Query, SumsRequest, SumsResult
from fewround.passes.refit.deliveries import BlockTotals, DeliveryRequest
from fewround.passes.refit.new_blocks import sum_new_blocks
from fewround.passes.segment_hints import create_design_hints
from fewround.passes.stored_results import BlockSource
from fewround.protocol.aggregate import Aggregate, FloatArray, pack_result, unpack_result
from fewround.protocol.exchange import Request
from fewround.protocol.rows import RowSource
from fewround.protocol.specification import ModelSpecification
from fewround.segments.format import SegmentHints


@dataclass(slots=True)
class SeverityRoundResult:
    sums: SumsResult
    poisson_sums: SumsResult  # their information is Σ weight * mean * x xᵀ
    likelihood: LikelihoodResult
    validation: LevelsResult | None
    delivery: BlockTotals | None
    failure_count: int = 0  # if it is positive, the first three fields are incomplete
    delivery_failure_count: int = 0  # if it is positive, `delivery` is incomplete


class SeverityRoundRequest(JointRequest[SeverityRoundResult], frozen=True):
    """Only `validation` reports errors, since the rows may no longer suit `design`."""

    design: Design
    estimate: FloatArray
    null_intercept: float
    grid_start: int = 0  # these two are those of `LikelihoodRequest`
    grid_length: int = 0
    validation: SegmentLevelsRequest | None = None  # it must have the column types of `design`
    delivery: DeliveryRequest | None = None  # for the task's new blocks

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def is_warming(self) -> bool:
        return self.validation is not None

    def get_selecting_design(self) -> Design:
        return self.design

    def get_segment_hints(self) -> SegmentHints | None:
        return create_design_hints(self.design)

    def create_result(self) -> SeverityRoundResult:
        sums, poisson_sums, likelihood = self._list_passes()
        return SeverityRoundResult(
            sums.create_result(),
            poisson_sums.create_result(),
            likelihood.create_result(),
            self.validation.create_result() if self.validation else None,
            self.delivery.create_result() if self.delivery else None,
        )

    def run_passes(self, source: RowSource, run_pass: PassRunner) -> Aggregate:
        result = self.create_result()
        if self.validation:
            if (reply := run_pass(self.validation)).errors:
                return reply
            result.validation = unpack_result(reply, self.validation.create_result())
            result.failure_count += self._has_text_variable(self.validation, result.validation)
        if self.delivery and not result.failure_count:
            result.delivery, is_complete = sum_new_blocks(self.delivery, cast(BlockSource, source))
            result.delivery_failure_count += not is_complete
        else:
            result.delivery_failure_count += 1
        passes: tuple[Request[Any], ...] = self._list_passes()
        for name, request in zip(("sums", "poisson_sums", "likelihood"), passes, strict=True):
            if result.failure_count or (name == "likelihood" and not self.grid_length):
                break
            if (reply := run_pass(request)).errors:
                result.failure_count += 1
            else:
                setattr(result, name, unpack_result(reply, getattr(result, name)))
        return pack_result(result)

    def _list_passes(self) -> tuple[SumsRequest, SumsRequest, LikelihoodRequest]:
        """Their designs have equal encoded rows, which the first pass retains."""
        design, estimate = self.design, self.estimate
        poisson = ModelSpecification(formula=design.specification.formula)
        return (
            SumsRequest(design, None, (Query(estimate, null_intercept=self.null_intercept),)),
            SumsRequest(replace(design, specification=poisson), None, (Query(estimate),)),
            LikelihoodRequest(design, self.grid_start, self.grid_length, None),
        )

    def _has_text_variable(self, request: SegmentLevelsRequest, result: LevelsResult) -> bool:
        names = {factor.name for factor in self.design.factors}
        pairs = zip(request.queries, result.summaries, strict=True)
        return any(summary.levels for query, summary in pairs if query.input.name not in names)
