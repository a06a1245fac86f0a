"""Times two curves and a surface on freMTPL2freq, beside mgcv's `bam` on the same cores.

With more rows than the data has, new policies are drawn from it, and claims from its fit. `bam`
needs `Rscript` with mgcv. Its time excludes reading the rows, and the cluster's the first fit.
Each fit is recomputed, and its deviance is compared with that of `bam`.
"""

import statistics
import subprocess
import time
from pathlib import Path

import numpy as np
import pandas as pd
from support import (
    DATASET,
    create_parser,
    describe_exchanges,
    fit_with_client,
    prepare_machine,
    start_cluster,
)

import fewround

DATA_PATH = Path(__file__).parents[2] / "shared" / "data" / "freMTPL2freq.parquet"
FACTORS = "claims ~ Area + VehBrand + VehGas"
FORMULA = f"{FACTORS} + s(vehicle_age, k=12) + s(density) + te(age, bonus, k=[8, 6])"
BAM_SCRIPT = f"""
arguments <- commandArgs(TRUE)
rows <- read.csv(arguments[1], stringsAsFactors = TRUE)
formula <- {FACTORS} + s(vehicle_age, bs = "cr", k = 12) + s(density, bs = "cr") +
  te(age, bonus, k = c(8, 6)) + offset(log(exposure))
suppressMessages(library(mgcv))
seconds <- system.time(fit <- bam(formula, poisson, rows, discrete = as.logical(arguments[2]),
                                  nthreads = as.integer(arguments[3])))[[3]]
cat(seconds, sprintf("%.3f", deviance(fit)))
"""
# Each is drawn from another policy. Workers would merge the copies of whole policies.
COLUMN_GROUPS = [
    ["Area", "density"],
    ["VehBrand", "VehGas", "vehicle_age"],
    ["age", "bonus"],
    ["exposure"],
]
DEVIANCE_LIMIT = 1e-4  # relative


def create_rows(path, row_count, seed):
    source = pd.read_parquet(path)
    rows = source[["Area", "VehBrand", "VehGas"]].assign(
        claims=source.ClaimNb.clip(upper=4),
        exposure=source.Exposure,
        vehicle_age=source.VehAge.clip(upper=20),
        age=source.DrivAge.clip(upper=90),
        bonus=np.log(source.BonusMalus.clip(upper=150) / 50),
        density=np.log(source.Density),
    )
    if row_count <= len(rows):
        return rows[:row_count]
    fit, generator = fewround.fit(rows, FORMULA, exposure="exposure"), np.random.default_rng(seed)
    parts = (
        rows[names].sample(row_count, replace=True, random_state=generator, ignore_index=True)
        for names in COLUMN_GROUPS
    )
    rows = pd.concat(parts, axis=1)
    return rows.assign(claims=generator.poisson(fit.predict(rows)))


def run_bam(directory, is_discrete, thread_count):
    words = ["Rscript", "bam.R", "rows.csv", str(is_discrete).upper(), str(thread_count)]
    output = subprocess.run(words, cwd=directory, capture_output=True, check=True).stdout
    return tuple(map(float, output.split()))


def main():
    parser = create_parser(__doc__, 678_013)
    parser.add_argument("--data", type=Path, default=DATA_PATH, help="see docs/sample-data.md")
    parser.add_argument("--bam-threads", type=int, nargs="*", default=[1], help="none omits bam")
    parser.add_argument("--plain-bam", action="store_true", help="also without discrete=TRUE")
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        rows = create_rows(arguments.data, arguments.rows, arguments.seed)
        for index in range(arguments.workers):
            path = directory / "data" / f"worker-{index}" / DATASET / f"{index}.parquet"
            path.parent.mkdir(parents=True, exist_ok=True)
            rows[index :: arguments.workers].to_parquet(path, index=False)
        variants = [(True, count) for count in arguments.bam_threads]
        variants += [(False, count) for count in arguments.bam_threads if arguments.plain_bam]
        if variants:
            rows.to_csv(directory / "rows.csv", index=False)
            (directory / "bam.R").write_text(BAM_SCRIPT)
        timings = {}
        with start_cluster(directory / "data") as cluster:
            print(f"First fit: {fit_with_client(cluster, FORMULA)[1]:.2f} s")
            for _ in range(arguments.repeats):
                document, seconds = fit_with_client(cluster, FORMULA)
                timings.setdefault("cluster", []).append(seconds)
                cluster.run_command("verify", document["job_id"], "--recompute")
                started_at = time.perf_counter()
                fit = fewround.fit(rows, FORMULA, exposure="exposure")
                timings.setdefault("frame", []).append(time.perf_counter() - started_at)
                assert abs(fit.deviance / document["deviance"] - 1) < DEVIANCE_LIMIT
                for is_discrete, thread_count in variants:
                    seconds, deviance = run_bam(directory, is_discrete, thread_count)
                    name = f"bam, discrete={is_discrete}, {thread_count} threads"
                    timings.setdefault(name, []).append(seconds)
                    assert abs(deviance / fit.deviance - 1) < DEVIANCE_LIMIT, (deviance, name)
        print(describe_exchanges(document))
        for name, values in timings.items():
            median = statistics.median(values)
            ratio = median / statistics.median(timings["cluster"])
            print(f"{name}: {median:.2f} s (worst {max(values):.2f}), {ratio:.1f} x the cluster")


if __name__ == "__main__":
    main()
