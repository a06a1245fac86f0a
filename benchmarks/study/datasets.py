"""The data of one replicate: the main job's 60-parameter portfolio, or freMTPL2freq."""

import math
import zlib
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy import special, stats

from benchmarks.study.blocks import CellBlock, Driver, PackedCellBlock, RowBlock
from fewround.model.design.design import Design
from fewround.model.families.families import get_family
from fewround.programs.binding.binding import bind_design
from fewround.protocol.specification import ModelSpecification
from fewround.synthetic.generator import Population, create_random, label_codes
from fewround.synthetic.layout import divide_rows
from fewround.synthetic.portfolio import FACTORS, MAIN_FORMULA, REGION
from fewround.synthetic.settings import Settings
from tests.support import fremtpl
from tests.support.rows import create_source, iterate_encoded_batches, run_program

FAMILY_OPTIONS = {
    "poisson": {"exposure": "exposure"},
    "binomial": {},
    "gamma": {},
    "tweedie": {"exposure": "exposure", "power": 1.5},
    "gaussian": {},
    "negative_binomial": {"exposure": "exposure", "shape": 2.0},
}
MEAN_EXPOSURE = 0.075
STRONG_EFFECT_FACTOR = 2.0
CELL_COUNT = 1024
CELL_RARE_SHARE = 0.03  # of the cells, which then get fewer rows
MAXIMUM_CLAIM_COUNT = 23  # of a row in the compressed form
ELASTICITIES = (-0.2, 0.1, 0.3, 0.5)  # of the mean in the sum insured; a replicate draws one
FRAILTY_SHAPE = 1.5
LAST_NIGHT_SHARE = 0.95  # of today's rows


@dataclass(frozen=True)
class Dataset:
    design: Design
    driver: Driver
    last_night: Driver
    table: pa.Table  # for the dense reference fit; cells have summed claims and exposure
    truth: dict[str, float] | None  # None unless the rows follow the model


def create_dataset(setting, replicate):
    generator = create_random(zlib.crc32(repr(setting).encode()), replicate)
    create = {"rows": create_rows, "freMTPL2freq": read_real_rows}.get(setting.form, create_cells)
    return create(setting, generator)


def create_population(setting, rare_share=None):
    """The two rare levels have 0.1% of the rows, or 10 expected claims if that is more."""
    row_count = setting.worker_count * setting.block_row_count
    share = min(max(1e-3, 10 / (row_count * setting.claim_rate)), 0.1)
    options = {"claim_rate": setting.claim_rate, "rare_share": rare_share or share}
    return Population(Settings(row_count=row_count, **options))


def create_rows(setting, generator):
    population = create_population(setting)
    columns = population.draw_features(generator, population.settings.row_count, None)
    groups = find_groups(setting, columns)
    order, group_counts = np.argsort(groups, kind="stable"), np.bincount(groups)
    counts = generator.multinomial(group_counts, allocate_groups(setting, group_counts))
    workers = np.empty(len(groups), np.int16)
    workers[order] = np.repeat(np.indices(counts.shape)[1].ravel(), counts.ravel())
    predictor = compute_predictor(setting, population, columns, workers, generator)
    if setting.tail_deviation:
        columns["sum_insured"], effects = draw_sum_insured(setting, workers, generator)
        predictor += effects
    columns["claim_count"] = draw_response(setting, predictor, generator)
    order = order[np.argsort(workers[order], kind="stable")]
    parts = np.split(order, np.cumsum(counts.sum(axis=0))[:-1])
    truth = compute_truth(setting, population)
    return split_table(create_specification(setting), create_table(columns), parts, truth)


def create_cells(setting, generator):
    population = create_population(setting)
    # The cells are the same in every replicate, and only their frequencies are random.
    columns = create_population(setting, CELL_RARE_SHARE).draw_features(
        create_random(0), CELL_COUNT, None
    )
    shares = np.ones(CELL_COUNT)
    for factor in (factor for factor in FACTORS if factor.has_rare_level):
        is_rare = columns[factor.name] == len(factor.effects) - 1
        shares[is_rare] *= population.rare_share / CELL_RARE_SHARE
    groups = find_groups(setting, columns)
    shares = (shares[:, None] * allocate_groups(setting, np.bincount(groups, shares))[groups]).T
    row_counts = generator.multinomial(population.settings.row_count, shares.ravel() / shares.sum())
    workers = np.arange(setting.worker_count)[:, None]
    means = np.exp(compute_predictor(setting, population, columns, workers, generator))
    claim_counts = np.arange(MAXIMUM_CLAIM_COUNT + 1)
    masses = stats.poisson.pmf(claim_counts, means[..., None])  # the last takes the upper tail
    # By worker, cell and claim count.
    frequencies = generator.multinomial(row_counts.reshape(shares.shape), masses * (1 - 1e-14))
    pooled = frequencies.sum(axis=0)

    distinct = {name: np.repeat(values, len(claim_counts)) for name, values in columns.items()}
    distinct["claim_count"] = np.tile(claim_counts, CELL_COUNT)
    design, rows = encode_table(create_specification(setting), create_table(distinct))
    seeds = generator.integers(2**63, size=setting.worker_count)
    block_class = PackedCellBlock if setting.form == "packed cells" else CellBlock
    blocks = [
        block_class(rows, counts.ravel(), seed)
        for counts, seed in zip(frequencies, seeds, strict=True)
    ]
    totals = {"claim_count": pooled @ claim_counts, "exposure": pooled.sum(1) * columns["exposure"]}
    return Dataset(
        design,
        Driver(CellBlock(rows, pooled.ravel(), 0), blocks),
        Driver(CellBlock(rows, generator.binomial(pooled.ravel(), LAST_NIGHT_SHARE), 0)),
        create_table(columns | totals).filter(totals["exposure"] > 0),
        compute_truth(setting, population),
    )


def read_real_rows(setting, generator):
    formula = fremtpl.FORMULA.replace("ClaimNb", "claim_count")
    table = pq.read_table(fremtpl.DATA_PATH)
    table = table.rename_columns({"ClaimNb": "claim_count", "Exposure": "exposure"})
    table = table.append_column("log(Density)", [np.log(table["Density"].to_numpy())])
    order = generator.permutation(len(table))
    if setting.layout == "sorted":  # the order of the file
        order = np.arange(len(table))
    elif setting.layout == "partitioned":
        regions = table["Region"].combine_chunks().dictionary_encode().indices.to_numpy()
        order = order[np.argsort(regions[order], kind="stable")]
    sizes = divide_rows(len(table), get_size_weights(setting).tolist())
    specification = ModelSpecification(formula=formula, link="log", exposure="exposure")
    return split_table(specification, table, np.split(order, np.cumsum(sizes)[:-1]), None)


def get_size_weights(setting):
    weights = 1 / np.arange(1.0, setting.worker_count + 1) ** setting.is_zipf
    return weights / weights.sum()


def find_groups(setting, columns):
    """Return the key by which the layout assigns each row to workers."""
    region, area = columns["region"], columns["area"]
    keys = {"shuffled": region * 0, "partitioned": region, "sorted": region * 6 + area}
    return keys[setting.layout]


def allocate_groups(setting, group_sizes):
    """Return the share of each group (row) that each worker (column) holds."""
    weights = get_size_weights(setting)
    if setting.layout == "partitioned":  # a worker holds one region, or several if workers are few
        period = min(len(REGION.effects), setting.worker_count)
        is_held = np.arange(len(group_sizes))[:, None] % period == np.arange(len(weights)) % period
        shares = is_held * weights
    else:  # consecutive ranges of the sorted rows
        group_sizes = group_sizes / group_sizes.sum() + 1e-15
        group_stops, stops = np.cumsum(group_sizes)[:, None], np.cumsum(weights)
        starts = np.maximum(group_stops - group_sizes[:, None], stops - weights)
        shares = np.maximum(np.minimum(group_stops, stops) - starts, 1e-30)
    return shares / shares.sum(axis=1, keepdims=True)


def compute_predictor(setting, population, columns, workers, generator):
    """Return the true linear predictor. `workers` broadcasts against the rows."""
    has_exposure = "exposure" in FAMILY_OPTIONS[setting.family]
    predictor = population.compute_predictor(columns)
    if setting.has_strong_effects:  # at the same mean
        strong = STRONG_EFFECT_FACTOR * predictor
        predictor = strong + math.log(np.exp(predictor).sum() / np.exp(strong).sum())
    predictor += population.baseline
    predictor += np.log(columns["exposure"] if has_exposure else MEAN_EXPOSURE)
    if setting.is_misspecified:  # an interaction and a curve that the formula lacks
        predictor += 0.5 * ((columns["age_band"] >= 4) & (columns["vehicle_group"] >= 3))
        predictor += 0.6 * np.sin(columns["vehicle_age"] / 2)
    if setting.has_worker_effects:
        predictor = predictor + generator.normal(0, 0.2, setting.worker_count)[workers]
        for factor in FACTORS:
            effects = generator.normal(0, 0.05, (setting.worker_count, len(factor.effects)))
            predictor += effects[workers, columns[factor.name]]
    return predictor


def draw_sum_insured(setting, workers, generator):
    """Return a log-normal column, and its effect on the predictor with a gamma frailty.

    The effect is linear in the column's logarithm, but the formula has the raw column.
    """
    logarithms = generator.normal(0, setting.tail_deviation, len(workers))
    elasticities = np.full(setting.worker_count, generator.choice(ELASTICITIES))
    if setting.has_worker_effects:
        elasticities += generator.normal(0, 0.1, setting.worker_count)
    frailties = generator.gamma(FRAILTY_SHAPE, 1 / FRAILTY_SHAPE, len(workers))
    return 2e4 * np.exp(logarithms), elasticities[workers] * logarithms + np.log(frailties)


def draw_response(setting, predictor, generator):
    mean = np.exp(predictor)
    match setting.family:
        case "poisson":
            return generator.poisson(mean).astype(np.int32)
        case "binomial":
            return (generator.random(len(mean)) < special.expit(predictor)).astype(np.int32)
        case "gamma":
            return generator.gamma(2.0, mean / 2)
        case "tweedie":  # a Poisson sum of exponential amounts has the power 1.5
            counts = generator.poisson(np.sqrt(mean * setting.claim_rate))
            return generator.gamma(counts, np.sqrt(mean / setting.claim_rate))
        case "gaussian":
            return generator.normal(predictor)
        case "negative_binomial":
            return generator.poisson(generator.gamma(2.0, mean / 2)).astype(np.int32)


def compute_truth(setting, population):
    departures = (setting.is_misspecified, setting.has_worker_effects, setting.has_strong_effects)
    if any(departures) or setting.tail_deviation:
        return None
    truth = population.compute_coefficients()
    if "exposure" not in FAMILY_OPTIONS[setting.family]:
        truth["Intercept"] += math.log(MEAN_EXPOSURE)
    return truth


def create_specification(setting):
    formula = MAIN_FORMULA + " + sum_insured" * bool(setting.tail_deviation)
    options = {"formula": formula, "family": setting.family, **FAMILY_OPTIONS[setting.family]}
    return ModelSpecification(link=get_family(ModelSpecification(**options)).link, **options)


def create_table(columns):
    return pa.table(columns | {f.name: label_codes(f, columns[f.name]) for f in FACTORS})


def encode_table(specification, table):
    source = create_source(table, batch_row_count=len(table))
    design = run_program(bind_design(specification, None), [source]).design
    (rows,) = iterate_encoded_batches(design, source)
    return design, rows


def split_table(specification, table, parts, truth):
    design, rows = encode_table(specification, table)
    blocks = [RowBlock(rows, indices) for indices in parts if len(indices)]
    is_old = create_random(len(table)).random(len(table)) < LAST_NIGHT_SHARE
    driver = Driver(RowBlock(rows, np.arange(len(table))), blocks)
    return Dataset(design, driver, Driver(RowBlock(rows, np.flatnonzero(is_old))), table, truth)
