"""Times `describe`, `terms`, holdouts and cross-validation beside the plain fit, all loaded.

With --python it also times glum's lasso path, and compares the cross-validated deviances.
"""

import itertools
import statistics
import time
from collections import Counter
from pathlib import Path

import numpy as np
from peers import run_peer
from support import (
    DATASET,
    create_parser,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

from fewround import Client
from fewround.synthetic.portfolio import FACTORS

# About each covariate's standard deviation, so that a lasso treats it like a level.
UNITS = {"vehicle_age": 5, "vehicle_value": 25, "annual_mileage": 12, "credit_score": 100}


def list_cases(client, formula):
    """Return a function for each case. It returns the job's document."""
    factors = [f"C({factor.name})" for factor in FACTORS]
    candidates = [f"I({name} ** 2)" for name in UNITS]
    candidates += [f"{factor}:vehicle_age" for factor in factors[-4:]]
    candidates += [f"{x}:{y}" for x, y in itertools.combinations(factors[-6:], 2)][:12]
    scaled = " + ".join([*factors, *(f"I({name} / {unit})" for name, unit in UNITS.items())])
    roles = {"response": "claim_count", "exposure": "exposure"}

    def run_fit(**options):
        return client.fit(DATASET, formula, exposure="exposure", **options)

    def fit_path():
        options = {"alpha": "auto", "l1_ratio": 1, "folds": 5, "fold_by": "policy_id % 5"}
        rate = "I(claim_count / exposure)"
        return client.fit(DATASET, f"{rate} ~ {scaled}", weights="exposure", **options).document

    fit = run_fit()
    return {
        "fit": lambda: run_fit().document,
        "schema": lambda: client.describe(DATASET),
        "15 one-way tables": lambda: client.describe(DATASET, [*factors, *UNITS], **roles),
        "two-way table": lambda: client.describe(DATASET, "region:vehicle_age", **roles),
        "holdout": lambda: run_fit(holdout="hash(policy_id) % 5 == 0").document,
        "15 dropped terms": lambda: client.terms(fit),
        "20 added terms": lambda: client.terms(fit, candidates),
        "5 folds": lambda: run_fit(folds=5, fold_by="policy_id").document,
        "lasso path": fit_path,
    }


def summarize_exchanges(document):
    manifest, counts, seconds = document["manifest"], Counter(), Counter()
    for entry in manifest["exchanges"] + manifest["rounds"]:
        counts[entry["name"]] += 1
        seconds[entry["name"]] += entry["seconds"]
    return ", ".join(f"{counts[name]} {name} {value:.3f}" for name, value in seconds.items())


def compare_with_glum(arguments, data_root, path, seconds):
    units = "/".join(map(str, UNITS.values()))
    (run,) = run_peer(arguments.python, f"glum_path:units={units},{arguments.glum}", data_root, 1)
    alpha_error = np.abs(np.divide(run["alphas"], [point["alpha"] for point in path]) - 1).max()
    errors = np.subtract(run["deviances"], [point["held_out_deviance"] for point in path])
    print(
        f"glum: {run['fit_seconds']:.1f} s, {run['fit_seconds'] / seconds:.0f} times as long."
        f" Alphas are within {alpha_error:.1e}, and deviances within {np.abs(errors).max():.2g}"
    )


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--claim-rate", type=float, default=0.005)
    parser.add_argument("--python", type=Path, help="of the peers' environment; adds glum")
    parser.add_argument("--glum", default="", help="settings of peers/run_glum_path.py")
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        options = {key: getattr(arguments, key) for key in ("rows", "workers", "seed")}
        data_root, truth = generate_data(directory, claim_rate=arguments.claim_rate, **options)
        with start_cluster(data_root) as cluster:
            cases = list_cases(Client(cluster.config), truth["formula"])
            seconds, documents = {name: [] for name in cases}, {}
            for _ in range(1 + arguments.repeats):  # the first run loads the columns
                for name, run_case in cases.items():
                    started_at = time.perf_counter()
                    documents[name] = run_case()
                    seconds[name].append(time.perf_counter() - started_at)
        medians = {name: statistics.median(values[1:]) for name, values in seconds.items()}
        for name, document in documents.items():
            ratio = medians[name] / medians["fit"]
            print(f"{name}: {ratio:.1f} fits, {describe_seconds(seconds[name][1:])}")
            print(f"  {summarize_exchanges(document)}", flush=True)
        if arguments.python:
            path = documents["lasso path"]["cross_validation"]["path"]
            compare_with_glum(arguments, data_root, path, medians["lasso path"])


if __name__ == "__main__":
    main()
