"""Record a history of a table in shared storage, while nodes and the store fail."""

import contextlib
import random
import time
from types import SimpleNamespace

from tests.history import data
from tests.history.clients import HttpClient
from tests.history.cluster import LocalCluster
from tests.history.commit_checks import PRODUCER_PREFIX
from tests.history.faults import FaultInjector
from tests.history.recorder import read_events
from tests.history.runs import LOG_EVENTS, inject_faults, open_recorder
from tests.history.shared.checks import STORE_ACTION
from tests.history.shared.table import LiveFile, Table
from tests.history.workload import Workload
from tests.support.object_store import create_error_response, run_object_store

BUCKET = "s3://lake"


class SharedCluster(LocalCluster):
    def run_cluster_command(self, *arguments):
        options = ("--allow-location", BUCKET) if arguments[0] == "up" else ()
        return super().run_cluster_command(*arguments, *options)


class SharedFaultInjector(FaultInjector):
    """The workers have no data disks, so the store's faults replace theirs."""

    def __init__(self, recorder, cluster, proxy, seed):
        disks = SimpleNamespace(
            workers=cluster.list_nodes("worker"),
            repair_disks=lambda: None,
            replace_disk=lambda *_: None,
        )
        super().__init__(recorder, cluster, disks, seed)
        self._proxy = proxy

    def inject_store_failure(self):
        """Fail some or all requests, while a worker must read its share again."""
        share, generator = self.generator.choice([0.3, 1]), random.Random(self.generator.random())
        response = self.generator.choice(
            [
                create_error_response(503, "SlowDown"),
                create_error_response(400, "ExpiredToken"),
                create_error_response(500, "InternalError"),
                None,  # the connection closes within the body, or stalls
            ]
        )

        def fail_request(method, path):
            if generator.random() >= share:
                return None
            if response is None and generator.random() < 0.3:
                return time.sleep(2)
            return response or (200, {"Content-Length": 100, "Connection": "close"}, b"PAR1")

        self.record_fault(STORE_ACTION)
        self._proxy.fault = fail_request
        self.open_faults.callback(self._proxy.reset)
        self.inject_machine_loss()

    def draw_faults(self):
        if not self.pending_faults:
            self.pending_faults = [
                *[self.inject_worker_kill, self.inject_worker_pause, self.inject_machine_loss],
                *[self.inject_leader_kill, self.inject_leader_pause, self.inject_total_kill],
                *[self.inject_state_damage, self.inject_old_state, self.inject_write_failure],
                *[self.inject_power_loss, self.inject_old_store, self.inject_child_kill],
                *[self.inject_store_failure] * 4,
            ]
            self.generator.shuffle(self.pending_faults)
        return super().draw_faults()


def commit_version(workload, client, table, kind, files, pause_seconds=0):
    """Write a version and commit it. Any other client's commit may take it first."""
    with workload.record_delivery(files) as event:
        table.write_version(files)
        event.update(kind=kind, finished_at=workload.recorder.get_time())
        time.sleep(pause_seconds)
        request = {"name": f"version-{table.version}", "table_versions": {"": table.version}}
        while True:
            outcome = workload.retry_call(client, "commit_dataset", **request)
            if outcome and outcome["status"] != "refused":
                break
            time.sleep(0.2)
        event["snapshot"] = outcome["snapshot"]
        workload.snapshots.append(outcome["snapshot"])
        workload.commit_requests.append([request, {"table_versions": {"": table.version}}])


def run_shared(output_directory, seed, seconds, coordinator_count, worker_count, base_row_count):
    """Inject faults for `seconds`, heal them, empty all workers' disks, and read everything."""
    cluster = SharedCluster(
        output_directory / "data", output_directory / "state", coordinator_count
    )
    with open_recorder(output_directory) as recorder, contextlib.ExitStack() as cleanup:
        store = cleanup.enter_context(run_object_store(output_directory / "minio"))
        uri = f"{store.create_bucket('lake')}/{data.DATASET}"
        for index in range(worker_count):
            (cluster.data_root / data.get_worker_name(index)).mkdir(parents=True)
        cleanup.callback(cluster.stop_nodes)
        cluster.start_nodes()
        workload = Workload(recorder, cluster.configuration_path, seed, delay_timeout=3)
        cleanup.callback(workload.abort_clients)
        with recorder.record_event("location", workers=cluster.list_nodes("worker")):
            workload.retry_call(workload.client, "create_dataset", location=uri)
        generator = random.Random(f"{seed}/producer")
        table = Table(store, uri, generator, base_row_count)
        client = HttpClient(PRODUCER_PREFIX, cluster.configuration_path)
        blocks = data.list_initial_blocks(worker_count, base_row_count)
        commit_version(workload, client, table, "initial", list(map(LiveFile, blocks)))

        def deliver_version():
            workload.stopping.wait(generator.uniform(1, 4))
            pause_seconds = generator.choice([0, 0, 0.5])
            commit_version(workload, client, table, *table.draw_change(), pause_seconds)

        workload.start_clients()
        workload.repeat_step("producer", deliver_version)
        injector = SharedFaultInjector(recorder, cluster, store.proxy, seed)
        injector.run_episode([injector.inject_store_failure])
        inject_faults(injector, workload, seconds, [])
        workload.stop_clients()
        injector.run_episode([injector.inject_total_state_loss])
        workload.read_final_state()
        with recorder.record_event("log", counts=cluster.count_log_events(LOG_EVENTS)):
            pass
    return read_events(recorder.path)
