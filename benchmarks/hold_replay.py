"""Times a new leader's first look at a model's holds, which every job on the dataset waits for.

The store is a real one. Each night adds files, and a share of the nights opens a hold that nobody
accepts. The oldest hold is then followed through all later commits.
"""

import argparse
import asyncio
import itertools
import tempfile
import time
from pathlib import Path

import structlog
from support import DATASET, parse_count

from fewround.coordinator.models import records
from fewround.coordinator.models.lineage import Lineage
from fewround.protocol.api import DatasetCreation
from fewround.protocol.models import Hold, ModelRecord, ModelResult
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore

MODEL = ModelRecord(
    name="frequency",
    dataset=DATASET,
    id="id",
    model=ModelSpecification(formula="claims ~ age"),
    options=FitOptions(),
    design_from=None,
    max_rate_change=0.05,
    max_delivery_ratio=None,
    keep_count=None,
)


async def write_history(repository, arguments):
    """Return the number of holds."""
    await repository.create_dataset(DatasetCreation(name=DATASET, worker_count=1))
    await records.save_model(repository, MODEL)
    block_ids, published, results = (f"{x:032x}"[::-1] for x in itertools.count()), None, []
    for night in range(arguments.nights + 1):
        dataset = repository.datasets[DATASET]
        new_ids = itertools.islice(block_ids, arguments.night_files if night else arguments.files)
        blocks = (await repository.load_blocks(dataset)).apply_changes(
            (key, HeldBlock(key, f"{key}.parquet", 1000, ("worker",))) for key in new_ids
        )
        dataset = await repository.commit_snapshot(dataset, blocks, ["worker"])
        snapshot, name = dataset.latest_snapshot, f"night-{night}"
        published = published or snapshot
        if night % arguments.hold_interval == 1 % arguments.hold_interval and night:
            hold = Hold(name, {name: snapshot}, previous_snapshot=published)
            fields = {"model": MODEL.name, "version": 1, "status": "held", "hold": hold}
            position = dataset.sequence, 0
            results.append(
                ModelResult(delivery=name, snapshot=snapshot, position=position, **fields)
            )
            await records.save_results(repository, results[-1:])
    return len(results)


async def measure_replay(directory, arguments):
    store = SqliteStore(directory)
    await store.acquire_leadership("first")
    hold_count = await write_history(await Repository.open(store), arguments)
    for _ in range(arguments.repeats):
        await store.acquire_leadership("next")
        repository = await Repository.open(store)
        lineage, snapshot, seconds = (
            Lineage(repository),
            repository.datasets[DATASET].latest_snapshot,
            [],
        )
        for call in (repository.load_snapshot, lineage.list_holds, lineage.list_holds):
            start_seconds = time.process_time()
            answer = await call(DATASET, snapshot)
            seconds.append(time.process_time() - start_seconds)
        assert len(answer) == hold_count
        print(
            f"CPU seconds: {seconds[0]:.2f} for the latest snapshot, {seconds[1]:.2f} for "
            f"{hold_count} holds over {arguments.nights} nights, and then {seconds[2]:.4f}"
        )
    await store.close()


def main():
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=parse_count, default=100_000, help="before the nights")
    parser.add_argument("--night-files", type=parse_count, default=800)
    parser.add_argument("--nights", type=int, default=90)
    parser.add_argument("--hold-interval", type=int, default=3, help="in nights")
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_replay(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
