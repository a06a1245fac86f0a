"""The inventories of simulated disks: constructed directly, or scanned from real files."""

import functools
import os
import tempfile
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from msgspec.structs import replace

from fewround.blocks.scanning.scanner import Scanner
from fewround.blocks.split import split_block
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.deliveries import RETAINED_DIRECTORY

DATASET = "claims"
TEMPORARY_DIRECTORY = "_temporary"


class Content(NamedTuple):
    """The bytes of a file. With a `piece_index`, it is that half of the block."""

    number: int
    row_count: int
    piece_index: int | None = None

    @property
    def block_id(self):
        return xxhash.xxh3_128_hexdigest(encode_content(self._replace(piece_index=None)))


@functools.cache
def encode_content(content):
    if content.piece_index is None:
        output, values = pa.BufferOutputStream(), [content.number] * content.row_count
        pq.write_table(pa.table({"value": pa.array(values, pa.int64())}), output)
        return output.getvalue().to_pybytes()
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "whole")
        path.write_bytes(encode_content(content._replace(piece_index=None)))
        pieces = split_block(path, dataset_directory=Path(directory))
        return Path(pieces[content.piece_index].path).read_bytes()


def create_inventory(files):
    """Return what a worker reports of `files`, which maps each path to its content."""
    entries = []
    for path, content in sorted(files.items()):
        entry = FileEntry(path, content.block_id, content.row_count)
        if content.piece_index is not None:
            start = content.piece_index * (half := content.row_count // 2)
            entry = replace(entry, row_count=half, piece=Piece(2 * half, start, start + half))
        if path.startswith(RETAINED_DIRECTORY):
            entry = replace(entry, is_live=False)
        if not path.startswith(TEMPORARY_DIRECTORY):
            entries.append(entry)
    temporary_paths = (TEMPORARY_DIRECTORY,) * (len(entries) < len(files))
    return Inventory(tuple(entries), temporary_paths=temporary_paths)


class ConstructedDisks:
    def scan_worker(self, _worker, files):
        return create_inventory(files)


class ScannedDisks:
    """Writes the files in a random order, and gives them and their directories random times."""

    def __init__(self, directory, generator):
        self.directory, self.generator = directory, generator
        self.files, self.scanners = {}, {}

    def scan_worker(self, worker, files):
        root, previous = self.directory / worker / DATASET, self.files.get(worker, {})
        root.mkdir(parents=True, exist_ok=True)
        paths = sorted(files.keys() | previous.keys())
        for path in self.generator.sample(paths, len(paths)):
            if path not in files:
                (root / path).unlink()
            elif files[path] != previous.get(path) or self.generator.random() < 0.1:
                (root / path).parent.mkdir(parents=True, exist_ok=True)
                (root / path).write_bytes(encode_content(files[path]))
                os.utime(root / path, (0, self.generator.uniform(0, 4e9)))
        for directory in sorted(filter(Path.is_dir, root.rglob("*")), reverse=True):
            os.utime(directory, (0, self.generator.uniform(0, 4e9)))
            if not any(directory.iterdir()):
                directory.rmdir()
        self.files[worker] = dict(files)
        if worker not in self.scanners:
            self.scanners[worker] = Scanner(root.parent, self.directory / "state" / worker)
        return self.scanners[worker].scan_dataset(DATASET)
