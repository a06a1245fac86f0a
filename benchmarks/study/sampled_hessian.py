"""Counts the rounds of fits whose first Hessian is sampled, and of the same fits if it is not.

The study's grid always uses the exact Hessian, because its large datasets have no rows to sample.
"""

import argparse
import itertools
import multiprocessing
from collections import Counter

from msgspec import structs
from threadpoolctl import threadpool_limits

from benchmarks.study.datasets import create_dataset
from benchmarks.study.grid import CLAIM_RATES, VARIANTS, create_setting
from fewround.passes.settings import Settings
from fewround.programs.context import create_fit_context
from fewround.programs.fit import find_pilot
from fewround.programs.rounds import run_rounds
from fewround.programs.sampling_interval import choose_sampling

TOLERANCE = 0.01
SIZES = (("rows", 8, 500_000), ("rows", 8, 1_000_000), ("rows", 8, 2_500_000))
OTHER_FAMILIES = ("binomial", "gamma", "tweedie", "negative_binomial")


def count_rounds(task):
    """Return the rounds with the sampled and the exact Hessian, or None if it is not sampled."""
    dataset = create_dataset(*task)
    driver = dataset.driver
    sampling = choose_sampling(Settings(), driver.pooled.row_count)
    problem = driver.run_program(create_fit_context(dataset.design, sampling))
    estimate, pilot = driver.run_program(find_pilot(problem, Settings(), TOLERANCE))
    if not pilot["is_first_hessian_sampled"]:
        return None
    sampling = structs.replace(sampling, interval=pilot["sampling_interval"])
    return tuple(
        len(driver.run_program(run_rounds(problem, estimate, TOLERANCE, choice)).rounds)
        for choice in (sampling, None)
    )


def list_tasks(replicate_count):
    for size, rate, variant in itertools.product(SIZES, CLAIM_RATES, VARIANTS):
        for replicate in range(replicate_count):
            yield create_setting(size, rate, variant), replicate
    for family, rate, variant in itertools.product(OTHER_FAMILIES, CLAIM_RATES, VARIANTS):
        yield create_setting(SIZES[1], rate, variant, family), 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicates", type=int, default=5)
    parser.add_argument("--processes", type=int, default=8, help="5 GiB each")
    arguments = parser.parse_args()
    threadpool_limits(1)
    tasks, outcomes = list(list_tasks(arguments.replicates)), {}
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        for (setting, _), counts in zip(tasks, pool.imap(count_rounds, tasks), strict=True):
            name = setting.variant if setting.family == "poisson" else setting.family
            outcomes.setdefault(name, Counter())[counts] += 1
    for name, counts in outcomes.items():
        exact_count = counts.pop(None, 0)
        print(f"{name}: {exact_count} exact; (sampled, exact) rounds of the others {dict(counts)}")


if __name__ == "__main__":
    main()
