"""An insurer's book for dense_workers.py: `synth` rows with a year and perils, and its nights.

A *stage* is a directory whose files are added to, or replace, those of the earlier stages.
"""

import functools
import shutil
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from support import DATASET

from fewround.synthetic.generator import Population
from fewround.synthetic.layout import get_worker_name, plan_delivery, plan_files
from fewround.synthetic.portfolio import MAIN_FORMULA, REGION
from fewround.synthetic.settings import Settings

STAGES = ("base", "night-1", "night-2", "late-claims")
CLAIM_RATE = 0.005
RARE_CLAIM_COUNT = 40  # expected for each peril in a rare level
LATE_FILE_SHARE = 0.8
LATE_CLAIM_SHARE = 0.01  # of a rewritten file's claims
FREMTPL_FORMULA = (
    "claim_count ~ C(Region) + C(Area) + C(VehBrand) + C(VehPower) + C(VehGas) + VehAge + DrivAge"
    " + BonusMalus + log_density"
)
FREMTPL_GROUPS = (  # each comes from another random policy, so that rows do not repeat
    ("Region", "Area", "Density"),
    ("VehBrand", "VehPower", "VehGas", "VehAge"),
    ("DrivAge", "BonusMalus"),
    ("Exposure",),
)
POSTCODE_COUNT, VEHICLE_MODEL_COUNT = 40_000, 10_000
WIDE_FORMULA = (  # with exposure="exposure" and no other option
    f"{MAIN_FORMULA} + C(postcode, credibility=auto) + C(vehicle_model, credibility=auto)"
)
WIDE_DEVIATIONS = {"postcode": 0.15, "vehicle_model": 0.12}  # of the true log effects


@dataclass(frozen=True)
class Book:
    directory: Path
    layout: str  # of `synth`, or "fremtpl"
    row_count: int
    worker_count: int = 1
    size_skew: int = 0
    peril_count: int = 25
    writer: str = "pyarrow"
    seed: int = 0
    fremtpl_path: Path | None = None
    has_wide_factors: bool = False  # adds the columns of `WIDE_FORMULA`
    has_territory: bool = False  # adds that of `TERRITORY_FORMULA`

    @property
    def formula(self):
        return FREMTPL_FORMULA if self.layout == "fremtpl" else MAIN_FORMULA

    @property
    def root(self):
        return Path(self.directory) / (
            f"{self.layout}-{self.row_count / 1e6:g}m-workers={self.worker_count}"
            f"-skew={self.size_skew}-perils={self.peril_count}-{self.writer}-seed={self.seed}"
            f"{'-wide' * self.has_wide_factors}{'-territory' * self.has_territory}"
        )

    def list_files(self, stage):
        """Return the source of each file of the book after `stage`, by worker/dataset/path."""
        directories = [self.root / name for name in STAGES[: STAGES.index(stage) + 1]]
        return {
            path.relative_to(directory): path
            for directory in directories
            for path in sorted(directory.rglob("*.parquet"))
        }

    def write_stages(self, last_stage):
        """Write the stages up to `last_stage` that do not exist yet."""
        for index, stage in enumerate(STAGES[: STAGES.index(last_stage) + 1]):
            if (self.root / stage).exists():
                continue
            partial_directory = self.root / f"{stage}.partial"
            shutil.rmtree(partial_directory, ignore_errors=True)
            write = functools.partial(self.write_file, stage, partial_directory)
            with ProcessPoolExecutor(pa.cpu_count(), get_context("spawn")) as executor:
                list(executor.map(write, self._plan_stage(index)))
            partial_directory.rename(self.root / stage)

    def _plan_stage(self, index):
        """Return each file's path, and either its plan or the file that it restates."""
        population = create_population(self)
        earlier = self.list_files(STAGES[index - 1]) if index else {}
        if STAGES[index] == "late-claims":
            order = np.random.default_rng(self.seed).permutation(len(earlier))
            items = list(earlier.items())
            return [items[i] for i in order[: round(LATE_FILE_SHARE * len(items))]]
        plans = plan_delivery(population, index) if index else plan_files(population)
        paths = [Path(get_worker_name(plan.holders[0]), DATASET, plan.path) for plan in plans]
        return [(path, earlier.get(path, plan)) for path, plan in zip(paths, plans, strict=True)]

    def write_file(self, stage, directory, item):
        path, source = item
        generator = np.random.default_rng([self.seed, zlib.crc32(f"{stage}/{path}".encode())])
        if isinstance(source, Path):
            table = self._add_late_claims(pq.ParquetFile(source).read(), generator)
        else:
            table = self._add_perils(self._generate_rows(source, generator), generator)
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        WRITERS[self.writer](table, directory / path)

    def _generate_rows(self, plan, generator):
        if self.layout == "fremtpl":
            table = resample_fremtpl(self.fremtpl_path, plan, generator)
        else:
            options = {"worker_index": plan.holders[0], "month": plan.month}
            row_count = plan.cohort_size or plan.row_count
            table = create_population(self).generate_rows(plan.first_row, row_count, **options)
        month = generator.integers(0, 24, plan.row_count) if plan.month is None else plan.month
        years = np.full(plan.row_count, 2023 + month // 12, np.int32)
        return table.slice(0, plan.row_count).append_column("year", pa.array(years))

    def _add_perils(self, table, generator):
        perils = generator.integers(0, max(self.peril_count, 1), len(table))
        for peril in range(self.peril_count):
            for name in ("count", "amount"):
                values = table[f"claim_{name}"].to_numpy() * (perils == peril)
                table = table.append_column(f"{name}_{peril}", pa.array(values))
        return table

    def _add_late_claims(self, table, generator):
        count = round(len(table) * CLAIM_RATE * LATE_CLAIM_SHARE) + 1
        rows = generator.choice(len(table), count, replace=False)
        perils = generator.integers(0, max(self.peril_count, 1), count)
        for name, increments in (
            ("count", np.ones(count)),
            ("amount", draw_amounts(generator, count)),
        ):
            masks = {f"{name}_{peril}": perils == peril for peril in range(self.peril_count)}
            for column, mask in (masks | {f"claim_{name}": perils >= 0}).items():
                values = table[column].to_numpy().copy()
                values[rows[mask]] += increments[mask].astype(values.dtype)
                table = table.set_column(table.column_names.index(column), column, pa.array(values))
        return table


@functools.cache
def create_population(book):
    claim_count = book.row_count * CLAIM_RATE / max(book.peril_count, 1)
    settings = Settings(
        row_count=book.row_count,
        worker_count=book.worker_count,
        size_skew=book.size_skew,
        layout="shuffled" if book.layout == "fremtpl" else book.layout,
        rare_share=min(max(RARE_CLAIM_COUNT / claim_count, 1e-4), 0.1),
        seed=book.seed,
        has_territory=book.has_territory,
    )
    return (WidePopulation if book.has_wide_factors else Population)(settings)


class WidePopulation(Population):
    """Each policy has one postcode of its region and one vehicle model, with skewed shares."""

    def __init__(self, settings):
        generator, counts = np.random.default_rng(0), (POSTCODE_COUNT, VEHICLE_MODEL_COUNT)
        self.wide_effects = {
            name: generator.normal(0, deviation, count)
            for (name, deviation), count in zip(WIDE_DEVIATIONS.items(), counts, strict=True)
        }
        super().__init__(settings)

    def draw_features(self, random, size, region_quantiles):
        columns = super().draw_features(random, size, region_quantiles)
        regions, region_count = columns[REGION.name].astype(np.int32), len(REGION.effects)
        shares = random.random((2, size)) ** 2
        counts = (POSTCODE_COUNT - 1 - regions) // region_count + 1
        return columns | {
            "postcode": (shares[0] * counts).astype(np.int32) * region_count + regions,
            "vehicle_model": (shares[1] * VEHICLE_MODEL_COUNT).astype(np.int32),
        }

    def compute_predictor(self, columns):
        effects = (values.take(columns[name]) for name, values in self.wide_effects.items())
        return sum(effects, super().compute_predictor(columns))


def draw_amounts(generator, count):
    return np.ceil(generator.gamma(2, 100_000, count)) / 100


def resample_fremtpl(path, plan, generator):
    policies, columns = pq.read_table(path), {}
    for names in FREMTPL_GROUPS:
        rows = generator.integers(0, len(policies), plan.row_count)
        columns |= {name: policies[name].take(rows) for name in names}
    columns["log_density"] = np.log(columns.pop("Density").to_numpy())
    columns["exposure"] = columns.pop("Exposure").to_numpy()
    predictor = 0.02 * columns["BonusMalus"].to_numpy() - 0.04 * columns["VehAge"].to_numpy()
    means = columns["exposure"] * np.exp(predictor + 0.05 * columns["log_density"])
    counts = generator.poisson(means * (CLAIM_RATE / means.mean())).astype(np.int32)
    columns |= {
        "claim_count": counts,
        "claim_amount": counts * draw_amounts(generator, len(counts)),
    }
    return pa.table({"policy_id": plan.first_row + np.arange(plan.row_count)} | columns)


def write_with_pyarrow(table, path):
    pq.write_table(table, path, compression="zstd", store_schema=False)


def write_with_duckdb(table, path):
    import duckdb

    duckdb.from_arrow(table).write_parquet(str(path))


WRITERS = {"pyarrow": write_with_pyarrow, "duckdb": write_with_duckdb}
