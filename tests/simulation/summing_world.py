"""A cluster whose relays add the replies, and can fail with their subtotals.

It needs `reply_sums._MAXIMUM_HELD_BYTES = 0`, since its replies have one sum.
"""

from collections import defaultdict

import numpy as np
from msgspec.structs import astuple, replace

from fewround.coordinator.core import events
from fewround.coordinator.core.reply_sums import HeldContribution, HeldSums
from fewround.coordinator.relays.subtotals import Subtotals
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.messages import Contribution, SummableContribution
from tests.simulation import faults
from tests.simulation.promises import ExchangeAudit, compute_checksum, require
from tests.simulation.world import World

RELAY_COUNT = 3  # the workers of the first one connect directly


def kill_relay(world, worker, seconds):
    """The relay's workers connect again, to a relay without its subtotals."""
    index = world.get_relay_index(worker.name)
    for leader in world.leaders:
        if relay := world.relays.pop((leader, index), None):
            relay.has_failed = True
    for member in world.workers[index::RELAY_COUNT]:
        if member.is_running:
            faults.restart_worker(world, member, seconds / 20)


def kill_relays(world, worker, seconds):
    for index in range(6):
        world.schedule(index * seconds / 30, kill_relay, world, worker, 0.2)


class Relay(Subtotals):
    has_failed = False


class SubtotalAudit(ExchangeAudit):
    """Single replies have lost their sums, so only their rows and their total can be checked."""

    def check_accepted(self, accepted):
        super().check_accepted(self._restore_sums(accepted))

    def check_exchange_result(self, contributions):
        restored = self._restore_sums(contributions)
        super().check_exchange_result(restored)
        require(
            merge_aggregates([entry.aggregate for entry in contributions]).sums.sum()
            == sum(entry.aggregate.sums[0] for entry in restored),
            "promises 1 and 2: the total is not that of the accepted rows at this request",
        )

    def _restore_sums(self, entries):
        sums = (np.array([compute_checksum(self.request, x.ranges)], float) for x in entries)
        return [replace(x, aggregate=Aggregate(y)) for x, y in zip(entries, sums, strict=True)]


class SummingWorld(World):
    faults = (*faults.FAULTS, kill_relay, kill_relays)
    exchange_count, recovery_seconds = 3 * World.exchange_count, 3 * World.recovery_seconds

    def __init__(self, seed, worker_count):
        self.relays = defaultdict(Relay)  # by leader and index
        self._repeated_requests = {}  # by leader and job id
        super().__init__(seed, worker_count)

    def get_relay_index(self, name):
        return int(name.removeprefix("w")) % RELAY_COUNT

    def create_request(self, leader, job_id, index):
        repeated = self._repeated_requests.get((leader, job_id))
        return repeated or super().create_request(leader, job_id, index)

    def handle_event(self, leader, event):
        match event:
            case events.ExchangeRequested(job_id=job_id):
                leader.audits[job_id].__class__ = SubtotalAudit
                is_repeated = self._repeated_requests.pop((leader, job_id), None)
                event = replace(event, allows_subtotals=not is_repeated)
            case events.MessageReceived(name, Contribution() as reply):
                reply = replace(reply, aggregate=replace(reply.aggregate))  # as if decoded
                if isinstance(reply, SummableContribution) and self.get_relay_index(name):
                    self._hold_reply(leader, name, reply)
                    return
                event = events.MessageReceived(name, reply)
        super().handle_event(leader, event)

    def _hold_reply(self, leader, name, reply):
        relay = self.relays[leader, self.get_relay_index(name)]
        held = HeldSums(relay, reply.aggregate.shape[0])
        header = HeldContribution(*astuple(replace(reply, aggregate=Aggregate())), held=held)
        super().handle_event(leader, events.MessageReceived(name, header))
        self.statistics["held_accepted" if held.is_accepted else "held_discarded"] += 1
        if self.is_added(held):
            relay.add_reply(reply)

    def is_added(self, held):
        return held.is_accepted

    def _finish_task(self, leader, worker, running):
        reply = worker.answer_task(running)
        if running.task.is_summable and isinstance(reply, Contribution):
            reply = SummableContribution(*astuple(reply))
        self._send_to_leader(leader, worker, reply)

    def _execute(self, leader, instruction):
        if isinstance(instruction, events.ResumeProgram):
            self.schedule(self.random.uniform(0, 0.02), self._collect, leader, instruction)
        else:
            super()._execute(leader, instruction)

    def _collect(self, leader, result):
        """Do what `Driver.run_exchange` does."""
        is_complete = True
        for expected in result.subtotals:
            subtotal = expected.node.pop_subtotal(result.token)
            is_complete &= expected.record_subtotal(None if expected.node.has_failed else subtotal)
            self.statistics["subtotal_lost" if expected.node.has_failed else "subtotal"] += 1
        if is_complete:
            super()._execute(leader, result)
            return
        self.statistics["repeated"] += 1
        self.statistics["repeated_without_failure"] += not any(
            expected.node.has_failed for expected in result.subtotals
        )
        self._repeated_requests[leader, result.job_id] = result.token.digest
        self._request_exchange(leader, result.job_id, result.token.exchange_index + 1)
        for (name, *_), reply in self._contributions.items():
            if reply.token == result.token:  # the same request, and perhaps the same task index
                self.schedule(
                    0, self._dispatch_to_leader, leader, self.workers_by_name[name], reply
                )


def run_summing_schedule(seed):
    return SummingWorld(seed, 2 + seed % 10).run()
