"""A random producer that records the files which each of its deliveries means. No I/O."""

from dataclasses import dataclass, replace
from itertools import count

from fewround.protocol.datasets import FileEntry, FileProblem, Inventory, Piece
from tests.support.stores import hash_content

WORKERS = ("a", "b", "c")


@dataclass(frozen=True)
class DeliveredFile:
    path: str
    block_id: str
    row_count: int
    months: frozenset[int]  # two files with a common month have rows with equal keys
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
        return FileEntry(path, file.block_id, row_count, piece)

    def create_file(self, path=None, months=None, holders=None, row_count=None):
        time = next(self.clock)
        months = months or frozenset([time])
        return DeliveredFile(
            path or f"part-{time}",
            hash_content(time),
            row_count or (2000 if self.has_equal_sizes else 2000 + time**2) * len(months),
            months,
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


class NightlyProducer(Producer):
    """Delivers whole nights, with sidecar files, interrupted copies and redelivered months."""

    def __init__(self, generator, replica_count, has_local_paths):
        self.has_local_paths, self.used_locations = has_local_paths, set()
        super().__init__(generator, replica_count, has_equal_sizes=True)
        self.problems = {worker: {} for worker in WORKERS}  # by path
        self.temporary_paths = {worker: set() for worker in WORKERS}
        self.failed_copies = []  # each worker and file
        self.write_sidecar("README.txt")
        self.run_writes()

    def create_file(self):
        """A worker-local name is the first that its holders have not used."""
        file = super().create_file()
        for index in count() if self.has_local_paths else ():
            if self.used_locations.isdisjoint(locations := {(x, index) for x in file.holders}):
                self.used_locations |= locations
                return replace(file, path=f"part-{index}")
        return file

    def write_sidecar(self, path):
        problem = FileProblem(path, "It is not Parquet.", True)
        self.problems[self.generator.choice(WORKERS)][path] = problem

    def run_night(self, expired=None, redelivered=None):
        """Return the night's new file, of whose copies any number may fail."""
        file = redelivered or self.create_file()
        self.queue_write(expired, file)
        for worker in expired.holders if expired else ():
            paths, prefix = self.temporary_paths[worker], f".{expired.path}."
            self.temporary_paths[worker] = {path for path in paths if not path.startswith(prefix)}
        for worker in file.holders[: self.generator.choice([0, 0, 0, 1, 2])]:
            del self.queues[worker][-1][file.path]
            self.failed_copies.append((worker, file))
            time = next(self.clock)
            if self.generator.random() < 0.5:
                self.problems[worker][file.path] = FileProblem(file.path, "No footer.", True)
            else:
                self.temporary_paths[worker].add(f".{file.path}.{time:06}")
        self.run_writes()
        if self.generator.random() < 0.3:
            self.write_sidecar(f"{file.path}.md5")
        self.deliveries.append(list(self.files))
        return file

    def retry_copies(self):
        """The temporary files of the failed copies stay until their month expires."""
        for worker, file in self.failed_copies:
            self.problems[worker].pop(file.path, None)
            self.queues[worker].append({file.path: file})
        self.failed_copies.clear()
        self.run_writes()

    def create_inventories(self):
        return {
            worker: Inventory(
                tuple(disk.values()),
                tuple(self.problems[worker].values()),
                temporary_paths=tuple(sorted(self.temporary_paths[worker])),
            )
            for worker, disk in self.disks.items()
        }
