"""A recorded history, indexed by job, by snapshot and by time."""

import json
from collections import defaultdict
from dataclasses import dataclass, field

from tests.history.data import Block, RowRange
from tests.history.workload import FINAL_STATUSES


@dataclass
class Job:
    """`observations` are (call, status or result document) pairs, in the order of call ends."""

    id: str
    observations: list = field(default_factory=list)
    submission: dict | None = None
    submitted_at: float = 0.0
    result_texts: set = field(default_factory=set)
    result: dict | None = None
    compact_texts: set = field(default_factory=set)

    @property
    def is_refit(self):
        return "fit" in self.submission

    @property
    def ignores_uncommitted_files(self):
        return bool(self.submission["snapshot"]) or "commit" in self.submission

    @property
    def acknowledged_at(self):
        return self.observations[0][0]["end"]

    @property
    def finished_at(self):
        """The time at which a client first knew a final status."""
        ends = (call["end"] for call, body in self.observations if is_final(body))
        return next(ends, float("inf"))

    @property
    def final_body(self):
        return next((body for _, body in self.observations if is_final(body)), {})

    @property
    def status(self):
        return self.final_body.get("status")

    @property
    def snapshots(self):
        bodies = (body.get("manifest", body) for _, body in self.observations)
        return {body["snapshot"] for body in bodies if body.get("snapshot")}


def is_final(body):
    return body.get("status") in FINAL_STATUSES


def list_job_bodies(call):
    """Return the job statuses or the result document in a call's response."""
    operation, response = call["operation"], call["response"]
    if call["error"] == "unfinished":
        return [json.loads(call["message"])]
    if call["error"]:
        return []
    if operation == "get_result":
        return [json.loads(response)]
    if operation in ("list_jobs", "get_status"):
        return response["jobs"]
    return [response] if operation in ("submit_job", "get_job", "cancel_job") else []


class History:
    """The events of one `dataset`, with the cluster's faults. None selects the main dataset."""

    def __init__(self, events, dataset=None):
        self.all_events, self.events = events, defaultdict(list)
        for event in sorted(events, key=lambda event: event["end"]):
            if event.get("dataset") == dataset or event["type"] in ("fault", "old_store"):
                self.events[event["type"]].append(event)
        self.deliveries = self.events["delivery"]
        self.snapshot_indices = {
            delivery["snapshot"]: index for index, delivery in enumerate(self.deliveries)
        }
        self.jobs = self.index_jobs()
        self.cancel_times = self.index_first_calls("cancel_job")
        self.delete_times = self.index_first_calls("delete_job")

    def list_calls(self, *operations):
        return [call for call in self.events["call"] if call["operation"] in operations]

    def list_responses(self, *operations):
        return [
            (call, call["response"]) for call in self.list_calls(*operations) if not call["error"]
        ]

    def index_first_calls(self, operation):
        calls = sorted(self.list_calls(operation), key=lambda call: -call["start"])
        return {call["request"]["job_id"]: call["start"] for call in calls}

    def index_jobs(self):
        """Return the jobs whose idempotency key was sent in this history, by id."""
        first_calls = {
            call["request"]["submission"]["idempotency_key"]: call
            for call in sorted(self.list_calls("submit_job"), key=lambda call: -call["start"])
        }
        jobs = {}
        for call in self.events["call"]:
            for body in list_job_bodies(call):
                job = jobs.setdefault(body["job_id"], Job(body["job_id"]))
                job.observations.append((call, body))
                key = call["request"].get("submission", body).get("idempotency_key")
                if first_call := first_calls.get(key):
                    job.submission = first_call["request"]["submission"]
                    job.submitted_at = first_call["start"]
                if call["operation"] == "get_result" and not call["error"]:
                    job.result_texts.add(call["response"])
                    job.result = body
        for call, text in self.list_responses("get_compact_result"):
            if job := jobs.get(call["request"]["job_id"]):
                job.compact_texts.add(text)
        return {job.id: job for job in jobs.values() if job.submission}

    def list_jobs(self, status):
        return [job for job in self.jobs.values() if job.status == status]

    def list_fits(self):
        """Return (job, snapshot's block descriptions) for complete results of known snapshots."""
        return [
            (job, self.get_descriptions(job.result["manifest"]["snapshot"]))
            for job in self.jobs.values()
            if job.result
            and job.result["status"] == "complete"
            and job.result["manifest"]["snapshot"] in self.snapshot_indices
        ]

    def get_computing_job(self, job):
        """Return the equal job that the result of `job` names, or else `job` itself."""
        return self.jobs.get(job.result["manifest"].get("computed_by"), job)

    def get_descriptions(self, snapshot):
        return self.deliveries[self.snapshot_indices[snapshot]]["blocks"]

    def list_disk_states(self, worker, start, end):
        """Return every set of files that `worker` may have had between `start` and `end`."""
        events = [event for event in self.events["disk"] if event["worker"] == worker]
        earlier = [event for event in events if event["end"] < start]
        concurrent = [event for event in events if event["end"] >= start and event["start"] <= end]
        return [event["files"] for event in earlier[-1:] + concurrent]

    def get_constant_files(self, worker, start, end):
        """Return the files that `worker` had unchanged from `start` to `end`."""
        first, *others = self.list_disk_states(worker, start, end)
        return {
            path: rows
            for path, rows in first.items()
            if all(path in files and files[path] == rows for files in others)
        }

    def list_workers(self):
        return sorted({event["worker"] for event in self.events["disk"]})

    def list_faults(self, start, end):
        return [
            fault
            for fault in self.events["fault"]
            if fault["start"] <= end and fault["end"] >= start
        ]


def create_blocks(descriptions):
    return tuple(
        Block(
            block["index"], tuple(RowRange(*rows[:-1], tuple(rows[-1])) for rows in block["ranges"])
        )
        for block in descriptions
    )


def covers_rows(ranges, row_count):
    """Return whether the union of the (start, stop) `ranges` contains [0, row_count)."""
    covered_count = 0
    for start, stop in sorted(ranges):
        if start <= covered_count:
            covered_count = max(covered_count, stop)
    return covered_count >= row_count
