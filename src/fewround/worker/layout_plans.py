"""Decides which row layouts a worker's cores build, and when. See journal/row-layouts.md."""

import math
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

import structlog
from msgspec import Raw
from msgspec.structs import replace

from fewround.lru import LruCache
from fewround.model.design.design import Design
from fewround.passes.layouts.parts import NameSets, covers_name_sets, list_cell_columns
from fewround.passes.layouts.request import LayoutRequest, LayoutResult
from fewround.passes.layouts.row_layout import (
    accepts_layouts,
    compute_layout_key,
    list_predictor_columns,
)
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Contribution, RowRange, Task, Token, count_rows
from fewround.worker.idle import IdleQueue
from fewround.worker.layout_cache import COMPACT_ROW_SHARE

Ranges = tuple[RowRange, ...]

_TOKEN = Token(0, "layout", 0, "")
_MINIMUM_ROW_COUNT = 500_000  # a round over fewer takes less than 5 ms
_MAXIMUM_UNCOVERED_SHARE = 1 / 16  # of a task's rows, before its layouts are built again
_MINIMUM_HELD_SHARE = 7 / 8  # of an unmerged group's rows, since a round reads all of them
_DELAY_SECONDS = 0.25  # so that the fit's remaining exchanges come first
# A build costs about this many rounds. If the cores are not idle by then, it runs beside the jobs.
_BUILD_ROUND_COUNT = 8
_CHECK_INTERVAL_SECONDS = 15.0  # between two checks for evicted layouts
_RETRY_INTERVAL_SECONDS = 3600.0  # after a rejected layout
_MAXIMUM_PLAN_COUNT = 4  # for each key
_MAXIMUM_KEY_COUNT = 16
_MAXIMUM_REJECTION_COUNT = 256


@dataclass(slots=True, eq=False)
class _LayoutPlan:
    """The layouts of one set of columns. Each core has one for its part of each group."""

    names: frozenset[str]
    name_sets: NameSets
    groups: list[Ranges] = field(default_factory=list)
    former_groups: list[Ranges] = field(default_factory=list)  # in use until a build has ended
    row_share: float = 1.0  # layout rows per source row
    is_rejected: bool = False
    is_unmerged: bool = False  # its layouts then serve tasks that lack some of their ranges
    is_scheduled: bool = False  # of an unmerged plan
    next_check_time: float = -math.inf

    def serves_design(self, design: Design) -> bool:
        """A plan that merges rows is faster even for a design that cannot use its cells."""
        name_sets = list_cell_columns(design)
        has_gain = self.row_share < COMPACT_ROW_SHARE or covers_name_sets(self.name_sets, name_sets)
        is_own = name_sets == self.name_sets
        return self.names >= list_predictor_columns(design) and (has_gain or is_own)

    def includes_plan(self, other: "_LayoutPlan") -> bool:
        return self.names >= other.names and self.name_sets >= other.name_sets


class LayoutPlanner:
    def __init__(self, queue: IdleQueue, on_build: Callable[[str, LayoutRequest], None]) -> None:
        """`on_build` gets the dataset, and the request with which to `restore_layouts`."""
        self._queue = queue
        self._on_build = on_build
        self._plans = LruCache[tuple[str, bytes], list[_LayoutPlan]](_MAXIMUM_KEY_COUNT)
        # The time of the next attempt, by dataset, key and the columns that have had no layout.
        self._retry_times = LruCache[tuple[str, bytes, frozenset[str], NameSets], float](
            _MAXIMUM_REJECTION_COUNT
        )
        self._pending: tuple[Task, Design] | None = None  # whose layouts are being built
        self._round_count = 0  # the rounds without a layout since `_pending` was set

    def list_groups(self, task: Task, request: object) -> list[Ranges]:
        """Return the sets of ranges that a step must not divide, or it would have no layout."""
        if not accepts_layouts(request):
            return []
        names = list_predictor_columns(request.design)
        plans = self._list_plans(task.dataset, request.design)
        return next((x.former_groups + x.groups for x in plans if x.names >= names), [])

    def record_task(self, task: Task, request: object) -> None:
        """Schedule the layouts from which a task like this one, which has ended, would gain."""
        if not accepts_layouts(request) or request.sampling:
            return
        borrowed_ids, design = set(task.borrowed_block_ids), request.design
        ranges = tuple(rows for rows in task.ranges if rows[0] not in borrowed_ids)
        if count_rows(ranges) < _MINIMUM_ROW_COUNT or not list_predictor_columns(design):
            return
        plan = self._find_plan(task.dataset, design)
        is_recent = plan and time.monotonic() < plan.next_check_time
        build = Task(_TOKEN, 0, (0, 0.0), task.dataset, ranges, task.request)
        build = replace(build, is_streaming=task.is_streaming)
        if plan and is_recent and (plan.is_rejected or not _regroup_ranges(plan, ranges)[1]):
            self._try_merging(build, design, plan)
            return
        if not plan and self._is_rejected(task.dataset, design, _create_own_plan(design)):
            return
        if plan and plan.is_unmerged:
            self._schedule_plan(build, design, plan)
            return
        if self._pending is None:
            self._pending = build, design
            self._round_count = 0
        self._round_count += 1
        if self._round_count in (1, _BUILD_ROUND_COUNT):
            is_concurrent = self._round_count > 1
            work = partial(self._build_layouts, *self._pending, is_concurrent)
            delay_seconds = 0.0 if is_concurrent else _DELAY_SECONDS
            self._queue.submit_work(_TOKEN.job_id, work, delay_seconds, is_concurrent)

    async def restore_layouts(self, task: Task, request: LayoutRequest) -> None:
        """Repeat an earlier process's build, for the rows of `task`."""
        plan = _LayoutPlan(request.names, request.name_sets, is_unmerged=not request.tries_merging)
        await self._build_plan(replace(task, token=_TOKEN), request.design, plan, False)

    def _schedule_plan(self, task: Task, design: Design, plan: _LayoutPlan) -> None:
        """An unmerged layout is built only in idle time, or the worker would be rated as slow."""

        async def build_plan() -> None:
            try:
                if plan in self._list_plans(task.dataset, design):
                    await self._build_plan(task, design, plan, False)
            finally:
                plan.is_scheduled = False

        if not plan.is_scheduled:
            plan.is_scheduled = True
            self._queue.submit_work(plan, build_plan, _DELAY_SECONDS)

    def _try_merging(self, task: Task, design: Design, plan: _LayoutPlan) -> None:
        """The rows of `plan` may differ only in a column that `design` lacks, such as a date."""
        merged = _LayoutPlan(list_predictor_columns(design), frozenset())
        if plan.row_share < COMPACT_ROW_SHARE or plan.names == merged.names or design.roles.where:
            return
        if not self._is_rejected(task.dataset, design, merged):
            work = partial(self._build_plan, task, design, merged, False)
            self._queue.submit_work((_TOKEN.job_id, merged.names), work, _DELAY_SECONDS)

    def _list_plans(self, dataset: str, design: Design) -> list[_LayoutPlan]:
        """Return the list that is stored, sorted with the most compact plan first."""
        key = dataset, compute_layout_key(design)
        if (plans := self._plans.get_value(key)) is None:
            self._plans.put_value(key, plans := [])
        plans.sort(key=lambda plan: plan.row_share)
        return plans

    def _find_plan(self, dataset: str, design: Design) -> _LayoutPlan | None:
        return next((x for x in self._list_plans(dataset, design) if x.serves_design(design)), None)

    def _is_rejected(self, dataset: str, design: Design, plan: _LayoutPlan) -> bool:
        """More columns never give fewer rows or cells, so a rejection also holds for supersets."""
        key, now = (dataset, compute_layout_key(design)), time.monotonic()
        return any(
            item[:2] == key
            and item[2] <= plan.names
            and (not plan.name_sets or covers_name_sets(plan.name_sets, item[3]))
            and now < (self._retry_times.get_value(item) or 0)
            for item in self._retry_times.list_keys()
        )

    def _create_plan(self, dataset: str, design: Design) -> _LayoutPlan:
        """Extend the most compact plan by `design`, so that similar formulas share a build."""
        plans, plan = self._list_plans(dataset, design), _create_own_plan(design)
        if plans and (plan.name_sets or plans[0].row_share < COMPACT_ROW_SHARE):
            joined = _LayoutPlan(plan.names | plans[0].names, plan.name_sets | plans[0].name_sets)
            plan = plan if self._is_rejected(dataset, design, joined) else joined
        kept = [x for x in plans if x.row_share < COMPACT_ROW_SHARE or not plan.includes_plan(x)]
        plans[:] = [*sorted(kept, key=lambda x: x.next_check_time)[1 - _MAXIMUM_PLAN_COUNT :], plan]
        return plan

    async def _build_layouts(self, task: Task, design: Design, is_concurrent: bool) -> None:
        try:
            plan = self._find_plan(task.dataset, design) or self._create_plan(task.dataset, design)
            await self._build_plan(task, design, plan, is_concurrent)
        finally:
            if is_concurrent or self._round_count < _BUILD_ROUND_COUNT:  # or it has been replaced
                self._pending = None

    async def _build_plan(
        self, task: Task, design: Design, plan: _LayoutPlan, is_concurrent: bool
    ) -> None:
        plans = self._list_plans(task.dataset, design)
        request = LayoutRequest(
            design,
            plan.names,
            plan.name_sets,
            tries_merging=not plan.is_unmerged,
            streamed_row_count=task.is_streaming * count_rows(task.ranges),
            retained_names=tuple(x.names for x in plans if x is not plan),
            is_concurrent=is_concurrent,
        )
        plan.former_groups = former_groups = plan.groups
        start_time = time.monotonic()
        plan.is_rejected = not await self._build_groups(task, request, plan)
        if is_concurrent and plan.is_unmerged and plan.name_sets:
            plan.is_rejected = False
            self._schedule_plan(task, design, plan)
            return
        plan.former_groups = []
        plans[:] = [x for x in plans if x is not plan] + [plan] * bool(plan.groups)
        if plan.is_rejected or plan.groups != former_groups:
            structlog.get_logger().info(
                "layout_rejected" if plan.is_rejected else "layout_built",
                dataset=task.dataset,
                row_share=round(plan.row_share, 3),
                seconds=round(time.monotonic() - start_time, 2),
            )
        if not plan.is_rejected:
            self._on_build(task.dataset, replace(request, tries_merging=not plan.is_unmerged))
        interval = _RETRY_INTERVAL_SECONDS if plan.is_rejected else _CHECK_INTERVAL_SECONDS
        plan.next_check_time = time.monotonic() + interval
        if not plan.groups:
            key = task.dataset, compute_layout_key(design), plan.names, plan.name_sets
            self._retry_times.put_value(key, plan.next_check_time)

    async def _build_groups(self, task: Task, request: LayoutRequest, plan: _LayoutPlan) -> bool:
        """Return whether every layout is cached. New ranges are first tried as one group."""
        plan.groups, new_ranges = _regroup_ranges(plan, task.ranges)
        groups = deque(filter(None, (*plan.groups, new_ranges)))
        source_row_count = layout_row_count = 0
        while groups:
            group = groups.popleft()
            options = {"is_splittable": group is new_ranges, "is_last": not groups}
            encoded = Raw(encode_value(replace(request, **options)))
            reply = await self._queue.run_task(
                replace(task, ranges=group, request=encoded, is_streaming=False)
            )
            result = LayoutResult(rejected_count=1)
            if isinstance(reply, Contribution):
                result = unpack_result(reply.aggregate, LayoutResult())
                plan.is_unmerged |= bool(result.unmerged_count)
            elif any(rows[0] == reply.block_id for rows in group):  # a file is changed or deleted
                plan.groups[:] = [x for x in plan.groups if x != group]
                if rest := tuple(rows for rows in group if rows[0] != reply.block_id):
                    new_ranges = rest if group is new_ranges else new_ranges
                    groups.append(rest)
                continue
            if result.rejected_count:
                return False
            if result.part_row_count:
                request = replace(request, tries_merging=not result.unmerged_count)
                groups.extend(_split_ranges(group, result.part_row_count))
                continue
            if group not in plan.groups:
                plan.groups.append(group)
            source_row_count += count_rows(group)
            layout_row_count += result.layout_row_count
            plan.row_share = layout_row_count / source_row_count
        return True


def _create_own_plan(design: Design) -> _LayoutPlan:
    return _LayoutPlan(list_predictor_columns(design), list_cell_columns(design))


def _regroup_ranges(plan: _LayoutPlan, ranges: Ranges) -> tuple[list[Ranges], Ranges]:
    """Return the groups to keep, and the ranges that need new ones.

    A single merged group is built again with the new ranges, whose rows probably equal its own.
    """
    held, share = set(ranges), _MINIMUM_HELD_SHARE if plan.is_unmerged else 1
    groups = [x for x in plan.groups if count_rows(held.intersection(x)) >= share * count_rows(x)]
    covered = set().union(*groups)
    uncovered = tuple(rows for rows in ranges if rows not in covered)
    if count_rows(uncovered) <= _MAXIMUM_UNCOVERED_SHARE * count_rows(ranges):
        return groups, ()
    return (groups, uncovered) if len(groups) > 1 or plan.is_unmerged else ([], ranges)


def _split_ranges(ranges: Sequence[RowRange], maximum_row_count: int) -> Iterator[Ranges]:
    """Yield groups of similar size. Only a group of one range exceeds `maximum_row_count`."""
    total = count_rows(ranges)
    share = total / math.ceil(total / maximum_row_count)
    first = row_count = 0
    for index, (_, start, stop) in enumerate(ranges):
        if row_count and (row_count >= share or row_count + stop - start > maximum_row_count):
            yield tuple(ranges[first:index])
            first, row_count = index, 0
        row_count += stop - start
    yield tuple(ranges[first:])
