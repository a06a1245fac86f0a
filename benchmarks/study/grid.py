"""The data settings, and the replicates and pilots of each."""

import itertools
from dataclasses import dataclass

from benchmarks.study.datasets import FAMILY_OPTIONS
from benchmarks.study.replicates import COMPARED_PILOTS, TUNING_PILOTS
from tests.support import fremtpl

VARIANTS = {
    "base": {},
    "Zipf sizes": {"is_zipf": True},
    "sorted": {"layout": "sorted"},
    "partitioned": {"layout": "partitioned"},
    "worker effects": {"has_worker_effects": True},
    "misspecified": {"is_misspecified": True},
    "strong effects": {"has_strong_effects": True},
    "combined": {
        "is_zipf": True,
        "layout": "sorted",
        "has_worker_effects": True,
        "is_misspecified": True,
        "has_strong_effects": True,
    },
}
CLAIM_RATES = (0.005, 0.1)
# Form, workers and rows per block. Each has its replicates of the default pilot, and then how many
# of them run all compared pilots in the base variant and in the other variants.
POISSON_SIZES = {
    ("rows", 8, 1_000): (20, 20, 4),
    ("rows", 8, 10_000): (20, 20, 4),
    ("rows", 8, 100_000): (12, 12, 2),
    ("rows", 8, 1_000_000): (3, 3, 1),
    ("rows", 80, 1_000): (20, 8, 2),
    ("rows", 80, 10_000): (10, 8, 2),
    ("rows", 800, 1_000): (4, 4, 1),
    ("rows", 800, 10_000): (3, 3, 1),
    ("cells", 8, 5_000_000): (20, 20, 4),
    ("cells", 8, 50_000_000): (20, 20, 4),
    ("cells", 80, 100_000): (12, 8, 2),
    ("cells", 80, 1_000_000): (12, 8, 2),
    ("cells", 80, 50_000_000): (12, 8, 2),
    ("cells", 800, 100_000): (3, 3, 1),
    ("cells", 800, 1_000_000): (3, 3, 0),
    ("cells", 800, 50_000_000): (4, 4, 1),
}
# Workers and rows per block, with the replicates of the default pilot and of all compared pilots.
FAMILY_SIZES = {(8, 10_000): (10, 2), (80, 10_000): (4, 1), (800, 1_000): (1, 0)}
TUNING_SIZES = (
    ("rows", 8, 10_000),
    ("rows", 8, 100_000),
    ("rows", 80, 1_000),
    ("cells", 8, 5_000_000),
    ("cells", 80, 50_000_000),
)
# Many small blocks and a poor anchor: here the local fits matter most.
LARGE_TUNING_SETTING = (("rows", 800, 10_000), "strong effects")
HEAVY_TAILED_SIZES = (("rows", 8, 150_000), ("rows", 40, 30_000), ("rows", 8, 500_000))
HEAVY_TAILED_VARIANTS = ("base", "worker effects", "combined")
TAIL_DEVIATIONS = (1.0, 1.5, 2.0)


@dataclass(frozen=True)
class Setting:
    form: str  # "rows", "cells" (the compressed form), "packed cells" or "freMTPL2freq"
    worker_count: int
    block_row_count: int  # the mean
    claim_rate: float  # claims per row
    family: str = "poisson"
    variant: str = "base"
    layout: str = "shuffled"
    is_zipf: bool = False
    has_worker_effects: bool = False
    is_misspecified: bool = False
    has_strong_effects: bool = False
    tail_deviation: float = 0.0  # of the logarithm of a raw sum insured; 0 omits that column


def create_setting(size, claim_rate, variant="base", family="poisson", tail_deviation=0.0):
    options = VARIANTS[variant] | {"tail_deviation": tail_deviation}
    return Setting(*size, claim_rate, family, variant, **options)


def list_heavy_tailed_settings():
    for variant, deviation in itertools.product(HEAVY_TAILED_VARIANTS, TAIL_DEVIATIONS):
        for size, rate in itertools.product(HEAVY_TAILED_SIZES, CLAIM_RATES):
            yield create_setting(size, rate, variant, tail_deviation=deviation)
        for family in ("binomial", "gamma", "tweedie", "negative_binomial"):
            yield create_setting(HEAVY_TAILED_SIZES[0], 0.1, variant, family, deviation)


def list_tasks(setting, replicate_count, compared_count, tuning_count=0):
    """Return the arguments of `run_replicate` for each replicate."""
    return [
        (
            setting,
            index,
            ("default",)
            + COMPARED_PILOTS * (index < compared_count)
            + TUNING_PILOTS * (index < tuning_count),
        )
        for index in range(replicate_count)
    ]


def plan_full_grid():
    for size, rate, variant in itertools.product(POISSON_SIZES, CLAIM_RATES, VARIANTS):
        count, base_count, other_count = POISSON_SIZES[size]
        compared_count = base_count if variant == "base" else other_count
        setting = create_setting(size, rate, variant)
        tuning_count = 2 * (size in TUNING_SIZES) + ((size, variant) == LARGE_TUNING_SETTING)
        yield from list_tasks(setting, count, compared_count, tuning_count)
    for family, size, rate, variant in itertools.product(
        FAMILY_OPTIONS, FAMILY_SIZES, CLAIM_RATES, ("base", "partitioned", "combined")
    ):
        if family != "poisson":
            setting = create_setting(("rows", *size), rate, variant, family)
            yield from list_tasks(setting, *FAMILY_SIZES[size])
    if not fremtpl.DATA_PATH.exists():
        print(fremtpl.MISSING_MESSAGE)
        return
    for worker_count, variant in itertools.product((8, 80, 800), list(VARIANTS)[:4]):
        setting = create_setting(
            ("freMTPL2freq", worker_count, 678_013 // worker_count), 0.053, variant
        )
        count = 1 if variant == "sorted" else 3 if worker_count == 800 else 8
        yield from list_tasks(setting, count, 1 if worker_count == 800 else 2, worker_count < 800)


def plan_quick_grid():
    """A few small settings that run every pilot, form and family."""
    for size in (("rows", 8, 4_000), ("cells", 8, 50_000_000)):
        yield from list_tasks(create_setting(size, 0.1), 2, 2, 1)
        yield from list_tasks(create_setting(size, 0.1, "combined"), 1, 1)
    yield from list_tasks(create_setting(("rows", 8, 1_000), 0.005, "partitioned"), 1, 1)
    for family in list(FAMILY_OPTIONS)[1:]:
        yield from list_tasks(create_setting(("rows", 8, 4_000), 0.1, family=family), 1, 1)
