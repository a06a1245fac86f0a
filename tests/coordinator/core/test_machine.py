"""Races stated as lists of events, with the instructions that must follow."""

import pytest
from msgspec.structs import replace

from fewround.coordinator.core import events, reply_sums, work_budget
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.core.machine import Core
from fewround.protocol.aggregate import merge_aggregates
from fewround.protocol.datasets import Block, FileEntry, FileProblem, Inventory, Piece, Snapshot
from fewround.protocol.messages import (
    ScanReply,
    TaskFailure,
    TaskRequest,
    count_rows,
)
from tests.support.core_scenarios import ROW_COUNT, Scenario, create_inventory


def test_duplicate_is_counted_once():
    scenario = Scenario(first="ab", second="cd")
    scenario.start_exchange()
    scenario.complete_task("first")
    scenario.complete_task("first")
    assert not scenario.outputs  # although two contributions have the snapshot's row total
    scenario.complete_task("second")
    assert scenario.outputs[0].discarded == {"stale": 0, "duplicate": 1, "overlap": 0}
    assert scenario.outputs[0].row_count == 4 * ROW_COUNT


def test_paused_worker_is_hedged_on_all_other_holders():
    scenario = Scenario(first="ab", second="cda", third="cdb")
    scenario.open_job()
    scenario.core.planner.cached_block_ids["first"] = "a", "b"
    scenario.core.registry.speeds["first"] = 2.0
    scenario.start_exchange()
    assert count_rows(scenario.tasks["first"][0].ranges) == 2 * ROW_COUNT
    scenario.paused.add("first")
    scenario.complete_task("second")
    scenario.complete_task("third")
    scenario.advance_time(0.6)
    scenario.complete_task("second")
    scenario.complete_task("third")
    assert [entry[:2] for entry in scenario.get_coverage()[:2]] == [("second", "a"), ("third", "b")]


@pytest.mark.parametrize("is_silent", [False, True])
def test_paused_worker_keeps_its_task_until_it_is_silent(is_silent):
    scenario = Scenario(first="ab", second="cda", third="cdb")
    scenario.open_job()
    scenario.core.planner.cached_block_ids["first"] = "a", "b"
    scenario.core.registry.speeds["first"] = 2.0
    scenario.start_exchange()
    scenario.paused.add("first")
    scenario.complete_task("second")
    scenario.complete_task("third")
    scenario.advance_time(4.5 if is_silent else 3.0)
    scenario.complete_task("second", scenario.tasks["second"][1])
    scenario.complete_task("first")  # it resumes after a replica has computed half of its rows
    if is_silent:
        scenario.complete_task("third", scenario.tasks["third"][1])
    expected = [("second", "a"), ("third", "b")] if is_silent else [("first", "a"), ("first", "b")]
    assert sorted(x[:2] for x in scenario.get_coverage() if x[1] in "ab") == expected
    assert scenario.outputs[0].discarded["overlap"] == is_silent


def test_slow_worker_is_hedged_and_then_cancelled():
    scenario = Scenario(first="abcd", second="abcd")
    scenario.start_exchange()
    scenario.complete_task("second")
    scenario.advance_time(0.7)
    scenario.complete_task("second")
    assert {worker for worker, *_ in scenario.get_coverage()} == {"second"}
    assert scenario.cancellations == ["first"]


def test_sums_of_an_earlier_round_are_stale():
    scenario = Scenario(only="abcd")
    scenario.start_exchange()
    scenario.complete_task("only")
    scenario.start_exchange()
    scenario.complete_task("only", scenario.tasks["only"][0])
    assert not scenario.outputs
    scenario.complete_task("only")
    assert scenario.outputs[0].discarded["stale"] == 1


def test_delayed_round_resumes_on_pieces_of_a_lost_block():
    scenario = Scenario(first="abc", second="d", third="")
    scenario.start_exchange()
    scenario.complete_task("first")
    scenario.paused.add("second")
    scenario.handle_event(events.WorkerDisconnected("second"))
    scenario.advance_time(0.1)
    reason = scenario.core.jobs["job"].delay_reason
    assert (reason.code, reason.terms) == ("unreachable_blocks", ("d.pq",))
    assert "second" in reason.message
    for worker, start, stop in (("first", 0, 600), ("third", 400, 1000)):
        piece = FileEntry("piece", "d", stop - start, piece=Piece(ROW_COUNT, start, stop))
        scenario.inventories[worker] = Inventory((*scenario.inventories[worker].files, piece))
    scenario.advance_time(1.3)
    scenario.complete_task("first")
    scenario.complete_task("third")
    pieces = sorted(entry[2:] for entry in scenario.get_coverage() if entry[1] == "d")
    assert pieces == [(0, 400), (400, 600), (600, 1000)]


@pytest.mark.parametrize("is_piece_readable", [True, False])
def test_failure_on_a_split_block_excludes_only_a_holder_of_the_failed_rows(is_piece_readable):
    scenario = Scenario(first="d", second="abc", third="")

    def fail_task():
        task = scenario.tasks["first"][-1]
        failure = TaskFailure(task.token, task.index, "d", "no such file")
        scenario.handle_event(events.MessageReceived("first", failure))
        scenario.advance_time(0.3)

    scenario.open_job(delay_timeout=0)
    scenario.start_exchange()  # on the inventories that precede the split
    for worker, start in (("first", 0), ("third", 500)):
        piece = FileEntry("piece", "d", 500, piece=Piece(ROW_COUNT, start, start + 500))
        scenario.inventories[worker] = Inventory((piece,))
    scenario.handle_event(events.InventoriesRequested("scan", "claims"))
    scenario.outputs.clear()
    fail_task()
    assert not scenario.outputs
    if is_piece_readable:
        for worker in scenario.tasks:
            scenario.complete_task(worker)
        assert ("first", "d", 0, 500) in scenario.get_coverage()
    else:
        fail_task()
        assert len(scenario.tasks["first"]) == 2
        assert [output.reason.code for output in scenario.outputs] == ["unreachable_blocks"]


@pytest.mark.parametrize("accepts_quorum", [True, False])
def test_only_the_pilot_closes_on_a_quorum(accepts_quorum):
    scenario = Scenario(first="abc", second="d")
    scenario.start_exchange(accepts_quorum)
    scenario.paused.add("second")
    scenario.complete_task("first")
    scenario.advance_time(1)
    assert bool(scenario.outputs) == accepts_quorum


def test_reply_with_another_shape_is_never_added():
    scenario = Scenario(only="abcd")
    scenario.start_exchange()
    for _ in range(3):
        scenario.complete_task("only", total=[1.0, 2.0])
        scenario.advance_time(1.2)
    [failure] = scenario.outputs
    assert isinstance(failure, events.FailJob)
    assert "only" in failure.error


def test_corrupt_file_is_refused_as_unreadable_after_the_timeout():
    scenario = Scenario(only="abc")
    files = scenario.inventories["only"].files
    scenario.inventories["only"] = Inventory(files, (FileProblem("d.pq", "It is truncated."),))
    scenario.open_job(delay_timeout=2)
    scenario.start_exchange()
    scenario.advance_time(1.5)
    assert not scenario.outputs
    scenario.advance_time(1)
    assert scenario.outputs[0].reason.code == "unreadable_block"
    assert "truncated" in scenario.outputs[0].reason.message


@pytest.mark.parametrize("fault", ["paused", "disconnected"])
def test_file_on_a_returning_worker_never_refuses_an_accepted_job(fault):
    scenario = Scenario(first="abc", second="d")
    scenario.paused.add("second")
    if fault == "disconnected":
        scenario.handle_event(events.WorkerDisconnected("second"))
    scenario.start_exchange()
    scenario.advance_time(50)
    scenario.inventories["second"] = create_inventory("dn")
    scenario.paused.clear()
    if fault == "disconnected":
        scenario.handle_event(events.WorkerConnected("second"))
    scenario.advance_time(11)
    scenario.start_exchange()
    for worker in ("first", "second"):
        scenario.complete_task(worker)
    assert sorted(entry[1] for entry in scenario.get_coverage()) == list("abcd")


def test_check_of_a_submission_waits_for_a_hashing_worker_but_not_for_a_paused_one():
    scenario = Scenario(first="ab", second="cd", third="ab")
    scenario.hashing, scenario.paused = {"second"}, {"third"}
    scenario.handle_event(
        events.InventoriesRequested("check", "claims", waits_for_late_workers=False)
    )
    scenario.advance_time(1)
    assert not scenario.outputs
    scan_id = scenario.scans["second"][-1].scan_id
    reply = ScanReply(scan_id, "claims", None, "v", scenario.inventories["second"])
    scenario.handle_event(events.MessageReceived("second", reply))
    assert list(scenario.outputs[0].inventories) == ["first", "second"]
    scenario.open_job(scanned_workers=frozenset(["first", "second"]))
    assert [len(scans) for scans in scenario.scans.values()] == [1, 1, 2]


@pytest.mark.parametrize("scan_seconds", [1, 35])
def test_slow_check_finds_the_holder_for_a_job_that_may_not_wait(scan_seconds):
    scenario = Scenario(only="abc")
    scenario.open_job("earlier")
    scenario.outputs.clear()
    scenario.inventories["only"], scenario.hashing = create_inventory("abcd"), {"only"}
    scenario.handle_event(
        events.InventoriesRequested("check", "claims", waits_for_late_workers=False)
    )
    first_scan = scenario.scans["only"][-1]
    scenario.advance_time(scan_seconds)
    assert not scenario.outputs
    reply = ScanReply(first_scan.scan_id, "claims", None, "w", scenario.inventories["only"])
    scenario.handle_event(events.MessageReceived("only", reply))
    assert scenario.outputs[0].inventories == scenario.inventories
    scenario.open_job(delay_timeout=0, scanned_workers=frozenset(["only"]))
    scenario.start_exchange()
    scenario.advance_time(1)
    scenario.complete_task("only")
    assert sorted(block_id for _, block_id, _, _ in scenario.get_coverage()) == list("abcd")


def test_delay_reason_names_a_replaced_file_and_not_its_running_worker():
    scenario = Scenario(only="abc")
    files = (*scenario.inventories["only"].files, FileEntry("d.pq", "t", ROW_COUNT))
    scenario.inventories["only"] = Inventory(files)
    scenario.start_exchange()
    scenario.advance_time(0.1)
    message = scenario.core.jobs["job"].delay_reason.message
    assert "other versions of d.pq" in message
    assert "Restart" not in message


def test_worker_with_a_stalled_scan_counts_as_silent():
    scenario = Scenario(first="abcd", second="")
    scenario.inventories["second"] = Inventory(stall_reason="a hung mount")
    scenario.start_exchange()
    scenario.complete_task("first")
    assert scenario.outputs[0].scanned_workers == ["first"]


def test_later_job_reuses_the_assignment_until_the_block_locations_change():
    scenario = Scenario(first="ab", second="cd")
    scenario.start_exchange(job_id="1")
    scenario.paused = {"first", "second"}  # no scan replaces their inventories
    scenario.open_job("2")
    scenario.start_exchange(job_id="2")
    assert scenario.tasks["first"][0].ranges is scenario.tasks["first"][1].ranges
    scenario.paused.clear()
    scenario.inventories = {"first": create_inventory("a"), "second": create_inventory("bcd")}
    scenario.start_exchange(job_id="3")
    assert list(scenario.tasks["first"][2].ranges) == [("a", 0, ROW_COUNT)]


def test_block_that_only_the_pending_scan_finds_does_not_refuse_the_job():
    scenario = Scenario(only="abc")
    scenario.open_job("1")
    scenario.inventories["only"], scenario.hashing = create_inventory("abcd"), {"only"}
    scenario.open_job("2", delay_timeout=0)
    scenario.start_exchange(job_id="2")
    scenario.complete_task("only")
    scenario.advance_time(0.4)
    scan_id = scenario.scans["only"][-1].scan_id
    reply = ScanReply(scan_id, "claims", None, "w", scenario.inventories["only"])
    scenario.handle_event(events.MessageReceived("only", reply))
    scenario.advance_time(0.3)
    scenario.complete_task("only")
    assert sorted(block_id for _, block_id, _, _ in scenario.get_coverage()) == list("abcd")


def test_task_is_repeated_only_for_its_own_worker():
    scenario = Scenario(first="ab", second="cd")
    scenario.start_exchange()
    [task] = scenario.tasks["first"]
    for worker in ("first", "second"):
        scenario.handle_event(events.MessageReceived(worker, TaskRequest(task.token, task.index)))
    repeated = replace(task, ranges=tuple(task.ranges))
    assert (scenario.tasks["first"], len(scenario.tasks["second"])) == ([task, repeated], 1)


def test_sums_beyond_the_memory_limit_are_added_on_arrival(monkeypatch):
    monkeypatch.setattr(reply_sums, "_MAXIMUM_HELD_BYTES", 16)
    scenario = Scenario(w="a", x="b", y="c", z="d")
    scenario.start_exchange()
    for index, worker in enumerate("zxwy"):
        scenario.complete_task(worker, total=10.0**index)
    aggregates = [entry.aggregate for entry in scenario.outputs[0].contributions]
    assert sum(aggregate.sums.size for aggregate in aggregates) == 1
    assert merge_aggregates(aggregates).sums.tolist() == [1111]


def test_slow_worker_with_fewer_rows_is_not_hedged_while_it_is_on_time():
    scenario = Scenario(first="abcd", second="abcd")
    scenario.core.registry.speeds["first"] = 1 / 3
    scenario.start_exchange()
    scenario.advance_time(6)
    scenario.complete_task("second", seconds=6.0)
    scenario.advance_time(1)
    assert [count_rows(task.ranges) for task in scenario.tasks["second"]] == [3 * ROW_COUNT]


def test_high_priority_job_starts_before_queued_jobs():
    scenario = Scenario(only="abcd")
    for index in range(MAXIMUM_RUNNING_JOB_COUNT + 1):
        scenario.open_job(str(index))
    scenario.open_job("nightly", priority=1)
    expected = [*map(str, range(MAXIMUM_RUNNING_JOB_COUNT)), "nightly"]
    assert [output.job_id for output in scenario.outputs] == expected


def test_task_that_fails_slowly_on_every_holder_fails_the_job():
    scenario = Scenario(first="abcd", second="abcd")
    scenario.start_exchange()
    for _ in range(20):
        scenario.advance_time(2)
        if scenario.outputs:
            break
        assignment, *_ = scenario.core.jobs["job"].exchange.outstanding.values()
        failure = TaskFailure(assignment.task.token, assignment.task.index, None, "MemoryError")
        scenario.handle_event(events.MessageReceived(assignment.worker, failure))
    [output] = scenario.outputs
    assert "MemoryError" in output.error


def test_delayed_jobs_do_not_all_run_at_once_when_their_worker_returns():
    scenario = Scenario(only="abcd")
    scenario.handle_event(events.WorkerDisconnected("only"))
    scenario.paused.add("only")
    for index in range(10):
        scenario.start_exchange(job_id=str(index))
        scenario.advance_time(0.1)
    scenario.outputs.clear()
    scenario.paused.clear()
    scenario.handle_event(events.WorkerConnected("only"))
    assert len(scenario.scans["only"]) == 1
    scenario.advance_time(0.1)
    for task in scenario.tasks["only"]:
        scenario.complete_task("only", task)
    expected = list(map(str, range(MAXIMUM_RUNNING_JOB_COUNT)))
    assert [output.job_id for output in scenario.outputs] == expected
    scenario.handle_event(events.JobClosed("0"))
    assert scenario.outputs[-1].job_id == str(MAXIMUM_RUNNING_JOB_COUNT)


def test_delayed_jobs_share_their_rescans():
    scenario = Scenario(only="abc")
    for index in range(20):
        scenario.start_exchange(job_id=str(index))
    scenario.scans["only"].clear()
    scenario.advance_time(3.5)
    assert len(scenario.scans["only"]) == 3


def test_state_of_replaced_blocks_is_freed():
    core = Core(epoch=1)
    core.handle_event(events.InventoriesRequested("request", "claims"))
    for night in range(100):
        block_ids = tuple(f"{night}-{index}" for index in range(10))
        reply = ScanReply(night, "claims", None, "v", create_inventory(block_ids))
        core.handle_event(events.WorkerConnected("only", block_ids))
        core.handle_event(events.MessageReceived("only", reply))
    all_ids = [f"{night}-{index}" for night in range(100) for index in range(10)]
    locations = core.get_locations("claims")
    assert locations.list_holders(all_ids) == [()] * 990 + [("only",)] * 10
    assert locations.update_index().size < 600


def test_tick_in_which_a_delay_begins_does_not_count_towards_its_timeout():
    scenario = Scenario(first="abc")
    scenario.open_job(delay_timeout=0.95)
    scenario.start_exchange()
    scenario.advance_time(1.0)  # the first tick may have begun 0.1 s before the job
    assert not scenario.outputs
    scenario.advance_time(0.1)
    [refusal] = scenario.outputs
    assert refusal.reason.code == "unreachable_blocks"


def test_job_after_a_commit_scans_only_the_workers_that_the_commit_missed():
    scenario = Scenario(first="abc")
    scenario.handle_event(events.InventoriesRequested("commit", "claims"))
    scenario.inventories["second"] = create_inventory("d")
    scenario.scans["second"], scenario.tasks["second"] = [], []
    scenario.handle_event(events.WorkerConnected("second"))
    scenario.open_job(is_scanned=True)
    assert [len(scans) for scans in scenario.scans.values()] == [1, 1]
    scenario.start_exchange()
    scenario.complete_task("first")
    scenario.complete_task("second")
    assert scenario.outputs[0].scanned_workers == ["first", "second"]


@pytest.mark.parametrize("is_lost_before_plan", [False, True])
def test_loss_of_all_workers_is_handled_in_bounded_steps(monkeypatch, is_lost_before_plan):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 5)
    block_ids = {f"w{index}": [f"{index}-{x}" for x in range(10)] for index in range(10)}
    blocks = [Block(x, f"{x}.pq", ROW_COUNT) for ids in block_ids.values() for x in ids]
    scenario = Scenario(**block_ids)
    scenario.open_job(snapshot=Snapshot("claims", "1", tuple(blocks)))
    if not is_lost_before_plan:
        scenario.start_exchange()
        scenario.advance_time(3)
    scenario.paused.update(block_ids)
    for worker in block_ids:
        scenario.handle_event(events.WorkerDisconnected(worker))
        scenario.tasks[worker].clear()
    if is_lost_before_plan:
        scenario.start_exchange()
    scenario.advance_time(4)
    run = scenario.core.jobs["job"]
    assert (run.delay_reason.code, len(run.exchange.unreachable)) == ("unreachable_blocks", 21)
    scenario.paused.clear()
    for worker in block_ids:
        scenario.handle_event(events.WorkerConnected(worker))
    scenario.advance_time(2)
    for worker, tasks in scenario.tasks.items():
        for task in tasks:
            scenario.complete_task(worker, task)
    assert sorted(entry[1] for entry in scenario.get_coverage()) == sorted(x.id for x in blocks)


def test_job_does_not_count_a_worker_as_scanned_that_its_commit_did_not_wait_for():
    scenario = Scenario(first="abcd", second="abcd")
    scenario.handle_event(events.InventoriesRequested("earlier", "claims"))
    scenario.paused.add("second")
    scenario.handle_event(
        events.InventoriesRequested("commit", "claims", waits_for_late_workers=False)
    )
    scenario.advance_time(0.6)
    assert list(scenario.outputs[-1].inventories) == ["first"]
    scenario.open_job(is_scanned=True)
    assert scenario.core.jobs["job"].scan.answered == {"first"}
