"""A standby follows the leader's assignment from the workers' reports, and then continues it."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from fewround.coordinator.core import work_budget
from fewround.coordinator.core.worker_registry import BRIEF_SILENCE_SECONDS
from fewround.coordinator.leadership.standby import DatasetCaches, StandbyPlans
from fewround.protocol.datasets import Block, Inventory, Snapshot
from fewround.protocol.messages import OwnRanges, ScanReply
from tests.support.planners import Cluster, check_plan, create_file, list_owners

WORKERS = ["v", "w", "x", "y", "z"]


class Followers:
    """A leader's planner, and a standby that gets only what the workers send."""

    def __init__(self, generator):
        self.generator, self.leader, self.standby = generator, Cluster(), StandbyPlans()
        self.holders, self.reported = {}, dict.fromkeys(WORKERS, frozenset())
        for name in WORKERS:
            self.leader.registry.add_worker(name)

    def commit_blocks(self, added_count, removed_count=0):
        for block in self.generator.sample(list(self.holders), removed_count):
            del self.holders[block]
        for _ in range(added_count):
            block_id = self.generator.randbytes(16).hex()
            holders = self.generator.sample(WORKERS, self.generator.randint(1, 3))
            self.holders[Block(block_id, block_id, 10**6)] = holders
        self.snapshot = Snapshot("claims", self.generator.randbytes(8).hex(), tuple(self.holders))
        for name in WORKERS:
            files = tuple(create_file(x) for x, names in self.holders.items() if name in names)
            self.leader.report_files(name, files)
            reply = ScanReply(-1, "claims", None, self.snapshot.id, Inventory(files))
            self.standby.record_scan(name, reply)

    def run_job(self):
        plan = self.leader.create_plan(self.snapshot)
        for name, part in self.generator.sample(plan.parts, len(plan.parts)):
            own, known = frozenset(part), self.reported[name]
            self.reported[name] = own
            report = OwnRanges.from_ranges("claims", own, known)
            self.standby.record_own_ranges(name, report)
        return plan

    def update_standby(self):
        asyncio.run(self.standby.update_plan(self.snapshot, set(WORKERS)))
        return self.standby.planner.prepared_plans["claims"][1]

    def replace_leader(self):
        leader = Cluster()
        leader.locations = self.standby.locations["claims"]
        leader.planner.inherit_plans(self.standby.planner)
        for name in WORKERS:
            leader.registry.add_worker(name)
        return leader


def list_assignments(plan):
    return {name: sorted(part) for name, part in plan.parts}


@pytest.mark.parametrize("blocks_per_tick", [7, 1000])
@pytest.mark.parametrize("seed", range(6))
def test_standby_has_the_assignment_of_the_last_job(monkeypatch, seed, blocks_per_tick):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", blocks_per_tick)
    generator = random.Random(seed)
    nodes = Followers(generator)
    nodes.commit_blocks(60)
    registry = nodes.leader.registry
    for _ in range(25):
        if generator.random() < 0.6:
            nodes.commit_blocks(generator.randint(0, 6), generator.randint(0, 3))
        if generator.random() < 0.5:  # it chooses owners before the leader does
            nodes.update_standby()
        registry.speeds[generator.choice(WORKERS)] = generator.uniform(0.2, 3)
        if generator.random() < 0.3:  # a paused worker reports nothing, then or later
            registry.remove_worker(name := generator.choice(WORKERS))
            registry.now += 2 * BRIEF_SILENCE_SECONDS  # so that its blocks move
            nodes.run_job()
            registry.add_worker(name)
        expected = list_assignments(nodes.run_job())
        assert list_assignments(nodes.update_standby()) == expected
        logged = nodes.standby.logs["claims"][1].parts
        assert {name: sorted(part) for (name, _), part in logged.items()} == expected


@pytest.mark.parametrize("step_count", [0, 1, 5, 100])
def test_new_leader_completes_a_standbys_unfinished_plan(monkeypatch, step_count):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 7)
    nodes = Followers(random.Random(step_count))
    nodes.commit_blocks(60)
    locations = nodes.standby.locations["claims"]
    work = nodes.standby.planner.follow_plan(nodes.snapshot, locations, set(WORKERS))
    for _ in range(step_count):
        next(work, None)
    work.close()
    nodes.run_job()
    nodes.commit_blocks(5, 5)
    leader = nodes.replace_leader()
    check_plan(leader.create_plan(nodes.snapshot), nodes.snapshot, leader.list_connected_files())


def test_new_leader_visits_no_block_that_its_standby_has_assigned():
    nodes = Followers(random.Random(0))
    nodes.commit_blocks(500)
    expected = list_owners(nodes.run_job())
    nodes.update_standby()
    leader = nodes.replace_leader()
    assert list_owners(leader.create_plan(nodes.snapshot)) == expected
    assert leader.budget.block_count == work_budget.BLOCKS_PER_TICK


@pytest.mark.parametrize("is_stored", [False, True])
def test_checkpoint_is_used_only_if_the_store_has_its_snapshot(tmp_path, is_stored):
    nodes, caches = Followers(random.Random(0)), DatasetCaches(tmp_path, {})
    nodes.commit_blocks(10)
    nodes.update_standby()
    caches.plans = nodes.standby
    snapshots = [nodes.snapshot.id] * is_stored
    datasets = {"claims": SimpleNamespace(members=WORKERS, snapshots=snapshots)}
    assert ("claims" in caches.take_plans(SimpleNamespace(datasets=datasets)).logs) is is_stored
