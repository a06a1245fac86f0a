"""Deliveries as arrays of row values, checked for repeats without files or workers."""

import numpy as np

from fewround.datasets.hash_index import HashIndex, compute_maximum_hash
from fewround.datasets.repeats import find_repeats
from fewround.datasets.small_files import (
    add_found_hashes,
    list_search_hashes,
    list_small_ids,
    plan_hash_search,
)
from fewround.passes.row_hashes import sample_row_hashes
from fewround.protocol.hash_samples import HashSettings
from fewround.protocol.rows import Batch, Column
from fewround.store.records import HeldBlock


def find_repeated_files(kept, new, salt, has_key=False, *, dropped=(), kind="float"):
    """Return the indices in `new` of the refused files. A file has one number for each row.

    Distinct numbers count as an identifier if `kind` is "integer".
    """
    files = {f"kept-{index:05}": values for index, values in enumerate(kept)}
    files |= {str(index): values for index, values in enumerate(new)}
    maximum_hash = compute_maximum_hash(sum(map(len, files.values())))
    indexes = [{}, {}]
    blocks = {name: HeldBlock(name, name, len(values), ()) for name, values in files.items()}

    def sample_file(values, limit=maximum_hash, search_hashes=()):
        batch = Batch("", 0, len(values), {"value": Column(kind, values)}, ["value"])
        return sample_row_hashes(batch, HashSettings(salt, ()), limit, search_hashes)

    search_hashes = list_search_hashes(
        [sample_file(files[key]) for key in list_small_ids(blocks, maximum_hash)]
    )
    search = plan_hash_search(search_hashes, maximum_hash, sum(map(len, new)), len(new))
    for name, values in (files | {f"old-{n}": values for n, values in enumerate(dropped)}).items():
        indexes[name.isdecimal()][name] = sample_file(values, *search * name.isdecimal())
    indexes[1] = add_found_hashes(indexes[1], search_hashes, maximum_hash)
    indexes = [HashIndex.from_samples(samples, maximum_hash) for samples in indexes]
    return sorted(map(int, find_repeats(blocks, *indexes, has_key)))


def draw_distinct(generator, file_count, row_count):
    return list(generator.integers(2**62, size=(file_count, row_count)))


def draw_uniform(value_count):
    return lambda generator, *shape: list(generator.integers(value_count, size=shape))


def draw_skewed(generator, file_count, row_count):
    return list(generator.zipf(1.1, (file_count, row_count)))


def draw_by_region(generator, file_count, row_count):
    """Three files share each region's values."""
    regions = generator.permutation(file_count) // 3
    return [
        region * 10**9 + generator.integers(20 * row_count, size=row_count) for region in regions
    ]


def draw_adjacent_twins(generator, file_count, row_count):
    """In a sorted table, 5% of the rows equal the row before."""
    values = np.cumsum(generator.random(file_count * row_count) > 0.05)
    return np.split(values, file_count)


def draw_policy_months(generator, file_count, row_count):
    """A file is a month. 3% of the policies are replaced each month, and 0.5% have a claim."""
    policies, files = generator.integers(2**60, size=row_count), []
    for _ in range(file_count):
        is_replaced = generator.random(row_count) < 0.03
        policies = np.where(is_replaced, generator.integers(2**60, size=row_count), policies)
        files.append(2 * policies + (generator.random(row_count) < 0.005))
    return files


def draw_sharded_policy_months(generator, file_count, row_count):
    shards = [draw_policy_months(generator, file_count // 4, row_count) for _ in range(4)]
    return [file for month in zip(*shards, strict=True) for file in month]


CORRECT_DELIVERIES = {
    "distinct": draw_distinct,
    **{f"{count:.0e}_values": draw_uniform(int(count)) for count in (2, 1e2, 1e4, 1e6, 1e8, 1e10)},
    "skewed": draw_skewed,
    "by_region": draw_by_region,
    "adjacent_twins": draw_adjacent_twins,
    "policy_months": draw_policy_months,
    "sharded_policy_months": draw_sharded_policy_months,
}
