"""Counts the false alarms and the detections of a refit's limits in the year of nights/scenario.py.

Every night is refitted with the limits of deploy/nightly.sh, and accepted. On some nights, each
fault is also applied to the new days, and to one restated month, and that refit is discarded.
"""

import argparse
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
from nights.scenario import FORMULA, LATE_SHARE, Scenario
from nights.simulation import Source, convert_patterns, create_refit, list_blocks, run_program

from fewround import RefusalError
from fewround.node import limit_library_threads
from fewround.programs.fit import fit_model
from fewround.protocol.limits import list_broken_limits
from fewround.protocol.specification import FitOptions, ModelSpecification

GENERATOR = np.random.default_rng(0)
FAULTS = {
    "no claims": lambda x: replace(x, claims=0 * x.claims),
    "half of the claims": lambda x: replace(x, claims=GENERATOR.binomial(x.claims, 0.5)),
    "doubled claims": lambda x: replace(x, claims=2 * x.claims),
    "mileage in thousands": lambda x: replace(x, scales={"annual_mileage": 0.001}),
    "exposure in months": lambda x: replace(x, scales={"exposure": 12.0}),
}
RESTATED_MONTH_AGE = 2


def select_targets(scenario, files, known_ids, interval_days):
    """Return the ids of the blocks that a fault changes, by the name of that case."""
    newest = max(file.day for file in files.values())
    new_ids = [key for key, file in files.items() if file.day > newest - interval_days]
    month = files[new_ids[-1]].month - RESTATED_MONTH_AGE
    is_alone = len(files.keys() - known_ids) == len(new_ids)
    return {
        "new days" if is_alone else "new days among restated months": new_ids,
        "restated month": [key for key, file in files.items() if file.month == month],
    }


def run_year(scenario, arguments, directory):
    patterns, files = convert_patterns(scenario), list_blocks(scenario)
    model = ModelSpecification(formula=arguments.formula, exposure="exposure")
    result, _ = run_program(fit_model(model, FitOptions()), Source(patterns, files, directory))
    alarms, largest, trial_counts, detections = [], Counter(), Counter(), Counter()

    def refit_files(files, known_ids):
        program = create_refit(result, files, known_ids, arguments.max_delivery_ratio)
        return run_program(program, Source(patterns, files, directory))[0]

    night_count = arguments.days // arguments.interval_days
    for night in range(1, night_count + 1):
        for _ in range(arguments.interval_days):
            scenario.deliver_night(not arguments.append_only)
        known_ids, files = files.keys(), list_blocks(scenario)
        targets = select_targets(scenario, files, known_ids, arguments.interval_days)
        for target, block_ids in targets.items() if night % arguments.fault_interval == 0 else ():
            for fault, apply_fault in FAULTS.items():
                bad = {f"{key} {fault} {night}": apply_fault(files[key]) for key in block_ids}
                good = {key: file for key, file in files.items() if key not in block_ids}
                try:
                    changes = refit_files(good | bad, known_ids).changes
                    names = [limit.name for limit in list_broken_limits(changes)]
                except RefusalError:
                    names = ["refused"]
                trial_counts[target, fault] += 1
                detections.update((target, fault, name) for name in names + ["any"] * bool(names))
        result = refit_files(files, known_ids)
        alarms += [f"night {night} {limit.name}" for limit in list_broken_limits(result.changes)]
        largest |= Counter({limit.name: abs(limit.value) for limit in result.changes.limits})
    print(f"{len(alarms)} false alarms in {night_count} nights: {alarms}")
    print("Largest values:", ", ".join(f"{name} {value:.4f}" for name, value in largest.items()))
    for (target, fault), count in sorted(trial_counts.items()):
        found = {key[2]: n for key, n in detections.items() if key[:2] == (target, fault)}
        print(f"{target}, {fault}: {found.pop('any', 0)} of {count} detected {found}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=float, default=40e9)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--interval-days", type=int, default=1, help="between two refits")
    parser.add_argument("--fault-interval", type=int, default=23, help="in refits")
    parser.add_argument("--append-only", action="store_true", help="restate no month")
    parser.add_argument("--max-delivery-ratio", type=float)
    parser.add_argument("--late-share", type=float, default=LATE_SHARE)
    parser.add_argument("--formula", default=FORMULA)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    limit_library_threads()
    scenario = Scenario(arguments.rows, arguments.seed, True, late_share=arguments.late_share)
    with tempfile.TemporaryDirectory() as directory:
        run_year(scenario, arguments, Path(directory))


if __name__ == "__main__":
    main()
