"""The time to build a segment from decoded batches, and its size, for several shapes of data.

Each segment's total exposure by region is compared with that of its rows.
"""

import argparse
import itertools
import mmap
import os
import statistics
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa

from fewround.columns.construction import convert_column
from fewround.columns.operations import get_float_values
from fewround.protocol.rows import Batch
from fewround.segments.buffers import open_segment
from fewround.segments.builder import SegmentBuilder
from fewround.segments.format import Segment, SegmentHints
from fewround.segments.reader import iterate_merged_batches
from fewround.segments.scratch import Scratch
from fewround.synthetic.generator import Population
from fewround.synthetic.settings import Settings

MONTH_COUNT = 24
MEMORY_BYTES = 2**30  # a worker's limit
HINTS = SegmentHints(key_names=frozenset(["postcode"]), measure_names=frozenset(["exposure"]))
RANDOM = np.random.default_rng(0)
BLOCK_IDS = map(str, itertools.count())


def generate_months(row_count: int, layout: Any = "monthly") -> Iterator[pa.Table]:
    population = Population(Settings(row_count=row_count, layout=layout))
    size = row_count // MONTH_COUNT
    for month in range(MONTH_COUNT):
        if layout == "monthly":
            table = population.generate_rows(0, size, month=month)
            yield table.append_column("month", pa.array(np.full(size, 202301 + month)))
        else:
            yield population.generate_rows(month * size, size)


def create_batch(table: pa.Table, file_row_count: int | None = None) -> Batch:
    """With `file_row_count`, it is the merged batch of several files."""
    columns = {name: convert_column(table[name]) for name in table.column_names}
    starts = range(0, len(table), file_row_count) if file_row_count else ()
    ranges = [(next(BLOCK_IDS), 0, len(table.slice(start, file_row_count))) for start in starts]
    return Batch(next(BLOCK_IDS), 0, len(table), columns, table.column_names, merged_ranges=ranges)


def cut_table(table: pa.Table, row_count: int) -> list[pa.Table]:
    return [table.slice(start, row_count) for start in range(0, len(table), row_count)]


def add_postcodes(table: pa.Table) -> pa.Table:
    codes = (table["policy_id"].to_numpy() * 7919 % 100_003).astype(np.int32)
    labels = np.char.add("P", np.arange(100_003).astype(str))
    return table.append_column("postcode", pa.DictionaryArray.from_arrays(codes, labels))


# By name: the layout of `synth`, and the batches of one of its tables.
CASES: dict[str, tuple[str, Callable[[pa.Table], Iterable[Batch]]]] = {
    "monthly": ("monthly", lambda table: [create_batch(table)]),
    "monthly-shuffled": (
        "monthly",
        lambda table: [create_batch(table.take(RANDOM.permutation(len(table))))],
    ),
    "files-of-40000": ("monthly", lambda table: map(create_batch, cut_table(table, 40_000))),
    "files-of-2000": (
        "monthly",
        lambda table: [create_batch(item, 2000) for item in cut_table(table, 256_000)],
    ),
    "100000-postcodes": ("monthly", lambda table: [create_batch(add_postcodes(table))]),
    "policy-months": ("policy-months", lambda table: [create_batch(table)]),
    "independent": ("shuffled", lambda table: [create_batch(table)]),
}


def build_segment(
    inputs: Sequence[Batch | Segment], scratch: Scratch
) -> tuple[Segment, float, int]:
    """Return the segment, the processor seconds without the writes, and the bytes."""
    write_seconds = 0.0

    class Output:
        def __init__(self) -> None:
            self.descriptor = os.memfd_create("segment")

        def write(self, content: bytes | memoryview) -> None:
            nonlocal write_seconds
            start = time.process_time()
            os.write(self.descriptor, content)
            write_seconds += time.process_time() - start

    files, start = (Output(), Output()), time.process_time()
    builder = SegmentBuilder(*files, HINTS, MEMORY_BYTES, scratch=scratch)
    for item in inputs:
        if isinstance(item, Batch):
            builder.add_batch(item)
        else:
            builder.add_segment(item, np.ones(len(item.sources), np.bool_))
    builder.finish()
    seconds = time.process_time() - start - write_seconds
    buffers = [mmap.mmap(file.descriptor, 0, access=mmap.ACCESS_READ) for file in files]
    for file in files:
        os.close(file.descriptor)
    return open_segment(*buffers), seconds, sum(map(len, buffers))


def sum_exposures(batches: Iterable[tuple[Batch, Any]]) -> list[float]:
    totals: Counter[str] = Counter()
    for batch, counts in batches:
        regions, exposures = batch.columns["region"], get_float_values(batch.columns["exposure"])
        sums = np.bincount(regions.values, exposures * counts)
        totals.update(dict(zip(regions.dictionary, sums, strict=False)))  # type: ignore[arg-type]
    return [total for _, total in sorted(totals.items())]


def measure_case(name: str, inputs: Sequence[Any], batches: list[Batch], repeat_count: int) -> None:
    runs = list(map(partial(build_segment, scratch=Scratch()), [inputs] * (repeat_count + 1)))[1:]
    segment, _, byte_count = runs[0]
    is_selected = np.ones(len(segment.sources), np.bool_)
    np.testing.assert_allclose(
        sum_exposures(iterate_merged_batches(segment, is_selected, ["region", "exposure"])),
        sum_exposures((batch, 1.0) for batch in batches),
        rtol=1e-9,
    )
    times = [seconds / segment.row_count * 1e9 for _, seconds, _ in runs]
    sizes = (count / segment.row_count for count in (segment.merged_row_count, byte_count))
    line = f"{name:18}{statistics.median(times):8.1f}{max(times):8.1f}"
    print(line + "".join(f"{size:12.3f}" for size in sizes), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=[*CASES, "append"], help=", ".join(CASES))
    parser.add_argument("--rows", type=float, default=24e6)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    print(f"{'':18}{'ns/row':>8}{'worst':>8}{'slots/row':>12}{'bytes/row':>12}")
    for name in arguments.cases:
        layout, create_batches = CASES["monthly" if name == "append" else name]
        tables = generate_months(int(arguments.rows), layout)
        inputs: Sequence[Any]
        inputs = batches = [batch for table in tables for batch in create_batches(table)]
        if name == "append":  # joins the segments of 23 months and of the last one
            inputs = [build_segment(items, Scratch())[0] for items in (batches[:-1], batches[-1:])]
        measure_case(name, inputs, batches, arguments.repeats)


if __name__ == "__main__":
    main()
