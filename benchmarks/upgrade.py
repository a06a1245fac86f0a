"""Upgrade real clusters of each earlier release to this checkout, on SQLite and on etcd.

It needs the repository's history, `etcd` on `PATH`, and the development dependencies.
"""

import argparse
import json
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from upgrades.nodes import Deployment
from upgrades.releases import COMMITS, install_release
from upgrades.scenario import Scenario

COORDINATOR_COUNTS = {"sqlite": 1, "etcd": 3}


def run_case(version, store, directory):
    """Print the figures of one upgrade, and return whether it passed. A failure keeps its files."""
    case_directory = directory / f"{version}-{store}"
    shutil.rmtree(case_directory, ignore_errors=True)
    case_directory.mkdir(parents=True)
    release = install_release(version, directory / "releases")
    try:
        with Deployment(case_directory, release, COORDINATOR_COUNTS[store]) as deployment:
            figures = Scenario(deployment).run_steps()
    except Exception:
        traceback.print_exc()
        print(f"{version} on {store} FAILED; the logs are in {case_directory}", flush=True)
        return False
    shutil.rmtree(case_directory)
    print(f"{version} on {store} passed: {json.dumps(figures)}", flush=True)
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--releases", nargs="+", choices=COMMITS, default=list(COMMITS))
    parser.add_argument(
        "--stores", nargs="+", choices=COORDINATOR_COUNTS, default=list(COORDINATOR_COUNTS)
    )
    parser.add_argument("--directory", type=Path, help="keeps the installed releases")
    arguments = parser.parse_args()
    directory = (arguments.directory or Path(tempfile.mkdtemp())).resolve()
    outcomes = [
        run_case(version, store, directory)
        for version in arguments.releases
        for store in arguments.stores
    ]
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
