"""The further copies of a small worker-local file that need no row count."""

import shutil

from fewround.placement.restoration import format_unique_path


def test_copy_of_a_plan_is_a_replica_and_so_is_the_returning_original(workers):
    workers.dataset.create(1, worker_local_paths=True)
    original = workers.data["a"].write_file("late.parquet", {"x": [1]})
    workers.commit_files()
    path = format_unique_path(original.name, workers.list_hashes()[original.name], None)
    shutil.copy(original, workers.data["b"].directory / path)
    assert workers.commit_files("ab") == [1]
    content = original.read_bytes()
    original.unlink()
    assert workers.commit_files("ab") == [1]
    original.write_bytes(content)
    assert workers.commit_files("ab") == [1]
    shutil.copy(original, workers.data["c"].directory)
    assert workers.commit_files("abc") == {"ambiguous_changes"}
