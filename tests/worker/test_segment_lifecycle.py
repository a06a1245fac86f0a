"""When a worker builds, uses, compacts and removes segments, on real files."""

import asyncio
import errno
import os
import random
import signal
import weakref
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fewround.kernels.fused.execution import Execution
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.newton.sums import SumsRequest
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.messages import TaskFailure, count_rows
from fewround.segments.buffers import BufferReader
from fewround.segments.builder import SegmentBuilder
from fewround.segments.format import Part
from fewround.segments.sparse import SparseTableWriter
from fewround.worker import segment_packer
from fewround.worker.segments import cache, compaction, groups, residency, task_memory, usage
from tests.support.designs import bind_tables
from tests.support.segment_workers import (
    FORMULA,
    ROW_COUNT,
    SegmentWorker,
    count_resident_bytes,
    count_text_bytes,
    draw_month,
    get_path,
    record_reads,
)
from tests.support.stores import run_in_event_loop

COHORTS, MONTHS = range(2), range(6)


@pytest.fixture
def create_worker(tmp_path, monkeypatch):
    return lambda **options: SegmentWorker(tmp_path, monkeypatch, **options)


async def commit_months(worker, cohorts=COHORTS, months=MONTHS):
    await worker.commit_rows(ranges := worker.write_months(cohorts, months))
    return ranges


def count_merged_rows(worker):
    return sum(record.merged_row_count for record in worker.records)


@run_in_event_loop
@pytest.mark.parametrize("disk_cache_bytes", [None, 0])
async def test_commit_decodes_once_and_no_fit_decodes_again(create_worker, disk_cache_bytes):
    worker = create_worker(disk_cache_bytes=disk_cache_bytes)
    ranges = await commit_months(worker)
    assert worker.decoded_row_count == count_rows(ranges) + ROW_COUNT  # and a sample of a month
    assert worker.reader.cache.used_bytes == 0
    assert count_merged_rows(worker) <= 1.01 * len(COHORTS) * ROW_COUNT
    assert len(worker.list_segment_directories()) == (disk_cache_bytes is None)
    for formula in (FORMULA, "y ~ C(z):x + log(x + 1)"):
        assert await worker.run_job(ranges, worker.create_request(formula)) == 0
        assert worker.decoded_row_count == 0
    assert worker.reply.saved_row_count > count_rows(ranges) / 2


@run_in_event_loop
async def test_task_reads_the_files_of_only_the_rows_that_no_source_has_whole(create_worker):
    worker = create_worker()
    ranges = await commit_months(worker)
    part = ranges[0][0], 5, ROW_COUNT
    assert await worker.run_job(ranges[3:], waits_for_idle_work=False) == 0
    assert await worker.run_job([part, *ranges[1:]], waits_for_idle_work=False) == ROW_COUNT


@run_in_event_loop
@pytest.mark.parametrize(("seed", "core_count"), [(0, 1), (1, 1), (2, 1), (3, 3)])
async def test_every_row_counts_once_in_random_histories(
    create_worker, monkeypatch, seed, core_count
):
    monkeypatch.setattr(groups, "TARGET_ROW_COUNT", 2 * ROW_COUNT if seed % 2 else 2**24)
    monkeypatch.setattr(compaction, "_JOIN_BYTES_PER_SLOT", 2**30 if seed > 1 else 100)
    generator, worker = random.Random(seed), create_worker(core_count=core_count)
    keys = [(cohort, month) for month in range(3) for cohort in range(3)]
    current = dict(zip(keys, await commit_months(worker, range(3), range(3)), strict=True))
    for night in range(1, 9):
        changed = generator.sample(sorted(current), generator.randint(1, len(current) - 1))
        match action := generator.choice(["add", "claims", "predictors", "remove", "restart"]):
            case "add":
                changed = [(cohort, 2 + night) for cohort in range(3)]
                files = {get_path(*key): draw_month(*key) for key in changed}
            case "claims" | "predictors":
                shift = night * 10 * (action == "predictors")
                files = {get_path(c, m): draw_month(c + shift, m, night) for c, m in changed}
            case "remove":
                await worker.remove_files(get_path(*changed[0]))
                del current[changed[0]]
                changed, files = [], {}
            case "restart":
                await worker.wait_for_idle_work()
                await worker.restart_process()
                changed, files = [], {}
        current |= zip(changed, new := worker.write_files(files), strict=True)
        if new and generator.random() < 0.5:
            await worker.commit_rows(new)
        await worker.follow_removals()
        ranges = list(current.values())
        others = generator.sample(ranges, generator.randint(1, len(ranges)))
        block_id, _, stop = others.pop()
        others += [(block_id, 0, cut := generator.randrange(1, stop)), (block_id, cut, stop)][
            : 1 + night % 2
        ]
        borrowed_ids = tuple(rows[0] for rows in others[::2])
        await worker.run_job(others, waits_for_idle_work=False, borrowed_block_ids=borrowed_ids)
        await worker.run_job(ranges)
    assert await worker.run_job(ranges) == 0
    assert worker.reply.saved_row_count > count_rows(ranges) / 2
    assert {rows[0] for item in worker.records for rows in item.sources} == {
        rows[0] for rows in ranges
    }


@run_in_event_loop
async def test_nights_decode_only_their_files_and_are_compacted(create_worker):
    worker = create_worker()
    ranges = await commit_months(worker)
    for month in range(6, 10):
        ranges = ranges[len(COHORTS) :] + worker.write_months(COHORTS, [month])
        assert await worker.run_job(ranges) == len(COHORTS) * ROW_COUNT
        assert worker.decoded_row_count == len(COHORTS) * ROW_COUNT
        assert await worker.run_job(ranges) == 0
    for _ in range(3):
        await worker.run_job(ranges)
    assert count_merged_rows(worker) <= 1.01 * len(COHORTS) * ROW_COUNT
    assert [set(record.sources) for record in worker.records] == [set(ranges)]


@run_in_event_loop
async def test_job_on_an_earlier_snapshot_changes_no_segment(create_worker):
    worker = create_worker()
    ranges = await commit_months(worker)
    await worker.run_job(ranges)
    records = worker.records
    for rows in (ranges[:4], ranges, ranges[:4], ranges[:4]):
        assert await worker.run_job(rows) == 0
    assert worker.records == records


@run_in_event_loop
@pytest.mark.parametrize("disk_cache_bytes", [None, 0])
async def test_late_claims_reuse_the_predictors(create_worker, monkeypatch, disk_cache_bytes):
    worker = create_worker(disk_cache_bytes=disk_cache_bytes)
    ranges = await commit_months(worker)
    (former,) = worker.records
    monkeypatch.delattr(SegmentBuilder, "add_batch")
    restated = worker.write_months(COHORTS, MONTHS[1:], claim_version=1, compression="zstd")
    await worker.commit_rows(restated)
    await worker.follow_removals()
    assert await worker.run_job(ranges[: len(COHORTS)] + restated) == 0
    (record,) = worker.records
    assert record.buffers[0] == former.buffers[0]
    assert record.buffers[1] != former.buffers[1]


@run_in_event_loop
async def test_commit_of_a_night_packs_only_its_late_claims(create_worker):
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker))
    (former,) = worker.records
    restated, new = worker.write_months([1], [5], claim_version=1), worker.write_months([1], [6])
    await worker.commit_rows(restated + new, is_large=False)
    assert set(worker.records[-1].sources) == {*ranges[:-1], *restated}
    assert worker.records[-1].buffers[0] == former.buffers[0]
    assert worker.reader.list_cached_blocks() == {rows[0] for rows in restated + new}
    assert await worker.run_job(ranges[:-1] + restated + new) == ROW_COUNT


@run_in_event_loop
@pytest.mark.parametrize("core_count", [1, 2])
@pytest.mark.parametrize("is_hashed_here", [False, True])
async def test_round_of_a_refit_finds_late_claims_in_their_segments(
    create_worker, is_hashed_here, core_count
):
    worker = create_worker(core_count=core_count)
    await worker.run_job(ranges := await commit_months(worker))
    main_buffers = {record.buffers[0] for record in worker.records}
    restated = worker.write_months([1], [4, 5], claim_version=1)
    ranges = (*ranges[:-3], ranges[-2], *restated)
    request, new_ids = create_stored_request(worker), tuple(rows[0] for rows in restated)
    task = worker.create_task(request, ranges, new_block_ids=new_ids)
    commits = [asyncio.create_task(worker.commit_rows(restated, False))] if is_hashed_here else []
    reply, *_ = await asyncio.gather(worker.service.run_task(task), *commits)
    result = unpack_result(reply.aggregate, request.create_result()).result
    assert result.selected_row_count == count_rows(ranges)
    choices, others = worker.planner.catalog.choose_segments(ranges)
    assert not others
    assert {choice.record.buffers[0] for choice in choices} == main_buffers
    assert all(choice.is_selected.all() for choice in choices)


@run_in_event_loop
async def test_round_of_a_refit_seeks_no_late_claims_in_moved_rows(create_worker):
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker))
    ranges, worker.decoded_row_count = ranges[1:] + worker.write_months([2], MONTHS), 0
    task = worker.create_task(request := create_stored_request(worker), ranges)
    await worker.planner.divide_task(task, request)
    assert worker.decoded_row_count == 0


def create_stored_request(worker):
    design = worker.create_request().design
    return StoredBindingRequest(SegmentLevelsRequest(design.specification, design.roles, ()))


@run_in_event_loop
@pytest.mark.parametrize("row", [0, 2 * ROW_COUNT - 1])
@pytest.mark.parametrize("name", ["x", "z"])
async def test_one_changed_predictor_prevents_the_reuse(create_worker, name, row):
    worker, paths = create_worker(), [get_path(0, month) for month in range(3)]
    files = {path: draw_month(0, month, 0, 2 * ROW_COUNT) for month, path in enumerate(paths)}
    await worker.commit_rows(worker.write_files(files, row_group_size=ROW_COUNT))
    files = {path: draw_month(0, month, 1, 2 * ROW_COUNT) for month, path in enumerate(paths)}
    values = files[paths[1]][name]
    values[row] = (values[row] + 1) % 4
    await worker.commit_rows(ranges := worker.write_files(files, row_group_size=ROW_COUNT))
    request = worker.create_request(f"{FORMULA} + C(z)")
    assert await worker.run_job(ranges, request) == 0


@run_in_event_loop
async def test_restarted_worker_maps_its_segments_without_a_decode(create_worker):
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker))
    await worker.restart_process()
    await worker.planner.refresh_catalog()
    assert [record.core_index for record in worker.records] == [0]
    assert await worker.run_job(ranges) == worker.decoded_row_count == 0


@run_in_event_loop
async def test_restarted_worker_without_a_disk_cache_packs_its_rows_without_a_job(create_worker):
    worker = create_worker(disk_cache_bytes=0)
    await worker.run_job(ranges := await commit_months(worker))
    await worker.restart_process()
    assert await worker.run_job(ranges) == 0


async def restart_with_small_cache(worker):
    """No segment is resident afterwards, so each task reads its parts from the disk."""
    worker.settings["cache_bytes"] = 2**10
    await worker.restart_process()


@run_in_event_loop
@pytest.mark.parametrize("state", ["resident", "restarted", "beyond_cache"])
@pytest.mark.parametrize("name", ["main", "sparse"])
@pytest.mark.parametrize("damage", ["flip", "truncate", "swap"])
async def test_damaged_or_foreign_file_is_a_miss_when_it_is_read(
    create_worker, damage, name, state
):
    worker = create_worker()
    await commit_months(worker, [5], MONTHS[:2])
    await worker.run_job(ranges := await commit_months(worker, [0], MONTHS[:2]))
    if state == "beyond_cache":
        await restart_with_small_cache(worker)
    foreign, path = (directory / name for directory in worker.list_segment_directories())
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(
        {"flip": content, "truncate": content[:64], "swap": foreign.read_bytes()}[damage]
    )
    if state == "restarted":
        await worker.restart_process()
    expected_count = 0 if state == "resident" else count_rows(ranges)
    assert await worker.run_job(ranges) == expected_count
    assert path.exists() == (state == "resident")
    assert await worker.run_job(ranges) == 0


@pytest.mark.parametrize(
    "function", ["fewround.worker.segments.cache.open_buffer", "fewround.cache_files.open"]
)
@run_in_event_loop
async def test_lack_of_file_descriptors_removes_no_segment(create_worker, monkeypatch, function):
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker))
    directories = worker.list_segment_directories()
    with monkeypatch.context() as patch:
        open_file = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
        patch.setattr(function, open_file, raising=False)
        await worker.restart_process()
    assert open_file.called and worker.list_segment_directories() == directories
    await worker.restart_process()
    assert await worker.run_job(ranges) == 0


@run_in_event_loop
async def test_damaged_records_are_ignored(create_worker):
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker))
    worker.planner._writer.shutdown()
    for path in (worker.list_segment_directories()[0] / "record", worker.data.root / "state/usage"):
        path.write_bytes(path.read_bytes()[:-1])
    await worker.restart_process()
    assert await worker.run_job(ranges) == count_rows(ranges)
    assert len(worker.list_segment_directories()) == 1


@run_in_event_loop
@pytest.mark.parametrize("is_resident", [False, True])
@pytest.mark.parametrize("damage", ["zero", "truncate"])
async def test_file_that_changes_during_a_pass_does_not_reach_the_kernel(
    create_worker, monkeypatch, damage, is_resident
):
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker))
    if not is_resident:
        await restart_with_small_cache(worker)
    path, compute_sums = worker.list_segment_directories()[0] / "main", Execution.compute_sums

    def damage_and_sum(*arguments):
        zero_values_silently(path) if damage == "zero" else os.truncate(path, 0)
        damaged_paths.append(path)
        return compute_sums(*arguments)

    damaged_paths = []
    monkeypatch.setattr(Execution, "compute_sums", damage_and_sum)
    assert await worker.run_job(ranges) == 0
    assert damaged_paths == [path]


@run_in_event_loop
async def test_tasks_beyond_the_cache_hold_few_parts_at_once(create_worker, monkeypatch):
    monkeypatch.setattr(groups, "TARGET_ROW_COUNT", ROW_COUNT)
    monkeypatch.setattr(task_memory, "_KEPT_BYTES", 2**17)  # more than a sparse chunk
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker, range(4)))
    await restart_with_small_cache(worker)
    parts, counts, read_item = weakref.WeakSet(), [], BufferReader.read_item

    def read_and_count(reader, index):
        if isinstance(item := read_item(reader, index), Part):
            parts.add(item)
            counts.append(len(parts))
        return item

    monkeypatch.setattr(BufferReader, "read_item", read_and_count)
    request, tasks, calls = worker.create_request(), [], []
    for index in range(4):  # each preempts the previous ones
        tasks.append(replace(worker.create_task(request, ranges), rank=(0, -index)))
        calls.append(asyncio.create_task(worker.engine.run_task(tasks[-1])))
        await asyncio.sleep(0.003)
    replies = await asyncio.gather(*calls)
    assert (len(counts), max(counts), len(parts)) == (16, 1, 0)
    for task, reply in zip(tasks, replies, strict=True):
        await worker.check_reply(task, request, reply)


@run_in_event_loop
async def test_segment_does_not_stand_for_a_changed_file(create_worker):
    worker = create_worker()
    ranges = await commit_months(worker)
    worker.data.write_file(get_path(0, 0), draw_month(0, 0, 1))
    reply = await worker.service.run_task(worker.create_task(worker.create_request(), ranges))
    assert isinstance(reply, TaskFailure)
    assert reply.block_id == ranges[0][0]


@run_in_event_loop
async def test_file_that_changes_before_a_build_costs_no_other_rows(create_worker):
    worker = create_worker()
    ranges = worker.write_months(COHORTS, MONTHS)
    task = worker.create_task(worker.create_request(), ranges)
    await worker.service.run_task(task)
    worker.data.write_file(get_path(1, 5), draw_month(0, 0, 1))
    worker.end_jobs()
    await worker.wait_for_idle_work()
    assert await worker.run_job(ranges[:-1]) == 0


@run_in_event_loop
async def test_rows_of_removed_files_leave_the_disk(create_worker):
    worker = create_worker()
    ranges = await commit_months(worker, [0])
    worker.decoded_row_count = 0
    await worker.remove_files(get_path(0, 0))
    await worker.wait_for_idle_work()
    assert [record.sources for record in worker.records] == [ranges[1:]]
    assert worker.decoded_row_count == 0
    await worker.remove_files(*(get_path(0, month) for month in MONTHS[1:]))
    assert not worker.list_segment_directories()


@run_in_event_loop
async def test_replica_takes_over_without_a_decode(create_worker):
    worker = create_worker()
    own, held = await commit_months(worker, [0]), worker.write_months([1, 2], MONTHS)
    await worker.run_job(own)
    assert [record.core_index for record in worker.records] == [0, None]
    borrowed = held[::2]
    assert (
        await worker.run_job(borrowed, borrowed_block_ids=tuple(item[0] for item in borrowed)) == 0
    )


@run_in_event_loop
async def test_small_share_of_a_segment_is_read_from_files_and_then_packed_alone(create_worker):
    worker = create_worker()
    ranges = worker.write_files({str(index): draw_month(index, 0) for index in range(8)})
    await worker.commit_rows(ranges)
    counts = [await worker.run_job(ranges[:1], borrowed_block_ids=ranges[0][:1]) for _ in range(5)]
    assert (counts[:3], counts[4]) == ([ROW_COUNT] * 3, 0)  # the build overlaps the fourth job


@run_in_event_loop
async def test_replicas_never_take_the_space_of_own_rows(create_worker):
    worker = create_worker()
    own = await commit_months(worker, [0])
    worker.settings["disk_cache_bytes"] = int(2.5 * worker.records[0].byte_count)
    await worker.restart_process()
    worker.write_months([1], MONTHS)
    await worker.run_job(own)
    assert len(worker.records) == 2
    own += await commit_months(worker, [2])
    await worker.run_job(own)
    assert {rows for record in worker.records for rows in record.sources} == set(own)
    assert not any(record.is_in_memory for record in worker.records)


@run_in_event_loop
async def test_own_rows_displace_borrowed_ones_on_disk_and_in_memory(create_worker, monkeypatch):
    monkeypatch.setattr(residency, "_RESIDENT_SECONDS", 0.0)
    monkeypatch.setattr(groups, "TARGET_ROW_COUNT", ROW_COUNT)
    worker = create_worker()
    own = await commit_months(worker, [0])
    byte_count = worker.records[0].byte_count
    worker.settings |= {"disk_cache_bytes": int(3.9 * byte_count), "cache_bytes": 4 * byte_count}
    await worker.restart_process()
    held = worker.write_months([1, 2], MONTHS)
    await worker.run_job(own)
    read_counts = record_reads(monkeypatch)
    for cohort in (3, 4):
        borrowed_ids = tuple(rows[0] for rows in held)
        await worker.run_job(held, waits_for_idle_work=False, borrowed_block_ids=borrowed_ids)
        own += await commit_months(worker, [cohort])
        read_counts.clear()
        assert await worker.run_job(own, waits_for_idle_work=False) == len(read_counts) == 0
        assert not any(record.is_in_memory for record in worker.records)


@run_in_event_loop
@pytest.mark.parametrize("is_borrowed", [False, True])
async def test_core_that_is_never_idle_packs_beside_its_jobs(create_worker, is_borrowed):
    worker = create_worker()
    ranges = worker.write_months([0], MONTHS)
    worker.engine._queue.add_entry((5, 0.0))
    fields = {"borrowed_block_ids": tuple(rows[0] for rows in ranges) if is_borrowed else ()}
    async with asyncio.timeout(120):
        while not worker.records:
            await worker.run_job(ranges, waits_for_idle_work=False, **fields)
    assert await worker.run_job(ranges, waits_for_idle_work=False, **fields) == 0


@run_in_event_loop
async def test_job_that_needs_an_omitted_column_gets_a_segment_with_it(create_worker):
    worker = create_worker()
    ranges = await commit_months(worker)
    request = worker.create_request(f"{FORMULA} + policy")
    assert await worker.run_job(ranges, request) == count_rows(ranges)
    assert await worker.run_job(ranges, request) == 0
    assert await worker.run_job(ranges, worker.create_request("y ~ C(z) + x")) == 0
    assert len(worker.records) == 1


@run_in_event_loop
async def test_sparse_condition_gets_its_rows_packed_again(create_worker):
    """Until then, the nulls in its excluded rows make the job read the files."""
    worker, files = create_worker(), {}
    for month in range(4):
        columns = draw_month(0, month)
        is_cancelled = np.random.default_rng(month).random(ROW_COUNT) < 0.03
        columns["x"] = pa.array(columns["x"], mask=is_cancelled)
        files[get_path(0, month)] = columns | {"cancelled": is_cancelled.astype(int)}
    await worker.commit_rows(ranges := worker.write_files(files))
    assert worker.records[0].roles["cancelled"] == "sparse"
    design = bind_tables(FORMULA, pa.table(files[get_path(0, 0)]), where="cancelled == 0").design
    request = SumsRequest(design, None, worker.create_request().queries)
    assert await worker.run_job(ranges, request) == count_rows(ranges)
    assert await worker.run_job(ranges, request) == 0


@run_in_event_loop
async def test_wide_table_packs_the_columns_of_recent_jobs(create_worker):
    worker, generator = create_worker(), np.random.default_rng(0)

    def write_month(month):
        others = {f"u{index}": generator.random(ROW_COUNT) for index in range(10)}
        return worker.write_files({get_path(0, month): draw_month(0, month) | others})

    await worker.commit_rows(ranges := write_month(0) + write_month(1))
    assert not worker.records
    await worker.run_job(ranges)
    await worker.commit_rows(new := write_month(2) + write_month(3))
    assert await worker.run_job(ranges + new) == 0
    assert {name for record in worker.records for name in record.roles} == set("yabcx")


@run_in_event_loop
async def test_file_that_is_packed_again_replaces_no_source_of_its_segment(create_worker):
    worker = create_worker()
    files = {  # without a partition column, the months have equal predictors
        f"2025-0{month}/part-{cohort}.parquet": draw_month(cohort, month)
        for month in (1, 2)
        for cohort in range(4)
    }
    await worker.commit_rows(ranges := worker.write_files(files))
    await worker.run_job(ranges)
    await worker.run_job(ranges[:1])  # too few rows for the segment, so they are packed again
    assert all(len(set(record.sources)) == len(record.sources) for record in worker.records)
    assert await worker.run_job(ranges) == 0


@run_in_event_loop
async def test_builder_withholds_its_memory_from_columns(create_worker, monkeypatch):
    monkeypatch.setattr(cache, "_BUILD_ALLOWANCE_BYTES", 0)
    monkeypatch.setattr(segment_packer, "_MINIMUM_BUILD_BYTES", 0)
    monkeypatch.setattr(segment_packer, "_BUILD_BYTES_PER_ROW", 2**20)
    list_free_bytes, limits, free_byte_counts = [], [], []

    def create_builder(main_file, sparse_file, hints, memory_bytes, *arguments):
        limits.append(memory_bytes)
        free_byte_counts.append(list_free_bytes[0]())
        return SegmentBuilder(main_file, sparse_file, hints, memory_bytes, *arguments)

    reserve_memory = cache.SegmentCache.reserve_memory
    monkeypatch.setattr(
        cache.SegmentCache,
        "reserve_memory",
        lambda self, count: (
            list_free_bytes.append(self.count_free_bytes) or reserve_memory(self, count)
        ),
    )
    monkeypatch.setattr(segment_packer, "SegmentBuilder", create_builder)
    await commit_months(create_worker(cache_bytes=2**28))
    assert limits == [2**27]
    assert free_byte_counts == [0]
    assert list_free_bytes[0]() > 2**27


@pytest.mark.parametrize("has_full_series", [False, True])
@run_in_event_loop
async def test_column_that_changes_yearly_is_packed(create_worker, has_full_series):
    worker, files = create_worker(), {}
    for cohort, month in [(0, 0), (0, 13), *((1, month) for month in MONTHS if has_full_series)]:
        scores = np.random.default_rng([cohort, month // 12]).random(ROW_COUNT, np.float32)
        files[get_path(cohort, month)] = draw_month(cohort, month) | {"earned": scores}
    await worker.commit_rows(ranges := worker.write_files(files))
    assert await worker.run_job(ranges, worker.create_request(f"{FORMULA} + earned")) == 0


@run_in_event_loop
async def test_column_that_prevents_merging_affects_only_its_jobs(create_worker, monkeypatch):
    worker, generator = create_worker(), np.random.default_rng(0)
    files = {
        get_path(0, month): draw_month(0, month) | {"earned": generator.random(ROW_COUNT)}
        for month in MONTHS
    }
    await worker.commit_rows(ranges := worker.write_files(files))
    assert await worker.run_job(ranges) == 0
    assert count_merged_rows(worker) <= 1.01 * ROW_COUNT
    request = worker.create_request(f"{FORMULA} + earned")
    assert await worker.run_job(ranges, request) == count_rows(ranges)
    ranges += worker.write_files(
        {get_path(0, 6): draw_month(0, 6) | {"earned": np.ones(ROW_COUNT)}}
    )
    await worker.run_job(ranges)
    assert await worker.run_job(ranges, request) == 0
    assert await worker.run_job(ranges) == 0
    assert worker.reply.saved_row_count > 0.9 * count_rows(ranges)
    monkeypatch.setattr(usage, "_get_day", Mock(return_value=usage._get_day() + 3))
    await worker.run_job(ranges)
    assert [set(record.sources) for record in worker.records] == [set(ranges)]
    assert count_merged_rows(worker) <= 1.01 * ROW_COUNT


@run_in_event_loop
async def test_many_small_files_with_changing_columns_are_packed(create_worker):
    worker = create_worker()
    files = {
        get_path(cohort, month): draw_month(cohort, month, 0, 500)
        | ({"late": np.ones(500)} if month >= 20 else {})
        for month in range(24)
        for cohort in range(20)
    }
    await worker.commit_rows(ranges := worker.write_files(files))
    assert await worker.run_job(ranges) == 0
    assert count_merged_rows(worker) <= 3 * 20 * 500


@run_in_event_loop
@pytest.mark.parametrize("error", [ValueError, MemoryError, OSError])
async def test_failed_build_does_not_fail_the_commit(create_worker, monkeypatch, error):
    worker, add_batch, counts = create_worker(), SegmentBuilder.add_batch, []

    def fail_at_third_batch(builder, batch):
        counts.append(1)
        if len(counts) >= 3:
            raise error
        add_batch(builder, batch)

    monkeypatch.setattr(SegmentBuilder, "add_batch", fail_at_third_batch)
    ranges = await commit_months(worker)
    for _ in range(3):
        assert await worker.run_job(ranges) == count_rows(ranges)
    assert len(counts) == 4
    assert not list(worker.data.root.glob("state/segments/*"))


@run_in_event_loop
async def test_rows_that_fit_in_neither_cache_are_read_from_their_files(create_worker):
    worker = create_worker(cache_bytes=2**16, disk_cache_bytes=2**16)
    ranges = await commit_months(worker)
    assert await worker.run_job(ranges) == count_rows(ranges)
    assert not worker.records
    assert worker.reader.cache.capacity_bytes == 2**16


@run_in_event_loop
async def test_segments_precede_columns_and_may_exceed_the_cache(create_worker, monkeypatch):
    monkeypatch.setattr(groups, "TARGET_ROW_COUNT", ROW_COUNT)
    worker = create_worker()
    ranges = await commit_months(worker, range(3))
    sizes = [record.byte_count for record in worker.records]
    assert worker.reader.cache.capacity_bytes == 2**28 - sum(sizes) - count_text_bytes(worker)
    worker.settings["cache_bytes"] = 2 * max(sizes)
    await worker.restart_process()
    assert await worker.run_job(ranges) == 0
    resident_bytes, limit_bytes = count_resident_bytes(worker), 2 * max(sizes) * 7 // 8
    assert 2 * max(sizes) - worker.reader.cache.capacity_bytes == resident_bytes
    assert limit_bytes - 4 * ROW_COUNT < resident_bytes <= limit_bytes  # within the largest array


@run_in_event_loop
async def test_steps_keep_segments_whole(create_worker, monkeypatch):
    monkeypatch.setattr(groups, "TARGET_ROW_COUNT", ROW_COUNT)
    worker = create_worker()
    ranges, request = await commit_months(worker, range(4)), worker.create_request()
    task = worker.create_task(request, ranges)
    call = asyncio.create_task(worker.service.run_task(task))
    await asyncio.sleep(0)
    (running,) = worker.service._running.values()
    assert [step for step, _ in running.steps] == [item.sources for item in worker.records[:2]]
    await worker.check_reply(task, request, await call)


@run_in_event_loop
@pytest.mark.parametrize("disk_cache_bytes", [None, 0])
async def test_each_core_packs_and_reads_a_share_and_a_lost_child_costs_only_time(
    create_worker, disk_cache_bytes
):
    worker = create_worker(core_count=2, disk_cache_bytes=disk_cache_bytes)
    ranges = await commit_months(worker)
    assert {(item.core_index, len(item.sources)) for item in worker.records} == {(0, 6), (1, 6)}
    await worker.run_job(ranges)
    os.kill(worker.process_ids[0], signal.SIGKILL)
    for _ in range(2):
        await worker.run_job(ranges)
    assert worker.reply.saved_row_count > count_rows(ranges) * 3 / 4


@run_in_event_loop
async def test_commit_whose_child_ends_is_repeated_without_a_build(create_worker):
    worker = create_worker(core_count=2)
    ranges = worker.write_months(COHORTS, MONTHS)
    await worker.engine.list_segments()  # both have started
    os.kill(worker.process_ids[0], signal.SIGSTOP)
    asyncio.get_running_loop().call_later(0.5, os.kill, worker.process_ids[0], signal.SIGKILL)
    await worker.commit_rows(ranges)
    assert [record.core_index for record in worker.records] == [1]
    assert worker.planner.list_committed_blocks() == {rows[0] for rows in ranges}
    await worker.run_job(ranges)
    assert {rows for record in worker.records for rows in record.sources} == set(ranges)
    assert not worker.planner.list_committed_blocks()


@run_in_event_loop
@pytest.mark.parametrize("row_count", [2_000, ROW_COUNT])
async def test_no_value_of_a_removed_file_stays_on_a_worker_that_is_never_idle(
    create_worker, row_count
):
    def count_stored_values():
        paths = filter(Path.is_file, worker.data.root.glob("state/segments/*/*"))
        stored = [np.fromfile(path, np.uint64, path.stat().st_size // 8) for path in paths]
        return np.isin(files["1"]["x"].view(np.uint64), np.concatenate(stored)).sum()

    worker, generator = create_worker(), np.random.default_rng(0)
    files = {
        str(index): draw_month(index, 0, 0, row_count) | {"x": generator.random(row_count)}
        for index in range(4)
    }
    await worker.commit_rows(ranges := worker.write_files(files))
    assert count_stored_values() == row_count
    worker.engine._queue.add_entry((5, 0.0))
    await worker.remove_files("1")
    await worker.wait_for_idle_work()
    assert count_stored_values() == 0
    assert await worker.run_job(ranges[:1] + ranges[2:], waits_for_idle_work=False) == 0


def zero_values_silently(path):
    """Damage 4 KiB of `x` as a disk would: the times of the file stay."""
    status, content = path.stat(), path.read_bytes()
    offsets = (content.find(value.tobytes()) for value in draw_month(0, 0)["x"][:1000])
    with path.open("r+b") as file:
        file.seek(min(offset for offset in offsets if offset >= 0))
        file.write(bytes(4096))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@run_in_event_loop
@pytest.mark.parametrize("name", ["main", "sparse"])
@pytest.mark.parametrize("is_resident", [False, True])
async def test_damage_during_a_copy_reaches_no_new_segment(
    create_worker, monkeypatch, name, is_resident
):
    """A join copies from the main file, and late claims copy from the sparse one."""
    worker = create_worker()
    await worker.run_job(ranges := await commit_months(worker, [0]))
    if not is_resident:
        await restart_with_small_cache(worker)
    path = worker.list_segment_directories()[0] / name
    owner, method = (
        (SegmentBuilder, "add_segment") if name == "main" else (SparseTableWriter, "finish")
    )
    copy_rows = getattr(owner, method)

    def damage_and_copy(*arguments):
        zero_values_silently(path)
        copy_rows(*arguments)

    monkeypatch.setattr(owner, method, damage_and_copy)
    if name == "main":
        await worker.remove_files(get_path(0, 5))
        ranges = ranges[:5]
    else:
        await worker.commit_rows(restated := worker.write_months([0], [5], 1))
        ranges = ranges[:5] + restated
    await worker.wait_for_idle_work()
    assert bool(worker.records) == is_resident
    assert await worker.run_job(ranges) == (0 if is_resident else count_rows(ranges))
    assert await worker.run_job(ranges) == 0


@run_in_event_loop
@pytest.mark.parametrize("name", ["main", "sparse"])
async def test_segment_without_one_of_its_files_is_a_miss(create_worker, name):
    worker = create_worker()
    ranges = await commit_months(worker, [0])
    (worker.list_segment_directories()[0] / name).unlink()
    await worker.restart_process()
    assert await worker.run_job(ranges) == count_rows(ranges)
    assert await worker.run_job(ranges) == 0


@run_in_event_loop
async def test_file_that_changes_after_its_read_costs_no_other_rows(create_worker, monkeypatch):
    worker, finish = create_worker(), SegmentBuilder.finish
    ranges = worker.write_months([0], MONTHS)

    def change_and_finish(builder):
        worker.data.write_file(get_path(0, 0), draw_month(0, 0, 1))
        finish(builder)

    monkeypatch.setattr(SegmentBuilder, "finish", change_and_finish)
    await worker.service.run_task(task := worker.create_task(worker.create_request(), ranges))
    worker.end_jobs()
    await worker.wait_for_idle_work()
    assert isinstance(await worker.service.run_task(task), TaskFailure)
    assert await worker.run_job(ranges[1:]) == 0
