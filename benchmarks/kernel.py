"""Time one gradient and Hessian pass on one core, in nanoseconds per row.

    python -m benchmarks.kernel [--rows N] [--repeats N] [CASE ...]

Cases run alternately, on columns that are already encoded. The sums of every timed pass are
checked against the dense oracle. The case freMTPL2freq needs that data: see docs/sample-data.md.
"""

import argparse
import json
import statistics
import time
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from fewround.kernels.selection import select_rows
from fewround.kernels.sums import compute_gradient, compute_sums
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import Family, get_family
from fewround.synthetic.generator import generate_table
from fewround.synthetic.portfolio import FACTORS, MAIN_FORMULA, TERRITORY_FORMULA
from fewround.worker.precompilation import compile_kernels
from tests.support import fremtpl
from tests.support.batches import FAMILY_OPTIONS, compute_dense_sums, draw_estimate
from tests.support.designs import bind_tables
from tests.support.rows import create_source, iterate_encoded_batches

ORACLE_CHUNK_ROW_COUNT = 20_000


@dataclass
class Case:
    design: Design
    family: Family
    batches: list[EncodedBatch]
    with_expected: bool
    null_intercept: float | None = None
    with_hessian: bool = True


def create_case(table, formula, batch_row_count=2**20, with_expected=False, **options):
    design = bind_tables(formula, table, **options).design
    source = create_source(table, batch_row_count=batch_row_count)
    batches = list(iterate_encoded_batches(design, source))
    return Case(design, get_family(design.specification), batches, with_expected)


def create_family_case(table, family_name, with_expected):
    response = {
        "binomial": "clip(claim_count, 0, 1)",
        "gamma": "I(claim_amount / 1000 + 1)",
        "tweedie": "I(claim_amount / 1000)",
    }.get(family_name, "claim_count")
    formula = MAIN_FORMULA.replace("claim_count", response)
    role = {"weights" if family_name == "gaussian" else "exposure": "exposure"}
    options = {"family": family_name, **role, **FAMILY_OPTIONS[family_name]}
    return create_case(table, formula, with_expected=with_expected, **options)


def create_sorted_case(table, factor_count):
    keys = [(factor.name, "ascending") for factor in FACTORS[:factor_count]]
    return create_case(table.sort_by(keys), MAIN_FORMULA, exposure="exposure")


def create_numeric_case(table):
    generator = np.random.default_rng(0)
    columns = {f"x{index}": generator.random(len(table), np.float32) for index in range(40)}
    formula = f"y ~ {' + '.join(columns)}"
    return create_case(pa.table({"y": table["claim_count"], **columns}), formula)


def create_french_case():
    reference = json.loads(fremtpl.REFERENCE_PATH.read_text())
    table = pq.read_table(fremtpl.DATA_PATH)
    return create_case(table, reference["formula"], exposure="Exposure")


def list_case_factories():
    factories = {
        "main": lambda table: create_family_case(table, "poisson", False),
        "territory": lambda table: create_case(table, TERRITORY_FORMULA, exposure="exposure"),
        "sorted_by_one": lambda table: create_sorted_case(table, 1),
        "sorted_by_all": lambda table: create_sorted_case(table, len(FACTORS)),
        "small_batches": lambda table: create_case(table, MAIN_FORMULA, 1000, exposure="exposure"),
        "numeric_40": create_numeric_case,
    }
    factories["main+null"] = lambda table: replace(factories["main"](table), null_intercept=-2.0)
    factories["gradient"] = lambda table: replace(factories["main"](table), with_hessian=False)
    if fremtpl.DATA_PATH.exists():
        factories["freMTPL2freq"] = lambda _: create_french_case()
    for name in list(FAMILY_OPTIONS)[1:]:
        factories[name] = lambda table, name=name: create_family_case(table, name, False)
    for name in ("gamma", "tweedie", "negative_binomial"):
        factories[f"{name}+expected"] = lambda table, name=name: create_family_case(
            table, name, True
        )
    return factories


def iterate_chunks(batches):
    for batch in batches:
        for start in range(0, batch.row_count, ORACLE_CHUNK_ROW_COUNT):
            stop = min(start + ORACLE_CHUNK_ROW_COUNT, batch.row_count)
            yield select_rows(batch, np.arange(start, stop))


def run_pass(case, estimate):
    """Return the sums that the case computes, in the order of the oracle's."""
    arguments = (case.design, case.family, estimate, case.batches)
    if not case.with_hessian:
        return compute_gradient(*arguments), None, None, None, None
    sums = compute_sums(
        *arguments, with_expected=case.with_expected, null_intercept=case.null_intercept
    )
    return sums.gradient, sums.hessian, sums.expected_hessian, sums.deviance, sums.pearson


def time_pass(case, estimate, expected):
    start = time.thread_time()
    actual = run_pass(case, estimate)
    seconds = time.thread_time() - start
    for value, expected_value in zip(actual, expected, strict=True):
        if value is not None:
            np.testing.assert_allclose(value, expected_value, atol=1e-10 * np.abs(value).max())
    return seconds / sum(batch.row_count for batch in case.batches) * 1e9


def main():
    factories = list_case_factories()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(factories))
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=30)
    arguments = parser.parse_args()
    start = time.perf_counter()
    compile_kernels()
    print(f"compile_kernels: {time.perf_counter() - start:.2f} s")
    table = generate_table(arguments.rows, has_territory=True, seed=1)
    runs = {}
    for name in arguments.cases or factories:
        case = factories[name](table)
        estimate = draw_estimate(np.random.default_rng(0), case.design)
        chunks = iterate_chunks(case.batches)
        runs[name] = case, estimate, compute_dense_sums(case.design, case.family, estimate, chunks)
    repeats = [{name: time_pass(*runs[name]) for name in runs} for _ in range(arguments.repeats)]
    print(f"{'ns per row':28}{'parameters':>10}{'best':>8}{'median':>8}{'worst':>8}")
    for name, (_, estimate, _) in runs.items():
        times = [repeat[name] for repeat in repeats]
        figures = (min(times), statistics.median(times), max(times))
        print(f"{name:28}{len(estimate):10}" + "".join(f"{figure:8.1f}" for figure in figures))


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
