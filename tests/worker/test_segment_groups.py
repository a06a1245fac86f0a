"""Which rows form a segment, and which core packs them."""

import random
from itertools import chain
from types import SimpleNamespace

import numpy as np
import pytest

from fewround.blocks.records import BlockFile
from fewround.passes.segment_selection import RemainingRows
from fewround.protocol.messages import count_rows
from fewround.protocol.schema import encode_schema
from fewround.worker.segments.compaction import list_fragmented_ranges
from fewround.worker.segments.groups import divide_among_cores, group_ranges
from fewround.worker.segments.records import Choice

GROUP_ROW_COUNT = 2**20


def create_files(row_counts_by_path, column_names=("x",)):
    """Return a file for each block id, which is its path."""
    return {
        path: [
            BlockFile(
                path,
                (0, 0, 0, 0, 0),
                b"",
                path,
                (),
                column_names,
                (*range(0, row_count, GROUP_ROW_COUNT), row_count),
                None,
                encode_schema({}),
            )
        ]
        for path, row_count in row_counts_by_path.items()
    }


def create_months(cohort_count, row_count, months=range(24), **options):
    paths = (
        f"month={2020 + month // 12}-{month % 12 + 1:02d}/part-{cohort:02d}.parquet"
        for month in months
        for cohort in range(cohort_count)
    )
    return create_files(dict.fromkeys(paths, row_count), **options)


def list_ranges(files):
    return [(path, 0, copies[0].stop) for path, copies in files.items()]


def list_cohorts(ranges):
    return {block_id.partition("/")[2] for block_id, _, _ in ranges}


@pytest.mark.parametrize("is_replica", [False, True])
def test_a_segment_has_whole_series_and_a_replica_has_one(is_replica):
    files = create_months(17, 10**6)
    groups = group_ranges(list_ranges(files), files.get, is_replica)
    assert all(len(group) == 24 * len(list_cohorts(group)) for group in groups)
    assert len(groups) == 17 if is_replica else 3 <= len(groups) <= 17


@pytest.mark.parametrize(
    ("file_count", "row_count", "is_replica", "group_count"),
    [(4, 10**6, True, 4), (4, 10**6, False, 1), (4, 10**5, True, 1), (60, 10**6, True, 4)],
)
def test_replicas_of_a_nights_series_are_apart_since_their_owners_differ(
    file_count, row_count, is_replica, group_count
):
    files = create_months(file_count, row_count, range(1))
    groups = group_ranges(list_ranges(files), files.get, is_replica)
    assert len(groups) == group_count
    assert sorted(chain(*groups)) == sorted(list_ranges(files))


@pytest.mark.parametrize(
    ("segment_count", "is_replica", "is_joined"),
    [(20, False, True), (20, True, False), (70, True, True)],
)
def test_small_replicas_are_joined_only_once_they_are_many(segment_count, is_replica, is_joined):
    files = create_months(segment_count, 10**6, range(1))
    records = (SimpleNamespace(sources=(x,), merged_row_count=10**6) for x in list_ranges(files))
    choices = [Choice(record, np.ones(1, np.bool_)) for record in records]
    assert len(list_fragmented_ranges(choices, files.get, 1, is_replica)) == is_joined * len(files)


def test_files_with_other_columns_form_other_segments():
    files = create_months(3, 1000, range(12))
    files |= create_months(3, 1000, range(12, 24), column_names=("x", "late"))
    assert [len(group) for group in group_ranges(list_ranges(files), files.get)] == [36, 36]


def test_cores_get_the_same_fraction_of_each_large_month():
    files = create_months(1, 16 * GROUP_ROW_COUNT)
    parts = divide_among_cores(list_ranges(files), files.get, 4)
    starts = range(0, 16 * GROUP_ROW_COUNT, 4 * GROUP_ROW_COUNT)
    assert [{rows[1] for rows in part} for part in parts] == [{start} for start in starts]


@pytest.mark.parametrize("seed", range(30))
def test_parts_and_groups_have_each_row_once_and_balance_the_cores(seed):
    generator = random.Random(seed)
    files = create_months(generator.randint(1, 9), generator.choice([10**5, 10**6, 10**7]))
    sizes = (generator.randint(1, 10 ** generator.randint(1, 7)) for _ in range(seed % 9))
    files |= create_files({f"other-{index}": size for index, size in enumerate(sizes)})
    ranges, core_count = list_ranges(files), generator.randint(1, 8)
    generator.shuffle(ranges)
    parts = divide_among_cores(ranges, files.get, core_count)
    packed = list(chain(*(group for part in parts for group in group_ranges(part, files.get))))
    remaining = RemainingRows(ranges)
    remaining.remove_ranges(packed)
    assert (count_rows(packed), remaining.list_ranges()) == (count_rows(ranges), ())
    share = count_rows(ranges) / core_count
    assert max(map(count_rows, parts)) <= 1.25 * share + GROUP_ROW_COUNT
