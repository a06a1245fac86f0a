"""A checkpoint saves time, and an old, foreign or damaged one changes no snapshot and no holder."""

import random
import shutil

import pytest
from msgspec.structs import replace

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.leadership import checkpoints
from fewround.coordinator.leadership.checkpoints import Checkpoints
from fewround.protocol import file_table
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Inventory
from fewround.protocol.file_table import FileTable
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.messages import Scan, ScanReply, decode_worker_message
from fewround.store import snapshot_repository
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import create_file, run_in_event_loop

FILES = [create_file(f"{index:04}", row_count=index % 50) for index in range(300)]


@pytest.fixture(autouse=True)
def save_small_datasets(monkeypatch):
    monkeypatch.setattr(checkpoints, "_MINIMUM_BLOCK_COUNT", 1)
    monkeypatch.setattr(file_table, "_CHUNK_SIZE", 2)


@pytest.fixture
def replayed_counts(monkeypatch):
    """The number of log entries of each replay."""
    counts, replay_entries = [], snapshot_repository.replay_entries

    def count_entries(dataset, entries, blocks):
        counts.append(len(entries))
        return replay_entries(dataset, entries, blocks)

    monkeypatch.setattr(snapshot_repository, "replay_entries", count_entries)
    return counts


async def run_leadership(root, files=None, saves=False, uses_checkpoints=True):
    """Start from the disk, commit any `files`, and return all that the leader has loaded."""
    (root / "store").mkdir(exist_ok=True)
    store, saved = SqliteStore(root / "store"), Checkpoints(root / "checkpoints")
    if uses_checkpoints:
        saved.load_checkpoints()
    await store.acquire_leadership("test")
    repository = await Repository.open(store, None, saved.tables)
    await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
    if files is not None:
        saved.files["w"]["claims"] = table = FileTable(files)
        row_count = sum(file.row_count for file in files)
        request = CommitRequest(expect_rows=row_count, remove=("0001",))
        outcome = await commit_dataset(repository, "claims", request, {"w": Inventory(table)})
        assert outcome.status == "committed", outcome
    blocks = await repository.load_blocks(repository.datasets["claims"])
    committed_ids = await repository.load_committed_ids("claims")
    if saves:
        await saved.save_checkpoints(repository)
    await store.close()
    totals = blocks.row_count, blocks.digest, blocks.row_digest, blocks.empty_ids
    return dict(blocks), set(committed_ids), totals


async def check_restart(root):
    assert await run_leadership(root) == await run_leadership(root, uses_checkpoints=False)


@run_in_event_loop
async def test_restart_replays_only_the_commits_after_the_checkpoint(tmp_path, replayed_counts):
    await run_leadership(tmp_path, FILES[:290], saves=True)
    content = (tmp_path / "checkpoints/claims.blocks").read_bytes()
    for stop in (292, 293):
        expected = await run_leadership(tmp_path, [FILES[0], *FILES[2:stop]])
    replayed_counts.clear()
    assert await run_leadership(tmp_path) == expected
    assert replayed_counts == [2]
    await check_restart(tmp_path)
    await run_leadership(tmp_path, saves=True)
    assert (tmp_path / "checkpoints/claims.blocks").read_bytes() != content
    replayed_counts.clear()
    assert await run_leadership(tmp_path) == expected
    assert replayed_counts == [0]


@pytest.mark.parametrize("has_later_commit", [False, True])
@run_in_event_loop
async def test_checkpoint_of_a_lost_history_is_ignored(tmp_path, has_later_commit):
    """The old store reaches the checkpoint's sequence with other blocks, and equal counts."""
    kept = FILES[2:200]
    await run_leadership(tmp_path, kept)
    shutil.copytree(tmp_path / "store", tmp_path / "image")
    await run_leadership(tmp_path, [*kept, create_file("lost")], saves=True)
    shutil.rmtree(tmp_path / "store")
    (tmp_path / "image").rename(tmp_path / "store")
    if has_later_commit:
        await run_leadership(tmp_path, [*kept, create_file("later")], uses_checkpoints=False)
    blocks, committed_ids, _ = await run_leadership(tmp_path)
    assert create_file("lost").block_id not in {*blocks, *committed_ids}
    await check_restart(tmp_path)


@run_in_event_loop
async def test_checkpoint_of_another_store_or_dataset_is_ignored(tmp_path):
    await run_leadership(tmp_path, FILES[2:100], saves=True)
    shutil.rmtree(tmp_path / "store")
    await run_leadership(tmp_path, FILES[102:200], uses_checkpoints=False)
    await check_restart(tmp_path)
    for path in list((tmp_path / "checkpoints").iterdir()):
        path.rename(path.with_stem("other"))
    saved = Checkpoints(tmp_path / "checkpoints")
    saved.load_checkpoints()
    assert (saved.tables, saved.files) == ({}, {})


@run_in_event_loop
async def test_checkpoint_of_a_deleted_dataset_is_ignored_and_removed(tmp_path):
    await run_leadership(tmp_path, FILES[2:100], saves=True)
    shutil.copytree(tmp_path / "checkpoints", tmp_path / "image")
    store, saved = SqliteStore(tmp_path / "store"), Checkpoints(tmp_path / "checkpoints")
    saved.load_checkpoints()
    await store.acquire_leadership("test")
    repository = await Repository.open(store, None, saved.tables)
    await repository.delete_dataset("claims", lambda _: None)
    await saved.save_checkpoints(repository)
    await store.close()
    assert not list((tmp_path / "checkpoints").iterdir())
    shutil.copytree(tmp_path / "image", tmp_path / "checkpoints", dirs_exist_ok=True)
    assert (await run_leadership(tmp_path))[:2] == ({}, set())
    assert len((await run_leadership(tmp_path, FILES[102:200]))[1]) == len(FILES[102:200]) + 1
    await check_restart(tmp_path)


@pytest.mark.parametrize("name", ["claims.blocks", "claims.files"])
@run_in_event_loop
async def test_damaged_checkpoint_is_a_miss_and_is_written_again(tmp_path, name):
    expected = await run_leadership(tmp_path, FILES[2:], saves=True)
    path, generator = tmp_path / "checkpoints" / name, random.Random(0)
    content = path.read_bytes()
    for offset in (0, 70, len(content) - 1, *generator.sample(range(len(content)), 5)):
        changed = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        for damaged in (content[:offset], changed):
            path.write_bytes(damaged)
            saved = Checkpoints(path.parent)
            saved.load_checkpoints()
            assert not (saved.tables if name == "claims.blocks" else saved.files)
    assert await run_leadership(tmp_path) == expected
    await run_leadership(tmp_path, [*FILES[2:], create_file("new")], saves=True)
    saved.load_checkpoints()
    assert saved.tables and saved.files


def transfer_inventory(known_files, files):
    """Return the files that a new connection delivers, and the number that it has sent."""
    sender, receiver = InventoryDeltas(), InventoryDeltas()
    receiver.known_files = known_files
    scan = receiver.pack_scan(Scan(1, "claims", None, None))
    assert not receiver.pack_scan(replace(scan, known_groups=())).known_groups
    reply = ScanReply(1, "claims", None, "version", Inventory(tuple(files)))
    packed = decode_worker_message(encode_value(sender.pack_reply(reply, scan.known_groups)))
    return list(receiver.unpack_reply(packed).inventory.files), len(packed.inventory.files)


@run_in_event_loop
async def test_worker_sends_only_the_groups_that_differ_from_a_checkpoint(tmp_path):
    await run_leadership(tmp_path, FILES[2:], saves=True)
    saved = Checkpoints(tmp_path / "checkpoints")
    saved.load_checkpoints()
    assert transfer_inventory(saved.files["w"], FILES[2:]) == (FILES[2:], 0)
    files = [*FILES[:100], *FILES[101:]]
    assert transfer_inventory(saved.files["w"], files) == (files, 18 + 15)


@pytest.mark.parametrize("seed", range(20))
def test_outdated_files_of_any_age_yield_the_workers_present_files(seed):
    generator, known_files = random.Random(seed), {}
    for _ in range(10):
        start, stop = sorted(generator.choices(range(len(FILES) + 1), k=2))
        share = generator.choice([0, 0.02, 0.5])
        files = [
            replace(file, block_id=FILES[0].block_id) if generator.random() < share else file
            for file in FILES[start:stop]
            if generator.random() >= share
        ]
        assert transfer_inventory(known_files, files)[0] == files


def test_files_that_do_not_yield_the_workers_digest_are_no_base_again():
    known_files, receiver = {"claims": FileTable(FILES)}, InventoryDeltas()
    receiver.known_files = known_files
    scan = receiver.pack_scan(Scan(1, "claims", None, None))
    reply = ScanReply(1, "claims", None, "version", Inventory(tuple(FILES[1:])))
    packed = InventoryDeltas().pack_reply(reply, scan.known_groups)
    with pytest.raises(ValueError, match="digest"):
        receiver.unpack_reply(replace(packed, delta=replace(packed.delta, replaced_groups=(99,))))
    assert transfer_inventory(known_files, FILES) == (FILES, len(FILES))
