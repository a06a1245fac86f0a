"""Deterministic blocks whose rows come from a finite grid, so that counts describe them exactly."""

import functools
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

DATASET = "history"
BLOCKS_PER_WORKER = 3
REPLICA_COUNT = 2
GRID = {
    "region": np.array(["A", "B", "C", "D", "E", "F"]),
    "power": np.arange(4, 8, dtype=np.int16),
    "age": np.arange(18, 78, 4, dtype=np.int32),
    "exposure": np.array([0.25, 0.5, 1.0], dtype=np.float32),
    "claims": np.arange(8, dtype=np.int64),
}
GRID_SHAPE = tuple(len(values) for values in GRID.values())


@dataclass(frozen=True)
class Block:
    """One version of one file. `version` changes its rows, but not their number.

    `name_version` changes its path. The rows of the blocks in `merged` follow its own.
    """

    index: int
    version: int
    base_row_count: int
    name_version: int = 0
    merged: tuple = ()

    @property
    def path(self):
        return f"part-{self.index:04}-{self.name_version}.parquet"

    @property
    def own_row_count(self):
        return self.base_row_count * (2 + self.index * 3 % 5) // 4 + self.index

    @property
    def row_count(self):
        return self.own_row_count + sum(block.row_count for block in self.merged)

    @property
    def id(self):
        return xxhash.xxh3_128_hexdigest(encode_block(self))

    def describe(self):
        fields = ("index", "version", "base_row_count", "path", "row_count", "id")
        merged = [block.describe() for block in self.merged]
        return {name: getattr(self, name) for name in fields} | {"merged": merged}


def generate_codes(block):
    """Return each column's grid indices. Every block version has its own claim frequencies."""
    generator = np.random.default_rng([block.index, block.version])
    region, power, age, exposure = (
        generator.integers(size, size=block.own_row_count) for size in GRID_SHAPE[:-1]
    )
    region_effects = generator.normal(scale=0.25, size=GRID_SHAPE[0])
    # The slope alternates by index and version, so that no block's is close to the pooled one.
    power_slope = 0.1 + 0.1 * (-1) ** (block.index + block.version)
    rate = np.exp(-1 + region_effects[region] + power_slope * power - 0.04 * age)
    claims = generator.poisson(rate * GRID["exposure"][exposure])
    codes = region, power, age, exposure, np.minimum(claims, GRID_SHAPE[-1] - 1)
    return tuple(np.hstack([codes, *map(generate_codes, block.merged)]))


@functools.cache
def count_rows(block):
    """Return the number of the block's rows at each point of the flattened grid."""
    points = np.ravel_multi_index(generate_codes(block), GRID_SHAPE)
    return np.bincount(points, minlength=np.prod(GRID_SHAPE))


@functools.cache
def encode_block(block):
    codes = zip(GRID.items(), generate_codes(block), strict=True)
    table = pa.table({name: pa.array(values).take(code) for (name, values), code in codes})
    output = pa.BufferOutputStream()
    pq.write_table(
        table,
        output,
        compression=("zstd", "snappy", "gzip")[block.index % 3],
        row_group_size=(50_000, 1_000_000)[block.index % 2],
    )
    return output.getvalue().to_pybytes()


def list_initial_blocks(worker_count, base_row_count):
    return [Block(index, 0, base_row_count) for index in range(BLOCKS_PER_WORKER * worker_count)]


def get_worker_name(worker_index):
    return f"worker-{worker_index}"


def get_holders(block, worker_count):
    """Return two workers that are 1 to BLOCKS_PER_WORKER indices apart."""
    distance = 1 + block.index // worker_count % min(BLOCKS_PER_WORKER, worker_count - 1)
    return [get_worker_name((block.index + offset) % worker_count) for offset in (0, distance)]


def write_atomically(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f".{path.name}")
    temporary_path.write_bytes(content)
    temporary_path.replace(path)


def write_share(data_root, worker_index, worker_count, base_row_count):
    worker = get_worker_name(worker_index)
    for block in list_initial_blocks(worker_count, base_row_count):
        if worker in get_holders(block, worker_count):
            write_atomically(data_root / worker / DATASET / block.path, encode_block(block))
