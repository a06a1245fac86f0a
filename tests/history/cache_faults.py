"""Power losses in the write of each kind of cache file. The nodes must run with `cache_hooks`."""

import contextlib
import functools
import time
from pathlib import Path

from tests.history import worker_state
from tests.history.faults import FaultInjector

WRITE_KINDS = ("segment", "subtotal", "sums", "hash_sample", "hash_index")
WRITE_TIMEOUT = 30
IDLE_SECONDS = 8


class CacheFaultInjector(FaultInjector):
    def __init__(self, recorder, cluster, disks, workload, seed):
        super().__init__(recorder, cluster, disks, f"{seed}/caches")
        self.workload = workload

    def draw_faults(self):
        if not self.pending_faults:
            self.pending_faults = self.generator.sample(WRITE_KINDS, len(WRITE_KINDS))
        kind = self.pending_faults.pop()
        return [functools.partial(self.inject_interrupted_write, kind)]

    def run_episode(self, faults):
        """Afterwards workers get idle time to fill their caches, and then jobs that use them."""
        super().run_episode(faults)
        time.sleep(IDLE_SECONDS / 2)
        with self.workload.pause_jobs():
            time.sleep(IDLE_SECONDS)
        time.sleep(IDLE_SECONDS / 2)

    def wait_for_write(self, kind):
        """Return the file after whose write a process has paused itself, or None."""
        trigger = self.cluster.trigger_directory / kind
        stopped, deadline = trigger.with_suffix(".stopped"), time.monotonic() + WRITE_TIMEOUT
        trigger.touch()
        with contextlib.ExitStack() as pause:
            is_paused = False
            while trigger.exists() and time.monotonic() < deadline:
                if not is_paused and time.monotonic() > deadline - WRITE_TIMEOUT / 2:
                    is_paused = pause.enter_context(self.workload.pause_jobs())
                time.sleep(0.005)
        with contextlib.suppress(FileNotFoundError):
            trigger.unlink()
            return None
        deadline = time.monotonic() + WRITE_TIMEOUT
        while not stopped.exists():
            if time.monotonic() > deadline:
                raise TimeoutError(f"The process that took {trigger} did not report its write")
            time.sleep(0.005)
        path = Path(stopped.read_text())
        stopped.unlink()
        return path

    def inject_interrupted_write(self, kind):
        """Kill the writer's node, tear the file, and drop other unsynced writes."""
        if kind == "segment":  # a worker writes one only after it has lost its last
            super().run_episode([self.inject_worker_kill])
        if not (path := self.wait_for_write(kind)):
            return
        role, name, directory_name = path.relative_to(self.cluster.state_directory).parts[:3]
        self.kill_nodes(f"lose_power_in_{kind}", [name])
        directory = self.cluster.state_directory / role / name
        if role == "coordinator":  # its store is synced
            directory /= directory_name
        with contextlib.suppress(FileNotFoundError):
            worker_state.tear_file(path, self.generator, keeps_size=self.generator.random() < 0.5)
        worker_state.lose_recent_writes(directory, self.generator)
