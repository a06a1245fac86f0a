"""Results that are stored by difference expand to the coverage that their workers reported."""

import json
import random
from collections import defaultdict
from itertools import pairwise

import msgspec
import pytest
import zstandard

from fewround.coordinator.core.parts import Part
from fewround.coordinator.errors import JobFailedError
from fewround.coordinator.manifests import block_lists
from fewround.coordinator.manifests.assignments import (
    Assignment,
    LogHead,
    decode_entry,
    find_checkpoint,
    prepare_log,
)
from fewround.coordinator.manifests.block_lists import BlockLists
from fewround.coordinator.manifests.compact import convert_to_compact, create_saved_result
from fewround.coordinator.manifests.full import create_expansion
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.manifest_parts import BlockList
from fewround.protocol.results import Manifest, Result, create_manifest
from fewround.results.full_manifests import expand_result
from tests.support import manifests
from tests.support.manifests import create_round_record

WORKERS = [f"worker-{index}" for index in range(6)]


class Dataset:
    """Blocks, and the ranges of each with their worker and task."""

    def __init__(self, generator, block_count, id_bit_count=128):
        self.generator, self.id_bit_count = generator, id_bit_count
        self.blocks, self.ranges, self.snapshots, self.removed = {}, {}, {}, []
        self.add_blocks(block_count)

    def add_blocks(self, count):
        for _ in range(count):
            block_id = f"{self.generator.getrandbits(self.id_bit_count):032x}"
            row_count = self.generator.choice([0, 1, 50, 50, 1000])
            self.blocks[block_id] = Block(
                block_id, f'{self.generator.random()},"workers":[]}}.parquet', row_count
            )
            self.assign_block(block_id)

    def assign_block(self, block_id):
        generator, row_count = self.generator, self.blocks[block_id].row_count
        cut_count = generator.choice([0] * 30 + [1, 2]) if row_count > 2 else 0
        cuts = sorted({0, row_count, *generator.sample(range(row_count), cut_count)})
        self.ranges[block_id] = [
            ((generator.choice(WORKERS), generator.random() < 0.1), (block_id, start, stop))
            for start, stop in pairwise(cuts)
        ]

    def change_blocks(self):
        renamed = self.generator.choice(list(self.blocks.values()))
        self.blocks[renamed.id] = Block(renamed.id, str(self.generator.random()), renamed.row_count)
        self.add_blocks(self.generator.randrange(5))
        for block_id in self.generator.sample(sorted(self.blocks), self.generator.randrange(3)):
            self.removed.append((self.blocks.pop(block_id), self.ranges.pop(block_id)))
        if self.removed and self.generator.random() < 0.3:
            block, ranges = self.removed.pop(0)
            self.blocks[block.id], self.ranges[block.id] = block, ranges

    def create_snapshot(self):
        snapshot = Snapshot("claims", str(len(self.snapshots)), tuple(self.blocks.values()))
        self.snapshots[snapshot.id] = snapshot
        return snapshot

    def list_parts(self):
        tasks = defaultdict(list)
        for task, rows in (pair for ranges in self.ranges.values() for pair in ranges):
            tasks[task].append(rows)
        return [(worker, Part(ranges)) for (worker, _), ranges in tasks.items()]


def store_result(records, snapshot, head):
    manifest = create_manifest(Manifest, snapshot_row_count=snapshot.row_count)
    return create_saved_result(Result(manifest=manifest), records, snapshot, head)


def expand_stored_result(stored, snapshot, log, dataset, lists):
    listed, assignments = lists.load_blocks(snapshot), {}
    for index in stored.indices:
        entries = log[: index + 1]
        first = dataset.snapshots[entries[find_checkpoint(entries)].checkpoint_snapshot]
        assignments[index] = Assignment(entries, lists.list_checkpoint_ids(first))
    expansion = create_expansion(stored.content, listed, assignments, stored.indices)
    blocks = msgspec.json.decode(listed.content, type=BlockList)
    return expand_result(stored.content, expansion, blocks)


def list_covered_ranges(manifest, contribution):
    blocks = manifest["blocks"]
    whole = [(index, 0, blocks[index]["row_count"]) for index in contribution["blocks"]]
    return sorted((blocks[index]["id"], *rows) for index, *rows in whole + contribution["ranges"])


@pytest.mark.parametrize("seed", range(8))
def test_full_manifest_has_the_reported_coverage(monkeypatch, seed):
    generator, lists = random.Random(seed), BlockLists()
    if seed % 4 == 3:  # as for a snapshot that is too large to be cached
        monkeypatch.setattr(block_lists, "_BATCH_SIZE", 7)
        monkeypatch.setattr(block_lists, "_CACHED_BYTES", 0)
        lists = BlockLists()
    # Ids of 60 bits have equal first halves, which the faster sort cannot order.
    dataset = Dataset(generator, generator.choice([20, 300]), generator.choice([60, 128]))
    head, log, kinds = LogHead(), [], set()
    for _ in range(40):
        if (draw := generator.random()) < 0.2:  # a new leader, which may have had idle time
            parts = dataset.list_parts()
            head = prepare_log(parts, dataset.create_snapshot()) if draw < 0.15 else LogHead()
        dataset.change_blocks()
        snapshot, records = dataset.create_snapshot(), []
        with_rows = sorted(key for key, block in dataset.blocks.items() if block.row_count)
        for _ in range(generator.randint(1, 3)):
            count = generator.choice([0, 0, 0, 1, 3, 5, len(with_rows)])
            for block_id in generator.sample(with_rows, count):
                dataset.assign_block(block_id)
            read = generator.choice([None, [], generator.sample(with_rows, 4), with_rows])
            records.append(create_round_record(snapshot, dataset.list_parts(), read))
        stored = store_result(records, snapshot, head)
        head, log = stored.head, [] if 0 in stored.entries else log
        assert list(stored.entries) == list(range(len(log), head.index + 1))
        log += map(decode_entry, stored.entries.values())
        kinds.update(entry.checkpoint_snapshot is None for entry in log)
        content = expand_stored_result(stored, snapshot, log, dataset, lists)
        assert content == expand_stored_result(stored, snapshot, log, dataset, BlockLists())
        manifest = json.loads(content)["manifest"]

        ordered = sorted(dataset.blocks.values(), key=lambda block: block.path)
        assert [Block(x["id"], x["path"], x["row_count"]) for x in manifest["blocks"]] == ordered
        for block in manifest["blocks"]:
            workers = dict.fromkeys(worker for (worker, _), _ in dataset.ranges[block["id"]])
            assert block["workers"] == list(workers)
        for entry, record in zip(manifest["rounds"], records, strict=True):
            assert [
                (x["worker"], list_covered_ranges(manifest, x)) for x in entry["contributions"]
            ] == [(x.worker, sorted(x.ranges)) for x in record.result.contributions]
            read_ids = {manifest["blocks"][x]["id"] for x in entry.get("read_blocks", ())}
            assert read_ids == (record.exchange.details.read_blocks or set())
        expected = manifests.convert_to_compact(json.loads(content))
        assert json.loads(stored.content) == expected == json.loads(convert_to_compact(content))
    assert kinds == {False, True}


def test_night_stores_only_its_delivery():
    sizes = []
    for block_count in (500, 10_000):
        dataset = Dataset(random.Random(0), 0)
        for index in range(block_count + 10):
            if index == block_count:
                snapshot = dataset.create_snapshot()
                records = [create_round_record(snapshot, dataset.list_parts())]
                head = store_result(records, snapshot, LogHead()).head
            block = dataset.blocks[index] = Block(f"{index:032x}", str(index), 10)
            dataset.ranges[index] = [((WORKERS[index % 6], False), (block.id, 0, 10))]
        snapshot = dataset.create_snapshot()
        record = create_round_record(snapshot, dataset.list_parts(), [block.id])
        stored = store_result([record], snapshot, head)
        sizes.append(len(stored.content) + len(stored.entries[1]))
    assert sizes[1] < 1.05 * sizes[0]


def test_rows_that_replace_others_are_never_saved():
    snapshot = Snapshot("claims", "1", (Block("a" * 32, "a", 10),))
    parts = [("first", Part([("a" * 32, 0, 5)])), ("second", Part([("a" * 32, 1, 6)]))]
    with pytest.raises(JobFailedError, match="did not cover snapshot 1"):
        store_result([create_round_record(snapshot, parts)], snapshot, LogHead())


@pytest.mark.parametrize("paths", [[], ["b", "a"]])
def test_snapshot_without_rows_is_listed_before_its_job_is_refused(paths):
    snapshot = Snapshot("claims", "1", tuple(Block("a" * 32, path, 0) for path in paths))
    listed = BlockLists().load_blocks(snapshot)
    chunks = msgspec.json.decode(listed.content, type=BlockList).chunks
    blocks = [block for chunk in chunks for block in json.loads(zstandard.decompress(chunk))]
    assert [(x["id"], x["path"]) for x in blocks] == [("a" * 32, path) for path in sorted(paths)]
