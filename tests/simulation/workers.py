"""A model of a worker: its disk, its delays and its replies."""

import numpy as np

from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.messages import Contribution, ScanReply, TaskFailure, count_rows
from tests.simulation.promises import compute_checksum


class SimulatedWorker:
    def __init__(self, name):
        self.name = name
        self.files = []
        self.disk_version = 0
        self.seconds_per_task = 0.05
        self.paused_until = 0.0
        self.is_running = True
        self.incarnation = 0  # a restart ends the tasks of the previous one
        self.running_tasks = set()

    def add_block(self, block):
        self.set_files([*self.files, FileEntry(block.path, block.id, block.row_count)])

    def add_piece(self, block, start, stop):
        piece = Piece(block.row_count, start, stop)
        entry = FileEntry(f"{block.path}.{start}", block.id, stop - start, piece=piece)
        self.set_files([*self.files, entry])

    def set_files(self, files):
        self.files = files
        self.disk_version += 1

    def answer_scan(self, scan, now):
        version = f"{self.name}/{self.disk_version}"
        inventory = None if version == scan.known_version else Inventory(tuple(self.files))
        return ScanReply(scan.scan_id, scan.dataset, scan.job_id, now, version, inventory)

    def answer_task(self, task):
        for block_id, start, stop in task.ranges:
            if not self.has_rows(block_id, start, stop):
                return TaskFailure(task.token, task.index, block_id, "no such file")
        checksum = compute_checksum(bytes(task.request), task.ranges)
        aggregate = Aggregate(sums=np.array([float(checksum)]))
        return Contribution(
            task.token, task.index, count_rows(task.ranges), self.seconds_per_task, aggregate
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
