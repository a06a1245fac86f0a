"""`KeyIndex` against a set of records."""

import random
from collections import Counter

from fewround.key_index import KeyIndex


def test_random_changes_agree_with_a_set():
    generator, index, expected = random.Random(0), KeyIndex(2), set()
    keys = [bytes(8), b"\xff" * 8, *(generator.randbytes(8) for _ in range(400))]
    for size in [300, *(generator.choice([0, 1, 3, 40]) for _ in range(60))]:
        removed = generator.sample(sorted(expected), min(len(expected), generator.randrange(4)))
        added = {generator.choice(keys) + bytes([generator.randrange(3), 0]) for _ in range(size)}
        previous, previous_records, added = index, sorted(expected), sorted(added - expected)
        index = index.remove_records(b"".join(removed)).add_records(b"".join(added))
        expected = expected.difference(removed).union(added)

        assert (sorted(index), len(index)) == (sorted(expected), len(expected))
        assert sorted(previous) == previous_records
        assert {key + value for key in keys for value in index.find_values(key)} == expected
        counts = Counter(record[:8] for record in expected)
        repeated = sorted({record[:8] for record in added if counts[record[:8]] > 1})
        assert index.find_repeated_keys(b"".join(added)) == repeated
