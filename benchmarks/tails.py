"""Simulates the tail of a fit's exchanges, with the real core and modelled machines.

Each worker owns some series of files, and each series has one replica on a random worker. The
machines differ in speed, and their hosts pause or throttle them at random. Times are simulated.
"""

import argparse
import heapq
import itertools
import random
import statistics
from collections import defaultdict, deque
from dataclasses import dataclass

from fewround.coordinator.core import events
from fewround.coordinator.core.machine import Core
from fewround.protocol import messages
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import Block, FileEntry, Inventory, Snapshot

STEP_SECONDS, TICK_SECONDS = 0.005, 0.025
LEADER_SECONDS_PER_MESSAGE = 80e-6
TASK_SECONDS = 0.005  # the fixed cost of a task
MONTH_COUNT = 24
THROTTLED_SHARE = 0.2  # of its speed, which a throttled machine keeps


@dataclass(frozen=True)
class Case:
    worker_count: int = 800
    series_count: int = 3  # of each worker
    round_seconds: float = 0.08  # of the median machine
    replica_factor: float = 1.5  # a replica's time for a row, divided by the owner's
    thefts_per_second: float = 0.01  # of each machine; each lasts 0.2 to 3 s
    # Of the workers, whose rows take 10 to 30 times as long, in which they often miss probes.
    restarted_share: float = 0.0


CASES = {
    "800-quiet": Case(thefts_per_second=0.0),
    "800": Case(),
    "800-unpacked": Case(replica_factor=150),
    "100": Case(100, 8, 0.6, thefts_per_second=0.04),
    "100-unpacked": Case(100, 8, 0.6, 150, 0.04),
    "100-restarted": Case(100, 8, 0.6, 150, 0.04, restarted_share=0.45),
}


class RunningTask:
    def __init__(self, task, machine):
        self.task, self.seconds, self.row_count = task, 0.0, 0
        series = defaultdict(list)
        for rows in task.ranges:
            series[rows[0][:6]].append(rows)
        self.steps = deque(
            [series[key], messages.count_rows(series[key]) * machine.seconds_per_row[key]]
            for key in sorted(series)
        )
        self.steps[0][1] += TASK_SECONDS

    def describe_progress(self):
        token = self.task.token
        identity = token.job_id, token.exchange_index, self.task.index
        return messages.TaskProgress(*identity, self.seconds, self.row_count)


class Machine:
    def __init__(self, name, generator):
        self.name, self.speed = name, min(max(generator.gauss(1, 0.18), 0.46), 1.22)
        self.files, self.seconds_per_row, self.inbox, self.tasks = [], {}, deque(), {}
        self.paused_until = self.throttled_until = 0.0
        self.is_restarted = False

    def handle_message(self, message):
        """Return the reply, if there is one."""
        match message:
            case messages.Scan(scan_id, dataset, known_version, job_id):
                files = tuple(sorted(self.files, key=lambda file: file.path))
                inventory = None if known_version else Inventory(files)
                return messages.ScanReply(scan_id, dataset, job_id, "v", inventory)
            case messages.HeartbeatRequest(sent_at):
                progress = tuple(task.describe_progress() for task in self.tasks.values())
                return messages.Heartbeat(progress, probed_at=sent_at)
            case messages.Task(token, index):
                self.tasks.setdefault((token, index), RunningTask(message, self))
            case messages.Cancellation(token, index):
                self.tasks.pop((token, index), None)
        return None

    def advance_task(self, now):
        """Compute for one step. Return the reply of a task that has ended."""
        running = min(self.tasks.values(), key=lambda item: item.task.rank)
        running.seconds += STEP_SECONDS
        share = THROTTLED_SHARE if now < self.throttled_until else 1
        running.steps[0][1] -= STEP_SECONDS * self.speed * share
        if running.steps[0][1] <= 0:
            running.row_count += messages.count_rows(running.steps.popleft()[0])
        if running.steps:
            return None
        task = self.tasks.pop((running.task.token, running.task.index)).task
        fields = task.token, task.index, running.row_count, running.seconds, Aggregate()
        return messages.Contribution(*fields)


class Simulation:
    def __init__(self, case, seed):
        self.case, self.generator = case, random.Random(seed)
        self.core, self.now, self.ticked_at, self.leader_free_at = Core(1), 0.0, 0.0, 0.0
        self.replies, self.sends, self.sequence = deque(), [], itertools.count()
        self.outputs, self.row_counts = [], {}  # the latter by task of the current exchange
        names = (f"worker-{index:04}" for index in range(case.worker_count))
        self.machines = {name: Machine(name, self.generator) for name in names}
        self.snapshot = Snapshot("claims", "1", tuple(self._create_blocks()))
        for name, machine in self.machines.items():
            ids = [x.block_id for x in machine.files if x.block_id.startswith(name[-4:])]
            self.handle_event(events.WorkerConnected(name, ids))

    def _create_blocks(self):
        case, machines = self.case, list(self.machines.values())
        seconds_per_row = case.round_seconds / (case.series_count * MONTH_COUNT * 10**6)
        for owner in machines:
            owner.is_restarted = self.generator.random() < case.restarted_share
            factor = self.generator.uniform(10, 30) if owner.is_restarted else 1
            others = [machine for machine in machines if machine is not owner]
            for index, replica in enumerate(self.generator.sample(others, case.series_count)):
                series = f"{owner.name[-4:]}{index:02}"
                owner.seconds_per_row[series] = seconds_per_row * factor
                replica.seconds_per_row[series] = seconds_per_row * case.replica_factor
                for month in range(MONTH_COUNT):
                    path = f"month={2030 + month // 12}-{month % 12 + 1:02}/part-{series}.pq"
                    yield (block := Block(f"{series}{month:026}", path, 10**6))
                    for machine in (owner, replica):
                        machine.files.append(FileEntry(path, block.id, block.row_count))

    def handle_event(self, event):
        self.leader_free_at = max(self.leader_free_at, self.now) + LEADER_SECONDS_PER_MESSAGE
        for instruction in self.core.handle_event(event):
            if not isinstance(instruction, events.Send):
                self.outputs.append(instruction)
                continue
            self.leader_free_at += LEADER_SECONDS_PER_MESSAGE
            heapq.heappush(self.sends, (self.leader_free_at, next(self.sequence), instruction))
            if isinstance(task := instruction.message, messages.Task):
                self.row_counts[task.index] = task.ranges.row_count

    def advance_time(self):
        self.now = now = self.now + STEP_SECONDS
        while self.sends and self.sends[0][0] <= now:
            send = heapq.heappop(self.sends)[2]
            self.machines[send.worker].inbox.append(send.message)
        step_index, draw = round(now / STEP_SECONDS), self.generator.random
        for position, machine in enumerate(self.machines.values()):
            if draw() < self.case.thefts_per_second * STEP_SECONDS:
                field = "paused_until" if draw() < 0.5 else "throttled_until"
                setattr(machine, field, now + 0.2 * 15 ** draw())
            if machine.is_restarted and machine.tasks and draw() < 0.3 * STEP_SECONDS:
                machine.paused_until = now + 0.6 * draw()
            if now < machine.paused_until:
                continue
            replies = [machine.handle_message(message) for message in machine.inbox]
            machine.inbox.clear()
            if (step_index + position) % round(1 / STEP_SECONDS) == 0:
                replies.append(messages.Heartbeat())
            replies.append(machine.advance_task(now) if machine.tasks else None)
            self.replies.extend(events.MessageReceived(machine.name, x) for x in replies if x)
        while self.replies and self.leader_free_at < now + STEP_SECONDS:
            self.handle_event(self.replies.popleft())
        if now - self.ticked_at >= TICK_SECONDS and not self.replies:
            self.handle_event(events.TimeElapsed(min(now - self.ticked_at, 0.1)))
            self.ticked_at = now

    def wait_for_output(self):
        while not self.outputs:
            self.advance_time()
        return self.outputs.pop()

    def run_fit(self, job_id):
        """Return the seconds, the task count and the assigned rows of each of its two rounds."""
        fields = {"priority": 0, "submitted_at": self.now, "delay_timeout": 600, "is_scanned": True}
        self.handle_event(events.JobOpened(job_id=job_id, snapshot=self.snapshot, **fields))
        self.wait_for_output()
        rounds, fields = [], {"request": b"", "digest": "", "reply_shape": (0, 0)}
        for _ in range(2):
            start_time, self.row_counts = self.now, {}
            self.handle_event(
                events.ExchangeRequested(job_id=job_id, accepts_quorum=False, **fields)
            )
            counted = [rows for x in self.wait_for_output().contributions for rows in x.ranges]
            if (
                not len(set(counted)) * 10**6
                == messages.count_rows(counted)
                == self.snapshot.row_count
            ):
                raise AssertionError(f"job {job_id} has not counted each row once")
            rounds.append(
                (self.now - start_time, len(self.row_counts), sum(self.row_counts.values()))
            )
        self.handle_event(events.JobClosed(job_id))
        for _ in range(round(0.5 / STEP_SECONDS)):
            self.advance_time()
        return rounds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--fits", type=int, default=10, help="of each seed")
    parser.add_argument("--seeds", type=int, default=2)
    arguments = parser.parse_args()
    for name in arguments.cases:
        rounds, case = [], CASES[name]
        for seed in range(arguments.seeds):
            simulation = Simulation(case, seed)
            simulation.run_fit("first")
            for index in range(arguments.fits if not case.restarted_share else 1):
                rounds += simulation.run_fit(str(index))
        seconds, task_counts, row_counts = zip(*rounds, strict=True)
        print(
            f"{name}: a round takes {statistics.median(seconds):.2f} s "
            f"(mean {statistics.fmean(seconds):.2f}, worst {max(seconds):.2f}), with "
            f"{statistics.fmean(task_counts) / case.worker_count:.2f} tasks for each worker and "
            f"{statistics.fmean(row_counts) / simulation.snapshot.row_count:.2f} times the rows",
            flush=True,
        )


if __name__ == "__main__":
    main()
