"""`BlockMap` and `KeySet` against built-in containers, over seeded random changes."""

import random

import pytest

from fewround import key_sets
from fewround.block_ids import pack_ids, unpack_ids
from fewround.key_sets import KeySet
from fewround.protocol import block_map
from fewround.protocol.block_columns import BlockColumns
from fewround.protocol.block_map import Block, BlockMap
from fewround.store.records import HeldBlock

TEXTS = ["", "a", "line\nbreak", "tab\tand\\", '"quoted"', "é€", "(.*|\0", "a/b", "é/a/b"]
# Ids with equal first halves, with trailing zero bytes, and at both ends of the range.
KEYS = [
    f"{half * 2**124:032x}"[:16] + f"{low * 2**56:016x}" for half in (0, 7, 15) for low in range(20)
]
KEYS += ["f" * 32, *(random.Random(seed).randbytes(16).hex() for seed in range(90))]


def create_block(generator, key):
    path, holder = generator.choice(TEXTS), generator.choice(TEXTS)
    return generator.choice(
        [
            None,
            HeldBlock(key, path, 5, (holder,)),
            HeldBlock(KEYS[0], path, 0, ("w",), (holder,), "t"),
        ]
    )


@pytest.mark.parametrize(("recent_count", "batch_size"), [(2, 1), (25, 48), (1000, 1)])
def test_versions_and_their_differences_match_dictionaries(monkeypatch, recent_count, batch_size):
    monkeypatch.setattr(block_map, "_BATCH_SIZE", 7)
    monkeypatch.setattr(block_map, "_MINIMUM_BATCH_SIZE", batch_size)
    monkeypatch.setattr(block_map, "_MINIMUM_RECENT_COUNT", recent_count)
    monkeypatch.setattr(block_map, "_MAXIMUM_RECENT_COUNT", recent_count)
    generator, versions = random.Random(3), [(BlockMap(HeldBlock), {})]
    for _ in range(150):
        table, expected = base = generator.choice(versions[-3:])
        keys = generator.choices(KEYS, k=generator.randrange(20))
        changes = [(key, create_block(generator, key)) for key in keys]
        table = table.apply_changes(changes)
        expected = {key: value for key, value in (expected | dict(changes)).items() if value}
        assert len(table) == len(list(table)) == len(expected)
        assert dict(table) == dict(table.iterate_items()) == expected
        assert set(filter(table.__contains__, [*KEYS, "", "path", "00"])) == expected.keys()
        assert table.mark_keys(KEYS) == [key in expected for key in KEYS]
        assert table.list_blocks(KEYS) == list(map(expected.get, KEYS))
        assert table == BlockMap(HeldBlock).apply_changes(expected.items())
        assert dict(table.create_view(Block).iterate_items()) == {
            key: Block(block.id, block.path, block.row_count) for key, block in expected.items()
        }
        assert set(table.iterate_large_blocks(5)) == {
            item for item in expected.values() if item.row_count
        }
        keys = generator.sample(sorted(expected), generator.choice([1, 2]) * len(expected) // 2)
        assert dict(table.select_items(keys)) == {key: expected[key] for key in keys}
        texts, prefix = generator.sample(TEXTS, 2), generator.choice(["", "t", "é"])
        assert dict(table.iterate_items(*texts, path_prefix=prefix)).keys() >= {
            key
            for key, block in expected.items()
            for text in texts
            if text in block.holders[0] or (text in block.path and block.path.startswith(prefix))
        }
        assert sorted(table.list_path_keys(set(texts))) == sorted(
            key for key, block in expected.items() if block.path in texts
        )
        for minimum in (0, 1):
            assert table.list_directories(minimum) == {
                x.path.rpartition("/")[0] for x in expected.values() if x.row_count >= minimum
            }
        other, known = generator.choice([base, generator.choice(versions)])
        assert list(table.compare_entries(other)) == list(table.compare_entries(other))
        assert sorted(table.compare_entries(other)) == [
            (key, known.get(key), expected.get(key))
            for key in sorted(known | expected)
            if known.get(key) != expected.get(key)
        ]
        buffers = [memoryview(bytes(view)) for view in table.columns.list_buffers()]
        assert dict(BlockMap(HeldBlock, BlockColumns.from_buffers(buffers, HeldBlock))) == expected
        versions.append((table.share_columns(other), expected))
        assert dict(versions[-1][0]) == expected


@pytest.mark.parametrize("recent_count", [2, 25, 1000])
def test_versions_of_a_key_set_match_sets(monkeypatch, recent_count):
    monkeypatch.setattr(key_sets, "_MAXIMUM_RECENT_COUNT", recent_count)
    generator, versions = random.Random(5), [(KeySet(KEYS[::3]), set(KEYS[::3]))]
    for _ in range(100):
        keys, expected = generator.choice(versions[-3:])
        changed = generator.choices(KEYS, k=generator.randrange(30))
        if generator.random() < 0.3:
            keys, expected = keys.add_packed(pack_ids(changed).tobytes()), expected.union(changed)
        else:
            changes = {key: generator.random() < 0.4 for key in changed}
            keys = keys.apply_changes(changes)
            expected = {key for key in KEYS if changes.get(key, key in expected)}
        assert sorted(keys) == unpack_ids(keys.pack_keys()) == sorted(expected)
        assert (len(keys), keys & set(changed)) == (len(expected), expected & set(changed))
        assert [key in keys for key in KEYS] == [key in expected for key in KEYS]
        assert keys.mark_members(pack_ids(KEYS)).tolist() == [key in expected for key in KEYS]
        versions.append((keys, expected))
