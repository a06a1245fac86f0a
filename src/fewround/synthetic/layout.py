"""Which rows each synthetic file has, and which workers hold it."""

import itertools
import math
from collections.abc import Sequence

from msgspec import Struct, structs

from fewround.synthetic.generator import MONTH, Population, create_random
from fewround.synthetic.policies import MONTH_COUNT, MONTH_LABELS
from fewround.synthetic.portfolio import REGION
from fewround.synthetic.settings import Settings

REGION_LABELS = [str(label) for label in REGION.effects]
REPLICA_PEER_COUNT = 8
NIGHTLY_FILE_SHARE = 0.02

Segment = tuple[int, tuple[int, ...] | None]  # a row count, and the regions of those rows


class FilePlan(Struct, frozen=True):
    path: str  # relative to the dataset's directory
    holders: tuple[int, ...]  # worker indices; the first one determines the worker effect
    first_row: int
    row_count: int
    regions: tuple[int, ...] | None
    claim_version: int = 0
    # In the monthly layout, the files of a cohort of policies have the same `first_row`.
    month: int | None = None
    cohort_size: int = 0  # the largest row count among those files


def get_worker_name(worker_index: int) -> str:
    return f"worker-{worker_index:03d}"


def divide_rows(row_count: int, weights: Sequence[float]) -> list[int]:
    """Return counts in proportion to `weights` whose sum is `row_count`."""
    cumulative = list(itertools.accumulate(weights))
    boundaries = [0, *(round(row_count * (value / cumulative[-1])) for value in cumulative)]
    return [stop - start for start, stop in itertools.pairwise(boundaries)]


def select_holders(
    worker_index: int, file_index: int, worker_count: int, replica_count: int
) -> tuple[int, ...]:
    """Rotate the replicas of a worker's files over its next workers, which share its failure."""
    peer_count = min(max(REPLICA_PEER_COUNT, replica_count - 1), worker_count - 1)
    turns = range(file_index * (replica_count - 1), (file_index + 1) * (replica_count - 1))
    return worker_index, *((worker_index + 1 + turn % peer_count) % worker_count for turn in turns)


def plan_segments(
    settings: Settings, shares: list[float], worker_index: int, first_row: int, row_count: int
) -> list[Segment]:
    """Divide one worker's rows by region, as the layout requires."""
    match settings.layout:
        case "shuffled" | "policy-months" | "monthly":
            return [(row_count, None)]
        case "region":  # with fewer workers than regions, a worker has several
            step = settings.worker_count
            return [(row_count, tuple(range(worker_index % len(shares), len(shares), step)))]
        case "hive":
            return [(count, (code,)) for code, count in enumerate(divide_rows(row_count, shares))]
        case "sorted":
            codes = [REGION_LABELS.index(label) for label in sorted(REGION_LABELS)]
            counts = divide_rows(settings.row_count, [shares[code] for code in codes])
            return [
                (min(stop, first_row + row_count) - max(stop - count, first_row), (code,))
                for code, count, stop in zip(
                    codes, counts, itertools.accumulate(counts), strict=True
                )
            ]


def plan_files(population: Population) -> list[FilePlan]:
    """Return every file of the first delivery."""
    settings = population.settings
    shares = population.get_region_shares()
    weights = [1 / rank**settings.size_skew for rank in range(1, settings.worker_count + 1)]
    spare_counts = divide_rows(settings.row_count - settings.worker_count, weights)
    plans = []
    first_row = 0
    rows_per_group = settings.file_row_count * (MONTH_COUNT if settings.layout == "monthly" else 1)
    for worker_index, spare_count in enumerate(spare_counts):
        files = [
            (row_count, regions)
            for count, regions in plan_segments(
                settings, shares, worker_index, first_row, spare_count + 1
            )
            if count > 0
            for row_count in divide_rows(count, [1] * math.ceil(count / rows_per_group))
        ]
        for file_index, (row_count, regions) in enumerate(files):
            path = f"part-{worker_index:03d}-{file_index:05d}.parquet"
            if settings.layout == "hive" and regions:
                path = f"{REGION.name}={REGION_LABELS[regions[0]]}/{path}"
            holders = select_holders(
                worker_index, file_index, settings.worker_count, settings.replica_count
            )
            plan = FilePlan(path, holders, first_row, row_count, regions)
            plans += divide_by_month(plan) if settings.layout == "monthly" else [plan]
            first_row += row_count
    return plans


def divide_by_month(cohort: FilePlan) -> list[FilePlan]:
    """Return one file of `cohort` for the directory of each month."""
    quotient, remainder = divmod(cohort.row_count, MONTH_COUNT)
    return [
        structs.replace(
            cohort,
            path=f"{MONTH.name}={MONTH_LABELS[month]}/{cohort.path}",
            row_count=quotient + (month < remainder),
            month=month,
            cohort_size=quotient + (remainder > 0),
        )
        for month in range(min(MONTH_COUNT, cohort.row_count))
    ]


def plan_delivery(population: Population, night: int) -> list[FilePlan]:
    """Return the files of night 1, 2, ...: half have restated claims, and half are new."""
    settings = population.settings
    plans = plan_files(population)
    count = min(max(2, round(len(plans) * NIGHTLY_FILE_SHARE)), len(plans))
    order = create_random(settings.seed, night, 0, 1).permutation(len(plans))
    selected = [plans[index] for index in order[:count]]
    restated = [structs.replace(plan, claim_version=night) for plan in selected[: count // 2]]
    return restated + [
        structs.replace(
            plan,
            path=plan.path.replace("part-", f"night-{night:03d}-"),
            first_row=plan.first_row + night * settings.row_count,
        )
        for plan in selected[count // 2 :]
    ]
