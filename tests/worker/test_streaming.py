"""Fits of rows that exceed the column cache: from segments, or from shared scans of the files."""

import asyncio
import itertools
from collections import Counter

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from msgspec import Raw
from msgspec.structs import replace

from fewround.blocks.decoding.decoder import FileDecoder
from fewround.blocks.reading.reader import BlockReader
from fewround.errors import RefusalError
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.pilot.settings import Settings
from fewround.programs.execution import resume_program
from fewround.programs.fit import fit_model
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.exchange import Exchange
from fewround.protocol.messages import Task, TaskFailure, Token
from fewround.protocol.results import convert_to_document
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.worker.priority import CoreQueue, ScanProgress
from fewround.worker.runner import TaskRunner
from tests.support.blocks import DATASET
from tests.support.designs import bind_tables
from tests.support.oracle import fit_dense
from tests.support.portfolios import check_against_oracle
from tests.support.segment_workers import SegmentWorker
from tests.support.stores import run_in_event_loop

FORMULA = "y ~ C(a) + x"
NO_CACHES = {"cache_bytes": 0, "disk_cache_bytes": 0}
SPARSE = Settings(sampling_interval=40, minimum_sample_row_count=1)
ROW_COUNT, FILE_COUNT = 600_000, 6


def create_claims(row_count=ROW_COUNT, seed=0):
    generator = np.random.default_rng(seed)
    is_common = generator.random(row_count) < 0.6
    frame = pd.DataFrame({name: generator.random(row_count) for name in "xz"})
    frame["a"] = np.where(is_common, "common", "other")
    frame["y"] = generator.poisson(0.02 * np.exp(0.2 * is_common + 0.4 * frame.x))
    return frame


class Site:
    """A worker whose column cache keeps nothing between two exchanges."""

    def __init__(self, directory, monkeypatch, frame, file_count=FILE_COUNT, **settings):
        self.worker = SegmentWorker(directory, monkeypatch, **settings)
        self.data, self._job_ids = self.worker.data, map(str, itertools.count())
        for index, rows in enumerate(np.array_split(np.arange(len(frame)), file_count)):
            self.data.write_file(f"{index:02}", frame.iloc[rows].to_dict("series"))
        self.commit_files()
        self.decoded_row_counts = Counter()  # by column
        decode_column = FileDecoder.decode_column

        def count_rows(decoder, name, start, stop):
            self.decoded_row_counts[name] += stop - start
            return decode_column(decoder, name, start, stop)

        monkeypatch.setattr(FileDecoder, "decode_column", count_rows)

    def commit_files(self):
        entries = sorted(self.data.scan_files().items())
        blocks = tuple(Block(x.block_id, path, x.row_count) for path, x in entries)
        self.snapshot = Snapshot(DATASET, "1", blocks)
        self.ranges = tuple((x.block_id, 0, x.row_count) for _, x in entries)

    async def pack_rows(self):
        await self.worker.commit_rows(self.ranges)

    async def run_program(self, program):
        """Return the result, and each exchange's name with the rows that it decoded by column."""
        job_id, aggregates, decodes = next(self._job_ids), None, {}
        indices = itertools.count()
        while True:
            step = resume_program(program, aggregates, self.snapshot)
            if not isinstance(step, Exchange):
                self.worker.engine.retain_jobs(set())
                return step, decodes
            token, request = Token(1, job_id, next(indices), ""), Raw(encode_value(step.request))
            task = Task(token, 0, (0, int(job_id)), DATASET, self.ranges, request)
            self.worker.reader.cache.retain_blocks(set())
            before = self.decoded_row_counts.copy()
            reply = await self.worker.service.run_task(task)
            if isinstance(reply, TaskFailure):
                return reply, decodes
            aggregates = [reply.aggregate]
            if step.name != "types":
                decodes[step.name] = decodes.get(step.name, Counter())
                decodes[step.name] += self.decoded_row_counts - before

    async def fit_model(self, formula=FORMULA, **fields):
        specification = ModelSpecification(formula=formula, **fields)
        result, decodes = await self.run_program(
            fit_model(specification, FitOptions(), settings=SPARSE)
        )
        return convert_to_document(result), {name: x for name, x in decodes.items() if x}


def count_columns(names, row_count=ROW_COUNT):
    return Counter(dict.fromkeys(names, row_count))


@pytest.mark.parametrize("order", ["shuffled", "sorted", "policy_months"])
@run_in_event_loop
async def test_no_fit_decodes_after_a_commit_or_a_restart(tmp_path, monkeypatch, order):
    frame = create_claims()
    if order == "sorted":
        frame = frame.sort_values(["a", "x"])
    elif order == "policy_months":
        frame["x"] = frame.x.to_numpy()[::12].repeat(12)
    site = Site(tmp_path, monkeypatch, frame)
    await site.pack_rows()
    first, decodes = await site.fit_model()
    check_against_oracle(first, fit_dense(frame, FORMULA))
    assert not decodes
    await site.worker.restart_process()
    second, decodes = await site.fit_model()
    assert not decodes
    assert second["coefficients"] == first["coefficients"]


@pytest.mark.parametrize(
    ("formula", "fields"),
    [
        ("y ~ C(a) + log(x + 1) + C(kind)", {"exposure": "z"}),
        ("y ~ C(a) + I(x * z)", {}),
        ("x ~ C(a) + z", {"family": "gamma"}),
        ("x ~ C(a) + z", {"family": "gaussian"}),
        (FORMULA, {"weights": "z"}),
        (FORMULA, {"where": "z > 0.2"}),
        (FORMULA, {"exposure": "1 - kind * (y == 0)"}),
        ("I(y > 0) ~ C(a) + x", {"family": "binomial"}),
        ("flag ~ C(a) + x", {"family": "binomial"}),
    ],
)
@run_in_event_loop
async def test_fit_from_segments_equals_that_from_files(tmp_path, monkeypatch, formula, fields):
    frame, generator = create_claims(), np.random.default_rng(1)
    for name, share in (("flag", 0.03), ("kind", 0.4)):
        frame[name] = (generator.random(ROW_COUNT) < share).astype(int)
    site = Site(tmp_path / "packed", monkeypatch, frame)
    await site.pack_rows()
    result, decodes = await site.fit_model(formula, **fields)
    # An exposure that reads the claims needs a segment in which they are keys.
    assert decodes.keys() <= {"likelihood"} or "y" in fields["exposure"]
    plain_site = Site(tmp_path / "plain", monkeypatch, frame, **NO_CACHES)
    expected, _ = await plain_site.fit_model(formula, **fields)
    assert result["design"]["factors"] == expected["design"]["factors"]
    for name in ("row_count", "observation_count", "log_likelihood", "deviance"):
        assert result[name] == pytest.approx(expected[name], abs=0.01)
    for item, other in zip(result["coefficients"], expected["coefficients"], strict=True):
        assert abs(item["estimate"] - other["estimate"]) < 0.02 * other["standard_error"]


@pytest.mark.parametrize("seed", range(4))
@run_in_event_loop
async def test_a_commit_packs_columns_of_any_type(tmp_path, monkeypatch, seed):
    frame, generator = create_claims(40_000), np.random.default_rng(seed)
    site = Site(tmp_path, monkeypatch, frame, file_count=1)
    is_set = generator.random(len(frame)) < [0.01, 1][seed % 2]
    codes = generator.integers([3, 9000][seed // 2], size=len(frame)) * is_set
    integers = pa.array(codes, mask=generator.random(len(frame)) < 0.1 * (seed % 3))
    types = [pa.string(), pa.bool_(), pa.float16(), pa.uint64(), pa.decimal128(22, 2)]
    columns = {str(x): integers.cast(x, safe=False) for x in [*types, pa.timestamp("s", "UTC")]}
    columns["date"] = integers.cast(pa.int32()).cast(pa.date32())
    columns["null"], columns["list"] = pa.nulls(len(frame)), pa.array([[1]] * len(frame))
    columns["infinite"] = np.where(is_set, np.float32([np.inf, np.nan][seed // 2]), np.float32(0))
    (site.data.directory / "00").unlink()
    site.data.write_file("region=A/00", {**frame[[*"axy"]].to_dict("series"), **columns})
    site.commit_files()
    await site.pack_rows()
    result, _ = await site.fit_model()
    check_against_oracle(result, fit_dense(frame, FORMULA))


@pytest.mark.parametrize(("name", "value"), [("x", None), ("x", np.inf), ("y", -1), ("a", None)])
@run_in_event_loop
async def test_the_statistics_of_a_commit_hide_no_error(tmp_path, monkeypatch, name, value):
    frame = create_claims(100_000)
    frame.loc[60_007, name] = value
    site = Site(tmp_path, monkeypatch, frame, file_count=2)
    await site.pack_rows()
    with pytest.raises(RefusalError, match=rf"'{name}'.* 01 \(1 row\)"):
        await site.fit_model()


@run_in_event_loop
async def test_a_new_formula_or_file_reads_only_what_is_not_packed(tmp_path, monkeypatch):
    frame = create_claims()
    site = Site(tmp_path, monkeypatch, frame)
    await site.pack_rows()
    for formula in ("y ~ C(a) + sqrt(x)", "y ~ z"):
        assert not (await site.fit_model(formula))[1]
    added = create_claims(50_000, seed=1).replace("other", "new")
    site.data.write_file("added", added.to_dict("series"))
    site.commit_files()
    result, decodes = await site.fit_model()
    check_against_oracle(result, fit_dense(pd.concat([frame, added]), FORMULA))
    assert decodes["levels"] == count_columns("axy", len(added))


@run_in_event_loop
async def test_rows_without_a_segment_keep_their_sample_in_memory(tmp_path, monkeypatch):
    frame = create_claims()
    site = Site(tmp_path, monkeypatch, frame, **NO_CACHES)
    assert "summary" in (await site.fit_model())[1]
    result, decodes = await site.fit_model()
    check_against_oracle(result, fit_dense(frame, FORMULA))
    assert "summary" not in decodes


@pytest.mark.parametrize("seed", range(6))
@run_in_event_loop
async def test_damaged_entries_and_a_full_disk_cost_only_time(tmp_path, monkeypatch, seed):
    generator, frame = np.random.default_rng(seed), create_claims(90_000, seed)
    fields, rows = [
        ({}, frame),
        ({"where": "x > 0.3"}, frame[frame.x > 0.3]),
        ({"family": "gaussian"}, frame),
    ][seed % 3]
    file_count, quota_bytes = [(2, 2**28), (30, 2**28), (2, 2**16)][seed // 2]
    site = Site(tmp_path, monkeypatch, frame, file_count, disk_cache_bytes=quota_bytes)
    expected = fit_dense(rows, FORMULA, fields.get("family", "poisson"))
    for _ in range(4):
        await site.pack_rows()
        result, _ = await site.fit_model(**fields)
        check_against_oracle(result, expected)
        await site.worker.wait_for_idle_work()
        paths = sorted(path for x in site.worker.list_segment_directories() for path in x.iterdir())
        assert paths or quota_bytes < 2**20
        assert sum(path.stat().st_size for path in paths) <= quota_bytes
        for path in generator.choice(paths, len(paths) // 2, replace=False):
            content = bytearray(path.read_bytes())
            content[generator.integers(len(content))] ^= 1
            path.write_bytes(content[: generator.choice([len(content), len(content) // 2])])
        await site.worker.restart_process()
        check_against_oracle((await site.fit_model(**fields))[0], expected)


@run_in_event_loop
async def test_segments_hide_no_invalid_or_changed_file(tmp_path, monkeypatch):
    frame = create_claims(100_000)
    site = Site(tmp_path, monkeypatch, frame, file_count=2)
    await site.pack_rows()
    await site.fit_model()
    frame.loc[7, "x"] = None
    site.data.write_file("00", frame[:50_000].to_dict("series"))
    specification = ModelSpecification(formula=FORMULA)
    failure, decodes = await site.run_program(fit_model(specification, FitOptions()))
    assert isinstance(failure, TaskFailure)
    assert not decodes
    site.commit_files()
    for _ in range(2):
        with pytest.raises(RefusalError, match=r"'x' has nulls.* 00 \(1 row\)"):
            await site.fit_model()


@run_in_event_loop
async def test_concurrent_fits_share_their_decodes(tmp_path, monkeypatch):
    frame = create_claims()
    site = Site(tmp_path, monkeypatch, frame, file_count=15)
    runner, tasks = TaskRunner(BlockReader(site.data.scanner, 0)), []
    for index, formula in enumerate([FORMULA, "y ~ x", "y ~ x + z"]):
        design = bind_tables(formula, frame).design
        request = SumsRequest(design, None, (Query(np.zeros(len(design.parameter_names))),))
        token, encoded = Token(1, str(index), 0, ""), Raw(encode_value(request))
        tasks.append(Task(token, 0, (0, index), DATASET, site.ranges, encoded, is_streaming=True))
    together = await asyncio.gather(*map(runner.run_task, tasks))
    assert site.decoded_row_counts.keys() == set("axyz")
    # The first task may have decoded a file before the others arrived.
    assert max(site.decoded_row_counts.values()) <= ROW_COUNT * 17 // 15
    for task, reply in zip(tasks, together, strict=True):
        alone = await runner.run_task(replace(task, is_streaming=False))
        assert reply.aggregate.sums.tolist() == alone.aggregate.sums.tolist()


def test_later_scans_catch_up_and_then_take_turns():
    queue = CoreQueue()
    first = queue.add_entry((0, 1.0), ScanProgress(DATASET, "first", 0))
    queue.advance_scan(first, 2)
    second = queue.add_entry((0, 2.0), ScanProgress(DATASET, "second", 0))
    others = [
        queue.add_entry((1, 0.0), ScanProgress(DATASET, "low priority", 0)),
        queue.add_entry((0, 3.0), ScanProgress("another dataset", "third", 0)),
        queue.add_entry((0, 4.0)),
    ]
    turns = []
    for _ in range(6):
        (entry,) = [x for x in (first, second, *others) if x.may_proceed.is_set()]
        turns.append(entry.scan.job_id)
        queue.advance_scan(entry, 1)
    assert turns == ["second", "second", "first", "second", "first", "second"]


def test_a_stream_of_later_jobs_cannot_starve_a_scan():
    queue = CoreQueue()
    first = queue.add_entry((0, 0.0), ScanProgress(DATASET, "first", 0))
    queue.advance_scan(first, 1)
    is_running = []
    for index in range(1, 40):
        entry = queue.add_entry((0, index), ScanProgress(DATASET, str(index), 0))
        is_running.append(first.may_proceed.is_set())
        queue.release_entry(entry)
    assert is_running == [False] * 16 + [True] * 23
