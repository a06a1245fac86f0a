"""On random histories, no published snapshot has a held row that nobody has accepted.

A return to the published snapshot needs no acceptance. The store and the verdicts are the real
ones, and a row is the number of the delivery that first had it, with a serial number.
"""

import itertools
import random
import shutil
import statistics

import pytest
from msgspec.structs import replace

from fewround.coordinator.models import decisions, records, verdicts
from fewround.coordinator.models.lineage import Lineage
from fewround.protocol.api import DatasetCreation
from fewround.protocol.limits import create_limit
from fewround.protocol.models import ModelRecord
from fewround.protocol.results import FileTotals, Limit, RefitChanges
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.store.changelog import NO_BLOCKS
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.model_records import create_blocks
from tests.support.stores import run_in_event_loop

COMMIT_KINDS = ("append", "append", "rewrite", "rewrite", "correct", "remove", "restore", "restore")
MEASURED_KINDS = ("fault", "fault", "drop", "rewrite", "remove_faults", "undo")


class Specification:
    """The promise, without any of the product's code."""

    def __init__(self):
        self.held_rows = set()

    def record_broken_limit(self, rows, previous_number):
        self.held_rows |= {row for row in rows if row[0] > previous_number}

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

    async def create_dataset(self, **model_fields):
        await self.restart_leader()
        await self.repository.create_dataset(DatasetCreation(name=self.name, worker_count=1))
        await self.save_model("first", **model_fields)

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

    def create_rows(self, count=1):
        return {(len(self.states), next(self._counter)) for _ in range(count)}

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
            ids = latest | {self.write_block(self.create_rows()) for _ in range(1 + number % 2)}
        elif kind == "rewrite":
            ids = latest - chosen | {self.write_block(self.get_rows(chosen) | self.create_rows())}
        elif kind == "correct":
            ids = latest - chosen | {self.write_block(self.create_rows())}
        else:
            ids = latest - chosen
        await self.commit_blocks(ids)

    async def commit_blocks(self, ids):
        if ids != (self.states[-1] if self.states else set()):
            blocks = NO_BLOCKS.apply_changes(
                (x, HeldBlock(x, x, len(self.block_rows[x]), ("worker",))) for x in ids
            )
            dataset = self.repository.datasets[self.name]
            dataset = await self.repository.commit_snapshot(dataset, blocks, ["worker"])
            self.states.append(ids)
            self.snapshots.append(dataset.latest_snapshot)

    async def run_snapshot(self, number, is_broken=False):
        repository, snapshot = self.repository, self.snapshots[number]
        existing = records.find_result(repository, self.name, snapshot)
        if existing and existing.status == "published":
            return existing
        target = decisions.create_target(repository.datasets[self.name], snapshot, None)
        previous = decisions.find_previous_result(self.list_results(), target)
        plan = decisions.plan_fit(records.get_model(repository, self.name), previous, False)
        changes = previous and await self.measure_changes(previous.snapshot, snapshot, is_broken)
        job_id = f"job-{next(self._counter)}"
        result = await verdicts.judge_fit(repository, self.lineage, plan, target, job_id, changes)
        await records.save_results(repository, [result])
        if result.status == "published":
            self.specification.check_publication(self.get_facts(snapshot))
        return result

    def get_state(self, snapshot):
        return self.states[self.snapshots.index(snapshot)]

    def get_facts(self, snapshot):
        """Return what a hold on `snapshot` may be about."""
        return self.get_rows(self.get_state(snapshot))

    async def measure_changes(self, previous, snapshot, is_broken):
        if is_broken:
            rows = self.get_facts(snapshot)
            self.specification.record_broken_limit(rows, self.snapshots.index(previous))
        return create_changes(is_broken, self.generator.random() < 0.7)

    async def accept_result(self, result):
        await records.save_results(self.repository, [decisions.accept_result(result, None)])
        self.specification.record_acceptance(self.get_facts(result.snapshot))


class MeasuredHistory(History):
    """Its limits follow from the rows' claims, and its first snapshot has one expensive block."""

    async def publish_first_snapshot(self):
        await self.create_dataset(max_rate_change=0.05)
        self.expensive_id = self.write_block(rows := self.create_rows(10))
        self.first_ids = {self.expensive_id, self.write_block(self.create_rows(190))}
        self.claims = dict.fromkeys(self.get_rows(self.first_ids), 0.8) | dict.fromkeys(rows, 4.8)
        await self.commit_blocks(self.first_ids)
        await self.run_snapshot(0)

    def write_claims(self, row_count, claims=1.0, copied_ids=()):
        self.claims |= dict.fromkeys(rows := self.create_rows(row_count), claims)
        return self.write_block(rows | self.get_rows(copied_ids))

    async def commit_change(self, kind):
        latest = self.states[-1]
        chosen = set(sorted(latest - self.first_ids)[-1:])
        if kind == "fault":
            ids = latest | {self.write_claims(6, 0.0)}
        elif kind == "drop":
            ids = latest - {self.expensive_id} | {self.write_claims(4)}
        elif kind == "rewrite":
            ids = latest - chosen | {self.write_claims(1, copied_ids=chosen)}
        elif kind == "dilute":
            ids = latest - chosen | {self.write_claims(900, copied_ids=chosen)}
        elif kind == "remove_faults":
            ids = {x for x in latest if all(map(self.claims.get, self.block_rows[x]))}
        else:
            ids = self.states[-2:][0]
        if self.expensive_id in ids:  # another removal of it is a change of its own
            self.specification.held_rows.discard("drop")
        await self.commit_blocks(ids)

    def get_facts(self, snapshot):
        is_dropped = self.expensive_id not in self.get_state(snapshot)
        return super().get_facts(snapshot) | ({"drop"} if is_dropped else set())

    def compute_rate(self, rows):
        return statistics.fmean(map(self.claims.get, rows))

    async def measure_changes(self, previous, snapshot, is_broken):
        old_ids, ids = self.get_state(previous), self.get_state(snapshot)
        rate = self.compute_rate(self.get_rows(old_ids))
        groups = await self.lineage.group_new_blocks(self.name, previous, snapshot)
        figures, ratios = {}, [1.0]
        for name, group in [*((key, x.block_ids) for key, x in groups.items()), (None, ids)]:
            if rows := self.get_rows(group & ids - old_ids):
                figures[name] = create_blocks(len(rows), self.compute_rate(rows) / rate)
                ratios.append(1 / figures[name].upper)
                if ratios[-1] > 1.5:
                    new_rows = rows - self.get_rows(old_ids)
                    self.specification.held_rows |= {x for x in new_rows if not self.claims[x]}
        mean = self.compute_rate(self.get_rows(ids)) / rate - 1
        limits = [
            create_limit("mean_rate_change", mean, 0.05),
            create_limit("delivery_ratio", max(ratios), 1.5),
        ]
        correct_rows = filter(self.claims.get, self.get_rows(ids))
        if self.expensive_id in old_ids - ids and self.compute_rate(correct_rows) / rate < 0.95:
            self.specification.held_rows.add("drop")
        total = figures.pop(None, None)
        return replace(
            create_changes(any(limit.status == "broken" for limit in limits), False),
            new_blocks=total and replace(total, deliveries=figures or None),
            rate_change=mean,
            limits=limits,
        )


async def check_measured_history(history):
    """Return the number of results that were published after a hold."""
    generator, release_count, status = history.generator, 0, "published"
    await history.publish_first_snapshot()
    for _ in range(generator.randint(2, 6)):
        await history.commit_change(generator.choice(MEASURED_KINDS))
        if generator.random() < 0.3:
            await history.commit_change("rewrite")
        if generator.random() < 0.6:
            result = await history.run_snapshot(-1)
            release_count += (status, result.status) == ("held", "published")
            status = result.status
    await history.commit_change(generator.choice(["remove_faults", "undo"]))
    await history.commit_change("dilute")
    return release_count + (
        (status, (await history.run_snapshot(-1)).status) == ("held", "published")
    )


async def check_history(history):
    """Return the number of results that were published after a hold, without an acceptance."""
    generator, release_count, status = history.generator, 0, "published"
    await history.create_dataset()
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
@pytest.mark.parametrize(
    ("history_class", "check"),
    [(History, check_history), (MeasuredHistory, check_measured_history)],
)
@run_in_event_loop
async def test_held_rows_are_published_only_after_an_acceptance(
    history_class, check, first_seed, tmp_path
):
    release_count = 0
    for seed in range(first_seed, first_seed + 50):
        (tmp_path / str(seed)).mkdir()
        store = SqliteStore(tmp_path / str(seed))
        try:
            release_count += await check(history_class(store, seed))
        finally:
            await store.close()
            shutil.rmtree(tmp_path / str(seed))
    assert release_count > 10
