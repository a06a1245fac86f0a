"""Simulates the certificate of the first round of a fit that is too large for one machine.

All workers have a segment of the same policies, and each has its own claims, sample and local fits,
made by the product's code. The round's sums follow from one pass over the policies and each
worker's claims. Other outcomes are drawn by resampling the workers.
"""

import argparse
import io
import multiprocessing
from dataclasses import replace

import numpy as np
from threadpoolctl import threadpool_limits

from fewround.kernels.predictor import compute_predictor
from fewround.kernels.selection import select_rows
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import get_coefficient_transform
from fewround.model.matrices import Decomposition
from fewround.passes.binding.levels import RowTotals
from fewround.passes.encoded_rows import compute_column_sums
from fewround.passes.execution import run_request
from fewround.passes.pilot.settings import Settings
from fewround.passes.pilot.summary import SummaryRequest
from fewround.passes.segment_hints import create_design_hints
from fewround.programs.binding.binding import bind_design
from fewround.programs.newton.accuracy import MAXIMUM_LOG_ERROR
from fewround.programs.newton.certificate import certify_step
from fewround.programs.pilot.local_fits import solve_pairs
from fewround.programs.pilot.pilot import find_pilot
from fewround.programs.pilot.sampling_interval import (
    RoundForecast,
    choose_sampling,
    limit_segment_rows,
    request_exact_score,
)
from fewround.programs.pilot.summary import bind_objective
from fewround.protocol.aggregate import Aggregate, merge_aggregates, unpack_result
from fewround.protocol.rows import Column
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.segments.buffers import open_segment
from fewround.segments.sparse import SparseTableWriter
from fewround.synthetic import settings as synthetic_settings
from fewround.synthetic.generator import Population
from fewround.synthetic.layout import plan_files
from fewround.synthetic.portfolio import MAIN_FORMULA
from tests.support.rows import create_source, iterate_encoded_batches, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import MemoryBuilder

OUTCOME_COUNT = 1000
TOLERANCE = FitOptions().tolerance

shared = {}  # inherited by forked processes


def drive_program(program, compute_aggregate):
    aggregate = None
    try:
        while True:
            aggregate = compute_aggregate(program.send(aggregate).request)
    except StopIteration as stop:
        return stop.value


class Simulation:
    def __init__(self, worker_count, row_count, layout):
        settings = synthetic_settings.Settings(
            row_count=worker_count * row_count, worker_count=worker_count, layout=layout
        )
        population, self.sources = Population(settings), []
        for plan in filter(lambda plan: plan.holders[0] == 0, plan_files(population)):
            count = plan.cohort_size or plan.row_count
            table = population.generate_rows(plan.first_row, count, month=plan.month)
            table = table.drop_columns(["policy_id", "claim_amount"])
            self.sources.append(create_source(table, plan.path, count))
        self.row_count = sum(source.row_count for source in self.sources)
        specification = ModelSpecification(formula=MAIN_FORMULA, exposure="exposure", link="log")
        self.design = run_program(bind_design(specification, None), self.sources).design
        coefficients = population.compute_coefficients()
        self.truth = np.linalg.solve(
            get_coefficient_transform(self.design),
            [coefficients[name] for name in self.design.parameter_names],
        )
        self.batches = [
            x for source in self.sources for x in iterate_encoded_batches(self.design, source)
        ]
        self.cumulative_means = [
            np.exp(compute_predictor(self.design, self.truth, batch)).cumsum()
            for batch in self.batches
        ]
        builder = MemoryBuilder(create_design_hints(self.design))
        for source in self.sources:
            builder.add_batch(next(source.iterate_batches(source.column_names)))
        self.segment, self.main_buffer = builder.finish_segment(), builder.file.getvalue()

    def create_worker(self, index):
        """Return the worker's rows, and X'y of its claims."""
        generator, response_sums = np.random.default_rng(index), 0.0
        writer = SparseTableWriter(self.segment, file := io.BytesIO())
        for position, source in enumerate(self.sources):
            means = self.cumulative_means[position]
            positions = np.sort(generator.uniform(0, means[-1], generator.poisson(means[-1])))
            rows, counts = means.searchsorted(positions), np.zeros(len(means), np.int32)
            np.add.at(counts, rows, np.int32(1))
            batch = next(source.iterate_batches(source.column_names))
            columns = batch.columns | {"claim_count": Column("integer", counts)}
            writer.replace_source(position, source.ranges[0], [replace(batch, columns=columns)])
            claims = select_rows(self.batches[position], rows)
            response_sums += compute_column_sums(self.design, claims, np.ones(len(rows)))
        writer.finish()
        segment = open_segment(self.main_buffer, file.getvalue())
        segment = replace(segment, first_source=(str(index), 0, 1))  # it seeds the sample
        return SegmentedSource(self.sources, [segment]), response_sums


def simulate_worker(index):
    rows, response_sums = shared["simulation"].create_worker(index)
    return run_request(shared["request"], rows, rows.cache), response_sums


def compute_bounds(simulation, objective, request, replies):
    """Return the drift bound of the simulated fit, then those of resampled workers."""
    batches = (
        replace(batch, response=Column("integer", np.zeros(batch.row_count, np.uint8)))
        for batch in simulation.batches
    )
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
    parser.add_argument("--rows", type=float, default=50e6, help="of each worker")
    parser.add_argument("--layout", choices=("monthly", "shuffled"), default="monthly")
    parser.add_argument("--no-exact-score", action="store_true", help="in the summary")
    parser.add_argument("--processes", type=int, default=8)
    arguments = parser.parse_args()
    threadpool_limits(1)
    simulation = Simulation(arguments.workers, int(arguments.rows), arguments.layout)
    settings, totals = Settings(), RowTotals(arguments.workers * simulation.row_count)
    sampling = limit_segment_rows(choose_sampling(settings, totals.row_count), simulation.design)
    if not arguments.no_exact_score:
        sampling = request_exact_score(sampling, simulation.design)
    request = SummaryRequest(simulation.design, sampling, settings=settings)
    shared.update(simulation=simulation, request=request)
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        replies = pool.map(simulate_worker, range(arguments.workers))
    objective, summary, _ = drive_program(
        bind_objective(simulation.design, totals, sampling, settings),
        lambda _: merge_aggregates([reply for reply, _ in replies]),
    )
    pilot = run_program(find_pilot(objective, summary, settings), [])  # it needs no exchange
    plan = RoundForecast(objective, summary, TOLERANCE, pilot.noise).plan_score(pilot.estimate)
    print(f"{pilot.noise}; unbiased {pilot.is_unbiased}; partial score {plan}")
    bounds = compute_bounds(simulation, objective, request, replies)
    median, tail = np.quantile(bounds[1:], [0.5, 0.99], method="nearest")
    print(f"bound after one round {bounds[0]:.4f}; resampled: median {median:.4f}, 99% {tail:.4f}")
    print(f"one round is enough in {(bounds[1:] <= TOLERANCE).mean():.1%} of {OUTCOME_COUNT} fits")


if __name__ == "__main__":
    main()
