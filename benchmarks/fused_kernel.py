"""Times the sums of one segment on one core, in nanoseconds per slot.

    python -m benchmarks.fused_kernel FILES SEGMENT [--repeats N] [CASE ...]

FILES is a directory of `synth` or resampled freMTPL2freq files, as dense_workers.py writes them.
They are packed into the directory SEGMENT, unless it exists. Cases run alternately, and each is
checked against the plain kernel on the expanded slots.
"""

import argparse
import mmap
import re
import statistics
import time
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from fewround.kernels.fused import accumulator, plan
from fewround.kernels.sums import SumsOptions
from fewround.model.families.families import get_family
from fewround.segments.buffers import open_segment
from fewround.segments.builder import SegmentBuilder
from fewround.synthetic.portfolio import MAIN_FORMULA
from tests.support.batches import draw_estimate
from tests.support.designs import bind_tables
from tests.support.segments import create_batches

FRENCH_FORMULA = (
    "claim_count ~ C(Region) + C(Area) + C(VehBrand) + C(VehPower) + C(VehGas) + VehAge + DrivAge"
    " + BonusMalus + log_density"
)
BINDING_ROW_COUNT = 500_000


def read_table(path):
    table = pq.ParquetFile(path).read()
    name, _, label = path.parent.name.partition("=")
    return table.append_column(name, pa.repeat(label, len(table))) if label else table


def load_segment(paths, directory):
    names = directory / "slots", directory / "sparse"
    if not directory.exists():
        directory.mkdir(parents=True)
        with names[0].open("wb") as file, names[1].open("wb") as sparse_file:
            row_count = sum(pq.read_metadata(path).num_rows for path in paths)
            builder = SegmentBuilder(file, sparse_file, expected_row_count=row_count)
            for path in paths:
                for batch in create_batches(read_table(path), str(path)):
                    builder.add_batch(batch)
            builder.finish()
    with names[0].open("rb") as file, names[1].open("rb") as sparse_file:
        files = file, sparse_file
        return open_segment(*(mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_READ) for f in files))


def list_models(table):
    """Return the formula and the settings of each case."""
    is_french = "DrivAge" in table.column_names
    formula, rate = FRENCH_FORMULA if is_french else MAIN_FORMULA, {"exposure": "exposure"}
    factors = re.findall(r"C\(\w+\)", formula)
    first, second = ("DrivAge", "log_density") if is_french else ("vehicle_age", "annual_mileage")
    indicator = formula.replace("claim_count", "I(claim_count > 0)")
    models = {
        "main": (formula, rate),
        "splines": (re.sub(rf"\b({first}|{second})\b", r"bs(\1, df=6)", formula), rate),
        "log": (formula.replace(second, f"log({second} + 1)"), rate),
        "cut": (formula.replace(first, f"cut({first}, [-1, 2, 5, 10, 20, 30, 200])"), rate),
        "where": (formula, rate | {"where": f"{second} > 5"}),
        "interaction": (f"{formula} + {factors[1]}:{factors[2]} + {factors[0]}:{first}", rate),
        "binomial": (indicator, {"family": "binomial"}),
        "probit": (indicator, {"family": "binomial", "link": "probit"}),
        "tweedie": (formula, rate | {"family": "tweedie", "power": 1.5}),
        "negative_binomial": (formula, rate | {"family": "negative_binomial", "shape": 2.0}),
    }
    for name in {"year", "month"}.intersection(table.column_names):
        for base, suffix in (("main", ""), ("binomial", "_binomial"), ("negative_binomial", "_nb")):
            models[name + suffix] = f"{models[base][0]} + C({name})", models[base][1]
    return models


def run_pass(design, segment, with_hessian):
    estimate = draw_estimate(np.random.default_rng(0), design) / 4
    estimate[0] -= 4
    options = SumsOptions(with_hessian, with_hessian, -3.0 if with_hessian else None)
    family, started_at = get_family(design.specification), time.thread_time()
    sums = accumulator.SegmentAccumulator(design, family, estimate, options)
    sums.add_segment(segment, np.ones(len(segment.sources), bool))
    return sums.compute_sums(), time.thread_time() - started_at


def check_sums(actual, expected):
    names = ("gradient", "hessian", "deviance") if actual.hessian.size else ("gradient",)
    for name in names:
        value = getattr(expected, name)
        np.testing.assert_allclose(getattr(actual, name), value, 1e-9, 1e-11 * np.abs(value).max())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path)
    parser.add_argument("segment", type=Path)
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--repeats", type=int, default=7)
    arguments = parser.parse_intermixed_args()
    paths = sorted(arguments.files.rglob("*.parquet"))
    segment = load_segment(paths, arguments.segment)
    chosen = list({path.parent: path for path in paths}.values())
    table = pa.concat_tables(
        read_table(path)[: BINDING_ROW_COUNT // len(chosen)] for path in chosen
    )
    slot_count = sum(part.slot_count for part in segment.parts)
    cell_count = sum(8 * len(part.heights) for part in segment.parts)
    print(
        f"{segment.row_count:,} rows in {slot_count:,} slots, {cell_count:,} cells and"
        f" {sum(len(part.partition_codes) for part in segment.parts):,} partitions"
    )
    print(f"{'':18} {'plain':>8}", *(f"{n:>8}{'best':>8}{'first':>8}" for n in ("round", "score")))
    for name, (formula, settings) in list_models(table).items():
        if name in arguments.cases or not arguments.cases:
            design = bind_tables(formula, table, **settings).design
            with mock.patch.object(plan, "MINIMUM_FUSED_SLOT_COUNT", np.inf):
                expected, plain_seconds = run_pass(
                    design, load_segment(paths, arguments.segment), True
                )
            durations = {True: [], False: []}
            for with_hessian in [True, False] * (arguments.repeats + 1):
                sums, seconds = run_pass(design, segment, with_hessian)
                check_sums(sums, expected)
                durations[with_hessian].append(seconds * 1e9 / slot_count)
            figures = [plain_seconds * 1e9 / slot_count]
            for first, *others in durations.values():
                figures += [statistics.median(others), min(others), first]
            print(f"{name:18}", *(f"{figure:8.2f}" for figure in figures), flush=True)


if __name__ == "__main__":
    with threadpool_limits(1), np.errstate(all="ignore"):
        main()
