"""Jobs share scans, queued jobs add no cost to a worker's events, and an error fails one job."""

import sys

import pytest

from fewround.coordinator.core import events, planner
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.core.exchange import ExchangeRun
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.messages import Heartbeat, ScanReply, TaskFailure, TaskProgress
from tests.support.core_scenarios import ROW_COUNT, SNAPSHOT, Scenario, create_inventory

MAXIMUM_CALL_COUNT = 100  # of Python functions, for one event of a worker


def create_cluster(worker_count):
    """Return a scenario in which each worker has one block, and the snapshot of all blocks."""
    block_ids = {f"w{index}": [f"b{index}"] for index in range(worker_count)}
    blocks = (Block(block_id, f"{block_id}.pq", ROW_COUNT) for (block_id,) in block_ids.values())
    return Scenario(**block_ids), Snapshot("claims", "1", tuple(blocks))


def count_calls(function, *arguments):
    calls = []
    sys.setprofile(lambda _frame, kind, _value: calls.append(kind))
    try:
        function(*arguments)
    finally:
        sys.setprofile(None)
    return calls.count("call")


def count_worker_event_calls(job_count):
    """Return the calls for each kind of event, while `job_count` jobs are open on 800 workers."""
    scenario, snapshot = create_cluster(800)
    handle_event = scenario.core.handle_event
    scenario.open_job("ended", snapshot=snapshot)
    scenario.start_exchange(job_id="ended")
    scenario.handle_event(events.JobClosed("ended"))
    scenario.advance_time(8)
    scenario.hashing = set(scenario.inventories)
    for index in range(job_count):
        scenario.open_job(str(index), snapshot=snapshot)
    assert {len(scans) for scans in scenario.scans.values()} == {2}
    for index in range(MAXIMUM_RUNNING_JOB_COUNT):
        scenario.start_exchange(job_id=str(index))
    scenario.advance_time(0.3)
    stale, *_, task = scenario.tasks["w0"]
    progress = TaskProgress(task.token.job_id, 0, task.index, 0.1, 0)
    messages = {
        "scan": ScanReply(scenario.scans["w0"][-1].scan_id, "claims", None, "v", None),
        "heartbeat": Heartbeat((progress,)),
        "failure": TaskFailure(stale.token, stale.index, None, "error"),
    }
    counts = {
        name: count_calls(handle_event, events.MessageReceived("w0", message))
        for name, message in messages.items()
    }
    return counts | {
        "reply": count_calls(scenario.complete_task, "w0", task),
        "stale reply": count_calls(scenario.complete_task, "w0", stale),
        "disconnection": count_calls(handle_event, events.WorkerDisconnected("w1")),
        "connection": count_calls(handle_event, events.WorkerConnected("w1")),
    }


def test_events_of_a_worker_cost_the_same_for_any_number_of_queued_jobs():
    counts = count_worker_event_calls(200)
    assert counts == count_worker_event_calls(MAXIMUM_RUNNING_JOB_COUNT)
    assert max(counts.values()) < MAXIMUM_CALL_COUNT


def test_jobs_of_a_run_share_the_scan_of_a_worker_that_their_commit_has_missed():
    scenario = Scenario(first="abcd", second="abcd")
    scenario.paused.add("second")
    for index in range(50):
        scenario.open_job(str(index), scanned_workers=frozenset(["first"]))
    assert [len(scans) for scans in scenario.scans.values()] == [0, 1]


@pytest.mark.parametrize("reconnects", [False, True])
def test_job_with_a_shared_scan_finds_a_file_that_has_moved_since(reconnects):
    scenario, snapshot = create_cluster(200)
    scenario.open_job("earlier", snapshot=snapshot)
    scenario.inventories |= {"w0": create_inventory([]), "w1": create_inventory(["b0", "b1"])}
    if reconnects:
        scenario.handle_event(events.WorkerDisconnected("w1"))
        scenario.handle_event(events.WorkerConnected("w1"))
    scenario.open_job(snapshot=snapshot, delay_timeout=0)
    assert len(scenario.scans["w1"]) == (3 if reconnects else 1)
    scenario.start_exchange()
    for task in scenario.tasks["w0"]:
        failure = TaskFailure(task.token, task.index, "b0", "no such file")
        scenario.handle_event(events.MessageReceived("w0", failure))
    scenario.advance_time(0.3)
    for worker in scenario.tasks.keys() - {"w0"}:
        for task in scenario.tasks[worker]:
            scenario.complete_task(worker, task)
    coverage = scenario.get_coverage()
    assert len(coverage) == 200
    assert ("w1", "b0", 0, ROW_COUNT) in coverage


def fail_once(monkeypatch, owner, name):
    def raise_error(*_):
        monkeypatch.undo()
        raise RuntimeError("injected")

    monkeypatch.setattr(owner, name, raise_error)


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (planner, "_check_plan"),
        (ExchangeRun, "check_timeouts"),
        (ExchangeRun, "drop_worker"),
        (ExchangeRun, "record_contribution"),
        (ExchangeRun, "record_timings"),
    ],
)
def test_error_in_a_step_fails_only_its_job(monkeypatch, owner, name):
    scenario = Scenario(only="abcd", spare="")
    scenario.open_job("failing")
    scenario.open_job("other")
    fail_once(monkeypatch, owner, name)
    scenario.start_exchange(job_id="failing")
    outputs = list(scenario.outputs)
    scenario.start_exchange(job_id="other")
    scenario.advance_time(0.1)
    scenario.handle_event(events.WorkerDisconnected("spare"))
    for task in scenario.tasks["only"]:
        scenario.complete_task("only", task)
    report, failure, result = outputs + scenario.outputs
    assert (report.job_id, str(report.error)) == ("failing", "injected")
    assert failure == events.FailJob("failing", "Internal error: RuntimeError('injected')")
    assert (result.job_id, result.row_count) == ("other", SNAPSHOT.row_count)
    assert list(scenario.core.jobs) == ["other"]


def test_error_in_a_prepared_plan_fails_no_job(monkeypatch):
    scenario = Scenario(only="abcd")
    scenario.handle_event(events.InventoriesRequested("commit", "claims"))
    fail_once(monkeypatch, planner, "_check_plan")
    scenario.handle_event(events.SnapshotCommitted(SNAPSHOT))
    assert scenario.outputs[-1].job_id is None
    scenario.start_exchange()
    scenario.complete_task("only")
    assert len(scenario.get_coverage()) == 4
