"""The LRU cache against a list."""

import random

from fewround.lru import LruCache


def test_cache_agrees_with_a_list_in_order_of_use():
    generator, cache, expected = random.Random(1), LruCache(20, len), []
    for _ in range(5000):
        key, operation = generator.randrange(12), generator.choice(["get", "peek", "put", "remove"])
        value = dict(expected).get(key)
        others = [item for item in expected if item[0] != key]
        if operation == "put":
            value = "x" * generator.choice([0, 1, 3, 8, 20, 21])
            cache.put_value(key, value)
            expected = others + [(key, value)] * (len(value) <= 20)
            while sum(len(text) for _, text in expected) > 20:
                del expected[0]
        elif operation == "remove":
            assert cache.pop_value(key) == value
            expected = others
        else:
            assert cache.get_value(key, counts_as_use=operation == "get") == value
            if operation == "get" and value is not None:
                expected = [*others, (key, value)]
        assert cache.list_keys() == [key for key, _ in expected]
        assert cache.used_size == sum(len(text) for _, text in expected)
