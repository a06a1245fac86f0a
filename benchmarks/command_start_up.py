"""Measures what `fewround fit` adds to a small fit, beside the start of a bare interpreter."""

import subprocess
import sys
import time
from pathlib import Path

from support import (
    DATASET,
    create_parser,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

import fewround


def main():
    parser = create_parser(__doc__, 100_000)
    parser.set_defaults(workers=1, cores=2, repeats=41)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root, _ = generate_data(directory, rows=arguments.rows, workers=arguments.workers)
        formula = "claim_count ~ vehicle_age"
        (directory / "model.toml").write_text(f'formula = "{formula}"')
        with start_cluster(data_root) as cluster:
            client = fewround.Client(cluster.config)
            fit = [Path(sys.executable).with_name("fewround"), "fit", DATASET]
            fit += ["--config", cluster.config]

            def run_process(*command):
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

            cases = {
                "bare interpreter": lambda: run_process(sys.executable, "-c", "pass"),
                "Client.fit": lambda: client.fit(DATASET, formula),
                "fit --formula": lambda: run_process(*fit, "--formula", formula),
                "fit --model": lambda: run_process(*fit, "--model", directory / "model.toml"),
            }
            seconds = {name: [] for name in cases}
            for _ in range(arguments.repeats):
                for name, run_case in cases.items():
                    started_at = time.perf_counter()
                    run_case()
                    seconds[name].append(time.perf_counter() - started_at)
    for name, values in seconds.items():
        print(f"{name:<17} best {min(values):.3f} s, {describe_seconds(values)}")


if __name__ == "__main__":
    main()
