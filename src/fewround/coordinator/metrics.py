"""The coordinator's Prometheus metrics."""

from prometheus_client import Counter, Gauge, Histogram

from fewround.coordinator.core.row_coverage import Discard
from fewround.protocol.api import FINAL_STATES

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
WORKER_BYTES = Counter("fewround_worker_bytes", "Bytes of finished jobs' messages")

# Prometheus sees no increase in a series that first appears with the value 1.
for _status in sorted(FINAL_STATES):
    FINISHED_JOBS.labels(_status)
for _discard in Discard:
    DISCARDED_CONTRIBUTIONS.labels(_discard.value)
