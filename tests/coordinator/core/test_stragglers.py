"""Which workers lose rows to their replicas, and which an exchange waits for."""

import pytest

from fewround.coordinator.core import events, scheduler, stragglers
from fewround.coordinator.core.machine import Core
from fewround.coordinator.core.reply_sums import ReplySums
from fewround.coordinator.core.slow_workers import _Trial
from fewround.coordinator.core.worker_registry import Liveness
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import Block, FileEntry, Inventory, Snapshot
from fewround.protocol.messages import (
    Cancellation,
    Contribution,
    Heartbeat,
    HeartbeatRequest,
    OwnRanges,
    Scan,
    ScanReply,
    Task,
    TaskProgress,
    count_rows,
)

ROW_COUNT = 10**6
BLOCKS = tuple(Block(f"{index:02d}", f"{index:02d}.pq", ROW_COUNT) for index in range(60))
INVENTORY = Inventory(tuple(FileEntry(block.path, block.id, ROW_COUNT) for block in BLOCKS))
TICK_SECONDS = 0.025
WORKERS = ("fast", "other", "slow")


class Cluster:
    """Workers that each hold every block, or their `files`."""

    def __init__(self, workers=WORKERS, files=None):
        self.inventories = {name: Inventory(items) for name, items in (files or {}).items()}
        self.core, self.sent, self.outputs = Core(epoch=1), [], []
        self.probes = []  # unanswered, as (worker, sent_at)
        self.paused = set()  # they answer no scan or probe
        for worker in workers:
            self.handle_event(events.WorkerConnected(worker))

    def handle_event(self, event):
        for instruction in self.core.handle_event(event):
            match instruction:
                case events.Send(worker, Scan() as scan) if worker not in self.paused:
                    inventory = self.inventories.get(worker, INVENTORY)
                    self.send(worker, ScanReply(scan.scan_id, "claims", None, "v", inventory))
                case events.Send(worker, HeartbeatRequest(sent_at)):
                    self.probes.append((worker, sent_at))
                case events.Send(worker, message):
                    self.sent.append((worker, message))
                case events.ResumeProgram():
                    self.outputs.append(instruction)

    def send(self, worker, message):
        self.handle_event(events.MessageReceived(worker, message))

    def start_exchange(self, job_id="job", quorum_share=None, blocks=None, is_commit=False):
        if job_id not in self.core.jobs:
            snapshot = Snapshot("claims", job_id if blocks else "1", blocks or BLOCKS)
            fields = {"priority": 0, "submitted_at": 0, "delay_timeout": 60, "is_commit": is_commit}
            self.handle_event(events.JobOpened(job_id=job_id, snapshot=snapshot, **fields))
        fields = {"request": b"", "digest": "", "reply_shape": (0, 0)}
        fields |= {"accepts_quorum": bool(quorum_share), "quorum_share": quorum_share or 1.0}
        self.handle_event(events.ExchangeRequested(job_id=job_id, **fields))
        return dict(self.take_messages(Task))

    def take_messages(self, message_type):
        messages, self.sent = self.sent, []
        return [item for item in messages if isinstance(item[1], message_type)]

    def complete_task(self, worker, task):
        row_count = count_rows(task.ranges)
        reply = Contribution(task.token, task.index, row_count, row_count * 1e-8, Aggregate())
        self.send(worker, reply)

    def advance_time(self, seconds, round_trip=0.0):
        for _ in range(round(seconds / TICK_SECONDS)):
            self.handle_event(events.TimeElapsed(TICK_SECONDS))
            for worker, sent_at in list(self.probes):
                if worker not in self.paused and sent_at + round_trip <= self.core.registry.now:
                    self.probes.remove((worker, sent_at))
                    self.send(worker, Heartbeat(probed_at=sent_at))

    def list_counted_workers(self):
        """Check that the exchange has closed with each row once."""
        contributions = self.outputs.pop().contributions
        counted = sorted(rows for entry in contributions for rows in entry.ranges)
        assert counted == [(block.id, 0, ROW_COUNT) for block in BLOCKS]
        return {entry.worker for entry in contributions}

    def report_progress(self, task, seconds, row_count):
        progress = TaskProgress("job", task.token.exchange_index, task.index, seconds, row_count)
        for worker in WORKERS:
            self.send(worker, Heartbeat((progress,) if worker == "slow" else ()))
        self.handle_event(events.TimeElapsed(0.1))


@pytest.fixture
def cluster():
    return Cluster()


def leave_slow_task(cluster):
    tasks = cluster.start_exchange()
    for worker in WORKERS[:2]:
        cluster.complete_task(worker, tasks[worker])
    return tasks["slow"]


def report_steady_progress(cluster, task, total_seconds, tick_count):
    """The other tasks have taken 0.2 s."""
    for index in range(tick_count):
        seconds = 0.2 + 0.1 * index
        cluster.report_progress(task, seconds, int(20 * ROW_COUNT * seconds / total_seconds))


@pytest.mark.parametrize("seconds", [0.0, 0.3], ids=["queued", "running"])
def test_overdue_task_is_hedged_once_on_idle_replicas(cluster, seconds):
    task = leave_slow_task(cluster)
    cluster.report_progress(task, seconds, 0)
    assert cluster.sent == []
    for _ in range(20):
        cluster.report_progress(task, seconds, 0)
    hedges = cluster.take_messages(Task)
    assert sorted(rows for _, hedge in hedges for rows in hedge.ranges) == sorted(task.ranges)
    for worker, hedge in hedges:
        assert len(hedge.borrowed_block_ids) == len(hedge.ranges)
        cluster.complete_task(worker, hedge)
    assert cluster.list_counted_workers() == {"fast", "other"}
    assert cluster.start_exchange()["slow"].ranges is task.ranges


@pytest.mark.parametrize(("total_seconds", "is_hedged"), [(0.4, False), (0.8, True)])
def test_task_is_hedged_only_if_replicas_can_beat_its_progress(cluster, total_seconds, is_hedged):
    report_steady_progress(cluster, leave_slow_task(cluster), total_seconds, 3)
    assert bool(cluster.take_messages(Task)) == is_hedged


def test_replicas_that_lost_to_a_task_hedge_only_a_far_later_one_for_a_minute(cluster):
    hedge_counts = []
    for total_seconds, idle_seconds in (0.8, 0), (0.8, 0), (9.0, 61), (0.8, 0):
        report_steady_progress(cluster, task := leave_slow_task(cluster), total_seconds, 6)
        hedge_counts.append(len(cluster.take_messages(Task)))
        cluster.complete_task("slow", task)
        cluster.sent.clear()
        for _ in range(10 * idle_seconds):
            cluster.report_progress(task, 0.0, 0)
    assert hedge_counts == [2, 0, 2, 2]


def test_workers_that_are_all_slow_are_not_hedged(cluster):
    cluster.start_exchange()
    cluster.advance_time(8)
    assert cluster.sent == []


@pytest.mark.parametrize(("seconds", "hedged_count"), [(0.8, 1), (1.3, 8)])
def test_many_late_workers_are_hedged_only_once_they_are_lost(seconds, hedged_count):
    cluster = Cluster([f"w{index}" for index in range(20)])
    tasks = cluster.start_exchange()
    cluster.paused.update(list(tasks)[:8])
    cluster.advance_time(seconds)
    hedges = [task for _, task in cluster.take_messages(Task)]
    assert sum(count_rows(task.ranges) for task in hedges) == 3 * ROW_COUNT * hedged_count
    for worker, task in tasks.items():
        cluster.complete_task(worker, task)
    assert cluster.list_counted_workers() == tasks.keys()


def test_late_worker_gets_its_task_and_can_finish_before_its_replicas():
    cluster = Cluster(MANY_WORKERS)
    expected = cluster.start_exchange()["w0"].ranges
    cluster.paused.add("w0")
    cluster.advance_time(0.5)
    complete_all_tasks(cluster)
    assert cluster.core.registry.get_liveness("w0") is Liveness.LATE
    assert cluster.start_exchange()["w0"].ranges is expected
    entries = list(cluster.core.jobs["job"].exchange.outstanding.values())
    hedges = [entry for entry in entries if entry.original]
    for entry in [hedges[0], *(entry for entry in entries if not entry.original)]:
        cluster.complete_task(entry.worker, entry.task)
    assert len(cluster.outputs) == 2
    assert len(cluster.outputs[-1].contributions) == len(MANY_WORKERS)


def hash_blocks_without_a_worker(cluster, block_count):
    """Return the takeovers of a commit, and the tasks of a fit after that worker's return."""
    cluster.start_exchange("scan")
    cluster.handle_event(events.JobClosed("scan"))
    blocks = tuple(Block(f"n{index}", f"n{index}.pq", ROW_COUNT) for index in range(block_count))
    files = (*INVENTORY.files, *(FileEntry(x.path, x.id, ROW_COUNT) for x in blocks))
    for worker in WORKERS:
        cluster.send(worker, ScanReply(10**6, "claims", None, "w", Inventory(files)))
    cluster.paused.update(WORKERS)  # their scans would report the earlier files
    tasks = cluster.start_exchange("commit", blocks=blocks, is_commit=True)
    cluster.handle_event(events.WorkerDisconnected("slow"))
    cluster.handle_event(events.TimeElapsed(0.01))
    takeovers = cluster.take_messages(Task)
    assert {rows for _, task in takeovers for rows in task.ranges} == set(tasks.pop("slow").ranges)
    for worker, task in [*tasks.items(), *takeovers]:
        cluster.complete_task(worker, task)
    cluster.handle_event(events.JobClosed("commit"))
    cluster.handle_event(events.WorkerConnected("slow"))
    return takeovers, cluster.start_exchange("fit", blocks=BLOCKS + blocks)


def test_rows_that_a_replica_hashed_in_a_commit_become_its_own(cluster):
    takeovers, following = hash_blocks_without_a_worker(cluster, 6)
    assert all(set(task.ranges) <= set(following[worker].ranges) for worker, task in takeovers)


def test_rows_that_a_replica_hashed_in_a_night_return_to_their_owner(cluster, monkeypatch):
    monkeypatch.setattr(scheduler, "_MINIMUM_PART_ROWS", ROW_COUNT)
    takeovers, following = hash_blocks_without_a_worker(cluster, 3)
    [(_, task)] = takeovers
    assert set(task.ranges) <= set(following["slow"].ranges)


@pytest.mark.parametrize(("seconds", "is_hedged"), [(0.0, False), (0.5, False), (1.0, True)])
def test_replicas_that_compute_for_another_job_hedge_only_a_task_that_hangs(
    cluster, seconds, is_hedged
):
    task = leave_slow_task(cluster)
    cluster.start_exchange("second")
    for _ in range(20):
        cluster.report_progress(task, seconds, 0)
    assert bool(cluster.sent) == is_hedged


def test_idle_replicas_hedge_while_another_job_has_an_exchange(cluster):
    task = leave_slow_task(cluster)
    tasks = cluster.start_exchange("second")
    for worker in WORKERS[:2]:
        cluster.complete_task(worker, tasks[worker])
    report_steady_progress(cluster, task, 2.0, 8)
    assert {(name, x.token.job_id) for name, x in cluster.take_messages(Task)} >= {
        (worker, "job") for worker in WORKERS[:2]
    }


def test_returning_worker_gets_its_rows_back(cluster):
    before = cluster.start_exchange("first")
    cluster.handle_event(events.WorkerDisconnected("slow"))
    assert cluster.start_exchange("second").keys() == {"fast", "other"}
    cluster.handle_event(events.WorkerConnected("slow"))
    assert set(cluster.start_exchange("third")["slow"].ranges) == set(before["slow"].ranges)


def test_replicas_cover_for_a_worker_that_warms_up_unless_many_do(cluster, monkeypatch):
    monkeypatch.setattr("fewround.coordinator.core.worker_registry._MAXIMUM_WARMING_SHARE", 0.4)
    cluster.send("slow", Heartbeat(is_warming_up=True))
    assert cluster.start_exchange("first").keys() == {"fast", "other"}
    cluster.send("other", Heartbeat(is_warming_up=True))
    assert cluster.start_exchange("second").keys() == set(WORKERS)


def hedge_suspect(cluster):
    """Return the suspect's task, and its hedges by worker."""
    task = leave_slow_task(cluster)
    cluster.paused.add("slow")
    cluster.advance_time(0.15)
    assert cluster.core.registry.get_liveness("slow") is Liveness.READY
    return task, dict(cluster.take_messages(Task))


def test_hedges_replace_a_suspect_before_it_is_late(cluster):
    task, hedges = hedge_suspect(cluster)
    for worker, hedge in hedges.items():
        assert hedge.rank > task.rank
        cluster.complete_task(worker, hedge)
    assert cluster.list_counted_workers() == {"fast", "other"}


def test_some_of_the_hedges_do_not_invalidate_the_task(cluster):
    task, hedges = hedge_suspect(cluster)
    cluster.complete_task("fast", hedges["fast"])
    cluster.complete_task("slow", task)
    assert cluster.list_counted_workers() == set(WORKERS)
    assert cluster.start_exchange()["slow"].ranges is task.ranges


def test_false_alarm_withdraws_the_hedges(cluster):
    tasks = cluster.start_exchange()
    cluster.paused.add("slow")
    cluster.advance_time(0.15)
    hedges = dict(cluster.take_messages(Task))
    cluster.paused.clear()
    cluster.advance_time(0.05)
    assert dict(cluster.take_messages(Cancellation)).keys() == hedges.keys() == {"fast", "other"}
    cluster.complete_task("fast", hedges["fast"])  # before its cancellation arrived
    for worker, task in tasks.items():
        cluster.complete_task(worker, task)
    assert cluster.list_counted_workers() == set(WORKERS)


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_hedges_count_once_their_task_is_given_up(cluster, is_disconnected):
    _, hedges = hedge_suspect(cluster)
    cluster.complete_task("fast", hedges["fast"])
    if is_disconnected:
        cluster.handle_event(events.WorkerDisconnected("slow"))
    cluster.advance_time(0.4)
    assert not cluster.take_messages(Task)
    cluster.complete_task("other", hedges["other"])
    assert cluster.list_counted_workers() == {"fast", "other"}


def test_suspect_delays_no_quorum_and_is_hedged_at_once_in_the_round(cluster):
    cluster.start_exchange("earlier")
    cluster.handle_event(events.JobClosed("earlier"))
    cluster.paused.add("slow")
    tasks = cluster.start_exchange(quorum_share=0.6)
    for worker in WORKERS[:2]:
        cluster.complete_task(worker, tasks[worker])
    cluster.advance_time(0.15)
    assert cluster.outputs.pop().row_count == 40 * ROW_COUNT
    first_hedges = {worker: set(x.ranges) for worker, x in cluster.take_messages(Task)}
    hedges = cluster.start_exchange()
    assert {worker: set(hedges[worker].ranges) for worker in WORKERS[:2]} == first_hedges
    for entry in list(cluster.core.jobs["job"].exchange.outstanding.values()):
        if entry.worker != "slow":
            cluster.complete_task(entry.worker, entry.task)
    assert not cluster.outputs  # the suspect may still report its files
    cluster.advance_time(0.4)
    assert cluster.outputs[0].scanned_workers == ["fast", "other"]
    assert cluster.list_counted_workers() == {"fast", "other"}


@pytest.mark.parametrize(("quorum_share", "is_closed"), [(0.75, True), (0.98, False)])
def test_quorum_omits_the_last_task_within_half_of_its_margin(quorum_share, is_closed):
    cluster = Cluster([f"w{index}" for index in range(60)])
    _, *tasks = cluster.start_exchange(quorum_share=quorum_share).items()
    for worker, task in tasks:
        cluster.complete_task(worker, task)
    assert not cluster.outputs
    cluster.advance_time(0.1)
    assert bool(cluster.outputs) == is_closed


@pytest.mark.parametrize("is_absent", [False, True])
@pytest.mark.parametrize(("quorum_share", "is_repeated"), [(0.75, False), (0.95, True)])
def test_quorum_repeats_no_task_of_an_absent_or_slow_worker_that_it_can_omit(
    is_absent, quorum_share, is_repeated
):
    cluster = Cluster([f"w{index}" for index in range(12)])
    cluster.start_exchange()
    complete_all_tasks(cluster)
    if is_absent:
        cluster.handle_event(events.WorkerDisconnected("w0"))
    else:
        cluster.core.registry.slow_workers._trials["w0"] = _Trial(0.0)
    cluster.outputs.clear()
    tasks = cluster.start_exchange(quorum_share=quorum_share)
    assert any(task.borrowed_block_ids for task in tasks.values()) == is_repeated
    for worker, task in tasks.items() if not is_repeated else ():
        if worker != "w0":
            cluster.complete_task(worker, task)
    assert len(cluster.outputs) != is_repeated


def test_timeout_follows_the_delay_of_the_link(cluster):
    registry = cluster.core.registry
    cluster.start_exchange()
    cluster.advance_time(2, round_trip=0.1)
    cluster.paused.add("slow")  # as if a lost segment had to be sent again
    cluster.advance_time(0.2, round_trip=0.1)
    assert not registry.is_suspect("slow")
    cluster.advance_time(0.3, round_trip=0.1)
    assert registry.is_suspect("slow")
    assert registry.get_liveness("slow") is Liveness.READY
    cluster.advance_time(1, round_trip=0.1)
    assert registry.get_liveness("slow") is Liveness.LATE


def test_long_pause_does_not_lengthen_the_timeout_for_long(cluster):
    cluster.start_exchange()
    for paused, seconds in (((), 0.2), (["slow"], 3), ((), 0.3), (["slow"], 0.2)):
        cluster.paused = set(paused)
        cluster.advance_time(seconds)
    assert cluster.core.registry.is_suspect("slow")


def test_probes_are_limited_and_reach_every_worker():
    cluster = Cluster([f"w{index}" for index in range(60)])
    cluster.start_exchange()
    for _ in range(4):
        cluster.handle_event(events.TimeElapsed(TICK_SECONDS))
    assert len(cluster.probes) <= 3 * 24
    assert len(dict(cluster.probes)) == 60


@pytest.mark.parametrize(("round_trip", "probe_count"), [(0.0, 24), (0.1, 60)])
def test_long_links_are_probed_in_every_tick(round_trip, probe_count):
    cluster = Cluster([f"w{index}" for index in range(60)])
    cluster.start_exchange()
    cluster.advance_time(0.5, round_trip)
    cluster.probes.clear()
    cluster.handle_event(events.TimeElapsed(TICK_SECONDS))
    assert len(cluster.probes) == probe_count


MANY_WORKERS = [f"w{index}" for index in range(10)]


def complete_all_tasks(cluster, job_id="job"):
    for entry in list(cluster.core.jobs[job_id].exchange.outstanding.values()):
        if entry.worker not in cluster.paused:
            cluster.complete_task(entry.worker, entry.task)


def get_own_ranges(cluster, job_id):
    entries = cluster.core.jobs[job_id].exchange.outstanding.values()
    return {x.worker: set(x.part) for x in entries if not x.part.borrowed_block_ids}


@pytest.mark.parametrize("absence", ["disconnected", "warming"])
def test_brief_absence_changes_no_other_task_and_ends_within_a_job(absence):
    cluster = Cluster(MANY_WORKERS)
    cluster.start_exchange("first")
    expected = get_own_ranges(cluster, "first")
    if absence == "disconnected":
        cluster.handle_event(events.WorkerDisconnected("w0"))
    else:
        cluster.send("w0", Heartbeat(is_warming_up=True))
    cluster.start_exchange()
    assert get_own_ranges(cluster, "job") == {x: expected[x] for x in MANY_WORKERS[1:]}
    complete_all_tasks(cluster)
    assert {entry.worker for entry in cluster.outputs.pop().contributions} == set(MANY_WORKERS[1:])
    if absence == "disconnected":
        cluster.handle_event(events.WorkerConnected("w0"))
    cluster.send("w0", Heartbeat())
    cluster.start_exchange()
    assert get_own_ranges(cluster, "job") == expected


def start_job_while_members_arrive():
    """Two of ten members have connected, 1 s apart. Packing the rows of one takes 0.9 s."""
    cluster = Cluster(MANY_WORKERS[:1])
    cluster.advance_time(1)
    cluster.handle_event(events.WorkerConnected(MANY_WORKERS[1]))
    snapshot, commit = Snapshot("claims", "1", BLOCKS), events.LatestCommit(tuple(MANY_WORKERS), {})
    fields = {"priority": 0, "submitted_at": 0, "delay_timeout": 60, "snapshot": snapshot}
    cluster.handle_event(events.JobOpened(job_id="job", get_latest_commit=lambda: commit, **fields))
    assert cluster.start_exchange() == {}
    return cluster


def test_first_plan_waits_while_members_keep_arriving():
    cluster = start_job_while_members_arrive()
    for worker in MANY_WORKERS[2:9]:
        cluster.advance_time(0.5)
        assert not cluster.take_messages(Task)
        cluster.handle_event(events.WorkerConnected(worker))
    cluster.advance_time(0.1)
    assert len(get_own_ranges(cluster, "job")) == 9


def test_first_plan_does_without_members_once_none_arrives():
    cluster = start_job_while_members_arrive()
    cluster.advance_time(1)
    assert dict(cluster.take_messages(Task)).keys() == set(MANY_WORKERS[:2])


def run_job_of_members(cluster, job_id, members):
    """Return each worker's ranges that are not borrowed, which it then reports as its own."""
    snapshot, commit = Snapshot("claims", "1", BLOCKS), events.LatestCommit(members, {})
    fields = {"priority": 0, "submitted_at": 0, "delay_timeout": 60, "snapshot": snapshot}
    cluster.handle_event(
        events.JobOpened(job_id=job_id, get_latest_commit=lambda: commit, **fields)
    )
    own = {
        worker: {rows for rows in task.ranges if rows[0] not in task.borrowed_block_ids}
        for worker, task in cluster.start_exchange(job_id).items()
    }
    complete_all_tasks(cluster, job_id)
    cluster.list_counted_workers()
    cluster.handle_event(events.JobClosed(job_id))
    for worker, ranges in own.items():
        report_own_ranges(cluster, worker, ranges)
    return own


def report_own_ranges(cluster, worker, ranges):
    report = OwnRanges("claims", tuple(ranges), ())
    cluster.core.get_locations("claims").record_own_ranges(worker, report, overrides=False)


@pytest.mark.parametrize("is_new_leader", [False, True])
@pytest.mark.parametrize("seconds", [60, 700])
def test_rows_of_half_of_the_workers_are_lent_and_return(is_new_leader, seconds):
    members = ("w0", "w1", "w2", "w3")
    present, absent = members[::2], members[1::2]  # w0 and w1 share files, and so do w2 and w3
    files = dict(zip(members, [INVENTORY.files[:30]] * 2 + [INVENTORY.files[30:]] * 2, strict=True))
    cluster = Cluster(members, files)
    expected = run_job_of_members(cluster, "first", members)
    if is_new_leader:
        cluster = Cluster(present, files)
        for worker in present:
            report_own_ranges(cluster, worker, expected[worker])
    for worker in () if is_new_leader else absent:
        cluster.handle_event(events.WorkerDisconnected(worker))
    cluster.handle_event(events.TimeElapsed(seconds))
    for worker in present:
        cluster.send(worker, Heartbeat())
    own = run_job_of_members(cluster, "second", members)
    assert own == {worker: expected[worker] for worker in present}
    for worker in absent:
        report_own_ranges(cluster, worker, expected[worker])
        cluster.handle_event(events.WorkerConnected(worker))
    assert run_job_of_members(cluster, "third", members) == expected


def test_long_absence_gives_the_rows_to_the_replicas():
    cluster = Cluster(MANY_WORKERS)
    cluster.start_exchange("first")
    cluster.handle_event(events.WorkerDisconnected("w0"))
    cluster.advance_time(16)
    cluster.start_exchange()
    assert sum(map(len, get_own_ranges(cluster, "job").values())) == len(BLOCKS)


@pytest.mark.parametrize(("work_share", "seconds"), [(0.5, 0.1), (1.5, 0.3), (0.1, 5.0)])
def test_layout_does_not_change_the_speed_of_a_worker(cluster, work_share, seconds):
    cluster.start_exchange()
    complete_all_tasks(cluster)
    task = leave_slow_task(cluster)
    row_count = count_rows(task.ranges)
    saved_count = round((1 - work_share) * row_count)
    reply = Contribution(task.token, task.index, row_count, seconds, Aggregate(), saved_count)
    cluster.send("slow", reply)
    assert len(cluster.outputs) == 2
    assert cluster.core.registry.speeds.get("slow", 1.0) == pytest.approx(1.0)


def test_slow_worker_loses_its_last_files(cluster):
    before = sorted(cluster.start_exchange("first")["slow"].ranges)
    cluster.core.registry.speeds["slow"] = 0.4
    after = sorted(cluster.start_exchange()["slow"].ranges)
    assert 0 < len(after) < len(before)
    assert after == before[: len(after)]


def test_pause_does_not_lower_the_speed_of_a_worker(cluster):
    cluster.start_exchange()
    complete_all_tasks(cluster)
    task = leave_slow_task(cluster)
    cluster.paused.add("slow")
    cluster.advance_time(3)
    reply = Contribution(task.token, task.index, count_rows(task.ranges), 3.2, Aggregate())
    cluster.send("slow", reply)
    assert len(cluster.outputs) == 2
    assert cluster.core.registry.speeds == {"fast": 1.0, "other": 1.0}


@pytest.mark.parametrize(("hedge_limit", "hedge_count"), [(7, 0), (8, 8), (15, 8), (16, 16)])
def test_hedges_keep_no_more_replies_than_the_limit(monkeypatch, hedge_limit, hedge_count):
    """Two paused workers each need a hedge on the eight others. Without one, takeovers follow."""
    monkeypatch.setattr(ReplySums, "get_hedge_limit", lambda _: hedge_limit)
    monkeypatch.setattr(stragglers, "_SUSPECT_BUDGET", 1.0)
    cluster = Cluster(MANY_WORKERS)
    blocks = tuple(Block(f"{index:03d}", f"{index:03d}.pq", ROW_COUNT) for index in range(80))
    files = Inventory(tuple(FileEntry(block.path, block.id, ROW_COUNT) for block in blocks))
    cluster.inventories = dict.fromkeys(MANY_WORKERS, files)
    tasks = cluster.start_exchange(blocks=blocks)
    cluster.paused.update(MANY_WORKERS[:2])
    for worker in MANY_WORKERS[2:]:
        cluster.complete_task(worker, tasks[worker])
    cluster.advance_time(2)
    hedges = cluster.take_messages(Task)
    assert len(hedges) == hedge_count
    for _ in range(3):
        for worker in MANY_WORKERS[2:]:
            cluster.send(worker, Heartbeat())
        for worker, task in hedges:
            cluster.complete_task(worker, task)
        cluster.advance_time(2)
        hedges = cluster.take_messages(Task)
    assert cluster.outputs.pop().row_count == len(blocks) * ROW_COUNT
