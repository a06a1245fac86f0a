"""Simulates the certificate of the first round of a fit that is too large for one machine.

All workers have the same synthetic policies, and each has its own claims, sample and local fits,
made by the product's code. The round's sums follow from one pass over the policies and each
worker's claims. Other outcomes are drawn by resampling the workers.
"""

import argparse
import multiprocessing
from dataclasses import dataclass, field, replace

import numpy as np
from msgspec import structs
from threadpoolctl import threadpool_limits

from fewround.columns.construction import convert_column
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.selection import concatenate_batches, select_rows
from fewround.kernels.sums import compute_sums
from fewround.model.design import get_coefficient_transform
from fewround.model.encoding import iterate_encoded_batches
from fewround.model.matrices import Decomposition
from fewround.passes.encoded_rows import compute_column_sums
from fewround.passes.local_fits import PilotRequest
from fewround.passes.settings import Settings
from fewround.programs.accuracy import MAXIMUM_LOG_ERROR
from fewround.programs.anchor import compute_anchor
from fewround.programs.binding import bind_design
from fewround.programs.certificate import certify_step
from fewround.programs.context import create_fit_context
from fewround.programs.pilot import solve_pairs
from fewround.programs.sampling_interval import choose_sampling, revise_interval
from fewround.protocol.aggregate import merge_aggregates
from fewround.protocol.rows import Batch, Column
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.synthetic import settings as synthetic_settings
from fewround.synthetic.generator import Population
from fewround.synthetic.portfolio import MAIN_FORMULA

FILE_ROW_COUNT = 1_000_000
SUMMARY_WORKER_COUNT = 8  # their summary is scaled to all workers
OUTCOME_COUNT = 1000
TOLERANCE = FitOptions().tolerance

shared = {}  # inherited by forked processes


@dataclass
class FileSource:
    files: list
    row_count: int  # it also seeds the sample
    memo: dict = field(default_factory=dict)

    def iterate_batches(self, _column_names):
        for index, columns in enumerate(self.files):
            yield Batch(str(index), 0, FILE_ROW_COUNT, columns, list(columns))

    def check_interrupt(self):
        pass


def run_program(program, compute_aggregate):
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
        self.files = []
        for first_row in range(0, self.row_count, FILE_ROW_COUNT):
            table = population.generate_rows(first_row, FILE_ROW_COUNT)
            self.files.append({name: convert_column(table[name]) for name in table.column_names})
        source = FileSource(self.files, self.row_count)
        specification = ModelSpecification(formula=MAIN_FORMULA, exposure="exposure", link="log")
        program = bind_design(specification, None)
        self.design = run_program(program, lambda request: request.compute(source)).design
        coefficients = population.compute_coefficients()
        self.truth = np.linalg.solve(
            get_coefficient_transform(self.design),
            [coefficients[name] for name in self.design.parameter_names],
        )
        self.batches = list(iterate_encoded_batches(self.design, source))
        self.cumulative_means = [
            np.exp(compute_predictor(self.design, self.truth, batch)).cumsum()
            for batch in self.batches
        ]

    def create_worker(self, index):
        """Return the worker's source, and X'y of its claims."""
        generator, files, claims = np.random.default_rng(index), [], []
        for columns, batch, means in zip(
            self.files, self.batches, self.cumulative_means, strict=True
        ):
            positions = np.sort(generator.uniform(0, means[-1], generator.poisson(means[-1])))
            rows, counts = means.searchsorted(positions), np.zeros(FILE_ROW_COUNT, np.uint8)
            np.add.at(counts, rows, np.uint8(1))
            files.append(columns | {"claim_count": Column("integer", counts)})
            claims.append(select_rows(batch, rows))
        batch = concatenate_batches(claims)
        response_sums = compute_column_sums(self.design, batch, np.ones(batch.row_count))
        return FileSource(files, self.row_count + index), response_sums

    def compute_summary(self, request):
        sources = (self.create_worker(index)[0] for index in range(SUMMARY_WORKER_COUNT))
        aggregate = merge_aggregates(list(map(request.compute, sources)))
        scale = self.worker_count / SUMMARY_WORKER_COUNT
        sums = {name: scale * array for name, array in aggregate.sums.items()}
        return structs.replace(aggregate, sums=sums)


def simulate_worker(index):
    source, response_sums = shared["simulation"].create_worker(index)
    return shared["request"].compute(source).sums | {"response_sums": response_sums}


def compute_bounds(simulation, problem, anchor, replies):
    """Return the drift bound of the simulated fit, then those of resampled workers."""
    no_claims = Column("integer", np.zeros(FILE_ROW_COUNT, np.uint8))
    batches = [replace(batch, response=no_claims) for batch in simulation.batches]
    policies = compute_sums(problem.design, problem.family, simulation.truth, batches)
    count, constant = len(replies), problem.bounds.constant
    hessian, decomposition = count * policies.hessian, Decomposition(count * policies.hessian)
    stacks = {name: np.array([reply[name] for reply in replies]) for name in replies[0]}

    def compute_step(worker_weights):
        sums = {name: np.tensordot(worker_weights, stack, 1) for name, stack in stacks.items()}
        gradient = sums["response_sums"] + count * policies.gradient
        pilot = solve_pairs(problem, anchor, sums, -1).estimate
        step = simulation.truth + decomposition.solve(gradient) - pilot
        # A round moves its sums to the best intercept first.
        return step - constant * (constant @ hessian @ step) / (constant @ hessian @ constant)

    def compute_bound(step):
        certificate = certify_step(
            problem.bounds, problem.family.curvature_rate, hessian, decomposition.inverse_root, step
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
    sampling = choose_sampling(settings, arguments.workers * simulation.row_count)
    problem = run_program(
        create_fit_context(simulation.design, sampling), simulation.compute_summary
    )
    revised = revise_interval(problem, sampling.interval, TOLERANCE)
    print(f"interval {sampling.interval}; the coordinator would revise it to {revised}", flush=True)
    anchor = compute_anchor(problem)
    request = PilotRequest(problem.design, sampling, settings, anchor, problem.claim_information)
    shared.update(simulation=simulation, request=request)
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        replies = pool.map(simulate_worker, range(arguments.workers))
    bounds = compute_bounds(simulation, problem, anchor, replies)
    median, tail = np.quantile(bounds[1:], [0.5, 0.99], method="nearest")
    print(f"bound after one round {bounds[0]:.4f}; resampled: median {median:.4f}, 99% {tail:.4f}")
    print(f"one round is enough in {(bounds[1:] <= TOLERANCE).mean():.1%} of {OUTCOME_COUNT} fits")


if __name__ == "__main__":
    main()
