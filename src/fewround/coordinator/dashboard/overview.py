"""The state of the running jobs and of the datasets, from the leader's memory alone."""

import heapq
import statistics
from collections import defaultdict
from collections.abc import Collection
from itertools import islice
from operator import itemgetter

from fewround.coordinator.core.assignments import Assignment
from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.coordinator.leadership.leader import Leader
from fewround.protocol.api import FINAL_STATES, ClusterStatus, JobStatus
from fewround.protocol.dashboard import DatasetHealth, JobTimes, WorkerTime

_LISTED_WORKER_COUNT = 3  # for each job
_FINISHED_JOB_COUNT = 5


def describe_job_times(leader: Leader, jobs: list[JobStatus]) -> list[JobTimes]:
    """Return an entry for each of `jobs` that has begun its exchanges."""
    core, times = leader.driver.core, []
    for status in jobs:
        run, job = core.jobs.get(status.job_id), leader.jobs.active.get(status.job_id)
        if not (run and run.is_started and job and job.execution):
            continue
        tasks = run.exchange.outstanding.values() if run.exchange else ()
        pending = {task.worker: task for task in reversed(tasks)}  # each worker's oldest task
        record = job.execution.records[-1] if job.execution.records else None
        seconds: defaultdict[str, float] = defaultdict(float)
        for contribution in record.result.contributions if record else ():
            seconds[contribution.worker] += contribution.seconds
        slowest = heapq.nlargest(_LISTED_WORKER_COUNT, seconds.items(), key=itemgetter(1))
        times.append(
            JobTimes(
                job_id=status.job_id,
                pending_count=len(pending),
                pending=_select_last_tasks(pending.values(), core.registry),
                exchange=record.name if record else None,
                median_seconds=statistics.median(seconds.values()) if seconds else None,
                slowest=[WorkerTime(*item) for item in slowest],
            )
        )
    return times


def _select_last_tasks(tasks: Collection[Assignment], registry: WorkerRegistry) -> list[WorkerTime]:
    now = registry.now

    def rank_task(task: Assignment) -> tuple[bool, float]:
        return task.was_suspect, task.estimate_remaining_seconds(now)

    last = heapq.nlargest(_LISTED_WORKER_COUNT, tasks, key=rank_task)
    return [WorkerTime(task.worker, now - task.assigned_at) for task in last]


def list_finished_jobs(leader: Leader, datasets: Collection[str]) -> list[JobStatus]:
    """Return the finished jobs of `datasets` that were submitted last."""
    jobs = reversed(list(leader.repository.jobs.values()))
    finished = (job for job in jobs if job.status in FINAL_STATES and job.dataset in datasets)
    return list(islice(finished, _FINISHED_JOB_COUNT))


def describe_datasets(leader: Leader, cluster: ClusterStatus) -> list[DatasetHealth]:
    absent_workers = {worker.name for worker in cluster.workers if worker.state != "ready"}
    descriptions = []
    for name in cluster.datasets:
        dataset = leader.repository.datasets[name]
        snapshot = dataset.snapshots.get(dataset.latest_snapshot or "")
        commits = snapshot and snapshot.summary, next(reversed(dataset.deliveries.values()), None)
        committed_at = max((commit.committed_at for commit in commits if commit), default=None)
        refusal = leader.repository.find_failure(name, "refused_commit")
        if refusal and refusal.failed_at <= (committed_at or 0):
            refusal = None
        descriptions.append(
            DatasetHealth(
                name=name,
                row_count=snapshot.summary.row_count if snapshot else 0,
                replica_count=dataset.replica_count,
                member_count=len(dataset.members),
                absent_member_count=len(absent_workers.intersection(dataset.members)),
                under_replicated_count=cluster.under_replicated_counts.get(name),
                missing_count=cluster.missing_counts.get(name),
                single_zone_count=cluster.single_zone_counts.get(name),
                committed_at=committed_at,
                refused_at=refusal.failed_at if refusal else None,
                refusal_message=refusal.message if refusal else "",
            )
        )
    return descriptions
