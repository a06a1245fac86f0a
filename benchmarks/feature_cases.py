"""The fits that features.py times: their data, their model, and what the pooled fit needs."""

import dataclasses
import functools
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
from support import generate_data

from fewround.synthetic.generator import generate_table
from fewround.synthetic.partition import partition_table
from fewround.synthetic.portfolio import MAIN_FORMULA, TERRITORY_FORMULA
from fewround.synthetic.settings import Settings

MINIMUM_CLAIM_COUNT = 25_000  # expected; small inputs get a higher claim rate
RIGHT_SIDE = MAIN_FORMULA.partition(" ~ ")[2]
NUMERIC_COLUMNS = [f"x{index}" for index in range(40)]


@dataclass
class Case:
    formula: str = MAIN_FORMULA
    model: dict = field(default_factory=lambda: {"exposure": "exposure"})
    pooled: dict = field(default_factory=dict)  # arguments of fit_pooled
    parameter_count: int = 60
    data: dict = field(default_factory=dict)  # options of `synth`
    row_filter: pc.Expression | None = None
    writer: dict = field(default_factory=dict)  # options with which the files are written again

    def prepare_data(self, directory, row_count, worker_count, seed):
        """Return a data root with the rows of this case."""
        options = {"claim_rate": max(0.005, MINIMUM_CLAIM_COUNT / row_count), "seed": seed}
        if NUMERIC_COLUMNS[0] in self.formula.split():
            return write_numeric_data(directory, row_count, worker_count, options)
        options |= self.data
        if file_count := options.pop("file_count", None):
            options["file_rows"] = -(-row_count // file_count)
        data_root, _ = generate_data(directory, rows=row_count, workers=worker_count, **options)
        return rewrite_files(data_root, self.writer) if self.writer else data_root


def rewrite_files(source_root, options):
    suffix = "".join(f"_{name}={value}" for name, value in options.items())
    data_root = source_root.with_name(source_root.name + suffix)

    def rewrite_file(source):
        path = data_root / source.relative_to(source_root)
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pq.ParquetFile(source).read(), path, **{"compression": "zstd"} | options)

    if not data_root.exists():
        with ThreadPoolExecutor() as executor:
            list(executor.map(rewrite_file, source_root.rglob("*.parquet")))
    return data_root


def write_numeric_data(directory, row_count, worker_count, options):
    data_root = (
        directory / f"numeric_rows={row_count}_workers={worker_count}_seed={options['seed']}"
    )
    if not data_root.exists():
        table = generate_table(row_count, **options).select(["claim_count", "exposure", "region"])
        generator = np.random.default_rng(options["seed"])
        for name in NUMERIC_COLUMNS:
            table = table.append_column(name, [generator.standard_normal(row_count, np.float32)])
        partition_table(table, data_root, Settings(row_count=row_count, worker_count=worker_count))
    return data_root


def compute_log_moments(compute_variance, predictor):
    mean = np.exp(predictor)
    return mean, mean, compute_variance(mean)


def compute_logit_moments(predictor):
    mean = 1 / (1 + np.exp(-predictor))
    return mean, mean * (1 - mean), mean * (1 - mean)


def create_family_case(response, compute_moments, has_dispersion, exposure=None, **model):
    pooled = {"response": response, "exposure": exposure, "has_dispersion": has_dispersion}
    return Case(
        f"{response} ~ {RIGHT_SIDE}",
        model | ({"exposure": exposure} if exposure else {}),
        pooled | {"compute_moments": compute_moments},
    )


def create_log_moments(compute_variance):
    return functools.partial(compute_log_moments, compute_variance)


CASES = {
    "poisson": Case(),
    "gaussian": create_family_case(
        "claim_amount", lambda predictor: (predictor, 1.0, 1.0), True, family="gaussian"
    ),
    "binomial": dataclasses.replace(
        create_family_case("has_claim", compute_logit_moments, False, family="binomial"),
        formula=f"I(claim_count > 0) ~ {RIGHT_SIDE}",
    ),
    # The only column that is positive in every row, so that the pass covers all rows.
    "gamma": create_family_case("exposure", create_log_moments(np.square), True, family="gamma"),
    "tweedie": create_family_case(
        "claim_amount",
        create_log_moments(lambda mean: mean**1.5),
        True,
        "exposure",
        family="tweedie",
        power=1.5,
    ),
    "negative_binomial": create_family_case(
        "claim_count",
        create_log_moments(lambda mean: mean + mean**2 / 2),
        False,
        "exposure",
        family="negative_binomial",
        shape=2.0,
    ),
    "severity": dataclasses.replace(
        create_family_case(
            "claim_amount",
            create_log_moments(np.square),
            True,
            family="gamma",
            where="claim_count == 1",
        ),
        row_filter=pc.field("claim_count") == 1,
    ),
    "where": Case(
        model={"exposure": "exposure", "where": "credit_score < 575"},
        row_filter=pc.field("credit_score") < 575,
    ),
    "500_parameters": Case(TERRITORY_FORMULA, parameter_count=500, data={"territory": True}),
    "40_numeric": Case(
        f"claim_count ~ C(region) + {' + '.join(NUMERIC_COLUMNS)}", parameter_count=52
    ),
    "sorted": Case(data={"layout": "sorted"}),
    "region": Case(data={"layout": "region"}),
    "hive": Case(data={"layout": "hive"}),
    "4000_files": Case(data={"file_count": 4000}),
    "small_row_groups": Case(writer={"row_group_size": 10_000}),
    "no_dictionaries": Case(writer={"use_dictionary": False}),
    "gzip": Case(writer={"compression": "gzip", "compression_level": 6}),
    "skewed": Case(data={"size_skew": 1}),
}
