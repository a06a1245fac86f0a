"""A model of a worker: its disk, its delays and its replies."""

import itertools

import numpy as np
from msgspec.structs import replace

from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.messages import (
    Contribution,
    ScanReply,
    TaskFailure,
    TaskProgress,
    count_rows,
)
from fewround.protocol.packing import RangeUnpacker
from tests.simulation.promises import compute_checksum


class RunningTask:
    """Computes its ranges in the order of the worker's files, at an even rate."""

    def __init__(self, task, files, seconds):
        positions = {file.block_id: index for index, file in enumerate(files)}
        self.task = task
        self.ranges = sorted(task.ranges, key=lambda rows: positions.get(rows[0], len(files)))
        self.seconds_per_row = seconds / max(count_rows(task.ranges), 1)
        self.seconds = 0.0

    @property
    def remaining_seconds(self):
        return count_rows(self.ranges) * self.seconds_per_row - self.seconds

    def count_finished_ranges(self):
        stops = itertools.accumulate(stop - start for _, start, stop in self.ranges)
        return sum(stop * self.seconds_per_row <= self.seconds for stop in stops)

    def describe_progress(self):
        token, finished = self.task.token, self.ranges[: self.count_finished_ranges()]
        return TaskProgress(
            token.job_id, token.exchange_index, self.task.index, self.seconds, count_rows(finished)
        )


class SimulatedWorker:
    def __init__(self, name):
        self.name = name
        self.files = []
        self.disk_version = 0
        self.seconds_per_task = 0.05
        self.uncommitted_files = []
        self.disk_fault = None  # the inventory that it reports instead of its files
        self.scan_blocked_until = 0.0
        self.paused_until = 0.0
        self.is_running = True
        self.incarnation = 0  # a restart ends the tasks of the previous one
        self.running_tasks = {}  # by token and index
        self.unpackers = {}  # by the version of an inventory that it has reported
        self.is_disturbed = False  # a fault has hit it, or one of its messages

    def add_block(self, block):
        self.set_files([*self.files, FileEntry(block.path, block.id, block.row_count)])

    def add_uncommitted_file(self, path):
        """No disk fault moves or splits it."""
        self.uncommitted_files = [FileEntry(path, "f" * 32, 1)]
        self.set_files(self.files)

    def add_piece(self, block, start, stop):
        piece = Piece(block.row_count, start, stop)
        entry = FileEntry(f"{block.path}.{start}", block.id, stop - start, piece=piece)
        self.set_files([*self.files, entry])

    def set_disk_fault(self, inventory):
        self.disk_fault = inventory
        self.disk_version += 1

    def set_files(self, files):
        self.files = files
        self.disk_version += 1

    def answer_scan(self, scan):
        version = f"{self.name}/{self.disk_version}"
        files = (*self.files, *self.uncommitted_files)
        inventory = self.disk_fault or Inventory(files)
        if version not in self.unpackers:  # unlike `files`, a disk has each path only once
            self.unpackers[version] = RangeUnpacker(
                Inventory(tuple(dict.fromkeys(inventory.files)))
            )
        inventory = None if version == scan.known_version else inventory
        return ScanReply(scan.scan_id, scan.dataset, scan.job_id, version, inventory)

    def unpack_task(self, task):
        """Return None unless it has the inventory that the task's ranges refer to."""
        if not (packed := task.packed_ranges):
            return task
        if not (unpacker := self.unpackers.get(packed.version)):
            return None
        ranges, ids = unpacker.unpack_ranges(packed), unpacker.unpack_borrowed_ids(packed)
        return replace(task, ranges=ranges, borrowed_block_ids=ids, packed_ranges=None)

    def answer_task(self, running):
        task, ranges = running.task, running.ranges
        for block_id, start, stop in ranges:
            if self.disk_fault or not self.has_rows(block_id, start, stop):
                return TaskFailure(task.token, task.index, block_id, "no such file")
        checksum = compute_checksum(bytes(task.request), ranges)
        aggregate = Aggregate(sums=np.array([float(checksum)]))
        return Contribution(
            task.token,
            task.index,
            count_rows(ranges),
            running.seconds,
            aggregate,
        )

    def has_rows(self, block_id, start, stop):
        spans = sorted(
            (file.piece.start, file.piece.stop) if file.piece else (0, file.row_count)
            for file in self.files
            if file.block_id == block_id
        )
        for first, last in spans:
            if first <= start:
                start = max(start, last)
        return start >= stop
