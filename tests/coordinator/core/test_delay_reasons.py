"""The reason of a delay is current, and its cost does not grow with the workers that arrive."""

from unittest.mock import Mock

import pytest

from fewround.coordinator.core import events, job
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.protocol.datasets import Block, FileProblem, Inventory, Snapshot
from tests.support.core_scenarios import ROW_COUNT, Scenario, create_inventory

BLOCK_IDS = [f"block-{index:03}" for index in range(100)]
SNAPSHOT = Snapshot("claims", "1", tuple(Block(x, f"{x}.pq", ROW_COUNT) for x in BLOCK_IDS))


def start_delayed_job(delay_timeout):
    scenario = Scenario(**{name: [name] for name in BLOCK_IDS[:40]})
    scenario.open_job(snapshot=SNAPSHOT, delay_timeout=delay_timeout)
    scenario.start_exchange()
    return scenario


def connect_workers(scenario, names):
    for name in names:
        scenario.inventories[name] = create_inventory([name])
        scenario.tasks[name], scenario.scans[name] = [], []
        scenario.handle_event(events.WorkerConnected(name))
        scenario.advance_time(0.1)


def test_rows_are_described_once_their_holders_have_stopped_arriving(monkeypatch):
    describe = Mock(wraps=job.describe_unreachable_rows)
    monkeypatch.setattr(job, "describe_unreachable_rows", describe)
    scenario = start_delayed_job(60)
    connect_workers(scenario, BLOCK_IDS[40:80])
    assert scenario.core.jobs["job"].delay_reason.code == "unreachable_blocks"
    assert describe.call_count == 0
    scenario.advance_time(1.5)
    assert describe.call_count == 1
    assert list(scenario.core.jobs["job"].delay_reason.terms) == [f"{x}.pq" for x in BLOCK_IDS[80:]]


def test_refusal_names_the_files_although_holders_are_still_arriving():
    scenario = start_delayed_job(1)
    connect_workers(scenario, BLOCK_IDS[40:80])
    (refusal,) = scenario.outputs
    assert f"{BLOCK_IDS[-1]}.pq" in refusal.reason.terms


def scan_during_a_write(job_count):
    """Return a scenario in which `job_count` jobs wait for a file that `writer` cannot read."""
    scenario = Scenario(other="abc", writer="")
    scenario.inventories["writer"] = Inventory(problems=(FileProblem("d.pq", "It is truncated."),))
    for index in range(job_count):
        scenario.start_exchange(job_id=f"earlier-{index}")
    scenario.advance_time(0.2)
    assert scenario.core.jobs["earlier-0"].delay_reason.code == "unreadable_block"
    return scenario


@pytest.mark.parametrize("job_count", [1, MAXIMUM_RUNNING_JOB_COUNT], ids=["started", "queued"])
@pytest.mark.parametrize("fault", ["paused", "disconnected"])
def test_problem_in_the_last_scan_of_an_absent_worker_is_no_damaged_file(fault, job_count):
    scenario = scan_during_a_write(job_count)
    scenario.paused.add("writer")
    if fault == "disconnected":
        scenario.handle_event(events.WorkerDisconnected("writer"))
    scenario.open_job(delay_timeout=3)
    if job_count == 1:
        scenario.start_exchange()
    scenario.advance_time(4)
    (refusal,) = (x for x in scenario.outputs if isinstance(x, events.RefuseJob))
    assert (refusal.job_id, refusal.reason.code) == ("job", "unreachable_blocks")
    assert "truncated" not in refusal.reason.message


def test_damaged_file_is_reported_again_when_its_worker_returns():
    scenario = scan_during_a_write(1)
    scenario.paused.add("writer")
    scenario.handle_event(events.WorkerDisconnected("writer"))
    scenario.advance_time(0.2)
    assert scenario.core.jobs["earlier-0"].delay_reason.code == "unreachable_blocks"
    scenario.paused.clear()
    scenario.handle_event(events.WorkerConnected("writer"))
    scenario.advance_time(0.2)
    assert scenario.core.jobs["earlier-0"].delay_reason.code == "unreadable_block"
