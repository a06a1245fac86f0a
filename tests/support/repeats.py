"""Deliveries as arrays of row values, checked for repeats without files or workers."""

import numpy as np

from fewround.hash_index.index import Comparison, HashIndex, compute_maximum_hash
from fewround.hash_index.repeats import find_repeats
from fewround.hash_index.runs import HashRun
from fewround.hash_index.search import KeptHashSearch
from fewround.hash_index.small_files import (
    compute_small_row_limit,
    list_search_hashes,
    list_unindexed_hashes,
    plan_hash_search,
)
from fewround.passes.row_hashes import sample_row_hashes
from fewround.protocol.block_table import Block
from fewround.protocol.hash_samples import HashSettings
from fewround.protocol.rows import Batch, Column


def sample_files(files, salt, maximum_hash, search_hashes=()):
    """Return the sample of each file, which has one number for each row."""
    batches = {
        name: Batch(
            "",
            0,
            len(values),
            {"value": Column("float" if values.dtype.kind == "f" else "integer", values)},
            ["value"],
        )
        for name, values in files.items()
    }
    return {
        name: sample_row_hashes(batch, HashSettings(salt, ()), maximum_hash, search_hashes)[0]
        for name, batch in batches.items()
    }


def create_index(files, salt, maximum_hash):
    """Return the index of `files`. A file's name is its id and its path."""
    samples = sample_files(files, salt, maximum_hash)
    blocks = [Block(name, name, len(values)) for name, values in files.items()]
    run = HashRun.from_samples(blocks, list(samples.values()), maximum_hash)
    return HashIndex(maximum_hash, (run,) if files else ())


def create_comparison(committed, kept, new, dropped, salt):
    """Return the comparison of the files `new` with `committed`: `kept` and `dropped`."""
    maximum_hash = committed.maximum_hash
    row_limit = compute_small_row_limit(maximum_hash)
    index = create_index(new, salt, maximum_hash)
    search_hashes = np.sort(
        np.concatenate([list_search_hashes(x, maximum_hash, row_limit) for x in (committed, index)])
    )
    search = plan_hash_search(search_hashes, maximum_hash, sum(map(len, new.values())), len(new))
    found = list_unindexed_hashes(sample_files(new, salt, *search).values(), maximum_hash)
    blocks = {name: Block(name, name, len(rows)) for name, rows in (kept | new).items()}
    kept_search = KeptHashSearch(committed, set(dropped))
    kept_search.add_samples(sample_files(new, salt, maximum_hash).values())
    kept_hashes = kept_search.found_hashes
    return Comparison(blocks, committed, set(dropped), index, row_limit, found, kept_hashes)


def compare_files(kept, new, identity, salt=0, dropped=None):
    """Return the result of `find_repeats` for files by path."""
    maximum_hash = compute_maximum_hash(sum(map(len, [*kept.values(), *new.values()])))
    committed = create_index(kept | (dropped or {}), salt, maximum_hash)
    return find_repeats(create_comparison(committed, kept, new, dropped or {}, salt), identity)


def find_repeated_files(kept, new, identity="all_columns", *, salt=0, dropped=()):
    """Return the indices in `new` of the refused files, which all have one directory."""
    kept = {f"kept-{index:05}": values for index, values in enumerate(kept)}
    new = {str(index): values for index, values in enumerate(new)}
    dropped = {f"old-{index}": values for index, values in enumerate(dropped)}
    return sorted(map(int, compare_files(kept, new, identity, salt, dropped)))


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
