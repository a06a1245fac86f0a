"""Fills a real file system under the SQLite store, deletes jobs, and checks every result.

The test suite uses a page limit instead, because a mount requires root:

    mount -t tmpfs -o size=40m tmpfs DIRECTORY && python -m experiments.store_full_disk DIRECTORY
"""

import asyncio
import random
import shutil
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from fewround.store.interface import StoreFullError
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import create_status, open_repository


async def run_schedule(directory, generator):
    store, expected = SqliteStore(directory / "state"), {}

    async def finish_job(byte_count):
        job_id, result = generator.randbytes(8).hex(), generator.randbytes(byte_count)
        await repository.finish_job(create_status(job_id), result)
        expected[job_id] = result

    async with open_repository(store) as repository:
        for cycle in range(4):
            if cycle == 2:  # another program takes the remaining space
                (directory / "other").write_bytes(bytes(shutil.disk_usage(directory).free))
            with suppress(StoreFullError):
                while True:
                    await finish_job(generator.choice([3000, 200_000, 900_000, 3_000_000]))
            if generator.random() < 0.5:
                await store.acquire_leadership("restarted")
                repository = await Repository.open(store)
            freed_bytes = 0
            while freed_bytes < 7_000_000:
                job_id = generator.choice(list(expected))
                await repository.delete_job(job_id)
                freed_bytes += len(expected.pop(job_id))
            await finish_job(1)
            assert {job: await repository.load_result(job) for job in repository.jobs} == expected


if __name__ == "__main__":
    if shutil.disk_usage(sys.argv[1]).total > 100 * 2**20:
        sys.exit("DIRECTORY must be on a file system of at most 100 MiB, which this script fills")
    for seed in range(80):
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
            asyncio.run(run_schedule(Path(name), random.Random(seed)))
    print("80 schedules passed")
