"""The statistical tests for repeated rows, on seeded deliveries."""

import numpy as np
import pyarrow as pa
import pytest

from fewround.columns.hashing import create_digest_column
from fewround.datasets.hash_index import compute_maximum_hash
from fewround.protocol.hash_samples import HASH_LIMIT
from tests.support.repeats import CORRECT_DELIVERIES, draw_distinct, find_repeated_files


@pytest.mark.parametrize("kind", CORRECT_DELIVERIES)
@pytest.mark.parametrize(("file_count", "new_count"), [(12, 12), (12, 1), (60, 60), (60, 30)])
def test_legitimate_repeats_are_accepted(kind, file_count, new_count):
    for seed in range(3):
        files = CORRECT_DELIVERIES[kind](np.random.default_rng(seed), file_count, 2000)
        kept_count = file_count - new_count
        assert find_repeated_files(files[:kept_count], files[kept_count:], seed) == []


@pytest.mark.parametrize("kind", sorted(CORRECT_DELIVERIES.keys() - {"2e+00_values"}))
def test_copy_of_a_file_is_found_in_any_data(kind):
    generator = np.random.default_rng(0)
    *kept, new = CORRECT_DELIVERIES[kind](generator, 12, 2000)
    assert find_repeated_files(kept, [new, generator.permutation(kept[3])], 0) == [1]


@pytest.mark.parametrize(
    "kind", ["distinct", "1e+04_values", "1e+06_values", "skewed", "by_region", "adjacent_twins"]
)
def test_part_of_a_file_is_found_among_chance_repeats(kind):
    *kept, new = CORRECT_DELIVERIES[kind](np.random.default_rng(0), 100, 2000)
    assert find_repeated_files(kept, [new, kept[3][:1000]], 0) == [1]
    assert find_repeated_files(kept, [np.r_[kept[1], kept[7]], new], 0) == [0]


@pytest.mark.parametrize("kept_count", [0, 1])
def test_second_month_is_a_copy_only_if_rows_have_an_identifier(kept_count):
    months = CORRECT_DELIVERIES["policy_months"](np.random.default_rng(0), 2, 2000)
    kept, new = months[:kept_count], months[kept_count:]
    assert find_repeated_files(kept, new, 0) == []
    assert find_repeated_files(kept, new, 0, kind="integer") != []


def test_run_of_renewed_policies_is_accepted_and_can_be_restated():
    files = CORRECT_DELIVERIES["adjacent_twins"](np.random.default_rng(0), 40, 2000)
    files[-1] = np.r_[files[-1][:400], files[0][:1600]]
    assert find_repeated_files([], files, 0) == []
    assert find_repeated_files(files[:-1], [files[-1][1:]], 0, dropped=files[-1:]) == []


@pytest.mark.parametrize("kind", ["distinct", "adjacent_twins", "1e+06_values"])
def test_unfinished_overwrite_is_found(kind):
    generator = np.random.default_rng(0)
    files = CORRECT_DELIVERIES[kind](generator, 20, 2000)
    new = np.split(generator.permutation(np.concatenate(files)), 20)
    assert len(find_repeated_files(files[10:], new[:10], 0, dropped=files[:10])) == 10
    assert find_repeated_files([], new, 0, dropped=files) == []


@pytest.mark.parametrize("written_count", [1, 399])
def test_overwrite_of_many_files_is_found_at_its_start_and_its_end(written_count):
    generator = np.random.default_rng(0)
    files = CORRECT_DELIVERIES["adjacent_twins"](generator, 400, 300)
    new = np.split(generator.permutation(np.concatenate(files)), 400)[:written_count]
    assert find_repeated_files(files[written_count:], new, 0, dropped=files[:written_count])


@pytest.mark.parametrize("common_count", [985, 1000])
def test_cluster_of_files_with_common_values_is_accepted(common_count):
    generator = np.random.default_rng(0)
    files = CORRECT_DELIVERIES["adjacent_twins"](generator, 200, 1000)
    for file in files[:10]:
        file[:common_count] = -generator.permutation(1500)[:common_count]
    assert find_repeated_files([], files, 0) == []


def test_file_that_repeats_its_own_rows_is_found_among_distinct_rows():
    *kept, new = draw_distinct(np.random.default_rng(0), 4, 2000)
    assert find_repeated_files(kept, [np.r_[new, new]], 0) == [0]
    assert find_repeated_files(kept, [np.r_[new, new[:50]]], 0) == []
    assert find_repeated_files(kept, [np.r_[new, new[:50]]], 0, kind="integer") == [0]
    assert find_repeated_files([], [np.r_[new, new[:1]]], 0, has_key=True) == [0]


@pytest.mark.parametrize("kind", ["float", "integer"])
@pytest.mark.parametrize("kept_count", [0, 3])
def test_few_duplicates_disable_no_check(kind, kept_count):
    files = [np.r_[x, x[:2]] for x in draw_distinct(np.random.default_rng(0), 4, 4000)]
    kept, (*others, last) = files[:kept_count], files[kept_count:]
    assert find_repeated_files(kept, [*others, last], 0, kind=kind) == []
    for repeated in (last, files[0][:2000]):
        new = [*others, np.r_[last, repeated]]
        assert len(others) in find_repeated_files(kept, new, 0, kind=kind)


@pytest.mark.parametrize("kept_count", [0, 3, 4])
def test_compaction_of_common_values_is_found_beside_new_inputs(kept_count):
    files = CORRECT_DELIVERIES["1e+02_values"](np.random.default_rng(0), 5, 3000)
    kept, new = files[:kept_count], files[kept_count:]
    merged = np.concatenate([*new, *kept[:2]] if kept else new[2:])  # adjacent by path
    assert find_repeated_files(kept, [*new, merged], 0) == [len(new)]
    assert find_repeated_files(kept, [*new, (merged + 1) % 100], 0) == []


def test_overlap_that_duplicates_within_files_explain_is_accepted():
    """As in freMTPL2 without its identifier, where runs of policies recur."""
    files = [np.r_[x, x[:10]] for x in draw_distinct(np.random.default_rng(0), 40, 3000)]
    files[-1][:1000] = files[0][1000:2000]
    assert find_repeated_files([], files, 0) == []
    assert find_repeated_files([], files, 0, kind="integer") == [0, 39]


def test_reshuffle_of_many_files_is_found_in_a_first_commit():
    generator = np.random.default_rng(0)
    files = draw_distinct(generator, 2000, 100)
    overwritten = np.split(generator.permutation(np.concatenate(files)), 2000)[:1000]
    assert len(find_repeated_files([], overwritten + files[1000:], 0)) > 1900


@pytest.mark.parametrize(
    ("has_key", "new_count", "row_count"), [(False, 1, 200), (True, 25, 200), (False, 25, 1200)]
)
def test_stated_row_count_is_found(has_key, new_count, row_count):
    """The dataset has 4 million rows, so 0.1 sqrt(N) is 200."""
    files = draw_distinct(np.random.default_rng(0), 50, 80_000)
    files[-1][:row_count] = files[0][:row_count]
    for salt in range(5):
        repeated = find_repeated_files(files[:-new_count], files[-new_count:], salt, has_key)
        assert repeated == [new_count - 1]


@pytest.mark.parametrize(("has_key", "row_count"), [(True, 1), (False, 3), (False, 40)])
@pytest.mark.parametrize("kept_count", [0, 3])
def test_small_file_is_found_inside_a_large_new_one(has_key, row_count, kept_count):
    """One row in 15 is sampled."""
    files = draw_distinct(np.random.default_rng(0), 3, 1_300_000)
    files = [files[0], files[1], files[2][:row_count], files[2]]
    for salt in range(3):
        repeated = find_repeated_files(files[:kept_count], files[kept_count:], salt, has_key)
        assert 3 - kept_count in repeated


@pytest.mark.parametrize("kind", CORRECT_DELIVERIES)
def test_small_files_of_recurring_rows_are_accepted(kind):
    files = CORRECT_DELIVERIES[kind](np.random.default_rng(0), 12, 2000)
    assert find_repeated_files([files[0][:5], *files[1:6]], files[6:], 0) == []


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
