"""Known issues: each fault leaves the disks of a correct history.

journal/unobservable-changes.md has both histories. A refusal would pass each test.
"""

import pytest

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a correct history leaves the same disks"
)


@pytest.fixture
def january_path(workers):
    path = workers.write_plain_month(1)
    workers.commit_files()
    return path


def test_scan_omits_a_stray_file_of_an_old_disk(workers, january_path):
    workers.write_plain_month(1, value=9, name="b")
    assert workers.commit_files("ab") != [1, 9]


def test_scan_waits_for_a_correction_that_no_worker_has(workers, january_path):
    assert workers.commit_files(expect_rows=1) != [1]


def test_scan_refuses_parts_of_two_deliveries_with_the_row_count_of_one(workers, january_path):
    workers.write_plain_month(2, value=20)  # the file of 21 has not arrived
    workers.write_plain_month(3, value=30)
    assert workers.commit_files(expect_rows=3) != [1, 20, 30]


def test_equal_records_of_two_writers_count_twice_with_two_replicas(workers):
    workers.dataset.create(2, replica_count=2, worker_local_paths=True)
    for name in "ab":  # neither file has its replica yet
        workers.data[name].write_file("late.parquet", {"x": [1]})
    assert workers.commit_files("ab") != [1]


def test_new_file_of_a_silent_worker_refuses_a_job(workers, january_path):
    workers.write_plain_month(2, name="b")
    assert workers.find_uncommitted("a")


def test_removed_file_that_is_delivered_again_refuses_a_job(workers, january_path):
    workers.write_plain_month(2)
    workers.commit_files()
    january_path.unlink()
    workers.commit_files(remove=("month=1/*",), expect_rows=1)
    workers.write_plain_month(1)
    assert workers.find_uncommitted()
