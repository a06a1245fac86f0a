"""Deterministic blocks whose rows come from a finite grid, so that counts describe them exactly."""

import functools
from dataclasses import astuple, dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

DATASET = "history"
BLOCKS_PER_WORKER = 3
REPLICA_COUNT = 2
IDENTIFIER = "policy_id"
# Files have no identifier, so that most rows repeat; an identifier; or one that is the key.
IDENTITIES = ("none", "column", "key")
MONTH_COUNTS = {"independent": 1, "policy-months": 12}  # by layout
GRID = {
    "region": np.array(["A", "B", "C", "D", "E", "F"]),
    "power": np.arange(4, 8, dtype=np.int16),
    "age": np.arange(18, 78, 4, dtype=np.int32),
    "exposure": np.array([0.25, 0.5, 1.0], dtype=np.float32),
    "claims": np.arange(8, dtype=np.int64),
}
GRID_SHAPE = tuple(len(values) for values in GRID.values())


@dataclass(frozen=True)
class RowRange:
    """Rows `start` to `stop` of the `row_count` that `index` and `version` generate.

    Each round of late claims changes one row in twenty, and each correction adds one claim.
    A policy has `month_count` adjacent rows, which differ only in exposure and claims on the grid.
    """

    index: int
    row_count: int
    start: int
    stop: int
    version: int = 0
    late_claim_rounds: int = 0
    month_count: int = 1
    corrected_rows: tuple = ()


@dataclass(frozen=True)
class Block:
    """One version of one file. `name_version` changes its path, and `encoding` only its bytes."""

    index: int
    ranges: tuple
    has_identifier: bool = False
    name_version: int = 0
    encoding: int = 0

    @property
    def path(self):
        return f"part-{self.index:04}-{self.name_version}.parquet"

    @property
    def row_count(self):
        return sum(rows.stop - rows.start for rows in self.ranges)

    @property
    def content(self):
        return encode_block(self)

    @property
    def id(self):
        return xxhash.xxh3_128_hexdigest(self.content)

    def describe(self):
        fields = {name: getattr(self, name) for name in ("index", "path", "row_count", "id")}
        return fields | {"ranges": list(map(astuple, self.ranges))}

    def list_identifiers(self):
        return [(rows.index, rows.start, rows.stop) for rows in self.ranges]

    def restate_rows(self):
        """Change all values but the identifiers."""
        ranges = (replace(rows, version=rows.version + 1) for rows in self.ranges)
        return replace(self, ranges=tuple(ranges))

    def add_late_claims(self):
        ranges = (replace(x, late_claim_rounds=x.late_claim_rounds + 1) for x in self.ranges)
        return replace(self, ranges=tuple(ranges))

    def correct_row(self):
        """Change so little that a refit needs no sums but those of this block."""
        first, *others = self.ranges
        index = first.start + len(first.corrected_rows) % (first.stop - first.start)
        first = replace(first, corrected_rows=(*first.corrected_rows, index))
        return replace(self, ranges=(first, *others))

    def rename_file(self):
        return replace(self, name_version=self.name_version + 1)


def create_block(index, base_row_count, identity="none", month_count=1):
    row_count = base_row_count * (2 + index * 3 % 5) // 4 + index
    rows = RowRange(index, row_count, 0, row_count, month_count=month_count)
    return Block(index, (rows,), identity != "none")


def split_ranges(ranges, row_count):
    """Return the ranges of the first `row_count` rows, and those of the other rows."""
    head, tail = [], []
    for rows in ranges:
        boundary = min(rows.start + row_count, rows.stop)
        row_count -= boundary - rows.start
        head += [replace(rows, stop=boundary)] if boundary > rows.start else []
        tail += [replace(rows, start=boundary)] if boundary < rows.stop else []
    return tuple(head), tuple(tail)


def exchange_rows(first, second, row_count):
    """Return both blocks, after the first `row_count` rows of each move to the end of the other."""
    first_head, first_tail = split_ranges(first.ranges, row_count)
    second_head, second_tail = split_ranges(second.ranges, row_count)
    return (
        replace(first, ranges=first_tail + second_head),
        replace(second, ranges=second_tail + first_head),
    )


def copy_first_months(rows, values):
    return values[:: rows.month_count].repeat(rows.month_count)[: len(values)]


def generate_age_fractions(rows):
    """Return one fraction of a year for each policy, and one for each row."""
    fractions = np.random.default_rng([rows.index, rows.version, 1]).random((2, rows.row_count))
    fractions[0] = copy_first_months(rows, fractions[0])
    return fractions[:, rows.start : rows.stop]


def generate_range_codes(rows):
    """Return each column's grid indices. Every version has its own claim frequencies."""
    generator = np.random.default_rng([rows.index, rows.version])
    region, power, age, exposure = (
        generator.integers(size, size=rows.row_count) for size in GRID_SHAPE[:-1]
    )
    region, power, age = (copy_first_months(rows, codes) for codes in (region, power, age))
    region_effects = generator.normal(scale=0.25, size=GRID_SHAPE[0])
    # The slope alternates by index and version, so that no block's is close to the pooled one.
    power_slope = 0.1 + 0.1 * (-1) ** (rows.index + rows.version)
    rate = np.exp(-1 + region_effects[region] + power_slope * power - 0.04 * age)
    claims = generator.poisson(rate * GRID["exposure"][exposure] / rows.month_count**0.5)
    for offset in range(rows.late_claim_rounds):
        claims[offset % 20 :: 20] += 1
    for index in rows.corrected_rows:
        claims[index] += 1
    codes = np.array([region, power, age, exposure, np.minimum(claims, GRID_SHAPE[-1] - 1)])
    return codes[:, rows.start : rows.stop]


def generate_codes(block):
    return tuple(np.hstack([generate_range_codes(rows) for rows in block.ranges]))


@functools.cache
def count_rows(block):
    """Return the number of the block's rows at each point of the flattened grid."""
    points = np.ravel_multi_index(generate_codes(block), GRID_SHAPE)
    return np.bincount(points, minlength=np.prod(GRID_SHAPE))


@functools.cache
def encode_block(block):
    codes = zip(GRID.items(), generate_codes(block), strict=True)
    table = pa.table({name: pa.array(values).take(code) for (name, values), code in codes})
    if block.ranges[0].month_count > 1:  # `floor` maps both columns to the grid
        ages = table["age"].to_numpy() + np.hstack(list(map(generate_age_fractions, block.ranges)))
        table = table.append_column("start_age", [ages[0]]).append_column("exact_age", [ages[1]])
    if block.has_identifier:
        identifiers = [x.index * 10**9 + np.arange(x.start, x.stop) for x in block.ranges]
        table = table.append_column(IDENTIFIER, pa.array(np.concatenate(identifiers)))
    if block.encoding:
        table = table.take(np.random.default_rng(block.encoding).permutation(len(table)))
    output = pa.BufferOutputStream()
    pq.write_table(
        table,
        output,
        compression=("zstd", "snappy", "gzip")[(block.index + block.encoding) % 3],
        row_group_size=(50_000, 1_000_000)[block.index % 2],
    )
    return output.getvalue().to_pybytes()


def list_initial_blocks(
    worker_count, base_row_count, identity="none", block_count=None, month_count=1
):
    block_count = block_count or BLOCKS_PER_WORKER * worker_count
    return [
        create_block(index, base_row_count, identity, month_count) for index in range(block_count)
    ]


def get_worker_name(worker_index):
    return f"worker-{worker_index}"


def get_holders(block, worker_count):
    """Return two workers that are 1 to BLOCKS_PER_WORKER indices apart."""
    distance = 1 + block.index // worker_count % min(BLOCKS_PER_WORKER, worker_count - 1)
    return [get_worker_name((block.index + offset) % worker_count) for offset in (0, distance)]


def write_atomically(path, content, sync_file=None):
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f".{path.name}")
    temporary_path.write_bytes(content)
    if sync_file:
        sync_file(temporary_path)
    temporary_path.replace(path)
