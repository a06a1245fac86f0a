"""A cluster in zones, whose jobs resume after a failover, and whose nodes can stay slow.

As in a real cluster, a new leader continues after any saved exchange, and a worker answers its task
with the reply to a former leader's equal task.
"""

from collections import defaultdict

from msgspec.structs import replace

from fewround.coordinator.core import events
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.messages import Task
from fewround.worker import retained_tasks
from tests.simulation import faults
from tests.simulation.promises import require
from tests.simulation.world import EXCHANGE_COUNT, RECOVERY_SECONDS, World

ZONE_COUNT = 3


def lose_zone(world, worker, seconds):
    """Kill or pause one zone for good, with the leader. Every job must end without it."""
    if world.has_lost_zone:
        return
    world.has_lost_zone = True
    fault = world.random.choice([faults.restart_worker, faults.pause_worker])
    for member in world.workers[world.workers.index(worker) % ZONE_COUNT :: ZONE_COUNT]:
        fault(world, member, 2 * RECOVERY_SECONDS)
    faults.replace_leader(world, worker, seconds)


def restart_leaders(world, worker, seconds):
    for index in range(4):
        world.schedule(index * seconds / 10, faults.replace_leader, world, worker, 0.1)


def restart_workers(world, _, seconds):
    def restart_worker(worker):
        if worker.is_running:
            faults.restart_worker(world, worker, seconds / 10)

    for index, worker in enumerate(world.workers):
        world.schedule(index * seconds / 8, restart_worker, worker)


def throttle_leader(world, worker, seconds):
    """The leader runs for a tenth of the time, until a standby takes over."""

    def pause_leader(leader):
        leader.paused_until = max(leader.paused_until, world.now + 0.27)

    for index in range(int(seconds / 0.3)):
        world.schedule(0.3 * index, pause_leader, world.leaders[-1])
    world.schedule(seconds, faults.replace_leader, world, worker, 0.1)


def throttle_worker(world, worker, seconds):
    worker.seconds_per_task = 0.5
    world.schedule(5 * seconds, setattr, worker, "seconds_per_task", 0.05)


FAULTS = [lose_zone, restart_leaders, restart_workers, throttle_leader, throttle_worker]


class ResumingWorld(World):
    """Each block has copies in two zones."""

    faults = FAULTS
    exchange_count = 8 * EXCHANGE_COUNT

    def __init__(self, seed, worker_count):
        self.has_lost_zone = False
        self._saved_counts = {}  # by job id, the exchanges in its log
        self._replies = defaultdict(list)  # by `_identify_job`, each with its task
        super().__init__(seed, worker_count)

    def create_job(self, job_id):
        return replace(super().create_job(job_id), scanned_workers=None, delay_timeout=1800)

    def create_request(self, leader, job_id, index):
        """A request differs between leaders unless the log has the reply before it."""
        return f"{job_id}/{index}/{self._get_request_epoch(leader, job_id, index)}"

    def handle_event(self, leader, event):
        if isinstance(event, events.JobOpened):
            saved_count = self._saved_counts.get(event.job_id, 0)
            self.statistics["resumed"] += bool(saved_count)
            event = replace(event, first_exchange_index=saved_count)
        slow_workers = leader.core.registry.slow_workers.list_workers()
        super().handle_event(leader, event)
        later = leader.core.registry.slow_workers.list_workers()
        self.statistics["worker_slow"] += len(later - slow_workers)
        self.statistics["worker_recovered"] += len((slow_workers - later) & leader.connected)

    def _get_request_epoch(self, leader, job_id, index):
        return 0 if index <= self._saved_counts.get(job_id, 0) + 1 else leader.core.epoch

    def _create_snapshot(self):
        blocks = []
        for index in range(3 * len(self.workers)):
            blocks.append(Block(f"{index:032x}", f"part-{index}", 10**6))
            for zone in self.random.sample(range(ZONE_COUNT), 2):
                self.random.choice(self.workers[zone::ZONE_COUNT]).add_block(blocks[-1])
        return Snapshot("claims", "1", tuple(blocks))

    def _request_exchange(self, leader, job_id, index):
        if job_id in leader.core.jobs:
            index = max(index, leader.core.jobs[job_id].job.first_exchange_index)
        if self.store.is_current(leader.core.epoch) and self.random.random() < 0.7:
            self._saved_counts[job_id] = index
        super()._request_exchange(leader, job_id, index)

    def _execute(self, leader, instruction):
        if isinstance(instruction, events.ResumeProgram):
            first_index = leader.core.jobs[instruction.job_id].job.first_exchange_index
            require(instruction.token.exchange_index >= first_index, "a saved exchange ran again")
        super()._execute(leader, instruction)

    def _dispatch_to_worker(self, leader, worker, incarnation, message):
        is_awake = incarnation == worker.incarnation and self.now >= worker.paused_until
        reply = isinstance(message, Task) and self._find_reply(worker, worker.unpack_task(message))
        if is_awake and reply and reply.token.epoch < message.token.epoch:
            self.statistics["adopted"] += 1
            reply = replace(reply, token=message.token, index=message.index)
            self._transmit(self._dispatch_to_leader, leader, worker, reply)
        else:
            super()._dispatch_to_worker(leader, worker, incarnation, message)

    def _find_reply(self, worker, task):
        earlier = reversed(self._replies[_identify_job(worker, task)])
        return next((reply for x, reply in earlier if retained_tasks._is_equal(x, task)), None)

    def _finish_task(self, leader, worker, running):
        task = running.task
        self._replies[_identify_job(worker, task)].append((task, worker.answer_task(running)))
        super()._finish_task(leader, worker, running)


def _identify_job(worker, task):
    return worker.name, worker.incarnation, task.token.job_id


def run_resuming_schedule(seed):
    return ResumingWorld(seed, 3 + seed % 10).run()
