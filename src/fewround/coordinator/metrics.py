"""The coordinator's Prometheus metrics."""

import collections
import time
from itertools import product
from pathlib import Path
from typing import get_args

import structlog
from cryptography import x509
from prometheus_client import Counter, Gauge, Histogram

from fewround.configuration import CoordinatorConfiguration
from fewround.coordinator.core.row_coverage import Discard
from fewround.coordinator.models import records
from fewround.coordinator.models.decisions import find_previous_result
from fewround.protocol.api import FINAL_STATES, ClusterStatus, RejectionCause
from fewround.store.repository import Repository

_FAILURE_CAUSES = ("refused_commit", "broken_limit", "refused_job", "failed_job")
_WORKER_STATES = ("ready", "late", "missing")
_SECONDS_BUCKETS = (0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300, 1800)

IS_LEADER = Gauge("fewround_leader", "1 if this coordinator serves requests")
WORKERS = Gauge("fewround_workers", "Workers by state", ["state"])
ACTIVE_JOBS = Gauge("fewround_active_jobs", "Unfinished jobs by status", ["status"])
FINISHED_JOBS = Counter("fewround_finished_jobs", "Finished jobs by status", ["status"])
JOB_SECONDS = Histogram(
    "fewround_job_seconds", "Time from submission to the saved result", buckets=_SECONDS_BUCKETS
)
EXCHANGE_SECONDS = Histogram(
    "fewround_exchange_seconds", "Duration of exchanges", ["name"], buckets=_SECONDS_BUCKETS
)
DISCARDED_CONTRIBUTIONS = Counter(
    "fewround_discarded_contributions", "Contributions not counted, by cause", ["cause"]
)
REPLAYED_EXCHANGES = Counter("fewround_replayed_exchanges", "Exchanges that a former leader saved")
REPEATED_EXCHANGES = Counter("fewround_repeated_exchanges", "Exchanges whose sums a relay lost")
SHARED_JOBS = Counter("fewround_shared_jobs", "Jobs that got the result of an equal job")
WORKER_BYTES = Counter("fewround_worker_bytes", "Bytes of finished jobs' messages")
UNDER_REPLICATED_BLOCKS = Gauge(
    "fewround_under_replicated_blocks", "Committed blocks with too few copies or none", ["dataset"]
)
SINGLE_ZONE_BLOCKS = Gauge(
    "fewround_single_zone_blocks", "Committed blocks in fewer than two zones", ["dataset"]
)
ZONE_WORKERS = Gauge("fewround_zone_workers", "Workers by zone and state", ["zone", "state"])
DRAINING_WORKERS = Gauge("fewround_draining_workers", "Workers that get no new work")
SLOW_WORKERS = Gauge("fewround_slow_workers", "Workers whose tasks their replicas compute too")
SNAPSHOT_AGE = Gauge("fewround_snapshot_age_seconds", "Age of the latest snapshot", ["dataset"])
FAILURES = Counter("fewround_failures", "Failed commits and jobs", ["dataset", "cause"])
# Alerts use it, because `increase` misses the first failure of a dataset or of a process.
FAILURE_AGE = Gauge(
    "fewround_failure_age_seconds", "Time since the last failure", ["dataset", "cause"]
)
CERTIFICATE_REMAINING = Gauge(
    "fewround_certificate_remaining_seconds", "Time until the first expiry in a file", ["setting"]
)
REJECTED_WORKERS = Gauge("fewround_rejected_workers", "Workers that may not connect", ["cause"])
IS_TOKEN_FILE_VALID = Gauge("fewround_token_file_valid", "0 while earlier tokens stay in effect")
MODEL_PUBLICATION_AGE = Gauge(
    "fewround_model_publication_age_seconds",
    "Time since the model's last publication, or else since its registration",
    ["dataset", "model"],
)
IS_MODEL_UNPUBLISHED = Gauge(
    "fewround_model_unpublished",
    "1 if the result of the model's latest delivery is held, refused or failed",
    ["dataset", "model"],
)

logger = structlog.get_logger()

# Prometheus sees no increase in a series that first appears with the value 1.
for _status in sorted(FINAL_STATES):
    FINISHED_JOBS.labels(_status)
for _discard in Discard:
    DISCARDED_CONTRIBUTIONS.labels(_discard.value)


async def record_failure(
    repository: Repository, dataset: str, cause: str, message: str = ""
) -> None:
    """The time is saved, so that the alert continues under the next leader."""
    FAILURES.labels(dataset, cause).inc()
    await repository.save_failure(dataset, cause, message)


def record_certificates(configuration: CoordinatorConfiguration) -> None:
    """Call it at start-up, because a renewed file takes effect only after a restart."""
    for setting in ("certificate_file", "etcd_certificate_file", "ca_file"):
        if path := getattr(configuration, setting):
            _record_expiry(setting, path)


def _record_expiry(setting: str, path: str) -> None:
    try:
        certificates = x509.load_pem_x509_certificates(Path(path).read_bytes())
        expiry = min(certificate.not_valid_after_utc.timestamp() for certificate in certificates)
    except (OSError, ValueError) as error:
        logger.warning("certificate_unreadable", path=path, error=str(error))
        expiry = 0.0  # the alert fires
    CERTIFICATE_REMAINING.labels(setting).set_function(lambda: expiry - time.time())


def record_cluster(cluster: ClusterStatus | None, repository: Repository | None) -> None:
    """Set the gauges of a leader. Without `cluster`, reset those of an earlier leadership."""
    IS_LEADER.set(cluster is not None and cluster.is_store_confirmed)
    datasets = repository.datasets if repository else {}
    FAILURE_AGE.clear()
    for name, cause in product(datasets, _FAILURE_CAUSES):
        FAILURES.labels(name, cause)
        if repository and (failure_time := repository.get_failure_time(name, cause)):
            FAILURE_AGE.labels(name, cause).set(max(time.time() - failure_time, 0))
    workers = collections.Counter[str](x.state for x in (cluster.workers if cluster else ()))
    jobs = collections.Counter[str](job.status for job in (cluster.jobs if cluster else ()))
    for state in _WORKER_STATES:
        WORKERS.labels(state).set(workers[state])
    for status in ("queued", "running", "delayed"):
        ACTIVE_JOBS.labels(status).set(jobs[status])
    rejections = collections.Counter(x.cause for x in (cluster.rejected_workers if cluster else ()))
    for rejection_cause in get_args(RejectionCause):
        REJECTED_WORKERS.labels(rejection_cause).set(rejections[rejection_cause])
    _record_placement(cluster)
    _record_models(repository)
    UNDER_REPLICATED_BLOCKS.clear()
    SNAPSHOT_AGE.clear()
    for name, block_count in cluster.under_replicated_counts.items() if cluster else ():
        if block_count is not None:
            UNDER_REPLICATED_BLOCKS.labels(name).set(block_count)
        snapshot = datasets[name].snapshots[datasets[name].latest_snapshot or ""]
        SNAPSHOT_AGE.labels(name).set(time.time() - snapshot.summary.committed_at)


def _record_models(repository: Repository | None) -> None:
    """The store has all of these values, so the next leader reports the same."""
    MODEL_PUBLICATION_AGE.clear()
    IS_MODEL_UNPUBLISHED.clear()
    if repository is None:
        return
    histories = records.index_results(repository)
    for model in records.list_models(repository):
        history, labels = histories[model.name], (model.dataset, model.name)
        published = find_previous_result(history)
        since = published.recorded_at if published else model.created_at
        MODEL_PUBLICATION_AGE.labels(*labels).set(max(time.time() - since, 0))
        IS_MODEL_UNPUBLISHED.labels(*labels).set(bool(history) and history[-1] is not published)


def _record_placement(cluster: ClusterStatus | None) -> None:
    workers = cluster.workers if cluster else []
    DRAINING_WORKERS.set(sum(worker.is_draining for worker in workers))
    SLOW_WORKERS.set(sum(worker.is_slow for worker in workers))
    ZONE_WORKERS.clear()
    counts = collections.Counter[tuple[str, str]]((x.zone, x.state) for x in workers if x.zone)
    for zone, state in product({zone for zone, _ in counts}, _WORKER_STATES):
        ZONE_WORKERS.labels(zone, state).set(counts[zone, state])
    SINGLE_ZONE_BLOCKS.clear()
    for name, block_count in cluster.single_zone_counts.items() if cluster else ():
        if block_count is not None:
            SINGLE_ZONE_BLOCKS.labels(name).set(block_count)
