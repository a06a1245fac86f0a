"""Seeded rows from the model in `portfolio`.

Floating-point values come only from exactly rounded operations; see `portable`.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fewround.protocol.aggregate import FloatArray
from fewround.synthetic.policies import MONTH_LABELS, draw_history
from fewround.synthetic.portable import compute_exponential, compute_logarithm
from fewround.synthetic.portfolio import (
    COVARIATES,
    FACTORS,
    REGION,
    SEVERITY_FACTOR,
    SEVERITY_MEANS,
    TERRITORY,
    Covariate,
    Factor,
)
from fewround.synthetic.settings import Settings

Columns = dict[str, NDArray[Any]]

QUANTILE_COUNT = 2**16
CHUNK_ROW_COUNT = 2**15  # keeps the temporary arrays in the CPU cache
PARENT_PROBABILITY = 0.2  # with which a factor reuses its parent's quantile
PARTIAL_MONTH_PROBABILITY = 0.2
MINIMUM_LEVEL_CLAIM_COUNT = 100  # expected, for the default frequencies
MINIMUM_RARE_SHARE = 1e-4
CALIBRATION_ROW_COUNT = 2**15
MONTH = Factor("month", dict.fromkeys(MONTH_LABELS, 0.0))


def create_random(*key: int) -> np.random.Generator:
    # The length distinguishes keys that differ only by trailing zeros.
    return np.random.Generator(np.random.SFC64([len(key), *key]))


def generate_table(row_count: int, **options: Any) -> pa.Table:
    """Return `row_count` rows in memory. `options` are fields of `Settings`."""
    table = Population(Settings(row_count=row_count, **options)).generate_rows(0, row_count)
    fields = [
        field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field
        for field in table.schema
    ]
    return table.cast(pa.schema(fields))


class Population:
    """The distribution of rows under `settings`."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.factors = (*FACTORS, TERRITORY) if settings.has_territory else FACTORS
        fittable_share = MINIMUM_LEVEL_CLAIM_COUNT / (settings.row_count * settings.claim_rate)
        self.rare_share = settings.rare_share or min(max(fittable_share, MINIMUM_RARE_SHARE), 0.1)
        self.levels_by_quantile = {
            factor.name: create_level_table(factor, fittable_share) for factor in self.factors
        }
        sample = self.draw_features(create_random(0), CALIBRATION_ROW_COUNT, None)
        means = compute_exponential(self.compute_predictor(sample)) * sample["exposure"]
        ratio = settings.claim_rate * CALIBRATION_ROW_COUNT / math.fsum(means.tolist())
        self.baseline = float(compute_logarithm(np.array([ratio]))[0])

    def get_region_shares(self) -> list[float]:
        counts = np.bincount(self.levels_by_quantile[REGION.name])
        return [count / QUANTILE_COUNT for count in counts.tolist()]

    def compute_coefficients(self) -> dict[str, float]:
        """Return the true coefficients by name. Worker effects are not part of them."""
        coefficients = {"Intercept": self.baseline}
        for factor in self.factors:
            (_, reference_effect), *others = sorted(factor.effects.items())
            coefficients["Intercept"] += reference_effect
            for label, effect in others:
                coefficients[f"C({factor.name})[T.{label}]"] = round(effect - reference_effect, 12)
        return coefficients | {covariate.name: covariate.slope for covariate in COVARIATES}

    def generate_rows(
        self,
        first_row: int,
        row_count: int,
        *,
        regions: Sequence[int] | None = None,
        worker_index: int = 0,
        claim_version: int = 0,
        month: int | None = None,
    ) -> pa.Table:
        """Return the rows from index `first_row`, with text factors as dictionary arrays.

        `regions` restricts the levels of the region. Another `claim_version` gives the same
        policies with other claims. In the monthly layout, equal `first_row` and `row_count` give
        the same cohort of policies in each `month`.
        """
        seed = self.settings.seed
        feature_random = create_random(seed, first_row)
        month_key = () if month is None else (month, 0)
        claim_random = create_random(seed, first_row, claim_version, *month_key)
        intercept = self.baseline + self.compute_worker_effect(worker_index)
        quantiles = None
        if regions is not None:
            quantiles = np.flatnonzero(np.isin(self.levels_by_quantile[REGION.name], regions))
        columns: Columns = {}
        for start in range(0, row_count, CHUNK_ROW_COUNT):
            size = min(CHUNK_ROW_COUNT, row_count - start)
            if self.settings.layout in ("policy-months", "monthly"):
                history = draw_history(feature_random, size, month)
                spells = self.draw_features(feature_random, len(history.spell_starts), quantiles)
                chunk = history.select_rows(feature_random, spells)
                chunk["policy_id"] += first_row + 1 + start * history.get_stride()
            else:
                chunk = self.draw_features(feature_random, size, quantiles)
                chunk["policy_id"] = np.arange(size) + (first_row + 1 + start)
            rates = compute_exponential(self.compute_predictor(chunk) + intercept)
            counts = draw_claim_counts(claim_random, rates * chunk["exposure"])
            amounts = draw_claim_amounts(claim_random, counts, chunk[SEVERITY_FACTOR])
            chunk |= {"claim_count": counts, "claim_amount": amounts}
            columns = columns or {name: np.empty(row_count, chunk[name].dtype) for name in chunk}
            for name, values in chunk.items():
                columns[name][start : start + size] = values
        labelled = {
            factor.name: label_codes(factor, columns[factor.name])
            for factor in (*self.factors, MONTH)
            if factor.name in columns
        }
        return pa.table({"policy_id": columns["policy_id"]} | columns | labelled)

    def compute_worker_effect(self, worker_index: int) -> float:
        uniform = create_random(self.settings.seed, worker_index, 0, 0).random()
        return self.settings.worker_effect * math.sqrt(12) * (uniform - 0.5)

    def draw_features(
        self, random: np.random.Generator, size: int, region_quantiles: NDArray[np.intp] | None
    ) -> Columns:
        """Return level codes, covariates and exposure."""
        quantiles: Columns = {}
        columns: Columns = {}
        for factor in self.factors:
            own = draw_quantiles(random, size)
            if factor is REGION and region_quantiles is not None:
                own = random.choice(region_quantiles, size).astype(np.uint16)
            if factor.parent is not None:
                is_shared = draw_quantiles(random, size) < int(PARENT_PROBABILITY * QUANTILE_COUNT)
                own += is_shared * (quantiles[factor.parent] - own)
            quantiles[factor.name] = own
            codes = columns[factor.name] = self.levels_by_quantile[factor.name].take(own)
            if factor.has_rare_level:
                codes[random.random(size) < self.rare_share] = len(factor.effects) - 1
        for covariate in COVARIATES:
            columns[covariate.name] = draw_covariate(random, covariate, quantiles[covariate.parent])
        month_fractions = (1 - random.random(size, np.float32)) / PARTIAL_MONTH_PROBABILITY
        return columns | {"exposure": np.minimum(month_fractions, 1) / 12}

    def compute_predictor(self, columns: Columns) -> FloatArray:
        """Return the linear predictor without intercept and offset."""
        predictor = np.zeros(len(columns["exposure"]))
        for factor in self.factors:
            predictor += np.array(list(factor.effects.values())).take(columns[factor.name])
        for covariate in COVARIATES:
            predictor += columns[covariate.name].astype(np.float64) * covariate.slope
        return predictor


def create_level_table(factor: Factor, minimum_share: float) -> NDArray[np.int16]:
    """Map quantiles to the codes of the common levels, with Zipf frequencies."""
    level_count = len(factor.effects) - factor.has_rare_level
    weights = 1 / np.arange(1, level_count + 1)
    cumulative = np.cumsum(np.maximum(weights / math.fsum(weights), minimum_share))
    boundaries = np.rint(cumulative / cumulative[-1] * QUANTILE_COUNT).astype(np.int64)
    return np.repeat(np.arange(level_count, dtype=np.int16), np.diff(boundaries, prepend=0))


def draw_quantiles(random: np.random.Generator, size: int) -> NDArray[np.uint16]:
    words = random.bit_generator.random_raw(-(-size // 4))
    return words.astype("<u8", copy=False).view("<u2")[:size]


def draw_covariate(
    random: np.random.Generator, covariate: Covariate, parent_quantiles: NDArray[np.uint16]
) -> NDArray[np.float32]:
    base = (random.random(len(parent_quantiles), np.float32) * 0.45).astype(np.float32)
    base += draw_quantiles(random, len(base)).astype(np.float32) * (0.4 / QUANTILE_COUNT)
    base += parent_quantiles.astype(np.float32) * (0.15 / QUANTILE_COUNT)
    values = base * np.float32(covariate.width)
    for _ in range(covariate.skew - 1):
        values *= base
    return values + np.float32(covariate.minimum)


def draw_claim_counts(random: np.random.Generator, means: FloatArray) -> NDArray[np.int32]:
    """Invert the Poisson survival function, for the rows that P(N > 0) < mean does not exclude."""
    counts = np.zeros(len(means), np.int32)
    uniforms = 1 - random.random(len(means))
    rows = np.flatnonzero(uniforms < means)
    mass = compute_exponential(-means[rows])
    survival = 1 - mass
    while rows.size:
        is_larger = (uniforms[rows] < survival) & (mass > 0)
        rows = rows[is_larger]
        counts[rows] += 1
        mass = mass[is_larger] * means[rows] / counts[rows]
        survival = survival[is_larger] - mass
    return counts


def draw_claim_amounts(
    random: np.random.Generator, counts: NDArray[np.int32], severity_codes: NDArray[np.int16]
) -> FloatArray:
    """Return the sum of each row's claims, in whole cents."""
    amounts = np.zeros(len(counts))
    rows = np.flatnonzero(counts)
    rows = np.repeat(rows, counts[rows])
    gammas = -compute_logarithm((1 - random.random(len(rows))) * (1 - random.random(len(rows))))
    means = np.array(list(SEVERITY_MEANS.values()))[severity_codes[rows]]
    np.add.at(amounts, rows, np.ceil(gammas * means * 50))
    return amounts / 100


def label_codes(factor: Factor, codes: NDArray[np.int16]) -> pa.Array:
    """Text labels are in order of first occurrence, as a Parquet writer would encode strings."""
    labels = pa.array(list(factor.effects))
    if pa.types.is_integer(labels.type):
        return pa.array(labels.to_numpy().astype(np.int32).take(codes))
    first_rows = np.full(len(labels), len(codes))
    np.minimum.at(first_rows, codes, np.arange(len(codes)))
    order = np.argsort(first_rows, kind="stable")
    indices = np.argsort(order).astype(np.int16).take(codes)
    return pa.DictionaryArray.from_arrays(
        indices, labels.take(order[first_rows[order] < len(codes)]), safe=False
    )
