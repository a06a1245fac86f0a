"""The Tweedie deviance of one estimate at several powers."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from fewround.kernels.fused.accumulator import SegmentAccumulator, can_sum_segment
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import SumsOptions
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.contract import DesignRequest, SegmentSelection
from fewround.passes.group_totals import compute_deviance
from fewround.passes.segment_hints import create_design_hints
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import SegmentHints


@dataclass(slots=True)
class PowerSums:
    deviances: FloatArray
    overflow_count: int = 0  # if it is positive, `deviances` is incomplete

    def add_deviances(self, deviances: Sequence[float]) -> None:
        if np.isfinite(deviances).all():
            self.deviances += deviances
        else:
            self.overflow_count += 1


class PowerRequest(DesignRequest[PowerSums], frozen=True):
    estimate: FloatArray
    powers: tuple[float, ...]

    def create_result(self) -> PowerSums:
        return PowerSums(np.zeros(len(self.powers)))

    def add_batch(self, result: PowerSums, batch: EncodedBatch) -> None:
        scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
        result.add_deviances([compute_deviance(x, batch, scores) for x in self._list_designs()])

    def get_segment_hints(self) -> SegmentHints | None:
        return create_design_hints(self.design)

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        return can_sum_segment(self.design, selection.segment)

    def add_segments(
        self,
        result: PowerSums,
        selections: Sequence[SegmentSelection],
        check_interrupt: Callable[[], None],
    ) -> None:
        deviances = []
        for design in self._list_designs():
            options = SumsOptions(with_expected=True)  # those of a round, whose kernel is compiled
            family = get_family(design.specification)
            accumulator = SegmentAccumulator(design, family, self.estimate, options)
            for item in selections:
                accumulator.add_segment(item.segment, item.is_selected, check_interrupt)
            deviances.append(accumulator.compute_sums().deviance)
        result.add_deviances(deviances)

    def _list_designs(self) -> list[Design]:
        return [replace_power(self.design, power) for power in self.powers]


def replace_power(design: Design, power: float) -> Design:
    return structs.replace(design, specification=structs.replace(design.specification, power=power))
