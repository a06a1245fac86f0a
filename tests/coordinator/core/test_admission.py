"""The order in which a worker finishes the jobs of a busy cluster."""

import itertools
import random
from unittest.mock import Mock

import pytest

from fewround.coordinator.core import admission, events
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.protocol.datasets import Block, Snapshot
from tests.support.core_scenarios import ROW_COUNT, Scenario

REFIT_SHARE = 0.02


class BusyCluster:
    """One worker, which always completes its task with the lowest rank."""

    def __init__(self):
        self.scenario = Scenario(only="abcd")
        self.finished = []  # the client of each job
        self._repeated_jobs = set()  # as client and share; each is submitted again when it ends
        self._jobs = {}  # by id: the arguments of `submit_job`, and the exchanges that remain
        self._indices = itertools.count()

    def submit_job(self, client, share=1.0, exchange_count=None, step_count=2, **fields):
        """A fit has `step_count` exchanges with a quorum, and a round. A refit has only a round."""
        job_id = str(next(self._indices))
        quorums = [*[True] * step_count, False] if share >= 1 else [False]
        quorums += [False] * ((exchange_count or 0) - len(quorums))
        self._jobs[job_id] = (client, share, exchange_count), quorums
        self.scenario.open_job(job_id, client=client, expected_share=share, **fields)
        self._resume_programs()
        return job_id

    def add_repeating_clients(self, clients, share=1.0):
        for client in clients:
            self._repeated_jobs.add((client, share))
            self.submit_job(client, share)

    def run_jobs(self, job_count):
        """Return the clients of the next `job_count` jobs that finish."""
        start = len(self.finished)
        while len(self.finished) < start + job_count:
            self.run_task()
        return self.finished[start:]

    def run_task(self):
        tasks = self.scenario.tasks["only"]
        assert len({task.rank for task in tasks}) == len(tasks), "tied tasks would take turns"
        tasks.remove(task := min(tasks, key=lambda task: task.rank))
        self.scenario.complete_task("only", task)
        self._resume_programs()

    def count_started_jobs(self):
        return sum(run.is_started for run in self.scenario.core.jobs.values())

    def _resume_programs(self):
        while self.scenario.outputs:
            job_id = self.scenario.outputs.pop(0).job_id
            (client, share, exchange_count), quorums = self._jobs[job_id]
            if quorums:
                self.scenario.handle_event(
                    events.ExchangeRequested(
                        job_id=job_id,
                        request=b"",
                        digest="digest",
                        reply_shape=(1, 0),
                        accepts_quorum=quorums.pop(0),
                        measures_speed=share >= 1,
                    )
                )
                continue
            self.finished.append(client)
            self.scenario.handle_event(events.JobClosed(job_id))
            if (client, share) in self._repeated_jobs:
                self.submit_job(client, share, exchange_count)


@pytest.mark.parametrize("clients", [range(5), range(20), range(100), ["same"] * 20])
def test_refit_precedes_the_fits_of_any_clients_including_its_own(clients):
    cluster, generator = BusyCluster(), random.Random(0)
    cluster.add_repeating_clients(list(map(str, clients)))
    for _ in range(10):
        cluster.run_jobs(generator.randrange(1, 30))
        job_id = cluster.submit_job(str(clients[0]), REFIT_SHARE)
        cluster.run_task()
        assert job_id not in cluster.scenario.core.jobs


@pytest.mark.parametrize("finished_count", [0, 20])
def test_job_does_not_wait_for_the_backlog_of_another_client(finished_count):
    cluster = BusyCluster()
    for _ in range(50):
        cluster.submit_job("bulk")
    cluster.run_jobs(finished_count)
    cluster.submit_job("other")
    assert "other" in cluster.run_jobs(3)
    cluster.submit_job("nightly", REFIT_SHARE)
    assert cluster.run_jobs(1) == ["nightly"]


def test_clients_with_backlogs_get_equal_shares_whenever_they_arrive():
    cluster = BusyCluster()
    for client, job_count in (("first", 100), ("second", 30), ("third", 30)):
        for _ in range(job_count):
            cluster.submit_job(client)
        finished = cluster.run_jobs(30)
    assert all(9 <= finished.count(client) <= 11 for client in ("first", "second", "third"))


def test_equal_jobs_of_one_client_finish_in_order_of_submission():
    cluster = BusyCluster()
    for _ in range(20):
        cluster.submit_job("only")
    for index in range(20):
        assert min(map(int, cluster.scenario.core.jobs)) == index
        cluster.run_jobs(1)


def test_stream_of_refits_cannot_starve_a_fit():
    cluster = BusyCluster()
    cluster.add_repeating_clients(list("abcdefghij"), share=0.1)
    cluster.submit_job("fit")
    assert "fit" in cluster.run_jobs(250)  # about twice the wait of an equal share


def test_stream_of_new_clients_cannot_starve_a_backlog():
    cluster = BusyCluster()
    for _ in range(5):
        cluster.submit_job("bulk")
    for index in range(60):
        cluster.submit_job(str(index))
        cluster.run_jobs(1)
    assert cluster.finished.count("bulk") == 5


def test_job_that_exceeds_its_expected_work_yields_and_still_finishes():
    cluster = BusyCluster()
    cluster.submit_job("long", exchange_count=100)
    cluster.add_repeating_clients(["short"])
    assert cluster.run_jobs(10) == ["short"] * 10
    assert "long" in cluster.run_jobs(60)


def test_steps_before_a_round_precede_earlier_rounds_unless_they_are_many():
    cluster = BusyCluster()
    cluster.submit_job("first")
    cluster.run_task()
    cluster.run_task()
    job_id = cluster.submit_job("second")
    cluster.run_task()
    cluster.run_task()
    assert not cluster.finished
    assert not cluster.scenario.core.jobs[job_id].exchange.accepts_quorum

    cluster.submit_job("third", step_count=100)
    for _ in range(25):
        cluster.run_task()
    assert cluster.finished == ["first", "second"]


def test_priority_precedes_expected_work():
    cluster = BusyCluster()
    cluster.submit_job("refit", REFIT_SHARE)
    cluster.submit_job("urgent", priority=1)
    assert cluster.run_jobs(2) == ["urgent", "refit"]


@pytest.mark.parametrize("seed", range(5))
def test_every_job_finishes_and_few_run_at_once(seed):
    cluster, generator = BusyCluster(), random.Random(seed)
    for _ in range(100):
        share = generator.choice([REFIT_SHARE, 1.0, 1.0, 16.0])
        cluster.submit_job(generator.choice("abc"), share, generator.choice([None, None, 10]))
        if generator.random() < 0.5:
            cluster.run_task()
    while cluster.scenario.core.jobs:
        assert cluster.count_started_jobs() <= 3 * MAXIMUM_RUNNING_JOB_COUNT  # for each size
        cluster.run_task()
    assert len(cluster.finished) == 100


@pytest.mark.parametrize(("age", "position"), [(0.0, 3), (20.0, 0)])
def test_long_job_keeps_the_age_that_it_had_under_an_earlier_leader(age, position):
    cluster = BusyCluster()
    cluster.submit_job("long", 8.0, age=age)
    for index in range(3):
        cluster.submit_job(f"client-{index}", age=1 - index / 3)
    assert cluster.run_jobs(4).index("long") == position


def test_few_jobs_start_while_their_rows_have_no_holder():
    cluster = BusyCluster()
    scenario, jobs = cluster.scenario, cluster.scenario.core.jobs
    scenario.paused.add("only")
    scenario.handle_event(events.WorkerDisconnected("only"))
    for _ in range(40):
        cluster.submit_job("client")
        scenario.advance_time(0.2)
    assert cluster.count_started_jobs() == MAXIMUM_RUNNING_JOB_COUNT
    assert {run.delay_reason.code for run in jobs.values()} == {"unreachable_blocks"}
    scenario.paused.clear()
    scenario.handle_event(events.WorkerConnected("only"))
    scenario.advance_time(0.1)
    while jobs:
        assert cluster.count_started_jobs() <= MAXIMUM_RUNNING_JOB_COUNT
        cluster.run_task()
    assert len(cluster.finished) == 40


def test_snapshots_with_the_same_unreachable_block_share_one_limit():
    def submit_job(snapshot_id, block_ids, **fields):
        blocks = tuple(Block(name, f"{name}.pq", ROW_COUNT) for name in block_ids)
        snapshot = Snapshot("claims", snapshot_id, blocks)
        job_id = cluster.submit_job("client", step_count=0, snapshot=snapshot, **fields)
        scenario.advance_time(0.2)
        return scenario.core.jobs[job_id]

    cluster = BusyCluster()
    scenario = cluster.scenario = Scenario(only="abc", absent="d")
    scenario.paused.add("absent")
    scenario.handle_event(events.WorkerDisconnected("absent"))
    runs = [submit_job(str(index), "abcd") for index in range(20)]
    assert cluster.count_started_jobs() == MAXIMUM_RUNNING_JOB_COUNT
    assert {run.delay_reason.code for run in runs} == {"unreachable_blocks"}
    assert "Snapshot 19 " in runs[-1].delay_reason.message
    assert submit_job("reachable", "abc").is_started
    assert submit_job("candidate", "abcd", is_commit=True).is_started


def test_events_visit_no_job_of_a_full_queue(monkeypatch):
    cluster = BusyCluster()
    for index in range(500):
        cluster.submit_job(str(index % 7), priority=-index % 3)
    monkeypatch.setattr(admission, "_get_order", get_order := Mock(wraps=admission._get_order))
    cluster.scenario.handle_event(events.TimeElapsed(0.01))
    cluster.run_jobs(1)
    cluster.submit_job("other", priority=-5)
    assert get_order.call_count < 300


@pytest.mark.parametrize("seed", range(3))
def test_omitting_queued_jobs_changes_no_order(seed, monkeypatch):
    def list_started_jobs():
        cluster, generator, history = BusyCluster(), random.Random(seed), []
        jobs = cluster.scenario.core.jobs
        for _ in range(400):
            action, priority = generator.random(), generator.randrange(3)
            queued_ids = [job_id for job_id, run in jobs.items() if not run.is_started]
            if action < 0.5 or not queued_ids:
                share = generator.choice([REFIT_SHARE, 1.0, 1.0, 10.0])
                cluster.submit_job(generator.choice("abc"), share, priority=priority)
            elif action < 0.55:
                cluster.scenario.handle_event(events.JobClosed(generator.choice(queued_ids)))
            elif action < 0.6:
                event = events.PriorityRaised(generator.choice(queued_ids), 3)
                cluster.scenario.handle_event(event)
                cluster._resume_programs()
            else:
                cluster.run_task()
            history.append([(job_id, run.is_started) for job_id, run in jobs.items()])
        return history

    actual = list_started_jobs()
    monkeypatch.setattr(admission.Admission, "_enqueue_job", Mock())
    assert actual == list_started_jobs()


def test_paused_jobs_hold_no_slot():
    cluster = BusyCluster()
    scenario = cluster.scenario
    for index in range(MAXIMUM_RUNNING_JOB_COUNT + 1):
        scenario.open_job(f"job-{index}")
    assert not scenario.core.jobs[f"job-{MAXIMUM_RUNNING_JOB_COUNT}"].is_started
    scenario.handle_event(events.JobPaused("job-0", is_paused=True))
    assert cluster.count_started_jobs() == MAXIMUM_RUNNING_JOB_COUNT + 1


@pytest.mark.parametrize("is_started", [False, True])
def test_raised_priority_applies_to_a_queued_job_and_to_sent_tasks(is_started):
    cluster = BusyCluster()
    job_id = cluster.submit_job("backfill", priority=-10) if is_started else None
    cluster.add_repeating_clients([f"analyst-{index}" for index in range(20)])
    job_id = job_id or cluster.submit_job("backfill", priority=-10)
    assert "backfill" not in cluster.run_jobs(30)
    cluster.scenario.handle_event(events.PriorityRaised(job_id, 100))
    cluster.run_task()
    assert "backfill" in cluster.run_jobs(2)


@pytest.mark.parametrize("is_commit", [False, True])
def test_few_jobs_run_beside_one_of_a_higher_priority(is_commit, monkeypatch):
    scenario = Scenario(only="abcd")
    scenario.open_job("urgent", priority=1, is_commit=is_commit)
    scenario.start_exchange(job_id="urgent")
    for index in range(200):
        scenario.open_job(str(index))
    runs = scenario.core.jobs.values()
    expected = admission.MAXIMUM_LOWER_PRIORITY_JOB_COUNT + 1
    assert sum(x.is_started for x in runs) == (MAXIMUM_RUNNING_JOB_COUNT if is_commit else expected)
    monkeypatch.setattr(admission, "_get_order", get_order := Mock(wraps=admission._get_order))
    scenario.handle_event(events.TimeElapsed(0.01))
    assert get_order.call_count < 100
    scenario.advance_time(admission._SHORT_EXCHANGE_SECONDS)
    assert sum(run.is_started for run in runs) == MAXIMUM_RUNNING_JOB_COUNT


def test_started_jobs_make_way_for_one_of_a_higher_priority():
    scenario = Scenario(only="abcd")
    for index in range(MAXIMUM_RUNNING_JOB_COUNT):
        scenario.start_exchange(job_id=str(index))
    scenario.start_exchange(job_id="urgent")
    scenario.handle_event(events.PriorityRaised("urgent", 1))
    scenario.outputs.clear()
    for task in scenario.tasks["only"][:MAXIMUM_RUNNING_JOB_COUNT]:
        scenario.complete_task("only", task)
    assert len(scenario.outputs) == admission.MAXIMUM_LOWER_PRIORITY_JOB_COUNT
    scenario.handle_event(events.JobClosed("urgent"))
    assert len(scenario.outputs) == MAXIMUM_RUNNING_JOB_COUNT
