"""Deliveries without a shared disk: each worker's machine derives its files from a seed.

A machine writes the next version once the dataset has a snapshot of the previous one, and the
machine of the clients commits it. Each version changes one file, so no commit can see half of it.
"""

import contextlib
import itertools
import os
import random
import time

from tests.history import data
from tests.history.deliveries import Producer
from tests.history.recorder import CallError
from tests.history.statements import list_scan_statements

KINDS = ("restatement", "correction", "append", "restatement", "late_claims", "removal")


def list_versions(blocks, seed, delivery_count):
    """Return (kind, blocks) of the initial `blocks` and of each delivery."""
    generator, versions = random.Random(f"{seed}/remote"), [("initial", blocks)]
    changes = {
        "restatement": data.Block.restate_rows,
        "correction": data.Block.correct_row,
        "late_claims": data.Block.add_late_claims,
    }
    first = blocks[0].ranges[0]
    for number, kind in zip(range(delivery_count), itertools.cycle(KINDS)):
        blocks = list(blocks)
        index = generator.randrange(len(blocks))
        if kind == "append":
            new_index = len(versions[0][1]) + number
            blocks.append(
                data.create_block(new_index, 2 * first.row_count, "none", first.month_count)
            )
        elif kind == "removal":
            blocks.pop(0)
        else:
            blocks[index] = changes[kind](blocks[index])
        versions.append((kind, blocks))
    return versions


def sync_path(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_share(directory, blocks, worker_index, worker_count):
    """Leave in `directory` exactly the worker's share of `blocks`, durably."""
    worker = data.get_worker_name(worker_index)
    share = {directory / x.path: x for x in blocks if worker in data.get_holders(x, worker_count)}
    directory.mkdir(parents=True, exist_ok=True)
    for path, block in share.items():
        if not path.exists() or path.read_bytes() != block.content:
            data.write_atomically(path, block.content, sync_path)
            sync_path(directory)
    for path in set(directory.iterdir()) - share.keys():
        path.unlink()
        sync_path(directory)


def run_deliveries(client, data_directory, versions, worker_index, worker_count, period):
    """Write the first uncommitted version at each multiple of `period` seconds of Unix time.

    The process has no state, so it can be started again after a failure.
    """
    directory = data_directory / data.DATASET
    index = None if directory.exists() else 0
    while True:
        with contextlib.suppress(CallError):
            index = min(len(client.get_dataset()["snapshots"]), len(versions) - 1)
        if index is not None:
            write_share(directory, versions[index][1], worker_index, worker_count)
        if index == len(versions) - 1:
            return
        time.sleep(period - time.time() % period)


class RemoteProducer(Producer):
    """Commits the versions that `run_deliveries` writes on the workers' machines."""

    def __init__(self, workload, client, generator):
        self.workload, self.clients, self.generator = workload, [client], generator
        self.blocks, self.statements = [], []
        self.count_times = {0: workload.recorder.get_time()}  # the last, by the number of snapshots

    def list_snapshots(self):
        """Return their ids, oldest first."""
        start_time = self.workload.recorder.get_time()
        snapshots = self.workload.retry_call(self.clients[0], "get_dataset")["snapshots"]
        self.count_times[len(snapshots)] = start_time
        return [snapshot["id"] for snapshot in reversed(snapshots)]

    def commit_version(self, kind, blocks):
        """Another client may commit it first, and the machines then go on to the next version."""
        workload, index = self.workload, len(self.workload.snapshots)
        hashes = {"files": {block.path: block.id for block in blocks}}
        if index:
            statements = list_scan_statements(self.blocks, blocks)
            # The others are accepted as unchanged until the delivery begins.
            self.statements = [x for x in statements if x.get("files") == hashes["files"]]
            self.publish_statements()
        self.blocks = blocks
        with workload.record_delivery(blocks) as event:
            times = (value for count, value in self.count_times.items() if count < max(index, 1))
            event.update(kind=kind, start=max(times))  # the previous snapshot did not exist yet
            while len(snapshots := self.list_snapshots()) <= index:
                if index:
                    self.commit_statement(index)
                else:
                    workload.retry_call(self.clients[0], "commit_dataset", **hashes)
                time.sleep(0.2)
            event["snapshot"] = snapshots[index]
            workload.snapshots.append(snapshots[index])
