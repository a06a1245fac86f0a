"""A random producer that records the files which each of its deliveries means. No I/O."""

from dataclasses import dataclass, replace
from itertools import count

from fewround.protocol.datasets import FileEntry, Piece
from tests.support.stores import hash_content

WORKERS = ("a", "b", "c")


@dataclass(frozen=True)
class DeliveredFile:
    path: str
    block_id: str
    row_count: int
    months: frozenset[int]  # two files with a common month have rows with equal keys
    modified_at: float
    holders: tuple[str, ...]
    is_split: bool = False


class Producer:
    """Each `deliver_` method edits `files`, and queues the writes to each worker's disk."""

    def __init__(self, generator, replica_count, has_equal_sizes):
        self.generator, self.replica_count = generator, replica_count
        self.has_equal_sizes = has_equal_sizes
        self.clock = count(1)
        self.disks = {worker: {} for worker in WORKERS}
        self.backups = {worker: [] for worker in WORKERS}  # every earlier state of each disk
        self.queues = {worker: [] for worker in WORKERS}  # each item is written atomically
        self.files, self.deliveries = [], []
        self.expired_ids = set()  # of the files whose rows have left, or that stay on a disk
        for _ in range(3):
            self.deliver_month()
        self.deliveries.append(list(self.files))

    def start_delivery(self):
        methods = [name for name in dir(self) if name.startswith("deliver_")]
        getattr(self, self.generator.choice(methods))()
        self.deliveries.append(list(self.files))

    def run_writes(self, is_complete=True):
        for worker, queue in self.queues.items():
            for _ in range(len(queue) if is_complete else self.generator.randint(0, len(queue))):
                self.backups[worker].append(self.disks[worker])
                disk = self.disks[worker] | {
                    path: file and self.create_entry(path, file)
                    for path, file in queue.pop(0).items()
                }
                self.disks[worker] = {path: disk[path] for path in sorted(disk) if disk[path]}

    def create_entry(self, path, file):
        piece, row_count = None, file.row_count
        if file.is_split:
            piece = Piece(row_count, *((0, 1) if path.endswith(".0") else (1, row_count)))
            row_count = piece.stop - piece.start
        return FileEntry(path, file.block_id, row_count, next(self.clock), piece, file.modified_at)

    def create_file(self, path=None, months=None, holders=None, row_count=None):
        time = next(self.clock)
        months = months or frozenset([time])
        return DeliveredFile(
            path or f"part-{time}",
            hash_content(time),
            row_count or (2000 if self.has_equal_sizes else 2000 + time**2) * len(months),
            months,
            time,
            holders or tuple(self.generator.sample(WORKERS, self.replica_count)),
        )

    def queue_write(self, old=None, new=None):
        """Delete `old` and write `new`, in one step on a worker that holds both."""
        for worker in WORKERS:
            changes = {}
            for file, content in ((old, None), (new, new)):
                if file and worker in file.holders:
                    suffixes = (".0", ".1") if file.is_split else ("",)
                    changes |= {file.path + suffix: content for suffix in suffixes}
            self.queues[worker] += [changes] if changes else []
        self.files = [file for file in (*self.files, new) if file and file != old]

    def draw_whole_file(self):
        if not (files := [file for file in self.files if not file.is_split]):
            return None
        return self.generator.choice(files)

    def deliver_month(self):
        self.queue_write(new=self.create_file())

    def deliver_correction(self):
        if old := self.draw_whole_file():
            self.queue_write(old, self.create_file(old.path, old.months, old.holders))

    def deliver_rename(self):
        if old := self.draw_whole_file():
            self.queue_write(old, replace(old, path=f"renamed-{next(self.clock)}"))
        return old

    def deliver_rotation(self):
        if old := self.deliver_rename():
            self.deliveries.append(list(self.files))
            self.queue_write(new=self.create_file(old.path, holders=old.holders))

    def deliver_split(self):
        if old := self.draw_whole_file():
            self.queue_write(old, replace(old, is_split=True))

    def deliver_rewrite(self, input_count=1):
        inputs = self.generator.sample(self.files, min(input_count, len(self.files)))
        months = frozenset().union(*(file.months for file in inputs))
        row_count = sum(file.row_count for file in inputs)
        self.queue_write(new=self.create_file(months=months, row_count=row_count))
        for file in inputs:
            self.queue_write(file)

    def deliver_compaction(self):
        self.deliver_rewrite(2)

    def deliver_window(self):
        """Add a month and remove the oldest, which may stay on its disks."""
        old = min(self.files, key=lambda file: min(file.months))
        self.expired_ids |= {
            x.block_id for files in self.deliveries for x in files if x.months & old.months
        }
        self.deliver_month()
        if self.generator.random() < 0.5:
            self.queue_write(old)
        else:
            self.files.remove(old)
