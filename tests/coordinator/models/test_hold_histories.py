"""On random histories, no row of a held delivery is published without an acceptance.

A return to the published snapshot ends every hold.
"""

import asyncio
import itertools
import random
from types import SimpleNamespace

import pytest

from fewround.coordinator.models import decisions
from fewround.coordinator.models.lineage import Lineage
from fewround.coordinator.models.registry import ModelRegistry
from fewround.protocol.block_table import OrderedBlocks, PackedBlocks
from fewround.protocol.datasets import Snapshot
from fewround.protocol.models import ModelRecord, RunTarget
from fewround.protocol.results import FileTotals, Limit, RefitChanges
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.store.records import MODEL_PREFIX, HeldBlock


def create_model(where=None):
    return ModelRecord(
        name="a",
        dataset="claims",
        id="id",
        model=ModelSpecification(formula="y ~ x", where=where),
        options=FitOptions(),
        design_from=None,
        max_rate_change=0.05,
        max_delivery_ratio=None,
        keep_count=None,
    )


def create_changes(is_broken, has_files):
    files = [FileTotals(path="path", actual=0, expected=1)] * has_files
    limit = Limit(name="mean_rate_change", value=0.1, bound=0.05, status="broken", files=files)
    return RefitChanges(
        shifts=[],
        levels=[],
        new_blocks=None,
        rate_change=0.1 * is_broken,
        max_rate_change=0.05,
        exceeds_max_rate_change=is_broken,
        limits=[limit] * is_broken,
    )


class History:
    """A repository with one model. A row is the number of the delivery that first had it."""

    def __init__(self, generator):
        self.generator, self.table = generator, generator.choice(["", "table"])
        self.datasets = {"claims": SimpleNamespace(name="claims", snapshots={}, deliveries={})}
        self.block_rows, self.states, self.results = {}, [], {}
        self.model, self.unaccepted_rows = create_model(), set()
        self._block_ids = (f"{number:032x}" for number in itertools.count())
        self.restart_leader()

    def restart_leader(self):
        self.registry = ModelRegistry(self, Lineage(self))

    def get_records(self, prefix):
        return {"a/": self.model} if prefix == MODEL_PREFIX else self.results

    def get_record_group(self, prefix, name):
        return self.results

    async def load_snapshot(self, name, snapshot_id):
        blocks = (
            (x, HeldBlock(x, x, 1, (), (), self.table)) for x in self.states[int(snapshot_id)]
        )
        table = PackedBlocks(HeldBlock).apply_changes(blocks)
        return Snapshot(name, snapshot_id, OrderedBlocks(table))

    async def iterate_snapshots(self, dataset, snapshot_ids):
        last_number = -1
        for snapshot_id in snapshot_ids:
            assert int(snapshot_id) > last_number
            last_number = int(snapshot_id)
            yield await self.load_snapshot(dataset.name, snapshot_id)

    def write_block(self, rows):
        self.block_rows[block_id := next(self._block_ids)] = rows
        return block_id

    def get_rows(self, block_ids):
        return {row for block_id in block_ids for row in self.block_rows[block_id]}

    def commit_change(self, kind, index=None):
        number, blocks = len(self.states), set(self.states[-1] if self.states else ())
        chosen = set(self.generator.sample(sorted(blocks), min(len(blocks), 1 + number % 3)))
        if kind == "restore":
            blocks = self.generator.choice(self.states) if index is None else self.states[index]
        elif kind == "remove":
            blocks -= chosen
        elif kind == "rewrite" and (self.table or len(self.get_rows(chosen)) > 1):
            # A producer that replaces only one delivery's files states that their rows are gone.
            added_ids = [later - earlier for earlier, later in itertools.pairwise(self.states)]
            if self.table or not any(chosen <= ids for ids in added_ids):
                blocks = blocks - chosen | {self.write_block(self.get_rows(chosen) | {number})}
        else:
            blocks |= {self.write_block({number}) for _ in range(1 + number % 2)}
        self.states.append(blocks)
        self.datasets["claims"].snapshots[str(number)] = SimpleNamespace(sequence=number)
        self.datasets["claims"].latest_snapshot = str(number)

    async def run_night(self, is_broken):
        """Return the status of the latest snapshot's result."""
        number = len(self.states) - 1
        target = RunTarget(delivery=str(number), snapshot=str(number), position=(number, 0))
        history = decisions.sort_results(self.results.values())
        plan = decisions.plan_fit(
            self.model, decisions.find_previous_result(history, target), False
        )
        changes = create_changes(is_broken, self.generator.random() < 0.7)
        verdict = await self.registry.judge_result(plan, target, f"job{number}", changes)
        stored = self.results.get(target.delivery)
        result = self.results[target.delivery] = decisions.merge_results([stored], [verdict], 0)[0]
        rows = self.get_rows(self.states[number])
        if is_broken:  # any row that is new since the previous result may be the cause
            self.unaccepted_rows |= {row for row in rows if row > plan.previous.position[0]}
        assert result.status == "held" or not rows & self.unaccepted_rows
        return result.status

    def accept_night(self):
        name = str(len(self.states) - 1)
        self.results[name] = decisions.accept_result(self.results[name], None)
        self.unaccepted_rows -= self.get_rows(self.states[-1])
        # A delivery is accepted whole, even if only its removals are left in the snapshot.
        self.unaccepted_rows -= set(map(int, self.results[name].accepted_deliveries))


async def check_history(seed):
    """Return the number of results that were published after a hold, without an acceptance."""
    history = History(generator := random.Random(seed))
    history.commit_change("append")
    await history.run_night(is_broken=False)
    release_count, status = 0, "published"
    for _ in range(14):
        kind = generator.choice(["append", "append", "rewrite", "rewrite", "remove", "restore"])
        history.commit_change(kind)
        if generator.random() < 0.2:
            history.restart_leader()
        if kind != "restore" and generator.random() < 0.2:
            continue  # the model misses this delivery
        was_held, status = status == "held", await history.run_night(generator.random() < 0.25)
        release_count += was_held and status == "published"
        if status == "held" and generator.random() < 0.2:
            history.model = create_model(f"x > {len(history.states)}")
            status = await history.run_night(is_broken=False)
        if status == "held" and generator.random() < 0.2:
            history.accept_night()
            status = "published"
    published = decisions.find_previous_result(decisions.sort_results(history.results.values()))
    history.commit_change("restore", int(published.snapshot))
    assert await history.run_night(is_broken=False) == "published"
    return release_count


@pytest.mark.parametrize("first_seed", [0, 100, 200])
def test_held_rows_are_published_only_after_an_acceptance(first_seed):
    seeds = range(first_seed, first_seed + 100)
    assert sum(asyncio.run(check_history(seed)) for seed in seeds) > 20
