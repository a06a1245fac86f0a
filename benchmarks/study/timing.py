"""Wall times of each start on a running cluster, with a delayed network and with a slow worker."""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import secrets
import signal
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

from fewround import Client, ClientError
from fewround.cluster.ports import reserve_ports
from fewround.configuration import CoordinatorConfiguration, WorkerConfiguration
from fewround.coordinator.server import run_coordinator
from fewround.synthetic.layout import get_worker_name
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows
from fewround.synthetic.portfolio import MAIN_FORMULA
from fewround.synthetic.settings import Settings
from fewround.synthetic.writer import write_dataset
from fewround.worker.service import run_worker

HOST = "127.0.0.1"
# The delay in each direction, in seconds, and whether one worker is slow.
CONDITIONS = {
    "loopback": (0.0, False),
    "50 ms round trip": (0.025, False),
    "slow worker": (0.0, True),
}
SLOW_RUN_SECONDS, SLOW_PAUSE_SECONDS = 0.002, 0.006  # a quarter of the speed
PROCESSES = multiprocessing.get_context("spawn")


async def relay_bytes(reader, writer, delay):
    """Copy a stream with each chunk `delay.value` seconds late, at unlimited bandwidth."""
    chunks = asyncio.Queue()

    async def write_chunks():
        while (item := await chunks.get()) is not None:
            deadline, chunk = item
            await asyncio.sleep(deadline - time.monotonic())
            writer.write(chunk)

    writing = asyncio.create_task(write_chunks())
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while chunk := await reader.read(2**20):
            chunks.put_nowait((time.monotonic() + delay.value, chunk))
        chunks.put_nowait(None)
        await writing


def run_proxy(port, coordinator_port, delay):
    async def relay_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            upstream_reader, upstream_writer = await asyncio.open_connection(HOST, coordinator_port)
            await asyncio.gather(
                relay_bytes(reader, upstream_writer, delay),
                relay_bytes(upstream_reader, writer, delay),
            )

    async def serve_connections():
        await (await asyncio.start_server(relay_connection, HOST, port)).serve_forever()

    asyncio.run(serve_connections())


def run_logged(log_path, function, *arguments):
    with log_path.open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    function(*arguments)


@contextlib.contextmanager
def start_cluster(directory, worker_count, delay):
    """Yield a client and one worker's process id. The workers connect through the proxy."""
    client_token, worker_token = secrets.token_hex(), secrets.token_hex()
    with contextlib.ExitStack() as stack:

        def start_process(*arguments):
            process = PROCESSES.Process(target=partial(run_logged, directory / "log", *arguments))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            return process.pid

        port, proxy_port = stack.enter_context(reserve_ports(2))
        coordinator = CoordinatorConfiguration(
            name="coordinator",
            host=HOST,
            port=port,
            state_directory=str(directory / "coordinator"),
            client_tokens=[client_token],
            worker_tokens=[worker_token],
        )
        start_process(run_coordinator, coordinator)
        start_process(run_proxy, proxy_port, port, delay)
        for name in map(get_worker_name, range(worker_count)):
            worker = WorkerConfiguration(
                name=name,
                coordinators=[f"http://{HOST}:{proxy_port}"],
                token=worker_token,
                data_directory=str(directory / "data" / name),
                state_directory=str(directory / name),
                thread_count=1,
            )
            worker_pid = start_process(run_worker, worker)
        path = directory / "cluster.json"
        path.write_text(
            json.dumps({"coordinators": [f"http://{HOST}:{port}"], "token": client_token})
        )
        client = Client(path, on_notice=lambda _: None)
        wait_for_workers(client, worker_count)
        client.create_dataset("claims", worker_count)
        client.commit_dataset("claims")
        yield client, worker_pid


def wait_for_workers(client, worker_count, timeout=300):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(ClientError):  # the coordinator may still be starting
            if len(client.get_status()["workers"]) >= worker_count:
                return
        time.sleep(0.1)
    raise TimeoutError(f"{worker_count} workers did not connect in {timeout} s")


@contextlib.contextmanager
def throttle_process(pid):
    finished = threading.Event()

    def alternate_signals():
        while not finished.wait(SLOW_RUN_SECONDS):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(SLOW_PAUSE_SECONDS)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        finished.set()
        thread.join()


def measure_wall_times(row_count, worker_count, repeat_count):
    """Return a record for each timed fit. Starts and conditions alternate within each repeat."""
    delay, records = PROCESSES.Value("d", 0.0, lock=False), []
    with tempfile.TemporaryDirectory(prefix="fewround-study-") as name:
        directory = Path(name)
        write_dataset(directory / "data", Settings(row_count=row_count, worker_count=worker_count))
        with start_cluster(directory, worker_count, delay) as (client, worker_pid):
            fit_claims = partial(client.fit, "claims", exposure="exposure")
            last_night = fit_claims(MAIN_FORMULA, where=f"policy_id > {row_count // 20}")
            starts = {
                "default": {},
                **{f"order {order}": {"order": order} for order in range(3)},
                "intercept": {"start": fit_claims("claim_count ~ 1").job_id},
                "last night": {"start": last_night.job_id},
            }
            table = read_pooled_rows(directory / "data", "claims")
            pooled = fit_pooled(table, fit_claims(MAIN_FORMULA).params.to_dict())
            for _, condition, start in itertools.product(range(repeat_count), CONDITIONS, starts):
                delay.value, is_slow = CONDITIONS[condition]
                with throttle_process(worker_pid) if is_slow else contextlib.nullcontext():
                    started_at = time.perf_counter()
                    fit = fit_claims(MAIN_FORMULA, **starts[start])
                    seconds = time.perf_counter() - started_at
                labels = {"row_count": row_count, "condition": condition, "start": start}
                records.append(labels | {"seconds": seconds} | describe_fit(fit, pooled))
    return records


def describe_fit(fit, pooled):
    manifest = fit.document["manifest"]
    return {
        "drift": pooled.measure_drift(fit.params.to_dict()),
        "byte_count": manifest["diagnostics"]["network_bytes"],
        "round_seconds": [entry["seconds"] for entry in manifest["rounds"]],
        "exchange_seconds": {entry["name"]: entry["seconds"] for entry in manifest["exchanges"]},
    }
