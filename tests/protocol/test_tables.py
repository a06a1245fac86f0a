"""Snapshots and inventories that are updated by deltas equal those that are built whole."""

import random

import pytest
from msgspec.structs import replace

from fewround.protocol import block_table
from fewround.protocol.block_table import OrderedBlocks, PackedBlocks, get_identity
from fewround.protocol.datasets import Block, FileEntry, Inventory, Snapshot
from fewround.protocol.file_table import FileTable, compare_files, find_file
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.messages import ScanReply


def draw_file(generator):
    block_id = f"{generator.getrandbits(128):032x}"
    return FileEntry(f"{generator.randrange(600):03d}", block_id, 1)


def test_file_table_matches_its_files_after_any_changes():
    generator, files, versions = random.Random(4), {}, [(FileTable(), set())]
    for _ in range(150):
        count = generator.choice([0, 1, 5, len(files) // 2, len(files)])
        removed_paths = generator.sample(sorted(files), min(count, len(files)))
        drawn = [draw_file(generator) for _ in range(generator.choice([0, 2, 300]))]
        added = {file.path: file for file in drawn}
        files = {path: files[path] for path in files.keys() - set(removed_paths)} | added
        table = versions[-1][0].apply_changes(removed_paths, list(added.values()))
        whole = FileTable(files.values())
        assert list(table) == [files[path] for path in sorted(files)]
        assert (len(table), table.digest) == (len(files), whole.digest)
        for path in (f"{generator.randrange(600):03d}" for _ in range(20)):
            assert find_file(table, path) == files.get(path)
        for prefix in ("", "1", "25", "307", "7"):
            matches = [file for file in table if file.path.startswith(prefix)]
            assert table.list_prefixed_files(prefix) == matches
        for other, known in (versions[-1], generator.choice(versions)):
            changes = compare_files(other, table)
            assert (known - set(changes.removed)) | set(changes.added) == set(table)
        versions.append((table, set(table)))


def test_delta_that_yields_other_files_than_its_digest_is_rejected():
    generator, sender, receiver = random.Random(5), InventoryDeltas(), InventoryDeltas()
    files = tuple(replace(draw_file(generator), path=path) for path in "abc")
    reply = ScanReply(1, "claims", None, "first", Inventory(files))
    receiver.unpack_reply(sender.pack_reply(reply))
    packed = sender.pack_reply(replace(reply, version="second", inventory=Inventory(files[1:])))
    with pytest.raises(ValueError, match="digest"):
        receiver.unpack_reply(replace(packed, delta=replace(packed.delta, removed_paths=("b",))))


def test_snapshot_of_an_updated_table_equals_that_of_its_blocks(monkeypatch):
    monkeypatch.setattr(block_table, "_SORTED_RUN_LENGTH", 5)
    generator, table, blocks = random.Random(6), PackedBlocks(Block), {}
    previous = Snapshot("claims", "", ())
    for _ in range(100):
        changes = dict.fromkeys(generator.sample(sorted(blocks), len(blocks) // 4))
        for number in generator.sample(range(40), 6):
            block = Block(f"{number:032x}", generator.choice("pqr"), number % 4)
            changes[get_identity(block.id, block.path, block.row_count)] = block
        table = table.apply_changes(changes.items())
        blocks = {key: block for key, block in (blocks | changes).items() if block}
        ordered = tuple(sorted(blocks.values(), key=lambda block: (block.path, block.id)))
        snapshot = Snapshot("claims", "", OrderedBlocks(table))
        assert tuple(snapshot.blocks) == ordered
        assert snapshot.digest == Snapshot("claims", "", ordered[::-1]).digest
        assert (snapshot.digest == previous.digest) == (ordered == tuple(previous.blocks))
        assert snapshot.row_count == sum(block.row_count for block in ordered)
        all_ids = (f"{number:032x}" for number in range(40))
        assert set(filter(snapshot.has_block, all_ids)) == {block.id for block in ordered}
        removed, added = snapshot.compare_blocks(previous)
        assert set(removed) == set(previous.blocks) - set(ordered)
        assert set(added) == set(ordered) - set(previous.blocks)
        previous = snapshot
