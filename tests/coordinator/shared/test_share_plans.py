"""After any history of reports, the plans bring each source to exactly its holders."""

import random
from collections import Counter

import pytest

from fewround.coordinator.shared.plans import NeededSources, PlanInputs, SharePlan, create_plan
from fewround.placement.rendezvous import Candidate
from fewround.protocol.shares import Failure, ItemState, ShareItem
from fewround.protocol.sources import Source, decode_source, encode_source


class Simulation:
    def __init__(self, copy_count):
        self.copy_count, self.plan, self.items, self.states = copy_count, SharePlan(), {}, {}
        self.failing_workers, self._changed_keys, self._planned_workers = set(), set(), set()

    def set_item(self, key, item):
        self.items = {k: x for k, x in (self.items | {key: item}).items() if x}
        self._changed_keys.add(key)

    def run_step(self, generator, load_share, is_in_use=False):
        """Plan, apply the changes, and end `load_share` of the loads."""
        sources = {key: decode_source(key) for key in self.items}
        needed = NeededSources(self.items, sources, {source.uri for source in sources.values()})
        workers = [Candidate(name, 1, ("s3://lake",)) for name in self.states]
        changed_keys = self._changed_keys if self._planned_workers == set(self.states) else None
        arguments = self.states.keys() - self._planned_workers, self.copy_count, is_in_use
        inputs = PlanInputs(needed, workers, self.states, *arguments, changed_keys)
        held_keys = self.list_loaded_keys()
        self.plan = create_plan(inputs, self.plan)
        self._changed_keys, self._planned_workers = set(), set(self.states)
        assert self.plan.loaded.keys() == held_keys
        for name, states in self.states.items():
            for key, item in self.plan.changes.get(name, {}).items():
                known = states.pop(key, None)
                states |= {key: ItemState(item, known.block_id if known else "")} if item else {}
                self._changed_keys.add(key)
            for key, state in states.items():
                if not state.block_id and generator.random() < load_share:
                    failure = Failure("denied", "") if name in self.failing_workers else None
                    states[key] = ItemState(state.item, "" if failure else "id", failure=failure)
                    self._changed_keys.add(key)
        assert self.list_loaded_keys() >= held_keys, "a plan has dropped the last copy"

    def list_loaded_keys(self):
        states = (item for states in self.states.values() for item in states.items())
        return {key for key, state in states if state.block_id and key in self.items}


@pytest.mark.parametrize("seed", range(40))
def test_no_last_copy_is_dropped_and_the_plans_settle(seed):
    generator, simulation = random.Random(seed), Simulation(copy_count=1 + seed % 2)
    simulation.states = {f"w{index}": {} for index in range(4)}
    for _ in range(60):
        for _ in range(generator.randrange(6)):
            index, version = generator.randrange(30), generator.randrange(2)
            key = encode_source(Source(f"s3://lake/{index}", 10, 10 + index, str(version)))
            simulation.set_item(key, generator.choice([None, ShareItem(True), ShareItem(False)]))
        name, draw = f"w{generator.randrange(2, 7)}", generator.random()
        if draw < 0.1:
            simulation.states.pop(name, None)
        elif draw < 0.2:
            simulation.states.setdefault(name, {})
        elif draw < 0.3:
            simulation.failing_workers ^= {name}
        simulation.run_step(generator, 0.5, is_in_use=generator.random() < 0.5)
    simulation.failing_workers.clear()
    for _ in range(4):
        simulation.run_step(generator, 1)
    plan = simulation.plan
    assert not (plan.changes or plan.unsettled_keys or plan.is_loading or plan.failures)
    counts = Counter(key for states in simulation.states.values() for key in states)
    assert counts == dict.fromkeys(simulation.items, simulation.copy_count)
    loads = sum((Counter(dict.fromkeys(x, size)) for size, x in plan.objects.values()), Counter())
    assert +plan.loads == loads
    assert plan.objects.keys() == {decode_source(key).uri for key in simulation.items}
