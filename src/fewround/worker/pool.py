"""The `Engine` of a worker with several cores: one child process for each. See journal/cores.md."""

import asyncio
import os
import socket
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence, Set
from contextlib import nullcontext, suppress
from functools import partial
from itertools import chain, starmap
from typing import Any

from msgspec import Raw
from msgspec.structs import replace

from fewround.blocks.scanning.scanner import Scanner
from fewround.children.calls import CallChannel, ChannelClosedError
from fewround.children.supervisor import ChildProcess, supervise_child
from fewround.passes.pack_request import PackRequest
from fewround.passes.registry import inspect_request
from fewround.protocol.attachments import find_attachment, list_digests
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import (
    Contribution,
    Task,
    TaskFailure,
    count_rows,
    merge_contributions,
)
from fewround.worker.assignment import (
    Ranges,
    RowAssignment,
    divide_segments,
    divide_stored_ranges,
    group_segments,
)
from fewround.worker.child import HEARTBEAT_SECONDS, FilesByBlock, spawn_replacement
from fewround.worker.engine import (
    ATTEMPT_COUNT,
    CHILD_FAILURE_PREFIX,
    IDLE_ATTEMPT_COUNT,
    IDLE_RANK,
    PREPARATION_JOB_ID,
    EngineSettings,
    estimate_matrix_bytes,
)
from fewround.worker.job_attempts import JobAttempts
from fewround.worker.read_timeout import start_daemon_thread
from fewround.worker.segments.records import SegmentRecord

# For the start, which may compile the kernels, and for silence: until a heartbeat is 10 s overdue.
_TIMEOUT_SECONDS = 120.0, HEARTBEAT_SECONDS + 10.0
_HINT_TIMEOUT_SECONDS = 0.5  # of a call on which no result depends
_LISTING_TIMEOUT_SECONDS = 10.0
_SEGMENT_GROUPS_PER_CHILD = 8
_SMALL_RANGE_ROW_COUNT = 250_000  # below this mean, rows are a poor measure of the hashing time


class _Child:
    """One child process, from its start to its end."""

    def __init__(self, process_id: int, connection: socket.socket, scanner: Scanner) -> None:
        self.process_id = process_id
        self.is_end_recorded = False
        self.channel = CallChannel(connection, self)
        self._scanner = scanner
        self._files: FilesByBlock = {}  # what the process has been sent
        self._digests: set[str] = set()  # likewise, of attachments
        self._supervision = asyncio.create_task(
            supervise_child("child", process_id, self.channel, *_TIMEOUT_SECONDS)
        )

    def send_files(self, keys: Iterable[tuple[str, str]]) -> None:
        changes = {
            key: files
            for key in keys
            if (files := self._scanner.find_files(*key)) != self._files.get(key)
        }
        if changes:
            self._files |= changes
            self.channel.send_notification("update_files", changes)

    def send_attachments(self, request: Raw) -> None:
        """Send those of `request` that the process lacks, and drop those that are freed here."""
        found = filter(None, map(find_attachment, {*self._digests, *list_digests(request)}))
        attachments = {attachment.digest: attachment for attachment in found}
        if attachments.keys() != self._digests:
            added = [attachments[digest] for digest in attachments.keys() - self._digests]
            self._digests = set(attachments)
            self.channel.send_notification("update_attachments", added, self._digests)

    def refresh_files(self) -> None:
        self.send_files(self._files)
        self._files = {key: files for key, files in self._files.items() if files}

    async def call_scanner(self, name: str, *arguments: Any) -> None:
        """It may wait for a hung scan, so it takes no thread that other datasets' scans need."""
        call = partial(getattr(self._scanner, name), *arguments)
        await asyncio.wrap_future(start_daemon_thread(call))
        self.send_files(self._files)


class EnginePool:
    def __init__(
        self,
        scanner: Scanner,
        settings: EngineSettings,
        processes: Sequence[ChildProcess],
    ) -> None:
        """`settings` are those of each child."""
        self._scanner = scanner
        self._settings = settings
        cores = sorted(os.sched_getaffinity(0))
        self._cores = cores if len(cores) == len(processes) else None  # None if the counts differ
        self._children = [self._adopt_child(*item) for item in enumerate(processes)]
        self._assignments: dict[str, RowAssignment] = {}  # by dataset
        self._matrix_lock = asyncio.Lock()  # of the tasks whose matrices exceed the spare memory
        self._generation = scanner.generation
        self._attempts = [
            JobAttempts(Counter(), partial(self.list_child_ids, slice(index, index + 1)))
            for index in range(len(processes))
        ]

    def list_child_ids(self, indices: slice = slice(None)) -> list[int]:
        """Return process ids, without those of children whose memory grows as they start."""
        return [
            child.process_id for child in self._children[indices] if child.channel.started.is_set()
        ]

    def balance_task(self, task: Task) -> None:
        request = inspect_request(task.request)
        if not (request.is_stored or _is_divided_on_demand(task)):
            _, task = _take_fixed_ranges(task, len(self._children))
            self._get_assignment(task.dataset).balance_ranges(task.ranges)

    async def run_task(self, task: Task) -> Contribution | TaskFailure:
        task = replace(task, packed_ranges=None)
        parts = list(self._divide_task(task).items())
        matrix_bytes = estimate_matrix_bytes(inspect_request(task.request))
        spare_bytes = self._settings.spare_bytes
        if spare_bytes is None or len(parts) == 1 or len(parts) * matrix_bytes <= spare_bytes:
            return await self._run_children(task, parts)
        return await self._run_groups(task, parts, max(spare_bytes // matrix_bytes, 1))

    async def _run_groups(
        self, task: Task, parts: Sequence[tuple[int, Iterator[Ranges]]], child_count: int
    ) -> Contribution | TaskFailure:
        """Run `child_count` children at a time, and add their replies pairwise as they arrive."""
        replies: list[Contribution] = []
        for number, start in enumerate(range(0, len(parts), child_count), 1):
            async with self._matrix_lock:
                reply = await self._run_children(task, parts[start : start + child_count])
            if isinstance(reply, TaskFailure):
                return reply
            replies.append(reply)
            while number % 2 == 0:
                replies[-2:], number = [_add_replies(replies[-2:])], number // 2
        return _add_replies(replies)

    async def _run_children(
        self, task: Task, parts: Sequence[tuple[int, Iterator[Ranges]]]
    ) -> Contribution | TaskFailure:
        calls = [asyncio.create_task(self._run_parts(index, task, item)) for index, item in parts]
        try:
            for call in asyncio.as_completed(calls):
                if isinstance(reply := await call, TaskFailure):
                    return reply
        finally:
            for running in calls:
                running.cancel()
        replies = [reply for call in calls if isinstance(reply := call.result(), Contribution)]
        return merge_contributions(replies, max(reply.seconds for reply in replies))

    def retain_jobs(self, job_ids: Set[str]) -> None:
        for child in self._children:
            child.channel.send_notification("retain_jobs", job_ids)

    async def list_cached_blocks(self) -> set[str]:
        """It is a hint for the coordinator, so a child that is slow to answer is left out."""
        self._forget_removed_blocks()
        block_ids: set[str] = set()

        async def add_blocks(child: _Child) -> None:
            with suppress(ChannelClosedError, TimeoutError):
                async with asyncio.timeout(_HINT_TIMEOUT_SECONDS):
                    block_ids.update(await child.channel.call_method("list_cached_blocks"))

        await asyncio.gather(*map(add_blocks, self._children))
        return block_ids

    async def list_segments(self) -> list[SegmentRecord]:
        """A child that is slow to answer is left out, with the segments in its memory."""
        records: dict[str, SegmentRecord] = {}

        async def add_records(index: int, child: _Child) -> None:
            with suppress(ChannelClosedError, TimeoutError):
                async with asyncio.timeout(_LISTING_TIMEOUT_SECONDS):
                    for record in await child.channel.call_method("list_segments"):
                        if record.core_index is not None:
                            records[record.id] = replace(record, core_index=index)
                        records.setdefault(record.id, record)

        await asyncio.gather(*starmap(add_records, enumerate(self._children)))
        return list(records.values())

    async def remove_segments(self, segment_ids: Sequence[str]) -> None:
        calls = (
            child.channel.call_method("remove_segments", segment_ids) for child in self._children
        )
        await asyncio.gather(*calls, return_exceptions=True)

    def _divide_task(self, task: Task) -> dict[int, Iterator[Ranges]]:
        """Return the parts of each child that has any."""
        list_boundaries = partial(self._list_boundaries, task.dataset)
        request = inspect_request(task.request)
        fixed_parts, task = _take_fixed_ranges(task, len(self._children))
        if _is_divided_on_demand(task):
            group_count = _SEGMENT_GROUPS_PER_CHILD * len(self._children)
            groups = iter(group_segments(task.ranges, group_count, list_boundaries))
            first_groups = zip(range(len(self._children)), groups, strict=False)
            return {index: chain([group], groups) for index, group in first_groups}
        assignment = self._get_assignment(task.dataset)
        if request.is_stored:
            parts = divide_stored_ranges(assignment, task.ranges)
        elif request.is_divided_by_segment:
            parts = divide_segments(assignment, task.ranges, list_boundaries)
        else:
            parts = assignment.divide_ranges(task.ranges)
        parts = [fixed + part for fixed, part in zip(fixed_parts, parts, strict=True)]
        return {index: iter([part]) for index, part in enumerate(parts) if part} or {0: iter([()])}

    def _adopt_child(self, index: int, process: ChildProcess) -> _Child:
        """Pin `process` to core `index`, since the scheduler often runs two children on one."""
        if self._cores:
            with suppress(OSError):  # the process has ended, or the core has been withdrawn
                os.sched_setaffinity(process[0], [self._cores[index]])
        return _Child(*process, self._scanner)

    async def _run_parts(
        self, index: int, task: Task, parts: Iterator[Ranges]
    ) -> Contribution | TaskFailure:
        replies = []
        for part in parts:
            reply = await self._run_part(index, replace(task, ranges=part, core_ranges=()))
            if isinstance(reply, TaskFailure):
                return reply
            replies.append(reply)
        return _add_replies(replies)

    async def _run_part(self, index: int, task: Task) -> Contribution | TaskFailure:
        """Run `task` on a child, or in a new process if the child ends."""
        is_idle = _is_background_task(task)  # it pauses for job tasks, which must not wait for it
        attempt_count = IDLE_ATTEMPT_COUNT if is_idle else ATTEMPT_COUNT
        for _ in range(attempt_count):
            admission = nullcontext(True) if is_idle else self._attempts[index].admit_attempt(task)
            async with admission as is_admitted:
                if is_admitted:
                    if self._attempts[index].count_ends(task.token.job_id):
                        task = _omit_packing(task)
                    with suppress(ChannelClosedError, OSError):
                        return await self._call_child(index, task)
        message = (
            f"{CHILD_FAILURE_PREFIX} {attempt_count} times; check the worker's memory and its log"
        )
        return TaskFailure(task.token, task.index, None, message, is_crash=True)

    async def _call_child(self, index: int, task: Task) -> Contribution | TaskFailure:
        if self._children[index].channel.closed.is_set():
            self._children[index] = self._adopt_child(index, spawn_replacement(self._settings))
        child = self._children[index]
        child.send_files((task.dataset, block_id) for block_id, _, _ in task.ranges)
        child.send_attachments(task.request)
        try:
            reply: Contribution | TaskFailure = await child.channel.call_method("run_task", task)
        except ChannelClosedError:
            if not child.is_end_recorded:
                child.is_end_recorded = True
                self._attempts[index].record_process_end()
            raise
        if isinstance(reply, Contribution) and not _is_background_task(task):
            self._attempts[index].record_success(task)
        return reply

    def _get_assignment(self, dataset: str) -> RowAssignment:
        self._forget_removed_blocks()
        if dataset not in self._assignments:
            list_boundaries = partial(self._list_boundaries, dataset)
            self._assignments[dataset] = RowAssignment(len(self._children), list_boundaries)
        return self._assignments[dataset]

    def _list_boundaries(self, dataset: str, block_id: str) -> Sequence[int]:
        files = self._scanner.find_files(dataset, block_id)
        return files[0].segment_boundaries if files else ()

    def _forget_removed_blocks(self) -> None:
        if self._generation != (generation := self._scanner.generation):
            self._generation = generation
            block_ids = {file.block_id for file in self._scanner.list_files()}
            for assignment in self._assignments.values():
                assignment.retain_blocks(block_ids)
            for child in self._children:
                child.refresh_files()


def _omit_packing(task: Task) -> Task:
    """Return a commit's task without its build, which may have exhausted a child's memory."""
    request = inspect_request(task.request)
    if isinstance(request, PackRequest) and request.hashing:
        return replace(task, request=Raw(encode_value(request.hashing)))
    return task


def _take_fixed_ranges(task: Task, child_count: int) -> tuple[list[Ranges], Task]:
    """Return each child's rows of `task.core_ranges`, and a task with the other rows."""
    if not task.core_ranges:
        return [()] * child_count, task
    ranges = set(task.ranges)
    parts = [tuple(filter(ranges.__contains__, part)) for part in task.core_ranges]
    ranges.difference_update(*parts)
    return parts, replace(task, ranges=tuple(filter(ranges.__contains__, task.ranges)))


def _is_divided_on_demand(task: Task) -> bool:
    """Return whether each free child takes the next group of segments, which suits small files."""
    is_divided = inspect_request(task.request).is_divided_by_segment
    return is_divided and count_rows(task.ranges) < _SMALL_RANGE_ROW_COUNT * len(task.ranges)


def _is_background_task(task: Task) -> bool:
    return task.rank == IDLE_RANK or task.token.job_id == PREPARATION_JOB_ID


def _add_replies(replies: Sequence[Contribution]) -> Contribution:
    """Return the reply of parts that ran one after another."""
    return merge_contributions(replies, sum(reply.seconds for reply in replies))
