"""The worker process: one connection to every coordinator, restored with backoff."""

import asyncio
import gc
import random
import secrets
from concurrent.futures import Future
from pathlib import Path
from typing import Any, NoReturn

import aiohttp
import structlog

from fewround.blocks.caches.column_cache import compute_default_capacity
from fewround.blocks.caches.derived_store import compute_code_version
from fewround.blocks.reading.reader import BlockReader
from fewround.children.supervisor import ChildProcess, fork_child
from fewround.configuration import WorkerConfiguration
from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.node import configure_allocator, repeat_after_errors, run_node, sleep_before_retry
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import CONNECT_PATH, MAXIMUM_RECONNECT_SECONDS, PING_SECONDS
from fewround.resources import count_usable_cores, read_memory_limit
from fewround.shared.scanner import SharedScanner
from fewround.store.revision_file import REVISION_FILE_NAME, RevisionFile
from fewround.tls import create_worker_context
from fewround.uris import parse_location
from fewround.watched_files import TokenFile, watch_token_file
from fewround.worker.attempts import ATTEMPTS_FILE_NAME, TaskAttempts
from fewround.worker.child import run_child
from fewround.worker.disk_maintenance import DiskMaintenance
from fewround.worker.engine import Engine, EngineSettings
from fewround.worker.first_scans import run_first_scans
from fewround.worker.hash_samples import HashSampleService
from fewround.worker.health import Health, RejectedError
from fewround.worker.idle import IdleQueue
from fewround.worker.inventories import InventoryService
from fewround.worker.outputs import OutputService
from fewround.worker.pool import EnginePool
from fewround.worker.precompilation import compile_kernels
from fewround.worker.preparation import Preparation
from fewround.worker.read_timeout import access_state_file
from fewround.worker.runner import TaskRunner
from fewround.worker.segment_planner import USAGE_FILE_NAME, SegmentPlanner
from fewround.worker.session import Session, Worker
from fewround.worker.shares import ShareService
from fewround.worker.tasks import TaskService

_MINIMUM_RECONNECT_SECONDS = 0.05
# Memory apart from the column cache. It limits the number of child processes.
_PARENT_BYTES = 512 * 2**20
_CHILD_BYTES = 192 * 2**20
_LOADING_TIMEOUT_SECONDS = 1.0  # the remaining segments are loaded while the worker serves
# Attempts during a partition end quickly, so that the next one follows soon after it heals.
_TIMEOUT = aiohttp.ClientTimeout(total=30, sock_connect=5)

logger = structlog.get_logger()


def run_worker(
    configuration: WorkerConfiguration, token_file: TokenFile[WorkerConfiguration] | None = None
) -> None:
    """Serve until SIGTERM. Compilation and hashing precede the first connection."""
    configure_allocator()
    compile_kernels()
    compute_code_version()  # of the code that is loaded, before an upgrade can replace it
    state_directory = Path(configuration.state_directory)
    state_directory.mkdir(parents=True, exist_ok=True)
    core_count, settings = _divide_resources(configuration)
    access_state_file(settings.create_store().remove_leftovers)
    gc.freeze()  # a collection in a child would copy the pages that it shares
    children = [fork_child(run_child, settings) for _ in range(core_count if core_count > 1 else 0)]
    scanner = SharedScanner(
        configuration.data_directory,
        state_directory,
        list(map(parse_location, configuration.allowed_locations)),
        configuration.shared_copy_bytes,
    )
    first_scans = run_first_scans(scanner)
    run_node(
        configuration.name,
        _serve_coordinators(configuration, scanner, settings, children, first_scans, token_file),
    )


def _divide_resources(configuration: WorkerConfiguration) -> tuple[int, EngineSettings]:
    """Return the number of cores to use, and the settings for each."""
    cache_bytes = configuration.cache_bytes
    if cache_bytes is None:
        cache_bytes = compute_default_capacity()
    free_bytes = read_memory_limit() - cache_bytes - _PARENT_BYTES
    affordable_count = free_bytes // _CHILD_BYTES
    available_count = max(min(count_usable_cores(), affordable_count), 1)
    core_count = min(configuration.thread_count or available_count, available_count)
    directories = configuration.data_directory, configuration.state_directory
    return core_count, EngineSettings(
        configuration.name,
        *directories,
        cache_bytes // core_count,
        configuration.sketch_key_file,
        configuration.disk_cache_bytes,
        core_count,
        max(free_bytes - core_count * _CHILD_BYTES, 0),
        configuration.output_directory,
    )


async def _serve_coordinators(
    configuration: WorkerConfiguration,
    scanner: SharedScanner,
    settings: EngineSettings,
    children: list[ChildProcess],
    first_scans: Future[None],
    token_file: TokenFile[WorkerConfiguration] | None,
) -> None:
    core_count = len(children) or 1
    logger.info("started", core_count=core_count, core_cache_bytes=settings.cache_bytes)
    pool = EnginePool(scanner, settings, children) if children else None
    engine: Engine = pool or TaskRunner(
        BlockReader(scanner, settings.cache_bytes),
        settings.results_directory,
        settings,
    )
    attempts = TaskAttempts(
        Path(configuration.state_directory, ATTEMPTS_FILE_NAME),
        pool.list_child_ids if pool else list,
    )
    idle_queue = IdleQueue(engine, attempts)
    inventories = InventoryService(scanner)
    revision_file = RevisionFile(Path(configuration.state_directory, REVISION_FILE_NAME))
    store = settings.create_store()
    usage_path = Path(configuration.state_directory, USAGE_FILE_NAME)
    segments = SegmentPlanner(
        idle_queue, scanner, store, usage_path, core_count * settings.cache_bytes
    )
    await asyncio.wait([segments.resume()], timeout=_LOADING_TIMEOUT_SECONDS)
    maintenance = DiskMaintenance(scanner, store, segments, first_scans.done)
    idle_queue.submit_work("disk", maintenance.run_checks, is_concurrent=True)
    tasks = TaskService(engine, core_count, segments, pool.balance_task if pool else lambda _: None)
    samples = HashSampleService(scanner, Path(settings.state_directory), tasks)
    preparation = Preparation(scanner, idle_queue, settings.results_directory, segments)
    worker = Worker(
        inventories,
        engine,
        revision_file,
        samples,
        tasks,
        preparation,
        attempts,
        ShareService(scanner, core_count),
        OutputService(settings.open_output_directory()),
        configuration.zone,
    )
    uses_tls = any(url.startswith("https:") for url in configuration.coordinators)
    context = create_worker_context(configuration.ca_file) if uses_tls else True
    query = {
        "protocol": PROTOCOL_VERSION,
        "name": configuration.name,
        "instance": secrets.token_hex(8),
    }
    health, connector = Health(worker, first_scans.done), aiohttp.TCPConnector(ssl=context)
    async with (
        aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT) as client,
        health.serve_requests(configuration.health_address),
    ):

        def set_token(present: WorkerConfiguration) -> None:
            """An open connection stays, until its coordinator revokes the earlier token."""
            client.headers["Authorization"] = f"Bearer {present.token}"

        set_token(configuration)
        await asyncio.gather(
            watch_token_file(token_file, set_token),
            repeat_after_errors("share_reports", worker.shares.run_reports),
            repeat_after_errors("staged_outputs", worker.outputs.delete_ended_jobs),
            *(
                _maintain_connection(client, url.rstrip("/") + CONNECT_PATH, query, worker, health)
                for url in configuration.coordinators
            ),
        )


async def _maintain_connection(
    client: aiohttp.ClientSession, url: str, query: dict[str, str], worker: Worker, health: Health
) -> NoReturn:
    backoff, logged_problem = _MINIMUM_RECONNECT_SECONDS, ""
    while True:
        try:
            async with await _open_socket(client, url, query) as socket:
                logger.info("connected", coordinator=url)
                backoff, logged_problem = _MINIMUM_RECONNECT_SECONDS, ""
                session = health.connections[url] = Session(worker, socket)
                await session.run()
        except* Exception as errors:  # no state of a session outlives it
            health.connections[url] = type(errors.exceptions[0])
            problem = str(errors.exceptions[0]) or repr(errors.exceptions[0])
            if problem != logged_problem:
                logged_problem = problem
                _, unexpected = errors.split((aiohttp.ClientError, OSError))
                logger.warning("not_connected", coordinator=url, error=problem, exc_info=unexpected)
        await sleep_before_retry(random.uniform(backoff / 2, backoff))
        backoff = min(2 * backoff, MAXIMUM_RECONNECT_SECONDS)


async def _open_socket(
    client: aiohttp.ClientSession, url: str, query: dict[str, str]
) -> aiohttp.ClientWebSocketResponse[Any]:
    try:
        return await client.ws_connect(
            url,
            params=query,
            heartbeat=PING_SECONDS,
            max_msg_size=MAXIMUM_MESSAGE_BYTES,
            timeout=aiohttp.ClientWSTimeout(ws_close=0.2),
        )
    except aiohttp.WSServerHandshakeError as error:
        # The exception lacks the response's body, which has the coordinator's reason.
        async with client.get(url, params=query) as response:
            raise RejectedError(f"HTTP {error.status}: {await response.text()}") from None
