"""Stored sums of small files: which files a task reads, and that its reply is that of the rows."""

import os
from pathlib import Path

import numpy as np
import pytest
from msgspec import Raw
from msgspec.structs import replace

from fewround.model.design.saved import load_model
from fewround.model.design.strata import load_basis
from fewround.passes import stored_results
from fewround.passes.refit.stored_round import PreviousFit, StoredRoundRequest
from fewround.programs.binding.binding import create_validation_request
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Task, TaskFailure, Token
from fewround.worker.runner import TaskRunner
from tests.support.blocks import DATASET, DataDirectory
from tests.support.fits import create_policies, fit_locally, parse_fit
from tests.support.rows import create_source, run_program
from tests.support.stores import run_in_event_loop

FILE_ROW_COUNT = 20


class Worker:
    def __init__(self, directory, file_count):
        self.data, self.root = DataDirectory(directory), directory / "sums"
        rows = create_policies()
        self._rows = rows.assign(year=2028 + rows.policy % 3)
        fit = parse_fit(fit_locally(self._rows, "claims ~ fuel + age + C(year)"))
        design = load_model(fit)[0]
        self._basis, mapping = load_basis(design, fit.manifest.next_basis)
        self._effects = mapping.compute_effects(self._basis, np.zeros(mapping.matrix.shape[1]))
        program = create_validation_request(design.specification, design)
        self._validation = run_program(program, [create_source(self._rows)])
        self._file_count = 0
        self.add_files(file_count)

    def add_files(self, count, **changes):
        for index in range(self._file_count, self._file_count + count):
            rows = self._rows[index * FILE_ROW_COUNT :][:FILE_ROW_COUNT]
            self.data.write_file(f"{index:04}", rows.assign(**changes))
        self._file_count += count

    def list_block_ids(self):
        return [entry.block_id for entry in self.data.scan_files().values()]

    async def run_task(self, block_ids, new_ids=(), borrowed_ids=(), root=None):
        displacement = np.zeros(len(self._basis.estimate))
        previous = PreviousFit(displacement, self._effects)
        self.request = StoredRoundRequest(self._validation, self._basis, self._effects, previous)
        ranges = tuple((block_id, 0, FILE_ROW_COUNT) for block_id in block_ids)
        content = Raw(encode_value(self.request))
        task = Task(Token(1, "job", 0, ""), 0, (0, 0.0), DATASET, ranges, content)
        task = replace(task, borrowed_block_ids=tuple(borrowed_ids), new_block_ids=tuple(new_ids))
        return await TaskRunner(self.data.reader, root or self.root).run_task(task)

    async def compute_sums(self, *arguments, **options):
        reply = await self.run_task(*arguments, **options)
        return unpack_result(reply.aggregate, self.request.create_result())


@pytest.mark.parametrize("seed", range(3))
@run_in_event_loop
async def test_random_nights_give_the_sums_of_single_files(tmp_path, monkeypatch, seed):
    generator, worker = np.random.default_rng(seed), Worker(tmp_path, 40)
    for _ in range(6):
        worker.add_files(generator.integers(8))
        ids = [key for key in worker.list_block_ids() if generator.random() < 0.95]
        new_ids, borrowed_ids = ids[-generator.integers(1, 9) :], ids[: generator.integers(4)]
        for path in worker.root.glob("*/*"):
            if generator.random() < 0.1:
                path.write_bytes(path.read_bytes()[:-1])
        monkeypatch.setattr(stored_results, "_MEMBER_COUNT", 3)
        actual = await worker.compute_sums(ids, new_ids, borrowed_ids)
        with monkeypatch.context() as patch:
            patch.setattr(StoredRoundRequest, "shares_entries", False)
            expected = await worker.compute_sums(ids, new_ids, root=Path(os.devnull))
        assert actual.validation.selected_row_count == len(ids) * FILE_ROW_COUNT
        assert expected.failure_count == 0
        for name in ("gradient", "hessian", "null_sums", "deviance", "new_actual", "new_expected"):
            assert getattr(actual, name) == pytest.approx(getattr(expected, name), 1e-11, 1e-9)
        for left, right in zip(
            actual.validation.summaries, expected.validation.summaries, strict=True
        ):
            assert (left.levels, left.extremes) == (right.levels, right.extremes)
    assert list(worker.root.glob("*/2-*"))


@run_in_event_loop
async def test_night_reads_new_files_and_the_segment_of_a_removed_file(tmp_path):
    worker = Worker(tmp_path, 100)
    await worker.compute_sums(worker.list_block_ids())
    assert len(list(worker.root.glob("*/*"))) == 4
    worker.add_files(3)
    ids = worker.list_block_ids()
    assert (await worker.compute_sums(ids, ids[100:])).read.block_ids == set(ids[100:])
    assert (await worker.compute_sums(ids[1:])).read.block_ids == set(ids[1:32])


@run_in_event_loop
async def test_borrowed_files_leave_without_a_read(tmp_path):
    worker = Worker(tmp_path, 20)
    ids = worker.list_block_ids()
    await worker.compute_sums(ids, borrowed_ids=ids[::2])
    assert (await worker.compute_sums(ids[1::2])).read.row_count == 0


@run_in_event_loop
async def test_segment_does_not_stand_for_a_deleted_file(tmp_path):
    worker = Worker(tmp_path, 5)
    ids = worker.list_block_ids()
    await worker.compute_sums(ids)
    (worker.data.directory / "0003").unlink()
    reply = await worker.run_task(ids)
    assert isinstance(reply, TaskFailure)
    assert reply.block_id == ids[3]


@run_in_event_loop
async def test_error_in_a_segment_names_its_file(tmp_path):
    worker = Worker(tmp_path, 5)
    worker.add_files(1, claims=-1)
    ids = worker.list_block_ids()
    assert [x.block_id for x in (await worker.run_task(ids)).aggregate.errors] == ids[-1:]
