"""The check for repeated rows under each row identity, on seeded deliveries."""

import numpy as np
import pyarrow as pa
import pytest
from scipy.stats import poisson

from fewround.columns.hashing import create_digest_column
from fewround.hash_index.index import compute_maximum_hash
from fewround.hash_index.repeats import choose_row_identity, count_collisions
from fewround.protocol.hash_samples import HASH_LIMIT
from tests.support.repeats import (
    CORRECT_DELIVERIES,
    compare_files,
    create_index,
    draw_distinct,
    find_repeated_files,
)


def name_files(directory, files):
    return {f"{directory}/{index}": values for index, values in enumerate(files)}


@pytest.mark.parametrize("kind", CORRECT_DELIVERIES)
@pytest.mark.parametrize("file_count", [12, 60])
def test_first_commit_is_accepted_and_chooses_none_only_if_most_rows_recur(kind, file_count):
    for seed in range(3):
        files = CORRECT_DELIVERIES[kind](np.random.default_rng(seed), file_count, 2000)
        share = 1 - (np.unique(files, return_counts=True)[1] == 1).sum() / (2000 * file_count)
        choice = choose_row_identity(create_index(name_files("a", files), seed, HASH_LIMIT - 1))
        assert choice == ("none" if share > 0.5 else "all_columns", pytest.approx(share, abs=0.15))
        assert (choice.repeated_share == 0) == (share == 0)
        assert compare_files({}, name_files("a", files), None, seed) == {}


def test_few_common_values_choose_none_although_the_sample_lacks_them():
    files = name_files("a", CORRECT_DELIVERIES["2e+00_values"](np.random.default_rng(0), 4, 10**5))
    assert choose_row_identity(create_index(files, 0, HASH_LIMIT // 1000)) == ("none", 1)


@pytest.mark.parametrize("kept_count", [0, 3, 4, 5])
@pytest.mark.parametrize("name", ["a/0", "a/2b", "a/merged"])
def test_compaction_of_neighbouring_files_of_common_values_is_found(kept_count, name):
    files = CORRECT_DELIVERIES["1e+02_values"](np.random.default_rng(0), 6, 3000)
    items = list(name_files("a", files).items())[1:]
    kept, new = dict(items[:kept_count]), dict(items[kept_count:])
    partners = compare_files(kept, new | {name: np.concatenate(files[2:5])}, "none")
    assert partners == {name: {"a/2", "a/3", "a/4"}}


@pytest.mark.parametrize("kind", CORRECT_DELIVERIES)
@pytest.mark.parametrize(("file_count", "new_count"), [(12, 1), (60, 30)])
def test_legitimate_repeats_are_accepted_without_an_identity(kind, file_count, new_count):
    for seed in range(3):
        files = CORRECT_DELIVERIES[kind](np.random.default_rng(seed), file_count, 2000)
        kept = [files[0][:5], *files[:-new_count]]
        assert find_repeated_files(kept, files[-new_count:], "none", salt=seed) == []


def test_first_commit_refuses_a_double_export():
    files = draw_distinct(np.random.default_rng(0), 4, 2000)
    doubled = name_files("a", [np.r_[files[0], files[0]], *files[1:]])
    assert compare_files({}, doubled, None) == {"a/0": {"a/0"}}
    leftover = name_files("a", [*files, np.r_[files[2][1000:], files[3][:500]]])
    assert compare_files({}, leftover, None) == {"a/4": {"a/2", "a/3"}}
    assert compare_files({}, leftover, "none") == {}


@pytest.mark.parametrize("duplicate_count", [0, 20])
@pytest.mark.parametrize("shared_count", [500, 1000, 1900])
@pytest.mark.parametrize("file_count", [2, 30])
def test_first_commit_refuses_a_partial_retry(file_count, shared_count, duplicate_count):
    files = draw_distinct(np.random.default_rng(0), file_count, 2000)
    files[0] = np.r_[files[0], files[0][:duplicate_count]]
    files[1][-shared_count:] = files[0][2000 - shared_count : 2000]
    assert compare_files({}, name_files("a", files), None) == {"a/0": {"a/1"}, "a/1": {"a/0"}}


@pytest.mark.parametrize("file_count", [2, 4])
def test_first_commit_accepts_aggregated_files_that_share_some_rows(file_count):
    values = np.random.default_rng(0).integers(30_000, size=(file_count, 3000))
    assert compare_files({}, name_files("a", map(np.unique, values)), None) == {}


@pytest.mark.parametrize("value_count", [10**3, 10**4, 10**5, 10**6])
@pytest.mark.parametrize("row_counts", [(2000, 2000), (100, 20_000), (5000, 5000, 5000)])
def test_first_commit_accepts_few_files_that_share_rows_by_chance(value_count, row_counts):
    for seed in range(10):
        generator = np.random.default_rng(seed)
        files = [generator.integers(value_count, size=count) for count in row_counts]
        assert compare_files({}, name_files("a", files), None, seed) == {}


@pytest.mark.parametrize("kind", sorted(CORRECT_DELIVERIES.keys() - {"2e+00_values"}))
def test_copy_of_a_file_is_found_in_any_data(kind):
    generator = np.random.default_rng(0)
    *kept, new = CORRECT_DELIVERIES[kind](generator, 12, 2000)
    copy = generator.permutation(kept[3])
    assert find_repeated_files(kept, [new, copy], "none") == [1]
    assert find_repeated_files([], [kept[3], new, copy], "none") == [0, 2]
    assert find_repeated_files([], [new, copy], "none", dropped=kept) == []


@pytest.mark.parametrize("kept_count", [0, 3, 5])
@pytest.mark.parametrize("directory", ["a", "b"])
def test_compaction_of_a_directory_of_common_values_is_found(kept_count, directory):
    files = CORRECT_DELIVERIES["1e+02_values"](np.random.default_rng(0), 8, 3000)
    items, merged = list(name_files("a", files[:5]).items()), np.concatenate(files[:5])
    kept, new = name_files("c", files[5:]) | dict(items[:kept_count]), dict(items[kept_count:])
    partners = compare_files(kept, new | {f"{directory}/merged": merged}, "none")
    assert partners[f"{directory}/merged"] == dict(items).keys()
    assert not compare_files(kept, new | {f"{directory}/merged": (merged + 1) % 100}, "none")


def test_rewrite_of_a_directory_of_common_values_is_found_until_its_inputs_are_removed():
    files = CORRECT_DELIVERIES["1e+02_values"](np.random.default_rng(0), 6, 3000)
    parts = np.split(np.concatenate(files), 4)
    assert find_repeated_files(files, parts, "none") == [0, 1, 2, 3]
    assert find_repeated_files([], parts, "none", dropped=files) == []


def test_any_repeated_row_is_found_among_distinct_rows():
    *kept, new = draw_distinct(np.random.default_rng(0), 100, 2000)
    assert find_repeated_files(kept, [new]) == []
    assert find_repeated_files(kept, [new, kept[3][:1000]]) == [1]
    assert find_repeated_files(kept, [np.r_[new, kept[7][:1]]]) == [0]
    assert find_repeated_files(kept, [np.r_[new, new[:1]]]) == [0]
    assert find_repeated_files(kept, [new[:1001], new[1000:]]) == [0, 1]


@pytest.mark.parametrize("written_count", [1, 200, 399])
def test_overwrite_is_found_from_its_start_to_its_end(written_count):
    generator = np.random.default_rng(0)
    files = draw_distinct(generator, 400, 300)
    new = np.split(generator.permutation(np.concatenate(files)), 400)
    kept, dropped = files[written_count:], files[:written_count]
    assert find_repeated_files(kept, new[:written_count], dropped=dropped)
    assert find_repeated_files([], new, dropped=files) == []


@pytest.mark.parametrize("new_count", [1, 25])
def test_stated_row_count_is_found(new_count):
    """The dataset has 4 million rows, so 0.1 sqrt(N) is 200."""
    files = draw_distinct(np.random.default_rng(0), 50, 80_000)
    files[-1][:200] = files[0][:200]
    for salt in range(5):
        repeated = find_repeated_files(files[:-new_count], files[-new_count:], salt=salt)
        assert repeated == [new_count - 1]


@pytest.mark.parametrize("row_count", [1, 3, 40])
@pytest.mark.parametrize("kept_count", [0, 3])
def test_small_file_is_found_inside_a_large_new_one(row_count, kept_count):
    """One row in 15 is sampled."""
    files = draw_distinct(np.random.default_rng(0), 3, 1_300_000)
    files = [files[0], files[1], files[2][:row_count], files[2]]
    for salt in range(3):
        repeated = find_repeated_files(files[:kept_count], files[kept_count:], salt=salt)
        assert 3 - kept_count in repeated


@pytest.mark.parametrize("row_count", [10**4, 10**7, 4 * 10**10, 2 * 10**11])
def test_collisions_alone_refuse_at_most_one_first_commit_in_a_million(row_count):
    maximum_hash = compute_maximum_hash(row_count)
    pair_count = (row_count * maximum_hash // HASH_LIMIT) ** 2 // 2
    collision_count = count_collisions(pair_count, maximum_hash)
    assert poisson.sf(collision_count, pair_count / maximum_hash) < 1e-6
    assert collision_count < 10


@pytest.mark.parametrize("row_count", [1, 10**4, 10**7, 4 * 10**10, 2**53])
def test_sample_has_ten_of_the_rows_that_move_an_estimate(row_count):
    rate = (compute_maximum_hash(row_count) + 1) / HASH_LIMIT
    assert rate == 1 or rate * 0.1 * row_count**0.5 > 9.99


def test_text_has_the_digest_of_its_integer_and_of_no_other():
    numbers = [0, 7, -7, 10**18, 2**63 - 1, -(2**63)]
    column = create_digest_column(pa.array(map(str, numbers)))
    assert column.values.view(np.int64).tolist() == numbers
    texts = ["", "-", ".0", "-.0", "7.1", "7.", "7a", " 7", "7-", str(2**64 + 7), "7", "0"]
    texts += ["07", "7.0", "-0", "00", "-07", "-7"]
    assert len(set(create_digest_column(pa.array(texts)).values.tolist())) == len(texts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a sample of rows is compared")
def test_few_repeated_rows_among_many_new_ones_are_found():
    kept = np.arange(1_000_000)
    new = np.concatenate([len(kept) + np.arange(90_000), kept[::250_000]])
    for salt in range(10):
        assert find_repeated_files([kept], [new], salt=salt) == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="distinct records can be equal")
def test_first_commit_refuses_rows_that_a_retried_task_wrote_twice_in_one_file():
    (rows,) = draw_distinct(np.random.default_rng(0), 1, 10_000)
    assert compare_files({}, {"a/0": np.r_[rows, rows[:200]]}, None)
