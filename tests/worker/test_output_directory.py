"""The steps of a publication on one worker, with a crash at each change of its disk."""

import itertools
import os
import shutil
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.protocol.datasets import StoreRevision
from fewround.protocol.messages import OutputRequest
from fewround.protocol.outputs import OutputFile
from fewround.worker.output_directory import OutputDirectory

REVISION = StoreRevision("store", 0.0, "term", 1)


class CrashError(BaseException):
    pass


@pytest.fixture
def directory(tmp_path):
    return OutputDirectory(str(tmp_path / "output"), str(tmp_path / "data"), "w0")


def stage_files(directory, job_id, digits, **options):
    """Stage a file for each digit, and one of a lost attempt. Return the request to prepare."""
    files = [OutputFile(f"part-{digit * 32}.parquet", 1, 4) for digit in f"{digits}f"]
    for file in files:
        (directory.create_staging_directory(job_id) / f"{file.name}.tmp").write_text("rows")
    arguments = "prices", job_id, (job_id,), digits, ["w0"], files[:-1]
    return OutputRequest(0, REVISION, "prepare", *arguments, **options)


def run_steps(directory, request):
    steps = ("prepare", "publish")
    return [directory.answer_request(replace(request, step=step)).outcome for step in steps]


def list_published_digits(tmp_path):
    return "".join(sorted(path.name[5] for path in tmp_path.glob("output/prices/*.parquet")))


@contextmanager
def inject_crash(monkeypatch, crash_index):
    """Raise `CrashError` instead of each change of the disk from `crash_index` onwards."""
    calls = itertools.count()

    def wrap_call(function):
        def call(*arguments, **options):
            if next(calls) >= crash_index:
                raise CrashError
            return function(*arguments, **options)

        return call

    with monkeypatch.context() as patch:
        for name in ("rename", "replace", "unlink", "rmdir", "mkdir"):
            patch.setattr(os, name, wrap_call(getattr(os, name)))
        yield


def test_crash_leaves_one_whole_output_or_none(tmp_path, monkeypatch):
    for crash_index in itertools.count():
        root = tmp_path / str(crash_index)
        directory = OutputDirectory(str(root / "output"), str(root / "data"), "w0")
        assert run_steps(directory, stage_files(directory, "old", "12")) == ["done"] * 2
        request = stage_files(directory, "new", "345", overwrite=True)
        try:
            with inject_crash(monkeypatch, crash_index):
                run_steps(directory, request)
            break
        except CrashError:
            assert list_published_digits(root) in ("12", "", "345")
        assert run_steps(directory, request) == ["done"] * 2
        assert list_published_digits(root) == "345" and not directory.list_staged_jobs()
    assert crash_index > 10


def test_replaced_output_is_restored_after_a_crash_at_any_step(tmp_path, monkeypatch):
    for crash_index in itertools.count():
        root = tmp_path / str(crash_index)
        directory = OutputDirectory(str(root / "output"), str(root / "data"), "w0")
        run_steps(directory, stage_files(directory, "old", "12"))
        first = stage_files(directory, "first", "3", overwrite=True)
        second = stage_files(directory, "second", "4", overwrite=True)
        second = replace(second, job_ids=("first", "second"))
        removal = replace(second, step="remove", overwrite=False)
        with suppress(CrashError), inject_crash(monkeypatch, crash_index):
            assert run_steps(directory, first) == run_steps(directory, second) == ["done"] * 2
            assert list_published_digits(root) == "4"
            directory.answer_request(removal)
            assert list_published_digits(root) == "12"
            break
        directory.answer_request(removal)
        assert list_published_digits(root) == "12"
    assert crash_index > 10


def test_replaced_output_is_listed_until_its_successor_is_finished(directory):
    run_steps(directory, stage_files(directory, "old", "1"))
    run_steps(directory, request := stage_files(directory, "new", "2", overwrite=True))
    paths = [(output.path, output.job_id) for output in directory.list_outputs()[0]]
    assert paths == [(".replaced/prices/new", "old"), ("prices", "new")]
    directory.answer_request(replace(request, step="finish"))
    stage_files(directory, "refused", "3")
    assert [output.path for output in directory.list_outputs()[0]] == ["prices", ".staging/refused"]


def test_renamed_worker_lists_the_outputs_of_its_directory(directory, tmp_path):
    run_steps(directory, stage_files(directory, "job", "1"))
    outputs, is_owner = directory.list_outputs()
    renamed = OutputDirectory(str(tmp_path / "output"), str(tmp_path / "data"), "w9")
    assert is_owner and len(outputs) == 1 and renamed.list_outputs() == (outputs, False)


@pytest.mark.parametrize("has_next_attempt", [False, True])
def test_restored_job_keeps_the_output_that_it_has_finished(directory, tmp_path, has_next_attempt):
    run_steps(directory, request := stage_files(directory, "job", "12"))
    directory.answer_request(replace(request, step="finish"))
    if has_next_attempt:
        assert run_steps(directory, stage_files(directory, "job", "3")) == ["done"] * 2
    for _ in range(2):
        directory.answer_request(replace(request, step="remove"))
        assert list_published_digits(tmp_path) == "12"


@pytest.mark.parametrize("has_next_attempt", [False, True])
def test_worker_that_missed_the_end_of_a_restored_job_keeps_its_attempt(tmp_path, has_next_attempt):
    directories = {
        worker: OutputDirectory(str(tmp_path / worker / "output"), str(tmp_path / "data"), worker)
        for worker in ("w0", "w1")
    }
    for directory in directories.values():
        run_steps(directory, stage_files(directory, "old", "1"))
        run_steps(directory, request := stage_files(directory, "new", "2", overwrite=True))
    directories["w0"].answer_request(replace(request, step="finish", attempt_id=""))
    replies = [x.answer_request(replace(request, step="inspect")) for x in directories.values()]
    assert [reply.finished_attempt_id for reply in replies] == ["2", ""]
    for worker, directory in directories.items():
        directory.answer_request(replace(request, step="finish"))
        if has_next_attempt:
            run_steps(directory, stage_files(directory, "new", "3", overwrite=True))
        for step in ("finish", "remove"):
            directory.answer_request(replace(request, step=step))
        assert list_published_digits(tmp_path / worker) == "2"


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_text("ro")])
def test_missing_or_short_file_is_not_published(directory, tmp_path, damage):
    request = stage_files(directory, "job", "12")
    damage(next(tmp_path.glob("output/.staging/job/part-2*")))
    assert run_steps(directory, request) == ["lost"] * 2
    assert not (tmp_path / "output/prices").exists()


def test_later_attempt_replaces_the_prepared_files(directory, tmp_path):
    assert directory.answer_request(first := stage_files(directory, "job", "12")).outcome == "done"
    assert directory.answer_request(second := stage_files(directory, "job", "3")).outcome == "done"
    assert directory.answer_request(replace(first, step="publish")).outcome == "lost"
    assert run_steps(directory, second) == ["done"] * 2
    assert list_published_digits(tmp_path) == "3"


def test_output_of_an_unnamed_job_is_neither_replaced_nor_removed(directory, tmp_path):
    run_steps(directory, first := stage_files(directory, "first", "1"))
    second = stage_files(directory, "second", "2")
    assert run_steps(directory, second) == ["exists"] * 2
    directory.answer_request(replace(second, step="remove"))
    assert list_published_digits(tmp_path) == "1"
    directory.answer_request(replace(first, step="remove"))
    assert not (tmp_path / "output/prices").exists() and directory.list_staged_jobs() == ["second"]


def test_copy_or_added_file_of_a_user_is_not_overwritten(directory, tmp_path):
    run_steps(directory, stage_files(directory, "first", "1"))
    shutil.copytree(tmp_path / "output/prices", tmp_path / "output/approved")
    (tmp_path / "output/prices/notes.txt").write_text("keep")
    request = stage_files(directory, "second", "2", overwrite=True)
    for name, cause in (("approved", "is no output of a job"), ("prices", "notes.txt")):
        reply = directory.answer_request(replace(request, name=name))
        assert reply.outcome == "exists" and cause in reply.message and not reply.has_output


@pytest.mark.parametrize(
    ("path", "worker", "message"),
    [
        (None, "w0", "has no output_directory"),
        ("data/scores", "w0", "overlaps data_directory"),
        (".", "w0", "overlaps data_directory"),
        ("output", "w1", "belongs to the worker w0"),
    ],
)
def test_misconfigured_directory_is_refused(directory, tmp_path, path, worker, message):
    directory.create_staging_directory("job")
    before = set(tmp_path.rglob("*"))
    other = OutputDirectory(path and str(tmp_path / path), str(tmp_path / "data"), worker)
    with pytest.raises(RefusalError, match=message):
        other.create_staging_directory("other")
    assert not other.list_staged_jobs() and set(tmp_path.rglob("*")) == before
