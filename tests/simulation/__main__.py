"""Run many schedules on all cores: python -m tests.simulation SCHEDULE_COUNT"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.simulation.resuming_world import run_resuming_schedule
from tests.simulation.world import run_schedule


def run_numbered_schedule(seed):
    try:
        return run_schedule(seed) + (Counter() if seed % 7 else run_resuming_schedule(seed))
    except Exception as error:
        print(f"seed {seed}: {error!r}")
        return Counter(violations=1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule_count", type=int)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    seeds = range(arguments.schedule_count)
    with ProcessPoolExecutor(arguments.processes) as executor:
        statistics = sum(executor.map(run_numbered_schedule, seeds, chunksize=50), Counter())
    print(f"{len(seeds)} schedules, {statistics['violations']} violations: {dict(statistics)}")
    raise SystemExit(bool(statistics["violations"]))
