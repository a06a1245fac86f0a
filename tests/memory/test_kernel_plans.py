"""The tables that a pass derives from a part are charged to the core's cache before they exist."""

from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

from fewround.kernels.fused import accumulator, plan
from fewround.kernels.fused.accumulator import SegmentAccumulator
from fewround.kernels.sums import SumsOptions
from fewround.model.families.families import get_family
from fewround.passes.refit.entry_sums import sum_by_entry
from fewround.segments import memory_account
from fewround.segments.memory_account import (
    CachedValue,
    MemoryAccount,
    MemoryLimitError,
    PartCache,
    Reservation,
)
from fewround.worker.segments import cache
from tests.support.designs import bind_tables
from tests.support.policy_months import HINTS, create_monthly_frames, pack_frames
from tests.support.segment_workers import SegmentWorker
from tests.support.stores import run_in_event_loop


class LimitedAccount(MemoryAccount):
    def __init__(self, available_bytes):
        super().__init__()
        self.count_available_bytes = lambda: available_bytes
        self.reserve_tables = Mock(wraps=self.reserve_tables)

    def count_reserved_bytes(self):
        return sum(call.args[0] for call in self.reserve_tables.mock_calls)


@pytest.fixture(scope="module")
def frames():
    return create_monthly_frames()


@pytest.fixture(autouse=True)
def charge_small_tables(monkeypatch):
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0)
    monkeypatch.setattr(memory_account, "_UNCHARGED_RESERVATION_BYTES", 0)
    monkeypatch.setattr(cache, "UNCHARGED_CACHE_BYTES", 0)


def compute_gradient(account, design, segment):
    estimate = np.linspace(-1, 0.1, len(design.parameter_names))
    sums = SegmentAccumulator(design, get_family(design.specification), estimate, SumsOptions())
    with account.activate():
        sums.add_segment(segment, np.ones(len(segment.sources), np.bool_))
    return sums.compute_gradient()


@pytest.mark.parametrize(
    ("formula", "options"),
    [
        ("claims ~ C(month) + region", {}),
        ("claims ~ region", {"family": "negative_binomial", "shape": 1.5}),
    ],
    ids=["classes", "entry lists"],
)
def test_plan_is_charged_or_replaced_by_the_plain_kernel(frames, monkeypatch, formula, options):
    design = bind_tables(formula, pd.concat(frames), exposure="exposure", **options).design
    segment, expand_part = pack_frames(frames, HINTS), Mock(wraps=accumulator.expand_part)
    monkeypatch.setattr(accumulator, "expand_part", expand_part)
    table_bytes = 16 * sum(len(part.histories.parents) for part in segment.parts)
    account = LimitedAccount(0)
    expected = compute_gradient(account, design, segment)
    assert expand_part.call_count == len(segment.parts)
    assert account.count_reserved_bytes() == account.part_cache.count_bytes() == 0
    account.count_available_bytes = lambda: 2**30
    for _ in ("planned", "cached"):
        account.reserve_tables.reset_mock()
        np.testing.assert_allclose(compute_gradient(account, design, segment), expected, 1e-10)
        assert min(account.count_reserved_bytes(), account.part_cache.count_bytes()) >= table_bytes
    assert expand_part.call_count == len(segment.parts)
    del segment
    expand_part.reset_mock()
    assert account.part_cache.count_bytes() == 0


def test_sums_by_entry_are_charged(frames):
    design = bind_tables("claims ~ region", pd.concat(frames)).design
    segment = pack_frames(frames, HINTS)
    is_selected = np.ones(len(segment.entries.row_counts), np.bool_)
    arguments = segment, is_selected, design, lambda rows: [np.ones(rows.row_count)] * 40, Mock()
    with LimitedAccount(0).activate(), pytest.raises(MemoryLimitError):
        sum_by_entry(*arguments)
    with (account := LimitedAccount(2**30)).activate():
        table = sum_by_entry(*arguments)
    np.testing.assert_array_equal(table[:, 0], segment.entries.row_counts)
    assert account.count_reserved_bytes() >= 8 * 40 * len(segment.parts[0].histories.parents)


def test_earlier_model_is_evicted_and_a_repeated_scan_keeps_its_share():
    parts, values, hit_counts = [Mock() for _ in range(10)], PartCache(), []
    for model in ("first", "second", "second", "second"):
        hit_counts.append(0)
        for part in parts:
            hit_counts[-1] += values.pop_value(part, model) is not None
            values.put_value(part, model, CachedValue(None, 100, model))
            assert values.evict_values(650) == values.count_bytes() <= 650
    assert hit_counts[:2] == [0, 0]
    assert min(hit_counts[2:]) >= 5


@run_in_event_loop
async def test_plans_take_the_bytes_of_columns_until_the_jobs_end(tmp_path, monkeypatch):
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(ranges := worker.write_months([0], range(4)))
    await worker.run_job(ranges)
    account, columns = worker.engine._segments, worker.reader.cache
    capacity_bytes = columns.capacity_bytes
    await worker.service.run_task(worker.create_task(worker.create_request(), ranges))
    assert capacity_bytes - columns.capacity_bytes == account.part_cache.count_bytes() > 0
    parts = [Mock() for _ in range(8)]
    for part in parts:
        account.part_cache.put_value(part, "", CachedValue(None, capacity_bytes // 5, ""))
        account.charge_part_cache()
        assert account.part_cache.count_bytes() + columns.capacity_bytes == capacity_bytes
    with account.activate(), Reservation() as first, Reservation() as second:
        first.add_bytes(cache._TABLE_ALLOWANCE_BYTES + capacity_bytes)
        assert account.part_cache.count_bytes() == columns.capacity_bytes == 0
        with pytest.raises(MemoryLimitError):
            second.add_bytes(1)
    await worker.service.run_task(worker.create_task(worker.create_request(), ranges))
    worker.end_jobs()
    assert columns.capacity_bytes == capacity_bytes
