"""Seeded episodes of overlapping faults on a cluster that `fewround cluster up` started."""

import contextlib
import json
import random
import shutil
import time

import psutil

from tests.history.clients import HttpClient, run_command
from tests.history.data import REPLICA_COUNT
from tests.history.disks import File, split_block


class LocalCluster:
    def __init__(self, data_root, state_directory, coordinator_count):
        self.data_root, self.state_directory = data_root, state_directory
        self.coordinator_count = coordinator_count
        self.configuration_path = state_directory / "cluster.json"
        self.store_directory = state_directory / (
            "etcd" if coordinator_count > 1 else "coordinator"
        )
        self.processes = {}
        self.roles = {}

    def start_nodes(self, is_store_old=False):
        """Start every node that is not running."""
        options = ["--replicas", REPLICA_COUNT, "--coordinators", self.coordinator_count]
        process = run_command(
            "cluster", "up", self.data_root, "--state-dir", self.state_directory, *options
        )
        if process.returncode and not (is_store_old and "restore" in process.stderr):
            raise TimeoutError(f"cluster up exited with {process.returncode}: {process.stderr}")
        nodes = json.loads(self.configuration_path.read_text())["nodes"]
        self.processes = {node["name"]: psutil.Process(node["pid"]) for node in nodes}
        self.roles = {node["name"]: node["role"] for node in nodes}

    def stop_nodes(self):
        run_command("cluster", "down", "--state-dir", self.state_directory)

    def list_nodes(self, role):
        return [name for name in self.roles if self.roles[name] == role]

    def list_store_nodes(self):
        return self.list_nodes("coordinator") + self.list_nodes("etcd")

    def kill_nodes(self, names):
        for name in names:
            with contextlib.suppress(psutil.NoSuchProcess):
                self.processes[name].kill()
        for name in names:
            with contextlib.suppress(psutil.NoSuchProcess):
                while self.processes[name].status() != psutil.STATUS_ZOMBIE:
                    time.sleep(0.01)


class FaultInjector:
    """Each `inject_` method starts one fault, which lasts until the episode ends."""

    def __init__(self, recorder, cluster, disks, seed):
        self.recorder, self.cluster, self.disks = recorder, cluster, disks
        self.generator = random.Random(f"{seed}/faults")
        self.client = HttpClient("faults", cluster.configuration_path, timeout=0.5)
        self.open_faults = contextlib.ExitStack()
        self.paused_nodes = set()
        self.killed_nodes = set()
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
            self.kill_nodes("replace_machine", [worker])
            self.disks.replace_disk(worker, [])
            shutil.rmtree(self.cluster.state_directory / "worker" / worker, ignore_errors=True)
        self.restart_nodes()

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
            ]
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
