"""Times the main job through the command and the Python client, and checks every answer.

Cold: new workers with a committed snapshot, of which nothing is decoded.
Loaded: the same workers afterwards, with a formula that they have not seen.
"""

import os
import random
import re
import time
from collections import defaultdict
from dataclasses import dataclass, field

from support import (
    DATASET,
    compare_fit,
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
from fewround.synthetic.pooled import fit_pooled, list_pooled_files, read_pooled_rows

LOADED_FIT_COUNT = 3  # for each cluster


@dataclass
class Measurements:
    seconds: dict = field(default_factory=lambda: defaultdict(list))  # by case and interface
    documents: list = field(default_factory=list)

    def print_summary(self):
        for key, values in sorted(self.seconds.items()):
            print(f"{', '.join(key):<15} {describe_seconds(values)}", flush=True)


def list_levels(truth):
    """Return the levels of each factor, apart from its reference."""
    levels = {}
    for name, label in re.findall(r"C\((\w+)\)\[T\.(.*?)\]", " ".join(truth["coefficients"])):
        levels.setdefault(name, []).append(int(label) if label.isdecimal() else label)
    return levels


def create_unseen_formula(truth, generator):
    """Return the same model with its terms in another order and other reference levels."""
    formula = shuffle_terms(truth["formula"], generator)
    for name, labels in list_levels(truth).items():
        reference = generator.choice(labels)
        formula = formula.replace(f"C({name})", f"C({name}, Treatment(reference={reference!r}))")
    return formula


def evict_page_cache(data_root):
    for path in list_pooled_files(data_root, DATASET):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def fit_with_command(cluster, formula):
    return cluster.fit(formula, exposure="exposure")


def fit_with_client(cluster, formula):
    client, started_at = Client(cluster.config), time.perf_counter()
    fit = client.fit(DATASET, formula, exposure="exposure")
    seconds = time.perf_counter() - started_at
    return fit.document, seconds


INTERFACES = {"command": fit_with_command, "Python": fit_with_client}


def measure_clusters(data_root, truth, measurements, evict=False):
    """Add a cold fit and several loaded fits to `measurements`, on a new cluster per interface."""
    generator = random.Random(0)  # the same formulas on every cluster, which share pooled fits
    cases = [("cold", truth["formula"])]
    cases += [("loaded", create_unseen_formula(truth, generator)) for _ in range(LOADED_FIT_COUNT)]
    for interface, run_fit in INTERFACES.items():
        with start_cluster(data_root) as cluster:
            measurements.seconds["commit", "command"].append(cluster.commit_seconds)
            if evict:
                evict_page_cache(data_root)
            for case, formula in cases:
                document, seconds = run_fit(cluster, formula)
                measurements.seconds[case, interface].append(seconds)
                measurements.documents.append(document)
                exchanges = describe_exchanges(document)
                print(f"  {case}, {interface}: {seconds:.3f} s ({exchanges})", flush=True)


def check_measurements(measurements, table, truth):
    """Return the largest drift of all timed fits."""
    pooled_fits, drifts = {}, []
    for document in measurements.documents:
        estimates = get_estimates(document)
        if (names := tuple(estimates)) not in pooled_fits:
            pooled_fits[names] = fit_pooled(table, estimates)
        drifts.append(compare_fit(document, pooled_fits[names], len(truth["coefficients"])))
    return max(drifts)


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--evict", action="store_true", help="empty the page cache when cold")
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root, truth = generate_data(
            directory, rows=arguments.rows, workers=arguments.workers, seed=arguments.seed
        )
        measurements = Measurements()
        for _ in range(arguments.repeats):
            measure_clusters(data_root, truth, measurements, arguments.evict)
        measurements.print_summary()
        drift = check_measurements(measurements, read_pooled_rows(data_root, DATASET), truth)
    page_cache = "evicted after the commit" if arguments.evict else "warm from the commit"
    print(f"{arguments.rows:,} rows on {arguments.workers} workers; page cache {page_cache}")
    print(f"All {len(measurements.documents)} fits checked; largest drift {drift:.1e} SE")


if __name__ == "__main__":
    main()
