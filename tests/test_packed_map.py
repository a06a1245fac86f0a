"""`PackedMap` against a dictionary, over seeded random changes."""

import random

from fewround import packed_map
from fewround.packed_map import PackedMap

TEXTS = ["", "a", "line\nbreak", "tab\tand\\", '"quoted"', "é€", "\n7\t"]


def test_versions_and_their_differences_match_dictionaries(monkeypatch):
    monkeypatch.setattr(packed_map, "_BATCH_SIZE", 7)
    monkeypatch.setattr(packed_map, "_CACHED_CHANGE_COUNT", 30)
    # Few buckets, so that each has many entries.
    monkeypatch.setattr(packed_map, "crc32", lambda prefix: sum(prefix) % 7 * 1031)
    generator, versions = random.Random(3), [(PackedMap(list[str]), {})]
    for _ in range(300):
        table, expected = base = generator.choice(versions[-3:])
        changes = [
            (key, generator.choice([None, [key], [key, text], [text, key], [text]]))
            for _ in range(generator.randrange(20))
            for key, text in [(str(generator.randrange(150)), generator.choice(TEXTS))]
        ]
        table = table.apply_changes(changes)
        expected = {key: value for key, value in (expected | dict(changes)).items() if value}
        assert len(table) == len(expected)
        assert dict(table) == dict(table.iterate_items()) == expected
        assert {str(number) for number in range(150) if str(number) in table} == expected.keys()
        assert table == PackedMap(list[str]).apply_changes(expected.items())
        keys = generator.sample(sorted(expected), generator.choice([1, 2]) * len(expected) // 2)
        assert dict(table.select_items(keys)) == {key: expected[key] for key in keys}
        text = generator.choice(TEXTS)
        assert {key for key in expected if text in expected[key][0]} <= {
            key for key, _ in table.iterate_items(text)
        }
        other, known = generator.choice([base, generator.choice(versions)])
        assert list(table.compare_entries(other)) == list(table.compare_entries(other))
        assert sorted(table.compare_entries(other)) == [
            (key, known.get(key), expected.get(key))
            for key in sorted(known | expected)
            if known.get(key) != expected.get(key)
        ]
        versions.append((table.share_buckets(other), expected))
        assert dict(versions[-1][0]) == expected
