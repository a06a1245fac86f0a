"""Counts the exchanges of whole fits of a million rows or more, with the product's own samples.

The grid always sums the exact Hessian and never corrects a step, because its large datasets have no
rows to sample. These fits make both choices as the product does.
"""

import argparse
import itertools
import multiprocessing
import time
from functools import partial

import numpy as np
import pandas as pd
from threadpoolctl import threadpool_limits

from benchmarks.study.blocks import Cost
from benchmarks.study.datasets import create_dataset
from benchmarks.study.grid import CLAIM_RATES, VARIANTS, create_setting, list_heavy_tailed_settings
from benchmarks.study.reference import step_to_reference
from benchmarks.study.tables import format_range, format_rate, format_rounds, format_table
from fewround.passes.segment_hints import create_design_hints
from fewround.programs.binding.binding import BoundDesign
from fewround.programs.fit import fit_design
from fewround.protocol.specification import FitOptions
from tests.support.rows import create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment

SIZES = (("rows", 8, 500_000), ("rows", 8, 1_000_000))
OTHER_FAMILIES = ("binomial", "gamma", "tweedie", "negative_binomial")
READING_EXCHANGES = ("round", "partial_score", "line_search", "separation")
OPTIONS = FitOptions()


def run_on_segments(dataset, program, cost):
    """Run `program` on one worker that has a segment of each block, and so a sparser sample."""
    hints, exchanges = create_design_hints(dataset.design), []
    tables = (dataset.table.take(block.indices) for block in dataset.driver.blocks)
    sources = [create_source(table, str(index)) for index, table in enumerate(tables)]
    segments = [build_source_segment([source], hints) for source in sources]
    results = []

    def keep_result():
        results.append((yield from program))

    run_program(keep_result(), [SegmentedSource(sources, segments)], exchanges)
    cost.exchange_counts.update(exchange.name for exchange in exchanges)
    return results[0]


def measure_fit(setting, replicate, uses_segments):
    with threadpool_limits(1):
        dataset, cost = create_dataset(setting, replicate), Cost()
        bound = BoundDesign(dataset.design, len(dataset.table), 0, dataset.driver.pooled.totals, [])
        start_time = time.process_time()
        run = partial(run_on_segments, dataset) if uses_segments else dataset.driver.run_program
        result = run(fit_design(bound, OPTIONS), cost)
        seconds = time.process_time() - start_time
        estimates = np.array([item.estimate for item in result.coefficients])
        errors = np.array([item.standard_error for item in result.coefficients])
        pooled = step_to_reference(dataset, estimates)
    counts, pilot = cost.exchange_counts, result.manifest.pilot
    return {
        "design": f"log-normal, deviation {setting.tail_deviation:g}"
        if setting.tail_deviation
        else "light tails",
        "family": "poisson" if setting.family == "poisson" else "others",
        "read_count": sum(counts[name] for name in READING_EXCHANGES),
        "sample_exchange_count": counts["pilot"] + counts["refinement"],
        "is_hessian_sampled": pilot.score_share > 0,
        "pilot_drift": np.abs((pilot.estimate - pooled) / errors).max(),
        "drift": np.abs((estimates - pooled) / errors).max(),
        "seconds": seconds,
    }


def list_light_tailed_settings():
    for rate, variant in itertools.product(CLAIM_RATES, VARIANTS):
        yield from (create_setting(size, rate, variant) for size in SIZES)
        yield from (create_setting(SIZES[0], rate, variant, family) for family in OTHER_FAMILIES)


def describe_fits(name, fits):
    return {
        "Design": name,
        "Fits": len(fits),
        "Reads, mean / worst": format_rounds(fits.read_count),
        "Over two (95% interval)": format_rate(fits.read_count > 2),
        "Exchanges on the sample": f"{fits.sample_exchange_count.mean():.2f}",
        "Sampled Hessian": fits.is_hessian_sampled.sum(),
        "Pilot drift": format_range(fits.pilot_drift),
        "Final drift": format_range(fits.drift),
        "CPU seconds": f"{fits.seconds.mean():.2f}",
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tails", choices=("heavy", "light"))
    parser.add_argument("--replicates", type=int, default=5)
    parser.add_argument("--processes", type=int, default=8, help="3 GiB each")
    parser.add_argument("--segments", action="store_true", help="one worker has packed all rows")
    arguments = parser.parse_args()
    is_heavy = arguments.tails == "heavy"
    settings = list_heavy_tailed_settings() if is_heavy else list_light_tailed_settings()
    tasks = itertools.product(settings, range(arguments.replicates), [arguments.segments])
    with multiprocessing.get_context("spawn").Pool(arguments.processes) as pool:
        frame = pd.DataFrame(pool.starmap(measure_fit, tasks, chunksize=1))
    rows = [
        describe_fits(", ".join(key), fits) for key, fits in frame.groupby(["design", "family"])
    ]
    print(format_table("Whole fits", [*rows, describe_fits("all", frame)]))
    return int(not (frame.drift <= OPTIONS.tolerance).all())


if __name__ == "__main__":
    raise SystemExit(main())
