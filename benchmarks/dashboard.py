"""The leader's CPU time for open dashboards, with 1,000 emulated workers and 50 models.

Each model has 100 results. A viewer sends the page's requests, at the page's intervals. Every
measurement prints one line of JSON, in which a share is a percentage of one core.
"""

import argparse
import asyncio
import json
import random
import statistics
import tempfile
import time
import tomllib
from contextlib import suppress
from datetime import date, timedelta
from pathlib import Path

import aiohttp
import pandas as pd
from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset, EmulatedWorker
from nights.emulated import DELIVERED_FILE_ROWS, wait_for_idle_coordinators
from support import DATASET

import fewround
from fewround import Client
from fewround.tls import create_client_context

_RESULT_COUNT = 100
_FILES_PER_WORKER = 20
_WINDOW_SECONDS = 0.2
_MAXIMUM_REFRESH_SECONDS = 60


def stall_later_exchanges():
    """Answer only each job's first exchange, so that the load of a night is steady."""
    run_task = EmulatedWorker.run_task

    async def stall_or_run_task(worker, task):
        if task.token.exchange_index:
            await asyncio.Event().wait()
        await run_task(worker, task)

    EmulatedWorker.run_task = stall_or_run_task


def register_models(cluster, client, model_count):
    """Register distinct models. The history of each is one fit, imported under many names."""
    client.create_dataset(DATASET, cluster.dataset.worker_count, 2)
    client.commit_dataset(DATASET)
    settings = tomllib.loads((cluster.data_root / f"{DATASET}.toml").read_text())
    rows = pd.read_parquet(cluster.data_root / "worker-000" / DATASET)
    fit, directory = fewround.fit(rows, **settings), cluster.directory / "nights"
    directory.mkdir()
    for index in range(_RESULT_COUNT):
        fit.save(directory / f"{date(2030, 1, 1) + timedelta(index)}.json")
    for index in range(model_count):
        name, tolerance = f"model-{index:02}", 0.01 * (1 + index / 1000)
        limits = {"max_rate_change": None, "keep_count": _RESULT_COUNT}
        client.create_model(name, DATASET, tolerance=tolerance, **limits, **settings)
        client.import_nights(name, directory)


def create_session(cluster):
    configuration = json.loads(cluster.config.read_text())
    url = configuration["coordinators"][int(cluster.leader_name.rpartition("-")[2])]
    return aiohttp.ClientSession(
        url,
        headers={"Authorization": f"Bearer {configuration['token']}"},
        connector=aiohttp.TCPConnector(ssl=create_client_context(cluster.directory / "ca.pem")),
        raise_for_status=True,
    )


def get_cpu_seconds(cluster):
    """Return the CPU time of the leader's process, by its clock of nanoseconds."""
    return time.clock_gettime((~cluster.leader.pid << 3) | 2)  # as `clock_getcpuclockid` does


class Viewer:
    def __init__(self, session):
        self.session, self.revision, self.refresh_seconds = session, "", 0.0

    async def refresh_overview(self):
        query = {"known_revision": self.revision}
        async with self.session.get("/v1/dashboard", params=query) as response:
            self.revision = (await response.json())["revision"]
        self.refresh_seconds = float(response.headers["Refresh-Seconds"])

    async def keep_refreshing(self):
        while True:
            await self.refresh_overview()
            await asyncio.sleep(self.refresh_seconds)


async def measure_interval(session, viewer_count, seconds):
    """Return the mean refresh interval that the leader has set after `seconds`."""
    viewers = [Viewer(session) for _ in range(viewer_count)]
    with suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*map(Viewer.keep_refreshing, viewers)), seconds)
    return statistics.fmean(viewer.refresh_seconds for viewer in viewers)


async def measure_refresh(cluster, session, pair_count):
    """Return the leader's CPU seconds for one refresh, and their standard error.

    Its other load drifts by more than 2% within seconds. So each pair compares two adjacent
    windows, of which a random one has the request.
    """
    viewer, differences = Viewer(session), []
    await viewer.refresh_overview()
    for _ in range(pair_count):
        rates = {}
        for has_request in random.sample([False, True], 2):
            start_seconds, start_time = get_cpu_seconds(cluster), time.perf_counter()
            requests = [viewer.refresh_overview()] if has_request else []
            await asyncio.gather(asyncio.sleep(_WINDOW_SECONDS), *requests)
            elapsed = time.perf_counter() - start_time
            rates[has_request] = (get_cpu_seconds(cluster) - start_seconds) / elapsed, elapsed
        differences.append((rates[True][0] - rates[False][0]) * rates[True][1])
    return statistics.fmean(differences), statistics.stdev(differences) / pair_count**0.5


def print_figures(case, **figures):
    rounded = {key: round(value, 2) for key, value in figures.items()}
    print(json.dumps({"case": case, **rounded}), flush=True)


async def measure_viewers(cluster, session, case, arguments):
    intervals = {1: await measure_interval(session, 1, 5)}
    intervals[20] = await measure_interval(session, 20, _MAXIMUM_REFRESH_SECONDS)
    for _ in range(arguments.repeats):
        seconds, error = await measure_refresh(cluster, session, arguments.pairs)
        for count, interval in intervals.items():
            print_figures(
                case,
                viewers=count,
                refresh_seconds=interval,
                leader_milliseconds=1000 * seconds,
                standard_error=1000 * error,
                leader_share=100 * seconds * count / interval,
            )


async def measure_request(cluster, session, path):
    start_seconds, start_time = get_cpu_seconds(cluster), time.perf_counter()
    async with session.get(path) as response:
        await response.read()
    print_figures(
        path,
        leader_milliseconds=1000 * (get_cpu_seconds(cluster) - start_seconds),
        milliseconds=1000 * (time.perf_counter() - start_time),
    )


async def measure_cluster(cluster, client, arguments):
    async with create_session(cluster) as session:
        await measure_viewers(cluster, session, "idle", arguments)
        for path in ("coefficients", "coefficients", "results/2030-04-10/report"):
            await measure_request(cluster, session, f"/v1/models/model-00/{path}")
        client.submit_run(DATASET, delivery_name="2030-04-11")
        await asyncio.sleep(_MAXIMUM_REFRESH_SECONDS)  # the backlog of the last refreshes drains
        await measure_viewers(cluster, session, "night", arguments)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--models", type=int, default=50)
    parser.add_argument("--etcd", action="store_true", help="three coordinators, not one")
    parser.add_argument("--pairs", type=int, default=100, help="of windows, in each repetition")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    dataset = EmulatedDataset(arguments.workers, _FILES_PER_WORKER, 10**6, DELIVERED_FILE_ROWS)
    with (
        tempfile.TemporaryDirectory() as name,
        EmulatedCluster(Path(name), dataset, arguments.etcd) as cluster,
    ):
        stall_later_exchanges()
        cluster.start_nodes(2)
        client = Client(cluster.config)
        register_models(cluster, client, arguments.models)
        wait_for_idle_coordinators(cluster)
        asyncio.run(measure_cluster(cluster, client, arguments))


if __name__ == "__main__":
    main()
