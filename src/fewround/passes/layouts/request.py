"""The request by which a worker has its cores build layouts. No coordinator sends it."""

from dataclasses import dataclass

from fewround.model.design.design import Design
from fewround.passes.layouts.parts import NameSets
from fewround.protocol.exchange import Request


@dataclass(slots=True)
class LayoutResult:
    layout_row_count: int = 0
    unmerged_count: int = 0  # of the cores whose rows are too distinct to merge
    rejected_count: int = 0  # of the cores whose layout gains nothing, or does not fit
    # If it is positive, the rows do not merge into one part, and about this many of them would.
    part_row_count: int = 0


class LayoutRequest(Request[LayoutResult], frozen=True):
    """Builds the layout of a task's rows, unless it is cached. It replaces others of those rows."""

    design: Design
    names: frozenset[str]  # the stored columns
    name_sets: NameSets = frozenset()  # the columns of its cells
    tries_merging: bool = True
    streamed_row_count: int = 0  # of the whole task, if it exceeds the column cache
    retained_names: tuple[frozenset[str], ...] = ()  # of the layouts that it does not replace
    is_splittable: bool = False  # True stops at `LayoutResult.part_row_count`
    is_last: bool = False  # of a sequence; True returns the memory that the builds have used
    is_concurrent: bool = False  # True shares the core with jobs, instead of waiting for them

    @property
    def is_idle_work(self) -> bool:
        return True

    @property
    def waits_for_core(self) -> bool:
        return not self.is_concurrent

    def create_result(self) -> LayoutResult:
        return LayoutResult()
