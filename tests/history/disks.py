"""The workers' data directories. Every change to their files is recorded in the history."""

import contextlib
import dataclasses
import json
import shutil
import tempfile
import threading
from pathlib import Path

from tests.history import data
from tests.history.clients import run_command


@dataclasses.dataclass(frozen=True)
class File:
    """`rows` is (block id, start, stop), or None for a damaged file."""

    content: bytes
    rows: tuple | None


def create_file(block):
    return File(block.content, (block.id, 0, block.row_count))


def split_block(block, piece_count):
    """Return the files that `fewround block split` writes, by name."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, block.path)
        data.write_atomically(path, block.content)
        options = ["--pieces", piece_count, "--output-dir", Path(directory, "pieces"), "--json"]
        options += ["--dataset-dir", directory]
        pieces = json.loads(run_command("block", "split", path, *options).stdout)["pieces"]
        return {
            Path(piece["path"]).name: File(
                Path(piece["path"]).read_bytes(), (block.id, piece["start"], piece["stop"])
            )
            for piece in pieces
        }


class Disks:
    def __init__(self, recorder, data_root, worker_count, blocks, dataset=data.DATASET):
        self.recorder, self.data_root, self.dataset = recorder, data_root, dataset
        self.lock = threading.RLock()
        self.workers = [data.get_worker_name(index) for index in range(worker_count)]
        self.files = {worker: {} for worker in self.workers}
        # The intended blocks after each delivery; the last entry is current.
        self.versions = [blocks]
        self.holders = {}
        self.batch_paths = set()  # of a delivery of several new files, until it is committed
        self.repair_disks()

    def get_holders(self, block):
        return self.holders.setdefault(block.path, data.get_holders(block, len(self.workers)))

    def update_files(self, worker, changes, in_place=False):
        """Apply `changes`, which maps a path to its File, or to None for a deletion."""
        with self.lock, self.recorder.record_event("disk", worker=worker) as event:
            files = self.files[worker]
            for name, file in changes.items():
                path = self.data_root / worker / self.dataset / name
                if file is None:
                    path.unlink(missing_ok=True)
                    files.pop(name, None)
                elif files.get(name) != file:
                    path.parent.mkdir(parents=True, exist_ok=True)
                    (Path.write_bytes if in_place else data.write_atomically)(path, file.content)
                    files[name] = file
            event["files"] = {name: file.rows for name, file in files.items()}

    @contextlib.contextmanager
    def hold_temporary_file(self, worker, name):
        directory = self.data_root / worker / self.dataset
        with self.recorder.record_event("temporary_file", worker=worker, path=name):
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(b"PAR1")
            yield
            top = directory / Path(name).parts[0]
            (shutil.rmtree if top.is_dir() else Path.unlink)(top)

    def replace_disk(self, worker, blocks):
        """Leave on `worker` exactly its share of `blocks`."""
        with self.lock:
            share = [block for block in blocks if worker in self.get_holders(block)]
            files = {block.path: create_file(block) for block in share}
            self.update_files(worker, dict.fromkeys(self.files[worker]) | files)

    def repair_disks(self):
        with self.lock:
            for worker in self.workers:
                self.replace_disk(worker, self.versions[-1])

    def spread_blocks(self, zone_count):
        """Move a copy of each block whose holders are in one zone. Workers have zones in turn."""
        with self.lock:
            for block in self.versions[-1]:
                first, second = map(self.workers.index, self.get_holders(block))
                if (first - second) % zone_count == 0:
                    target = self.workers[(second + 1) % len(self.workers)]
                    self.holders[block.path] = [self.workers[first], target]
                    self.repair_disks()

    def truncate_file(self, worker, block, generator):
        """Truncate the file, keeping its inode."""
        content = block.content
        file = File(content[: generator.randrange(len(content))], None)
        self.update_files(worker, {block.path: file}, in_place=True)

    def delete_block(self, block):
        """Delete every copy and piece of `block`."""
        with self.lock:
            for worker in self.workers:
                names = [
                    name
                    for name, file in self.files[worker].items()
                    if file.rows and file.rows[0] == block.id
                ]
                self.update_files(worker, dict.fromkeys([block.path, *names]))
