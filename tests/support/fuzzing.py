"""Helpers of the seeded fuzz tests. `FUZZ_SCALE=100 pytest` runs 100 times as many cases."""

import copy
import os
from collections import defaultdict


def scale_count(count):
    return count * int(os.environ.get("FUZZ_SCALE", "1"))


JSON_VALUES = (None, True, "", "x", "auto", -1, 0, 1, 0.5, 1e300, 2**63, [], [0], [None], {})


def list_paths(value, path=()):
    """Yield the path of every value in a JSON document."""
    keys = value if isinstance(value, dict) else range(len(value) if type(value) is list else 0)
    for key in keys:
        yield (*path, key)
        yield from list_paths(value[key], (*path, key))


def damage_document(document, path, replacement):
    """Return a copy with `replacement` at `path`. An ellipsis deletes the value."""
    container = damaged = copy.deepcopy(document)
    for key in path[:-1]:
        container = container[key]
    if replacement is ...:
        del container[path[-1]]
    else:
        container[path[-1]] = replacement
    return damaged


def draw_edits(document, count, generator):
    """Yield a path and a replacement. Each field is as likely, however long its lists are."""
    fields = defaultdict(list)
    for path in list_paths(document):
        fields[tuple(key for key in path if isinstance(key, str)), len(path)].append(path)
    for _ in range(scale_count(count)):
        path = generator.choice(generator.choice(list(fields.values())))
        yield path, generator.choice((*JSON_VALUES, ...))


def mutate_text(text, fragments, generator):
    """Replace a few characters of `text`, which may be bytes, by one or two of `fragments`."""
    for _ in range(generator.randint(1, 2)):
        index = generator.randrange(len(text) + 1)
        text = text[:index] + generator.choice(fragments) + text[index + generator.randint(0, 3) :]
    return text
