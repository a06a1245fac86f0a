"""Times penalized fits of the main job's rows, loaded, beside the plain fit and glum.

A dense recomputation checks each model. glum runs the first settings that bring it within 0.1
standard errors of that answer.
"""

import random
import statistics
import time
from pathlib import Path

from peers import PEER_DRIFT_LIMIT, run_peer
from support import (
    DATASET,
    create_parser,
    describe_exchanges,
    describe_seconds,
    generate_data,
    get_estimates,
    prepare_machine,
    shuffle_terms,
    start_cluster,
)

from fewround import Client
from fewround.synthetic.portfolio import COVARIATES, FACTORS

# From the fastest. journal/penalties.md has the settings that were slower or too inaccurate.
GLUM_SETTINGS = [
    "iterations=4",
    "dtype=float64,hessian_approx=0.1,iterations=5",
    "dtype=float64,hessian_approx=0.1,iterations=5,tol=1e-6",
]


def list_cases(formula, alpha):
    """Return the formula and the options of each case."""
    first, second = sorted(FACTORS, key=lambda factor: -len(factor.effects))[:2]
    shrunk = formula
    for factor in (first, second):
        shrunk = shrunk.replace(f"C({factor.name})", f"C({factor.name}, credibility=auto)")
    cells = f"C({first.name}, credibility=auto):C({second.name}, credibility=auto)"
    covariate = f" + {COVARIATES[0].name}"
    return {
        "plain": (formula, {}),
        "ridge": (formula, {"alpha": alpha, "l1_ratio": 0}),
        "elastic net": (formula, {"alpha": alpha, "l1_ratio": 0.5}),
        "lasso": (formula, {"alpha": alpha, "l1_ratio": 1}),
        "credibility": (shrunk, {}),
        "credibility, interaction": (f"{shrunk} + {cells}", {}),
        "monotonic spline": (
            formula.replace(covariate, f" + increasing(bs({COVARIATES[0].name}, df=8))", 1),
            {},
        ),
    }


def time_glum(arguments, data_root, fit, errors):
    """Return the seconds of the first settings that are accurate enough, or None."""
    estimates, model = get_estimates(fit.document), fit.result.model
    for settings in GLUM_SETTINGS:
        peer = f"glum:alpha={model.alpha},l1_ratio={model.l1_ratio},{settings}"
        runs = run_peer(arguments.python, peer, data_root, min(arguments.repeats, 3))
        drift = max(abs(x - estimates[n]) / errors[n] for n, x in runs[0]["estimates"].items())
        seconds = [run["fit_seconds"] for run in runs]
        print(f"  {peer}: drift {drift:.1e} SE, {describe_seconds(seconds)}", flush=True)
        if drift <= PEER_DRIFT_LIMIT:
            return statistics.median(seconds)
    return None


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--python", type=Path, help="of the peers' environment; adds glum")
    parser.add_argument("--alpha", type=float, default=1e-5)
    arguments, generator = parser.parse_args(), random.Random(0)
    with prepare_machine(arguments) as directory:
        data_root, truth = generate_data(
            directory, rows=arguments.rows, workers=arguments.workers, seed=arguments.seed
        )
        cases = list_cases(truth["formula"], arguments.alpha)
        seconds, fits = {name: [] for name in cases}, {}
        with start_cluster(data_root) as cluster:
            client = Client(cluster.config)
            client.fit(DATASET, truth["formula"], exposure="exposure")
            for _ in range(arguments.repeats):
                for name, (formula, options) in cases.items():
                    formula, started_at = shuffle_terms(formula, generator), time.perf_counter()
                    fits[name] = client.fit(DATASET, formula, exposure="exposure", **options)
                    seconds[name].append(time.perf_counter() - started_at)
            for name, fit in fits.items():
                if problems := fit.verify(client.recompute(fit)):
                    raise AssertionError(f"wrong answer for {name}: {problems}")
                print(f"{name}: {len(fit.params)} coefficients, {describe_seconds(seconds[name])}")
                print(f"  {describe_exchanges(fit.document)}", flush=True)
        for name, fit in fits.items():
            if arguments.python and fit.result.model.alpha:
                peer_seconds = time_glum(arguments, data_root, fit, fits["plain"].bse)
                ratio = peer_seconds and round(peer_seconds / statistics.median(seconds[name]), 1)
                print(f"{name}: glum's time over fewround's is {ratio}")


if __name__ == "__main__":
    main()
