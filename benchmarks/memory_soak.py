"""Record a worker's resident memory over many fits and commits of wide files.

The column cache is 1 MiB, so every fit parses every footer again, and each commit restates every
file. The exit code is 1 if memory grows by more than the limit after the first step of a phase.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from support import DATASET, Cluster, run_command

FILE_COUNT, ROW_COUNT, ROW_GROUP_COUNT, COLUMN_COUNT = 8, 40_000, 20, 100
GROWTH_LIMIT_MIB = 64


def write_delivery(directory, generator):
    directory.mkdir(parents=True, exist_ok=True)
    unused = {f"unused_{index}": np.zeros(ROW_COUNT, np.int8) for index in range(COLUMN_COUNT - 2)}
    for index in range(FILE_COUNT):
        x = generator.normal(size=ROW_COUNT)
        table = pa.table({"x": x, "claims": generator.poisson(np.exp(0.3 * x - 1.5)), **unused})
        path = directory / f"part-{index}.parquet"
        pq.write_table(table, path, row_group_size=ROW_COUNT // ROW_GROUP_COUNT)


def replace_worker(state_directory, data_directory):
    """Replace the local cluster's worker by one with a small cache, and return its process."""
    configuration = json.loads((state_directory / "cluster.json").read_text())
    (pid,) = (node["pid"] for node in configuration["nodes"] if node["name"] == "w0")
    os.kill(pid, signal.SIGKILL)
    settings = {
        "name": "w0",
        "coordinators": configuration["coordinators"],
        "token": json.loads((state_directory / "layout.json").read_text())["worker_token"],
        "data_directory": str(data_directory),
        "state_directory": "soak-worker",
        "cache_bytes": 2**20,
        "thread_count": 1,  # so that the measured process is the one that decodes
    }
    path = state_directory / "worker.toml"
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return psutil.Popen(
        [sys.executable, "-m", "fewround", "worker", "--config", path], stderr=subprocess.DEVNULL
    )


def measure_growth(name, step_count, run_step, worker):
    sizes = []
    for _ in range(step_count):
        run_step()
        sizes.append(worker.memory_info().rss >> 20)
    growth = max(sizes) - sizes[0]
    print(f"{step_count} {name}: grew by {growth} MiB; {sizes[:: max(step_count // 10, 1)]}")
    return growth


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fits", type=int, default=100)
    parser.add_argument("--commits", type=int, default=30)
    arguments, generator = parser.parse_args(), np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as root, ExitStack() as stack:
        state_directory, data_directory = Path(root, "state"), Path(root, "data/w0")
        write_delivery(data_directory / DATASET, generator)
        stack.callback(run_command, "cluster", "down", "--state-dir", state_directory)
        run_command("cluster", "up", data_directory.parent, "--state-dir", state_directory)
        cluster = Cluster(state_directory / "cluster.json", 0.0)
        worker = stack.enter_context(replace_worker(state_directory, data_directory))
        stack.callback(worker.kill)

        def commit_delivery():
            write_delivery(data_directory / DATASET, generator)
            statement = "--remove", "*", "--expect-rows", FILE_COUNT * ROW_COUNT
            cluster.run_command("dataset", "commit", DATASET, *statement)

        growths = (
            measure_growth("fits", arguments.fits, lambda: cluster.fit("claims ~ x"), worker),
            measure_growth("commits", arguments.commits, commit_delivery, worker),
        )
    return int(max(growths) > GROWTH_LIMIT_MIB)


if __name__ == "__main__":
    sys.exit(main())
