"""The search for repeated rows, with sets of all rows: the oracle of the hash index."""

from collections import Counter, defaultdict
from itertools import accumulate, product
from posixpath import dirname

from fewround.hash_index.equal_files import MINIMUM_DISTINCT_ROWS
from tests.support.repeats import sample_files


def compare_all_rows(kept, new, identity, salt, maximum_hash):
    """Return the new files that must be refused, and the partners of those that may be."""
    files = kept | new
    samples = sample_files(files, salt, maximum_hash)
    rows = {name: Counter(values.tolist()) for name, values in files.items()}
    is_tested = {
        name: identity != "none" or samples[name].residue_mask.bit_count() >= MINIMUM_DISTINCT_ROWS
        for name in new
    }
    partners = defaultdict(set)
    for outputs, inputs in _list_equal_groups(rows, kept, new):
        if any(map(is_tested.get, outputs)):
            for output in outputs:
                partners[output] |= inputs
    required = set(partners)
    if identity != "none":
        for name in new:
            hashes = set(samples[name].hashes.tolist())
            for other in files.keys() - {name}:
                if not rows[name].keys().isdisjoint(rows[other]):
                    partners[name].add(other)
                if not hashes.isdisjoint(samples[other].hashes.tolist()):
                    required.add(name)
            if len(rows[name]) < len(new[name]):
                partners[name].add(name)
            if (samples[name].counts > 1).any():
                required.add(name)
    return required, dict(partners)


def _list_equal_groups(rows, kept, new):
    """Yield each group of new files with each other group that has the same rows."""

    def list_directories(names):
        directories = defaultdict(set)
        for name in names:
            directories[dirname(name)].add(name)
        return list(directories.values())

    def count_rows(names):
        return sum(map(rows.get, names), Counter())

    groups = [{name} for name in rows]
    groups += [group for names in (kept, new, rows) for group in list_directories(names)]
    totals = list(map(count_rows, groups))
    for outputs in [{name} for name in new] + list_directories(new):
        total = count_rows(outputs)
        for inputs, other_total in zip(groups, totals, strict=True):
            if outputs.isdisjoint(inputs) and other_total == total:
                yield outputs, inputs
    for directory in list_directories(rows):
        by_path = sorted(directory)
        by_size = sorted(by_path, key=lambda name: rows[name].total())
        for output, order in product(directory & new.keys(), (by_path, by_size)):
            names = [name for name in order if name != output]
            for start in range(len(names)):
                for stop, total in enumerate(accumulate(map(rows.get, names[start:])), start + 1):
                    if total == rows[output]:
                        yield {output}, set(names[start:stop])
                    if total.total() >= rows[output].total():
                        break
