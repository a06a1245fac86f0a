"""Commit what Spark, pyarrow, rsync, deltalake and pyiceberg write, and check each outcome.

A correct delivery must commit, and its fit must equal a pooled fit of the intended rows. A wrong or
unfinished one must be refused. Run it with the peers' interpreter and `fewround` on PATH.
"""

import argparse
import contextlib
import os
import sys
import tempfile
from pathlib import Path

from writers import file_scenarios, spark_scenarios, table_scenarios
from writers.dataset import WORKER_DIRECTORY, Dataset, run_command

SCENARIOS = {
    scenario.__name__: scenario
    for module in (file_scenarios, table_scenarios, spark_scenarios)
    for scenario in module.SCENARIOS
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--verbose", action="store_true", help="print each refusal's message")
    arguments = parser.parse_args()
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", FEWROUND_CONFIG="state/cluster.json")
    outcomes = []
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        Path(WORKER_DIRECTORY).mkdir(parents=True)
        try:
            run_command("cluster", "up", "data", "--state-dir", "state")
            for name in arguments.names or SCENARIOS:
                print(name, flush=True)
                dataset = Dataset(name, arguments.verbose)
                SCENARIOS[name](dataset)
                outcomes += dataset.outcomes
        finally:
            run_command("cluster", "down", "--state-dir", "state")
    print(f"{sum(outcomes)} of {len(outcomes)} commits had the expected outcome")
    return int(not all(outcomes))


if __name__ == "__main__":
    sys.exit(main())
