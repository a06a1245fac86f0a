"""On random histories, no published snapshot has a held row that nobody has accepted.

A return to the published snapshot needs no acceptance. The store and the verdicts are the real
ones, and a row is the number of the delivery that first had it.
"""

import itertools
import random
import shutil

import pytest
from msgspec.structs import replace

from fewround.coordinator.models import decisions, records, verdicts
from fewround.coordinator.models.lineage import Lineage
from fewround.protocol.api import DatasetCreation
from fewround.protocol.models import ModelRecord
from fewround.protocol.results import FileTotals, Limit, RefitChanges
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.store.changelog import NO_BLOCKS
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import run_in_event_loop

COMMIT_KINDS = ("append", "append", "rewrite", "rewrite", "remove", "restore")


class Specification:
    """The promise, without any of the product's code."""

    def __init__(self):
        self.held_rows = set()

    def record_broken_limit(self, rows, previous_number):
        self.held_rows |= {row for row in rows if row > previous_number}

    def record_acceptance(self, rows):
        self.held_rows -= rows

    def check_publication(self, rows):
        assert not rows & self.held_rows


def create_changes(is_broken, has_files):
    """A limit without a value is broken, and any new delivery may be its cause."""
    files = [FileTotals(path="path", actual=0, expected=1)] * has_files
    limit = Limit(name="mean_rate_change", value=None, bound=0.05, status="broken", files=files)
    return RefitChanges(
        shifts=[],
        levels=[],
        new_blocks=None,
        rate_change=0.0,
        max_rate_change=0.05,
        exceeds_max_rate_change=is_broken,
        limits=[limit] * is_broken,
    )


class History:
    def __init__(self, store, seed):
        self.store, self.generator, self.name = store, random.Random(seed), f"history-{seed}"
        self.block_rows, self.states, self.snapshots = {}, [], []
        self.specification, self._counter = Specification(), itertools.count()

    async def restart_leader(self):
        await self.store.acquire_leadership("leader")
        self.repository = await Repository.open(self.store)
        self.lineage = Lineage(self.repository)

    async def save_model(self, model_id, **changes):
        model = ModelRecord(
            name=self.name,
            dataset=self.name,
            id=model_id,
            model=ModelSpecification(formula="y ~ x", where=f"x > {next(self._counter)}"),
            options=FitOptions(),
            design_from=None,
            max_rate_change=self.generator.choice([0.05, None]),
            max_delivery_ratio=None,
            keep_count=None,
        )
        await records.save_model(self.repository, replace(model, **changes))

    def write_block(self, rows):
        self.block_rows[block_id := f"{next(self._counter):032x}"] = rows
        return block_id

    def get_rows(self, block_ids):
        return {row for block_id in block_ids for row in self.block_rows[block_id]}

    def list_results(self):
        return records.list_results(self.repository, self.name)

    async def commit_change(self, kind, index=None):
        """Commit nothing if no block changes."""
        number, latest = len(self.states), self.states[-1] if self.states else set()
        chosen = set(self.generator.sample(sorted(latest), min(len(latest), 1 + number % 3)))
        if kind == "restore":
            ids = self.generator.choice(self.states) if index is None else self.states[index]
        elif kind == "append":
            ids = latest | {self.write_block({number}) for _ in range(1 + number % 2)}
        elif kind == "rewrite":
            ids = latest - chosen | {self.write_block(self.get_rows(chosen) | {number})}
        else:
            ids = latest - chosen
        if ids != latest:
            blocks = NO_BLOCKS.apply_changes((x, HeldBlock(x, x, 1, ("worker",))) for x in ids)
            dataset = self.repository.datasets[self.name]
            dataset = await self.repository.commit_snapshot(dataset, blocks, ["worker"])
            self.states.append(ids)
            self.snapshots.append(dataset.latest_snapshot)

    async def run_snapshot(self, number, is_broken):
        repository, snapshot = self.repository, self.snapshots[number]
        existing = records.find_result(repository, self.name, snapshot)
        if existing and existing.status == "published":
            return existing
        target = decisions.create_target(repository.datasets[self.name], snapshot, None)
        previous = decisions.find_previous_result(self.list_results(), target)
        plan = decisions.plan_fit(records.get_model(repository, self.name), previous, False)
        changes = previous and create_changes(is_broken, self.generator.random() < 0.7)
        job_id, rows = f"job-{next(self._counter)}", self.get_rows(self.states[number])
        result = await verdicts.judge_fit(repository, self.lineage, plan, target, job_id, changes)
        await records.save_results(repository, [result])
        if previous and is_broken:
            self.specification.record_broken_limit(rows, self.snapshots.index(previous.snapshot))
        if result.status == "published":
            self.specification.check_publication(rows)
        return result

    async def accept_result(self, result):
        await records.save_results(self.repository, [decisions.accept_result(result, None)])
        # A delivery is accepted whole, even if the snapshot has only a part of its change.
        rows = self.get_rows(self.states[self.snapshots.index(result.snapshot)])
        names = result.accepted_deliveries
        self.specification.record_acceptance(rows | set(map(self.snapshots.index, names)))


async def check_history(history):
    """Return the number of results that were published after a hold, without an acceptance."""
    generator, release_count, status = history.generator, 0, "published"
    await history.restart_leader()
    await history.repository.create_dataset(DatasetCreation(name=history.name, worker_count=1))
    await history.save_model("first")
    await history.commit_change("append")
    await history.run_snapshot(0, is_broken=False)
    for step in range(14):
        await history.commit_change(generator.choice(COMMIT_KINDS))
        if generator.random() < 0.2:
            await history.restart_leader()
        if generator.random() < 0.25:
            continue  # the model misses this delivery
        if generator.random() < 0.2:
            await history.run_snapshot(generator.randrange(len(history.states)), is_broken=False)
        result = await history.run_snapshot(-1, generator.random() < 0.25)
        release_count += (status, result.status) == ("held", "published")
        if result.status == "held" and generator.random() < 0.3:
            model_id = records.get_model(history.repository, history.name).id
            if generator.random() < 0.4:
                await records.delete_model(history.repository, history.name)
                model_id = str(step)
            await history.save_model(model_id)
            result = await history.run_snapshot(-1, is_broken=False)
        if (status := result.status) == "held" and generator.random() < 0.2:
            await history.accept_result(result)
            status = "published"
        expired = decisions.select_expired_results(history.list_results(), 2, ())
        await records.delete_results(history.repository, expired)
    # After a deletion, a held removal may refer to a result that the model no longer has.
    if records.get_model(history.repository, history.name).id == "first":
        published = decisions.find_previous_result(history.list_results())
        await history.commit_change("restore", history.snapshots.index(published.snapshot))
        assert (await history.run_snapshot(-1, is_broken=False)).status == "published"
    return release_count


@pytest.mark.parametrize("first_seed", [0, 50, 100, 150])
@run_in_event_loop
async def test_held_rows_are_published_only_after_an_acceptance(first_seed, tmp_path):
    release_count = 0
    for seed in range(first_seed, first_seed + 50):
        (tmp_path / str(seed)).mkdir()
        store = SqliteStore(tmp_path / str(seed))
        try:
            release_count += await check_history(History(store, seed))
        finally:
            await store.close()
            shutil.rmtree(tmp_path / str(seed))
    assert release_count > 10
