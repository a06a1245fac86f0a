"""Times `evaluate` with and without a baseline, alternately, on loaded columns.

Each baseline fit's total and deviance must equal those of its own evaluation.
"""

import math
import statistics
import time

from support import (
    DATASET,
    create_parser,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

from fewround import Client

SHORT_FORMULA = "claim_count ~ C(cover) + C(region) + vehicle_age"
TWO_WAY_TABLE = "cover:vehicle_age"


def measure_formula(client, formula, repeat_count):
    fit = client.fit(DATASET, formula, exposure="exposure")
    old = client.fit(DATASET, formula, exposure="exposure", where="hash(policy_id) % 2 == 0")
    reference = client.evaluate(old, where="True")
    cases = {
        "no baseline": {},
        "fit, cap": {"baseline": old, "cap": 0.1},
        "rebased column, cap": {"baseline": "vehicle_value", "rebase": True, "cap": 0.1},
        "no baseline, two-way table": {"by": TWO_WAY_TABLE},
        "fit, cap, two-way table": {"baseline": old, "cap": 0.1, "by": TWO_WAY_TABLE},
    }
    seconds = {name: [] for name in cases}
    for _ in range(repeat_count + 1):  # the first run loads the columns
        for name, options in cases.items():
            started_at = time.perf_counter()
            impact = client.evaluate(fit, **options).get("impact")
            seconds[name].append(time.perf_counter() - started_at)
            if options.get("baseline") is old:
                assert math.isclose(impact["baseline"], reference["expected"])
                assert math.isclose(impact["baseline_deviance"], reference["deviance"])
            elif impact:
                assert abs(impact["change"]) < 1e-9
    print(f"{formula.count('+') + 1} terms")
    for name, values in seconds.items():
        plain = seconds["no baseline, two-way table" if "by" in cases[name] else "no baseline"]
        ratio = statistics.median(values[1:]) / statistics.median(plain[1:])
        print(f"  {name}: {describe_seconds(values[1:])}, ratio {ratio:.2f}")


def main():
    arguments = create_parser(__doc__, 20_000_000).parse_args()
    with prepare_machine(arguments) as directory:
        options = {"rows": arguments.rows, "workers": arguments.workers, "claim_rate": 0.1}
        data_root, truth = generate_data(directory, **options)
        with start_cluster(data_root) as cluster:
            for formula in (truth["formula"], SHORT_FORMULA):
                measure_formula(Client(cluster.config), formula, arguments.repeats)


if __name__ == "__main__":
    main()
