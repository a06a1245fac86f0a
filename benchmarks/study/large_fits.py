"""Counts the exchanges of whole Poisson fits of 5 to 40 billion rows in imitated segments.

From 5 billion rows on, the summary of segments has their exact score. The grid has no segments.
"""

import argparse
import itertools
import multiprocessing

import numpy as np
import pandas as pd
from threadpoolctl import threadpool_limits

from benchmarks.study.blocks import Cost
from benchmarks.study.datasets import create_dataset
from benchmarks.study.grid import VARIANTS, create_setting
from benchmarks.study.reference import fit_reference
from benchmarks.study.tables import format_range, format_rounds, format_table
from fewround.programs.binding.binding import BoundDesign
from fewround.programs.fit import fit_design
from fewround.protocol.specification import FitOptions

# Workers, the mean rows of each, and the claims per row.
SIZES = (
    (104, 50_000_000, 0.005),
    (104, 50_000_000, 0.1),
    (100, 400_000_000, 0.005),
    (800, 50_000_000, 0.005),
)
OPTIONS = FitOptions()


def measure_fit(setting, replicate):
    with threadpool_limits(1):
        dataset, cost = create_dataset(setting, replicate), Cost()
        pooled = dataset.driver.pooled
        bound = BoundDesign(dataset.design, pooled.row_count, 0, pooled.totals, [])
        result = dataset.driver.run_program(fit_design(bound, OPTIONS), cost)
        estimates = np.array([item.estimate for item in result.coefficients])
        expected, errors = fit_reference(dataset, estimates, False)
    drift = np.abs((estimates - expected) / errors).max()
    return {
        "variant": setting.variant,
        "size": f"{setting.worker_count} × {setting.block_row_count:,} at {setting.claim_rate}",
        "exchange_count": cost.exchange_counts.total(),
        "round_count": cost.exchange_counts["round"],
        "pilot_drift": np.abs((result.manifest.pilot.estimate - expected) / errors).max(),
        "drift": drift,
        "is_certified": drift <= result.manifest.diagnostics.drift_bound <= OPTIONS.tolerance,
    }


def describe_fits(name, fits):
    return {
        "Data": name,
        "Fits": len(fits),
        "Two exchanges": (fits.exchange_count == 2).sum(),
        "Exchanges, mean / worst": format_rounds(fits.exchange_count),
        "Rounds, mean / worst": format_rounds(fits.round_count),
        "Pilot drift": format_range(fits.pilot_drift),
        "Final drift": format_range(fits.drift),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicates", type=int, default=1)
    parser.add_argument("--processes", type=int, default=8, help="1 GiB each")
    arguments = parser.parse_args()
    settings = [
        create_setting(("packed cells", *size), rate, variant)
        for (*size, rate), variant in itertools.product(SIZES, VARIANTS)
    ]
    tasks = itertools.product(settings, range(arguments.replicates))
    with multiprocessing.get_context("spawn").Pool(arguments.processes) as pool:
        frame = pd.DataFrame(pool.starmap(measure_fit, tasks, chunksize=1))
    for column in ("size", "variant"):
        rows = [describe_fits(*item) for item in frame.groupby(column, sort=False)]
        print(format_table(f"By {column}", [*rows, describe_fits("all", frame)]))
    return int(not frame.is_certified.all())


if __name__ == "__main__":
    raise SystemExit(main())
