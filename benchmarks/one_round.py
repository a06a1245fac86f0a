"""Simulates the certificate of the first round of a fit that is too large for one machine.

All workers have the same synthetic policies, and each has its own claims, sample and local fits,
made by the product's code. The round's sums follow from one pass over the policies and each
worker's claims. Other outcomes are drawn by resampling the workers.
"""

import argparse
import multiprocessing
from dataclasses import replace

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.study.blocks import RowBlock
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.selection import select_rows
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import get_coefficient_transform
from fewround.model.matrices import Decomposition
from fewround.passes.binding.levels import RowTotals
from fewround.passes.encoded_rows import compute_column_sums
from fewround.passes.pilot.settings import Settings
from fewround.passes.pilot.summary import SummaryRequest
from fewround.passes.row_cache import RowCache
from fewround.programs.binding.binding import bind_design
from fewround.programs.newton.accuracy import MAXIMUM_LOG_ERROR
from fewround.programs.newton.certificate import certify_step
from fewround.programs.pilot.local_fits import solve_pairs
from fewround.programs.pilot.sampling_interval import PilotNoise, RoundForecast, choose_sampling
from fewround.programs.pilot.summary import bind_objective
from fewround.protocol.aggregate import Aggregate, merge_aggregates, unpack_result
from fewround.protocol.rows import Column
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.synthetic import settings as synthetic_settings
from fewround.synthetic.generator import Population
from fewround.synthetic.portfolio import MAIN_FORMULA
from tests.support.rows import create_source, iterate_encoded_batches, run_program

FILE_ROW_COUNT = 1_000_000
OUTCOME_COUNT = 1000
TOLERANCE = FitOptions().tolerance

shared = {}  # inherited by forked processes


class WorkerRows(RowBlock):
    def __init__(self, batches, seed):
        RowCache.__init__(self)
        self.batches, self.seed, self.read_row_count = batches, seed, 0
        self.row_count = len(batches) * FILE_ROW_COUNT


def drive_program(program, compute_aggregate):
    aggregate = None
    try:
        while True:
            aggregate = compute_aggregate(program.send(aggregate).request)
    except StopIteration as stop:
        return stop.value


class Simulation:
    def __init__(self, worker_count, file_count):
        self.worker_count, self.row_count = worker_count, file_count * FILE_ROW_COUNT
        population = Population(
            synthetic_settings.Settings(row_count=worker_count * self.row_count)
        )
        sources = [
            create_source(
                population.generate_rows(first_row, FILE_ROW_COUNT), str(first_row), FILE_ROW_COUNT
            )
            for first_row in range(0, self.row_count, FILE_ROW_COUNT)
        ]
        specification = ModelSpecification(formula=MAIN_FORMULA, exposure="exposure", link="log")
        self.design = run_program(bind_design(specification, None), sources).design
        coefficients = population.compute_coefficients()
        self.truth = np.linalg.solve(
            get_coefficient_transform(self.design),
            [coefficients[name] for name in self.design.parameter_names],
        )
        self.batches = [
            x for source in sources for x in iterate_encoded_batches(self.design, source)
        ]
        self.cumulative_means = [
            np.exp(compute_predictor(self.design, self.truth, batch)).cumsum()
            for batch in self.batches
        ]

    def create_worker(self, index):
        """Return the worker's rows, and X'y of its claims."""
        generator, batches, claims = np.random.default_rng(index), [], []
        for batch, means in zip(self.batches, self.cumulative_means, strict=True):
            positions = np.sort(generator.uniform(0, means[-1], generator.poisson(means[-1])))
            rows, counts = means.searchsorted(positions), np.zeros(FILE_ROW_COUNT, np.uint8)
            np.add.at(counts, rows, np.uint8(1))
            batches.append(replace(batch, response=Column("integer", counts)))
            claims.append(select_rows(batch, rows))
        response_sums = sum(
            compute_column_sums(self.design, batch, np.ones(batch.row_count)) for batch in claims
        )
        return WorkerRows(batches, index), response_sums


def simulate_worker(index):
    rows, response_sums = shared["simulation"].create_worker(index)
    return rows.compute(shared["request"]), response_sums


def compute_bounds(simulation, objective, request, replies):
    """Return the drift bound of the simulated fit, then those of resampled workers."""
    no_claims = Column("integer", np.zeros(FILE_ROW_COUNT, np.uint8))
    batches = [replace(batch, response=no_claims) for batch in simulation.batches]
    policies = compute_sums(objective.design, objective.family, simulation.truth, batches)
    count, constant = len(replies), objective.bounds.constant
    hessian, decomposition = count * policies.hessian, Decomposition(count * policies.hessian)
    aggregates, response_sums = zip(*replies, strict=True)
    pilot_sums, response_sums = np.array([x.sums for x in aggregates]), np.array(response_sums)

    def compute_step(worker_weights):
        aggregate = Aggregate(worker_weights @ pilot_sums, aggregates[0].maxima)
        (pairs,) = unpack_result(aggregate, request.create_result()).fits.pairs
        gradient = worker_weights @ response_sums + count * policies.gradient
        pilot = solve_pairs(objective, np.zeros(len(gradient)), pairs).estimate
        step = simulation.truth + decomposition.solve(gradient) - pilot
        # A round moves its sums to the best intercept first.
        return step - constant * (constant @ hessian @ step) / (constant @ hessian @ constant)

    def compute_bound(step):
        certificate = certify_step(
            objective.bounds,
            objective.family.curvature_rate,
            hessian,
            decomposition.inverse_root,
            step,
        )
        if certificate is None or certificate.log_weight_change / 2 > MAXIMUM_LOG_ERROR:
            return np.inf
        return certificate.distance * np.exp(certificate.log_weight_change / 2)

    first_step = compute_step(np.ones(count))
    all_weights = np.random.default_rng(0).multinomial(count, [1 / count] * count, OUTCOME_COUNT)
    steps = [compute_step(1.0 * weights) - first_step for weights in all_weights]
    return np.array(list(map(compute_bound, [first_step, *steps])))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=800)
    parser.add_argument("--files", type=int, default=50, help="per worker, of a million rows each")
    parser.add_argument("--interval", type=int, help="instead of the product's choice")
    parser.add_argument("--processes", type=int, default=8)
    arguments = parser.parse_args()
    threadpool_limits(1)
    simulation = Simulation(arguments.workers, arguments.files)
    settings = Settings(sampling_interval=arguments.interval)
    totals = RowTotals(arguments.workers * simulation.row_count)
    sampling = choose_sampling(settings, totals.row_count)
    request = SummaryRequest(simulation.design, sampling, settings=settings)
    shared.update(simulation=simulation, request=request)
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        replies = pool.map(simulate_worker, range(arguments.workers))
    objective, summary, _ = drive_program(
        bind_objective(simulation.design, totals, sampling, settings),
        lambda _: merge_aggregates([reply for reply, _ in replies]),
    )
    forecast = RoundForecast(objective, summary, TOLERANCE, PilotNoise(1.0, arguments.workers))
    plan = forecast.plan_score(summary.compute_anchor(objective))
    print(f"interval {sampling.interval}; partial score {plan}")
    bounds = compute_bounds(simulation, objective, request, replies)
    median, tail = np.quantile(bounds[1:], [0.5, 0.99], method="nearest")
    print(f"bound after one round {bounds[0]:.4f}; resampled: median {median:.4f}, 99% {tail:.4f}")
    print(f"one round is enough in {(bounds[1:] <= TOLERANCE).mean():.1%} of {OUTCOME_COUNT} fits")


if __name__ == "__main__":
    main()
