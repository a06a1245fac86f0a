"""Seeded episodes of overlapping faults on a cluster that `fewround cluster up` started."""

import contextlib
import errno
import os
import random
import shutil
import time

import psutil

from tests.history import worker_state
from tests.history.clients import HttpClient
from tests.history.data import REPLICA_COUNT
from tests.history.disks import File, split_block


def send_to_processes(processes, method, *arguments):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            method(process, *arguments)


def limit_file_size(processes, byte_count):
    limits = (byte_count, psutil.RLIM_INFINITY)
    send_to_processes(processes, psutil.Process.rlimit, psutil.RLIMIT_FSIZE, limits)


class FaultInjector:
    """Each `inject_` method starts one fault, which lasts until the episode ends."""

    def __init__(self, recorder, cluster, disks, seed):
        self.recorder, self.cluster, self.disks = recorder, cluster, disks
        self.generator = random.Random(f"{seed}/faults")
        self.client = HttpClient("faults", cluster.configuration_path, timeout=0.5)
        self.open_faults = contextlib.ExitStack()
        self.paused_nodes = set()
        self.killed_nodes = set()
        self.paused_children = []
        self.pending_faults = []

    def record_fault(self, action, nodes=()):
        event = self.recorder.record_event("fault", action=action, nodes=list(nodes))
        self.open_faults.enter_context(event)

    def kill_nodes(self, action, names):
        self.record_fault(action, names)
        self.cluster.kill_nodes([name for name in names if name not in self.killed_nodes])
        self.killed_nodes.update(names)

    def pause_nodes(self, action, names):
        self.record_fault(action, names)
        for name in set(names) - self.killed_nodes:
            self.cluster.processes[name].suspend()
            self.paused_nodes.add(name)

    def resume_nodes(self):
        for name in self.paused_nodes - self.killed_nodes:
            self.cluster.processes[name].resume()
        self.paused_nodes.clear()
        send_to_processes(self.paused_children, psutil.Process.resume)
        self.paused_children.clear()

    def draw_nodes(self, role):
        return self.generator.sample(
            self.cluster.list_nodes(role), self.generator.choice([1, 1, 2])
        )

    def draw_block(self):
        """Exclude an uncommitted batch: a part of it without any copy would leave no trace."""
        blocks = [x for x in self.disks.versions[-1] if x.path not in self.disks.batch_paths]
        return blocks[int(self.generator.random() * len(blocks))]

    def find_leader(self):
        coordinators = self.cluster.list_nodes("coordinator")
        for _ in coordinators:
            if status := self.recorder.call(self.client, "get_status")["response"]:
                return [status["leader"]]
        return coordinators[:1]

    def inject_worker_kill(self):
        self.kill_nodes("kill_workers", self.draw_nodes("worker"))

    def inject_worker_pause(self):
        self.pause_nodes("pause_workers", self.draw_nodes("worker"))

    def inject_worker_stalls(self):
        """Pause workers for about the hedging delay, so that late replies arrive in a fit."""
        for _ in range(3):
            self.pause_nodes("stall_workers", self.draw_nodes("worker")[:1])
            time.sleep(self.generator.uniform(0.4, 0.8))
            self.resume_nodes()
            time.sleep(self.generator.uniform(0, 0.3))

    def inject_leader_kill(self):
        self.kill_nodes("kill_leader", self.find_leader())

    def inject_leader_pause(self):
        self.pause_nodes("pause_leader", self.find_leader())
        time.sleep(self.generator.uniform(0, 4))

    def inject_total_kill(self):
        self.kill_nodes("kill_all", list(self.cluster.roles))

    def inject_coordinator_kill(self):
        self.kill_nodes("kill_coordinators", self.draw_nodes("coordinator"))

    def inject_etcd_kill(self):
        self.kill_nodes("kill_etcd", self.draw_nodes("etcd"))

    def inject_etcd_pause(self):
        self.pause_nodes("pause_etcd", self.draw_nodes("etcd"))

    def inject_etcd_disk_loss(self):
        name = self.cluster.list_nodes("etcd")[self.generator.randrange(3)]
        self.kill_nodes("empty_etcd_disk", [name])
        shutil.rmtree(self.cluster.state_directory / "etcd" / name)

    def inject_old_store(self):
        self.restart_nodes()
        self.kill_nodes("replace_store", self.cluster.list_store_nodes())
        directory = self.cluster.store_directory
        ignore = shutil.ignore_patterns("*.tmp")  # etcd's preallocated log
        shutil.copytree(directory, directory.with_suffix(".old"), ignore=ignore)
        self.run_on_old_store()

    def inject_empty_store(self):
        self.cluster.store_directory.with_suffix(".old").mkdir()
        self.run_on_old_store()

    def run_on_old_store(self):
        """Let the workers see the current store, exchange it for a while, and put it back."""
        self.restart_nodes()
        time.sleep(self.generator.uniform(1.5, 2.5))  # the leader sends its revision within 1 s
        names, directory = self.cluster.list_store_nodes(), self.cluster.store_directory
        self.kill_nodes("replace_store", names)
        directory.rename(directory.with_suffix(".current"))
        directory.with_suffix(".old").rename(directory)
        with self.recorder.record_event("old_store"):
            self.cluster.start_nodes(is_store_old=True)
            time.sleep(self.generator.uniform(1, 2))
            self.cluster.kill_nodes(names)
        shutil.rmtree(directory)
        directory.with_suffix(".current").rename(directory)

    def inject_machine_loss(self):
        for worker in self.draw_nodes("worker"):
            self.empty_worker_state("replace_machine", worker)
            self.disks.replace_disk(worker, [])
        self.restart_nodes()

    def empty_worker_state(self, action, worker):
        self.kill_nodes(action, [worker])
        with self.recorder.record_event("empty_state", worker=worker):
            shutil.rmtree(self.cluster.get_worker_state(worker), ignore_errors=True)

    def inject_total_state_loss(self):
        for worker in self.disks.workers:
            self.empty_worker_state("empty_worker_state", worker)

    def inject_state_damage(self):
        """Damage the state of running workers, some of which then restart with it."""
        self.record_fault("damage_worker_state")
        for worker in self.draw_nodes("worker"):
            worker_state.damage_files(self.cluster.get_worker_state(worker), self.generator)
            if self.generator.random() < 0.5:
                self.kill_nodes("kill_workers", [worker])

    def inject_old_state(self):
        """Restart a worker with the state that any worker had at the last such fault."""
        worker = self.generator.choice(self.disks.workers)
        self.kill_nodes("restore_old_worker_state", [worker])
        current, old = self.cluster.get_worker_state(worker), self.cluster.get_worker_state(".old")
        current.mkdir(exist_ok=True)
        old.mkdir(exist_ok=True)
        with self.recorder.record_event("old_state", worker=worker):
            swapped = current.rename(current.with_name(".swapped"))
            old.rename(current)
            swapped.rename(old)

    def inject_power_loss(self):
        """Wait until a worker stores sums, kill it at once, and drop its unsynced writes."""
        workers, start_time = self.draw_nodes("worker"), time.time()
        sums = self.cluster.get_worker_state(workers[0]) / "sums"
        while time.time() < start_time + 3 and not worker_state.has_changed_since(sums, start_time):
            time.sleep(0.005)
        self.kill_nodes("lose_power", workers)
        for worker in workers:
            worker_state.lose_recent_writes(self.cluster.get_worker_state(worker), self.generator)

    def draw_children(self, action, name):
        """Return some child processes of the worker `name`, or relays of that coordinator."""
        if not (children := self.cluster.list_children(name)):
            return []
        self.record_fault(action, [name])
        return self.generator.sample(children, self.generator.choice([1, 1, len(children)]))

    def pause_children(self, action, name, long_seconds):
        """After `long_seconds`, the parent has given up on a process."""
        children = self.draw_children(action, name)
        send_to_processes(children, psutil.Process.suspend)
        self.paused_children += children
        time.sleep(self.generator.choice([0, 1, long_seconds]) if children else 0)

    def inject_child_kill(self):
        for worker in self.draw_nodes("worker"):
            send_to_processes(self.draw_children("kill_children", worker), psutil.Process.kill)

    def inject_child_pause(self):
        self.pause_children("pause_children", self.draw_nodes("worker")[0], long_seconds=12)

    def inject_relay_kill(self):
        relays = self.draw_children("kill_relays", self.find_leader()[0])
        send_to_processes(relays, psutil.Process.kill)

    def inject_relay_pause(self):
        self.pause_children("pause_relays", self.find_leader()[0], long_seconds=6)

    def inject_subtotal_loss(self):
        """Fail the relays while a paused worker keeps exchanges open, so that they have sums."""
        (leader,), workers = self.find_leader(), self.draw_nodes("worker")[:1]
        self.pause_nodes("stall_workers", workers)
        time.sleep(self.generator.uniform(0.02, 0.1))
        self.record_fault("kill_relays", [leader])
        send_to_processes(self.cluster.list_children(leader), psutil.Process.kill)

    def inject_slow_worker(self):
        """Let a worker compute for a small share of the time, while it reports its progress."""
        worker = self.draw_nodes("worker")[0]
        self.record_fault("slow_worker", [worker])
        children = self.cluster.list_children(worker)
        for _ in range(40 if children else 0):
            send_to_processes(children, psutil.Process.suspend)
            time.sleep(0.1)
            send_to_processes(children, psutil.Process.resume)
            time.sleep(0.004)

    def inject_write_failure(self):
        """Make every write to a file fail, in the leader or in some workers."""
        names = self.generator.choice([self.find_leader(), self.draw_nodes("worker")])
        self.record_fault("fail_writes", names)
        processes = [self.cluster.processes[name] for name in names]
        processes += [child for name in names for child in self.cluster.list_children(name)]
        limit_file_size(processes, 0)
        time.sleep(self.generator.uniform(1, 4))
        processes += [child for name in names for child in self.cluster.list_children(name)]
        limit_file_size(processes, psutil.RLIM_INFINITY)

    def inject_full_disk(self):
        """Fill the file system of all nodes' state and logs. An etcd member may exit then."""
        self.record_fault("fill_disk", self.cluster.list_nodes("etcd"))
        path, deadline = self.cluster.state_directory / "ballast", time.monotonic() + 5
        with path.open("wb", buffering=0) as file:
            while time.monotonic() < deadline:
                try:
                    file.write(bytes(2**24))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    time.sleep(0.01)
        path.unlink()
        self.resume_nodes()
        self.cluster.start_nodes()

    def inject_empty_disk(self):
        self.record_fault("empty_disks")
        for worker in self.draw_nodes("worker"):
            self.disks.replace_disk(worker, [])

    def inject_old_disk(self):
        self.record_fault("restore_old_disks")
        for worker in self.draw_nodes("worker"):
            self.disks.replace_disk(worker, self.disks.versions[-self.generator.randint(2, 6) :][0])

    def inject_truncation(self):
        self.record_fault("truncate_files")
        block = self.draw_block()
        for worker in self.disks.get_holders(block)[: self.generator.randint(1, 2)]:
            self.disks.truncate_file(worker, block, self.generator)

    def inject_partial_file(self):
        self.record_fault("write_partial_file")
        worker = self.generator.choice(self.disks.workers)
        self.disks.update_files(worker, {"partial.parquet": File(b"PAR1", None)})

    def inject_rehoming(self):
        self.record_fault("rehome_block")
        block = self.draw_block()
        for worker in self.disks.workers:
            self.disks.update_files(worker, {block.path: None})
        time.sleep(self.generator.uniform(0, 1))
        self.disks.holders[block.path] = self.generator.sample(self.disks.workers, REPLICA_COUNT)
        self.disks.repair_disks()

    def inject_split(self):
        """Replace a block by two different divisions into pieces, whose ranges overlap."""
        block = self.draw_block()
        pieces = split_block(block, 2) | split_block(block, 3)
        self.record_fault("split_block")
        for name, file in pieces.items():
            self.disks.update_files(self.generator.choice(self.disks.workers), {name: file})
        for worker in self.disks.workers:
            if self.disks.files[worker].get(block.path, file).rows == (
                block.id,
                0,
                block.row_count,
            ):
                self.disks.update_files(worker, {block.path: None})

    def draw_faults(self):
        """Draw one episode without replacement, so that it empties at most one etcd disk."""
        if not self.pending_faults:
            self.pending_faults = [
                *[self.inject_worker_kill, self.inject_worker_pause, self.inject_worker_stalls],
                *[self.inject_leader_kill, self.inject_leader_pause] * 2,
                *[self.inject_total_kill, self.inject_machine_loss, self.inject_empty_disk],
                *[self.inject_old_disk, self.inject_truncation, self.inject_partial_file],
                *[self.inject_rehoming, self.inject_split],
                *[self.inject_old_store, self.inject_empty_store],
                *[self.inject_state_damage, self.inject_old_state, self.inject_power_loss],
                *[self.inject_child_kill, self.inject_child_pause, self.inject_write_failure],
            ]
            if self.cluster.has_small_limits:
                self.pending_faults += [self.inject_relay_kill, self.inject_relay_pause]
                self.pending_faults += [self.inject_slow_worker] * 2
            if os.path.ismount(self.cluster.state_directory):  # never a shared file system
                self.pending_faults.append(self.inject_full_disk)
            if self.cluster.coordinator_count > 1:
                self.pending_faults += [
                    *[self.inject_coordinator_kill, self.inject_etcd_kill],
                    *[self.inject_etcd_pause, self.inject_etcd_disk_loss],
                ]
            self.generator.shuffle(self.pending_faults)
        count = min(self.generator.randint(1, 3), len(self.pending_faults))
        return [self.pending_faults.pop() for _ in range(count)]

    def restart_nodes(self):
        self.resume_nodes()
        if self.killed_nodes:
            self.cluster.start_nodes()
        self.killed_nodes.clear()

    def run_episode(self, faults):
        with self.open_faults:
            for inject_fault in faults:
                time.sleep(self.generator.uniform(0.1, 0.8))
                inject_fault()
            time.sleep(self.generator.uniform(0.2, 2))
            self.restart_nodes()
            self.disks.repair_disks()
