"""The leader's CPU time for open dashboards, with 1,000 emulated workers and 50 models.

Each model has 100 results. A viewer sends the page's requests, at the page's intervals. Every
measurement prints one line of JSON, in which a share is a percentage of one core.
"""

import argparse
import asyncio
import json
import tempfile
import time
import tomllib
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
_FORCED_REFRESH_SECONDS, _MAXIMUM_REFRESH_SECONDS = 0.05, 60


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


async def keep_refreshing(cluster, intervals, fixed_seconds):
    revision = ""
    async with create_session(cluster) as session:
        while True:
            query = {"known_revision": revision}
            async with session.get("/v1/dashboard", params=query) as response:
                revision = (await response.json())["revision"]
            intervals.append(fixed_seconds or float(response.headers["Refresh-Seconds"]))
            await asyncio.sleep(intervals[-1])


async def measure_viewers(cluster, viewer_count, seconds, fixed_seconds=None):
    """Return the leader's share, the request rate and the last refresh interval."""
    intervals = [0.0]
    viewers = [
        asyncio.create_task(keep_refreshing(cluster, intervals, fixed_seconds))
        for _ in range(viewer_count)
    ]
    await asyncio.sleep(seconds / 4)  # the first requests have all nights, and arrive together
    start_count, start_seconds = len(intervals), get_cpu_seconds(cluster)
    await asyncio.sleep(seconds)
    share = (get_cpu_seconds(cluster) - start_seconds) / seconds
    rate = (len(intervals) - start_count) / seconds
    for viewer in viewers:
        assert viewer.cancel(), viewer.exception()
    await asyncio.sleep(intervals[-1])  # the leader's backlog of refreshes drains
    return share, rate, intervals[-1]


def print_figures(case, **figures):
    rounded = {key: round(value, 2) for key, value in figures.items()}
    print(json.dumps({"case": case, **rounded}), flush=True)


async def compare_viewers(cluster, case, arguments):
    for _ in range(arguments.repeats):
        for count in (0, 1, 20):
            share, rate, interval = await measure_viewers(cluster, count, arguments.seconds)
            figures = {"requests_per_second": rate, "refresh_seconds": interval}
            print_figures(case, viewers=count, leader_share=100 * share, **figures)


async def measure_refresh(cluster, case, arguments):
    """The leader's own share varies by more than 1%, so only many requests show the cost of one."""
    for _ in range(arguments.repeats):
        base_share, _, _ = await measure_viewers(cluster, 0, arguments.seconds / 2)
        share, rate, _ = await measure_viewers(
            cluster, 1, arguments.seconds / 2, _FORCED_REFRESH_SECONDS
        )
        print_figures(f"{case} refresh", leader_milliseconds=1000 * (share - base_share) / rate)


async def measure_requests(cluster, case, paths):
    async with create_session(cluster) as session:
        for path in paths:
            start_seconds, start_time = get_cpu_seconds(cluster), time.perf_counter()
            async with session.get(path) as response:
                kilobytes = len(await response.read()) / 1000
            print_figures(
                f"{case} {path}",
                leader_milliseconds=1000 * (get_cpu_seconds(cluster) - start_seconds),
                milliseconds=1000 * (time.perf_counter() - start_time),
                kilobytes=kilobytes,
            )


async def measure_steady_load(cluster, client, arguments):
    await compare_viewers(cluster, "idle", arguments)
    await measure_refresh(cluster, "idle", arguments)
    paths = ["/v1/models/model-00/coefficients"] * 2
    await measure_requests(
        cluster, "idle", [*paths, "/v1/models/model-00/results/2030-04-10/report"]
    )
    client.submit_run(DATASET, delivery_name="running")
    await asyncio.sleep(_MAXIMUM_REFRESH_SECONDS)  # the forced refreshes drain
    await compare_viewers(cluster, "night", arguments)
    await measure_refresh(cluster, "night", arguments)


async def time_nights(cluster, client, arguments):
    """Run whole nights, alternately with and without 20 viewers."""
    for night in range(1 + 2 * arguments.repeats):
        viewers = [
            asyncio.create_task(keep_refreshing(cluster, [], None)) for _ in range(night % 2 * 20)
        ]
        cluster.dataset.night.value += 1
        start_seconds, start_time = get_cpu_seconds(cluster), time.perf_counter()
        await asyncio.to_thread(client.run_models, DATASET, delivery_name=f"night-{night}")
        print_figures(
            "whole night" if night else "first night",
            viewers=len(viewers),
            seconds=time.perf_counter() - start_time,
            leader_seconds=get_cpu_seconds(cluster) - start_seconds,
        )
        for viewer in viewers:
            assert viewer.cancel(), viewer.exception()
        wait_for_idle_coordinators(cluster)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--models", type=int, default=50)
    parser.add_argument("--etcd", action="store_true", help="three coordinators, not one")
    parser.add_argument("--seconds", type=float, default=20, help="of each measurement")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--whole-nights", action="store_true", help="time nights instead")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    dataset = EmulatedDataset(arguments.workers, _FILES_PER_WORKER, 10**6, DELIVERED_FILE_ROWS)
    with (
        tempfile.TemporaryDirectory() as name,
        EmulatedCluster(Path(name), dataset, arguments.etcd) as cluster,
    ):
        if not arguments.whole_nights:
            stall_later_exchanges()
        cluster.start_nodes(2)
        client = Client(cluster.config)
        register_models(cluster, client, arguments.models)
        wait_for_idle_coordinators(cluster)
        measure = time_nights if arguments.whole_nights else measure_steady_load
        asyncio.run(measure(cluster, client, arguments))


if __name__ == "__main__":
    main()
