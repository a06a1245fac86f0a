import random

import pytest

from fewround.coordinator.core import compact_dict


@pytest.mark.parametrize("recent_count", [0, 5, 1000])
def test_random_updates_equal_those_of_a_dictionary(monkeypatch, recent_count):
    monkeypatch.setattr(compact_dict, "_MAXIMUM_RECENT_COUNT", recent_count)
    generator, table, expected = random.Random(recent_count), compact_dict.CompactDict(), {}
    keys = [0, 2**63, 2**64 - 2, 2**64 - 1, *(generator.getrandbits(64) for _ in range(36))]
    for _ in range(300):
        values = generator.choice([[None], [None, ("a", "b"), ("c", "d")], [("a",), "b"]])
        sample = generator.choices(keys, k=generator.choice([0, 1, 4, 100]))
        items = [(key, generator.choice(values)) for key in sample]
        table.set_values(items)
        expected.update(items)
        assert table.list_values(keys) == list(map(expected.get, keys))
        assert list(map(table.get_value, keys)) == list(map(expected.get, keys))
