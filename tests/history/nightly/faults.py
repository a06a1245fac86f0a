"""Faults of the nightly dataset's disks, and pauses that are timed to hit its commits."""

import time

import psutil

from tests.history.faults import FaultInjector, send_to_processes

COMMIT_TIMEOUT = 60


class NightlyFaultInjector(FaultInjector):
    def __init__(self, recorder, cluster, producer, seed):
        super().__init__(recorder, cluster, producer.disks, f"{seed}/nightly")
        self.producer = producer

    def draw_faults(self):
        """Paused children are alone in their episode, since a commit must then succeed."""
        if not self.pending_faults:
            disk_faults = [self.inject_empty_disk, self.inject_old_disk, self.inject_truncation]
            disk_faults += [self.inject_rehoming, self.inject_split]
            self.pending_faults = [
                *([self.inject_commit_child_pause], [self.inject_commit_worker_pause]) * 2,
                *([inject_fault, self.inject_worker_stalls] for inject_fault in disk_faults),
            ]
            self.generator.shuffle(self.pending_faults)
        return self.pending_faults.pop()

    def inject_commit_child_pause(self):
        """Keep all children of one worker paused until another delivery has been committed."""
        worker, snapshots = self.draw_nodes("worker")[0], self.producer.workload.snapshots
        self.record_fault("pause_children", [worker])
        children = self.cluster.list_children(worker)
        send_to_processes(children, psutil.Process.suspend)
        self.paused_children += children
        snapshot_count, deadline = len(snapshots), time.monotonic() + COMMIT_TIMEOUT
        while len(snapshots) == snapshot_count:
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"No commit in {COMMIT_TIMEOUT} s with {worker}'s children paused"
                )
            time.sleep(0.05)

    def inject_commit_worker_pause(self):
        """As a commit begins, pause one or two workers for about as long as makes them silent."""
        self.producer.is_committing.wait(5)
        time.sleep(self.generator.uniform(0, 0.05))
        self.inject_worker_pause()
        time.sleep(self.generator.uniform(2, 5))
