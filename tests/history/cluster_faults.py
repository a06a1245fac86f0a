"""Faults that a large cluster meets regularly, and during which its jobs must keep ending."""

import contextlib
import itertools
import json
import time

import psutil

from benchmarks.slowdowns import throttle_process
from tests.history.checker import has_replayed_exchange
from tests.history.faults import FaultInjector
from tests.history.workload import RECOVERY_TIMEOUT

ZONE_COUNT = 3
PROGRESS_JOB_COUNT = 12  # more than the clients have in progress when a fault begins
LEADER_STOP_LIMIT = 20
LEADER_KILL_COUNT = 6  # the fifth would fail a job that made no progress


class ClusterFaultInjector(FaultInjector):
    """It needs three coordinators, and workers that are in `ZONE_COUNT` zones in turn."""

    def __init__(self, recorder, cluster, disks, workload, seed):
        super().__init__(recorder, cluster, disks, f"{seed}/cluster")
        self.workload = workload

    def wait_until(self, condition, description):
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{description} took over {RECOVERY_TIMEOUT} s")
            time.sleep(0.1)

    def wait_for_progress(self, action, job_count=None):
        """The producer knows no zones, so its new blocks are spread meanwhile."""

        def has_progress():
            self.disks.spread_blocks(ZONE_COUNT)
            return len(self.workload.complete_job_ids) >= stop_count

        stop_count = len(self.workload.complete_job_ids) + (job_count or PROGRESS_JOB_COUNT)
        self.wait_until(has_progress, f"Jobs during {action}")

    def read_status(self):
        return self.recorder.call(self.client, "get_status")["response"]

    def wait_for_leader(self, former=None):
        statuses = []

        def has_leader():
            statuses.append(self.read_status())
            return statuses[-1] and statuses[-1]["leader"] != former

        self.wait_until(has_leader, f"A leader other than {former}")
        return statuses[-1]["leader"]

    def wait_for_ready_workers(self, names, former):
        """Wait until a leader other than `former` reports each of `names` as ready."""

        def has_ready_workers():
            if not (status := self.read_status()) or status["leader"] == former:
                return False
            return names <= {item["name"] for item in status["workers"] if item["state"] == "ready"}

        self.wait_until(has_ready_workers, f"The connection of {sorted(names)} to a new leader")

    def inject_zone_loss(self):
        """Kill or pause a zone's workers, with the leader and an etcd member.

        Only the failover excuses a refusal for rows that another zone has.
        """
        index = self.generator.randrange(ZONE_COUNT)
        names = [self.wait_for_leader(), self.cluster.list_nodes("etcd")[index]]
        names += self.disks.workers[index::ZONE_COUNT]
        with self.recorder.record_event("fault", action="zone_failover", nodes=[]):
            self.generator.choice([self.kill_nodes, self.pause_nodes])("lose_zone", names)
            self.wait_for_ready_workers(set(self.disks.workers) - set(names), former=names[0])
        self.wait_for_progress("lose_zone")

    def inject_rolling_restart(self):
        """Stop two leaders and two workers with SIGTERM, and more leaders until a fit resumes."""
        further_leaders = (None for _ in range(LEADER_STOP_LIMIT) if not self.has_resumed_fit())
        workers = self.generator.sample(self.disks.workers, 2)
        for name in itertools.chain([None, None], workers, further_leaders):
            action = "stop_worker" if name else "stop_leader"
            process = self.cluster.processes[name := name or self.wait_for_leader()]
            self.record_fault(action, [name])
            process.terminate()
            self.wait_until(lambda: has_ended(process), f"The end of {name}")  # noqa: B023
            self.wait_for_progress(action, 1)
            self.cluster.start_nodes()

    def has_resumed_fit(self):
        """A stop resumes only a job that is between its first exchange and its last."""
        paths = (
            self.workload.results_directory / f"{x}.json" for x in self.workload.complete_job_ids
        )
        return any(
            has_replayed_exchange(json.loads(path.read_text())["manifest"]) for path in paths
        )

    def inject_repeated_leader_kills(self):
        for _ in range(LEADER_KILL_COUNT):
            leader = self.wait_for_leader()
            self.wait_for_progress("kill_leader", 1)
            self.kill_nodes("kill_leader", [leader])
            self.restart_nodes()

    def inject_slow_leader(self):
        """New standbys have never been slow themselves, so they must take over."""
        leader = self.wait_for_leader()
        standbys = [name for name in self.cluster.list_nodes("coordinator") if name != leader]
        self.kill_nodes("kill_coordinators", standbys)
        self.restart_nodes()
        with self.throttle_nodes("slow_leader", [leader]):
            self.wait_for_leader(former=leader)
            self.wait_for_progress("slow_leader")

    def inject_slow_store(self):
        with self.throttle_nodes("slow_etcd", self.cluster.list_nodes("etcd")):
            self.wait_for_progress("slow_etcd", 3)

    def inject_lasting_slow_worker(self):
        with self.throttle_nodes("slow_worker", [self.generator.choice(self.disks.workers)]):
            time.sleep(5)  # the least in which it counts as slow
            self.wait_for_progress("slow_worker")

    @contextlib.contextmanager
    def throttle_nodes(self, action, names):
        self.record_fault(action, names)
        with contextlib.ExitStack() as stack:
            for name in names:
                stack.enter_context(throttle_process(self.cluster.processes[name].pid))
            yield

    def list_faults(self):
        return [
            *(self.inject_zone_loss, self.inject_rolling_restart, self.inject_slow_leader),
            *(self.inject_repeated_leader_kills, self.inject_slow_store),
            self.inject_lasting_slow_worker,
        ]

    def draw_faults(self):
        """An episode has one fault, since two could together leave no holder of some rows."""
        if not self.pending_faults:
            self.pending_faults = self.list_faults()
            self.generator.shuffle(self.pending_faults)
        return [self.pending_faults.pop()]


def has_ended(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True
