"""Time the passes of `evaluate` and `verify --recompute` for the main model, on one core.

Run from the repository's root: python -m benchmarks.review
"""

import time

from threadpoolctl import threadpool_limits

from fewround.programs.metrics import evaluate_fit
from fewround.programs.recomputation import recompute_fit
from fewround.synthetic.generator import generate_table
from fewround.synthetic.portfolio import MAIN_FORMULA
from tests.support.fits import fit_locally, parse_fit
from tests.support.rows import compute_reply, create_source, run_program

ROW_COUNT = 1_000_000
REPEAT_COUNT = 7


def main() -> None:
    table = generate_table(ROW_COUNT, claim_rate=0.05, seed=1)
    fit = fit_locally(table, MAIN_FORMULA, exposure="exposure")
    source, exchanges = create_source(table), []
    evaluation = run_program(evaluate_fit(parse_fit(fit), None, []), [source], exchanges)
    recomputation = run_program(recompute_fit(fit), [source], exchanges)
    assert abs(evaluation["deviance"] / recomputation["deviance"] - 1) < 1e-8
    assert recomputation["drift"] < 1e-4
    print("exchange    CPU ns per row: least, median, most")
    for exchange in exchanges:
        costs = []
        for _ in range(REPEAT_COUNT):
            started_at = time.process_time()
            compute_reply(exchange.request, source)
            costs.append((time.process_time() - started_at) * 1e9 / ROW_COUNT)
        costs.sort()
        print(f"{exchange.name:<11} {costs[0]:7.1f} {costs[len(costs) // 2]:7.1f} {costs[-1]:7.1f}")


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
