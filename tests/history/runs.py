"""Record a history, on a local cluster with faults or on a deployment with external faults."""

import contextlib
import random
import sys
import time

from tests.history import data
from tests.history.cache_faults import CacheFaultInjector
from tests.history.clients import HttpClient, PythonClient
from tests.history.cluster import LocalCluster
from tests.history.cluster_faults import ZONE_COUNT, ClusterFaultInjector
from tests.history.commit_checks import PRODUCER_PREFIX
from tests.history.deliveries import Producer
from tests.history.disks import Disks
from tests.history.faults import FaultInjector
from tests.history.nightly import tables
from tests.history.nightly.faults import NightlyFaultInjector
from tests.history.nightly.producer import NightlyProducer
from tests.history.oracle import MODELS, POLICY_MONTH_MODELS
from tests.history.recorder import Recorder, read_events
from tests.history.remote_deliveries import RemoteProducer
from tests.history.workload import RECOVERY_TIMEOUT, Workload

HISTORY_NAME = "history.jsonl"
MINIMUM_FIT_COUNT = 20
LOG_EVENTS = (
    *("relay_ended", "relay_unresponsive", "subtotal_lost"),
    *("child_ended", "child_unresponsive", "Traceback"),
    *("segments_built", "segment_not_built", "sums_not_stored"),
    *("merged_rows_selected", "local_checkpoint_written", "checkpoint_loaded"),
    *("leader_slow", "worker_slow", "worker_recovered", "exchange_log_diverged"),
)


@contextlib.contextmanager
def open_recorder(output_directory):
    """Yield a Recorder. A TimeoutError ends the run and becomes part of its history."""
    output_directory.mkdir(parents=True, exist_ok=True)
    recorder = Recorder(output_directory / HISTORY_NAME)
    try:
        yield recorder
    except TimeoutError as error:
        recorder.record_timeout(str(error))


def create_dataset(workload, worker_count, **settings):
    settings |= {"worker_count": worker_count, "replica_count": data.REPLICA_COUNT}
    workload.retry_call(workload.client, "create_dataset", **settings)


def commit_initial_blocks(workload, blocks):
    with workload.record_delivery(blocks) as event:
        workload.commit_blocks(workload.client, event, blocks)


def list_models(blocks):
    return MODELS + POLICY_MONTH_MODELS * 2 * (blocks[0].ranges[0].month_count > 1)


def create_nightly_producer(recorder, cluster, worker_count, seed, identity):
    """Commit and fit the first snapshot of the nightly dataset."""
    recorder, path = recorder.create_view(tables.DATASET), cluster.configuration_path
    parts = tables.list_initial_parts()
    disks = Disks(recorder, cluster.data_root, worker_count, parts, tables.DATASET)
    workload = Workload(recorder, path, f"{seed}/nightly", delay_timeout=3, dataset=tables.DATASET)
    settings = {"key_columns": tables.KEY_COLUMNS} if identity == "key" else {}
    create_dataset(workload, worker_count, **settings)
    commit_initial_blocks(workload, parts)
    producer = NightlyProducer(workload, disks, random.Random(f"{seed}/nightly"))
    producer.fit_models()
    return producer


def inject_faults(injector, workload, seconds, other_injectors):
    """Run episodes for `seconds`, or on a slow machine until MINIMUM_FIT_COUNT fits complete.

    A short run draws only a few faults, so those of the leader always come first.
    """
    injector.run_episode([injector.inject_worker_stalls, injector.inject_leader_pause])
    injector.run_episode([injector.inject_leader_kill])
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline or len(workload.complete_job_ids) < MINIMUM_FIT_COUNT:
        if time.monotonic() > deadline + RECOVERY_TIMEOUT:
            raise TimeoutError(f"Fewer than {MINIMUM_FIT_COUNT} fits were completed")
        for each in (injector, *other_injectors):
            each.run_episode(each.draw_faults())


def lose_subtotals(injector, workload):
    """Kill the relays of a busy leader until it has repeated an exchange for that."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while not injector.cluster.count_log_events(["subtotal_lost"]):
        expected_count = len(workload.complete_job_ids) + 3
        while len(workload.complete_job_ids) < expected_count:
            if time.monotonic() > deadline:
                raise TimeoutError("No exchange lost a subtotal")
            time.sleep(0.05)
        injector.run_episode([injector.inject_subtotal_loss])
        if not injector.cluster.count_log_events(["subtotal_lost"]):
            injector.run_episode([injector.inject_leader_kill])  # the next one has new relays


def wait_for_checkpoint(cluster):
    """A leader writes its checkpoint only while it has no job."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while not any(cluster.state_directory.glob("coordinator*/**/checkpoints/*.blocks")):
        if time.monotonic() > deadline:
            raise TimeoutError("No coordinator wrote a checkpoint")
        time.sleep(0.05)


def run_before_upgrade(injector, workload, seconds):
    """Fit and restate files on the previous release, and upgrade while jobs are running."""
    disks, cluster, refit_share = injector.disks, injector.cluster, workload.refit_share
    workload.refit_share, workload.deadline = 0, float("inf")
    for name in ("early-0", "early-1", "early-2"):
        workload.start_loop(name, workload.run_job, HttpClient(name, cluster.configuration_path))
    for index in range(3):
        blocks = list(disks.versions[-1])
        with workload.record_delivery(blocks) as event:
            blocks[index] = blocks[index].restate_rows()
            disks.versions.append(blocks)
            disks.repair_disks()
            workload.commit_blocks(workload.client, event, blocks)
        time.sleep(seconds / 3)
    with workload.recorder.record_event("fault", action="upgrade", nodes=list(cluster.roles)):
        cluster.stop_nodes()
        cluster.interpreter = sys.executable
        cluster.start_nodes()
    workload.refit_share = refit_share


def run_local(
    output_directory,
    seed,
    seconds,
    coordinator_count,
    worker_count,
    base_row_count,
    identity="none",
    job_client_count=None,
    pause_factor=1,
    block_count=None,
    has_small_limits=False,
    previous_interpreter=None,
    has_nightly_dataset=False,
    month_count=1,
    cache_bytes=None,
    has_zones=False,
    has_wide_replies=False,
):
    """Inject faults for `seconds`, heal them, kill and restart all nodes, and read everything.

    The history begins on the release that `previous_interpreter` has installed, if any.
    """
    data_root = output_directory / "data"
    cluster = LocalCluster(
        data_root,
        output_directory / "state",
        coordinator_count,
        has_small_limits or has_wide_replies,
        cache_bytes,
        ZONE_COUNT * has_zones,
    )
    cluster.interpreter = previous_interpreter or sys.executable
    cluster.has_wide_replies = has_wide_replies
    with open_recorder(output_directory) as recorder, contextlib.ExitStack() as cleanup:
        for index in range(worker_count):
            (data_root / data.get_worker_name(index)).mkdir(parents=True)
        cleanup.callback(cluster.stop_nodes)
        cluster.start_nodes()
        blocks = data.list_initial_blocks(
            worker_count, base_row_count, identity, block_count, month_count
        )
        disks = Disks(recorder, data_root, worker_count, blocks)
        path = cluster.configuration_path
        workload = Workload(recorder, path, seed, delay_timeout=3)
        workload.models = list_models(blocks)
        cleanup.callback(workload.abort_clients)
        injector = FaultInjector(recorder, cluster, disks, seed)
        settings = {"key_columns": [data.IDENTIFIER]} if identity == "key" else {}
        create_dataset(workload, worker_count, **({} if previous_interpreter else settings))
        commit_initial_blocks(workload, disks.versions[0])
        if previous_interpreter:
            workload.is_current_release = False
            run_before_upgrade(injector, workload, seconds=9)
            workload.is_current_release = True
            create_dataset(workload, worker_count, **settings)
        nightly, other_injectors = None, []
        if cache_bytes:
            other_injectors.append(CacheFaultInjector(recorder, cluster, disks, workload, seed))
        if has_nightly_dataset:
            nightly = create_nightly_producer(recorder, cluster, worker_count, seed, identity)
            cleanup.callback(nightly.workload.abort_clients)
            other_injectors.append(NightlyFaultInjector(recorder, cluster, nightly, seed))
            nightly.start_clients()
        workload.start_clients(job_client_count)
        clients = [HttpClient(PRODUCER_PREFIX, path), PythonClient(f"{PRODUCER_PREFIX}-1", path)]
        generator = random.Random(f"{seed}/producer")
        producer = Producer(
            workload, disks, clients, generator, base_row_count, identity, pause_factor
        )
        workload.repeat_step("producer", producer.run_next_delivery)
        if has_zones:
            other_injectors.append(ClusterFaultInjector(recorder, cluster, disks, workload, seed))
            for fault in other_injectors[-1].list_faults():
                other_injectors[-1].run_episode([fault])
        if has_wide_replies:
            lose_subtotals(injector, workload)
        inject_faults(injector, workload, seconds, other_injectors)
        if nightly:
            nightly.workload.stop_clients()
        workload.stop_clients()
        workload.refit_models()  # so that the next refits find stored sums on the disks
        injector.run_episode([injector.inject_total_kill])
        workload.refit_models()
        if cluster.has_small_limits:  # a second kill, after which a checkpoint must be loaded
            wait_for_checkpoint(cluster)
            injector.run_episode([injector.inject_total_kill])
            workload.refit_models()
        injector.run_episode([injector.inject_total_state_loss])
        workload.refit_models()
        workload.read_final_state()
        if nightly:
            nightly.workload.read_jobs_and_snapshots()
        with recorder.record_event("log", counts=cluster.count_log_events(LOG_EVENTS)):
            pass
    return read_events(recorder.path)


def observe_deployment(
    output_directory,
    configuration_path,
    seed,
    seconds,
    worker_count,
    versions,
    job_client_count,
):
    """Run the clients for `seconds`, and until the `versions` of `deliver` are committed."""
    with open_recorder(output_directory) as recorder:
        workload = Workload(recorder, configuration_path, seed, delay_timeout=20)
        workload.models = list_models(versions[0][1])
        create_dataset(workload, worker_count)
        client = HttpClient(PRODUCER_PREFIX, configuration_path)
        producer = RemoteProducer(workload, client, random.Random(f"{seed}/producer"))
        producer.commit_version(*versions[0])
        print(f"Clients start at {time.time():.0f} and run for {seconds} s", flush=True)
        workload.start_clients(job_client_count)
        end_time = time.monotonic() + seconds
        for kind, blocks in versions[1:]:
            workload.deadline = max(end_time, time.monotonic()) + RECOVERY_TIMEOUT
            producer.commit_version(kind, blocks)
        time.sleep(max(end_time - time.monotonic(), 0))
        workload.stop_clients()
        workload.read_final_state()
    return read_events(recorder.path)
