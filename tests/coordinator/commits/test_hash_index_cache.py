"""The hash index through commits, restarts, other leaders and damage to its files."""

import asyncio
import secrets
import shutil
import tempfile
from collections import defaultdict
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fewround import mapped_arrays
from fewround.coordinator.commits.hashing import collector, exchanges
from fewround.coordinator.commits.hashing.index_cache import HashIndexCache
from fewround.datasets.schema_rule import SchemaChange
from fewround.hash_index import index as hash_index
from fewround.hash_index.runs import concatenate_entries
from fewround.protocol.datasets import Inventory
from fewround.protocol.hash_samples import add_rate_margin
from fewround.store.changelog import NO_BLOCKS
from fewround.store.records import DatasetRecord
from tests.support.commits import create_difference
from tests.support.repeats import create_index, sample_files
from tests.support.stores import create_file, run_in_event_loop

DATASET = DatasetRecord(
    name="claims", worker_count=1, replica_count=1, worker_local_paths=False, key_columns=("id",)
)
SETTINGS = collector.create_hash_settings("store", DATASET, {})


class Site:
    """One worker, which answers every request from the rows, and its coordinators."""

    def __init__(self, root, monkeypatch):
        self.root, self.blocks, self.files, self.rows = root, NO_BLOCKS, {}, {}
        self.requested = defaultdict(list)  # the block ids, by the class of the source
        self.file_count = 0
        monkeypatch.setattr(hash_index, "_MINIMUM_SAMPLED_ROWS", 500)
        monkeypatch.setattr(hash_index, "_SAMPLED_ROWS_PER_ROOT", 10)
        monkeypatch.setattr(exchanges, "_MAXIMUM_EXCHANGE_BLOCKS", 5)
        for source in (exchanges.HashExchanges, exchanges.SavedHashSamples):
            monkeypatch.setattr(source, "collect_samples", self._create_source(source))

    def _create_source(self, source):
        async def collect_samples(_, request, blocks):
            self.requested[source] = sorted(self.requested[source] + [x.id for x in blocks])
            files = {block.id: self.rows[block.id] for block in blocks}
            limit = add_rate_margin(request.maximum_hash)
            return sample_files(files, request.settings.salt, limit, request.search_hashes)

        return collect_samples

    def start_coordinator(self, name):
        cache = HashIndexCache(self.root / name)
        return SimpleNamespace(cache=cache, samples=collector.HashSampleCollector(cache, None))

    def write_file(self, row_count, copied=()):
        self.file_count += 1
        file = create_file(f"{self.file_count:04}", row_count=row_count + len(copied))
        self.rows[file.block_id] = np.r_[self.file_count * 10**6 + np.arange(row_count), copied]
        self.files[file.path] = file
        return file

    async def commit(self, coordinator, store_id="store"):
        """Return the paths of a refusal."""
        inventories = {"worker": Inventory(tuple(self.files.values()))}
        difference = create_difference(DATASET, inventories, self.blocks)
        driver = SimpleNamespace(core=SimpleNamespace(jobs={}))
        comparison = await coordinator.samples.compare_rows(
            driver, store_id, difference, SchemaChange(difference)
        )
        if comparison.obstacles:
            return comparison.obstacles[0].paths
        comparison.record_commit()
        self.blocks = difference.blocks
        return None

    async def expect_refusal(self, coordinator, original, **options):
        copy = self.write_file(400, self.rows[original.block_id])
        assert await self.commit(coordinator, **options) == (original.path, copy.path)
        del self.files[copy.path]

    async def check_index(self, coordinator):
        """Compare it with an index of all committed files."""
        row_count = self.blocks.row_count
        state = await coordinator.cache.load_index("claims", SETTINGS, self.blocks, row_count)
        index, block_ids = state.index, state.index.get_ids(np.arange(state.index.block_count))
        expected_ids = [key for key, block in self.blocks.items() if block.row_count]
        assert sorted([*block_ids, *state.missing_ids.astype(str)]) == sorted(expected_ids)
        files = {key: self.rows[key] for key in block_ids}
        expected = create_index(files, SETTINGS.salt, index.maximum_hash)
        entries = (concatenate_entries(x.iterate_partitions()) for x in (index, expected))
        assert all(map(np.array_equal, *entries))
        assert index.maximum_hash >= hash_index.compute_maximum_hash(row_count)


@pytest.fixture
def site(tmp_path, monkeypatch):
    return Site(tmp_path, monkeypatch)


def damage_file(path, generator):
    content = bytearray(path.read_bytes())
    match generator.integers(4):
        case 0:
            path.unlink()
        case 1:
            path.write_bytes(content[:-1])
        case 2:
            content[-1] ^= 1
            path.write_bytes(content)
        case 3:
            others = sorted(path.parent.glob(f"*{path.suffix}"))
            path.write_bytes(others[generator.integers(len(others))].read_bytes())


@pytest.mark.parametrize("seed", range(6))
@run_in_event_loop
async def test_no_state_of_the_disk_passes_a_repeat(site, seed):
    generator = np.random.default_rng(seed)
    coordinators = {name: site.start_coordinator(name) for name in "ab"}
    backup = NO_BLOCKS, {}
    for _ in range(25):
        name = generator.choice(["a", "b"], p=[0.8, 0.2])
        match generator.integers(8):
            case 0:
                backup = site.blocks, site.files.copy()
            case 1:  # the store and the files are restored
                site.blocks, site.files = backup[0], backup[1].copy()
            case 2 | 3:
                for path in list(site.files)[: generator.integers(4)]:
                    del site.files[path]
            case 4 if paths := sorted((site.root / name / "claims").glob("*")):
                damage_file(paths[generator.integers(len(paths))], generator)
                coordinators[name] = site.start_coordinator(name)
            case 5:
                coordinators[name] = site.start_coordinator(name)
        coordinator = coordinators[name]
        for row_count in generator.choice([0, 2, 30, 900], generator.integers(1, 8)):
            site.write_file(int(row_count))
        assert await site.commit(coordinator) is None
        if generator.random() < 0.7:
            await coordinator.cache.save_index("claims")
        name = generator.choice(["a", "b"])
        if files := [file for file in site.files.values() if file.row_count]:
            await site.expect_refusal(coordinators[name], files[generator.integers(len(files))])
        await site.check_index(coordinators[name])


@run_in_event_loop
async def test_restart_requests_only_the_samples_that_the_disk_lacks(site):
    leader = site.start_coordinator("a")
    first = [site.write_file(900) for _ in range(12)]
    await site.commit(leader)
    await leader.cache.save_index("claims")
    await site.expect_refusal(site.start_coordinator("a"), first[0])
    assert not site.requested[exchanges.SavedHashSamples]

    shutil.copytree(site.root / "a", site.root / "stale")
    later = site.write_file(900)
    await site.commit(leader)
    await site.expect_refusal(site.start_coordinator("stale"), later)
    assert site.requested[exchanges.SavedHashSamples] == [later.block_id]


@run_in_event_loop
async def test_index_of_another_store_is_not_used(site):
    leader, file = site.start_coordinator("a"), site.write_file(900)
    await site.commit(leader)
    await leader.cache.save_index("claims")
    for coordinator in (site.start_coordinator("a"), leader):
        await site.expect_refusal(coordinator, file, store_id="restored")


@run_in_event_loop
async def test_standby_leaves_only_the_delivery_to_its_first_commit(site):
    leader, standby = map(site.start_coordinator, "ab")
    for _ in range(3):
        files = [site.write_file(900) for _ in range(7)]
        await site.commit(leader)
        site.requested.clear()
        assert await standby.samples.prepare_index("claims", SETTINGS, site.blocks, None)
        assert site.requested == {exchanges.SavedHashSamples: sorted(x.block_id for x in files)}
    site.requested.clear()
    await site.expect_refusal(standby, files[0])
    assert list(map(len, site.requested.values())) == [1]


@run_in_event_loop
async def test_commit_continues_the_preparation_that_it_ends(site):
    files = [site.write_file(900) for _ in range(40)]
    await site.commit(site.start_coordinator("a"))
    leader = site.start_coordinator("b")
    preparation = leader.samples.prepare_index("claims", SETTINGS, site.blocks, None)
    while len(site.requested[exchanges.SavedHashSamples]) < 20:
        await asyncio.sleep(0)
    await site.expect_refusal(leader, files[0])
    assert preparation.cancelled() and len(site.requested[exchanges.SavedHashSamples]) <= 45
    await site.check_index(leader)


@pytest.mark.parametrize("row_count", [1, 3, 20, 60])
@run_in_event_loop
async def test_small_new_file_is_found_inside_another(site, row_count):
    """About one row in 20 is sampled, so the lowest hashes are sampled, unsampled or both."""
    leader = site.start_coordinator("a")
    site.write_file(60_000)
    await site.commit(leader)
    for _ in range(10):
        await site.expect_refusal(leader, file := site.write_file(row_count))
        del site.files[file.path]


@run_in_event_loop
async def test_small_files_that_each_have_a_sampled_row_of_their_own_are_hashed_once(site):
    files = [site.write_file(150) for _ in range(400)]
    leader = site.start_coordinator("a")
    await site.commit(leader)
    index = (await leader.cache.load_index("claims", SETTINGS, site.blocks, 60_000)).index
    assert len(index.list_unsampled_lowest(index.maximum_hash).hashes)
    assert len(site.requested[exchanges.HashExchanges]) == len(files)


@run_in_event_loop
async def test_compaction_of_common_rows_is_found_in_a_saved_index(site, monkeypatch):
    coordinator, generator = site.start_coordinator("a"), np.random.default_rng(0)
    files = [site.write_file(0, generator.integers(40, size=500)) for _ in range(6)]
    dataset = replace(DATASET, key_columns=(), row_identity="none")
    monkeypatch.setitem(globals(), "DATASET", dataset)
    assert await site.commit(coordinator) is None
    await coordinator.cache.save_index("claims")
    coordinator = site.start_coordinator("a")

    merged = site.write_file(0, np.concatenate([site.rows[x.block_id] for x in files]))
    assert await site.commit(coordinator) == (*(file.path for file in files), merged.path)


@pytest.mark.parametrize("next_step", ["comparison", "merge", "save"])
@run_in_event_loop
async def test_erased_mapped_files_do_not_hide_a_repeat(site, tmp_path, monkeypatch, next_step):
    monkeypatch.setattr(mapped_arrays, "_MINIMUM_MAPPED_BYTES", 1)
    monkeypatch.setattr(mapped_arrays, "_MINIMUM_FILE_BYTES", 1)
    monkeypatch.setattr(
        tempfile, "TemporaryFile", lambda: (tmp_path / f"{secrets.token_hex()}.mapped").open("w+b")
    )
    coordinator, original = site.start_coordinator("first"), site.write_file(2000)
    assert await site.commit(coordinator) is None
    if next_step == "merge":
        site.write_file(20_000)
        assert await site.commit(coordinator) is None
    else:
        await site.check_index(coordinator)
    for path in tmp_path.glob("*.mapped"):
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))
    if next_step == "save":
        await coordinator.cache.save_index("claims")
        coordinator = site.start_coordinator("first")
    await site.expect_refusal(coordinator, original)
    site.write_file(2000)
    assert await site.commit(coordinator) is None
    await site.check_index(coordinator)
