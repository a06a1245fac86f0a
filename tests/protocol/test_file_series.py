import pytest

from fewround.protocol.file_series import compute_series_key, group_series

UUIDS = [f"{digit * 8}-1234-2019-9abc-{digit * 12}" for digit in "abcd"]


def list_series(paths):
    return [[paths[index] for index in series] for series in group_series(paths)]


@pytest.mark.parametrize(
    "template",
    [
        "month=2023-{month:02d}/part-000-0000{cohort}.parquet",
        "year=2023/month={month}/part-{cohort}.parquet",
        "region=R1{cohort}/period=2023{month:02d}/data.parquet",
        "2023/{month:02d}/{cohort}.parquet",
        "claims_2023-{month:02d}-01_part{cohort}.parquet",
    ],
)
def test_a_series_has_one_cohort_in_the_order_of_its_months(template):
    expected = [[template.format(month=m, cohort=c) for m in (9, 10, 11)] for c in (0, 1)]
    assert list_series(sorted(path for series in expected for path in series)) == expected


def test_random_identifiers_do_not_divide_a_series():
    paths = [
        f"month=2023-0{1 + index // 2}/part-0000{index % 2}-{name}.c000.snappy.parquet"
        for index, name in enumerate(UUIDS)
    ]
    assert list_series(paths) == [paths[::2], paths[1::2]]


def test_files_with_equal_keys_are_matched_by_their_rank_in_the_period():
    paths = [f"month=2023-0{1 + index // 2}/{name}.parquet" for index, name in enumerate(UUIDS)]
    assert list_series(paths) == [paths[::2], paths[1::2]]


def test_files_without_a_period_are_one_series():
    paths = ["part-000-02019.parquet", "part-000-00001.parquet"]
    assert compute_series_key(paths[0]) == ""
    assert list_series(paths) == [paths[::-1]]


def test_the_ranges_of_one_file_stay_adjacent_and_in_order():
    paths = ["month=2023-02/a", "month=2023-01/a", "month=2023-02/a", "month=2023-01/a"]
    assert group_series(paths) == [[1, 3, 0, 2]]
