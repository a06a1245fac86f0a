"""Runs replicates in a pool of processes, and keeps their records in a JSON Lines file."""

import json
import multiprocessing

from threadpoolctl import threadpool_limits

from benchmarks.study.replicates import run_replicate


def run_task(task):
    with threadpool_limits(1):
        return run_replicate(*task)


def run_tasks(tasks, path, process_count):
    """Run every setting's first replicate first, so that an interrupted run covers the grid."""
    tasks = sorted(tasks, key=lambda task: task[1])
    with multiprocessing.get_context("spawn").Pool(process_count) as pool, path.open("w") as file:
        for count, record in enumerate(pool.imap_unordered(run_task, tasks), 1):
            print(json.dumps(record), file=file, flush=True)
            if count % 100 == 0:
                print(f"{count} of {len(tasks)} replicates", flush=True)


def read_records(path):
    return [json.loads(line) for line in path.read_text().splitlines()]
