"""Faults that are timed to hit a commit of the nightly dataset, each in an episode of its own."""

import time

import psutil

from tests.history.faults import send_to_processes

COMMIT_TIMEOUT = 60


def inject_commit_fault(injector, producer):
    if inject_fault := injector.generator.choice([pause_children, pause_worker, None]):
        injector.run_episode([lambda: inject_fault(injector, producer)])


def pause_children(injector, producer):
    """Keep all children of one worker paused until another delivery has been committed."""
    worker, snapshots = injector.draw_nodes("worker")[0], producer.workload.snapshots
    injector.record_fault("pause_children", [worker])
    children = injector.cluster.list_children(worker)
    send_to_processes(children, psutil.Process.suspend)
    injector.paused_children += children
    snapshot_count, deadline = len(snapshots), time.monotonic() + COMMIT_TIMEOUT
    while len(snapshots) == snapshot_count:
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"No commit in {COMMIT_TIMEOUT} s beside paused children of {worker}"
            )
        time.sleep(0.05)


def pause_worker(injector, producer):
    """As a commit begins, pause one or two workers for longer than it takes to count as silent."""
    producer.is_committing.wait(5)
    time.sleep(injector.generator.uniform(0, 0.05))
    injector.pause_nodes("pause_workers", injector.draw_nodes("worker"))
    time.sleep(injector.generator.uniform(2, 5))
