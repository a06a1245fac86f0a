"""Stored third-order sums T = Σ μ x⊗x⊗x, the rejected design of journal/idle-sums.md.

`year` counts the full passes of both designs on benchmarks/nights/scenario.py, in NumPy, and checks
every certified night against the pooled fit. `costs` times the kernel of T against the product's
round, and the loading of one worker's entries. Run it with benchmarks/ on PYTHONPATH.
"""

import argparse
import math
import os
import tempfile
import time
from pathlib import Path

import numba
import numpy as np
from nights.scenario import COVARIATES, FACTORS, Scenario, fit_cells

from fewround.blocks.caches.block_results import BlockResults
from fewround.node import limit_library_threads

TOLERANCE, MAXIMUM_LOG_ERROR = 0.01, math.log(1.01)
RARE_LABELS = ("unemployed", "B10", "Islands", "electric")


def list_names(scenario):
    years = sorted({file.year for file in scenario.files.values()})
    return [
        "Intercept",
        *(f"C({x.name})[T.{label}]" for x in FACTORS for label in list(x.effects)[1:]),
        *(item.name for item in COVARIATES),
        *(f"C(year)[T.{year}]" for year in years[1:]),
    ]


class Night:
    """The cells of one snapshot, with centred covariates, and the product's bounds on a row."""

    def __init__(self, scenario):
        self.names = list_names(scenario)
        self.matrix, self.exposure, self.claims = scenario.aggregate_cells(self.names)
        for item in COVARIATES:
            column = self.matrix[:, self.names.index(item.name)]
            column[:] = (column - scenario.columns[item.name].mean()) / item.width
        terms = np.array([name.partition("[")[0] for name in self.names])
        self.groups = [np.flatnonzero(terms == term) for term in dict.fromkeys(terms)]
        self.ranges = np.array([self.matrix.min(axis=0), self.matrix.max(axis=0)])
        suffixes = tuple(f".{label}]" for label in RARE_LABELS)
        self.is_free = np.array(
            [x == "Intercept" or "year" in x or x.endswith(suffixes) for x in self.names]
        )

    def bound_change(self, step):
        sides = (self.ranges * step, -self.ranges * step)
        return max(sum(side[:, group].max() for group in self.groups) for side in sides)

    def bound_norm(self, norms):
        return sum(np.abs(self.ranges * norms)[:, group].max() for group in self.groups)

    def weigh_matrix(self, weights):
        return self.matrix.T @ (self.matrix * weights[:, None])

    def certify_step(self, estimate, order):
        """Return the step, and its drift bound and standard errors if it is certified."""
        means = self.exposure * np.exp(self.matrix @ estimate)
        gradient, hessian = (self.claims - means) @ self.matrix, self.weigh_matrix(means)
        inverse = np.linalg.inv(hessian)
        step, residual = inverse @ gradient, np.zeros(len(gradient))
        if (change := self.bound_change(step)) > 0.5:
            return step, None
        for iteration in range(9 if order == 3 else 0):  # T[d, d] = X'(μ (Xd)²)
            residual = gradient - (means * (self.matrix @ step) ** 2) @ self.matrix / 2
            residual -= hessian @ step
            step = step + inverse @ residual * (iteration < 8)
        change = self.bound_change(step)
        remainder = math.expm1(change) - change
        score = (
            math.sqrt(step @ hessian @ step) * (remainder - (order == 3) * change**2 / 2) / change
        )
        score += math.sqrt(residual @ inverse @ residual)
        row_norm = self.bound_norm(np.sqrt(inverse.diagonal()))
        if (contraction := math.exp(change) * row_norm * score) >= 1:
            return step, None
        rest = -math.log1p(-contraction)
        log_error = (change + rest) / 2
        if order == 3:
            log_error = (rest - math.log1p(-remainder / (1 - change))) / 2
            inverse = np.linalg.inv(hessian + self.weigh_matrix(means * (self.matrix @ step)))
        drift = math.exp((change + rest) / 2) * rest / row_norm + 1e-6
        is_certified = drift <= TOLERANCE and log_error <= MAXIMUM_LOG_ERROR
        return step, (drift, np.sqrt(inverse.diagonal())) if is_certified else None

    def solve_strata(self, estimate):
        """Return `estimate` with the effects of strata that fit its core parameters."""
        offset = self.exposure * np.exp(self.matrix[:, ~self.is_free] @ estimate[~self.is_free])
        solved, free = estimate.copy(), self.matrix[:, self.is_free]
        solved[self.is_free] = fit_cells(free, offset, self.claims, estimate[self.is_free])[0]
        return solved


def run_year(row_count, seed, order, renewal_share):
    scenario, values = Scenario(row_count, seed, is_aggregated=True), {"Intercept": -5.0}
    versions, shares, idle_count = {}, [], 0
    for _ in range(365):
        scenario.deliver_night()
        night, files = Night(scenario), scenario.files
        new_rows = sum(x.row_count for key, x in files.items() if versions.get(key) != x.version)
        versions = {key: file.version for key, file in files.items()}
        estimate = night.solve_strata(np.array([values.get(name, 0.0) for name in night.names]))
        step, certificate = night.certify_step(estimate, order)
        pooled, errors = fit_cells(night.matrix, night.exposure, night.claims, estimate)
        if certificate:
            assert np.abs((estimate + step - pooled) / errors).max() <= certificate[0]
            assert np.abs(certificate[1] / errors - 1).max() <= 0.01
        is_renewed = bool(certificate) and certificate[0] > renewal_share * TOLERANCE
        idle_count += is_renewed
        basis = estimate if certificate and not is_renewed else pooled
        values = dict(zip(night.names, basis, strict=True))
        shares.append(new_rows / scenario.count_rows() + (certificate is None))
    full_count = sum(share >= 1 for share in shares)
    print(
        f"Order {order}: {full_count} full passes, {np.mean(shares):.1%} of the rows a night,"
        f" {idle_count} passes in idle time"
    )


@numba.njit(fastmath=True)
def add_third_order(cells, variables, means, dense, singles, pairs, triples):
    """Add each row to the tables from which T follows, as the product's kernel does for H.

    The eleven factors are merged into five groups. The lanes are the constant and four variables.
    """
    lanes, squares = np.zeros(8), np.zeros(16)
    for row in range(len(means)):
        index = 0
        for i in range(5):
            lanes[i] = means[row] * variables[row, i]
            for j in range(i + 1):
                squares[index] = lanes[i] * variables[row, j]
                index += 1
        for i in range(5):
            value = variables[row, i]
            for lane in range(16):
                dense[i, lane] += value * squares[lane]
        pair = triple = 0
        for first in range(5):
            a = cells[row, first]
            for lane in range(16):
                singles[first, a, lane] += squares[lane]
            for second in range(first):
                b = cells[row, second]
                for lane in range(8):
                    pairs[pair, a, b, lane] += lanes[lane]
                pair += 1
                for third in range(second):
                    triples[triple, a, b, cells[row, third]] += lanes[0]
                    triple += 1


def time_kernel(row_count=1_000_000, size=24):
    """Time the accumulation alone: no predictor, no exponential and no expansion of the tables."""
    generator = np.random.default_rng(0)
    cells = generator.integers(size, size=(row_count, 5), dtype=np.uint8)
    rows = cells, generator.random((row_count, 5)), generator.random(row_count)
    shapes = (5, 16), (5, size, 16), (10, size, size, 8), (10, size, size, size)
    tables, times = [np.zeros(shape) for shape in shapes], []
    for _ in range(4):
        started_at = time.process_time()
        add_third_order(*rows, *tables)
        times.append(time.process_time() - started_at)
    print(f"T: {min(times[1:]) / row_count * 1e9:.0f} ns a row, on top of the product's round")


def time_entries(block_count, stratum_count, order, size=56):
    """Load and add one worker's entries from the page cache. T is float32."""
    byte_count = 8 * math.comb(size + 2, 2) + (order == 3) * 4 * math.comb(size + 2, 3)
    content = np.ones(stratum_count * byte_count // 4, np.float32).tobytes()
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR")) as directory:
        results = BlockResults(Path(directory), b"", b"", lambda _: True)
        ranges = [(str(index), 0, 1) for index in range(block_count)]
        assert all(results.save_segment(0, [row_range], content) for row_range in ranges)
        started_at, total = time.process_time(), np.zeros(len(content) // 4)
        for segment, _ in results.take_segments(dict.fromkeys(ranges)):
            total += np.frombuffer(segment.content, np.float32)
        seconds = time.process_time() - started_at
    mebibytes = block_count * len(content) / 2**20
    print(
        f"Order {order}, {block_count} blocks of {stratum_count} strata: {mebibytes:.0f} MiB,"
        f" {seconds:.3f} s warm; a disk of 125 MiB/s needs {mebibytes / 125:.2f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["year", "costs"])
    parser.add_argument("--rows", type=float, default=40e9)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--renewal-share", type=float, default=1.0, help="of the tolerance, for a pass in idle time"
    )
    arguments = parser.parse_args()
    limit_library_threads()
    for order in (2, 3):
        if arguments.part == "year":
            run_year(arguments.rows, arguments.seed, order, arguments.renewal_share)
        else:
            for block_count in (50, 100, 800):
                time_entries(block_count, 3, order)
    if arguments.part == "costs":
        time_kernel()


if __name__ == "__main__":
    main()
